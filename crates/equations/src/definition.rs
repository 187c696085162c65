//! What the compiler is given.

use serde::{Deserialize, Serialize};

use crate::error::{DefinitionPart, Result, TextLocation};
use crate::syntax::{self, EquationKind, NumberKind};
use crate::units::Dimension;

/// The texts of a neuron model. An empty one is left out.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Definition {
    /// Differential equations, named expressions and further state variables.
    pub equations: String,
    /// How the differential equations are solved.
    pub method: SolverMethod,
    /// For [`SolverMethod::Rkf45`]: the error that a substep may have in each variable. By default it follows their sizes.
    pub tolerance: String,
    /// What is added to the tolerance for each unit by which the variable changes in the substep.
    pub slope_tolerance: String,
    /// The name of each receptor, and the statements for a spike with a `weight`. They act in this order.
    pub receptors: Vec<(String, String)>,
    /// The names of those that take each weight as it was passed on, one after the other: by the time at which the spikes
    /// were fired, and then by their sources.
    // Gives the bits of Brian's additions, for weights of any size. No receptor is so by default, since a sum is
    // quicker. Name one where a result may hang on the last bit (journal/ordered-receptors.md).
    pub ordered_receptors: Vec<String>,
    /// Whether a variable that decays stays above 0 for as long as it is a normal number, and not just down to 1e-50.
    // Gives Brian's answer for `g > 0` and `log(g)` after a long silence. It is off because subnormal numbers are slow on
    // some CPUs. Turn it on where such values mean something (journal/bugs/brian-extreme-values.md).
    pub keeps_tiny_values: bool,
    /// Statements that are run in every step, after the input and before the threshold.
    pub update: String,
    /// The condition under which a neuron fires.
    pub threshold: String,
    /// Statements that are run when it does.
    pub reset: String,
    /// The variable that says, after that, how many spikes it fires in the step. Without one it fires one.
    pub spike_count: String,
    /// Whether the threshold is tested after each substep of [`SolverMethod::Rkf45`], and not once in a step.
    // Lets a voltage that runs away at a spike be reset in time, as in NEST; its own gain and cost were not
    // measured. It is off because Brian tests once in a step. Turn it on for neurons such as the adaptive
    // exponential one (journal/equations.md, journal/bugs/input-past-the-threshold-is-missed.md).
    pub reset_within_step: bool,
    /// Whether a step's input and its update then come after its first substep, and not at its end.
    // Gives the spikes of NEST's adaptive neurons whose input is a jump of the voltage: all of 1,653, where 78% were on
    // NEST's step without it. It is off because input then comes too early. Turn it on only to copy such a model
    // (journal/synapse-equations.md).
    pub input_within_step: bool,
    /// How long it is refractory, or the condition under which it stays so.
    pub refractory: String,
    /// Whether the threshold is tested even while it is refractory.
    // Gives NEST's spike for a refractory neuron that is put above its threshold: at 1.1 ms and not at 3.2,
    // in the case that was measured. It is off because in Brian and most models such a neuron cannot fire.
    // Turn it on to copy a model that always tests (journal/bugs/multisynapse-waits-while-refractory.md).
    pub fires_while_refractory: bool,
    /// Statements that set the state at time 0.
    pub initial: String,
    /// Conditions that the parameters must meet, one on each line.
    pub requires: String,
}

/// A variable as the equations declare it. If it has no derivative, a parameter of the same name can take its place.
#[derive(Clone, Debug, PartialEq)]
pub struct Declaration {
    /// Without its index, if it is a list.
    pub name: String,
    /// What it measures.
    pub dimension: Dimension,
    /// Which numbers it can hold.
    pub kind: NumberKind,
    /// Whether it is clear that a plain number is in the unit in which it is held. It is not after `: Hz`.
    pub fits_plain_numbers: bool,
    /// Whether it is `(constant)` and nothing sets it. Such a name is meant as a parameter, whose default is 0.
    pub is_parameter: bool,
    /// Whether it is `(shared)`, and so has to be the same for all neurons.
    pub is_shared: bool,
    /// Whether it has a differential equation.
    pub has_derivative: bool,
}

