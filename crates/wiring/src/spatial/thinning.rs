//! From sources to their synapses' targets: rows draw candidates, and the profile keeps some of them.

use fearless_simd::prelude::*;
use fearless_simd::{mask32x16, u32x16};
use ranvier_model::Degree;
use ranvier_simd::{self as simd, LANES, dispatch};
use ranvier_space::{BINS, Bounds, Offsets};

use super::cells::Cells;
use super::rows::Columns;
use super::sampler::{CandidateProcess, Sampler, arrival, time_of};
use crate::batch::{BATCH, BatchColumn};

/// The last arrival that each neuron with a fixed degree keeps.
#[derive(Clone, Copy)]
pub enum Thresholds<'a> {
    None,
    /// For each of the sources that are sampled.
    OfSources(&'a [u64]),
    /// For each target of the cells.
    OfTargets(&'a [u64]),
}

/// At most a batch of candidates.
#[derive(Default)]
pub struct Candidates {
    pub columns: Columns,
    pub offsets: Offsets,
    probabilities: Vec<f64>,
    /// 1 for each that is a synapse, and else 0.
    is_kept: BatchColumn,
}

#[derive(Default)]
pub struct Scratch {
    rows: Columns,
    candidates: Candidates,
    open: Vec<(usize, usize)>,
    points: Vec<[f64; 3]>,
}

impl Candidates {
    #[inline(always)]
    pub fn are_kept<S: Simd>(&self, simd: S, at: usize) -> mask32x16<S> {
        simd::load(simd, &self.is_kept[..], at).simd_gt(0)
    }

    pub fn count_kept(&self) -> u32 {
        self.is_kept[..self.columns.len].iter().sum()
    }

    /// The places of those that are synapses.
    pub fn kept(&self) -> impl Iterator<Item = usize> {
        self.is_kept[..self.columns.len]
            .iter()
            .enumerate()
            .filter(|(_, is_kept)| **is_kept > 0)
            .map(|(at, _)| at)
    }

    pub fn arrival(&self, at: usize) -> u64 {
        arrival(self.columns.heights[at], self.probabilities[at], self.columns.words[at])
    }
}

impl Sampler {
    /// Draws the rows of some `sources`, and shows their candidates a batch at a time. A candidate's *slot* is the
    /// place of its source in that list.
    pub fn sample(
        &self,
        cells: &Cells,
        sources: &[u32],
        thresholds: Thresholds,
        scratch: &mut Scratch,
        show: &mut dyn FnMut(&mut Candidates),
    ) {
        let Scratch { rows, candidates, open, points } = scratch;
        points.clear();
        points.extend(sources.iter().map(|&source| self.sources.at(source)));
        let mut thin = |candidates: &mut Candidates| {
            self.thin(cells, sources, points, thresholds, candidates);
            show(candidates);
            candidates.columns.len = 0;
        };
        let mut draw = |rows: &mut Columns, candidates: &mut Candidates| {
            self.begin(rows);
            while self.advance(rows) {
                if candidates.columns.len + rows.len > BATCH {
                    thin(candidates);
                }
                candidates.columns.append(rows, self.process);
            }
        };
        dispatch!(self.level, simd => for (slot, (&source, &point)) in sources.iter().zip(&*points).enumerate() {
            cells.visit(simd, &self.rule.profile, &Bounds::point(point), open, #[inline(always)] |node, bins| {
                let leaves = &cells.leaves[node];
                let times = match thresholds {
                    Thresholds::OfSources(each) => u32x16::splat(simd, time_of(each[slot])),
                    _ => u32x16::load_array(simd, leaves.times),
                };
                rows.push(bins.simd_lt(BINS as u32), [slot as u32, source], leaves, bins, times);
                if rows.len > BATCH - LANES {
                    draw(rows, candidates);
                }
            });
        });
        draw(rows, candidates);
        if candidates.columns.len > 0 {
            thin(candidates);
        }
    }

    /// Decides which candidates are synapses. `points` are the positions of the `sources`.
    #[inline(never)]
    fn thin(
        &self,
        cells: &Cells,
        sources: &[u32],
        points: &[[f64; 3]],
        thresholds: Thresholds,
        candidates: &mut Candidates,
    ) {
        let Candidates { columns, offsets, probabilities, is_kept } = candidates;
        self.find_targets(columns);
        let len = columns.len;
        let (slots, targets, heights) =
            (&columns.slots[..len], &columns.targets[..len], &columns.heights[..len]);
        // A cell may reach beyond the targets that are wanted, whose positions then need not be worked out.
        let (first, last, position_of) = (cells.targets.start, cells.targets.end - 1, self.targets.lookup());
        let (is_kept, metric) = (&mut is_kept[..len], &self.rule.profile.metric);
        let held = &mut columns.limits[..len];
        dispatch!(self.level, _simd => for (held, &target) in held.iter_mut().zip(targets) {
            *held = target.max(first).min(last);
        });
        let (source, held) = (move |at: usize| points[slots[at] as usize], &*held);
        match self.rule.degree {
            Degree::In(_) => {
                offsets.measure(self.level, metric, len, move |at| [position_of(held[at]), source(at)])
            }
            _ => offsets.measure(self.level, metric, len, move |at| [source(at), position_of(held[at])]),
        }
        self.rule.profile.probabilities(self.level, offsets, probabilities);

        let (probabilities, words) = (&probabilities[..len], &columns.words[..len]);
        let place = |at: usize| (held[at] - first) as usize;
        let arrives = |at: usize| arrival(heights[at], probabilities[at], words[at]);
        dispatch!(self.level, _simd => {
            is_kept.fill(1);
            keep(is_kept, #[inline(always)] |at| (probabilities[at] > 0.0) & (targets[at].wrapping_sub(first) <= last - first));
            match thresholds {
                Thresholds::None => keep(is_kept, #[inline(always)] |at| f64::from(f32::from_bits(heights[at])) <= probabilities[at]),
                Thresholds::OfSources(each) => keep(is_kept, |at| arrives(at) <= each[slots[at] as usize]),
                Thresholds::OfTargets(each) => keep(is_kept, |at| arrives(at) <= each[place(at)]),
            }
            if let Some(members) = &cells.members {
                keep(is_kept, |at| members.contains(place(at)));
            }
            if self.bars_autapses {
                match self.process {
                    CandidateProcess::Bernoulli => {
                        let sources = &columns.counters[0][..len];
                        keep(is_kept, #[inline(always)] |at| sources[at] != targets[at]);
                    }
                    _ => keep(is_kept, |at| sources[slots[at] as usize] != targets[at]),
                }
            }
        });
    }
}

/// Rejects the candidates of which something does not hold.
#[inline(always)]
fn keep(is_kept: &mut [u32], holds: impl Fn(usize) -> bool) {
    for (at, is_kept) in is_kept.iter_mut().enumerate() {
        *is_kept &= u32::from(holds(at));
    }
}
