//! What readers of a store need to know of the scripts that work on it.

use pyo3::prelude::*;
use ranvier_model::Step;
use ranvier_store::Store;

use crate::controller::parsed;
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

/// Gives the copy of a run in this `store` the `inputs` that a controller has spelt at this `end`.
#[pyfunction]
pub fn keep_last_inputs(py: Python, store: &str, end: Step, inputs: &str) -> Result<()> {
    let inputs: ranvier_model::RunInputs = parsed(inputs)?;
    wait(py, async || {
        let store = Store::open(store)?;
        Ok(store.keep_last_inputs(store.existing_summary().await?.run(), end, inputs.clone(), true).await?)
    })
}
