//! A network that runs away under a script. The call that takes the steps fails, the script can go on with a change, and that
//! call fails again when the script is run again.

use ranvier_epoch::{Verdicts, check_rate_limit};
use ranvier_model::Step;
use ranvier_store::{ExpectedRun, RunId};

use super::Controller;
use crate::Error;
use crate::live::past::Past;
use crate::live::{ControlError, Script};

impl Controller {
    /// If the steps that the ranks have just taken through `until` end a stretch of the rate limit, waits for its verdict.
    pub(super) async fn await_verdict(
        &mut self,
        until: Step,
        script: &mut dyn Script,
    ) -> Result<(), ControlError> {
        let (step, run) =
            (self.step(), self.run_id().filter(|_| self.stage.network().rate_limit_hz.is_some()));
        let Some((launch, run)) = self.course.steered.as_mut().zip(run) else { return Ok(()) };
        let store = self.asked.store.of_run(run);
        if launch.window_steps.is_none() {
            let log = store.existing_summary().await?;
            launch.window_steps = Some(log.epoch().and_then(|epoch| epoch.window_steps).unwrap_or(Step::MAX));
        }
        if launch.window_steps.is_some_and(|steps| step / steps < until / steps) {
            launch.commit(&mut self.machines, script, until).await?;
            self.judge_last_commit(run, Step::MAX).await?;
        }
        Ok(())
    }

    /// Fails if the last commit of a `run` has failed a launch with this `end`.
    async fn judge_last_commit(&self, run: RunId, end: Step) -> Result<(), Error> {
        let store = self.asked.store.of_run(run);
        let log = store.existing_summary().await?;
        Ok(check_rate_limit(&store, &log, self.stage.network(), end, Verdicts::AtStretchEnds).await?)
    }

    /// Finds out whether the call that has just failed ran away. Its machines have given only an exit code.
    pub(super) async fn note_any_runaway(&mut self) {
        if let Some(run) = self.machines.opened.filter(|_| self.stage.network().rate_limit_hz.is_some()) {
            let verdict = self.judge_last_commit(run, self.course.stage_end.unwrap_or(Step::MAX)).await;
            if is_runaway(&verdict) {
                // That commit has the steps of all earlier calls, although the machines may have left without saying so.
                (self.course.has_run_away, self.course.steered) = (true, None);
            }
        }
    }

    /// Call this when the script is given the error of a runaway. Only then may it keep the steps of that call by repeating it,
    /// and only then does a change count as its answer to the runaway.
    pub fn confirm_runaway(&mut self) {
        self.course.has_heard_of_runaway = true;
    }

    /// Call this after each change of the model. The first after a runaway begins the count of the rate limit anew. Only a
    /// whole model can say so in the log, so all edits at that step become one.
    pub(super) fn note_any_calming(&mut self) {
        let has_heard = std::mem::take(&mut self.course.has_heard_of_runaway);
        if std::mem::take(&mut self.course.has_run_away) && has_heard {
            self.course.calmed_at = Some(self.step());
        }
        if self.course.calmed_at == Some(self.step()) {
            self.stage.begin_again();
        }
    }

    /// Fails if the store has other steps than those through `until` because these have run away. They are then in the
    /// current run before the script's next change, or in a run which that change has retired. Their launch had this `end`.
    pub(super) async fn repeat_any_runaway(&mut self, until: Step, end: Step) -> Result<(), Error> {
        let verdict = self.earlier_verdict(until, end).await;
        self.course.has_run_away |= is_runaway(&verdict);
        verdict
    }

    async fn earlier_verdict(&mut self, until: Step, end: Step) -> Result<(), Error> {
        let Self { asked, stage, course, machines } = self;
        let owes_verdict = course.has_run_away && !course.has_heard_of_runaway;
        let has_limit =
            (course.abandoned.is_none() || owes_verdict) && stage.network().rate_limit_hz.is_some();
        let Some(past) = course.past.as_mut().filter(|_| has_limit) else { return Ok(()) };
        if past.agrees_through(stage, until).await?.1.is_empty() {
            if past.history.committed() <= until
                && let Err(error) = past.check_rate_limit(stage, until, end).await
            {
                // The script has come no further last time, so those steps give way as they would have then.
                (course.abandoned, machines.opened) = (Some(past.history.run()), Some(past.history.run()));
                return Err(error);
            } else if past.was_calmed_at(until) && !course.has_heard_of_runaway {
                // The script may have caught the error of this call, and kept its steps by repeating it.
                past.check_rate_limit(stage, until, end).await?;
            }
            return Ok(());
        } else if asked.options.request.overwrite {
            return Ok(());
        }
        past.check_rate_limit(stage, until, end).await?;
        let ours = asked.store.fingerprint(&past.history, stage.step).await?;
        for run in asked.store.runs().await?.retired.into_iter().filter(|run| run.is_whole()) {
            let (store, has_begun) = (asked.store.of_run(run.id), stage.step > asked.start);
            let check = async {
                let run = has_begun.then_some(ExpectedRun::from(run.id));
                match Past::after(&store, run, asked.experiment(stage), stage.step).await? {
                    Some(mut past)
                        if !has_begun || store.fingerprint(&past.history, stage.step).await? == ours =>
                    {
                        past.check_rate_limit(stage, until, end).await
                    }
                    _ => Ok(()),
                }
            };
            // Whatever else is wrong with a retired run does not concern the script.
            let verdict = check.await;
            if is_runaway(&verdict) {
                return verdict;
            }
        }
        Ok(())
    }
}

fn is_runaway(verdict: &Result<(), Error>) -> bool {
    matches!(verdict, Err(Error::Run(ranvier_epoch::Error::Runaway { .. })))
}
