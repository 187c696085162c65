//! What an engine does after a loss: it takes steps whose spikes are known, and then joins another.

use std::sync::Arc;

use proptest::prelude::*;
use proptest::sample::Index;
use ranvier_engine::{Config, CpuEngine, Engine};
use ranvier_model::{Network, Payload, Spike, Step, arbitrary};
use serde_json::json;

use crate::ensemble::{Member, Record, assert_same_spikes, run_alone};
use crate::invariance::{Split, split};
use crate::network;
use crate::plasticity::{falling_silent, rarely_reached};

const SEED: u64 = 7;

/// All that an undisturbed run fires.
struct Past {
    spikes: Vec<Spike>,
    payloads: Vec<Payload>,
}

impl Past {
    fn of(network: &Arc<Network>, until: Step) -> Self {
        let mut engine = build(network, &Member::sole(network, Config::default()));
        let mut past = Self { spikes: Vec::new(), payloads: Vec::new() };
        engine.advance(until, &mut past.spikes).unwrap();
        engine.take_payloads(&mut past.payloads);
        past
    }

    fn only(&self, is_wanted: impl Fn(&Spike) -> bool) -> Self {
        Self {
            spikes: self.spikes.iter().copied().filter(&is_wanted).collect(),
            payloads: self.payloads.iter().copied().filter(|it| is_wanted(&it.spike)).collect(),
        }
    }

    fn tell(&self, engine: &mut CpuEngine) {
        engine.receive_payloads(&self.payloads);
        engine.receive(&self.spikes);
    }
}

fn build(network: &Arc<Network>, member: &Member) -> CpuEngine {
    CpuEngine::build(Arc::clone(network), SEED, &member.owned, &member.config, 0).unwrap()
}

/// The engine of a `member` at the step `until`. It has foreseen its spikes through the step `known`.
fn replayed(network: &Arc<Network>, member: &Member, past: &Past, [known, until]: [Step; 2]) -> CpuEngine {
    let is_own = |spike: &Spike| member.owned.iter().any(|it| it.contains(&spike.neuron));
    let (mut engine, mut fired) = (build(network, member), Vec::new());
    past.only(|it| !is_own(it) && it.step <= until).tell(&mut engine);
    let own = past.only(|it| is_own(it) && it.step <= until);
    while engine.step() < until {
        let (now, next) = (engine.step(), until.min(engine.step().saturating_add(member.stride)));
        if now < known {
            let (through, coming) = (next.min(known), &own.spikes[fired.len()..]);
            let count = coming.partition_point(|it| it.step <= through);
            let payloads = own.payloads.iter().filter(|it| (now + 1..=through).contains(&it.spike.step));
            engine.foresee(through, &coming[..count], &Vec::from_iter(payloads.copied()));
        }
        if member.eager {
            engine.allow(until.min(next.saturating_add(5)));
        }
        engine.advance(next, &mut fired).unwrap();
    }
    assert_same_spikes(&fired, &own.spikes, "replayed");
    engine
}

/// The members of a `split` foresee their spikes for a while, go on by themselves, and join. Mostly no steps are said to be
/// left then, so that blocks move whole.
fn assert_replays_and_joins(network: &Arc<Network>, split: &Split, steps: [Index; 2], until: Step) {
    let [known, step] = steps.map(|it| it.index(until as usize) as Step);
    let steps_left = if step.is_multiple_of(4) { Step::MAX } else { 0 };
    let (past, members) = (Past::of(network, until), split.of(network));
    let mut engines = members.iter().map(|member| replayed(network, member, &past, [known, step]));
    let (mut engine, sole) = (engines.next().unwrap(), Member::sole(network, members[0].config.clone()));
    let nobody = build(network, &Member { owned: Vec::new(), ..sole.clone() });
    for mut other in engines.chain([nobody]) {
        other.advance(step, &mut Vec::new()).unwrap();
        engine.absorb(Box::new(other), &sole.config, steps_left).unwrap();
    }
    past.only(|it| it.step <= step && it.step + network.memory_steps() > step).tell(&mut engine);

    let (spikes, engines) = (past.only(|it| it.step <= step).spikes, vec![(engine, sole.owned.clone())]);
    let seen = Record { step, spikes, engines, ..Record::default() }.advanced(network, &[sole], until);
    let expected = run_alone(network, SEED, until);
    assert_same_spikes(&seen.spikes, &expected.spikes, "joined");
    seen.assert_same_state(&expected, "joined");
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(40))]
    #[test]
    fn engines_that_replay_and_join_give_the_same_run(
        model in prop_oneof![arbitrary::model().boxed(), arbitrary::plastic_model().boxed(), arbitrary::clocked_model().boxed()],
        split in split(),
        steps: [Index; 2],
    ) {
        let network = Arc::new(model.check().unwrap());
        prop_assume!(!network.is_coupled());
        assert_replays_and_joins(&network, &split, steps, network.round_to_steps(120.0));
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(3))]
    #[test]
    fn so_they_do_with_spikes_that_are_held_back_or_forgotten(split in split(), steps: [Index; 2]) {
        assert_replays_and_joins(&falling_silent(json!({"fixed_indegree": 15})), &split, steps, 4000);
        assert_replays_and_joins(&rarely_reached(), &split, steps, 7000);
    }
}

#[test]
fn neurons_hear_the_foreseen_spikes_in_place_of_their_own() {
    let network = network(json!({
        "populations": [{"name": "A", "size": 2, "model": "iaf_psc_delta"}],
        "projections": [{"source": "A", "target": "A", "rule": "one_to_one", "weight": 100, "delay": 1}]}));
    let (mut engine, mut fired) = (build(&network, &Member::sole(&network, Config::default())), Vec::new());
    engine.foresee(100, &[Spike { step: 3, neuron: 1 }], &[]);
    engine.advance(100, &mut fired).unwrap();
    assert_eq!(fired, [Spike { step: 13, neuron: 1 }]);
}
