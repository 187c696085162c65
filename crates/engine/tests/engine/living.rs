//! Single edits and reads between two steps, with what each must give.

use std::ops::Range;
use std::sync::Arc;

use ranvier_engine::{Config, CpuEngine, Engine, values_at_start};
use ranvier_model::{
    Answer, Edit, Edited, Editor, GivenValue, ListColumns, Model, Query, Step, SynapseChoice,
};
use serde_json::{Value as Json, json};

use crate::editing::{sole, with_ranges};
use crate::edits::Dice;
use crate::ensemble::{Member, Origin, Record, run_alone};
use crate::{meters, network, with};

/// One engine with its editor, for edits that it can take in place.
struct Living {
    editor: Editor,
    engine: CpuEngine,
}

impl Living {
    fn new(model: Json) -> Self {
        let model = Model::from_tree(model).unwrap();
        let network = model.check().unwrap();
        let all = 0..network.neuron_count();
        let engine = CpuEngine::build(Arc::new(network.clone()), 1, &[all], &Config::default(), 0).unwrap();
        Self { editor: Editor::new(model, network), engine }
    }

    fn edit(&mut self, edit: &Edit) -> Result<(), String> {
        let now = self.engine.step();
        let edit = with_ranges(&self.editor, edit.clone(), now, |query| self.engine.read(query).unwrap());
        match self.editor.apply(&edit, now).map_err(|error| error.to_string())? {
            Edited::InPlace(change) => self.engine.edit(&change).map_err(|error| error.to_string()),
            Edited::Anew(_) => Err("not in place".into()),
        }
    }

    fn set(&mut self, neurons: Option<&[u32]>, values: &[(&str, Json)]) -> Result<(), String> {
        let values =
            values.iter().map(|(name, value)| (name.to_string(), GivenValue::Json(value.to_string())));
        self.edit(&Edit::Set { population: 0, neurons: neurons.map(Vec::from), values: values.collect() })
    }

    fn get(&mut self, name: &str) -> Vec<f64> {
        let query = Query::Values { population: 0, name: name.into(), neurons: None };
        self.editor.network().check_query(&query).unwrap();
        let Answer::Values(values) = self.engine.read(&query).unwrap() else { unreachable!() };
        values.into_iter().map(|(_, value)| value).collect()
    }

    fn weights(&mut self) -> Vec<f64> {
        let query = Query::Weights(SynapseChoice::default());
        let Answer::Weights(list) = Answer::merge(&query, vec![self.engine.read(&query).unwrap()]) else {
            unreachable!()
        };
        list.into_iter().map(|(_, synapse)| synapse.weight).collect()
    }

    fn advance(&mut self, until: Step) -> &mut Self {
        self.engine.advance(until, &mut Vec::new()).unwrap();
        self
    }
}

#[test]
fn parameters_are_set_for_any_part_and_drawn_again() {
    for model in ["iaf_psc_exp", "aeif_cond_exp"] {
        let drawn = |draw: u32| json!({"normal": {"mean": 200, "std": 50, "draw": draw}});
        let mut living = Living::new(
            json!({"populations": [{"name": "E", "size": 4, "model": model, "params": {"I_e": drawn(0)}}]}),
        );
        let first = living.advance(5).get("I_e");
        assert_eq!(first, values_at_start(living.editor.network(), 1.into(), 0, "I_e"));
        assert!(
            first.windows(2).all(|pair| pair[0] != pair[1])
                && first.iter().all(|pa| (0.0..400.0).contains(pa))
        );

        living.set(Some(&[3, 1]), &[("I_e", json!([30, 10])), ("V_m", json!(-61))]).unwrap();
        assert_eq!(living.get("I_e"), [first[0], 10.0, first[2], 30.0]);
        assert_eq!([1, 3].map(|neuron| living.get("V_m")[neuron]), [-61.0; 2]);
        living.set(None, &[("I_e", drawn(1))]).unwrap();
        assert!(living.get("I_e").iter().zip(&first).all(|(again, first)| again != first));

        // What is set together is checked together, and a refusal changes nothing.
        let before = living.editor.model();
        assert!(
            living
                .set(Some(&[2]), &[("V_m", json!(-1)), ("V_reset", json!(5))])
                .unwrap_err()
                .contains("V_reset")
        );
        assert!(living.set(Some(&[2]), &[("C_m", json!(0))]).unwrap_err().contains("C_m"));
        assert!(living.set(None, &[("I_E", json!(1))]).unwrap_err().contains("did you mean \"I_e\""));
        assert_eq!(living.editor.model(), before);
        let upper = if model == "iaf_psc_exp" { "V_th" } else { "V_peak" };
        living.set(Some(&[2]), &[("V_reset", json!(5)), (upper, json!(6))]).unwrap();
    }
}

