//! What a controller has given a run between its steps. It is committed with the window that it first acts in.
//!
//! Unlike spikes and state, inputs cannot be computed again. So they have parts of their own, which stay as long as the log.

use std::ops::Range;

use bytes::Bytes;
use ranvier_model::{Change, Digest, Edit, Editor, Model, ModelError, Step};
use serde::{Deserialize, Serialize};

use crate::layout::INPUTS;
use crate::part::{Section, SectionFilter, SectionKind, damaged, malformed};
use crate::{Commit, LogSummary, ModelChange, Result, Store};

/// What a controller did while the run stood at one step.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Input {
    /// The last step that had been taken. The edits act from the next one on.
    pub step: Step,
    /// [`Edit`]s of the model, in their order. Each can be made in place.
    pub edits: Vec<Bytes>,
    /// What the controller was told, each after a digest of its question. No result depends on these: they only spare a
    /// script that is run again the work of computing them.
    pub answers: Vec<(Digest, Bytes)>,
}

impl Input {
    /// Whether there is nothing to keep.
    pub fn is_empty(&self) -> bool {
        self.edits.is_empty() && self.answers.is_empty()
    }

    /// The memory that it takes.
    pub fn bytes(&self) -> usize {
        let contents = self.edits.iter().chain(self.answers.iter().map(|(_, answer)| answer));
        size_of::<Self>() + contents.map(|bytes| size_of::<(Digest, Bytes)>() + bytes.len()).sum::<usize>()
    }

    /// Makes its edits, and gives what they change.
    pub fn apply_to(&self, editor: &mut Editor) -> Result<Vec<Change>> {
        editor.forget_before(self.step);
        let unfit =
            |why| damaged(INPUTS, format!("have an edit at step {} that cannot be made: {why}", self.step));
        let apply = |edit: &Bytes| {
            let edit =
                Edit::from_bytes(edit).ok_or_else(|| unfit("this release does not know it".to_owned()))?;
            editor.apply_stored(&edit, self.step).map_err(|error| unfit(error.to_string()))
        };
        self.edits.iter().map(apply).collect()
    }

    /// `None` if it has no edits.
    pub fn edit_summary(&self) -> Option<EditSummary> {
        let digest = |(place, edit): (u64, &Bytes)| digest_of_bytes(&[self.step.into(), place], edit);
        let digest = (0..).zip(&self.edits).map(digest).reduce(|a, b| a + b)?;
        Some(EditSummary { first: self.step, last: self.step, digest })
    }
}

/// The digest of one item that consists of some words and some bytes.
pub fn digest_of_bytes(words: &[u64], bytes: &[u8]) -> Digest {
    let (whole, rest) = bytes.as_chunks();
    let whole = whole.iter().map(|&word| u64::from_le_bytes(word));
    let rest = rest.iter().map(|&byte| byte.into()).chain([bytes.len() as u64]);
    Digest::of(&Vec::from_iter(words.iter().copied().chain(whole).chain(rest)))
}

/// Says when there were edits, and tells them from any others.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EditSummary {
    /// The step of the first.
    pub first: Step,
    /// The step of the last.
    pub last: Step,
    /// Of them all, with their steps and their order.
    pub digest: Digest,
}

impl EditSummary {
    /// The summary of all these together. `None` stands for no edits.
    pub fn of_all(summaries: impl IntoIterator<Item = Option<Self>>) -> Option<Self> {
        summaries.into_iter().flatten().reduce(|a, b| Self {
            first: a.first.min(b.first),
            last: a.last.max(b.last),
            digest: a.digest + b.digest,
        })
    }
}

impl LogSummary {
    /// All committed edits. Those of a parent are not included.
    pub fn edits(&self) -> Option<EditSummary> {
        self.last_commit()?.edits
    }
}

impl Store {
    /// The inputs that were committed with a window, in order.
    pub async fn inputs_of(&self, commit: &Commit) -> Result<Vec<Input>> {
        let mut inputs = Vec::new();
        for (key, part) in commit.inputs.iter().flat_map(|parts| parts.files(INPUTS)).collect::<Vec<_>>() {
            for section in self.read_part(&key, part, &SectionFilter::everything()).await? {
                inputs.extend(section.into_inputs().ok_or_else(|| malformed(&key))?);
            }
        }
        Ok(inputs)
    }

