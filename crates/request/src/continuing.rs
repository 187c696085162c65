//! Whether a model can go on from the state that another has left: in a fork, or after a change in the same store.

use ranvier_model::{
    Continuation, Digest, Edit, GivenSpike, Model, ModelError, Network, Projection, Relisted, StdpRule, Step,
    Synapse,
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
        if let Some(reason) = self.unknown_learning(log, step) {
            return Ok(Some(reason));
        }
        for number in numbers {
            let mut theirs = only_projection(earlier.check().map_err(cannot_compare)?, number);
            let downloads = ranvier_store::Downloads::default();
            store.fetch_lists(&mut theirs, &downloads).await?;
            let ours = only_projection(Network::clone(&self.network), number);
            let [new, old] = [list_digests(&ours, self.seed)?, list_digests(&theirs, self.seed)?];
            if new.wiring != old.wiring {
                return Ok(Some(format!(
                    "the list of projections.{number} joins other neurons than the run does, or with other delays; \
                     change only its weights, or start from time 0"
                )));
            }
            if exchanges_weights(&ours, &theirs, &new, self.seed)? {
                return Ok(Some(format!(
                    "the list of projections.{number} has been given weights, and its new rows only exchange the initial \
                     weights of synapses that join the same two neurons; keep the old rows, and give the new weights by \
                     the projection's assignments (set_weights in Python)"
                )));
            }
        }
        Ok(None)
    }

    /// Refuses the first state of a fork of an earlier release, if a weight has a derivative. That state means one thing if
    /// the fork's parent was learning and another if it was not, and nothing in the fork's store says which.
    fn unknown_learning(&self, log: &LogSummary, step: Step) -> Option<String> {
        let header = log.header();
        let parent = header.parent.as_ref().filter(|_| step == header.start() && !header.saves_learning())?;
        let drifts = |it: &&Projection| matches!(it.stdp().map(|it| &it.rule), Some(StdpRule::Equations(it)) if it.compiled.events.drifting.is_some());
        // A fork that may be empty takes no step, and is made to read weights.
        let number = self.network.projections.iter().find(drifts).filter(|_| !self.may_be_empty)?.number;
        Some(format!(
            "an earlier release began it at that time, and did not note whether projections.{number} had been learning; \
             start from its own parent, {}@{}, or from a later time",
            parent.location,
            self.network.time_ms(step)
        ))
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

/// Two digests of the synapses of a list.
#[derive(Default)]
struct ListDigests {
    /// Of who is joined to whom and with which delay, whatever the weights.
    wiring: Digest,
    /// Of that and the initial weights.
    whole: Digest,
}

fn list_digests(network: &Network, seed: u64) -> Result<ListDigests, Error> {
    let mut digests = ListDigests::default();
    let add = |synapse| {
        digests.wiring = digests.wiring + synapse_digest(&Synapse { weight: 0.0, ..synapse });
        digests.whole = digests.whole + synapse_digest(&synapse);
    };
    synapses(network, seed, 0..network.neuron_count(), add).map_err(cannot_compare)?;
    Ok(digests)
}

/// Whether `our` list, which has these `digests`, would keep the weights that it was given although some of its synapses have
/// other initial weights than in `their` list. That happens if each pair of neurons keeps its weights, at other delays.
fn exchanges_weights(
    our: &Network,
    their: &Network,
    digests: &ListDigests,
    seed: u64,
) -> Result<bool, Error> {
    let has_column = |it: &Projection| it.rule.list().is_some_and(|list| list.has_weights);
    let keeps_given = |it: &Projection| it.history.as_ref().is_some_and(|it| !it.acted.is_empty());
    if !our.projections.iter().any(keeps_given)
        || !our.projections.iter().chain(&their.projections).all(has_column)
    {
        return Ok(false);
    }
    // Weights are rounded to the scale of their targets' sums, so their rows are listed in our network.
    let mut twin = our.clone();
    for (pair, old) in twin.projections.iter_mut().zip(&their.projections) {
        let Projection { receptor, synapse, slots, assignments, history, .. } =
            std::mem::replace(pair, old.clone());
        (pair.receptor, pair.synapse, pair.slots) = (receptor, synapse, slots);
        (pair.assignments, pair.history) = (assignments, history);
    }
    let old = list_digests(&twin, seed)?;
    Ok(old.wiring == digests.wiring && old.whole != digests.whole)
}

fn cannot_compare(error: impl std::error::Error) -> Error {
    Error::Different(vec![format!("its synapses cannot be compared with ours: {error}")])
}
