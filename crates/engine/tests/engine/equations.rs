//! Neurons that follow equations. `tests/against_nest` holds the library's models against NEST.

use std::sync::Arc;

use expect_test::expect_file;
use ranvier_engine::{Config, CostModel, CpuEngine, Engine, NUMERICS_VERSION, NeuronFault};
use ranvier_model::{Digest, Network, Seeds};
use serde_json::{Value as Json, json};

use crate::ensemble::{Member, Record, assert_same_spikes, run_alone};
use crate::invariance::INSTRUCTIONS;
use crate::{network, with};

fn own(definition: Json, keys: Json) -> Arc<Network> {
    let population = with(json!({"name": "own", "size": 1000, "model": "own"}), keys);
    network(json!({"neuron_models": {"own": definition}, "populations": [population]}))
}

fn values(run: &Record) -> Vec<f64> {
    run.other_samples.iter().map(|(_, sample)| sample.value).collect()
}

/// The mean of the products, which for numbers around 0 is their covariance.
fn mean_product(a: &[f64], b: &[f64]) -> f64 {
    a.iter().zip(b).map(|(a, b)| a * b).sum::<f64>() / a.len().min(b.len()) as f64
}

/// If this fails, see `golden.rs`. A new file in the library only adds a line.
#[test]
fn each_model_of_the_library_has_the_bits_of_this_version_with_any_instructions() {
    let files = std::fs::read_dir("../model/neuron-models").unwrap().map(|file| file.unwrap().path());
    let mut models: Vec<_> =
        files.map(|path| path.file_stem().unwrap().to_str().unwrap().to_owned()).collect();
    models.sort();
    let lines = models.iter().map(|model| {
        let weight = match model {
            _ if model.contains("psc") => 1000,
            _ if model.contains("cond_exp") || model == "iaf_bw_2001" => 20,
            _ if model.contains("cond") => 8,
            _ => 1,
        };
        let params = if model == "ignore_and_fire" { json!({"rate": 100}) } else { json!({}) };
        let mut drive = json!({"rate": 4000, "weight": weight});
        if matches!(&**model, "iaf_bw_2001" | "glif_cond") {
            drive["receptor"] = json!(1);
        }
        let mut population =
            json!({"name": "all", "size": 333, "model": model, "params": params, "poisson": [drive]});
        let is_rate_unit = model.ends_with("_rate_ipn");
        if is_rate_unit {
            (population["poisson"], population["currents"]) = (json!([]), json!([{"amplitude": 0.7}]));
        }
        let network = network(json!({"populations": [population]}));
        let runs = INSTRUCTIONS.map(|instructions| {
            let member = Member::sole(&network, Config { instructions, ..Config::default() });
            Record::default().continued(&network, 1, &[member], 400)
        });
        runs.iter().for_each(|run| run.assert_same(&runs[0], model));
        if is_rate_unit || model == "wilson_cowan" {
            let rates = &runs[0].states[0].column("rate").unwrap().values;
            assert!(rates[..8] != rates[8..16], "{model} stands still");
        } else {
            assert!(runs[0].spikes.len() > 30, "{model} is too quiet");
        }
        let state = (0..).zip(runs[0].state_bytes()).map(|(at, byte)| Digest::of(&[at, byte.into()]));
        format!(
            "{model:28} {:6} {}\n",
            runs[0].spikes.len(),
            Digest::of_spikes(&runs[0].spikes) + state.sum()
        )
    });
    expect_file!["golden_library.txt"]
        .assert_eq(&format!("numerics {NUMERICS_VERSION}\n{}", String::from_iter(lines)));
}

#[test]
fn linear_equations_give_the_spikes_of_the_built_in_kernel() {
    let definition = json!({
        "equations": "dV_m/dt = (-70 - V_m)/10 + (I + I_stim)/250 : mV (unless refractory)\ndI/dt = -I/2 : pA",
        "method": "exact", "receptors": {"input": "I += weight"}, "initial": "V_m = -70",
        "threshold": "V_m >= -55", "reset": "V_m = -70", "refractory": 2,
    });
    let [built_in, written] = ["iaf_psc_exp", "own"].map(|model| {
        let neurons = json!({"name": "E", "size": 700, "model": model, "poisson": [{"rate": 2400, "weight": 80}],
            "currents": [{"amplitude": 100, "start": 20, "stop": 70}], "record": {"V_m": {"neurons": [3, 699]}}});
        let recurrent = json!({"source": "E", "target": "E", "rule": {"fixed_indegree": 50},
            "weight": {"normal": {"mean": -10, "std": 50}}, "delay": {"uniform": {"min": 0.1, "max": 3}}});
        let model = json!({"neuron_models": {"own": definition}, "populations": [neurons], "projections": [recurrent]});
        run_alone(&network(model), 1, 2000)
    });
    assert!(built_in.spikes.len() > 2000);
    assert_same_spikes(&written.spikes, &built_in.spikes, "equations");
    assert!(built_in.samples.iter().zip(&written.samples).all(|(a, b)| (a.value - b.value).abs() < 1e-10));
}

