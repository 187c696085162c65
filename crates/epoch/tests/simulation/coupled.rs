//! Runs whose synapses read variables of their sources. Their values use the real channels, and each failure is a rollback.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use fastrand::Rng;
use ranvier_epoch::{Epoch, Experiment, Interrupt, Settings, WindowLength};
use ranvier_model::{ElementType, Network, NeuronId, NeuronStates, SourceValues, StateColumn, Step};
use rayon::prelude::*;
use tokio::time::sleep;

use crate::auditor::Promise;
use crate::neurons::{experiment, hash};
use crate::recovery::{CLUSTER, SECOND, running, settings};
use crate::schedule::{BY_CLOCK, COUPLED, LOG_FEATURES, play, play_story};
use crate::seeded::{play_all, seeds};
use crate::stops::Stop;
use crate::world::{Aftermath, Bug, simulate_with};

/// The usual experiment, of which the first projection and about half of the others read a variable.
pub fn coupled_experiment(rng: &mut Rng) -> Experiment {
    let usual = experiment(rng);
    let mut network = Network::clone(&usual.network);
    for (index, projection) in network.projections.iter_mut().enumerate() {
        if index == 0 || rng.bool() {
            projection.source_variables = vec!["V_m".into()];
        }
    }
    Experiment { network: Arc::new(network), ..usual }
}

/// The values that some mock neurons have given and received, by stamp and neuron.
#[derive(Default)]
pub struct Values {
    pub own: BTreeMap<(Step, NeuronId), f64>,
    received: BTreeMap<(Step, NeuronId), f64>,
}

/// The two sources of a `target` in each projection that reads values, each after that projection's lookahead.
fn sources_of(network: &Network, target: NeuronId) -> impl Iterator<Item = (Step, NeuronId)> {
    let population = network.population_of(target);
    let coupled =
        network.projections.iter().filter(move |it| it.target == population && network.carries_values(it));
    coupled.flat_map(move |projection| {
        let all = &network.populations[projection.source].neurons;
        let source =
            move |nth: u64| all.start + (hash(2 * u64::from(target) + nth) % all.len() as u64) as NeuronId;
        [0, 1].map(|nth| (network.value_lookahead_steps(projection), source(nth)))
    })
}

/// For each variable, the foreign sources of the neurons with these `states`.
pub fn value_sources(network: &Network, states: &BTreeMap<NeuronId, u64>) -> Vec<Vec<NeuronId>> {
    let all = states.keys().flat_map(|&target| sources_of(network, target)).map(|(_, source)| source);
    let mut foreign = Vec::from_iter(all.filter(|source| !states.contains_key(source)));
    foreign.sort_unstable();
    foreign.dedup();
    let of_population =
        |population| foreign.iter().copied().filter(move |&it| network.population_of(it) == population);
    network.source_variables().iter().map(|variable| of_population(variable.population).collect()).collect()
}

impl Values {
    const COLUMN: &str = "values in flight";

    pub fn receive(
        &mut self,
        sources: &[Vec<NeuronId>],
        SourceValues { variable, step, first, values }: &SourceValues,
    ) {
        let neurons = sources[*variable].iter().skip_while(|neuron| *neuron < first);
        for (&neuron, &value) in neurons.zip(values) {
            assert!(self.received.insert((*step, neuron), value).is_none(), "a value has come twice");
        }
    }

    /// A hash of all that a `target` reads in a `step`. A value that is missing gives another.
    pub fn input(&self, network: &Network, step: Step, target: NeuronId) -> u64 {
        sources_of(network, target).fold(0, |input, (lookahead, source)| {
            let key = (step.saturating_sub(lookahead), source);
            hash(input ^ self.own.get(&key).or(self.received.get(&key)).map_or(0, |value| value.to_bits()))
        })
    }

    /// The column with the values of some `neurons` that are in flight after a `step`.
    pub fn save(&self, network: &Network, step: Step, neurons: &Range<NeuronId>) -> Option<StateColumn> {
        let population = network.population_of(neurons.start);
        let variable = network.source_variables().into_iter().find(|it| it.population == population)?;
        let stamps = step.saturating_sub(variable.memory_steps)..step;
        let values = neurons.clone().flat_map(|neuron| stamps.clone().map(move |stamp| (stamp, neuron)));
        let bytes = values.flat_map(|key| self.own.get(&key).copied().unwrap_or_default().to_le_bytes());
        let lengths = neurons.clone().map(|_| stamps.len() as u32);
        Some(StateColumn::of_lists(Self::COLUMN, ElementType::F64, lengths, Vec::from_iter(bytes)))
    }

