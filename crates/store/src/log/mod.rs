//! The commit log: its records, what they fold into, and how they are read, found and appended.

mod access;
mod bookmark;
mod change;
mod checkpoint;
mod history;
mod lineage;
mod loss;
mod past_rates;
mod record;
mod reuse;
mod search;
mod summary;

pub use access::Appended;
pub(crate) use access::decode;
pub use bookmark::Bookmark;
pub use checkpoint::LOG_CHECKPOINT_INTERVAL;
pub(crate) use checkpoint::Restored;
pub use history::History;
pub use lineage::ParentMatch;
pub use past_rates::PastRates;
pub use record::*;
pub(crate) use search::CommitCursor;
pub use summary::{LogFold, LogSummary};

#[cfg(test)]
mod tests;
