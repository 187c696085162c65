//! What can go wrong, in words for the person who launched the run.

use std::path::PathBuf;

use ranvier_model::Step;

use crate::{BackendError, RunId};

/// The result of a call on a store.
pub type Result<T, E = StoreError> = std::result::Result<T, E>;

/// Why a call on a store failed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum StoreError {
    /// The file system or the S3 service failed, or refused the call.
    #[error(transparent)]
    Backend(#[from] BackendError),
    /// The place cannot serve as a store.
    #[error("{location} cannot be used as a store: {why}")]
    Unfit {
        /// The directory or URL.
        location: String,
        /// The reason, and what to do.
        why: String,
    },
    /// The log is empty.
    #[error("there is no run in {0}")]
    NoRun(String),
    /// The same, in a store that has retired runs.
    #[error(
        "there is no run in {0} but retired ones; `ranvier status {0}` lists them, and `ranvier restore {0}` brings back the latest"
    )]
    OnlyRetiredRuns(String),
    /// The run that was being read or written is no longer in its place.
    #[error("this run is gone: it has been deleted from {0} or moved away, or a copy has taken its place")]
    RunGone(String),
    /// The run that was being computed or followed has been removed, or another has replaced it.
    #[error(
        "this run has been retired, since it was removed or another has replaced it in {0}; it keeps what it has \
         committed, and `ranvier restore {0}` brings it back"
    )]
    RunRetired(String),
    /// The parts of a retired run have been deleted.
    #[error(
        "this run is retired, and {location} lacks some of its results; `ranvier restore {location} {run}` computes them again"
    )]
    RunTrimmed {
        /// The directory or URL.
        location: String,
        /// Which run it is.
        run: RunId,
    },
    /// Nothing tells which run is current.
    #[error(
        "in {location}, {key} {why}; copy the store again into an empty place, or delete the folder `run-log` and \
         choose a run with `ranvier restore`"
    )]
    DamagedRunLog {
        /// The directory or URL.
        location: String,
        /// The name of a record of the run log.
        key: String,
        /// What is wrong with it.
        why: String,
    },
    /// The place holds the rest of a run whose deletion has not ended.
    #[error(
        "{0} holds the rest of a run whose deletion was cut short, or is still at work; `ranvier remove {0} --retired` lists \
         it for deletion. If that is a backup, unpack it into an empty place"
    )]
    HalfRemoved(String),
    /// The runs that a command has looked at are no longer as it saw them.
    #[error(
        "a run in {0} has begun or been restored since this command looked at the store, so it has changed nothing"
    )]
    UsedMeanwhile(String),
    /// The user has named the current run among the retired ones.
    #[error("the run {run} is the current one in {location}, and not retired, so nothing was deleted")]
    NotRetired {
        /// The directory or URL.
        location: String,
        /// Which run it is.
        run: RunId,
    },
    /// The medium has refused to delete some objects of a run that counts as deleted.
    #[error(
        "the runs in {location} are deleted, but for these files: {}. The first reason: {why}. Once they may be deleted, give \
         the command again",
        first_few(keys)
    )]
    Undeleted {
        /// The directory or URL.
        location: String,
        /// Their names in the store.
        keys: Vec<String>,
        /// What the medium said of the first.
        why: String,
    },
    /// A run cannot be made current without its header.
    #[error(
        "the run {run} in {location} is being deleted, or has lost its header, so it was not restored; if no deletion is \
         under way, `ranvier verify --repair {location}` may mend it"
    )]
    Headless {
        /// The directory or URL.
        location: String,
        /// Which run it is.
        run: RunId,
    },
    /// Nothing shows that the run log has not lost its end.
    #[error(
        "an earlier release has written the run log of {location}, and nothing shows that it has not lost a `restore`; see \
         which run `ranvier status {location}` calls current, confirm the right one as in `ranvier restore {location} {run}`, \
         and give this command again. If the store is too full for that, name the runs after --retired"
    )]
    Unconfirmed {
        /// The directory or URL.
        location: String,
        /// The run that seems to be current.
        run: String,
    },
    /// A run has come back while it was being deleted.
    #[error(
        "the deletion has stopped, since a copy of the run was put into {0} meanwhile; check it with `ranvier verify {0}`"
    )]
    PutBack(String),
    /// The run in the store at this location has only its header, and so cannot be copied.
    #[error("the run in {0} has not begun to simulate, so it has nothing to copy yet")]
    NotBegun(String),
    /// A record of the log cannot be trusted, and so nothing after it can.
    #[error(
        "the log record {key} {why}; restore it from a backup or run again into a new store, unless `ranvier verify --repair` mends it"
    )]
    DamagedLog {
        /// Its name in the store.
        key: String,
        /// What is wrong with it.
        why: String,
    },
    /// The store holds parts that only a longer log can have named, so the end of the log is lost.
    #[error("{location} {why}")]
    LostLog {
        /// Whose log it was.
        run: RunId,
        /// The directory or URL.
        location: String,
        /// The evidence, and what to do.
        why: String,
    },
    /// A committed part is not what its commit says.
    #[error("the part {key} {why}; `ranvier verify --repair` recomputes it")]
    DamagedPart {
        /// Its name in the store.
        key: String,
        /// What is wrong with it.
        why: String,
    },
    /// A launch has found this part of the last commit's state missing, which a repair computes.
    #[error(
        "the part {0} is missing (if the log has lost its last records, restore those instead); `ranvier verify --repair` recomputes it"
    )]
    LacksState(String),
    /// Neither the store nor the file that a connection list came from has that list.
    #[error(
        "the connection list {} is gone or has changed, and {location} has no sound copy of it in {key}; \
         put the file back in either place",
        original.display()
    )]
    LostList {
        /// The file that the model was read with.
        original: PathBuf,
        /// The store's directory or URL.
        location: String,
        /// The name of the copy in the store.
        key: String,
    },
    /// The log has moved on, and the state that was asked for is gone. Read the log again.
    #[error("the state at step {0} has been replaced by a later one")]
    Superseded(Step),
    /// A reader that counts events was given a span in which the run has not always recorded them. The text is a time in ms.
    #[error(
        "what the run records changes at {0} ms; choose a span that begins there or later, or ends by then"
    )]
    RecordingChanges(String),
    /// The caller tried to append a record that breaks a rule of the log.
    #[error("a record was refused: {0}")]
    Refused(#[from] LogViolation),
}

