//! Python's BOLD signal comes from the same code as that of the command, the exports and the report.

use numpy::{IntoPyArray, PyArray1, PyReadonlyArray1};
use pyo3::prelude::*;
use ranvier_run::Error::Refused;
use ranvier_statistics::BalloonModel;

use crate::error::Result;

/// Also gives how many bins make one of the result.
#[pyfunction]
pub fn bold<'py>(
    py: Python<'py>,
    population: &str,
    values: PyReadonlyArray1<f64>,
    bin_ms: f64,
    baseline: Option<f64>,
    gain: f64,
) -> Result<(Bound<'py, PyArray1<f64>>, usize)> {
    let percent = BalloonModel { baseline, gain }.of(&values.as_array().to_vec(), bin_ms);
    let percent = percent.map_err(|why| Refused(format!("{population:?} has no BOLD signal: {why}")))?;
    Ok((percent.into_pyarray(py), BalloonModel::joined_bins(bin_ms)))
}