#[test]
fn initial_values_follow_parameters_that_are_set_before_the_first_step() {
    let leaky = json!({"equations": "dv/dt = (rest - v)/tau : 1", "initial": "v = rest", "params": {"rest": 1, "tau": 5}});
    let mut living = Living::new(json!({
        "neuron_models": {"leaky": leaky},
        "populations": [{"name": "E", "size": 2, "model": "leaky", "params": {"rest": [1, 2]}}],
    }));
    living.set(Some(&[1]), &[("rest", json!(7))]).unwrap();
    assert_eq!(living.get("v"), [1.0, 7.0]);
    living.advance(1).set(Some(&[0]), &[("rest", json!(3))]).unwrap();
    assert_eq!(living.get("v"), [1.0, 7.0]);
}

#[test]
fn a_current_holds_the_spike_that_has_just_arrived_and_an_assignment_replaces_it() {
    let cue = json!({"name": "cue", "size": 1, "model": "spike_source", "params": {"times": [[1]]}});
    let mut living = Living::new(json!({
        "populations": [{"name": "E", "size": 2, "model": "iaf_psc_exp"}, cue],
        "projections": [{"source": "cue", "target": "E", "rule": "all_to_all", "weight": 10, "delay": 1}],
    }));
    assert_eq!(living.advance(19).get("I_syn_ex"), [0.0; 2]);
    assert_eq!(living.advance(20).get("I_syn_ex"), [10.0; 2]);
    living.set(Some(&[1]), &[("I_syn_ex", json!(4))]).unwrap();
    assert_eq!(living.get("I_syn_ex"), [10.0, 4.0]);
    assert_eq!(living.advance(21).get("I_syn_ex"), [10.0, 4.0].map(|pa| pa * libm::exp(-0.05)));
}

/// Two meters, to which two sources have the listed weights 1, 2, 4 and 8, by target and source.
fn metered_list(folder: &std::path::Path, keys: Json) -> Json {
    let file = folder.join("list.parquet");
    let weight = Some(&[8.0, 1.0, 2.0, 4.0][..]);
    ListColumns { source: &[1, 0, 1, 0], target: &[1, 0, 0, 1], weight, delay_ms: None }
        .write(&file)
        .unwrap();
    let cue = json!({"name": "cue", "size": 2, "model": "spike_source", "params": {"times": [[], []]}});
    let list = json!({"source": "cue", "target": "meters", "rule": {"list": file}, "delay": 1});
    json!({"populations": [meters(2), cue], "projections": [with(list, keys)]})
}

