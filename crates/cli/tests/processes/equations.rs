//! Neurons that follow equations keep the promises too, and a NaN ends a run with nothing false in its store.

use std::fs;

use crate::lab::{Lab, results};

pub fn lab() -> Lab {
    Lab::with_model(include_str!("equations.toml"))
}

fn all_of(lab: &Lab, store: &str, options: &str) -> [String; 4] {
    ["spikes STORE", "voltages STORE", "samples STORE w", "samples STORE g"]
        .map(|read| lab.stdout(&format!("{} {options}", read.replace("STORE", store))))
}

#[test]
fn any_variable_is_read_back_and_repaired() {
    let lab = lab();
    lab.run("store", 20.0, "--ranks 3 --window 5");
    let sound = all_of(&lab, "store", "");
    let places: Vec<_> = sound[2].lines().take(4).map(|line| line.rsplit_once(',').unwrap().0).collect();
    assert_eq!(places, ["step,neuron", "5,3", "5,149", "10,3"]);
    assert!(sound[2].starts_with("step,neuron,w\n") && sound[3].lines().count() == 201);
    assert!(lab.refusal("samples store g_ex").contains("did not record any g_ex (it has V_m, g, w)"));
    assert!(lab.refusal("samples store w --population B/I").contains("any w of \"B/I\""));

    fs::remove_dir_all(lab.path("store/spikes")).unwrap();
    lab.stdout("verify store --repair");
    assert!(all_of(&lab, "store", "") == sound);
}

#[test]
fn voltages_are_found_under_the_name_that_the_equations_give_them() {
    let lab = lab();
    lab.run("store", 2.0, "--set populations.B/I.record.v.neurons=2");
    let voltages = lab.stdout("voltages store --population B/I");
    assert_eq!(voltages.lines().count(), 41);
    assert_eq!(voltages.replace("v_m", "v"), lab.stdout("samples store v"));
}

#[test]
fn a_fork_goes_on_as_the_run_would_have_and_may_record_more() {
    let lab = lab();
    let stimulus = r#"--set populations.A/E.currents=[{"amplitude":100,"start":60}] --set populations.A/E.record.g_in.neurons=1"#;
    lab.run("warm", 50.0, "--ranks 2");
    lab.run("fork", 120.0, &format!("--from warm --ranks 3 {stimulus}"));
    lab.run("straight", 120.0, stimulus);
    assert!(all_of(&lab, "fork", "") == all_of(&lab, "straight", "--from 50"));
    assert_eq!(lab.stdout("samples fork g_in"), lab.stdout("samples straight g_in --from 50"));

    lab.run("other-trial", 120.0, &format!("--from warm --trial 1 {stimulus}"));
    assert_ne!(lab.stdout("samples other-trial g"), lab.stdout("samples fork g"));
    lab.run("changed", 120.0, &format!("--from warm {stimulus} --set neuron_models.noisy.params.sigma=1"));
    assert_ne!(lab.stdout("samples changed g"), lab.stdout("samples fork g"));
    let refusal = lab
        .refusal("run model --out other --duration 99 --from warm --set neuron_models.noisy.threshold=0>1");
    assert!(refusal.contains("B/I.model.threshold is \"0>1\", not"), "{refusal}");
}

#[test]
fn a_nan_ends_the_run_and_nothing_after_it_is_committed() {
    let (lab, doomed) = (lab(), "--set populations.B/I.initial.fuel=47.25");
    for (store, layout) in [("one", "--ranks 1"), ("many", "--ranks 5 --placement area")] {
        // The same command again gets no further.
        for _ in 0..2 {
            let complaint = lab.refusal(&format!(
                "run model --out {store} --duration 100 --window 1 --threads 1 {layout} {doomed}"
            ));
            assert!(
                complaint.contains("of \"B/I\" (number ") && complaint.contains("at 47.3 ms: g became NaN"),
                "{complaint}"
            );
        }
        // A rank runs at most 16 windows ahead of the commits, so there are some.
        let committed_ms = lab.committed_ms(store);
        assert!(0.0 < committed_ms && committed_ms <= 47.0, "{committed_ms}");
        lab.stdout(&format!("verify {store}"));

        // All that came before can still be had, as if nothing had happened.
        let summary = lab.run(store, 47.2, doomed);
        assert_eq!(results(&summary), results(&lab.run("reference", 47.2, doomed)));
        assert!(all_of(&lab, store, "") == all_of(&lab, "reference", ""));
    }
}

