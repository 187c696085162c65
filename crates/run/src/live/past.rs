//! What a store already has of a script that is run again.

use std::collections::VecDeque;
use std::ops::Range;

use bytes::Bytes;
use ranvier_model::{Answer, Digest, Model, NeuronId, Query, Spike, Step};
use ranvier_request::Experiment;
use ranvier_store::{EditSummary, ExpectedRun, History, Input, LogSummary, Reader, Store};

use super::stage::Stage;
use crate::{Error, Replay};

/// The committed steps of a run, for a script that goes through them in order.
pub struct Past {
    store: Store,
    pub history: History,
    /// The inputs of one window, after the index of its commit.
    window: Option<(usize, Vec<Input>)>,
    spikes: Option<SpikeCursor>,
    /// Only built for an answer that was not saved.
    replay: Option<Replay>,
    /// A replay has given the committed windows through this step.
    checked_through: Step,
}

/// Reads spikes stretch by stretch, and each part only once.
pub struct SpikeCursor {
    reader: Reader<Spike>,
    /// The spikes through this step have been given.
    step: Step,
    /// Those after it that have been read, which are all through `read_through`.
    ahead: VecDeque<Spike>,
    read_through: Step,
}

impl SpikeCursor {
    /// For the spikes after `step`.
    pub fn new(store: &Store, log: &LogSummary, step: Step) -> Self {
        Self::of_neurons(store, log, step, None)
    }

    /// The same for some `neurons`, or else for all.
    pub fn of_neurons(
        store: &Store,
        log: &LogSummary,
        step: Step,
        neurons: Option<Vec<Range<NeuronId>>>,
    ) -> Self {
        let reader = store.read(
            log.clone(),
            &ranvier_store::Query { steps: step + 1..=log.committed(), neurons, follow: false },
        );
        Self { reader, step, ahead: VecDeque::new(), read_through: step }
    }

    /// The next spikes, through the committed step `until`. Dropping the future loses nothing.
    pub async fn through(&mut self, until: Step) -> Result<Vec<Spike>, Error> {
        while self.read_through < until
            && let Some(batch) = self.reader.next_batch().await?
        {
            self.ahead.extend(batch.events);
            self.read_through = batch.through;
        }
        self.step = until;
        Ok(self.ahead.drain(..self.ahead.partition_point(|spike| spike.step <= until)).collect())
    }
}

impl Past {
    /// `None` unless the current run of `store` has committed steps after `step`, and is the script's `run`. A script that
    /// has no run yet stands at its start, and takes any that has the seeds and the parent of its `experiment`.
    pub async fn after(
        store: &Store,
        run: Option<ExpectedRun>,
        experiment: &Experiment,
        step: Step,
    ) -> Result<Option<Self>, Error> {
        // Whatever is wrong with the store is for a launch to say, which may also replace its run.
        let Ok(Some(log)) = store.summary().await else { return Ok(None) };
        if log.committed() <= step || run.is_some_and(|run| run.id() != log.run()) {
            return Ok(None);
        }
        if run.is_none()
            && !(log.header().start() == step && experiment.has_first_state_of(store, &log).await?)
        {
            return Ok(None);
        }
        let store = store.of_run(log.run()).expecting(run.or(Some(log.run().into())));
        let history = store.existing_history().await?;
        Ok(Some(Self { store, history, window: None, spikes: None, replay: None, checked_through: 0 }))
    }

    /// What the ranks would answer to a `query` at `step`, where the script has the network of its `stage`. It is computed
    /// unless it was saved for this `question`, which stands for the query and the edits before it.
    pub async fn answer(
        &mut self,
        step: Step,
        stage: &Stage,
        question: Digest,
        query: &Query,
    ) -> Result<Answer, Error> {
        let input = self.inputs_from(step).await?.0.first().filter(|input| input.step == step);
        let saved = input.and_then(|input| input.answers.iter().find(|(asked, _)| *asked == question));
        if let Some(saved) = saved.and_then(|(_, answer)| postcard::from_bytes(answer).ok())
            && self.has_model(step, stage).await?
        {
            return Ok(saved);
        }
        let start = self.store.nearest_state(&self.history, step).await?;
        if step > self.checked_through.max(start) && self.history.commit_ending(step).is_none() {
            // Only the end of a window shows whether a replay is right. Going twice as far each time keeps the cost linear.
            let mut ahead = self.replay_to(start, step).await?;
            ahead.skip_to(step.saturating_add(step - start).min(self.history.committed())).await?;
            ahead.finish_window().await?;
            self.checked_through = ahead.step();
        }
        let mut replay = self.replay_to(start, step).await?;
        let answer = replay.read_with(stage.network(), query)?;
        self.replay = Some(replay);
        Ok(answer)
    }

