//! A call that takes steps, and what it leaves behind if it fails.

use ranvier_epoch::Interrupt;
use ranvier_model::Step;
use ranvier_store::{Failure, RunId};
use tokio::time::timeout;

use super::Controller;
use super::ending::FAREWELL;
use crate::live::past::Past;
use crate::live::stage::Stage;
use crate::live::{ControlError, Script};

/// An [`advance`](Controller::advance) or a [`run`](Controller::run) that has not returned.
pub struct Call {
    pub until: Step,
    /// Whether it is a `run`, at whose end the rate limit is judged too.
    pub ends_launch: bool,
    /// Where it began, once it has followed the store from there.
    pub before: Option<Stage>,
    /// Whether the store has been seen to have no later steps but those of this script's failed calls.
    pub has_own_steps_only: bool,
    /// Whether it has failed by a verdict on stored steps, so that nothing is left to find out.
    pub is_judged: bool,
}

impl Call {
    pub fn new(until: Step, ends_launch: bool) -> Self {
        Self { until, ends_launch, before: None, has_own_steps_only: false, is_judged: false }
    }
}

/// What the calls that have failed mean for the next. It lasts until the script has gone past their steps.
#[derive(Default)]
pub struct FailedCall {
    /// The run that has their steps, and the last of those. While it has no others, it gives way to other inputs. The last step
    /// of a call that was cut short is not known, since a commit may still be on its way, and is `Step::MAX`.
    pub steps: Option<(RunId, Step)>,
    /// That run's latest epoch once the machines of such a call had left. The commits of later ones are the work of others.
    pub epoch: Option<u64>,
    /// The step at which the latest has passed the rate limit, until the script changes something.
    pub runaway: Option<Step>,
    /// Whether the script has been told so. Ctrl-C or a stop in that call can take the place of its error.
    pub is_heard: bool,
}

impl FailedCall {
    pub fn is_pending(&self) -> bool {
        self.steps.is_some() || self.runaway.is_some()
    }

    /// Whether the later steps of a `past` are all the work of failed calls.
    pub fn has_left(&self, past: &Past) -> bool {
        let history = &past.history;
        self.steps.is_some_and(|(run, last)| run == history.run() && history.committed() <= last)
            && self.epoch.zip(history.last_commit()).is_none_or(|(epoch, last)| last.epoch <= epoch)
    }

    /// For a script that leaves its store, after which new commits there are the work of others.
    pub fn expect_no_late_commit(&mut self) {
        self.steps.take_if(|&mut (_, last)| last == Step::MAX);
    }
}

impl Controller {
    /// The present call has taken all its steps.
    pub(super) fn end_call(&mut self) {
        let (step, course) = (self.stage.step, &mut self.course);
        course.call = None;
        course.failed.runaway.take_if(|runaway| *runaway < step);
        course.failed.steps.take_if(|_| course.past.as_ref().is_none_or(|it| it.history.committed() <= step));
    }

    /// Ends the launch after a call that has failed or was dropped, and goes back to where that began. No step that an earlier
    /// call has taken is lost.
    pub async fn abandon(&mut self, script: &mut dyn Script) -> Result<(), ControlError> {
        self.machines.end_launch(Interrupt::Abort);
        let (call, course) = (self.leave_call(), &mut self.course);
        // A launch is kept only for the steps of earlier calls that it has yet to commit.
        course.steered.take_if(|launch| !launch.has_opened || launch.steering.committed() > self.stage.step);
        course.steered.iter_mut().for_each(|launch| launch.steering.take_back_to(self.stage.step));
        (course.past, course.has_followed) = (None, false);
        let settled = self.machines.settle(script, FAREWELL).await;
        let dead_end = self.machines.dead_end.take();
        let Some(call) = call.filter(|call| !call.is_judged) else { return settled };
        if let Some(run) = self.machines.opened.filter(|_| call.has_own_steps_only) {
            (self.course.failed.steps, self.course.failed.epoch) = (Some((run, Step::MAX)), None);
            if self.machines.run.is_some() {
                // The launch may have retired the run that had our steps, and has then computed them again.
                self.machines.see(run.into());
            }
            if let Ok(Ok(log)) = timeout(FAREWELL, self.asked.store.of_run(run).existing_summary()).await {
                self.course.failed.epoch = Some(log.epoch().map_or(0, |epoch| epoch.number));
            }
        }
        _ = timeout(FAREWELL, self.judge_computed_steps(&call)).await;
        if let Some(message) = dead_end {
            self.remember_failure(call.until, call.ends_launch, Failure { message, runaway: None });
        }
        settled
    }

    /// Goes back to where the present call began. That is all there is to do for a call that has been refused.
    pub fn take_back_call(&mut self) {
        self.leave_call();
    }

    fn leave_call(&mut self) -> Option<Call> {
        let (mut call, course) = (self.course.call.take()?, &mut self.course);
        if let Some(stage) = call.before.take() {
            (self.stage, course.steered, course.past, course.answers) = (stage, None, None, Vec::new());
        }
        Some(call)
    }
}
