//! One whole model of a script, with the edits that have been made to it since.

use std::io::Write;
use std::path::Path;
use std::sync::Arc;

use ranvier_model::{Change, Edit, Edited, Editor, Model, Network, Step};
use ranvier_request::{Experiment, ResolvedRequest, RunRequest};
use ranvier_store::{Downloads, EditSummary, Input};
use tempfile::TempPath;

use crate::Error;

pub struct Stage {
    /// The model's file, which is deleted when no launch needs it any more.
    pub model: Arc<TempPath>,
    /// The step after which it holds.
    pub step: Step,
    /// The edits of the steps that have been left behind.
    pub edits: Option<EditSummary>,
    has_edits: bool,
    /// A script that only calls `run` never needs this.
    loaded: Option<Loaded>,
}

struct Loaded {
    /// Its model is that of the file.
    experiment: Experiment,
    editor: Editor,
    _downloads: Downloads,
}

impl Stage {
    pub fn new(model: TempPath, step: Step) -> Self {
        Self { model: Arc::new(model), step, edits: None, has_edits: false, loaded: None }
    }

    /// A stage from `step` on, whose model is the edited one of this.
    pub fn successor(&self, step: Step, folder: &Path) -> Result<Self, Error> {
        Self::of_model(self.loaded().editor.model(), step, folder)
    }

    /// Begins again at `step`, with the `model` that the edits before that step have led to. Those at `step` stay edits.
    pub fn restate(&mut self, model: Model, step: Step, folder: &Path) -> Result<(), Error> {
        // The store's model names the files of an earlier process.
        let model = model.with_list_files_of(&self.experiment().model);
        let restated = Self::of_model(&model, step, folder)?;
        let mut loaded = self.loaded.take().expect("it has been compared");
        loaded.experiment.model = model;
        *self = Self { loaded: Some(loaded), has_edits: self.has_edits, ..restated };
        Ok(())
    }

    fn of_model(model: &Model, step: Step, folder: &Path) -> Result<Self, Error> {
        let mut file = tempfile::Builder::new()
            .prefix("model-")
            .suffix(".json")
            .make_in(folder, |path| std::fs::File::create_new(path))?;
        file.write_all(model.to_json().as_bytes())?;
        Ok(Self::new(file.into_temp_path(), step))
    }

    /// Reads and checks the model, which is that of the `request`.
    pub async fn load(&mut self, request: &RunRequest) -> Result<(), Error> {
        let ResolvedRequest { experiment, downloads, .. } = request.resolve().await?;
        let editor = Editor::new(experiment.model.clone(), Network::clone(&experiment.network));
        self.loaded = Some(Loaded { experiment, editor, _downloads: downloads });
        Ok(())
    }

    pub fn is_loaded(&self) -> bool {
        self.loaded.is_some()
    }

    /// Whether the model differs from that of the file.
    pub fn has_edits(&self) -> bool {
        self.has_edits
    }

    /// What the launch of this stage asks for.
    pub fn experiment(&self) -> &Experiment {
        &self.loaded().experiment
    }

    /// With all edits.
    pub fn network(&self) -> &Network {
        self.loaded().editor.network()
    }

    /// Makes an edit while the run stands at `step`. `None` if engines cannot make it in place, so that it needs a
    /// [`successor`](Self::successor).
    pub fn edit(&mut self, edit: &Edit, step: Step) -> Result<Option<Change>, Error> {
        let editor = &mut self.loaded.as_mut().expect("it is loaded").editor;
        let change = match editor.apply(edit, step)? {
            Edited::InPlace(change) => Some(change),
            Edited::Anew(edited) => {
                ranvier_engine::check(edited.network())?;
                *editor = *edited;
                None
            }
        };
        self.has_edits = true;
        Ok(change)
    }

    /// The run has gone from the step of this `input` to `step`.
    pub fn pass(&mut self, input: &Input, step: Step) {
        self.edits = EditSummary::of_all([self.edits, input.edit_summary()]);
        if let Some(loaded) = &mut self.loaded {
            loaded.editor.forget_before(step);
        }
    }

    fn loaded(&self) -> &Loaded {
        self.loaded.as_ref().expect("it is loaded")
    }
}
