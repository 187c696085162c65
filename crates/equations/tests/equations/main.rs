//! The language on its own: definitions go in, and single neurons are stepped.

mod errors;
mod fuzz;
mod generated;
mod language;
mod math;
mod methods;
mod silent;
mod time;
mod units;

use fearless_simd::Level;
use ranvier_equations::{
    Compiled, Definition, DefinitionError, Parameter, Register, Routine, Slot, StepOutcome, Usage,
};

const DT_MS: f64 = 0.1;
/// That of all spikes at a receptor that takes them one by one.
const SPIKE_WEIGHT: f64 = 0.5;

fn equations(text: &str) -> Definition {
    Definition { equations: text.into(), ..Definition::default() }
}

fn compile(definition: &Definition, parameters: &[(&str, &[f64])]) -> Result<Compiled, DefinitionError> {
    let parameter = |&(name, items): &(&str, &[f64])| Parameter {
        name: name.into(),
        items: items.iter().copied().map(Some).collect(),
    };
    let parameters: Vec<_> = parameters.iter().map(parameter).collect();
    definition.compile(Usage {
        dt_ms: DT_MS,
        size: 1,
        parameters: &parameters,
        functions: &[],
        initialised: &[],
    })
}

/// One neuron, alone in its registers.
struct Neuron {
    model: Compiled,
    state: Vec<f64>,
    /// The parameters that differ by neuron, and what follows from them.
    own: Vec<f64>,
    derived: Vec<f64>,
    steps: u32,
    /// How often a substep has been tried.
    tries: u32,
}

impl Neuron {
    fn new(definition: &Definition, parameters: &[(&str, &[f64])]) -> Self {
        Self::of(compile(definition, parameters).unwrap_or_else(|error| panic!("{error}")))
    }

    fn of(model: Compiled) -> Self {
        Self::with_own(model, &[])
    }

    /// `own` has a number for each item of each parameter.
    fn with_own(model: Compiled, own: &[f64]) -> Self {
        let (state, own, derived) = (vec![0.0; model.state_len], own.to_vec(), vec![0.0; model.derived_len]);
        let mut neuron = Self { model: model.clone(), state, own, derived, steps: 0, tries: 0 };
        let mut registers = neuron.load(&model.derive, &[]);
        model.derive.run(Level::baseline(), &mut registers, 1);
        for (nth, value) in neuron.derived.iter_mut().enumerate() {
            *value = registers[model.derive.register_of(Slot::Derived(nth)).unwrap()].0[0];
        }
        let mut registers = neuron.load(&model.initialize, &[]);
        model.initialize.run(Level::baseline(), &mut registers, 1);
        neuron.store(&model.initialize, &registers);
        neuron
    }

    /// Takes a step in which these `weights` arrive at the first receptors.
    fn step(&mut self, weights: &[f64]) -> StepOutcome {
        let (step, level) = (self.model.step.clone(), Level::baseline());
        let mut registers = self.load(&step.0, weights);
        step.begin().run(level, &mut registers, 1);
        while let Some((substep, _)) =
            step.substep().filter(|&(_, unfinished)| registers[unfinished].0[0] != 0.0)
        {
            substep.run(level, &mut registers, 1);
            self.tries += 1;
        }
        while let Some((arrival, _)) = step.arrival().filter(|&(_, waiting)| registers[waiting].0[0] != 0.0) {
            arrival.run(level, &mut registers, 1);
        }
        step.end().run(level, &mut registers, 1);
        self.store(&step.0, &registers);
        self.steps += 1;
        StepOutcome::of(registers[step.0.register_of(Slot::Result).unwrap()].0[0])
    }

    /// Takes so many steps without input, and gives those in which it fires.
    fn run(&mut self, steps: u32) -> Vec<u32> {
        let fired = (0..steps).filter_map(|_| match self.step(&[]) {
            StepOutcome::Silent => None,
            StepOutcome::Fired => Some(self.steps),
            other => panic!("{other:?} in step {}", self.steps),
        });
        fired.collect()
    }

    fn get(&self, name: &str) -> f64 {
        let recordable = self.model.recordables.iter().find(|it| it.name == name).expect(name);
        recordable.routine.evaluate(|slot| self.input(slot, &[]))
    }

    fn input(&self, slot: Slot, weights: &[f64]) -> f64 {
        match slot {
            Slot::State(nth) => self.state[nth],
            Slot::Parameter(item) => self.own[item],
            Slot::Derived(nth) => self.derived[nth],
            Slot::Weight(receptor) => weights.get(receptor).copied().unwrap_or(0.0),
            Slot::SpikeWeight(_) => SPIKE_WEIGHT,
            Slot::Time | Slot::StepStart => f64::from(self.steps) * DT_MS,
            Slot::Current => 0.0,
            Slot::Uniform(_) | Slot::SpikeUniform(_) | Slot::SharedUniform(_) => 0.25,
            // Nothing may depend on what these held before.
            _ => f64::NAN,
        }
    }

    fn load(&self, routine: &Routine, weights: &[f64]) -> Vec<Register> {
        let mut registers = vec![Register::default(); routine.registers];
        registers
            .iter_mut()
            .zip(&routine.slots)
            .for_each(|(register, &slot)| register.0[0] = self.input(slot, weights));
        registers
    }

    fn store(&mut self, routine: &Routine, registers: &[Register]) {
        for (nth, value) in self.state.iter_mut().enumerate() {
            *value = registers[routine.register_of(Slot::State(nth)).unwrap()].0[0];
        }
    }
}

#[track_caller]
fn assert_close(found: f64, wanted: f64, within: f64) {
    assert!((found - wanted).abs() <= within, "{found} is not within {within} of {wanted}");
}
