//! Neurons that follow compiled equations. This feeds the programs of `ranvier_equations`.
//!
//! This file sets the neurons up and reads them. `stepping` takes their steps, with the `inputs` of a strip as columns.

mod adding;
mod inputs;
mod stepping;

use std::cell::OnceCell;
use std::ops::Range;
use std::sync::{Arc, OnceLock};

use fearless_simd::Level;
use ranvier_equations::{Compiled, Executable, LANES, Register, Requirement, Routine, Slot, StepDecay};
use ranvier_model::{Dynamics, EquationModel, Network, NeuronValue, Step, Value};
use ranvier_random::Purpose;

use self::stepping::{Stage, StageCode, Stepper};
use super::keys::PopulationKeys;
use super::model::{NeuronModel, StepOutput, StripInput};
use super::state::StateArrays;
use super::varying::VaryingInput;
use super::workspace::Workspace;
use super::{strips, values};
use crate::FaultKind;

/// What the blocks of a population share. It has none of the values by neuron, so that an edit of those need not copy them.
pub struct Programs {
    compiled: Compiled,
    /// The threads compile those of many populations side by side, when they first need them.
    step: StageCode,
    early_input: StageCode,
    spike_weights: Vec<Option<f64>>,
    /// The variable with the number of a neuron's spikes, if that may be more than one.
    spike_count: Option<usize>,
    /// For each recordable, once it is read of whole strips.
    observations: Vec<OnceLock<Executable>>,
    /// For each addition.
    factors: Vec<OnceLock<Executable>>,
}

pub struct EquationNeurons {
    level: Level,
    programs: Arc<Programs>,
    keys: PopulationKeys,
    dt_ms: f64,
    /// The first neuron, counted from the start of the population.
    first: u32,
    len: usize,
    /// What follows from each neuron's own parameters, as one column for each [`Slot::Derived`].
    derived: StateArrays,
    step: Stage,
    /// Most models never have any.
    early_input: OnceCell<Box<Stage>>,
    /// The first neuron whose drawn parameters break a requirement, with the text of that.
    misfit: Option<(usize, String)>,
}

impl Programs {
    pub fn of(model: &EquationModel) -> Arc<Self> {
        let observations = model.compiled.recordables.iter().map(|_| OnceLock::new()).collect();
        Arc::new(Self {
            compiled: model.compiled.clone(),
            step: StageCode::default(),
            early_input: StageCode::default(),
            spike_weights: model.spike_weights.clone(),
            spike_count: model.compiled.variables.iter().position(|it| *it == model.definition.spike_count),
            observations,
            factors: model.compiled.additions.iter().map(|_| OnceLock::new()).collect(),
        })
    }
}

impl EquationNeurons {
    /// `neurons` are counted from the start of their population.
    pub fn new(
        level: Level,
        model: &EquationModel,
        programs: Arc<Programs>,
        keys: PopulationKeys,
        dt_ms: f64,
        neurons: Range<u32>,
    ) -> Self {
        let compiled = &model.compiled;
        let mut this = Self {
            level,
            step: Stage::new(&compiled.step, &programs, keys),
            programs,
            keys,
            dt_ms,
            first: neurons.start,
            len: neurons.len(),
            derived: StateArrays::new(neurons.len(), compiled.derived_len),
            early_input: OnceCell::new(),
            misfit: None,
        };
        this.derive(model, &Vec::from_iter(batches(0..neurons.len())));
        this
    }

    /// Works out what follows from the parameters of some `batches`.
    fn derive(&mut self, model: &EquationModel, batches: &[Range<usize>]) {
        let Compiled { derive, derived_len, .. } = &model.compiled;
        let (mut workspace, registers) =
            (Workspace::default(), registers_of(derive, Slot::Derived, *derived_len));
        for batch in batches {
            self.set_up(model, derive, batch, &mut workspace);
            workspace.store(self.level, &registers, batch.start, &mut self.derived);
        }
        self.misfit = self.first_misfit(model, batches, &mut workspace);
    }

