//! The model's `rate_limit`: whether a population has run away.
//!
//! The clock, stops and failures decide where commits end, and must not decide whether a run fails. So rates are taken
//! between multiples of the windows' fixed length, where a commit always ends. Any other commit can only bring a verdict
//! forward: its interval has by then more spikes than the whole of it may have.

mod tally;

use std::ops::Range;

use ranvier_model::{Network, Step, TimeGrid};
use ranvier_store::{Commit, LogSummary, Store, StoreError};

use self::tally::Tally;
use crate::windows::{multiple_after, rate_limit_window};
use crate::{Error, Settings};

/// Checks each commit of a launch. Every machine reads the same commits, and so they all stop.
pub(crate) struct RateLimit {
    limit_hz: f64,
    /// From the run's start, or from the change of a model that ran away, to the end of this launch.
    run: Range<Step>,
    /// The fixed length of this launch's windows.
    own_window: Option<Step>,
    /// As far back as a check looks.
    recent: Vec<Tally>,
}

/// Fails if a run that is to end at `until` ran away at its last commit, unless its model has been changed since. That
/// window counts, so each new launch would otherwise take the run one window further, until it seemed to be finished.
pub async fn check_rate_limit(
    store: &Store,
    log: &LogSummary,
    network: &Network,
    until: Step,
) -> Result<(), Error> {
    let Some(limit_hz) = network.rate_limit_hz.filter(|_| log.model_since() < log.committed()) else {
        return Ok(());
    };
    let window = fixed_window(log);
    RateLimit::resume(store, log, network, limit_hz, until, window).await?.check(network, window)
}

/// The step of the latest change at which the run had passed its limit. The count begins there, since the spikes that
/// have stopped a run would stop it again, whatever its new model does. Each change passes this on to the next.
pub(crate) async fn calmed_at(
    store: &Store,
    log: &LogSummary,
    network: &Network,
) -> Result<Option<Step>, StoreError> {
    let Some(change) = log.change() else { return Ok(None) };
    let run = change.calmed_at.unwrap_or(log.header().start())..change.step;
    let Some(limit_hz) = network.rate_limit_hz.filter(|_| !run.is_empty()) else {
        return Ok(change.calmed_at);
    };
    let has_run_away = RateLimit::would_fail(store, log, network, limit_hz, run).await?;
    Ok(has_run_away.then_some(change.step).or(change.calmed_at))
}

fn fixed_window(log: &LogSummary) -> Option<Step> {
    log.epoch()?.window_steps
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
        Self::resume(store, log, network, limit_hz, settings.until, settings.window.steps).await.map(Some)
    }

    async fn resume(
        store: &Store,
        log: &LogSummary,
        network: &Network,
        limit_hz: f64,
        until: Step,
        own_window: Option<Step>,
    ) -> Result<Self, StoreError> {
        let mut limit = Self { limit_hz, run: log.header().start()..until, own_window, recent: Vec::new() };
        let steps = limit.first_needed(network, fixed_window(log), log.committed())..log.committed();
        if log.model_since() > steps.start {
            limit.run.start = calmed_at(store, log, network).await?.unwrap_or(limit.run.start);
        }
        let lengths = Vec::from_iter(fixed_window(log).into_iter().chain([length_of(network, own_window)]));
        Ok(Self { recent: Tally::read(store, log, network, steps, &lengths).await?, ..limit })
    }

    /// Whether a `run` over these committed steps would have failed at its end.
    async fn would_fail(
        store: &Store,
        log: &LogSummary,
        network: &Network,
        limit_hz: f64,
        run: Range<Step>,
    ) -> Result<bool, StoreError> {
        let Some(last) = store.commits(log, run.end - 1..run.end).await?.pop() else { return Ok(false) };
        let window = store.epoch(log, last.epoch).await?.and_then(|epoch| epoch.window_steps);
        let mut then = Self { limit_hz, run, own_window: window, recent: Vec::new() };
        let steps = then.first_needed(network, window, last.end())..last.end();
        then.recent = Tally::read(store, log, network, steps, &[length_of(network, window)]).await?;
        Ok(then.check(network, window).is_err())
    }

    /// `window` is the fixed length of a window in the commit's epoch.
    pub fn add(&mut self, network: &Network, commit: &Commit, window: Option<Step>) -> Result<(), Error> {
        // Whether a machine sees what others do after its own end is a matter of timing.
        if commit.end() > self.run.end {
            return Ok(());
        }
        let first_needed = self.first_needed(network, window, commit.end());
        self.recent.retain(|old| old.steps.end > first_needed);
        self.recent.push(Tally::of(commit));
        self.check(network, window)
    }

    fn first_needed(&self, network: &Network, window: Option<Step>, end: Step) -> Step {
        self.interval(network, window, end).start.min(self.interval(network, self.own_window, end).start)
    }

    /// Judges the interval that the last commit is in, and the end of the run if that has come.
    fn check(&self, network: &Network, window: Option<Step>) -> Result<(), Error> {
        let Some(last) = self.recent.last() else { return Ok(()) };
        let due = multiple_after(last.steps.end - 1, length_of(network, window));
        self.judge(network, self.interval(network, window, due))?;
        if last.steps.end == self.run.end {
            let interval = self.interval(network, window, last.steps.end);
            self.judge(network, interval.start.max(self.run.start)..interval.end)?;
        }
        Ok(())
    }

    /// The steps over which the rate at `end` is taken. A rate over a very short time means nothing: one spike in one step
    /// of 0.1 ms is 10,000 Hz. So they last a full window, and also the time between the spikes of a neuron at the limit.
    fn interval(&self, network: &Network, window: Option<Step>, end: Step) -> Range<Step> {
        let window = length_of(network, window);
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

/// An epoch has no fixed windows if its leader was launched without a limit.
fn length_of(network: &Network, window: Option<Step>) -> Step {
    window.unwrap_or_else(|| rate_limit_window(network))
}
