//! The engine against the plainest simulator that could be written, in NEST's order of updates.
//! They share the listed synapses and the sources' spikes, and no arithmetic.

use std::array::from_fn;
use std::collections::HashMap;
use std::sync::Arc;

use proptest::prelude::*;
use ranvier_model::{Dynamics, Iaf, Network, PscShape, Spike, Step, Trace, Value, arbitrary};

use crate::ensemble::{assert_same_spikes, run_alone};
use crate::specimen::{dense_specimen, specimen};
use crate::synapses;

/// A neuron's variables: the voltage above rest, the injected current, and a current and its slope for each sign.
const V: usize = 0;
const INJECTED: usize = 1;
const CURRENTS: [usize; 2] = [2, 4];
type Matrix = [[f64; 6]; 6];

fn product(a: &Matrix, b: &Matrix) -> Matrix {
    from_fn(|row| from_fn(|column| (0..6).map(|k| a[row][k] * b[k][column]).sum()))
}

/// `exp(rates * dt)`, by Taylor's series on a fraction of the step and then squaring.
fn propagator(rates: &Matrix, dt: f64) -> Matrix {
    let horner = |sum: Matrix, order: i32| {
        let term = product(rates, &sum);
        from_fn(|row| {
            from_fn(|column| f64::from(row == column) + term[row][column] * dt / 8.0 / f64::from(order))
        })
    };
    (0..3).fold((1..20).rev().fold([[0.0; 6]; 6], horner), |part, _| product(&part, &part))
}

fn median(value: Value) -> f64 {
    value.quantile(0.5)
}

#[derive(Clone)]
struct Neuron<'a> {
    iaf: &'a Iaf,
    propagator: Matrix,
    state: [f64; 6],
    refractory_steps: Step,
    steps_to_wait: Step,
    held_mv: f64,
    /// Rounding grows with the input, which in a runaway network is huge.
    allowed_error_mv: f64,
}

impl<'a> Neuron<'a> {
    fn new(network: &Network, iaf: &'a Iaf) -> Self {
        let (params, mut rates) = (&iaf.params, [[0.0; 6]; 6]);
        rates[V][V] = -1.0 / median(params.tau_m_ms);
        rates[V][INJECTED] = 1.0 / median(params.c_m_pf);
        for (current, tau) in CURRENTS.into_iter().zip([params.tau_syn_ex_ms, params.tau_syn_in_ms]) {
            rates[V][current] = 1.0 / median(params.c_m_pf);
            rates[current][current] = -1.0 / median(tau);
            rates[current][current + 1] = std::f64::consts::E / median(tau);
            rates[current + 1][current + 1] = -1.0 / median(tau);
        }
        Self {
            iaf,
            propagator: propagator(&rates, network.dt_ms),
            state: [median(iaf.initial_v_m_mv) - median(params.e_l_mv), 0.0, 0.0, 0.0, 0.0, 0.0],
            refractory_steps: network.ceil_to_steps(median(params.t_ref_ms)),
            steps_to_wait: 0,
            held_mv: 0.0,
            allowed_error_mv: 1e-9,
        }
    }

    fn v_m_mv(&self) -> f64 {
        self.state[V] + median(self.iaf.params.e_l_mv)
    }

    /// Takes a step in which this excitation and inhibition arrive, and says whether the neuron fires.
    fn step(&mut self, step: Step, input: [f64; 2]) -> bool {
        let (params, before) = (&self.iaf.params, self.state[V]);
        let above_rest = |mv: Value| median(mv) - median(params.e_l_mv);
        let currents = self.iaf.currents.iter().filter(|current| current.steps.contains(&step));
        self.state[INJECTED] = median(params.i_e_pa) + currents.map(|it| it.amplitude_pa).sum::<f64>();
        self.state = self.propagator.map(|row| row.iter().zip(self.state).map(|(a, x)| a * x).sum());
        for (current, input) in CURRENTS.into_iter().zip(input) {
            self.allowed_error_mv += 1e-14 * input.abs();
            match self.iaf.shape {
                PscShape::Exp => self.state[current] += input,
                PscShape::Alpha => self.state[current + 1] += input,
                PscShape::Delta { refractory_input: true } if self.steps_to_wait > 0 => {
                    self.held_mv += input * self.propagator[V][V].powi(self.steps_to_wait as i32);
                }
                PscShape::Delta { .. } => self.state[V] += input,
            }
        }
        if self.steps_to_wait > 0 {
            (self.state[V], self.steps_to_wait) = (before, self.steps_to_wait - 1);
            return false;
        }
        self.state[V] = (self.state[V] + std::mem::take(&mut self.held_mv)).max(above_rest(params.v_min_mv));
        let fires = self.state[V] >= above_rest(params.v_th_mv);
        if fires {
            (self.state[V], self.steps_to_wait) = (above_rest(params.v_reset_mv), self.refractory_steps);
        }
        fires
    }
}

