//! Ways to solve differential equations. Each gives the new values as expressions of the old ones.

mod exact;
mod rkf45;
mod runge_kutta;
mod synaptic;

pub use self::exact::{exact, exponential_euler, have_fixed_coefficients};
pub use self::rkf45::{Attempt, attempt, attempt_whole_step};
use self::runge_kutta::{EULER, HEUN, MIDPOINT, RK4};
use crate::definition::SolverMethod;
use crate::error::{Result, TextLocation};
use crate::graph::{Graph, Id, Substitution};
use crate::machine::Slot;
use crate::system::System;

/// The differential equations of a system.
pub struct Odes<'a> {
    pub equations: Vec<Ode<'a>>,
    /// The condition under which the held variables may change.
    pub not_refractory: Id,
    pub dt_ms: f64,
}

#[derive(Clone, Copy)]
pub struct Ode<'a> {
    pub origin: TextLocation<'a>,
    /// Its variable's number, and its value.
    pub variable: usize,
    pub value: Id,
    /// The derivative while the neuron is not refractory.
    pub slope: Id,
    pub is_held: bool,
}

/// The values of some `odes` after one step without substeps.
pub fn whole_step(graph: &mut Graph, odes: &Odes, method: SolverMethod) -> Result<Vec<Id>> {
    Ok(match method {
        SolverMethod::Exact => exact(graph, odes)?,
        SolverMethod::ExponentialEuler => exponential_euler(graph, odes)?,
        SolverMethod::Rk2 => MIDPOINT.step(graph, odes),
        SolverMethod::Heun => HEUN.step(graph, odes),
        SolverMethod::Rk4 => RK4.step(graph, odes),
        SolverMethod::Euler | SolverMethod::Rkf45 => EULER.step(graph, odes),
    })
}

impl<'a> Odes<'a> {
    pub fn of(graph: &mut Graph, system: &System<'a>) -> Self {
        let equations = system.variables.iter().enumerate().filter_map(|(variable, of)| {
            let is_held = of.is_held && system.refractory.is_some();
            Some(Ode { origin: of.origin, variable, value: of.value, slope: of.derivative?, is_held })
        });
        Self::new(graph, equations.collect(), system.not_refractory, system.dt_ms)
    }

    pub fn new(graph: &mut Graph, mut equations: Vec<Ode<'a>>, not_refractory: Id, dt_ms: f64) -> Self {
        // No solver is exact to the last bit, so its divisions and functions may be replaced by quicker ones.
        let slopes = graph.with_rough_divisions(&Vec::from_iter(equations.iter().map(|ode| ode.slope)));
        let slopes = graph.with_fused_functions(&slopes);
        equations.iter_mut().zip(slopes).for_each(|(ode, slope)| ode.slope = slope);
        Self { equations, not_refractory, dt_ms }
    }

    fn values(&self) -> Vec<Id> {
        self.equations.iter().map(|ode| ode.value).collect()
    }

    /// The derivatives at a `time`, if the variables have these `values`.
    fn slopes(&self, graph: &mut Graph, time: Id, values: &[Id]) -> Vec<Id> {
        let mut point: Substitution = self.values().into_iter().zip(values.iter().copied()).collect();
        point.insert(graph.slot(Slot::Time), time);
        let slopes: Vec<_> =
            self.equations.iter().map(|ode| self.unless_held(graph, ode, ode.slope)).collect();
        graph.substitute_all(&slopes, &point)
    }

    /// A `change` of an equation's variable, or 0 while that is held.
    fn unless_held(&self, graph: &mut Graph, ode: &Ode, change: Id) -> Id {
        if ode.is_held { graph.select(self.not_refractory, change, 0.0) } else { change }
    }
}
