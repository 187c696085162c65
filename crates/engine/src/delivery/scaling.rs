//! Synapses whose weight is not the same for every spike: it is multiplied by the spike's payloads, or fails.
//!
//! That is still a pure function of the histories. So such synapses are drawn or stored like static ones, and are
//! delivered by any thread, in any order, and again after a restart. Only their events differ: each holds its own
//! count, as one of [`Weights::Explicit`].

use std::collections::BTreeMap;
use std::sync::Arc;

use fearless_simd::Level;
use fixedbitset::FixedBitSet;
use ranvier_equations::Ticks;
use ranvier_model::{Degree, Network, NeuronId, Projection, Rule, Seeds, Spike, Step};
use ranvier_random::{Key, Purpose};
use ranvier_simd::{self as simd, LANES, dispatch};
use ranvier_wiring::{BATCH, RowBatch, SynapseBatch, TARGET_MASK};

use super::history::SpikeHistory;
use super::positions::SourcePositions;
use super::spike_ring::Spikes;
use super::weights::{Entries, WeightScratch, Weights};
use crate::sums::SEGMENT;

/// An event has to say which row it is of. So a row's delays count from its place in the batch, shifted by so many bits.
const DELAY_BITS: u32 = 16;
const _: () = assert!(ranvier_model::MAX_DELAY_STEPS + 1 < 1 << DELAY_BITS);

/// Repeats are counted in at most so many rows at a time, which bounds the memory for that.
const COUNTED_ROWS: usize = 16;

/// What is done to the weights of one projection onto one block.
pub struct Scaling {
    weights: Arc<Weights>,
    slots: Vec<u32>,
    failures: Option<Failures>,
    first_source: NeuronId,
}

/// Whether an event gets through is keyed by its spike and its synapse, never by the order of the work.
struct Failures {
    key: Key,
    ticks: Ticks,
    /// It does if its random word is below this.
    threshold: u64,
    first_target: NeuronId,
    repeats: Repeats,
    /// Whether a source can fire several times in a step.
    spikes_may_repeat: bool,
}

/// What tells apart the synapses of one pair of neurons.
enum Repeats {
    /// A pair has only one.
    None,
    /// The random bits of their entries, which are those of their weights.
    Entries,
    /// For each line of a list, how many such synapses come before it.
    Listed(Arc<[u32]>),
    /// They are counted at each spike, since the weights have a stream of their own that must not reach the failures.
    /// Where drawn rows are cut into bands, only those of one delay come together, so they are counted `by_delay`.
    Counted { by_delay: bool },
}

/// A thread's working space.
#[derive(Default)]
pub struct ScalingScratch {
    /// For each row of the batch.
    rows: Vec<ScaledRow>,
    /// How often each spike has been seen, where spikes may repeat.
    seen: BTreeMap<Spike, u32>,
    /// The synapses whose repeats are to be counted. By row and target, whether any of them is there, and whether several are.
    gathered: Vec<Gathered>,
    pairs: [FixedBitSet; 2],
    weights: WeightScratch,
    counters: [Vec<u32>; 2],
    /// For each of the last events: the factor of its spike, its line and its step.
    factors: Vec<f64>,
    scaled: Vec<i64>,
    steps: Vec<Step>,
}

/// A synapse's row and target, its delay and its entry.
type Gathered = ([u16; 2], u16, u32);

struct ScaledRow {
    /// From which its delays count.
    step: Step,
    factor: f64,
    /// Random ones, if its synapses can fail.
    words: [u32; 2],
}

impl Scaling {
    /// Whether a projection needs one.
    pub fn applies_to(projection: &Projection) -> bool {
        !projection.slots.is_empty() || projection.p_transmit().is_some()
    }

    /// For the block that begins with `first_target`. The projection `has_bands` if its drawn rows are cut by delay.
    pub fn new(
        network: &Network,
        Seeds { seed, trial }: Seeds,
        projection: &Projection,
        first_target: NeuronId,
        weights: Arc<Weights>,
        (listed_repeats, has_bands): (Option<Arc<[u32]>>, bool),
    ) -> Self {
        let source = &network.populations[projection.source];
        let repeats = match listed_repeats {
            Some(repeats) => Repeats::Listed(repeats),
            None if projection.value_key(seed, "weight").is_none() || network.past.has_coarse_sums => {
                Repeats::Entries
            }
            None if !may_repeat_a_pair(projection) => Repeats::None,
            None if network.past.has_old_failures => Repeats::Entries,
            None => Repeats::Counted { by_delay: has_bands },
        };
        let failures = projection.p_transmit().map(|p| Failures {
            key: projection
                .value_key(seed, "p_transmit")
                .unwrap_or(projection.key(seed))
                .child(Purpose::Transmission, trial),
            ticks: projection.ticks_of_failures(),
            threshold: (p * 2f64.powi(32)).round() as u64,
            first_target,
            repeats,
            spikes_may_repeat: source.most_spikes_a_step() > 1,
        });
        Self { weights, slots: projection.slots.clone(), failures, first_source: source.neurons.start }
    }

