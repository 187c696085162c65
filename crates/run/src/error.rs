//! Why a command could not be carried out, in words for whoever gave it.

use std::io;

use ranvier_engine::{BuildError, NeuronFault};
use ranvier_model::ModelError;
use ranvier_store::StoreError;

/// Why a command failed. After any of these errors the store can still be resumed.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The request makes no sense, or this machine cannot meet it. Nothing was written.
    #[error("{0}")]
    Refused(String),
    /// The model is wrong.
    #[error(transparent)]
    Model(#[from] ModelError),
    /// The network cannot be built.
    #[error(transparent)]
    Build(#[from] BuildError),
    /// A neuron's equations have no valid solution in some step.
    #[error(transparent)]
    Neuron(#[from] NeuronFault),
    /// The store cannot be used.
    #[error(transparent)]
    Store(#[from] StoreError),
    /// Neurons that were computed again have not fired their committed spikes.
    #[error(
        "computed again, {0}; one of the machines that computed it has made an error, so run the model anew and compare the digests"
    )]
    OtherSpikes(String),
    /// The run was given up.
    #[error(transparent)]
    Run(ranvier_epoch::Error),
    /// A machine that had taken part has repaired the run, and has to join it as a new one. Only under MPI does the user see this.
    #[error("the missing state has been computed again, so give the same command once more")]
    BeginAnew,
    /// A launch has put records back, so it has to read its request anew.
    #[error("the end of the log has been put back from its copies, so give the same command once more")]
    LogIsMended,
    /// An MPI job cannot replace what it has lost.
    #[error("{0}; that ends an MPI job, and the same command resumes")]
    Job(String),
    /// The operating system refused.
    #[error(transparent)]
    Io(#[from] io::Error),
}

impl From<ranvier_request::Error> for Error {
    fn from(error: ranvier_request::Error) -> Self {
        match error {
            ranvier_request::Error::Refused(message) => Self::Refused(message),
            ranvier_request::Error::Model(error) => Self::Model(error),
            ranvier_request::Error::Store(error) => Self::Store(error),
            other => Self::Run(other.into()),
        }
    }
}

impl From<ranvier_epoch::Error> for Error {
    fn from(error: ranvier_epoch::Error) -> Self {
        match error {
            ranvier_epoch::Error::Request(error) => error.into(),
            other => Self::Run(other),
        }
    }
}
