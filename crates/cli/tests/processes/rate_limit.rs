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
