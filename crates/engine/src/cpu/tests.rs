//! What measured times would lead to is brought about by hand here, so that it happens on any machine.

use std::sync::atomic::{AtomicBool, AtomicUsize};

use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::Index;
use ranvier_model::{Model, StateColumn, arbitrary};
use serde_json::json;

use super::*;
use crate::ordered::{OrderedInput, OrderedScratch, RecentSpikes};
use crate::sums::Sums;
use crate::thread_pool::Threads;

/// The spikes, the samples, the number of synaptic events and the last state.
type Outcome = (Vec<Spike>, Vec<Vec<Sample>>, u64, Vec<Vec<u8>>);

/// Two engines with about half of the neurons each, which take turns step by step.
fn run_pair(network: &Arc<Network>, mut meddle: impl FnMut(&mut CpuEngine)) -> Outcome {
    let (all, config) =
        (network.neuron_count(), Config { threads: 3, synapses: SynapseMode::Drawn, ..Config::default() });
    let build = |owned| CpuEngine::build(Arc::clone(network), 7, &[owned], &config, 0).unwrap();
    let (mut engines, mut spikes) = ([0..all / 2, all / 2..all].map(build), Vec::new());
    for step in 1..=400 {
        let mut fired = [Vec::new(), Vec::new()];
        engines.iter_mut().zip(&mut fired).for_each(|(engine, fired)| engine.advance(step, fired).unwrap());
        let mut payloads = [Vec::new(), Vec::new()];
        engines
            .iter_mut()
            .zip(payloads.iter_mut().rev())
            .for_each(|(engine, others)| engine.take_payloads(others));
        for ((engine, others), payloads) in engines.iter_mut().zip(fired.iter().rev()).zip(&payloads) {
            engine.receive_payloads(payloads);
            engine.receive(others);
            while engine.prepare() {}
            meddle(engine);
        }
        spikes.extend(fired.concat());
    }
    let samples = engines.iter_mut().flat_map(Engine::take_samples).collect();
    let states = engines.iter_mut().flat_map(state_by_neuron).collect();
    (spikes, samples, engines.iter().map(|engine| engine.tally().synaptic_events).sum(), states)
}

/// It does not show how the neurons are cut into blocks.
fn state_by_neuron(engine: &mut CpuEngine) -> Vec<Vec<u8>> {
    let (supplements, own): (Vec<_>, Vec<_>) =
        engine.save_from(0, usize::MAX).0.into_iter().partition(NeuronStates::is_supplement);
    let neurons = own.iter().flat_map(|it| it.neurons.clone().filter_map(|id| it.slice(&(id..id + 1))));
    neurons.chain(supplements).flat_map(|it| it.columns).map(|it| it.values.into()).collect()
}

/// Each of the `changes` has a step, a block to split after it, the number of parts, and an input to store.
fn is_alike_with(model: &Model, changes: &[(Step, Index, u32, Index)]) -> bool {
    let network = Arc::new(model.check().unwrap());
    let changed = run_pair(&network, |engine| {
        let (layout, step) = (&mut engine.layout, engine.step);
        let Some((_, block, count, input)) =
            changes.iter().find(|it| it.0 == step && !layout.blocks.is_empty())
        else {
            return;
        };
        let at = block.index(layout.blocks.len());
        let mut parts = layout.parts(&layout.blocks[at], *count);
        if !parts[0].is_stored.is_empty() {
            *input.get_mut(&mut parts[0].is_stored) = true;
        }
        layout.blocks.splice(at..=at, parts);
        engine.rebuild(Keep::EventsInFlight).unwrap();
    });
    changed == run_pair(&network, |_| ())
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(48))]

    #[test]
    fn blocks_can_be_split_and_stored_at_any_step(
        model in arbitrary::model(),
        changes in vec((1..400u32, any::<Index>(), 1..4u32, any::<Index>()), 1..20),
    ) {
        prop_assert!(is_alike_with(&model, &changes));
    }

    #[test]
    fn so_can_those_whose_synapses_learn_or_have_passes(
        model in prop_oneof![arbitrary::plastic_model(), arbitrary::clocked_model()],
        changes in vec((1..400u32, any::<Index>(), 1..4u32, any::<Index>()), 20..60),
    ) {
        prop_assert!(is_alike_with(&model, &changes));
    }

    #[test]
    fn threads_that_go_on_between_calls_change_no_bit(model in arbitrary::model(), aheads in vec(0..12u32, 1..9)) {
        let network = Arc::new(model.check().unwrap());
        let lookahead = network.projections.iter().map(|it| network.lookahead_steps(it)).min().unwrap_or(Step::MAX);
        let ahead = run_pair(&network, |engine| {
            let steps = aheads[engine.step as usize % aheads.len()].min(lookahead);
            engine.allow((engine.step + steps).min(400));
        });
        prop_assert!(ahead == run_pair(&network, |_| ()));

        let alone = |aheads: &[Step]| {
            let (all, config) = (0..network.neuron_count(), Config { threads: 3, ..Config::default() });
            let mut engine = CpuEngine::build(Arc::clone(&network), 7, &[all], &config, 0).unwrap();
            // So small a network would else be left to one thread.
            engine.measured.useful_threads = 3;
            engine.reshare();
            engine.start_threads().unwrap();
            let mut spikes = Vec::new();
            for (step, ahead) in (1..=400).zip(aheads.iter().cycle()) {
                engine.allow((step + ahead * ahead).min(400));
                engine.advance(step, &mut spikes).unwrap();
                assert!(spikes.last().is_none_or(|spike| spike.step <= step));
            }
            // The clock decides whether blocks are split.
            (spikes, engine.take_samples(), state_by_neuron(&mut engine))
        };
        prop_assert!(alone(&aheads) == alone(&[0]));
    }
}

