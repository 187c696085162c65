//! Writing the run that begins with a state which is computed again.

use std::time::Duration;

use ranvier_epoch::Experiment;
use ranvier_model::{Digest, Model, Step};
use ranvier_request::{ModelSource, last_inputs_within, other_numerics};
use ranvier_store::{
    Author, Commit, EpochRecord, LogFold, LogSummary, ModelChange, PART_BYTES, ParentRun, Parts, Piece,
    RankOutput, Record, RunHeader, RunId, Share, ShareBuilder, StateCopy, StoreError, Waypoint, WindowReader,
};

use super::paging::Paging;
use super::way::{Way, next_save, random};
use crate::resources::DOES_NOT_FIT;
use crate::{Error, Replay};

/// A run that is made from an old one, as far as the `way` goes.
pub struct NewRun {
    pub way: Way,
    pub run: RunId,
    pub replaces: Option<RunId>,
    /// The step from which the old run is computed again, unless a later one has a waypoint.
    pub start: Step,
    /// Tells the user something.
    pub warn: Box<dyn Fn(String) + Send + Sync>,
}

/// Where its state comes from.
enum Source {
    /// It is paged if the network is too large for the memory, and lots cannot be had.
    Replay { replay: Box<Replay>, _paging: Option<Paging> },
    /// The network is too large for the memory.
    Lots(Vec<Waypoint>),
}

impl NewRun {
    /// Begins a fork at the step.
    pub async fn fork(self, experiment: &Experiment) -> Result<(), Error> {
        let Self { way: way @ Way { store, old, history, step, .. }, run, .. } = &self;
        let (window, author) = (&way.last_window, Author::Fork(random()?));
        let mut share = self.empty_share(window, author, 0);
        match self.source(experiment, true).await? {
            Source::Replay { mut replay, _paging } => {
                let (start, mut due) = (replay.step(), next_save(Duration::ZERO));
                for earlier in history.windows().iter().filter(|it| start < it.end && it.end < *step) {
                    replay.skip_to(earlier.end).await?;
                    way.pass(earlier.start..earlier.end, &mut replay, &mut due).await?;
                }
                share = self.save(&mut replay, window, author, Piece::only_state, None).await?;
            }
            Source::Lots(lots) => {
                way.gather(&lots, *run, &mut share).await?;
                share.activity.digest = lots.iter().map(|lot| lot.digests[0]).sum();
            }
        }
        let before = match history.last_window_through(window.start) {
            Some(earlier) => old.commit_of(history, earlier).await?.totals.digest,
            None => Digest::default(),
        };
        let state = Parts { author, end: *step, shares: vec![share.state] };
        let parent = ParentRun::new(old, history, before + share.activity.digest, state).await?;
        store.keep_lists(*run, &experiment.network).await?;
        let store = self.replaces.map_or_else(|| store.clone(), |old| store.replacing(old));
        store.create_run(RunHeader { parent: Some(parent), ..experiment.header(*run) }).await?;
        Ok(())
    }