impl StoreError {
    /// Whether the same call may succeed later. A call that failed so may still have taken effect.
    pub fn is_transient(&self) -> bool {
        matches!(self, Self::Backend(BackendError::Transient(_) | BackendError::Full(_)))
    }

    /// Whether the run has been removed or retired, so that it cannot be taken further.
    pub fn has_lost_its_run(&self) -> bool {
        matches!(self, Self::RunGone(_) | Self::RunRetired(_))
    }

    /// Whether the store had no room.
    pub fn is_full(&self) -> bool {
        matches!(self, Self::Backend(BackendError::Full(_)))
    }
}

fn first_few(keys: &[String]) -> String {
    const MOST_SHOWN: usize = 10;
    let (shown, others) = keys.split_at(keys.len().min(MOST_SHOWN));
    let more = if others.is_empty() { String::new() } else { format!(", and {} more", others.len()) };
    shown.join(", ") + &more
}

/// The outcome of a `first` read, or of a second if that shows damage. Bytes may also be damaged on their way.
pub(crate) async fn unless_damaged<T, F>(first: Result<T>, read_again: impl FnOnce() -> F) -> Result<T>
where
    F: Future<Output = Result<T>>,
{
    match first {
        Err(StoreError::DamagedPart { .. } | StoreError::DamagedLog { .. }) => read_again().await,
        outcome => outcome,
    }
}

/// A rule of the log that a record breaks.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct LogViolation(pub(crate) String);
