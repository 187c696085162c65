//! Which run of a store an experiment means, and what has to be done to get it.

use ranvier_model::{Continuation, Step};
use ranvier_store::{LogSummary, RunId, Store};

use crate::{
    Error, Experiment, KeptState, is_same_place, last_inputs_within, other_draws, other_numerics,
    returned_as_it_is, whose_states, whose_stored_state,
};

/// What a launch has to do next. After any but the first, it chooses again.
pub enum Choice {
    /// The current run is the one that is asked for.
    Resume(Resumption),
    /// The current run has come to `change_at`, and is to get our model.
    Change,
    /// This retired run is the one that is asked for.
    Restore(RunId),
    /// A new run begins, and retires any current one.
    Begin {
        /// The state that it begins with, if it is a fork.
        state: Option<Box<KeptState>>,
        /// For the user.
        warnings: Vec<String>,
    },
    /// The same, from a state that has to be computed again first.
    Recompute(Box<Recomputation>),
}

/// What is known of a run that a launch resumes.
#[derive(Default)]
pub struct Resumption {
    /// For the user.
    pub warnings: Vec<String>,
    /// One more warning, if the run has gone further than was asked for.
    pub surplus: Option<String>,
    /// Whether the run has our end, although no launch had asked for it. The launch has to note that it has.
    pub has_unasked_end: bool,
}

/// A state that was not kept.
#[derive(Clone, Debug)]
pub struct Recomputation {
    /// It reads the run that had the state.
    pub store: Store,
    /// The step of the state.
    pub step: Step,
    /// An earlier state of that run which another store has, and from which this one can be computed.
    pub earlier: Option<(Store, ranvier_store::Parts)>,
    /// A fork begins at that step, and a changed run shares all the steps before it.
    pub continuation: Continuation,
    /// For the user.
    pub warnings: Vec<String>,
}

impl Experiment {
    /// Decides what a launch to the step `until` does with `store`. `current` is the log of the current run, unless there
    /// is none, or none that can be read.
    pub async fn choose(
        &self,
        store: &Store,
        current: Option<&LogSummary>,
        until: Step,
    ) -> Result<Choice, Error> {
        let as_it_is = match current {
            Some(log) => self.go_on_with(store, log, until).await.map(Some),
            None => Ok(None),
        };
        let as_it_is = match as_it_is {
            Err(Error::Different(_)) if self.overwrite => None,
            other => other?,
        };
        let has = as_it_is.as_ref().and(current).map(|log| log.committed().min(until));
        // Only its controller could tell whether a retired run has the inputs of an open-ended launch.
        if self.overwrite
            && until != Step::MAX
            && !self.may_be_empty
            && has != Some(until)
            && let Some(run) = self.retired_run_beyond(store, current, has, until).await?
        {
            return Ok(Choice::Restore(run));
        }
        match (as_it_is, self.change_at) {
            (Some(choice), _) => Ok(choice),
            (None, Some(step)) => self.begin_at_change(store, current, step, until).await,
            (None, None) if self.takes_any_past && current.is_none() => {
                Err(Error::Refused(format!("the run that was to go on is gone from {store}")))
            }
            (None, None) => self.begin(store, current, until).await,
        }
    }