    /// Moves the next of `spikes` that are of the projection's `sources` to `rows`. It has to be called until there are none.
    pub fn next_rows(
        &self,
        history: &SpikeHistory,
        spikes: &mut Spikes,
        sources: &SourcePositions,
        lag: Step,
        rows: &mut RowBatch,
        scratch: &mut ScalingScratch,
    ) {
        scratch.rows.clear();
        let (payloads, mut source, mut step) = (history.payloads.read(), [0], [0]);
        let most = if self.counts_repeats() { COUNTED_ROWS } else { BATCH };
        while scratch.rows.len() < most && spikes.read(&mut source, &mut step) > 0 {
            let neuron = self.first_source + source[0];
            if sources.translate(&mut source, &mut step) == 0 {
                continue;
            }
            let (spike, at) = (Spike { step: step[0], neuron }, scratch.rows.len());
            (rows.sources[at], rows.steps[at]) = (source[0], step[0]);
            scratch.rows.push(ScaledRow {
                step: spike.step + lag,
                factor: self.slots.iter().map(|&slot| payloads.factor(spike, slot)).product(),
                words: self.failures.as_ref().map_or([0; 2], |it| it.words_of(spike, &mut scratch.seen)),
            });
        }
        rows.len = scratch.rows.len();
        if rows.len == 0 {
            scratch.seen.clear();
        }
    }

    /// Replaces the `steps` of those rows by numbers that [`Self::scale`] knows their events by.
    pub fn number_rows(steps: &mut [Step]) {
        steps.iter_mut().zip(0..).for_each(|(step, row)| *step = row << DELAY_BITS);
    }

    /// Whether the synapses of those rows have to be [gathered](ScalingScratch::gather), and come back [counted](Self::count_repeats).
    pub fn counts_repeats(&self) -> bool {
        matches!(self.failures, Some(Failures { repeats: Repeats::Counted { .. }, .. }))
    }

    /// Hands the gathered synapses to `consume`, a `batch` at a time, each with a number that no other of its pair has.
    /// `wait_of` gives the steps from a spike to the sums, from the step of its row and what a synapse has added to that.
    pub fn count_repeats(
        &self,
        wait_of: impl Fn(Step, Step) -> Step,
        batch: &mut SynapseBatch,
        scratch: &mut ScalingScratch,
        mut consume: impl FnMut(&SynapseBatch, &mut ScalingScratch),
    ) {
        let Some(Failures { repeats: Repeats::Counted { by_delay }, .. }) = self.failures else { return };
        let (mut gathered, mut last, mut repeat) = (std::mem::take(&mut scratch.gathered), None, 0);
        // Stored and drawn rows have their synapses in different orders.
        scratch.sort_repeats(&mut gathered);
        for synapses in gathered.chunks(BATCH) {
            for (at, &(pair @ [row, _], delay, entry)) in synapses.iter().enumerate() {
                let band =
                    if by_delay { wait_of(scratch.rows[usize::from(row)].step, delay.into()) } else { 0 };
                repeat = if last.replace((pair, band)) == Some((pair, band)) { repeat + 1 } else { 0 };
                (batch.entries[at], batch.steps[at], batch.numbers[at]) =
                    (entry, u32::from(row) << DELAY_BITS | u32::from(delay), repeat ^ band << DELAY_BITS);
            }
            batch.len = synapses.len();
            consume(batch, scratch);
        }
        gathered.clear();
        (batch.len, scratch.gathered) = (0, gathered);
    }

    /// Scales a `batch` of the synapses of those rows, and gives the lines of the events that get through.
    /// With each comes the step of its row plus its delay.
    pub fn scale<'a>(
        &self,
        level: Level,
        batch: &SynapseBatch,
        scratch: &'a mut ScalingScratch,
    ) -> (&'a [i64], &'a [Step]) {
        let ScalingScratch { rows, weights, counters, factors, scaled, steps, .. } = scratch;
        let lines = self.weights.lines(level, Entries::of(batch), weights);
        let draws =
            self.failures.as_ref().map(|it| (it.draw(level, batch, lines, rows, counters), it.threshold));
        factors.resize(BATCH, 0.0);
        scaled.resize(BATCH, 0);
        steps.resize(BATCH, 0);
        let (mut kept, rows) = (batch.len, &rows[..]);
        for ((factor, step), &place) in factors.iter_mut().zip(&mut *steps).zip(&batch.steps[..kept]) {
            let row = &rows[(place >> DELAY_BITS) as usize];
            (*factor, *step) = (row.factor, row.step + place % (1 << DELAY_BITS));
        }
        dispatch!(level, _simd => for ((scaled, &line), &factor) in scaled.iter_mut().zip(lines).zip(&*factors) {
            let (target, count) = Weights::of_line(line);
            *scaled = Weights::line(target, rounded_product(count, factor));
        });
        if let Some((words, threshold)) = draws {
            kept = 0;
            for (at, &word) in words[..batch.len].iter().enumerate() {
                (scaled[kept], steps[kept]) = (scaled[at], steps[at]);
                kept += usize::from(u64::from(word) < threshold);
            }
        }
        (&scaled[..kept], steps)
    }
}

