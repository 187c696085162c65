//! Wiring up blocks: their tiles, which are quick to draw, and their stored rows, which are not.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::iter;
use std::ops::Range;
use std::sync::Arc;

use fearless_simd::Level;
use ranvier_model::{Ends, ModelError, Network, NeuronId, Projection, Seeds};
use ranvier_wiring::{
    self as wiring, ComputedWeights, Executor, FixedPointScale, SpatialScratch, SpatialWiring, TargetRule,
    Tile, TileSynapse,
};

use super::input::{BlockTiles, Rows};
use super::list_rows::{GROUP, ListRows};
use super::listed::ListedSynapses;
use super::near::{FarSources, NearSources};
use super::positions::SourcePositions;
use super::scaling::Scaling;
use super::spec::InputSpec;
use super::stored::{StoredBuilder, StoredRows};
use super::weights::Weights;
use crate::BuildError;

/// The synapses of one projection onto one [segment](crate::sums::SEGMENT) of a block.
pub struct BlockProjection {
    pub(super) segment: Range<NeuronId>,
    pub(super) common: Arc<ProjectionCommon>,
    /// `None` once all synapses are stored.
    pub(super) drawn: Option<Rows>,
    /// Only for a rule that depends on distance.
    pub(super) near: Option<NearSources>,
    /// All synapses, or else the few that were drawn in place of forbidden ones.
    pub(super) stored: Option<Arc<StoredRows>>,
    pub(super) weights: Arc<Weights>,
    pub(super) scaling: Option<Arc<Scaling>>,
    /// Of a list whose weights are read or assigned.
    pub(super) listed: Option<Box<ListedSynapses>>,
    /// Of a list whose synapses can fail: for each line, how many before it join the same pair of neurons.
    repeats: Option<Arc<[u32]>>,
    /// How many of the block's neurons are its targets.
    pub(super) targets: usize,
    /// The block's part in the network's count of synapses.
    pub synapses: u64,
}

/// What all blocks share of one projection.
pub struct ProjectionCommon {
    pub(super) spec: InputSpec,
    pub(super) sources: SourcePositions,
    ends: Ends,
    spatial: Option<Arc<SpatialWiring>>,
    pub(super) weights: Arc<Weights>,
    /// It is handed on to the projection of another network if the blocks' rows are still right for that.
    pub(super) rows: Arc<()>,
    /// The greatest magnitude of a weight for which the sums have room.
    pub(super) heaviest_weight: f64,
}

/// Makes the synapses of an engine's blocks.
pub struct SynapseBuilder {
    level: Level,
    pub(super) seeds: Seeds,
    /// By projection.
    pub(super) commons: BTreeMap<usize, Arc<ProjectionCommon>>,
    /// Those of the network before, whose rows are still right.
    pub(super) inherited: BTreeMap<usize, Arc<ProjectionCommon>>,
    /// The lists whose blocks have [`ListedSynapses`].
    pub(super) open_lists: BTreeSet<usize>,
    /// Projections with equal weights share them, which saves cache, and onto one block also share a delay buffer.
    pub(super) weights: BTreeMap<String, Arc<Weights>>,
    /// By projection and number. They are kept beside stored rows too, so that a block is quick to split.
    pub(super) tiles: BTreeMap<(usize, u32), Arc<Tile>>,
}

/// Consecutive tiles of one projection, which are best drawn together.
pub struct TileRun {
    projection: usize,
    numbers: Range<u32>,
    /// About how many they have.
    pub synapses: f64,
}

impl SynapseBuilder {
    pub fn new(level: Level, seeds: Seeds) -> Self {
        let (commons, inherited, open_lists, weights, tiles) = Default::default();
        Self { level, seeds, commons, inherited, open_lists, weights, tiles }
    }

    /// Makes ready for a projection onto a population whose sums have this `scale`.
    pub fn add_projection(
        &mut self,
        network: &Network,
        spec: &InputSpec,
        scale: FixedPointScale,
    ) -> Result<(), ModelError> {
        let projection = &network.projections[spec.projection];
        if projection.is_set_list() {
            self.open_list(spec);
        }
        if let Entry::Vacant(room) = self.commons.entry(spec.projection) {
            // Floats cannot be keys, but they are printed exactly.
            let key = format!("{:?}", (projection.weight, ComputedWeights::of(projection), scale.quantum()));
            let weights =
                self.weights.entry(key).or_insert_with(|| Arc::new(Weights::new(projection, scale))).clone();
            let (ends, mut spec) = (network.ends(projection), spec.clone());
            spec.has_one_weight &= !self.open_lists.contains(&spec.projection);
            spec.has_lines_in_rows &= !self.open_lists.contains(&spec.projection);
            let earlier = self.inherited.remove(&spec.projection);
            let rows = earlier.as_ref().map_or_else(Arc::default, |earlier| Arc::clone(&earlier.rows));
            let spatial = earlier.and_then(|earlier| earlier.spatial.clone()).or_else(|| {
                let wiring = |_| SpatialWiring::new(self.level, network, self.seeds.seed, spec.projection);
                projection.rule.spatial().map(wiring)
            });
            let sources = match spatial {
                Some(_) => SourcePositions::Same,
                None => SourcePositions::new(&ends.sources, network.populations[spec.source].neurons.len()),
            };
            let heaviest_weight = wiring::heaviest_weight(network, projection)?;
            room.insert(Arc::new(ProjectionCommon {
                spec,
                sources,
                ends,
                spatial,
                weights,
                rows,
                heaviest_weight,
            }));
        }
        Ok(())
    }