    /// Takes over the values in flight of those neurons, `saved` after a `step`, that it `owns`.
    pub fn load(&mut self, step: Step, saved: &NeuronStates, owns: impl Fn(NeuronId) -> bool) {
        let Some(column) = saved.column(Self::COLUMN) else { return };
        let lists = saved.neurons.clone().zip(column.list_lengths().unwrap());
        let keys = lists.flat_map(|(neuron, length)| (step - length..step).map(move |stamp| (stamp, neuron)));
        let values =
            keys.zip(column.values.as_chunks().0).map(|(key, &bytes)| (key, f64::from_le_bytes(bytes)));
        self.own.extend(values.filter(|&((_, neuron), _)| owns(neuron)));
    }

    pub fn remove_from(saved: &mut NeuronStates) {
        saved.columns.retain(|column| column.name != Self::COLUMN);
    }
}

#[test]
fn fault_schedules_of_coupled_neurons_keep_the_promises_and_finish() {
    play_all(seeds(COUPLED[0].start, 2_000), &[]);
}

#[test]
fn so_do_those_with_windows_by_the_clock_and_neurons_on_the_move() {
    let without_recoveries = [&LOG_FEATURES[..5], &["a rollback that dropped carried output"]].concat();
    play_all(seeds(COUPLED[1].start, 2_000), &without_recoveries);
}

#[test]
fn no_epoch_of_coupled_neurons_keeps_work_after_a_loss() {
    let recoveries = |seed| {
        let aftermath = play_story(2..=5, seed, None, async |story, _| {
            let world = story.world.clone();
            story.tell(false).await;
            let epochs = world.history().await.epochs().to_vec();
            epochs.iter().filter(|it| Epoch::of(it).unwrap().metadata.recovery.is_some()).count()
        });
        aftermath.value.expect("it has not panicked")
    };
    let among = |first: u64| (first..first + 100).into_par_iter().map(recoveries).sum::<usize>();
    assert_eq!(among(COUPLED[1].start), 0);
    assert!(among(BY_CLOCK) > 0, "the same faults lead to recoveries of other runs");
}

#[test]
fn stepping_without_values_and_moving_neurons_without_those_in_flight_are_caught() {
    for bug in [Bug::IgnoreValues, Bug::ForgetValuesInFlight] {
        let breaches =
            (COUPLED[1].start..COUPLED[1].start + 200).flat_map(|seed| play(seed, Some(bug)).breaches);
        assert!(breaches.into_iter().any(|(promise, _)| promise == Promise::WholeInput), "{bug:?}");
    }
}

/// Launches a third machine, and stops it `after` some time, and the others a second later. Gives when the handover to it
/// entered the log, if it did.
fn stop_a_joiner(seed: u64, after: Duration) -> Option<Duration> {
    let Aftermath { value, breaches, trace } =
        simulate_with(coupled_experiment, seed, CLUSTER, None, async |world| {
            let settings = Settings { window: WindowLength::fixed(500), ..settings(2) };
            let machines = running(world, &settings).await;
            let (joiner, launched, records) =
                (world.launch(&settings), world.now(), world.medium.log_records());
            let (mut logged, mut is_stopped) = (None, false);
            while world.now() < launched + after + SECOND {
                logged = logged.or((world.medium.log_records() > records).then(|| world.now() - launched));
                if world.now() >= launched + after && !std::mem::replace(&mut is_stopped, true) {
                    joiner.interrupt(Interrupt::Stop);
                }
                sleep(Duration::from_millis(1)).await;
            }
            let stop = Stop::of(world, &machines[0]);
            machines[1].interrupt(Interrupt::Stop);
            assert!(
                world.within(15 * SECOND, || world.alive().is_empty()).await,
                "a stop has waited in vain"
            );
            assert!(world.committed() >= stop.step, "steps are dropped");
            let epochs = world.epochs().await;
            for (last, next) in epochs.iter().zip(&epochs[1..]) {
                assert!(next.start >= last.reached(), "steps are dropped, since {}", next.metadata.reason);
            }
            logged.filter(|_| epochs.get(1).is_some_and(|it| it.handover.is_some()))
        });
    assert!(breaches.is_empty(), "{trace}\nseed {seed}, after {after:?}: {breaches:#?}");
    value.flatten()
}

#[test]
fn the_stop_of_a_machine_that_is_just_joining_costs_no_step() {
    (1..=4).into_par_iter().for_each(|seed| {
        let logged = stop_a_joiner(seed, 15 * SECOND).expect("the join is a handover");
        let moments = (0..20).map(|nth| logged + Duration::from_millis(40) - Duration::from_millis(8) * nth);
        let joins = moments.filter(|&after| stop_a_joiner(seed, after).is_some()).count();
        assert!((1..20).contains(&joins), "the stops did not fall on both sides of the handover");
    });
}
