//! The variables that the targets in one block hold for their synapses.

use std::ops::Range;

use fearless_simd::Level;
use ranvier_equations::{CompiledSynapse, LANES, SharedForm, SharedVariables};
use ranvier_model::{ElementType, NeuronStates, StateColumn, Step};

use super::SharedRule;
use crate::StateError;
use crate::columns::{list_column, missing, read_lists};
use crate::ordered::stdp::event_values::EventValues;

/// A target has a note for each event in its archive, and one before those for the last event that it has forgotten.
pub struct SharedByTargets {
    rule: SharedRule,
    /// Set if other projections may use the same.
    pub common: Option<SharedVariables>,
    /// The variables count their time as the synapses do, for which an event is so many steps later.
    delay_steps: Step,
    /// Each has the event's step, the variables as it leaves them, and the variables as it finds them.
    pub notes: EventValues,
    /// If not, no synapse reads them, and they are not kept up to date.
    pub is_used: bool,
    /// The recent events at which a variable was or became NaN. They are faults once they reach a synapse.
    pub invalid: Vec<InvalidEvent>,
}

#[derive(Clone, Copy)]
pub struct InvalidEvent {
    pub place: usize,
    pub step: Step,
    /// The index of the variable among those of the target.
    pub variable: usize,
}

impl SharedByTargets {
    /// Where a note has the step. That of the note for time 0 is minus infinity, so that no delay makes it later.
    pub const STEP: usize = 0;

    /// For so many `neurons`, whose synapses have this `form` and see their events so many `delay_steps` later.
    pub fn new(
        level: Level,
        compiled: &CompiledSynapse,
        form: &SharedForm,
        delay_steps: Step,
        neurons: usize,
    ) -> Self {
        let first = [&[f64::NEG_INFINITY][..], &form.target.initial, &form.target.initial].concat();
        let mut notes = EventValues::new(neurons, first.len(), !form.target.variables.is_empty());
        (0..neurons).for_each(|place| notes.push(place, first.iter().copied()));
        Self {
            rule: SharedRule::new(level, compiled, &form.target),
            common: form.ignores_delays.then(|| form.target.clone()),
            delay_steps: if form.ignores_delays { 0 } else { delay_steps },
            notes,
            is_used: true,
            invalid: Vec::new(),
        }
    }

    /// Where a note has the `nth` variable as the event leaves it.
    pub fn left(&self, nth: usize) -> usize {
        1 + nth
    }

    /// Where it has that as the event finds it.
    pub fn found(&self, nth: usize) -> usize {
        1 + self.rule.values.len() + nth
    }

    /// The last note of the neuron at a `place` whose step is at most `through`. Its synapses have all seen the first.
    pub fn last_through(&self, place: usize, through: f64) -> &[f64] {
        // An iterator over the notes would divide by their width, which takes longer than the search.
        let (notes, width) = (self.notes.of(place), self.notes.width);
        let mut start = notes.len() - width;
        while start > 0 && notes[start + Self::STEP] > through {
            start -= width;
        }
        &notes[start..start + width]
    }

    /// Takes the neuron at a `place` through an event in a `step`, which `carries` these of its own variables.
    pub fn take_event(&mut self, place: usize, step: Step, carries: &[f64]) {
        let len = self.rule.values.len();
        self.advance(place..place + 1, step);
        let mut note = Vec::with_capacity(self.notes.width);
        note.extend(
            std::iter::repeat_n(f64::from(step), 1 + len).chain(self.rule.values.iter().map(|it| it.0[0])),
        );
        self.rule.run_statements(1, |variable, lanes| lanes.fill(carries[variable]));
        note[1..].iter_mut().zip(&self.rule.values).for_each(|(left, values)| *left = values.0[0]);
        self.notes.push(place, note.iter().copied());
        self.check(place, &note);
    }

    fn check(&mut self, place: usize, note: &[f64]) {
        let len = self.rule.values.len();
        let variable = note[1 + len..].iter().chain(&note[1..]).position(|it| it.is_nan());
        self.invalid.extend(variable.map(|at| InvalidEvent {
            place,
            step: note[Self::STEP] as Step,
            variable: at % len,
        }));
    }

    /// The place and the index of each variable that has become NaN by the step `now`, since its neuron's last event.
    pub fn invalid_at(&mut self, now: Step) -> Vec<(usize, usize)> {
        let (neurons, mut invalid) = (self.notes.neurons(), Vec::new());
        for first in (0..if self.is_used { neurons } else { 0 }).step_by(LANES) {
            let places = first..neurons.min(first + LANES);
            self.advance(places.clone(), now);
            for (nth, values) in self.rule.values.iter().enumerate() {
                invalid.extend(places.clone().zip(values.0).filter(|it| it.1.is_nan()).map(|it| (it.0, nth)));
            }
        }
        invalid.retain(|&(place, nth)| !self.notes.at_depth(place, 0)[self.left(nth)].is_nan());
        invalid
    }

    /// Brings the variables at some `places` from their last events to a `step`, in the lanes of the rule.
    fn advance(&mut self, places: Range<usize>, step: Step) {
        let (rule, delay) = (&mut self.rule, f64::from(self.delay_steps));
        for (lane, place) in places.clone().enumerate() {
            let note = self.notes.at_depth(place, 0);
            (rule.clocks.0[lane], rule.steps.0[lane]) =
                ((note[Self::STEP] + delay).max(0.0), f64::from(step) + delay);
            rule.values.iter_mut().zip(&note[1..]).for_each(|(values, &left)| values.0[lane] = left);
        }
        rule.advance(places.len());
    }

    /// A column with this `name`, which has the notes of some `places`, each `through` a step.
    pub fn save(&self, name: &str, places: Range<usize>, through: impl Fn(usize) -> Step) -> StateColumn {
        let lists = places.map(|place| {
            let (notes, through) = (self.notes.of(place), f64::from(through(place)));
            let later =
                notes.chunks(self.notes.width).skip(1).filter(|note| note[Self::STEP] > through).count();
            &notes[..notes.len() - later * self.notes.width]
        });
        list_column(name, ElementType::F64, lists, |it| it.to_le_bytes())
    }

    /// Takes over that column of some `states`, whose first neuron has the place `first`.
    pub fn load(&mut self, name: &str, first: usize, states: &NeuronStates) -> Result<(), StateError> {
        self.invalid.retain(|it| !(first..first + states.neurons.len()).contains(&it.place));
        for (place, notes) in (first..).zip(read_lists(states, name, f64::from_le_bytes)?) {
            if notes.is_empty() || !notes.len().is_multiple_of(self.notes.width) {
                return Err(missing(states, name));
            }
            notes.chunks(self.notes.width).for_each(|note| self.check(place, note));
            self.notes.replace(place, notes);
        }
        Ok(())
    }
}
