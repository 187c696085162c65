//! `ranvier signal`

use anyhow::{Result, bail};
use ranvier_statistics::{SignalQuery, SignalSeries};
use ranvier_store::{LogSummary, Store, StoreError};

use crate::output::Csv;
use crate::{Exit, args};

/// The signal with this `name`, as far as it is in the `selection`.
pub(super) async fn read(
    store: &Store,
    log: &LogSummary,
    selection: &args::SelectionArgs,
    name: &str,
) -> Result<Vec<SignalSeries>> {
    let (header, steps) = (log.header(), selection.whole_query(log.header(), false)?.steps);
    let index_of = |name: &String| header.populations.iter().position(|it| it.name == *name);
    let chosen = Vec::from_iter(selection.population.iter().filter_map(index_of).map(|index| vec![index]));
    let span = steps.start() - 1..*steps.end();
    match (SignalQuery { store, log, span, last_step: selection.last_step, chosen: &chosen })
        .table(name)
        .await
    {
        Err(StoreError::RecordingChanges(ms)) => {
            bail!("the signal {name:?} changes at {ms} ms; give --from {ms} or --to {ms}")
        }
        all => all?.map_err(anyhow::Error::msg),
    }
}

pub async fn signal(args::SignalArgs { selection, name }: args::SignalArgs) -> Result<Exit> {
    let store = Store::open(&selection.store)?.expecting(selection.run_id);
    let log = store.existing_summary().await?;
    let (header, all) = (log.header(), read(&store, &log, &selection, &name).await?);
    selection.tell_shortfall(&log);
    let names = all.iter().map(|series| header.populations[series.population].name.as_str());
    let mut csv = Csv::new(&Vec::from_iter(["step", "time_ms"].into_iter().chain(names)))?;
    for (bin, end) in all[0].edges().skip(1).enumerate() {
        let values = all.iter().map(|series| series.values[bin]);
        csv.row([end], &Vec::from_iter([header.time_grid().ms(end)].into_iter().chain(values)))?;
    }
    csv.flush()?;
    Ok(Exit::Done)
}
