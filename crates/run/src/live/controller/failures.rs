//! Calls that fail by the model's own doing: for a runaway, or for a step that it cannot take.
//!
//! A script may catch the error and go on in another way. Its run then has no trace of that call, and would refuse it in the next
//! pass. So each run that the script goes on in gets a [note](Failure) of the call.

use ranvier_model::{Digest, Step};
use ranvier_request::other_numerics;
use ranvier_store::{Failure, RunId, digest_of_bytes};

use super::Controller;
use crate::Error;

/// A call of this script that has failed.
pub struct Failed {
    /// Where it began.
    step: Step,
    /// All that decides its outcome, but for the steps before it.
    call: Digest,
    failure: Failure,
    /// The last run that has been given its note.
    noted_in: Option<RunId>,
}

impl Controller {
    /// That of a call from the present step to `until`. `None` if its model cannot be read any more.
    fn digest_of_call(&self, until: Step, ends_launch: bool) -> Option<Digest> {
        let model = self.stage.editor.model().as_of(self.step()).ok()?.meaning().ok()?;
        let rule = self.rate_rule(until).map(|it| (it.limit_hz, it.window_steps, it.calmed_at));
        Some(digest_of_bytes(&[], &crate::control::encode(&(model.to_string(), until, ends_launch, rule))))
    }

    /// Remembers the `failure` of a call from the present step to `until`.
    pub(super) fn remember_failure(&mut self, until: Step, ends_launch: bool, failure: Failure) {
        let (step, Some(call)) = (self.step(), self.digest_of_call(until, ends_launch)) else { return };
        if self.course.failures.iter().all(|it| (it.step, it.call) != (step, call)) {
            self.course.failures.push(Failed { step, call, failure, noted_in: None });
        }
    }

    /// Gives the script's `run` the notes that it lacks, of the calls that began at a step that is `committed`. Whoever may only
    /// read a store, or finds it full, still gets its results.
    pub(super) async fn note_failures(&mut self, run: RunId, committed: Step) {
        let is_due = |it: &&mut Failed| it.noted_in != Some(run) && it.step <= committed;
        for Failed { step, call, failure, noted_in } in self.course.failures.iter_mut().filter(is_due) {
            let store = self.asked.store.of_run(run).without_retries();
            let noting = async {
                let log = store.existing_summary().await?;
                let call = *call + store.fingerprint(&log, *step).await?;
                // The run of another release stays as that has left it.
                if other_numerics(log.header()).is_none() && store.failure(run, *step, call).await?.is_none()
                {
                    store.note_failure(run, *step, call, failure).await?;
                }
                Ok::<_, ranvier_store::StoreError>(())
            };
            if !noting.await.is_err_and(|error| error.is_transient()) {
                *noted_in = Some(run);
            }
        }
    }

    /// How a call from the present step to `until` has failed before, if the run that the script follows has a note of that.
    pub(super) async fn noted_failure(
        &self,
        until: Step,
        ends_launch: bool,
    ) -> Result<Option<Failure>, Error> {
        let step = self.step();
        let past = self.course.past.as_ref().filter(|past| past.steps_with_failures.contains(&step));
        let Some((past, call)) = past.and_then(|past| Some((past, self.digest_of_call(until, ends_launch)?)))
        else {
            return Ok(None);
        };
        let call = call + past.store.fingerprint(&past.history, step).await?;
        Ok(past.store.failure(past.history.run(), step, call).await?)
    }
}
