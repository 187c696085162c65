//! `ranvier replay`

use anyhow::{Result, ensure};
use ranvier_run::{PartialReplay, ReplayRequest, ReplaySubject, whose_states};
use ranvier_store::Store;

use super::query::neurons;
use super::verify::simulating_again;
use crate::args::ReplayArgs;
use crate::exit::Exit;
use crate::output::{Csv, note};

pub async fn replay(args: ReplayArgs) -> Result<Exit> {
    let store = Store::open(&args.selection.store)?.expecting(args.selection.run_id);
    let history = store.model_history(&store.existing_summary().await?).await?;
    let query = args.selection.query(history.header(), false)?;
    args.selection.tell_shortfall(&history);
    let variable = args.variable.strip_prefix("weights.").map(str::to_owned);
    let (subject, neuron_columns, column) = if args.variable == "weights" || variable.is_some() {
        let column = super::weights::column_of(variable.as_deref());
        let sources = args.source.iter().map(|name| neurons(name, history.header(), false));
        let sources = Some(sources.collect::<Result<Vec<_>>>()?.concat()).filter(|all| !all.is_empty());
        (
            ReplaySubject::Weights { sources, projection: args.projection, variable },
            &["source", "target"][..],
            column,
        )
    } else {
        ensure!(
            args.source.is_empty() && args.projection.is_none(),
            "--source and --projection choose synapses; leave them out, or replay `weights`"
        );
        (ReplaySubject::Variable(args.variable.clone()), &["neuron"][..], args.variable.clone())
    };
    let steps = query.steps.start() - 1..history.committed().min(*query.steps.end());
    // Rows that are printed show the progress by themselves.
    let bar = simulating_again(steps.start)?;
    let request = ReplayRequest {
        neurons: query.neurons.unwrap_or_default(),
        subject,
        steps,
        interval_ms: args.interval,
    };
    let mut replay = PartialReplay::open(&store.of_run(history.run()), &history, request).await?;
    if let Some(warning) = whose_states(history.header()) {
        note(format_args!("warning: {warning}"));
    }
    let mut csv = Csv::new(&[&["step"], neuron_columns, &[&column]].concat())?;
    while let Some(replayed) = replay.next().await? {
        if bar.length() > Some(replayed.step.into()) {
            bar.set_position(replayed.step.into());
        } else if !bar.is_finished() {
            bar.finish_and_clear();
        }
        replayed.samples.iter().try_for_each(|it| csv.row([it.step, it.neuron], &[it.value]))?;
        let mut synapses = replayed.weights.iter().flatten();
        synapses.try_for_each(|it| csv.row([replayed.step, it.source, it.target], &[it.weight]))?;
    }
    csv.flush()?;
    Ok(Exit::Done)
}