#[test]
fn plastic_synapses_are_not_built_again_however_many_neurons_come() {
    let model = json!({
        "populations": [{"name": "E", "size": 2048, "model": "iaf_psc_exp"}],
        "projections": [{"source": "E", "target": "E", "rule": {"fixed_indegree": 50}, "weight": 1.0, "delay": 1.0,
            "synapse_model": "stdp_synapse"}],
    });
    let network = Arc::new(Model::from_json(&model.to_string()).unwrap().check().unwrap());
    let config = Config { threads: 2, ..Config::default() };
    let addresses = |engine: &CpuEngine| {
        let address =
            |block: &Block| (block.ids.clone(), std::ptr::from_ref(&*block.state().ordered[0]).addr());
        Vec::from_iter(engine.scheduler.read().blocks.iter().map(address))
    };
    let mut engine = CpuEngine::build(Arc::clone(&network), 7, &[100..300, 900..1000], &config, 0).unwrap();
    engine.advance(5, &mut Vec::new()).unwrap();
    let before = addresses(&engine);
    engine.restart(network, 7.into(), &[0..1000, 1000..2048], &config, 5, true).unwrap();
    assert!(before.iter().all(|block| addresses(&engine).contains(block)));
}

#[test]
fn only_blocks_that_learn_have_several_segments() {
    let largest = |synapse_model: &str| {
        let model = json!({"populations": [{"name": "E", "size": 50_000, "model": "iaf_psc_exp"}],
            "projections": [{"source": "E", "target": "E", "rule": {"fixed_indegree": 5}, "weight": 1, "delay": 1, "synapse_model": synapse_model}]});
        let (network, mut layout) =
            (Model::from_tree(model).unwrap().check().unwrap(), EngineLayout::default());
        layout.assign(&network, &[0..50_000; 1], &Config::default());
        layout.blocks.iter().map(|block| block.neurons.len()).max().unwrap()
    };
    assert!(largest("stdp_synapse") > crate::sums::SEGMENT);
    assert_eq!(["static_synapse", "tsodyks_synapse"].map(largest), [crate::sums::SEGMENT; 2]);
}

#[test]
fn plastic_blocks_are_cut_for_a_hot_spot_unless_it_would_cover_most_of_the_work() {
    let largest_of = |areas: u32| {
        let populations = (0..areas)
            .map(|nth| json!({"name": format!("E{nth}"), "size": 96_000 / areas, "model": "iaf_psc_exp"}));
        let projections = (0..areas).map(|nth| format!("E{nth}")).map(|name| {
            json!({"source": name, "target": name, "rule": {"fixed_indegree": 1000}, "weight": 1, "delay": 1, "synapse_model": "stdp_synapse"})
        });
        let model =
            json!({"populations": Vec::from_iter(populations), "projections": Vec::from_iter(projections)});
        let (network, mut layout) =
            (Model::from_tree(model).unwrap().check().unwrap(), EngineLayout::default());
        let config = Config { threads: 8, rates_hz: vec![3.0; areas as usize], ..Config::default() };
        layout.assign(&network, &[0..96_000; 1], &config);
        layout.blocks.iter().map(|block| block.neurons.len()).max().unwrap()
    };
    // A thread's share is 12,000 neurons.
    let [of_one_area, of_eight] = [1, 8].map(largest_of);
    assert!(of_one_area >= 12_000 && of_eight < 4800, "{of_one_area}, {of_eight}");
}

