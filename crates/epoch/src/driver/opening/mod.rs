//! Before a machine takes part: it carries out what [`Experiment::choose`] decides, until the store's current run is the one
//! that it is launched for.

mod creating;

use std::borrow::Cow;
use std::cell::{Cell, RefCell};
use std::time::Duration;

use futures::FutureExt;
use futures::future::{join, try_join};
use ranvier_model::RunPast;
use ranvier_request::{Choice, Error as Refusal, Resumption};
use ranvier_store::{LogSummary, ModelChange, Record, RunId, Store, StoreError};
use tokio::sync::{Mutex, Notify};
use tokio::time::timeout;

use self::creating::MANY_CREATORS;
use super::calls::{may_pass, test_store, too_slow};
use super::forking::Forking;
use crate::heartbeat::{Heartbeat, name_of, withdraw};
use crate::intervals::Intervals;
use crate::rate_limit::{RateLimit, calmed_at};
use crate::{Epoch, Error, Event, Experiment, Host, Settings};

/// A machine that takes longer than this to open the store says meanwhile that it is there.
const QUIET_OPENING: Duration = Duration::from_millis(250);

/// About so many machines of a launch open the store at once, then twice as many, and so on.
const FIRST_WAVE_MACHINES: u64 = 16;
/// Testing the store lists the whole log. So if that has more records than this, the first wave of a large run has about one machine.
const LONG_LOG_RECORDS: u64 = 1024;
const BETWEEN_WAVES: Duration = Duration::from_millis(200);

/// What one launch brings to a store.
pub(super) struct Opening<'a, S> {
    /// It makes each call once.
    store: Store,
    /// For the lists, whose upload would begin again after one failed piece.
    patient_store: &'a Store,
    experiment: &'a Experiment,
    settings: &'a Settings,
    host: &'a Host<S>,
    /// The number that gives the run its identity, if this launch creates it.
    new_run: Cell<u64>,
    /// A launch begins or restores a run once at most, so two that ask for different ones cannot take turns for ever.
    may_replace: Cell<bool>,
    /// Whether it would wait for another machine that is creating the run. It does so once at most.
    may_leave_creation: Cell<bool>,
    /// The wave in which it opens the store, counted from 0. Only the first wave tests the store before it takes part.
    wave: Cell<u32>,
    /// Whether it has tested the store.
    is_tested: Cell<bool>,
    /// What it has to say of a run that it has begun.
    warnings: RefCell<Vec<String>>,
    /// The run in which it has posted a heartbeat.
    announced_in: Cell<Option<RunId>>,
    forking: Mutex<Option<Forking>>,
}

/// A store that this machine may take part in.
pub(super) struct Opened {
    pub log: LogSummary,
    pub rate_limit: Option<RateLimit>,
    pub secret: [u8; 32],
    /// Whether this machine has tested the store. It must before it writes to the log.
    pub is_tested: bool,
    /// The wave in which it has opened the store.
    pub wave: u32,
    pub warnings: Vec<String>,
    /// What the ranks have to know of the run's earlier models.
    pub past: RunPast,
    /// The epoch that has made the last commit, if this machine's controller has steered it.
    pub committed_in: Option<u64>,
}

impl<'a, S> Opening<'a, S> {
    pub fn new(
        store: &'a Store,
        experiment: &'a Experiment,
        settings: &'a Settings,
        host: &'a Host<S>,
    ) -> Self {
        Self {
            store: store.without_retries(),
            patient_store: store,
            forking: None.into(),
            experiment,
            settings,
            host,
            new_run: host.process.id.into(),
            may_replace: (experiment.overwrite && !store.expects_a_run()).into(),
            may_leave_creation: (settings.machines >= MANY_CREATORS).into(),
            wave: wave(host, settings, FIRST_WAVE_MACHINES).into(),
            is_tested: settings.is_store_tested.into(),
            warnings: RefCell::default(),
            announced_in: None.into(),
        }
    }

    /// The identity of the run, if this launch creates it.
    pub fn new_run(&self) -> RunId {
        RunId::new(self.new_run.get())
    }

    fn take_another_identity(&self) {
        self.new_run.set(self.new_run.get().wrapping_add(1 << 32));
    }

