//! The model's `rate_limit`: whether a population has run away.
//!
//! The clock, stops and failures decide where commits end, and must not decide whether a run fails. So rates are taken over
//! *stretches*: the steps between two multiples of 500 ms, or of the windows' fixed length if there is one. A commit either lies
//! within one stretch, or has its [counts by stretch](StretchCounts).
//!
//! The count begins anew where the length of the stretches changes, as when a launch adds a limit, and at a change of the model that
//! follows a runaway.

use std::iter::successors;
use std::ops::Range;

use ranvier_model::{Network, Step, TimeGrid};
use ranvier_store::{Commit, LogSummary, ModelChange, Store, StoreError, StretchCounts};

use crate::windows::multiple_after;
use crate::{Error, Settings};

/// From this numerics version on, the change that follows a runaway says so itself.
const NUMERICS_WITH_CALMING_CHANGES: u32 = 9;

/// Which commits can stop a run for its rate.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdicts {
    /// Any commit, once its stretch has more spikes than the whole of it may have. The clock then decides how soon the run
    /// fails, but not whether it does.
    AtAnyCommit,
    /// Only one that ends a stretch or the launch. A script can catch the error and go on, so the step at which it fails must
    /// not depend on the clock either.
    AtStretchEnds,
}

/// Checks each commit of a launch. Every machine reads the same commits, and so they all stop.
#[derive(Clone)]
pub(crate) struct RateLimit {
    limit_hz: f64,
    verdicts: Verdicts,
    /// From where the count begins to the end of this launch.
    run: Range<Step>,
    /// The length of the stretches of the `recent` commits. `None` if they were made without a limit.
    window: Option<Step>,
    /// As far back as a check looks.
    recent: Vec<Tally>,
}

/// The spikes of one commit within one stretch.
#[derive(Clone)]
struct Tally {
    steps: Range<Step>,
    /// The run's totals by population, before those steps and after them.
    before: Vec<u64>,
    after: Vec<u64>,
}

impl Tally {
    /// In the order of time.
    fn all_of(network: &Network, commit: &Commit) -> Vec<Self> {
        let (steps, after) = (commit.start..commit.end(), commit.totals.counts.clone());
        let before = after.iter().zip(&commit.activity.counts).map(|(total, own)| total - own).collect();
        if has_all_counts(commit) {
            Self::by_stretch(network, steps, before, &commit.stretches)
        } else {
            vec![Self { steps, before, after }]
        }
    }

    /// One for each stretch of some `steps`, which begin with these `totals`.
    fn by_stretch(
        network: &Network,
        steps: Range<Step>,
        mut totals: Vec<u64>,
        counts: &StretchCounts,
    ) -> Vec<Self> {
        let stretch_end = |start: &Step| multiple_after(*start, network.rate_limit_steps());
        let starts = successors(Some(steps.start), |start| Some(stretch_end(start)));
        let tally = |start| {
            let (before, end) = (totals.clone(), stretch_end(&start));
            for (&population, &count) in counts.counts.get(&end).into_iter().flatten() {
                totals.get_mut(population).into_iter().for_each(|total| *total = total.saturating_add(count));
            }
            Self { steps: start..end.min(steps.end), before, after: totals.clone() }
        };
        starts.take_while(|&start| start < steps.end).map(tally).collect()
    }
}

/// Whether a commit has all its spikes by stretch. A machine that was launched without a limit has not counted its own.
fn has_all_counts(commit: &Commit) -> bool {
    !commit.stretches.is_uncounted() && commit.stretches.spikes() == commit.activity.spikes()
}

/// The length of the stretches by which a commit can be judged, if its epoch has windows of this fixed length.
fn stretch_steps_of(network: &Network, commit: &Commit, window: Option<Step>) -> Option<Step> {
    window.or(has_all_counts(commit).then(|| network.rate_limit_steps()))
}

