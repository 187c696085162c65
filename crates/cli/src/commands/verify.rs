//! `ranvier verify`

use std::io::{self, IsTerminal};

use anyhow::{Result, bail, ensure};
use indicatif::{ProgressBar, ProgressStyle};
use ranvier_model::Step;
use ranvier_run::{PartialReplay, ReplayRequest, ReplaySubject, Results, repair};
use ranvier_store::{Damage, History, Store, Verification};
use serde::Serialize;

use crate::args::VerifyArgs;
use crate::exit::Exit;
use crate::output::{note, print_json, print_table, results_table};

#[derive(Serialize)]
struct Findings<'a> {
    #[serde(flatten)]
    results: Results,
    windows: usize,
    window_ends_ms: Vec<f64>,
    damaged: &'a [Damage],
    repaired: &'a [Damage],
    windows_with_repeats_ms: &'a [[f64; 2]],
    replayed: Option<ReplayedSample>,
}

/// How many neurons were computed again, and how many committed spikes they fired again.
#[derive(Serialize)]
struct ReplayedSample {
    neurons: usize,
    spikes: usize,
}

pub async fn verify(args: VerifyArgs) -> Result<Exit> {
    let store = Store::open(&args.store)?.expecting(args.run_id).past_bad_sectors();
    let patient = store.with_patience(|why| note(format_args!("waiting for the store: {why}")));
    let mut repaired = Vec::new();
    if args.repair {
        repaired = match store.mend_records().await {
            Err(error) if error.is_full() => patient.mend_records().await?,
            outcome => outcome?,
        };
        if let Some(lost) = store.accept_lost_commit().await? {
            note(format_args!("warning: {lost}; a launch computes the rest again"));
        }
    }
    let mut verification = store.verify().await?;
    if args.repair {
        // A repair may simulate for hours, and cannot go on from where another has ended.
        let store = patient.of_run(verification.history.run()).tied_to(&verification.history).await?;
        recompute(&store, &verification).await?;
        verification.unusable_checkpoints.clear();
        if !verification.damage.is_empty() {
            repaired.extend(std::mem::replace(&mut verification, store.verify().await?).damage);
        }
        store.collect(&verification.history).await?;
    }
    if args.repair {
        patient.of_run(verification.history.run()).renew_copies().await?;
    }
    for remark in &verification.unusable_checkpoints {
        note(format_args!("note: {remark}; that only costs time, and `--repair` replaces it"));
    }

    if args.run_id.is_none() && !store.runs().await?.retired.is_empty() {
        note(format_args!(
            "note: this checks only the current run; `rv.open(STORE, run=NAME).verify()` checks a retired one"
        ));
    }

    let Verification { history, damage, .. } = &verification;
    let (results, windows) = (Results::of(history), history.commits().len());
    let grid = history.header().time_grid();
    let repeats =
        Vec::from_iter(history.windows_with_repeats().map(|it| [grid.ms(it.start), grid.ms(it.end())]));
    let is_sound = damage.is_empty() && repeats.is_empty();
    let replayed = match args.sample.filter(|_| is_sound) {
        Some(count) => Some(replay_sample(&store.of_run(history.run()), history, count).await?),
        None => None,
    };
    let printed = if args.json {
        let window_ends_ms = history.commits().iter().map(|commit| grid.ms(commit.end())).collect();
        print_json(&Findings {
            results,
            windows,
            window_ends_ms,
            damaged: damage,
            repaired: &repaired,
            windows_with_repeats_ms: &repeats,
            replayed,
        })
    } else {
        let mut rows = results_table(&results);
        rows.extend(repaired.iter().map(|part| ("repaired", part.key.clone())));
        rows.extend(damage.iter().map(|part| ("damaged", part.to_string())));
        rows.extend(
            repeats.iter().map(|[start, end]| ("repeats", format!("in the window from {start} to {end} ms"))),
        );
        rows.extend(is_sound.then(|| ("verified", format!("all {windows} windows are sound"))));
        rows.extend(replayed.map(|ReplayedSample { neurons, spikes }| {
            ("replayed", format!("{neurons} neurons fired their {spikes} spikes again"))
        }));
        print_table(rows)
    };
    if let Some([start, end]) = repeats.first() {
        bail!(
            "an earlier release has committed some spikes or samples twice in the window from {start} to {end} ms, so its \
             counts, signals and digest are wrong too. The weights and the state are right. No repair can mend that: run the \
             model again with the same seed, into a new store"
        );
    }
    let keys: Vec<_> = damage.iter().map(|part| part.key.as_str()).collect();
    ensure!(
        keys.is_empty(),
        "damaged: {}; `ranvier verify --repair {}` recomputes them",
        keys.join(", "),
        args.store
    );
    // Only now, since a closed pipe counts as success.
    printed?;
    Ok(Exit::Done)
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

async fn replay_sample(store: &Store, history: &History, count: u32) -> Result<ReplayedSample> {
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
