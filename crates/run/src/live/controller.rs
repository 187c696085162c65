//! The script's side of a simulation that stays alive.
//!
//! A *stage* is the stretch from one whole model to the next. [`Controller::run`] computes one by an ordinary launch.
//! Everything else needs the ranks to stand still between steps, and uses an open-ended launch that the controller steers.
//! Where the store already has the steps that the script asks for, nothing is launched: they are checked and read.

use std::mem;
use std::ops::RangeInclusive;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use ranvier_epoch::{Instruction, Interrupt, Replies, Steering, close_open_run};
use ranvier_model::{Answer, Edit, Query, Spike, Step, TimeGrid};
use ranvier_request::{RunName, RunRequest};
use ranvier_store::{ExpectedRun, Input, RunId, Store, digest_of_bytes};
use tempfile::TempPath;

use super::machines::{Machines, News, Script};
use super::past::Past;
use super::stage::Stage;
use super::steered::{Awaited, EditedNetwork, SteeredLaunch};
use crate::Error;
use crate::control::{decode, encode};

/// A larger answer is not saved, and a script that is run again has it computed.
const LARGEST_SAVED_ANSWER: usize = 256 << 10;

/// How long machines that have been told to leave are waited for.
const FAREWELL: Duration = Duration::from_secs(5);

/// The same for the other machines once one has finished a launch. This is lost once for each that hangs.
const LAST_WORDS: Duration = Duration::from_secs(1);

/// What a [`Controller`] is for.
pub struct ControllerOptions {
    /// What each launch asks for, but for its model and its times.
    pub request: RunRequest,
    /// The options of the command that say how to compute.
    pub flags: Vec<String>,
    /// Where it may write models. All machines must see it.
    pub folder: PathBuf,
    /// Whether any machine may be on another host.
    pub is_remote: bool,
    /// If so, the ports that those can reach.
    pub ports: Option<RangeInclusive<u16>>,
    /// The step at which the run begins.
    pub start: Step,
    /// The length of a step.
    pub dt_ms: f64,
}

/// Why a call on a [`Controller`] failed. The next call launches again.
#[derive(Debug, thiserror::Error)]
pub enum ControlError {
    /// The machines have printed why.
    #[error("the launch ended with exit code {0}")]
    Launch(u8),
    /// What started them may have printed why.
    #[error("the machines have ended without a word")]
    MachinesGone,
    /// The store has other steps than the script asks for.
    #[error(
        "the store holds a different run: {0}. Use another store for this one, or replace that run with --overwrite"
    )]
    Different(String),
    /// The [`Script`] has said so.
    #[error(transparent)]
    Script(Box<dyn std::error::Error + Send + Sync>),
    /// All else.
    #[error(transparent)]
    Other(Error),
}

impl ControlError {
    /// Whether an edit or a query was wrong, so that nothing has happened.
    pub fn is_refusal(&self) -> bool {
        matches!(self, Self::Other(Error::Model(_) | Error::Build(_)))
    }
}

impl<E: Into<Error>> From<E> for ControlError {
    fn from(error: E) -> Self {
        Self::Other(error.into())
    }
}

/// Takes a run forward step by step, reads it and edits it. It needs a tokio runtime that lasts as long as it does.
///
/// If a call fails for more than a refusal, or its future is dropped, call [`abandon`](Self::abandon). The controller then stands where it stood, or
/// at a later step that the store had already.
pub struct Controller {
    options: ControllerOptions,
    store: Store,
    machines: Machines,
    step: Step,
    stage: Stage,
    /// What the script has done at this step.
    input: Input,
    /// The changes of those edits that the steering has not been given.
    changes: Vec<Bytes>,
    /// The answers that hold until the next edit or step, after their encoded queries.
    answers: Vec<(Bytes, Answer)>,
    /// What the script has asked at this step before any edit. It will most likely ask the same after the next steps, so
    /// that is read with them, and costs no round trip of its own.
    usual_queries: Vec<(Bytes, Query)>,
    steered: Option<SteeredLaunch>,
    past: Option<Past>,
    /// Whether the log's last epoch may be an open-ended one of ours.
    is_open: bool,
}

