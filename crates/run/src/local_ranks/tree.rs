//! The processes below one process: commands are split among them, and their messages are gathered into one.

use std::collections::VecDeque;
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use ranvier_epoch::{Assignment, Command, Listeners, Origin, Position, RankEvent, RankPiece};
use ranvier_model::{Network, NeuronId, Step};
use ranvier_plan::Rank;
use ranvier_store::BufferReuse;
use tokio::sync::mpsc::{UnboundedReceiver, unbounded_channel};
use tokio::time::Interval;

use super::child::Child;
use super::node::ExternalRank;
use crate::control::{HEARTBEAT_INTERVAL, Message, RankGroup, RankHeartbeat, Setup, heartbeat_ticker};

/// No process has more children than this.
const FAN_OUT: u32 = 32;
/// After this much silence a branch is named as the one that others wait for.
const SUSPECT_AFTER: Duration = Duration::from_secs(1);
/// The time that a child may take to send its first message. A thousand Python interpreters that load from a shared
/// file system are slow to start.
const START_ALLOWANCE: Duration = Duration::from_secs(120);

/// The children of one process. They are ranks, or relays with ranks below them.
pub struct ProcessTree {
    network: Arc<Network>,
    timeout: Duration,
    /// How often the ranks have been restarted since the last commit.
    restarts: u32,
    branches: Vec<Branch>,
    inbox: UnboundedReceiver<(usize, Option<Message>)>,
    ticks: Interval,
    epoch: Option<u64>,
    /// The step at which that epoch starts.
    start: Step,
    /// The combined position of all branches, as it was last passed on.
    position: Option<Position>,
    /// The pieces that the parent has had no room for, each with the index of its branch.
    pieces: VecDeque<(usize, Box<RankPiece>)>,
    /// All state passes through this process.
    _reuse: BufferReuse,
}

struct Branch {
    child: Child,
    slots: Range<u32>,
    /// The ranks in this branch, as the last plan numbered them.
    ranks: Range<Rank>,
    listeners: Option<Listeners>,
    /// The neurons of those ranks, if they are to be loaded from the store.
    to_load: Vec<Range<NeuronId>>,
    position: Option<Position>,
    heartbeat: Option<RankHeartbeat>,
    silence: Duration,
}

impl ProcessTree {
    /// Starts the processes for `setup.slots`. They die with the thread that calls this.
    pub fn spawn(setup: &Setup) -> io::Result<Self> {
        Self::new(setup, split(&setup.slots).map(|slots| (slots, None)))
    }

    /// Takes ranks that are running already, one for each slot. A node has few enough to need no relays.
    pub fn adopt(setup: &Setup, externals: Vec<ExternalRank>) -> io::Result<Self> {
        Self::new(setup, setup.slots.clone().zip(externals).map(|(slot, it)| (slot..slot + 1, Some(it))))
    }

    fn new(
        setup: &Setup,
        branches: impl Iterator<Item = (Range<u32>, Option<ExternalRank>)>,
    ) -> io::Result<Self> {
        let (sender, inbox) = unbounded_channel();
        let branches = branches.enumerate().map(|(index, (slots, external))| {
            let sender = sender.clone();
            let on_message = move |message| drop(sender.send((index, message)));
            let setup = Setup { slots: slots.clone(), ..setup.clone() };
            Ok(Branch {
                child: match external {
                    Some(external) => Child::adopt(external, setup, on_message)?,
                    None => Child::spawn(setup, on_message)?,
                },
                slots: slots.clone(),
                ranks: slots,
                listeners: None,
                to_load: Vec::new(),
                position: None,
                heartbeat: None,
                silence: Duration::ZERO,
            })
        });
        let branches = branches.collect::<io::Result<_>>()?;
        let network = setup.network.clone();
        Ok(Self {
            network,
            timeout: setup.timeout,
            restarts: setup.restarts,
            branches,
            inbox,
            ticks: heartbeat_ticker(),
            epoch: None,
            start: 0,
            position: None,
            pieces: VecDeque::new(),
            _reuse: BufferReuse::begin(),
        })
    }

    fn begin(&mut self, whole: &Assignment) {
        self.start = whole.start;
        let mut next = whole.ranks.start;
        for branch in &mut self.branches {
            branch.ranks = next..next + branch.ranks.len() as Rank;
            next = branch.ranks.end;
            let loading = branch.ranks.clone().filter(|_| matches!(whole.origin, Origin::Store));
            branch.to_load = loading.flat_map(|rank| whole.plan.owned(&self.network, rank)).collect();
            branch.child.command(Command::Begin(Box::new(Assignment {
                ranks: branch.ranks.clone(),
                ..whole.clone()
            })));
        }
    }

    fn enter(&mut self, epoch: Option<u64>) {
        (self.epoch, self.position) = (epoch, None);
        for branch in &mut self.branches {
            (branch.heartbeat, branch.position) = (None, None);
        }
    }

    /// Records one branch's message, and returns the message for the parent, if one is now due.
    fn gather(&mut self, index: usize, message: Option<Message>) -> Option<Message> {
        let branch = &mut self.branches[index];
        match message {
            None => {
                let cause = branch.child.cause_of_death();
                Some(Message::Event(branch.lost(&cause)))
            }
            Some(Message::Heartbeat(heartbeat)) => {
                branch.heartbeat = heartbeat.filter(|heartbeat| Some(heartbeat.epoch) == self.epoch);
                None
            }
            Some(Message::Event(RankEvent::Ready(listeners))) => {
                let ip = branch.listeners.insert(listeners).ip;
                let ports = self.branches.iter().map(|branch| Some(&branch.listeners.as_ref()?.ports[..]));
                let ports = ports.collect::<Option<Vec<_>>>()?.concat();
                Some(Message::Event(RankEvent::Ready(Listeners { ip, ports })))
            }
            Some(Message::Event(RankEvent::Position { epoch, position })) => {
                branch.position = Some(position).filter(|_| Some(epoch) == self.epoch);
                let position = Position::of_all(self.branches.iter().map(|branch| branch.position))?;
                let is_new = self.position.replace(position) != Some(position);
                is_new.then_some(Message::Event(RankEvent::Position { epoch, position }))
            }
            Some(Message::Event(RankEvent::Piece(piece))) => {
                self.pieces.push_back((index, piece));
                None
            }
            Some(other) => Some(other),
        }
    }

