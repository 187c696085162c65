//! Long work that lets other Python threads run, and that Ctrl-C can end.

use std::time::Duration;

use pyo3::prelude::*;

use crate::error::Result;

const SIGNALS_EVERY: Duration = Duration::from_millis(100);

/// Raises what a signal's handler raises. For code that has let go of the interpreter.
pub fn check_signals() -> PyResult<()> {
    Python::attach(|py| py.check_signals())
}

/// Runs `work` without the interpreter. Each call has a runtime of its own: one that was kept would hang in
/// the children of `multiprocessing`, which inherit its books but not its threads.
pub fn wait<T: Send>(py: Python, work: impl AsyncFnOnce() -> Result<T> + Send) -> Result<T> {
    py.detach(|| {
        let runtime =
            tokio::runtime::Builder::new_current_thread().enable_all().build().map_err(PyErr::from)?;
        let outcome = runtime.block_on(async {
            tokio::select! {
                outcome = work() => outcome,
                outcome = interruption() => outcome,
            }
        });
        // A call into a file system that hangs must not keep Ctrl-C waiting.
        runtime.shutdown_background();
        outcome
    })
}

async fn interruption<T>() -> Result<T> {
    loop {
        tokio::time::sleep(SIGNALS_EVERY).await;
        check_signals()?;
    }
}
