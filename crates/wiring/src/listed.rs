//! The synapses of a connection list, with the weights and delays that it leaves to be drawn.

use std::collections::BTreeMap;
use std::ops::Range;

use ranvier_model::{
    ConnectionList, End, ModelError, Network, NeuronId, Projection, Synapse, Value, ValueColumn,
};
use ranvier_random::Purpose;

use crate::bands::DelaySampler;
use crate::entry::middle_of_share;
use crate::tails::{has_long_tail, weight_inverse_cdf};
use crate::value_keys::ValueKeys;
use crate::{FixedPointScale, Listing};

/// The synapses onto `targets` of the projection with this `index`, which has this `list`, in no order.
///
/// A list means the same in any order of its rows. So a synapse's random words are keyed by its source, its target
/// and, if that pair is listed several times, its place among those rows when they are sorted.
pub(crate) fn listed_synapses(
    network: &Network,
    seed: u64,
    index: usize,
    list: &ConnectionList,
    targets: Range<NeuronId>,
    scale: FixedPointScale,
) -> Result<Vec<Synapse>, ModelError> {
    let projection = &network.projections[index];
    let mut synapses = list.read(network, projection, targets)?;
    if are_drawn(projection, list) != [false; 2] {
        synapses.sort_unstable_by_key(by_target);
        draw(network, seed, projection, list, scale, &mut synapses);
    }
    Ok(synapses)
}

/// Folds those synapses. Unless their values are drawn, they are never all in memory.
pub fn fold_listed<T: Clone>(
    (network, seed): (&Network, u64),
    index: usize,
    targets: Range<NeuronId>,
    scale: FixedPointScale,
    mut start: T,
    add: impl Fn(&mut T, Synapse),
) -> Result<T, ModelError> {
    let projection = &network.projections[index];
    let list = projection.rule.list().expect("the projection is a list");
    if are_drawn(projection, list) == [false; 2] {
        return list.fold(network, projection, targets, start, add);
    }
    listed_synapses(network, seed, index, list, targets, scale)?
        .into_iter()
        .for_each(|it| add(&mut start, it));
    Ok(start)
}

impl Listing<'_> {
    /// The further columns of its list by name, if it has one. The values of each are in the order of its [`SynapseTable`](crate::SynapseTable).
    pub fn columns(&self) -> Result<BTreeMap<String, Vec<f64>>, ModelError> {
        let (network, projection) = (self.network, &self.network.projections[self.index]);
        let Some(list) = projection.rule.list().filter(|it| !it.columns.is_empty()) else {
            return Ok(BTreeMap::new());
        };
        let (synapses, values) = list.read_with_values(network, projection, self.targets.clone())?;
        let mut rows = Vec::from_iter(synapses.into_iter().zip(values.chunks_exact(list.columns.len())));
        let repeat = list.columns.keys().position(|name| name == ValueColumn::REPEAT);
        let by_values = |ours: &[f64], theirs: &[f64]| {
            let orders = repeat.into_iter().chain(0..ours.len()).map(|at| ours[at].total_cmp(&theirs[at]));
            orders.into_iter().find(|it| it.is_ne()).unwrap_or(std::cmp::Ordering::Equal)
        };
        if are_drawn(projection, list) != [false; 2] {
            rows.sort_unstable_by(|a, b| {
                by_target(&a.0).cmp(&by_target(&b.0)).then_with(|| by_values(a.1, b.1))
            });
            let mut synapses = Vec::from_iter(rows.iter().map(|it| it.0));
            draw(network, self.seed, projection, list, self.scale, &mut synapses);
            rows.iter_mut().zip(synapses).for_each(|(row, drawn)| row.0 = drawn);
        }
        rows.iter_mut().for_each(|row| self.round_listed(&mut row.0));
        let by_source = |it: &Synapse| (it.source, it.target, it.delay_steps, it.weight.to_bits());
        rows.sort_unstable_by(|a, b| by_source(&a.0).cmp(&by_source(&b.0)).then_with(|| by_values(a.1, b.1)));
        let column = |at: usize| Vec::from_iter(rows.iter().map(|row| row.1[at]));
        let names = list.columns.keys().enumerate().filter(|&(at, _)| Some(at) != repeat);
        Ok(names.map(|(at, name)| (name.clone(), column(at))).collect())
    }
}

/// The order in which the synapses of a list draw their values.
fn by_target(synapse: &Synapse) -> (NeuronId, NeuronId, u32, u64) {
    (synapse.target, synapse.source, synapse.delay_steps, synapse.weight.to_bits())
}

/// Whether the weights and the delays of a `projection` with this `list` are left to be drawn.
fn are_drawn(projection: &Projection, list: &ConnectionList) -> [bool; 2] {
    [(projection.weight, list.has_weights), (projection.delay_ms, list.has_delays)]
        .map(|(value, has_column)| !has_column && !matches!(value, Value::Constant(_)))
}

/// Draws those for some `synapses` of the list, which are in the order [`by_target`].
fn draw(
    network: &Network,
    seed: u64,
    projection: &Projection,
    list: &ConnectionList,
    scale: FixedPointScale,
    synapses: &mut [Synapse],
) {
    let [draws_weights, draws_delays] = are_drawn(projection, list);
    let weights = draws_weights.then(|| weight_inverse_cdf(projection, scale));
    let is_by_share = has_long_tail(projection);
    let delays =
        draws_delays.then(|| DelaySampler::new(network, projection, network.delay_steps(projection)));
    let (key, value_keys) = (projection.key(seed), ValueKeys::of(projection, seed));
    let ends = network.ends(projection);
    let position = |end: &End, population: usize, neuron| {
        end.position(neuron - network.populations[population].neurons.start)
    };
    for pair in synapses.chunk_by_mut(|a, b| (a.target, a.source) == (b.target, b.source)) {
        let target = position(&ends.targets, projection.target, pair[0].target);
        let key = key.child(Purpose::Synapses, target);
        let source = position(&ends.sources, projection.source, pair[0].source);
        for (repeat, synapse) in (0..).zip(pair) {
            let [weight_word, delay_word] = value_keys.words(key.words([repeat, source]));
            if let Some(weights) = &weights {
                let word = if is_by_share { middle_of_share(weight_word) } else { weight_word };
                synapse.weight = weights.draw_whole(word) as f64 * scale.quantum();
            }
            if let Some(delays) = &delays {
                synapse.delay_steps = delays.draw(delay_word);
            }
        }
    }
}
