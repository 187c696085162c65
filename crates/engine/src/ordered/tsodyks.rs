//! Short-term plasticity in synapses that each have parameters of their own, and so a state of their own.

use std::ops::Range;

use ranvier_model::{
    ModelError, Network, NeuronId, NeuronStates, SpikeFactor, StateColumn, Step, Tsodyks, Value,
};
use ranvier_wiring::{Listing, SynapseTable};

use super::parameters::SynapseValues;
use super::pending::PendingEvents;
use super::{OrderedInput, OrderedScratch, RecentSpikes};
use crate::StateError;
use crate::columns::ColumnNames;
use crate::short_term::ResourceColumns;
use crate::sums::Sums;
use crate::thread_pool::Threads;

pub struct TsodyksInput {
    names: ColumnNames,
    source: usize,
    lookahead: Step,
    /// Only if its shortest delay is 0: the steps between the arrival of a later event and the step whose sums take it.
    lag_beside_zero_delays: Option<Step>,
    dt_ms: f64,
    counts_a_weight: f64,
    table: SynapseTable,
    has_active_pool: bool,
    /// For each synapse, `U`, `tau_rec`, `tau_fac` and `tau_psc`.
    params: Vec<[f64; 4]>,
    resources: ResourceColumns,
    pending: PendingEvents,
}

impl TsodyksInput {
    /// The memory for a synapse, beside that of its table.
    pub const BYTES: usize = size_of::<f64>() + size_of::<[f64; 4]>() + ResourceColumns::BYTES_EACH;

    pub fn new(listing: &Listing, distributions: &Tsodyks<Value>) -> Result<Self, ModelError> {
        let (network, table) = (listing.network, SynapseTable::new(listing, 1, (f64::MIN, f64::MAX))?);
        let (projection, len) = (&network.projections[listing.index], table.records.len());
        let (mut params, mut resources) = (Vec::with_capacity(len), ResourceColumns::with_capacity(len));
        let (mut numbers, mut values) = (0.., SynapseValues::new(listing)?);
        let columns = distributions
            .map(|name, value| values.take_parameter(&table, numbers.next().unwrap_or(0), name, value));
        for synapse in 0..len {
            let own = columns.map(|_, column| column[synapse]);
            if own.x + own.y > 1.0 && ["x", "y"].iter().all(|name| projection.column(name).is_some()) {
                return Err(values.refusal(&table, synapse, "x and y add up to more than 1"));
            }
            params.push([own.u_increment, own.tau_rec_ms, own.tau_fac_ms, own.tau_psc_ms]);
            resources.add_initial(&SpikeFactor::Tsodyks(own), 1);
        }
        Ok(Self {
            names: ColumnNames(listing.index),
            source: projection.source,
            lookahead: network.steps_to_sums(projection),
            lag_beside_zero_delays: network
                .has_zero_delays(projection)
                .then(|| network.populations[projection.target].input_lag_steps()),
            dt_ms: network.dt_ms,
            counts_a_weight: listing.scale.quantum().recip(),
            resources,
            pending: PendingEvents::new(
                &ColumnNames(listing.index).of(""),
                projection.receptor,
                listing.scale.quantum(),
                [len, table.neurons.len()],
                network.delay_steps(projection).end() - table.least_delay,
            ),
            table,
            has_active_pool: distributions.has_active_pool,
            params,
        })
    }

    /// The parameters of one synapse. The initial state among them is left at 0, since only the build reads that.
    fn params_of(&self, synapse: usize) -> SpikeFactor {
        let ([u_increment, tau_rec_ms, tau_fac_ms, tau_psc_ms], has_active_pool) =
            (self.params[synapse], self.has_active_pool);
        let [x, y, u] = [0.0; 3];
        SpikeFactor::Tsodyks(Tsodyks {
            has_active_pool,
            u_increment,
            tau_rec_ms,
            tau_fac_ms,
            tau_psc_ms,
            x,
            y,
            u,
        })
    }

    /// The synapses whose spikes are taken in before `step`, each as often as its source has fired.
    fn reached(&self, step: Step, sources: &RecentSpikes) -> Vec<usize> {
        let fired = step.saturating_sub(self.lookahead);
        let spikes = (fired > 0 && !self.table.records.is_empty()).then(|| sources.of(self.source, fired));
        spikes.into_iter().flatten().flat_map(|spike| self.table.row(spike.neuron)).collect()
    }

