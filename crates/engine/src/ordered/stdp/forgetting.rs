//! Keeps in the archives of the targets only what their own synapses need.
//!
//! A spike of a target is *awaited* by each synapse that will pair it with its source's last spike, once that source
//! fires again. An old spike that none awaits is dropped. An awaited one never is: to learn from it any earlier would
//! change the weight that is read, and the one that a run goes on with if its rule is changed or switched off.
//!
//! That is done at fixed steps, and from a target's own spikes and synapses alone, so no cut into blocks changes a bit.

use std::ops::Range;

use ranvier_model::{Network, Projection, Step};

use super::catching_up::SWEEPS_A_CATCH_UP;
use super::decay::LIFETIME_TAUS;
use super::{SourceTraces, StdpInput};

/// Whatever is known of its sources, a target is given room for so many awaited spikes...
pub const USUALLY_AWAITED: usize = 64;
/// ...and for one more for so many of its synapses, since the more sources it has, the longer one of them is silent.
pub const SYNAPSES_A_SPIKE: usize = 64;
/// An archive with no more spikes than this is not worth a look at its synapses.
const FEW_SPIKES: usize = USUALLY_AWAITED / 2;
/// Even one archive costs a pass over all silent rows. So while it has room left, only one sweep in so many looks at it.
const SWEEPS_A_FULL_ONE: Step = 8;
/// None looks at one that has grown by less than one part in so many.
const GROWTH_BEFORE_SWEEP: usize = 12;

/// For how long after a source's spike the synapses of a `projection` await those of their targets, if they do.
pub fn lifetime_ms(projection: &Projection) -> Option<f64> {
    let of_rule = projection.trace_rule().map(|rule| rule.params.get(rule.kind().tau_plus));
    Some(LIFETIME_TAUS * of_rule.or_else(|| projection.synapse_equations()?.pairing_ms)?)
}

/// No event of a target matters to a spike that is further from it than so many steps, if a `projection` has equations with
/// `pairing_times`. It is the same for all such projections onto that population, so that it does not depend on the blocks.
pub fn pairing_steps(network: &Network, projection: &Projection) -> Option<Step> {
    let steps = |it: &Projection| {
        let lifetime = (it.synapse_equations().and(lifetime_ms(it))? / network.dt_ms).ceil() as Step;
        Some(lifetime.saturating_add(2 * (network.steps_to_sums(it) + network.delay_steps(it).end())))
    };
    steps(projection)?;
    network.projections.iter().filter(|it| it.target == projection.target).filter_map(steps).max()
}

/// How much of its past a target is expected to keep for so many `sources`, whose last spikes have these `ages` in ms.
pub fn awaited_ms(lifetime_ms: f64, sources: f64, ages: &[(Range<f64>, f64)]) -> f64 {
    let covered = |(ages, share): &(Range<f64>, f64)| {
        // The lifetimes of the traces overlap by chance.
        let (length, lifetimes) = (ages.end - ages.start, sources * share * lifetime_ms.min(ages.end));
        -length * libm::expm1(-lifetimes / length)
    };
    ages.iter().map(covered).sum()
}

impl StdpInput {
    /// As [`Self::sweep`], for equations with these [`pairing_steps`]. A target keeps its events that are so near to the present or to
    /// the last spike of any of its sources, and the last one before each such stretch.
    pub(super) fn sweep_events(&mut self, step: Step, pairing_steps: Step, traces: &SourceTraces) {
        if !step.is_multiple_of(SWEEPS_A_CATCH_UP * self.sweep_steps) {
            return;
        }
        let (targets, old) = (&mut *self.targets, step.saturating_sub(pairing_steps));
        let archives = &targets.archives;
        // For each event that may be dropped, where the longest run of awaited events ends that begins with it.
        let run_ends = (0..archives.all.len()).map(|place| vec![0; archives.last_through(place, old)]);
        let mut run_ends = Vec::from_iter(run_ends);
        for projection in self.projections.iter().filter(|projection| !projection.synapses.is_empty()) {
            let (table, reach) = (&projection.synapses.table, projection.synapses.reach() + 1);
            traces.of(projection.index).visit_rows(table, |last, synapses| {
                let (after, through) =
                    (last.step.saturating_sub(reach), last.step.saturating_add(pairing_steps));
                for place in synapses.take_while(|_| after < old).map(|synapse| table.place(synapse)) {
                    if let Some(end) = run_ends[place].get_mut(archives.last_through(place, after)) {
                        *end = (archives.last_through(place, through) + 1).max(*end);
                    }
                }
            });
        }
        for (place, run_ends) in run_ends.into_iter().enumerate() {
            let ends = run_ends.into_iter().scan(1, |end, own| {
                *end = own.max(*end);
                Some(*end)
            });
            let is_awaited = Vec::from_iter(ends.enumerate().map(|(at, end)| at < end));
            if is_awaited.contains(&false) {
                let is_kept = |at: usize| is_awaited.get(at).is_none_or(|&it| it);
                let events = std::mem::take(&mut targets.archives.all[place]).into_iter().enumerate();
                targets.archives.replace(place, events.skip(1).filter(|it| is_kept(it.0)).map(|it| it.1));
                targets.variables.retain(place, is_kept);
            }
        }
    }

