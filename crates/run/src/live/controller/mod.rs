//! The script's side of a simulation that stays alive.
//!
//! A *stage* is the stretch from one whole model to the next. [`Controller::run`] computes one by an ordinary launch.
//! Everything else needs the ranks to stand still between steps, and uses an open-ended launch that the controller steers.
//! Where the store already has the steps that the script asks for, nothing is launched: they are checked and read.
//!
//! Three rules hold whatever the store has:
//!
//! 1. The script gets only steps that its own instructions have computed, or that [`Past::agrees_through`] has accepted.
//! 2. A read is never refused by a run that has the script's first state.
//! 3. The store can shorten or refuse a call, but not change its outcome.

mod call;
mod ending;
mod failures;
mod idle;
mod ranges;
mod reading;
mod runaway;

pub use ending::ScriptEnd;

use std::mem;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use ranvier_epoch::{Instruction, Interrupt, Replies, Steering};
use ranvier_model::{Answer, Continuation, Edit, Editor, Model, Network, Query, RunInputs, Spike, Step};
use ranvier_request::{RunName, RunRequest, other_numerics};
use ranvier_store::{Consent, ExpectedRun, RunId};

use self::call::{Call, FailedCall};
use self::failures::Failed;
use super::asking::AskedRun;
use super::machines::{Machines, News, Script};
use super::past::{Past, editor_of};
use super::port::Port;
use super::stage::{Stage, changes_model};
use super::steered::{Awaited, EditedNetwork, SteeredLaunch};
use super::{ControlError, ControllerOptions};
use crate::control::decode;
use crate::results::Recount;
use crate::{Error, Replay, StallWatch};

/// How long the other machines are waited for once one has finished a launch.
/// This is lost once for each that hangs.
const LAST_WORDS: Duration = Duration::from_secs(1);

/// Takes a run forward step by step, reads it and edits it. It needs a tokio runtime that lasts as long as it does.
///
/// If a call fails for more than a refusal, or its future is dropped, call [`abandon`](Self::abandon). The controller then
/// stands where it stood before that call.
pub struct Controller {
    machines: Machines,
    asked: AskedRun,
    stage: Stage,
    course: Course,
}

/// How the calls on one run have been carried out.
#[derive(Default)]
struct Course {
    /// The answers that hold until the next edit or step, after their encoded queries.
    answers: Vec<(Bytes, Answer)>,
    /// What the script has asked at this step before any edit. It will most likely ask the same after the next steps, so
    /// that is read with them, and costs no round trip of its own.
    usual_queries: Vec<(Bytes, Query)>,
    steered: Option<SteeredLaunch>,
    past: Option<Past>,
    /// The one that is taking steps.
    call: Option<Call>,
    failed: FailedCall,
    /// All calls that have failed by the model's own doing.
    failures: Vec<Failed>,
    /// The run from the script's start that the latest launch may retire.
    replaced: Option<RunId>,
    /// Whether the last steps were read from the store, without a launch.
    has_followed: bool,
    /// Whether the log's last epoch may be an open-ended one of ours.
    is_open: bool,
    /// The step at which the script has last changed the model itself, and not only given its run input.
    changed_at: Option<Step>,
    /// The step of the latest change with which it has answered a runaway.
    calmed_at: Option<Step>,
    /// For the verdicts on steps that were computed with other options.
    recount: Recount,
    /// Whether any call has taken the run further.
    has_computed: bool,
    /// Has the present state, if the script has read that from a run which no launch of this model could open.
    stored_state: Option<(Arc<Model>, Replay)>,
    examined: Option<RunId>,
    /// Whether that run is one that does not [tell its own inputs](ranvier_store::RunHeader::tells_own_inputs).
    is_old: bool,
}

impl Controller {
    /// For a run of the model in this file. It starts nothing yet. The `watch` hears of its waits and its progress.
    pub async fn new(
        options: ControllerOptions,
        model: &Path,
        watch: StallWatch,
    ) -> Result<Self, ControlError> {
        let (asked, stage) = AskedRun::begin(options, model).await?;
        let ControllerOptions { is_remote, address, ref ports, .. } = asked.options;
        let port = if is_remote { Port::remote(address, ports.clone()).await } else { Port::local().await };
        let mut machines = Machines::new(port?, watch);
        machines.port.turn_to(&asked)?;
        Ok(Self { machines, asked, stage, course: Course::default() })
    }

