//! How a machine commands its ranks: commands go down, events come up.

use std::net::{IpAddr, SocketAddr};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{BoxFuture, LocalBoxFuture};
use ranvier_model::{Network, NeuronId, RunPast, Step};
use ranvier_plan::{Memory, Plan, Rank, Transfer};
use ranvier_store::{KeepSchedule, Piece, RunId, SavedState};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::recovery::keeper_of;
use crate::{DeadEnd, Effort, Position, Process, Reply, Schedule, Standstill, Steer, WindowTracker};

/// The ranks of one machine. They are already starting when the protocol is handed them, and it never ends them.
pub trait LocalRanks {
    /// Never blocks. Commands for ranks that were lost are dropped.
    fn command(&mut self, command: Command);

    /// Waits for the next event. Dropping the future must lose nothing.
    ///
    /// It gives a [`RankEvent::Piece`] only if the caller `has_room`. Ranks hold a bounded amount of those, and
    /// then wait, so this is the backpressure from the store.
    fn next_event(&mut self, has_room: bool) -> impl Future<Output = RankEvent>;

    /// Begins a probe, in place of any that is under way. Its result comes as [`RankEvent::Probed`], if at all.
    fn probe(&mut self, probe: Probe);

    /// Tries to connect to a rank of another `machine`, for at most `timeout`. [`RankEvent::Refused`] follows if its host
    /// says that nobody listens at that `address`.
    fn knock(&mut self, machine: u64, address: SocketAddr, timeout: Duration);

    /// Whether `other` certainly ran on this host and has ended, so that no timeout is needed to tell.
    fn has_outlived(&self, other: &Process) -> bool;

    /// What plans are made with.
    fn survey(&self) -> Arc<dyn Survey>;

    /// Has `work` done, which computes for long, where it holds up nothing else. The caller keeps polling the future
    /// that it gets, and may drop that without waiting for the work.
    fn aside(&self, work: BoxFuture<'static, ()>) -> LocalBoxFuture<'static, ()>;
}

/// What a plan has to know of real ranks and their network.
pub trait Survey: Memory + Send + Sync {
    /// How long a message takes to one of these machines, if that can be found out in a moment.
    fn latency(&self, _machines: &[Listeners]) -> Option<Duration> {
        None
    }
}

/// A test of which other hosts can be reached on the path that spikes take.
#[derive(Clone, Debug)]
pub struct Probe {
    /// The result names it.
    pub epoch: u64,
    /// One rank on each.
    pub hosts: Vec<(Rank, SocketAddr)>,
    /// Whether the first is under suspicion, so that if it answers, the others need not be tried.
    pub suspects_first: bool,
    /// How long to wait for an answer.
    pub timeout: Duration,
}

impl Probe {
    /// Bounds the descriptors in use.
    pub const MOST_HOSTS: usize = 128;
}

/// What a machine tells its ranks.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Command {
    /// Drop whatever is being done, and take part in this epoch.
    Begin(Box<Assignment>),
    /// Some of the state that an assignment with [`Origin::Store`] starts from.
    Load(SavedState),
    /// All of that state has been sent.
    Start,
    /// The leader's latest decision on where windows end.
    Schedule(Schedule),
    /// Everything up to this step is committed.
    Committed(Step),
    /// The controller's word. It does not come from the protocol.
    Steer {
        /// Ranks in any other epoch ignore it.
        epoch: u64,
        /// What it says.
        steer: Steer,
    },
    /// Stop, and wait. The next epoch may go on with the work so far.
    Pause,
    /// Drop whatever is being done, and wait.
    Halt,
}

impl Command {
    /// Whether it ends what the ranks are doing.
    pub fn ends_epoch(&self) -> bool {
        matches!(self, Self::Begin(_) | Self::Pause | Self::Halt)
    }

