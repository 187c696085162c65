//! Python's times come from the same [`TimeGrid`] as those of the command and the exports.

use numpy::{IntoPyArray, PyArray1, PyReadonlyArray1};
use pyo3::prelude::*;
use ranvier_model::{Step, TimeGrid};

#[pyfunction]
pub fn times_ms<'py>(
    py: Python<'py>,
    dt_ms: f64,
    steps: PyReadonlyArray1<Step>,
) -> Bound<'py, PyArray1<f64>> {
    let grid = TimeGrid::new(dt_ms);
    steps.as_array().mapv(|step| grid.ms(step)).into_pyarray(py)
}

#[pyfunction]
pub fn time_ms(dt_ms: f64, step: Step) -> f64 {
    TimeGrid::new(dt_ms).ms(step)
}

#[pyfunction]
pub fn last_step_by(dt_ms: f64, ms: f64) -> Step {
    TimeGrid::new(dt_ms).last_step_by(ms)
}

#[pyfunction]
pub fn first_steps_from<'py>(
    py: Python<'py>,
    dt_ms: f64,
    times_ms: PyReadonlyArray1<f64>,
) -> Bound<'py, PyArray1<Step>> {
    let grid = TimeGrid::new(dt_ms);
    times_ms.as_array().mapv(|ms| grid.first_step_from(ms)).into_pyarray(py)
}

#[pyfunction]
pub fn nearest_steps(dt_ms: f64, ms: f64) -> Step {
    TimeGrid::new(dt_ms).nearest_steps(ms)
}

#[pyfunction]
pub fn whole_steps(dt_ms: f64, ms: f64) -> Option<Step> {
    TimeGrid::new(dt_ms).whole_steps(ms)
}