/// Takes out the random numbers that only the engine knows, and traces a few neurons of each population.
fn without_hidden_draws(mut network: Network) -> Network {
    for population in &mut network.populations {
        let Dynamics::Iaf(iaf) = &mut population.dynamics else { continue };
        let Iaf { params: p, initial_v_m_mv, drives, .. } = &mut **iaf;
        let times = [&mut p.tau_m_ms, &mut p.tau_syn_ex_ms, &mut p.tau_syn_in_ms, &mut p.t_ref_ms];
        let voltages = [&mut p.e_l_mv, &mut p.v_reset_mv, &mut p.v_th_mv, &mut p.v_min_mv, initial_v_m_mv];
        for value in times.into_iter().chain(voltages).chain([&mut p.c_m_pf, &mut p.i_e_pa]) {
            *value = Value::Constant(median(*value));
        }
        drives.clear();
        let neurons = population.neurons.clone().step_by(37).collect();
        population.trace = Some(Trace { neurons, interval_steps: 3 });
    }
    network
}

/// Returns the number of spikes.
fn assert_matches_reference(network: Network, seed: u64, steps: Step) -> usize {
    let network = Arc::new(without_hidden_draws(network));
    let engine = run_alone(&network, seed, steps);
    let mut outgoing = vec![Vec::new(); network.neuron_count() as usize];
    synapses(&network, seed).into_iter().for_each(|synapse| outgoing[synapse.source as usize].push(synapse));
    let populations = network.populations.iter().flat_map(|population| {
        let neuron = if let Dynamics::Iaf(iaf) = &population.dynamics {
            Some(Neuron::new(&network, iaf))
        } else {
            None
        };
        std::iter::repeat_n(neuron, population.neurons.len())
    });
    let mut neurons: Vec<Option<Neuron>> = populations.collect();

    let mut arriving = HashMap::<Step, Vec<_>>::new();
    let (mut spikes, mut samples) = (Vec::new(), engine.samples.iter().peekable());
    for step in 1..=steps {
        let mut inputs = vec![[0.0; 2]; neurons.len()];
        for (target, weight) in arriving.remove(&step).unwrap_or_default() {
            inputs[target as usize][usize::from(weight < 0.0)] += weight;
        }
        for (neuron, (state, input)) in (0..).zip(neurons.iter_mut().zip(inputs)) {
            let spike = Spike { step, neuron };
            if state
                .as_mut()
                .map_or_else(|| engine.spikes.binary_search(&spike).is_ok(), |it| it.step(step, input))
            {
                spikes.push(spike);
                for synapse in &outgoing[neuron as usize] {
                    arriving
                        .entry(step + synapse.delay_steps)
                        .or_default()
                        .push((synapse.target, synapse.weight));
                }
            }
        }
        while let Some(sample) = samples.next_if(|sample| sample.step == step) {
            let neuron = neurons[sample.neuron as usize].as_ref().unwrap();
            let expected = neuron.v_m_mv();
            assert!((sample.v_m_mv - expected).abs() < neuron.allowed_error_mv, "{sample:?}, not {expected}");
        }
    }
    assert_same_spikes(&engine.spikes, &spikes, "the engine and the reference");
    spikes.len()
}

proptest! {
    #[test]
    fn generated_networks_match_the_reference(model in arbitrary::model(), seed: u64) {
        let network = model.check().unwrap();
        let steps = network.round_to_steps(100.0);
        prop_assert!(assert_matches_reference(network, seed, steps) > 0);
    }
}

#[test]
fn a_large_network_matches_the_reference() {
    let folder = tempfile::tempdir().unwrap();
    let mut network = Arc::unwrap_or_clone(specimen(folder.path()));
    if let Dynamics::Iaf(iaf) = &mut network.populations[0].dynamics {
        iaf.params.i_e_pa = Value::Constant(390.0);
    }
    assert!(assert_matches_reference(network, 1, 700) > 20_000);
}

#[test]
fn a_dense_network_matches_the_reference() {
    assert!(assert_matches_reference(Arc::unwrap_or_clone(dense_specimen()), 1, 700) > 3000);
}
