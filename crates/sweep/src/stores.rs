//! What the stores of a sweep's runs hold. Whether that is the run that is asked for, [`Experiment`] decides.

use std::path::Path;

use ranvier_engine::NUMERICS_VERSION;
use ranvier_epoch::{Event, RateRule, Verdicts, check_rate_limit};
use ranvier_model::Step;
use ranvier_request::{Choice, Experiment, Resumption};
use ranvier_run::{Error, LayoutRequest, RecomputeLimits, recompute};
use ranvier_store::{Commit, LogSummary, Store};

use crate::prepare::Sources;
use crate::{RunState, Sweep, SweepEvent, SweepRun};

impl Sweep {
    /// The state of a run before anything is launched. If another run is in the way, its launch is told to retire that.
    pub(crate) async fn look_at(
        &self,
        run: &mut SweepRun,
        sources: &Sources,
        on_event: &mut impl FnMut(SweepEvent),
    ) -> Result<RunState, Error> {
        let (store, overwrite) = (Store::open(&run.request.out)?, self.request.runs.overwrite);
        let Some((experiment, end)) = run.experiment()? else { return Ok(RunState::Unfinished) };
        let log = match store.summary().await {
            Ok(Some(log)) => log,
            // A run that is made there while ours waits for its turn is not retired.
            Ok(None) if !overwrite || store.runs().await?.replaced().next().is_none() => {
                return Ok(RunState::Unfinished);
            }
            // `ranvier run` waits for a store that is away, and says what is wrong with any other.
            _ if !overwrite => return Ok(RunState::Unfinished),
            _ => return mark_to_overwrite(run, &store, sources).await,
        };
        // A run that is right to its own end is not retired for having gone further.
        let mut experiment = Experiment { overwrite, ..experiment };
        if overwrite && log.committed() > end {
            let choice = experiment.choose(&store, Some(&log), log.committed()).await?;
            experiment.overwrite = !matches!(choice, Choice::Resume(_));
        }
        // A row ends at the sweep's duration, so it needs no warning that its run has gone further.
        let Resumption { warnings, has_unasked_end, .. } =
            match experiment.choose(&store, Some(&log), end).await? {
                Choice::Resume(resumption) => resumption,
                _ => return mark_to_overwrite(run, &store, sources).await,
            };
        if self.last_commit_of(run, &store, &log).await?.is_none() {
            return Ok(RunState::Unfinished);
        }
        // A finished run is not launched, so this does what its launch would.
        if has_unasked_end {
            _ = store.note_asked_end(log.run(), end).await;
        }
        _ = store.note_latest_end(&log, end).await;
        (warnings.into_iter())
            .chain(self.offer_note(&store, &log).await)
            .for_each(|warning| on_event(run.warning(warning)));
        Ok(RunState::Finished)
    }

    /// If the runs begin from a state that was not kept, this computes it once, and begins the first of them with it. The
    /// others copy it from there.
    pub(crate) async fn share_first_state(
        &mut self,
        on_event: &mut impl FnMut(SweepEvent),
    ) -> Result<(), Error> {
        if let Some(sibling) =
            self.request.runs.sibling.as_ref().filter(|_| self.unfinished().next().is_some())
            && Store::open(sibling)?.check_first_state().await.is_err()
        {
            self.runs.iter_mut().for_each(|run| run.request.sibling = None);
        }
        let Some(run) =
            self.unfinished().map(|index| &self.runs[index]).find(|run| run.request.parent.is_some())
        else {
            return Ok(());
        };
        let (store, Some((experiment, end))) = (Store::open(&run.request.out)?, run.experiment()?) else {
            return Ok(());
        };
        // Whatever goes wrong here, the run's own launch meets it again, and says so.
        let Ok(log) = store.summary().await else { return Ok(()) };
        if let Ok(Choice::Recompute(state)) = experiment.choose(&store, log.as_ref(), end).await {
            let tell = |event| {
                if let Event::Warning(message) = event {
                    on_event(run.warning(message));
                }
            };
            let (memory_bytes, cores) = (Some(self.request.memory_bytes), Some(self.request.cores));
            let layout = LayoutRequest { memory_bytes, cores, ..LayoutRequest::default() };
            let limits = RecomputeLimits { layout, window_steps: None };
            _ = recompute(&store, &experiment, *state, log.map(|log| log.run()), limits, tell).await;
            let sibling = run.request.out.clone();
            self.runs.iter_mut().for_each(|run| run.request.sibling = Some(sibling.clone()));
        }
        Ok(())
    }

