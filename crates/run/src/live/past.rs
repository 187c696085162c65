//! What a store already has of a script that is run again.

use std::collections::BTreeSet;

use ranvier_model::{Answer, Digest, Editor, Model, Network, Query, Spike, Step};
use ranvier_request::{Experiment, differences_after, returned_as_it_is, whose_states};
use ranvier_store::{EditSummary, ExpectedRun, IndexedLog, Input, LogSummary, Store, digest_of_bytes};

use super::stage::Stage;
use super::steered::SteeredLaunch;
use super::{ControlError, Script};
use crate::control::encode;
use crate::launch::compute_last_state;
use crate::results::SpikeCursor;
use crate::{Error, LayoutRequest, Replay};

/// The committed steps of a run, for a script that goes through them in order.
pub struct Past {
    pub store: Store,
    pub history: IndexedLog,
    /// Where the calls began of whose failure it has a note.
    pub steps_with_failures: BTreeSet<Step>,
    /// The inputs of one window, after its last step.
    window: Option<(Step, Vec<Input>)>,
    /// The run's model at a step. Only made where the script's edits are not the very ones of the run.
    editor: Option<(Step, Editor)>,
    spikes: Option<SpikeCursor>,
    /// Only built for an answer that was not saved.
    replay: Option<Replay>,
    /// A replay has given the committed windows through this step.
    checked_through: Step,
    /// The warnings that the script has been given about a run of other numerics.
    warnings: BTreeSet<String>,
}

/// What an answer is saved under: the encoded query that was `asked`, and the edits of the `input` before it.
pub fn question(input: &Input, asked: &[u8]) -> Digest {
    input.edit_summary().map(|edits| edits.digest).unwrap_or_default() + digest_of_bytes(&[], asked)
}

/// For a `model` that a store has.
pub fn editor_of(model: serde_json::Value) -> Result<Editor, Error> {
    let model = Model::from_tree(model)?;
    let network = model.check_for_reading()?;
    Ok(Editor::new(model, network))
}

/// A replay that has the last state of the run of `store`, if that ends at `step`.
pub async fn end_of_run(store: &Store, step: Step) -> Result<Option<Replay>, Error> {
    let history = store.indexed_log().await?;
    let Some(last) = history.last_commit().filter(|last| last.end() == step) else { return Ok(None) };
    let state = Some((store, last.state.clone()));
    Ok(Some(Replay::within(&LayoutRequest::default(), store, &history, step, state).await?))
}

/// A replay at the start of the current run of `store`, if that run has no steps yet, and has the first state of an
/// `experiment` but another model. A script that reads before it changes its model leaves such a run if it ends early.
pub async fn start_of_changed_run(
    store: &Store,
    experiment: impl Future<Output = Result<Experiment, Error>>,
    step: Step,
) -> Result<Option<Replay>, Error> {
    let Ok(Some(log)) = store.summary().await else { return Ok(None) };
    if (log.header().start(), log.committed()) != (step, step) {
        return Ok(None);
    }
    let experiment = experiment.await?;
    if !experiment.has_first_state_of(store, &log).await?
        || experiment.recognise(store, &log, Step::MAX).await.is_ok()
    {
        return Ok(None);
    }
    let store = store.of_run(log.run());
    Ok(Some(Replay::open(&store, &*store.indexed_log().await?, step).await?))
}

/// Whether the run of `log` has what another `run` of its `store` has committed through `step`.
async fn has_history_of(
    store: &Store,
    log: &LogSummary,
    run: ExpectedRun,
    step: Step,
) -> Result<bool, Error> {
    let other = store.of_run(run.id()).expecting(Some(run));
    let others_log = other.existing_summary().await?;
    let step = step.min(others_log.committed());
    Ok(store.fingerprint(log, step).await? == other.fingerprint(&others_log, step).await?)
}

