//! Values that differ between synapses: they are drawn, or they come from a column of the list.

use std::collections::BTreeMap;

use ranvier_model::{End, ModelError, NeuronId, Symmetry, Value};
use ranvier_random::{InverseCdf, Purpose};
use ranvier_wiring::{Listing, SynapseTable};

/// A distribution with so wide a spread keeps its shape if it is drawn in the unit 1.
const WIDE_SPREAD: f64 = 1.0 / 65536.0;

/// The power of two in which a `value` is drawn. A draw is a short float that counts from a whole number of those, and it
/// has no digits far below one.
fn unit_of_draws(value: &Value) -> f64 {
    let spread = value.unclipped().quantile(0.75) - value.unclipped().quantile(0.25);
    if spread.is_normal() && spread < WIDE_SPREAD { libm::scalbn(1.0, libm::frexp(spread).1) } else { 1.0 }
}

/// The source of such values for the synapses of one table.
pub struct SynapseValues<'a> {
    listing: &'a Listing<'a>,
    /// Those columns of the list that have not been taken yet.
    columns: BTreeMap<String, Vec<f64>>,
}

impl<'a> SynapseValues<'a> {
    pub fn new(listing: &'a Listing) -> Result<Self, ModelError> {
        Ok(Self { listing, columns: listing.columns()? })
    }

    /// The column with this `name`, if the list has one.
    pub fn take_column(&mut self, name: &str) -> Option<Vec<f64>> {
        self.columns.remove(name)
    }

    /// The `value` of the `nth` parameter, which has this `name`, for each synapse of the listing's `table`.
    pub fn take_parameter(&mut self, table: &SynapseTable, nth: u32, name: &str, value: &Value) -> Vec<f64> {
        self.take_column(name).unwrap_or_else(|| draw_parameter(self.listing, table, nth, name, value))
    }

    /// The error for the `synapse` with this number in the `table`, whose listed values have a `problem`.
    pub fn refusal(&self, table: &SynapseTable, synapse: usize, problem: &str) -> ModelError {
        let number = self.listing.network.projections[self.listing.index].number;
        let (source, _) =
            table.rows().find(|(_, row)| row.contains(&synapse)).expect("each synapse is in a row");
        let target = table.synapse(source, synapse, 0.0).target;
        ModelError::invalid(
            format!("in projection {number}, at a synapse from neuron {source} to {target}, {problem}"),
            "correct its values in the list",
        )
    }
}

/// Each draw is keyed by the positions of the synapse's source and target at the ends of the projection, and by how many
/// synapses of that pair come before it. A mirror image has the same key, since there the neurons' numbers take the place of the positions.
fn draw_parameter(listing: &Listing, table: &SynapseTable, nth: u32, name: &str, value: &Value) -> Vec<f64> {
    let ((least, most), count) = (value.extremes(), table.count_onto(&(0..table.neurons.len())));
    if least == most {
        return vec![least; count];
    }
    let (network, projection) = (listing.network, &listing.network.projections[listing.index]);
    let unit = unit_of_draws(value);
    let (ends, sampler) = (network.ends(projection), InverseCdf::new(value, unit));
    let position = |end: &End, population: usize, neuron: NeuronId| {
        end.position(neuron - network.populations[population].neurons.start)
    };
    let key = projection.value_key(listing.seed, name).unwrap_or(projection.key(listing.seed));
    let (key, mut values) = (key.child(Purpose::Parameter, nth), Vec::with_capacity(count));
    let (of_projection, is_symmetric) = (key, projection.symmetry != Symmetry::None);
    for (source, synapses) in table.rows() {
        let key = key.child(Purpose::Source, position(&ends.sources, projection.source, source));
        let (mut last_place, mut repeat) = (usize::MAX, 0);
        for place in synapses.map(|synapse| table.place(synapse)) {
            repeat = if std::mem::replace(&mut last_place, place) == place { repeat + 1 } else { 0 };
            let target = table.neurons.start + place as NeuronId;
            let [word, _] = match is_symmetric {
                false => key.words([repeat, position(&ends.targets, projection.target, target)]),
                true => of_projection
                    .child(Purpose::Source, source.min(target))
                    .words([repeat, source.max(target)]),
            };
            let drawn = sampler.draw(word);
            // A draw that is clipped at 0 comes out a hair above it, but a time constant of 0 may be a case of its own.
            let drawn = if drawn.is_subnormal() { 0.0 } else { drawn };
            values.push(((sampler.origin as f64 + f64::from(drawn)) * unit).clamp(least, most));
        }
    }
    values
}
