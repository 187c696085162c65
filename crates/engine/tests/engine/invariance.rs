//! Nothing but the model and the seed can change a spike, a voltage or a saved state.

use std::sync::Arc;

use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::{Index, select};
use proptest::strategy::ValueTree;
use proptest::test_runner::TestRunner;
use ranvier_engine::{Config, Instructions, SynapseMode, footprint, synapse_digest};
use ranvier_model::{Digest, Network, Seeds, Step, arbitrary};
use serde_json::json;

use crate::ensemble::{Member, Origin, Record, run_alone};
use crate::specimen::{dense_specimen, specimen};
use crate::{synapses, synapses_onto};

const MODES: [SynapseMode; 3] = [SynapseMode::Stored, SynapseMode::Drawn, SynapseMode::Auto];
const ORIGINS: [Origin; 3] = [Origin::Built, Origin::Reassigned, Origin::RolledBack];
pub const INSTRUCTIONS: [Instructions; 3] = [Instructions::Best, Instructions::Avx2, Instructions::Portable];
/// Rates that an engine is told to expect. They decide its threads' shares, and how delay buffers are written.
const RATES_HZ: [f64; 4] = [0.0, 5.0, 2000.0, 1e7];

/// A way to share any network among engines.
#[derive(Clone, Debug)]
pub struct Split {
    /// Where a range of neurons starts, and who owns it.
    cuts: Vec<(Index, Index)>,
    members: Vec<Member>,
}

pub fn split() -> impl Strategy<Value = Split> {
    let config = (1..6usize, select(&MODES), select(&INSTRUCTIONS), vec(select(&RATES_HZ), 0..10)).prop_map(
        |(threads, synapses, instructions, rates_hz)| Config {
            threads,
            synapses,
            instructions,
            rates_hz,
            ..Config::default()
        },
    );
    let member = (config, select(&[1, 7, 100, Step::MAX]), any::<bool>(), select(&ORIGINS)).prop_map(
        |(config, stride, eager, origin)| Member { owned: Vec::new(), config, stride, eager, origin },
    );
    (vec(any::<(Index, Index)>(), 1..9), vec(member, 1..5))
        .prop_map(|(cuts, members)| Split { cuts, members })
}

impl Split {
    pub fn of(&self, network: &Network) -> Vec<Member> {
        let (neurons, mut members) = (network.neuron_count(), self.members.clone());
        let mut starts: Vec<u32> =
            self.cuts.iter().map(|(start, _)| start.index(neurons as usize) as u32).collect();
        starts[0] = 0;
        starts.sort_unstable();
        starts.push(neurons);
        for (ends, (_, owner)) in starts.windows(2).zip(&self.cuts).filter(|(ends, _)| ends[0] < ends[1]) {
            owner.get_mut(&mut members).owned.push(ends[0]..ends[1]);
        }
        members.iter_mut().for_each(|member| leave_room_for_half(network, member));
        members
    }
}

/// So that the automatic mode mixes stored and drawn synapses.
fn leave_room_for_half(network: &Network, member: &mut Member) {
    let footprint = footprint(network, &member.owned, &member.config);
    let rooms = (0..40).map(|part| footprint.drawn_bytes + footprint.stored_bytes * part / 20);
    let share_with = |memory_bytes| {
        let config = Config { memory_bytes, ..member.config.clone() };
        ranvier_engine::footprint(network, &member.owned, &config).auto_stored_share
    };
    member.config.memory_bytes = rooms.into_iter().find(|&room| share_with(room) > 0.4).unwrap_or(u64::MAX);
}

/// Stops after each of the `legs`, and resumes under the next split. At the end the state passes through the first split without a
/// step, as it does when an engine cuts a block just before a save.
pub fn run_in_legs(
    network: &Arc<Network>,
    seeds: impl Into<Seeds>,
    legs: &[(Index, Split)],
    steps: Step,
) -> Record {
    let seeds = seeds.into();
    let mut stops: Vec<Step> = legs.iter().map(|(stop, _)| stop.index(steps as usize) as Step).collect();
    stops[0] = steps;
    stops.sort_unstable();
    let leg = |record: Record, ((_, split), stop): (&(Index, Split), Step)| {
        record.continued(network, seeds, &split.of(network), stop)
    };
    let record = legs.iter().zip(stops).fold(Record::default(), leg);
    let passed_on = record.saved().continued(network, seeds, &legs[0].1.of(network), steps);
    passed_on.assert_same_state(&record, "without a step");
    record
}

