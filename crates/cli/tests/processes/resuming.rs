//! Going on from what is committed: further, on other ranks or machines, or as a new run.

use std::fs;

use crate::lab::{Lab, eventually, results};

#[test]
fn a_run_extends_on_any_rank_count() {
    let lab = Lab::new();
    for (end_ms, ranks) in [(0.1, 2), (33.3, 7), (40.0, 1), (101.0, 40)] {
        let summary = lab.run("store", end_ms, &format!("--ranks {ranks} --placement area"));
        assert_eq!(summary["committed_ms"], end_ms);
    }
    lab.finish_and_compare("store", "--ranks 3 --exchange direct");
}

#[test]
fn a_finished_run_does_nothing() {
    let lab = Lab::new();
    let first = lab.run("store", 50.0, "");
    for end_ms in [50.0, 20.0] {
        let again = lab.run("store", end_ms, "--ranks 2");
        assert_eq!(results(&again), results(&first));
        assert_eq!((&again["epochs"], again["simulated_ms"].as_f64()), (&first["epochs"], Some(0.0)));
    }
    assert_eq!(results(&lab.status("store")), results(&first));
    assert_eq!(lab.status("store")["state"], "finished");
}

#[test]
fn a_new_run_starts_from_a_warm_one() {
    let lab = Lab::new();
    let stimulus = r#"--set populations.A/E.currents=[{"amplitude":100,"start":60}]"#;
    lab.run("warm", 50.0, "--ranks 2");
    lab.run("trial", 120.0, &format!("--from warm --ranks 3 {stimulus}"));
    lab.run("straight", 120.0, stimulus);
    lab.run("warm", 120.0, "");
    assert_eq!(lab.stdout("spikes trial"), lab.stdout("spikes straight --from 50"));
    assert_ne!(lab.stdout("spikes trial"), lab.stdout("spikes warm --from 50"));
}

#[test]
fn machines_meet_through_the_store_and_outlive_one_of_them() {
    let lab = Lab::new();
    let options = "--machines 3 --ranks 2 --address 127.0.0.1 --placement area --timeout 3 --window 20";
    let mut machines: Vec<_> = (0..3).map(|_| lab.start_run("store", options)).collect();
    lab.await_commit("store");
    let members =
        || lab.status("store")["machines"].as_array().unwrap().iter().filter(|it| it["ranks"] == 2).count();
    eventually("three members", || members() == 3);
    machines.remove(0);
    eventually("two members", || members() == 2);
    lab.await_commit("store");
    drop(machines);
    lab.finish_and_compare("store", "");
}

#[test]
fn damaged_parts_are_named_withheld_and_repaired() {
    let lab = Lab::new();
    lab.run("store", 100.0, "--ranks 3 --window 20");
    let files = |folder| {
        let entries =
            walkdir::WalkDir::new(lab.path(folder)).sort_by_file_name().into_iter().map(Result::unwrap);
        entries.filter(|entry| entry.file_type().is_file()).map(|entry| entry.into_path()).collect::<Vec<_>>()
    };
    let (spikes, states, sound) = (files("store/spikes"), files("store/state"), lab.stdout("spikes store"));
    let mut bytes = fs::read(&spikes[1]).unwrap();
    *bytes.last_mut().unwrap() ^= 1;
    fs::write(&spikes[1], bytes).unwrap();
    fs::remove_file(&spikes[3]).unwrap();
    fs::write(states.last().unwrap(), "").unwrap();

    let complaint = lab.refusal("verify store");
    for part in [&spikes[1], &spikes[3], states.last().unwrap()] {
        assert!(
            complaint.contains(part.strip_prefix(lab.path("store")).unwrap().to_str().unwrap()),
            "{complaint}"
        );
    }
    assert!(lab.refusal("spikes store").contains("--repair"));
    assert!(lab.refusal("run model --out store --duration 200").contains("--repair"));

    assert_eq!(lab.json("verify store --repair")["repaired"].as_array().unwrap().len(), 3);
    assert_eq!(lab.stdout("spikes store"), sound);
    lab.finish_and_compare("store", "--ranks 2");
}
