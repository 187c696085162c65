//! Why a call of a script has failed.

use crate::Error;

/// Why a call on a [`Controller`](super::Controller) failed. The next call launches again.
#[derive(Debug, thiserror::Error)]
pub enum ControlError {
    /// The machines have printed why.
    #[error("the launch ended with exit code {0}")]
    Launch(u8),
    /// What started them may have printed why.
    #[error("the machines have ended without a word")]
    MachinesGone,
    /// The store has other steps than the script asks for.
    #[error(
        "the store holds a different run: {0}. Use another store for this one, or replace that run with --overwrite"
    )]
    Different(String),
    /// The store has a note that this call fails.
    #[error("{}", .0.message)]
    Noted(ranvier_store::Failure),
    /// The [`Script`](super::Script) has said so.
    #[error(transparent)]
    Script(Box<dyn std::error::Error + Send + Sync>),
    /// All else.
    #[error(transparent)]
    Other(Error),
}

impl ControlError {
    /// Whether an edit or a query was wrong, so that nothing has happened.
    pub fn is_refusal(&self) -> bool {
        matches!(self, Self::Other(Error::Model(_) | Error::Build(_)))
    }
}

impl<E: Into<Error>> From<E> for ControlError {
    fn from(error: E) -> Self {
        Self::Other(error.into())
    }
}