/// The loop over the silent neurons is tuned to what they do at first, and they then do something else.
#[test]
fn conditions_that_are_rare_at_first_give_the_bits_of_the_interpreter() {
    let definition = json!({
        "equations": "dV_m/dt = (drive - V_m + I_stim)/5 : mV (unless refractory)\ndrive = 2*rand() if i < 3 or t > 70 and i < 4000 else 0.5 : mV",
        "method": "euler", "receptors": {"input": "V_m += weight if V_m > 0.2 else 0"}, "update": "V_m = V_m/3 if t % 45 == 0 else V_m",
        "threshold": "V_m > 1", "reset": "V_m = rand()/4", "refractory": 1, "initial": "V_m = 0.5",
    });
    let keys = json!({"size": 8192, "poisson": [{"rate": 2, "weight": 0.6}], "currents": [{"amplitude": 0.3, "start": 100, "neurons": [9, 5000]}]});
    let network = own(definition, keys);
    let runs = INSTRUCTIONS.map(|instructions| {
        Record::default().continued(
            &network,
            1,
            &[Member::sole(&network, Config { instructions, threads: 1, ..Config::default() })],
            1500,
        )
    });
    assert!(runs[0].spikes.len() > 1000);
    runs.iter().for_each(|run| run.assert_same(&runs[2], "tuned"));
}

#[test]
fn each_neuron_follows_its_own_parameters() {
    let definition = json!({"equations": "dx/dt = -x/tau : 1\nx0 : 1\nerror = x - x0*exp(-t/tau) : 1\nown_tau = tau : ms",
        "params": {"tau": 1}, "initial": "x0 = 1 + rand(); x = x0", "tolerance": 1e-10});
    let every_neuron = json!({"neurons": 1000, "interval": 1});
    // The shortest of these need many substeps, so that neurons finish their steps in different batches.
    let keys = json!({"params": {"tau": {"lognormal": {"mean": -1, "std": 1.5, "min": 0.01}}},
        "record": {"error": every_neuron, "own_tau": every_neuron}});
    let values = values(&run_alone(&own(definition, keys), 1, 10));
    let (errors, taus) = values.split_at(1000);
    assert!(errors.iter().all(|error| error.abs() < 1e-8));
    assert!(taus.iter().any(|&tau| tau < 0.02) && taus.iter().any(|&tau| tau > 10.0));
}

#[test]
fn each_neuron_gets_its_own_numbers_and_currents() {
    let definition = json!({"equations": "dx/dt = a + sum(b[k]) + I_stim : 1", "params": {"a": 0, "b[k]": []}, "method": "euler"});
    let each = |factor: f64| Vec::from_iter((0..1000).map(|neuron| f64::from(neuron) * factor));
    let currents =
        json!([{"amplitude": 5}, {"amplitude": 7, "neurons": {"start": 300, "stop": 900, "step": 2}}]);
    let keys = json!({"params": {"a": each(1.0), "b": [3, each(10.0)]}, "initial": {"x": each(100.0)},
        "currents": currents, "record": {"x": {"neurons": 1000}}});
    for (neuron, x) in (0..).zip(values(&run_alone(&own(definition, keys), 1, 1))) {
        let own_pa = if (300..900).contains(&neuron) && neuron % 2 == 0 { 7.0 } else { 0.0 };
        assert!((x - 101.1 * f64::from(neuron) - 0.1 * (8.0 + own_pa)).abs() < 1e-9, "{neuron}: {x}");
    }
}

#[test]
fn white_noise_has_its_variance_and_is_independent_where_it_should_be() {
    for method in ["euler", "exact", "exponential_euler", "rk4", "rkf45"] {
        let equations = ["x", "same"].map(|x| format!("d{x}/dt = -{x}/5 + sqrt(2/5)*xi : 1\n")).concat()
            + "dy/dt = -y/5 + sqrt(2/5)*xi_2 : 1";
        let all = json!({"neurons": 1000, "interval": 30});
        let network = own(
            json!({"equations": equations, "method": method}),
            json!({"record": {"same": all, "x": all, "y": all}}),
        );
        let [values, other_trial] =
            [0, 1].map(|trial| values(&run_alone(&network, Seeds { seed: 1, trial }, 6000)));
        let [same, x, y] = [0, 1, 2].map(|nth| &values[nth * 20_000..][..20_000]);
        assert_eq!(x, same);
        assert!((mean_product(x, x) - 1.0).abs() < 0.05, "{method}: {}", mean_product(x, x));
        let fourth_moment = x.iter().map(|x| x.powi(4)).sum::<f64>() / 20_000.0;
        assert!((fourth_moment - 3.0).abs() < 0.35, "{method}: {fourth_moment}");
        // Another noise, the next neuron, a later time, and another trial.
        for other in [y, &x[1..], &x[1000..], &other_trial[..20_000]] {
            assert!(mean_product(x, other).abs() < 0.035, "{method}");
        }
    }
}