    /// Sweeps the archives after this `step`, which all blocks have reached.
    pub(super) fn sweep(&mut self, step: Step, traces: &SourceTraces) {
        let Self { targets, projections, sweep_steps, .. } = self;
        let archives = &mut targets.archives;
        // Every second sweep looks back twice as far, every fourth four times, and so on. So an archive that grows slowly
        // has its turn rarely, and nobody has to remember when that last was.
        let since = step - (*sweep_steps << (step / *sweep_steps).trailing_zeros());
        let is_full = (step / *sweep_steps).is_multiple_of(SWEEPS_A_FULL_ONE);
        // Most sources have fired lately. What they await is kept without a look at their synapses.
        let lately = step.saturating_sub(
            projections
                .iter()
                .filter_map(|it| Some(it.rule.traces()?.decay.fast.lifetime))
                .fold(*sweep_steps, Step::min),
        );
        // A presynaptic spike that is still to come may be earlier than the spikes after this step.
        let reach = projections.iter().map(|it| it.synapses.reach() + 1).max().unwrap_or(0);
        let recent = lately.saturating_sub(reach);
        // For each spike that may be dropped, where the longest run of awaited spikes ends that begins with it.
        let run_ends = archives.all.iter().enumerate().map(|(place, spikes)| {
            let len = spikes.len();
            let synapses: usize =
                projections.iter().map(|it| it.synapses.table.count_onto(&(place..place + 1))).sum();
            let is_due = len
                > if is_full { FEW_SPIKES } else { USUALLY_AWAITED + synapses / SYNAPSES_A_SPIKE }
                && GROWTH_BEFORE_SWEEP * (len - 1 - archives.last_through(place, since)) >= len;
            vec![0u32; if is_due { archives.last_through(place, recent) } else { 0 }]
        });
        let mut run_ends = Vec::from_iter(run_ends);
        if run_ends.iter().all(Vec::is_empty) {
            return;
        }
        // Many others await all spikes from their last until those. Of these, only the earliest matters.
        let mut all_awaited_after = vec![Step::MAX; run_ends.len()];
        for projection in projections.iter().filter(|projection| !projection.synapses.is_empty()) {
            let (table, rule) = (
                &projection.synapses.table,
                projection.rule.traces().expect("an input has one kind of rule"),
            );
            traces.of(projection.index).visit_rows(table, |last, synapses| {
                let pairing_steps = rule.pairing_steps(&rule.with_initial_traces(*last));
                let (arrival, faded) = (rule.arrival(last.step), last.step.saturating_add(pairing_steps));
                for synapse in synapses.take_while(|_| last.step < lately.min(faded)) {
                    let (place, delay) = (table.place(synapse), table.delay_steps(synapse));
                    if run_ends[place].is_empty() {
                        continue;
                    }
                    let [seen, last_paired] = [arrival, arrival.saturating_add(pairing_steps)]
                        .map(|clock| projection.synapses.found_through(clock, delay));
                    let first_after = |step: Step| archives.last_through(place, step) + 1;
                    if faded >= lately {
                        all_awaited_after[place] = seen.min(all_awaited_after[place]);
                    } else if let Some(end) = run_ends[place].get_mut(first_after(seen)) {
                        *end = (first_after(last_paired) as u32).max(*end);
                    }
                }
            });
        }
        for (place, run_ends) in run_ends.into_iter().enumerate().filter(|it| !it.1.is_empty()) {
            let kept_from = run_ends.len().min(archives.last_through(place, all_awaited_after[place]) + 1);
            let (spikes, mut end) = (std::mem::take(&mut archives.all[place]), 0);
            let awaited = (0..kept_from).filter(|&at| {
                end = run_ends[at].max(end);
                at < end as usize
            });
            archives.replace(place, awaited.chain(kept_from..spikes.len()).map(|at| spikes[at]));
        }
    }
}
