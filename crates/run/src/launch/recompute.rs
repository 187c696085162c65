//! Beginning a run from a state that was not kept. One machine computes that state again, and writes it for the new run,
//! which becomes the store's current one only when it is complete.

use std::io;
use std::pin::pin;

use futures::channel::oneshot;
use futures::future::{Either, OptionFuture, select};
use futures::{Stream, StreamExt, stream};
use ranvier_epoch::{Ending, Event, Experiment, HintSocket, Host, Interrupt, LocalRanks, Outcome, Settings};
use ranvier_model::{Continuation, Step};
use ranvier_request::{ModelSource, Recomputation, last_inputs_within};
use ranvier_store::{
    Author, Commit, EpochRecord, History, LogFold, LogSummary, ModelChange, PART_BYTES, ParentRun, Parts,
    Piece, RankOutput, Record, RunHeader, RunId, Share, ShareBuilder, StateCopy, Store, StoreError,
};
use tokio::runtime::Handle;

use super::keep::missed_states;
use crate::results::at_work;
use crate::{Error, Replay, tidy};

/// As [`ranvier_epoch::take_part`], with the work that the protocol leaves to its caller: computing a state again, and
/// telling what the store's retired runs take.
pub(super) async fn take_part(
    store: &Store,
    experiment: &Experiment,
    settings: &Settings,
    host: &Host<impl HintSocket>,
    ranks: &mut impl LocalRanks,
    interrupts: impl Stream<Item = Interrupt>,
    mut on_event: impl FnMut(Event),
) -> Result<Outcome, Error> {
    let (mut interrupts, mut tidying) = (pin!(interrupts.chain(stream::pending())), None);
    let mut tidy_on_retirement = |event| match event {
        Event::Retired => {
            let store = store.clone();
            tidying = Some(aside(async move || tidy(&store).await.ok().flatten()));
        }
        other => on_event(other),
    };
    let outcome = loop {
        let events = &mut tidy_on_retirement;
        let (state, replaces) =
            match ranvier_epoch::take_part(store, experiment, settings, host, ranks, &mut interrupts, events)
                .await
            {
                Err(ranvier_epoch::Error::NotKept { state, replaces }) => (state, replaces),
                outcome => break outcome?,
            };
        tokio::select! {
            biased;
            Some(interrupt) = interrupts.next() => {
                let ending = if interrupt.is_stop() { Ending::Stopped } else { Ending::Aborted };
                return Err(ranvier_epoch::Error::Interrupted(ending).into());
            }
            begun = recompute(store, experiment, *state, replaces, &mut tidy_on_retirement) => begun?,
        }
    };
    if outcome.ending == Ending::Finished {
        missed_states(&settings.keep, &outcome.log).into_iter().map(Event::Warning).for_each(&mut on_event);
        tokio::select! {
            _ = interrupts.next() => {}
            sizes = OptionFuture::from(tidying) => if let Some(sizes) = sizes {
                let retired = format!("the run that was in {store} is retired, and `ranvier restore {store}` brings it back");
                on_event(Event::Notice(Vec::from_iter([retired].into_iter().chain(sizes)).join("; ")));
            },
        }
    }
    Ok(outcome)
}

