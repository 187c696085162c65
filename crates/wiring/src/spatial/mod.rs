//! Rules that depend on distance, drawn by *thinning*.
//!
//! The targets are cut into compact *cells*, and a *row* is one source's synapses in one cell. The distance between
//! the source and the cell's box bounds the probability of all its pairs. The row draws *candidates* as if they all had
//! that bound, each with a random *height* below it, and keeps those whose height is below their true probability.
//!
//! ```text
//! height ^
//!  bound +--x-----------x------       o  synapses
//!        |------.     x               x  candidates that are rejected
//!        |  o    `--.      x
//!        |     o     `-------- probability
//!        +-----------------------> the targets of a cell
//! ```
//!
//! A fixed degree is the same picture with no ceiling: candidates come in the order of their heights. A candidate
//! *arrives* at its height over its probability, and a neuron keeps the first so many to arrive. That chooses partners
//! in proportion to their probabilities. Once the moment of the last, the neuron's *threshold*, is known, each row can
//! be drawn by itself again.
//!
//! Sources and targets are known here by their indices in their populations.

mod arrivals;
mod cells;
mod definition;
mod rows;
mod sampler;
mod thinning;
mod thresholds;
mod values;

use std::ops::Range;
use std::sync::Arc;

use fearless_simd::Level;
use fixedbitset::FixedBitSet;
use ranvier_model::{Degree, Network, Step};
use ranvier_simd::{self as simd, LANES, dispatch};

use self::arrivals::Arrivals;
use self::cells::Cells;
use self::sampler::Sampler;
use self::thinning::{Candidates, Thresholds};
use self::thresholds::SourceThresholds;
use self::values::{SynapseValues, ValuesScratch};
use crate::batch::{BATCH, Detail, SynapseBatch};
use crate::constants::LARGEST_CELL;

/// A patch knows for each of about this many equal parts of the sources whether any of them can reach it.
const SOURCE_PARTS: u32 = 512;
/// For a list of all sources that can reach a patch, it looks at cells of this many.
const LISTED_SOURCES: u32 = 256;

/// One projection between two populations. All patches of it should share one, since it keeps what they all need.
pub struct SpatialWiring {
    sampler: Sampler,
    /// Those of the pairs of populations that share a fixed degree with this one, itself included.
    sharing: Vec<Sampler>,
    /// Whether this is the first of them.
    is_first: bool,
    source_thresholds: SourceThresholds,
    values: SynapseValues,
}

/// The synapses of a spatial projection onto consecutive targets, of which there are at most
/// [`MOST_NEURONS`](crate::MOST_NEURONS).
pub struct Patch {
    wiring: Arc<SpatialWiring>,
    cells: Cells,
    /// For a fixed in-degree, that of each target.
    thresholds: Vec<u64>,
    /// A bit for each `1 << part_bits` sources, which is clear if none of them can reach the patch.
    reached_by: FixedBitSet,
    part_bits: u32,
}

/// A thread's working space.
#[derive(Default)]
pub struct SpatialScratch {
    sources: Vec<u32>,
    steps: Vec<Step>,
    thresholds: Vec<u64>,
    sampler: thinning::Scratch,
    values: ValuesScratch,
    batch: SynapseBatch,
}

impl SpatialWiring {
    /// For the spatial projection with this `index`, which must have passed `Network::check_partners`.
    pub fn new(level: Level, network: &Network, seed: u64, index: usize) -> Arc<Self> {
        let projection = &network.projections[index];
        let sharing = || network.sharing_degree(projection).map(|(it, _)| it);
        let sampler = Sampler::new(level, network, seed, projection);
        Arc::new(Self {
            sharing: sharing().map(|it| Sampler::new(level, network, seed, it)).collect(),
            is_first: sharing().next().is_some_and(|first| std::ptr::eq(first, projection)),
            source_thresholds: SourceThresholds::new(&sampler),
            values: SynapseValues::new(network, seed, projection, &sampler),
            sampler,
        })
    }

    /// False only if some `sources` have no synapse on any of some `targets`.
    pub(crate) fn may_reach(&self, sources: &Range<u32>, targets: &Range<u32>) -> bool {
        let cells = Cells::covering(&self.sampler, targets.clone(), &[]);
        let in_reach = cells.sources_in_reach(&self.sampler, LISTED_SOURCES);
        in_reach.iter().any(|it| it.start < sources.end && sources.start < it.end)
    }

    /// Its synapses onto some `targets`.
    pub fn patch(self: &Arc<Self>, targets: Range<u32>) -> Patch {
        let sampler = &self.sampler;
        let thresholds = match sampler.rule.degree {
            Degree::In(degree) => thresholds::of_targets(sampler, &self.sharing, degree, &targets),
            Degree::Free | Degree::Out(_) => Vec::new(),
        };
        let cells = Cells::covering(sampler, targets, &thresholds);
        let size = sampler.source_view.span().end;
        let part_bits = size.div_ceil(SOURCE_PARTS).next_power_of_two().ilog2();
        let mut reached_by = FixedBitSet::with_capacity((size >> part_bits) as usize + 1);
        for sources in cells.sources_in_reach(sampler, 1 << part_bits) {
            let [first, last] =
                [sources.start, sources.end.min(size) - 1].map(|it| (it >> part_bits) as usize);
            reached_by.insert_range(first..last + 1);
        }
        Patch { wiring: Arc::clone(self), cells, thresholds, reached_by, part_bits }
    }
}

impl Patch {
    /// Whether a spike of this source may have any effect here. It takes about a nanosecond.
    #[inline]
    pub fn may_be_reached_by(&self, source: u32) -> bool {
        self.reached_by.contains((source >> self.part_bits) as usize)
    }

