//! `ranvier restore`

use std::io::{self, IsTerminal, Write};

use anyhow::Result;
use indicatif::{ProgressBar, ProgressStyle};
use ranvier_run::{run_to_restore, tidy, whose_stored_state};
use ranvier_store::{Kept, Store};

use crate::args::RestoreArgs;
use crate::exit::Exit;
use crate::output::note;

pub async fn restore(RestoreArgs { store, run }: RestoreArgs) -> Result<Exit> {
    let store = Store::open(&store)?;
    let run = run_to_restore(&store, run.as_deref()).await?;
    if store.runs().await?.kept_of(run).is_some_and(|kept| kept != Kept::Whole) && !io::stderr().is_terminal()
    {
        note(format_args!("the store may lack results of the run {run}, which are then simulated again"));
    }
    let style = ProgressStyle::with_template("simulating again {wide_bar} {percent}%, {eta} left")?;
    let bar = ProgressBar::no_length().with_style(style);
    let show = |step: u32, last: u32| {
        bar.set_length(last.into());
        bar.set_position(step.into());
    };
    let patient = store.with_patience(|why| note(format_args!("waiting for the store: {why}")));
    let outcome = ranvier_run::restore(&patient, run, show).await;
    bar.finish_and_clear();
    match outcome? {
        Some(replaced) => note(format_args!("restored the run in {store}, and retired {replaced}")),
        None => note(format_args!("that run is now the current one in {store}")),
    }
    let log = patient.of_run(run).summary().await.ok().flatten();
    if let Some(warning) = log.and_then(|log| whose_stored_state(&log, log.committed())) {
        note(format_args!("warning: {warning}"));
    }
    match tidy(&store).await {
        Ok(remark) => remark.iter().for_each(|remark| note(format_args!("{remark}"))),
        Err(error) => note(format_args!("warning: garbage was left in the store: {error}")),
    }
    writeln!(io::stdout(), "{run}")?;
    Ok(Exit::Done)
}
