//! The variables that the sources of one projection hold for their synapses.

use fearless_simd::Level;
use ranvier_equations::LANES;
use ranvier_model::{Projection, Step};

use super::SharedRule;

/// They are a part of the engine's table of those sources, and have its entries.
#[derive(Default)]
pub struct SourceVariables {
    /// `None` if there are no variables.
    rule: Option<SharedRule>,
    /// How many variables there are.
    pub len: usize,
    axonal_steps: Step,
    /// Entry after entry, as the source's last spike has left them.
    last: Vec<f64>,
    /// The [notes](Self::NOTES) of each spike since the threads met.
    notes: Vec<f64>,
}

/// A spike of the source with this entry, and the step of the one before. That is 0 if there was none.
pub struct SourceSpike {
    pub entry: usize,
    pub step: Step,
    pub previous: Step,
}

impl SourceVariables {
    /// A spike's notes have its source's variables so many times: as the spike before has left them, as this one finds them,
    /// and as it leaves them.
    pub const NOTES: usize = 3;

    /// Those of a `projection` at time 0, in so many `entries`.
    pub fn new(level: Level, projection: &Projection, entries: usize) -> Self {
        let compiled = projection.synapse_equations().map(|it| &it.compiled);
        let shared = compiled.and_then(|it| Some((it, &it.shared.as_ref()?.source)));
        let Some((compiled, source)) = shared.filter(|it| !it.1.variables.is_empty()) else {
            return Self::default();
        };
        Self {
            rule: Some(SharedRule::new(level, compiled, source)),
            len: source.variables.len(),
            axonal_steps: projection.stdp().map_or(0, |it| it.axonal_steps),
            last: source.initial.repeat(entries),
            notes: Vec::new(),
        }
    }

    /// Those of an `entry`, as its last spike has left them.
    pub fn of(&self, entry: usize) -> &[f64] {
        &self.last[entry * self.len..][..self.len]
    }

    pub fn of_mut(&mut self, entry: usize) -> &mut [f64] {
        &mut self.last[entry * self.len..][..self.len]
    }

    /// The notes of some `spikes`, which are counted from the threads' last meeting.
    pub fn notes(&self, spikes: std::ops::Range<usize>) -> &[f64] {
        &self.notes[spikes.start * Self::NOTES * self.len..spikes.end * Self::NOTES * self.len]
    }

    /// Takes the sources through their next `spikes`, which are by step.
    pub fn take(&mut self, spikes: impl Iterator<Item = SourceSpike>) {
        let Self { rule: Some(rule), len, axonal_steps, last, notes } = self else { return };
        let (len, mut entries, mut spikes) = (*len, [0; LANES], spikes.peekable());
        while let Some(first) = spikes.peek().map(|it| it.step) {
            let mut lanes = 0;
            // A source's second spike has to wait for the result of its first.
            while let Some(spike) = spikes.next_if(|it| lanes == 0 || lanes < LANES && it.previous < first) {
                entries[lanes] = spike.entry;
                rule.clocks.0[lanes] =
                    if spike.previous == 0 { 0.0 } else { (spike.previous + *axonal_steps).into() };
                rule.steps.0[lanes] = (spike.step + *axonal_steps).into();
                lanes += 1;
            }
            for (nth, values) in rule.values.iter_mut().enumerate() {
                values
                    .0
                    .iter_mut()
                    .zip(&entries[..lanes])
                    .for_each(|(value, entry)| *value = last[entry * len + nth]);
            }
            let start = notes.len();
            notes.resize(start + lanes * Self::NOTES * len, 0.0);
            let mut note = |rule: &SharedRule, which: usize| {
                for (lane, notes) in notes[start..].chunks_mut(Self::NOTES * len).enumerate() {
                    notes[which * len..]
                        .iter_mut()
                        .zip(&rule.values)
                        .for_each(|(note, values)| *note = values.0[lane]);
                }
            };
            note(rule, 0);
            rule.advance(lanes);
            note(rule, 1);
            rule.run_statements(lanes, |_, _| unreachable!("a source knows nothing of its targets"));
            note(rule, 2);
            for (nth, values) in rule.values.iter().enumerate() {
                values
                    .0
                    .iter()
                    .zip(&entries[..lanes])
                    .for_each(|(&value, entry)| last[entry * len + nth] = value);
            }
        }
    }

    /// Gives an `entry` the values that it had before its spike with this `index`.
    pub fn undo(&mut self, index: usize, entry: usize) {
        let len = self.len;
        self.last[entry * len..][..len].copy_from_slice(&self.notes[index * Self::NOTES * len..][..len]);
    }

    /// Call when the threads meet.
    pub fn forget_notes(&mut self) {
        self.notes.clear();
    }
}