#[test]
fn listed_and_plastic_weights_are_silenced_scaled_and_replaced() {
    let folder = tempfile::tempdir().unwrap();
    for keys in [json!({}), json!({"synapse_model": "stdp_synapse", "params": {"Wmax": 8}})] {
        // The first weights that a list is given change its scale, and so are no edit in place.
        let keys = with(keys, json!({"assignments": [{"time": 0, "factor": 1}]}));
        let mut living = Living::new(metered_list(folder.path(), keys));
        let choice = |sources: Option<u32>| SynapseChoice {
            sources: sources.map(|it| Vec::from_iter(Some(it..it + 1))),
            ..SynapseChoice::default()
        };
        // Each edit is made while a spike of each source is on its way.
        let mut input_after = |edit: &dyn Fn(&mut Living) -> Edit| {
            let now = living.engine.step();
            living
                .edit(&Edit::Spikes { population: 1, neurons: vec![0, 1], steps: vec![now + 1; 2] })
                .unwrap();
            let edit = edit(living.advance(now + 5));
            living.edit(&edit).unwrap();
            (living.weights(), living.advance(now + 11).get("V_m"))
        };
        let silence = Edit::SetWeights { synapses: choice(Some(2)), weight: 0.0 };
        assert_eq!(input_after(&|_| silence.clone()), (vec![0.0, 2.0, 0.0, 8.0], vec![2.0, 8.0]));
        let meters = SynapseChoice { targets: Some(Vec::from_iter(Some(0..2))), ..choice(None) };
        let normalise = Edit::ScaleWeights { synapses: meters, factors: vec![0.5, 0.125] };
        assert_eq!(input_after(&|_| normalise.clone()), (vec![0.0, 1.0, 0.0, 1.0], vec![1.0, 1.0]));
        let count_up = |living: &mut Living| {
            let query = Query::Weights(choice(None));
            let Answer::Weights(mut list) = Answer::merge(&query, vec![living.engine.read(&query).unwrap()])
            else {
                unreachable!()
            };
            list.iter_mut().zip(1..).for_each(|((_, synapse), weight)| synapse.weight = f64::from(weight));
            Edit::ListWeights { synapses: choice(None), list }
        };
        assert_eq!(input_after(&count_up), (vec![1.0, 2.0, 3.0, 4.0], vec![3.0, 7.0]));
    }
}

/// So many `targets` are meters, and each has a listed weight of 1 from each of so many `sources`, whose numbers come after theirs.
fn full_list(folder: &std::path::Path, sources: u32, targets: u32) -> Living {
    let file = folder.join("list.parquet");
    let (source, target): (Vec<_>, Vec<_>) =
        (0..sources * targets).map(|row| (row % sources, row / sources)).unzip();
    ListColumns { source: &source, target: &target, weight: None, delay_ms: None }.write(&file).unwrap();
    let times = vec![[0.0; 0]; sources as usize];
    let cue = json!({"name": "cue", "size": sources, "model": "spike_source", "params": {"times": times}});
    let list = json!({
        "source": "cue", "target": "meters", "rule": {"list": file}, "weight": 1, "delay": 1,
        "assignments": [{"time": 0, "factor": 1}],
    });
    Living::new(json!({"populations": [meters(targets), cue], "projections": [list]}))
}

fn between(sources: Range<u32>, targets: Range<u32>) -> SynapseChoice {
    let [sources, targets] = [sources, targets].map(|it| Some(Vec::from_iter(Some(it))));
    SynapseChoice { sources, targets, ..SynapseChoice::default() }
}

#[test]
fn edits_of_few_and_of_many_listed_weights_are_read_delivered_and_saved() {
    const SIZE: u32 = 40;
    let (folder, mut dice) = (tempfile::tempdir().unwrap(), Dice::new(1));
    let mut living = full_list(folder.path(), SIZE, SIZE);
    let mut weights = [[1.0; SIZE as usize]; SIZE as usize];
    living.advance(1);
    for _ in 0..60 {
        let (now, before) = (living.engine.step(), weights);
        for _ in 0..dice.below(4) {
            let [sources, targets] = [(); 2].map(|()| {
                let first = dice.below(SIZE as usize) as u32;
                if dice.one_in(3) { 0..SIZE } else { first..first + 1 }
            });
            let (synapses, weight) = (
                between(SIZE + sources.start..SIZE + sources.end, targets.clone()),
                dice.below(9) as f64 / 8.0,
            );
            living.edit(&Edit::SetWeights { synapses, weight }).unwrap();
            targets.for_each(|it| {
                weights[it as usize][sources.start as usize..sources.end as usize].fill(weight)
            });
        }
        assert_eq!(living.weights(), weights.as_flattened());
        // What is saved at the time of an assignment is still without it.
        let states = living.engine.save(std::slice::from_ref(&(0..SIZE)));
        let saved = states.iter().flat_map(|it| &it.columns).filter(|it| it.name.ends_with("weights"));
        let saved = saved.flat_map(|it| it.values.as_chunks().0).map(|&it| f64::from_le_bytes(it));
        assert_eq!(Vec::from_iter(saved), before.as_flattened());
        let (neurons, steps) = (Vec::from_iter(0..SIZE), vec![now + 1; SIZE as usize]);
        living.edit(&Edit::Spikes { population: 1, neurons, steps }).unwrap();
        assert_eq!(living.advance(now + 11).get("V_m"), weights.map(|it| it.iter().sum::<f64>()));
    }
}

