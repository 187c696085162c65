//! A network that runs away under a script.
//!
//! A call fails at the first verdict against its steps, whether it computes them or the store has them, in its current run or in
//! one that the script's answer has retired. Only a call that ends just at the runaway of which the script has last heard passes.

use std::ops::Range;

use ranvier_epoch::{RateRule, Runaway, Verdicts, first_runaway};
use ranvier_model::Step;
use ranvier_request::differences_after;
use ranvier_store::{ExpectedRun, Failure, LogSummary, RunId, Store};

use super::Controller;
use super::call::Call;
use crate::Error;
use crate::live::past::{Past, editor_of};
use crate::live::steered::Awaited;
use crate::live::{ControlError, Script};
use crate::resources::window_length;

impl Controller {
    /// Begins the present call: reads any [past](Self::is_in_the_past), and fails if the store has the call's steps and these
    /// run away, or if it has a note that they fail.
    pub(super) async fn judge_stored_steps(&mut self, script: &mut dyn Script) -> Result<(), ControlError> {
        self.is_in_the_past(script).await?;
        let course = &mut self.course;
        let call = course.call.as_mut().expect("only a call takes steps");
        call.has_own_steps_only = course.past.as_ref().is_none_or(|past| course.failed.has_left(past));
        let (until, ends_launch) = (call.until, call.ends_launch);
        let mut error = None;
        if course.steered.is_none() && self.stage.network().rate_limit_hz.is_some() {
            let mut past = self.course.past.take();
            let verdict = self.stored_verdict(&mut past, until, ends_launch).await;
            self.course.past = past;
            error = verdict?.map(|runaway| runaway.error.into());
        }
        if error.is_none()
            && let Some(failure) = self.noted_failure(until, ends_launch).await?
            && failure.runaway.is_none_or(|step| self.fails_at(step, until))
        {
            self.remember_failure(until, ends_launch, failure.clone());
            error = Some(ControlError::Noted(failure));
        }
        self.course.call.iter_mut().for_each(|call| call.is_judged |= error.is_some());
        error.map_or(Ok(()), Err)
    }

    /// Asks each run from which the call could get its steps. A launch that restores a retired run judges only its last commit.
    ///
    /// If the call keeps the steps of a runaway that only a retired run has, that becomes the `current` one.
    async fn stored_verdict(
        &mut self,
        current: &mut Option<Past>,
        until: Step,
        ends_launch: bool,
    ) -> Result<Option<Runaway>, Error> {
        let (step, store) = (self.step(), self.asked.store.clone());
        let (is_at_start, may_restore) = (step == self.asked.start, self.asked.options.request.overwrite);
        let mut history = None;
        if let Some(past) = current.as_mut() {
            if let Some(runaway) = self.unanswered_runaway(&past.store, &past.history).await? {
                return Ok(Some(runaway));
            }
            let (reached, differences) = past.agrees_through(&self.stage, until).await?;
            let verdict = self.judge(past, step, reached, until, ends_launch).await?;
            if let Some(runaway) = &verdict {
                self.note_own_steps(past, runaway.step);
            }
            if verdict.is_some() || reached == until || differences.is_empty() && !may_restore {
                return Ok(verdict);
            }
            history = Some(store.fingerprint(&past.history, step).await?);
        } else if !is_at_start {
            let verdict = self.runaway_at_end().await?;
            let Some(run) = self.run_id().filter(|_| verdict.is_none() && may_restore) else {
                return Ok(verdict);
            };
            let own = store.of_run(run);
            let Ok(log) = own.existing_summary().await else { return Ok(None) };
            history = Some(own.fingerprint(&log, step).await?);
        }
        // Whatever is wrong with a store or with a retired run is for a launch to say.
        let Ok(runs) = store.runs().await else { return Ok(None) };
        for run in runs.replaced().filter(|run| run.is_whole()) {
            let (store, own) = (store.of_run(run.id), (!is_at_start).then_some(ExpectedRun::from(run.id)));
            let judged = async {
                let experiment = self.asked.experiment(&self.stage);
                let Some(mut past) = Past::after(&store, own, experiment, step).await? else {
                    return Ok(None);
                };
                if !is_at_start && Some(store.fingerprint(&past.history, step).await?) != history {
                    return Ok(None);
                }
                let (reached, _) = past.agrees_through(&self.stage, until).await?;
                let verdict = self.judge(&past, step, reached, until, ends_launch).await?;
                Ok::<_, Error>(Some((verdict, reached, past)))
            };
            let Ok(Some((verdict, reached, past))) = judged.await else { continue };
            if verdict.is_some() {
                return Ok(verdict);
            }
            if reached == until && self.course.failed.runaway == Some(until) {
                return self.restore_kept_steps(past, until, current, runs.current).await.map(|()| None);
            }
        }
        Ok(None)
    }

