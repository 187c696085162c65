//! Keeps in the archives of the targets only what their own synapses need.
//!
//! A spike of a target is *awaited* by each synapse that will pair it with its source's last spike, once that source
//! fires again. An old spike that none awaits is dropped. An awaited one never is: to learn from it any earlier would
//! change the weight that is read, and the one that a run goes on with if its rule is changed or switched off.
//!
//! That is done at fixed steps, and from a target's own spikes and synapses alone, so no cut into blocks changes a bit.

use std::ops::Range;

use ranvier_model::{Stdp, Step};
use ranvier_simd::dispatch;

use super::StdpInput;
use super::archive::Archive;
use super::decay::LIFETIME_TAUS;

/// The time from one sweep over the archives to the next.
pub const SWEEP_INTERVAL_MS: f64 = 500.0;
/// Whatever is known of its sources, a target is given room for so many awaited spikes...
pub const USUALLY_AWAITED: usize = 64;
/// ...and for one more for so many of its synapses, since the more sources it has, the longer one of them is silent.
pub const SYNAPSES_A_SPIKE: usize = 64;
/// An archive with no more spikes than this is not worth a look at its synapses.
const FEW_SPIKES: usize = USUALLY_AWAITED / 2;
/// Nor is one that has grown by less than one part in so many.
const GROWTH_BEFORE_SWEEP: usize = 12;

/// How much of its past a target is expected to keep for so many `sources`, whose last spikes have these `ages` in ms.
pub fn awaited_ms(stdp: &Stdp, sources: f64, ages: &[(Range<f64>, f64)]) -> f64 {
    let lifetime_ms = LIFETIME_TAUS * stdp.params.get(stdp.rule().tau_plus);
    let covered = |(ages, share): &(Range<f64>, f64)| {
        // The lifetimes of the traces overlap by chance.
        let (length, lifetimes) = (ages.end - ages.start, sources * share * lifetime_ms.min(ages.end));
        -length * libm::expm1(-lifetimes / length)
    };
    ages.iter().map(covered).sum()
}

impl StdpInput {
    /// Sweeps the archives after this `step`.
    pub(super) fn forget(&mut self, step: Step) {
        // Every second sweep looks back twice as far, every fourth four times, and so on. So an archive that grows slowly
        // has its turn rarely, and nobody has to remember when that last was.
        let since = step - (self.sweep_steps << (step / self.sweep_steps).trailing_zeros());
        let is_due = |archive: &Archive| {
            let len = archive.spikes.len();
            len > FEW_SPIKES && GROWTH_BEFORE_SWEEP * (len - 1 - archive.last_through(since)) >= len
        };
        if !self.archives.iter().any(is_due) {
            return;
        }
        // A presynaptic spike that is still to come may be earlier than the spikes after this step.
        let recent = step.saturating_sub(self.lookahead + self.longest_delay + 1);
        // For each spike that may be dropped, where the longest run of awaited spikes ends that begins with it.
        let run_ends = self
            .archives
            .iter()
            .map(|archive| vec![0u32; if is_due(archive) { archive.last_through(recent) } else { 0 }]);
        let mut run_ends = Vec::from_iter(run_ends);
        dispatch!(self.level, simd => for (row, last) in self.last_spikes.iter().enumerate() {
            let faded = last.step.saturating_add(self.pairing_steps(last));
            for synapse in self.table.row(row) {
                let place = usize::from(self.table.places[synapse]);
                if run_ends[place].is_empty() {
                    continue;
                }
                let (archive, delay) = (&self.archives[place], self.table.delay_steps(synapse));
                let first = archive.first_after(simd, last.step.saturating_sub(delay));
                if let Some(end) = run_ends[place].get_mut(first) {
                    *end = (archive.first_after(simd, faded.saturating_sub(delay)) as u32).max(*end);
                }
            }
        });
        for (archive, run_ends) in self.archives.iter_mut().zip(run_ends).filter(|it| !it.1.is_empty()) {
            let mut end = 0;
            let awaited = (0..run_ends.len()).filter(|&at| {
                end = run_ends[at].max(end);
                at < end as usize
            });
            archive.keep(awaited.chain(run_ends.len()..archive.spikes.len()));
        }
    }
}
