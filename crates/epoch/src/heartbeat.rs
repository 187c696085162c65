//! What a machine says of itself.

use std::time::Duration;

use futures::future::{join, try_join};
use futures::{StreamExt, TryStreamExt, stream};
use ranvier_crypto::PublicKey;
use ranvier_model::Step;
use ranvier_plan::{Machine, Rank};
use ranvier_store::{Author, RunId, SILENT_MARK, SelfTest, Share, Store, StoreError, StretchCounts};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::effort::Efforts;
use crate::recovery::Paused;
use crate::{DeadEnd, Host, Listeners, Position, Process, Schedule, Settings, Standstill, Timing};

/// Machines work together only if they agree on this. It rises when one could get round a check of the other's.
const PROTOCOL_VERSION: u32 = 5;

/// Overwritten in the store every second or so. It may be out of date, but a [`Saved`] is never in it before it is true.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Heartbeat {
    pub process: Process,
    /// Its [`PROTOCOL_VERSION`].
    #[serde(default)]
    pub protocol: u32,
    /// See [`Keys`](crate::keys::Keys).
    #[serde(default)]
    pub public_key: Option<PublicKey>,
    /// Grows with each write.
    #[serde(rename = "beat")]
    pub number: u64,
    /// When it was written, by the store's clock or else its author's. It is only shown to people.
    pub unix_ms: u64,
    /// The size of the run by which it paces its heartbeats. In a larger run they are rarer.
    #[serde(default)]
    pub run_size: usize,
    pub role: MachineRole,
    pub capacity: Machine,
    pub until: Step,
    /// See [`Settings::controller`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub controller: Option<u64>,
    /// See [`Settings::mpi_job`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub mpi_job: Option<u32>,
    /// See [`Settings::invitation`].
    #[serde(rename = "script", default, skip_serializing_if = "Option::is_none")]
    pub invitation: Option<String>,
    /// It has been asked to stop.
    pub leaving: bool,
    /// The same, since the script that it serves is gone.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_lost_controller: bool,
    /// How long ago its process last stood still for half a second or so, if it ever has.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub since_pause: Option<Duration>,
    /// How long all such pauses have lasted.
    #[serde(default, skip_serializing_if = "Duration::is_zero")]
    pub pauses: Duration,
    /// How often its ranks have been restarted.
    #[serde(rename = "crew")]
    pub restarts: u32,
    /// `None` while its ranks start.
    pub listeners: Option<Listeners>,
    /// The machines that it watches and exchanges no hints with, in ascending order.
    #[serde(default)]
    pub links_down: Vec<u64>,
    /// Set during a change of leader, if its ranks have work to keep.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub paused: Option<Paused>,
    /// The first that its ranks have met.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub dead_end: Option<DeadEnd>,
    /// The latest epoch that it has seen. The fields from here to `dismissed` speak of that epoch.
    pub epoch: u64,
    /// `None` until its ranks are built.
    pub step: Option<Step>,
    /// How much of a large state it has read for them, until they have begun.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub loaded_share: Option<f64>,
    pub waiting_for: Option<Rank>,
    #[serde(default)]
    pub position: Option<Position>,
    /// The latest of each of its ranks, if a window has been long.
    #[serde(default, skip_serializing_if = "Efforts::is_empty")]
    pub efforts: Efforts,
    /// Its ranks have taken no step for so long that people should be told.
    #[serde(default)]
    pub is_stalled: bool,
    /// The epoch is to end for a stop, and its ranks have not begun it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_still_building: bool,
    /// A repair has replaced the state that it was loading.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub must_load_again: bool,
    /// One of its ranks could not read or make a file.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub must_build_again: bool,
    /// One of its ranks was to keep its work, and cannot.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub must_roll_back: bool,
    /// Each of its ranks has met a dead end, or has come to that of the schedule without one.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_heard_all_ranks: bool,
    #[serde(default)]
    pub standstill: Standstill,
    /// The ranks to which a connection has broken.
    pub unreachable: Vec<Rank>,
    /// A rank on each host that did not answer a probe. Emptied when its own ranks move on.
    #[serde(default)]
    pub unanswered: Vec<Rank>,
    /// Only a leader has one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub schedule: Option<Schedule>,
    /// The leader of a large run is [behind](crate::detector::OwnLoad), so its hints may be late.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_behind: bool,
    /// Set by such a leader while the run is [slowed down](crate::intervals::Intervals::slowed_by) for it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub slowdown: Option<u32>,
    /// It has long been behind, and asks another machine to take over.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub cannot_keep_up: bool,
    /// The machines that want to leave, and that a leader has no window to keep for.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub dismissed: Vec<u64>,
    /// A leader raises this whenever the last commit before a stop has come nearer.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub closing_progress: Option<u64>,
    /// How much longer than usual it waits for a silent machine. A stop gets that time too.
    #[serde(default, skip_serializing_if = "Duration::is_zero")]
    pub added_patience: Duration,
    /// Since its launch.
    #[serde(default)]
    pub parts_written: u64,
    #[serde(default)]
    pub last_write: LastWrite,
    pub saved: Vec<Saved>,
    /// With a rate limit, the counts so far of the windows that it has yet to save, each after the window's start.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub unsaved_counts: Vec<(Step, StretchCounts)>,
    /// Its durable output of the window in progress, up to where its ranks last stood still for a handover.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub saved_so_far: Option<Saved>,
    /// It is to get its first neurons by a handover, and they have not all come.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub awaits_first_neurons: bool,
    /// Why its calls on the store do not succeed.
    pub store_trouble: Option<String>,
    /// Even its heartbeats take so long that a machine would pause its parts for it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_slow_calls: bool,
    /// The store is full for one of its parts.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub finds_no_room: bool,
    /// It fails a self-test on the store, or its calls on the log do. See [`StoreAccess`](crate::detector::StoreAccess).
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub cannot_use_store: bool,
    /// What its self-tests do until one has passed.
    #[serde(default, skip_serializing_if = "SelfTest::is_plain")]
    pub self_test: SelfTest,
    /// Whom or what it waits for.
    pub waiting: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum MachineRole {
    /// Listens on loopback, and so can only run alone.
    #[serde(rename = "solitary")]
    Standalone,
    Regular,
    Spare,
}

