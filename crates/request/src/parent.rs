//! The run from which a fork starts: which of its times is meant, and where the state of that time is.

use std::ops::RangeInclusive;
use std::path::Path;

use ranvier_model::{Digest, Step};
use ranvier_store::{Commit, LogSummary, ParentRun, Parts, RunHeader, RunId, StateCopy, Store, StoreError};

use crate::source::{committed_step, step_at};
use crate::{Error, NUMERICS_VERSION, RunName};

/// So many of a parent's ends are listed in a message.
const LISTED_ENDS: usize = 8;

/// The run that a request names as its parent.
#[derive(Clone)]
pub struct Parent {
    /// Its store.
    pub store: Store,
    /// Its path or URL, for messages.
    pub location: String,
    /// The time that is meant. Without one, it is the parent's one end. For a fork that exists it may also be the
    /// end that the parent's latest launch has asked for.
    pub at_ms: Option<f64>,
    /// The [fingerprint](Store::fingerprint) that it must have through that time.
    pub fingerprint: Option<Digest>,
    /// Another fork, which may have begun with the same state. Then that state need not be computed again. If it began
    /// earlier, the state is computed from there.
    pub sibling: Option<Store>,
}

/// A state that a new fork can copy.
#[derive(Clone)]
pub struct KeptState {
    /// The store of the parent, or of a sibling.
    pub store: Store,
    /// The log of that run.
    pub log: LogSummary,
    /// The commit that has the state, unless the run began with it.
    pub commit: Option<Commit>,
    /// What a sibling says of the parent.
    pub origin: Option<ParentRun>,
}

impl KeptState {
    /// A copy for the new `run`, which has not begun.
    pub fn copy(&self, run: RunId) -> StateCopy {
        StateCopy::of_commit(run, &self.store, &self.log, self.commit.clone())
    }
}

impl Parent {
    /// Reads nothing yet.
    pub fn named(name: &RunName) -> Result<Self, Error> {
        let (store, location) = (name.open()?, name.location.display().to_string());
        Ok(Self { at_ms: name.at_ms, fingerprint: name.fingerprint, ..Self::new(store, location) })
    }

    /// The run in `store`, at its one end.
    pub fn new(store: Store, location: String) -> Self {
        Self { store, location, at_ms: None, fingerprint: None, sibling: None }
    }

    /// Its log, and the step at which a new fork begins.
    pub async fn start(&self) -> Result<(LogSummary, Step), Error> {
        let log = self.store.existing_summary().await?;
        let step = match self.at_ms {
            Some(ms) => committed_step(&self.store, &log, ms)?,
            None => self.one_end(&log).await?,
        };
        if step == 0 {
            return Err(self.refusal("it has no state at 0 ms; give a later time, or no parent".into()));
        }
        self.refuse_if_replaced(&log, step).await?;
        Ok((log, step))
    }

    /// A script that is run again finds its parent further on than it was, so "wherever it has come to" would not name
    /// the same state twice. The end that launches have asked for does, as long as there is only one.
    async fn one_end(&self, log: &LogSummary) -> Result<Step, Error> {
        let (ends, location) = (Vec::from_iter(self.store.asked_ends(log).await?), &self.location);
        let ms = |step| log.header().time_grid().ms(step);
        let is_open = log.epoch().is_some_and(|last| last.until == Step::MAX);
        Err(self.refusal(match ends[..] {
            _ if is_open && log.state().is_some() => format!(
                "its script has not ended it; let that finish, or name a time, as in {location}@{}",
                ms(log.committed())
            ),
            [end] if !self.store.last_inputs(log, end).await?.is_empty() => format!(
                "its script has given it weights or spikes after its last step, and a fork gets those only with the \
                 next; take one more, or fork from the simulation's results, or without them from {location}@{}",
                ms(end)
            ),
            [end] if end <= log.committed() => return Ok(end),
            [] if log.state().is_some() => return Ok(log.committed()),
            _ if log.state().is_none() => "it holds no committed window".into(),
            [end] => format!(
                "it has come to {} of its {} ms; let it finish, or name a time, as in {location}@{0}",
                ms(log.committed()),
                ms(end)
            ),
            _ => {
                let mut times = Vec::from_iter(ends.iter().map(|&end| ms(end).to_string()));
                if times.len() > LISTED_ENDS {
                    times.splice(LISTED_ENDS / 2..times.len() - LISTED_ENDS / 2, ["...".to_owned()]);
                }
                let latest = ends.iter().rfind(|&&end| end <= log.committed()).map_or(log.committed(), |&end| end);
                format!(
                    "launches have asked for several ends of it ({} ms); name the time that you mean, as in {location}@{}",
                    times.join(", "),
                    ms(latest)
                )
            }
        }))
    }