    /// Goes on with another run on the same machines, whose ranks keep the synapses that are the same. This one should be
    /// [closed](Self::close).
    pub async fn restart(&mut self, options: ControllerOptions, model: &Path) -> Result<(), ControlError> {
        let (asked, stage) = AskedRun::begin(options, model).await?;
        self.machines.port.turn_to(&asked)?;
        (self.asked, self.stage) = (asked, stage);
        (self.machines.run, self.machines.opened, self.course) = Default::default();
        self.machines.end_launch(Interrupt::Abort);
        Ok(())
    }

    /// The last step taken.
    pub fn step(&self) -> Step {
        self.stage.step
    }

    /// The length of the run's steps.
    pub fn dt_ms(&self) -> f64 {
        self.asked.dt_ms
    }

    /// The weights and the spikes of the run that its store cannot pass on to a fork.
    pub fn latest_inputs(&self) -> RunInputs {
        self.stage.editor.weights_and_spikes_at(self.step(), self.course.is_old)
    }

    /// The model in this file holds from the next step on. The run keeps its own inputs.
    pub async fn use_model(&mut self, model: &Path) -> Result<(), ControlError> {
        let stage = self.asked.next_stage(&self.stage, model).await?;
        self.begin_stage(stage);
        Ok(())
    }

    /// The same for a script that is about to leave its run, and may have prepared the model for another. It is refused at once
    /// if this run cannot go on with it.
    pub async fn use_last_model(&mut self, model: &Path) -> Result<(), ControlError> {
        let stage = self.asked.next_stage(&self.stage, model).await?;
        // Before its first step a script can go on with any model, such as one with other initial values.
        if stage.step > 0 {
            _ = stage.first.may_continue(&self.stage.editor.model(), Continuation::Change)?;
        }
        self.begin_stage(stage);
        Ok(())
    }

    fn begin_stage(&mut self, stage: Stage) {
        (self.course.changed_at, self.stage) = (Some(stage.step), stage);
        self.note_any_calming();
        self.course.answers.clear();
    }

    /// Edits the model from the next step on. After an error none of the `edits` is made.
    pub fn edit(&mut self, edits: &[Edit]) -> Result<(), ControlError> {
        self.stage.edit(edits)?;
        if edits.iter().any(|edit| changes_model(edit, self.stage.network())) {
            self.course.changed_at = Some(self.step());
        }
        self.note_any_calming();
        self.course.answers.clear();
        Ok(())
    }

    /// The network with all edits so far.
    pub fn network(&self) -> &Network {
        self.stage.network()
    }

    /// Takes the steps through `until`, and gives their recorded spikes. It waits for no commit.
    pub async fn advance(
        &mut self,
        until: Step,
        script: &mut dyn Script,
    ) -> Result<Vec<Spike>, ControlError> {
        self.course.call = Some(Call::new(until, false));
        let (mut spikes, queries) = (Vec::new(), mem::take(&mut self.course.usual_queries));
        if self.step() < until {
            self.judge_stored_steps(script).await?;
        }
        while let step = self.step()
            && step < until
        {
            let mut unwanted = None;
            if self.course.past.as_ref().is_some_and(|past| past.history.committed() > step) {
                let reached = self.stored_through(until).await?;
                let past = self.course.past.as_mut().expect("the script is in it");
                if reached > step {
                    spikes.extend(past.spikes(step, reached).await?);
                    past.warn_of_numerics(true, script)?;
                    self.follow_to(reached);
                    continue;
                }
                unwanted = Some(past.history.run());
            }
            spikes.extend(self.instruct(until, queries.clone(), unwanted, script).await?);
            if self.step() < until {
                // The launch has found steps that the store did not have before.
                self.judge_stored_steps(script).await?;
            }
        }
        self.end_call();
        Ok(spikes)
    }