/// The allocator maps each copy of so large a list anew, so that its pages can be counted.
#[test]
fn editing_one_weight_copies_no_list() {
    let page_faults = || {
        let status = std::fs::read_to_string("/proc/thread-self/stat").unwrap();
        status.rsplit_once(')').unwrap().1.split_whitespace().nth(7).unwrap().parse::<u64>().unwrap()
    };
    let (folder, size) = (tempfile::tempdir().unwrap(), 2100);
    let mut living = full_list(folder.path(), size, size);
    let mut faults_of = |neurons: Range<u32>| {
        let before = page_faults();
        for nth in neurons {
            let synapses = between(size + nth..size + nth + 1, nth..nth + 1);
            living.edit(&Edit::SetWeights { synapses: synapses.clone(), weight: 0.5 }).unwrap();
            living.edit(&Edit::ScaleWeights { synapses, factors: vec![0.5] }).unwrap();
            living.advance(nth + 1);
        }
        page_faults() - before
    };
    faults_of(0..3);
    let (faults, pages_of_a_copy) = (faults_of(3..13), u64::from(size * size) * 8 / 4096);
    assert!(faults < pages_of_a_copy / 2, "{faults} page faults");
}

#[test]
fn a_model_file_assigns_weights_at_its_times_and_a_list_of_the_wrong_length_ends_the_run() {
    let folder = tempfile::tempdir().unwrap();
    for keys in [json!({}), json!({"synapse_model": "stdp_synapse", "params": {"Wmax": 5000}})] {
        let assignments = json!([
            {"time": 3, "targets": {"population": "meters", "neurons": [1]}, "factor": 500},
            {"time": 5, "weights": [[1, 2], [3]]},
        ]);
        let mut living =
            Living::new(metered_list(folder.path(), with(keys, json!({"assignments": assignments}))));
        living.edit(&Edit::Spikes { population: 1, neurons: vec![0, 0], steps: vec![20, 21] }).unwrap();
        assert_eq!(living.advance(30).get("V_m"), [1.0, 4.0]);
        assert_eq!(living.advance(31).get("V_m"), [1.0, 2000.0]);
        let fault = living.engine.advance(100, &mut Vec::new()).unwrap_err();
        assert_eq!((fault.step, fault.index), (51, 1));
        assert!(fault.to_string().contains("gives it 1 weights for 2 synapses"), "{fault}");
    }
}

#[test]
fn another_trial_has_only_its_own_assignments_of_weights() {
    let folder = tempfile::tempdir().unwrap();
    let scaled =
        |factor: f64| metered_list(folder.path(), json!({"assignments": [{"time": 0, "factor": factor}]}));
    let mut living = Living::new(scaled(2.0));
    assert_eq!(living.advance(3).weights(), [2.0, 4.0, 8.0, 16.0]);
    let other = Arc::new(Model::from_tree(scaled(2.5)).unwrap().check().unwrap());
    living.engine.restart(other, 1.into(), &[0..2, 2..4], &Config::default(), 0, false).unwrap();
    assert_eq!(living.advance(3).weights(), [2.5, 5.0, 10.0, 20.0]);
}

