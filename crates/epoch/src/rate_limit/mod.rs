//! The model's `rate_limit`: whether a population has run away.
//!
//! A verdict follows from the spikes and from the [`RateRule`] of whoever asks, and never from how the store came by its steps.
//! Rates are taken over *stretches*: the steps between two multiples of 500 ms, or of the windows' fixed length if there is one.
//!
//! A launch's own commits have its [totals](Totals) at the end of each stretch. Those that were made under other options give
//! only bounds. If a verdict depends on more, it is [`Error::Uncounted`], and the caller counts the spikes again.

mod totals;

use std::ops::Range;

use ranvier_model::{Network, Step, TimeGrid};
use ranvier_request::other_numerics;
use ranvier_store::{Commit, LogSummary, ModelChange, RunId, Store, StoreError, StretchCounts};

use self::totals::{Tally, Totals, stretch_ends};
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

/// How a launch, or a call of a script, judges rates.
#[derive(Clone, Copy, Debug)]
pub struct RateRule {
    /// The fastest that a population may fire.
    pub limit_hz: f64,
    /// When it may fail.
    pub verdicts: Verdicts,
    /// The fixed length of its windows, if they have one.
    pub window_steps: Option<Step>,
    /// Where a script has last answered a runaway by a change. It counts no earlier spike. For any other launch the log says so.
    pub calmed_at: Option<Step>,
    /// Its last step, which is judged too.
    pub until: Step,
}

impl RateRule {
    fn of(settings: &Settings, limit_hz: f64) -> Self {
        let &Settings { verdicts, calmed_at, until, .. } = settings;
        Self { limit_hz, verdicts, window_steps: settings.window.steps, calmed_at, until }
    }

    /// The length of its stretches.
    pub fn stretch_steps(&self, network: &Network) -> Step {
        self.window_steps.unwrap_or_else(|| network.rate_limit_steps())
    }

    /// The steps over which the rate at `end` is taken. A rate over a very short time means nothing: one spike in one step
    /// of 0.1 ms is 10,000 Hz. So they last a full stretch, and also the time between the spikes of a neuron at the limit.
    fn interval(&self, network: &Network, end: Step) -> Range<Step> {
        let stretch = self.stretch_steps(network);
        let least = stretch.max(network.ceil_to_steps(1e3 / self.limit_hz));
        end.saturating_sub(least) / stretch * stretch..end
    }
}

/// Checks each commit of a launch. Every machine reads the same commits, and so they all stop.
#[derive(Clone)]
pub(crate) struct RateLimit {
    rule: RateRule,
    run: RunId,
    /// No spike counts through this step.
    start: Step,
    /// As far back as a check looks.
    totals: Totals,
    /// Whether spikes that the totals cannot place in a stretch are counted again. If not, they are left out.
    may_recount: bool,
}

/// Fails if the log alone shows that a run has run away in its last commit, unless its model has been changed since.
pub async fn check_rate_limit(
    store: &Store,
    log: &LogSummary,
    network: &Network,
    rule: RateRule,
) -> Result<(), Error> {
    let limit = RateLimit { may_recount: false, ..RateLimit::new(rule, log, log.change()) };
    limit.with_last_commits(store, log, network).await?.check_unless_changed(network, log)
}

/// Where a call of a script passes the rate limit.
#[derive(Debug)]
pub struct Runaway {
    /// The end of the stretch, or of the call.
    pub step: Step,
    /// What the script is told.
    pub error: Error,
}

/// The first verdict against some committed `steps` of a `log`. It is the one that a script's launch with this `rule` would give
/// if it computed them. Where the log cannot tell, `recount` is asked for the run's totals at a step.
pub async fn first_runaway<E: From<StoreError>>(
    store: &Store,
    log: &LogSummary,
    network: &Network,
    rule: RateRule,
    steps: Range<Step>,
    mut recount: impl AsyncFnMut(Step) -> Result<Vec<u64>, E>,
) -> Result<Option<Runaway>, E> {
    let stretch = rule.stretch_steps(network);
    let ends = Vec::from_iter(
        stretch_ends(steps.clone(), stretch).filter(|&end| end.is_multiple_of(stretch) || end == rule.until),
    );
    let (Some(&first), Some(&last)) = (ends.first(), ends.last()) else { return Ok(None) };
    let mut limit = RateLimit::new(rule, log, store.change_in_force(log, steps.start + 1).await?.as_ref());
    limit.read(store, log, network, rule.interval(network, first).start..last).await?;
    for step in ends {
        while let Err(error) = limit.check(network, step) {
            let Error::Uncounted { steps, .. } = error else { return Ok(Some(Runaway { step, error })) };
            for step in steps {
                limit.totals.insert(step, recount(step).await?);
            }
        }
    }
    Ok(None)
}

