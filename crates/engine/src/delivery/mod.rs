//! From spikes to the sums of a block's step.
//!
//! ```text
//!                   ┌─► rows of single delays ───────────────────────┐
//! spike histories ──┤                                                ├─► sums
//!                   └─► rows of mixed delays ─► delay buffer ─────────┘
//! ```
//!
//! Either kind of row is procedural or stored. Sums are integers, so none of this can change a bit. For the same
//! reason a step's input can be gathered in parts, by any thread: first what older spikes bring, and the rest
//! when the newest are known.
//!
//! Synapses with a delay of 0 go to sums of their own, which the neurons take at the beginning of the step.
//!
//! The buffers hold nothing that the histories cannot give again. So whenever a block's synapses change their form,
//! it simply gets new [`Inputs`], which fill up as they do after a restart.

mod build;
mod delay_buffer;
mod history;
mod input;
mod list_rows;
mod list_state;
mod listed;
mod near;
mod payloads;
mod positions;
mod queue;
mod renewing;
mod scaling;
mod spec;
mod spike_ring;
mod stored;
mod weights;

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use fearless_simd::Level;
use ranvier_model::{Network, NeuronId, Step};
use ranvier_wiring as wiring;

pub use self::build::{BlockProjection, SynapseBuilder, TileRun};
pub use self::delay_buffer::DelayBuffer;
pub use self::history::SpikeHistory;
use self::input::{Input, Rows, ZeroDelays};
pub use self::list_state::{ListStates, WeightsByTarget};
pub use self::listed::ListedSynapses;
pub use self::near::FarSources;
use self::near::NearSources;
pub use self::positions::SourcePositions;
use self::queue::{InputQueue, QueueParts};
use self::scaling::ScalingScratch;
pub use self::spec::{InputKind, InputSpec, STEPS_A_COPY};
pub use self::stored::{DelayFormat, Format};
use self::weights::WeightScratch;
pub use self::weights::Weights;
use crate::sums::{Destination, Sums, SumsPool};

/// Input is gathered for at most this many steps after a block's last.
pub const STEPS_AHEAD: Step = 8;

/// The ways from spikes to one block's sums, with the events that are on them.
#[derive(Default)]
pub struct Inputs {
    shape: BlockShape,
    direct: Vec<Input>,
    /// The history and the reach of each of those, in little memory. In a quiet network that is mostly all that a step reads.
    reaches: Vec<(u32, Step)>,
    queues: Vec<InputQueue>,
    /// Each history that feeds the block, and the fewest steps from one of its spikes to the block's sums and to its samples.
    lookaheads: Vec<(usize, [Step; 2])>,
}

/// What the inputs of all of an engine's blocks are made for.
pub struct InputsContext<'a> {
    pub level: Level,
    pub network: &'a Network,
    /// The last step that has been taken.
    pub step: Step,
    /// The number of each source population's history.
    pub history_of: &'a BTreeMap<usize, usize>,
    pub far: &'a FarSources,
    /// For each population, the spikes that a neuron is expected to fire in a step.
    pub spikes_each: &'a [f64],
}

#[derive(Clone, Copy)]
struct BlockShape {
    level: Level,
    neurons: usize,
    receptors: usize,
    /// The events through this step are part of the neurons' state.
    start: Step,
}

impl Default for BlockShape {
    fn default() -> Self {
        Self { level: Level::baseline(), neurons: 0, receptors: 0, start: 0 }
    }
}

impl BlockShape {
    fn sums(&self, pool: &mut SumsPool) -> Sums {
        pool.take(self.neurons, self.receptors)
    }
}

/// What is done for a step ahead of its time.
#[derive(Clone, Copy)]
pub struct Preparation {
    /// Whether events are added up. That takes a set of sums, which has left the cache when its step comes.
    pub adds_to_sums: bool,
    /// Whether the delay buffers are filled, and drained into any sums.
    pub uses_buffers: bool,
}

/// The input of one step, as far as it has been gathered.
pub struct PartialInput {
    pub step: Step,
    sums: Option<Sums>,
    /// For each direct input, the last step whose spikes are in the sums, if there are sums yet.
    added_through: Vec<Step>,
}

/// A thread's working space.
#[derive(Default)]
pub struct DeliveryScratch {
    rows: RowScratch,
    /// The entries of several thin batches. It is empty between two inputs.
    joined: wiring::SynapseBatch,
    /// The numbers of a block's direct inputs whose sources have fired lately.
    active: Vec<usize>,
    pub weights: WeightScratch,
    pub sums: SumsPool,
}

