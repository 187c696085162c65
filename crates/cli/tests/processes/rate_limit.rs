//! Where the count of the rate limit begins.

use crate::lab::Lab;

/// It fires at 135 Hz.
const WILD: &str = r#"{"rate_limit": 20, "populations": [{"name": "A", "size": 3, "model": "iaf_psc_exp", "params": {"I_e": 900}}]}"#;

fn change(at_ms: u32, current: u32) -> String {
    format!("--change-at {at_ms} --set populations.A.params.I_e={current}")
}

#[test]
fn short_stages_do_not_take_a_run_that_ran_away_any_further() {
    let lab = Lab::with_model(WILD);
    assert!(lab.refusal("run model --out store --duration 80 --threads 1").contains("above the limit"));
    let fails = |ms: u32| {
        let line =
            format!("run model --out store --threads 1 --duration {} {}", ms + 5, change(ms, 821 + ms));
        String::from_utf8(lab.command(&line).output().unwrap().stderr).unwrap().contains("above the limit")
    };
    assert!((80..110).step_by(5).any(fails));
}

#[test]
fn later_changes_do_not_bring_back_the_spikes_that_stopped_a_run() {
    let lab = Lab::with_model(WILD);
    assert!(lab.refusal("run model --out store --duration 80 --window 200").contains("above the limit"));
    lab.run("store", 400.0, &format!("--window 200 {}", change(80, 0)));
    lab.run("store", 450.0, &change(400, 1));
    lab.run("store", 460.0, &change(450, 2));
}

/// Its 1.2 million weights make a large state. `A` fires at 135 Hz from 1.2 s to 1.4 s, which is 54 Hz over that stretch.
const LEARNING: &str = r#"{"populations": [
    {"name": "A", "size": 1100, "model": "iaf_psc_exp", "currents": [{"amplitude": 900, "start": 1200, "stop": 1400}]},
    {"name": "B", "size": 1100, "model": "iaf_psc_exp"}],
    "projections": [{"source": "B", "target": "B", "rule": "all_to_all", "weight": 1, "delay": 1, "synapse_model": "stdp_synapse"}]}"#;

#[test]
fn a_large_state_is_not_saved_for_each_stretch_and_is_judged_by_each_all_the_same() {
    let lab = Lab::with_model(LEARNING);
    let line = |store, ms, hz| {
        format!("run model --out {store} --duration {ms} --ranks 2 --threads 1 --set rate_limit={hz}")
    };
    let plan = lab.json("plan model --duration 100000 --threads 1 --set rate_limit=60");
    assert_eq!(lab.json("plan model --duration 100000 --threads 1 --window 500")["window_ms"], 500.0);
    assert_ne!(plan["window_ms"], 500.0);
    lab.stdout(&line("calm", 3000, 60));
    // A lower limit does not look back beyond the last stretch, however long the last window was.
    lab.stdout(&line("calm", 3000, 10));
    // Neither a second launch nor a shorter one gets past the runaway, wherever the clock has ended its window.
    for ms in [3000, 3000, 1600] {
        assert!(lab.refusal(&line("wild", ms, 50)).contains("A fired at"));
    }
    lab.stdout(&line("wild", 3000, 60));
}