    /// Restores a `retired` run whose runaway at this `step` the script keeps, if any run that is `in_the_way` may be replaced.
    /// A launch would only fail there again.
    async fn restore_kept_steps(
        &mut self,
        retired: Past,
        step: Step,
        current: &mut Option<Past>,
        in_the_way: Option<RunId>,
    ) -> Result<(), Error> {
        let is_own = |run| match current.as_ref() {
            Some(past) => past.history.run() == run && self.course.failed.has_left(past),
            None => self.machines.opened == Some(run),
        };
        let (run, gives_way) =
            (retired.history.run(), self.asked.options.request.overwrite || in_the_way.is_none_or(is_own));
        if gives_way && self.asked.store.restore(run, in_the_way).await? == Some(run) {
            (self.machines.opened, self.course.failed.steps) = (None, None);
            self.course.call.iter_mut().for_each(|call| call.has_own_steps_only = false);
            self.note_own_steps(&retired, step);
            *current = Some(retired);
        }
        Ok(())
    }

    /// Finds out whether a `call` that has failed ran away, since its machines have given only an exit code.
    pub(super) async fn judge_computed_steps(&mut self, call: &Call) -> Result<(), Error> {
        if self.stage.network().rate_limit_hz.is_none() {
            return Ok(());
        }
        let Some(mut past) = self.read_past().await? else { return Ok(()) };
        if let Some(launch) = &self.course.steered
            && !past.has_steps_of(launch, self.step()).await?
        {
            return Ok(());
        }
        // A launch ends with the commit that has its runaway.
        let start = past.history.last_commit().map_or(0, |last| last.start).max(self.step());
        let (reached, _) = past.agrees_through(&self.stage, call.until).await?;
        if let Some(runaway) = self.judge(&past, start, reached, call.until, call.ends_launch).await? {
            // That commit has the steps of all earlier calls, although the machines may have left without saying so.
            self.course.steered = None;
            self.note_own_steps(&past, runaway.step);
        }
        Ok(())
    }

    /// Notes and gives the verdict on the steps of a call to `until` that a `past` has, from `start` to `reached`.
    async fn judge(
        &mut self,
        past: &Past,
        start: Step,
        reached: Step,
        until: Step,
        ends_launch: bool,
    ) -> Result<Option<Runaway>, Error> {
        let end = if ends_launch { until } else { Step::MAX };
        let Some(runaway) = self.verdict_on(&past.store, &past.history, start..reached, end).await? else {
            return Ok(None);
        };
        if !self.fails_at(runaway.step, until) {
            return Ok(None);
        }
        let failure = Failure { message: runaway.error.to_string(), runaway: Some(runaway.step) };
        self.remember_failure(until, ends_launch, failure);
        Ok(Some(runaway))
    }

    /// Notes that a call to `until` runs away at this `step`, and tells whether it fails for that.
    fn fails_at(&mut self, step: Step, until: Step) -> bool {
        let failed = &mut self.course.failed;
        failed.is_heard &= failed.runaway.replace(step) == Some(step);
        !failed.is_heard || step < until
    }

    /// If the current run ends with a runaway of this script at `step`, its steps give way, whoever has computed them.
    fn note_own_steps(&mut self, Past { history, .. }: &Past, step: Step) {
        if history.last_commit().is_some_and(|last| last.start < step) {
            let failed = &mut self.course.failed;
            (failed.steps, failed.epoch) = (Some((history.run(), history.committed())), None);
            self.machines.see(ExpectedRun::of(history));
        }
    }

