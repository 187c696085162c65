//! The spikes of a block's neurons, kept until no synapse onto them can need them any more.

use bytemuck::{Pod, Zeroable};
use ranvier_model::{Network, Step};
use ranvier_simd::hints;

use super::decay::TracedSpike;

/// The time from one sweep over the archives to the next.
pub const SWEEP_INTERVAL_MS: f64 = 500.0;

/// The archives are swept after the multiples of this step.
pub fn sweep_steps(network: &Network) -> Step {
    network.round_to_steps(SWEEP_INTERVAL_MS).max(1)
}

/// So many of each neuron's newest spikes are also kept in columns, for kernels to read in vectors...
pub const DEPTH: usize = 16;
/// ...and so many of those with their trace.
const TRACED_DEPTH: usize = 6;
/// Steps in those columns are *shifted* by more than any delay. So a step less a delay is still above 0, which stands for no spike.
pub const SHIFT: Step = 1 << 16;

/// The spike histories of the postsynaptic neurons, as in NEST's archiving nodes. All projections onto a block share them.
///
/// Most events need only a neuron's [`Newest`] record. For the others there is a column with the two spikes before those, another
/// with the two before that, and so on. Each is read about a quarter as often as the last, so those that matter stay in the cache.
pub struct Archives {
    /// By place, oldest first. The first item is a sentinel with the step 0 and no traces, so that each search finds one.
    pub all: Vec<Vec<TracedSpike>>,
    pub newest: Vec<Newest>,
    /// From the depth 2 on.
    older_steps: ByDepth<[Step; 2]>,
    /// From the depth 1 on.
    older_traces: ByDepth<f64>,
    /// It has no columns unless a rule needs them.
    slow_traces: ByDepth<f64>,
}

/// All that most events need of their target, in a quarter of a cache line.
#[derive(Clone, Copy, Default, Pod, Zeroable)]
#[repr(C, align(16))]
pub struct Newest {
    /// Just after its newest spike.
    pub trace: f64,
    /// The shifted steps of that spike and of the one before.
    pub steps: [Step; 2],
}

/// Columns with an item for each neuron.
struct ByDepth<T> {
    items: Vec<T>,
    len: usize,
}

impl<T: Copy + Default> ByDepth<T> {
    /// Without this gap, one neuron's items would all fall into the same set of the cache.
    const GAP: usize = 16;

    fn new(depth: usize, len: usize) -> Self {
        Self { items: vec![T::default(); depth * (len + Self::GAP)], len }
    }

    #[inline(always)]
    fn column(&self, depth: usize) -> &[T] {
        &self.items[depth * (self.len + Self::GAP)..][..self.len]
    }

    /// Gives a place these `items`, newest first.
    fn set(&mut self, place: usize, items: impl Iterator<Item = T>) {
        let own = self.items.iter_mut().skip(place).step_by(self.len + Self::GAP);
        own.zip(items).for_each(|(own, item)| *own = item);
    }
}

impl Archives {
    /// A neuron gets room for so many spikes at a time. Doubling would waste as much as the spikes take.
    pub const GROWTH: usize = 8;
    /// What the columns take for a neuron, at most.
    pub const COLUMN_BYTES: usize = DEPTH * size_of::<Step>() + (DEPTH + TRACED_DEPTH) * size_of::<f64>();

    pub fn new(neurons: usize, has_slow_traces: bool) -> Self {
        Self {
            all: vec![vec![TracedSpike::default()]; neurons],
            newest: vec![Newest::default(); neurons],
            older_steps: ByDepth::new(DEPTH / 2 - 1, neurons),
            older_traces: ByDepth::new(TRACED_DEPTH - 1, neurons),
            slow_traces: ByDepth::new(if has_slow_traces { DEPTH } else { 0 }, neurons),
        }
    }

    /// The shifted step of a neuron's spike that has so many newer ones. That number is the spike's *depth*.
    #[inline(always)]
    pub fn step(&self, depth: usize, place: usize) -> Step {
        (if depth < 2 { self.newest[place].steps } else { self.older_steps(depth)[place] })[depth % 2]
    }

    /// By place, those at an even `depth` of at least 2 and at the next.
    #[inline(always)]
    pub fn older_steps(&self, depth: usize) -> &[[Step; 2]] {
        self.older_steps.column(depth / 2 - 1)
    }

    /// By place, the trace just after the spike at a `depth` of at least 1.
    #[inline(always)]
    pub fn older_traces(&self, depth: usize) -> &[f64] {
        self.older_traces.column(depth - 1)
    }

