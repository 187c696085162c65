//! A step of neurons that follow equations.
//!
//! Nearly all neurons of a step stay silent, and take the model's [`SilentStep`]: one loop over their state. The few that
//! it rejects, mostly because they fire, are gathered from all over the block, and take the model's whole routine
//! together. Both ways give the same bits. Where very many are rejected, all neurons take the whole routine at once.
//!
//! Input with a delay of 0 comes ahead of the step. It has a routine of its own, which is run in the same two ways.

use std::cell::{Cell, RefCell};
use std::ops::Range;
use std::sync::OnceLock;

use ranvier_equations::{
    Compiled, LANES, Register, SilentStep, Slot, StepOutcome, StepRoutine, Stream, Tuning,
};
use ranvier_model::SpikeTrains;
use ranvier_random::Purpose;
use ranvier_simd::{dispatch, set_bits};

use super::inputs::{Input, Sources, uniform};
use super::{EquationNeurons, Programs, batches, registers_of};
use crate::FaultKind;
use crate::neurons::equation_scratch::EquationScratch;
use crate::neurons::keys::PopulationKeys;
use crate::neurons::model::{StepOutput, StripInput};
use crate::neurons::state::StateArrays;
use crate::neurons::workspace::{StepPrograms, Workspace, copy, nonzero_lanes};

/// If the silent step rejects more than one neuron in so many, it costs more than it saves.
const NEURONS_FOR_A_REJECTION: usize = 8;
/// It is then tried again after at most so many steps.
const LONGEST_PAUSE: u32 = 63;

/// When a block goes without the silent step. That decides only the speed, so it is no part of the neurons' state.
#[derive(Clone, Copy, Default)]
struct SilentPauses {
    steps_left: u32,
    /// The length of the last pause, or 0 if the silent step has paid since. A single burst then leads to a short one.
    length: u32,
}

impl SilentPauses {
    fn after_step(self, has_paid: bool) -> Self {
        match self.steps_left {
            1.. => Self { steps_left: self.steps_left - 1, ..self },
            0 if has_paid => Self::default(),
            0 => {
                let length = LONGEST_PAUSE.min(2 * self.length + 1);
                Self { steps_left: length, length }
            }
        }
    }
}

/// The machine code of one of a model's two routines: its step, or the one for its early input.
#[derive(Default)]
pub struct StageCode {
    programs: OnceLock<StepPrograms>,
    /// For steps in which all neurons have the same current, and for those in which they have not.
    silent_steps: [OnceLock<Option<SilentStep>>; 2],
}

/// What a block needs to run one of those routines.
pub struct Stage {
    /// For each slot, where its numbers come from.
    inputs: Vec<Input>,
    /// Where the routine leaves each part of the state, and its outcome.
    state_registers: Vec<usize>,
    outcome_register: usize,
    silent_pauses: Cell<SilentPauses>,
    /// One for each of the silent steps. They too decide only the speed.
    tunings: [RefCell<Tuning>; 2],
    /// Which of those the neurons are taking in this step.
    running: Cell<Option<usize>>,
}

impl Stage {
    pub fn new(StepRoutine(routine): &StepRoutine, programs: &Programs, keys: PopulationKeys) -> Self {
        Self {
            inputs: Input::all_of(routine, &programs.spike_weights, keys),
            state_registers: registers_of(routine, Slot::State, programs.compiled.state_len),
            outcome_register: routine.register_of(Slot::Result).expect("a step has an outcome"),
            silent_pauses: Cell::default(),
            tunings: Default::default(),
            running: Cell::default(),
        }
    }
}

/// Takes some neurons through one of their model's routines.
pub struct Stepper<'a> {
    neurons: &'a EquationNeurons,
    stage: &'a Stage,
    routine: &'a StepRoutine,
    code: &'a StageCode,
    is_early_input: bool,
}

impl<'a> Stepper<'a> {
    pub fn of_step(neurons: &'a EquationNeurons) -> Self {
        let Programs { compiled, step: code, .. } = &*neurons.programs;
        Self { neurons, stage: &neurons.step, routine: &compiled.step, code, is_early_input: false }
    }

    pub fn of_early_input(neurons: &'a EquationNeurons) -> Self {
        let programs @ Programs { compiled: Compiled { early_input: routine, .. }, early_input: code, .. } =
            &*neurons.programs;
        let stage = neurons.early_input.get_or_init(|| Box::new(Stage::new(routine, programs, neurons.keys)));
        Self { neurons, stage, routine, code, is_early_input: true }
    }

