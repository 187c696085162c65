//! The synapses of a symmetric projection: those that its rule draws, and a mirror image of each.
//!
//! The mirror images onto some neurons are the drawn synapses *from* those neurons. Any rule can draw the rows of given
//! sources, so this needs no message either.

use std::ops::Range;

use ranvier_model::{ModelError, NeuronId, Symmetry, Synapse};

use crate::listing::{Chunks, Listing};
use crate::scale::{fixed_point_scale, incoming};

/// The most targets of one chunk. No table has more.
const MOST_TARGETS: u32 = 1 << u16::BITS;

impl Listing<'_> {
    /// Hands over all synapses onto [`MOST_TARGETS`] at a time.
    pub(crate) fn emit_symmetric(&self, emit: &mut Chunks) -> Result<(), ModelError> {
        let (network, projection) = (self.network, &self.network.projections[self.index]);
        let opposite = network.opposite(projection).expect("the check adds the opposite pairs");
        let [sources, targets] =
            [projection.source, projection.target].map(|it| &network.populations[it].neurons);
        // Drawn weights are rounded to the scale of the population that they are drawn for.
        let scale = fixed_point_scale(network, &incoming(network)[projection.source])?;
        let is_kept = |it: &&Synapse| projection.symmetry != Symmetry::EachPairOnce || it.source < it.target;
        let wanted = self
            .sources
            .as_ref()
            .map_or(sources.clone(), |it| sources.start + it.start..sources.start + it.end);
        for part in self.parts(MOST_TARGETS) {
            let mut synapses = Vec::new();
            let drawn =
                Listing { targets: part.clone(), tiles: Vec::new(), sources: self.sources.clone(), ..*self };
            drawn.emit_drawn(1, &mut |chunk| synapses.extend(chunk.iter().filter(is_kept)))?;

            let own = Some(part.start - targets.start..part.end - targets.start);
            let all = Listing {
                index: opposite,
                targets: wanted.clone(),
                scale,
                tiles: Vec::new(),
                sources: own,
                ..*self
            };
            // One part at a time, so that the tiles of the whole population are never in memory together.
            for others in all
                .parts(MOST_TARGETS)
                .take_while(|_| network.expected_draws(&network.projections[opposite]) > 0.0)
            {
                let from_own =
                    Listing { targets: others, tiles: Vec::new(), sources: all.sources.clone(), ..all };
                from_own.emit_drawn(1, &mut |chunk| {
                    synapses.extend(mirrored(chunk.iter().filter(is_kept), &part))
                })?;
            }
            emit(&mut synapses);
        }
        Ok(())
    }
}

/// The mirror images of those `drawn` synapses that begin at some `neurons`. One onto its own source is its own image.
fn mirrored<'a>(
    drawn: impl Iterator<Item = &'a Synapse>,
    neurons: &Range<NeuronId>,
) -> impl Iterator<Item = Synapse> {
    let own = drawn.filter(|it| neurons.contains(&it.source) && it.source != it.target);
    own.map(|it| Synapse { source: it.target, target: it.source, ..*it })
}