    /// The same as [`Self::unanswered_runaway`], where the script stands at the end of its run.
    pub(super) async fn runaway_at_end(&mut self) -> Result<Option<Runaway>, Error> {
        let (step, course) = (self.step(), &self.course);
        // Any other stretch has passed this very limit.
        let may_have = course.failed.runaway == Some(step) || course.changed_at == Some(step);
        let has_limit = self.stage.network().rate_limit_hz.is_some();
        let Some(run) = self.run_id().filter(|_| may_have && has_limit) else { return Ok(None) };
        let store = self.asked.store.of_run(run);
        // Whatever is wrong with the run is for a launch to say.
        let Ok(log) = store.existing_summary().await else { return Ok(None) };
        self.unanswered_runaway(&store, &log).await
    }

    /// The verdict on the stretch that has just ended, unless the script has changed the model since. No launch goes on from there.
    async fn unanswered_runaway(
        &mut self,
        store: &Store,
        history: &LogSummary,
    ) -> Result<Option<Runaway>, Error> {
        let step = self.step();
        if step == self.asked.start || self.stage.since < step && self.course.failed.runaway != Some(step) {
            return Ok(None);
        }
        let Some(runaway) = self.verdict_on(store, history, step - 1..step, Step::MAX).await? else {
            return Ok(None);
        };
        let change = store.model_in_force(history, step).await?;
        let earlier =
            editor_of(change.map_or_else(|| history.header().model.clone(), |it| it.model))?.model();
        let differences = differences_after(history.header(), &earlier, &self.stage.editor.model(), step);
        Ok(differences.is_empty().then_some(runaway))
    }

    /// How the script judges rates in a launch that ends at `until`, if its model has a limit.
    pub(super) fn rate_rule(&self, until: Step) -> Option<RateRule> {
        let (network, calmed_at) = (self.stage.network(), self.course.calmed_at);
        let window_steps = window_length(network, self.asked.options.window_ms, true).steps;
        let verdicts = Verdicts::AtStretchEnds;
        Some(RateRule { limit_hz: network.rate_limit_hz?, verdicts, window_steps, calmed_at, until })
    }

    /// The first verdict against some committed `steps` of a `log`, in a launch that ends at `until`.
    async fn verdict_on(
        &mut self,
        store: &Store,
        log: &LogSummary,
        steps: Range<Step>,
        until: Step,
    ) -> Result<Option<Runaway>, Error> {
        let Some(rule) = self.rate_rule(until) else { return Ok(None) };
        let (network, recount, warn) =
            (self.stage.network(), &mut self.course.recount, self.asked.options.warn);
        let recount =
            async |step| recount.totals_at(store, network, step, rule.stretch_steps(network), warn).await;
        first_runaway(store, log, network, rule, steps, recount).await
    }

    /// If the steps that the ranks have just taken through `until` end a stretch of the rate limit, waits for its verdict.
    pub(super) async fn await_verdict(
        &mut self,
        until: Step,
        script: &mut dyn Script,
    ) -> Result<Awaited<()>, ControlError> {
        let (step, run) = (self.step(), self.run_id());
        let stretch = self.rate_rule(Step::MAX).map(|rule| rule.stretch_steps(self.stage.network()));
        let ends_stretch = stretch.is_some_and(|steps| step / steps < until / steps);
        let Some((launch, run)) = self.course.steered.as_mut().zip(run).filter(|_| ends_stretch) else {
            return Ok(Awaited::Done(()));
        };
        if let Awaited::Overtaken = launch.commit(&mut self.machines, script, until).await? {
            return Ok(Awaited::Overtaken);
        }
        let store = self.asked.store.of_run(run);
        match self.verdict_on(&store, &store.existing_summary().await?, step..until, Step::MAX).await? {
            Some(Runaway { error, .. }) => Err(error.into()),
            None => Ok(Awaited::Done(())),
        }
    }

    /// Call this when the script is given the error of a runaway. Only then may it keep the steps of that call by repeating it,
    /// and only then does a change count as its answer to the runaway.
    pub fn confirm_runaway(&mut self) {
        self.course.failed.is_heard = true;
    }

    /// Call this after each change of the model. The first after a runaway begins the count of the rate limit anew. Only a
    /// whole model can say so in the log, so all edits at that step become one.
    pub(super) fn note_any_calming(&mut self) {
        if self.course.failed.runaway.take().is_some() && self.course.failed.is_heard {
            self.course.calmed_at = Some(self.step());
        }
        if self.course.calmed_at == Some(self.step()) {
            self.stage.begin_again();
        }
    }
}
