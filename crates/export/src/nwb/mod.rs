//! Neurodata Without Borders 2: a session, a table of units, and time series.

mod traces;
mod transpose;
mod units;

use std::collections::BTreeSet;

use chrono::{DateTime, SecondsFormat, Utc};
use ranvier_epoch::Epoch;
use ranvier_statistics::SignalSeries;
use rust_hdf5::H5Group;
use uuid::Uuid;

use crate::{AtomicFile, Result, Selection, hdf5, signals};

const NWB_VERSION: &str = "2.8.0";

pub async fn write(selection: &Selection, output: &AtomicFile) -> Result<u64> {
    let network = selection.network()?;
    let mut file = hdf5::File::create(output)?;
    let root = &file.root;
    describe_session(root, selection, &network.name).await?;
    let acquisition = root.create_group("acquisition")?;
    traces::write(selection, &network, &acquisition).await?;
    let names = hdf5::group_names(&selection.log().header().populations);
    signals::for_each(selection, |series| traces::write_signal(selection, series, &names, &acquisition))
        .await?;
    let spikes = units::write(selection, &root.create_group("units")?, output.scratch()?).await?;
    file.close()?;
    Ok(spikes)
}

/// A file with nothing but one signal.
pub async fn write_signal(selection: &Selection, output: &AtomicFile, table: &[SignalSeries]) -> Result<()> {
    let mut file = hdf5::File::create(output)?;
    describe_session(&file.root, selection, &selection.network()?.name).await?;
    let names = hdf5::group_names(&selection.log().header().populations);
    let acquisition = file.root.create_group("acquisition")?;
    table.iter().try_for_each(|series| traces::write_signal(selection, series, &names, &acquisition))?;
    Ok(file.close()?)
}

async fn describe_session(root: &H5Group, selection: &Selection, model: &str) -> Result<()> {
    let header = selection.log().header();
    let first_epoch = selection.first_epoch().await?.as_ref().map(Epoch::of).transpose()?;
    let began = first_epoch.and_then(|epoch| DateTime::from_timestamp_millis(epoch.metadata.unix_ms as i64));
    let iso = |time: DateTime<Utc>| time.to_rfc3339_opts(SecondsFormat::Millis, false);
    let began = iso(began.unwrap_or_else(Utc::now));
    let text = |group: &H5Group, name, text: &str| group.write_vlen_strings_nd(name, &[text], &[]);

    declare(root, "core", "NWBFile")?;
    root.set_attr_string("nwb_version", NWB_VERSION)?;
    root.write_vlen_strings_ascii("file_create_date", &[&iso(Utc::now())])?;
    text(root, "identifier", &Uuid::new_v4().to_string())?;
    text(root, "session_description", &format!("A simulation of {model} with seed {}", header.seed))?;
    text(root, "session_start_time", &began)?;
    text(root, "timestamps_reference_time", &began)?;

    let general = root.create_group("general")?;
    let network = header.checked_populations()?;
    let with_signals = BTreeSet::from_iter(selection.signals().await?.iter().map(|it| it.population));
    let provenance = selection
        .provenance(|index| !network.populations[index].traces.is_empty() || with_signals.contains(&index));
    text(&general, "notes", &provenance.to_string())?;
    hdf5::set_text(
        &text(&general, "source_script", &selection.model().to_string())?,
        "file_name",
        "model.json",
    )?;
    general.write_vlen_strings_nd("was_generated_by", &["Ranvier", &header.version], &[1, 2])?;

    // The schema requires these, even if empty.
    let stimulus = root.create_group("stimulus")?;
    for (parent, name) in
        [(root, "analysis"), (root, "processing"), (&stimulus, "presentation"), (&stimulus, "templates")]
    {
        parent.create_group(name)?;
    }
    Ok(())
}

/// The attributes that make an object an instance of a type in the schema.
fn identity(namespace: &str, kind: &str) -> [(&'static str, String); 3] {
    [
        ("namespace", namespace.into()),
        ("neurodata_type", kind.into()),
        ("object_id", Uuid::new_v4().to_string()),
    ]
}

fn declare(group: &H5Group, namespace: &str, kind: &str) -> rust_hdf5::Result<()> {
    identity(namespace, kind).iter().try_for_each(|(name, text)| group.set_attr_string(name, text))
}
