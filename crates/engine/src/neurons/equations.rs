//! Neurons that follow compiled equations. This feeds the programs of `ranvier_equations`, a batch at a time.

use std::ops::Range;
use std::sync::{Arc, OnceLock};

use fearless_simd::prelude::*;
use fearless_simd::{Level, f64x8};
use ranvier_equations::{Compiled, Executable, LANES, Register, Requirement, Routine, Slot, StepOutcome};
use ranvier_model::{Dynamics, EquationModel, Network, NeuronValue, SpikeTrains, Step, Value};
use ranvier_random::Purpose;
use ranvier_simd::{dispatch, set_bits};

use super::iaf_kernel::take;
use super::keys::PopulationKeys;
use super::model::{NeuronModel, StepOutput, StripInput};
use super::state::{STRIP, StateArrays};
use super::values;
use super::words::Words;
use super::workspace::{StepPrograms, Workspace, copy, nonzero_lanes};
use crate::FaultKind;

/// What the blocks of a population share. It has none of the values by neuron, so that an edit of those need not copy them.
pub struct Programs {
    compiled: Compiled,
    /// The threads compile those of many populations side by side, at their first steps.
    step: OnceLock<StepPrograms>,
    /// For each recordable, once it is read of whole strips.
    observations: Vec<OnceLock<Executable>>,
    spike_weights: Vec<Option<f64>>,
}

pub struct EquationNeurons {
    level: Level,
    programs: Arc<Programs>,
    keys: PopulationKeys,
    dt_ms: f64,
    /// The first neuron, counted from the start of the population.
    first: u32,
    len: usize,
    /// What follows from each neuron's own parameters: all of it for the first batch, then for the second, and so on.
    derived: Vec<Register>,
    /// Where a step leaves each part of the state, and its outcome.
    state_registers: Vec<usize>,
    outcome_register: usize,
    /// The same for the number of its spikes, if that may be more than one.
    count_register: Option<usize>,
    /// The first neuron whose drawn parameters break a requirement, with the text of that.
    misfit: Option<(usize, String)>,
}

