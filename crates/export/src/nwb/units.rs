//! The table of units: a row for each recorded neuron, silent or not.

use std::{fs::File, ops::Range};

use ranvier_model::{Spike, Step, View};
use rust_hdf5::{DatatypeMessage, H5Dataset, H5Group};

use super::transpose::Transpose;
use super::{declare, identity};
use crate::coordinates::Coordinates;
use crate::selection::next_pieces;
use crate::{Result, Selection, hdf5};

/// So many spikes are put in order at a time.
const SLAB_SPIKES: u32 = 1 << 20;

/// The other columns are written in pieces of so many rows.
const PIECE_ROWS: usize = 1 << 16;

/// Gives the number of spikes.
pub async fn write(selection: &Selection, table: &H5Group, scratch: File) -> Result<u64> {
    declare(table, "core", "Units")?;
    table
        .set_attr_string("description", "Simulated neurons. An id is the neuron's number in the network.")?;
    let coordinates = Coordinates::of(selection)?;
    table.set_attr_string_array(
        "colnames",
        &[&["population", "spike_times", "obs_intervals"], coordinates.axes].concat(),
    )?;

    let rows = UnitRows::of(selection);
    let mut counts = vec![0; rows.count as usize];
    let mut reader = selection.read::<Spike>(selection.span());
    let workers = reader.workers().clone();
    while let Some(batch) = next_pieces(&mut reader).await? {
        let row_of = |spike: &Spike| (rows.of_spike(spike), ());
        workers.update_rows(&mut counts, &batch.events, row_of, |count, ()| *count += 1);
    }

    let mut transpose = Transpose::new(counts, SLAB_SPIKES, scratch, workers.clone());
    reader = selection.read::<Spike>(selection.span()).with_workers(workers);
    while let Some(batch) = next_pieces(&mut reader).await? {
        transpose.extend(&batch.events, |spike| (rows.of_spike(spike), spike.step))?;
    }

    let (grid, spikes) = (selection.time_grid(), transpose.len());
    let times = hdf5::array::<f64>(table, "spike_times", &[spikes])?;
    declare_column(&times, "VectorData", "When the neuron fired, in seconds.")?;
    hdf5::set_number(&times, "resolution", grid.seconds(1))?;
    let write = |offset, steps: &[Step]| {
        let times_s: Vec<_> = steps.iter().map(|&step| grid.seconds(step)).collect();
        Ok(hdf5::write_at(&times, offset, &times_s)?)
    };
    let ends = transpose.finish(write).await?;
    let index = index_of(table, "spike_times", rows.count)?;
    hdf5::write_at(&index, 0, &ends)?;
    describe_neurons(&rows, &coordinates, table)?;
    Ok(spikes)
}

/// Where each neuron is in the table.
struct UnitRows<'a> {
    selection: &'a Selection,
    /// For each population, its recorded neurons and the row of the first.
    recorded: Vec<(View, u32)>,
    count: u64,
}

impl<'a> UnitRows<'a> {
    fn of(selection: &'a Selection) -> Self {
        let populations = selection.log().header().populations.iter();
        let (mut recorded, mut count) = (Vec::from_iter(populations.map(|it| (it.recorded_view(), 0))), 0);
        for (index, _) in selection.recorded() {
            recorded[index].1 = count;
            count += recorded[index].0.size();
        }
        Self { selection, recorded, count: count.into() }
    }

    fn of_spike(&self, spike: &Spike) -> usize {
        let population = self.selection.population_of(spike.neuron);
        let (view, first_row) = &self.recorded[population];
        let index = spike.neuron - self.selection.log().header().populations[population].neurons.start;
        (first_row + view.positions(&(index..index)).start) as usize
    }
}

fn describe_neurons(
    &UnitRows { selection, ref recorded, count }: &UnitRows,
    coordinates: &Coordinates,
    table: &H5Group,
) -> Result<()> {
    let ids = hdf5::array::<i64>(table, "id", &[count])?;
    declare_column(&ids, "ElementIdentifiers", "The neuron's number in the network.")?;
    let names = table.new_dataset::<u8>().datatype(DatatypeMessage::vlen_string_utf8());
    let names = names.shape([count]).create("population")?;
    declare_column(&names, "VectorData", "The neuron's population.")?;
    let intervals = hdf5::array::<f64>(table, "obs_intervals", &[count, 2])?;
    declare_column(&intervals, "VectorData", "The time that the file covers, in seconds.")?;
    let interval_ends = index_of(table, "obs_intervals", count)?;
    let mut axis_columns = Vec::new();
    for axis in coordinates.axes {
        let column = hdf5::array::<f64>(table, axis, &[count])?;
        declare_column(
            &column,
            "VectorData",
            "Where the neuron lies, in the model's unit of length, or NaN.",
        )?;
        axis_columns.push(column);
    }

    let Range { start, end } = selection.span();
    let span_s = [start, end].map(|step| selection.time_grid().seconds(step));
    for (index, population) in selection.recorded() {
        let (view, first_row) = &recorded[index];
        for first in (0..view.size()).step_by(PIECE_ROWS) {
            let neuron = |position| i64::from(population.neurons.start + view.index(position));
            let neurons: Vec<_> = (first..view.size()).take(PIECE_ROWS).map(neuron).collect();
            let (row, length) = (u64::from(first_row + first), neurons.len());
            hdf5::write_at(&ids, row, &neurons)?;
            for (axis, column) in axis_columns.iter().enumerate() {
                let along: Vec<_> =
                    neurons.iter().map(|&neuron| coordinates.coordinate(neuron as u32, axis)).collect();
                hdf5::write_at(column, row, &along)?;
            }
            names.write_vlen_strings_slice(row, &vec![population.name.as_str(); length])?;
            intervals.write_slice(&[row, 0], &[length as u64, 2], &span_s.repeat(length))?;
            hdf5::write_at(&interval_ends, row, &(row + 1..).take(length).collect::<Vec<_>>())?;
        }
    }
    Ok(())
}

/// The array that says where each row of a ragged column ends.
fn index_of(table: &H5Group, column: &str, rows: u64) -> rust_hdf5::Result<H5Dataset> {
    let index = hdf5::array::<u64>(table, &format!("{column}_index"), &[rows])?;
    declare_column(&index, "VectorIndex", &format!("Where each neuron's {column} end."))?;
    let target = index.new_attr::<u64>().shape(()).create("target")?;
    target.write_object_references(&[&format!("{}/{column}", table.name())])?;
    Ok(index)
}

fn declare_column(column: &H5Dataset, kind: &str, description: &str) -> rust_hdf5::Result<()> {
    hdf5::set_text(column, "description", description)?;
    identity("hdmf-common", kind).iter().try_for_each(|(name, text)| hdf5::set_text(column, name, text))
}