    /// Takes the step of a `strip`, but for the neurons that it leaves to [`Self::finish_put_off`].
    pub fn step_strip(
        &self,
        strip: Range<usize>,
        state: &mut StateArrays,
        input: &mut StripInput,
        output: &mut StepOutput,
    ) {
        let EquationScratch { workspace, inputs, silent, .. } = &mut output.equations;
        workspace.step = input.step;
        if strip.start == 0 && !self.neurons.programs.compiled.ordered_receptors.is_empty() {
            workspace.ordered.begin(input.sums, self.neurons.len, input.quantum.recip() as i64);
        }
        inputs.add_sums(self.neurons, &strip, input);
        let silent_step = self.silent_step(input).filter(|_| self.stage.silent_pauses.get().steps_left == 0);
        if let Some(silent_step) = silent_step.filter(|_| strip.start == 0) {
            let value_in = |register: usize| self.stage.inputs[register].shared_value(self.neurons, input);
            self.stage.running.set(Some(variant(input)));
            silent_step.begin(|register| value_in(register).expect("the slot was shared before"), silent);
        }
        match silent_step {
            _ if self.is_early_input
                && input.drive.is_empty(self.neurons.programs.compiled.receptors.len()) => {}
            Some(silent_step) => self.step_silent_neurons(silent_step, strip, state, input, output),
            None => self.step_by_batches(strip, state, input, output),
        }
    }

    /// Finishes the step of the neurons that were rejected by the silent step, or set aside for more substeps.
    pub fn finish_put_off(&self, state: &mut StateArrays, output: &mut StepOutput) {
        let rejections = std::mem::take(&mut output.equations.rejections);
        let has_paid = rejections * NEURONS_FOR_A_REJECTION <= self.neurons.len;
        self.stage.silent_pauses.update(|pauses| pauses.after_step(has_paid));
        self.step_gathered(state, output);
        while output.equations.workspace.has_set_aside() {
            let mut room = [0; LANES];
            let neurons = output.equations.workspace.resume(self.step_programs(), &mut room);
            self.finish_scattered(neurons, state, output);
        }
        output.equations.workspace.ordered.end();
        if let Some(nth) = self.stage.running.take()
            && let Some(Some(silent_step)) = self.code.silent_steps[nth].get()
        {
            let needless = rejections.saturating_sub(output.fired.len());
            silent_step.end(
                (self.routine, &mut self.stage.tunings[nth].borrow_mut()),
                self.neurons.len,
                needless,
            );
        }
    }

