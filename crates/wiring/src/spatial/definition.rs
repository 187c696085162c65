//! What the synapses of a patch are, in plain scalar code. The vector kernels are tested against this.

use std::f32::consts::{FRAC_1_SQRT_2, LN_2};
use std::ops::Range;

use fearless_simd::Level;
use ranvier_model::Degree;
use ranvier_random::Purpose;
use ranvier_space::{Bounds, Offsets};

use super::Patch;
use super::rows::{ATANH, BELOW_ONE, OVERSHOOT, UNIT};
use super::sampler::{CandidateProcess, Sampler, arrival, time_of};
use super::values::{Computed, Delay, nearest_step};
use crate::batch::TileSynapse;
use crate::entry::{ComputedWeights, TARGET_MASK};

struct Candidate {
    target: u32,
    height: f32,
    /// Settles ties.
    word: u32,
    /// That of its weight and its delay.
    counter: [u32; 2],
}

impl Patch {
    /// All synapses of the projection onto the patch. Each source looks at every cell.
    pub(crate) fn defined_synapses(&self) -> Vec<TileSynapse> {
        let (wiring, sampler, targets) = (&self.wiring, &self.wiring.sampler, &self.cells.targets);
        let (cells, mut synapses) = (sampler.targets.cells(targets, sampler.cell_size), Vec::new());
        let latest = self.thresholds.iter().copied().max().unwrap_or(0);
        for source in sampler.source_view.indices() {
            let threshold = match sampler.rule.degree {
                Degree::Out(degree) => wiring.source_thresholds.of(&wiring.sharing, degree, source),
                _ => latest,
            };
            for cell in &cells {
                let bin = sampler.rule.profile.bin(&Bounds::point(sampler.sources.at(source)), &cell.bounds)
                    as usize;
                if bin < sampler.bounds.len() {
                    let candidates =
                        sampler.candidates(source, &cell.neurons, bin, f32::from_bits(time_of(threshold)));
                    synapses.extend(candidates.iter().filter_map(|it| self.synapse(source, threshold, it)));
                }
            }
        }
        synapses
    }

    /// `None` if the candidate is rejected. `threshold` is that of its source, if that has one.
    fn synapse(&self, source: u32, threshold: u64, candidate: &Candidate) -> Option<TileSynapse> {
        let &Candidate { target, height, word, counter } = candidate;
        let (sampler, values, level) = (&self.wiring.sampler, &self.wiring.values, Level::baseline());
        if !self.cells.targets.contains(&target) || sampler.bars_autapses && source == target {
            return None;
        }
        sampler.target_view.position(target)?;
        let place = target - self.cells.targets.start;
        let (from, to) = (sampler.sources.at(source), sampler.targets.at(target));
        let pair = if let Degree::In(_) = sampler.rule.degree { [to, from] } else { [from, to] };
        let (mut offsets, mut result) = (Offsets::default(), Vec::new());
        offsets.measure(level, &sampler.rule.profile.metric, 1, |_| pair);
        sampler.rule.profile.probabilities(level, &mut offsets, &mut result);
        let probability = Some(result[0]).filter(|&it| it > 0.0)?;
        let is_kept = match sampler.rule.degree {
            Degree::Free => f64::from(height) <= probability,
            Degree::In(_) => arrival(height.to_bits(), probability, word) <= self.thresholds[place as usize],
            Degree::Out(_) => arrival(height.to_bits(), probability, word) <= threshold,
        };

        let [weight_word, delay_word] = values.words(counter);
        let mut compute = |value: &Computed, word| {
            offsets.draws = vec![value.draw(word)];
            offsets.evaluate(level, &value.formula, &mut result);
            value.held(result[0])
        };
        is_kept.then(|| TileSynapse {
            source,
            number: 0,
            delay: match &values.delay {
                Delay::Constant(steps) => *steps,
                Delay::Drawn(sampler) => sampler.draw(delay_word),
                Delay::Computed { in_ms, steps_a_ms } => {
                    nearest_step(compute(in_ms, delay_word), *steps_a_ms)
                }
            },
            entry: place
                | match &values.weight {
                    Some((weight, to_unit)) => ComputedWeights::entry(compute(weight, weight_word) * to_unit),
                    None => weight_word & !TARGET_MASK,
                },
        })
    }
}

impl Sampler {
    /// The row of a `source` in a `cell` that lies in this `bin`. Under a fixed degree it has at least those candidates
    /// that arrive by some `time`.
    fn candidates(&self, source: u32, cell: &Range<u32>, bin: usize, time: f32) -> Vec<Candidate> {
        let (bound, mut candidates) = (f32::from_bits(self.bounds[bin]), Vec::new());
        if let CandidateProcess::Bernoulli = self.process {
            let mut next = cell.start;
            loop {
                let [gap_word, height_word] = (self.numerics.words)(self.key, [source, next]);
                let gap = (exponential(gap_word) * f32::from_bits(self.gap_scales[bin])) as u32;
                if gap >= cell.end - next {
                    return candidates;
                }
                next += gap + 1;
                candidates.push(Candidate {
                    target: next - 1,
                    height: uniform(height_word) * bound,
                    word: 0,
                    counter: [source, next],
                });
            }
        }
        let (start @ [a, b], mut height) =
            (self.key.child(Purpose::Counts, 0).words([source, cell.start]), 0.0);
        for drawn in 0.. {
            let [wait_word, word] = (self.numerics.words)(self.key, [a, b.wrapping_add(drawn)]);
            let product = u64::from(word) * cell.len() as u64;
            let (rate, place, word) = match self.process {
                CandidateProcess::Distinct { places, .. } if drawn == places => break,
                CandidateProcess::Distinct { order, places } => {
                    (places - drawn, order.at(start, drawn), word)
                }
                _ => (cell.len() as u32, (product >> 32) as u32, product as u32),
            };
            height += exponential(wait_word) / rate as f32;
            if height > bound * time * OVERSHOOT {
                break;
            }
            if (place as usize) < cell.len() {
                candidates.push(Candidate {
                    target: cell.start + place,
                    height,
                    word,
                    counter: [a, b.wrapping_add(drawn + 1)],
                });
            }
        }
        candidates
    }
}

fn uniform(word: u32) -> f32 {
    ((word >> 1) as f32 + 0.5) * UNIT
}

fn exponential(word: u32) -> f32 {
    let u = uniform(word).min(BELOW_ONE);
    let shifted = (1.0 - u).to_bits() + (1f32.to_bits() - FRAC_1_SQRT_2.to_bits());
    let halvings = 127 - (shifted >> 23);
    let f = if halvings == 0 {
        -u
    } else {
        f32::from_bits((shifted & 0x007f_ffff) + FRAC_1_SQRT_2.to_bits()) - 1.0
    };
    let s = f / (f + 2.0);
    halvings as f32 * LN_2
        - s * ATANH[..4].iter().rfold(ATANH[4], |sum, coefficient| sum * (s * s) + coefficient)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn exponential_numbers_have_six_digits_from_the_smallest_to_the_largest() {
        for word in (0..=u32::MAX).step_by(100_003).chain(0..1000) {
            let exact = -libm::log1p(-f64::from(uniform(word).min(BELOW_ONE)));
            assert!((f64::from(exponential(word)) / exact - 1.0).abs() < 1e-6, "{word}");
        }
    }
}
