//! `ranvier verify`, which checks the current run of a store and then each retired one.

use std::io::{self, IsTerminal};

use anyhow::{Result, ensure};
use indicatif::{ProgressBar, ProgressStyle};
use ranvier_model::Step;
use ranvier_run::{PartialReplay, ReplayRequest, ReplaySubject, Results, repair};
use ranvier_store::{Damage, Kept, LogSummary, PartContent, RetiredRun, Store, StoreError, Verification};
use serde::Serialize;

use super::query::tell_shortfall;
use crate::args::VerifyArgs;
use crate::exit::Exit;
use crate::output::{note, print_json, print_table, results_table};

/// What `--json` prints.
#[derive(Serialize)]
struct Report<'a> {
    /// Of the current run, unless there is none or it cannot be read.
    #[serde(flatten)]
    findings: Option<&'a Findings>,
    damaged_retired_runs: Vec<DamagedRun>,
}

#[derive(Serialize)]
struct DamagedRun {
    run: String,
    why: String,
}

/// What the check of one run has found.
#[derive(Serialize)]
struct Findings {
    #[serde(flatten)]
    results: Results,
    windows: usize,
    window_ends_ms: Vec<f64>,
    damaged: Vec<Damage>,
    repaired: Vec<Damage>,
    windows_with_repeats_ms: Vec<[f64; 2]>,
    unchecked_changes_ms: Vec<f64>,
    replayed: Option<ReplayedSample>,
    /// Whether the damage is what a repair has left.
    #[serde(skip)]
    is_repaired: bool,
}

/// How many neurons were computed again, and how many committed spikes they fired again.
#[derive(Serialize)]
struct ReplayedSample {
    neurons: usize,
    spikes: usize,
}

pub async fn verify(args: VerifyArgs) -> Result<Exit> {
    let store = Store::open(&args.store)?.expecting(args.run_id).past_bad_sectors();
    let retired_runs = async || -> Result<_> {
        Ok(if args.run_id.is_some() { Vec::new() } else { store.runs().await?.retired })
    };
    let mut faults = Vec::new();
    // The current run comes first, since its repair also mends the run log.
    let current = match check_run(&store, args.repair, Kept::Whole).await {
        Err(error) if matches!(error.downcast_ref(), Some(StoreError::OnlyRetiredRuns(_))) => None,
        Err(error) if !is_transient(&error) && retired_runs().await.is_ok_and(|it| !it.is_empty()) => {
            faults.push(error.to_string());
            None
        }
        outcome => {
            let (mut findings, log) = outcome?;
            tell_shortfall(&log, None);
            findings.warn_of_unchecked_changes("the model");
            if let Some(count) = args.sample.filter(|_| findings.fault(&args.store).is_none()) {
                findings.replayed = Some(replay_sample(&store.of_run(log.run()), &log, count).await?);
            }
            Some(findings)
        }
    };

    let mut rows = current.as_ref().map(Findings::table).unwrap_or_default();
    faults.extend(current.as_ref().and_then(|it| it.fault(&args.store)));
    let mut damaged_retired_runs = Vec::new();
    for RetiredRun { id, kept, .. } in retired_runs().await? {
        // A run that was put back from a backup is unchecked too, but it has to be whole.
        let kept = if kept == Kept::Unchecked && !store.was_trimmed(id).await? { Kept::Whole } else { kept };
        let fault = match check_run(&store.of_run(id), args.repair, kept).await {
            Ok((findings, log)) => {
                if let Some(shortfall) = ranvier_epoch::shortfall(&log) {
                    note(format_args!("warning: the retired run {id}: {shortfall}"));
                }
                findings.warn_of_unchecked_changes(&format!("the model of the retired run {id}"));
                rows.extend(findings.repaired.iter().map(|part| ("repaired", part.key.clone())));
                findings.fault(&args.store)
            }
            Err(error) if is_transient(&error) => return Err(error),
            // Somebody has deleted it meanwhile.
            Err(error) if error.downcast_ref().is_some_and(StoreError::has_lost_its_run) => continue,
            Err(error) => Some(format!("{error:#}")),
        };
        let sound = if kept == Kept::Whole { "is sound" } else { "is sound, as far as it is there" };
        rows.push(("retired", format!("{id} {}", if fault.is_some() { "is damaged" } else { sound })));
        if let Some(why) = fault {
            faults.push(format!("in the retired run {id}: {why}"));
            damaged_retired_runs.push(DamagedRun { run: id.to_string(), why });
        }
    }

    let printed = match args.json {
        true => print_json(&Report { findings: current.as_ref(), damaged_retired_runs }),
        false => print_table(rows),
    };
    ensure!(faults.is_empty(), "{}", faults.join("\n"));
    // Only now, since a closed pipe counts as success.
    printed?;
    Ok(Exit::Done)
}

