//! The synapses of a connection list, with the weights and delays that it leaves to be drawn.

use std::ops::Range;

use ranvier_model::{ConnectionList, End, ModelError, Network, NeuronId, Synapse, Value};
use ranvier_random::Purpose;

use crate::FixedPointScale;
use crate::bands::DelaySampler;
use crate::entry::middle_of_share;
use crate::tails::{has_long_tail, weight_inverse_cdf};
use crate::value_keys::ValueKeys;

/// The synapses onto `targets` of the projection with this `index`, which has this `list`, in no order.
///
/// A list means the same in any order of its rows. So a synapse's random words are keyed by its source, its target
/// and, if that pair is listed several times, its place among those rows when they are sorted.
pub fn listed_synapses(
    network: &Network,
    seed: u64,
    index: usize,
    list: &ConnectionList,
    targets: Range<NeuronId>,
    scale: FixedPointScale,
) -> Result<Vec<Synapse>, ModelError> {
    let projection = &network.projections[index];
    let mut synapses = list.read(network, projection, targets)?;
    let is_drawn = |value: Value, has_column: bool| !has_column && !matches!(value, Value::Constant(_));
    let weights =
        is_drawn(projection.weight, list.has_weights).then(|| weight_inverse_cdf(projection, scale));
    let is_by_share = has_long_tail(projection);
    let delays = is_drawn(projection.delay_ms, list.has_delays)
        .then(|| DelaySampler::new(network, projection, network.delay_steps(projection)));
    if weights.is_none() && delays.is_none() {
        return Ok(synapses);
    }

    let (key, value_keys) = (projection.key(seed), ValueKeys::of(projection, seed));
    let ends = network.ends(projection);
    let position = |end: &End, population: usize, neuron| {
        end.position(neuron - network.populations[population].neurons.start)
    };
    synapses.sort_unstable_by_key(|it| (it.target, it.source, it.delay_steps, it.weight.to_bits()));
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
    Ok(synapses)
}
