//! Input that a changed model gives to steps which a run has taken already, and which would therefore never act.

use std::ops::Range;

use ranvier_equations::SampledFunction;

use crate::error::{ModelError, Result};
use crate::{Current, Drive, Dynamics, Network, Population, Span, Step};

impl Network {
    /// Describes an assignment or a stimulus that is new in this network, and comes too late for a run that goes on from
    /// the state of `earlier` at `step`.
    pub fn missed_assignment(&self, earlier: &Self, step: Step) -> Option<String> {
        self.check_missed_input(earlier, step).err().map(|error| error.to_string())
    }

    pub(crate) fn check_missed_input(&self, earlier: &Self, now: Step) -> Result<()> {
        let of_populations = self.populations.iter().zip(&earlier.populations).find_map(|(ours, theirs)| {
            let what = self.missed_variable(ours, theirs, now).or_else(|| {
                let key = missed_stimulus(&ours.dynamics, &theirs.dynamics, now, self.time_ms(now))?;
                Some(format!("{key} is new only before {} ms", self.time_ms(now)))
            })?;
            Some(format!("populations.{}.{what}", ours.name))
        });
        let of_projections = || {
            self.projections.iter().zip(&earlier.projections).find_map(|(ours, theirs)| {
                let missed =
                    ours.assignments.iter().find(|it| it.step < now && !theirs.assignments.contains(it))?;
                Some(format!(
                    "projections.{}.assignments sets weights at {} ms",
                    ours.number,
                    self.time_ms(missed.step)
                ))
            })
        };
        of_populations.or_else(of_projections).map_or(Ok(()), |what| {
            let fix = format!("give it a time of {} ms or later, or start from time 0", self.time_ms(now));
            Err(ModelError::invalid(format!("{what}, which is past"), fix))
        })
    }

    fn missed_variable(&self, ours: &Population, theirs: &Population, now: Step) -> Option<String> {
        let missed = ours.assignments.iter().find(|it| it.step < now && !theirs.assignments.contains(it))?;
        let variable = ours.dynamics.state_variables()[missed.variable];
        Some(format!("assignments sets {variable} at {} ms", self.time_ms(missed.step)))
    }
}

/// The place within a population of a stimulus that is missed.
fn missed_stimulus(ours: &Dynamics, theirs: &Dynamics, now: Step, now_ms: f64) -> Option<String> {
    let ((drives, currents), (old_drives, old_currents)) = (ours.stimulus(), theirs.stimulus());
    let of_rate =
        |ours, theirs| Signal::of(ours).is_missed(&Signal::of(theirs), now).then(|| "params.rate".into());
    let of_parameters = match (ours, theirs) {
        (Dynamics::PoissonSource(ours), Dynamics::PoissonSource(theirs)) => of_rate(ours, theirs),
        (Dynamics::RenewalSource(ours), Dynamics::RenewalSource(theirs)) => {
            of_rate(&ours.rate_hz, &theirs.rate_hz)
        }
        (Dynamics::Equations(ours), Dynamics::Equations(theirs)) => {
            let mut pairs = ours.functions.iter().zip(&theirs.functions);
            let missed = pairs.find(|(ours, theirs)| differs_only_before(ours, theirs, now_ms));
            missed.map(|(function, _)| format!("params.{}", function.name))
        }
        _ => None,
    };
    of_parameters
        .or_else(|| Some(format!("poisson.{}", first_missed(drives, old_drives, now, Drive::is_missed)?)))
        .or_else(|| {
            Some(format!("currents.{}", first_missed(currents, old_currents, now, Current::is_missed)?))
        })
}

/// The place of an entry that is missed. Entries may move up when others are removed, so one that is missed beside the
/// earlier entry at its own place is also held against those that nothing else accounts for.
fn first_missed<T: PartialEq>(
    ours: &[T],
    theirs: &[T],
    now: Step,
    is_missed: impl Fn(&T, Option<&T>, Step) -> bool,
) -> Option<usize> {
    let mut left = Vec::from_iter((0..theirs.len()).filter(|&at| ours.get(at) != Some(&theirs[at])));
    (0..ours.len()).filter(|&at| is_missed(&ours[at], theirs.get(at), now)).find(|&at| {
        let namesake = left.iter().position(|&other| !is_missed(&ours[at], Some(&theirs[other]), now));
        namesake.map(|found| left.remove(found)).is_none()
    })
}

