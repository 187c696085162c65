//! The run that a request goes on from, and those of its own inputs that still act.

use ranvier_model::{Digest, Model, RunInputs, Step};
use ranvier_store::{Downloads, LogSummary, Store};

use crate::experiment::stored_model;
use crate::source::step_at;
use crate::{Error, Parent, RunRequest, last_inputs_within};

/// Whose [`RunInputs`] a model has been given.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Inherited {
    /// It is whole as it is.
    Needless,
    /// There was no run to go on from.
    Nothing,
    /// Those of a run that has this [fingerprint](Store::fingerprint) through this step.
    From(Step, Digest),
}

/// A run, as far as a request goes on from it.
pub struct Origin {
    /// Its log.
    pub log: LogSummary,
    /// The last step that the two share.
    pub step: Step,
    /// The one that has computed that step.
    model: Model,
    fingerprint: Digest,
}

impl Origin {
    async fn read(store: &Store, log: LogSummary, step: Step) -> Result<Self, Error> {
        let store = store.of_run(log.run());
        let mut model = stored_model(log.header(), store.model_in_force(&log, step).await?.as_ref())?;
        if model.has_old_summaries() {
            let (mut network, downloads) = (model.check_for_reading()?, Downloads::default());
            store.fetch_lists(&mut network, &downloads).await?;
            model.complete_summaries(&network)?;
        }
        Ok(Self { fingerprint: store.fingerprint(&log, step).await?, log, step, model })
    }

    /// Those of its own inputs that still act. In an old run the spikes may be `times` that a model has set, so they go
    /// with that run's model.
    pub fn inputs(&self) -> Result<RunInputs, Error> {
        let inputs = self.model.clone().take_inputs_before(self.step)?;
        Ok(if self.log.header().tells_own_inputs() { inputs } else { inputs.without_spikes() })
    }
}

impl RunRequest {
    /// The time at which the run begins or has begun, as far as that can be said without its model.
    pub async fn start_ms(&self) -> Result<f64, Error> {
        let origin = self.fork_origin(self.parent()?.as_ref()).await?;
        Ok(origin.map_or(0.0, |it| it.log.header().time_grid().ms(it.step)))
    }

    /// Where a fork of the `parent` begins. If no new fork can begin, one that exists stands for its parent.
    pub async fn fork_origin(&self, parent: Option<&Parent>) -> Result<Option<Origin>, Error> {
        let Some(parent) = parent else { return Ok(None) };
        let read = async {
            let (log, step) = parent.start().await?;
            Origin::read(&parent.store, log, step).await
        };
        let mut refusal = match read.await {
            Ok(origin) => return Ok(Some(origin)),
            Err(Error::Store(error)) if error.is_transient() => return Err(error.into()),
            Err(refusal) => refusal,
        };
        let mut is_of_a_fork = false;
        for fork in self.existing_runs().await? {
            let Some(recorded) = &fork.parent else { continue };
            match parent.recognise(&fork, recorded).await {
                Ok(_) => {
                    let start = fork.start();
                    return Origin::read(&Store::open(&self.out)?, LogSummary::new(fork), start)
                        .await
                        .map(Some);
                }
                // With `overwrite` another run is not in the way. But the latest fork of this parent says how to go on with it.
                Err(why) if self.overwrite && (is_of_a_fork || !matches!(why, Error::Parent { .. })) => {}
                Err(why) => (refusal, is_of_a_fork) = (why, true),
            }
        }
        Err(refusal)
    }

    /// Adds to a model what a script has given to the run that it goes on from, as far as that still acts.
    pub async fn inheriting(&self, model: Model) -> Result<Model, Error> {
        let (inputs, _) = self.inherited_inputs(&model, self.parent()?.as_ref()).await?;
        Ok(model.with_inputs(&inputs))
    }

    /// Where the store has not come to `change_at`, there are none, and the choice of a run says so.
    pub(crate) async fn inherited_inputs(
        &self,
        model: &Model,
        parent: Option<&Parent>,
    ) -> Result<(RunInputs, Inherited), Error> {
        let mut last = RunInputs::default();
        let origin = match self.change_at_ms {
            Some(_) if self.run_id.is_some() => return Ok((RunInputs::default(), Inherited::Needless)),
            Some(ms) => {
                let store = Store::open(&self.out)?;
                match store.summary().await?.map(|log| (step_at(log.header(), ms), log)) {
                    Some((step, log)) if step <= log.committed() => {
                        last = last_inputs_within(&store, &log, step..step + 1)
                            .await?
                            .pop()
                            .unwrap_or_default()
                            .1
                            .inputs
                            .without_variables_that_come_with(model);
                        Some(Origin::read(&store, log, step).await?)
                    }
                    _ => None,
                }
            }
            None => self.fork_origin(parent).await?,
        };
        let Some(origin) = origin else { return Ok((RunInputs::default(), Inherited::Nothing)) };
        Ok((origin.inputs()?.followed_by(last), Inherited::From(origin.step, origin.fingerprint)))
    }
}
