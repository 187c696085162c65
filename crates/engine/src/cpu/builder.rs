//! Making the blocks match the layout: at first, and whenever it changes.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::{Arc, Mutex};

use fearless_simd::Level;
use ranvier_model::{ModelError, Network, NeuronId, NeuronStates, Projection, Seeds, Step};
use ranvier_wiring::{self as wiring, FixedPointScale, Listing};

use super::basis::Basis;
use super::block::{Block, BlockState};
use super::scheduler::Shared;
use super::sources::SourcePopulations;
use crate::BuildError;
use crate::coupling::ValueHistories;
use crate::delivery::{BlockProjection, InputSpec, InputsContext, ListStates, SynapseBuilder, TileRun};
use crate::layout::{BlockLayout, EngineLayout};
use crate::lock::lock;
use crate::neurons::Neurons;
use crate::ordered::{self, OrderedInput, SourceTraces};
use crate::short_term::SourceFactors;
use crate::thread_pool::ThreadPool;

pub struct Builder {
    pub level: Level,
    pub seeds: Seeds,
    pub synapses: SynapseBuilder,
    pub traces: Arc<SourceTraces>,
    pub values: ValueHistories,
    pub pool: ThreadPool,
    /// By population.
    pub scales: BTreeMap<usize, FixedPointScale>,
    /// The projections whose ordered inputs were made for another network, and are not right for this one.
    outdated: BTreeSet<usize>,
}

/// What the blocks that are there are still good for.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
pub enum Keep {
    /// The neurons go on from another step.
    Synapses,
    /// They go on from their own, in another network or trial.
    SavedState,
    /// They go on as they are, with new histories.
    State,
    EventsInFlight,
}

/// Ordered inputs that only need a state, by the first neuron of their block and by their projections.
type SpareInputs = Mutex<BTreeMap<(NeuronId, Vec<usize>), Box<dyn OrderedInput>>>;

impl Builder {
    pub fn new(level: Level, seeds: Seeds) -> Self {
        let (traces, values, pool, scales, outdated) = Default::default();
        Self {
            level,
            seeds,
            synapses: SynapseBuilder::new(level, seeds),
            traces,
            values,
            pool,
            scales,
            outdated,
        }
    }

    /// Whether the blocks of an `old` network are of any use for a `new` one.
    pub fn suits(&self, [old, new]: [&Network; 2], seeds: Seeds) -> bool {
        let form = |it: &Projection| (it.source, it.target, it.has_state(), std::mem::discriminant(&it.rule));
        let [were, are] = [old, new].map(|it| it.populations.iter().map(|it| (&it.neurons, &it.positions)));
        (old.dt_ms, self.seeds.seed, wiring::incoming(old)) == (new.dt_ms, seeds.seed, wiring::incoming(new))
            && were.eq(are)
            && old.projections.iter().map(form).eq(new.projections.iter().map(form))
    }

    /// Goes over from an `old` network to a `new` one that it [suits](Self::suits).
    pub fn change_network(&mut self, [old, new]: [&Network; 2], seeds: Seeds) {
        let incoming = wiring::incoming(new);
        let scale_of = |population: usize| wiring::fixed_point_scale(new, &incoming[population]);
        self.scales.retain(|&population, scale| {
            scale_of(population).is_ok_and(|new| new.quantum() == scale.quantum())
        });
        self.synapses.change_network([old, new], seeds, |population| self.scales.contains_key(&population));
        self.outdated = BTreeSet::from_iter((0..new.projections.len()).filter(|&index| {
            let projection = &new.projections[index];
            projection.has_state()
                && (!self.scales.contains_key(&projection.target)
                    || Basis::of(old, index) != Basis::of(new, index))
        }));
        self.seeds = seeds;
    }

