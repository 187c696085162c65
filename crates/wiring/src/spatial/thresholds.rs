//! Finding the arrival at which a neuron has just the degree that its rule fixes.
//!
//! Its candidates are drawn up to a tentative time, and again up to a later one if too few have arrived. The answer
//! depends on none of those times, nor on which other neurons are worked out with it.

use std::ops::Range;
use std::sync::OnceLock;

use ranvier_space::Bounds;

use super::arrivals::Arrivals;
use super::cells::Cells;
use super::sampler::Sampler;
use super::thinning::{Scratch, Thresholds};
use super::{LISTED_SOURCES, chunks};
use crate::constants::LARGEST_CELL;

/// The thresholds of sources are found for this many together.
pub const SOURCES_AT_ONCE: u32 = 128;

/// For a fixed out-degree. They are found when they are first needed, since an engine hears only from some sources.
pub struct SourceThresholds(Vec<OnceLock<Vec<u64>>>);

impl SourceThresholds {
    pub fn new(sampler: &Sampler) -> Self {
        let is_needed = matches!(sampler.rule.degree, ranvier_model::Degree::Out(_));
        Self(vec![
            OnceLock::new();
            if is_needed {
                sampler.source_view.span().end.div_ceil(SOURCES_AT_ONCE) as usize
            } else {
                0
            }
        ])
    }

    /// The threshold of a `source` that shares its `degree` among the targets of these samplers.
    pub fn of(&self, sharing: &[Sampler], degree: u32, source: u32) -> u64 {
        let first = source / SOURCES_AT_ONCE * SOURCES_AT_ONCE;
        let find = || {
            of_sources(
                sharing,
                degree,
                first..first.saturating_add(SOURCES_AT_ONCE).min(sharing[0].source_view.span().end),
            )
        };
        self.0[(source / SOURCES_AT_ONCE) as usize].get_or_init(find)[(source - first) as usize]
    }
}

fn of_sources(sharing: &[Sampler], degree: u32, sources: Range<u32>) -> Vec<u64> {
    let bounds = Bounds::around(&Vec::from_iter(sources.clone().map(|source| sharing[0].sources.at(source))));
    let cells: Vec<_> = sharing.iter().map(|sampler| Cells::in_reach(sampler, &bounds)).collect();
    let share = |sampler: &Sampler| {
        f64::from(sampler.target_view.size()) / sampler.targets.root().neurons.len() as f64
    };
    let rate = sharing.iter().map(|sampler| sampler.rule.partners * share(sampler)).sum();
    let mut scratch = Scratch::default();
    search(degree, rate, sources.clone().map(|source| sharing[0].has_source(source)), |limits, arrivals| {
        let pending = sources.clone().zip(limits.iter().copied()).filter(|&(_, limit)| limit > 0);
        let (pending, limits): (Vec<u32>, Vec<u64>) = pending.unzip();
        for (sampler, cells) in sharing.iter().zip(&cells) {
            sampler.sample(
                cells,
                &pending,
                Thresholds::OfSources(&limits),
                &mut scratch,
                &mut |candidates| {
                    for at in candidates.kept() {
                        let source = pending[candidates.columns.slots[at] as usize];
                        arrivals[(source - sources.start) as usize].push(candidates.arrival(at));
                    }
                },
            );
        }
    })
}

/// The threshold of each of some `targets` of a sampler, which share their `degree` among the sources of others too.
/// It is 0 for those that the projection leaves out.
pub fn of_targets(own: &Sampler, sharing: &[Sampler], degree: u32, targets: &Range<u32>) -> Vec<u64> {
    let all_targets = own.targets.root().neurons.len() as f64;
    let rate =
        sharing.iter().map(|it| it.rule.partners * f64::from(it.source_view.size()) / all_targets).sum();
    let (mut thresholds, mut scratch) = (Vec::new(), Scratch::default());
    // Such a part is made of whole cells of every sampler.
    for part in own.targets.cells(targets, LARGEST_CELL) {
        let part = part.neurons.start.max(targets.start)..part.neurons.end.min(targets.end);
        let are_targets = part.clone().map(|target| own.target_view.position(target).is_some());
        thresholds.extend(search(degree, rate, are_targets, |limits, arrivals| {
            for sampler in sharing {
                let cells = Cells::covering(sampler, part.clone(), limits);
                for sources in chunks(cells.sources_in_reach(sampler, LISTED_SOURCES)) {
                    let sources: Vec<u32> = sources.filter(|&source| sampler.has_source(source)).collect();
                    sampler.sample(
                        &cells,
                        &sources,
                        Thresholds::OfTargets(limits),
                        &mut scratch,
                        &mut |candidates| {
                            for at in candidates.kept() {
                                arrivals[(candidates.columns.targets[at] - part.start) as usize]
                                    .push(candidates.arrival(at));
                            }
                        },
                    );
                }
            }
        }));
    }
    thresholds
}

/// The `degree`th arrival of each neuron that is `wanted`, and 0 for the others. They arrive at about this `rate`.
/// `draw` is given a tentative threshold for each, which is 0 if it is done, and adds the arrivals up to that.
fn search(
    degree: u32,
    rate: f64,
    wanted: impl Iterator<Item = bool>,
    mut draw: impl FnMut(&[u64], &mut [Arrivals]),
) -> Vec<u64> {
    let (degree, enough) = (degree as usize, f64::from(degree) + 4.0 * f64::from(degree).sqrt() + 4.0);
    let first_time = if rate > 1.0 { enough / rate } else { enough };
    let mut times: Vec<f64> = wanted.map(|is_wanted| if is_wanted { first_time } else { 0.0 }).collect();
    let (mut thresholds, mut arrivals) = (vec![0; times.len()], vec![Arrivals::default(); times.len()]);
    let mut least_growth = 1.1;
    while times.iter().any(|&time| time > 0.0) {
        assert!(
            times.iter().all(|&time| time < f32::MAX.into()),
            "a neuron has too few partners for its degree"
        );
        draw(
            &Vec::from_iter(times.iter().map(|&time| u64::from((time as f32).to_bits()) << 32)),
            &mut arrivals,
        );
        for ((time, threshold), arrivals) in times.iter_mut().zip(&mut thresholds).zip(&mut arrivals) {
            if arrivals.count() < degree {
                *time *= (enough / (arrivals.count() + 1) as f64).max(least_growth);
                *arrivals = Arrivals::default();
            } else if let Some(arrival) = arrivals.select(degree - 1) {
                (*time, *threshold) = (0.0, arrival);
            }
        }
        // Where a neuron needs nearly all its partners, the last of them come far later than their rate suggests.
        least_growth = (1.5 * least_growth).min(16.0);
    }
    thresholds
}
