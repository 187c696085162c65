//! A rank's part in carrying out a controller's instructions: the edits, the queries and the replies.

use bytes::Bytes;
use ranvier_epoch::{InstructionQueue, RankEvent, Reply};
use ranvier_model::{Change, Network, Query, Spike};

use super::computation::Computation;
use super::context::{Interruption, RankContext};
use crate::control::{Message, decode, encode};

impl Computation {
    /// Carries out instructions until one needs more steps, or asks something and `has_all_spikes` says no. What a query
    /// reads depends on spikes that would otherwise be needed only later.
    pub fn follow_instructions(
        &mut self,
        context: &RankContext,
        mut has_all_spikes: impl FnMut(&mut Self) -> Result<bool, Interruption>,
    ) -> Result<(), Interruption> {
        let step = self.engine.step();
        while let Some(queue) = &mut self.windows.instructions {
            for change in queue.begin_next().unwrap_or_default() {
                let edited = self.engine.edit(&decode::<Change>(&change));
                edited.map_err(|error| {
                    Interruption::Failed(format!("the network cannot be changed so: {error}"))
                })?;
            }
            let Some(queries) = queue.due(step).map(|due| due.queries.clone()) else { break };
            if !queries.is_empty() && !has_all_spikes(self)? {
                break;
            }
            let read =
                |query: &Bytes| self.engine.read(&decode::<Query>(query)).map(|answer| encode(&answer));
            let answers = queries.iter().map(read).collect::<Result<_, _>>();
            let answers = answers
                .map_err(|error| Interruption::Failed(format!("the network cannot be read: {error}")))?;
            if let Some(number) = self.windows.instructions.as_mut().and_then(InstructionQueue::finish) {
                let spikes = std::mem::take(&mut self.spikes_for_reply);
                context.send(Message::Event(RankEvent::Reply(Reply {
                    epoch: self.epoch,
                    number,
                    spikes,
                    answers,
                })));
            }
        }
        Ok(())
    }
}

/// Whether readers get this spike once it is committed.
pub fn is_recorded(network: &Network, spike: &Spike) -> bool {
    let population = &network.populations[network.population_of(spike.neuron)];
    let place = spike.neuron - population.neurons.start;
    population.record_spikes
        && population.recorded_part.as_ref().is_none_or(|part| part.position(place).is_some())
}