    /// Gives [`Error::Different`] unless the run of `log` can be resumed or changed.
    async fn go_on_with(&self, store: &Store, log: &LogSummary, until: Step) -> Result<Choice, Error> {
        let (ms, committed) = (|step| self.network.time_ms(step), log.committed());
        if self.unwanted == Some(log.run()) {
            return Err(Error::Different(vec!["it was given other inputs".into()]));
        }
        // A script's edits are stored as edits of the logged model, so that has to be spelt as the script's is.
        let is_edited = until == Step::MAX && !self.takes_any_past;
        let begins_here = self.change_at.or(is_edited.then(|| log.header().start())) == Some(committed);
        let next = if begins_here { Some(self.next_models(store, log).await?) } else { None };
        if self.change_at.is_some()
            && next.as_ref().is_some_and(|[theirs, ours]| !theirs.differences(ours).is_empty())
        {
            self.recognise_past(store, log).await?;
            self.refuse_change(store, log, committed, until).await?;
            return Ok(Choice::Change);
        }
        let mut warnings = Vec::from_iter(self.recognise(store, log, until).await?);
        if self.minds_last_inputs
            && let Some((step, _)) = last_inputs_within(store, log, self.steps_without_inputs(log, until))
                .await?
                .iter()
                .find(|(_, last)| !last.inputs.is_empty())
        {
            return Err(Error::Different(vec![self.inputs_of_a_script(*step)]));
        }
        let older = self.other_numerics(log.header());
        match &older {
            Some(older) if self.overwrite => return Err(Error::Different(vec![older.clone()])),
            Some(older) if committed < until => {
                let advice = self.way_to_go_on(store, log, committed, until).await?;
                return Err(Error::Different(vec![format!("{older}, so {advice}")]));
            }
            // A script of many stages says this once.
            Some(_) if self.change_at.is_none() => warnings.extend(returned_as_it_is(log.header())),
            _ => {}
        }
        if is_edited && next.is_some_and(|[theirs, ours]| !theirs.is_spelt_like(&ours)) {
            return Ok(Choice::Change);
        }
        let has_unasked_end =
            older.is_none() && committed >= until && !store.is_asked_end(log, until).await?;
        if committed > until && has_unasked_end && self.overwrite && !self.takes_any_past {
            return Err(Error::Different(vec![format!("it has come to {} ms", ms(committed))]));
        }
        let surplus = (committed > until && (has_unasked_end || self.change_at.is_none())).then(|| {
            format!(
                "the store already holds {} ms of this run, and keeps all of it; its first {} ms are what was asked \
                 for here",
                ms(committed),
                ms(until)
            )
        });
        Ok(Choice::Resume(Resumption { warnings, surplus, has_unasked_end }))
    }

    /// The retired run that has most of our steps, if that is more than the current one `has`. One that was removed does not count.
    async fn retired_run_beyond(
        &self,
        store: &Store,
        current: Option<&LogSummary>,
        mut has: Option<Step>,
        until: Step,
    ) -> Result<Option<RunId>, Error> {
        // A change is of the current run, so only those count that share its past.
        let past = match (self.change_at, self.past, current) {
            (Some(step), None, Some(log)) => Some(store.fingerprint(log, step).await?),
            (Some(_), None, None) => return Ok(None),
            (_, past, _) => past,
        };
        let (ours, mut best) = (Self { past, ..self.clone() }, None);
        // To compute a trimmed run again takes no less than to begin a new one.
        for run in Vec::from_iter(store.runs().await?.replaced().filter(|run| run.is_whole()).copied()) {
            let retired = store.of_run(run.id);
            let committed = async {
                let log = retired.existing_summary().await?;
                ours.go_on_with(&retired, &log, until).await?;
                Ok(log.committed().min(until))
            };
            match committed.await {
                Ok(step) if Some(step) > has && Some(step) >= self.change_at => {
                    (has, best) = (Some(step), Some(run.id))
                }
                Err(Error::Store(error)) if error.is_transient() => return Err(error.into()),
                _ => {}
            }
        }
        Ok(best)
    }