/// Fails if a run that is to end at `until` ran away in its last commit and by then, unless its model has been changed since.
/// That window counts, so each new launch would otherwise take the run one window further, until it seemed to be finished.
pub async fn check_rate_limit(
    store: &Store,
    log: &LogSummary,
    network: &Network,
    until: Step,
    verdicts: Verdicts,
) -> Result<(), Error> {
    let is_judged =
        log.model_since() < log.committed() && log.last_commit().is_some_and(|it| it.start < until);
    let Some(limit_hz) = network.rate_limit_hz.filter(|_| is_judged) else { return Ok(()) };
    let run = count_start(log, log.change())..until;
    RateLimit::new(limit_hz, verdicts, run)
        .with_last_commits(store, log, network)
        .await?
        .check_again(network, log)
}

/// Where a call of a script passes the rate limit.
#[derive(Debug)]
pub struct Runaway {
    /// The end of the stretch, or of the call.
    pub step: Step,
    /// What the script is told.
    pub error: Error,
}

/// The first verdict against some committed `steps` of a `log`, by the limit of this `network`. It is the one that a script's
/// launch would give if it computed them, wherever the commits end.
///
/// With `counts_at_end`, the end of the steps is judged too, as that of a launch is. If no commit ends there and later spikes
/// could decide, it is called for the spikes by population from the start of the commit to that end.
pub async fn first_runaway<E: From<StoreError>>(
    store: &Store,
    log: &LogSummary,
    network: &Network,
    steps: Range<Step>,
    mut counts_at_end: Option<impl AsyncFnOnce() -> Result<Vec<u64>, E>>,
) -> Result<Option<Runaway>, E> {
    let Some(limit_hz) = network.rate_limit_hz.filter(|_| !steps.is_empty()) else { return Ok(None) };
    let commits = store.commits(log, steps.clone()).await?;
    let Some(first) = commits.first() else { return Ok(None) };
    let start = count_start(log, store.change_in_force(log, steps.start + 1).await?.as_ref());
    let end = if counts_at_end.is_some() { steps.end } else { Step::MAX };
    let limit = RateLimit::new(limit_hz, Verdicts::AtStretchEnds, start..end);
    let mut limit = limit.with_commits_through(store, log, network, first).await?;
    limit.recent.retain(|tally| tally.steps.start < first.start);
    let (mut epoch, mut window) = (None, None);
    for commit in &commits {
        if epoch.replace(commit.epoch) != Some(commit.epoch) {
            window = window_of(store, log, commit).await?;
        }
        limit.go_on_with(stretch_steps_of(network, commit, window), commit.start);
        for mut tally in Tally::all_of(network, commit).into_iter().filter(|it| it.steps.start < steps.end) {
            // Until the exact counts are known, those of the whole tally are a bound.
            let is_cut = tally.steps.end > end;
            tally.steps.end = tally.steps.end.min(end);
            let step = tally.steps.end;
            limit.push(network, tally);
            if limit.window.is_none() || step <= steps.start || step > steps.end {
                continue;
            }
            if let Some(counts) = counts_at_end.take_if(|_| is_cut && limit.check(network).is_err()) {
                let earlier =
                    commit.totals.counts.iter().zip(&commit.activity.counts).map(|(all, own)| all - own);
                let totals = earlier.zip(counts().await?).map(|(earlier, count)| earlier + count);
                limit.recent.last_mut().expect("it has just been pushed").after = totals.collect();
            }
            if let Err(error) = limit.check(network) {
                return Ok(Some(Runaway { step, error }));
            }
        }
    }
    Ok(None)
}

/// The fixed length of the windows in the epoch of a `commit`.
async fn window_of(store: &Store, log: &LogSummary, commit: &Commit) -> Result<Option<Step>, StoreError> {
    Ok(store.epoch(log, commit.epoch).await?.and_then(|epoch| epoch.window_steps))
}

/// The [`ModelChange::calmed_at`] of a change to this `network` at the last commit.
///
/// A script says whether one of its calls has run away, since the commit need not be one that was judged. For any other
/// launch, the run has run away if a launch that ends at this commit fails.
pub(crate) async fn calmed_at(
    store: &Store,
    log: &LogSummary,
    network: &Network,
    settings: &Settings,
) -> Result<Option<Step>, StoreError> {
    let step = log.committed();
    let earlier = store.change_in_force(log, step).await?;
    let has_run_away = match network.rate_limit_hz {
        Some(limit_hz) if settings.verdicts == Verdicts::AtAnyCommit => {
            let limit = RateLimit::new(limit_hz, settings.verdicts, count_start(log, earlier.as_ref())..step);
            limit.with_last_commits(store, log, network).await?.check_again(network, log).is_err()
        }
        _ => settings.follows_runaway,
    };
    Ok(has_run_away.then_some(step).or(earlier.and_then(|it| it.calmed_at)))
}

