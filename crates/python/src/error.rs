//! Rust's errors as the exceptions of `ranvier.errors`.

use std::io;

use pyo3::PyErr;
use ranvier_export::printable;
use ranvier_model::{ErrorKind, ModelError, PathKey};
use ranvier_run::ControlError;
use ranvier_store::StoreError;
use ranvier_weights::WeightsError;

mod raise {
    use pyo3::import_exception;

    import_exception!(ranvier.errors, ModelError);
    import_exception!(ranvier.errors, UnknownNameError);
    import_exception!(ranvier.errors, UsageError);
    import_exception!(ranvier.errors, StoreError);
    import_exception!(ranvier.errors, NoRunError);
    import_exception!(ranvier.errors, DifferentRunError);
    import_exception!(ranvier.errors, RunawayError);
    import_exception!(ranvier.errors, RunError);
    import_exception!(ranvier.errors, DamagedStoreError);
    import_exception!(ranvier.errors, StoreUnavailableError);
}

pyo3::create_exception!(
    ranvier._native,
    LaunchFailed,
    pyo3::exceptions::PyException,
    "The machines have printed why. Its argument is their exit code, or `None` if they are gone without one."
);

/// `ENOSPC`
const NO_SPACE: i32 = 28;

pub type Result<T> = std::result::Result<T, PythonError>;

/// Lets `?` turn the other crates' errors into Python's.
pub struct PythonError(PyErr);

impl From<PythonError> for PyErr {
    fn from(PythonError(error): PythonError) -> Self {
        error
    }
}

impl PythonError {
    /// The error for a question that has no answer.
    pub fn usage(message: &str) -> Self {
        Self(raise::UsageError::new_err(message.to_owned()))
    }
}

impl From<PyErr> for PythonError {
    fn from(error: PyErr) -> Self {
        Self(error)
    }
}

impl From<ModelError> for PythonError {
    fn from(error: ModelError) -> Self {
        let message = if error.place.file.is_some() { error.to_string() } else { for_a_script(&error) };
        Self(match error.kind {
            ErrorKind::UnknownName => raise::UnknownNameError::new_err(message),
            _ => raise::ModelError::new_err(message),
        })
    }
}

impl From<StoreError> for PythonError {
    fn from(error: StoreError) -> Self {
        let message = error.to_string();
        Self(match error {
            StoreError::NoRun(_)
            | StoreError::OnlyRetiredRuns(_)
            | StoreError::RunRetired(_)
            | StoreError::RunTrimmed { .. } => raise::NoRunError::new_err(message),
            StoreError::RunGone(_) => raise::NoRunError::new_err(format!(
                "{message}; to compare runs, give each its own store, or none"
            )),
            StoreError::DamagedLog { .. }
            | StoreError::DamagedRunLog { .. }
            | StoreError::LostLog { .. }
            | StoreError::DamagedPart { .. }
            | StoreError::LacksState(_)
            | StoreError::LostList { .. } => raise::DamagedStoreError::new_err(message),
            _ if error.is_transient() => raise::StoreUnavailableError::new_err(message),
            _ => raise::StoreError::new_err(message),
        })
    }
}

impl From<WeightsError> for PythonError {
    fn from(error: WeightsError) -> Self {
        match error {
            WeightsError::Refused(message) => Self(raise::UsageError::new_err(message)),
            WeightsError::Store(error) => error.into(),
            WeightsError::Snapshot(_) => Self(raise::StoreError::new_err(error.to_string())),
            WeightsError::Build(error) => ranvier_run::Error::from(error).into(),
        }
    }
}

impl From<ranvier_request::Error> for PythonError {
    fn from(error: ranvier_request::Error) -> Self {
        match error {
            ranvier_request::Error::Model(error) => error.into(),
            ranvier_request::Error::Store(error) => error.into(),
            ranvier_request::Error::Refused(message) => Self::usage(&message),
            other => Self(raise::DifferentRunError::new_err(other.to_string())),
        }
    }
}

impl From<ranvier_run::Error> for PythonError {
    fn from(error: ranvier_run::Error) -> Self {
        match error {
            ranvier_run::Error::Model(error) => error.into(),
            ranvier_run::Error::Store(error) => error.into(),
            ranvier_run::Error::Refused(message) => Self(raise::UsageError::new_err(message)),
            ranvier_run::Error::OtherSpikes(_) => Self(raise::DamagedStoreError::new_err(error.to_string())),
            ranvier_run::Error::Io(error) => Self(os_error(error)),
            other => Self(raise::ModelError::new_err(other.to_string())),
        }
    }
}

impl From<ControlError> for PythonError {
    fn from(error: ControlError) -> Self {
        match error {
            ControlError::Launch(exit) => Self(LaunchFailed::new_err((exit,))),
            ControlError::MachinesGone => Self(LaunchFailed::new_err((None::<u8>,))),
            ControlError::Script(error) => Self(*error.downcast().expect("the script is Python's")),
            ControlError::Other(ranvier_run::Error::Run(ranvier_epoch::Error::Runaway { .. })) => {
                Self(raise::RunawayError::new_err(error.to_string()))
            }
            ControlError::Noted(failure) if failure.runaway.is_some() => {
                Self(raise::RunawayError::new_err(failure.message))
            }
            ControlError::Noted(failure) => Self(raise::RunError::new_err(failure.message)),
            ControlError::Different(_) | ControlError::Other(ranvier_run::Error::Run(_)) => Self(
                raise::DifferentRunError::new_err(error.to_string().replace("--overwrite", "overwrite=True")),
            ),
            // The script may wait for room, and needs the number for that.
            ControlError::Other(ranvier_run::Error::Io(error))
                if matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded) =>
            {
                Self(pyo3::exceptions::PyOSError::new_err((NO_SPACE, printable(&error))))
            }
            ControlError::Other(error) => error.into(),
        }
    }
}

/// Python's `OSError` for an `error`, whose text may quote a stranger's file. Ranvier's own exceptions escape their text
/// themselves.
pub fn os_error(error: io::Error) -> PyErr {
    let text = printable(&error);
    if text == error.to_string() { error } else { io::Error::new(error.kind(), text) }.into()
}

/// The message of an error in a model that a script made. Its author never saw the JSON, so lines and indices are left
/// out.
pub fn for_a_script(ModelError { place, problem, fix, .. }: &ModelError) -> String {
    let keys = match place.path.as_slice() {
        [_, PathKey::Index(_), within @ ..] => within,
        whole => whole,
    };
    let path = keys.iter().map(PathKey::to_string).collect::<Vec<_>>().join(".");
    let parts = [place.owner.clone().unwrap_or_default(), path, format!("{problem}; {fix}")];
    parts.into_iter().filter(|part| !part.is_empty()).collect::<Vec<_>>().join(": ")
}
