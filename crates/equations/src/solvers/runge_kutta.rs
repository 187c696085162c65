//! Explicit Runge-Kutta methods, from their Butcher tableaus.

use super::Odes;
use super::synaptic::SynapticVariables;
use crate::graph::{Graph, Id};
use crate::machine::Slot;

pub struct Tableau {
    /// For each stage, the weights of the slopes before it. Their sum is how far into the step it lies.
    pub stages: &'static [&'static [f64]],
    /// The weights of all slopes in the result.
    pub weights: &'static [f64],
}

pub const EULER: Tableau = Tableau { stages: &[&[]], weights: &[1.0] };

pub const MIDPOINT: Tableau = Tableau { stages: &[&[], &[0.5]], weights: &[0.0, 1.0] };

pub const HEUN: Tableau = Tableau { stages: &[&[], &[1.0]], weights: &[0.5, 0.5] };

pub const RK4: Tableau = Tableau {
    stages: &[&[], &[0.5], &[0.0, 0.5], &[0.0, 0.0, 1.0]],
    weights: &[1.0 / 6.0, 1.0 / 3.0, 1.0 / 3.0, 1.0 / 6.0],
};

impl Tableau {
    /// The values after one whole step.
    pub fn step(&self, graph: &mut Graph, odes: &Odes) -> Vec<Id> {
        let (time, length) = (graph.slot(Slot::Time), graph.constant(odes.dt_ms));
        let slopes = self.slopes(graph, odes, time, length, &SynapticVariables::default());
        advanced(graph, &odes.values(), length, self.weights, &slopes)
    }

    /// The slopes of all variables at each stage of a step that begins at `time`.
    pub fn slopes(
        &self,
        graph: &mut Graph,
        odes: &Odes,
        time: Id,
        length: Id,
        synaptic: &SynapticVariables,
    ) -> Vec<Vec<Id>> {
        let mut slopes = Vec::new();
        for weights in self.stages {
            let values = advanced(graph, &odes.values(), length, weights, &slopes);
            let values = synaptic.collect_terms(graph, values);
            let time = graph.multiply_add(length, weights.iter().sum::<f64>(), time);
            slopes.push(odes.slopes(graph, time, &values));
        }
        slopes
    }
}

/// Each of the `values`, moved for a `length` of time along a weighted sum of its `slopes`.
pub fn advanced(
    graph: &mut Graph,
    values: &[Id],
    length: Id,
    weights: &[f64],
    slopes: &[Vec<Id>],
) -> Vec<Id> {
    let spans: Vec<_> = weights.iter().map(|&weight| graph.multiply(length, weight)).collect();
    let moved = |(at, &value): (usize, &Id)| {
        spans
            .iter()
            .zip(slopes)
            .fold(value, |sum, (&span, slopes)| graph.fused_multiply_add(slopes[at], span, sum))
    };
    values.iter().enumerate().map(moved).collect()
}
