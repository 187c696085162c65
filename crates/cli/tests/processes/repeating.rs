//! A script that is given again gets the results that it got before, and computes none of them twice.

use serde_json::Value;

use crate::lab::{Lab, results};
use crate::overwriting::assert_is_resumed;

const STRONGER: &str = "--set populations.*/E.params.I_e=300";
const SLOWER: &str = "--set populations.*/E.params.t_ref=5";

fn give(lab: &Lab, script: &[String]) -> Vec<Value> {
    script.iter().map(|line| lab.json(&format!("run {line} --threads 1"))).collect()
}

fn stages(store: &str, second: &str, options: &str) -> Vec<String> {
    let ends =
        ["20".to_owned(), format!("40 --change-at 20 {second}"), format!("60 --change-at 40 {SLOWER}")];
    Vec::from(ends.map(|end| format!("model --out {store} --duration {end} --window 7 {options}")))
}

#[test]
fn a_script_that_probes_each_stage_can_be_given_again_from_any_line() {
    for overwrite in ["", "--overwrite"] {
        let script = [
            "model --out train --duration 20".to_owned(),
            "train --from train --out probe1 --duration 30 --trial 1".to_owned(),
            "train --out copy1 --duration 10 --seed 2".to_owned(),
            format!("model --out train --duration 40 --change-at 20 {STRONGER}"),
            "train@40 --from train@40 --out probe2 --duration 50".to_owned(),
            "train@40 --out copy2 --duration 10".to_owned(),
            "model --from train@10 --out probe3 --duration 30".to_owned(),
            format!("train --out train --duration 60 --change-at 40 {SLOWER}"),
        ];
        let (lab, script) = (Lab::new(), script.map(|line| format!("{line} {overwrite}")));
        let first = give(&lab, &script);
        for line in 0..script.len() {
            let mut rest = script[line..].to_vec();
            // Without the line before it, nothing tells this from a fork whose warm-up has been lengthened.
            if line == 1 {
                assert!(lab.refusal(&format!("run {}", rest[0])).contains("name train@20"));
                rest[0] = rest[0].replace("--from train", "--from train@20");
            }
            for (again, first) in give(&lab, &rest).iter().zip(&first[line..]) {
                assert_is_resumed(again, first);
            }
        }
    }
}

#[test]
fn probes_that_share_a_store_or_were_deleted_are_those_of_their_stage() {
    let lab = Lab::new();
    let round = |ms: u32| {
        [
            format!("model --out train --duration {ms} --overwrite"),
            format!("model --from train@{ms} --out probe --duration 100 --trial 1 --overwrite"),
        ]
    };
    let script = [10, 20, 30, 40].map(round).concat();
    let first = give(&lab, &script);
    for is_deleted in [false, true] {
        if is_deleted {
            std::fs::remove_dir_all(lab.path("probe")).unwrap();
        }
        let again = give(&lab, &script);
        assert_eq!(Vec::from_iter(again.iter().map(results)), Vec::from_iter(first.iter().map(results)));
    }
}

#[test]
fn the_first_stage_that_differs_is_refused_or_begins_a_new_run() {
    let lab = Lab::new();
    let old = give(&lab, &stages("store", STRONGER, "--overwrite"));
    // One script has another change, and one has lost it.
    for (number, second) in ["--set populations.*/E.params.I_e=400", ""].into_iter().enumerate() {
        let refused = lab.refusal(&format!("run {}", stages("store", second, "")[1]));
        assert!(refused.contains("a different run"), "{refused}");
        let reference = format!("reference{number}");
        let (new, expected) = (
            give(&lab, &stages("store", second, "--overwrite")),
            give(&lab, &stages(&reference, second, "")),
        );
        assert_eq!(Vec::from_iter(new.iter().map(results)), Vec::from_iter(expected.iter().map(results)));
        assert_eq!(lab.stdout("spikes store"), lab.stdout(&format!("spikes {reference}")));
        assert_eq!(results(&lab.json("verify store")), results(&expected[2]));

        let again = give(&lab, &stages("store", STRONGER, "--overwrite"));
        again[1..].iter().zip(&old[1..]).for_each(|(again, old)| assert_is_resumed(again, old));
    }
}

#[test]
fn a_fork_that_gains_a_change_within_a_window_keeps_its_parent_and_what_it_has_learnt() {
    let lab = Lab::with_model(include_str!("plastic.toml"));
    lab.run("warm", 30.0, "");
    lab.run("store", 100.0, "--from warm --window 20 --ranks 2");
    lab.run("reference", 73.0, "--from warm");
    std::fs::remove_dir_all(lab.path("warm")).unwrap();
    for store in ["store", "reference"] {
        lab.run(store, 120.0, "--change-at 73 --set populations.E.params.I_e=100 --overwrite");
    }
    for read in ["spikes", "weights --digest", "weights --traces --projection 0"] {
        assert_eq!(lab.stdout(&format!("{read} store")), lab.stdout(&format!("{read} reference")), "{read}");
    }
    lab.stdout("verify store");
    lab.stdout("report store report.html");
}

#[test]
fn stages_that_take_their_model_from_their_store_can_be_given_again() {
    let lab = Lab::new();
    lab.run("store", 10.0, "--seed 3");
    let ends =
        ["10".to_owned(), format!("20 --change-at 10 {STRONGER}"), format!("30 --change-at 20 {SLOWER}")];
    let script = ends.map(|end| format!("store --out store --duration {end}"));
    let first = give(&lab, &script);
    give(&lab, &script).iter().zip(&first).for_each(|(again, first)| assert_is_resumed(again, first));
}

#[test]
fn a_store_at_a_time_gives_the_model_that_computed_it() {
    let lab = Lab::new();
    give(&lab, &stages("store", STRONGER, "--seed 3"));
    for (number, (time, edit)) in
        [("0", ""), ("20", ""), ("20.1", STRONGER), ("60", SLOWER)].into_iter().enumerate()
    {
        let taken = lab.json(&format!("run store@{time} --out taken{number} --duration 30 --threads 1"));
        assert_eq!(
            results(&taken),
            results(&lab.run(&format!("file{number}"), 30.0, &format!("--seed 3 {edit}")))
        );
    }
    assert_eq!(lab.stdout("synapses store@10 --digest"), lab.stdout("synapses model --seed 3 --digest"));
    assert!(lab.refusal("run store@61 --out late --duration 30").contains("from 0 to 60 ms"));
}
