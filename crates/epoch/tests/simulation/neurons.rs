//! A mock engine that forgives nothing: a neuron's state is a hash of all that it ever heard, and when.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use fastrand::Rng;
use ranvier_epoch::Experiment;
use ranvier_model::{ElementType, Model, Network, NeuronId, NeuronStates, Spike, StateColumn, Step, Value};
use serde_json::json;

use crate::coupled::Values;

/// A few small populations, joined at random by short and long delays.
pub fn experiment(rng: &mut Rng) -> Experiment {
    joined(rng, |rng, is_next| is_next || rng.bool())
}

/// The same without the ring that joins them all. Some feed nobody, some hear nobody, and some are apart.
pub fn loose_experiment(rng: &mut Rng) -> Experiment {
    let share = rng.f64() / 2.0;
    joined(rng, |rng, _| rng.f64() < share)
}

/// For each pair of populations, `joins` is told whether the target is the next after the source.
fn joined(rng: &mut Rng, joins: impl Fn(&mut Rng, bool) -> bool) -> Experiment {
    let count = rng.usize(2..=4);
    let populations: Vec<_> = (0..count)
        .map(|index| {
            let model = ["iaf_psc_exp", "iaf_psc_delta"][rng.usize(..2)];
            json!({"name": format!("P{index}"), "size": rng.u32(3..10), "model": model})
        })
        .collect();
    let mut projections = Vec::new();
    for (source, target) in (0..count).flat_map(|source| (0..count).map(move |target| (source, target))) {
        if joins(rng, target == (source + 1) % count) {
            let delay_ms = [0.1, 0.2, 0.5, 1.5][rng.usize(..4)];
            projections.push(json!({"source": format!("P{source}"), "target": format!("P{target}"),
                "rule": {"fixed_indegree": 1000}, "weight": 1.0, "delay": delay_ms}));
        }
    }
    let file = json!({"name": "hashes", "dt": 0.1, "populations": populations, "projections": projections});
    let model = Model::from_json(&file.to_string()).unwrap();
    let network = Arc::new(model.check().unwrap());
    Experiment::new(model, network, 1.into(), ranvier_request::NUMERICS_VERSION)
}

/// The same network with other weights from the step after `change_at` on.
pub fn changed(experiment: &Experiment, change_at: Step) -> Experiment {
    let mut tree: serde_json::Value = serde_json::from_str(&experiment.model.to_json()).unwrap();
    tree["projections"].as_array_mut().unwrap().iter_mut().for_each(|it| it["weight"] = json!(3.0));
    let model = Model::from_tree(tree).unwrap();
    Experiment {
        network: Arc::new(model.check().unwrap()),
        model,
        change_at: Some(change_at),
        ..experiment.clone()
    }
}

pub struct Neurons {
    pub network: Arc<Network>,
    pub step: Step,
    pub states: BTreeMap<NeuronId, u64>,
    /// A parameter that a script can edit. It is not saved.
    pub bias: u64,
    heard: BTreeMap<Step, Vec<NeuronId>>,
    pub values: Values,
}

impl Neurons {
    /// In their state at time 0. At any other step they must be loaded.
    pub fn new(network: &Arc<Network>, owned: &[Range<NeuronId>], step: Step) -> Self {
        let states = owned.iter().cloned().flatten().map(|neuron| (neuron, u64::from(neuron))).collect();
        Self {
            network: network.clone(),
            step,
            states,
            bias: 0,
            heard: BTreeMap::new(),
            values: Values::default(),
        }
    }

    /// Takes the states of those neurons that are its own.
    pub fn load(&mut self, saved: &[NeuronStates]) {
        let values = saved.iter().flat_map(|it| it.neurons.clone().zip(it.columns[0].values.as_chunks().0));
        for (neuron, bytes) in values {
            self.states.entry(neuron).and_modify(|state| *state = u64::from_le_bytes(*bytes));
        }
        saved
            .iter()
            .for_each(|it| self.values.load(self.step, it, |neuron| self.states.contains_key(&neuron)));
    }

    /// Takes over `others`, and forgets all that it has heard, as an engine does then.
    pub fn join(&mut self, others: Self) {
        self.states.extend(others.states);
        self.heard.clear();
    }

    pub fn hear(&mut self, spikes: &[Spike]) {
        spikes.iter().for_each(|spike| self.heard.entry(spike.step).or_default().push(spike.neuron));
    }

    /// The value of one of its neurons with this `stamp`. That of its last step changes with an edit.
    pub fn value(&self, stamp: Step, neuron: NeuronId) -> f64 {
        if stamp == self.step {
            (hash(self.states[&neuron] ^ self.bias) >> 12) as f64
        } else {
            self.values.own.get(&(stamp, neuron)).copied().unwrap_or_default()
        }
    }

