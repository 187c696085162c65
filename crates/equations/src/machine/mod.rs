//! Programs without branches, and the machine that runs them on many neurons at once.
//!
//! A register holds one number for each neuron, in its *lane*. Lanes never meet, so a neuron gets the same bits
//! whichever others it is run with. Every operation is made of IEEE arithmetic, so it also gets
//! the same bits on every CPU.

mod columns;
mod executable;
mod integral;
mod interpreter;
mod likeness;
pub mod math;
mod meaning;
mod silent;
mod stream;
mod tuning;

pub use ranvier_jit::{LANES, Register};
use serde::{Deserialize, Serialize};

pub use self::columns::{ColumnRoutine, ColumnScratch};
pub use self::executable::Executable;
pub use self::integral::{Arithmetic, LaneArithmetic};
pub use self::math::HIGHEST_WHOLE_POWER;
pub use self::silent::{SilentScratch, SilentStep};
pub use self::stream::{Stream, Ticks};
pub use self::tuning::Tuning;

/// A number with a meaning outside a program, which the caller puts into its register or takes from it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Slot {
    /// A part of the neuron's state: the model's variables, and then those of the solver and the refractory period.
    State(usize),
    /// An item of a parameter that differs between neurons. Items are counted through all parameters.
    Parameter(usize),
    /// The neuron's place in its population.
    Index,
    /// An entry of a matrix that follows from such parameters. The caller has nothing to do with it.
    MatrixEntry(usize),
    /// A number that follows from such parameters, and is worked out once for each neuron.
    Derived(usize),
    /// The initial value that the population gives this variable.
    Initial(usize),
    /// The sum of the weights that arrive at this receptor in this step.
    Weight(usize),
    /// The one weight that all spikes at this receptor have, if it takes them one by one. At an ordered receptor it is that
    /// of the next spike, and [`Self::Weight`] is the number of those that are left.
    SpikeWeight(usize),
    /// The current from outside the network, in pA.
    Current,
    /// The time at which the step begins, in ms.
    Time,
    /// The time at which the step begins, too. Solvers advance [`Slot::Time`] through the step, and leave this one alone.
    StepStart,
    /// A random number strictly between 0 and 1, from this stream.
    Uniform(Stream),
    /// The same, but drawn afresh for each run of [`StepRoutine::arrival`](crate::StepRoutine::arrival).
    SpikeUniform(Stream),
    /// The same, but one number for all neurons of the population.
    SharedUniform(Stream),
    /// The step in which an event reaches a synapse.
    EventStep,
    /// A variable of a synapse's target, as the synapse sees it then.
    OfTarget(usize),
    /// A variable of a synapse's source, likewise.
    OfSource(usize),
    /// The sum with this number, over all synapses of a projection onto one target.
    Sum(usize),
    /// What a routine gives back.
    Result,
    /// NaN if an event has found or left a variable of a synapse without a valid value, and any other number if not.
    Validity,
    /// Whether a neuron needs more substeps: 1 or 0.
    Unfinished,
    /// Whether a neuron has spikes left to take in this step: 1 or 0.
    SpikesWaiting,
    /// Something that one program of a routine leaves for the next. The caller only has to keep it.
    Local(usize),
}

/// Programs that share their registers.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Routine {
    /// What the first registers hold. The others hold nothing from one program to the next.
    pub slots: Vec<Slot>,
    /// How many registers it needs in all.
    pub registers: usize,
    /// In the order in which they run.
    pub programs: Vec<Program>,
}

impl Routine {
    /// The program of a routine that has just one.
    pub fn only_program(&self) -> &Program {
        &self.programs[0]
    }

    /// The register that holds `slot`, if any program reads or writes it.
    pub fn register_of(&self, slot: Slot) -> Option<usize> {
        self.slots.iter().position(|other| *other == slot)
    }

    /// Whether all that it does is to give a `slot` as its [`Slot::Result`].
    pub fn only_gives(&self, slot: Slot) -> bool {
        self.slots == [Slot::Result, slot] && self.instructions().all(|it| it.operation == Operation::Copy)
    }

    /// Whether any instruction reads a `register`.
    pub fn reads(&self, register: usize) -> bool {
        self.instructions().any(|it| it.operands.contains(&Operand::Register(register as u32)))
    }

    /// Whether any leaves its result there.
    pub fn writes(&self, register: usize) -> bool {
        self.instructions().any(|it| it.result as usize == register)
    }

    fn instructions(&self) -> impl Iterator<Item = &Instruction> {
        self.programs.iter().flat_map(|program| &program.instructions)
    }
}

/// A list of instructions.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Program {
    pub(crate) instructions: Vec<Instruction>,
    /// What [`Operation::Sample`] chooses from.
    pub(crate) samples: Vec<f64>,
}

impl Program {
    /// Its time, in units of one addition.
    pub fn cost(&self) -> f64 {
        self.instructions.iter().map(|instruction| instruction.operation.cost()).sum()
    }

    pub(crate) fn bytes(&self) -> usize {
        size_of_val(&self.instructions[..]) + size_of_val(&self.samples[..])
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Instruction {
    pub operation: Operation,
    /// Those that the operation does not take are ignored.
    pub operands: [Operand; 3],
    pub result: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Operand {
    Register(u32),
    Constant(f64),
}

/// An operation on `a`, `b` and `c`. A condition is 1 or 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Operation {
    Copy,
    /// A copy of a condition that seldom holds. A [`SilentStep`] takes it for 0, and rejects the lanes in which it is not.
    Seldom,
    Negate,
    Abs,
    Sqrt,
    Floor,
    Exp,
    /// `exp(a) - 1`
    Expm1,
    /// `(exp(a) - 1) / a`, which is 1 at 0.
    Exprel,
    Log,
    Sin,
    Cos,
    Arctan,
    /// The program's sample with the number `a`, or NaN if there is none.
    Sample,
    Add,
    Subtract,
    Multiply,
    Divide,
    /// As in Python: it is exact, and has the sign of `b`.
    Remainder,
    Power,
    /// These five give NaN if either operand is NaN, so that no NaN can pass for a valid answer.
    Min,
    Max,
    Less,
    LessOrEqual,
    Equal,
    /// Whether `a` is neither infinite nor NaN.
    IsFinite,
    /// `b` if `a` is not 0, and else `c`. It is NaN if `a` is.
    If,
    /// The same, but it gives `c` if `a` is NaN. This is for the solver's own choices.
    Select,
    /// `a * b + c`. This and the next two save a trip through memory. They round twice, like the plain pair.
    MultiplyAdd,
    /// `c - a * b`
    MultiplySubtract,
    /// `(a - b) * c`
    SubtractMultiply,
    /// `a * b + c`, rounded once. This and the next three are for solvers, which are not exact to the last bit anyway.
    FusedMultiplyAdd,
    FusedExp,
    /// `1 / exprel(a)`
    FusedInverseExprel,
    FusedLog,
    /// Replaces the matrix in the `a` registers from the result's on by the integral of its exponential over `b` ms.
    IntegralOfExponential,
}

impl Operation {
    fn cost(self) -> f64 {
        match self {
            Self::Divide | Self::Sqrt | Self::Sample => 8.0,
            Self::FusedExp => 9.0,
            Self::Exp | Self::Expm1 | Self::FusedLog | Self::Sin | Self::Cos => 12.0,
            Self::Log => 14.0,
            Self::Exprel | Self::FusedInverseExprel => 20.0,
            Self::Power | Self::Arctan => 45.0,
            Self::Remainder => 100.0,
            Self::Seldom => 0.0,
            _ => 1.0,
        }
    }
}