    /// The model's check knows no seed, and so could only try some of the numbers that may be drawn.
    fn first_misfit(
        &self,
        model: &EquationModel,
        batches: &[Range<usize>],
        workspace: &mut Workspace,
    ) -> Option<(usize, String)> {
        let is_drawn = |item: usize| !model.params[item].1.distributions().is_empty();
        let requirements =
            self.programs.compiled.requirements.iter().filter(|it| it.parameters().any(is_drawn));
        let misfits = requirements.filter_map(|Requirement { routine, text, .. }| {
            let result = routine.register_of(Slot::Result)?;
            let neuron = batches.iter().find_map(|batch| {
                self.set_up(model, routine, batch, workspace);
                batch.clone().zip(workspace.registers[result].0).find(|&(_, holds)| holds != 1.0)
            });
            Some((neuron?.0, text.clone()))
        });
        misfits.min()
    }

    /// Runs a routine on what is drawn once for each neuron of a `batch`.
    fn set_up(
        &self,
        model: &EquationModel,
        routine: &Routine,
        batch: &Range<usize>,
        workspace: &mut Workspace,
    ) {
        let key = |purpose, index: usize| self.keys.fixed.child(purpose, index as u32);
        let uniform = NeuronValue::Common(Value::uniform(0.0, 1.0));
        workspace.load(routine, |slot, lanes| {
            let (value, key) = match slot {
                Slot::Parameter(item) => (&model.params[item].1, key(Purpose::Parameter, item)),
                Slot::Initial(variable) => {
                    let given = model.initial[variable].as_ref().expect("only a given value has a slot");
                    (given, key(Purpose::InitialValue, variable))
                }
                Slot::Uniform(stream) => (&uniform, key(Purpose::InitialNoise, stream.number as usize)),
                Slot::SharedUniform(stream) => {
                    return lanes.fill(values::draw(
                        &uniform,
                        key(Purpose::InitialNoise, stream.number as usize),
                        0,
                    ));
                }
                Slot::Index => {
                    return *lanes =
                        std::array::from_fn(|lane| f64::from(self.first) + (batch.start + lane) as f64);
                }
                _ => return,
            };
            for (lane, neuron) in lanes.iter_mut().zip(batch.clone()) {
                *lane = values::draw(value, key, self.first + neuron as u32);
            }
        });
        routine.run(self.level, &mut workspace.registers, batch.len());
    }
}

impl NeuronModel for EquationNeurons {
    fn variables(&self) -> usize {
        self.programs.compiled.state_len
    }

    fn update(&mut self, _: &Network, dynamics: &Dynamics, has_changed: &dyn Fn(Range<usize>) -> bool) {
        // Only the first misfit is known, so if that is put right all neurons have to be looked at.
        let changed =
            batches(0..self.len).filter(|batch| self.misfit.is_some() || has_changed(batch.clone()));
        self.derive(model_of(dynamics), &Vec::from_iter(changed));
    }

    fn initialize(&self, dynamics: &Dynamics, neurons: Range<usize>, state: &mut StateArrays) {
        let (routine, mut workspace) = (&self.programs.compiled.initialize, Workspace::default());
        for batch in batches(neurons) {
            self.set_up(model_of(dynamics), routine, &batch, &mut workspace);
            workspace.store(
                self.level,
                &registers_of(routine, Slot::State, self.variables()),
                batch.start,
                state,
            );
        }
    }