impl ScalingScratch {
    /// Moves those of the `gathered` synapses whose pair has several to the front, and sorts them. Most pairs have only one.
    fn sort_repeats(&mut self, gathered: &mut [Gathered]) {
        let bit_of = |([row, target], ..): Gathered| usize::from(row) * SEGMENT + usize::from(target);
        let [seen, repeated] = &mut self.pairs;
        [&mut *seen, &mut *repeated].into_iter().for_each(|it| it.grow(COUNTED_ROWS * SEGMENT));
        for bit in gathered.iter().copied().map(bit_of) {
            if seen.put(bit) {
                repeated.insert(bit);
            }
        }
        let mut len = 0;
        for at in 0..gathered.len() {
            gathered.swap(len, at);
            len += usize::from(repeated.contains(bit_of(gathered[len])));
        }
        gathered[..len].sort_unstable();
        let used = ..self.rows.len() * SEGMENT;
        [seen, repeated].into_iter().for_each(|it| it.remove_range(used));
    }

    /// Keeps the synapses of a `batch`, whose rows have been [numbered](Scaling::number_rows).
    pub fn gather(&mut self, batch: &SynapseBatch) {
        self.gathered.extend(batch.entries[..batch.len].iter().zip(&*batch.steps).map(|(&entry, &place)| {
            ([place >> DELAY_BITS, entry & TARGET_MASK].map(|it| it as u16), place as u16, entry)
        }));
    }
}

fn may_repeat_a_pair(projection: &Projection) -> bool {
    projection.allow_multapses
        && !matches!(projection.rule, Rule::AllToAll | Rule::OneToOne | Rule::PairwiseBernoulli(_))
        && projection.rule.spatial().is_none_or(|rule| rule.degree != Degree::Free)
}

/// For a count and a product below 2⁵¹. Unlike casts, it works in the vectors of any CPU.
#[inline(always)]
fn rounded_product(count: i64, factor: f64) -> i64 {
    /// Adding this rounds a number, and leaves it in the low bits of the sum.
    const ROUNDER: f64 = (3u64 << 51) as f64;
    let count = f64::from_bits(ROUNDER.to_bits().wrapping_add_signed(count)) - ROUNDER;
    (count * factor + ROUNDER).to_bits().wrapping_sub(ROUNDER.to_bits()) as i64
}

impl Failures {
    fn words_of(&self, spike: Spike, seen: &mut BTreeMap<Spike, u32>) -> [u32; 2] {
        let repeat = match self.spikes_may_repeat {
            true => *seen.entry(spike).and_modify(|count| *count += 1).or_default(),
            false => 0,
        };
        self.key.child(Purpose::Attempt, repeat).words([spike.neuron, self.ticks.count(spike.step)])
    }

    /// A random word for each synapse of a `batch`, whose `lines` have their targets. The words of its spike are mixed
    /// into its counter, so that one key serves the synapses of all `rows`, in vectors.
    fn draw<'a>(
        &self,
        level: Level,
        batch: &SynapseBatch,
        lines: &[i64],
        rows: &[ScaledRow],
        [firsts, seconds]: &'a mut [Vec<u32>; 2],
    ) -> &'a [u32] {
        let synapses = lines.iter().zip(batch.entries.iter().zip(&*batch.numbers)).zip(&*batch.steps);
        firsts.resize(BATCH, 0);
        seconds.resize(firsts.len(), 0);
        for (((&line, (&entry, &number)), &place), (first, second)) in
            synapses.zip(firsts.iter_mut().zip(&mut *seconds))
        {
            let which = match &self.repeats {
                Repeats::None => 0,
                Repeats::Entries => entry & !TARGET_MASK,
                Repeats::Listed(repeats) => repeats[entry as usize],
                Repeats::Counted { .. } => number,
            };
            let [a, b] = rows[(place >> DELAY_BITS) as usize].words;
            (*first, *second) = (a ^ which, b ^ (self.first_target + Weights::of_line(line).0));
        }
        dispatch!(level, simd => for at in (0..lines.len()).step_by(LANES) {
            let [words, _] = self.key.mixed([simd::load(simd, firsts, at), simd::load(simd, seconds, at)]);
            simd::store(words, firsts, at);
        });
        firsts
    }
}