    /// Waits for as long as the store is away. It writes nothing to a store that is refused, or that has nothing left
    /// to do, except perhaps `heartbeat`: a caller that does not go on should [`withdraw`](Self::withdraw) it.
    pub async fn open(
        &self,
        heartbeat: &mut Heartbeat,
        on_event: &mut dyn FnMut(Event),
    ) -> Result<Opened, Error> {
        tokio::time::sleep(self.wave.get() * BETWEEN_WAVES).await;
        let ended = Notify::new();
        let opening = self.keep_trying(on_event).inspect(|_| ended.notify_one());
        // Without a heartbeat, `status` would take a run whose machines are all starting for one that is stopped.
        let interval = Intervals::new(self.settings.timeouts, self.settings.machines).heartbeat;
        let announcing = async {
            // The heartbeats of the first wave are enough for that, unless opening takes really long.
            let (mut pause, mut is_long) = (QUIET_OPENING, false);
            while timeout(pause, ended.notified()).await.is_err() {
                if is_long || self.wave.get() == 0 {
                    _ = timeout(interval, self.announce(heartbeat)).await;
                }
                (pause, is_long) = (interval, true);
            }
        };
        join(opening, announcing).await.0
    }

    /// Takes down the heartbeat that [`open`](Self::open) may have posted. Nothing depends on this getting done.
    pub async fn withdraw(&self) {
        if let Some(run) = self.announced_in.get() {
            _ = timeout(Duration::from_secs(1), withdraw(&self.store, run, self.host.process.id)).await;
        }
    }

    /// Reads the log into `current`, and lists it if this machine is in the first wave.
    async fn read_log(&self, store: &Store, current: &mut Option<LogSummary>) -> Result<(), StoreError> {
        let is_large = self.settings.machines >= self.settings.large_run_machines;
        let needs_listing = |log: &LogSummary| {
            if is_large && log.records() > LONG_LOG_RECORDS {
                self.wave.set(wave(self.host, self.settings, 1));
            } else if log.epoch_with_members().is_none() && log.header().parent.is_none() {
                self.set_is_creator(log.run() == self.new_run());
            }
            // A machine that finds nothing left to do will not test the store later.
            self.wave.get() == 0 || log.committed() >= self.settings.until
        };
        store.read_summary_listing_if(current, needs_listing).await
    }

    /// Posts the heartbeat, if the store holds a run of this experiment.
    async fn announce(&self, heartbeat: &mut Heartbeat) -> Result<(), StoreError> {
        let Self { store, experiment, host, .. } = self;
        if self.announced_in.get().is_none() {
            self.announced_in.set(store.header().await?.filter(|it| experiment.may_be(it)).map(|it| it.id));
        }
        if let Some(run) = self.announced_in.get() {
            heartbeat.number += 1;
            heartbeat.unix_ms = store.unix_ms().unwrap_or(host.unix_ms());
            store.write_heartbeat(run, &name_of(heartbeat.id()), heartbeat).await?;
        }
        Ok(())
    }

    async fn keep_trying(&self, on_event: &mut dyn FnMut(Event)) -> Result<Opened, Error> {
        // Copying connection lists into the store takes longer the more synapses they hold: allow 2 µs for each.
        let listed_synapses: u64 = self.experiment.network.lists().map(|list| list.synapses).sum();
        let mut time_limit = self.settings.timeouts.store + 2 * Duration::from_micros(listed_synapses);
        // A try must have time for one part of a parent's state. The next goes on from there.
        let longest = time_limit * if self.experiment.parent.is_some() { 256 } else { 8 };
        let (mut pause, mut has_waited) = (Duration::from_millis(50), false);
        let (mut read_so_far, mut unreadable) = (None, None);
        loop {
            let error =
                match timeout(time_limit, self.try_once(&mut read_so_far, &mut unreadable, on_event)).await {
                    Ok(Err(Error::Store(error))) if may_pass(&error) => Some(error),
                    // Another launch has just replaced or removed what we were looking at, and we have computed nothing yet.
                    Ok(Err(Error::Store(StoreError::RunGone(place) | StoreError::RunRetired(place))))
                        if !self.store.expects_a_run() && place == self.store.to_string() =>
                    {
                        // The identity of a run that has been deleted is never used again.
                        self.take_another_identity();
                        read_so_far = None;
                        None
                    }
                    Ok(Ok(opened)) if has_waited => {
                        on_event(Event::Resumed);
                        return Ok(opened);
                    }
                    Ok(result) => return result,
                    Err(_) => {
                        time_limit = (time_limit * 2).min(longest);
                        Some(too_slow())
                    }
                };
            if let Some(error) = error.filter(|_| !has_waited) {
                has_waited = true;
                on_event(Event::Waiting(format!("for the store: {error}")));
            }
            tokio::time::sleep(pause).await;
            pause = (pause * 2).min(Duration::from_secs(1));
        }
    }