#[test]
fn threads_that_share_the_saving_of_a_block_change_no_byte() {
    let model = json!({"populations": [{"name": "E", "size": 900, "model": "iaf_psc_exp"}],
        "projections": [{"source": "E", "target": "E", "rule": {"pairwise_bernoulli": 0.6}, "delay": 1,
            "weight": {"uniform": {"min": 1, "max": 9}}, "synapse_model": "stdp_synapse"}]});
    let network = Arc::new(Model::from_tree(model).unwrap().check().unwrap());
    let engine = CpuEngine::build(network, 7, &[0..900; 1], &Config::default(), 0).unwrap();
    let saved = |threads| {
        let states =
            engine.scheduler.read().blocks[0].state().save(&(13..871), engine.builder.pool.threads(threads));
        Vec::from_iter(states.unwrap().columns.into_iter().map(|column| column.values))
    };
    assert!(saved(5) == saved(1));
}

#[test]
fn a_thread_that_helps_with_plastic_synapses_changes_no_bit() {
    let projection = |(model, delay_ms): (&str, f64)| {
        json!({"source": "E", "target": "E", "rule": {"fixed_indegree": 8}, "weight": 20, "synapse_model": model,
            "delay": {"uniform": {"min": 0.4, "max": delay_ms}}})
    };
    let models = ["stdp_synapse", "stdp_triplet_synapse", "stdp_nn_symm_synapse"];
    let model = json!({
        "populations": [{"name": "E", "size": 16_000, "model": "iaf_psc_exp", "initial": {"V_m": {"uniform": {"min": -70, "max": -55}}},
            "params": {"I_e": {"uniform": {"min": 400, "max": 900}}}}],
        "projections": Vec::from_iter(models.into_iter().flat_map(|it| [0.4, 1.0, 3.0, 6.0].map(|delay_ms| projection((it, delay_ms)))))});
    let network = Arc::new(Model::from_tree(model).unwrap().check().unwrap());
    let build = || CpuEngine::build(Arc::clone(&network), 7, &[0..16_000; 1], &Config::default(), 0).unwrap();
    let outcome = |mut engine: CpuEngine, spikes: Vec<Spike>| {
        let columns = engine.save(&[0..16_000; 1]).into_iter().flat_map(|states| states.columns);
        (spikes, Vec::from_iter(columns.map(|column| column.values)))
    };

    let (mut engine, mut spikes) = (build(), Vec::new());
    let (scheduler, tasks, is_over) =
        (Arc::clone(&engine.scheduler), AtomicUsize::new(0), AtomicBool::new(false));
    thread::scope(|scope| {
        let _stop = scopeguard::guard((), |()| is_over.store(true, Relaxed));
        let helper = scope.spawn(|| {
            let mut scratch = Box::<block::ThreadScratch>::default();
            while !is_over.load(Relaxed) {
                tasks.fetch_add(scheduler.read().blocks[0].help(&mut scratch).into(), Relaxed);
            }
        });
        // It goes on until the helper has had its turns, however busy the machine is.
        while engine.step < 300 || tasks.load(Relaxed) < 40 && !helper.is_finished() {
            engine.advance(engine.step + 50, &mut spikes).unwrap();
        }
    });
    let (mut alone, mut own_spikes) = (build(), Vec::new());
    alone.advance(engine.step, &mut own_spikes).unwrap();
    assert!(outcome(engine, spikes) == outcome(alone, own_spikes));
}