proptest! {
    #[test]
    fn any_split_and_any_restart_give_the_same_run(
        model in arbitrary::model(),
        seed: u64,
        trial in 0..3u32,
        legs in vec((any::<Index>(), split()), 1..4),
    ) {
        let network = Arc::new(model.check().unwrap());
        let steps = network.round_to_steps(120.0);
        let seeds = Seeds { seed, trial };
        let (alone, shared) = (run_alone(&network, seeds, steps), run_in_legs(&network, seeds, &legs, steps));
        prop_assert!(!alone.spikes.is_empty());
        shared.assert_same(&alone, "shared");

        let ranges = legs[0].1.of(&network).into_iter().flat_map(|member| member.owned);
        let in_parts: Vec<_> = ranges.flat_map(|range| synapses_onto(&network, seed, range)).collect();
        prop_assert_eq!(in_parts.len() as u64, alone.synapses);
        let [in_parts, whole] =
            [in_parts, synapses(&network, seed)].map(|all| all.iter().map(synapse_digest).sum::<Digest>());
        prop_assert_eq!(in_parts, whole);
    }
}

#[test]
fn every_configuration_runs_a_large_network_alike() {
    let folder = tempfile::tempdir().unwrap();
    let network = specimen(folder.path());
    let expected = run_alone(&network, 1, 500);
    for (synapses, instructions) in MODES.into_iter().flat_map(|mode| INSTRUCTIONS.map(|set| (mode, set))) {
        for (threads, rate_hz) in [(1, 0.0), (3, 1e7), (7, 5.0)] {
            let config =
                Config { threads, synapses, instructions, rates_hz: vec![rate_hz; 5], ..Config::default() };
            let mut member = Member::sole(&network, config);
            leave_room_for_half(&network, &mut member);
            let (what, seen) =
                (format!("{member:?}"), Record::default().continued(&network, 1, &[member], 500));
            seen.assert_same(&expected, &what);
            assert_eq!(seen.synaptic_events, expected.synaptic_events, "{what}");
            let stored_shares = match synapses {
                SynapseMode::Stored => 1.0..=1.0,
                SynapseMode::Auto => 0.3..=0.95,
                SynapseMode::Drawn => 0.0..=0.1,
            };
            assert!(stored_shares.contains(&(seen.stored_synapses as f64 / seen.synapses as f64)), "{what}");
        }
    }
}

#[test]
fn a_large_network_survives_splits_and_restarts() {
    let folder = tempfile::tempdir().unwrap();
    for network in [specimen(folder.path()), dense_specimen()] {
        let (expected, mut runner) = (run_alone(&network, 2, 600), TestRunner::deterministic());
        for _ in 0..8 {
            let legs = vec((any::<Index>(), split()), 3).new_tree(&mut runner).unwrap().current();
            run_in_legs(&network, 2, &legs, 600).assert_same(&expected, &format!("{legs:?}"));
        }
    }
}

#[test]
fn a_run_resumes_after_every_single_step() {
    let mut runner = TestRunner::deterministic();
    let networks = std::iter::repeat_with(|| arbitrary::model().new_tree(&mut runner).unwrap().current());
    let networks = networks.map(|model| Arc::new(model.check().unwrap()));
    for network in networks.filter(|it| it.neuron_count() < 300 && it.projections.len() > 5).take(6) {
        let member = [Member::sole(&network, Config::default())];
        let resumed =
            (1..=300).fold(Record::default(), |record, step| record.continued(&network, 3, &member, step));
        resumed.assert_same(&run_alone(&network, 3, 300), "resumed");
    }
}

#[test]
fn many_small_populations_run_alike_on_any_threads() {
    const POPULATIONS: u32 = 40;
    let population = |nth| {
        json!({"name": format!("P{nth}"), "size": 20, "model": "iaf_psc_exp",
            "poisson": [{"rate": 1500 + 50 * nth, "weight": 80}], "record": {"V_m": {"neurons": 1}}})
    };
    // Short delays, long ones and single ones, so that the populations drift apart.
    let delays =
        [json!({"uniform": {"min": 0.3, "max": 3}}), json!({"uniform": {"min": 9, "max": 30}}), json!(1.5)];
    let projection = |nth: u32| {
        json!({"source": format!("P{}", (7 * nth + 3) % POPULATIONS), "target": format!("P{}", nth / 3),
            "rule": {"fixed_indegree": 5}, "weight": {"normal": {"mean": 0, "std": 60}},
            "delay": delays[nth as usize % 3]})
    };
    let network = crate::network(json!({
        "populations": Vec::from_iter((0..POPULATIONS).map(population)),
        "projections": Vec::from_iter((0..3 * POPULATIONS).map(projection)),
    }));

    let halves = [0, 10].map(|first| Member {
        owned: (0..POPULATIONS).map(|nth| 20 * nth + first..20 * nth + first + 10).collect(),
        ..Member::sole(&network, Config::default())
    });
    let expected = Record::default().continued(&network, 1, &halves, 1500);
    assert!(expected.spikes.len() > 1000);
    for (synapses, threads) in MODES.into_iter().zip([1, 3, 5]) {
        let member = [Member::sole(&network, Config { threads, synapses, ..Config::default() })];
        let legs = [700, 701, 1500].into_iter();
        let seen = legs.fold(Record::default(), |record, stop| record.continued(&network, 1, &member, stop));
        seen.assert_same(&expected, &format!("{member:?}"));
    }
}