    #[inline(always)]
    pub fn slow_traces(&self, depth: usize) -> &[f64] {
        self.slow_traces.column(depth)
    }

    pub fn push(&mut self, place: usize, spike: TracedSpike) {
        let all = &mut self.all[place];
        if all.len() == all.capacity() {
            all.reserve_exact(Self::GROWTH.max(all.len() / 8));
        }
        all.push(spike);
        self.update_columns(place);
    }

    /// Gives a neuron these `spikes` in place of its own.
    pub fn replace(&mut self, place: usize, spikes: impl IntoIterator<Item = TracedSpike>) {
        self.all[place] = std::iter::once(TracedSpike::default()).chain(spikes).collect();
        self.all[place].shrink_to_fit();
        self.update_columns(place);
    }

    /// Drops the oldest so many `spikes` of a neuron.
    pub fn forget(&mut self, place: usize, spikes: usize) {
        self.all[place].drain(1..=spikes);
        self.update_columns(place);
    }

    /// No search goes deeper than the sentinel, so what lies below it does not matter.
    fn update_columns(&mut self, place: usize) {
        let spikes = self.all[place].iter().rev();
        let mut steps = spikes.clone().map(|it| if it.step > 0 { it.step + SHIFT } else { 0 });
        let mut pairs = std::iter::from_fn(|| Some([steps.next()?, steps.next().unwrap_or(0)]));
        let mut traces = spikes.clone().map(|it| it.trace);
        let (trace, steps) = traces.next().zip(pairs.next()).expect("there is a sentinel");
        self.newest[place] = Newest { trace, steps };
        self.older_steps.set(place, pairs);
        self.older_traces.set(place, traces);
        self.slow_traces.set(place, spikes.map(|it| it.slow));
    }

    /// The places of the neurons that have a spike `after` one step and `through` another.
    pub fn places_with_spikes(&self, after: Step, through: Step) -> Vec<usize> {
        let recent = self.newest.iter().enumerate().filter(|it| it.1.steps[0] > after + SHIFT).map(|it| it.0);
        recent.filter(|&place| self.all[place][self.last_through(place, through)].step > after).collect()
    }

    /// The shifted step and the trace of a neuron's last spike before the shifted step `now`, which is not its newest.
    #[inline(always)]
    pub fn last_before(&self, place: usize, now: Step) -> (Step, f64) {
        if let Some(depth) = (1..TRACED_DEPTH).find(|&depth| self.step(depth, place) < now) {
            return (self.step(depth, place), self.older_traces(depth)[place]);
        }
        let spike = &self.all[place][self.last_through(place, now.saturating_sub(SHIFT + 1))];
        ((spike.step + SHIFT).min(now), spike.trace)
    }

    /// Asks for the memory that [`Self::last_through`] will read, for a `step` before the neuron's newest spike.
    #[inline(always)]
    pub fn prefetch(&self, place: usize, step: Step) {
        let (spikes, guess) = (&self.all[place], self.guess(place, step));
        [guess.saturating_sub(2), guess, guess + 2].into_iter().for_each(|at| hints::prefetch(spikes, at));
    }

    /// The index for such a step, if the neuron had always fired as often as it has lately.
    #[inline(always)]
    fn guess(&self, place: usize, step: Step) -> usize {
        let last = self.all[place].len() - 1;
        let depth = last.min(DEPTH) - 1;
        let [newest, earlier] = [0, depth].map(|depth| self.step(depth, place) - SHIFT);
        let since = u64::from(newest - step) * depth as u64 / u64::from(newest - earlier).max(1);
        (last - 1).saturating_sub(since as usize)
    }

    /// The index of its last spike through a `step`, which has the traces of all before it.
    #[inline(never)]
    pub fn last_through(&self, place: usize, step: Step) -> usize {
        // The search gallops from a guess. It then touches one or two cache lines, where a bisection would touch many.
        let (spikes, last) = (&self.all[place], self.all[place].len() - 1);
        if step >= self.step(0, place).saturating_sub(SHIFT) {
            return last;
        }
        let guess = self.guess(place, step);
        let (mut first, mut end, mut reach) = (guess, guess + 1, 1);
        while spikes[first].step > step {
            (first, end, reach) = (first.saturating_sub(reach), first, 2 * reach);
        }
        while spikes[end].step <= step {
            (first, end, reach) = (end, last.min(end + reach), 2 * reach);
        }
        first + spikes[first + 1..end].partition_point(|spike| spike.step <= step)
    }
}