    fn sources(&self) -> Sources<'a> {
        Sources { neurons: self.neurons, of_slots: &self.stage.inputs }
    }

    fn silent_step(&self, input: &StripInput) -> Option<&SilentStep> {
        let is_shared = |slot| {
            let source = self.routine.0.register_of(slot).map(|register| self.stage.inputs[register]);
            source.is_some_and(|source| source.shared_value(self.neurons, input).is_some())
        };
        let silent_step = &self.code.silent_steps[variant(input)];
        silent_step.get_or_init(|| SilentStep::new(self.routine, is_shared, self.neurons.level)).as_ref()
    }

    fn step_programs(&self) -> &StepPrograms {
        let receptors = self.neurons.programs.compiled.receptors.len();
        self.code.programs.get_or_init(|| StepPrograms::new(self.neurons.level, self.routine, receptors))
    }

    fn step_silent_neurons(
        &self,
        silent_step: &SilentStep,
        strip: Range<usize>,
        state: &mut StateArrays,
        input: &StripInput,
        output: &mut StepOutput,
    ) {
        let EquationScratch { inputs, silent, rejected, rejections, .. } = &mut output.equations;
        let tuning = &mut *self.stage.tunings[variant(input)].borrow_mut();
        inputs.fill(self.sources(), &strip, input, |register| silent_step.reads(tuning, register));
        let column_of = |register| inputs.column(self.sources(), register, &strip, input);
        let input_of = |register| inputs.column(self.sources(), register, &strip, input);
        let state_of = |variable| &state.column(variable)[strip.start..];
        silent_step.show((self.routine, tuning), (&strip, self.neurons.len), state_of, input_of, silent);
        silent_step.run(tuning, state.columns_from(strip.start), column_of, strip.len(), silent, rejected);
        *rejections += rejected.len();

        while !output.equations.rejected.is_empty() {
            let EquationScratch { workspace, inputs, rejected, gathered, .. } = &mut output.equations;
            let places = &rejected[rejected.len().saturating_sub(LANES - gathered.len())..];
            workspace.make_room(&self.routine.0);
            for (variable, &register) in self.stage.state_registers.iter().enumerate() {
                let (column, lanes) =
                    (state.column(variable), &mut workspace.registers[register].0[gathered.len()..]);
                lanes
                    .iter_mut()
                    .zip(places)
                    .for_each(|(lane, &at)| *lane = column[strip.start + at as usize]);
            }
            for (register, Register(lanes)) in
                workspace.registers[..self.stage.inputs.len()].iter_mut().enumerate()
            {
                inputs.gather(
                    self.sources(),
                    register,
                    (&strip, input),
                    places,
                    &mut lanes[gathered.len()..],
                );
            }
            gathered.extend(places.iter().map(|place| strip.start as u32 + place));
            rejected.truncate(rejected.len() - places.len());
            if gathered.len() == LANES {
                self.step_gathered(state, output);
            }
        }
    }

    fn step_gathered(&self, state: &mut StateArrays, output: &mut StepOutput) {
        if output.equations.gathered.is_empty() {
            return;
        }
        let mut neurons = std::mem::take(&mut output.equations.gathered);
        self.step_programs().begin.run(&mut output.equations.workspace.registers, neurons.len());
        self.finish_scattered(&neurons, state, output);
        neurons.clear();
        output.equations.gathered = neurons;
    }

    /// Goes on with the step of some `neurons`, one in each lane of the registers, and stores those that finish it.
    fn finish_scattered(&self, neurons: &[u32], state: &mut StateArrays, output: &mut StepOutput) {
        let workspace = &mut output.equations.workspace;
        let unfinished = self.advance(workspace, neurons.len(), |lane| neurons[lane]);
        for (variable, &register) in self.stage.state_registers.iter().enumerate() {
            // What this writes for the unfinished neurons is overwritten when they finish.
            let column = state.column_mut(variable);
            for (&neuron, &value) in neurons.iter().zip(&workspace.registers[register].0) {
                column[neuron as usize] = value;
            }
        }
        self.note_outcomes(neurons.len(), unfinished, |lane| neurons[lane], output);
    }

    /// Has all neurons of a `strip` take the model's whole routine.
    fn step_by_batches(
        &self,
        strip: Range<usize>,
        state: &mut StateArrays,
        input: &StripInput,
        output: &mut StepOutput,
    ) {
        output.equations.inputs.fill(self.sources(), &strip, input, |_| true);
        output.equations.workspace.make_room(&self.routine.0);
        for batch in batches(strip.clone()) {
            let EquationScratch { workspace, inputs, .. } = &mut output.equations;
            dispatch!(self.neurons.level, simd => {
                for (variable, &register) in self.stage.state_registers.iter().enumerate() {
                    copy(simd, &state.column(variable)[batch.start..], &mut workspace.registers[register].0);
                }
                for (register, (source, Register(lanes))) in self.stage.inputs.iter().zip(&mut workspace.registers).enumerate() {
                    match source.shared_value(self.neurons, input) {
                        Some(value) => lanes.fill(value),
                        None if matches!(source, Input::None) => {}
                        None => copy(simd, &inputs.column(self.sources(), register, &strip, input)[batch.start - strip.start..], lanes),
                    }
                }
            });
            let neuron_in = |lane| (batch.start + lane) as u32;
            self.step_programs().begin.run(&mut workspace.registers, batch.len());
            let unfinished = self.advance(workspace, batch.len(), neuron_in);
            // What this writes for the unfinished neurons is overwritten when they finish.
            workspace.store(self.neurons.level, &self.stage.state_registers, batch.start, state);
            self.note_outcomes(batch.len(), unfinished, neuron_in, output);
        }
    }

    /// Goes on with the step of the neurons in the registers. Gives a bit for each lane that was set aside.
    fn advance(&self, workspace: &mut Workspace, lanes: usize, neuron_in: impl Fn(usize) -> u32) -> u64 {
        let step = workspace.step;
        let draw = |stream: Stream, neuron, round: u32| {
            // The spikes at the beginning of a step get other numbers than those at its end.
            let round = if self.is_early_input { !round } else { round };
            let key = self
                .neurons
                .keys
                .noise
                .child(Purpose::EquationNoise, stream.number)
                .child(Purpose::Attempt, round);
            uniform(key.words([self.neurons.first + neuron, stream.ticks.count(step)])[0])
        };
        workspace.advance(self.neurons.level, self.step_programs(), lanes, neuron_in, draw)
    }

    /// Notes the spikes and the faults of those of so many `lanes` that have finished their step.
    fn note_outcomes(
        &self,
        lanes: usize,
        unfinished: u64,
        neuron_in: impl Fn(usize) -> u32,
        output: &mut StepOutput,
    ) {
        let registers = &output.equations.workspace.registers;
        for lane in set_bits(
            nonzero_lanes(self.neurons.level, &registers[self.stage.outcome_register], lanes) & !unfinished,
        ) {
            let value_of = |nth: usize| registers[self.stage.state_registers[nth]].0[lane];
            let worst = || self.worst_variable(value_of);
            let fault = match StepOutcome::of(registers[self.stage.outcome_register].0[lane]) {
                StepOutcome::Silent => continue,
                StepOutcome::Fired => {
                    let count = self.neurons.programs.spike_count.map_or(1.0, value_of);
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
        let variables = self
            .neurons
            .programs
            .compiled
            .variables
            .iter()
            .enumerate()
            .map(|(nth, name)| (name, value_of(nth)));
        let worst = variables.min_by(|a, b| b.1.abs().total_cmp(&a.1.abs()));
        worst.map_or((String::new(), 0.0), |(name, value)| (name.clone(), value))
    }
}

/// Which of a routine's silent steps suits this `input`.
fn variant(input: &StripInput) -> usize {
    input.own_currents_pa.is_some().into()
}
