//! The stretches of a run between the changes of its stimuli, and the rates to expect in each.

use std::cell::OnceCell;
use std::ops::Range;

use ranvier_model::{Network, Step, rates_after_hz, stimulus_changes};

/// Changes that follow each other sooner than this are one flickering stimulus, of which only the mean counts.
const SHORTEST_PHASE_MS: f64 = 50.0;

/// No more phases than this are looked at together.
pub(crate) const MOST_PHASES: usize = 8;

/// Some steps in which the populations fire at steady rates.
#[derive(Clone)]
pub(crate) struct Phase {
    pub steps: f64,
    pub rates_hz: Vec<f64>,
}

pub(crate) struct Phases<'a> {
    network: &'a Network,
    /// Each phase, from the step at which it begins to that at which it ends, and its rates by mean-field theory.
    phases: Vec<(Range<Step>, OnceCell<Vec<f64>>)>,
}

impl<'a> Phases<'a> {
    pub fn new(network: &'a Network) -> Self {
        let (changes, shortest) = (stimulus_changes(network), network.ceil_to_steps(SHORTEST_PHASE_MS));
        let changes = [&[0], &changes[..], &[Step::MAX]].concat();
        let long = changes.windows(2).filter(|pair| pair[1] - pair[0] >= shortest);
        let mut borders = [&[0], &long.flatten().copied().collect::<Vec<_>>()[..], &[Step::MAX]].concat();
        borders.dedup();
        Self { network, phases: borders.windows(2).map(|pair| (pair[0]..pair[1], OnceCell::new())).collect() }
    }

    /// The phases that begin in the `rest` of a run, whose windows have this `length`. One that is shorter than a window is
    /// left out, since it is over before a plan could be measured in it.
    pub fn coming(&self, rest: Range<Step>, length: Step) -> impl Iterator<Item = Range<Step>> + Clone {
        let first = self.phases.partition_point(|(phase, _)| phase.start < rest.start);
        let phases = self.phases[first..].iter().map(move |(phase, _)| phase.start..phase.end.min(rest.end));
        phases.filter(move |phase| phase.len() >= length as usize)
    }

    /// The longest phases of the `rest` of a run, stretched to stand for all of it. Their rates follow from those that were
    /// `measured` in a window, if any were.
    pub fn outlook(&self, rest: Range<Step>, measured: Option<(&Range<Step>, &[f64])>) -> Vec<Phase> {
        let phase = |(index, share): (usize, f64)| Phase {
            steps: share * rest.len() as f64,
            rates_hz: match measured {
                Some((window, measured_hz)) => self.scaled_hz(index, window, measured_hz),
                None => self.theory_hz(index).to_vec(),
            },
        };
        self.longest_in(&rest).into_iter().map(phase).collect()
    }

    /// The rates after step `at`, given those that were measured in a `window`.
    pub fn expected_rates_hz(&self, at: Step, window: &Range<Step>, measured_hz: &[f64]) -> Vec<f64> {
        let [first, last, wanted] = [window.start, window.end - 1, at].map(|step| self.index_of(step));
        // Phases that are shorter than a window pass too quickly to be followed.
        if first == wanted || last > first + 1 {
            return measured_hz.to_vec();
        }
        self.scaled_hz(wanted, window, measured_hz)
    }

    /// The theory is often wrong about a rate, so it is asked only by what factor the rate changes.
    fn scaled_hz(&self, wanted: usize, window: &Range<Step>, measured_hz: &[f64]) -> Vec<f64> {
        let passed = self.longest_in(window);
        let expected_hz = |(population, measured_hz): (usize, &f64)| {
            let mean_hz: f64 =
                passed.iter().map(|&(index, share)| share * self.theory_hz(index)[population]).sum();
            // Adding 1 Hz keeps the factor sane for a population that is nearly silent.
            let factor = (self.theory_hz(wanted)[population] + 1.0) / (mean_hz + 1.0);
            ((measured_hz + 1.0) * factor - 1.0).max(0.0)
        };
        measured_hz.iter().enumerate().map(expected_hz).collect()
    }

    /// The indices of the phases that have most of these `steps`, with shares that add up to 1.
    fn longest_in(&self, steps: &Range<Step>) -> Vec<(usize, f64)> {
        let steps = steps.start.min(steps.end.saturating_sub(1))..steps.end.max(1);
        let length = |index: usize| {
            let phase = &self.phases[index].0;
            f64::from(phase.end.min(steps.end) - phase.start.max(steps.start))
        };
        let mut longest = Vec::from_iter(self.index_of(steps.start)..=self.index_of(steps.end - 1));
        longest.sort_by(|&a, &b| length(b).total_cmp(&length(a)));
        longest.truncate(MOST_PHASES);
        let all: f64 = longest.iter().copied().map(length).sum();
        longest.into_iter().map(|index| (index, length(index) / all)).collect()
    }

    fn index_of(&self, step: Step) -> usize {
        self.phases.partition_point(|(phase, _)| phase.end <= step)
    }

    fn theory_hz(&self, index: usize) -> &[f64] {
        let (phase, rates_hz) = &self.phases[index];
        rates_hz.get_or_init(|| rates_after_hz(self.network, phase.clone()))
    }
}