/// Begins the run of `experiment` in `store` from a `state` that was not kept, in the place of the run that it `replaces`.
/// Another launch may be quicker.
pub async fn recompute(
    store: &Store,
    experiment: &Experiment,
    state: Recomputation,
    replaces: Option<RunId>,
    mut on_event: impl FnMut(Event),
) -> Result<(), Error> {
    let Recomputation { store: old, step, continuation, warnings } = state;
    let [old, patient] = [&old, store].map(|store| store.with_patience(|_| ()));
    let history = old.existing_history().await?;
    let start = match continuation {
        Continuation::Fork => old.nearest_state(&history, step - 1).await?,
        // The new run needs parts of its own for all earlier windows.
        Continuation::Change => history.header().start(),
    };
    let [start_ms, time_ms] = [start, step].map(|step| experiment.network.time_ms(step));
    on_event(Event::Warning(format!(
        "the state of {old} at {time_ms} ms was not kept, so this machine first computes it again from {start_ms} ms"
    )));
    warnings.into_iter().map(Event::Warning).for_each(&mut on_event);
    patient.probe().await?;
    let run = RunId::new(getrandom::u64().map_err(io::Error::from)?);
    let new = NewRun { store: patient.clone(), run, replaces, old, history, start, step };
    let experiment = experiment.clone();
    let work = async move || match continuation {
        Continuation::Fork => new.fork(&experiment).await,
        Continuation::Change => new.branch(&experiment).await,
    };
    let begun = async {
        patient.announce_draft(run).await?;
        at_work(&patient, run, async { aside(work).await }).await
    };
    let begun = begun.await;
    let current = patient.run_id().await?;
    if current == Some(run) && replaces.is_some() {
        on_event(Event::Retired);
    }
    // Whoever begins a run first deletes what the others have written, which is no failure.
    if current == replaces { begun } else { Ok(()) }
}

/// A run that is made from the `history` of an `old` one through `step`.
struct NewRun {
    store: Store,
    run: RunId,
    replaces: Option<RunId>,
    old: Store,
    history: History,
    /// The step from which the old run is computed again.
    start: Step,
    step: Step,
}

impl NewRun {
    /// Begins a fork at the step.
    async fn fork(self, experiment: &Experiment) -> Result<(), Error> {
        let Self { store, run, history, step, .. } = &self;
        let mut replay = self.replay().await?;
        let window =
            history.commits().iter().find(|commit| commit.end() >= *step).expect("the step is committed");
        let author = Author::Fork(getrandom::u64().map_err(io::Error::from)?);
        let share = self.save(&mut replay, window, author, Piece::only_state, None).await?;
        let before =
            history.commit_ending(window.start).map(|commit| commit.totals.digest).unwrap_or_default();
        let state = Parts { author, end: *step, shares: vec![share.state] };
        let parent = ParentRun::new(&self.old, history, before + share.activity.digest, state).await?;
        store.keep_lists(*run, &experiment.network).await?;
        let store = self.replaces.map_or_else(|| store.clone(), |old| store.replacing(old));
        store.create_run(RunHeader { parent: Some(parent), ..experiment.header(*run) }).await?;
        Ok(())
    }

    /// Begins a run that has the old one's windows through the step, so that it can be changed there.
    async fn branch(self, experiment: &Experiment) -> Result<(), Error> {
        let Self { store, run, old, history, step, .. } = &self;
        let (mut replay, mut header) =
            (self.replay().await?, RunHeader { id: *run, ..history.header().clone() });
        let mut first_state = StateCopy::new(*run, old, &LogSummary::new(history.header().clone()));
        store.copy_remaining_parts(&mut first_state).await?;
        store.name_parent(&mut header, &first_state).await?;
        self.keep_lists(None).await?;
        let (mut log, mut records) = (LogSummary::new(header.clone()), Vec::new());
        let mut add = |log: &mut LogSummary, record: Record| {
            records.push(record.clone());
            log.apply(record).map_err(StoreError::from)
        };
        let (mut changes, mut epoch) = (history.changes().iter().peekable(), None);
        for window in history.commits().iter().take_while(|commit| commit.start < *step) {
            if let Some(change) = changes.next_if(|change| change.step == window.start) {
                self.keep_lists(Some(change)).await?;
                add(&mut log, Record::Change(change.clone()))?;
            }
            let record = &history.epochs()[window.computing_epoch() as usize - 1];
            if epoch.replace(record.number) != Some(record.number) {
                let record = EpochRecord {
                    inherited: Vec::new(),
                    number: log.epoch_count() + 1,
                    start: window.start,
                    until: record.until.min(*step),
                    handover: None,
                    carried: None,
                    change: log.change_record(),
                    ..record.clone()
                };
                add(&mut log, Record::Epoch(record))?;
            }
            let mut inputs = old.inputs_of(window).await?;
            inputs.retain(|input| input.step < *step);
            let inputs = RankOutput { inputs, ..RankOutput::default() }.encode(&experiment.network);
            let author = Author::Epoch(log.epoch_count());
            let has_state = window.end() >= *step || log.will_keep(window.end());
            let keep = |piece: Piece| if has_state { piece } else { piece.without_state() };
            let share = self.save(&mut replay, window, author, keep, Some(inputs)).await?;
            // The epoch keeps its members for the record, and the first of them stands for this machine.
            let empty = |member| Share {
                end: share.end,
                ..ShareBuilder::new(*run, author, member, window.start, PART_BYTES).finish().0
            };
            let shares =
                Vec::from_iter([share.clone()].into_iter().chain((1..record.members.len()).map(empty)));
            let commit = log.next_commit(&shares, window.timing.clone()).map_err(StoreError::from)?;
            add(&mut log, Record::Commit(commit))?;
        }
        let (draft, mut log) = store.draft_run(header).await?;
        for record in records {
            _ = draft.append(&mut log, record).await?;
        }
        store.restore(*run, self.replaces).await?;
        for (end, inputs) in
            last_inputs_within(old, history, 0..step + Step::from(experiment.minds_last_inputs)).await?
        {
            store.keep_last_inputs(*run, end, inputs, true).await?;
        }
        Ok(())
    }

