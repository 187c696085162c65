//! What readers of a store need to know of the scripts that work on it.

use pyo3::prelude::*;

use crate::error::Result;
use crate::log::Log;
use crate::waiting::wait;

/// The scripts for which one follower waits.
#[pyclass(frozen, module = "ranvier._native")]
pub struct AwaitedScripts(ranvier_run::AwaitedScripts);

#[pymethods]
impl AwaitedScripts {
    #[new]
    fn new(py: Python, log: &Log) -> Result<Self> {
        wait(py, async || Ok(Self(ranvier_run::AwaitedScripts::new(&log.store()?, log.identity).await?)))
    }

    fn reason_to_wait(&self, py: Python, log: &Log, awaits_own: bool) -> Result<Option<String>> {
        wait(py, async || Ok(self.0.reason_to_wait(&log.store()?, awaits_own).await?))
    }
}
