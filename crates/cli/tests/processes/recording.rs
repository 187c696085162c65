//! Runs that record other things after a change of their model.

use crate::lab::{Lab, results};

const MODEL: &str = r#"
[[populations]]
name = "E"
size = 20
model = "iaf_cond_exp"
params = { I_e = 500 }
poisson = [{ rate = 2000, weight = 2 }]
record = { spikes = false, g_in = { neurons = [0], interval = 1 } }

[[populations]]
name = "I"
size = 5
model = "iaf_cond_exp"
params = { I_e = 600 }

[[projections]]
source = "I"
target = "E"
rule = "all_to_all"
weight = -1
delay = 1

[[projections]]
source = "E"
target = "I"
rule = "all_to_all"
weight = 1
delay = 1
synapse_model = "stdp_synapse"
record = { weights = { sources = { stop = 2 }, interval = 10 } }
"#;

/// `g_ex` comes before `g_in` and the weights, so it moves the numbers of both.
const MORE: &str =
    r#"--set populations.E.record.spikes=true --set populations.E.record.g_ex={"neurons":[1],"interval":1}"#;

/// The store `staged` records more from 40 to 80 ms of 120, and `whole` does so throughout.
fn lab_with_stages() -> Lab {
    let lab = Lab::with_model(MODEL);
    lab.run("staged", 40.0, "--window 20");
    lab.run("staged", 80.0, &format!("--window 20 --change-at 40 --ranks 2 {MORE}"));
    let staged = lab.run("staged", 120.0, "--window 20 --change-at 80");
    assert_eq!(results(&staged), results(&lab.run("whole", 120.0, MORE)));
    lab
}

fn assert_has_what_was_recorded(lab: &Lab) {
    for (line, span) in [
        ("spikes @ --population E", "--from 40 --to 80"),
        ("samples @ g_ex", "--from 40 --to 80"),
        ("spikes @ --population I", ""),
        ("samples @ g_in", ""),
        ("weights @ --traces", ""),
    ] {
        let expected = lab.stdout(&format!("{} {span}", line.replace('@', "whole")));
        assert!(expected.lines().count() > 5, "{line}");
        assert_eq!(lab.stdout(&line.replace('@', "staged")), expected, "{line}");
    }
}

#[test]
fn readers_give_what_was_recorded_at_each_time_and_so_does_a_repair() {
    let lab = lab_with_stages();
    assert_has_what_was_recorded(&lab);
    assert!(lab.refusal("samples staged g_ex --to 40").contains("did not record"));
    lab.stdout("verify staged");
    std::fs::remove_dir_all(lab.path("staged/spikes")).unwrap();
    lab.stdout("verify staged --repair");
    assert_has_what_was_recorded(&lab);
}

#[test]
fn nothing_takes_a_time_without_recording_for_silence() {
    let lab = lab_with_stages();
    for line in
        ["statistics staged", "export staged out.h5", "export staged out.nwb", "report staged out.html"]
    {
        assert!(lab.refusal(line).contains("changes at 80 ms"), "{line}");
        assert!(lab.refusal(&format!("{line} --to 80")).contains("changes at 40 ms"), "{line}");
        lab.stdout(&format!("{line} --from 40 --to 80"));
    }
    let statistics = |store| lab.json(&format!("statistics {store} --from 40 --to 80"));
    assert_eq!(statistics("staged"), statistics("whole"));
    assert_eq!(lab.json("statistics staged --from 80")["populations"].as_object().unwrap().len(), 1);
}

#[test]
fn traces_of_other_synapses_are_not_joined() {
    let lab = Lab::with_model(MODEL);
    let other = "--set projections.1.record.weights.sources.stop=3";
    lab.run("staged", 40.0, "");
    lab.run("staged", 80.0, &format!("--change-at 40 {other}"));
    lab.run("before", 40.0, "");
    lab.run("after", 80.0, other);
    assert!(lab.refusal("weights staged --traces").contains("changes at 40 ms"));
    assert_eq!(lab.stdout("weights staged --traces --to 40"), lab.stdout("weights before --traces"));
    assert_eq!(
        lab.stdout("weights staged --traces --from 40"),
        lab.stdout("weights after --traces --from 40")
    );
}
