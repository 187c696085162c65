//! Short-term plasticity in synapses that each have parameters of their own, and so a state of their own.

use std::ops::Range;

use ranvier_model::{
    End, ModelError, NeuronId, NeuronStates, Projection, Receptor, Spike, SpikeFactor, StateColumn, Step,
    Tsodyks, Value,
};
use ranvier_random::{InverseCdf, Purpose};
use ranvier_wiring::{Listing, SynapseTable};

use super::columns::ColumnNames;
use super::pending::PendingEvents;
use super::{OrderedInput, RecentSpikes};
use crate::StateError;
use crate::short_term::ResourceColumns;
use crate::sums::Sums;

pub struct TsodyksInput {
    names: ColumnNames,
    source: usize,
    lookahead: Step,
    receptor: Receptor,
    dt_ms: f64,
    counts_a_weight: f64,
    table: SynapseTable,
    has_active_pool: bool,
    /// This, `params` and `resources` have an item for each synapse.
    weights: Vec<f64>,
    /// `U`, `tau_rec`, `tau_fac` and `tau_psc`.
    params: Vec<[f64; 4]>,
    resources: ResourceColumns,
    pending: PendingEvents,
}

impl TsodyksInput {
    /// The memory for a synapse, beside that of its table.
    pub const BYTES: usize = size_of::<f64>() + size_of::<[f64; 4]>() + ResourceColumns::BYTES_EACH;

