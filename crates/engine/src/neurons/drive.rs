//! Poisson background input: a count of events for each neuron and step.

use std::ops::Range;
use std::sync::Arc;

use fearless_simd::prelude::*;
use ranvier_model::{Drive, Receptor, Step};
use ranvier_random::{HalfWordCounts, Key, Pmf, Purpose};
use ranvier_simd::{Aligned, LANES};

use super::keys::PopulationKeys;
use super::state::{STRIP, StripColumn};
use super::stimulus::Stimulus;
use super::values::{Members, Values};

/// Room for the counts of a strip, wherever it begins.
pub type Counts = Aligned<[u32; STRIP + HalfWordCounts::SPARE]>;

/// Draws the Poisson drives of some neurons. It holds only tables, which follow from the step: no state.
pub struct DriveSampler {
    stimulus: Arc<Stimulus>,
    keys: PopulationKeys,
    dt_ms: f64,
    /// Counted from the start of their population.
    neurons: Range<u32>,
    /// The steps that `active` was made for, and their current.
    steps: Range<Step>,
    current_pa: f64,
    active: Vec<ActiveDrive>,
}

struct ActiveDrive {
    index: usize,
    key: Key,
    rate_hz: f64,
    counts: HalfWordCounts,
    weights: Values,
    receptor: Receptor,
}

impl DriveSampler {
    pub fn new(stimulus: Arc<Stimulus>, keys: PopulationKeys, dt_ms: f64, neurons: Range<u32>) -> Self {
        Self { stimulus, keys, dt_ms, neurons, steps: 0..0, current_pa: 0.0, active: Vec::new() }
    }

    /// Goes on with another `stimulus`, in which at most the drive with this index has `changed`.
    pub fn replace(&mut self, stimulus: Arc<Stimulus>, changed: Option<usize>) {
        (self.stimulus, self.steps) = (stimulus, 0..0);
        self.active.retain(|drive| Some(drive.index) != changed);
    }

    /// The memory for the weights of so many `neurons`, in the step in which most of the `drives` have their own.
    pub fn bytes(drives: &[Drive], neurons: usize) -> usize {
        let by_neuron =
            drives.iter().filter(|drive| drive.is_uniform() && drive.weight.as_constant().is_none());
        let spans = by_neuron.flat_map(|drive| &drive.rate_hz);
        let mut changes =
            Vec::from_iter(spans.flat_map(|span| [(span.steps.start, 1), (span.steps.end, -1)]));
        changes.sort_unstable();
        let (_, most) =
            changes.iter().fold((0, 0), |(on, most), (_, change)| (on + change, most.max(on + change)));
        most as usize * neurons * size_of::<f64>()
    }

    /// Makes the tables for `step`, and gives its current in pA. Drives that were on before keep what has
    /// not changed.
    pub fn enter(&mut self, step: Step) -> f64 {
        if self.steps.contains(&step) {
            return self.current_pa;
        }
        let (segment, end) = self.stimulus.at(step);
        (self.steps, self.current_pa) = (segment.first_step..end, segment.current_pa);
        let mut before = std::mem::take(&mut self.active).into_iter().peekable();
        for &(index, rate_hz) in &segment.drives {
            while before.next_if(|drive| drive.index < index).is_some() {}
            let counts = || HalfWordCounts::new(&Pmf::poisson(rate_hz * self.dt_ms / 1000.0));
            let drive = match before.next_if(|drive| drive.index == index) {
                Some(drive) if drive.rate_hz == rate_hz => drive,
                Some(drive) => ActiveDrive { rate_hz, counts: counts(), ..drive },
                None => {
                    let keys = self.keys.child(Purpose::Drive, index);
                    let (ref weight, receptor) = self.stimulus.drives[index];
                    let weights =
                        Members::all(&self.neurons).draw(weight, keys.fixed.child(Purpose::Parameter, 0));
                    ActiveDrive { index, key: keys.noise, rate_hz, counts: counts(), weights, receptor }
                }
            };
            self.active.push(drive);
        }
        segment.current_pa
    }