/// A machine's durable share of an uncommitted window.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Saved {
    pub share: Share,
    pub timing: Timing,
}

/// How a machine's last part of a state has reached the store.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct LastWrite {
    /// With the parts that were on their way beside it.
    pub bytes: u64,
    pub time_ms: u64,
}

impl LastWrite {
    pub fn bytes_per_s(self) -> u64 {
        self.bytes.saturating_mul(1000) / self.time_ms.max(1)
    }
}

/// How far the changes to this machine's own heartbeat have got on their way to the others.
#[derive(Debug, Default)]
pub(crate) struct HeartbeatNews {
    /// It has changed in a way that should not wait for the next regular write.
    pub is_unwritten: bool,
    /// A peer may be about to give this machine up, so the write should not even wait for a poll.
    pub is_urgent: bool,
    /// The number of the first heartbeat that has the latest such change.
    pub first_with_it: u64,
    /// The same for the latest change that is known to be in the store, or 0 before the first. Hints tell of this one.
    pub written: u64,
    /// The ends of the saved windows that have been news.
    pub saved: Vec<Step>,
    /// When the last write began, and how long after the one before it.
    pub last_write: Option<(Instant, Duration)>,
}

impl Heartbeat {
    pub fn new<S>(host: &Host<S>, settings: &Settings) -> Self {
        Self {
            process: host.process.clone(),
            protocol: PROTOCOL_VERSION,
            public_key: None,
            number: 0,
            unix_ms: 0,
            run_size: settings.machines,
            role: match settings {
                Settings { spare: true, .. } => MachineRole::Spare,
                Settings { machines: ..=1, .. } => MachineRole::Standalone,
                _ => MachineRole::Regular,
            },
            capacity: host.capacity,
            until: settings.until,
            controller: settings.controller,
            mpi_job: settings.mpi_job,
            invitation: settings.invitation.clone(),
            leaving: false,
            has_lost_controller: false,
            since_pause: None,
            pauses: Duration::ZERO,
            restarts: 0,
            listeners: None,
            links_down: Vec::new(),
            epoch: 0,
            step: None,
            loaded_share: None,
            waiting_for: None,
            position: None,
            efforts: Efforts::new(),
            schedule: None,
            is_behind: false,
            slowdown: None,
            cannot_keep_up: false,
            dismissed: Vec::new(),
            is_stalled: false,
            is_still_building: false,
            must_load_again: false,
            must_build_again: false,
            must_roll_back: false,
            paused: None,
            dead_end: None,
            has_heard_all_ranks: false,
            standstill: Standstill::default(),
            unreachable: Vec::new(),
            unanswered: Vec::new(),
            closing_progress: None,
            added_patience: Duration::ZERO,
            parts_written: 0,
            last_write: LastWrite::default(),
            saved: Vec::new(),
            saved_so_far: None,
            unsaved_counts: Vec::new(),
            awaits_first_neurons: false,
            store_trouble: None,
            has_slow_calls: false,
            finds_no_room: false,
            cannot_use_store: false,
            self_test: SelfTest::default(),
            waiting: None,
        }
    }

    pub fn id(&self) -> u64 {
        self.process.id
    }

    pub fn is_of_another_release(&self) -> bool {
        self.protocol != PROTOCOL_VERSION
    }

    /// Its share of the window after `start`, as a member of that epoch.
    pub fn saved(&self, epoch: u64, start: Step) -> Option<&Saved> {
        self.saved
            .iter()
            .find(|saved| (saved.share.author, saved.share.start) == (Author::Epoch(epoch), start))
    }