    /// A new run with the history of the `current` one through `step`, and our model from there.
    async fn begin_at_change(
        &self,
        store: &Store,
        current: Option<&LogSummary>,
        step: Step,
        until: Step,
    ) -> Result<Choice, Error> {
        let refusal = |reason| Error::Change { time_ms: self.network.time_ms(step), reason };
        let log = current.ok_or_else(|| refusal(format!("there is no run in {store}")))?;
        self.recognise_past(store, log).await.map_err(|error| match error {
            Error::Different(differences) => {
                refusal(format!("the store holds a different run: {}", differences.join("; ")))
            }
            other => other,
        })?;
        if !(log.header().start() + 1..=log.committed()).contains(&step) {
            let [start_ms, committed_ms] =
                [log.header().start(), log.committed()].map(|it| self.network.time_ms(it));
            return Err(refusal(format!(
                "the run has computed only the time from {start_ms} to {committed_ms} ms"
            )));
        }
        self.refuse_change(store, log, step, until).await?;
        let (store, continuation) = (store.of_run(log.run()), Continuation::Change);
        Ok(Choice::Recompute(Box::new(Recomputation {
            store,
            step,
            earlier: None,
            continuation,
            warnings: Vec::new(),
        })))
    }

    async fn refuse_change(
        &self,
        store: &Store,
        log: &LogSummary,
        step: Step,
        until: Step,
    ) -> Result<(), Error> {
        let reason = match self.other_numerics(log.header()) {
            Some(older) => Some(format!(
                "{older}, so {}; or begin anew from the first stage with --overwrite",
                self.way_to_go_on(store, log, step, until).await?
            )),
            None => self.obstacle(store, log, step, Continuation::Change).await?,
        };
        reason.map_or(Ok(()), |reason| Err(Error::Change { time_ms: self.network.time_ms(step), reason }))
    }

    /// A new run from time 0, or from the parent. It retires the `current` one.
    async fn begin(&self, store: &Store, current: Option<&LogSummary>, until: Step) -> Result<Choice, Error> {
        // The release that made such a run would have kept it, for the very same launch.
        let replaced = current.and_then(|log| self.other_numerics(log.header()));
        let mut warnings = Vec::from_iter(replaced.map(|older| {
            format!(
                "--overwrite retires the run in {store}: {older}; `ranvier restore {store}` brings it back"
            )
        }));
        let Some(parent) = &self.parent else {
            return Ok(Choice::Begin { state: None, warnings });
        };
        if self.overwrite && is_same_place(store, &parent.store) {
            return Err(Error::Refused(format!(
                "{store} holds the run to start from, so it cannot be overwritten; give another --out"
            )));
        }
        let (log, step) = parent.start().await?;
        let obstacle = match other_draws(log.header()) {
            Some(older) => Some(format!(
                "{older}; fork it with a release of its own numerics, or compute it anew with --overwrite"
            )),
            None if log.header().seed != self.seed => {
                Some(format!("its seed is {}, not {}", log.header().seed, self.seed))
            }
            None => self.obstacle(&parent.store, &log, step, Continuation::Fork).await?,
        };
        if let Some(reason) = obstacle {
            return Err(parent.refusal(reason));
        }
        if step > until || step == until && !self.may_be_empty {
            let start_ms = self.network.time_ms(step);
            let reason = format!(
                "the new run begins at {start_ms} ms, and the duration is an end time, so give a later one"
            );
            return Err(parent.refusal(reason));
        }
        warnings.extend(self.fork_warnings(&parent.store, &log, step).await?);
        // A fork that may be empty is only made to read the parent's weights.
        if let Some(other) = other_numerics(log.header()).filter(|_| !self.may_be_empty) {
            warnings
                .push(format!("this run starts from {}, which has other numerics: {other}", parent.location));
        }
        let state = parent.kept_state(&log, step).await?;
        let is_stored = state.as_ref().is_some_and(|state| state.origin.is_none());
        warnings.extend(if is_stored { whose_stored_state(&log, step) } else { whose_states(log.header()) });
        Ok(match state {
            Some(state) => Choice::Begin { state: Some(Box::new(state)), warnings },
            None => {
                let (store, continuation) = (parent.store.of_run(log.run()), Continuation::Fork);
                let earlier = parent.earlier_state(&log, step).await?;
                Choice::Recompute(Box::new(Recomputation { store, step, earlier, continuation, warnings }))
            }
        })
    }
}
