//! Before a machine takes part: creating the run, or joining the one that is in the store.

use std::cell::{Cell, OnceCell};
use std::time::Duration;

use futures::FutureExt;
use futures::future::{join, try_join};
use ranvier_model::SourceStage;
use ranvier_store::{History, LogSummary, RunHeader, RunId, Store, StoreError};
use tokio::sync::{Mutex, Notify};
use tokio::time::{Instant, timeout};

use super::calls::{may_pass, test_store, too_slow};
use super::forking::{Chase, Forking};
use crate::heartbeat::{Heartbeat, name_of, withdraw};
use crate::intervals::Intervals;
use crate::rate_limit::{RateLimit, check_rate_limit};
use crate::{Error, Event, Experiment, Host, Settings};

/// A machine that takes longer than this to open the store says meanwhile that it is there.
const QUIET_OPENING: Duration = Duration::from_millis(250);

/// About so many machines of a launch open the store at once, then twice as many, and so on.
const FIRST_WAVE_MACHINES: u64 = 16;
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
    /// Whether a run of that identity has had a header. Its removal may still be under way, so it is never made again.
    has_created: Cell<bool>,
    /// The run in which it has posted a heartbeat.
    announced_in: Cell<Option<RunId>>,
    contested_since: OnceCell<Instant>,
    forking: Mutex<Option<Forking>>,
}