fn differs_only_before(ours: &SampledFunction, theirs: &SampledFunction, now_ms: f64) -> bool {
    let sample = |function: &'_ SampledFunction, at: usize| {
        let columns = function.columns.unwrap_or(1);
        function.values[at.min(function.values.len() / columns - 1) * columns..][..columns].to_vec()
    };
    let count = ours.values.len().max(theirs.values.len()) / ours.columns.unwrap_or(1);
    let present = ((now_ms / ours.interval_ms + 1e-9) as usize).min(count - 1);
    let is_same = |at| sample(ours, at) == sample(theirs, at);
    (ours.interval_ms, ours.columns) == (theirs.interval_ms, theirs.columns)
        && (present..count).all(is_same)
        && !(0..present).all(is_same)
}

impl Drive {
    /// Whether it only brings something new to the steps through `now`, where it takes the place of an `earlier` one.
    pub(crate) fn is_missed(&self, earlier: Option<&Self>, now: Step) -> bool {
        let is_alike = |it: &&Self| {
            (&it.neurons, &it.weight, it.receptor) == (&self.neurons, &self.weight, self.receptor)
        };
        Signal::of(&self.rate_hz)
            .is_missed(&Signal::of(earlier.filter(is_alike).map_or(&[], |it| &it.rate_hz)), now)
    }
}

impl Current {
    /// As [`Drive::is_missed`].
    pub(crate) fn is_missed(&self, earlier: Option<&Self>, now: Step) -> bool {
        let earlier = earlier.filter(|it| it.neurons == self.neurons);
        let [amplitude, old_amplitude] =
            [Some(self), earlier].map(|it| Signal::of(it.map_or(&[], |it| &it.amplitude_pa)));
        let [noise, old_noise] = [Some(self), earlier].map(|current| {
            let noise = current.and_then(|it| it.noise.as_ref());
            Signal(Vec::from_iter(noise.map(|it| (it.steps.clone(), (&it.std_pa, it.process)))))
        });
        (amplitude.has_new_past(&old_amplitude, now) || noise.has_new_past(&old_noise, now))
            && !amplitude.has_new_future(&old_amplitude, now)
            && !noise.has_new_future(&old_noise, now)
    }
}

/// Ascending stretches of steps, each with what a stimulus does in them.
struct Signal<T>(Vec<(Range<Step>, T)>);

impl<'a> Signal<&'a crate::Waveform> {
    fn of(spans: &'a [Span]) -> Self {
        Self(spans.iter().map(|span| (span.steps.clone(), &span.waveform)).collect())
    }
}

impl<T: PartialEq> Signal<T> {
    fn is_missed(&self, earlier: &Self, now: Step) -> bool {
        self.has_new_past(earlier, now) && !self.has_new_future(earlier, now)
    }

    /// Whether it does something through the step `now` that `earlier` does not. To leave something out is not new.
    fn has_new_past(&self, earlier: &Self, now: Step) -> bool {
        self.exceeds(earlier, 0..now + 1)
    }

    /// Whether it still acts after the step `now`, and differs there from `earlier`.
    fn has_new_future(&self, earlier: &Self, now: Step) -> bool {
        let future = || now + 1..Step::MAX;
        self.exceeds(&Self(Vec::new()), future())
            && (self.exceeds(earlier, future()) || earlier.exceeds(self, future()))
    }

    /// Whether it does something in one of these `steps` that `other` does not do in that step.
    fn exceeds(&self, other: &Self, steps: Range<Step>) -> bool {
        self.0.iter().any(|(own, action)| {
            let (mut step, end) = (own.start.max(steps.start), own.end.min(steps.end));
            for (covered, theirs) in &other.0[other.0.partition_point(|it| it.0.end <= step)..] {
                if step >= end || covered.start > step || theirs != action {
                    break;
                }
                step = covered.end;
            }
            step < end
        })
    }
}