    /// Drops the tiles that none of these inputs of blocks needs. Gives those that it lacks, in runs of about
    /// `run_targets` targets. The blocks must be in order.
    pub fn keep_tiles<'a>(
        &mut self,
        inputs: impl Iterator<Item = (&'a InputSpec, &'a Range<NeuronId>)>,
        run_targets: u32,
    ) -> Vec<TileRun> {
        let (known, mut missing) = (std::mem::take(&mut self.tiles), BTreeMap::<usize, Vec<TileRun>>::new());
        for (spec, block) in inputs {
            let targets = spec.targets_in(block);
            let Some(tiling) = spec.tiling().filter(|_| !targets.is_empty()) else {
                continue;
            };
            for number in tiling.covering(&targets) {
                if let Some(tile) = known.get(&(spec.projection, number)) {
                    self.tiles.insert((spec.projection, number), Arc::clone(tile));
                    continue;
                }
                let (projection, synapses) = (spec.projection, tiling.mean_synapses(number));
                let runs = missing.entry(projection).or_default();
                let has_room = |run: &TileRun| {
                    tiling.draws_tiles_together() || run.numbers.len() as u32 * tiling.width < run_targets
                };
                match runs.last_mut() {
                    Some(run) if run.numbers.contains(&number) => {}
                    Some(run) if run.numbers.end == number && has_room(run) => {
                        (run.numbers.end, run.synapses) = (number + 1, run.synapses + synapses)
                    }
                    _ => runs.push(TileRun { projection, numbers: number..number + 1, synapses }),
                }
            }
        }
        missing.into_values().flatten().collect()
    }

    pub fn draw_tiles(
        &self,
        network: &Network,
        TileRun { projection, numbers, .. }: &TileRun,
        executor: Executor,
    ) -> Vec<Tile> {
        let tiling = self.commons[projection].spec.tiling().cloned().expect("only a rule has tiles");
        let targets = tiling.targets_before(numbers.start)..tiling.targets_before(numbers.end);
        wiring::tiles(self.level, network, self.seeds.seed, *projection, tiling, &targets, executor)
    }

    /// Those that it has of an input of a `block`.
    pub fn tiles_of(&self, spec: &InputSpec, block: &Range<NeuronId>) -> Vec<Arc<Tile>> {
        let targets = spec.targets_in(block);
        let numbers = spec.tiling().filter(|_| !targets.is_empty()).map_or(0..0, |it| it.covering(&targets));
        Option::from_iter(numbers.map(|it| self.tiles.get(&(spec.projection, it)).cloned()))
            .unwrap_or_default()
    }

    pub fn add_tiles(&mut self, run: TileRun, tiles: Vec<Tile>) {
        self.tiles
            .extend(run.numbers.zip(tiles).map(|(number, tile)| ((run.projection, number), Arc::new(tile))));
    }

    /// A projection's synapses onto a `block` of one segment, with as few of them stored as can be. Their tiles must be there.
    pub fn wire(
        &self,
        network: &Network,
        spec: &InputSpec,
        block: &Range<NeuronId>,
        scale: FixedPointScale,
        will_be_stored: bool,
    ) -> Result<BlockProjection, BuildError> {
        let (common, targets) = (&self.commons[&spec.projection], spec.targets_in(block));
        let projection = &network.projections[spec.projection];
        let mut wired = BlockProjection {
            segment: block.clone(),
            common: Arc::clone(common),
            drawn: None,
            near: None,
            stored: None,
            weights: Arc::clone(&common.weights),
            scaling: None,
            listed: None,
            repeats: None,
            targets: targets.len(),
            synapses: 0,
        };
        // Each block saves a column for a list that is set, even if it has none of the list's targets.
        if targets.is_empty() && !self.open_lists.contains(&spec.projection) || spec.is_ordered {
            return Ok(wired);
        }
        let first = network.populations[projection.target].neurons.start;
        if let Some(tiling) = spec.tiling() {
            let tiles =
                tiling.covering(&targets).map(|number| Arc::clone(&self.tiles[&(spec.projection, number)]));
            let block = BlockTiles::new(
                tiles.collect(),
                &common.ends.targets,
                &(block.start - first..block.end - first),
            );
            wired.stored = self.store_replacements(common, &block);
            wired.synapses = count_synapses(&common.ends, &block);
            wired.drawn = Some(Rows::Procedural(block));
        } else if let Some(spatial) = &common.spatial {
            let patch = Arc::new(spatial.patch(block.start - first..block.end - first));
            let is_counted_later = will_be_stored && patch.is_counted_by_drawing();
            wired.synapses = if is_counted_later { 0 } else { patch.count(&mut SpatialScratch::default()) };
            wired.drawn = Some(Rows::Spatial(Arc::clone(&patch)));
            let first_neuron = network.populations[spec.source].neurons.start;
            wired.near = Some(NearSources { patch, stored: None, first_neuron, far: FarSources::default() });
        } else if projection.rule.list().is_some() {
            self.read_list(network, projection, block, scale, &mut wired)?;
        }
        self.scale(network, block, &mut wired);
        Ok(wired)
    }

    /// Gives a `block` of a projection whose weights differ from spike to spike what it needs for that.
    pub(super) fn scale(&self, network: &Network, block: &Range<NeuronId>, wired: &mut BlockProjection) {
        let BlockProjection { common, weights, repeats, targets, .. } = &*wired;
        wired.scaling = (common.spec.is_scaled && *targets > 0 && !common.spec.is_ordered).then(|| {
            let (projection, weights) = (&network.projections[common.spec.projection], Arc::clone(weights));
            let repeats = (repeats.clone(), common.spec.bands(false).shares.len() > 1);
            Arc::new(Scaling::new(network, self.seeds, projection, block.start, weights, repeats))
        });
    }

    /// Puts all of its synapses in memory.
    pub fn store(&self, wired: &mut BlockProjection) {
        let rows = match (wired.drawn.take(), &mut wired.near) {
            (Some(Rows::Procedural(block)), _) => self.store_tiles(&wired.common, &block, wired.targets),
            (Some(_), Some(near)) => self.store_patch(&wired.common.spec, near, wired.targets),
            _ => return,
        };
        if wired.near.as_ref().is_some_and(|near| near.patch.is_counted_by_drawing()) {
            wired.synapses = rows.synapses;
        }
        wired.stored = Some(Arc::new(rows));
    }

    fn store_patch(&self, spec: &InputSpec, near: &mut NearSources, targets: usize) -> StoredRows {
        let mut rows = 0;
        let numbered = |sources: Range<u32>| {
            rows += sources.len() as u32;
            (sources.clone(), rows - sources.len() as u32)
        };
        let ranges: Arc<[_]> = near.patch.sources().into_iter().map(numbered).collect();
        let mut builder =
            StoredBuilder::new(self.level, spec, rows, spec.sources_near(targets), spec.synapses(targets));
        let mut scratch = SpatialScratch::default();
        for (sources, first) in &*ranges {
            builder.begin(*first..first + sources.len() as u32);
            near.patch.generate(sources.clone().map(|source| (source, 0)), &mut scratch, &mut |batch| {
                let len = batch.len;
                batch.sources[..len].iter_mut().for_each(|source| *source = *source - sources.start + first);
                builder.add(&batch.sources[..len], &batch.steps[..len], &batch.entries[..len]);
            });
        }
        near.stored = Some(ranges);
        builder.finish()
    }

    fn store_tiles(
        &self,
        ProjectionCommon { spec, ends, .. }: &ProjectionCommon,
        block: &BlockTiles,
        targets: usize,
    ) -> StoredRows {
        let mut builder = StoredBuilder::new(
            self.level,
            spec,
            ends.sources.own().end,
            spec.sources.into(),
            spec.synapses(targets),
        );
        let mut scratch = wiring::TileScratch::default();
        for sources in block.tiles[0].tiling().source_chunks(ends.sources.own(), targets) {
            builder.begin(sources.clone());
            for tile in &*block.tiles {
                tile.generate_all(sources.clone(), &block.targets, &mut scratch, &mut |batch| {
                    let len = batch.len;
                    block.places.translate(&mut batch.entries[..len]);
                    builder.add(&batch.sources[..len], &batch.steps[..len], &batch.entries[..len]);
                });
                builder.add_each(replacements(tile, sources.clone(), block));
            }
        }
        builder.finish()
    }

    fn read_list(
        &self,
        network: &Network,
        projection: &Projection,
        block: &Range<NeuronId>,
        scale: FixedPointScale,
        wired: &mut BlockProjection,
    ) -> Result<(), BuildError> {
        let ProjectionCommon { spec, ends, .. } = &*wired.common;
        let mut listed = ListRows::read((network, self.seeds.seed), spec.projection, block, scale)?;
        let is_open = self.open_lists.contains(&spec.projection);
        if is_open || projection.p_transmit().is_some() {
            listed.put_in_order();
        }
        wired.repeats = projection.p_transmit().map(|_| listed.repeats().collect());
        let firsts = [projection.source, projection.target].map(|at| network.populations[at].neurons.start);
        wired.listed = is_open.then(|| Box::new(ListedSynapses::new(&listed, block, firsts)));
        listed.group();
        let mut lines = Vec::new();
        if !spec.has_one_weight {
            lines.reserve_exact(listed.len());
            listed.iter().for_each(|it| lines.push(Weights::line(it.place.into(), scale.count(it.weight))));
        }
        if spec.has_lines_in_rows {
            wired.weights = Arc::new(Weights::Explicit);
        } else if !spec.has_one_weight {
            wired.weights =
                Arc::new(Weights::Listed(std::mem::take(&mut lines).into_iter().map(Into::into).collect()));
        }
        wired.synapses = listed.len() as u64;
        let mut numbers = 0..;
        let groups = listed.groups().map(|group| {
            Vec::from_iter(group.iter().zip(&mut numbers).map(|(row, number)| {
                let entry = if spec.has_one_weight { row.place.into() } else { number };
                TileSynapse {
                    source: ends.sources.position(row.source),
                    number,
                    delay: row.delay_steps.into(),
                    entry,
                }
            }))
        });
        wired.stored = self.store_any(&wired.common, listed.len(), lines, groups);
        Ok(())
    }

    /// They may be a third of all synapses, so only those of a few sources are copied at a time.
    fn store_replacements(&self, common: &ProjectionCommon, block: &BlockTiles) -> Option<Arc<StoredRows>> {
        let by_tile = || block.tiles.iter().map(|tile| replacements(tile, common.ends.sources.own(), block));
        let mut unread = Vec::from_iter(by_tile().map(Iterator::peekable));
        let groups = iter::from_fn(|| {
            let next = unread.iter_mut().filter_map(|tile| tile.peek().map(|it| it.source / GROUP)).min()?;
            let mut near = Vec::new();
            for tile in &mut unread {
                near.extend(iter::from_fn(|| tile.next_if(|synapse| synapse.source / GROUP == next)));
            }
            Some(near)
        });
        self.store_any(common, by_tile().flatten().count(), Vec::new(), groups)
    }

    /// Stores so many synapses that follow no rule, if there are any. They come in ascending `groups` of a few sources.
    fn store_any(
        &self,
        common: &ProjectionCommon,
        count: usize,
        lines: Vec<i64>,
        groups: impl Iterator<Item = Vec<TileSynapse>>,
    ) -> Option<Arc<StoredRows>> {
        if count == 0 {
            return None;
        }
        let mut builder = StoredBuilder::new(
            self.level,
            &common.spec,
            common.ends.sources.own().end,
            common.spec.sources.into(),
            count as f64,
        );
        builder.lines = lines;
        for near in groups {
            let sources = near.iter().map(|it| it.source);
            builder.begin(sources.clone().min()?..sources.max()? + 1);
            builder.add_each(near.into_iter());
        }
        Some(Arc::new(builder.finish()))
    }
}

