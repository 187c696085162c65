//! What the stores of a sweep's runs hold. Whether that is the run that is asked for, [`Experiment`] decides.

use std::path::Path;

use ranvier_engine::NUMERICS_VERSION;
use ranvier_epoch::{Experiment, check_rate_limit};
use ranvier_model::{Seeds, Step};
use ranvier_run::Error;
use ranvier_store::{Commit, LogSummary, RunHeader, RunId, Store};

use crate::prepare::Sources;
use crate::{RunState, Sweep, SweepEvent, SweepRun};

impl Sweep {
    /// The state of a run before anything is launched. A run that is in the way is only marked: the launch that
    /// replaces it removes it, once that has passed its own checks.
    pub(crate) async fn look_at(
        &self,
        run: &mut SweepRun,
        sources: &Sources,
        on_event: &mut impl FnMut(SweepEvent),
    ) -> Result<RunState, Error> {
        let store = Store::open(&run.store)?;
        if self.request.overwrite
            && let Some(other) = self.run_with_other_seeds(run, &store).await
        {
            return mark_to_overwrite(run, other, &store, sources).await;
        }
        if self.request.overwrite
            && let Ok(Some(headless)) = store.headless_run().await
        {
            return mark_to_overwrite(run, headless, &store, sources).await;
        }
        if self.request.overwrite
            && let Some(other) = self.run_among_mixed_others(run, &store).await
        {
            return mark_to_overwrite(run, other, &store, sources).await;
        }
        // `ranvier run` waits for a store that is away, and says what is wrong with any other.
        let Ok(Some(log)) = store.summary().await else { return Ok(RunState::Unfinished) };
        match self.last_commit_of(run, &store, &log).await {
            Err(Error::Run(ranvier_epoch::Error::Different(_))) if self.request.overwrite => {
                mark_to_overwrite(run, log.run(), &store, sources).await
            }
            Ok(Some(_)) => {
                if let Some(warning) = self.offer_note(&store, &log).await {
                    on_event(run.warning(warning));
                }
                Ok(RunState::Finished)
            }
            unfinished => unfinished.map(|_| RunState::Unfinished),
        }
    }

    /// The run in `store`, if its header alone shows that it is another. That may be all that can be read of a run of
    /// an older release, once its removal has been cut short.
    async fn run_with_other_seeds(&self, run: &SweepRun, store: &Store) -> Option<RunId> {
        let ((experiment, _), header) = (self.experiment(run)?, store.header().await.ok()??);
        (!experiment.other_seeds(&header).is_empty()).then_some(header.id)
    }

    /// The run in `store`, if several have been copied over each other there, and none of them can be the one asked for.
    async fn run_among_mixed_others(&self, run: &SweepRun, store: &Store) -> Option<RunId> {
        let ((experiment, _), headers) = (self.experiment(run)?, store.mixed_headers().await.ok()?);
        let is_another = |header: &RunHeader| {
            !experiment.other_seeds(header).is_empty() || !experiment.other_model(header, None).is_empty()
        };
        let occupant = store.run_id().await.ok()??;
        (headers.iter().any(|header| header.id == occupant) && headers.iter().all(is_another))
            .then_some(occupant)
    }

    /// Whether the store is known to hold this run, up to the sweep's end.
    pub(crate) async fn is_in_its_store(&self, run: &SweepRun) -> bool {
        let Ok(store) = Store::open(&run.store) else { return false };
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
        let Some((experiment, end)) = self.experiment(run) else { return Ok(None) };
        experiment.recognise(store, log, end).await?;
        if log.committed() <= end {
            check_rate_limit(store, log, &experiment.network, end).await?;
            return Ok(log.last_commit().filter(|commit| commit.end() == end).cloned());
        }
        match store.commits(log, end - 1..end).await?.pop().filter(|commit| commit.end() == end) {
            Some(commit) => Ok(Some(commit)),
            None => Err(Error::Refused(format!(
                "it has come to {} ms already, and has no totals for {} ms; give that longer duration, or another --out",
                experiment.network.time_ms(log.committed()),
                self.request.duration_ms
            ))),
        }
    }

    /// A finished run is not launched, and so would not get the sweep's note. This gives any warning.
    async fn offer_note(&self, store: &Store, log: &LogSummary) -> Option<String> {
        let offered = store.offer_note(log.run(), self.request.note.as_ref()?).await;
        offered.unwrap_or_else(|error| Some(format!("the store may lack the note: {error}")))
    }

    /// What a run's command asks for, and its last step.
    fn experiment(&self, run: &SweepRun) -> Option<(Experiment, Step)> {
        let (variant, Seeds { seed, trial }) = (run.variant.as_ref()?, run.seeds);
        let experiment = Experiment {
            model: variant.model.clone(),
            network: variant.network.clone(),
            seed,
            trial,
            numerics: NUMERICS_VERSION,
            parent: self.parent.clone(),
            change_at: None,
            takes_any_past: false,
        };
        Some((experiment, variant.network.ceil_to_steps(self.request.duration_ms).max(1)))
    }
}

async fn mark_to_overwrite(
    run: &mut SweepRun,
    other: RunId,
    store: &Store,
    sources: &Sources,
) -> Result<RunState, Error> {
    let problem = if sources.include(store) {
        "holds a model of this sweep; give a copy of that run as the model"
    } else if Path::new(&store.to_string()).is_symlink() {
        // The user did not name this store, and a colleague may have made the link.
        "is a link; delete the link"
    } else {
        run.overwrites = Some(other);
        run.overwrites_through = store.summary().await.ok().flatten().map(|log| log.committed());
        return Ok(RunState::Unfinished);
    };
    Err(Error::Refused(format!("{store} is not overwritten, since it {problem}, or give another --out")))
}