#[test]
fn initial_values_are_the_same_in_every_trial() {
    let network = own(
        json!({"equations": "x : 1", "initial": "x = randn()"}),
        json!({"record": {"x": {"neurons": 1000}}}),
    );
    let [first, second] = [0, 1].map(|trial| values(&run_alone(&network, Seeds { seed: 1, trial }, 1)));
    assert!(first == second && (mean_product(&first, &first) - 1.0).abs() < 0.2);
}

#[test]
fn each_spike_at_a_receptor_draws_its_own_random_numbers() {
    let definition = json!({"equations": "x : 1\ndy/dt = -y/tau : 1", "params": {"tau": 1}, "initial": "y = 1",
        "receptors": {"input": "x += weight*(rand() < 0.5)"}});
    let neurons = json!({"name": "own", "size": 4000, "model": "own", "record": {"x": {"neurons": 4000, "interval": 1}},
        "params": {"tau": {"lognormal": {"mean": -1, "std": 1.5, "min": 0.01}}}});
    let ten =
        json!({"name": "ten", "size": 10, "model": "spike_source", "params": {"times": vec![[0.1]; 10]}});
    let wiring = json!({"source": "ten", "target": "own", "rule": "all_to_all", "weight": 0.3, "delay": 0.1});
    let model =
        json!({"neuron_models": {"own": definition}, "populations": [ten, neurons], "projections": [wiring]});
    let network = network(model);
    let [whole, halves] = [&[0, 4010][..], &[0, 1777, 4010]].map(|cuts| {
        let member = |ends: &[u32]| Member {
            owned: Vec::from_iter(std::iter::once(ends[0]..ends[1])),
            ..Member::sole(&network, Config::default())
        };
        values(&Record::default().continued(&network, 1, &Vec::from_iter(cuts.windows(2).map(member)), 10))
    });
    assert_eq!(whole, halves);
    let excess = Vec::from_iter(whole.iter().map(|x| x / 0.3 - 5.0));
    let (mean, variance) = (mean_product(&excess, &[1.0; 4000]), mean_product(&excess, &excess));
    assert!(mean.abs() < 0.1 && (variance - 2.5).abs() < 0.25, "{mean}, {variance}");
    assert!(mean_product(&excess, &excess[1..]).abs() < 0.2);
}

#[test]
fn neurons_know_their_places_and_share_what_is_shared() {
    let equations = "dx/dt = xi : 1 (shared)\nstart : 1 (shared)\nsum = x + start : 1\nplace = i/N : 1";
    let all = json!({"neurons": 1000, "interval": 1});
    let network = own(
        json!({"equations": equations, "initial": "start = rand()"}),
        json!({"record": {"place": all, "sum": all}}),
    );
    let member = |owned| Member { owned: vec![owned], ..Member::sole(&network, Config::default()) };
    let values = values(&Record::default().continued(&network, 1, &[0..333, 333..1000].map(member), 20));
    let mut places = values.clone();
    places.sort_by(f64::total_cmp);
    places.dedup();
    // Two samples of the sum, each the same for all neurons.
    assert_eq!((values.len(), places.len()), (4000, 1002));
    assert!((0..1000).all(|place| places.contains(&(f64::from(place) / 1000.0))));
}

#[test]
fn the_library_gives_about_the_same_spikes_by_any_method() {
    for (model, i_e) in [("iaf_cond_exp", 400), ("aeif_cond_exp", 900), ("hh_cond_exp_traub", 100)] {
        let counts = ["rkf45", "euler", "exponential_euler", "rk2", "rk4"].map(|method| {
            let neuron =
                json!({"name": "E", "size": 1, "model": model, "method": method, "params": {"I_e": i_e}});
            run_alone(&network(json!({"dt": 0.01, "populations": [neuron]})), 1, 20_000).spikes.len()
        });
        assert!(
            counts.iter().all(|&count| count > 4 && count.abs_diff(counts[0]) <= 1),
            "{model}: {counts:?}"
        );
    }
}

#[test]
fn a_sharp_exponential_spike_is_followed_to_its_peak() {
    let neuron = json!({"name": "E", "size": 1, "model": "aeif_cond_exp", "record": {"V_m": {"neurons": 1}},
        "params": {"Delta_T": 0.5, "t_ref": 2, "I_e": 702}});
    let run = run_alone(&network(json!({"populations": [neuron]})), 1, 10_000);
    assert_eq!(run.spikes.len(), 6);
    assert!(run.samples.iter().all(|sample| (-71.0..0.0).contains(&sample.value)));
}

