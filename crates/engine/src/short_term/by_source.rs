//! The factors that the spikes of a block's neurons carry.
//!
//! Those of the spikes in flight are saved with the neurons that fired them. So they reach a store, or a neuron's new
//! owner, like any other state, and nothing on that way has to know of them.

use std::collections::VecDeque;
use std::ops::Range;

use ranvier_model::{
    ElementType, Network, NeuronId, NeuronStates, Payload, Spike, SpikeFactor, StateColumn, Step,
};

use super::resources::ResourceColumns;
use crate::{FaultKind, StateError};

/// Lists by neuron: the steps of its spikes in flight, and for each of those its factor in each slot.
const STEPS_IN_FLIGHT: &str = "in_flight.step";
const FACTORS_IN_FLIGHT: &str = "in_flight.factors";

/// Works out the payloads of some neurons of one population from their spikes.
pub struct SourceFactors {
    ids: Range<NeuronId>,
    /// For each slot of the payloads, its formula and the resources of each neuron.
    slots: Vec<(SpikeFactor, ResourceColumns)>,
    /// The names of the population's recordables, if any slot holds one of those.
    recordables: Vec<String>,
    /// The payloads of recent spikes, by step. The slots of a spike are adjacent and in order, and a neuron has one set
    /// of them for a step, however often it fired in that.
    in_flight: VecDeque<Payload>,
    memory_steps: Step,
    dt_ms: f64,
}

impl SourceFactors {
    /// For the neurons of a `population` with these `ids`, at time 0. `None` if their spikes carry nothing.
    pub fn new(network: &Network, population: usize, ids: &Range<NeuronId>) -> Option<Self> {
        let factors = &network.populations[population].spike_factors;
        let initial = |factor: &SpikeFactor| {
            let mut resources = ResourceColumns::with_capacity(ids.len());
            resources.add_initial(factor, ids.len());
            (*factor, resources)
        };
        let has_variables = factors.iter().any(|it| matches!(it, SpikeFactor::Variable { .. }));
        let recordables = || network.populations[population].dynamics.recordables().into_iter();
        (!factors.is_empty()).then(|| Self {
            recordables: recordables().take_while(|_| has_variables).map(|it| it.0.to_owned()).collect(),
            ids: ids.clone(),
            slots: factors.iter().map(initial).collect(),
            in_flight: VecDeque::new(),
            memory_steps: network.memory_steps(),
            dt_ms: network.dt_ms,
        })
    }

    /// What a neuron with so many `slots` takes in a checkpoint, unless it has spikes in flight.
    pub fn bytes_each(slots: usize) -> usize {
        if slots == 0 { 0 } else { slots * ResourceColumns::BYTES_EACH + 2 * size_of::<u64>() }
    }

    /// What a spike in flight with so many `slots` adds to that.
    pub fn saved_spike_bytes(slots: usize) -> usize {
        if slots == 0 { 0 } else { slots * size_of::<f64>() + size_of::<Step>() }
    }

    /// Appends the `payloads` of what the neurons have `fired` in `step`, which is in order. It can `read` a recordable of a neuron.
    /// One that is not finite is given as 0, and the first of those is returned.
    pub fn follow(
        &mut self,
        step: Step,
        fired: &[Spike],
        read: impl Fn(usize, NeuronId) -> f64,
        payloads: &mut Vec<Payload>,
    ) -> Option<(Step, NeuronId, FaultKind)> {
        let mut fault = None;
        while self.in_flight.pop_front_if(|oldest| oldest.spike.step + self.memory_steps <= step).is_some() {}
        // Nothing tells apart the spikes of one neuron in one step, so each carries the mean of their factors.
        for repeats in fired.chunk_by(PartialEq::eq) {
            for ((factor, resources), slot) in self.slots.iter_mut().zip(0..) {
                let (spike, place) = (repeats[0], (repeats[0].neuron - self.ids.start) as usize);
                let factor = if let SpikeFactor::Variable { recordable } = *factor {
                    let value = read(recordable, spike.neuron);
                    if !value.is_finite() {
                        let kind =
                            FaultKind::NotFinite { variable: self.recordables[recordable].clone(), value };
                        fault.get_or_insert((step, spike.neuron, kind));
                    }
                    if value.is_finite() { value } else { 0.0 }
                } else {
                    let sum: f64 =
                        repeats.iter().map(|_| resources.spike(place, factor, step, self.dt_ms)).sum();
                    sum / repeats.len() as f64
                };
                let payload = Payload { spike, slot, factor };
                self.in_flight.push_back(payload);
                payloads.push(payload);
            }
        }
        fault
    }