    /// Gives a command about windows or steering to the tracker of a rank that has taken `step`, and gives back any other.
    pub fn unless_for(self, windows: &mut WindowTracker, step: Step) -> Option<Self> {
        match self {
            Self::Schedule(schedule) => windows.follow(schedule, step, Instant::now()),
            Self::Committed(committed) => windows.commit(committed),
            Self::Steer { epoch, steer } => windows.steer(epoch, steer),
            other => return Some(other),
        }
        None
    }
}

/// One machine's share of an epoch.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Assignment {
    /// The run, whose copies of the connection lists the ranks read.
    pub run: RunId,
    /// What came before the present model.
    pub past: RunPast,
    /// Grows with each assignment. Events name it.
    pub epoch: u64,
    /// Who computes what.
    pub plan: Plan,
    /// This machine's ranks, as the plan numbers them.
    pub ranks: Range<Rank>,
    /// The ranks of each machine that takes steps, with or without neurons. These keep pace with each other.
    pub working: Vec<Range<Rank>>,
    /// Where each rank of the plan listens.
    pub addresses: Vec<SocketAddr>,
    /// The epoch's key. Ranks prove to each other that they know it when they connect.
    pub secret: [u8; 32],
    /// The step after which to compute.
    pub start: Step,
    /// The last step to take.
    pub until: Step,
    /// The step that is committed. It is `start`, except in a handover.
    pub committed: Step,
    /// See [`Joined::committed_in`](crate::Joined::committed_in).
    pub committed_in: Option<u64>,
    /// The step through which the log has all output: that of the latest handover, or else `start`.
    pub carried: Step,
    /// Windows end at the multiples of this, and wherever the schedule says.
    pub window: Option<Step>,
    /// They also end at these steps, whose state stays in the store.
    pub keep: KeepSchedule,
    /// The first schedule of the epoch.
    pub schedule: Schedule,
    /// Where the neurons' state at `start` comes from.
    pub origin: Origin,
    /// Whether the ranks keep their spikes since the last commit, so that they can keep their work after a loss.
    pub keeps_spikes: bool,
    /// They keep their work of so many epochs before this one. The `origin` is then only that of the neurons which they lack.
    pub kept_epochs: u64,
    /// See [`Recovery::copies`](crate::Recovery::copies).
    pub copies: Vec<(Rank, Rank)>,
}

/// Where the ranks of an epoch get their state.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[expect(clippy::large_enum_variant, reason = "it lies in an assignment, which is boxed")]
pub enum Origin {
    /// The run is at time 0.
    Model,
    /// From the last commit: [`Command::Load`]s follow, and then [`Command::Start`].
    Store,
    /// The ranks of the epoch before stand at `start`. They keep the neurons that stay with them, and send the
    /// others to their new owners.
    Handover {
        /// The plan of that epoch.
        plan: Plan,
        /// For each of its machines, the place in the new plan. Only one that stood by may have none.
        places: Vec<Option<usize>>,
    },
}

/// The neurons that one rank gives and gets in a handover. Ranks are numbered as in the new plan.
#[derive(Clone, Debug, Default)]
pub struct Moves {
    /// Each new owner, with the neurons that go to it.
    pub outgoing: Vec<(Rank, Vec<Range<NeuronId>>)>,
    /// The old owners of the neurons that come.
    pub senders: Vec<Rank>,
    /// Whether the rank computed in the epoch before.
    pub had_neurons: bool,
}

impl Assignment {
    /// For one of its ranks. Nothing moves except in a handover.
    pub fn moves(&self, network: &Network, rank: Rank) -> Moves {
        let Origin::Handover { plan: old, places } = &self.origin else { return Moves::default() };
        let mut moves = Moves::default();
        for Transfer { from, to, neurons } in self.plan.transfers(network, old, places) {
            moves.senders.extend(from.filter(|_| to == rank));
            moves.outgoing.extend((from == Some(rank)).then_some((to, neurons)));
        }
        let machine = self.plan.machine_of(rank);
        if let Some(old_machine) = places.iter().position(|&place| place == Some(machine)) {
            let old_rank = old.ranks_of(old_machine).start + (rank - self.plan.ranks_of(machine).start);
            moves.had_neurons = !old.owned(network, old_rank).is_empty();
        }
        moves
    }

