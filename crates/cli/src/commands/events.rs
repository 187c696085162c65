//! `ranvier spikes`, `ranvier voltages` and `ranvier samples`

use std::io;
use std::time::Duration;

use anyhow::Result;
use ranvier_model::{Sample, Spike};
use ranvier_store::{Event, LogSummary, Query, Reader, Store, StoreError};

use crate::Exit;
use crate::args::{Read, Samples};
use crate::output::{Csv, note};

const RETRY_AFTER: Duration = Duration::from_secs(1);

pub async fn spikes(args: Read) -> Result<Exit> {
    let row = |csv: &mut Csv, spike: Spike| csv.row([spike.step, spike.neuron], &[]);
    let (store, log) = open(&args).await?;
    let query = Query { follow: args.follow, ..args.selection.query(log.genesis(), true)? };
    print(&args, store.read(log, &query), "step,neuron", row).await
}

pub async fn voltages(args: Read) -> Result<Exit> {
    print_samples(args, "V_m", "v_m").await
}

pub async fn samples(args: Samples) -> Result<Exit> {
    print_samples(args.read, &args.variable, &args.variable).await
}

async fn print_samples(args: Read, variable: &str, column: &str) -> Result<Exit> {
    let row = |csv: &mut Csv, sample: Sample| csv.row([sample.step, sample.neuron], &[sample.value]);
    let (store, log) = open(&args).await?;
    let query = Query { follow: args.follow, ..args.selection.query(log.genesis(), false)? };
    let number = args.selection.recorded_variable(log.genesis(), variable)?;
    print(&args, store.read(log, &query).of_variable(number), &format!("step,neuron,{column}"), row).await
}

async fn open(args: &Read) -> Result<(Store, LogSummary)> {
    let store = Store::open(&args.selection.store)?;
    let log = match patiently(args.follow, async || store.existing_summary().await).await {
        Err(StoreError::NoRun(location)) if args.follow => {
            note(format_args!("waiting for a run in {location}"));
            patiently(true, async || store.await_summary().await).await?
        }
        log => log?,
    };
    Ok((store, log))
}

async fn print<E: Event>(
    args: &Read,
    mut reader: Reader<E>,
    header: &str,
    row: impl Fn(&mut Csv, E) -> io::Result<()>,
) -> Result<Exit> {
    let mut csv = Csv::new(header)?;
    csv.flush()?;
    while let Some(batch) = patiently(args.follow, async || reader.next_batch().await).await? {
        batch.events.into_iter().try_for_each(|event| row(&mut csv, event))?;
        csv.flush()?;
    }
    Ok(Exit::Done)
}

/// A follower sits out the store's bad spells, as the run does.
async fn patiently<T>(
    follow: bool,
    mut call: impl AsyncFnMut() -> Result<T, StoreError>,
) -> Result<T, StoreError> {
    let mut warned = false;
    loop {
        match call().await {
            Err(error) if follow && error.is_transient() => {
                if !std::mem::replace(&mut warned, true) {
                    note(format_args!("waiting for the store: {error}"));
                }
                tokio::time::sleep(RETRY_AFTER).await;
            }
            outcome => return outcome,
        }
    }
}