    /// Takes the steps through `until` in an ordinary launch, which commits them.
    pub async fn run(&mut self, until: Step, script: &mut dyn Script) -> Result<(), ControlError> {
        self.leave_launch(script).await?;
        self.course.call = Some(Call::new(until, true));
        let (step, mut unwanted) = (self.step(), None);
        self.judge_stored_steps(script).await?;
        let has_failed = self.course.failed.is_pending();
        if let Some(past) = &mut self.course.past
            // A launch can compare only whole models with the store's, knows nothing of earlier calls, and would be
            // refused for a change that has not computed a step.
            && (has_failed || past.ends_with_change_before(until) || past.next_edit(step, until).await? < until)
        {
            let (run, committed) = (past.history.run(), past.history.committed());
            let reached = self.stored_through(until).await?;
            unwanted = (reached < until.min(committed)).then_some(run);
            if reached > step {
                self.follow_to(reached);
            }
            self.course.past.take_if(|_| reached < until);
        }
        self.stage.begin_again();
        let duration_ms = Some(self.asked.ms(until));
        self.course.has_followed = self.step() == until;
        let request = if self.course.has_followed {
            // This only notes the end, and sums up the results. The steps have been judged.
            let RunRequest { out, caller, note, .. } = self.asked.options.request.clone();
            let run_id = self.machines.run.map(|run| run.to_string());
            let model = RunName { location: out.clone().into(), run_id, ..RunName::default() };
            let set = vec!["rate_limit=null".into()];
            RunRequest { model, set, out, caller, note, duration_ms, ..RunRequest::default() }
        } else {
            RunRequest { duration_ms, replaces: unwanted, ..self.request() }
        };
        self.launch(request, &self.stage.first.clone(), script).await?;
        self.stage.arrive_at(until);
        self.stage.begin_again();
        self.course.has_computed |= self.course.past.as_ref().is_none_or(|it| it.history.committed() < until);
        self.course.answers.clear();
        self.course.is_open = self.course.has_followed;
        self.end_call();
        Ok(())
    }

    /// Waits until all steps so far are committed, and gives the run if it has any.
    pub async fn commit(&mut self, script: &mut dyn Script) -> Result<Option<RunId>, ControlError> {
        let step = self.step();
        if let Some(launch) = self.course.steered.as_mut().filter(|launch| launch.steering.committed() < step)
            && let Awaited::Overtaken = launch.commit(&mut self.machines, script, step).await?
        {
            self.catch_up().await?;
        }
        if let Some(run) = self.run_id().filter(|&run| self.course.examined != Some(run)) {
            let header = self.asked.store.of_run(run).header().await?;
            (self.course.examined, self.course.is_old) =
                (Some(run), header.is_some_and(|it| !it.tells_own_inputs()));
        }
        Ok(self.run_id())
    }

    /// Carries out a `request` that has an end.
    async fn launch(
        &mut self,
        request: RunRequest,
        model: &Model,
        script: &mut dyn Script,
    ) -> Result<(), ControlError> {
        self.note_launch(&request);
        let command = self.asked.command_line(request, model)?;
        loop {
            if !self.machines.is_launched() {
                self.machines.launch(command.words.clone());
            }
            match self.machines.next(script).await? {
                News::Opened(run) => {
                    self.asked.hold(Some(run)).await;
                    self.delete_empty_run(run).await;
                    self.note_failures(run, self.step()).await;
                }
                News::Finished => break,
                News::Failed(exit) => return Err(ControlError::Launch(exit)),
                _ => {}
            }
        }
        let run = self.run_id();
        self.asked.hold(run).await;
        self.course.past.take_if(|past| Some(past.history.run()) != run);
        // The machine that writes the provenance need not be the first to finish.
        self.machines.settle(script, LAST_WORDS).await
    }

    /// Prepares for a launch of this `request`.
    fn note_launch(&mut self, request: &RunRequest) {
        self.course.stored_state = None;
        self.course.replaced =
            self.machines.opened.filter(|_| request.change_at_ms.is_none() && request.overwrite);
    }

    /// Deletes the run that this script had begun before the `current` one, if that has no steps. It was begun only to read its
    /// first state, and that of a fork holds a whole copy of the parent's.
    async fn delete_empty_run(&mut self, current: RunId) {
        let Some(run) = self.course.replaced.take().filter(|&run| run != current) else { return };
        let store = &self.asked.store.without_retries();
        let is_empty =
            store.of_run(run).existing_summary().await.is_ok_and(|log| log.last_commit().is_none());
        // The ranks may be reading that run's copy of a list. A run that stays only takes room.
        if is_empty
            && !self.asked.has_lists_from_its_store()
            && let Ok(runs) = store.runs().await
        {
            _ = store.delete_runs(&runs, &[run].into(), Consent::Listed).await;
        }
    }