    /// The rank that holds a copy of this one's spikes.
    pub fn keeper(&self, rank: Rank) -> Option<Rank> {
        keeper_of(&self.working, rank).filter(|_| self.keeps_spikes)
    }

    /// The ranks whose keeper this one is.
    pub fn wards(&self, rank: Rank) -> Vec<Rank> {
        self.working.iter().cloned().flatten().filter(|&ward| self.keeper(ward) == Some(rank)).collect()
    }

    /// The ranks to which this one sends its copy of lost neurons' spikes. It may be among them.
    pub fn heirs(&self, rank: Rank) -> impl Iterator<Item = Rank> {
        self.copies.iter().filter(move |&&(keeper, _)| keeper == rank).map(|&(_, heir)| heir)
    }

    /// The other ranks from which this one gets such a copy.
    pub fn copy_senders(&self, rank: Rank) -> impl Iterator<Item = Rank> {
        let copies = self.copies.iter().filter(move |&&(keeper, heir)| heir == rank && keeper != rank);
        copies.map(|&(keeper, _)| keeper)
    }

    /// Whether a rank keeps what it has computed in an earlier `epoch`.
    pub fn keeps_work_of(&self, epoch: u64) -> bool {
        (self.epoch - self.kept_epochs..self.epoch).contains(&epoch)
    }

    /// For one of its ranks, which may have had an `earlier` one.
    pub fn tracker(&self, earlier: Option<&WindowTracker>) -> WindowTracker {
        WindowTracker::new(
            (self.start, self.until),
            self.window,
            self.committed,
            self.schedule.clone(),
            earlier,
        )
        .keeping(self.keep.clone())
        .carrying(self.carried)
    }
}

/// Some of a rank's output, on its way to the store.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RankPiece {
    /// From the assignment.
    pub epoch: u64,
    /// The rank that produced it.
    pub rank: Rank,
    /// Where its window begins.
    pub start: Step,
    /// The output.
    pub piece: Piece,
    /// What the window cost the rank. It comes with the window's last piece of an epoch, and before a handover.
    pub phase_times: Option<PhaseTimes>,
    /// Set if this completes the output through a step at which the rank stands still for a handover. The window goes on.
    pub awaits_handover_at: Option<Step>,
}

/// What ranks tell their machine. Events from a past epoch are ignored.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum RankEvent {
    /// Every rank listens and waits for commands: the first event, and the next after [`RankEvent::Lost`].
    Ready(Listeners),
    /// Each rank's pieces come in order, but other events may overtake them.
    Piece(Box<RankPiece>),
    /// A rank has taken in the state of so many more neurons.
    Loaded {
        /// From the assignment.
        epoch: u64,
        /// Those of one [`Command::Load`] that are its own.
        neurons: u64,
    },
    /// Where the ranks stand, for the leader's schedule.
    Position {
        /// From the assignment.
        epoch: u64,
        /// Of all of them together.
        position: Position,
    },
    /// Where the rank that is furthest behind stands. Sent a few times a second once all ranks are built.
    Progress {
        /// From the assignment.
        epoch: u64,
        /// The last step that all of this machine's ranks have taken.
        step: Step,
        /// The rank that holds this machine up, if any. It may be one of its own.
        waiting_for: Option<Rank>,
        /// Of all its ranks.
        standstill: Standstill,
    },
    /// What one rank has spent. It is sent a few times a second during a long window.
    Effort {
        /// From the assignment.
        epoch: u64,
        /// Whose it is.
        rank: Rank,
        /// Since the epoch began.
        effort: Effort,
    },
    /// For the controller, and not for the protocol.
    Reply(Reply),
    /// A rank cannot reach `peer`. It waits, with its other links open so that nobody blames it in turn.
    LinkBroken {
        /// From the assignment.
        epoch: u64,
        /// The other end.
        peer: Rank,
    },
    /// A rank that cannot be restarted could not read a file for its build. It waits for the next epoch.
    BuildFailed {
        /// From the assignment.
        epoch: u64,
        /// Names the rank and the file.
        reason: String,
    },
    /// A rank was to keep its work, and cannot. It waits for the next epoch.
    CannotKeep {
        /// From the assignment.
        epoch: u64,
        /// Why not, for the user.
        reason: String,
    },
    /// The result of a [`Probe`].
    Probed {
        /// From the probe.
        epoch: u64,
        /// Those of its ranks whose hosts gave no answer.
        unanswered: Vec<Rank>,
    },
    /// A host has refused a [knock](LocalRanks::knock).
    Refused {
        /// From the knock.
        machine: u64,
    },
    /// A rank died, fell silent or could not read a file. All ranks restart by themselves, and report [`RankEvent::Ready`] again.
    Lost {
        /// Names the rank and what happened to it.
        reason: String,
    },
    /// A step has no valid result, here or on any other machine.
    DeadEnd(DeadEnd),
    /// A rank has come as far as the [dead end](Schedule::dead_end) of another, and has met none itself.
    NoDeadEnd {
        /// From the assignment.
        epoch: u64,
    },
    /// Trying again cannot help: the model cannot be built, or a rank is lost where none can be restarted.
    Fatal {
        /// For the user.
        reason: String,
    },
}

