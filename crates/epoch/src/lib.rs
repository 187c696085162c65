//! The protocol that each machine of a run follows. Whatever a machine acts on, it has read in the store.
//!
//! Each keeps overwriting a *heartbeat* there: that it lives, where its ranks listen, which windows it has saved, whom
//! it cannot reach. One of them, the *leader*, reads all heartbeats and appends two kinds of record to the log: an
//! epoch, which says who computes what, and a commit, once every member has saved a window. The others read only the
//! log and the leader's heartbeat. When the leader falls silent, one of them appends an epoch without members, and
//! leads from then on.
//!
//! The leader's heartbeat also says where the next window ends: see [`WindowTracker`]. A planned change is an epoch
//! that takes over from running machines at such an end, and any other starts from the last commit.
//!
//! Polling the store is slow, so the leader and each follower also send each other [`Hint`]s, which say "I live" and
//! "read now". Without them everything still works, only later.
//!
//! Results depend on the log alone. Hints, timeouts and the leader's choices can only cost time.
//!
//! A machine is one future, [`take_part`], that spawns nothing and knows only tokio's clock, so the tests run it
//! under deterministic simulation. `journal/simulating-faults.md` says what they check.

mod address;
mod cost;
mod detector;
mod driver;
mod effort;
mod epoch;
mod heartbeat;
mod hint;
mod hold_ups;
mod host;
mod intervals;
mod keys;
mod leader;
mod local_ranks;
mod outcome;
mod pings;
mod planning;
mod presence;
mod protocol;
mod rate_limit;
mod recovery;
mod roll;
mod settings;
mod shortfall;
mod standstill;
mod status;
mod steering;
mod timing;
mod windows;

pub use cost::CostSoFar;
pub use driver::take_part;
pub use effort::Effort;
pub use epoch::{Epoch, EpochMetadata, Member};
pub use heartbeat::sign_off;
pub use hint::*;
pub use hold_ups::HoldUps;
pub use host::{Host, NetworkStack, Process, ProcessState};
pub use intervals::Timeouts;
pub use keys::SealedKeys;
pub use local_ranks::*;
pub use outcome::*;
pub use pings::MOST_DATAGRAM_BYTES;
pub use presence::{Presence, live_machine, live_machine_beyond, machines_present};
pub use protocol::PARTS_IN_FLIGHT;
pub use ranvier_request::Experiment;
pub use rate_limit::{RateRule, Runaway, Verdicts, check_rate_limit, first_runaway};
pub use recovery::{MOST_STEPS_AHEAD, Recovery};
pub use settings::*;
pub use shortfall::{LACKS_A_LAUNCH, asked_end, earlier_end, earlier_end_text, shortfall};
pub use standstill::{Standstill, Waiter};
pub use status::{MachineState, Silence, State, Status, status, watched_status};
pub use steering::*;
pub use timing::Timing;
pub use windows::{Position, Proposal, Schedule, WINDOWS_AHEAD, WindowLength, WindowTracker};
