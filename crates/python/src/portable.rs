//! Functions of arrays that give the same bits on every CPU, which NumPy's do not.

use numpy::{IntoPyArray, PyArray1, PyReadonlyArray1};
use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;

/// The function with this `name` of each `x`, or of each pair of an `x` and a `y`.
#[pyfunction]
#[pyo3(signature = (name, x, y = None))]
pub fn portable<'py>(
    py: Python<'py>,
    name: &str,
    x: PyReadonlyArray1<f64>,
    y: Option<PyReadonlyArray1<f64>>,
) -> PyResult<Bound<'py, PyArray1<f64>>> {
    let x = x.as_array();
    let values = match y.as_ref().map(|y| y.as_array()) {
        None => unary(name).map(|function| Vec::from_iter(x.iter().map(|&x| function(x)))),
        Some(y) => (name == "pow" && x.len() == y.len())
            .then(|| x.iter().zip(y).map(|(&x, &y)| libm::pow(x, y)).collect()),
    };
    let values =
        values.ok_or_else(|| PyValueError::new_err(format!("no function {name:?} takes these arrays")))?;
    Ok(values.into_pyarray(py))
}

fn unary(name: &str) -> Option<fn(f64) -> f64> {
    Some(match name {
        "exp" => libm::exp,
        "log" => libm::log,
        "log1p" => libm::log1p,
        "sin" => libm::sin,
        "cos" => libm::cos,
        "expm1" => libm::expm1,
        "log2" => libm::log2,
        "log10" => libm::log10,
        "tan" => libm::tan,
        "sinh" => libm::sinh,
        "cosh" => libm::cosh,
        "tanh" => libm::tanh,
        "asin" => libm::asin,
        "atan" => libm::atan,
        "acos" => libm::acos,
        "tgamma" => libm::tgamma,
        _ => return None,
    })
}