/// The part of it in which rows become events.
#[derive(Default)]
struct RowScratch {
    tiles: wiring::TileScratch,
    spatial: Option<Box<wiring::SpatialScratch>>,
    scaling: ScalingScratch,
}

impl Inputs {
    /// For a block of these `neurons` of a `population`.
    pub fn new(
        context: &InputsContext,
        population: usize,
        neurons: &Range<NeuronId>,
        projections: &[BlockProjection],
    ) -> Self {
        let (mut direct, mut queues, mut lookaheads) =
            (Vec::new(), Vec::<QueueParts>::new(), BTreeMap::new());
        let (population, start) = (&context.network.populations[population], context.step);
        let explicit = Arc::new(Weights::Explicit);
        for BlockProjection { common, segment, drawn, near, stored, weights, scaling, targets, .. } in
            projections.iter().filter(|it| it.common.spec.takes_spikes)
        {
            let spec @ &InputSpec { lookahead, reach, needed_after, .. } = &common.spec;
            let (history, receptor) =
                (context.history_of[&spec.source], context.network.projections[spec.projection].receptor);
            let destination = Destination { receptor, first_place: (segment.start - neurons.start) as usize };
            if *targets > 0 {
                let [to_sums, to_samples] = lookaheads.entry(history).or_insert([Step::MAX; 2]);
                (*to_sums, *to_samples) = (lookahead.min(*to_sums), needed_after.min(*to_samples));
            }
            let sources = match near.clone() {
                Some(near) => SourcePositions::Near(NearSources { far: context.far.clone(), ..near }),
                None => common.sources.clone(),
            };
            for rows in drawn.clone().into_iter().chain(stored.clone().map(Rows::Stored)) {
                let (bands, lag) =
                    (spec.bands(matches!(rows, Rows::Stored(_))), population.input_lag_steps());
                let input = |lookahead, reach, lag: Option<Step>| Input {
                    history,
                    lookahead,
                    reach,
                    lag,
                    first_band: 0,
                    zero_delays: ZeroDelays::None,
                    sources: sources.clone(),
                    rows: rows.clone(),
                    memory: rows.memory(lag.is_some()),
                    weights: Arc::clone(weights),
                    scaling: scaling.clone(),
                    destination,
                };
                // The synapses with a delay of 0 are an input of their own. For the others, the steps to the sums count from
                // those that the first band's delay would have.
                let (early_bands, to_first_band) =
                    if spec.has_zero_delays { (1, lag) } else { (0, lookahead) };
                let is_mixed = bands.singles < early_bands;
                if spec.has_zero_delays {
                    let zero_delays = if is_mixed { ZeroDelays::Picked } else { ZeroDelays::All };
                    direct.push(Input { zero_delays, memory: rows.memory(is_mixed), ..input(1, 1, None) });
                }
                if bands.singles > early_bands {
                    let input = input(to_first_band + early_bands, to_first_band + bands.singles - 1, None);
                    direct.push(Input { first_band: early_bands, ..input });
                }
                if bands.rest().is_some() {
                    let zero_delays = if is_mixed { ZeroDelays::Skipped } else { ZeroDelays::None };
                    let input = input(to_first_band + bands.singles.max(early_bands), reach, Some(lag));
                    let input = Input { zero_delays, ..input };
                    let queue = QueueParts::among(
                        &mut queues,
                        if input.has_lines() { &explicit } else { weights },
                        destination,
                    );
                    queue.inputs.push(input);
                    queue.reach = queue.reach.max(bands.delays.end() + lag + STEPS_AHEAD);
                    queue.events += spec.spikes(context.spikes_each, *targets)
                        * spec.mean_row(*targets)
                        * bands.rest_share()
                        * spec.entries_an_event() as f64;
                }
            }
        }
        let (level, receptors) = (context.level, population.receptors());
        let shape = BlockShape { level, neurons: neurons.len(), receptors, start };
        let queues = queues.into_iter().map(|parts| InputQueue::new(&shape, parts)).collect();
        let reaches = direct.iter().map(|input| (input.history as u32, input.reach)).collect();
        Self { shape, direct, reaches, queues, lookaheads: lookaheads.into_iter().collect() }
    }

