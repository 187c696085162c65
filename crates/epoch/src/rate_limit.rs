//! The model's `rate_limit`: whether a population has run away.

use ranvier_model::{Network, Step, TimeGrid};
use ranvier_store::{Commit, LogSummary, Store, StoreError};

use crate::{Error, Settings};

/// Checks each commit of a launch.
pub(crate) struct RateLimit {
    limit_hz: f64,
    /// The length of this launch's windows, or 0 if it is not fixed.
    own_window: Step,
    /// As far back as [`check`] looks.
    recent: Vec<Commit>,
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
        let own_window = settings.window.steps.unwrap_or(0);
        let window = log.epoch().and_then(|epoch| epoch.window_steps).unwrap_or(0).max(own_window);
        let steps = log.committed().saturating_sub(span(network, limit_hz, window))..log.committed();
        Ok(Some(Self { limit_hz, own_window, recent: store.commits(log, steps).await? }))
    }

    /// `window` is the fixed length of a window in the commit's epoch.
    pub fn add(&mut self, network: &Network, commit: &Commit, window: Option<Step>) -> Result<(), Error> {
        let window = window.unwrap_or(0);
        let first_needed =
            commit.end().saturating_sub(span(network, self.limit_hz, window.max(self.own_window)));
        self.recent.retain(|old| old.end() > first_needed);
        self.recent.push(commit.clone());
        check(network, self.limit_hz, window, &self.recent)
    }
}

/// How many steps [`check`] looks back.
fn span(network: &Network, limit_hz: f64, window: Step) -> Step {
    window.max(network.ceil_to_steps(1e3 / limit_hz))
}

/// Fails if a run ran away at its last commit, unless its model has been changed since. That window counts, so each new
/// launch would otherwise take the run one window further, until it seemed to be finished.
pub async fn check_rate_limit(store: &Store, log: &LogSummary, network: &Network) -> Result<(), Error> {
    let Some(limit_hz) = network.rate_limit_hz.filter(|_| log.model_since() < log.committed()) else {
        return Ok(());
    };
    let window = log.epoch().and_then(|epoch| epoch.window_steps).unwrap_or(0);
    let recent = log.committed().saturating_sub(span(network, limit_hz, window))..log.committed();
    check(network, limit_hz, window, &store.commits(log, recent).await?)
}

/// Fails if a population was too fast at the end of `commits`. Every machine reads the same commits, and so
/// they all stop. Sources fire as they are told, and are exempt.
///
/// A rate over a very short time means nothing: one spike in one step of 0.1 ms is 10,000 Hz. So the rate is
/// taken over as many of the latest windows as last a full window (a run's first and last can be shorter), and
/// also the interval between the spikes of a neuron that fires at the limit. A run may not be that old yet,
/// so the population must also have fired more than once a neuron.
fn check(network: &Network, limit_hz: f64, window: Step, commits: &[Commit]) -> Result<(), Error> {
    let Some(last) = commits.last() else { return Ok(()) };
    let latest_start = last.end().saturating_sub(span(network, limit_hz, window));
    let first = &commits[commits.partition_point(|commit| commit.start <= latest_start).saturating_sub(1)];
    let grid = TimeGrid::new(network.dt_ms);

    let spikes_per_neuron = network.populations.iter().enumerate().map(|(index, population)| {
        let spikes = last.totals.counts[index] - first.totals.counts[index] + first.activity.counts[index];
        (population, spikes as f64 / population.neurons.len() as f64)
    });
    let fastest = spikes_per_neuron
        .filter(|(population, _)| !population.dynamics.is_source())
        .max_by(|(_, a), (_, b)| a.total_cmp(b));
    let Some((population, spikes_per_neuron)) = fastest else { return Ok(()) };
    let rate_hz = spikes_per_neuron / grid.seconds(last.end() - first.start);
    if rate_hz > limit_hz && spikes_per_neuron > 1.0 {
        let (span_ms, end_ms) = (grid.ms(last.end() - first.start), grid.ms(last.end()));
        return Err(Error::Runaway {
            population: population.name.clone(),
            rate_hz,
            limit_hz,
            span_ms,
            end_ms,
        });
    }
    Ok(())
}
