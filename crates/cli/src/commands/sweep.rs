//! `ranvier sweep`

use std::ffi::OsString;
use std::path::Path;
use std::pin::pin;

use anyhow::{Result, anyhow, ensure};
use futures::{Stream, StreamExt};
use ranvier_epoch::Interrupt;
use ranvier_request::RunRequest;
use ranvier_sweep::{Design, PointParameters, ResultTable, SlurmOptions, Sweep, SweepPoint, SweepRequest};

use super::interrupts::{exit_after, interrupts, last_words};
use crate::args::{DesignArgs, SweepPlacementArgs};
use crate::exit::Exit;
use crate::output::{note, print_columns, print_json};
use crate::progress::SweepProgress;

pub async fn sweep(request: RunRequest, args: DesignArgs, command: Vec<OsString>) -> Result<Exit> {
    let mut interrupts = pin!(interrupts()?);
    let design = design(&args)?;
    let has_time =
        args.statistics_from.is_none_or(|from_ms| request.duration_ms.is_some_and(|end_ms| from_ms < end_ms));
    ensure!(has_time, "the statistics would begin after the end; give an earlier --statistics-from");
    let SweepPlacementArgs { threads, cores, memory, slurm, sbatch, detach } = args.placement;
    let is_table_named = args.table.is_some();
    let csv = args
        .table
        .or_else(|| (!request.out.contains("://")).then(|| Path::new(&request.out).join("results.csv")));
    let request = SweepRequest {
        runs: RunRequest { caller: ranvier_run::resolve_caller(request.caller), ..request },
        design,
        threads: threads.or(slurm.then_some(SlurmOptions::DEFAULT_THREADS)),
        cores: cores.unwrap_or_else(ranvier_run::cores),
        memory_bytes: memory.unwrap_or_else(ranvier_run::memory_bytes),
        command,
    };

    let mut progress = SweepProgress::new(args.progress);
    let prepared = tokio::select! {
        sweep = Sweep::prepare(request, |event| progress.show(event)) => Ok(sweep?),
        Some(interrupt) = interrupts.next() => Err(interrupt),
    };
    let mut sweep = match prepared {
        Ok(sweep) => sweep,
        Err(interrupt) => return Ok(stop(progress, None, interrupt, interrupts).await),
    };
    progress.sum_up_warnings();
    let interrupt = match slurm {
        true => {
            sweep
                .run_by_slurm(&SlurmOptions { sbatch, detach }, &mut interrupts, |it| progress.show(it))
                .await?
        }
        false => sweep.run_here(&mut interrupts, |event| progress.show(event)).await?,
    };
    progress.sum_up_warnings();
    if let Some(interrupt) = interrupt {
        let what = if slurm {
            "Slurm goes on; the same command watches it again"
        } else {
            "the same command resumes"
        };
        let words = format!(
            "stopped with {} of {} runs finished; {what}",
            sweep.tally().finished,
            sweep.tally().runs
        );
        return Ok(stop(progress, Some(words), interrupt, interrupts).await);
    }

    let table = tokio::select! {
        table = sweep.table(args.statistics_from) => {
            if args.run_ids { table } else { ResultTable { run_ids: Vec::new(), ..table } }
        }
        Some(interrupt) = interrupts.next() => return Ok(stop(progress, None, interrupt, interrupts).await),
    };
    let saved = match &csv {
        Some(csv) if is_table_named => table.save(csv).await.map(|()| None),
        Some(csv) => table.save_sparing_others(csv).await,
        None => Ok(None),
    };
    let mut notes = Vec::new();
    if let Some((csv, kept)) = csv.zip(saved.as_ref().ok()) {
        notes.extend(
            kept.iter().map(|it| format!("the older table has other results, and is now {}", it.display())),
        );
        notes.push(format!("the whole table is in {}", csv.display()));
    }
    let print = move || {
        drop(progress);
        let printed = if args.json { print_json(&table) } else { print_briefly(&table) };
        notes.into_iter().for_each(note);
        printed
    };
    let Some(printed) = last_words(print, Vec::new(), interrupts).await else { return Ok(Exit::Failed) };
    saved?;
    let tally = sweep.tally();
    ensure!(tally.failed == 0, "{} of {} runs failed; the table says why", tally.failed, tally.runs);
    // Only now, since a closed pipe counts as success.
    printed?;
    Ok(Exit::Done)
}

/// Ends after an `interrupt`, even if nobody reads what is left to say.
async fn stop(
    progress: SweepProgress,
    words: Option<String>,
    interrupt: Interrupt,
    interrupts: impl Stream<Item = Interrupt>,
) -> Exit {
    let print = move || {
        drop(progress);
        words.into_iter().for_each(note);
    };
    last_words(print, vec![(interrupt, tokio::time::Instant::now())], interrupts).await;
    exit_after(interrupt)
}

fn design(args: &DesignArgs) -> Result<Design> {
    let mut design = Design {
        points: args.points.as_deref().map(read_points).transpose()?.unwrap_or_default(),
        seeds: args.seeds.clone().unwrap_or_default(),
        trials: args.trials.clone().unwrap_or_default(),
    };
    for (path, values) in &args.vary {
        let is_new = design.points.iter().all(|point| !point.parameters.contains_key(path));
        ensure!(is_new, "{path} is varied twice; give all its values at once");
        design.vary(path, values);
    }
    for name in design.points.iter().flat_map(|point| point.parameters.keys()) {
        ensure!(
            name != "seed" && name != "trial",
            "the {name} is no part of the model; vary it with --{name}s"
        );
        ensure!(
            !ResultTable::OWN_COLUMNS.contains(&name.as_str()),
            "the table has a column {name:?}; rename that parameter"
        );
    }
    Ok(design)
}

fn read_points(file: &Path) -> Result<Vec<SweepPoint>> {
    let read = || Ok::<Vec<PointParameters>, anyhow::Error>(serde_json::from_slice(&std::fs::read(file)?)?);
    let points = read()
        .map_err(|error| anyhow!("cannot read {} as a JSON list of objects: {error}", file.display()))?;
    ensure!(!points.is_empty(), "{} has no points; give at least one", file.display());
    Ok(points.into_iter().map(SweepPoint::new).collect())
}

/// The columns that fit on a terminal.
fn print_briefly(table: &ResultTable) -> std::io::Result<()> {
    let columns =
        table.parameters.iter().map(String::as_str).chain(["seed", "trial", "state", "mean_rate_hz"]);
    let columns: Vec<_> = columns.collect();
    let cell = |row: &PointParameters, column: &str| match row.get(column).and_then(|value| value.as_f64()) {
        Some(hz) if column == "mean_rate_hz" => format!("{hz:.3}"),
        _ => shortened(ResultTable::cell(row, column)),
    };
    print_columns(
        &columns,
        table.runs.iter().map(|row| columns.iter().map(|column| cell(row, column)).collect()),
    )
}

/// A value for each neuron would fill the screen. The table's file has it whole.
fn shortened(cell: String) -> String {
    const MOST_LETTERS: usize = 60;
    match cell.char_indices().nth(MOST_LETTERS) {
        Some((end, _)) => format!("{}...", &cell[..end]),
        None => cell,
    }
}