/// The [`ModelChange::calmed_at`] of a change to this `network` at the last commit.
///
/// A script knows that itself. For any other launch, the run has run away if a launch that ends at this commit fails.
pub(crate) async fn calmed_at(
    store: &Store,
    log: &LogSummary,
    network: &Network,
    settings: &Settings,
) -> Result<Option<Step>, Error> {
    if settings.verdicts == Verdicts::AtStretchEnds {
        return Ok(settings.calmed_at);
    }
    let step = log.committed();
    let earlier = store.change_in_force(log, step).await?;
    let earlier_calming = earlier.as_ref().and_then(|it| it.calmed_at);
    let Some(limit_hz) = network.rate_limit_hz else { return Ok(earlier_calming) };
    let rule = RateRule { until: step, ..RateRule::of(settings, limit_hz) };
    let limit = RateLimit::new(rule, log, earlier.as_ref()).with_recounts(settings);
    match limit.with_last_commits(store, log, network).await?.check_again(network, log) {
        Ok(()) => Ok(earlier_calming),
        Err(Error::Runaway { .. }) => Ok(Some(step)),
        Err(error) => Err(error),
    }
}

impl RateLimit {
    /// That of a launch, if it has a limit. It fails if the run has run away in its last commit and by the launch's end, unless
    /// its model has been changed since. That window counts, so each new launch would otherwise take the run one window further,
    /// until it seemed to be finished.
    pub async fn open(
        store: &Store,
        log: &LogSummary,
        network: &Network,
        settings: &Settings,
    ) -> Result<Option<Self>, Error> {
        let Some(limit_hz) = settings.max_rate_hz else { return Ok(None) };
        let limit = Self::new(RateRule::of(settings, limit_hz), log, log.change()).with_recounts(settings);
        let limit = limit.with_last_commits(store, log, network).await?;
        limit.check_unless_changed(network, log)?;
        Ok(Some(limit))
    }

    /// For steps under the model of a `change`, or else under the first model of the run.
    fn new(rule: RateRule, log: &LogSummary, change: Option<&ModelChange>) -> Self {
        let header = log.header();
        let calmed_at = match rule.verdicts {
            _ if header.numerics < NUMERICS_WITH_CALMING_CHANGES => change.map(|it| it.step),
            Verdicts::AtAnyCommit => change.and_then(|it| it.calmed_at),
            Verdicts::AtStretchEnds => rule.calmed_at,
        };
        // A run of other numerics is returned as it is, and cannot be computed again.
        let (start, may_recount) = (calmed_at.unwrap_or(header.start()), other_numerics(header).is_none());
        Self { rule, run: log.run(), start, totals: Totals::default(), may_recount }
    }

    fn with_recounts(mut self, settings: &Settings) -> Self {
        for (&(_, step), totals) in settings.recounted.iter().filter(|((run, _), _)| *run == self.run) {
            self.totals.insert(step, totals.clone());
        }
        self
    }

    /// Takes in the commits that a check of the last one looks back on, also by the windows of the latest epoch.
    async fn with_last_commits(
        mut self,
        store: &Store,
        log: &LogSummary,
        network: &Network,
    ) -> Result<Self, StoreError> {
        if let Some(last) = log.last_commit() {
            let of_epoch = RateRule { window_steps: log.epoch().and_then(|it| it.window_steps), ..self.rule };
            let [own, of_epoch] = [self.rule, of_epoch].map(|it| it.interval(network, last.start + 1).start);
            self.read(store, log, network, own.min(of_epoch)..last.end()).await?;
        }
        Ok(self)
    }

    async fn read(
        &mut self,
        store: &Store,
        log: &LogSummary,
        network: &Network,
        steps: Range<Step>,
    ) -> Result<(), StoreError> {
        let mut commits = store.read_commits(log, steps);
        while let Some(batch) = commits.next_batch().await? {
            batch.iter().for_each(|commit| self.totals.add_commit(network, commit));
        }
        Ok(())
    }

    fn check_unless_changed(&self, network: &Network, log: &LogSummary) -> Result<(), Error> {
        if log.model_since() < log.committed() { self.clone().check_again(network, log) } else { Ok(()) }
    }

    /// Judges the last commit of a `log`, which it has taken in, as far as the launch goes.
    fn check_again(mut self, network: &Network, log: &LogSummary) -> Result<(), Error> {
        let Some(last) = log.last_commit() else { return Ok(()) };
        let (RateRule { limit_hz, until, .. }, stretch) = (self.rule, self.rule.stretch_steps(network));
        // The clock has decided how far back the commit reaches, so other options must find nothing new before its last stretch.
        let earlier_hz = last.stretches.limit_hz.filter(|_| stretch == network.rate_limit_steps());
        for end in stretch_ends(last.start..last.end(), stretch).take_while(|&end| end <= until) {
            let judged_hz =
                if end < last.end() { earlier_hz.map(|it| it.max(limit_hz)) } else { Some(limit_hz) };
            if let Some(limit_hz) = judged_hz {
                self.rule.limit_hz = limit_hz;
                self.check(network, end)?;
            }
        }
        Ok(())
    }