impl Past {
    /// `None` unless the current run of `store` has committed steps after `step`, and is the script's `run` or has the history
    /// of that. A script that stands at its start takes any that has the seeds and the parent of its `experiment`.
    pub async fn after(
        store: &Store,
        run: Option<ExpectedRun>,
        experiment: impl Future<Output = Result<Experiment, Error>>,
        step: Step,
    ) -> Result<Option<Self>, Error> {
        // Whatever is wrong with the store is for a launch to say, which may also replace its run.
        let Ok(Some(log)) = store.summary().await else { return Ok(None) };
        if log.committed() <= step && !log.goes_on_in_copies() {
            return Ok(None);
        }
        let own = run.filter(|run| run.id() == log.run());
        let is_shared = match run {
            _ if own.is_some() => true,
            _ if log.header().start() == step => experiment.await?.has_first_state_of(store, &log).await?,
            Some(run) => has_history_of(store, &log, run, step).await.unwrap_or(false),
            None => false,
        };
        if !is_shared {
            return Ok(None);
        }
        let store = store.of_run(log.run()).expecting(own.or(Some(log.run().into())));
        if log.goes_on_in_copies() {
            // Whoever may only read the store still gets what it has, and a launch says what is wrong.
            _ = compute_last_state(&store, None, drop).await;
        }
        let history = store.indexed_log().await?;
        if history.committed() <= step {
            return Ok(None);
        }
        Ok(Some(Self {
            steps_with_failures: store.steps_with_failures(log.run()).await?,
            store,
            history,
            window: None,
            editor: None,
            spikes: None,
            replay: None,
            checked_through: 0,
            warnings: BTreeSet::new(),
        }))
    }

    /// What the ranks would answer to a `query` where the script stands, with the `network` of its `stage`. It is computed
    /// unless it was saved, and this also tells which.
    pub async fn answer(
        &mut self,
        stage: &Stage,
        network: impl Future<Output = Result<Network, Error>>,
        query: &Query,
    ) -> Result<(Answer, bool), Error> {
        let step = stage.step;
        if let Some(saved) = self.saved_answer(stage, query).await? {
            return Ok((saved, true));
        }
        let start = self.store.nearest_state(&self.history, step).await?;
        if step > self.checked_through.max(start) && !self.history.ends_window(step) {
            // Only the end of a window shows whether a replay is right. Going twice as far each time keeps the cost linear.
            let mut ahead = self.replay_to(start, step).await?;
            ahead.skip_to(step.saturating_add(step - start).min(self.history.committed())).await?;
            ahead.finish_window().await?;
            self.checked_through = ahead.step();
        }
        let mut replay = self.replay_to(start, step).await?;
        let answer = replay.read_with(&network.await?, query)?;
        self.replay = Some(replay);
        Ok((answer, false))
    }

    /// The answer that the run's own script was given, once it had made as many of its edits at this step as lead to the model
    /// of our `stage`. Another release may have spelt those edits differently.
    async fn saved_answer(&mut self, stage: &Stage, query: &Query) -> Result<Option<Answer>, Error> {
        let (step, asked) = (stage.step, encode(query));
        let Input { edits, answers, .. } = self.input_at(step).await?;
        let find = |input: &Input| {
            let question = question(input, &asked);
            postcard::from_bytes(&answers.iter().find(|(asked, _)| *asked == question)?.1).ok()
        };
        if let Some(saved) = find(&stage.input)
            && self.has_model(step, stage).await?
        {
            return Ok(Some(saved));
        }
        for made in (0..=edits.len()).filter(|_| !answers.is_empty()) {
            let input = Input { step, edits: edits[..made].to_vec(), ..Input::default() };
            let Some(saved) = find(&input) else { continue };
            let mut theirs = self.editor_at(step).await?;
            input.apply_to(&mut theirs)?;
            if differences_after(self.history.header(), &theirs.model(), &stage.editor.model(), step)
                .is_empty()
            {
                return Ok(Some(saved));
            }
        }
        Ok(None)
    }