#[test]
fn a_hot_spot_is_spread_over_the_threads_and_even_shares_are_left_alone() {
    let populations = Vec::from_iter(
        (0..16).map(|nth| json!({"name": format!("P{nth}"), "size": 4096, "model": "iaf_psc_exp"})),
    );
    let network = Model::from_tree(json!({"populations": populations})).unwrap().check().unwrap();
    let (mut layout, all) = (EngineLayout::default(), 0..network.neuron_count());
    layout.assign(&network, &[all], &Config { threads: 8, ..Config::default() });
    assert_eq!(layout.blocks.len(), 16);
    assert!(layout.split(8).is_none());

    layout.blocks[5].step_ns *= 12.0;
    layout.blocks = layout.split(8).unwrap().blocks;
    layout.rebalance(8);
    let blocks = layout.blocks;
    let share_ns = |thread| blocks.iter().filter(|it| it.thread == thread).map(|it| it.step_ns).sum::<f64>();
    let (longest_ns, all_ns) = ((0..8).map(share_ns).fold(0.0, f64::max), (0..8).map(share_ns).sum::<f64>());
    assert!(longest_ns < 1.33 * all_ns / 8.0, "{longest_ns} of {all_ns}");
    assert!(blocks.is_sorted_by_key(|block| block.thread));
    assert_eq!(blocks.iter().filter(|it| it.population != 5).count(), 15);
}

#[test]
fn a_busy_population_is_split_and_a_block_on_a_slow_core_is_not() {
    let populations = Vec::from_iter(
        (0..4).map(|nth| json!({"name": format!("P{nth}"), "size": 16_384, "model": "iaf_psc_exp"})),
    );
    let network = Model::from_tree(json!({"populations": populations})).unwrap().check().unwrap();
    let blocks_after = |slow: [usize; 4]| {
        let (mut layout, all) = (EngineLayout::default(), 0..network.neuron_count());
        layout.assign(&network, &[all], &Config { threads: 16, ..Config::default() });
        assert_eq!(layout.blocks.len(), 16);
        slow.into_iter().for_each(|at| layout.blocks[at].step_ns *= 1.5);
        layout.split(16).map(|split| split.blocks.len())
    };
    assert_eq!(blocks_after([0, 1, 2, 3]), Some(20));
    assert_eq!(blocks_after([0, 4, 8, 12]), None);
}

/// Reports the spikes that it finds of the population 0 with a delay of 3 steps.
struct Witness(std::sync::mpsc::Sender<(Step, Vec<Spike>)>);

impl OrderedInput for Witness {
    fn projections(&self) -> Vec<usize> {
        vec![0]
    }

    fn preview(&mut self, _: Step, _: &RecentSpikes, _: &mut Sums, _: &mut OrderedScratch) {}

    fn clear(&mut self, _: &Network) {}

    fn state_bytes(&self, _: &Range<NeuronId>) -> usize {
        0
    }

    fn synapses(&self) -> u64 {
        0
    }

    fn add(&mut self, step: Step, sources: &RecentSpikes, _: &mut Sums, _: &mut OrderedScratch) {
        let spikes = sources.of(0, step.saturating_sub(3));
        self.0.send((step, spikes.collect())).unwrap();
    }

    fn save(&mut self, _: &Range<NeuronId>, _: Threads) -> Vec<StateColumn> {
        Vec::new()
    }

    fn load(&mut self, _: &NeuronStates) -> Result<(), StateError> {
        Ok(())
    }
}

#[test]
fn an_ordered_input_sees_each_step_once_with_the_spikes_of_its_own_engine_and_of_others() {
    let model = json!({
        "populations": [{"name": "A", "size": 40, "model": "iaf_psc_delta", "poisson": [{"rate": 9000, "weight": 2}]}],
        "projections": [{"source": "A", "target": "A", "rule": {"fixed_indegree": 5}, "weight": 0.1, "delay": 0.3}],
    });
    let (network, mut seen) = (Arc::new(Model::from_tree(model).unwrap().check().unwrap()), Vec::new());
    let mut engines = [0..20, 20..40].map(|owned| {
        let mut engine = CpuEngine::build(Arc::clone(&network), 1, &[owned], &Config::default(), 0).unwrap();
        let (sender, receiver) = std::sync::mpsc::channel();
        engine.scheduler.read().blocks[0].state().ordered.push(Box::new(Witness(sender)));
        engine.rebuild(Keep::State).unwrap();
        seen.push(receiver);
        engine
    });
    let mut spikes = Vec::new();
    for (step, at) in (3..=600).step_by(3).flat_map(|step| [(step, 0), (step, 1)]) {
        let before = spikes.len();
        engines[at].advance(step, &mut spikes).unwrap();
        engines[1 - at].receive(&spikes[before..]);
        engines[at].rebuild(Keep::EventsInFlight).unwrap();
    }
    assert!(spikes.len() > 200);
    for seen in seen {
        let seen: Vec<_> = seen.try_iter().collect();
        assert!(seen.iter().map(|it| it.0).eq(1..=600));
        for (step, mut found) in seen {
            found.sort();
            let sent = spikes.iter().filter(|spike| spike.step + 3 == step);
            assert_eq!(found, Vec::from_iter(sent.copied()));
        }
    }
}