impl BlockProjection {
    /// Its index in the network.
    pub fn projection(&self) -> usize {
        self.common.spec.projection
    }

    pub fn is_drawn(&self) -> bool {
        self.drawn.is_some()
    }

    pub fn expected_synapses(&self) -> f64 {
        self.common.spec.synapses(self.targets)
    }

    pub fn stored_synapses(&self) -> u64 {
        self.stored.as_ref().map_or(0, |rows| rows.synapses)
    }
}

/// A block's part in the network's count of synapses. A tile may lie on several blocks, and serve several
/// populations of sources. All of it is counted where its first target is, for the first of those populations.
fn count_synapses(ends: &Ends, block: &BlockTiles) -> u64 {
    // That pair of populations may have no synapses under `one_to_one`, and is then never built.
    if block.tiles[0].tiling().rule.targets == TargetRule::Diagonal {
        return ends.one_to_one_synapses(&block.targets).into();
    }
    let is_counted =
        |tile: &&Arc<Tile>| ends.sources.before == 0 && block.targets.contains(&tile.targets.start);
    block.tiles.iter().filter(is_counted).map(|tile| tile.synapses).sum()
}

/// A tile's replacements of `sources` onto a `block`, with their targets as places in it.
fn replacements(tile: &Tile, sources: Range<u32>, block: &BlockTiles) -> impl Iterator<Item = TileSynapse> {
    tile.replacements_of(sources, &block.targets).map(|mut synapse| {
        block.places.translate(std::slice::from_mut(&mut synapse.entry));
        synapse
    })
}