    async fn replay(&self) -> Result<Replay, Error> {
        Replay::open(&self.old, &self.history, self.start).await.map_err(|error| match error {
            Error::Refused(why) => Error::Refused(format!(
                "the state cannot be computed again on this machine: {why}. Run the model to that time in a store of its own, or with --keep-state-at"
            )),
            other => other,
        })
    }

    /// Computes a `window` of the old run as far as the step, and saves what there is to `keep` of it, with any `more`.
    async fn save(
        &self,
        replay: &mut Replay,
        window: &Commit,
        author: Author,
        keep: impl Fn(Piece) -> Piece,
        more: Option<Piece>,
    ) -> Result<Share, Error> {
        let (end, mut fault) = (window.end().min(self.step), None);
        let pieces = replay.window_through(end).await?;
        let pieces = pieces.map_while(|piece| piece.map_err(|error| fault = Some(error)).ok());
        let builder = ShareBuilder::new(self.run, author, 0, window.start, PART_BYTES);
        let share = self.store.save(builder, pieces.map(keep).chain(more)).await?;
        fault.map_or(Ok(()), Err)?;
        replay.finish_window().await?;
        Ok(share)
    }

    /// Copies the connection lists of the old run's first model, or of a `change`.
    async fn keep_lists(&self, change: Option<&ModelChange>) -> Result<(), Error> {
        if !change.map_or(&self.history.header().lists, |change| &change.lists).is_empty() {
            let (network, _downloads) =
                ModelSource::of_run(&self.old, self.history.header(), change)?.network().await?;
            self.store.keep_lists(self.run, &network).await?;
        }
        Ok(())
    }
}

/// Starts `work` on a thread of its own, so that signals are heard however long it computes. If the future is dropped, the
/// work ends at its next `await`.
fn aside<T: Send + 'static>(work: impl AsyncFnOnce() -> T + Send + 'static) -> impl Future<Output = T> {
    let (runtime, (is_wanted, is_dropped)) = (Handle::current(), oneshot::channel::<()>());
    let done =
        tokio::task::spawn_blocking(move || match runtime.block_on(select(pin!(work()), is_dropped)) {
            Either::Left((result, _)) => Some(result),
            Either::Right(_) => None,
        });
    async move {
        let _is_wanted = is_wanted;
        let result = done.await.unwrap_or_else(|error| std::panic::resume_unwind(error.into_panic()));
        result.expect("the work is still wanted")
    }
}