    /// Gives `shared` the blocks of `layout`, at `step`. Neurons without a state there wait to be loaded.
    pub fn build(
        &mut self,
        network: &Network,
        shared: &mut Shared,
        layout: &EngineLayout,
        sources: &SourcePopulations,
        step: Step,
        keep: Keep,
    ) -> Result<(), BuildError> {
        let stays = |block: &Block| {
            let at = layout.blocks.binary_search_by_key(&block.ids.start, |planned| planned.neurons.start);
            at.is_ok_and(|at| layout.blocks[at].neurons == block.ids)
        };
        let has_heir = |block: &Block| {
            let next = layout.blocks.partition_point(|planned| planned.neurons.end <= block.ids.start);
            layout.blocks.get(next).is_some_and(|planned| planned.neurons.start < block.ids.end)
        };
        // A block that goes is dropped as soon as its state is copied, and one whose neurons all leave needs no copy.
        let take_apart = |block: Block| {
            let is_cut = keep >= Keep::State && !stays(&block);
            let is_saved = step > 0 && has_heir(&block) && (keep == Keep::SavedState || is_cut);
            let state = is_saved.then(|| block.state().save(&block.ids, self.pool.threads(1))).flatten();
            (state, Some(block).filter(stays))
        };
        let going = shared.blocks.iter().filter(|block| keep == Keep::SavedState || !stays(block)).count();
        let (states, staying): (Vec<_>, Vec<_>) = self
            .pool
            .map(layout.config.threads.min(going), std::mem::take(&mut shared.blocks), take_apart)
            .into_iter()
            .unzip();
        let states = Vec::from_iter(states.into_iter().flatten());
        let (mut kept, mut spare) = (BTreeMap::new(), BTreeMap::new());
        let outdated = std::mem::take(&mut self.outdated);
        for block in staying.into_iter().flatten() {
            if keep < Keep::State {
                // Only a state can give them other weights than they have learnt. The rest make room for their successors.
                let inputs = std::mem::take(&mut block.state().ordered).into_iter();
                let inputs = inputs
                    .filter(|input| step > 0 && !input.projections().iter().any(|it| outdated.contains(it)));
                spare.extend(inputs.map(|input| ((block.ids.start, input.projections()), input)));
            }
            kept.insert(block.ids.start, block);
        }
        let is_new = |block: &&BlockLayout| !kept.contains_key(&block.neurons.start);
        let new: Vec<_> = layout.blocks.iter().filter(is_new).collect();
        self.add_projections(network, layout)?;
        let has_other_synapses = keep < Keep::EventsInFlight || !new.is_empty();
        let with_new_neurons = if keep < Keep::State { layout.blocks.iter().collect() } else { new };
        if has_other_synapses {
            // Synapses with a state need their tiles only once, and the blocks that are built together share those.
            let is_spare = |block: NeuronId, index| {
                spare.range((block, Vec::new())..(block + 1, Vec::new())).any(|it| it.0.1.contains(&index))
            };
            let ordered = inputs_of(layout, with_new_neurons.iter().copied()).filter(|(spec, block)| {
                spec.is_ordered
                    && !network.projections[spec.projection].is_modulator()
                    && !is_spare(block.start, spec.projection)
            });
            self.draw_tiles(network, layout, static_inputs(layout).chain(ordered));
        }
        let mut neurons =
            self.build_neurons(network, layout, &with_new_neurons, step, &states, &spare.into())?;
        if has_other_synapses {
            self.synapses.keep_tiles(static_inputs(layout), 0);
        }

        let tasks = layout.blocks.iter().map(|planned| {
            (planned, kept.remove(&planned.neurons.start), neurons.remove(&planned.neurons.start))
        });
        let tasks: Vec<_> = tasks.collect();
        let threads = layout.config.threads.min(with_new_neurons.len());
        let blocks = self.pool.map(threads, tasks, |(planned, block, neurons)| {
            let is_stale = block.is_none() || keep < Keep::EventsInFlight;
            let projections = match (block, neurons.is_some()) {
                (Some(block), false) => return Ok((block, is_stale)),
                (Some(block), true) => block.projections,
                (None, _) => self.wire(network, layout, planned)?,
            };
            let neurons = neurons.expect("a new block has neurons");
            Ok((
                Block::new(planned.population, neurons, projections, self.scales[&planned.population]),
                is_stale,
            ))
        });
        let mut is_stale: Vec<bool>;
        (shared.blocks, is_stale) = blocks.into_iter().collect::<Result<_, BuildError>>()?;

        if has_other_synapses {
            self.trace_sources(network, layout.config.threads, &mut shared.blocks, step, keep);
            self.connect_values(network, &mut shared.blocks, step, keep);
        }
        self.renew(network, layout.config.threads, &mut shared.blocks, &mut is_stale, step)?;
        self.store(layout, &mut shared.blocks, &mut is_stale);
        let context = InputsContext {
            level: self.level,
            network,
            step,
            history_of: &sources.history_of,
            far: &sources.far,
            spikes_each: &layout.spikes_each,
        };
        // One thread's share is made by one thread, so that what different threads write lies in different cache lines.
        let mut shares = BTreeMap::<usize, Vec<&mut Block>>::new();
        for ((block, planned), _) in
            shared.blocks.iter_mut().zip(&layout.blocks).zip(is_stale).filter(|it| it.1)
        {
            shares.entry(planned.thread).or_default().push(block);
        }
        let restart = |share: Vec<&mut Block>| share.into_iter().for_each(|block| block.restart(&context));
        self.pool.map(layout.config.threads, shares.into_values().collect(), restart);
        sources.connect(&mut shared.histories, &mut shared.blocks, step);
        Ok(())
    }

