//! A population's input from outside the network, as stretches of time in which it does not change.
//!
//! This is only the input that is the same for all of its neurons. `varying.rs` has the rest.

use std::collections::BTreeMap;
use std::ops::Range;

use ranvier_model::{Current, Drive, NeuronValue, Receptor, Span, Step};

/// Currents are added in whole multiples of 2⁻⁵⁷ pA. Their sum is then exact, so it depends neither on
/// their order nor on the currents that came and went before.
const PA_PER_COUNT: f64 = 1.0 / (1u64 << 57) as f64;

/// Finding the input of a step takes a binary search, however many times the input changes.
pub struct Stimulus {
    /// The weight and the receptor of each Poisson drive.
    pub drives: Vec<(NeuronValue, Receptor)>,
    /// Ascending. The first begins at step 0.
    segments: Vec<StimulusSegment>,
}

pub struct StimulusSegment {
    pub first_step: Step,
    pub current_pa: f64,
    /// The index and the rate in Hz of each drive that is on, by index.
    pub drives: Vec<(usize, f64)>,
}

enum Change {
    DriveStops { drive: usize },
    DriveStarts { drive: usize, rate_hz: f64 },
    Current { counts: i128 },
}

impl Stimulus {
    /// It holds for the steps after `now`.
    pub fn new(drives: &[Drive], currents: &[Current], now: Step) -> Self {
        let mut changes = BTreeMap::<Step, Vec<Change>>::from([(0, Vec::new())]);
        let mut during = |steps: &Range<Step>, start, stop| {
            changes.entry(steps.start).or_default().push(start);
            changes.entry(steps.end).or_default().push(stop);
        };
        // A drive's spans are in order, so where two meet the first stops before the second starts.
        for (drive, Drive { rate_hz, .. }) in
            drives.iter().enumerate().filter(|(_, drive)| drive.is_uniform())
        {
            for (steps, rate_hz) in constants(rate_hz, now) {
                during(steps, Change::DriveStarts { drive, rate_hz }, Change::DriveStops { drive });
            }
        }
        for current in currents.iter().filter(|current| current.is_uniform()) {
            for (steps, amplitude_pa) in constants(&current.amplitude_pa, now) {
                let counts = (amplitude_pa / PA_PER_COUNT) as i128;
                during(steps, Change::Current { counts }, Change::Current { counts: -counts });
            }
        }

        let (mut rates_hz, mut total_counts) = (BTreeMap::new(), 0);
        let segment = |(first_step, changes)| {
            for change in changes {
                match change {
                    Change::DriveStops { drive } => _ = rates_hz.remove(&drive),
                    Change::DriveStarts { drive, rate_hz } => _ = rates_hz.insert(drive, rate_hz),
                    Change::Current { counts } => total_counts += counts,
                }
            }
            let drives = rates_hz.iter().map(|(&drive, &rate_hz)| (drive, rate_hz)).collect();
            StimulusSegment { first_step, current_pa: total_counts as f64 * PA_PER_COUNT, drives }
        };
        let drives = drives.iter().map(|drive| (drive.weight.clone(), drive.receptor)).collect();
        Self { drives, segments: changes.into_iter().map(segment).collect() }
    }

    /// The segment that holds `step`, and the first step of the next.
    pub fn at(&self, step: Step) -> (&StimulusSegment, Step) {
        let next = self.segments.partition_point(|segment| segment.first_step <= step);
        (&self.segments[next - 1], self.segments.get(next).map_or(Step::MAX, |next| next.first_step))
    }
}

fn constants(spans: &[Span], now: Step) -> impl Iterator<Item = (&Range<Step>, f64)> {
    spans[spans.partition_point(|span| span.steps.end <= now)..]
        .iter()
        .filter_map(|span| Some((&span.steps, span.as_constant()?)))
}