    /// Begins a run that has the old one's windows through the step, so that it can be changed there.
    pub async fn branch(self, experiment: &Experiment) -> Result<(), Error> {
        let Self { way: way @ Way { store, old, history, step, .. }, run, .. } = &self;
        // Lots give only a state, so all windows must be whole to be copied.
        let mut source = self.source(experiment, way.last_window.end() == *step).await?;
        let (mut header, mut due) =
            (RunHeader { id: *run, ..history.header().clone() }, next_save(Duration::ZERO));
        let mut first_state = StateCopy::new(*run, old, &LogSummary::new(history.header().clone()));
        store.copy_remaining_parts(&mut first_state).await?;
        store.name_parent(&mut header, &first_state).await?;
        self.keep_lists(None).await?;
        let (mut log, mut records) = (LogSummary::new(header.clone()), Vec::new());
        let mut add = |log: &mut LogSummary, record: Record| {
            records.push(record.clone());
            log.apply(record).map_err(StoreError::from)
        };
        let (mut changes, mut epoch) = (history.changes().iter().peekable(), None::<EpochRecord>);
        let mut windows = WindowReader::new(history, header.start());
        while log.committed() < *step {
            let window = &windows.next(old, history).await?.expect("the step is committed");
            if let Some(change) = changes.next_if(|change| change.step == window.start) {
                self.keep_lists(Some(change)).await?;
                add(&mut log, Record::Change(change.clone()))?;
            }
            if epoch.as_ref().is_none_or(|it| it.number != window.computing_epoch()) {
                let record = old.epoch(history, window.computing_epoch()).await?;
                let record = epoch.insert(record.expect("a commit follows its epoch"));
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
            let (author, is_last) = (Author::Epoch(log.epoch_count()), window.end() >= *step);
            let has_state = is_last || log.will_keep(window.end());
            // The epoch keeps its members for the record, and the first of them stands for this machine.
            let members = epoch.as_ref().map_or(0, |it| it.members.len());
            let mut shares = Vec::from_iter((0..members).map(|it| self.empty_share(window, author, it)));
            match &mut source {
                Source::Replay { replay, .. } if replay.step() <= window.start => {
                    let mut inputs = old.inputs_of(window).await?;
                    inputs.retain(|input| input.step < *step);
                    let inputs = RankOutput { inputs, ..RankOutput::default() }.encode(&experiment.network);
                    let keep = |piece: Piece| if has_state { piece } else { piece.without_state() };
                    shares[0] = self.save(replay, window, author, keep, Some(inputs)).await?;
                    if !is_last {
                        way.pass(window.start..window.end(), replay, &mut due).await?;
                    }
                }
                source => {
                    store.copy_window(old, window, *run, &mut shares).await?;
                    match source {
                        Source::Lots(lots) if is_last => way.gather(lots, *run, &mut shares[0]).await?,
                        _ if has_state => store.copy_state(&window.state, *run, &mut shares[0]).await?,
                        _ => {}
                    }
                }
            }
            let commit = log.next_commit(&shares, window.timing.clone()).map_err(StoreError::from)?;
            add(&mut log, Record::Commit(commit))?;
        }
        let (draft, log) = store.draft_run(header).await?;
        let mut log = LogSummary::from(log);
        for record in records {
            _ = draft.append(&mut log, record).await?;
        }
        // These come first, since nothing would copy them to a run that is current already.
        for (end, last) in
            last_inputs_within(old, history, 0..step + Step::from(experiment.minds_last_inputs)).await?
        {
            if let Some(model) = last.model.clone() {
                let source = ModelSource::of_file(Model::from_tree(model)?, Some(old.clone()));
                let (network, _downloads) = source.network().await?;
                store.keep_lists(*run, &network).await?;
            }
            store.copy_last_inputs(*run, end, last).await?;
        }
        store.restore(*run, self.replaces).await?;
        Ok(())
    }

    async fn source(&self, experiment: &Experiment, takes_lots: bool) -> Result<Source, Error> {
        // The advice that comes with a refusal is for launches and replays.
        let problem = |refusal: String| refusal.split(';').next().unwrap_or_default().to_owned();
        // Lots confirm no samples, which is too little for a run of other numerics.
        let other = other_numerics(self.way.history.header());
        let layout = &self.way.limits.layout;
        let why = match self.way.replay(layout, self.start).await {
            Err(Error::Refused(why)) if !why.starts_with(DOES_NOT_FIT) => return Err(Error::Refused(why)),
            Err(Error::Refused(too_large)) if takes_lots && other.is_none() => {
                match self.way.lots(&experiment.network).await {
                    Err(Error::Refused(why)) => {
                        format!("{}. Nor can it in lots: {}", problem(too_large), problem(why))
                    }
                    lots => return lots.map(Source::Lots),
                }
            }
            Err(Error::Refused(why)) => problem(why),
            replay => return Ok(Source::Replay { replay: Box::new(replay?), _paging: None }),
        };
        let remedy = "run the model to that time in a store of its own, or with --keep-state-at";
        let paging = Paging::begin(&experiment.network).map_err(|obstacle| {
            Error::Refused(format!(
                "the state cannot be computed again on this machine: {why}. Nor can it page, since {obstacle}. Give it \
                 more memory or a larger disk, or {remedy}"
            ))
        })?;
        (self.warn)(format!(
            "{why}. So this machine pages the network to a file in TMPDIR, at that disk's speed; if that is too slow, {remedy}"
        ));
        let replay = self.way.replay(&Paging::layout(layout), self.start).await?;
        Ok(Source::Replay { replay: Box::new(replay), _paging: Some(paging) })
    }

    /// That of a `member`, for a `window` of the old run as far as the step.
    fn empty_share(&self, window: &Commit, author: Author, member: usize) -> Share {
        let builder = ShareBuilder::new(self.run, author, member, window.start, PART_BYTES);
        Share { end: window.end().min(self.way.step), ..builder.finish().0 }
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
        let (end, mut fault) = (window.end().min(self.way.step), None);
        let pieces = replay.window_through(end).await?;
        let pieces = pieces.map_while(|piece| piece.map_err(|error| fault = Some(error)).ok());
        let builder = ShareBuilder::new(self.run, author, 0, window.start, PART_BYTES);
        let share = self.way.store.save(builder, pieces.map(keep).chain(more)).await?;
        fault.map_or(Ok(()), Err)?;
        replay.finish_window().await?;
        Ok(share)
    }

    /// Copies the connection lists of the old run's first model, or of a `change`.
    async fn keep_lists(&self, change: Option<&ModelChange>) -> Result<(), Error> {
        if !change.map_or(&self.way.history.header().lists, |change| &change.lists).is_empty() {
            let (network, _downloads) =
                ModelSource::of_run(&self.way.old, self.way.history.header(), change)?.network().await?;
            self.way.store.keep_lists(self.run, &network).await?;
        }
        Ok(())
    }
}
