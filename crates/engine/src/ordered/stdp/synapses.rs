//! The plastic synapses of one projection onto one block, as every kind of rule needs them.

use fearless_simd::Level;
use ranvier_model::{ModelError, NeuronId, Stdp, Step, Value};
use ranvier_wiring::{Listing, SynapseTable};

use crate::FaultKind;

pub struct PlasticSynapses {
    pub level: Level,
    /// That of their projection in the model file.
    pub number: usize,
    /// They have seen a spike of their source once their targets have taken so many more steps.
    pub lookahead: Step,
    pub longest_delay: Step,
    /// The steps from the end of a delay to the sums of the target.
    pub input_lag: Step,
    pub axonal_steps: Step,
    /// Whether no part of the delay is dendritic. A spike of the source then comes before one of the target in the same step.
    pub sees_target_at_once: bool,
    /// A spike of the source finds its target's spikes through its own step, less the synapse's delay, plus so many steps.
    pub post_advance: Step,
    pub counts_a_weight: f64,
    pub passed_bounds: (f64, f64),
    pub table: SynapseTable,
    /// The weight of each synapse of the table.
    pub weights: Vec<f64>,
    /// Its further values, if it follows equations.
    pub values: Vec<Vec<f64>>,
    pub fault: Option<(Step, NeuronId, FaultKind)>,
}

impl PlasticSynapses {
    pub fn new(listing: &Listing) -> Result<Self, ModelError> {
        let (network, (table, weights)) = (listing.network, initial_synapses(listing)?);
        let (projection, stdp) = (&network.projections[listing.index], stdp_of(listing));
        let sees_target_at_once = stdp.axonal_steps == table.least_delay;
        Ok(Self {
            level: listing.level,
            number: projection.number,
            lookahead: network.steps_to_sums(projection),
            longest_delay: *network.delay_steps(projection).end(),
            input_lag: network.populations[projection.target].input_lag_steps(),
            axonal_steps: stdp.axonal_steps,
            sees_target_at_once,
            post_advance: 2 * stdp.axonal_steps - Step::from(sees_target_at_once),
            counts_a_weight: listing.scale.quantum().recip(),
            passed_bounds: stdp.passed_bounds(),
            table,
            weights,
            values: Vec::new(),
            fault: None,
        })
    }

    /// The step through which they have had their events when their targets have taken the step `now`.
    pub fn clock_after(&self, now: Step) -> Step {
        (now + self.axonal_steps).saturating_sub(self.lookahead)
    }

    /// A spike of a source that is still to come may be earlier than those of the targets' last so many steps.
    pub fn reach(&self) -> Step {
        self.lookahead + self.longest_delay
    }
}

pub fn stdp_of<'a>(listing: &Listing<'a>) -> &'a Stdp {
    listing.network.projections[listing.index].stdp().expect("the projection is plastic")
}

/// The synapses of a `listing` with their weights at time 0.
pub fn initial_synapses(listing: &Listing) -> Result<(SynapseTable, Vec<f64>), ModelError> {
    let ((table, mut weights), (min, max)) = (SynapseTable::new(listing)?, stdp_of(listing).weight_bounds());
    match listing.network.projections[listing.index].weight {
        Value::Constant(weight) => weights.fill(weight),
        // Drawn ones have been rounded to the quantum of the sums, which may have taken one past its bound.
        _ => weights.iter_mut().for_each(|weight| *weight = weight.clamp(min, max)),
    }
    Ok((table, weights))
}
