//! What a machine knows of the run, and what it asks its driver to do.

use std::net::SocketAddr;
use std::time::Duration;

use ranvier_model::Network;
use ranvier_model::RunPast;
use ranvier_store::LogSummary;
use tokio::time::Instant;

use super::fault_search::FaultSearch;
use super::log_view::LogView;
use crate::detector::{FailureDetector, StoreAccess};
use crate::heartbeat::{Heartbeat, HeartbeatNews, MachineRole};
use crate::intervals::Intervals;
use crate::keys::Keys;
use crate::leader::LeaderView;
use crate::rate_limit::RateLimit;
use crate::{Command, EpochMetadata, Event, Probe, Settings};

pub(crate) struct Knowledge<'a> {
    pub settings: &'a Settings,
    pub network: &'a Network,
    /// See [`Settings::keeps_work_after_a_loss`].
    pub can_keep_work: bool,
    /// What the ranks have to know of the run's earlier models.
    pub past: RunPast,
    pub launched: Instant,
    /// The wave in which this machine has opened the store, counted from 0. Those of the first have tested it.
    pub opening_wave: u32,
    pub log: LogView,
    pub(super) rate_limit: Option<RateLimit>,
    /// What this machine will next say of itself in the store.
    pub heartbeat: Heartbeat,
    pub news: HeartbeatNews,
    pub(super) keys: Keys,
    /// Has the heartbeats of the others.
    pub detector: FailureDetector,
    pub(super) slowdown: Slowdown,
    pub access: StoreAccess,
    pub(super) fault_search: FaultSearch,
    /// Whether the latest self-test has the leader's transfer. A follower that fails that does not complain.
    pub(super) is_trying_for_another: bool,
    /// Whether the heartbeats in the store have been listed since the last change of leader.
    pub has_listed_machines: bool,
    pub actions: Vec<Action>,
}

/// Something that the driver has to do before it starts any further call on the store.
pub(crate) enum Action {
    Command(Command),
    Probe(Probe),
    /// At a rank of the machine with this id, for at most so long.
    Knock(u64, SocketAddr, Duration),
    Event(Event),
    /// Give up loading state and writing parts.
    CancelTransfers,
    CancelLoad,
    CancelListing,
    /// Give up reading the heartbeat of the machine with this id.
    CancelRead(u64),
}

/// By what factor an overloaded run has lengthened its intervals, and since when.
pub(super) struct Slowdown {
    pub factor: u32,
    pub changed: Instant,
}

impl<'a> Knowledge<'a> {
    pub fn new(
        settings: &'a Settings,
        network: &'a Network,
        past: RunPast,
        launched: Instant,
        log: &LogSummary,
        heartbeat: Heartbeat,
        keys: Keys,
    ) -> Self {
        Self {
            settings,
            past,
            network,
            can_keep_work: settings.keeps_work_after_a_loss(network),
            launched,
            opening_wave: 0,
            log: LogView::new(log),
            rate_limit: None,
            detector: FailureDetector::new(
                heartbeat.id(),
                Intervals::new(settings.timeouts, settings.machines),
            ),
            heartbeat: Heartbeat { public_key: Some(keys.public()), ..heartbeat },
            keys,
            news: HeartbeatNews { is_unwritten: true, ..HeartbeatNews::default() },
            slowdown: Slowdown { factor: 1, changed: Instant::now() },
            access: StoreAccess::default(),
            fault_search: FaultSearch::default(),
            is_trying_for_another: false,
            has_listed_machines: false,
            actions: Vec::new(),
        }
    }

    pub(super) fn command(&mut self, command: Command) {
        self.actions.push(Action::Command(command));
    }

    pub fn report(&mut self, event: Event) {
        self.actions.push(Action::Event(event));
    }

    pub fn id(&self) -> u64 {
        self.heartbeat.id()
    }

    pub fn leads(&self) -> bool {
        self.log.leader().is_some_and(|leader| leader.id == self.id())
    }

    pub fn is_standalone(&self) -> bool {
        self.heartbeat.role == MachineRole::Standalone
    }

    /// Whether this machine is a member that the plan gives no neurons.
    pub(super) fn stands_by(&self) -> bool {
        self.log.members().any(|member| member.stands_by && member.process.id == self.id())
    }

    /// Whether a hint from the leader can be counted on to say when there is news in the store.
    pub(super) fn is_linked_to_leader(&self) -> bool {
        self.log.leader().is_some_and(|leader| self.detector.is_link_up(leader.id))
    }

    pub fn intervals(&self) -> Intervals {
        let timeouts = self.log.metadata.as_ref().map_or(self.settings.timeouts, EpochMetadata::timeouts);
        Intervals::new(timeouts, self.run_size()).slowed_by(self.slowdown.factor)
    }

    pub(super) fn run_size(&self) -> usize {
        self.log.members().len().max(self.settings.machines)
    }

    /// See [`Settings::large_run_machines`].
    pub fn is_large_run(&self) -> bool {
        self.log.members().len() >= self.settings.large_run_machines
    }

    /// Whether this machine has a use for the last commit's parts or totals: for a self-test, or for the outcome of
    /// a stop.
    pub fn needs_whole_commits(&self) -> bool {
        let Heartbeat { leaving, cannot_use_store, self_test, .. } = &self.heartbeat;
        *leaving || *cannot_use_store || !self_test.is_plain() || self.access.needs_self_tests()
    }

    /// The least time between two rounds of decisions. A leader looks at every machine in each round, and every machine sends it
    /// news for each window. If each piece of news began a round, its work would grow with the square of the machines.
    pub fn rest_between_rounds(&self) -> Duration {
        // A round takes 2 to 3 µs for each machine, so the rounds get about a twentieth of a core. With few they need no rest.
        const REST_A_MACHINE: Duration = Duration::from_micros(50);
        const FEW_MACHINES: usize = 64;
        match self.detector.watched_count() {
            ..FEW_MACHINES => Duration::ZERO,
            watched => {
                (watched as u32 * self.slowdown.factor * REST_A_MACHINE).min(self.intervals().hint / 2)
            }
        }
    }

    /// The time between two reads of the log, unless a hint says that it has grown. A leader need not read it often,
    /// since it learns that it was deposed when its next record loses.
    pub fn log_interval(&self) -> Duration {
        if self.leads() || self.is_linked_to_leader() {
            self.intervals().heartbeat
        } else {
            self.intervals().poll
        }
    }

    /// What a leader decides on.
    pub(super) fn view(&self) -> LeaderView<'_> {
        let (committed, epoch) = (self.log.committed, self.log.epoch.as_ref());
        LeaderView {
            can_keep_work: self.can_keep_work,
            settings: self.settings,
            network: self.network,
            rate_limit: self.rate_limit.as_ref(),
            intervals: self.intervals(),
            me: &self.heartbeat,
            detector: &self.detector,
            access: &self.access,
            committed,
            epoch,
            launched: self.launched,
            now: Instant::now(),
        }
    }
}