    /// `current` is what has been read of the current run's log, and `unreadable` a run whose log is damaged.
    async fn try_once(
        &self,
        current: &mut Option<LogSummary>,
        unreadable: &mut Option<RunId>,
        on_event: &mut dyn FnMut(Event),
    ) -> Result<Opened, Error> {
        if current.is_none() {
            *current = self.follow_first_creator().await.map(LogSummary::new);
        }
        loop {
            match self.next_step(current, *unreadable, on_event).await {
                Ok(Some(opened)) => return Ok(opened),
                Ok(None) => {}
                // A run is not retired for a record that can be mended.
                Err(Error::Store(StoreError::DamagedLog { .. } | StoreError::LostLog { .. }))
                    if self.may_replace.get()
                        && unreadable.is_none()
                        && !self.store.mend_records().await?.is_empty() =>
                {
                    *current = None
                }
                // A run that cannot be read cannot be resumed either, but it can be retired.
                Err(Error::Store(StoreError::LostLog { run, .. }))
                    if self.may_replace.get()
                        && unreadable.is_none()
                        && self.store.run_id().await?.is_none() =>
                {
                    (*current, *unreadable) = (None, Some(run))
                }
                Err(Error::Store(StoreError::DamagedLog { .. } | StoreError::LostLog { .. }))
                    if self.may_replace.get()
                        && unreadable.is_none()
                        && let Some(run) = self.store.run_id().await? =>
                {
                    (*current, *unreadable) = (None, Some(run))
                }
                Err(error) => {
                    if let (Error::Store(error), Some(log)) = (&error, &current)
                        && error.is_full()
                    {
                        _ = self.store.make_room(log).await;
                    }
                    return Err(error);
                }
            }
        }
    }

    /// Carries out one choice. `None` if another is to follow.
    async fn next_step(
        &self,
        current: &mut Option<LogSummary>,
        unreadable: Option<RunId>,
        on_event: &mut dyn FnMut(Event),
    ) -> Result<Option<Opened>, Error> {
        let store = &self.store;
        self.read_log(&unreadable.map_or_else(|| store.clone(), |run| store.replacing(run)), current).await?;
        if current.is_none() && store.expects_a_run() {
            return Err(StoreError::RunGone(store.to_string()).into());
        }
        let replaces = current.as_ref().map(LogSummary::run).or(unreadable);
        let mut experiment = Cow::Borrowed(self.experiment);
        if experiment.overwrite && !self.may_replace.get() {
            experiment.to_mut().overwrite = false;
        }
        let choice = match experiment.choose(store, current.as_ref(), self.settings.until).await {
            Err(Refusal::Different(differences)) if self.experiment.overwrite && !store.expects_a_run() => {
                return Err(Refusal::Overtaken(differences).into());
            }
            choice => choice?,
        };
        let is_beginning = matches!(choice, Choice::Begin { .. });
        let is_ours = match (choice, &mut *current) {
            (Choice::Resume(resumption), Some(log)) => {
                return self.join_run(log.clone(), resumption).await.map(Some);
            }
            (Choice::Change, Some(log)) => return self.offer_change(log).await.map(|()| None),
            (Choice::Resume(_) | Choice::Change, None) => unreachable!("those are about the current run"),
            (Choice::Recompute(state), _) => return Err(Error::NotKept { state, replaces }),
            (Choice::Restore(run), _) => store.restore(run, replaces).await? == Some(run),
            (Choice::Begin { state, warnings }, _) => {
                // The machines that would copy a parent's state have a rule of their own.
                if state.is_none() && self.has_waited_for_creator().await {
                    *current = None;
                    return Ok(None);
                }
                let is_ours = self.begin(state.map(|it| *it), replaces).await? == self.new_run();
                self.warnings.replace(warnings);
                is_ours
            }
        };
        *current = None;
        self.may_replace.set(false);
        if is_ours && replaces.is_some() {
            on_event(Event::Retired);
        }
        // Its own new run needs no search, and has no checkpoint.
        if is_ours && is_beginning {
            *current = Some(LogSummary::new(store.header_of(self.new_run()).await?));
        }
        Ok(None)
    }

