//! The plastic synapses of one projection onto one block, as every kind of rule needs them.

use fearless_simd::Level;
use ranvier_model::{ModelError, NeuronId, Stdp, Step, Value};
use ranvier_wiring::{Listing, SynapseTable};

use super::archive::SHIFT;
use super::in_order::OrderedQueue;
use crate::FaultKind;
use crate::fault::first_fault;
use crate::neurons::least_value;

/// The number of the value that is a synapse's weight as it is read. One that follows equations has more.
pub const WEIGHT: usize = 0;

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
    /// Whether their targets take what they pass on.
    pub passes_on: bool,
    /// Where that waits if its receptor is ordered.
    pub in_order: Option<Box<OrderedQueue>>,
    /// What has decayed below this is set to 0.
    pub least_value: f64,
    pub counts_a_weight: f64,
    pub passed_bounds: (f64, f64),
    pub table: SynapseTable,
    pub fault: Option<(Step, NeuronId, FaultKind)>,
    /// The value that is behind that fault, if it is one of a synapse's variables.
    pub invalid: Option<InvalidValue>,
}

/// A value that has broken the invariant of a synapse, with the numbers of its synapse and of its variable.
#[derive(Clone, Copy)]
pub struct InvalidValue {
    pub synapse: usize,
    pub number: usize,
    pub value: f64,
    /// The step of the fault.
    pub step: Step,
}

impl PlasticSynapses {
    /// Each has so many `values`.
    pub fn new(listing: &Listing, values: usize) -> Result<Self, ModelError> {
        let (network, stdp) = (listing.network, stdp_of(listing));
        let projection = &network.projections[listing.index];
        // The listing rounds weights to the quantum of the sums, which may take one past its bound.
        let bounds = if let Value::Constant(weight) = projection.weight {
            (weight, weight)
        } else {
            stdp.weight_bounds()
        };
        let table = SynapseTable::new(listing, values, bounds)?;
        let delays = network.spike_delay_steps(projection);
        Ok(Self {
            level: listing.level,
            number: projection.number,
            lookahead: network.steps_to_sums(projection),
            longest_delay: *delays.end(),
            input_lag: if network.has_zero_delays(projection) {
                1
            } else {
                network.populations[projection.target].input_lag_steps()
            },
            axonal_steps: stdp.axonal_steps,
            sees_target_at_once: stdp.axonal_steps == *delays.start(),
            passes_on: projection.passes_on(),
            in_order: stdp.ends_on_ordered_receptor.then(|| OrderedQueue::new(network, listing.index).into()),
            least_value: least_value(&network.populations[projection.target].dynamics),
            counts_a_weight: listing.scale.quantum().recip(),
            passed_bounds: stdp.passed_bounds(),
            table,
            fault: None,
            invalid: None,
        })
    }

    pub fn len(&self) -> usize {
        self.table.records.len()
    }

    pub fn is_empty(&self) -> bool {
        self.table.records.is_empty()
    }

    /// Whether their delay is 0, so that what they pass on is early input. Synapses that learn never mix that with others.
    pub fn are_undelayed(&self) -> bool {
        self.longest_delay == 0
    }

    /// The step through which they have had their events when their targets have taken the step `now`.
    pub fn clock_after(&self, now: Step) -> Step {
        (now + self.axonal_steps).saturating_sub(self.lookahead)
    }

    /// A synapse with this `delay` finds an event of its target when its clock is so many steps past that event. All code that
    /// pairs, saves or forgets such events goes by this.
    #[inline(always)]
    pub fn way_from_target(&self, delay: Step) -> Step {
        (delay + Step::from(self.sees_target_at_once)).wrapping_sub(self.axonal_steps)
    }

    /// The last step of its target whose events such a synapse has found by this `clock`.
    #[inline(always)]
    pub fn found_through(&self, clock: Step, delay: Step) -> Step {
        clock.saturating_sub(self.way_from_target(delay))
    }

    /// The same for kernels, which subtract each synapse's delay themselves: what turns a clock into a [shifted](SHIFT) step.
    #[inline(always)]
    pub fn shift_of_search(&self) -> Step {
        SHIFT.wrapping_sub(self.way_from_target(0))
    }

    /// Keeps a `fault` if it is the first.
    pub fn note_fault(&mut self, fault: (Step, NeuronId, FaultKind)) {
        self.fault = first_fault(self.fault.take().into_iter().chain([fault]));
    }

    /// A spike of a source that is still to come may be earlier than those of the targets' last so many steps.
    pub fn reach(&self) -> Step {
        self.lookahead + self.longest_delay.max(1)
    }
}

pub fn stdp_of<'a>(listing: &Listing<'a>) -> &'a Stdp {
    listing.network.projections[listing.index].stdp().expect("the projection is plastic")
}
