//! Ways to solve differential equations. Each gives the new values as expressions of the old ones.

mod exact;
mod rkf45;
mod runge_kutta;
mod synaptic;

pub use self::exact::{exact, exponential_euler, have_fixed_coefficients};
pub use self::rkf45::{Attempt, attempt, attempt_whole_step};
pub use self::runge_kutta::{EULER, HEUN, MIDPOINT, RK4};
use crate::error::TextLocation;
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

impl<'a> Odes<'a> {
    pub fn of(graph: &mut Graph, system: &System<'a>) -> Self {
        let equations = system.variables.iter().enumerate().filter_map(|(variable, of)| {
            let is_held = of.is_held && system.refractory.is_some();
            Some(Ode { origin: of.origin, variable, value: of.value, slope: of.derivative?, is_held })
        });
        let mut equations: Vec<_> = equations.collect();
        // No solver is exact to the last bit, so its divisions and functions may be replaced by quicker ones.
        let slopes = graph.with_rough_divisions(&Vec::from_iter(equations.iter().map(|ode| ode.slope)));
        let slopes = graph.with_fused_functions(&slopes);
        equations.iter_mut().zip(slopes).for_each(|(ode, slope)| ode.slope = slope);
        Self { equations, not_refractory: system.not_refractory, dt_ms: system.dt_ms }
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
