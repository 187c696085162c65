//! Input from outside the network that differs from neuron to neuron, or changes in every step.
//!
//! The rest, which is mostly all, is quicker to find for a whole population: see `stimulus.rs` and `drive.rs`.

use std::cell::LazyCell;
use std::ops::Range;
use std::sync::Arc;

use fearless_simd::prelude::*;
use fearless_simd::{Level, f64x8, u32x16};
use ranvier_model::{Current, Drive, Receptor, Span, Step};
use ranvier_random::{Key, Purpose};
use ranvier_simd::{Aligned, LANES, dispatch, set_bits, wide};

use super::drive::{Counts, DriveColumns};
use super::keys::PopulationKeys;
use super::noise::NoiseSampler;
use super::signal::Signal;
use super::state::{STRIP, StripColumn};
use super::values::{Members, Values};
use super::words::Words;

/// How many different random words there are.
const WORDS: f64 = (1u64 << 32) as f64;

/// That input for one block. It holds only numbers that follow from the step: no state.
pub struct VaryingInput {
    level: Level,
    keys: PopulationKeys,
    dt_ms: f64,
    /// Counted from the start of the population.
    block: Range<u32>,
    /// Each with its place in the model's list, ascending.
    drives: Vec<(usize, VaryingDrive)>,
    amplitudes: Vec<(usize, Signal)>,
    noises: Vec<(usize, NoiseCurrent)>,
    /// The sum of the amplitudes and the noises in the last step, strip by strip, if any of them was on.
    currents_pa: Vec<StripColumn<f64>>,
    has_current: bool,
    /// Whether a current has been replaced since they were added up.
    is_outdated: bool,
}

struct VaryingDrive {
    rate_hz: Signal,
    /// The places of its members in the block, if many other neurons lie between them. Only these are then drawn for.
    scattered: Option<Vec<u32>>,
    /// While it is on: the mean number of events in a step, and the probability of none. There is one of each for each of the
    /// `scattered` members, or else for each place from the first member to the last.
    counts: Option<[Values; 2]>,
    dt_ms: f64,
    key: Key,
    weights: Values,
    receptor: Receptor,
}

struct NoiseCurrent {
    sampler: NoiseSampler,
    places: Range<usize>,
    steps: Range<Step>,
    std_pa: Values,
}

/// Puts an item with this `index` in its place among some `items`, or else removes the one that is there.
fn replace<T>(items: &mut Vec<(usize, T)>, index: usize, item: Option<T>) {
    let [first, end] = [index, index + 1].map(|index| items.partition_point(|it| it.0 < index));
    items.splice(first..end, item.map(|item| (index, item)));
}

impl VaryingInput {
    /// Nothing yet, for a `block` that is counted from the start of its population.
    pub fn new(level: Level, keys: PopulationKeys, dt_ms: f64, block: Range<u32>) -> Self {
        let (drives, amplitudes, noises, currents_pa, has_current, is_outdated) = Default::default();
        Self { level, keys, dt_ms, block, drives, amplitudes, noises, currents_pa, has_current, is_outdated }
    }

