//! Every spike reaches every one of its synapses once and on time, whichever way the engine takes it there.
//! What meters show is compared with plain sums over the defined synapses.

use std::sync::Arc;

use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::{Index, select};
use ranvier_engine::{Config, Method, SynapseMode, synapses_by};
use ranvier_model::{ListColumns, Network, Step};
use serde_json::{Value as Json, json};

use crate::ensemble::{Member, Origin, Record, run_alone};
use crate::invariance::{INSTRUCTIONS, run_in_legs, split};
use crate::{meters, network, with};

const SEED: u64 = 11;

/// So many Poisson sources with these `params`, projecting onto so many meters.
pub fn metered(sources: u32, params: Json, targets: u32, projections: &[Json]) -> Json {
    let ends = |keys: &Json| with(json!({"source": "noise", "target": "meters"}), keys.clone());
    json!({
        "populations": [{"name": "noise", "size": sources, "model": "poisson_source", "params": params}, meters(targets)],
        "projections": projections.iter().map(ends).collect::<Json>(),
    })
}

#[track_caller]
fn assert_delivered(network: &Network, run: &Record) {
    let meters = &network.populations[1].neurons;
    let mut spike_steps = vec![Vec::new(); meters.start as usize];
    run.spikes.iter().for_each(|spike| spike_steps[spike.neuron as usize].push(spike.step));
    let (first_step, mut expected) = (run.samples[0].step, vec![0.0; run.samples.len()]);
    let defined = synapses_by(network, SEED, meters.clone(), Method::Definition, |synapse| {
        let arrivals = spike_steps[synapse.source as usize].iter().map(|step| step + synapse.delay_steps);
        for step in arrivals.take_while(|&step| step <= run.step) {
            let meter = (synapse.target - meters.start) as usize;
            expected[(step - first_step) as usize * meters.len() + meter] += synapse.weight;
        }
    });
    defined.unwrap();
    for (sample, sum) in run.samples.iter().zip(expected) {
        assert!((sample.value - sum).abs() < 1e-9 * sum.abs().max(100.0), "{sample:?}, not {sum}");
    }
}

/// Runs from `start` to `end` with a restart half way: stored and drawn, with each set of instructions, and with
/// so few or so many spikes expected that delay buffers are written in the cache or past it.
#[track_caller]
fn assert_delivered_every_way(model: Json, [start, end]: [Step; 2], threads: usize) {
    let network = network(model);
    let run = |config: Config| {
        let (states, member) = (run_alone(&network, SEED, 0).states, [Member::sole(&network, config)]);
        let leg = |record: Record, until| record.continued(&network, SEED, &member, until);
        [start.midpoint(end), end].into_iter().fold(Record { step: start, states, ..Record::default() }, leg)
    };
    let expected = run(Config::default());
    assert!(expected.synaptic_events > 0);
    assert_delivered(&network, &expected);
    for synapses in [SynapseMode::Stored, SynapseMode::Drawn] {
        for (instructions, rate_hz) in
            INSTRUCTIONS.map(|set| (set, 1e7)).into_iter().chain([Default::default()])
        {
            let config =
                Config { threads, synapses, instructions, rates_hz: vec![rate_hz], ..Config::default() };
            run(config.clone()).assert_same(&expected, &format!("{config:?}"));
        }
    }
}

fn uniform(min: f64, max: f64) -> Json {
    json!({"uniform": {"min": min, "max": max}})
}

/// Where a projection is dense, the common ones among these delays get a band each, and the tail does not.
fn tailed_delay() -> Json {
    json!({"normal": {"mean": 1.5, "std": 0.75, "min": 0.05}})
}

#[test]
fn a_burst_overflows_buffers_that_are_too_large_for_the_cache() {
    let rate = json!({"times": [0, 1, 16], "values": [10_000, 20, 2000]});
    let wire =
        |weight| json!({"rule": {"pairwise_bernoulli": 0.9}, "weight": weight, "delay": uniform(6.0, 9.0)});
    let model = metered(60, json!({"rate": rate}), 3001, &[wire(uniform(1.0, 2.0)), wire(json!(-3))]);
    assert_delivered_every_way(model, [0, 240], 1);
}

#[test]
fn threads_that_have_no_block_of_their_own_gather_for_a_busy_one() {
    let wires = [
        json!({"rule": {"fixed_total_number": 200_000}, "weight": uniform(1.0, 2.0), "delay": tailed_delay()}),
        json!({"rule": {"fixed_outdegree": 100}, "weight": 1, "delay": uniform(0.9, 3.0)}),
    ];
    assert_delivered_every_way(metered(1000, json!({"rate": 1000}), 32, &wires), [0, 300], 4);
}

#[test]
fn sources_that_share_an_entry_of_an_index_keep_their_own_synapses() {
    let wire = |allow_multapses, delay| {
        json!({"rule": {"fixed_indegree": 3000}, "allow_multapses": allow_multapses,
            "weight": uniform(1.0, 2.0), "delay": delay})
    };
    let wires = [wire(true, json!(0.3)), wire(false, uniform(0.1, 0.8))];
    assert_delivered_every_way(metered(600_001, json!({"rate": 1000, "stop": 0.4}), 33, &wires), [0, 12], 1);
}

#[test]
fn a_row_may_have_millions_of_synapses() {
    let wires = [
        json!({"rule": {"fixed_outdegree": 1_100_000}, "weight": 1, "delay": uniform(0.1, 0.5)}),
        json!({"rule": {"fixed_total_number": 4_300_000}, "weight": -1, "delay": 0.4}),
    ];
    assert_delivered_every_way(metered(1, json!({"rate": 10_000, "stop": 0.1}), 3, &wires), [0, 6], 1);
}

