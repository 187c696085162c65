//! What can go wrong.

use ranvier_model::ModelError;
use ranvier_store::StoreError;

/// Why there is no page.
#[derive(Debug, thiserror::Error)]
pub enum ReportError {
    /// The run cannot be read.
    #[error(transparent)]
    Store(#[from] StoreError),
    /// The model in its log cannot be read.
    #[error(transparent)]
    Model(#[from] ModelError),
    /// Its recorded weights cannot be read.
    #[error(transparent)]
    Weights(#[from] ranvier_weights::WeightsError),
}