    /// Gives each of some `inputs` its share of the drive with this `index`, in the place of any that it had.
    pub fn set_drive<'a>(inputs: impl Iterator<Item = &'a mut Self>, index: usize, drive: &Drive) {
        let spans = LazyCell::new(|| Arc::<[Span]>::from(&drive.rate_hz[..]));
        for Self { level, keys, dt_ms, block, drives, .. } in inputs {
            let own = Members::of(&drive.neurons, block).filter(|_| !drive.is_uniform()).map(|members| {
                let keys = keys.child(Purpose::Drive, index);
                VaryingDrive {
                    scattered: members.places_if_scattered(),
                    weights: members.draw(&drive.weight, keys.fixed.child(Purpose::Parameter, 0)),
                    rate_hz: Signal::new(*level, Arc::clone(&spans), members, keys.fixed, *dt_ms),
                    counts: None,
                    dt_ms: *dt_ms,
                    key: keys.noise,
                    receptor: drive.receptor,
                }
            });
            replace(drives, index, own);
        }
    }

    /// The same for a current.
    pub fn set_current<'a>(inputs: impl Iterator<Item = &'a mut Self>, index: usize, current: &Current) {
        let spans = LazyCell::new(|| Arc::<[Span]>::from(&current.amplitude_pa[..]));
        for Self { level, keys, dt_ms, block, amplitudes, noises, is_outdated, .. } in inputs {
            let (members, keys) =
                (Members::of(&current.neurons, block), LazyCell::new(|| keys.child(Purpose::Current, index)));
            let noise = members.as_ref().zip(current.noise.as_ref()).map(|(members, noise)| NoiseCurrent {
                sampler: NoiseSampler::new(*level, noise, members, keys.noise, *dt_ms),
                std_pa: members.draw(&noise.std_pa, keys.fixed.child(Purpose::Parameter, 0)),
                places: members.places.clone(),
                steps: noise.steps.clone(),
            });
            let amplitude = (members.filter(|_| !current.is_uniform()))
                .map(|members| Signal::new(*level, Arc::clone(&spans), members, keys.fixed, *dt_ms));
            let has_own = amplitude.is_some() || noise.is_some();
            *is_outdated |= has_own || !amplitudes.is_empty() || !noises.is_empty();
            replace(amplitudes, index, amplitude);
            replace(noises, index, noise);
        }
    }

    /// Drops what is over after the step `now`, so that a loop which adds a pulse at each turn does not slow down.
    pub fn forget_through(&mut self, now: Step) {
        self.drives.retain(|(_, drive)| !drive.rate_hz.is_over(now));
        self.amplitudes.retain(|(_, amplitude)| !amplitude.is_over(now));
        self.noises.retain(|(_, noise)| noise.steps.end > now + 1);
        self.is_outdated |= self.has_current;
    }

    /// The memory that the input of one `block` takes at most.
    pub fn bytes(dt_ms: f64, drives: &[Drive], currents: &[Current], block: &Range<u32>) -> usize {
        let places = |view| Members::of(view, block).map_or(0, |members| members.places.len());
        let drives = drives.iter().filter(|drive| !drive.is_uniform());
        let drives = drives.map(|drive| {
            places(&drive.neurons) * (Signal::bytes_each(&drive.rate_hz) + 3 * size_of::<f64>())
        });
        let currents = currents.iter().map(|current| {
            let amplitude = if current.is_uniform() { 0 } else { Signal::bytes_each(&current.amplitude_pa) };
            let noise = current
                .noise
                .as_ref()
                .map_or(0, |noise| NoiseSampler::bytes_each(noise, dt_ms) + size_of::<f64>());
            places(&current.neurons) * (amplitude + noise)
        });
        match drives.chain(currents).sum() {
            0 => 0,
            bytes => bytes + block.len().next_multiple_of(STRIP) * size_of::<f64>(),
        }
    }

    /// Finds the rates and the currents of `step`.
    pub fn enter(&mut self, step: Step) {
        self.drives.iter_mut().for_each(|(_, drive)| drive.enter(step));
        let mut has_changed = std::mem::take(&mut self.is_outdated)
            || self.noises.iter().any(|(_, noise)| (noise.steps.start..=noise.steps.end).contains(&step));
        for (_, amplitude) in &mut self.amplitudes {
            has_changed |= amplitude.enter(step);
        }
        if has_changed {
            self.add_up_currents(step);
        }
    }

    /// The currents are added in the model's order, so the sums do not depend on which others a block has.
    fn add_up_currents(&mut self, step: Step) {
        let Self { amplitudes, noises, currents_pa, has_current, .. } = self;
        currents_pa.clear();
        currents_pa.resize(self.block.len().div_ceil(STRIP), Aligned([0.0; STRIP]));
        *has_current = false;
        for (_, amplitude) in amplitudes.iter() {
            let Some(values) = amplitude.values() else { continue };
            *has_current = true;
            dispatch!(self.level, _simd => for (first, sums) in pieces(currents_pa, &amplitude.members.places) {
                values.zip(first, sums.iter_mut(), #[inline(always)] |sum, pa| *sum += pa);
            });
        }
        for (_, NoiseCurrent { sampler, places, std_pa, .. }) in
            noises.iter_mut().filter(|(_, noise)| noise.steps.contains(&step))
        {
            let normals = sampler.at(step);
            *has_current = true;
            dispatch!(self.level, _simd => for (first, sums) in pieces(currents_pa, places) {
                let sums = sums.iter_mut().zip(&normals[first..]);
                std_pa.zip(first, sums, #[inline(always)] |(sum, &normal), std| *sum += std * f64::from(normal));
            });
        }
    }

    /// The current of each neuron of a `strip` in the step that was entered, unless all are 0.
    pub fn currents_pa(&self, strip: &Range<usize>) -> Option<&StripColumn<f64>> {
        self.has_current.then(|| &self.currents_pa[strip.start / STRIP])
    }

    /// Adds to each receptor's `inputs` the events that arrive at a `strip` in `step`, which was entered.
    pub fn add_drives(
        &self,
        strip: &Range<usize>,
        step: Step,
        words: &mut Words<STRIP>,
        counts: &mut Counts,
        inputs: &mut DriveColumns,
    ) {
        for (_, drive) in &self.drives {
            let members = &drive.rate_hz.members;
            let places = members.places.start.max(strip.start)..members.places.end.min(strip.end);
            let Some([means, chances_of_none]) = drive.counts.as_ref().filter(|_| !places.is_empty()) else {
                continue;
            };
            let (first, len, scattered) = match &drive.scattered {
                Some(all) => {
                    let [first, end] =
                        [places.start, places.end].map(|it| all.partition_point(|&at| (at as usize) < it));
                    (first, end - first, Some(&all[first..end]))
                }
                None => (places.start - members.places.start, places.len(), None),
            };
            dispatch!(self.level, simd => {
                let words = match scattered {
                    Some(places) => words.draw_scattered(simd, drive.key, self.block.start, places, step),
                    None => words.draw(simd, drive.key, members.first_index + first as u32, len, step),
                };
                if let (&Values::Shared(mean), &Values::Shared(chance)) = (means, chances_of_none) {
                    alike_counts(words, mean, chance, &mut counts[..words.len()]);
                } else {
                    let mut own = [Aligned([0.0; STRIP]), Aligned([1.0; STRIP])];
                    means.zip(first, own[0][..len].iter_mut(), #[inline(always)] |to, mean| *to = mean);
                    chances_of_none.zip(first, own[1][..len].iter_mut(), #[inline(always)] |to, chance| *to = chance);
                    for (nth, words) in words.as_chunks().0.iter().enumerate() {
                        counts.as_chunks_mut().0[nth] = own_counts(simd, words, &own[0].as_chunks().0[nth], &own[1].as_chunks().0[nth]);
                    }
                }
                match scattered {
                    Some(places) => drive.add_scattered(simd, places, &counts[..words.len()], strip.start, inputs),
                    None => inputs.add(drive.receptor, &drive.weights, first, places.start - strip.start, &counts[..len]),
                }
            });
        }
    }
}

impl VaryingDrive {
    /// Adds the `counts` of the members at some `places` to the `inputs` of the strip that begins at the place `first`.
    /// There are more counts to fill the last vector.
    #[inline(always)]
    fn add_scattered<S: Simd>(
        &self,
        simd: S,
        places: &[u32],
        counts: &[u32],
        first: usize,
        inputs: &mut DriveColumns,
    ) {
        for (places, &counts) in places.chunks(LANES).zip(counts.as_chunks().0) {
            let lanes = set_bits(u32x16::load_array(simd, counts).simd_gt(0).to_bitmask());
            for lane in lanes.take_while(|&lane| lane < places.len()) {
                let place = places[lane] as usize;
                let weight = self.weights.at(place - self.rate_hz.members.places.start);
                inputs.of_mut(self.receptor.index(weight < 0.0))[place - first] +=
                    f64::from(counts[lane]) * weight;
            }
        }
    }

    fn enter(&mut self, step: Step) {
        if self.rate_hz.enter(step) {
            self.counts = self.rate_hz.values().map(|rates_hz| {
                let first = self.rate_hz.members.places.start;
                let picked = self
                    .scattered
                    .as_ref()
                    .map(|places| rates_hz.pick(places.iter().map(|&it| it as usize - first)));
                let means = picked.as_ref().unwrap_or(rates_hz).map(|hz| hz.max(0.0) * self.dt_ms / 1000.0);
                let chances_of_none = means.map(|mean| libm::exp(-mean));
                [means, chances_of_none]
            });
        }
    }
}

/// The parts of the `columns` that hold `places`, each with its distance from the first of these.
#[inline(always)]
fn pieces<'a>(
    columns: &'a mut [StripColumn<f64>],
    places: &Range<usize>,
) -> impl Iterator<Item = (usize, &'a mut [f64])> {
    let Range { start, end } = *places;
    let strips = columns[..end.div_ceil(STRIP)].iter_mut().enumerate().skip(start / STRIP);
    strips.map(move |(strip, column)| {
        let first = strip * STRIP;
        (first.saturating_sub(start), &mut column[start.saturating_sub(first)..STRIP.min(end - first)])
    })
}

/// Poisson counts with these `means`, and these `chances` of 0. A word stands for a uniform number, and its count is how
/// many of the sums of the chances of 0, 1, 2... events lie below that.
#[inline(always)]
fn own_counts<S: Simd>(
    simd: S,
    words: &[u32; LANES],
    means: &[f64; LANES],
    chances: &[f64; LANES],
) -> [u32; LANES] {
    /// A whole number that is added to this lies in the low bits of the sum.
    const ZERO: f64 = (1u64 << 52) as f64;
    let mut uniforms = [0.0; LANES];
    for (uniform, &word) in uniforms.iter_mut().zip(words) {
        *uniform = (f64::from(word) + 0.5) / WORDS;
    }
    let uniforms = wide!(|i| f64x8::load_array(simd, uniforms.as_chunks().0[i]));
    let means = wide!(|i| f64x8::load_array(simd, means.as_chunks().0[i]));
    let mut chances = wide!(|i| f64x8::load_array(simd, chances.as_chunks().0[i]));
    let (mut sums, mut counts) = (chances, [f64x8::splat(simd, ZERO); 2]);
    for next_count in 1u32.. {
        let factor = 1.0 / f64::from(next_count);
        let [low, high] = wide!(|i| {
            let has_more = uniforms[i].simd_gt(sums[i]);
            counts[i] += has_more.select(f64x8::splat(simd, 1.0), f64x8::splat(simd, 0.0));
            chances[i] *= means[i] * factor;
            sums[i] += chances[i];
            has_more
        });
        if !(low | high).any_true() {
            break;
        }
    }
    let (counts, mut whole) = (wide!(|i| counts[i].to_array()), [0; LANES]);
    for (whole, count) in whole.iter_mut().zip(counts.as_flattened()) {
        *whole = count.to_bits() as u32;
    }
    whole
}

/// The very same `counts` where all have one `mean` and one `chance` of 0. The words then need no conversion.
#[inline(always)]
fn alike_counts(words: &[u32], mean: f64, mut chance: f64, counts: &mut [u32]) {
    let (greatest, mut sum) = (words.iter().fold(0, |most, &word| word.max(most)), chance);
    counts.fill(0);
    for next_count in 1u32.. {
        let least_above = (sum * WORDS - 0.5).floor() + 1.0;
        if least_above > f64::from(greatest) {
            break;
        }
        for (count, &word) in counts.iter_mut().zip(words) {
            *count += u32::from(word >= least_above as u32);
        }
        chance *= mean * (1.0 / f64::from(next_count));
        sum += chance;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Which of the two a neuron gets can depend on where its block ends.
    #[test]
    fn both_ways_give_the_same_counts_beside_each_edge() {
        for mean in [0.0, 1e-9, 0.4, 2.3, 90.0] {
            let none = libm::exp(-mean);
            let (mut chance, mut sum) = (none, none);
            for count in 1..200 {
                let edge = (sum * WORDS) as u32;
                let (words, mut alike) =
                    (std::array::from_fn(|at| edge.wrapping_add(at as u32).wrapping_sub(8)), [0; LANES]);
                alike_counts(&words, mean, none, &mut alike);
                assert_eq!(
                    alike,
                    dispatch!(Level::new(), simd => own_counts(simd, &words, &[mean; _], &[none; _]))
                );
                chance *= mean / f64::from(count);
                sum += chance;
            }
        }
    }
}