    /// Where the state of the parent's `log` at `step` is. `None` if it has to be computed again.
    pub(crate) async fn kept_state(&self, log: &LogSummary, step: Step) -> Result<Option<KeptState>, Error> {
        let kept = |store: &Store, log, commit, origin| {
            Ok(Some(KeptState { store: store.clone(), log, commit, origin }))
        };
        if step == log.header().start() {
            return kept(&self.store, LogSummary::new(log.header().clone()), None, None);
        }
        if let Some(commit) = self.store.commit_with_state(log, step).await?
            && self.store.is_whole(log).await?
        {
            return kept(&self.store, log.clone(), Some(commit), None);
        }
        if let Some((sibling, header, origin)) = self.sibling_from(log, step..=step).await? {
            let origin = ParentRun { frozen: self.store.frozen_in_old_state(log, step).await?, ..origin };
            return kept(sibling, LogSummary::new(header), None, Some(origin));
        }
        Ok(None)
    }

    /// The state with which the sibling began, if that is one of the parent's `log` from before `step`.
    pub(crate) async fn earlier_state(
        &self,
        log: &LogSummary,
        step: Step,
    ) -> Result<Option<(Store, Parts)>, Error> {
        // Only a replay from its own states confirms a run of other numerics.
        if log.header().numerics != NUMERICS_VERSION {
            return Ok(None);
        }
        let found = self.sibling_from(log, log.header().start() + 1..=step - 1).await?;
        Ok(found.map(|(sibling, _, origin)| (sibling.clone(), origin.state)))
    }

    /// The sibling with its header and its origin, if it began from the run of this `log` at one of these `steps`.
    async fn sibling_from(
        &self,
        log: &LogSummary,
        steps: RangeInclusive<Step>,
    ) -> Result<Option<(&Store, RunHeader, ParentRun)>, Error> {
        if let Some(sibling) = &self.sibling
            && let Ok(Some(header)) = sibling.header().await
            && header.numerics == NUMERICS_VERSION
            && let Some(origin) = header.parent.clone().filter(|it| steps.contains(&it.state.end))
            && origin.fingerprint == Some(self.store.fingerprint(log, origin.state.end).await?)
        {
            return Ok(Some((sibling, header, origin)));
        }
        Ok(None)
    }

