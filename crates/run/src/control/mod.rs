//! What a process and its parent say to each other: first a [`Setup`], then [`FromParent`] down and [`Message`]s up.

mod controller;
mod encrypted;
mod heartbeat;
mod invitation;
mod stream;
mod trace;

use std::ffi::OsString;
use std::net::IpAddr;
use std::ops::{Range, RangeInclusive};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use ranvier_epoch::{Assignment, Command, Instruction, RankEvent, Steer};
use ranvier_model::Network;
use ranvier_model::Seeds;
use serde::{Deserialize, Serialize};

pub use self::controller::*;
pub use self::encrypted::EncryptedStream;
pub use self::heartbeat::*;
pub use self::invitation::Invitation;
use self::stream::StreamMessage;
pub use self::stream::{MessageReader, MessageWriter, SignOfLife, message_streams};
pub use self::trace::*;
use crate::resources::Resources;

/// The argument that must lead the launch's command to [`work`](crate::work).
pub const WORKER_COMMAND: &str = "worker";

/// What stays the same throughout a launch.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Setup {
    /// Grows from each launch that a process serves to the next.
    pub launch: u64,
    pub network: Arc<Network>,
    /// Where a store in a directory has its copies of the connection lists.
    pub lists_folder: Option<PathBuf>,
    pub seeds: Seeds,
    /// The program may be replaced on disk while a run lasts, and a rank started later must not mix in other bits.
    pub numerics: u32,
    pub resources: Resources,
    pub ip: IpAddr,
    pub ports: Option<RangeInclusive<u16>>,
    pub shared_memory: bool,
    /// How long a process or a link may be silent.
    pub timeout: Duration,
    /// How often the machine had started its ranks afresh since the last commit, when this process was started.
    pub restarts: u32,
    /// Whether ranks keep a timeline of their rounds.
    pub is_traced: bool,
    /// The program and its first arguments, for starting more processes.
    pub command: Vec<OsString>,
    /// Which of the machine's ranks this process answers for. With one it is that rank, and with more a relay.
    pub slots: Range<u32>,
}

impl Setup {
    /// What the ranks' numbers of this launch's epochs count from.
    pub fn first_epoch(&self) -> u64 {
        self.launch << 32
    }

    /// The number in the log of what ranks call `epoch`. `None` if that is of another launch.
    pub fn epoch_of_run(&self, epoch: u64) -> Option<u64> {
        (epoch >> 32 == self.launch).then(|| epoch - self.first_epoch())
    }

    /// Whether processes that were started with this setup can take on the `next`.
    pub fn can_go_on_with(&self, next: &Self) -> bool {
        let of_processes =
            |it: &Self| (it.ip, it.ports.clone(), it.shared_memory, it.timeout, it.slots.clone());
        self.launch < next.launch && of_processes(self) == of_processes(next)
    }

    /// The network for a rank to build, which reads its lists whenever it does. A run in a directory has copies before
    /// its first epoch begins, and nobody edits or deletes those as they may the originals.
    ///
    /// A network that a controller has `edited` has the same lists, but its host may have them in other places.
    pub fn network_of(
        &self,
        Assignment { run, past, .. }: &Assignment,
        edited: Option<Network>,
    ) -> Arc<Network> {
        let folder = self.lists_folder.as_ref().filter(|_| self.network.lists().next().is_some());
        if folder.is_none() && *past == self.network.past && edited.is_none() {
            return self.network.clone();
        }
        let mut network =
            Network { past: past.clone(), ..edited.unwrap_or_else(|| Network::clone(&self.network)) };
        let of_each_pair = self.network.projections.iter().filter_map(|it| it.rule.list());
        for (list, own) in network.lists_mut().zip(of_each_pair) {
            list.clone_from(own);
        }
        if let Some(folder) = folder {
            network.lists_mut().for_each(|list| list.copy = Some(folder.join(run.list_name(&list.id))));
        }
        Arc::new(network)
    }
}

/// A process may have sent so many pieces that its parent has not passed on. Heartbeats share the stream, so the
/// parent cannot simply stop reading it.
pub const PIECES_IN_FLIGHT: usize = 2;

/// A message from a process's parent.
#[derive(Debug, Serialize, Deserialize)]
pub enum FromParent {
    Command(Command),
    /// For the epochs that begin from now on.
    Setup(Box<Setup>),
    /// The parent has passed on one of the pieces that it was sent.
    PieceTaken,
    /// The parent is alive.
    Heartbeat,
}

/// What a process tells its parent.
#[derive(Debug, Serialize, Deserialize)]
pub enum Message {
    /// On behalf of all the ranks that it answers for.
    Event(RankEvent),
    /// The process is alive. Once all its ranks are built, this also has their progress.
    Heartbeat(Option<RankHeartbeat>),
    /// Sent after each heartbeat for as long as the stall lasts.
    Stall(StalledThread),
    /// What one of its ranks did in a window, if ranks are traced.
    Trace(RankTrace),
}

impl StreamMessage for Setup {}

impl StreamMessage for FromParent {
    fn chunks(&mut self) -> Vec<&mut Bytes> {
        if let Self::Command(command) = self { chunks_of(command) } else { Vec::new() }
    }
}

/// What may be large in a `command`: saved state, and a script's changes. An input is left out, since it would keep its whole
/// frame in memory until it is saved.
fn chunks_of(command: &mut Command) -> Vec<&mut Bytes> {
    match command {
        Command::Load(state) => {
            let columns = state.states.iter_mut().flat_map(|states| &mut states.columns);
            columns.map(|column| &mut column.values).collect()
        }
        Command::Steer { steer: Steer::Model { model, .. }, .. } => vec![model],
        Command::Steer { steer: Steer::Instruction(Instruction { changes, .. }), .. } => {
            changes.iter_mut().collect()
        }
        _ => Vec::new(),
    }
}

impl StreamMessage for Message {
    fn chunks(&mut self) -> Vec<&mut Bytes> {
        match self {
            Self::Event(RankEvent::Piece(piece)) => piece.piece.state_chunks().collect(),
            _ => Vec::new(),
        }
    }
}

/// One rank, or the tree of processes over several. Both take the same commands and send the same messages.
pub trait RankGroup {
    /// Never blocks.
    fn command(&mut self, command: Command);

    /// Has the ranks begin their next epochs with another launch's setup. They keep their engines. Never blocks.
    fn prepare(&mut self, setup: Setup);

    /// Waits for the next message. It is a piece only if the caller `has_room`. Dropping the future loses nothing.
    async fn next_message(&mut self, has_room: bool) -> Message;
}
