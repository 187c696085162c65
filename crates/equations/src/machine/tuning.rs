//! Fitting the loop of a silent step to what some neurons really do.
//!
//! Many of a model's conditions nearly always have one outcome: a stimulus is off, a neuron has not just fired, or a value
//! is within its bounds. So from time to time a sample of the neurons is watched, and the loop is compiled again with
//! those outcomes as requirements. A neuron that breaks one is rejected, so all of this decides only the speed.

use fearless_simd::Level;
use ranvier_jit::{Assumptions, ColumnLoop, FinishedTrace, LANES, Profile};

/// Watching and compiling take about as long as half a million steps of a neuron. So they first come after several times
/// that many, and then after twice as many each time, up to the second number.
const NEURON_STEPS_BETWEEN_PROFILES: [u64; 2] = [1 << 21, 1 << 26];
/// One batch of neurons is watched in each of so many steps.
const WATCHED_STEPS: usize = 128;
/// The loop is dropped if its assumptions have rejected more than this share of the neurons in each step...
const MOST_REJECTED_SHARE: f64 = 0.004;
/// ...and, on top of that, all of them in so many steps.
const FORGIVEN_STEPS: f64 = 2.0;

/// The quickest known loop for one set of neurons, and the search for a better one.
#[derive(Default)]
pub struct Tuning {
    tuned: Option<TunedLoop>,
    /// The neurons' steps since the last profile, and how many profiles there have been.
    neuron_steps: u64,
    profiles: u32,
    /// While they are watched: what has been seen, and in how many steps.
    watching: Option<(Profile, usize)>,
}

struct TunedLoop {
    code: ColumnLoop,
    assumptions: Assumptions,
    /// The share of the neurons that are expected to be rejected in a step, with those that the assumptions may reject.
    allowed_share: f64,
    /// How many more it may reject, as a share of the neurons.
    credit: f64,
}

impl Tuning {
    /// Whether its loop has assumptions now.
    pub fn is_tuned(&self) -> bool {
        self.tuned.is_some()
    }

    pub(super) fn code(&self) -> Option<&ColumnLoop> {
        self.tuned.as_ref().map(|tuned| &tuned.code)
    }

    pub(super) fn is_watching(&self) -> bool {
        self.watching.is_some()
    }

    /// If so: the first neuron of the batch to watch in this step, among so many `neurons`, and where to note what it does.
    pub(super) fn watched(&mut self, neurons: usize) -> Option<(usize, &mut Profile)> {
        let ((profile, steps), batches) = (self.watching.as_mut()?, neurons.div_ceil(LANES));
        Some((*steps * batches.div_ceil(WATCHED_STEPS) % batches * LANES, profile))
    }

    /// Takes note of a step of so many `neurons`, of which some were `rejected` although they did not fire.
    pub(super) fn end_step<'a>(
        &mut self,
        trace: impl FnOnce() -> &'a FinishedTrace,
        level: Level,
        neurons: usize,
        rejected: usize,
    ) {
        if let Some(TunedLoop { allowed_share, credit, .. }) = &mut self.tuned {
            *credit = FORGIVEN_STEPS.min(*credit + *allowed_share - rejected as f64 / neurons as f64);
        }
        self.tuned.take_if(|tuned| tuned.credit < 0.0);

        let [first, most] = NEURON_STEPS_BETWEEN_PROFILES;
        self.neuron_steps += neurons as u64;
        match &mut self.watching {
            None if self.neuron_steps >= most.min(first << self.profiles.min(16)) => {
                self.watching = Some(Default::default())
            }
            None => {}
            Some((_, steps)) if *steps + 1 < WATCHED_STEPS => *steps += 1,
            Some((profile, _)) => {
                let (assumptions, allowed_share) =
                    (profile.assumptions(), profile.rejected_share() + MOST_REJECTED_SHARE);
                let same = self
                    .tuned
                    .take()
                    .filter(|tuned| tuned.assumptions == assumptions)
                    .map(|tuned| tuned.code);
                let code = same.or_else(|| ColumnLoop::new(&trace().with_shortcuts(&assumptions), level));
                self.tuned =
                    code.map(|code| TunedLoop { code, assumptions, allowed_share, credit: FORGIVEN_STEPS });
                (self.neuron_steps, self.profiles, self.watching) =
                    (0, self.profiles.saturating_add(1), None);
            }
        }
    }
}
