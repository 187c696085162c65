//! A network that runs away under a script. The call that takes the steps fails, the script can go on with a change, and that
//! call fails again when the script is run again.

use std::sync::Arc;

use ranvier_epoch::check_rate_limit;
use ranvier_model::{Model, Step};
use ranvier_request::RunRequest;
use ranvier_store::ExpectedRun;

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
            check_rate_limit(&store, &store.existing_summary().await?, self.stage.network(), Step::MAX)
                .await?;
        }
        Ok(())
    }

    /// After a call that has failed. The steps of earlier calls have to be committed even if they are past a runaway, and the
    /// count begins anew only with a whole model.
    pub(super) async fn note_any_runaway(&mut self) -> Result<(), Error> {
        let Some(run) = self.machines.opened.filter(|_| self.stage.network().rate_limit_hz.is_some()) else {
            return Ok(());
        };
        let store = self.asked.store.of_run(run);
        let verdict =
            check_rate_limit(&store, &store.existing_summary().await?, self.stage.network(), Step::MAX).await;
        if matches!(verdict, Err(ranvier_epoch::Error::Runaway { .. })) {
            self.course.has_run_away = true;
            if let Some(launch) = &mut self.course.steered {
                let request = RunRequest { set: vec!["rate_limit=null".into()], ..launch.request.clone() };
                // As the model of another stage, this launch takes no further step.
                launch.model = Arc::new(Model::clone(&launch.model));
                launch.command = self.asked.command_line(request, &launch.model)?;
            }
        }
        Ok(())
    }

    /// Fails if the store has other steps than those through `until` because these have run away. They are then in the
    /// current run before the script's next change, or in a run which that change has retired. Their launch had this `end`.
    pub(super) async fn repeat_any_runaway(&mut self, until: Step, end: Step) -> Result<(), Error> {
        let Self { asked, stage, course, machines } = self;
        let has_limit = course.abandoned.is_none() && stage.network().rate_limit_hz.is_some();
        let Some(past) = course.past.as_mut().filter(|_| has_limit) else { return Ok(()) };
        if past.agrees_through(stage, until).await?.1.is_empty() {
            if past.history.committed() <= until
                && let Err(error) = past.check_rate_limit(stage, until, end).await
            {
                // The script has come no further last time, so those steps give way as they would have then.
                (course.abandoned, machines.opened) = (Some(past.history.run()), Some(past.history.run()));
                return Err(error);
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
            if let runaway @ Err(Error::Run(ranvier_epoch::Error::Runaway { .. })) = check.await {
                return runaway;
            }
        }
        Ok(())
    }
}