impl Controller {
    /// For a run of the model in this file. It starts nothing yet.
    pub async fn new(options: ControllerOptions, model: TempPath) -> Result<Self, ControlError> {
        let machines = Machines::listen(options.is_remote, options.ports.clone()).await?;
        let (store, step) = (open(&options)?, options.start);
        let (changes, answers, usual_queries, steered, past, is_open) = Default::default();
        let (stage, input) = (Stage::new(model, step), Input { step, ..Input::default() });
        Ok(Self {
            options,
            store,
            machines,
            step,
            stage,
            input,
            changes,
            answers,
            usual_queries,
            steered,
            past,
            is_open,
        })
    }

    /// Goes on with another run on the same machines, whose ranks keep the synapses that are the same. This one should be
    /// [closed](Self::close).
    pub fn restart(&mut self, options: ControllerOptions, model: TempPath) -> Result<(), ControlError> {
        self.store = open(&options)?;
        (self.step, self.options) = (options.start, options);
        (self.machines.run, self.steered, self.past, self.is_open, self.usual_queries) = Default::default();
        self.machines.end_launch(Interrupt::Abort);
        self.use_model(model);
        Ok(())
    }

    /// The last step taken.
    pub fn step(&self) -> Step {
        self.step
    }

    /// The model in this file holds from the next step on. It replaces all edits that were made at this step.
    pub fn use_model(&mut self, model: TempPath) {
        self.stage = Stage::new(model, self.step);
        self.forget_step();
    }

    /// Edits the model from the next step on. An error changes nothing.
    pub async fn edit(&mut self, edit: &Edit, script: &mut dyn Script) -> Result<(), ControlError> {
        self.load(script).await?;
        let change = self.stage.edit(edit, self.step)?;
        self.answers.clear();
        let Some(change) = change else { return self.begin_stage() };
        self.input.edits.push(edit.to_bytes().into());
        self.changes.push(encode(&change));
        Ok(())
    }

    /// Reads the network as it is now.
    pub async fn get(&mut self, query: &Query, script: &mut dyn Script) -> Result<Answer, ControlError> {
        self.load(script).await?;
        self.stage.network().check_query(query)?;
        let asked = encode(query);
        if self.input.edits.is_empty() && self.usual_queries.iter().all(|(usual, _)| *usual != asked) {
            self.usual_queries.push((asked.clone(), query.clone()));
        }
        let edits = self.input.edit_summary().map(|edits| edits.digest).unwrap_or_default();
        let question = edits + digest_of_bytes(&[], &asked);
        let answer = loop {
            if let Some((_, answer)) = self.answers.iter().find(|(known, _)| *known == asked) {
                break answer.clone();
            } else if self.is_in_the_past(script).await? {
                let past = self.past.as_mut().expect("the script is in it");
                break past.answer(self.step, &self.stage, question, query).await?;
            }
            self.instruct(self.step, vec![(asked.clone(), query.clone())], None, script).await?;
        };
        let saved = encode(&answer);
        if saved.len() <= LARGEST_SAVED_ANSWER
            && self.input.answers.iter().all(|(known, _)| *known != question)
        {
            self.input.answers.push((question, saved));
        }
        Ok(answer)
    }

    /// Takes the steps through `until`, and gives their recorded spikes. It waits for no commit.
    pub async fn advance(
        &mut self,
        until: Step,
        script: &mut dyn Script,
    ) -> Result<Vec<Spike>, ControlError> {
        self.load(script).await?;
        let (mut spikes, queries) = (Vec::new(), mem::take(&mut self.usual_queries));
        while self.step < until {
            let mut unwanted = None;
            if self.is_in_the_past(script).await? {
                match self.follow_past(until).await? {
                    Followed::Steps(fired) => {
                        spikes.extend(fired);
                        continue;
                    }
                    Followed::None { unwanted_run } => unwanted = unwanted_run,
                }
            }
            spikes.extend(self.instruct(until, queries.clone(), unwanted, script).await?);
        }
        Ok(spikes)
    }

    /// Takes the steps through `until` in an ordinary launch, which commits them.
    pub async fn run(&mut self, until: Step, script: &mut dyn Script) -> Result<(), ControlError> {
        self.leave_launch(script).await?;
        if self.stage.has_edits() {
            self.begin_stage()?;
        }
        self.stage.step = self.step;
        let words = self.words(RunRequest { duration_ms: Some(self.ms(until)), ..self.request() });
        loop {
            if !self.machines.is_launched() {
                self.machines.launch(words.clone());
            }
            match self.machines.next(script).await? {
                News::Finished => break,
                News::Failed(exit) => return Err(ControlError::Launch(exit)),
                _ => {}
            }
        }
        // The machine that writes the provenance need not be the first to finish.
        self.machines.settle(script, LAST_WORDS).await?;
        let run = self.run_id();
        self.past.take_if(|past| Some(past.history.run()) != run);
        self.arrive_at(until);
        (self.stage.step, self.is_open) = (until, false);
        Ok(())
    }