    /// Adds what arrives in `step` at a `strip` of the neurons to the `drive` of each receptor.
    #[inline(always)]
    pub fn sample<S: Simd>(
        &self,
        simd: S,
        strip: &Range<usize>,
        step: Step,
        room: &mut Counts,
        drive: &mut DriveColumns,
    ) {
        let (first, len) = (self.neurons.start + strip.start as u32, strip.len().next_multiple_of(LANES));
        for ActiveDrive { key, counts, weights, receptor, .. } in &self.active {
            let counts = counts.draw(simd, *key, first, len, step, &mut room[..]);
            drive.add(*receptor, weights, strip.start, 0, &counts[..strip.len()]);
        }
    }
}

/// For each receptor, the weights of the Poisson events that a strip gets in a step.
///
/// Mostly there is one drive. Its column is then written once and never cleared, and the others are never touched.
#[derive(Default)]
pub struct DriveColumns {
    /// Each with whether it has anything.
    columns: Vec<(StripColumn<f64>, bool)>,
    /// How many the strip has. The numbers beyond them mean nothing.
    neurons: usize,
}

impl DriveColumns {
    pub fn clear(&mut self, receptors: usize, neurons: usize) {
        self.neurons = neurons;
        self.columns.resize_with(self.columns.len().max(receptors), || (Aligned([0.0; STRIP]), false));
        self.columns[..receptors].iter_mut().for_each(|(_, is_used)| *is_used = false);
    }

    /// Whether none of so many `receptors` has any weights.
    pub fn is_empty(&self, receptors: usize) -> bool {
        self.columns[..receptors].iter().all(|(_, is_used)| !is_used)
    }

    #[inline(always)]
    pub fn of(&self, receptor: usize) -> &StripColumn<f64> {
        static ZEROS: StripColumn<f64> = Aligned([0.0; STRIP]);
        if let (column, true) = &self.columns[receptor] { column } else { &ZEROS }
    }

    #[inline(always)]
    pub fn of_mut(&mut self, receptor: usize) -> &mut StripColumn<f64> {
        let (neurons, (column, has_weights)) = (self.neurons, self.claim(receptor));
        if !has_weights {
            column[..neurons].fill(0.0);
        }
        column
    }

    /// A receptor's column, and whether it has any weights yet. If not, the caller has to write all of the strip's.
    #[inline(always)]
    pub fn claim(&mut self, receptor: usize) -> (&mut StripColumn<f64>, bool) {
        let (column, is_used) = &mut self.columns[receptor];
        (column, std::mem::replace(is_used, true))
    }

    /// Adds the `counts` of events of the neurons from the place `at` in the strip on. Their `weights` begin at `first`.
    #[inline(always)]
    pub fn add(&mut self, receptor: Receptor, weights: &Values, first: usize, at: usize, counts: &[u32]) {
        let (is_whole, counts) =
            (counts.len() == self.neurons, counts.iter().map(|count| f64::from(count.cast_signed())));
        match (weights, receptor) {
            // No events of a negative weight make -0, which must not get into the state.
            (&Values::Shared(weight), _) if is_whole && !self.columns[receptor.index(weight < 0.0)].1 => {
                let (column, is_used) = &mut self.columns[receptor.index(weight < 0.0)];
                for (sum, count) in column.iter_mut().zip(counts) {
                    *sum = count.mul_add(weight, 0.0);
                }
                *is_used = true;
            }
            (Values::Each(weights), Receptor::BySign) => {
                for ((at, count), &weight) in (at..).zip(counts).zip(&weights[first..]) {
                    self.of_mut(receptor.index(weight < 0.0))[at] += count * weight;
                }
            }
            _ => {
                let sums = self.of_mut(receptor.index(weights.at(first) < 0.0))[at..].iter_mut().zip(counts);
                weights.zip(
                    first,
                    sums,
                    #[inline(always)]
                    |(sum, count), weight| *sum += count * weight,
                );
            }
        }
    }
}