    /// The last step for which all spikes that matter are known.
    #[inline]
    pub fn horizon(&self, histories: &[SpikeHistory]) -> Step {
        let steps =
            self.lookaheads.iter().map(|&(history, [to_sums, _])| histories[history].complete() + to_sums);
        steps.min().unwrap_or(Step::MAX)
    }

    /// How far the block can go on its way to `until`. It may come to rest there, and then has to take that step's samples
    /// at once. Those of any earlier step can wait for the input of the next.
    #[inline]
    pub fn last_step(&self, histories: &[SpikeHistory], until: Step) -> Step {
        let steps = self.lookaheads.iter().map(|&(history, [to_sums, to_samples])| {
            let complete = histories[history].complete();
            if complete + to_samples >= until { until } else { (complete + to_sums).min(until - 1) }
        });
        steps.min().unwrap_or(until)
    }

    /// The fewest steps from any spike to the block's sums, if it has any input.
    pub fn lookahead(&self) -> Option<Step> {
        self.lookaheads.iter().map(|&(_, [to_sums, _])| to_sums).min()
    }

    pub fn nothing_yet(&self, step: Step) -> PartialInput {
        PartialInput { step, sums: None, added_through: vec![0; self.direct.len()] }
    }

    /// Does some of the work for `partial`'s step with the spikes that have become known.
    pub fn prepare(
        &self,
        histories: &[SpikeHistory],
        Preparation { adds_to_sums, uses_buffers }: Preparation,
        partial: &mut PartialInput,
        scratch: &mut DeliveryScratch,
    ) {
        let mut sums = adds_to_sums.then(|| self.add_direct(histories, partial, scratch));
        for queue in self.queues.iter().filter(|_| uses_buffers) {
            queue.prepare(&self.shape, histories, partial.step, sums.as_mut(), scratch);
        }
        partial.sums = sums.or(partial.sums.take());
    }

    /// The whole input of `partial`'s step, which must be within the horizon. `partial` moves [`STEPS_AHEAD`] on.
    pub fn finish(
        &self,
        histories: &[SpikeHistory],
        partial: &mut PartialInput,
        scratch: &mut DeliveryScratch,
    ) -> Sums {
        let sums = self.gather(histories, partial, scratch);
        partial.step += STEPS_AHEAD;
        sums
    }

    /// The same input, which stays in `partial` until its step is taken.
    pub fn preview<'a>(
        &self,
        histories: &[SpikeHistory],
        partial: &'a mut PartialInput,
        scratch: &mut DeliveryScratch,
    ) -> &'a Sums {
        let sums = self.gather(histories, partial, scratch);
        partial.sums.insert(sums)
    }

    /// Zeros for the input of one step.
    pub fn no_sums(&self, scratch: &mut DeliveryScratch) -> Sums {
        self.shape.sums(&mut scratch.sums)
    }

    #[inline(always)]
    fn gather(
        &self,
        histories: &[SpikeHistory],
        partial: &mut PartialInput,
        scratch: &mut DeliveryScratch,
    ) -> Sums {
        let mut sums = self.add_direct(histories, partial, scratch);
        for queue in &self.queues {
            queue.add(&self.shape, histories, partial.step, &mut sums, scratch);
        }
        sums
    }

    /// Whether any of its rows are added in the step in which they arrive.
    pub fn has_direct(&self) -> bool {
        !self.direct.is_empty()
    }

    fn add_direct(
        &self,
        histories: &[SpikeHistory],
        partial: &mut PartialInput,
        scratch: &mut DeliveryScratch,
    ) -> Sums {
        if partial.sums.is_none() {
            partial.added_through.fill(0);
        }
        let mut sums = partial.sums.take().unwrap_or_else(|| self.shape.sums(&mut scratch.sums));
        let (step, mut active) = (partial.step, std::mem::take(&mut scratch.active));
        active.clear();
        for (nth, &(history, reach)) in self.reaches.iter().enumerate() {
            if histories[history as usize].has_spikes_after(step.saturating_sub(reach + 1)) {
                active.push(nth);
            }
        }
        Input::prefetch(
            active.iter().map(|&nth| (&self.direct[nth], partial.added_through[nth])),
            histories,
            step,
        );
        for &nth in &active {
            let added_through = &mut partial.added_through[nth];
            self.direct[nth].add(self.shape.level, histories, step, added_through, &mut sums, scratch);
        }
        scratch.active = active;
        sums
    }
}