/// The first step whose spikes can count under the model of a `change`, or else under the first model of the run.
fn count_start(log: &LogSummary, change: Option<&ModelChange>) -> Step {
    let is_old = log.header().numerics < NUMERICS_WITH_CALMING_CHANGES;
    change.and_then(|it| if is_old { Some(it.step) } else { it.calmed_at }).unwrap_or(log.header().start())
}

impl RateLimit {
    /// `None` if there is no limit. It reads the last commits of `log`, since it will look back on them.
    pub async fn read(
        store: &Store,
        log: &LogSummary,
        network: &Network,
        settings: &Settings,
    ) -> Result<Option<Self>, StoreError> {
        let Some(limit_hz) = settings.max_rate_hz else { return Ok(None) };
        let limit = Self::new(limit_hz, settings.verdicts, count_start(log, log.change())..settings.until);
        limit.with_last_commits(store, log, network).await.map(Some)
    }

    fn new(limit_hz: f64, verdicts: Verdicts, run: Range<Step>) -> Self {
        Self { limit_hz, verdicts, run, window: None, recent: Vec::new() }
    }

    /// Takes in the commits that a check of the last one looks back on, without judging any.
    async fn with_last_commits(
        self,
        store: &Store,
        log: &LogSummary,
        network: &Network,
    ) -> Result<Self, StoreError> {
        let Some(last) = log.last_commit() else { return Ok(self) };
        self.with_commits_through(store, log, network, last).await
    }

    /// The same for any commit as the `last`.
    async fn with_commits_through(
        mut self,
        store: &Store,
        log: &LogSummary,
        network: &Network,
        last: &Commit,
    ) -> Result<Self, StoreError> {
        let (mut epoch, mut window) = (last.epoch, window_of(store, log, last).await?);
        self.window = stretch_steps_of(network, last, window);
        let needed = self.interval(network, last.start + 1).start..last.end();
        for commit in store.commits(log, needed).await?.iter().rev() {
            if commit.epoch != epoch {
                (epoch, window) = (commit.epoch, window_of(store, log, commit).await?);
            }
            if self.window.is_none() || stretch_steps_of(network, commit, window) != self.window {
                self.run.start = self.run.start.max(commit.end());
                break;
            }
            self.recent.extend(Tally::all_of(network, commit).into_iter().rev());
        }
        self.recent.reverse();
        Ok(self)
    }

    /// Judges the last commit of a `log`, which it has taken in, as far as the launch goes.
    fn check_again(mut self, network: &Network, log: &LogSummary) -> Result<(), Error> {
        let Some(last) = log.last_commit() else { return Ok(()) };
        let own = self.recent.split_off(self.recent.partition_point(|it| it.steps.start < last.start));
        // The clock has decided how far back the commit reaches, so a lower limit must find nothing new before its last stretch.
        let (limit_hz, earlier_hz) = (self.limit_hz, last.stretches.limit_hz.unwrap_or(0.0));
        for tally in own.into_iter().filter(|it| it.steps.end <= self.run.end) {
            self.limit_hz = if tally.steps.end < last.end() { limit_hz.max(earlier_hz) } else { limit_hz };
            self.recent.push(tally);
            self.check(network)?;
        }
        Ok(())
    }

    /// `window` is the fixed length of a window in the commit's epoch.
    pub fn add(&mut self, network: &Network, commit: &Commit, window: Option<Step>) -> Result<(), Error> {
        // Whether a machine sees what others do after its own end is a matter of timing.
        if commit.end() > self.run.end {
            return Ok(());
        }
        self.go_on_with(stretch_steps_of(network, commit, window), commit.start);
        Tally::all_of(network, commit).into_iter().try_for_each(|tally| {
            self.push(network, tally);
            self.check(network)
        })
    }