/// A store that this machine may take part in.
pub(super) struct Opened {
    pub log: LogSummary,
    pub rate_limit: Option<RateLimit>,
    pub secret: [u8; 32],
    /// Whether this machine has tested the store. It must before it writes to the log.
    pub is_tested: bool,
    pub warnings: Vec<String>,
    /// What the ranks have to know of the run's earlier models.
    pub past: Vec<SourceStage>,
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
            contested_since: OnceCell::new(),
            forking: None.into(),
            experiment,
            settings,
            host,
            new_run: host.process.id.into(),
            has_created: false.into(),
            announced_in: None.into(),
        }
    }

    /// The identity of the run, if this launch creates it.
    pub fn new_run(&self) -> RunId {
        RunId::new(self.new_run.get())
    }

    fn take_another_identity(&self) {
        self.new_run.set(self.new_run.get().wrapping_add(1 << 32));
        self.has_created.set(false);
    }

    /// Waits for as long as the store is away. It writes nothing to a store that is refused, or that has nothing left
    /// to do, except perhaps `heartbeat`: a caller that does not go on should [`withdraw`](Self::withdraw) it.
    pub async fn open(
        &self,
        heartbeat: &mut Heartbeat,
        on_event: &mut dyn FnMut(Event),
    ) -> Result<Opened, Error> {
        tokio::time::sleep(self.wave() * BETWEEN_WAVES).await;
        let ended = Notify::new();
        let opening = self.keep_trying(on_event).inspect(|_| ended.notify_one());
        // Without a heartbeat, `status` would take a run whose machines are all starting for one that is stopped.
        let interval = Intervals::new(self.settings.timeouts, self.settings.machines).heartbeat;
        let announcing = async {
            // The heartbeats of the first wave are enough for that, unless opening takes really long.
            let mut pause = if self.wave() == 0 { QUIET_OPENING } else { interval };
            while timeout(pause, ended.notified()).await.is_err() {
                _ = timeout(interval, self.announce(heartbeat)).await;
                pause = interval;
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

    /// The wave in which this machine opens the store, counted from 0 and drawn by its random id.
    ///
    /// Testing the store, creating the run and claiming the lead take ten writes. If hundreds of machines did all that
    /// at once, the store would need seconds. Those of later waves find it done.
    fn wave(&self) -> u32 {
        let place = self.host.process.id % self.settings.machines.max(1) as u64;
        (1 + place / FIRST_WAVE_MACHINES).ilog2()
    }

    /// Posts the heartbeat, if the store holds a run of this experiment.
    async fn announce(&self, heartbeat: &mut Heartbeat) -> Result<(), StoreError> {
        let Self { store, experiment, host, .. } = self;
        let is_ours = |it: &RunHeader| {
            experiment.other_seeds(it).is_empty()
                && (experiment.change_at.is_some()
                    || experiment.takes_any_past
                    || experiment.other_model(it, None).is_empty())
        };
        if self.announced_in.get().is_none() {
            self.announced_in.set(store.header().await?.filter(is_ours).map(|header| header.id));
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
        let (mut pause, mut has_waited, mut read_so_far) = (Duration::from_millis(50), false, None);
        let mut chase = Chase::default();
        loop {
            let attempt = async {
                self.store.read_summary(&mut read_so_far).await?;
                let Some(log) = &read_so_far else { return self.create_run().await };
                let outcome = self.join_run(log.clone()).await;
                if matches!(&outcome, Err(Error::Store(error)) if error.is_full()) {
                    _ = self.store.make_room(log).await;
                }
                outcome
            };
            let error = match timeout(time_limit, attempt).await {
                Ok(Err(Error::Store(error @ StoreError::Superseded(_)))) if read_so_far.is_none() => {
                    self.experiment.parent.iter().try_for_each(|parent| chase.lose_to(parent))?;
                    error
                }
                Ok(Err(Error::Store(error))) if may_pass(&error) => error,
                // A late deletion by an earlier removal can undo a creation. Nothing is lost while no epoch has begun.
                Ok(Err(Error::Store(error @ StoreError::RunGone(_))))
                    if read_so_far.as_ref().map_or(!self.store.expects_a_run(), |log| log.records() == 1) =>
                {
                    // An identity that has had a header once is never used again.
                    self.take_another_identity();
                    read_so_far = None;
                    error
                }
                Ok(Ok(opened)) if has_waited => {
                    on_event(Event::Resumed);
                    return Ok(opened);
                }
                Ok(result) => return result,
                Err(_) => {
                    time_limit = (time_limit * 2).min(longest);
                    too_slow()
                }
            };
            if !std::mem::replace(&mut has_waited, true) {
                on_event(Event::Waiting(format!("for the store: {error}")));
            }
            tokio::time::sleep(pause).await;
            pause = (pause * 2).min(Duration::from_secs(1));
        }
    }

    /// Makes sure that a run which has not begun is the one that counts here. If two are in contest, the machines of one
    /// may have found it alone, and be about to begin. So they are given a timeout for that, in which we look again.
    async fn settle_on(&self, log: &LogSummary) -> Result<(), StoreError> {
        if log.records() == 1 && self.store.keep_header(log.run()).await? {
            let since = *self.contested_since.get_or_init(Instant::now);
            if since.elapsed() < self.settings.timeouts.store || self.store.run_id().await? != Some(log.run())
            {
                return Err(StoreError::RunGone(self.store.to_string()));
            }
        }
        self.store.check_drafts_are_safe(log).await
    }

    async fn join_run(&self, mut log: LogSummary) -> Result<Opened, Error> {
        let Self { store, experiment, settings, host, .. } = self;
        let (network, records) = (&experiment.network, log.records());
        let mut warnings = experiment.accept(store, &mut log, settings.until).await?;
        if log.committed() > settings.until {
            warnings.push(format!(
                "the store already holds {} ms of this run, and keeps all of it although the duration is {} ms; \
                 read only that part, or use another store",
                network.time_ms(log.committed()),
                network.time_ms(settings.until)
            ));
        }
        if log.committed() <= settings.until {
            check_rate_limit(store, &log, network, settings.until).await?;
        }
        if log.committed() >= settings.until {
            return Ok(Opened {
                log,
                rate_limit: None,
                secret: host.secret,
                is_tested: false,
                warnings,
                past: Vec::new(),
            });
        }
        self.settle_on(&log).await?;
        // The store has been tested if a change was offered to it.
        let (was_tested, tests) = (log.records() > records, self.wave() == 0);
        let checks = async {
            store.check_log_is_complete(&log).await?;
            let test = async { if tests && !was_tested { test_store(store, &log).await } else { Ok(()) } };
            try_join(test, store.secret(log.run(), host.secret)).await
        };
        let (((), secret), rate_limit) =
            try_join(checks, RateLimit::read(store, &log, network, settings)).await?;
        self.patient_store.keep_lists(log.run(), network).await?;
        let past = store.source_stages(&log, log.model_since()).await?;
        Ok(Opened { log, rate_limit, secret, is_tested: tests || was_tested, warnings, past })
    }

    async fn create_run(&self) -> Result<Opened, Error> {
        let Self { store, experiment, settings, host, .. } = self;
        if let Some(step) = experiment.change_at {
            let reason = StoreError::NoRun(store.to_string()).to_string();
            return Err(Error::Change { time_ms: experiment.network.time_ms(step), reason });
        }
        if store.expects_a_run() {
            return Err(StoreError::RunGone(store.to_string()).into());
        }
        let parent = match &experiment.parent {
            Some(parent) => Some((&parent.store, experiment.parent_log(parent, settings.until).await?)),
            None => None,
        };
        if self.has_created.get() {
            self.take_another_identity();
        }
        // A live parent's state may not last for as long as that takes, so it is not done for each copy.
        if self.forking.lock().await.is_none() {
            store.check_holds_no_results().await?;
            store.probe().await?;
        }
        let created = self.create_with_copies(parent.as_ref()).await;
        let mut log = match created {
            Ok(history) => LogSummary::from(history),
            // Whoever creates the run first deletes the copies that the others are making.
            Err(error) => store.summary().await?.ok_or(error)?,
        };
        // The answer to the creation may have been lost.
        self.has_created.update(|has_created| has_created || log.run() == self.new_run());
        self.settle_on(&log).await?;
        // Leftovers only take room, so the run begins even if they cannot be deleted.
        let (_, secret) = join(
            store.remove_leftovers(log.run(), Some(&experiment.network)),
            store.secret(log.run(), host.secret),
        )
        .await;
        let secret = secret?;
        // Another machine may have created the run first, with another model or another parent.
        let mut warnings = experiment.accept(store, &mut log, settings.until).await?;
        if let Some((parent, its_log)) = parent {
            warnings.extend(experiment.unused_initial_values(&its_log));
            // The fork has its state by now, so nothing that becomes of the parent may stop it.
            warnings.extend(experiment.missed_event(parent, &its_log).await.unwrap_or_default());
        }
        // If this launch was paused, another run may have come and gone, and deleted our copies as leftovers.
        if log.run() != self.new_run() || !store.has_lists(log.run(), &experiment.network).await? {
            store.keep_lists(log.run(), &experiment.network).await?;
        }
        let rate_limit = RateLimit::read(store, &log, &experiment.network, settings).await?;
        let past = store.source_stages(&log, log.model_since()).await?;
        Ok(Opened { log, rate_limit, secret, is_tested: true, warnings, past })
    }

    /// Creates the run, once the store has its lists and the state of any `parent`.
    async fn create_with_copies(&self, parent: Option<&(&Store, LogSummary)>) -> Result<History, StoreError> {
        let Self { store, patient_store, experiment, settings, .. } = self;
        let mut forking = self.forking.lock().await;
        if let Some((parent, its_log)) = parent
            && let Some(forking) = forking.as_mut().filter(|it| !it.serves(self.new_run(), its_log))
        {
            // The parent has gone on, and the names of what was copied are not used again.
            self.take_another_identity();
            forking.abandon(store).await;
            forking.begin_again(self.new_run(), parent, its_log);
        }
        let header = experiment.header(self.new_run());
        patient_store.keep_lists(header.id, &experiment.network).await?;
        let on_creation = || self.has_created.set(true);
        let Some((parent, its_log)) = parent else {
            return store.create_run_noting(header, on_creation).await;
        };
        let is_alone = settings.machines == 1 && !settings.spare;
        let patience = if is_alone { Duration::ZERO } else { 2 * settings.timeouts.store };
        forking
            .get_or_insert_with(|| Forking::new(header.id, parent, its_log))
            .finish(store, header, patience, on_creation)
            .await
    }
}
