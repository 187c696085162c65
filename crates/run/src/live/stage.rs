//! Where a script stands: its step, and its model with all that it has done to that.

use std::collections::HashSet;
use std::sync::Arc;

use bytes::Bytes;
use ranvier_model::{Change, Edit, Edited, Editor, Model, Network, Step};
use ranvier_store::{EditSummary, Input};

use crate::Error;
use crate::control::encode;

/// The stretch from one whole model on, as far as it has come.
#[derive(Clone)]
pub struct Stage {
    /// That model, with the run's own inputs. A launch is given this, and then the edits.
    pub first: Arc<Model>,
    /// The step after which it holds.
    pub since: Step,
    /// The edits of the steps that have been left behind.
    pub edits: Option<EditSummary>,
    /// The last step taken.
    pub step: Step,
    /// What the script has done at this step.
    pub input: Input,
    /// The changes of those edits that no launch has been given.
    pub changes: Vec<Bytes>,
    pub editor: Editor,
}

impl Stage {
    pub fn new(editor: Editor, step: Step) -> Self {
        let (first, input) = (Arc::new(editor.model()), Input { step, ..Input::default() });
        Self { first, since: step, edits: None, step, input, changes: Vec::new(), editor }
    }

    /// Makes the edited model a whole one.
    pub fn begin_again(&mut self) {
        *self = Self::new(self.editor.clone(), self.step);
    }

    /// Begins again with the `stored` model that the edits before this step have led to, so that those of this step stay
    /// edits. That takes one of which they make the script's own.
    pub fn begin_again_with(&mut self, mut stored: Editor) -> Result<(), Error> {
        let (first, ours) = (stored.model().as_of(self.step)?, self.editor.model().as_of(self.step)?);
        if self.input.apply_to(&mut stored).is_ok() && stored.model().as_of(self.step)?.is_spelt_like(&ours) {
            // The store's model names the files of an earlier process.
            (self.first, self.since, self.edits) = (Arc::new(first.with_settings_of(&ours)), self.step, None);
        } else {
            self.begin_again();
        }
        Ok(())
    }

    /// With all edits.
    pub fn network(&self) -> &Network {
        self.editor.network()
    }

    /// Makes all of the `edits`, or none.
    pub fn edit(&mut self, edits: &[Edit]) -> Result<(), Error> {
        let first = if let [edit] = edits { self.editor.ranges_first(edit, self.step) } else { None };
        let Some(ranges) = first else { return self.edit_at_once(edits) };
        let mut edited = self.clone();
        edited.edit_at_once(&[ranges])?;
        edited.edit_at_once(edits)?;
        *self = edited;
        Ok(())
    }

    fn edit_at_once(&mut self, edits: &[Edit]) -> Result<(), Error> {
        let (step, mut touched) = (self.step, HashSet::new());
        // A copy takes time in proportion to the model. Edits that leave each other alone can be checked beforehand.
        let is_sure = |edit| {
            subject(edit, self.editor.network()).is_none_or(|it| touched.insert(it))
                && self.editor.takes_in_place(edit, step)
        };
        let mut copy = (edits.len() > 1 && !edits.iter().all(is_sure)).then(|| self.editor.clone());
        let editor = copy.as_mut().unwrap_or(&mut self.editor);
        let changes = edits.iter().map(|edit| make(editor, edit, step)).collect::<Result<Vec<_>, _>>()?;
        copy.into_iter().for_each(|copy| self.editor = copy);
        if changes.contains(&None) {
            self.begin_again();
        } else {
            self.input.edits.extend(edits.iter().map(|edit| Bytes::from(edit.to_bytes())));
            self.changes.extend(changes.iter().flatten().map(encode));
        }
        Ok(())
    }

    /// The run has gone on to this `step`.
    pub fn arrive_at(&mut self, step: Step) {
        self.edits = EditSummary::of_all([self.edits, self.input.edit_summary()]);
        self.editor.forget_before(step);
        (self.step, self.input, self.changes) = (step, Input { step, ..Input::default() }, Vec::new());
    }
}

/// `None` if engines cannot make the edit in place. After an error nothing has changed.
fn make(editor: &mut Editor, edit: &Edit, step: Step) -> Result<Option<Change>, Error> {
    Ok(match editor.apply(edit, step)? {
        Edited::InPlace(change) => Some(change),
        Edited::Anew(edited) => {
            ranvier_engine::check(edited.network())?;
            *editor = *edited;
            None
        }
    })
}

/// Whether an edit changes the model itself. Any other only gives the run an input of its own.
pub fn changes_model(edit: &Edit, network: &Network) -> bool {
    matches!(edit, Edit::Set { .. } | Edit::Stimulus { .. }) && subject(edit, network).is_some()
}

/// What an edit changes that decides whether another is valid.
#[derive(PartialEq, Eq, Hash)]
enum Subject {
    Neurons { population: usize },
    Stimulus { population: usize, list: u8, index: usize },
    Weights,
}

fn subject(edit: &Edit, network: &Network) -> Option<Subject> {
    match *edit {
        Edit::Set { population, ref values, .. } => {
            let variables = network.populations.get(population)?.dynamics.assignable_variables();
            values
                .iter()
                .any(|(name, _)| !variables.contains(&&**name))
                .then_some(Subject::Neurons { population })
        }
        Edit::Spikes { population, .. } => Some(Subject::Neurons { population }),
        Edit::Stimulus { population, kind, index, .. } => {
            Some(Subject::Stimulus { population, list: kind as u8, index })
        }
        _ => Some(Subject::Weights),
    }
}
