//! How a request names a run: `STORE`, or `STORE@MS`.

use std::ffi::OsString;
use std::path::{Path, PathBuf};

use ranvier_model::Digest;
use ranvier_store::Store;
use serde::{Deserialize, Serialize};

use crate::Error;

/// A run, perhaps at a certain time. As a model it may also be a file.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct RunName {
    /// A directory, an `s3://` URL or a file.
    pub location: PathBuf,
    /// The time that is meant.
    pub at_ms: Option<f64>,
    /// How the user has spelt that time after a URL.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub spelt_time: Option<String>,
    /// The run that a script holds, as an [`ExpectedRun`](ranvier_store::ExpectedRun). Without it, the store's current run
    /// is meant.
    pub run_id: Option<String>,
    /// The [fingerprint](Store::fingerprint) that the run must have through that time. A sweep gives it to its runs.
    pub fingerprint: Option<Digest>,
}

impl RunName {
    /// Reads `STORE` or `STORE@MS`. A file or a folder that has the whole text as its name is meant as it is.
    pub fn parse(text: impl Into<OsString>) -> Self {
        let whole = PathBuf::from(text.into());
        let timed = whole.to_str().and_then(|text| text.rsplit_once('@')).and_then(|(store, time)| {
            let at_ms = time.parse().ok().filter(|ms: &f64| ms.is_finite())?;
            let spelt_time = store.contains("://").then(|| time.into());
            Some(Self { location: store.into(), at_ms: Some(at_ms), spelt_time, ..Self::default() })
        });
        timed.filter(|_| !whole.exists()).unwrap_or(Self { location: whole, ..Self::default() })
    }

    /// Whether it names a store, and not a model file.
    pub fn is_store(&self) -> bool {
        self.at_ms.is_some() || self.location.to_string_lossy().contains("://") || self.location.is_dir()
    }

    /// Refuses `STORE@MS` on S3 if a store has that whole name, which [`Self::parse`] cannot see there.
    pub async fn check_is_clear(&self) -> Result<(), Error> {
        let location = self.location.to_string_lossy();
        let is_typed = self.run_id.is_none() && self.fingerprint.is_none();
        let may_be_a_name = is_typed && location.matches('/').count() > 2 && !location.ends_with('/');
        let Some(ms) = self.spelt_time.as_ref().filter(|_| may_be_a_name) else { return Ok(()) };
        match Store::open(&format!("{location}@{ms}"))?.run_id().await {
            Ok(Some(_)) => Err(Error::Refused(format!(
                "{location}@{ms} is both a store and a time of another; write {location}@{ms}/ or {location}/@{ms}"
            ))),
            Err(error) if error.is_transient() => Err(error.into()),
            _ => Ok(()),
        }
    }

    /// A handle that reads the run which is meant.
    pub fn open(&self) -> Result<Store, Error> {
        let run = self.run_id.as_deref().map(str::parse).transpose().map_err(Error::Refused)?;
        Ok(Store::open(&self.location.to_string_lossy())?.expecting(run))
    }
}

/// Whether two stores are one, however they were named.
pub fn is_same_place(a: &Store, b: &Store) -> bool {
    let real = |store: &Store| {
        let location = store.to_string();
        Path::new(&location).canonicalize().unwrap_or_else(|_| location.into())
    };
    real(a) == real(b)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_number_after_the_last_at_sign_is_a_time() {
        let parsed = |text: &str| {
            let RunName { location, at_ms, .. } = RunName::parse(text);
            (location.display().to_string(), at_ms)
        };
        assert_eq!(parsed("warm@500"), ("warm".into(), Some(500.0)));
        assert_eq!(parsed("s3://me@lab/warm/@1e3"), ("s3://me@lab/warm/".into(), Some(1000.0)));
        for whole in ["warm", "me@lab/warm", "warm@500/", "warm@", "warm@inf"] {
            assert_eq!(parsed(whole), (whole.into(), None));
        }
    }
}