    /// Whether the store is known to hold this run, up to the sweep's end.
    pub(crate) async fn is_in_its_store(&self, run: &SweepRun) -> bool {
        let Ok(store) = Store::open(&run.request.out) else { return false };
        let Ok(Some(log)) = store.summary().await else { return false };
        matches!(self.last_commit_of(run, &store, &log).await, Ok(Some(_)))
    }

    /// The commit with which a run reached the sweep's end, if it has. It is an error if the store holds another run.
    pub(crate) async fn last_commit_of(
        &self,
        run: &SweepRun,
        store: &Store,
        log: &LogSummary,
    ) -> Result<Option<Commit>, Error> {
        let Some((experiment, end)) = run.experiment()? else { return Ok(None) };
        experiment.recognise(store, log, end).await?;
        if let Some(limit_hz) = experiment.network.rate_limit_hz {
            let verdicts = Verdicts::AtAnyCommit;
            let rule = RateRule { limit_hz, verdicts, window_steps: None, calmed_at: None, until: end };
            check_rate_limit(store, log, &experiment.network, rule).await?;
        }
        if log.committed() <= end {
            return Ok(log.last_commit().filter(|commit| commit.end() == end).cloned());
        }
        match store.commits(log, end - 1..end).await?.pop().filter(|commit| commit.end() == end) {
            Some(commit) => Ok(Some(commit)),
            None => Err(Error::Refused(format!(
                "it has come to {} ms already, and has no totals for {} ms; give that longer duration, or another --out",
                experiment.network.time_ms(log.committed()),
                experiment.network.time_ms(end)
            ))),
        }
    }

    /// A finished run is not launched, and so would not get the sweep's note. This gives any warning.
    async fn offer_note(&self, store: &Store, log: &LogSummary) -> Option<String> {
        let offered = store.offer_note(log.run(), self.request.runs.note.as_ref()?).await;
        offered.unwrap_or_else(|error| Some(format!("the store may lack the note: {error}")))
    }
}

impl SweepRun {
    /// What its launch asks for, and its last step. `None` if its model is not valid.
    fn experiment(&self) -> Result<Option<(Experiment, Step)>, Error> {
        let Some(variant) = &self.variant else { return Ok(None) };
        let experiment = Experiment {
            parent: self.request.parent()?,
            overwrite: self.request.overwrite,
            ..Experiment::new(variant.model.clone(), variant.network.clone(), self.seeds, NUMERICS_VERSION)
        };
        Ok(Some((
            experiment,
            variant.network.ceil_to_steps(self.request.duration_ms.unwrap_or_default()).max(1),
        )))
    }
}

async fn mark_to_overwrite(run: &mut SweepRun, store: &Store, sources: &Sources) -> Result<RunState, Error> {
    let problem = if sources.include(store) {
        "holds a model of this sweep; give a copy of that run as the model"
    } else if Path::new(&store.to_string()).is_symlink() {
        // The user did not name this store, and a colleague may have made the link.
        "is a link; delete the link"
    } else {
        (run.request.overwrite, run.request.in_the_way) = (true, store.run_id().await?);
        return Ok(RunState::Unfinished);
    };
    Err(Error::Refused(format!("{store} is not overwritten, since it {problem}, or give another --out")))
}