    /// Warns the `script` once that it is given the results of other numerics, and once that any which were not stored
    /// are this release's.
    pub fn warn_of_numerics(
        &mut self,
        are_stored: bool,
        script: &mut dyn Script,
    ) -> Result<(), ControlError> {
        let header = self.history.header();
        for warning in
            returned_as_it_is(header).into_iter().chain(whose_states(header).filter(|_| !are_stored))
        {
            if self.warnings.insert(warning.clone()) {
                script.show(&format!("warning: {warning}"))?;
            }
        }
        Ok(())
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
    async fn has_model(&mut self, step: Step, stage: &Stage) -> Result<bool, Error> {
        if step > stage.since {
            return Ok(self.next_change(step) > step);
        }
        self.has_whole_model(step, &stage.first).await
    }

    async fn has_whole_model(&mut self, step: Step, model: &Model) -> Result<bool, Error> {
        let theirs = self.editor_at(step).await?.model();
        Ok(differences_after(self.history.header(), &theirs, model, step).is_empty())
    }

    /// Whether the run has had the model and the edits with which a `launch` has come to this `step`.
    pub async fn has_steps_of(&mut self, launch: &SteeredLaunch, step: Step) -> Result<bool, Error> {
        let edits = self.store.edits(&self.history, launch.since..step).await?;
        Ok((launch.since == step || self.has_whole_model(launch.since, &launch.model).await?)
            && self.next_change(launch.since + 1) >= step
            && EditSummary::of_all(edits.iter().map(Input::edit_summary)) == launch.edits)
    }

    /// How far the run has gone on the way to `until` as a script would have it that does nothing more to its `stage`, and
    /// what tells them apart there. It does not count whether a change came as an edit or with a whole model.
    pub async fn agrees_through(&mut self, stage: &Stage, until: Step) -> Result<(Step, Vec<String>), Error> {
        let (mut step, end) = (stage.step, until.min(self.history.committed()));
        if stage.since < step
            && self.next_change(step) > step
            && self.input_at(step).await?.edits == stage.input.edits
        {
            step = self.next_edit(step + 1, end).await?.min(self.next_change(step + 1));
        }
        while step < end {
            let mut theirs = self.editor_at(step).await?;
            self.input_at(step).await?.apply_to(&mut theirs)?;
            let differences =
                differences_after(self.history.header(), &theirs.model(), &stage.editor.model(), step);
            if !differences.is_empty() {
                return Ok((step, differences));
            }
            step = self.next_edit(step + 1, end).await?.min(self.next_change(step + 1));
        }
        Ok((end, Vec::new()))
    }

    /// Whether the run took on a whole model at its last commit, and that is before `end`.
    pub fn ends_with_change_before(&self, end: Step) -> bool {
        self.next_change(self.history.committed()) < end
    }

    /// The first step from `start` on at which the run took on a whole model.
    fn next_change(&self, start: Step) -> Step {
        let changes = self.history.changes();
        changes
            .get(changes.partition_point(|change| change.step < start))
            .map_or(Step::MAX, |change| change.step)
    }

    /// The first step from `start` on and before `end` at which it was given an edit, or else `end`.
    pub async fn next_edit(&mut self, mut start: Step, end: Step) -> Result<Step, Error> {
        while start < end {
            let inputs;
            (inputs, start) = self.inputs_from(start).await?;
            if let Some(input) = inputs.iter().take_while(|it| it.step < end).find(|it| !it.edits.is_empty())
            {
                return Ok(input.step);
            }
        }
        Ok(end)
    }

    /// The run's model at `step`, before any edits there.
    async fn editor_at(&mut self, step: Step) -> Result<Editor, Error> {
        let change = self.history.changes().iter().rfind(|change| change.step <= step);
        let since = change.map_or(self.history.header().start(), |change| change.step);
        let (mut from, mut editor) = match self.editor.take().filter(|(at, _)| (since..=step).contains(at)) {
            Some(known) => known,
            None => (since, editor_of(change.map_or(&self.history.header().model, |it| &it.model).clone())?),
        };
        while from < step {
            let inputs;
            (inputs, from) = self.inputs_from(from).await?;
            for input in inputs.iter().take_while(|input| input.step < step) {
                input.apply_to(&mut editor)?;
            }
        }
        self.editor = Some((step, editor.clone()));
        Ok(editor)
    }

    async fn input_at(&mut self, step: Step) -> Result<Input, Error> {
        let input = self.inputs_from(step).await?.0.first().filter(|input| input.step == step);
        Ok(input.cloned().unwrap_or(Input { step, ..Input::default() }))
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
        let Some(window) = self.history.window_after(step) else { return Ok((&[], Step::MAX)) };
        if !window.has_inputs {
            return Ok((&[], window.end));
        }
        if self.window.as_ref().is_none_or(|(held, _)| *held != window.end) {
            let commit = self.store.commit_of(&self.history, window).await?;
            self.window = Some((window.end, self.store.inputs_of(&commit).await?));
        }
        let (_, inputs) = self.window.as_ref().expect("it has just been read");
        Ok((&inputs[inputs.partition_point(|input| input.step < step)..], window.end))
    }
}