    /// The payloads of the spikes that may still be on their way.
    pub fn in_flight(&self) -> impl Iterator<Item = Payload> {
        self.in_flight.iter().copied()
    }

    /// About how large [`save`](Self::save) would find the state of the `wanted` neurons.
    pub fn state_bytes(&self, wanted: &Range<NeuronId>) -> usize {
        let neurons = self.ids.start.max(wanted.start)..self.ids.end.min(wanted.end);
        let payloads = self.in_flight().filter(|it| neurons.contains(&it.spike.neuron)).count();
        neurons.len() * Self::bytes_each(self.slots.len())
            + payloads / self.slots.len() * Self::saved_spike_bytes(self.slots.len())
    }

    /// The state of some of its `neurons`.
    pub fn save(&self, neurons: &Range<NeuronId>) -> Vec<StateColumn> {
        let mut columns = Vec::new();
        for (slot, (_, resources)) in self.slots.iter().enumerate() {
            for (name, values) in column_names(slot).iter().zip(&resources.values) {
                let bytes =
                    Vec::from_iter(values[self.places(neurons)].iter().flat_map(|it| it.to_le_bytes()));
                columns.push(StateColumn::of_values(name, ElementType::F64, bytes));
            }
        }

        let mut payloads = Vec::from_iter(self.in_flight().filter(|it| neurons.contains(&it.spike.neuron)));
        payloads.sort_by_key(|payload| payload.spike.neuron);
        let (mut counts, mut steps) = (vec![0; neurons.len()], Vec::new());
        for Payload { spike, .. } in payloads.iter().step_by(self.slots.len()) {
            counts[(spike.neuron - neurons.start) as usize] += 1;
            steps.extend(spike.step.to_le_bytes());
        }
        let factors = Vec::from_iter(payloads.iter().flat_map(|payload| payload.factor.to_le_bytes()));
        let factor_counts = counts.iter().map(|count| count * self.slots.len() as u32);
        columns.push(StateColumn::of_lists(FACTORS_IN_FLIGHT, ElementType::F64, factor_counts, factors));
        columns.push(StateColumn::of_lists(STEPS_IN_FLIGHT, ElementType::U32, counts, steps));
        columns
    }

    /// Takes over the state of those of its neurons that are in `states`.
    pub fn load(&mut self, states: &NeuronStates) -> Result<(), StateError> {
        let Some(states) = states.slice(&self.ids) else { return Ok(()) };
        let (neurons, places) = (&states.neurons, self.places(&states.neurons));
        let missing =
            |name: &str| StateError::MissingColumn { neuron: neurons.start, column: name.to_owned() };
        let column = |name: &str, element: ElementType, values: usize| {
            let fits =
                |it: &&StateColumn| it.element == element && it.values.len() == values * element.bytes();
            states.column(name).filter(fits).map(|column| &column.values[..]).ok_or_else(|| missing(name))
        };
        for (slot, (_, resources)) in self.slots.iter_mut().enumerate() {
            for (name, values) in column_names(slot).iter().zip(&mut resources.values) {
                let saved = column(name, ElementType::F64, neurons.len())?.as_chunks().0;
                values[places.clone()]
                    .iter_mut()
                    .zip(saved)
                    .for_each(|(own, &it)| *own = f64::from_le_bytes(it));
            }
        }

        let counts = states.column(STEPS_IN_FLIGHT).and_then(StateColumn::list_lengths);
        let owners = neurons.clone().zip(counts.ok_or_else(|| missing(STEPS_IN_FLIGHT))?);
        let owners = Vec::from_iter(owners.flat_map(|(neuron, count)| (0..count).map(move |_| neuron)));
        let steps = column(STEPS_IN_FLIGHT, ElementType::U32, owners.len())?.as_chunks().0;
        let factors =
            column(FACTORS_IN_FLIGHT, ElementType::F64, owners.len() * self.slots.len())?.as_chunks().0;
        for ((&neuron, &step), factors) in owners.iter().zip(steps).zip(factors.chunks(self.slots.len())) {
            let spike = Spike { step: Step::from_le_bytes(step), neuron };
            let payload = |(&factor, slot)| Payload { spike, slot, factor: f64::from_le_bytes(factor) };
            self.in_flight.extend(factors.iter().zip(0..).map(payload));
        }
        self.in_flight.make_contiguous().sort_by_key(|payload| payload.spike);
        Ok(())
    }

    fn places(&self, neurons: &Range<NeuronId>) -> Range<usize> {
        (neurons.start - self.ids.start) as usize..(neurons.end - self.ids.start) as usize
    }
}

fn column_names(slot: usize) -> [String; 4] {
    ResourceColumns::NAMES.map(|name| format!("factors.{slot}.{name}"))
}
