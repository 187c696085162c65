//! Bad input gets one message that names the place, before anything is written.

use ranvier_store::{RunHeader, Store};

use crate::lab::{Lab, results};

#[test]
fn bad_input_is_refused_before_anything_is_written() {
    let lab = Lab::new();
    let cases = [
        ("--set populations.A/E.params.tau_mm=10", "tau_m"),
        ("--set projections.0.source=A/X", "A/X"),
        ("--set populations.A/E.size=-3", "size"),
        ("--set projections.1.delay=0.01", "delay"),
        ("--set projections.0.weight.normal.max=-1", "weight"),
        ("--set populations.A/E.size=4000000000 --memory 24GiB", "memory"),
        ("--scale 100000 --synapses stored --memory 8GiB", "--synapses auto"),
        ("--scale 0", "--scale"),
        ("--ranks 0", "--ranks"),
        ("--ranks 100000 --machines 1000", "--ranks"),
        ("--window NaN", "--window"),
        ("--exchange pigeon", "direct"),
        ("--ranks 3 --ports 40000-40001", "--ports"),
        ("--min-machines 2", "--machines"),
        ("--machines 2 --interface nowhere0", "nowhere0"),
        ("--machines 2 --address 0.0.0.0", "--address"),
        ("--from nowhere", "nowhere"),
    ];
    for (options, place) in cases {
        let message = lab.refusal(&format!("run model --out store --duration 10 {options}"));
        assert!(message.contains(place), "{options} gave: {message}");
        assert!(!lab.path("store").exists(), "{options} left a store");
    }
    for duration in ["-1", "0", "1e-9", "1e30", "inf"] {
        assert!(lab.refusal(&format!("run model --out store --duration {duration}")).contains("--duration"));
    }
    assert!(lab.refusal("run absent.json --out store --duration 10").contains("absent.json"));
    assert!(!lab.path("store").exists());
}

#[test]
fn the_synapses_of_a_run_with_other_numerics_are_not_made_up() {
    let lab = Lab::new();
    lab.run("store", 1.0, "");
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    runtime.block_on(async {
        let [new, old] = ["store", "old"].map(|name| Store::open(lab.path(name).to_str().unwrap()).unwrap());
        let header = new.header().await.unwrap().unwrap();
        old.create_run(RunHeader { numerics: 1, ..header.clone() }).await.unwrap();
        let recent = Store::open(lab.path("recent").to_str().unwrap()).unwrap();
        recent.create_run(RunHeader { numerics: 5, ..header }).await.unwrap();
    });
    assert_eq!(lab.stdout("synapses store --digest"), lab.stdout("synapses model --digest"));
    // The release of numerics 6 printed this for the model, whose synapses were the same in numerics 5.
    assert_eq!(lab.stdout("synapses recent --digest"), "b3ae91d424bd36d03fad6c0a0858a3f4\n");
    assert!(lab.refusal("synapses old --digest").contains("numerics version 1"));
    for store in ["old", "recent"] {
        let rerun = lab.command(&format!("run {store} --out {store}-again --duration 1")).output().unwrap();
        assert!(rerun.status.success() && String::from_utf8_lossy(&rerun.stderr).contains("another network"));
    }
}

#[test]
fn a_run_can_be_read_although_its_model_would_now_be_refused() {
    let lab = Lab::new();
    lab.run("store", 1.0, "");
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    runtime.block_on(async {
        let [new, old] = ["store", "old"].map(|name| Store::open(lab.path(name).to_str().unwrap()).unwrap());
        let mut header = new.header().await.unwrap().unwrap();
        header.model["projections"][0]["stream"] = 1.into();
        old.create_run(RunHeader { numerics: 5, ..header }).await.unwrap();
    });
    assert!(lab.refusal("run old --out again --duration 1").contains("the stream 1"));
    assert!(!lab.stdout("synapses old --digest").is_empty());
}

#[test]
fn a_place_that_is_no_store_is_refused() {
    let lab = Lab::new();
    for place in [
        "model/below-a-file",
        "/proc/store",
        lab.path("").to_str().unwrap().trim_end_matches('/'),
        "ftp://host/store",
    ] {
        assert!(lab.refusal(&format!("run model --out {place} --duration 10")).contains(place));
    }
    for command in ["status", "spikes", "voltages", "verify"] {
        assert!(lab.refusal(&format!("{command} absent")).contains("absent"));
    }
}