    /// Has the ranks make the new changes, go to `until` and answer the `queries` there. If it turns out that the store has
    /// later steps already, it stays where it is. A launch that this begins replaces an `unwanted` run.
    async fn instruct(
        &mut self,
        until: Step,
        queries: Vec<(Bytes, Query)>,
        unwanted: Option<RunId>,
        script: &mut dyn Script,
    ) -> Result<Vec<Spike>, ControlError> {
        let step = self.step();
        if self.course.steered.is_none() {
            if self.stage.since < step {
                let stored = self.stored_editor().await?;
                self.stage.begin_again_with(stored)?;
            }
            let request = RunRequest { replaces: unwanted, ..self.request() };
            self.note_launch(&request);
            let command = self.asked.command_line(request, &self.stage.first)?;
            let steering =
                Steering::new(step, EditedNetwork(Arc::new(self.asked.network(&self.stage).await?)));
            self.course.steered = Some(SteeredLaunch {
                command,
                model: self.stage.first.clone(),
                since: step,
                edits: None,
                steering,
                has_opened: false,
            });
            (self.course.is_open, self.course.has_followed, self.course.past) = (true, false, None);
            self.stage.changes.clear();
        }
        let (launch, stage) = (self.course.steered.as_mut().expect("it has just been made"), &mut self.stage);
        launch.steering.give(Instruction {
            step,
            changes: mem::take(&mut stage.changes),
            input: (until > step && !stage.input.is_empty()).then(|| stage.input.clone()),
            until,
            queries: queries.iter().map(|(asked, _)| asked.clone()).collect(),
            ..Instruction::default()
        });
        let replies = launch.replies(&mut self.machines, script, &self.asked.store, step).await;
        let committed = launch.steering.committed();
        // Late commits can also make a launch refuse the run, if that took on another model at this very step.
        let is_refused = matches!(replies, Err(ControlError::Launch(_))) && !launch.has_opened;
        if is_refused && unwanted.is_none() && self.catch_up().await.is_ok() {
            return Ok(Vec::new());
        }
        let Awaited::Done(Replies { spikes, answers, .. }) = replies? else {
            return self.catch_up().await.map(|()| Vec::new());
        };
        // The launch may have retired the run that was held.
        self.asked.hold(self.run_id()).await;
        if let Some(run) = self.run_id() {
            self.delete_empty_run(run).await;
            self.note_failures(run, committed).await;
        }
        if until > step {
            if let Awaited::Overtaken = self.await_verdict(until, script).await? {
                return self.catch_up().await.map(|()| Vec::new());
            }
            self.course.has_computed = true;
            self.stage.arrive_at(until);
            self.course.steered.iter_mut().for_each(|launch| launch.edits = self.stage.edits);
            self.course.answers.clear();
        }
        for ((asked, query), parts) in queries.into_iter().zip(answers) {
            self.course
                .answers
                .push((asked, Answer::merge(&query, parts.iter().map(|part| decode(part)).collect())));
        }
        Ok(spikes)
    }

    /// The store has later steps than this launch has taken, as when the machines of a script that was killed have
    /// committed their last window late. That is a past to follow, if the steps so far are the script's.
    async fn catch_up(&mut self) -> Result<(), ControlError> {
        self.machines.end_launch(Interrupt::Finish);
        self.course.call.iter_mut().for_each(|call| call.has_own_steps_only = false);
        // The launch may have opened a run of somebody else.
        self.machines.opened = None;
        let mut past = self.read_past().await?.ok_or(ranvier_epoch::Error::Overtaken)?;
        let launch = self.course.steered.as_ref().expect("it has been overtaken");
        if !past.has_steps_of(launch, self.step()).await? {
            return Err(ranvier_epoch::Error::Overtaken.into());
        }
        (self.course.steered, self.course.past) = (None, Some(past));
        Ok(())
    }

    /// Whether the store has the next step already. If not, `steered` is the launch for this stage, or there is none.
    async fn is_in_the_past(&mut self, script: &mut dyn Script) -> Result<bool, ControlError> {
        if self.course.steered.as_ref().is_some_and(|launch| Arc::ptr_eq(&launch.model, &self.stage.first)) {
            return Ok(false);
        }
        self.leave_launch(script).await?;
        if self.course.past.as_ref().is_none_or(|past| past.history.committed() <= self.step()) {
            self.restore_retired_segment().await?;
            self.course.past = self.read_past().await?;
        }
        Ok(self.course.past.is_some())
    }