    /// Gives [`Error::Different`] unless this is the `recorded` parent of the `fork`. Otherwise it may give a warning.
    pub(crate) async fn recognise(
        &self,
        fork: &RunHeader,
        recorded: &ParentRun,
    ) -> Result<Option<String>, Error> {
        let (step, ms, location) = (recorded.state.end, |step| fork.time_grid().ms(step), &self.location);
        let origin = format!("{} at {} ms", recorded.location, ms(step));
        let differs = |difference| Err(Error::Different(vec![difference]));
        if let Some(asked_ms) = self.at_ms.filter(|&ms| step_at(fork, ms) != step) {
            return differs(format!("it began from {origin}, not at {asked_ms} ms"));
        }
        if self.fingerprint.is_some() && self.fingerprint == recorded.fingerprint {
            return Ok(None);
        }
        let Some(log) = self.remaining_log(recorded).await? else {
            // A fork has its own copy of the state, so the same command resumes it after the parent is deleted.
            if self.fingerprint.is_none() && self.is_where(recorded) {
                return Ok(Some(format!(
                    "this run began from {origin}, and that run is no longer there to compare with"
                )));
            }
            // A loss of records is the better reason to give.
            self.store.summary().await?;
            return Err(self.refusal(StoreError::NoRun(self.store.to_string()).to_string()));
        };
        self.refuse_if_replaced(&log, step).await?;
        // A fork of an earlier release does not say which numerics its parent had. They were no later than its own.
        let numerics = log.header().numerics;
        if recorded.numerics.map_or(fork.numerics < numerics, |then| then != numerics) {
            return differs(format!(
                "it began from {origin}, and the run now in {location} has other numerics than that one had"
            ));
        }
        if !recorded.is_run(&self.store, &log).await? {
            return differs(format!(
                "the one now in {location} is not the run that it began from, which was in {origin}"
            ));
        }
        if self.at_ms.is_some() {
            return Ok(None);
        }
        if !self.store.is_asked_end(&log, step).await? {
            return differs(format!(
                "it began from {origin}, which is no end of the run now in {location}; to go on with it, name {location}@{}",
                ms(step)
            ));
        }
        // A script that is run again has just asked for that end again. One whose warm-up was lengthened has not.
        let passed = self.store.latest_passed_end(&log).await?;
        if passed == Some(step) {
            let now_ms = ms(log.committed());
            return Ok(Some(format!(
                "this run began from {origin}, although that run has since gone on to {now_ms} ms"
            )));
        }
        let is_at_last_end = passed.is_none() && log.is_finished() && log.committed() == step;
        if is_at_last_end && self.store.last_inputs(&log, step).await?.is_empty() {
            return Ok(None);
        }
        let advice = format!("to go on with the fork that is there, name {location}@{}", ms(step));
        match self.one_end(&log).await {
            Ok(end) if end == step => Ok(None),
            Ok(end) => differs(format!("it began from {origin}, not at {} ms; {advice}", ms(end))),
            Err(Error::Parent { reason, .. }) => Err(self.refusal(format!("{reason}; {advice}"))),
            Err(error) => Err(error),
        }
    }

    /// Whether this is the place from which a fork began.
    pub fn is_where(&self, recorded: &ParentRun) -> bool {
        Path::new(&self.store.to_string()) == Path::new(&recorded.location)
    }

    /// Its log, unless the `recorded` run has been deleted in whole or in part. A scratch file system purges a warm-up first.
    async fn remaining_log(&self, recorded: &ParentRun) -> Result<Option<LogSummary>, StoreError> {
        match self.store.summary().await {
            Err(damage @ (StoreError::LostLog { .. } | StoreError::DamagedLog { .. })) => {
                let is_replaced = match self.store.runs().await {
                    Ok(runs) if recorded.run.is_none() => !runs.retired.is_empty(),
                    Ok(runs) => runs.current.is_some() && runs.current != recorded.run,
                    Err(error) if error.is_transient() => return Err(error),
                    Err(_) => false,
                };
                if is_replaced { Err(damage) } else { Ok(None) }
            }
            Err(StoreError::RunGone(_)) if self.store.run_id().await?.is_none() => Ok(None),
            log => log,
        }
    }

    async fn refuse_if_replaced(&self, log: &LogSummary, step: Step) -> Result<(), Error> {
        match self.fingerprint {
            Some(pinned) if pinned != self.store.fingerprint(log, step).await? => {
                Err(self.refusal("another run has taken its place since this one was asked for".into()))
            }
            _ => Ok(()),
        }
    }

    pub(crate) fn refusal(&self, reason: String) -> Error {
        Error::Parent { location: self.location.clone(), reason }
    }
}
