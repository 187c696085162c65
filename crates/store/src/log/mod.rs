//! The commit log: its records, what they fold into, and how they are read, found and appended.

mod access;
mod audit;
mod carried;
mod chain;
mod change;
mod checkpoint;
mod history;
mod index;
mod inheritance;
mod kept_states;
mod later_parts;
mod lineage;
mod links;
mod loss;
mod model_history;
mod outline;
mod past_rates;
mod record;
mod recording;
mod reuse;
mod search;
mod summary;
mod visiting;

pub(crate) use self::lineage::digest_of_model;
pub use access::Appended;
pub(crate) use audit::LogAudit;
pub use carried::CarriedOutput;
pub use checkpoint::LOG_CHECKPOINT_INTERVAL;
pub(crate) use checkpoint::Restored;
pub use history::History;
pub use index::{IndexedLog, IndexedWindow};
pub use inheritance::EarlierMember;
pub use kept_states::{KeepSchedule, KeptStates};
pub use links::Bookmark;
pub use model_history::ModelHistory;
pub use outline::{FollowedLog, FollowedRecord, Outline};
pub use past_rates::PastRates;
pub use record::*;
pub use recording::{Alike, Recording};
pub(crate) use search::CommitCursor;
pub use search::{CommitReader, WindowReader};
pub use summary::{LogFold, LogSummary};

#[cfg(test)]
mod tests;