#[test]
fn a_nan_ends_every_machine_of_a_run_that_needs_them_all() {
    let (lab, doomed) = (lab(), "--set populations.B/I.initial.fuel=47.25");
    let options = "--threads 1 --machines 3 --min-machines 3 --address 127.0.0.1 --timeout 1000";
    let launch = |duration_ms: f64| {
        let line = format!("run model --out store --duration {duration_ms} {options} {doomed}");
        ["a", "b", "c"].map(|output| lab.start(&line, output)).map(|mut machine| machine.exit_code())
    };
    assert_eq!(launch(100.0), [Some(1); 3]);
    assert_eq!(launch(47.2), [Some(0); 3]);
    assert_eq!(results(&lab.run("store", 47.2, doomed)), results(&lab.run("reference", 47.2, doomed)));
}

#[test]
fn a_variable_is_not_read_in_two_units_at_once() {
    let lab = Lab::with_model(
        r#"{"neuron_models": {"a": {"equations": "x : mV"}, "b": {"equations": "x : pA"}}, "populations": [
            {"name": "A", "size": 1, "model": "a", "record": {"x": {"neurons": 1}}},
            {"name": "B", "size": 1, "model": "b", "record": {"x": {"neurons": 1}}}]}"#,
    );
    lab.run("store", 0.1, "");
    for line in ["samples store x", "export store x.parquet --variable x"] {
        assert!(lab.refusal(line).contains("\"A\" holds x in mV, and \"B\" in pA"), "{line}");
        lab.stdout(&format!("{line} --population B"));
    }
}

#[test]
fn two_spellings_of_a_unit_are_one_unit() {
    let lab = Lab::with_model(
        r#"{"neuron_models": {"a": {"equations": "v : mV"}, "b": {"equations": "v : mvolt"}}, "populations": [
            {"name": "A", "size": 1, "model": "a", "record": {"v": {"neurons": 1, "interval": 0.1}}},
            {"name": "B", "size": 1, "model": "b", "record": {"v": {"neurons": 1, "interval": 0.1}}}]}"#,
    );
    lab.run("store", 0.1, "");
    for line in ["samples store v", "voltages store"] {
        assert!(lab.stdout(line).ends_with("\n1,0,0.0\n1,1,0.0\n"), "{line}");
    }
}

#[test]
fn the_first_invalid_neuron_is_named_on_any_ranks_and_machines() {
    let neuron = "[neuron_models.own]\nequations = 'x : 1'\nparams.end = 1000\nupdate = 'x = sqrt((end - t)/ms)'\n\
        receptors.input = 'x += weight'\n\
        [[projections]]\nsource = 'E'\ntarget = 'E'\nrule.fixed_indegree = 10\nweight = 1\ndelay = 1.5\n";
    for first in 0..4 {
        // Two quarters fail in the same step, and the others just after it.
        let mut ends = [50.15, 50.35, 50.15, 50.75];
        ends.rotate_right(first);
        let ends = Vec::from_iter(ends.into_iter().flat_map(|end| [end; 256]));
        let lab = Lab::with_model(&format!(
            "{neuron}[[populations]]\nname = 'E'\nsize = 1024\nmodel = 'own'\nparams.end = {ends:?}"
        ));
        let line = |store: &str| {
            format!("run model --out {store} --duration 100 --threads 1 --placement interleaved")
        };
        let alone = lab.refusal(&line("alone"));
        let expected = alone.lines().find(|line| line.contains("at 50.2 ms")).unwrap();
        for (store, layout) in [("a", "--ranks 4"), ("b", "--ranks 8 --exchange group --window 1")] {
            let said = lab.refusal(&format!("{} {layout}", line(store)));
            assert!(said.contains(expected), "{layout}: {said}");
        }
        let together = format!(
            "{} --machines 3 --min-machines 3 --ranks 2 --address 127.0.0.1 --timeout 1000",
            line("c")
        );
        std::thread::scope(|scope| {
            for machine in [(); 3].map(|()| scope.spawn(|| lab.refusal(&together))) {
                let said = machine.join().unwrap();
                assert!(said.contains(expected), "{said}");
            }
        });
    }
}
