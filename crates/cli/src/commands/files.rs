//! `ranvier export` and `ranvier report`

use std::io::Write as _;
use std::path::Path;

use anyhow::{Result, ensure};
use futures::future::select_all;
use ranvier_export::{AtomicFile, FileFormat, Selection};
use ranvier_store::{Alike, Store};
use tokio::signal::unix::{SignalKind, signal};

use crate::args::{ExportArgs, SelectionArgs, WriteArgs};
use crate::exit::Exit;
use crate::output::{count, note};

pub async fn export(
    ExportArgs { write: WriteArgs { selection: args, file }, variable, signal }: ExportArgs,
) -> Result<Exit> {
    let format = FileFormat::of(&file)?;
    if let Some(name) = signal {
        return export_signal(&args, &name, format, &file).await;
    }
    if let Some(variable) = variable {
        ensure!(
            format == FileFormat::Parquet,
            "--variable needs a .parquet file; an .nwb file holds all variables without it"
        );
        return export_samples(&args, &variable, &file).await;
    }
    // NWB also holds samples, so it has a use for a population without recorded spikes.
    let alike = if format == FileFormat::Nwb { Alike::Everything } else { Alike::Spikes };
    let selection = selection(&args, format != FileFormat::Nwb, alike).await?;
    let unrecorded = selection.populations().count() - selection.recorded().count();
    if unrecorded > 0 {
        note(format_args!("note: the model did not record the spikes of {unrecorded} of the populations"));
    }
    unless_interrupted(async {
        let spikes = count(ranvier_export::export(&selection, format, &file).await?);
        let [from_ms, to_ms] = [selection.span().start, selection.span().end].map(|step| selection.ms(step));
        note(format_args!("wrote {spikes} spikes, from {from_ms} to {to_ms} ms, to {}", file.display()));
        Ok(())
    })
    .await
}

async fn export_samples(args: &SelectionArgs, variable: &str, file: &Path) -> Result<Exit> {
    let selection = selection(args, false, Alike::Nothing).await?;
    let number = args.recorded_variable(selection.log().header(), variable)?;
    unless_interrupted(async {
        let samples = count(ranvier_export::export_samples(&selection, number, file).await?);
        note(format_args!("wrote {samples} samples of {variable} to {}", file.display()));
        Ok(())
    })
    .await
}

async fn export_signal(args: &SelectionArgs, name: &str, format: FileFormat, file: &Path) -> Result<Exit> {
    let selection = selection(args, false, Alike::Nothing).await?;
    let table = super::signal::read(selection.store(), selection.log(), args, name).await?;
    unless_interrupted(async {
        ranvier_export::export_signal(&selection, &table, format, file).await?;
        note(format_args!(
            "wrote {} bins of {name} to {}",
            count(table[0].values.len() as u64),
            file.display()
        ));
        Ok(())
    })
    .await
}

pub async fn report(WriteArgs { selection: args, file }: WriteArgs) -> Result<Exit> {
    let selection = selection(&args, false, Alike::Everything).await?;
    unless_interrupted(async {
        let output = AtomicFile::of(&file)?;
        output.file().write_all(ranvier_report::page(&selection).await?.as_bytes())?;
        output.publish().await?;
        note(format_args!("wrote {}", file.display()));
        Ok(())
    })
    .await
}

async fn selection(args: &SelectionArgs, needs_recording: bool, alike: Alike) -> Result<Selection> {
    let store = Store::open(&args.store)?.expecting(args.run_id);
    let log = args.as_recorded(&store, &store.existing_summary().await?, alike).await?;
    let query = args.whole_query(log.header(), needs_recording)?;
    args.tell_shortfall(&log);
    Ok(Selection::new(store, log, &query).await?.ending_with(args.last_step))
}

/// Runs `work` until a signal arrives. The work is then dropped, which removes its temporary file. Dying of the signal
/// would leave that behind.
pub(super) async fn unless_interrupted(work: impl Future<Output = Result<()>>) -> Result<Exit> {
    // A hangup stays ignored under `nohup`, and so does a quit in a script's background.
    let others =
        [SignalKind::hangup(), SignalKind::quit(), SignalKind::user_defined1(), SignalKind::user_defined2()];
    let others = others.into_iter().filter(|kind| !ranvier_run::ignores_signal(kind.as_raw_value()));
    let kinds = [SignalKind::interrupt(), SignalKind::terminate()].into_iter().chain(others);
    let mut signals = kinds.map(signal).collect::<Result<Vec<_>, _>>()?;
    tokio::select! {
        // A signal that has arrived comes before the work's next step, which may be to replace the older file.
        biased;
        _ = select_all(signals.iter_mut().map(|signal| Box::pin(signal.recv()))) => Ok(Exit::Interrupted),
        outcome = work => outcome.map(|()| Exit::Done),
    }
}
