//! What plastic synapses have learnt: their weights at the last commit, and what was recorded of them over time.
//!
//! A store holds only the weights, by target. Which synapse each belongs to follows from the model and the seed, so the
//! wiring is made again here, a few targets at a time.

mod error;
mod filter;
mod last_commit;
mod making;
mod over_time;
mod snapshot;

use ranvier_engine::BuildError;
use ranvier_model::{Network, RunInputs, Step, SynapseVariable};
use ranvier_store::{LogSummary, Store};

pub use self::error::WeightsError;
use self::filter::ChosenEnds;
pub use self::filter::SynapseFilter;
pub use self::over_time::Histograms;

/// Reads the plastic synapses of a run that pass a [`SynapseFilter`].
pub struct WeightReader<'a> {
    store: &'a Store,
    log: &'a LogSummary,
    network: &'a Network,
    /// Indices into the network's projections, each with what is read of its synapses. There is at least one.
    projections: Vec<(usize, SynapseVariable)>,
    ends: ChosenEnds,
    /// The step whose weights are read with the assignments that come after it.
    assigned_at: Option<Step>,
}

impl<'a> WeightReader<'a> {
    /// The `network` is that of the run. Only for the synapses themselves must its connection lists be readable.
    pub fn new(
        store: &'a Store,
        log: &'a LogSummary,
        network: &'a Network,
        filter: SynapseFilter,
    ) -> Result<Self, WeightsError> {
        let [sources, targets] = [filter.sources, filter.targets].map(filter::NeuronSet::new);
        let ends = ChosenEnds { sources, targets };
        let indices = filter::projections(network, filter.projection, &ends)?;
        let projections =
            network.with_variable(&indices, filter.variable.as_deref().unwrap_or(SynapseVariable::WEIGHT));
        Ok(Self {
            store,
            log,
            network,
            projections: projections.map_err(BuildError::from)?,
            ends,
            assigned_at: None,
        })
    }

    /// The same for a network that may have `inputs` which came after the log's last step. The synapses then have those.
    pub fn after(self, inputs: &RunInputs) -> Self {
        Self { assigned_at: (!inputs.is_empty()).then(|| self.log.committed()), ..self }
    }
}