#[test]
fn a_store_that_holds_another_run_is_refused_with_what_differs() {
    let lab = Lab::new();
    let before = lab.run("store", 10.0, "");
    assert!(lab.refusal("run model --out store --duration 20 --seed 2").contains("seed is 1, not 2"));
    let heavier = "--duration 20 --set projections.1.weight=31";
    assert!(lab.refusal(&format!("run model --out store {heavier}")).contains("weight"));
    let later = "--duration 20 --set projections.1.delay=3";
    assert!(lab.refusal(&format!("run model --out child --from store {later}")).contains("delay"));
    assert_eq!(results(&lab.status("store")), results(&before));
}

#[test]
fn a_runaway_population_is_named() {
    let line =
        "run model --out store --duration 500 --set rate_limit=100 --set populations.B/E.params.I_e=5000";
    assert!(Lab::new().refusal(line).contains("B/E"));
}

#[test]
fn a_run_that_ran_away_stays_failed_until_its_limit_or_its_model_is_changed() {
    // It fires at 135 Hz.
    let lab = Lab::with_model(
        r#"{"rate_limit": 20, "populations": [{"name": "A", "size": 3, "model": "iaf_psc_exp", "params": {"I_e": 900}}]}"#,
    );
    for (store, duration_ms) in [("whole", 100), ("half", 200)] {
        for _ in 0..3 {
            let line = format!("run model --out {store} --duration {duration_ms} --window 100");
            assert!(lab.refusal(&line).contains("ending at 100 ms"));
        }
    }
    lab.run("whole", 200.0, "--window 100 --set rate_limit=200");
    lab.run("half", 200.0, "--window 100 --change-at 100 --set populations.A.params.I_e=0");
}

#[test]
fn the_spikes_that_stopped_a_run_do_not_count_against_its_changed_model() {
    // It fires at 135 Hz.
    let lab = Lab::with_model(
        r#"{"rate_limit": 20, "populations": [{"name": "A", "size": 3, "model": "iaf_psc_exp", "params": {"I_e": 900}}]}"#,
    );
    // The changed model begins within a window, or ends with a short one that is taken together with the last.
    for (stop_ms, end_ms) in [(80, 400), (200, 250)] {
        let line = |store, ms| format!("run model --out {store}{stop_ms} --duration {ms} --window 200");
        let change = |current| format!("--change-at {stop_ms} --set populations.A.params.I_e={current}");
        for store in ["calm", "wild"] {
            assert!(lab.refusal(&line(store, stop_ms)).contains("above the limit"));
        }
        for _ in 0..2 {
            lab.stdout(&format!("{} {}", line("calm", end_ms), change(0)));
            let said = lab.refusal(&format!("{} {}", line("wild", end_ms), change(800)));
            assert!(said.contains("above the limit"), "{said}");
        }
    }
}

#[test]
fn a_finished_run_is_judged_over_the_same_time_when_it_is_launched_again() {
    let lab = Lab::with_model(
        r#"{"rate_limit": 50, "populations": [{"name": "A", "size": 3, "model": "iaf_psc_exp",
            "currents": [{"amplitude": 900, "start": 200}]}]}"#,
    );
    for _ in 0..2 {
        assert_eq!(lab.run("store", 230.0, "--window 200")["spikes"], 12);
    }
}

#[test]
fn one_spike_in_a_short_window_is_no_runaway() {
    // It fires at 63 Hz, first in the step that ends at 13.9 ms.
    let lab = Lab::with_model(
        r#"{"rate_limit": 100, "populations": [{"name": "A", "size": 1, "model": "iaf_psc_exp", "params": {"I_e": 500}}]}"#,
    );
    assert_eq!(lab.run("last", 13.9, "--window 13.8")["spikes"], 1);
    assert_eq!(lab.run("resumed", 13.8, "--window 14")["spikes"], 0);
    assert_eq!(lab.run("forked", 13.9, "--from resumed")["spikes"], 1);
    assert_eq!(lab.run("resumed", 20.0, "--window 14")["spikes"], 1);
    assert_eq!(lab.run("every-step", 14.0, "--window 0.1")["spikes"], 1);
    // A real runaway is found in a run that is shorter than its window, and in windows that hold one spike.
    for (store, window_ms) in [("long", 500), ("short", 1)] {
        let options = format!("--duration 50 --window {window_ms} --set populations.A.params.I_e=5000");
        assert!(lab.refusal(&format!("run model --out {store} {options}")).contains("above the limit"));
    }
}