    /// Takes that spike through a synapse. Gives the line and the bucket of its event.
    fn transmit(&mut self, synapse: usize, step: Step) -> (i64, Step) {
        let params = self.params_of(synapse);
        let factor = self.resources.spike(synapse, &params, step - self.lookahead, self.dt_ms);
        let count = (self.table.records.value(synapse, 0) * factor * self.counts_a_weight) as i64;
        let later = match (self.table.records.extra_delay(synapse), self.lag_beside_zero_delays) {
            (delay @ 1.., Some(lag)) => delay + lag - self.lookahead,
            (extra_delay, _) => extra_delay,
        };
        self.pending.buckets.file(self.table.place(synapse) as u32, count, later)
    }

    /// What so many `synapses` onto so many `targets` take in a checkpoint, without their pending events.
    pub fn saved_bytes(synapses: f64, targets: f64) -> f64 {
        // Each column has a list for each target.
        let columns = ResourceColumns::NAMES.len() + PendingEvents::COLUMNS;
        synapses * ResourceColumns::BYTES_EACH as f64 + targets * (columns * size_of::<u64>()) as f64
    }
}

impl OrderedInput for TsodyksInput {
    fn projections(&self) -> Vec<usize> {
        vec![self.names.0]
    }

    fn add(&mut self, step: Step, sources: &RecentSpikes, sums: &mut Sums, _: &mut OrderedScratch) {
        let mut reached = self.reached(step, sources);
        if self.lag_beside_zero_delays.is_some() && !reached.is_empty() {
            let early = Vec::from_iter(reached.extract_if(.., |it| self.table.records.extra_delay(*it) == 0));
            let events = Vec::from_iter(early.into_iter().map(|synapse| self.transmit(synapse, step)));
            sums.add_early(|sums| self.pending.add_due(events.into_iter(), sums));
        }
        let (lines, mut buckets): (Vec<_>, Vec<_>) =
            reached.into_iter().map(|synapse| self.transmit(synapse, step)).unzip();
        self.pending.push(&lines, &mut buckets);
        self.pending.deliver(sums);
    }

    fn preview(&mut self, step: Step, sources: &RecentSpikes, sums: &mut Sums, _: &mut OrderedScratch) {
        if self.lag_beside_zero_delays.is_some() {
            // The spikes that the step takes in may not be known yet, and bring nothing that a sample shows.
            return self.pending.preview(sums);
        }
        let held = |synapse: usize| (synapse, self.resources.values.each_ref().map(|column| column[synapse]));
        let before = Vec::from_iter(self.reached(step, sources).into_iter().map(held));
        let events = Vec::from_iter(before.iter().map(|&(synapse, _)| self.transmit(synapse, step)));
        self.pending.add_due(events.into_iter(), sums);
        self.pending.preview(sums);
        for (synapse, values) in before {
            self.resources.values.iter_mut().zip(values).for_each(|(column, value)| column[synapse] = value);
        }
    }

    fn clear(&mut self, _: &Network) {
        self.pending.clear();
    }

    fn free_saved(&mut self) {
        self.table.free_saved();
    }

    fn save(&mut self, neurons: &Range<NeuronId>, _: Threads) -> Vec<StateColumn> {
        let places = self.table.places_of(neurons);
        let columns = ResourceColumns::NAMES.iter().zip(&self.resources.values);
        let columns = columns.map(|(name, values)| {
            self.table.save(&self.names.of(name), places.clone(), |_, synapse| values[synapse])
        });
        columns.chain(self.pending.save(&places)).collect()
    }

    fn load(&mut self, states: &NeuronStates) -> Result<(), StateError> {
        let Some(own) = states.slice(&self.table.neurons) else {
            return Ok(());
        };
        for (name, values) in ResourceColumns::NAMES.iter().zip(&mut self.resources.values) {
            self.table
                .load(&self.names.of(name), &own, |_, synapse, value| values[synapse] = value)
                .ok_or_else(|| self.names.missing(name, &own))?;
        }
        self.pending.load(self.table.places_of(&own.neurons).start, &own)
    }

    fn state_bytes(&self, neurons: &Range<NeuronId>) -> usize {
        let places = self.table.places_of(neurons);
        Self::saved_bytes(self.table.count_onto(&places) as f64, places.len() as f64) as usize
            + self.pending.saved_bytes(places.len() as f64 / self.table.neurons.len() as f64)
    }

    fn synapses(&self) -> u64 {
        self.table.records.len() as u64
    }
}