    /// Ascending ranges that hold all sources that have synapses here. Each is short enough to stay in cache.
    pub fn sources(&self) -> Vec<Range<u32>> {
        chunks(self.cells.sources_in_reach(&self.wiring.sampler, LISTED_SOURCES)).collect()
    }

    /// Makes the synapses of some `spikes`, each of which is a source and the step from which its delays count.
    /// Hands them to `consume` a batch at a time, with their targets counted from the first of the patch.
    pub fn generate(
        &self,
        spikes: impl Iterator<Item = (u32, Step)>,
        scratch: &mut SpatialScratch,
        consume: &mut dyn FnMut(&mut SynapseBatch),
    ) {
        let SpatialWiring { sampler, values, .. } = &*self.wiring;
        self.take_spikes(spikes, scratch);
        let SpatialScratch { sources, steps, thresholds, sampler: own, values: values_scratch, batch } =
            scratch;
        sampler.sample(&self.cells, sources, self.thresholds(thresholds), own, &mut |candidates| {
            values.draw(candidates, values_scratch, batch);
            dispatch!(sampler.level, simd => {
                batch.sources = candidates.columns.slots;
                for at in (0..batch.len).step_by(LANES) {
                    let places = simd::load(simd, &candidates.columns.targets[..], at) - self.cells.targets.start;
                    simd::store(simd::load(simd, &batch.entries[..], at) | places, &mut batch.entries[..], at);
                }
                batch.retain(simd, Detail::Synapses, true, #[inline(always)] |_, at| candidates.are_kept(simd, at));
            });
            for (slot, step) in batch.sources[..batch.len].iter_mut().zip(&mut batch.steps[..]) {
                (*slot, *step) = (sources[*slot as usize], *step + steps[*slot as usize]);
            }
            if batch.len > 0 {
                consume(batch);
            }
        });
    }

    /// The memory that one with so many `targets` takes, about.
    pub fn bytes(degree: Degree, targets: usize) -> f64 {
        let thresholds = if let Degree::In(_) = degree { size_of::<u64>() } else { 0 };
        ((2 + thresholds) * targets) as f64
    }

    /// What finding its thresholds takes for a while.
    pub fn building_bytes(degree: Degree, targets: usize) -> f64 {
        (match degree {
            Degree::In(degree) => Arrivals::bytes(degree) * targets.min(LARGEST_CELL as usize),
            Degree::Out(degree) => Arrivals::bytes(degree) * thresholds::SOURCES_AT_ONCE as usize,
            Degree::Free => 0,
        }) as f64
    }

    /// Whether it has no fixed degree, so that [`Self::count`] has to draw all of its synapses.
    pub fn is_counted_by_drawing(&self) -> bool {
        matches!(self.wiring.sampler.rule.degree, Degree::Free)
    }

    /// Its part in the network's count of synapses.
    pub fn count(&self, scratch: &mut SpatialScratch) -> u64 {
        let SpatialWiring { sampler, is_first, .. } = &*self.wiring;
        let targets = sampler.target_view.positions(&self.cells.targets);
        match sampler.rule.degree {
            Degree::In(_) | Degree::Out(_) if !is_first => 0,
            Degree::In(degree) => u64::from(degree) * targets.len() as u64,
            // All of them are counted where the first target is.
            Degree::Out(degree) => {
                u64::from(degree) * u64::from(sampler.source_view.size()) * u64::from(targets.contains(&0))
            }
            Degree::Free => {
                let mut count = 0;
                for sources in self.sources() {
                    self.take_spikes(sources.map(|source| (source, 0)), scratch);
                    let mut add = |candidates: &mut Candidates| count += u64::from(candidates.count_kept());
                    sampler.sample(
                        &self.cells,
                        &scratch.sources,
                        Thresholds::None,
                        &mut scratch.sampler,
                        &mut add,
                    );
                }
                count
            }
        }
    }

    /// Keeps those of some spikes that can reach the patch, with their sources' thresholds if they have any.
    fn take_spikes(&self, spikes: impl Iterator<Item = (u32, Step)>, scratch: &mut SpatialScratch) {
        let SpatialWiring { sampler, sharing, source_thresholds, .. } = &*self.wiring;
        let SpatialScratch { sources, steps, thresholds, .. } = scratch;
        sources.clear();
        steps.clear();
        thresholds.clear();
        for (source, step) in
            spikes.filter(|&(source, _)| self.may_be_reached_by(source) && sampler.has_source(source))
        {
            if let Degree::Out(degree) = sampler.rule.degree {
                if !self.cells.may_be_reached_from(sampler, source) {
                    continue;
                }
                thresholds.push(source_thresholds.of(sharing, degree, source));
            }
            sources.push(source);
            steps.push(step);
        }
    }

    fn thresholds<'a>(&'a self, of_sources: &'a [u64]) -> Thresholds<'a> {
        match self.wiring.sampler.rule.degree {
            Degree::Free => Thresholds::None,
            Degree::In(_) => Thresholds::OfTargets(&self.thresholds),
            Degree::Out(_) => Thresholds::OfSources(of_sources),
        }
    }
}

/// Cuts ranges of sources into pieces whose positions stay in cache.
fn chunks(ranges: Vec<Range<u32>>) -> impl Iterator<Item = Range<u32>> {
    const MOST: u32 = 4 * BATCH as u32;
    ranges.into_iter().flat_map(|range| {
        range
            .clone()
            .step_by(MOST as usize)
            .map(move |first| first..range.end.min(first.saturating_add(MOST)))
    })
}