fn is_transient(error: &anyhow::Error) -> bool {
    error.downcast_ref().is_some_and(StoreError::is_transient)
}

/// Checks the run that `store` means, of which so much is `kept`, and repairs it first if `repairs` is set.
async fn check_run(store: &Store, repairs: bool, kept: Kept) -> Result<(Findings, LogSummary)> {
    let patient = store.with_patience(|why| note(format_args!("waiting for the store: {why}")));
    let mut repaired = Vec::new();
    if repairs {
        repaired = match store.mend_records().await {
            Err(error) if error.is_full() => patient.mend_records().await?,
            outcome => outcome?,
        };
        // The check below says what is wrong with a log that cannot be read.
        if let Ok(log) = store.existing_summary().await {
            patient.tied_to(&log).await?.give_up_later_epochs(&log).await?;
        }
    }
    let mut verification = store.verify().await?;
    let is_old = verification.log.header().numerics != ranvier_run::NUMERICS_VERSION;
    // A trimmed run whose `restore` was cut short is unchecked, and lacks some parts.
    let is_lacking = |it: &mut Damage| {
        kept == Kept::Unchecked
            && it.content.is_computed()
            && it.content != PartContent::FirstState
            && it.is_missing()
    };
    if kept == Kept::Trimmed {
        // Such a run lacks all that can be computed, and only `restore` computes it.
        verification.damage.retain(|it| !it.content.is_computed() || it.content == PartContent::FirstState);
    } else if repairs {
        // Only `restore` computes the states of an earlier release's run.
        let lacking = Vec::from_iter(verification.damage.extract_if(.., |it| is_old && is_lacking(it)));
        // A repair may simulate for hours, and cannot go on from where another has ended.
        let tied = patient.of_run(verification.log.run()).tied_to(&verification.log).await?;
        recompute(&tied, &verification).await?;
        verification.unusable_checkpoints.clear();
        if verification.damage.is_empty() {
            verification.damage = lacking;
        } else {
            repaired.extend(std::mem::replace(&mut verification, tied.verify().await?).damage);
        }
        tied.collect(&verification.log).await?;
        match store.of_run(verification.log.run()).renew_copies().await {
            Err(error) if error.is_full() => {
                note(format_args!("warning: some records still have no copy: {error}"))
            }
            Err(_) => patient.of_run(verification.log.run()).renew_copies().await?,
            Ok(()) => {}
        }
    }
    let (run, lacking) = (verification.log.run(), verification.damage.extract_if(.., is_lacking).count());
    if lacking > 0 {
        note(format_args!("warning: the retired run {run} lacks {lacking} parts, which `restore` computes"));
    }
    for remark in &verification.unusable_checkpoints {
        note(format_args!("note: {remark}; that only costs time, and `--repair` replaces it"));
    }
    let Verification { log, window_ends, windows_with_repeats, unchecked_changes, damage, .. } = verification;
    let ms = |step| log.header().time_grid().ms(step);
    let findings = Findings {
        results: Results::of(&log),
        windows: window_ends.len(),
        window_ends_ms: window_ends.into_iter().map(ms).collect(),
        damaged: damage,
        repaired,
        windows_with_repeats_ms: windows_with_repeats.iter().map(|it| [ms(it.start), ms(it.end)]).collect(),
        unchecked_changes_ms: unchecked_changes.into_iter().map(ms).collect(),
        replayed: None,
        is_repaired: repairs,
    };
    Ok((findings, log))
}