    /// Waits until all steps so far are committed, and gives the run if it has any.
    pub async fn commit(&mut self, script: &mut dyn Script) -> Result<Option<RunId>, ControlError> {
        let step = self.step;
        if let Some(launch) = self.steered.as_mut().filter(|launch| launch.steering.committed() < step) {
            launch.steering.give(Instruction::ending_window(step));
            let is_committed = |steering: &mut Steering<_>| (steering.committed() >= step).then_some(());
            if let Awaited::Overtaken = launch.until(&mut self.machines, script, is_committed).await? {
                self.catch_up().await?;
            }
        }
        Ok(self.run_id())
    }

    /// Commits all steps, and says in the log that the run ends here. The machines leave when the controller is dropped.
    pub async fn close(&mut self, script: &mut dyn Script) -> Result<(), ControlError> {
        self.leave_launch(script).await?;
        self.machines.settle(script, FAREWELL).await?;
        if let Some(run) = self.run_id().filter(|_| mem::take(&mut self.is_open)) {
            close_open_run(&self.store.of_run(run), self.step).await?;
        }
        Ok(())
    }

    /// Ends the launch after a call that has failed or was dropped. No step that an earlier call has taken is lost.
    pub async fn abandon(&mut self, script: &mut dyn Script) -> Result<(), ControlError> {
        self.machines.end_launch(Interrupt::Abort);
        self.steered.take_if(|launch| launch.steering.committed() > self.step);
        self.steered.iter_mut().for_each(|launch| launch.steering.take_back_to(self.step));
        self.machines.settle(script, FAREWELL).await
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
        let step = self.step;
        if self.steered.is_none() {
            let request = self.request();
            let words = self.words(RunRequest { replaces: unwanted, ..request });
            let steering = Steering::new(step, EditedNetwork(Arc::new(self.stage.network().clone())));
            self.steered = Some(SteeredLaunch { words, model: self.stage.model.clone(), steering });
            (self.is_open, self.past) = (true, None);
            self.changes.clear();
        }
        let launch = self.steered.as_mut().expect("it has just been made");
        launch.steering.give(Instruction {
            step,
            changes: mem::take(&mut self.changes),
            input: (until > step && !self.input.is_empty()).then(|| self.input.clone()),
            until,
            queries: queries.iter().map(|(asked, _)| asked.clone()).collect(),
            ..Instruction::default()
        });
        let replies = launch.replies(&mut self.machines, script, &self.store, step).await;
        let Awaited::Done(Replies { spikes, answers, .. }) = replies? else {
            return self.catch_up().await.map(|()| Vec::new());
        };
        if until > step {
            self.arrive_at(until);
        }
        for ((asked, query), parts) in queries.into_iter().zip(answers) {
            self.answers
                .push((asked, Answer::merge(&query, parts.iter().map(|part| decode(part)).collect())));
        }
        Ok(spikes)
    }

    /// The store has later steps than this launch has taken, as when the machines of a script that was killed have
    /// committed their last window late. That is a past to follow, if the steps so far are the script's.
    async fn catch_up(&mut self) -> Result<(), ControlError> {
        self.machines.end_launch(Interrupt::Finish);
        (self.steered, self.past) = (None, self.read_past().await?);
        match &self.past {
            Some(past) if past.has_stage_through(&self.stage, self.step).await? => Ok(()),
            _ => Err(ranvier_epoch::Error::Overtaken.into()),
        }
    }

    /// Whether the store has the next step already. If not, `steered` is the launch for this stage, or there is none.
    async fn is_in_the_past(&mut self, script: &mut dyn Script) -> Result<bool, ControlError> {
        if self.steered.as_ref().is_some_and(|launch| Arc::ptr_eq(&launch.model, &self.stage.model)) {
            return Ok(false);
        }
        self.leave_launch(script).await?;
        if self.past.as_ref().is_none_or(|past| past.history.committed() <= self.step) {
            self.past = self.read_past().await?;
        }
        Ok(self.past.is_some())
    }

