//! Why a request means no run.

use ranvier_model::ModelError;
use ranvier_store::StoreError;

/// Why a request cannot be met. Nothing has been written.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The request makes no sense.
    #[error("{0}")]
    Refused(String),
    /// The store holds another run.
    #[error("the store holds a different run: {}. Use another store for this one, or retire that run with --overwrite", .0.join("; "))]
    Different(Vec<String>),
    /// The same for a launch that may overwrite, and has lost a race for the store.
    #[error("another launch has just begun a different run in the store: {}. Give each its own store, or this command again to retire that run", .0.join("; "))]
    Overtaken(Vec<String>),
    /// The parent run cannot be continued.
    #[error("cannot start from {location}: {reason}")]
    Parent {
        /// The parent's store.
        location: String,
        /// What stands in the way.
        reason: String,
    },
    /// The run cannot go on with this model.
    #[error("cannot change the model at {time_ms} ms: {reason}")]
    Change {
        /// When the change was to take effect.
        time_ms: f64,
        /// What stands in the way.
        reason: String,
    },
    /// The model is wrong.
    #[error(transparent)]
    Model(#[from] ModelError),
    /// A store cannot be read.
    #[error(transparent)]
    Store(#[from] StoreError),
}