#[test]
fn a_long_loop_leaves_its_model_as_small_as_it_was() {
    let folder = tempfile::tempdir().unwrap();
    let mut model = metered_list(folder.path(), json!({"synapse_model": "stdp_synapse"}));
    model["populations"][0]["assignments"] = json!([{"time": 1, "variable": "V_m", "value": 3}]);
    let mut living = Living::new(model);
    let before = living.editor.clone();
    for now in 0..30 {
        living.set(None, &[("V_m", json!(1))]).unwrap();
        living.edit(&Edit::Spikes { population: 1, neurons: vec![1, 1], steps: vec![now + 1; 2] }).unwrap();
        living.edit(&Edit::ScaleWeights { synapses: SynapseChoice::default(), factors: vec![0.9] }).unwrap();
        living.advance(now + 1).editor.forget_before(now + 1);
        assert_eq!((living.editor.model(), living.editor.network()), (before.model(), before.network()));
    }
}

/// A weight by distance makes `all_to_all` a rule in space, so this change of weights leaves none of the blocks.
#[test]
fn a_state_outlasts_a_change_between_weights_by_distance_and_plain_ones() {
    let with_weight = |weight: Json| {
        network(json!({
            "populations": [{"name": "E", "size": 70, "model": "iaf_psc_exp", "positions": {"extent": [2, 1]},
                "params": {"I_e": {"uniform": {"min": 500, "max": 900}}}}],
            "projections": [
                {"source": "E", "target": "E", "rule": "all_to_all", "weight": weight, "delay": 1},
                {"source": "E", "target": "E", "rule": {"fixed_indegree": 9}, "weight": 5, "delay": 2,
                    "synapse_model": "stdp_synapse"},
            ],
        }))
    };
    let [by_distance, plain] = [json!("3 * exp(-distance)"), json!(2)].map(with_weight);
    let kept = [Member { origin: Origin::Reassigned, ..Member::sole(&plain, Config::default()) }];
    let (mut living, mut reference) = (Record::default(), Record::default());
    for (network, until) in [(&by_distance, 300), (&plain, 600), (&by_distance, 900)] {
        living = living.continued(network, 1, &kept, until);
        reference = reference.continued(network, 1, &sole(network), until);
        living.assert_same(&reference, &format!("through step {until}"));
    }
    assert!(living.spikes.len() > 300);
}

/// Heavier static weights make the sums coarser, and with them the plastic input that is on its way.
#[test]
fn a_network_that_takes_no_step_hands_the_state_on_as_it_got_it() {
    let with_weight = |weight: f64| {
        network(json!({
            "populations": [{"name": "E", "size": 70, "model": "iaf_psc_exp",
                "params": {"I_e": {"uniform": {"min": 500, "max": 900}}}}],
            "projections": [
                {"source": "E", "target": "E", "rule": "one_to_one", "weight": weight, "delay": 1},
                {"source": "E", "target": "E", "rule": {"fixed_indegree": 9}, "weight": 5,
                    "delay": {"uniform": {"min": 1, "max": 9}}, "synapse_model": "stdp_synapse"},
            ],
        }))
    };
    let [fine, coarse] = [1.0, 1e6].map(with_weight);
    let (members, record) = (sole(&fine), run_alone(&fine, 1, 600));
    let passed_through = record.saved().continued(&coarse, 1, &members, 600);
    assert!(passed_through.state_bytes() == record.state_bytes());
    let [seen, expected] = [passed_through, record].map(|it| it.continued(&fine, 1, &members, 700));
    seen.assert_same(&expected, "after the detour");
}

/// The first engine takes the target's spikes only as it saves, which a handover does without a look at its faults. The second
/// of those spikes replaces the NaN that the first has left. `x` reads `w`, so that the synapse holds it.
#[test]
fn an_invalid_value_is_a_fault_of_the_engine_that_takes_it_over() {
    let network = network(json!({
        "synapse_models": {"own": {"equations": "w : 1; x : 1", "on_post": "x = w*sqrt(t/ms - 2)"}},
        "populations": [
            {"name": "cell", "size": 1, "model": "iaf_psc_delta", "initial": {"V_m": 0}, "params": {"I_e": 1e5}},
            {"name": "pre", "size": 1, "model": "spike_source", "params": {"times": [[]]}},
        ],
        "projections": [{"source": "pre", "target": "cell", "rule": "all_to_all", "weight": 1, "delay": 1,
            "synapse_model": "own"}],
    }));
    let mut first = run_alone(&network, 1, 50);
    let mut second = first.saved().restarted(&network, 1, &sole(&network));
    let [expected, seen] = [&mut first, &mut second].map(|it| it.engines[0].0.settle().unwrap_err());
    assert_eq!((seen.step, seen.to_string()), (21, expected.to_string()));
}

