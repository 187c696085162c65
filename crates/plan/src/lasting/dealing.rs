//! Deals the neurons of lost machines out to the others, and moves nothing else.

use std::collections::{BTreeSet, VecDeque};
use std::iter::zip;
use std::ops::Range;

use super::RunForecaster;
use crate::forecast::greatest;
use crate::placement::{Layout, Segment};
use crate::{Memory, Options, Placement, Plan};

impl RunForecaster<'_> {
    /// The quickest such plan that fits, if the lost neurons have to catch up by so many `steps_behind`.
    pub fn plan_after_loss(&self, steps_behind: f64, options: &Options, memory: &dyn Memory) -> Option<Plan> {
        let (mean, orphans) = (&self.mean, self.orphans());
        let loads_s = mean.machines_s(&mean.segments_s(self.held.iter().cloned()));
        let mut least_loaded = Vec::from_iter(0..mean.machines.len());
        least_loaded.sort_by(|&a, &b| {
            loads_s[a].total_cmp(&loads_s[b]).then(mean.power(b).total_cmp(&mean.power(a)))
        });
        let idle = loads_s.iter().filter(|&&load_s| load_s == 0.0).count();
        let counts = (0..=least_loaded.len().ilog2()).map(|bits| 1 << bits).chain([idle, least_loaded.len()]);
        let mut choices = BTreeSet::from_iter(counts.map(|count| least_loaded[..count].to_vec()));
        // Those that have the rest of the same groups are in lock step with them already.
        let kin = self.held.iter().filter(|it| orphans.iter().any(|&(group, _)| group == it.group));
        choices.insert(Vec::from_iter(BTreeSet::from_iter(kin.map(|it| mean.hosts[it.rank as usize]))));
        // A user who chooses the placement wants every machine to work.
        let employs_all = |heirs: &Vec<usize>| least_loaded[..idle].iter().all(|it| heirs.contains(it));
        choices.retain(|heirs| {
            !heirs.is_empty() && (options.placement == Placement::Auto || employs_all(heirs))
        });

        let layerings = self.layerings();
        let layouts = choices.iter().flat_map(|heirs| {
            layerings.iter().map(|layers| {
                let dealt = layers.iter().flat_map(|groups| {
                    self.deal(
                        orphans.iter().filter(|(group, _)| groups.contains(group)).cloned().collect(),
                        heirs,
                    )
                });
                self.layout(self.held.iter().cloned().chain(dealt).collect())
            })
        });
        let score =
            |layout: &Layout| self.catching_up_s(&self.new_in(layout), steps_behind) + self.run_s(layout);
        self.least(layouts.collect(), score, options, memory)
    }

    /// How long heirs take for so many `steps` of the segments that they have `inherited`, and to build those again in their
    /// own engines.
    pub(super) fn catching_up_s(&self, inherited: &[Segment], steps: f64) -> f64 {
        let step_s =
            greatest(self.mean.machines_s(&self.mean.segments_s(inherited.iter().cloned())).into_iter());
        self.building_s(&self.burdens_by_rank(inherited)) + steps * step_s
    }

    /// Gives each rank of the `heirs` a stretch of the `spans`, in proportion to its power.
    fn deal(&self, mut spans: VecDeque<(usize, Range<u32>)>, heirs: &[usize]) -> Vec<Segment> {
        let mean = &self.mean;
        let ranks = Vec::from_iter(heirs.iter().flat_map(|&heir| mean.ranks[heir].clone()));
        let power = |&rank: &u32| {
            let host = mean.hosts[rank as usize];
            mean.power(host) / mean.ranks[host].len() as f64
        };
        let (mut power_left, mut segments) = (ranks.iter().map(power).sum::<f64>(), Vec::new());
        for (ranks_left, &rank) in zip((0..ranks.len()).rev(), &ranks) {
            let left_s: f64 = spans.iter().map(|(group, span)| mean.work_s(*group, span)).sum();
            let mut room_s = if ranks_left == 0 { f64::INFINITY } else { left_s * power(&rank) / power_left };
            power_left -= power(&rank);
            while let Some((group, span)) = spans.pop_front() {
                // Each rank pays for looking up the spikes, which is no part of its share.
                let fixed_s = mean.work_s(group, &(span.start..span.start + 1));
                let end = mean.end_within(group, &span, room_s + fixed_s);
                segments.extend((end > span.start).then_some(Segment { group, span: span.start..end, rank }));
                room_s -= mean.work_s(group, &span);
                if end < span.end {
                    spans.push_front((group, end..span.end));
                    break;
                }
            }
        }
        segments
    }
}
