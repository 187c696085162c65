//! Long work that lets other Python threads run, and that Ctrl-C can end.

use std::time::Duration;

use pyo3::prelude::*;

use crate::error::Result;

const SIGNALS_EVERY: Duration = Duration::from_millis(100);

/// Runs Python's signal handlers, and returns any exception that they raise. It is for code that has released the GIL.
pub fn check_signals() -> PyResult<()> {
    Python::attach(|py| py.check_signals())
}

/// Runs `work` with the GIL released. Each call has a tokio runtime of its own. One that was kept would hang in the
/// children of `multiprocessing`, which inherit its state but not its threads.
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

/// Ends with the exception that a signal handler has raised.
pub async fn interruption<T>() -> Result<T> {
    loop {
        tokio::time::sleep(SIGNALS_EVERY).await;
        check_signals()?;
    }
}
