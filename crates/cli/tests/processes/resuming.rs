//! Going on from what is committed: further, on other ranks or machines, or as a new run.

use std::fs;

use nix::sys::signal::{Signal, killpg};

use crate::lab::{Job, Lab, eventually, results};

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
    for (end_ms, is_warned) in [(50, false), (20, true)] {
        let output = lab.command(&format!("run model --out store --duration {end_ms}")).output().unwrap();
        assert_eq!(String::from_utf8(output.stderr).unwrap().contains("already holds 50 ms"), is_warned);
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
fn trials_branch_from_one_warm_up() {
    let lab = Lab::new();
    let warm = lab.run("warm", 50.0, "");
    assert_eq!(results(&lab.run("zero", 50.0, "--trial 0")), results(&warm));
    let digests = [0, 1, 2].map(|trial| {
        let summary = lab.run(&format!("trial-{trial}"), 120.0, &format!("--from warm --trial {trial}"));
        assert_eq!((&summary["trial"], &summary["synapses"]), (&trial.into(), &warm["synapses"]));
        summary["spike_digest"].clone()
    });
    assert!(digests[0] != digests[1] && digests[0] != digests[2] && digests[1] != digests[2]);

    // A store that is given as the model tells its trial, and so does one that is repaired.
    lab.run("again", 80.0, "--from warm --trial 2 --ranks 3");
    assert_eq!(lab.json("run again --out again --duration 120 --threads 2")["spike_digest"], digests[2]);
    fs::remove_dir_all(lab.path("again/spikes")).unwrap();
    lab.stdout("verify again --repair");
    assert_eq!(lab.stdout("spikes again"), lab.stdout("spikes trial-2"));
}

#[test]
fn a_trial_of_a_model_without_noise_gets_a_warning() {
    let lab = Lab::with_model(r#"{"populations": [{"name": "A", "size": 1, "model": "iaf_cond_exp"}]}"#);
    let warns = |store: &str, options: &str| {
        let output =
            lab.command(&format!("run model --duration 1 --out {store} {options}")).output().unwrap();
        assert!(output.status.success());
        String::from_utf8(output.stderr).unwrap().contains("all its trials are the same")
    };
    assert!(warns("a", "--trial 1") && !warns("b", ""));
    assert!(!warns("c", "--trial 1 --set populations.A.model=gif_psc_exp"));
}

#[test]
fn another_trial_is_another_run() {
    let lab = Lab::new();
    let _first = lab.start_run("store", "--trial 4");
    lab.await_commit("store");
    for (options, ours) in [("--trial 5 --machines 2 --spare", 5), ("", 0)] {
        let refusal = lab.refusal(&format!("run model --out store --duration 1e8 {options}"));
        assert!(refusal.contains(&format!("its trial is 4, not {ours}")), "{refusal}");
    }

    // Before the first spike, only the recorded trial tells two warm-ups apart.
    lab.run("warm-1", 0.1, "--trial 1");
    lab.run("warm-2", 0.1, "--trial 2");
    lab.run("fork", 10.0, "--from warm-1");
    let refusal = lab.refusal("run model --out fork --duration 20 --from warm-2 --trial 1");
    assert!(refusal.contains("is not the run that it began from"), "{refusal}");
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

/// What a launch says that has read its model, and is paused in its checks while something happens `meanwhile`.
fn refusal_after(lab: &Lab, launch: &str, meanwhile: &str) -> String {
    let stopping = "strace -fqq -o calls -e trace=bind -e inject=bind:signal=STOP:when=1";
    let said = fs::File::create(lab.path("said")).unwrap();
    let mut job = Job::of(lab.wrapped(stopping, launch).stderr(said));
    eventually("its checks", || {
        fs::read_to_string(lab.path("calls")).is_ok_and(|it| it.contains("stopped by"))
    });
    lab.stdout(meanwhile);
    eventually("its end", || {
        _ = killpg(job.pid(), Signal::SIGCONT);
        job.processes().is_empty()
    });
    assert_eq!(job.exit_code(), Some(1), "`{launch}` went on after `{meanwhile}`");
    fs::read_to_string(lab.path("said")).unwrap()
}

#[test]
fn a_launch_that_takes_its_model_from_a_run_goes_on_from_that_very_run_or_not_at_all() {
    let stronger = "--set populations.A/E.params.I_e=300";
    let replace = format!("run model --out store --duration 20 --threads 1 --overwrite {stronger}");
    for (options, meanwhile, reason) in [
        ("--out store", "remove store", "retired"),
        ("--out store", &replace, "retired"),
        ("--out fork --from store@20", "remove store --current RUN", "this run is gone"),
    ] {
        let lab = Lab::new();
        lab.run("store", 10.0, "");
        let run = lab.run("store", 20.0, &format!("--change-at 10 {stronger}"));
        let meanwhile = &meanwhile.replace("RUN", run["run_id"].as_str().unwrap());
        let said = refusal_after(&lab, &format!("run store --duration 30 --threads 1 {options}"), meanwhile);
        assert!(said.contains(reason), "{said}");
        assert!(lab.committed_ms("store") <= 20.0 && lab.status("fork").is_null());
    }
}

#[test]
fn a_fork_with_its_parents_model_does_not_take_the_state_of_a_later_model() {
    let lab = Lab::new();
    lab.run("store", 10.0, "");
    let fork = "run store --from store --out fork --duration 30 --threads 1";
    let change =
        "run model --out store --duration 20 --threads 1 --change-at 10 --set populations.A/E.params.I_e=300";
    let said = refusal_after(&lab, fork, change);
    assert!(said.contains("several ends") && lab.status("fork").is_null(), "{said}");
}
