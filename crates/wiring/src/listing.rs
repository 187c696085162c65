//! The synapses themselves, for those who want to look. They come from the code that wires an engine.

use std::ops::Range;
use std::sync::Arc;

use fearless_simd::Level;
use ranvier_model::{ConnectionList, Digest, ModelError, Network, NeuronId, Symmetry, Synapse};
use ranvier_simd::Instructions;

use crate::batch::TileSynapse;
use crate::drawn::{Tile, TileScratch, Tiling, tiles};
use crate::entry::{TARGET_MASK, weight_counts, weights_of_entries};
use crate::fixed_point::FixedPointScale;
use crate::listed::listed_synapses;
use crate::scale::{fixed_point_scale, incoming};
use crate::spatial::{SpatialScratch, SpatialWiring};
use crate::{MOST_NEURONS, Wiring};

/// A chunk of a spatial rule has about so many synapses...
const SPATIAL_CHUNK: usize = 1 << 15;
/// ...but enough sources to fill a vector.
const FEWEST_SPATIAL_SOURCES: usize = 16;

/// Emits every synapse that ends on `targets`, holding only a few of them at a time.
pub fn synapses(
    network: &Network,
    seed: u64,
    targets: Range<NeuronId>,
    emit: impl FnMut(Synapse),
) -> Result<(), ModelError> {
    synapses_by(network, seed, targets, Method::Kernels(Instructions::Best), emit)
}

/// Those of one `source`. That takes far less time than to list them all, unless they come from a file.
pub fn synapses_from(
    network: &Network,
    seed: u64,
    source: NeuronId,
    targets: Range<NeuronId>,
    mut emit: impl FnMut(Synapse),
) -> Result<(), ModelError> {
    let own = |synapse: Synapse| {
        if synapse.source == source {
            emit(synapse)
        }
    };
    list(network, seed, Some(source), targets, Method::Kernels(Instructions::Best), own)
}

/// A way to make synapses. All give the same ones, in different orders.
#[derive(Clone, Copy, Debug)]
pub enum Method {
    /// The vector kernels that engines use.
    Kernels(Instructions),
    /// The plain scalar code that defines them.
    Definition,
}

/// [`synapses`] by a given method, for comparing the methods.
pub fn synapses_by(
    network: &Network,
    seed: u64,
    targets: Range<NeuronId>,
    method: Method,
    emit: impl FnMut(Synapse),
) -> Result<(), ModelError> {
    list(network, seed, None, targets, method, emit)
}

/// With a `source`, it emits at least the synapses of that one.
fn list(
    network: &Network,
    seed: u64,
    source: Option<NeuronId>,
    targets: Range<NeuronId>,
    method: Method,
    mut emit: impl FnMut(Synapse),
) -> Result<(), ModelError> {
    let level =
        if let Method::Kernels(instructions) = method { instructions } else { Instructions::Portable }
            .level();
    let incoming = incoming(network);
    for (population, targets) in network.pieces(targets) {
        let scale = fixed_point_scale(network, &incoming[population])?;
        for &index in &incoming[population] {
            let sources = &network.populations[network.projections[index].source].neurons;
            if source.is_some_and(|source| !sources.contains(&source)) {
                continue;
            }
            let sources = source.map(|source| source - sources.start..source - sources.start + 1);
            let all = Listing::new(level, network, seed, index, targets.clone(), scale);
            Listing { sources, method, ..all }
                .emit_chunks(1, &mut |chunk| chunk.iter().copied().for_each(&mut emit))?;
        }
    }
    Ok(())
}

/// Takes synapses some at a time, and may reorder them.
pub(crate) type Chunks<'a> = dyn FnMut(&mut [Synapse]) + 'a;

/// The synapses of one projection onto some neurons of its target population.
pub struct Listing<'a> {
    /// What they are part of.
    pub network: &'a Network,
    /// With the network, it decides what they are.
    pub seed: u64,
    /// Into the network's projections.
    pub index: usize,
    /// The indices in their population of the only sources that are wanted, unless all are. Others may come too.
    pub(crate) sources: Option<Range<u32>>,
    pub(crate) targets: Range<NeuronId>,
    /// That of the targets' sums.
    pub scale: FixedPointScale,
    pub(crate) method: Method,
    /// The instructions that make them.
    pub level: Level,
    /// The tiles that hold its targets, if they have been drawn already.
    pub tiles: Vec<Arc<Tile>>,
}

