//! Neuron models written as equations, in the notation of Brian 2. `docs/equations.md` describes the language.
//!
//! [`Definition::compile`] turns the texts of a model into straight-line programs: the solver, the input, the
//! threshold and the reset all become plain arithmetic on one neuron's numbers. The interpreter, or an [`Executable`]'s
//! machine code, then runs it on many neurons at once.
//! Nothing here knows of model files, networks or random number generators.
//!
//! ```text
//! texts ─► syntax ─► system ─► solvers, step ─► codegen ─► machine
//!           trees    └──── expressions in one `graph` ────┘   programs, and their interpreter
//! ```
//!
//! All values are held in one set of `units`. The check of `dimensions` reads the trees, and changes no result.

mod codegen;
mod compiled;
mod definition;
mod dimensions;
mod error;
mod formula;
mod graph;
mod machine;
mod response;
mod solvers;
mod step;
mod synapse;
mod syntax;
mod system;
mod units;

pub use compiled::{Addition, Compiled, Recordable, Requirement};
pub use definition::{Declaration, Definition, Parameter, SampledFunction, SolverMethod, Usage};
pub use dimensions::{Dimensions, KnownUnits};
pub use error::{DefinitionError, DefinitionPart, misspelt_name, pasted_character};
pub use formula::{Formula, Interval};
pub use machine::{
    ColumnRoutine, ColumnScratch, Executable, LANES, Program, Register, Routine, SilentScratch, SilentStep,
    Slot, Stream, Ticks, Tuning,
};
pub use step::refractory_step_of;
/// `exp` and `log` with the same bits on every CPU, for kernels that are written by hand.
pub mod math {
    use ranvier_jit::Vector;

    /// Gives 0 in place of a subnormal number.
    #[inline(always)]
    pub fn exp<V: Vector>(x: V) -> V {
        crate::machine::math::exp(x)
    }

    /// Subnormal numbers count as 0.
    #[inline(always)]
    pub fn log<V: Vector>(x: V) -> V {
        crate::machine::math::log::<false, V>(x)
    }
}
pub use step::{MOST_SUBSTEPS, StepDecay, StepOutcome, StepRoutine};
pub use synapse::{
    CompiledSynapse, DriftingWeight, EventRoutines, OF_SOURCE, OF_TARGET, ReadOfSource, SharedForm,
    SharedVariables, SummedVariable, Sweep, SynapseDefinition, SynapsePass, SynapsePasses, TargetStatements,
    TargetVariable,
};
pub use syntax::NumberKind;
pub use system::nearest_steps;
pub use units::{Dimension, Quantity, Unit};
