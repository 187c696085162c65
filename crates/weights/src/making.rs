//! Making a run's plastic synapses again, on all cores.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use ranvier_engine::{KNOWN_WIRINGS, SavedSynapses};
use ranvier_model::{Network, NeuronId, NeuronStates, Step, SynapseVariable};
use ranvier_simd::Instructions;
use ranvier_wiring::{self as wiring, FixedPointScale, Listing, MOST_NEURONS, Tile, Tiling};
use rayon::prelude::*;
use rayon::{ThreadPool, ThreadPoolBuilder};

use crate::{WeightReader, WeightsError};

/// Tiles are drawn for at most about so many targets at a time. Under some rules one takes nearly as long as all.
const TARGETS_A_STRETCH: NeuronId = 1 << 19;

pub struct SynapseMaker {
    network: Network,
    seed: u64,
    assigned_at: Option<Step>,
    /// By population.
    incoming: Vec<Vec<usize>>,
    /// By population.
    scales: BTreeMap<usize, FixedPointScale>,
    /// A process that Python has forked would inherit the global pool without its threads, and wait for ever.
    pool: ThreadPool,
}

/// One projection onto a stretch of targets, with what all its batches share.
pub struct TiledProjection {
    pub index: usize,
    variable: SynapseVariable,
    scale: FixedPointScale,
    tiles: Vec<Arc<Tile>>,
}

impl WeightReader<'_> {
    pub(crate) fn maker(&self) -> Result<SynapseMaker, WeightsError> {
        let (network, header) = (self.network, self.log.header());
        if !KNOWN_WIRINGS.contains(&header.numerics) {
            return Err(WeightsError::Refused(format!(
                "Ranvier {} drew other synapses from the run's seed than this release does; read its weights with that",
                header.version
            )));
        }
        // Making so many synapses takes far longer than starting a thread.
        const SYNAPSES_FOR_A_THREAD: f64 = 1e6;
        let synapses: f64 =
            self.projections.iter().map(|it| network.expected_synapses(&network.projections[it.0])).sum();
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let pool = ThreadPoolBuilder::new()
            .num_threads(((synapses / SYNAPSES_FOR_A_THREAD) as usize).clamp(1, cores));
        let pool =
            pool.build().map_err(|error| ranvier_engine::BuildError::from(std::io::Error::other(error)))?;
        let incoming = wiring::incoming(network);
        let targets =
            BTreeSet::from_iter(network.projections.iter().filter(|it| it.has_state()).map(|it| it.target));
        let scales = targets
            .into_iter()
            .map(|it| wiring::fixed_point_scale(network, &incoming[it]).map(|scale| (it, scale)));
        Ok(SynapseMaker {
            network: network.clone(),
            seed: header.seed,
            assigned_at: self.assigned_at,
            scales: scales.collect::<Result<_, _>>().map_err(ranvier_engine::BuildError::from)?,
            incoming,
            pool,
        })
    }

    /// Cuts the chosen neurons at which some `projections` end into ranges with at `most` about so many synapses each.
    pub(crate) fn batches(
        &self,
        projections: &[(usize, SynapseVariable)],
        most: f64,
    ) -> Vec<Range<NeuronId>> {
        let all = &self.network.projections;
        let mut rest = self.network.populations[all[projections[0].0].target].neurons.clone();
        let synapses: f64 = projections.iter().map(|it| self.network.expected_synapses(&all[it.0])).sum();
        // A batch draws all of each tile that it lies on, so it ends where tiles do.
        let width = 1 << ((most * rest.len() as f64 / synapses) as u32).clamp(1, MOST_NEURONS).ilog2();
        let origin = rest.start;
        let spans = projections.iter().map(|it| self.network.ends(&all[it.0]).targets.view.span());
        let span = spans.reduce(|a, b| a.start.min(b.start)..a.end.max(b.end)).unwrap_or_default();
        rest = origin + span.start..origin + span.end;
        let next = || {
            let first = self.ends.targets.first_in(&rest)?;
            let end = first.saturating_add(width - (first - origin) % width).min(rest.end);
            rest.start = self.ends.targets.last_in(&(first..end))? + 1;
            Some(first..rest.start)
        };
        std::iter::from_fn(next).collect()
    }
}

/// Groups `batches` that lie close together, and so are to share their tiles.
pub fn stretches(batches: &[Range<NeuronId>]) -> impl Iterator<Item = &[Range<NeuronId>]> {
    let nth = |batch: &Range<NeuronId>| (batch.start - batches[0].start) / TARGETS_A_STRETCH;
    batches.chunk_by(move |a, b| b.start - a.end < MOST_NEURONS && nth(a) == nth(b))
}

impl SynapseMaker {
    pub fn threads(&self) -> usize {
        self.pool.current_num_threads()
    }

    /// Draws the tiles of some `projections` for a `stretch` of batches. Those that cannot have synapses are left out.
    pub fn tile(
        &self,
        projections: &[(usize, SynapseVariable)],
        stretch: &[Range<NeuronId>],
    ) -> Vec<TiledProjection> {
        let (network, all) = (&self.network, stretch[0].start..stretch[stretch.len() - 1].end);
        let tiled = |&(index, variable): &(usize, _)| {
            let projection = &network.projections[index];
            let scale =
                self.incoming[projection.target].contains(&index).then(|| self.scales[&projection.target])?;
            let positions = self.positions(index, &all);
            let tiles = Tiling::of(network, projection).filter(|_| !positions.is_empty()).map(|tiling| {
                wiring::tiles(
                    Instructions::Best.level(),
                    network,
                    self.seed,
                    index,
                    tiling,
                    &positions,
                    &|tasks| tasks.into_par_iter().for_each(|task| task()),
                )
            });
            let tiles = tiles.into_iter().flatten().map(Arc::new).collect();
            Some(TiledProjection { index, variable, scale, tiles })
        };
        self.map(projections, tiled).into_iter().flatten().collect()
    }

    /// Does `work` for each of some `items`, on all its threads.
    pub fn map<T: Sync, U: Send>(&self, items: &[T], work: impl Fn(&T) -> U + Sync + Send) -> Vec<U> {
        self.pool.install(|| items.par_iter().with_max_len(1).map(work).collect())
    }

    /// The synapses of a `projection` onto a `batch`, as the `states` after a `step` have them, or else as they began.
    pub fn synapses(
        &self,
        projection: &TiledProjection,
        batch: &Range<NeuronId>,
        (step, states): (Step, &[NeuronStates]),
    ) -> Result<SavedSynapses, WeightsError> {
        let &TiledProjection { index, variable, scale, ref tiles } = projection;
        let mut listing =
            Listing::new(Instructions::Best.level(), &self.network, self.seed, index, batch.clone(), scale);
        let positions = self.positions(index, batch);
        let is_needed =
            |tile: &&Arc<Tile>| tile.targets.start < positions.end && positions.start < tile.targets.end;
        listing.tiles = tiles.iter().filter(is_needed).cloned().collect();
        Ok(SavedSynapses::new(&listing, variable, step, states, self.assigned_at == Some(step))?)
    }

    /// Those of some `neurons` among the targets of the projection with this `index`.
    fn positions(&self, index: usize, neurons: &Range<NeuronId>) -> Range<u32> {
        let projection = &self.network.projections[index];
        let first = self.network.populations[projection.target].neurons.start;
        self.network.ends(projection).targets.positions(&(neurons.start - first..neurons.end - first))
    }
}
