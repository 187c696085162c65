//! Python's LFP and BOLD signals come from the same code as those of the command, the exports and the report.

use numpy::{IntoPyArray, PyArray1, PyReadonlyArray1};
use pyo3::prelude::*;
use ranvier_run::Error::Refused;
use ranvier_statistics::{BalloonModel, LfpProxy};

use crate::error::Result;

#[pyfunction]
pub fn lfp<'py>(
    py: Python<'py>,
    excitatory: PyReadonlyArray1<f64>,
    inhibitory: PyReadonlyArray1<f64>,
    bin_ms: f64,
    delay_ms: f64,
    weight: f64,
) -> Result<Bound<'py, PyArray1<f64>>> {
    let [excitatory, inhibitory] = [excitatory, inhibitory].map(|current| current.as_array().to_vec());
    let values = LfpProxy { delay_ms, weight }.of(&excitatory, &inhibitory, bin_ms).map_err(Refused)?;
    Ok(values.into_pyarray(py))
}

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
