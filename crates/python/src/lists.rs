//! The files of connection lists. In Python a list is known by its summary, as JSON.

use std::path::PathBuf;

use numpy::PyReadonlyArray1;
use pyo3::prelude::*;
use ranvier_model::{ConnectionList, ListColumns, ListSummary};
use ranvier_store::Store;

use crate::error::{PythonError, Result};
use crate::model::value_error;
use crate::waiting::wait;

/// Writes a list with further columns of `values`, and gives its summary.
#[pyfunction]
pub fn write_list(
    py: Python,
    path: PathBuf,
    source: PyReadonlyArray1<u32>,
    target: PyReadonlyArray1<u32>,
    weight: Option<PyReadonlyArray1<f64>>,
    delay_ms: Option<PyReadonlyArray1<f64>>,
    values: Vec<(String, PyReadonlyArray1<f64>)>,
) -> PyResult<String> {
    let values = values.iter().map(|(name, column)| Ok((name.as_str(), column.as_slice()?)));
    let values = values.collect::<PyResult<Vec<_>>>()?;
    let columns = ListColumns {
        source: source.as_slice()?,
        target: target.as_slice()?,
        weight: weight.as_ref().map(|column| column.as_slice()).transpose()?,
        delay_ms: delay_ms.as_ref().map(|column| column.as_slice()).transpose()?,
    };
    let summary =
        py.detach(|| columns.write_with_values(&values, &path).and_then(|()| ListSummary::scan(&path)));
    serde_json::to_string(&summary.map_err(PythonError::from)?).map_err(value_error)
}

/// A file on this machine that holds a list of the run in `store`. From S3 it is downloaded into `downloads`.
#[pyfunction]
pub fn fetch_list(py: Python, store: &str, summary: &str, downloads: PathBuf) -> Result<PathBuf> {
    let list = ConnectionList::from(&serde_json::from_str::<ListSummary>(summary).map_err(value_error)?);
    wait(py, async || Ok(Store::open(store)?.fetch_list(&list, &downloads).await?))
}

/// Refuses a list whose file holds other synapses than its `summary` says. The file may be gone.
#[pyfunction]
pub fn check_list(py: Python, summary: &str) -> Result<()> {
    let summary: ListSummary = serde_json::from_str(summary).map_err(value_error)?;
    py.detach(|| if summary.file.exists() { Ok(summary.check_file()?) } else { Ok(()) })
}