    async fn read_past(&self) -> Result<Option<Past>, Error> {
        Past::after(&self.store, self.machines.run, self.stage.experiment(), self.step).await
    }

    /// Goes towards `until` as far as the store has the script's steps.
    async fn follow_past(&mut self, until: Step) -> Result<Followed, ControlError> {
        let (step, past) = (self.step, self.past.as_mut().expect("the script is in it"));
        let has_model = past.has_model(step, &self.stage).await?;
        let reached =
            if has_model { past.agrees_through(step, &self.input.edits, until).await? } else { step };
        if reached < until.min(past.history.committed()) {
            if !has_model && step == self.stage.step {
                // The launch says how the models differ, or begins a new run.
                return Ok(Followed::None { unwanted_run: None });
            } else if !self.options.request.overwrite {
                let ms = self.ms(reached);
                return Err(ControlError::Different(format!("it was given other inputs at {ms} ms")));
            }
        }
        let run = past.history.run();
        self.machines.see(ExpectedRun::of(&past.history));
        if reached > step {
            let spikes = past.spikes(step, reached).await?;
            self.arrive_at(reached);
            self.is_open = true;
            return Ok(Followed::Steps(spikes));
        }
        if step > self.stage.step {
            let model = past.model_before(step).await?;
            self.stage.restate(model, step, &self.options.folder)?;
        }
        Ok(Followed::None { unwanted_run: Some(run) })
    }

    /// Commits all steps of any open-ended launch, and ends it. The ranks stay.
    async fn leave_launch(&mut self, script: &mut dyn Script) -> Result<(), ControlError> {
        self.commit(script).await?;
        if self.steered.take().is_some() {
            self.machines.end_launch(Interrupt::Finish);
            self.machines.settle(script, LAST_WORDS).await?;
        }
        Ok(())
    }

    /// Makes the edited model a whole one.
    fn begin_stage(&mut self) -> Result<(), ControlError> {
        self.stage = self.stage.successor(self.step, &self.options.folder)?;
        self.forget_step();
        Ok(())
    }

    fn run_id(&self) -> Option<RunId> {
        self.machines.run.map(ExpectedRun::id)
    }

    async fn load(&mut self, script: &mut dyn Script) -> Result<(), ControlError> {
        if !self.stage.is_loaded() {
            // A whole model inherits the weights that the store has for its step.
            self.leave_launch(script).await?;
            let request = self.request();
            self.stage.load(&request).await?;
        }
        Ok(())
    }

    fn arrive_at(&mut self, step: Step) {
        self.stage.pass(&self.input, step);
        self.step = step;
        self.forget_step();
    }

    fn forget_step(&mut self) {
        self.input = Input { step: self.step, ..Input::default() };
        self.changes.clear();
        self.answers.clear();
    }

    /// The request for an open-ended launch of this stage.
    fn request(&self) -> RunRequest {
        let mut request = RunRequest {
            model: RunName { location: self.stage.model.to_path_buf(), ..RunName::default() },
            ..self.options.request.clone()
        };
        if self.stage.step > self.options.start {
            let run = self.machines.run.map(|run| run.to_string());
            // The store has its own copy of a parent's state, so the parent may be gone by now.
            (request.change_at_ms, request.run_id, request.parent) =
                (Some(self.ms(self.stage.step)), run, None);
        } else if self.run_id().is_some() && self.step == self.options.start && !request.overwrite {
            // A run that was begun only to read its first state gives way if the script has changed its model since.
            (request.overwrite, request.in_the_way) = (true, self.run_id());
        }
        request
    }

    fn words(&self, request: RunRequest) -> Vec<String> {
        let request = serde_json::to_string(&request).expect("it was read from JSON");
        ["run-request".into(), request].into_iter().chain(self.options.flags.iter().cloned()).collect()
    }

    fn ms(&self, step: Step) -> f64 {
        TimeGrid::new(self.options.dt_ms).ms(step)
    }
}

/// The store, which is waited for when it is away.
fn open(options: &ControllerOptions) -> Result<Store, Error> {
    Ok(Store::open(&options.request.out)?.with_patience(|_| ()))
}

/// What the store has of the steps that a script asks for.
enum Followed {
    /// Some, whose spikes these are.
    Steps(Vec<Spike>),
    /// Not the next one. A launch has to compute it, in a new run if this one is `unwanted`.
    None { unwanted_run: Option<RunId> },
}