    async fn join_run(&self, log: LogSummary, resumption: Resumption) -> Result<Opened, Error> {
        let Self { store, experiment, settings, host, .. } = self;
        let network = &experiment.network;
        let mut warnings = [self.warnings.borrow().clone(), resumption.warnings].concat();
        warnings.extend(resumption.surplus);
        let rate_limit = RateLimit::open(store, &log, network, settings).await?;
        if log.committed() >= settings.until {
            // Whoever may only read a store still gets its results.
            if resumption.has_unasked_end
                && let Err(error) = store.note_asked_end(log.run(), settings.until).await
                && error.is_transient()
            {
                return Err(error.into());
            }
            let (rate_limit, secret, past) = (None, host.secret, RunPast::default());
            return Ok(Opened {
                log,
                rate_limit,
                secret,
                is_tested: false,
                wave: 0,
                warnings,
                past,
                committed_in: None,
            });
        }
        let checks = async {
            let is_first = self.wave.get() == 0;
            if is_first {
                store.check_log_is_complete(&log).await?;
            }
            let test = async { if is_first { self.test_store(&log).await } else { Ok(()) } };
            try_join(test, store.secret(log.run(), host.secret)).await
        };
        let ((), secret) = checks.await?;
        if log.run() != self.new_run() || log.change().is_some() {
            self.patient_store.keep_lists(log.run(), network).await?;
        }
        // A script gives its inputs again.
        if settings.controller.is_none()
            && let Some(key) = store.inputs_beyond(&log).await?
        {
            warnings.push(format!(
                "`{key}` holds inputs of a script whose commit was never made, or is lost; this launch goes on from {} ms \
                 without them. For a run that has them, run the script again into a new store",
                network.time_ms(log.committed())
            ));
        }
        let (past, wave) = (store.run_past(&log, log.model_since()).await?, self.wave.get());
        Ok(Opened {
            committed_in: self.own_committing_epoch(&log).await?,
            log,
            rate_limit,
            secret,
            is_tested: self.is_tested.get() && wave == 0,
            wave,
            warnings,
            past,
        })
    }

    async fn own_committing_epoch(&self, log: &LogSummary) -> Result<Option<u64>, StoreError> {
        let Some((controller, commit)) = self.settings.controller.zip(log.last_commit()) else {
            return Ok(None);
        };
        let epoch = self.store.epoch(log, commit.epoch).await?.as_ref().map(Epoch::of).transpose()?;
        Ok(epoch.filter(|it| it.metadata.controller == Some(controller)).map(|it| it.number))
    }

    async fn test_store(&self, log: &LogSummary) -> Result<(), StoreError> {
        if !self.is_tested.get() {
            test_store(&self.store, log).await?;
            self.store.safeguard(log).await?;
            self.is_tested.set(true);
        }
        Ok(())
    }

    /// Offers our model to `log` for the steps after the committed one. Another launch may be quicker.
    async fn offer_change(&self, log: &mut LogSummary) -> Result<(), Error> {
        let (store, network) = (&self.store, &self.experiment.network);
        if self.wave.get() > 0 {
            store.read_listed_records(&mut log.clone()).await?;
        }
        store.check_log_is_complete(log).await?;
        self.test_store(log).await?;
        self.patient_store.keep_lists(log.run(), network).await?;
        let change = store.next_change(log, self.experiment.header(log.run()).model, network).await?;
        let change = ModelChange {
            calmed_at: calmed_at(store, log, network, self.settings).await?,
            last_model: self.experiment.last_model,
            ..change
        };
        Ok(store.append(log, Record::Change(change)).await.map(drop)?)
    }
}

/// The wave in which a machine opens the store, if about `first_machines` go first. It is drawn by the machine's random id.
///
/// Testing the store, creating the run and claiming the lead take ten writes and some listings. If hundreds of machines did all
/// that at once, the store would need seconds. Those of later waves find it done.
fn wave<S>(host: &Host<S>, settings: &Settings, first_machines: u64) -> u32 {
    let place = host.process.id % settings.machines.max(1) as u64;
    (1 + place / first_machines).ilog2()
}
