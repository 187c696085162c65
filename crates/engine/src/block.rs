//! Consecutive neurons of one population, with everything that comes in to them.

use std::ops::Range;

use fearless_simd::{Level, dispatch};
use ranvier_model::{Network, NeuronId, NeuronStates, Rule, Sample, Spike, Step};

use crate::BuildError;
use crate::feed::Feed;
use crate::inbox::Inbox;
use crate::layout::BlockLayout;
use crate::neurons::{self, Neurons};
use crate::wiring::{self, Bundle, Listed};

pub struct Block {
    level: Level,
    pub ids: Range<NeuronId>,
    lag: Step,
    bundles: Vec<Bundle>,
    lists: Vec<Listed>,
    inbox: Inbox,
    neurons: Neurons,
    traced: Vec<NeuronId>,
    trace_interval: Step,
    pub samples: Vec<Sample>,
    /// Its share of the network's synapses, and how many it stores.
    pub synapses: (u64, u64),
    pub synaptic_events: u64,
}

/// A thread's working space.
#[derive(Default)]
pub struct Scratch {
    wiring: wiring::Scratch,
    sums: Vec<i64>,
    neurons: neurons::Scratch,
}

impl Block {
    pub fn build(
        level: Level,
        network: &Network,
        seed: u64,
        layout: &BlockLayout,
    ) -> Result<Self, BuildError> {
        let (population, ids) = (&network.populations[layout.population], &layout.neurons);
        let (mut bundles, mut lists) = (Vec::new(), Vec::new());
        for input in &layout.inputs {
            let projection = &network.projections[input.projection];
            match &projection.rule {
                Rule::List(list) => lists.push(Listed::read(network, projection, list, ids, layout.quantum)?),
                _ => bundles.push(Bundle::new(
                    level,
                    network,
                    seed,
                    input.projection,
                    ids,
                    input.stored,
                    input.port,
                )),
            }
        }
        let traced =
            population.trace.iter().flat_map(|trace| &trace.neurons).filter(|neuron| ids.contains(neuron));
        let delays = layout
            .inputs
            .iter()
            .map(|it| wiring::longest_delay(network, &network.projections[it.projection]));
        let reach = delays.max().unwrap_or(0) + population.input_lag_steps();
        let listed: u64 = lists.iter().map(Listed::len).sum();
        let add = |(counted, stored), bundle: &Bundle| (counted + bundle.counted, stored + bundle.stored);
        Ok(Self {
            synapses: bundles.iter().fold((listed, listed), add),
            level,
            ids: ids.clone(),
            lag: population.input_lag_steps(),
            bundles,
            lists,
            inbox: Inbox::new(ids.len() as u32, layout.channels, layout.quantum, &layout.gates, reach),
            neurons: Neurons::new(network, seed, layout.population, ids, layout.quantum),
            traced: traced.copied().collect(),
            trace_interval: population.trace.as_ref().map_or(Step::MAX, |trace| trace.interval_steps),
            samples: Vec::new(),
            synaptic_events: 0,
        })
    }

    /// Puts the events of the fed spikes in the inbox. The neurons are at step `now`.
    pub fn deliver(&mut self, feed: &Feed, now: Step, scratch: &mut Scratch) {
        self.synaptic_events += dispatch!(self.level, simd => {
            wiring::deliver(simd, &self.bundles, feed, self.lag, now, &mut self.inbox, &mut scratch.wiring)
        });
        for list in &self.lists {
            self.synaptic_events +=
                list.deliver(feed.of(list.source_population), self.lag, now, &mut self.inbox);
        }
    }

    pub fn step(&mut self, step: Step, scratch: &mut Scratch, fired: &mut Vec<Spike>) {
        let first = self.ids.start;
        dispatch!(self.level, simd => {
            let sums = self.inbox.collect(simd, step, &mut scratch.wiring.events, &mut scratch.sums);
            let fire = |at: usize| fired.push(Spike { step, neuron: first + at as NeuronId });
            self.neurons.step(simd, step, sums, &mut scratch.neurons, fire);
        });
        if let Neurons::Iaf(neurons) = &self.neurons
            && step.is_multiple_of(self.trace_interval)
        {
            let sample = |&neuron| Sample { step, neuron, v_m_mv: neurons.v_m_mv((neuron - first) as usize) };
            self.samples.extend(self.traced.iter().map(sample));
        }
    }

    pub fn save(&self) -> NeuronStates {
        let records = if let Neurons::Iaf(neurons) = &self.neurons { neurons.save() } else { Vec::new() };
        NeuronStates { neurons: self.ids.clone(), records: records.into() }
    }

    /// Takes its neurons' records from `states`, which must hold each of them once.
    pub fn load(&mut self, states: &[NeuronStates]) -> Result<(), BuildError> {
        let Neurons::Iaf(neurons) = &mut self.neurons else { return Ok(()) };
        let mut pieces: Vec<NeuronStates> =
            states.iter().filter_map(|states| states.slice(&self.ids)).collect();
        pieces.sort_by_key(|piece| piece.neurons.start);
        let loaded_through = pieces.iter().try_fold(self.ids.start, |next, piece| {
            let fits = piece.neurons.start == next
                && piece.records.len() == piece.neurons.len() * neurons.record_bytes();
            fits.then(|| neurons.load((next - self.ids.start) as usize, &piece.records))
                .map(|()| piece.neurons.end)
        });
        if loaded_through == Some(self.ids.end) {
            return Ok(());
        }
        Err(BuildError::State { first: self.ids.start, last: self.ids.end - 1 })
    }
}
