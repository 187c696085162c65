//! What a script needs of requests and stores besides launching them.

use std::ffi::OsString;

use pyo3::prelude::*;
use ranvier_request::{RunName, RunRequest};
use ranvier_store::Store;

use crate::error::{PythonError, Result};
use crate::waiting::wait;

/// The place, the time and its spelling in `STORE` or `STORE@MS`.
#[pyfunction]
pub fn parse_name(text: OsString) -> (OsString, Option<f64>, Option<String>) {
    let RunName { location, at_ms, spelt_time, .. } = RunName::parse(text);
    (location.into(), at_ms, spelt_time)
}

/// The time at which the run of a request begins, or has begun.
#[pyfunction]
pub fn start_ms(py: Python, request: &str) -> Result<f64> {
    let request: RunRequest =
        serde_json::from_str(request).map_err(|it| PythonError::usage(&it.to_string()))?;
    wait(py, async || Ok(request.start_ms().await?))
}

/// Retires the current run of a store, if it has one, and begins no other.
#[pyfunction]
pub fn retire(py: Python, store: &str) -> Result<()> {
    let store = Store::open(store)?;
    wait(py, async || {
        if let Some(run) = store.run_id().await? {
            ranvier_run::check_may_retire(&store).await?;
            store.retire(run).await?;
            ranvier_run::tidy(&store).await?;
        }
        Ok(())
    })
}