    /// A replay that stands at `step`, where the nearest state is that of `start`.
    async fn replay_to(&mut self, start: Step, step: Step) -> Result<Replay, Error> {
        let mut replay = match self.replay.take().filter(|replay| (start..=step).contains(&replay.step())) {
            Some(replay) => replay,
            None => Replay::open(&self.store, &self.history, start).await?,
        };
        replay.skip_to(step).await?;
        Ok(replay)
    }

    /// Whether the run has the model of the script's `stage` at `step`, before any edits there. It must have had the
    /// stage's steps so far.
    pub async fn has_model(&self, step: Step, stage: &Stage) -> Result<bool, Error> {
        if step > stage.step {
            return Ok(self.first_other_model(step, step + 1).await? > step);
        }
        Ok(stage.experiment().other_model_after(&self.store, &self.history, step).await?.is_empty())
    }

    /// Whether the run has had the model and the edits of the script's `stage` through `step`.
    pub async fn has_stage_through(&self, stage: &Stage, step: Step) -> Result<bool, Error> {
        let edits = self.store.edits(&self.history, stage.step..step).await?;
        Ok(self.has_model(stage.step, stage).await?
            && self.first_other_model(stage.step + 1, step).await? == step
            && EditSummary::of_all(edits.iter().map(Input::edit_summary)) == stage.edits)
    }

    /// The model that has computed `step`, with its edits.
    pub async fn model_before(&self, step: Step) -> Result<Model, Error> {
        let change = self.store.model_in_force(&self.history, step).await?;
        Ok(Model::from_tree(
            change.map_or_else(|| self.history.header().model.clone(), |change| change.model),
        )?)
    }

    /// How far the run has gone on the way to `until` as a script would have it, which makes these `edits` at `step` and
    /// none later. Whatever model the run took on at `step` itself must be the script's.
    pub async fn agrees_through(&mut self, step: Step, edits: &[Bytes], until: Step) -> Result<Step, Error> {
        let until = self.first_other_model(step + 1, until.min(self.history.committed())).await?;
        let (mut from, mut has_ours) = (step, edits.is_empty());
        while from < until {
            let (inputs, end) = self.inputs_from(from).await?;
            for input in
                inputs.iter().take_while(|input| input.step < until).filter(|input| !input.edits.is_empty())
            {
                if input.step > step || input.edits != edits {
                    return Ok(if has_ours { input.step } else { step });
                }
                has_ours = true;
            }
            from = end;
        }
        Ok(if has_ours { until } else { step })
    }

    /// The first step from `start` on and before `end` at which the run took on a model that its edits had not led to, or
    /// else `end`.
    async fn first_other_model(&self, start: Step, end: Step) -> Result<Step, Error> {
        let changes = self.history.changes();
        let later = &changes[changes.partition_point(|change| change.step < start)..];
        for change in later.iter().take_while(|change| change.step < end) {
            let before = self.model_before(change.step).await?;
            if !before.differences(&Model::from_tree(change.model.clone())?).is_empty() {
                return Ok(change.step);
            }
        }
        Ok(end)
    }

    /// The recorded spikes of the steps after `step` and through `until`.
    pub async fn spikes(&mut self, step: Step, until: Step) -> Result<Vec<Spike>, Error> {
        self.spikes.take_if(|cursor| cursor.step != step);
        self.spikes
            .get_or_insert_with(|| SpikeCursor::new(&self.store, &self.history, step))
            .through(until)
            .await
    }

    /// The inputs from `step` to the end of the window that comes after it, and that end.
    async fn inputs_from(&mut self, step: Step) -> Result<(&[Input], Step), Error> {
        let commits = self.history.commits();
        let place = commits.partition_point(|commit| commit.end() <= step);
        let Some(commit) = commits.get(place) else { return Ok((&[], Step::MAX)) };
        if self.window.as_ref().is_none_or(|(held, _)| *held != place) {
            self.window = Some((place, self.store.inputs_of(commit).await?));
        }
        let (_, inputs) = self.window.as_ref().expect("it has just been read");
        Ok((&inputs[inputs.partition_point(|input| input.step < step)..], commit.end()))
    }
}