    /// Gives the `blocks` the traces of just the sources that their plastic synapses have.
    fn trace_sources(
        &mut self,
        network: &Network,
        threads: usize,
        blocks: &mut [Block],
        step: Step,
        keep: Keep,
    ) {
        let earlier = std::mem::take(&mut self.traces);
        let earlier = if keep > Keep::Synapses && step > 0 { earlier } else { Arc::default() };
        let states = Vec::from_iter(blocks.iter().map(Block::state));
        let inputs = states.iter().flat_map(|state| &state.ordered);
        let synapses = Vec::from_iter(inputs.flat_map(|input| input.traced_synapses(&(0..NeuronId::MAX))));
        let (traces, lots) =
            (SourceTraces::new(network), synapses.chunks(synapses.len() / (4 * threads) + 1));
        let found = self.pool.map(threads, lots.collect(), |lot| traces.sources_of(network, lot));
        self.traces = traces.with_sources(self.level, network, found, step, &earlier).into();
        drop(states);
        for block in blocks {
            block.traces = Arc::clone(&self.traces);
            block.state().ordered.iter_mut().for_each(|input| input.read_sources_from(&self.traces));
        }
    }

    fn add_projections(&mut self, network: &Network, layout: &EngineLayout) -> Result<(), ModelError> {
        for (&population, target) in &layout.targets {
            let incoming = || target.inputs.iter().map(|spec| spec.projection).collect::<Vec<_>>();
            let scale = match self.scales.entry(population) {
                Entry::Occupied(known) => *known.get(),
                Entry::Vacant(room) => *room.insert(wiring::fixed_point_scale(network, &incoming())?),
            };
            target.inputs.iter().try_for_each(|spec| self.synapses.add_projection(network, spec, scale))?;
        }
        Ok(())
    }