impl Definition {
    /// What the equations say of their variables, which does not depend on any parameter.
    pub fn declarations(&self) -> Result<Vec<Declaration>> {
        let equations = syntax::equations(TextLocation::field("equations", &self.equations))?;
        let initial = syntax::statements(TextLocation::field("initial", &self.initial))?;
        let variables = equations.iter().filter(|it| !matches!(it.kind, EquationKind::Subexpression(_)));
        let declarations = variables.map(|it| Declaration {
            name: it.name.name.to_owned(),
            dimension: it.unit.dimension,
            kind: it.unit.kind,
            fits_plain_numbers: it.unit.fits_plain_numbers,
            is_parameter: it.flags.constant
                && it.name.index.is_none()
                && initial.iter().all(|statement| statement.target.name != it.name.name),
            is_shared: it.flags.shared,
            has_derivative: matches!(it.kind, EquationKind::Differential(_)),
        });
        Ok(declarations.collect())
    }

    /// The names of the variables that the receptor at this place in [`Self::receptors`] changes.
    pub fn changed_by_receptor(&self, at: usize) -> Result<Vec<&str>> {
        let statements =
            syntax::statements(TextLocation::new(DefinitionPart::Receptor(at), &self.receptors[at].1))?;
        Ok(statements.iter().map(|statement| statement.target.name).collect())
    }
}

/// A way to solve differential equations.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum SolverMethod {
    /// Runge-Kutta-Fehlberg, with substeps that each neuron chooses for itself, as in NEST.
    #[default]
    Rkf45,
    /// The exact solution of linear equations whose coefficients do not change.
    Exact,
    /// Exact for each variable while the others are held still.
    ExponentialEuler,
    /// Forward Euler, which with noise is Euler-Maruyama.
    Euler,
    /// The midpoint method.
    Rk2,
    /// Heun's method, which takes the mean of the slopes at both ends of the step.
    Heun,
    /// The classical Runge-Kutta method.
    Rk4,
}

impl SolverMethod {
    /// Each with its name in a model.
    pub const NAMED: [(&str, Self); 7] = [
        ("rkf45", Self::Rkf45),
        ("exact", Self::Exact),
        ("exponential_euler", Self::ExponentialEuler),
        ("euler", Self::Euler),
        ("rk2", Self::Rk2),
        ("heun", Self::Heun),
        ("rk4", Self::Rk4),
    ];

    /// Its name in a model.
    pub fn name(self) -> &'static str {
        Self::NAMED.iter().find(|(_, method)| *method == self).map_or("", |(name, _)| name)
    }

    /// The method with this name, or with one that Brian 2 has for it.
    pub fn named(name: &str) -> Option<Self> {
        let others = [("linear", Self::Exact), ("gsl", Self::Rkf45), ("gsl_rkf45", Self::Rkf45)];
        Self::NAMED.into_iter().chain(others).find(|named| named.0 == name).map(|named| named.1)
    }
}

/// How one population uses a definition.
#[derive(Clone, Copy, Debug)]
pub struct Usage<'a> {
    /// The length of a step.
    pub dt_ms: f64,
    /// The number of its neurons.
    pub size: u32,
    /// All parameters of the model that are numbers.
    pub parameters: &'a [Parameter],
    /// Those that are functions of time.
    pub functions: &'a [SampledFunction],
    /// The variables that the population gives initial values of its own.
    pub initialised: &'a [&'a str],
}

impl Usage<'_> {
    /// Such a value for a neuron that is left to the definition.
    pub const NOT_GIVEN: f64 = f64::INFINITY;
}

/// A parameter, or a list of them.
#[derive(Clone, Debug, PartialEq)]
pub struct Parameter {
    /// As it is declared: `tau_m`, or for a list with its index, `tau_syn[k]`.
    pub name: String,
    /// One item, unless it is a list. `None` is an item that differs between neurons.
    pub items: Vec<Option<f64>>,
}

/// A function of time, each of whose samples holds for an interval. The first also holds before 0, and the last for ever.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SampledFunction {
    /// By which the equations call it.
    pub name: String,
    /// The time from one sample to the next.
    pub interval_ms: f64,
    /// How many values it has at each time, if a second argument chooses among them.
    pub columns: Option<usize>,
    /// Those of the first time, then those of the second, and so on. There is at least one.
    pub values: Vec<f64>,
}