impl<'a> Listing<'a> {
    /// Those of the projection with this `index`, as engines make them.
    pub fn new(
        level: Level,
        network: &'a Network,
        seed: u64,
        index: usize,
        targets: Range<NeuronId>,
        scale: FixedPointScale,
    ) -> Self {
        Self {
            network,
            seed,
            index,
            sources: None,
            targets,
            scale,
            method: Method::Kernels(Instructions::Best),
            level,
            tiles: Vec::new(),
        }
    }

    /// Hands over the synapses in chunks, from so many tiles `together`. If that is all of them, or there are no tiles and at most
    /// [`MOST_NEURONS`] targets, each chunk has all synapses of its sources, and later chunks have later sources.
    pub(crate) fn emit_chunks(&self, together: usize, emit: &mut Chunks) -> Result<(), ModelError> {
        match self.network.projections[self.index].symmetry {
            Symmetry::None => self.emit_drawn(together, emit),
            Symmetry::Mirrored | Symmetry::EachPairOnce => self.emit_symmetric(emit),
        }
    }

    /// The same for just the synapses that the projection's rule gives, without any mirror images.
    pub(crate) fn emit_drawn(&self, together: usize, emit: &mut Chunks) -> Result<(), ModelError> {
        match Wiring::of(self.network, &self.network.projections[self.index]) {
            Wiring::Drawn(tiling) => self.drawn(tiling, together, emit),
            Wiring::Listed(list) => self.listed(list, emit)?,
            Wiring::Spatial(_) => self.spatial(emit),
        }
        Ok(())
    }

    fn drawn(&self, tiling: Tiling, together: usize, emit: &mut Chunks) {
        let (network, projection) = (self.network, &self.network.projections[self.index]);
        let [first_source, first] =
            [projection.source, projection.target].map(|at| network.populations[at].neurons.start);
        let (ends, mut weights_of) = (
            network.ends(projection),
            weights_of_entries(
                matches!(self.method, Method::Kernels(_)).then_some(self.level),
                projection,
                self.scale,
            ),
        );
        let wanted = ends.targets.positions(&(self.targets.start - first..self.targets.end - first));
        let own = self.sources.as_ref().map_or(ends.sources.own(), |sources| ends.sources.positions(sources));
        if wanted.is_empty() || own.is_empty() {
            return;
        }
        let draw = || tiles(self.level, network, self.seed, self.index, tiling, &wanted, &crate::in_turn);
        let all = if self.tiles.is_empty() {
            draw().into_iter().map(Arc::new).collect()
        } else {
            self.tiles.clone()
        };
        let (mut scratch, mut weights, mut chunk) = (TileScratch::default(), Vec::new(), Vec::new());
        let (mut columns, mut found) = ([const { Vec::<u32>::new() }; 3], Vec::new());
        for tiles in all.chunks(together) {
            let wanted =
                wanted.start.max(tiles[0].targets.start)..wanted.end.min(tiles[tiles.len() - 1].targets.end);
            let targets = Vec::from_iter(wanted.clone().map(|position| first + ends.targets.index(position)));
            for some in tiles[0].tiling().source_chunks(own.clone(), wanted.len()) {
                for tile in tiles {
                    let own = wanted.start.max(tile.targets.start)..wanted.end.min(tile.targets.end);
                    self.of_tile(tile, &some, &own, &mut scratch, &mut columns);
                    let (targets, entries) =
                        (&targets[(own.start - wanted.start) as usize..], &columns[2][found.len()..]);
                    found.extend(entries.iter().map(|entry| targets[(entry & TARGET_MASK) as usize]));
                }
                let [sources, delays, entries] = &mut columns;
                weights_of(entries, &mut weights);
                // A chunk may have neighbours of the sources too.
                let ids = Vec::from_iter(some.clone().map(|it| {
                    if own.contains(&it) { first_source + ends.sources.index(it) } else { NeuronId::MAX }
                }));
                let synapses = sources.iter().zip(&*delays).zip(&found).zip(&weights);
                chunk.extend(synapses.map(|(((&source, &delay_steps), &target), &weight)| Synapse {
                    source: ids[(source - some.start) as usize],
                    target,
                    weight,
                    delay_steps,
                }));
                if ids.contains(&NeuronId::MAX) {
                    chunk.retain(|synapse| synapse.source != NeuronId::MAX);
                }
                emit(&mut chunk);
                chunk.clear();
                found.clear();
                columns.iter_mut().for_each(Vec::clear);
            }
        }
    }