/// The two projections have other events of their targets, so they share no input.
#[test]
fn a_kept_engine_forgets_as_a_resumed_one_once_the_pairing_time_of_another_projection_has_changed() {
    let [old, new] = [1, 30].map(|tau| {
        let rule = |event: &str| {
            json!({
                "equations": "w : 1", "params": {"tau": 1}, "on_post": "w += 0.001*tau", "post_event": event,
                "lazy": true, "pairing_times": "tau",
            })
        };
        let projection = |model: &str, tau: u32| {
            json!({
                "source": "silent", "target": "cells", "rule": "all_to_all", "weight": 1, "delay": 1,
                "synapse_model": model, "params": {"tau": tau},
            })
        };
        let model = json!({
            "synapse_models": {"first": rule(""), "second": rule("V_m_post > -55.1")},
            "populations": [
                {"name": "silent", "size": 2, "model": "poisson_source", "params": {"rate": 0}},
                {"name": "cells", "size": 2, "model": "iaf_psc_exp", "params": {"I_e": 500}},
            ],
            "projections": [projection("first", 1), projection("second", tau)],
        });
        Arc::new(Model::from_tree(model).unwrap().check().unwrap())
    });
    let (all, config) = (std::slice::from_ref(&(0..4)), Config::default());
    let mut kept = CpuEngine::build(old, 1, all, &config, 0).unwrap();
    kept.advance(100, &mut Vec::new()).unwrap();
    let mut resumed = CpuEngine::build(Arc::clone(&new), 1, all, &config, 100).unwrap();
    resumed.load(&kept.save(all)).unwrap();
    kept.restart(new, kept.builder.seeds, all, &config, 100, true).unwrap();
    let [kept, resumed] = [kept, resumed].map(|mut engine| {
        engine.advance(21_000, &mut Vec::new()).unwrap();
        state_by_neuron(&mut engine)
    });
    assert!(kept == resumed);
}

#[test]
fn on_awake_cores_a_thread_stays_on_its_own_and_the_caller_has_all_between_its_calls() {
    use nix::sched::{CpuSet, sched_getaffinity, sched_setaffinity};
    use nix::unistd::Pid;

    let (this_thread, mut two_cores) = (Pid::from_raw(0), CpuSet::new());
    let cores = pinning::cores_of(&sched_getaffinity(this_thread).unwrap());
    let [first, second, ..] = cores[..] else { return };
    [first, second].into_iter().for_each(|core| two_cores.set(core).unwrap());
    sched_setaffinity(this_thread, &two_cores).unwrap();

    let model = json!({"populations": [{"name": "E", "size": 200_000, "model": "iaf_psc_exp"}]});
    let network = Arc::new(Model::from_json(&model.to_string()).unwrap().check().unwrap());
    let config = Config { threads: 2, cores_stay_awake: true, cost_seed: Some(1), ..Config::default() };
    let mut engine = CpuEngine::build(network, 7, std::slice::from_ref(&(0..200_000)), &config, 0).unwrap();
    let is_a_thread_pinned = || {
        let tasks = std::fs::read_dir("/proc/self/task").unwrap();
        let statuses = tasks.filter_map(|it| std::fs::read_to_string(it.ok()?.path().join("status")).ok());
        statuses.into_iter().any(|it| {
            it.starts_with("Name:\tengine\n") && it.contains(&format!("Cpus_allowed_list:\t{second}\n"))
        })
    };
    let pinned_at = (1..100_000).find(|&step| {
        engine.advance(step, &mut Vec::new()).unwrap();
        assert_eq!(sched_getaffinity(this_thread).unwrap(), two_cores);
        is_a_thread_pinned()
    });
    assert!(pinned_at.is_some());
}
