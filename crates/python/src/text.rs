//! The lines of the text files that NEST's recorders write. NumPy would take longer for them than the simulation.

use std::io::Write;

use numpy::PyReadonlyArray1;
use pyo3::prelude::*;

/// The lines for each of so many `files`, among which the senders are dealt out. A line has a sender and its number in
/// each column, which comes with its count of decimals.
#[pyfunction]
pub fn event_lines(
    senders: PyReadonlyArray1<i64>,
    columns: Vec<(PyReadonlyArray1<f64>, usize)>,
    files: usize,
) -> PyResult<Vec<Vec<u8>>> {
    let columns = Vec::from_iter(columns.iter().map(|(numbers, decimals)| (numbers.as_array(), *decimals)));
    let mut texts = vec![Vec::new(); files];
    // Many lines in a row have the same time, so each column keeps its last number with its text.
    let mut latest = vec![(None, Vec::new()); columns.len()];
    for (row, &sender) in senders.as_array().iter().enumerate() {
        let text = &mut texts[sender as usize % files];
        write!(text, "{sender}")?;
        for ((numbers, decimals), (bits, spelt)) in columns.iter().zip(&mut latest) {
            let number = numbers[row];
            if bits.replace(number.to_bits()) != Some(number.to_bits()) {
                spelt.clear();
                write!(spelt, "\t{number:.decimals$}")?;
            }
            text.extend_from_slice(spelt);
        }
        text.push(b'\n');
    }
    Ok(texts)
}
