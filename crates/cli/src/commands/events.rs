//! `ranvier spikes` and `ranvier voltages`

use std::io;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use ranvier_model::{Sample, Spike, Step, nearest_name};
use ranvier_store::{Event, Genesis, Query, Store, StoreError};

use crate::Exit;
use crate::args::Read;
use crate::output::{Csv, note};

const RETRY_AFTER: Duration = Duration::from_secs(1);

pub async fn spikes(args: Read) -> Result<Exit> {
    print(args, "step,neuron", true, |csv, spike: Spike| csv.row([spike.step, spike.neuron], &[])).await
}

pub async fn voltages(args: Read) -> Result<Exit> {
    let row = |csv: &mut Csv, sample: Sample| csv.row([sample.step, sample.neuron], &[sample.v_m_mv]);
    print(args, "step,neuron,v_m", false, row).await
}

async fn print<E: Event>(
    args: Read,
    header: &str,
    needs_recording: bool,
    row: impl Fn(&mut Csv, E) -> io::Result<()>,
) -> Result<Exit> {
    let store = Store::open(&args.store)?;
    let history = match patiently(args.follow, async || store.existing_history().await).await {
        Err(StoreError::NoRun(location)) if args.follow => {
            note(format_args!("waiting for a run in {location}"));
            patiently(true, async || store.await_history().await).await?
        }
        history => history?,
    };
    let query = query(&args, history.genesis(), needs_recording)?;
    let mut reader = store.read(history, &query);
    let mut csv = Csv::new(header)?;
    csv.flush()?;
    while let Some(batch) = patiently(args.follow, async || reader.next_batch().await).await? {
        batch.events.into_iter().try_for_each(|event| row(&mut csv, event))?;
        csv.flush()?;
    }
    Ok(Exit::Done)
}

fn query(args: &Read, genesis: &Genesis, needs_recording: bool) -> Result<Query> {
    let (from_ms, to_ms) = (args.from.unwrap_or(0.0), args.to.unwrap_or(f64::INFINITY));
    ensure!(from_ms <= to_ms, "--from {from_ms} is later than --to {to_ms}; swap them");
    let last_step_by = |ms: f64| (ms / genesis.dt_ms + 1e-6).floor() as Step;
    let neurons = args.population.iter().map(|name| {
        let names = genesis.populations.iter().map(|population| population.name.as_str());
        let Some(population) = genesis.populations.iter().find(|population| population.name == *name) else {
            bail!(
                "the run has no population {name:?}; did you mean {:?}?",
                nearest_name(name, names).unwrap_or("")
            );
        };
        ensure!(population.recorded || !needs_recording, "the model did not record the spikes of {name:?}");
        Ok(population.neurons.clone())
    });
    Ok(Query {
        steps: last_step_by(from_ms).saturating_add(1)..=last_step_by(to_ms),
        neurons: Some(neurons.collect::<Result<Vec<_>>>()?).filter(|ranges| !ranges.is_empty()),
        follow: args.follow,
    })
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
