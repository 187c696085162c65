//! Signals of whole populations. Each is held in memory, at eight bytes a bin and population.

use std::collections::BTreeSet;
use std::sync::Arc;

use parquet::data_type::{ByteArray, ByteArrayType, DoubleType, Int32Type};
use parquet::file::writer::SerializedFileWriter;
use parquet::schema::parser::parse_message_type;
use ranvier_statistics::SignalSeries;
use serde_json::{Value, json};

use crate::table::{GROUP_ROWS, properties, write_column};
use crate::{AtomicFile, ExportError, Result, Selection, hdf5, sonata};

/// Half of what libsonata allows for rounding.
const SONATA_SLACK_MS: f64 = 5e-7;

const SCHEMA: &str = "message signal {
    required int32 step (integer(32, false));
    required double time_ms;
    required binary population (string);
    required double value;
}";

/// A table with a row for each bin and population. `all` are a [`ranvier_statistics::SignalTable`].
pub async fn write_parquet(selection: &Selection, output: &AtomicFile, all: &[SignalSeries]) -> Result<()> {
    let (schema, properties) = (parse_message_type(SCHEMA)?, properties(&provenance(selection, all), 1));
    let mut file = SerializedFileWriter::new(output.file(), Arc::new(schema), Arc::new(properties))?;
    let populations = &selection.log().header().populations;
    let names = Vec::from_iter(all.iter().map(|it| ByteArray::from(&*populations[it.population].name)));
    let bins = Vec::from_iter(all[0].edges().skip(1).enumerate());
    for bins in bins.chunks(GROUP_ROWS.div_ceil(all.len())) {
        // A signal from the operating system can end the export here.
        tokio::task::yield_now().await;
        let rows = bins.iter().flat_map(|&(bin, end)| (0..all.len()).map(move |series| (bin, end, series)));
        let (rows, mut group) = (Vec::from_iter(rows), file.next_row_group()?);
        write_column::<Int32Type, _>(&mut group, &rows, |(_, end, _)| end.cast_signed())?;
        write_column::<DoubleType, _>(&mut group, &rows, |&(_, end, _)| selection.ms(end))?;
        write_column::<ByteArrayType, _>(&mut group, &rows, |&(.., series)| names[series].clone())?;
        write_column::<DoubleType, _>(&mut group, &rows, |&(bin, _, series)| all[series].values[bin])?;
        group.close()?;
    }
    file.close()?;
    Ok(())
}

/// A SONATA frame report, in which each population is the one node 0. A frame has the time at which its bin ends.
pub fn write_sonata(selection: &Selection, output: &AtomicFile, all: &[SignalSeries]) -> Result<()> {
    if all.iter().any(|it| it.values.is_empty()) {
        return Err(ExportError::NoFrames);
    }
    let mut file = sonata::create(output, &provenance(selection, all))?;
    let populations = &selection.log().header().populations;
    let (names, report) = (hdf5::group_names(populations), file.root.create_group("report")?);
    for SignalSeries { population, signal, steps, values, .. } in all {
        let group = report.create_group(&names[*population])?;
        group.set_attr_string("name", &populations[*population].name)?;
        // libsonata refuses a report in double precision.
        let data = hdf5::array::<f32>(&group, "data", &[values.len() as u64, 1])?;
        data.write_raw(&Vec::from_iter(values.iter().map(|&value| value as f32)))?;
        hdf5::set_text(&data, "units", &signal.unit)?;

        let mapping = group.create_group("mapping")?;
        hdf5::array::<u64>(&mapping, "node_ids", &[1])?.write_raw(&[0_u64])?;
        hdf5::array::<u64>(&mapping, "index_pointers", &[2])?.write_raw(&[0_u64, 1])?;
        hdf5::array::<u32>(&mapping, "element_ids", &[1])?.write_raw(&[0_u32])?;
        let time = hdf5::array::<f64>(&mapping, "time", &[3])?;
        let first_and_after_last =
            [steps.start, steps.end, 0].map(|step| step.saturating_add(signal.bin_steps));
        let [first, end, bin] = first_and_after_last.map(|step| selection.ms(step));
        // libsonata counts the frames by adding up their steps, and finds one too many if that sum falls short of the end.
        let summed = values.iter().fold(first, |time, _| time + bin);
        time.write_raw(&[first, if end - summed < SONATA_SLACK_MS { end } else { summed }, bin])?;
        hdf5::set_text(&time, "units", "ms")?;
    }
    Ok(file.close()?)
}

/// Gives `write` all signals of the selection with their values, and the LFP and BOLD signals that follow from them.
pub async fn for_each(
    selection: &Selection,
    mut write: impl FnMut(&SignalSeries) -> Result<()>,
) -> Result<()> {
    let all = selection.signals().await?;
    let recorded = BTreeSet::from_iter(all.iter().map(|series| &series.signal.name));
    for group in all.chunk_by(SignalSeries::belongs_with) {
        let mut group = group.to_vec();
        let mut derived = SignalSeries::read_with_derived(
            selection.store(),
            selection.log(),
            &mut group,
            &selection.span(),
        )
        .await?;
        derived.retain(|series| !recorded.contains(&series.signal.name));
        group.iter().chain(&derived).try_for_each(&mut write)?;
    }
    Ok(())
}

fn provenance(selection: &Selection, all: &[SignalSeries]) -> Value {
    let (populations, signal) = (BTreeSet::from_iter(all.iter().map(|it| it.population)), &all[0].signal);
    let mut provenance = selection.provenance(|index| populations.contains(&index));
    provenance["signal"] =
        json!({ "name": signal.name, "unit": signal.unit, "bin_ms": selection.ms(signal.bin_steps) });
    provenance
}