impl RankEvent {
    /// The epoch that it speaks of, if it speaks of one.
    pub fn epoch_mut(&mut self) -> Option<&mut u64> {
        match self {
            Self::Piece(piece) => Some(&mut piece.epoch),
            Self::Reply(Reply { epoch, .. })
            | Self::Loaded { epoch, .. }
            | Self::Position { epoch, .. }
            | Self::Effort { epoch, .. }
            | Self::Progress { epoch, .. }
            | Self::LinkBroken { epoch, .. }
            | Self::BuildFailed { epoch, .. }
            | Self::CannotKeep { epoch, .. }
            | Self::NoDeadEnd { epoch }
            | Self::Probed { epoch, .. } => Some(epoch),
            Self::Ready(_)
            | Self::Refused { .. }
            | Self::Lost { .. }
            | Self::DeadEnd(_)
            | Self::Fatal { .. } => None,
        }
    }
}

/// Where a machine's ranks take connections.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Listeners {
    /// Loopback for a machine that runs alone.
    pub ip: IpAddr,
    /// One for each rank. Any numbers will do for a transport that needs none.
    pub ports: Vec<u16>,
}

/// What one window cost one rank.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct PhaseTimes {
    /// To the first step, from the command to begin or, in a handover, from the last step before it. Zero except in
    /// an epoch's first window.
    pub build_s: f64,
    /// Updating neurons.
    pub update_s: f64,
    /// Delivering spikes to synapses.
    pub deliver_s: f64,
    /// Encoding, sending and receiving spikes.
    pub exchange_s: f64,
    /// Waiting for other ranks.
    pub wait_s: f64,
    /// Handing its output over for saving, and waiting for the schedule or for commits.
    pub commit_s: f64,
    /// The part of that in which it stood still to save its state.
    pub checkpoint_s: f64,
    /// The part of updating and delivering that went on storing synapses, which is done once.
    pub storing_s: f64,
    /// The part of all those that the rank spent in the queue for a core that another program had taken.
    pub queued_s: f64,
    /// The few peers that it waited for longest, each with that part of `wait_s`.
    pub awaited_s: Vec<(Rank, f64)>,
    /// The places of the few other machines whose spikes it lacked longest, each with how much longer than those of the rest.
    pub held_up_s: Vec<(usize, f64)>,
    /// Its peers on other machines, each with the lower quartile of the round trips to it.
    pub round_trips_s: Vec<(Rank, f64)>,
    /// Spikes that reached a synapse in this window.
    pub synaptic_events: u64,
    /// Frames sent in this window.
    pub messages: u64,
    /// The synapses that the rank owns.
    pub synapses: u64,
    /// The most memory that its process has held.
    pub peak_rss_bytes: u64,
}
