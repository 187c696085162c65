//! How a script leaves its run.

use std::time::Duration;

use ranvier_engine::NUMERICS_VERSION;
use ranvier_epoch::close_open_run;
use ranvier_request::RunRequest;
use ranvier_store::{LastInputs, Store};

use super::{Controller, Course};
use crate::live::{ControlError, Script};
use crate::results::forget_scripts;

/// How long machines that have been told to leave are waited for.
pub(super) const FAREWELL: Duration = Duration::from_secs(5);

/// How a script has come to be done with its run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ScriptEnd {
    /// It had meant to go on, so it takes nothing back.
    Failed,
    /// It has not said that it is done. So it has given all its inputs, but no longer run is retired for it.
    Dropped,
    /// It has said so.
    Closed,
}

impl Controller {
    /// Commits all steps, and says in the log that the run ends here. Later calls can still take it further. The machines
    /// leave when the controller is dropped.
    pub async fn close(&mut self, script: &mut dyn Script) -> Result<(), ControlError> {
        self.leave_launch(script).await?;
        self.machines.settle(script, FAREWELL).await?;
        // From here on, later steps in the store may be the work of others.
        self.course.has_followed = false;
        self.course.failed.expect_no_late_commit();
        self.keep_last_inputs(false, script).await?;
        if let Some(run) = self.run_id() {
            self.note_failures(run, self.step()).await;
        }
        if let Some(run) = self.run_id().filter(|_| self.course.is_open) {
            let store = self.asked.store.of_run(run);
            close_open_run(&store, self.step()).await?;
            let log = store.existing_summary().await?;
            _ = Store::open(&self.asked.options.request.out)?.note_latest_end(&log, self.step()).await;
            self.course.is_open = false;
        }
        Ok(())
    }

    /// Lets followers end and removals pass, until the next step or read.
    pub async fn release(&mut self) {
        self.course.past = None;
        _ = tokio::time::timeout(FAREWELL, self.asked.hold(None)).await;
    }

    /// Closes the run for a script that is done with it. As for a launch, a run that has gone further is another one, unless
    /// it has been asked for this end before.
    pub async fn finish(&mut self, end: ScriptEnd, script: &mut dyn Script) -> Result<(), ControlError> {
        let Course { has_followed, past, failed, .. } = &self.course;
        let is_shorter = *has_followed && !past.as_ref().is_some_and(|past| failed.has_left(past));
        self.close(script).await?;
        if is_shorter {
            self.cut_short(end, script).await?;
        }
        if end != ScriptEnd::Failed {
            self.keep_last_inputs(true, script).await?;
        }
        let is_at_the_end = self.course.past.as_ref().is_none_or(|it| it.history.committed() <= self.step());
        if let Some(run) = self.asked.held.filter(|_| is_at_the_end) {
            let store = Store::open(&self.asked.options.request.out)?;
            _ = forget_scripts(&store, run, self.course.has_computed).await;
        }
        self.asked.hold(None).await;
        Ok(())
    }

    /// Replaces a run that has gone further than the script, or says that it stays.
    async fn cut_short(&mut self, end: ScriptEnd, script: &mut dyn Script) -> Result<(), ControlError> {
        let (step, ms) = (self.step(), self.asked.ms(self.step()));
        let Some(past) = self.course.past.as_ref().filter(|past| past.history.committed() > step) else {
            return Ok(());
        };
        if !(end == ScriptEnd::Closed && self.asked.options.request.overwrite)
            || self.asked.store.asked_ends(&past.history).await?.contains(&step)
        {
            let committed_ms = self.asked.ms(past.history.committed());
            return script.show(&format!(
                "warning: the store already holds {committed_ms} ms of this run, and keeps all of it; its first {ms} ms \
                 are what was asked for here"
            ));
        }
        let (replaces, model) = (Some(past.history.run()), self.stored_editor().await?.model());
        self.stage.begin_again();
        let request = RunRequest { duration_ms: Some(ms), may_be_empty: true, replaces, ..self.request() };
        self.launch(request, &model, script).await
    }

    /// Stores what has come after the last step, since no window has that.
    async fn keep_last_inputs(&self, is_complete: bool, script: &mut dyn Script) -> Result<(), ControlError> {
        let (store, editor, step) = (&self.asked.store, &self.stage.editor, self.step());
        let Some(run) = self.run_id() else { return Ok(()) };
        if store.run_id().await? != Some(run) {
            return Ok(());
        }
        let mut last = LastInputs { inputs: editor.inputs_at(step), model: None };
        if store.of_run(run).header().await?.is_some_and(|it| it.numerics != NUMERICS_VERSION) {
            // The run of another release stays as that has left it, since it could not read what this one writes.
            let kept = async { store.last_inputs(&store.of_run(run).existing_summary().await?, step).await };
            if is_complete && !last.inputs.give_the_same_as(&kept.await?) {
                script.show(
                    "warning: the weights and spikes that this script has given after its last step are not those that \
                     the store has, and a run of an earlier release is not changed; use a new store to keep them",
                )?;
            }
            return Ok(());
        }
        if self.course.changed_at == Some(step) {
            let network = self.asked.network(&self.stage).await?;
            if !store.has_lists(run, &network).await? {
                store.keep_lists(run, &network).await?;
            }
            last.model =
                Some(serde_json::from_str(&editor.model().to_json()).expect("a model's JSON is valid"));
        }
        Ok(store.keep_last_inputs(run, step, last, is_complete).await?)
    }
}
