//! Going on from a saved state with another model: in a new store, or by a change in the same one.

use ranvier_model::{Continuation, Digest, Network, Relisted, Step, Synapse};
use ranvier_store::{Appended, LogSummary, ModelChange, Record, Store};
use ranvier_wiring::{synapse_digest, synapses};

use super::calls::test_store;
use super::compatibility::stored_model;
use crate::rate_limit::calmed_at;
use crate::{Error, Experiment, Parent};

impl Experiment {
    /// The log of the `parent`, if a run to the step `until` can start from its last commit.
    pub async fn parent_log(&self, parent: &Parent, until: Step) -> Result<LogSummary, Error> {
        let refuse = |reason| Err(Error::Parent { location: parent.location.clone(), reason });
        let Some(log) = parent.store.summary().await?.filter(|log| log.state().is_some()) else {
            return refuse("it holds no committed window".into());
        };
        if let Some(step) = parent.pin.step.filter(|&step| step != log.committed()) {
            let [reached_ms, wanted_ms] = [log.committed(), step].map(|step| self.network.time_ms(step));
            return refuse(format!(
                "it has come to {reached_ms} ms, and no longer has the state at {wanted_ms} ms that this run is to begin with"
            ));
        }
        parent.refuse_if_replaced(&log, log.committed()).await?;
        parent.refuse_if_changed(&log)?;
        let mut obstacles = self.other_numbers(log.header());
        if obstacles.is_empty() {
            obstacles.extend(self.obstacle(&parent.store, &log, Continuation::Fork).await?);
        }
        if !obstacles.is_empty() {
            return refuse(obstacles.join("; "));
        }
        if log.committed() >= until {
            let reached_ms = self.network.time_ms(log.committed());
            return refuse(format!(
                "it has reached {reached_ms} ms, and the duration is an end time, so give a later one"
            ));
        }
        Ok(log)
    }

    /// Why our model cannot go on from the state that `log` has committed, if anything stands in the way.
    async fn obstacle(
        &self,
        store: &Store,
        log: &LogSummary,
        continuation: Continuation,
    ) -> Result<Option<String>, Error> {
        let change = store.change_in_force(log, log.committed()).await?;
        let compared = stored_model(log.header(), change.as_ref()).and_then(|earlier| {
            let relisted = self.model.may_continue(&earlier, continuation)?;
            Ok((earlier, relisted))
        });
        let (earlier, Relisted(numbers)) = match compared {
            Ok(compared) => compared,
            Err(error) => return Ok(Some(error.to_string())),
        };
        if continuation == Continuation::Change
            && let Some(reason) = self.missed_event(store, log).await?
        {
            return Ok(Some(reason));
        }
        if let Some(reason) = self.missed_rate(store, log).await? {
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

    /// A warning if our model has initial values of its own, although it starts from the state that `log` has committed.
    pub(super) fn unused_initial_values(&self, log: &LogSummary) -> Option<String> {
        let earlier = stored_model(log.header(), log.change()).ok()?;
        let difference = self.model.other_initial_values(&earlier).ok()?.into_iter().next()?;
        Some(format!(
            "{difference}, but that has no effect, since the run starts from a saved state; \
             to set a variable, add it to the population's assignments with the time {} ms",
            self.network.time_ms(log.committed())
        ))
    }

    /// Describes an assignment or a spike that our model adds before the state that `log` has committed.
    pub(super) async fn missed_event(
        &self,
        store: &Store,
        log: &LogSummary,
    ) -> Result<Option<String>, Error> {
        let committed = log.committed();
        let (mut earlier, mut since) = network_in_force(store, log, committed).await?;
        if let Some(missed) = self.network.missed_assignment(&earlier, committed) {
            return Ok(Some(missed));
        }
        // A spike that the latest model lacks is not missed if an earlier one has fired it.
        let mut spikes = self.network.spikes_not_in(&earlier, committed);
        while spikes.iter().any(|spike| spike.step <= since) {
            let end = since;
            (earlier, since) = network_in_force(store, log, end).await?;
            spikes.retain(|spike| !(since < spike.step && spike.step <= end && earlier.fires(spike)));
        }
        Ok(spikes.first().map(|spike| self.network.missed_spike(spike, committed)))
    }

    /// Describes a `refractory_source` that would miss its rate after the state that `log` has committed.
    async fn missed_rate(&self, store: &Store, log: &LogSummary) -> Result<Option<String>, Error> {
        let past = store.source_stages(log, log.committed()).await?;
        Ok(self.network.missed_rate(&past, log.committed()))
    }

    /// Offers our model to `log` for the steps after the committed one.
    pub(super) async fn offer_change(&self, store: &Store, log: &mut LogSummary) -> Result<Appended, Error> {
        if let Some(reason) = self.obstacle(store, log, Continuation::Change).await? {
            return Err(Error::Change { time_ms: self.network.time_ms(log.committed()), reason });
        }
        store.check_log_is_complete(log).await?;
        test_store(store, log).await?;
        store.keep_lists(log.run(), &self.network).await?;
        let change = store.next_change(log, self.header(log.run()).model, &self.network).await?;
        let change = ModelChange { calmed_at: calmed_at(store, log, &self.network).await?, ..change };
        Ok(store.append(log, Record::Change(change)).await?)
    }
}

/// The network that computed `step`, and the step after which it took over. The first one stands for all that came
/// before a fork, too.
async fn network_in_force(store: &Store, log: &LogSummary, step: Step) -> Result<(Network, Step), Error> {
    let change = store.change_in_force(log, step).await?.filter(|change| change.step < step);
    let model = stored_model(log.header(), change.as_ref()).map_err(cannot_compare)?;
    Ok((model.check_populations().map_err(cannot_compare)?, change.map_or(0, |change| change.step)))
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