impl Findings {
    /// What is wrong with the run, which lies in this `store`, and what to do about it.
    fn fault(&self, store: &str) -> Option<String> {
        if let Some([start, end]) = self.windows_with_repeats_ms.first() {
            return Some(format!(
                "an earlier release has committed some spikes or samples twice in the window from {start} to {end} ms, so its \
                 counts, signals and digest are wrong too. The weights and the state are right. No repair can mend that: run the \
                 model again with the same seed, into a new store"
            ));
        }
        let keys = Vec::from_iter(self.damaged.iter().map(|part| part.key.as_str())).join(", ");
        let advice = match self.is_repaired {
            false => format!("`ranvier verify --repair {store}` recomputes them"),
            true => "no repair mends them, so restore them from a backup. Results need no note and no record of a launch: \
                     `ranvier note` replaces the one, and the other can be deleted"
                .to_owned(),
        };
        (!keys.is_empty()).then(|| format!("damaged: {keys}; {advice}"))
    }

    fn warn_of_unchecked_changes(&self, model: &str) {
        for ms in &self.unchecked_changes_ms {
            note(format_args!(
                "warning: the change of {model} at {ms} ms cannot be checked, since its release wrote no fingerprint; in a \
                 mirror that deletes nothing, it may be one that was abandoned"
            ));
        }
    }

    fn table(&self) -> Vec<(&'static str, String)> {
        let (mut rows, repeats) = (results_table(&self.results), &self.windows_with_repeats_ms);
        rows.extend(self.repaired.iter().map(|part| ("repaired", part.key.clone())));
        rows.extend(self.damaged.iter().map(|part| ("damaged", part.to_string())));
        rows.extend(
            repeats.iter().map(|[start, end]| ("repeats", format!("in the window from {start} to {end} ms"))),
        );
        let is_sound = self.damaged.is_empty() && repeats.is_empty();
        rows.extend(is_sound.then(|| ("verified", format!("all {} windows are sound", self.windows))));
        rows.extend(self.replayed.as_ref().map(|ReplayedSample { neurons, spikes }| {
            ("replayed", format!("{neurons} neurons fired their {spikes} spikes again"))
        }));
        rows
    }
}

async fn recompute(store: &Store, verification: &Verification) -> Result<()> {
    let windows = verification.damage.iter().filter(|part| part.content.is_computed());
    let last = windows.map(|part| part.end).max().unwrap_or(0);
    if last > 0 && !io::stderr().is_terminal() {
        note(format_args!("simulating again, up to step {last}"));
    }
    let bar = simulating_again(last)?;
    let outcome = repair(store, verification, |end| bar.set_position(end.into())).await;
    bar.finish_and_clear();
    Ok(outcome?)
}

async fn replay_sample(store: &Store, log: &LogSummary, count: u32) -> Result<ReplayedSample> {
    let history = &store.model_history(log).await?;
    let all = PartialReplay::checkable_neurons(store, history).await?;
    ensure!(
        !all.is_empty(),
        "no recorded neuron has all of its input recorded, so none can be checked; leave out --sample"
    );
    let mut found = ReplayedSample { neurons: all.len().min(count as usize), spikes: 0 };
    let neurons = fastrand::choose_multiple(all, found.neurons).into_iter().map(|it| it..it + 1).collect();
    let request =
        ReplayRequest { neurons, subject: ReplaySubject::Nothing, steps: 0..Step::MAX, interval_ms: None };
    let (mut replay, bar) =
        (PartialReplay::open(store, history, request).await?, simulating_again(history.committed())?);
    while let Some(replayed) = replay.next().await? {
        found.spikes += replayed.spikes;
        bar.set_position(replayed.step.into());
    }
    Ok(found)
}

/// A bar for the steps through the `last`.
pub(super) fn simulating_again(last: Step) -> Result<ProgressBar> {
    let style = ProgressStyle::with_template("simulating again {wide_bar} {percent}%, {eta} left")?;
    Ok(ProgressBar::new(last.into()).with_style(style))
}