    /// The end of the first stretch that has too many spikes, if the steps after the `committed` one have at least these `counts`.
    pub fn first_excess(&self, network: &Network, committed: Step, counts: &StretchCounts) -> Option<Step> {
        let end = self.run.end.min(*counts.counts.keys().next_back()?);
        let mut ahead = self.clone();
        ahead.go_on_with(Some(network.rate_limit_steps()), committed);
        let totals = self.recent.last().map_or(vec![0; network.populations.len()], |it| it.after.clone());
        Tally::by_stretch(network, committed..end, totals, counts).into_iter().find_map(|tally| {
            let stretch_end = multiple_after(tally.steps.start, network.rate_limit_steps());
            ahead.push(network, tally);
            ahead.judge(network, ahead.interval(network, stretch_end)).err().map(|_| stretch_end)
        })
    }

    /// The steps after `start` have stretches of this length.
    fn go_on_with(&mut self, window: Option<Step>, start: Step) {
        if window != self.window {
            (self.window, self.run.start) = (window, self.run.start.max(start));
        }
    }

    fn push(&mut self, network: &Network, tally: Tally) {
        let first_needed = self.interval(network, tally.steps.end).start;
        self.recent.retain(|old| old.steps.end > first_needed);
        self.recent.push(tally);
    }

    /// Judges the stretch that the last tally is in, and the end of the launch if that has come.
    fn check(&self, network: &Network) -> Result<(), Error> {
        let Some(end) = self.recent.last().map(|last| last.steps.end) else { return Ok(()) };
        let stretch_end = multiple_after(end - 1, self.stretch_steps(network));
        if self.verdicts == Verdicts::AtAnyCommit || end == stretch_end || end == self.run.end {
            self.judge(network, self.interval(network, stretch_end))?;
        }
        if end == self.run.end {
            self.judge(network, self.interval(network, end).start.max(self.run.start)..end)?;
        }
        Ok(())
    }

    /// A commit of machines that were launched without a limit has no length of its own.
    fn stretch_steps(&self, network: &Network) -> Step {
        self.window.unwrap_or_else(|| network.rate_limit_steps())
    }

    /// The steps over which the rate at `end` is taken. A rate over a very short time means nothing: one spike in one step
    /// of 0.1 ms is 10,000 Hz. So they last a full window, and also the time between the spikes of a neuron at the limit.
    fn interval(&self, network: &Network, end: Step) -> Range<Step> {
        let window = self.stretch_steps(network);
        let least = window.max(network.ceil_to_steps(1e3 / self.limit_hz));
        end.saturating_sub(least) / window * window..end
    }

    /// Fails if the commits within `interval` have too many spikes for the whole of it. A young run's interval is short, so
    /// the population must also have fired more than once a neuron. Sources fire as they are told, and are exempt.
    fn judge(&self, network: &Network, interval: Range<Step>) -> Result<(), Error> {
        let start = interval.start.max(self.run.start);
        let within = &self.recent[self.recent.partition_point(|tally| tally.steps.start < start)..];
        let (Some(first), Some(last)) = (within.first(), within.last()) else { return Ok(()) };
        let spikes_per_neuron = network.populations.iter().enumerate().map(|(index, population)| {
            let spikes = last.after[index].saturating_sub(first.before[index]);
            (population, spikes as f64 / population.neurons.len() as f64)
        });
        let fastest = spikes_per_neuron
            .filter(|(population, _)| !population.dynamics.is_source())
            .max_by(|(_, a), (_, b)| a.total_cmp(b));
        let Some((population, spikes_per_neuron)) = fastest else { return Ok(()) };

        let grid = TimeGrid::new(network.dt_ms);
        let rate_over = |steps| spikes_per_neuron / grid.seconds(steps);
        if rate_over(interval.end - interval.start) > self.limit_hz && spikes_per_neuron > 1.0 {
            let steps = last.steps.end - first.steps.start;
            return Err(Error::Runaway {
                population: population.name.clone(),
                rate_hz: rate_over(steps),
                limit_hz: self.limit_hz,
                span_ms: grid.ms(steps),
                end_ms: grid.ms(last.steps.end),
            });
        }
        Ok(())
    }
}