/// The longest delays lie around a length of the buffer's ring, which also has to hold the steps that are prepared.
#[test]
fn preparing_the_coming_steps_brings_no_event_early() {
    for longest_steps in 54..=66 {
        let wire =
            json!({"rule": "all_to_all", "weight": 1, "delay": uniform(1.0, f64::from(longest_steps) * 0.1)});
        let network = network(metered(20, json!({"rate": 5000}), 20, &[wire]));
        let members = [(0, Step::MAX), (1, 1)].map(|(population, stride)| Member {
            owned: vec![network.populations[population].neurons.clone()],
            config: Config::default(),
            stride,
            eager: true,
            origin: Origin::Built,
        });
        assert_delivered(&network, &Record::default().continued(&network, SEED, &members, 150));
    }
}

#[test]
fn a_run_goes_on_alike_at_the_highest_steps() {
    let wires = [
        json!({"rule": {"fixed_total_number": 20_000}, "weight": uniform(1.0, 2.0), "delay": tailed_delay()}),
        json!({"rule": {"fixed_indegree": 5}, "weight": 1, "delay": uniform(0.1, 20.0)}),
    ];
    for start in [(1 << 31) - 210, Network::LAST_STEP - 400] {
        assert_delivered_every_way(metered(100, json!({"rate": 200}), 70, &wires), [start, start + 400], 2);
    }
}

/// These weights fill the counts' range to its very end.
#[test]
fn the_heaviest_weight_of_a_short_list_may_be_a_power_of_two() {
    let folder = tempfile::tempdir().unwrap();
    for (case, weights) in [[0.5, 1.0], [-64.0, 64.0], [0.25, 1f64.next_down()]].iter().enumerate() {
        let list = folder.path().join(format!("{case}.parquet"));
        let columns = ListColumns { source: &[0, 0], target: &[0, 1], weight: Some(weights), delay_ms: None };
        columns.write(&list).unwrap();
        let wire = json!({"rule": {"list": list}, "delay": 0.1});
        let network = network(metered(1, json!({"rate": 10_000}), 2, &[wire]));
        assert_delivered(&network, &run_alone(&network, SEED, 2));
    }
}

#[test]
fn a_list_s_weights_are_delivered_from_long_rows_with_one_few_or_many_delays() {
    let folder = tempfile::tempdir().unwrap();
    let rows = || (0..60_000u32).map(|row| row.wrapping_mul(0x9e37_79b1) >> 8);
    let [source, target] = [90, 701].map(|size| Vec::from_iter(rows().map(|row| row % size)));
    let source = Vec::from_iter(source.into_iter().map(|source| 7 * source));
    let weights = Vec::from_iter(rows().map(|row| f64::from(row % 1009) - 400.3));
    for delays in [1, 13, 1999] {
        let list = folder.path().join(format!("{delays}.parquet"));
        let delays_ms = Vec::from_iter(rows().map(|row| f64::from(row % delays + 2) * 0.1));
        ListColumns { source: &source, target: &target, weight: Some(&weights), delay_ms: Some(&delays_ms) }
            .write(&list)
            .unwrap();
        assert_delivered_every_way(
            metered(630, json!({"rate": 500}), 701, &[json!({"rule": {"list": list}})]),
            [0, 60],
            2,
        );
    }
}

/// The longest delay is then a step that the rounding allows for, and that no synapse has.
#[test]
fn delays_may_crowd_just_under_half_a_step() {
    let delay = json!({"normal": {"mean": 0.35, "std": 1e-4, "max": 0.35}});
    let wire = json!({"rule": {"fixed_total_number": 1000}, "weight": 1, "delay": delay});
    assert_delivered_every_way(metered(10, json!({"rate": 2000}), 10, &[wire]), [0, 20], 1);
}

/// Far denser than the projections of `arbitrary::model`, few of which have bands or long rows.
fn dense_network() -> impl Strategy<Value = Arc<Network>> {
    let delay = (0..4u8, prop_oneof![Just(0.05), 0.05..4.0], prop_oneof![3 => 0.01..3.0, 1 => 3.0..40.0])
        .prop_map(|(form, min, width): (u8, f64, f64)| match form {
            0 => json!(min),
            1 => uniform(min, min + width),
            2 => json!({"normal": {"mean": min + width / 4.0, "std": width / 4.0, "min": min}}),
            _ => json!({"lognormal": {"mean": (min + width / 8.0).ln(), "std": 0.7, "min": min, "max": 200}}),
        });
    let rule = select(&["fixed_total_number", "fixed_total_number", "fixed_indegree", "fixed_outdegree"][..]);
    let wire = (rule, 1000..200_000u32, select(vec![json!(1), uniform(-1.0, 2.0)]), delay);
    let size = || prop_oneof![1..10u32, 10..1200u32];
    (size(), size(), select(&[30, 300, 10_000][..]), vec(wire, 1..4)).prop_map(
        |(sources, targets, burst_hz, wires)| {
            let wires = wires.into_iter().map(|(rule, total, weight, delay)| {
                let number = match rule {
                    "fixed_indegree" => total / targets,
                    "fixed_outdegree" => total / sources,
                    _ => total,
                };
                json!({"rule": {rule: number}, "weight": weight, "delay": delay})
            });
            let rate = json!({"times": [0, 14, 14.5], "values": [100, burst_hz, 100]});
            network(metered(sources, json!({"rate": rate}), targets, &Vec::from_iter(wires)))
        },
    )
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(48))]

    #[test]
    fn dense_projections_deliver_under_any_split_and_any_restart(
        network in dense_network(),
        legs in vec((any::<Index>(), split()), 1..4),
    ) {
        assert_delivered(&network, &run_in_legs(&network, SEED, &legs, 400));
    }
}