    pub fn new(listing: &Listing, distributions: &Tsodyks<Value>) -> Result<Self, ModelError> {
        let (network, (table, weights)) = (listing.network, SynapseTable::new(listing)?);
        let projection = &network.projections[listing.index];
        let (mut params, mut resources) =
            (Vec::with_capacity(weights.len()), ResourceColumns::with_capacity(weights.len()));
        draw(distributions, listing, &table, |own| {
            params.push([own.u_increment, own.tau_rec_ms, own.tau_fac_ms, own.tau_psc_ms]);
            resources.add_initial(&SpikeFactor::Tsodyks(own), 1);
        });
        Ok(Self {
            names: ColumnNames(listing.index),
            source: projection.source,
            lookahead: network.steps_to_sums(projection),
            receptor: projection.receptor,
            dt_ms: network.dt_ms,
            counts_a_weight: listing.scale.quantum().recip(),
            resources,
            pending: PendingEvents::new(network.delay_steps(projection).end() - table.least_delay),
            table,
            weights,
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

    /// What so many `synapses` onto so many `targets` take in a checkpoint, without their pending events.
    pub fn saved_bytes(synapses: f64, targets: f64) -> f64 {
        // Each column has a list for each target.
        let columns = ResourceColumns::NAMES.len() + PendingEvents::COLUMNS;
        synapses * ResourceColumns::BYTES_EACH as f64 + targets * (columns * size_of::<u64>()) as f64
    }
}

/// Hands `take` the parameters of each synapse of a `table`. They are keyed by the positions of its source and its
/// target at the ends of the projection, and by how many synapses of that pair come before it.
fn draw(
    distributions: &Tsodyks<Value>,
    listing: &Listing,
    table: &SynapseTable,
    mut take: impl FnMut(Tsodyks<f64>),
) {
    let (network, projection) = (listing.network, &listing.network.projections[listing.index]);
    let ends = network.ends(projection);
    let position = |end: &End, population: usize, neuron: NeuronId| {
        end.position(neuron - network.populations[population].neurons.start)
    };
    let mut numbers = 0..;
    let samplers = distributions.map(|name, value| {
        let key = projection.value_key(listing.seed, name).unwrap_or(projection.key(listing.seed));
        let (key, extremes) = (key.child(Purpose::Parameter, numbers.next().unwrap_or(0)), value.extremes());
        (key, extremes, (extremes.0 < extremes.1).then(|| InverseCdf::new(value, 1.0)))
    });
    for (row, &source) in table.sources.iter().enumerate() {
        let source = position(&ends.sources, projection.source, source);
        let of_source = samplers.map(|_, (key, extremes, sampler)| {
            (key.child(Purpose::Source, source), *extremes, sampler.as_ref())
        });
        for pair in table.places[table.row(row)].chunk_by(PartialEq::eq) {
            let target =
                position(&ends.targets, projection.target, table.neurons.start + NeuronId::from(pair[0]));
            for repeat in 0..pair.len() as u32 {
                take(of_source.map(|_, &(key, (least, most), sampler)| match sampler {
                    Some(sampler) => {
                        let drawn = sampler.draw(key.words([repeat, target])[0]);
                        // A draw that is clipped at 0 comes out a hair above it, but a tau_fac of 0 is a case of its own.
                        let drawn = if drawn.is_subnormal() { 0.0 } else { drawn };
                        (sampler.origin as f64 + f64::from(drawn)).clamp(least, most)
                    }
                    None => least,
                }));
            }
        }
    }
}

impl OrderedInput for TsodyksInput {
    fn projection(&self) -> usize {
        self.names.0
    }

    fn add(&mut self, step: Step, sources: &RecentSpikes, sums: &mut Sums) {
        let fired = step.saturating_sub(self.lookahead);
        for synapse in sources.rows(self.source, fired, &self.table).flat_map(|row| self.table.row(row)) {
            let params = self.params_of(synapse);
            let weight = self.weights[synapse] * self.resources.spike(synapse, &params, fired, self.dt_ms);
            let later = self.table.extra_delays.get(synapse).copied().unwrap_or(0);
            self.pending.push(later, self.table.places[synapse], weight);
        }
        self.pending.take_due(|place, weight| {
            sums.of(self.receptor.index(weight < 0.0))[usize::from(place)] +=
                (weight * self.counts_a_weight) as i64;
            sums.events += 1;
        });
    }

    fn preview(&mut self, step: Step, sources: &RecentSpikes, sums: &mut Sums) {
        let rows = sources.rows(self.source, step.saturating_sub(self.lookahead), &self.table);
        let held = |synapse: usize| (synapse, self.resources.values.each_ref().map(|column| column[synapse]));
        let before = Vec::from_iter(rows.flat_map(|row| self.table.row(row)).map(held));
        let due = self.pending.only_due();
        let pending = std::mem::replace(&mut self.pending, due);
        self.add(step, sources, sums);
        self.pending = pending;
        for (synapse, values) in before {
            self.resources.values.iter_mut().zip(values).for_each(|(column, value)| column[synapse] = value);
        }
    }

    fn clear(&mut self, _: &Projection) {
        self.pending.clear();
    }

    fn follow(&mut self, _: Step, _: &[Spike]) {}

    fn free_saved(&mut self) {
        self.table.free_saved();
    }

    fn save(&mut self, neurons: &Range<NeuronId>) -> Vec<StateColumn> {
        let places = self.table.places_of(neurons);
        let columns = ResourceColumns::NAMES.iter().zip(&self.resources.values);
        let columns =
            columns.map(|(name, values)| self.table.save(&self.names.of(name), values, places.clone()));
        columns.chain(self.pending.save(&self.names, &places)).collect()
    }

    fn load(&mut self, states: &NeuronStates) -> Result<(), StateError> {
        let Some(own) = states.slice(&self.table.neurons).filter(|own| !own.is_supplement()) else {
            return Ok(());
        };
        for (name, values) in ResourceColumns::NAMES.iter().zip(&mut self.resources.values) {
            self.table
                .load(&self.names.of(name), values, &own)
                .ok_or_else(|| self.names.missing(name, &own))?;
        }
        self.pending.load(&self.names, self.table.places_of(&own.neurons).start, &own)
    }

    fn state_bytes(&self, neurons: &Range<NeuronId>) -> usize {
        let places = self.table.places_of(neurons);
        Self::saved_bytes(self.table.count_onto(&places) as f64, places.len() as f64) as usize
            + self.pending.len() * PendingEvents::SAVED_BYTES * places.len() / self.table.neurons.len()
    }

    fn synapses(&self) -> u64 {
        self.weights.len() as u64
    }
}