impl Programs {
    pub fn of(model: &EquationModel) -> Arc<Self> {
        let step = OnceLock::new();
        let observations = model.compiled.recordables.iter().map(|_| OnceLock::new()).collect();
        Arc::new(Self {
            compiled: model.compiled.clone(),
            step,
            observations,
            spike_weights: model.spike_weights.clone(),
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
            programs,
            keys,
            dt_ms,
            first: neurons.start,
            len: neurons.len(),
            derived: vec![Register::default(); neurons.len().div_ceil(LANES) * compiled.derived_len],
            state_registers: registers_of(&compiled.step.0, Slot::State, compiled.state_len),
            outcome_register: compiled.step.0.register_of(Slot::Result).expect("a step has an outcome"),
            count_register: (compiled.variables.iter().position(|it| *it == model.definition.spike_count))
                .and_then(|nth| compiled.step.0.register_of(Slot::State(nth))),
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
            for (derived, &register) in
                self.derived[batch.start / LANES * derived_len..].iter_mut().zip(&registers)
            {
                *derived = workspace.registers[register];
            }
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
                Slot::Uniform(stream) => (&uniform, key(Purpose::InitialNoise, stream)),
                Slot::SharedUniform(stream) => {
                    return lanes.fill(values::draw(&uniform, key(Purpose::InitialNoise, stream), 0));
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

    fn step_programs(&self) -> &StepPrograms {
        self.programs.step.get_or_init(|| StepPrograms::new(self.level, &self.programs.compiled.step))
    }

    fn derived(&self, neuron: usize, nth: usize) -> &[f64; LANES] {
        &self.derived[neuron / LANES * self.programs.compiled.derived_len + nth].0
    }

    /// Puts the state and the input of a `batch` of a strip into the registers.
    fn load(
        &self,
        batch: &Range<usize>,
        state: &StateArrays,
        input: &mut StripInput,
        workspace: &mut Workspace,
    ) {
        let at = batch.start % STRIP / LANES;
        dispatch!(self.level, simd => workspace.load(&self.programs.compiled.step.0, #[inline(always)] |slot, lanes| match slot {
            Slot::State(nth) => copy(simd, &state.column(nth).as_chunks().0[batch.start / LANES], lanes),
            Slot::Derived(nth) => copy(simd, self.derived(batch.start, nth), lanes),
            Slot::Weight(receptor) => {
                let drive = input.drive.of(receptor)[at * LANES..][..LANES].as_chunks().0;
                let sums = input.sums.of(receptor)[batch.start..][..LANES].as_chunks_mut().0;
                for (nth, weights) in lanes.as_chunks_mut().0.iter_mut().enumerate() {
                    *weights = take(simd, &mut sums[nth]).mul_add_precise(input.quantum, f64x8::load_array(simd, drive[nth])).to_array();
                }
            }
            Slot::SpikeWeight(receptor) => lanes.fill(self.programs.spike_weights[receptor].unwrap_or(1.0)),
            Slot::Current => match input.own_currents_pa {
                Some(own_pa) => *lanes = own_pa.as_chunks().0[at].map(|own_pa| input.current_pa + own_pa),
                None => lanes.fill(input.current_pa),
            },
            Slot::Time | Slot::StepStart => lanes.fill(f64::from(input.step - 1) * self.dt_ms),
            Slot::Uniform(stream) => {
                let key = self.keys.noise.child(Purpose::EquationNoise, stream as u32);
                let mut words = Words::<LANES>::default();
                let words = words.draw(simd, key, self.first + batch.start as u32, batch.len(), input.step);
                for (lane, &word) in lanes.iter_mut().zip(words) {
                    *lane = uniform(word);
                }
            }
            Slot::SharedUniform(stream) => {
                let key = self.keys.noise.child(Purpose::EquationNoise, stream as u32);
                lanes.fill(uniform(key.words([0, input.step])[0]));
            }
            _ => {}
        }));
    }

    /// Goes on with the step of the neurons in the registers. Gives a bit for each lane that was set aside.
    fn advance(&self, workspace: &mut Workspace, lanes: usize, neuron_in: impl Fn(usize) -> u32) -> u64 {
        let step = workspace.step;
        let draw = |stream: usize, neuron, round| {
            let key =
                self.keys.noise.child(Purpose::EquationNoise, stream as u32).child(Purpose::Attempt, round);
            uniform(key.words([self.first + neuron, step])[0])
        };
        workspace.advance(self.level, self.step_programs(), lanes, neuron_in, draw)
    }

    /// Notes the spikes and the faults of those of so many `lanes` that have finished their step.
    fn note_outcomes(
        &self,
        lanes: usize,
        unfinished: u64,
        neuron_in: impl Fn(usize) -> u32,
        output: &mut StepOutput,
    ) {
        let registers = &output.workspace.registers;
        for lane in
            set_bits(nonzero_lanes(self.level, &registers[self.outcome_register], lanes) & !unfinished)
        {
            let worst = || self.worst_variable(|nth| registers[self.state_registers[nth]].0[lane]);
            let fault = match StepOutcome::of(registers[self.outcome_register].0[lane]) {
                StepOutcome::Silent => continue,
                StepOutcome::Fired => {
                    let count = self.count_register.map_or(1.0, |register| registers[register].0[lane]);
                    if (1..=SpikeTrains::ROOM_IN_A_STEP).contains(&(count as u32)) && count.fract() == 0.0 {
                        output.fired.extend(std::iter::repeat_n(neuron_in(lane), count as usize));
                        continue;
                    }
                    FaultKind::SpikeCount { count }
                }
                StepOutcome::FiredAgain => FaultKind::FiredTwice,
                StepOutcome::NotFinite => match worst() {
                    (variable, value) if !value.is_finite() => FaultKind::NotFinite { variable, value },
                    _ => FaultKind::UndecidedFiring,
                },
                StepOutcome::TooStiff => {
                    let (variable, value) = worst();
                    FaultKind::TooStiff { variable, value }
                }
            };
            if output.fault.as_ref().is_none_or(|(first, _)| neuron_in(lane) < *first) {
                output.fault = Some((neuron_in(lane), fault));
            }
        }
    }

    /// The first variable that is NaN, or else the largest, with its value.
    fn worst_variable(&self, value_of: impl Fn(usize) -> f64) -> (String, f64) {
        let variables =
            self.programs.compiled.variables.iter().enumerate().map(|(nth, name)| (name, value_of(nth)));
        let worst = variables.min_by(|a, b| b.1.abs().total_cmp(&a.1.abs()));
        worst.map_or((String::new(), 0.0), |(name, value)| (name.clone(), value))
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

    fn step(
        &self,
        neurons: Range<usize>,
        state: &mut StateArrays,
        input: &mut StripInput,
        output: &mut StepOutput,
    ) {
        let step = self.step_programs();
        output.workspace.step = input.step;
        let Compiled { receptors, step: routine, .. } = &self.programs.compiled;
        for unread in (0..receptors.len()).filter(|&it| routine.0.register_of(Slot::Weight(it)).is_none()) {
            input.sums.of(unread)[neurons.clone()].fill(0);
        }
        for batch in batches(neurons) {
            let (workspace, neuron_in) = (&mut output.workspace, |lane| (batch.start + lane) as u32);
            self.load(&batch, state, input, workspace);
            step.begin.run(&mut workspace.registers, batch.len());
            let unfinished = self.advance(workspace, batch.len(), neuron_in);
            // What this writes for the unfinished neurons is overwritten when they finish.
            workspace.store(self.level, &self.state_registers, batch.start, state);
            self.note_outcomes(batch.len(), unfinished, neuron_in, output);
        }
    }

    fn finish_step(&self, _: Step, state: &mut StateArrays, output: &mut StepOutput) {
        let (step, mut room) = (self.step_programs(), [0; LANES]);
        while let neurons @ [_, ..] = output.workspace.resume(step, &mut room) {
            let unfinished = self.advance(&mut output.workspace, neurons.len(), |lane| neurons[lane]);
            for (lane, &neuron) in neurons.iter().enumerate().filter(|(lane, _)| unfinished >> lane & 1 == 0)
            {
                for (variable, &register) in self.state_registers.iter().enumerate() {
                    *state.variable_mut(neuron as usize, variable) =
                        output.workspace.registers[register].0[lane];
                }
            }
            self.note_outcomes(neurons.len(), unfinished, |lane| neurons[lane], output);
        }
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
            Slot::Derived(nth) => self.derived(neuron, nth)[neuron % LANES],
            _ => f64::from(step) * self.dt_ms,
        });
        // A subexpression may be NaN while the state is sound, and CPUs differ in the bits that they give a NaN.
        if value.is_nan() { f64::NAN } else { value }
    }

    fn is_plain_variable(&self, recordable: usize) -> bool {
        recordable < self.programs.compiled.variables.len()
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
                    Slot::Derived(nth) => *self.derived(first + at * LANES, nth),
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

/// A number strictly between 0 and 1.
#[inline(always)]
fn uniform(word: u32) -> f64 {
    (f64::from(word) + 0.5) / (1u64 << 32) as f64
}

fn batches(neurons: Range<usize>) -> impl Iterator<Item = Range<usize>> {
    neurons.clone().step_by(LANES).map(move |first| first..neurons.end.min(first + LANES))
}

/// The registers in which a routine leaves the first so many slots of a kind.
fn registers_of(routine: &Routine, slot: fn(usize) -> Slot, count: usize) -> Vec<usize> {
    (0..count).map(|nth| routine.register_of(slot(nth)).expect("the routine sets each of these")).collect()
}