    /// Appends the synapses of a `tile` from `some` sources onto the `wanted` targets, which are counted from the first of those.
    fn of_tile(
        &self,
        tile: &Tile,
        some: &Range<u32>,
        wanted: &Range<u32>,
        scratch: &mut TileScratch,
        [sources, delays, entries]: &mut [Vec<u32>; 3],
    ) {
        let one_by_one: Vec<_> =
            if matches!(self.method, Method::Definition) || !tile.tiling().numerics.has_kernels {
                some.clone()
                    .flat_map(|source| tile.defined_synapses(source))
                    .filter_map(|it| tile.onto(wanted, it))
                    .collect()
            } else {
                tile.generate_all(some.clone(), wanted, scratch, &mut |batch| {
                    sources.extend_from_slice(&batch.sources[..batch.len]);
                    delays.extend_from_slice(&batch.steps[..batch.len]);
                    entries.extend_from_slice(&batch.entries[..batch.len]);
                });
                tile.replacements_of(some.clone(), wanted).collect()
            };
        for synapse in one_by_one {
            sources.push(synapse.source);
            delays.push(synapse.delay);
            entries.push(synapse.entry);
        }
    }

    fn listed(&self, list: &ConnectionList, emit: &mut Chunks) -> Result<(), ModelError> {
        let Self { network, seed, index, scale, .. } = *self;
        for part in self.parts(2 * MOST_NEURONS) {
            let mut synapses = listed_synapses(network, seed, index, list, part, scale)?;
            synapses.iter_mut().for_each(|synapse| self.round_listed(synapse));
            emit(&mut synapses);
        }
        Ok(())
    }

    /// Rounds the weight of a listed `synapse` to the quantum of the sums. A plastic weight is rounded only when it is passed on.
    #[inline]
    pub(crate) fn round_listed(&self, synapse: &mut Synapse) {
        if self.network.projections[self.index].stdp().is_none() {
            synapse.weight = self.scale.count(synapse.weight) as f64 * self.scale.quantum();
        }
    }

    fn spatial(&self, emit: &mut Chunks) {
        let Self { network, seed, index, scale, method, level, .. } = *self;
        let projection = &network.projections[index];
        let [first_source, first] =
            [projection.source, projection.target].map(|at| network.populations[at].neurons.start);
        let (wiring, mut scratch) =
            (SpatialWiring::new(level, network, seed, index), SpatialScratch::default());
        let count_of = weight_counts(projection, scale);
        for part in self.parts(MOST_NEURONS) {
            let targets = part.start - first..part.end - first;
            if self.sources.as_ref().is_some_and(|sources| !wiring.may_reach(sources, &targets)) {
                continue;
            }
            let patch = wiring.patch(targets);
            let shown = |TileSynapse { source, delay, entry, .. }| Synapse {
                source: first_source + source,
                target: part.start + (entry & TARGET_MASK),
                weight: count_of(entry) as f64 * scale.quantum(),
                delay_steps: delay,
            };
            if let Method::Definition = method {
                emit(&mut Vec::from_iter(patch.defined_synapses().into_iter().map(shown)));
                continue;
            }
            let (wanted, mut chunk) = (self.sources.clone().unwrap_or(0..u32::MAX), Vec::new());
            // Rows may be of any length, so each chunk has as many sources as the last one suggests.
            let mut count = FEWEST_SPATIAL_SOURCES;
            for mut sources in
                patch.sources().iter().map(|it| it.start.max(wanted.start)..it.end.min(wanted.end))
            {
                while !sources.is_empty() {
                    let taken = count.min(sources.len());
                    let spikes = sources.by_ref().take(taken).map(|source| (source, 0));
                    patch.generate(spikes, &mut scratch, &mut |batch| {
                        chunk.extend((0..batch.len).map(|at| shown(batch.synapse(at))));
                    });
                    count = (taken * SPATIAL_CHUNK / (chunk.len() + 1))
                        .clamp(FEWEST_SPATIAL_SOURCES, SPATIAL_CHUNK.min(2 * count));
                    emit(&mut chunk);
                    chunk.clear();
                }
            }
        }
    }

    /// The targets, at `most` so many at a time.
    pub(crate) fn parts(&self, most: u32) -> impl Iterator<Item = Range<NeuronId>> {
        let starts = self.targets.clone().step_by(most as usize);
        starts.map(move |start| start..self.targets.end.min(start.saturating_add(most)))
    }
}

/// One synapse's part in the digest of a network's wiring.
#[inline]
pub fn synapse_digest(synapse: &Synapse) -> Digest {
    let pair = u64::from(synapse.source) << 32 | u64::from(synapse.target);
    Digest::of(&[pair, synapse.weight.to_bits(), synapse.delay_steps.into()])
}
