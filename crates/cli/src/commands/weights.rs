//! `ranvier weights`

use std::io::{self, Write};
use std::path::Path;

use anyhow::{Result, ensure};
use ranvier_export::{AtomicFile, FileFormat, SynapseWriter};
use ranvier_model::{RunInputs, Step, Synapse, SynapseVariable, TimeGrid};
use ranvier_run::{ModelSource, is_finished, whose_stored_state};
use ranvier_store::LogSummary;
use ranvier_store::Store;
use ranvier_weights::{Histograms, SynapseFilter, WeightReader};

use super::files::unless_interrupted;
use super::query::{neurons, tell_shortfall};
use crate::output::{Csv, count, note};
use crate::{Exit, args};

pub async fn weights(args: args::WeightsArgs) -> Result<Exit> {
    let store = Store::open(&args.store)?.expecting(args.run_id);
    let (log, is_at_start) = (store.existing_summary().await?, args.no_later_than == Some(0.0));
    let log = if is_at_start { LogSummary::new(log.header().clone()) } else { log };
    let (header, grid) = (log.header(), log.header().time_grid());
    let inputs = match (&args.inputs, args.no_later_than) {
        (Some(file), _) => serde_json::from_slice(&std::fs::read(file)?)?,
        (None, Some(_)) => RunInputs::default(),
        (None, None) => store.last_inputs(&log, log.committed()).await?,
    };
    let (network, _downloads) = ModelSource::of_run(&store, header, log.change())?
        .with_weights(&inputs)
        .network_for_reading()
        .await?;
    let chosen = |names: &[String]| {
        let ranges = names.iter().map(|name| neurons(name, header, false)).collect::<Result<Vec<_>>>();
        ranges.map(|ranges| (!names.is_empty()).then(|| ranges.concat()))
    };
    let filter = SynapseFilter {
        projection: args.projection,
        sources: chosen(&args.source)?,
        targets: chosen(&args.target)?,
        variable: args.variable.clone(),
    };
    let column = &column_of(args.variable.as_deref());
    let weights = WeightReader::new(&store, &log, &network, filter)?.after(&inputs);
    let steps =
        grid.last_step_by(args.from.unwrap_or(0.0))..args.to.map_or(Step::MAX, |ms| grid.last_step_by(ms));

    tell_shortfall(&log, args.no_later_than.or(args.to));
    let is_finished = !args.traces && !args.histogram && is_finished(&store, &log).await?;
    let tell_commit = |step| {
        if let Some(warning) = whose_stored_state(&log, step) {
            note(format_args!("warning: {warning}"));
        }
        if !is_at_start && (!is_finished || step != log.committed()) {
            note(format_args!("the run is not finished; these are its weights at {} ms", grid.ms(step)));
        }
    };

    if let Some(file) = &args.out {
        let latest = args.no_later_than.map_or(Step::MAX, |ms| grid.last_step_by(ms));
        return unless_interrupted(async {
            export(&weights, is_finished, grid, latest, file, column).await.map(tell_commit)
        })
        .await;
    } else if args.traces {
        let (synapses, traces) = weights.traces(steps).await?;
        let mut csv = Csv::new(&["step", "source", "target", column])?;
        for (step, weights) in traces {
            synapses
                .iter()
                .zip(weights)
                .try_for_each(|(it, weight)| csv.row([step, it.source, it.target], &[weight]))?;
        }
        csv.flush()?;
    } else if args.histogram {
        let Histograms { bins, counts } = weights.histograms(steps).await?;
        let mut out = io::BufWriter::new(io::stdout().lock());
        writeln!(out, "step,min,max,count")?;
        for (step, counts) in counts {
            for (edges, count) in bins.edges().windows(2).zip(counts) {
                writeln!(out, "{step},{},{},{count}", edges[0], edges[1])?;
            }
        }
        out.flush()?;
    } else if args.digest {
        let (digest, step) = weights.digest(is_finished).await?;
        tell_commit(step);
        writeln!(io::stdout(), "{digest}")?;
    } else {
        let mut csv = Csv::new(&["source", "target", column, "delay"])?;
        let mut row = |it: Synapse| csv.row([it.source, it.target], &[it.weight, grid.ms(it.delay_steps)]);
        let step = weights
            .for_each(is_finished, |_, synapses| anyhow::Ok(synapses.into_iter().try_for_each(&mut row)?))
            .await?;
        csv.flush()?;
        tell_commit(step);
    }
    Ok(Exit::Done)
}

/// The name of the column for a `variable` of synapses. It differs from those of the other columns.
pub fn column_of(variable: Option<&str>) -> String {
    match variable {
        None | Some(SynapseVariable::WEIGHT) => "weight".to_owned(),
        Some(name @ ("step" | "source" | "target" | "delay" | "projection")) => format!("variable_{name}"),
        Some(name) => name.to_owned(),
    }
}

/// Gives the step whose weights it wrote.
async fn export(
    weights: &WeightReader<'_>,
    is_finished: bool,
    grid: TimeGrid,
    latest: Step,
    file: &Path,
    column: &str,
) -> Result<Step> {
    ensure!(
        matches!(FileFormat::of(file), Ok(FileFormat::Parquet)),
        "weights are written as Parquet; end the name in .parquet"
    );
    let output = AtomicFile::of(file)?;
    let mut writer = SynapseWriter::new(&output, grid, column)?;
    let step = weights
        .for_each(is_finished, |projection, synapses| anyhow::Ok(writer.write(projection, &synapses)?))
        .await?;
    ensure!(step <= latest, "the run has gone on to {} ms, and no longer has those weights", grid.ms(step));
    let rows = writer.finish()?;
    output.publish().await?;
    note(format_args!("wrote {} synapses to {}", count(rows), file.display()));
    Ok(step)
}