    /// With `overwrite`, a front retires the runs of its later stores when it begins the first. This brings one back that has the
    /// script's first state, so that its steps are compared, and not computed again. No open-ended launch would restore it.
    async fn restore_retired_segment(&self) -> Result<(), Error> {
        let (asked, has_begun) = (&self.asked, self.machines.run.is_some() || self.machines.opened.is_some());
        if has_begun || !asked.options.request.overwrite {
            return Ok(());
        }
        // Whatever is wrong with the store is for a launch to say.
        let Ok(runs) = asked.store.runs().await else { return Ok(()) };
        let latest = runs.replaced().find(|run| run.is_whole());
        if let Some(run) = latest.filter(|_| runs.current.is_none())
            && Past::after(&asked.store.of_run(run.id), None, asked.experiment(&self.stage), asked.start)
                .await?
                .is_some()
        {
            _ = asked.store.without_retries().restore(run.id, None).await;
        }
        Ok(())
    }

    async fn read_past(&self) -> Result<Option<Past>, Error> {
        Past::after(&self.asked.store, self.machines.run, self.asked.experiment(&self.stage), self.step())
            .await
    }

    /// How far the store has the script's steps on the way to `until`. It is an error if it has others that must stay.
    async fn stored_through(&mut self, until: Step) -> Result<Step, ControlError> {
        let past = self.course.past.as_mut().expect("the script is in it");
        let (reached, differences) = past.agrees_through(&self.stage, until).await?;
        let gives_way = self.asked.options.request.overwrite || self.course.failed.has_left(past);
        if !differences.is_empty() && !gives_way {
            let differences = [differences, Vec::from_iter(other_numerics(past.history.header()))].concat();
            let (ms, differences) = (self.asked.ms(reached), differences.join("; "));
            return Err(ControlError::Different(format!(
                "it was given other inputs at {ms} ms: {differences}"
            )));
        }
        self.machines.see(ExpectedRun::of(&past.history));
        self.asked.hold(self.run_id()).await;
        Ok(reached)
    }

    /// Goes to a `step` that the store has.
    fn follow_to(&mut self, step: Step) {
        let call = self.course.call.as_mut().expect("only a call takes steps");
        // A copy takes time in proportion to the model, and nothing can fail after the last step of an `advance`.
        if call.ends_launch || step < call.until {
            call.before.get_or_insert_with(|| self.stage.clone());
        }
        self.machines.watch.note_progress();
        self.stage.arrive_at(step);
        (self.course.answers, self.course.has_followed, self.course.is_open) = (Vec::new(), true, true);
    }

    /// The model with which the store has computed the last step.
    async fn stored_editor(&self) -> Result<Editor, Error> {
        let store = self.asked.store.of_run(self.run_id().expect("it has taken steps"));
        let log = store.existing_summary().await?;
        let change = store.model_in_force(&log, self.step()).await?;
        editor_of(change.map_or_else(|| log.header().model.clone(), |change| change.model))
    }

    /// Commits all steps of any open-ended launch, and ends it. The ranks stay.
    async fn leave_launch(&mut self, script: &mut dyn Script) -> Result<(), ControlError> {
        self.commit(script).await?;
        if self.course.steered.take().is_some() {
            self.machines.end_launch(Interrupt::Finish);
            self.machines.settle(script, LAST_WORDS).await?;
        }
        Ok(())
    }

    fn run_id(&self) -> Option<RunId> {
        self.machines.run.map(ExpectedRun::id)
    }

    /// The request for an open-ended launch of a stage that begins at this step.
    fn request(&self) -> RunRequest {
        let mut request = self.asked.options.request.clone();
        if self.step() > self.asked.start {
            let (ms, run) = (self.asked.ms(self.step()), self.machines.run.map(|run| run.to_string()));
            // The store has its own copy of a parent's state, so the parent may be gone by now.
            (request.change_at_ms, request.run_id, request.parent) = (Some(ms), run, None);
            request.calmed_at = self.course.calmed_at;
        } else if !request.overwrite {
            // A run of this script that has no steps gives way: it was begun by a read, or by a call that has failed.
            request.in_the_way = self.machines.opened.filter(|_| self.course.past.is_none());
            request.overwrite = request.in_the_way.is_some();
        }
        request
    }
}
