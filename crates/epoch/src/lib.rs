//! The protocol that each machine of a run follows. Machines talk only through the store.
//!
//! Each keeps overwriting a *notice*: that it lives, where its ranks listen, which windows it has saved, whom it
//! cannot reach. One of them, the *leader*, reads all notices and appends two kinds of record to the log: an epoch,
//! which says who computes what, and a commit, once every member has saved a window. The others read only the log
//! and the leader's notice. When that falls silent they race to append an epoch without members, whose author
//! leads from then on.
//!
//! Results depend on the log alone. Notices, timeouts and the leader's choices can only cost time.
//!
//! A machine is one future, [`take_part`], that spawns nothing and knows only tokio's clock, so the tests run it
//! under deterministic simulation. `docs/guarantees.md` says what they check.

mod address;
mod crew;
mod leader;
mod machine;
mod notice;
mod outcome;
mod pace;
mod rate_limit;
mod settings;
mod status;
mod term;
mod timing;
mod watch;

pub use address::NetworkStack;
pub use crew::*;
pub use machine::take_part;
pub use outcome::*;
pub use settings::*;
pub use status::{Presence, State, Status, status};
pub use term::{Charter, Member, Term};
pub use timing::Timing;