    fn take_early_input<'a>(
        &self,
        state: &mut StateArrays,
        input: &mut StripInput<'a>,
        varying: &'a VaryingInput,
        output: &mut StepOutput,
    ) {
        let stepper = Stepper::of_early_input(self);
        for strip in strips(self.len) {
            input.drive.clear(self.programs.compiled.receptors.len(), strip.len());
            input.own_currents_pa = varying.currents_pa(&strip);
            stepper.step_strip(strip, state, input, output);
        }
        stepper.finish_put_off(state, output);
    }

    fn step(
        &self,
        neurons: Range<usize>,
        state: &mut StateArrays,
        input: &mut StripInput,
        output: &mut StepOutput,
    ) {
        if neurons.start == 0 {
            self.add_ahead(state, input, &mut output.equations);
        }
        Stepper::of_step(self).step_strip(neurons, state, input, output);
    }

    fn finish_step(&self, _: Step, state: &mut StateArrays, output: &mut StepOutput) {
        Stepper::of_step(self).finish_put_off(state, output);
        output.fired.sort_unstable();
        if let Some((neuron, requirement)) = &self.misfit
            && output.fault.as_ref().is_none_or(|(first, _)| *neuron as u32 <= *first)
        {
            output.fault =
                Some((*neuron as u32, FaultKind::BrokenRequirement { requirement: requirement.clone() }));
        }
    }

    fn observe(&self, recordable: usize, neuron: usize, step: Step, variable: &dyn Fn(usize) -> f64) -> f64 {
        let compiled = &self.programs.compiled;
        if recordable < compiled.variables.len() {
            return variable(recordable);
        }
        let value = compiled.recordables[recordable].routine.evaluate(|slot| match slot {
            Slot::State(nth) => variable(nth),
            Slot::Derived(nth) => self.derived.variable(neuron, nth),
            _ => f64::from(step) * self.dt_ms,
        });
        // A subexpression may be NaN while the state is sound, and CPUs differ in the bits that they give a NaN.
        if value.is_nan() { f64::NAN } else { value }
    }

    fn is_plain_variable(&self, recordable: usize) -> bool {
        recordable < self.programs.compiled.variables.len()
    }

    fn decays(&self) -> &[Option<StepDecay>] {
        &self.programs.compiled.decays
    }

    fn observe_strip(
        &self,
        recordable: usize,
        first: usize,
        step: Step,
        state: &StateArrays,
        registers: &mut Vec<Register>,
        values: &mut [f64],
    ) {
        let Programs { compiled, observations, .. } = &*self.programs;
        if self.is_plain_variable(recordable) {
            return values.copy_from_slice(&state.column(recordable)[first..][..values.len()]);
        }
        let routine = &compiled.recordables[recordable].routine;
        let program = observations[recordable]
            .get_or_init(|| Executable::new(routine, &routine.programs[0], self.level));
        let result = routine.register_of(Slot::Result).expect("a recordable has a value");
        registers.resize(registers.len().max(routine.registers), Register::default());
        for (at, values) in values.chunks_mut(LANES).enumerate() {
            for (slot, Register(lanes)) in routine.slots.iter().zip(&mut *registers) {
                *lanes = match *slot {
                    Slot::State(nth) => state.column(nth)[first..].as_chunks().0[at],
                    Slot::Derived(nth) => self.derived.column(nth)[first..].as_chunks().0[at],
                    _ => [f64::from(step) * self.dt_ms; LANES],
                };
            }
            program.run(registers, values.len());
            values.copy_from_slice(&registers[result].0[..values.len()]);
        }
    }
}

fn model_of(dynamics: &Dynamics) -> &EquationModel {
    let Dynamics::Equations(model) = dynamics else { unreachable!("a population keeps its model") };
    model
}

fn batches(neurons: Range<usize>) -> impl Iterator<Item = Range<usize>> {
    neurons.clone().step_by(LANES).map(move |first| first..neurons.end.min(first + LANES))
}

/// The registers in which a routine leaves the first so many slots of a kind.
fn registers_of(routine: &Routine, slot: fn(usize) -> Slot, count: usize) -> Vec<usize> {
    (0..count).map(|nth| routine.register_of(slot(nth)).expect("the routine sets each of these")).collect()
}