    /// The committed inputs with edits that were given while the run stood at one of these `steps`, without their answers.
    pub async fn edits(&self, log: &LogSummary, steps: Range<Step>) -> Result<Vec<Input>> {
        let Some(all) = log.edits() else { return Ok(Vec::new()) };
        let steps = steps.start.max(all.first)..steps.end.min(all.last + 1);
        if steps.is_empty() {
            return Ok(Vec::new());
        }
        let (mut reader, mut found) = (self.read_commits(log, steps.clone()), Vec::new());
        while let Some(commits) = reader.next_batch().await? {
            for commit in commits {
                if commit.edits.is_some_and(|edits| edits.last >= commit.start.max(steps.start)) {
                    let inputs = self.inputs_of(&commit).await?.into_iter();
                    let wanted =
                        inputs.filter(|input| steps.contains(&input.step) && !input.edits.is_empty());
                    found.extend(wanted.map(|input| Input { answers: Vec::new(), ..input }));
                }
            }
        }
        Ok(found)
    }

    /// The first of these `steps` at which a committed edit was given.
    pub async fn first_edit(&self, log: &LogSummary, steps: Range<Step>) -> Result<Option<Step>> {
        if let Some(first) = log.edits().map(|all| all.first).filter(|first| steps.contains(first)) {
            return Ok(Some(first));
        }
        Ok(self.edits(log, steps).await?.first().map(|input| input.step))
    }

    /// The committed edits that act on any step through `step`.
    pub async fn edits_through(&self, log: &LogSummary, step: Step) -> Result<Option<EditSummary>> {
        if log.edits().is_none_or(|all| all.last < step) {
            return Ok(log.edits());
        }
        let Some(commit) = self.commits(log, step..step + 1).await?.pop() else { return Ok(log.edits()) };
        let earlier = self.commits(log, commit.start.saturating_sub(1)..commit.start).await?.pop();
        let within = self.edits(log, commit.start..step).await?;
        let earlier = earlier.and_then(|earlier| earlier.edits);
        Ok(EditSummary::of_all(within.iter().map(Input::edit_summary).chain([earlier])))
    }

    /// The model that has computed `step`, or would compute it: that of the [change in force](Self::change_in_force), with
    /// the edits since. It is given as a change at the last of those. `None` if it is the model of the header.
    ///
    /// Variables that were set and spikes that were given are left out once they are past. This reads all those edits.
    pub async fn model_in_force(&self, log: &LogSummary, step: Step) -> Result<Option<ModelChange>> {
        let (change, header) = (self.change_in_force(log, step).await?, log.header());
        let since = change.as_ref().map_or(header.start(), |change| change.step);
        let inputs = self.edits(log, since..step).await?;
        let Some(last) = inputs.last().map(|input| input.step) else { return Ok(change) };
        let change = change.unwrap_or_else(|| ModelChange {
            recorded_since: None,
            step: since,
            model: header.model.clone(),
            lists: header.lists.clone(),
            fingerprint: Digest::default(),
            dead_through: None,
            calmed_at: None,
            last_model: None,
        });
        let unfit =
            |error: ModelError| damaged(INPUTS, format!("are for a model that cannot be read: {error}"));
        let model = Model::from_tree(change.model).map_err(unfit)?;
        let network = model.check_for_reading().map_err(unfit)?;
        let mut editor = Editor::new(model, network);
        inputs.iter().try_for_each(|input| input.apply_to(&mut editor).map(drop))?;
        editor.forget_before(step.min(log.committed()));
        let model = serde_json::from_str(&editor.model().to_json()).expect("a model's JSON is valid");
        Ok(Some(ModelChange { step: last, model, ..change }))
    }
}

impl Section {
    /// `None` if there are none.
    pub(crate) fn of_inputs(inputs: &[Input]) -> Option<Self> {
        let (first_step, body) = (inputs.first()?.step, postcard::to_stdvec(inputs).expect("plain data"));
        // Sections are chosen by their neurons, and one that names none would never be read.
        Some(Self::new(SectionKind::Inputs, 0..1, first_step, inputs.len(), body.into()))
    }

    /// `None` if it is malformed.
    pub(crate) fn into_inputs(self) -> Option<Vec<Input>> {
        postcard::from_bytes(&self.body).ok().filter(|_| self.header.kind == SectionKind::Inputs)
    }
}
