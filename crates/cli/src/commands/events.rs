//! `ranvier spikes`, `ranvier voltages` and `ranvier samples`

use std::io;
use std::time::Duration;

use anyhow::{Result, bail};
use ranvier_epoch::{earlier_end, earlier_end_text};
use ranvier_model::{Sample, Spike, Trace};
use ranvier_run::{AwaitedScripts, is_over};
use ranvier_store::{Alike, LogSummary, Query, Reader, RecordedEvent, RunHeader, Store, StoreError};

use super::query::holds_any;
use crate::args::{ReadArgs, SamplesArgs};
use crate::exit::Exit;
use crate::output::{Csv, csv_row, note};

const RETRY_AFTER: Duration = Duration::from_secs(1);
/// The time between two looks at a run whose epoch has ended, while a longer launch takes over.
const AWAIT_LONGER_LAUNCH: Duration = Duration::from_millis(200);

pub async fn spikes(args: ReadArgs) -> Result<Exit> {
    let (store, log) = open(&args).await?;
    let query = Query { follow: args.follow, ..args.selection.query(log.header(), true)? };
    print(&store, &query, store.read(log, &query), &["step", "neuron"], spike_rows).await
}

/// As [`csv_row`] for each spike, but a step is put into digits only once.
fn spike_rows(text: &mut Vec<u8>, spikes: &[Spike]) -> io::Result<()> {
    let mut digits = itoa::Buffer::new();
    for of_step in spikes.chunk_by(|a, b| a.step == b.step) {
        // Copying a fixed number of bytes takes no call.
        let (mut beginning, step) = ([b','; 16], digits.format(of_step[0].step));
        beginning[..step.len()].copy_from_slice(step.as_bytes());
        let padding = beginning.len() - step.len() - 1;
        for spike in of_step {
            text.extend_from_slice(&beginning);
            text.truncate(text.len() - padding);
            text.extend_from_slice(digits.format(spike.neuron).as_bytes());
            text.push(b'\n');
        }
    }
    Ok(())
}

pub async fn voltages(args: ReadArgs) -> Result<Exit> {
    print_samples(args, None).await
}

pub async fn samples(args: SamplesArgs) -> Result<Exit> {
    print_samples(args.read, Some(&args.variable)).await
}

/// Without a `variable`, they are those of the membrane potential.
async fn print_samples(args: ReadArgs, variable: Option<&str>) -> Result<Exit> {
    let rows = |text: &mut Vec<u8>, samples: &[Sample]| {
        samples.iter().try_for_each(|sample| csv_row(text, [sample.step, sample.neuron], &[sample.value]))
    };
    let (store, log) = open(&args).await?;
    let query = Query { follow: args.follow, ..args.selection.query(log.header(), false)? };
    let (variable, column) = match variable {
        Some(name) => (name.to_owned(), name),
        None => (voltage(log.header(), &query)?, "v_m"),
    };
    let number = args.selection.recorded_variable(log.header(), &variable)?;
    let reader = store.read(log, &query).of_variable(&variable, number);
    print(&store, &query, reader, &["step", "neuron", column], rows).await
}

/// The name under which the membrane potential of the neurons of a `query` was recorded.
fn voltage(header: &RunHeader, query: &Query) -> Result<String> {
    let network = header.checked_populations()?;
    let is_chosen =
        |trace: &&Trace| query.neurons.as_ref().is_none_or(|ranges| holds_any(ranges, &trace.neurons));
    let voltages = network.populations.iter().map(|it| (it, it.voltage_trace().filter(is_chosen)));
    let Some((first, Some(trace @ Trace { variable, .. }))) =
        voltages.clone().find(|(_, trace)| trace.is_some())
    else {
        return Ok("V_m".to_owned());
    };
    // One variable is read at a time, of all the chosen neurons.
    for (population, voltage) in voltages {
        let namesake = population.trace(variable).filter(is_chosen);
        if voltage != namesake || voltage.is_some_and(|it| !it.has_unit_of(trace)) {
            bail!(
                "{:?} and {:?} do not hold their membrane potential as the same variable; choose those of one kind \
                 with --population",
                first.name,
                population.name
            );
        }
    }
    Ok(variable.clone())
}

async fn open(args: &ReadArgs) -> Result<(Store, LogSummary)> {
    let store = Store::open(&args.selection.store)?.expecting(args.selection.run_id);
    let log = match with_retries(args.follow, async || store.existing_summary().await).await {
        Err(StoreError::NoRun(location) | StoreError::OnlyRetiredRuns(location)) if args.follow => {
            note(format_args!("waiting for a run in {location}"));
            with_retries(true, async || store.await_summary().await).await?
        }
        log => log?,
    };
    let log = args.selection.as_recorded(&store, &log, Alike::Nothing).await?;
    if !args.follow {
        args.selection.tell_shortfall(&log);
    }
    Ok((store, log))
}

async fn print<E: RecordedEvent>(
    store: &Store,
    query: &Query,
    mut reader: Reader<E>,
    columns: &[&str],
    rows: impl Fn(&mut Vec<u8>, &[E]) -> io::Result<()> + Sync,
) -> Result<Exit> {
    let (run, mut scripts, mut last_reason) = (reader.log().run(), None, None);
    if query.follow {
        scripts = Some(with_retries(true, async || AwaitedScripts::new(store, run).await).await?);
    }
    let mut csv = Csv::new(columns)?;
    csv.flush()?;
    loop {
        while let Some(batch) = with_retries(query.follow, async || reader.next_pieces().await).await? {
            let texts = reader.workers().map(batch.events, |events| {
                let mut text = Vec::with_capacity(2 * size_of_val(&events[..]));
                rows(&mut text, &events).map(|()| text)
            });
            texts.into_iter().try_for_each(|text| csv.rows(&text?))?;
            csv.flush()?;
        }
        let log = reader.log();
        let wants_more = log.committed().max(query.steps.start().saturating_sub(1)) < *query.steps.end();
        let Some(scripts) = scripts.as_ref().filter(|_| wants_more) else { return Ok(Exit::Done) };
        let reason = with_retries(true, async || scripts.reason_to_wait(store, true).await).await?;
        if with_retries(true, async || is_over(store, log).await).await? {
            let Some(reason) = reason else {
                if let Some(end) = with_retries(true, async || earlier_end(store, log).await).await? {
                    note(format_args!("warning: {}", earlier_end_text(log.header().time_grid().ms(end))));
                }
                return Ok(Exit::Done);
            };
            if last_reason.as_ref() != Some(&reason) {
                note(format_args!("{}", last_reason.insert(reason)));
            }
        }
        tokio::time::sleep(AWAIT_LONGER_LAUNCH).await;
    }
}

/// With `--follow`, retries a call until the store is available again, as the run itself does.
async fn with_retries<T>(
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