    /// Each spike and each value acts at the earliest step that the lookahead allows, so none can be late unnoticed.
    pub fn take_step(&mut self) -> Vec<Spike> {
        if self.network.is_coupled() {
            let present =
                self.states.keys().map(|&neuron| ((self.step, neuron), self.value(self.step, neuron)));
            self.values.own.extend(Vec::from_iter(present));
        }
        self.step += 1;
        let mut inputs = vec![0u64; self.network.populations.len()];
        for projection in &self.network.projections {
            let stamp = self.step.saturating_sub(self.network.lookahead_steps(projection));
            let Value::Constant(weight) = projection.weight else { unreachable!() };
            let sources = &self.network.populations[projection.source].neurons;
            for &source in
                self.heard.get(&stamp).into_iter().flatten().filter(|source| sources.contains(source))
            {
                let input = hash(source.into()).wrapping_mul(weight as u64);
                inputs[projection.target] = inputs[projection.target].wrapping_add(input);
            }
        }
        let mut fired = Vec::new();
        for (&neuron, state) in &mut self.states {
            let input = inputs[self.network.population_of(neuron)]
                ^ self.values.input(&self.network, self.step, neuron);
            *state = hash(*state ^ self.bias ^ input);
            if state.is_multiple_of(5) {
                fired.push(Spike { step: self.step, neuron });
            }
        }
        self.hear(&fired);
        fired
    }

    /// A sum over its neurons, which depends on the bias and on the spikes that their sources have fired in this very step.
    pub fn read(&self) -> u64 {
        let (network, latest) = (&self.network, self.heard.get(&self.step).into_iter().flatten());
        let feeds = |source, target| {
            let ends = (network.population_of(source), network.population_of(target));
            network.projections.iter().any(|projection| (projection.source, projection.target) == ends)
        };
        let of_neuron = |(&neuron, &state): (&NeuronId, &u64)| {
            let sources = latest.clone().filter(|&&source| feeds(source, neuron));
            hash(sources.fold(state ^ self.bias, |sum, &source| sum ^ hash(source.into())))
        };
        self.states.iter().map(of_neuron).fold(0, u64::wrapping_add)
    }

    pub fn saved(&self, owned: &[Range<NeuronId>], ballast_bytes: usize) -> Vec<NeuronStates> {
        let states = |neurons: &Range<NeuronId>| {
            let values: Vec<u8> =
                self.states.range(neurons.clone()).flat_map(|(_, state)| state.to_le_bytes()).collect();
            let mut columns = vec![StateColumn::of_values("hash", ElementType::U64, values)];
            columns.extend(self.values.save(&self.network, self.step, neurons));
            if ballast_bytes > 0 {
                let (lengths, zeros) =
                    (neurons.clone().map(|_| ballast_bytes as u32 / 4), neurons.len() * ballast_bytes);
                columns.push(StateColumn::of_lists("ballast", ElementType::U32, lengths, vec![0; zeros]));
            }
            NeuronStates { neurons: neurons.clone(), columns }
        };
        owned.iter().map(states).collect()
    }
}

pub fn hash(word: u64) -> u64 {
    Rng::with_seed(word).u64(..)
}

pub fn word(bytes: &Bytes) -> u64 {
    u64::from_le_bytes(bytes[..].try_into().unwrap())
}

/// What a `change` makes of a bias. Making it twice gives another.
pub fn edited(bias: u64, change: &Bytes) -> u64 {
    hash(bias ^ word(change))
}

/// The run as one undisturbed process computes it, without plan, exchange or store.
pub struct Reference {
    spikes: Vec<Spike>,
    /// By step.
    pub states: Vec<BTreeMap<NeuronId, u64>>,
}

impl Reference {
    /// The steps after that of a `change` are taken with its network.
    pub fn new(network: &Arc<Network>, change: Option<(Step, Arc<Network>)>, until: Step) -> Self {
        let all: Vec<_> = network.populations.iter().map(|population| population.neurons.clone()).collect();
        let mut neurons = Neurons::new(network, &all, 0);
        let mut reference = Self::at_start(&neurons);
        if let Some((step, changed)) = change {
            reference.extend(&mut neurons, step.min(until));
            neurons.network = changed;
        }
        reference.extend(&mut neurons, until);
        reference
    }

    pub fn at_start(neurons: &Neurons) -> Self {
        Self { spikes: Vec::new(), states: vec![neurons.states.clone()] }
    }

    /// Has all `neurons` take the steps through `until`.
    pub fn extend(&mut self, neurons: &mut Neurons, until: Step) {
        while neurons.step < until {
            self.spikes.extend(neurons.take_step());
            self.states.push(neurons.states.clone());
        }
    }

    /// Those of the steps in `(start, end]`.
    pub fn spikes(&self, start: Step, end: Step) -> &[Spike] {
        let count = |through| self.spikes.partition_point(|spike| spike.step <= through);
        &self.spikes[count(start)..count(end)]
    }
}
