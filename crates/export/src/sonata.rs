//! A SONATA spike report: `/spikes/POPULATION/{timestamps, node_ids}`. Positions go into `/nodes/POPULATION`.

use std::collections::HashMap;

use ranvier_model::Spike;
use ranvier_store::PopulationInfo;
use rust_hdf5::format::messages::datatype::EnumMember;
use rust_hdf5::{DatatypeMessage, H5Dataset, H5Group};
use serde_json::Value;

use crate::array_writer::ArrayWriter;
use crate::coordinates::Coordinates;
use crate::selection::next_pieces;
use crate::{AtomicFile, Result, Selection, hdf5};

const SORTINGS: [&str; 3] = ["none", "by_id", "by_time"];
const BY_TIME: u8 = 2;

/// A file with only the attributes that all SONATA files have.
pub fn create(output: &AtomicFile, provenance: &Value) -> Result<hdf5::File> {
    let file = hdf5::File::create(output)?;
    file.root.set_attr_numeric("magic", &0x0a7a_u32)?;
    file.root.set_attr_array_numeric("version", &[0_u32, 1])?;
    file.root.set_attr_string("ranvier", &provenance.to_string())?;
    Ok(file)
}

pub async fn write(selection: &Selection, output: &AtomicFile) -> Result<u64> {
    let mut file = create(output, &selection.provenance(|_| false))?;
    let populations = &selection.log().header().populations;
    let (names, counts) = (hdf5::group_names(populations), selection.spike_counts().await?);
    let report = file.root.create_group("spikes")?;
    let mut arrays = HashMap::new();
    for (index, population) in selection.recorded() {
        arrays.insert(index, lay_out(&report.create_group(&names[index])?, population, counts[index])?);
    }

    let write_times =
        |index, offset, times_ms: &[f64]| Ok(hdf5::write_at(&arrays[&index][0], offset, times_ms)?);
    let write_ids = |index, offset, ids: &[u64]| Ok(hdf5::write_at(&arrays[&index][1], offset, ids)?);
    let (mut reader, grid) = (selection.read::<Spike>(selection.span()), selection.time_grid());
    // All is converted on the reader's threads, since only one can write.
    let mut times = ArrayWriter::new(counts.iter().copied(), reader.workers().clone());
    let mut ids = ArrayWriter::new(counts.iter().copied(), reader.workers().clone());
    let firsts = Vec::from_iter(populations.iter().map(|it| it.neurons.start));
    let population_of = |spike: &Spike| firsts.partition_point(|&first| first <= spike.neuron) - 1;
    while let Some(batch) = next_pieces(&mut reader).await? {
        times.extend(&batch.events, |spike| (population_of(spike), grid.ms(spike.step)));
        times.flush_if_full(write_times)?;
        ids.extend(&batch.events, |spike| {
            let index = population_of(spike);
            (index, u64::from(spike.neuron - firsts[index]))
        });
        ids.flush_if_full(write_ids)?;
    }
    times.finish(write_times)?;
    ids.finish(write_ids)?;
    write_nodes(selection, &names, &file.root)?;
    file.close()?;
    Ok(counts.iter().sum())
}

/// The populations that have positions, as a file of nodes would hold them: each in one group, and of one type.
fn write_nodes(selection: &Selection, names: &[String], root: &H5Group) -> Result<()> {
    let coordinates = Coordinates::of(selection)?;
    if coordinates.axes.is_empty() {
        return Ok(());
    }
    let nodes = root.create_group("nodes")?;
    for (index, PopulationInfo { neurons, .. }) in
        selection.recorded().filter(|(index, _)| coordinates.dimensions(*index) > 0)
    {
        let (population, size) = (nodes.create_group(&names[index])?, neurons.len() as u64);
        let (ids, zeros) = (Vec::from_iter(0..size), vec![0; neurons.len()]);
        for (name, numbers) in [
            ("node_id", &ids),
            ("node_group_index", &ids),
            ("node_group_id", &zeros),
            ("node_type_id", &zeros),
        ] {
            hdf5::write_at(&hdf5::array::<u64>(&population, name, &[size])?, 0, numbers)?;
        }
        let group = population.create_group("0")?;
        for (axis, name) in coordinates.axes[..coordinates.dimensions(index)].iter().enumerate() {
            let along: Vec<_> = neurons.clone().map(|neuron| coordinates.coordinate(neuron, axis)).collect();
            hdf5::write_at(&hdf5::array::<f64>(&group, name, &[size])?, 0, &along)?;
        }
    }
    Ok(())
}

fn lay_out(group: &H5Group, population: &PopulationInfo, spikes: u64) -> Result<[H5Dataset; 2]> {
    // libsonata takes only an enumeration here, and neither a string nor a number.
    let members =
        SORTINGS.iter().zip(0..).map(|(&name, value)| EnumMember { name: name.into(), value: vec![value] });
    let sorting = DatatypeMessage::enumeration(DatatypeMessage::u8_type(), members.collect());
    group.set_attr_typed("sorting", sorting, vec![BY_TIME])?;
    group.set_attr_string("name", &population.name)?;

    let timestamps = hdf5::array::<f64>(group, "timestamps", &[spikes])?;
    hdf5::set_text(&timestamps, "units", "ms")?;
    Ok([timestamps, hdf5::array::<u64>(group, "node_ids", &[spikes])?])
}