#[test]
fn an_engine_that_has_recorded_weights_at_spikes_goes_on_to_a_network_that_records_less() {
    let recording = |record: Json| {
        network(json!({
            "populations": [{"name": "E", "size": 3, "model": "iaf_psc_exp", "params": {"I_e": 900}}],
            "projections": [{"source": "E", "target": "E", "rule": "all_to_all", "weight": 5, "delay": 1,
                "synapse_model": "stdp_synapse", "record": record}],
        }))
    };
    let (more, less) = (recording(json!({"weights": {}, "at_spikes": {}})), recording(json!({})));
    let first = run_alone(&more, 1, 300);
    assert!(!first.other_samples.is_empty());
    let kept = [Member { origin: Origin::RolledBack, ..Member::sole(&less, Config::default()) }];
    let again = Record { engines: first.engines, ..Record::default() }.continued(&less, 1, &kept, 300);
    again.assert_same(&run_alone(&less, 1, 300), "on the kept engine");
}

/// Each rule has `x` become NaN, at an event or between two. A later event may replace that NaN.
#[test]
fn an_invalid_value_gets_past_no_move_whoever_holds_it() {
    let rules = [
        json!({"equations": "w : 1; x : 1", "on_post": "x = sqrt(t/ms - 2)"}),
        json!({"equations": "w : 1; x : 1", "on_post": "x = sqrt(t/ms - 2)", "lazy": true}),
        json!({"equations": "w : 1; x : 1", "on_post": "x = w*sqrt(t/ms - 2)"}),
        json!({"equations": "w : 1; x : 1", "on_post": "x = sqrt(V_m_post/mV)"}),
        json!({"equations": "w : 1; x : 1", "on_pre": "x = sqrt(t/ms - 2)"}),
        json!({"equations": "w : 1; dx/dt = -x/(0.001*ms) : 1", "on_post": "x = inf"}),
        json!({"equations": "w : 1; dx/dt = -x/(0.001*ms) : 1", "on_pre": "x = inf"}),
    ];
    let delays = [json!(0), json!(1), json!({"uniform": {"min": 0.5, "max": 3}})];
    for (rule, delay) in rules.iter().flat_map(|rule| delays.iter().map(move |delay| (rule, delay))) {
        let network = network(json!({
            "synapse_models": {"own": rule},
            "populations": [
                {"name": "cell", "size": 1, "model": "iaf_psc_delta", "initial": {"V_m": 0}, "params": {"I_e": 1e5}},
                {"name": "pre", "size": 2, "model": "spike_source", "params": {"times": [[0.5, 2.5, 6], [2.6, 6]]}},
            ],
            "projections": [{"source": "pre", "target": "cell", "rule": "all_to_all", "weight": 1, "delay": delay,
                "synapse_model": "own"}],
        }));
        let all = [0..1, 1..3];
        let build = |step| CpuEngine::build(Arc::clone(&network), 1, &all, &Config::default(), step).unwrap();
        let fault_with_a_move = |step: Step| {
            let (mut engine, mut fired) = (build(0), Vec::new());
            engine.advance(step, &mut fired)?;
            if step > 0 {
                let states = engine.save(&all);
                engine = build(step);
                engine.load(&states).unwrap();
                fired.retain(|spike| spike.step + network.memory_steps() > step);
                engine.receive(&fired);
            }
            engine.advance(100, &mut fired).and_then(|()| engine.settle())
        };
        let expected = fault_with_a_move(0).unwrap_err().to_string();
        for step in 1..=100 {
            let seen = fault_with_a_move(step).map_err(|fault| fault.to_string());
            assert_eq!(
                seen,
                Err(expected.clone()),
                "{rule} with the delay {delay}, moved at the step {step}"
            );
        }
    }
}