#[test]
fn a_threshold_that_is_nan_is_a_fault() {
    let network = own(
        json!({"equations": "dx/dt = -1 : 1", "threshold": "sqrt(x) > 2", "initial": "x = 0.95"}),
        json!({}),
    );
    let fault = fault(&network, 1).to_string();
    assert!(fault.contains("at 1 ms: the threshold or the refractory period is NaN"), "{fault}");
}

#[test]
fn a_plan_expects_more_work_of_more_equations() {
    let models = ["iaf_psc_exp", "izhikevich", "iaf_cond_exp", "aeif_cond_exp", "hh_cond_exp_traub"];
    let populations = models.map(|model| json!({"name": model, "size": 5000, "model": model}));
    let network = network(json!({"populations": populations}));
    let costs = CostModel::new(&network).at_rates(&network, &[5.0; 5]);
    assert!(costs.is_sorted_by(|a, b| 1.5 * a.procedural.neuron_ns < b.procedural.neuron_ns), "{costs:?}");
}

fn fault(network: &Arc<Network>, threads: usize) -> NeuronFault {
    let (config, everyone) = (Config { threads, ..Config::default() }, 0..network.neuron_count());
    let mut engine = CpuEngine::build(Arc::clone(network), 1, &[everyone], &config, 0).unwrap();
    engine.advance(1000, &mut Vec::new()).unwrap_err()
}

#[test]
fn the_first_step_without_a_result_is_reported_with_its_neuron_and_variable() {
    for method in ["euler", "rkf45"] {
        let definition = json!({"equations": "dy/dt = -1 : 1\ndx/dt = sqrt(y) : 1", "method": method});
        let keys = json!({"size": 20_000, "initial": {"y": {"uniform": {"min": 3, "max": 9000}}}, "record": {"y": {"neurons": 20_000}}});
        let network = own(definition, keys);
        let after_one_step = values(&run_alone(&network, 1, 1));
        let least = after_one_step.iter().copied().fold(f64::INFINITY, f64::min);
        for threads in [1, 3] {
            let fault = fault(&network, threads);
            assert!(after_one_step[fault.index as usize] < least + 0.1);
            assert!((least..least + 0.3).contains(&fault.time_ms), "{least}: {fault}");
            assert!(fault.to_string().contains(" ms: x became NaN; "), "{fault}");
        }
    }
}

#[test]
fn two_spikes_in_one_step_are_a_fault() {
    let racing = json!({"name": "E", "size": 3, "model": "aeif_cond_exp", "currents": [{"amplitude": 1e6, "start": 2}]});
    let fault = fault(
        &network(json!({"populations": [{"name": "I", "size": 5, "model": "iaf_psc_exp"}, racing]})),
        1,
    );
    assert!(
        fault.to_string().starts_with("neuron 0 of \"E\" (number 5 of the model), at 2.1 ms: it fired twice"),
        "{fault}"
    );
}

#[test]
fn noise_has_the_meaning_of_stratonovich_under_exponential_euler() {
    // By Itô's, the mean of x would stay.
    for (equations, initial, mean) in [
        ("dx/dt = sqrt(x/ms)*xi : 1", 100, 100.5),
        ("dx/dt = y*xi/sqrt(ms) : 1\ndy/dt = 0.5*xi/sqrt(ms) : 1", 0, 0.5),
        ("dx/dt = 0.5*x*xi/sqrt(ms) : 1", 2, 2.0 * 0.25f64.exp()),
    ] {
        let record = json!({"x": {"neurons": 100_000, "interval": 2}});
        let keys = json!({"size": 100_000, "initial": {"x": initial}, "record": record});
        let network = own(json!({"equations": equations, "method": "exponential_euler"}), keys);
        let found = values(&run_alone(&network, 1, 20)).iter().sum::<f64>() / 100_000.0;
        assert!((found - mean).abs() < 0.2, "{equations}: {found}");
    }
}

#[test]
fn drawn_parameters_that_break_a_requirement_are_a_fault_however_rare() {
    let definition =
        json!({"equations": "dv/dt = -v : 1", "params": {"a": 1}, "requires": "abs(a - 0.5) > 0.001"});
    let network =
        own(definition, json!({"size": 20_000, "params": {"a": {"uniform": {"min": 0, "max": 1}}}}));
    let found = fault(&network, 1);
    assert!(found.step == 1 && found.to_string().contains("requires abs(a - 0.5) > 0.001"), "{found}");
    assert_eq!(fault(&network, 3), found);
}
