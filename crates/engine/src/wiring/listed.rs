//! Synapses given one by one. Their weights come from no distribution, so each keeps its own amount.

use std::ops::Range;

use ranvier_model::{ConnectionList, Network, NeuronId, Projection, Spike, Step, Synapse};

use super::Rows;
use crate::BuildError;
use crate::inbox::{Inbox, Quantum};

pub struct Listed {
    pub source_population: usize,
    first_source: NeuronId,
    rows: Rows,
    synapses: Vec<Entry>,
}

struct Entry {
    amount: i64,
    target: u16,
    delay: u16,
}

impl Listed {
    pub const BYTES_EACH: f64 = size_of::<Entry>() as f64;

    pub fn read(
        network: &Network,
        projection: &Projection,
        list: &ConnectionList,
        targets: &Range<NeuronId>,
        quantum: Quantum,
    ) -> Result<Self, BuildError> {
        let mut listed = list.read(network, projection, targets.clone())?;
        listed.sort_by_key(|synapse| synapse.source);
        let sources = &network.populations[projection.source].neurons;
        let mut rows = Rows::new(sources.len() as u32, listed.len() as f64);
        for row in listed.chunk_by(|a, b| a.source == b.source) {
            rows.extend(row[0].source - sources.start, &[row.len() as u32]);
        }
        let entry = |synapse: &Synapse| Entry {
            amount: quantum.count(synapse.weight),
            target: (synapse.target - targets.start) as u16,
            delay: synapse.delay_steps as u16,
        };
        let synapses = listed.iter().map(entry).collect();
        Ok(Self { source_population: projection.source, first_source: sources.start, rows, synapses })
    }

    pub fn len(&self) -> u64 {
        self.synapses.len() as u64
    }

    /// Posts the events of `spikes` that are due after `now`, and counts them.
    pub fn deliver(&self, spikes: &[Spike], lag: Step, now: Step, inbox: &mut Inbox) -> u64 {
        let mut events = 0;
        for spike in spikes {
            let row = self.rows.of(spike.neuron - self.first_source);
            for synapse in &self.synapses[row.start as usize..row.end as usize] {
                let due = spike.step + lag + Step::from(synapse.delay);
                if due > now {
                    inbox.add(due, synapse.target, synapse.amount);
                    events += 1;
                }
            }
        }
        events
    }

    pub fn each(&self, first_target: NeuronId, quantum: Quantum, emit: &mut impl FnMut(Synapse)) {
        for (source, row) in self.rows.iter() {
            for synapse in &self.synapses[row.start as usize..row.end as usize] {
                emit(Synapse {
                    source: self.first_source + source,
                    target: first_target + NeuronId::from(synapse.target),
                    weight: quantum.weight(synapse.amount),
                    delay_steps: synapse.delay.into(),
                });
            }
        }
    }
}