    pub fn position_in(&self, epoch: u64) -> Option<Position> {
        self.position.filter(|_| self.epoch == epoch)
    }

    /// The latest that it has heard of its slowest rank.
    pub fn furthest_step(&self) -> Option<Step> {
        self.step.max(self.position.map(|position| position.step))
    }

    /// The same, but past the `committed` step as soon as any of its ranks is.
    pub fn reached(&self, committed: Step) -> Option<Step> {
        self.furthest_step().max(self.position.map(|it| it.furthest.min(committed.saturating_add(1))))
    }

    pub fn has_shares(&self) -> bool {
        !self.saved.is_empty() || self.saved_so_far.is_some()
    }

    /// For a store that has no room for those, with the output that they enclose. It says that the machine waits, and `why`.
    pub fn without_shares(self, why: String) -> Self {
        Self { saved: Vec::new(), saved_so_far: None, finds_no_room: true, store_trouble: Some(why), ..self }
    }

    pub fn enter(&mut self, epoch: u64) {
        (self.loaded_share, self.must_roll_back, self.has_heard_all_ranks) = (None, false, false);
        (self.epoch, self.step, self.waiting_for, self.is_stalled) = (epoch, None, None, false);
        (self.standstill, self.must_load_again, self.must_build_again) =
            (Standstill::default(), false, false);
        self.efforts.clear();
        self.unreachable.clear();
        self.unanswered.clear();
        self.dismissed.clear();
        (self.position, self.schedule, self.is_still_building) = (None, None, false);
    }

    /// The ranks that it cannot reach, for either reason.
    pub fn cut_off_from(&self) -> impl Iterator<Item = Rank> {
        self.unreachable.iter().chain(&self.unanswered).copied()
    }
}

/// The size of the run that sets how long these heartbeats may be apart. Most of its machines may be absent.
pub(crate) fn run_size(heartbeats: &[Heartbeat]) -> usize {
    heartbeats.iter().map(|heartbeat| heartbeat.run_size).fold(heartbeats.len(), Ord::max)
}

/// A machine's name in the store.
pub(crate) fn name_of(id: u64) -> String {
    format!("{id:016x}")
}

/// The machines that have a heartbeat in the store.
pub(crate) async fn list_machines(store: &Store, run: RunId) -> Result<Vec<u64>, StoreError> {
    let names = store.heartbeat_names(run).await?;
    Ok(names.iter().filter_map(|name| u64::from_str_radix(name, 16).ok()).collect())
}

/// The two kinds of name that a heartbeat can have.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Shelf {
    Polled,
    /// See [`set_aside`].
    SetAside,
}

/// The heartbeats of one kind, and whether there was another that could not be read.
pub(crate) async fn read_shelf(
    store: &Store,
    run: RunId,
    shelf: Shelf,
) -> Result<(Vec<Heartbeat>, bool), StoreError> {
    let mark = if shelf == Shelf::SetAside { SILENT_MARK } else { "" };
    let mut names = store.heartbeat_names(run).await?;
    names.retain(|name| name.strip_suffix(mark).is_some_and(|id| u64::from_str_radix(id, 16).is_ok()));
    let read = |name: String| async move { store.heartbeat(run, &name).await };
    let found: Vec<_> = stream::iter(names).map(read).buffered(64).try_collect().await?;
    let is_garbled = found.iter().any(Option::is_none);
    Ok((found.into_iter().flatten().collect(), is_garbled))
}

/// Moves the heartbeat of a machine that has long been silent to a name that the run does not poll. The machine may only
/// be suspended, so whoever would remove the run must still find it.
pub(crate) async fn set_aside(
    store: &Store,
    run: RunId,
    id: u64,
    last: Option<Heartbeat>,
) -> Result<(), StoreError> {
    if let Some(last) = last {
        store.write_heartbeat(run, &name_aside(id), &last).await?;
    }
    store.remove_heartbeat(run, &name_of(id)).await
}

/// Takes down this machine's heartbeat, and any that was set aside while it was away. That is enough if it has never
/// taken part, or if the log shows that it has finished.
pub(crate) async fn withdraw(store: &Store, run: RunId, id: u64) -> Result<(), StoreError> {
    try_join(store.remove_heartbeat(run, &name_of(id)), store.remove_heartbeat(run, &name_aside(id)))
        .await
        .map(drop)
}

/// Takes down the heartbeats of a machine that leaves before its last step, and leaves word that they were not lost.
pub async fn sign_off(store: &Store, run: RunId, id: u64) -> Result<(), StoreError> {
    let (withdrawn, written) = join(withdraw(store, run, id), store.write_farewell(run, &name_of(id))).await;
    withdrawn.and(written)
}

fn name_aside(id: u64) -> String {
    name_of(id) + SILENT_MARK
}
