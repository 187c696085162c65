//! The model's `rate_limit`: whether a population has run away.
//!
//! The clock, stops and failures decide where commits end, and must not decide whether a run fails. So rates are taken over
//! *stretches*: the steps between two multiples of the windows' fixed length, where a commit always ends.
//!
//! A commit has one count of spikes for each population, so the count can only begin where a commit does. It begins anew
//! where the fixed length changes, as when a launch adds a limit, and at a change of the model that follows a runaway.

use std::ops::Range;

use ranvier_model::{Network, Step, TimeGrid};
use ranvier_store::{Commit, LogSummary, ModelChange, Store, StoreError};

use crate::windows::{multiple_after, rate_limit_window};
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
pub(crate) struct RateLimit {
    limit_hz: f64,
    verdicts: Verdicts,
    /// From where the count begins to the end of this launch.
    run: Range<Step>,
    /// The fixed length of the windows of the `recent` commits.
    window: Option<Step>,
    /// As far back as a check looks.
    recent: Vec<Tally>,
}

/// The spikes of one commit.
struct Tally {
    steps: Range<Step>,
    /// The run's totals by population, before those steps and after them.
    before: Vec<u64>,
    after: Vec<u64>,
}

impl Tally {
    fn of(commit: &Commit) -> Self {
        let after = commit.totals.counts.clone();
        let before = after.iter().zip(&commit.activity.counts).map(|(total, own)| total - own).collect();
        Self { steps: commit.start..commit.end(), before, after }
    }
}

/// Fails if a run that is to end at `until` ran away at its last commit, unless its model has been changed since. That
/// window counts, so each new launch would otherwise take the run one window further, until it seemed to be finished.
pub async fn check_rate_limit(
    store: &Store,
    log: &LogSummary,
    network: &Network,
    until: Step,
    verdicts: Verdicts,
) -> Result<(), Error> {
    let Some(limit_hz) = network.rate_limit_hz.filter(|_| log.model_since() < log.committed()) else {
        return Ok(());
    };
    let run = count_start(log, log.change())..until;
    RateLimit::new(limit_hz, verdicts, run).with_last_commits(store, log, network).await?.check(network)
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
            limit.with_last_commits(store, log, network).await?.check(network).is_err()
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
        mut self,
        store: &Store,
        log: &LogSummary,
        network: &Network,
    ) -> Result<Self, StoreError> {
        let window_of = async |commit: &Commit| {
            Ok::<_, StoreError>(store.epoch(log, commit.epoch).await?.and_then(|epoch| epoch.window_steps))
        };
        let Some(last) = log.last_commit() else { return Ok(self) };
        self.window = window_of(last).await?;
        let mut epoch = last.epoch;
        let needed = self.interval(network, last.end()).start..last.end();
        for commit in store.commits(log, needed).await?.iter().rev() {
            if self.window.is_none() || (commit.epoch != epoch && window_of(commit).await? != self.window) {
                self.run.start = self.run.start.max(commit.end());
                break;
            }
            epoch = commit.epoch;
            self.recent.push(Tally::of(commit));
        }
        self.recent.reverse();
        Ok(self)
    }

    /// `window` is the fixed length of a window in the commit's epoch.
    pub fn add(&mut self, network: &Network, commit: &Commit, window: Option<Step>) -> Result<(), Error> {
        // Whether a machine sees what others do after its own end is a matter of timing.
        if commit.end() > self.run.end {
            return Ok(());
        }
        if window != self.window {
            (self.window, self.run.start) = (window, self.run.start.max(commit.start));
        }
        let first_needed = self.interval(network, commit.end()).start;
        self.recent.retain(|old| old.steps.end > first_needed);
        self.recent.push(Tally::of(commit));
        self.check(network)
    }

    /// Judges the stretch that the last commit is in, and the end of the launch if that has come.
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

    /// An epoch has no fixed windows if its leader was launched without a limit.
    fn stretch_steps(&self, network: &Network) -> Step {
        self.window.unwrap_or_else(|| rate_limit_window(network))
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