    /// `window_steps` is the fixed length of a window in the commit's epoch, since the leader's options hold for all.
    pub fn add(
        &mut self,
        network: &Network,
        commit: &Commit,
        window_steps: Option<Step>,
    ) -> Result<(), Error> {
        // Whether a machine sees what others do after its own end is a matter of timing.
        if commit.end() > self.rule.until {
            return Ok(());
        }
        self.rule.window_steps = window_steps;
        self.totals.forget_before(self.rule.interval(network, commit.start + 1).start);
        self.totals.add_commit(network, commit);
        stretch_ends(commit.start..commit.end(), self.rule.stretch_steps(network))
            .try_for_each(|end| self.check(network, end))
    }

    /// The end of the first stretch that may have too many spikes, if the steps after the `committed` one have at least these
    /// `counts`.
    pub fn first_excess(&self, network: &Network, committed: Step, counts: &StretchCounts) -> Option<Step> {
        let steps = committed..self.rule.until.min(*counts.counts.keys().next_back()?);
        let (mut ahead, stretch) = (self.clone(), network.rate_limit_steps());
        ahead.rule.window_steps = None;
        ahead.totals.add_uncommitted(network, steps.clone(), counts);
        stretch_ends(steps, stretch).find_map(|end| {
            let stretch_end = multiple_after(end - 1, stretch);
            ahead.judge(network, ahead.rule.interval(network, stretch_end), end).err().map(|_| stretch_end)
        })
    }

    /// Judges the stretch of the step `end` as far as that, and the end of the launch if that has come.
    fn check(&self, network: &Network, end: Step) -> Result<(), Error> {
        let Self { rule, start, .. } = self;
        let stretch_end = multiple_after(end - 1, rule.stretch_steps(network));
        if rule.verdicts == Verdicts::AtAnyCommit || end == stretch_end || end == rule.until {
            self.judge(network, rule.interval(network, stretch_end), end)?;
        }
        if end == rule.until {
            self.judge(network, rule.interval(network, end).start.max(*start)..end, end)?;
        }
        Ok(())
    }

    /// Fails if the steps of an `interval` through `end` have too many spikes for the whole of it.
    fn judge(&self, network: &Network, interval: Range<Step>, end: Step) -> Result<(), Error> {
        let steps = interval.start.max(self.start)..end;
        let verdict_on = |tally| self.verdict_on(network, &tally, interval.end - interval.start);
        if steps.is_empty() || verdict_on(self.totals.around(network, steps.clone())).is_ok() {
            return Ok(());
        }
        let least = self.totals.within(steps.clone()).map_or(Ok(()), verdict_on);
        let steps = Vec::from_iter([steps.start, steps.end].into_iter().filter(|&it| !self.totals.has(it)));
        // A script is told the same rate in each pass.
        let is_settled = least.is_err() && self.rule.verdicts == Verdicts::AtAnyCommit;
        if is_settled || steps.is_empty() || !self.may_recount {
            return least;
        }
        Err(Error::Uncounted { run: self.run, steps })
    }

    /// Fails if a `tally` has too many spikes for so many `steps`. A young run's interval is short, so the population must also
    /// have fired more than once a neuron. Sources fire as they are told, and are exempt.
    fn verdict_on(&self, network: &Network, tally: &Tally, steps: Step) -> Result<(), Error> {
        let fastest = std::iter::zip(&network.populations, &tally.counts)
            .filter(|(population, _)| !population.dynamics.is_source())
            .map(|(population, &spikes)| (population, spikes as f64 / population.neurons.len() as f64))
            .max_by(|(_, a), (_, b)| a.total_cmp(b));
        let Some((population, spikes_per_neuron)) = fastest else { return Ok(()) };

        let (grid, limit_hz) = (TimeGrid::new(network.dt_ms), self.rule.limit_hz);
        let rate_over = |steps| spikes_per_neuron / grid.seconds(steps);
        if rate_over(steps) > limit_hz && spikes_per_neuron > 1.0 {
            let counted = tally.steps.end - tally.steps.start;
            return Err(Error::Runaway {
                population: population.name.clone(),
                rate_hz: rate_over(counted),
                limit_hz,
                span_ms: grid.ms(counted),
                end_ms: grid.ms(tally.steps.end),
            });
        }
        Ok(())
    }
}
