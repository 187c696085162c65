//! Whether a model can go on from the state that another has left: in a fork, or after a change in the same store.

use ranvier_model::{
    Continuation, Digest, Edit, GivenSpike, Model, ModelError, Network, Relisted, Step, Synapse,
};
use ranvier_store::{LogSummary, Store};
use ranvier_wiring::{synapse_digest, synapses};

use crate::experiment::stored_model;
use crate::{Error, Experiment, Inherited};

impl Experiment {
    /// Why our model cannot go on from a committed `step` of `log`, if anything stands in the way.
    pub(crate) async fn obstacle(
        &self,
        store: &Store,
        log: &LogSummary,
        step: Step,
        continuation: Continuation,
    ) -> Result<Option<String>, Error> {
        if self.inherited != Inherited::Needless
            && self.inherited != Inherited::From(step, store.fingerprint(log, step).await?)
        {
            return Ok(Some("that run has changed since this launch first read it; launch again".into()));
        }
        let change = store.model_in_force(log, step).await?;
        let compared = stored_model(log.header(), change.as_ref()).and_then(|earlier| {
            let relisted = self.model.may_continue(&earlier, continuation)?;
            Ok((earlier, relisted))
        });
        let (earlier, Relisted(numbers)) = match compared {
            Ok(compared) => compared,
            Err(error) => return Ok(Some(error.to_string())),
        };
        if continuation == Continuation::Change
            && let Some(reason) = self.missed_event(store, log, step).await?
        {
            return Ok(Some(reason));
        }
        if let Some(reason) = self.network.missed_rate(&store.run_past(log, step).await?.sources, step) {
            return Ok(Some(reason));
        }
        for number in numbers {
            let mut theirs = only_projection(earlier.check().map_err(cannot_compare)?, number);
            let downloads = ranvier_store::Downloads::default();
            store.fetch_lists(&mut theirs, &downloads).await?;
            let ours = only_projection(Network::clone(&self.network), number);
            if wiring_digest(&ours, self.seed)? != wiring_digest(&theirs, self.seed)? {
                return Ok(Some(format!(
                    "the list of projections.{number} joins other neurons than the run does, or with other delays; \
                     change only its weights, or start from time 0"
                )));
            }
        }
        Ok(None)
    }

    /// Warnings about what our model says of the time before `step` of its parent, from which it starts.
    pub(crate) async fn fork_warnings(
        &self,
        parent: &Store,
        log: &LogSummary,
        step: Step,
    ) -> Result<Vec<String>, Error> {
        let earlier = stored_model(log.header(), parent.model_in_force(log, step).await?.as_ref())?;
        let differences = self.model.other_initial_values(&earlier).unwrap_or_default();
        let unused = differences.first().map(|difference| {
            format!(
                "{difference}, but that has no effect, since the run starts from a saved state; \
                 to set a variable, add it to the population's assignments with the time {} ms",
                self.network.time_ms(step)
            )
        });
        Ok(unused.into_iter().chain(self.missed_event(parent, log, step).await?).collect())
    }

    /// Describes an assignment, a stimulus or a spike that our model adds before a `committed` step of `log`.
    async fn missed_event(
        &self,
        store: &Store,
        log: &LogSummary,
        committed: Step,
    ) -> Result<Option<String>, Error> {
        let (mut earlier, mut since) =
            network_in_force(store, log, committed, Model::check_for_reading).await?;
        if let Some(missed) = self.network.missed_assignment(&earlier, committed) {
            return Ok(Some(missed));
        }
        // A spike that the latest model lacks is not missed if an earlier one has fired it.
        let mut spikes = self.network.spikes_not_in(&earlier, committed);
        while spikes.iter().any(|spike| spike.step <= since) {
            let end = since;
            (earlier, since) = network_in_force(store, log, end, Model::check_populations).await?;
            spikes.retain(|spike| !(since < spike.step && spike.step <= end && earlier.fires(spike)));
        }
        // Nor is one that a script has fired, which no model keeps once it is past.
        if !spikes.is_empty() {
            let inputs = store.edits(log, 0..committed).await?;
            let edits =
                inputs.iter().flat_map(|input| &input.edits).filter_map(|edit| Edit::from_bytes(edit));
            spikes = GivenSpike::without_fired(spikes, edits);
        }
        Ok(spikes.first().map(|spike| self.network.missed_spike(spike, committed)))
    }
}

/// The network that computed `step`, and the step after which it took over. The first one stands for all that came
/// before a fork, too.
async fn network_in_force(
    store: &Store,
    log: &LogSummary,
    step: Step,
    check: fn(&Model) -> Result<Network, ModelError>,
) -> Result<(Network, Step), Error> {
    let change = store.model_in_force(log, step).await?.filter(|change| change.step < step);
    let model = stored_model(log.header(), change.as_ref()).map_err(cannot_compare)?;
    Ok((check(&model).map_err(cannot_compare)?, change.map_or(0, |change| change.step)))
}

fn only_projection(mut network: Network, number: usize) -> Network {
    network.projections.retain(|projection| projection.number == number);
    network
}

/// A digest of who is joined to whom and with which delay, whatever the weights.
fn wiring_digest(network: &Network, seed: u64) -> Result<Digest, Error> {
    let mut digest = Digest::default();
    let add = |synapse| digest = digest + synapse_digest(&Synapse { weight: 0.0, ..synapse });
    synapses(network, seed, 0..network.neuron_count(), add).map_err(cannot_compare)?;
    Ok(digest)
}

fn cannot_compare(error: impl std::error::Error) -> Error {
    Error::Different(vec![format!("its synapses cannot be compared with ours: {error}")])
}
