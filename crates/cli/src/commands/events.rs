//! `ranvier spikes` and `ranvier voltages`

use std::io;
use std::time::Duration;

use anyhow::Result;
use ranvier_model::{Sample, Spike};
use ranvier_store::{Event, Genesis, Query, Store, StoreError};

use crate::Exit;
use crate::args::{Read, Selection};
use crate::output::{Csv, note};

const RETRY_AFTER: Duration = Duration::from_secs(1);

pub async fn spikes(args: Read) -> Result<Exit> {
    let row = |csv: &mut Csv, spike: Spike| csv.row([spike.step, spike.neuron], &[]);
    print(args, "step,neuron", |selection, genesis| selection.query(genesis, true), row).await
}

pub async fn voltages(args: Read) -> Result<Exit> {
    let row = |csv: &mut Csv, sample: Sample| csv.row([sample.step, sample.neuron], &[sample.v_m_mv]);
    print(args, "step,neuron,v_m", Selection::voltage_query, row).await
}

async fn print<E: Event>(
    args: Read,
    header: &str,
    query: impl FnOnce(&Selection, &Genesis) -> Result<Query>,
    row: impl Fn(&mut Csv, E) -> io::Result<()>,
) -> Result<Exit> {
    let store = Store::open(&args.selection.store)?;
    let log = match patiently(args.follow, async || store.existing_summary().await).await {
        Err(StoreError::NoRun(location)) if args.follow => {
            note(format_args!("waiting for a run in {location}"));
            patiently(true, async || store.await_summary().await).await?
        }
        log => log?,
    };
    let query = Query { follow: args.follow, ..query(&args.selection, log.genesis())? };
    let mut reader = store.read(log, &query);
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
