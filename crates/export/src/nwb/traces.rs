//! Time series: one for each signal of each population, and one for each trace with a column for each neuron.

use std::collections::HashMap;
use std::ops::{Range, RangeInclusive};

use ranvier_model::{Network, Sample, Step, Trace, si_unit};
use ranvier_statistics::SignalSeries;
use rust_hdf5::{H5Dataset, H5Group};
use serde_json::{Value, json};

use super::declare;
use crate::array_writer::ArrayWriter;
use crate::selection::next_pieces;
use crate::{Result, Selection, hdf5};

/// NWB wants SI units, and the factor that turns the numbers into them. These have a name.
const SI_UNITS: [(&str, &str, f64); 9] = [
    ("mV", "volts", 1e-3),
    ("pA", "amperes", 1e-12),
    ("nS", "siemens", 1e-9),
    ("pF", "farads", 1e-12),
    ("ms", "seconds", 1e-3),
    ("kHz", "hertz", 1e3),
    ("Hz", "hertz", 1.0),
    ("%", "percent", 1.0),
    ("", "dimensionless", 1.0),
];

/// Neo refuses a whole file with a factor that is no prefix from pico to giga. Such a series keeps its own unit.
const FACTORS_OF_NEO: RangeInclusive<f64> = 1e-13..=1e10;

pub async fn write(selection: &Selection, network: &Network, acquisition: &H5Group) -> Result<()> {
    for variable in network.recorded_variables().into_iter().enumerate() {
        write_variable(selection, network, variable, acquisition).await?;
    }
    Ok(())
}

async fn write_variable(
    selection: &Selection,
    network: &Network,
    (number, variable): (usize, &str),
    acquisition: &H5Group,
) -> Result<()> {
    let names = hdf5::group_names(&selection.log().header().populations);
    let (mut series, mut lengths) = (HashMap::new(), vec![0; names.len()]);
    for (index, population) in selection.populations() {
        let Some(trace) = network.populations[index].trace(variable) else { continue };
        // No variable's name has a dot, so no two of these are alike. Voltages keep the name that scripts know.
        let separator = if variable == "V_m" { '_' } else { '.' };
        let group = acquisition.create_group(&format!("{variable}{separator}{}", names[index]))?;
        let data = lay_out(&group, selection, &population.name, trace)?;
        lengths[index] = data.total_elements()?;
        series.insert(index, (data, trace.neurons.len() as u64));
    }
    if series.is_empty() {
        return Ok(());
    }

    // A batch holds whole steps, and so whole rows.
    let write = |index, offset, values: &[f64]| {
        let (data, width) = &series[&index];
        Ok(data.write_slice(&[offset / width, 0], &[values.len() as u64 / width, *width], values)?)
    };
    let mut reader = selection.read::<Sample>(selection.span()).of_variable(variable, number);
    let mut writer = ArrayWriter::new(lengths, reader.workers().clone());
    while let Some(batch) = next_pieces(&mut reader).await? {
        writer.extend(&batch.events, |sample| (selection.population_of(sample.neuron), sample.value));
        writer.flush_if_full(write)?;
    }
    writer.finish(write)
}

/// `names` are the [group names](hdf5::group_names) of all populations. A value has the time at which its bin ends.
pub fn write_signal(
    selection: &Selection,
    series: &SignalSeries,
    names: &[String],
    acquisition: &H5Group,
) -> Result<()> {
    let SignalSeries { population, signal, steps, values, .. } = series;
    let group =
        acquisition.create_group(&format!("{}.{}", hdf5::safe_name(&signal.name), names[*population]))?;
    let description =
        format!("{} of {}, in bins.", signal.name, selection.log().header().populations[*population].name);
    describe(&group, &description, json!({}))?;
    let data = lay_out_data(&group, selection, steps.clone(), signal.bin_steps, 1, &signal.unit)?;
    Ok(data.write_raw(values)?)
}

fn lay_out(group: &H5Group, selection: &Selection, population: &str, trace: &Trace) -> Result<H5Dataset> {
    let description = format!("{} in {population}. The comments name each column's neuron.", trace.variable);
    describe(group, &description, json!({"neurons": trace.neurons}))?;
    let Range { start, end } = selection.span();
    let span = start - start % trace.interval_steps..end;
    lay_out_data(group, selection, span, trace.interval_steps, trace.neurons.len(), &trace.unit)
}

fn describe(group: &H5Group, description: &str, mut comments: Value) -> Result<()> {
    declare(group, "core", "TimeSeries")?;
    group.set_attr_string("description", description)?;
    // Neo takes comments that are JSON for its own, and fails unless they name a block and a segment.
    // It puts the spike trains into those called "default".
    for key in ["block", "segment"] {
        comments[key] = "default".into();
    }
    Ok(group.set_attr_string("comments", &comments.to_string())?)
}

/// For a row at the end of each whole `interval` of the `span`.
fn lay_out_data(
    group: &H5Group,
    selection: &Selection,
    span: Range<Step>,
    interval: Step,
    columns: usize,
    unit: &str,
) -> Result<H5Dataset> {
    let grid = selection.time_grid();
    let start = hdf5::array::<f64>(group, "starting_time", &[])?;
    start.write_raw(&[grid.seconds(span.start.saturating_add(interval))])?;
    hdf5::set_number(&start, "rate", 1e3 / grid.ms(interval))?;
    hdf5::set_text(&start, "unit", "seconds")?;

    let samples = (span.end - span.start) / interval;
    let data = hdf5::array::<f64>(group, "data", &[samples.into(), columns as u64])?;
    let (conversion, unit) = match SI_UNITS.iter().find(|(ours, ..)| *ours == unit) {
        Some(&(_, name, factor)) => (factor, name.to_owned()),
        None => Some(si_unit(unit).map_err(std::io::Error::other)?)
            .filter(|(factor, _)| FACTORS_OF_NEO.contains(factor))
            .unwrap_or((1.0, unit.to_owned())),
    };
    hdf5::set_text(&data, "unit", &unit)?;
    for (name, number) in [("conversion", conversion), ("offset", 0.0), ("resolution", -1.0)] {
        hdf5::set_number(&data, name, number)?;
    }
    Ok(data)
}
