//! The interface that every neuron model implements.

use std::ops::Range;

use ranvier_equations::{Register, StepDecay};
use ranvier_model::{Dynamics, Network, Spike, Step};

use super::drive::DriveColumns;
use super::equation_scratch::EquationScratch;
use super::state::{StateArrays, StripColumn};
use super::varying::VaryingInput;
use crate::FaultKind;
use crate::sums::Sums;

/// The equations of some neurons of one population.
///
/// A model holds parameters only: no step borrows it mutably. All that changes in time has to live in the
/// [`StateArrays`] that it is handed, and the engine saves and restores those whole. So a model cannot have
/// state that a checkpoint would miss.
pub trait NeuronModel: Send {
    /// How many variables each neuron has, beside the end of its refractory period.
    fn variables(&self) -> usize;

    /// Sets the variables of `neurons`, which are 0 so far, to their values at time 0.
    /// Here and below, neurons are counted from the first that the model was made for.
    fn initialize(&self, _dynamics: &Dynamics, _neurons: Range<usize>, _state: &mut StateArrays) {}

    /// Takes up the parameters in the population's `dynamics`. `has_changed` says whether any of a range of neurons has others.
    fn update(
        &mut self,
        _network: &Network,
        _dynamics: &Dynamics,
        _has_changed: &dyn Fn(Range<usize>) -> bool,
    ) {
        unreachable!("only a model with parameters is given new ones")
    }

    /// Takes other spikes to fire, after the step `now`.
    fn change_spikes(&mut self, _removed: Vec<Spike>, _added: &[Spike], _now: Step) {
        unreachable!("only a spike_source is given spikes")
    }

    /// If the spikes that arrive in a step are added to this `variable` only in the next one: their receptor, and what
    /// a weight of 1 adds for this `neuron`.
    fn late_input(&self, _variable: usize, _neuron: usize) -> Option<(usize, f64)> {
        None
    }

    /// Adds what the `weights` of such spikes bring to the `values` of a `variable`, for the neurons from `first` on.
    fn add_late_input(&self, _variable: usize, _first: usize, _weights: &[f64], _values: &mut [f64]) {}

    /// Whether a `recordable` is the variable with that number, plus the plain weights of any late input.
    fn is_plain_variable(&self, _recordable: usize) -> bool {
        false
    }

    /// For each of the first variables, its decay if that is all that changes it in a step in which the neuron does not fire.
    fn decays(&self) -> &[Option<StepDecay>] {
        &[]
    }

    /// Takes the `input` with a delay of 0 into the `state` of all its neurons, and leaves zeros in those sums. That comes first
    /// in a step. The input has no drive, and its own currents are those in `varying`.
    fn take_early_input<'a>(
        &self,
        _state: &mut StateArrays,
        _input: &mut StripInput<'a>,
        _varying: &'a VaryingInput,
        _output: &mut StepOutput,
    ) {
        unreachable!("only a model with receptors has input")
    }

    /// May take some of a step's `sums` into the `state` ahead of the strips. One count of them stands for a `quantum`.
    fn begin_step(&self, _state: &mut StateArrays, _sums: &mut Sums, _quantum: f64) {}

    /// Takes one step, and notes those of `neurons` that may fire, in order. It leaves zeros in their `input.sums`.
    fn step(
        &self,
        neurons: Range<usize>,
        state: &mut StateArrays,
        input: &mut StripInput,
        output: &mut StepOutput,
    );

    /// Does what [`Self::step`] has put off until all strips have had their turn, and leaves the neurons that fire, in order.
    fn finish_step(&self, _step: Step, _state: &mut StateArrays, _output: &mut StepOutput) {}

    /// The value after `step` of one of the population's recordables, for a `neuron` whose variables `variable` gives.
    fn observe(
        &self,
        _recordable: usize,
        _neuron: usize,
        _step: Step,
        _variable: &dyn Fn(usize) -> f64,
    ) -> f64 {
        unreachable!("only a model with recordables is recorded")
    }

    /// The same for the neurons of the strip that begins with `first`.
    fn observe_strip(
        &self,
        recordable: usize,
        first: usize,
        _step: Step,
        state: &StateArrays,
        _registers: &mut Vec<Register>,
        values: &mut [f64],
    ) {
        match recordable < self.variables() {
            true => values.copy_from_slice(&state.column(recordable)[first..][..values.len()]),
            false => values.fill(0.0),
        }
    }
}

/// What a block's neurons have done so far in a step.
#[derive(Default)]
pub struct StepOutput {
    pub fired: Vec<u32>,
    /// The first neuron whose step has no valid result.
    pub fault: Option<(u32, FaultKind)>,
    /// For models that are made of equations.
    pub equations: EquationScratch,
}

/// What reaches a strip of neurons in one step.
pub struct StripInput<'a> {
    pub step: Step,
    /// The injected current that all neurons have in common.
    pub current_pa: f64,
    /// What each neuron has on top of that, unless that is 0 for all.
    pub own_currents_pa: Option<&'a StripColumn<f64>>,
    /// The weights of the spikes that arrived `Population::input_lag_steps` ago, for the whole block.
    pub sums: &'a mut Sums,
    /// The weight that one count of them stands for.
    pub quantum: f64,
    /// The weights of the Poisson drive's events in this very step. The model may change them.
    pub drive: &'a mut DriveColumns,
}