    fn tick(&mut self) -> Message {
        // Each restart lengthens the timeout by a quarter. Otherwise a host that is only overloaded would restart its
        // ranks for ever.
        let timeout = (0..self.restarts).fold(self.timeout, |timeout, _| timeout.saturating_add(timeout / 4));
        for branch in &mut self.branches {
            branch.child.send_heartbeat();
            if branch.child.sign_of_life.take() {
                branch.silence = Duration::ZERO;
            }
            branch.silence += HEARTBEAT_INTERVAL;
            let allowed = if branch.listeners.is_some() { timeout } else { timeout.max(START_ALLOWANCE) };
            if branch.silence > allowed + HEARTBEAT_INTERVAL {
                return Message::Event(branch.lost(&format!("was silent for {allowed:.1?}")));
            }
            if let Some(epoch) = self.epoch.filter(|_| branch.silence > SUSPECT_AFTER) {
                let step = branch.heartbeat.map_or(self.start, |heartbeat| heartbeat.step);
                branch.heartbeat = Some(RankHeartbeat::of_silence(epoch, step, branch.ranks.start));
            }
        }
        let ranks = self.branches[0].ranks.start..self.branches[self.branches.len() - 1].ranks.end;
        let heartbeats: Option<Vec<_>> = self.branches.iter().map(|branch| branch.heartbeat).collect();
        Message::Heartbeat(heartbeats.and_then(|heartbeats| RankHeartbeat::merge(heartbeats, &ranks)))
    }
}

impl RankGroup for ProcessTree {
    fn command(&mut self, command: Command) {
        match command {
            Command::Begin(assignment) => {
                self.enter(Some(assignment.epoch));
                return self.begin(&assignment);
            }
            Command::Load(state) => {
                let shares = self.branches.iter().map(|branch| (branch, state.slice(&branch.to_load)));
                let shares =
                    shares.filter(|(_, share)| !share.states.is_empty() || !share.in_flight.is_empty());
                return shares.for_each(|(branch, share)| branch.child.command(Command::Load(share)));
            }
            Command::Steer { epoch, steer } => {
                let others = Command::Steer { epoch, steer: steer.without_input() };
                self.branches[0].child.command(Command::Steer { epoch, steer });
                return self.branches[1..].iter().for_each(|branch| branch.child.command(others.clone()));
            }
            Command::Start | Command::Schedule(_) => {}
            Command::Pause | Command::Halt => self.enter(None),
            Command::Committed(_) => self.restarts = 0,
        }
        self.branches.iter().for_each(|branch| branch.child.command(command.clone()));
    }

    fn prepare(&mut self, setup: Setup) {
        self.enter(None);
        for branch in &self.branches {
            branch.child.prepare(Setup { slots: branch.slots.clone(), ..setup.clone() });
        }
        (self.network, self.restarts) = (setup.network, 0);
    }

    async fn next_message(&mut self, has_room: bool) -> Message {
        loop {
            if let Some((index, piece)) = self.pieces.pop_front_if(|_| has_room) {
                self.branches[index].child.acknowledge_piece();
                return Message::Event(RankEvent::Piece(piece));
            }
            tokio::select! {
                Some((index, message)) = self.inbox.recv() => {
                    if let Some(message) = self.gather(index, message) {
                        return message;
                    }
                }
                _ = self.ticks.tick() => return self.tick(),
            }
        }
    }
}

impl Drop for ProcessTree {
    /// All are told before the first is waited for, so that they give back their memory side by side.
    fn drop(&mut self) {
        self.branches.iter_mut().for_each(|branch| branch.child.dismiss());
    }
}

impl Branch {
    fn lost(&self, cause: &str) -> RankEvent {
        let who = match (self.ranks.start, self.ranks.end - 1) {
            (first, last) if first == last => format!("rank {first}"),
            (first, last) => format!("the relay of ranks {first} to {last}"),
        };
        RankEvent::Lost { reason: format!("{who} (pid {}) {cause}", self.child.pid()) }
    }
}

/// Cuts `slots` into the fewest even branches that keep the tree as shallow as it can be.
fn split(slots: &Range<u32>) -> impl Iterator<Item = Range<u32>> {
    let count = slots.end - slots.start;
    let branch_capacity = FAN_OUT.pow((count - 1).max(1).ilog(FAN_OUT));
    let branches = count.div_ceil(branch_capacity);
    let border = move |branch| slots.start + count * branch / branches;
    (0..branches).map(move |branch| border(branch)..border(branch + 1))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn depth(slots: Range<u32>) -> u32 {
        let branches: Vec<_> = split(&slots).collect();
        assert!(branches.len() <= FAN_OUT as usize);
        assert!(branches.iter().cloned().flatten().eq(slots));
        1 + branches.into_iter().filter(|branch| branch.len() > 1).map(depth).max().unwrap_or(0)
    }

    #[test]
    fn the_tree_covers_every_slot_and_is_shallow() {
        assert_eq!([1, 2, 32, 33, 1000, 1024, 1025].map(|count| depth(5..5 + count)), [1, 1, 1, 2, 2, 2, 3]);
    }
}