    fn draw_tiles<'a>(
        &mut self,
        network: &Network,
        layout: &EngineLayout,
        inputs: impl Iterator<Item = BlockInput<'a>>,
    ) {
        let neurons: usize = layout.blocks.iter().map(|block| block.neurons.len()).sum();
        let missing = self.synapses.keep_tiles(inputs, neurons.div_ceil(layout.config.threads) as u32);
        // A run that is much of the work gets as much of the threads.
        let all_synapses: f64 = missing.iter().map(|run| run.synapses).sum();
        let draw = |run: &TileRun| {
            let threads = (layout.config.threads as f64 * run.synapses / all_synapses).round() as usize;
            self.synapses
                .draw_tiles(network, run, &|tasks| drop(self.pool.map(threads, tasks, |task| task())))
        };
        let drawn = self.pool.map(layout.config.threads, missing.iter().collect(), draw);
        missing.into_iter().zip(drawn).for_each(|(run, tiles)| self.synapses.add_tiles(run, tiles));
    }

    /// The neurons of these `blocks` by their first, with whatever `states` has of them.
    fn build_neurons(
        &self,
        network: &Network,
        layout: &EngineLayout,
        blocks: &[&BlockLayout],
        step: Step,
        states: &[NeuronStates],
        spare: &SpareInputs,
    ) -> Result<BTreeMap<NeuronId, BlockState>, BuildError> {
        // The blocks of one population that are built together share their schedules of input.
        let together = blocks.len().div_ceil(layout.config.threads).max(1);
        let groups =
            blocks.chunk_by(|a, b| a.population == b.population).flat_map(|blocks| blocks.chunks(together));
        let built = self.pool.map(layout.config.threads, groups.collect(), |blocks| {
            let ids: Vec<Range<NeuronId>> = blocks.iter().map(|block| block.neurons.clone()).collect();
            Vec::from_iter(blocks.iter().zip(Neurons::build(
                self.level,
                network,
                self.seeds,
                blocks[0].population,
                &ids,
            )))
        });
        // Synapses with a state are most of the work, so the threads share that out block by block.
        let built = self.pool.map(
            layout.config.threads,
            built.into_iter().flatten().collect(),
            |(planned, neurons)| {
                let inputs = self.ordered_inputs(network, layout.inputs(planned), neurons.ids(), spare)?;
                let factors = SourceFactors::new(network, planned.population, neurons.ids());
                let lists = layout.inputs(planned).iter().filter(|spec| spec.is_list() && !spec.is_ordered);
                let lists = ListStates::new(lists.map(|spec| spec.projection), neurons.ids().clone());
                let mut block = BlockState::new(neurons, inputs, lists, factors);
                if step > 0 {
                    block.neurons.await_state();
                    holding(states, block.neurons.ids())
                        .iter()
                        .try_for_each(|states| block.load(states, Vec::new(), self.pool.threads(1)))?;
                }
                Ok((block.neurons.ids().start, block))
            },
        );
        built.into_iter().collect()
    }

    /// Those of the `inputs` of a population whose synapses have a state of their own, onto one `block` of it.
    fn ordered_inputs(
        &self,
        network: &Network,
        inputs: &[InputSpec],
        block: &Range<NeuronId>,
        spare: &SpareInputs,
    ) -> Result<Vec<Box<dyn OrderedInput>>, ModelError> {
        let input = |indices: Vec<usize>| {
            let known = lock(spare).remove(&(block.start, indices.clone()));
            let Some(mut known) = known else {
                let scale = self.scales[&network.projections[indices[0]].target];
                let listing = |index| {
                    let mut listing =
                        Listing::new(self.level, network, self.seeds.seed, index, block.clone(), scale);
                    let spec =
                        inputs.iter().find(|spec| spec.projection == index).expect("the groups are of these");
                    listing.tiles = self.synapses.tiles_of(spec, block);
                    listing
                };
                return ordered::build(&Vec::from_iter(indices.into_iter().map(listing)));
            };
            known.clear(network);
            Ok(known)
        };
        let projections = inputs.iter().filter(|spec| spec.is_ordered).map(|spec| spec.projection);
        let mut inputs =
            ordered::grouped(network, projections).into_iter().map(input).collect::<Result<Vec<_>, _>>()?;
        inputs.iter_mut().for_each(|input| input.seed(self.seeds));
        Ok(inputs)
    }

    fn wire(
        &self,
        network: &Network,
        layout: &EngineLayout,
        block: &BlockLayout,
    ) -> Result<Vec<BlockProjection>, BuildError> {
        let scale = self.scales[&block.population];
        let wired = layout.inputs(block).iter().zip(&block.is_stored).flat_map(|(spec, &is_stored)| {
            spec.segments(&block.neurons)
                .map(move |segment| self.synapses.wire(network, spec, &segment, scale, is_stored))
        });
        wired.collect()
    }

    /// Whether the synapses of a `block` are not those of the `network` after `step`.
    pub fn is_outdated(&self, network: &Network, block: &Block, step: Step) -> bool {
        let state = block.state();
        block.projections.iter().any(|wired| self.synapses.is_outdated(network, wired, &state.lists, step))
    }

    /// Makes the synapses of the `blocks` those of the `network` after `step`, and marks the blocks in which any change.
    fn renew(
        &self,
        network: &Network,
        threads: usize,
        blocks: &mut [Block],
        is_stale: &mut [bool],
        step: Step,
    ) -> Result<(), BuildError> {
        let tasks =
            blocks.iter_mut().zip(is_stale).filter(|(block, _)| self.is_outdated(network, block, step));
        let outcomes = self.pool.map(threads, tasks.collect(), |(block, is_stale)| {
            let scale = self.scales[&block.population];
            let (projections, mut state) = block.parts_mut();
            for wired in projections {
                *is_stale |= self.synapses.renew(network, scale, wired, &mut state.lists)?;
                if state.neurons.check_loaded().is_ok() {
                    match self.synapses.follow_assignments(network, scale, wired, &mut state.lists, step) {
                        Ok(has_changed) => *is_stale |= has_changed,
                        Err(fault) => state.neurons.fail(fault),
                    }
                }
            }
            Ok(())
        });
        outcomes.into_iter().collect()
    }

    /// Stores what the layout has as stored and the blocks do not yet, and marks those blocks.
    fn store(&self, layout: &EngineLayout, blocks: &mut [Block], is_stale: &mut [bool]) {
        let mut tasks = Vec::new();
        for ((block, planned), is_stale) in blocks.iter_mut().zip(&layout.blocks).zip(is_stale) {
            let segments = block.projections.len() / planned.is_stored.len().max(1);
            for (nth, projection) in block.projections.iter_mut().enumerate() {
                if planned.is_stored[nth / segments] && projection.is_drawn() {
                    tasks.push(projection);
                    *is_stale = true;
                }
            }
        }
        // With the longest first, the threads end at about the same time.
        tasks.sort_by(|a, b| b.expected_synapses().total_cmp(&a.expected_synapses()));
        self.pool.map(layout.config.threads, tasks, |projection| self.synapses.store(projection));
    }
}

/// An input of a block, with the block's neurons.
type BlockInput<'a> = (&'a InputSpec, &'a Range<NeuronId>);

fn inputs_of<'a>(
    layout: &'a EngineLayout,
    blocks: impl Iterator<Item = &'a BlockLayout>,
) -> impl Iterator<Item = BlockInput<'a>> {
    blocks.flat_map(|block| layout.inputs(block).iter().map(|spec| (spec, &block.neurons)))
}

fn static_inputs(layout: &EngineLayout) -> impl Iterator<Item = BlockInput<'_>> {
    inputs_of(layout, layout.blocks.iter()).filter(|(spec, _)| !spec.is_ordered)
}

/// Those of some `states`, which are in order, that have some of these `neurons`.
fn holding<'a>(states: &'a [NeuronStates], neurons: &Range<NeuronId>) -> &'a [NeuronStates] {
    let later = &states[states.partition_point(|it| it.neurons.end <= neurons.start)..];
    &later[..later.partition_point(|it| it.neurons.start < neurons.end)]
}
