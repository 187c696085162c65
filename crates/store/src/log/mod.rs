//! The commit log: its records, what they fold into, and how they are read, found and appended.

mod access;
mod carried;
mod chain;
mod change;
mod checkpoint;
mod history;
mod inheritance;
mod kept_states;
mod lineage;
mod links;
mod loss;
mod outline;
mod past_rates;
mod record;
mod recording;
mod repeats;
mod reuse;
mod search;
mod summary;

pub(crate) use self::lineage::digest_of_model;
pub use access::Appended;
pub use carried::CarriedOutput;
pub use checkpoint::LOG_CHECKPOINT_INTERVAL;
pub(crate) use checkpoint::Restored;
pub use history::History;
pub use inheritance::EarlierMember;
pub use kept_states::{KeepSchedule, KeptStates};
pub use links::Bookmark;
pub use outline::{FollowedLog, FollowedRecord, Outline};
pub use past_rates::PastRates;
pub use record::*;
pub use recording::{Alike, Recording};
pub(crate) use search::CommitCursor;
pub use summary::{LogFold, LogSummary};

#[cfg(test)]
mod tests;
