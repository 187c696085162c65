//! The engine against the plainest simulator that could be written, in NEST's order of updates.
//! They share the listed synapses and the sources' spikes, and no arithmetic.

use std::array::from_fn;
use std::collections::HashMap;
use std::sync::Arc;

use proptest::prelude::*;
use ranvier_model::{
    Current, Dynamics, Iaf, IafParams, Network, NeuronValue, PscShape, Spike, Step, SynapseModel, Trace,
    Waveform, arbitrary,
};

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

/// The number of the neuron at this position, once all distributions have been replaced.
fn own(value: &NeuronValue, position: u32) -> f64 {
    value.of(position).quantile(0.5)
}

/// What a current gives in `step` to the neuron with this index.
fn injected_pa(current: &Current, index: u32, step: Step, dt_ms: f64) -> Option<f64> {
    let at = current.neurons.as_ref().map_or(Some(index), |view| view.position(index))?;
    Some(match &current.amplitude_pa.iter().find(|span| span.steps.contains(&step))?.waveform {
        Waveform::Steady(pa) => own(pa, at),
        Waveform::Sine(sine) => {
            let turns = own(&sine.frequency_hz, at) * f64::from(step - 1) * dt_ms / 1000.0;
            let angle = (360.0 * turns + own(&sine.phase_degrees, at)).to_radians();
            own(&sine.offset, at) + own(&sine.amplitude, at) * angle.sin()
        }
    })
}

#[derive(Clone)]
struct Neuron<'a> {
    iaf: &'a Iaf,
    index: u32,
    params: IafParams<f64>,
    dt_ms: f64,
    propagator: Matrix,
    state: [f64; 6],
    refractory_steps: Step,
    steps_to_wait: Step,
    held_mv: f64,
    /// Rounding grows with the input, which in a runaway network is huge.
    allowed_error_mv: f64,
    /// The two propagators differ in their last bits. So each step adds an error in proportion to the voltage, which
    /// then leaks away. Runaway inhibition can take a voltage to -100 V.
    allowed_drift_mv: f64,
}

impl<'a> Neuron<'a> {
    fn new(network: &Network, iaf: &'a Iaf, index: u32) -> Self {
        let (params, mut rates) = (iaf.params.map(|value| own(value, index)), [[0.0; 6]; 6]);
        rates[V][V] = -1.0 / params.tau_m_ms;
        rates[V][INJECTED] = 1.0 / params.c_m_pf;
        for (current, tau) in CURRENTS.into_iter().zip([params.tau_syn_ex_ms, params.tau_syn_in_ms]) {
            rates[V][current] = 1.0 / params.c_m_pf;
            rates[current][current] = -1.0 / tau;
            rates[current][current + 1] = std::f64::consts::E / tau;
            rates[current + 1][current + 1] = -1.0 / tau;
        }
        Self {
            iaf,
            index,
            params,
            dt_ms: network.dt_ms,
            propagator: propagator(&rates, network.dt_ms),
            state: [own(&iaf.initial_v_m_mv, index) - params.e_l_mv, 0.0, 0.0, 0.0, 0.0, 0.0],
            refractory_steps: network.ceil_to_steps(params.t_ref_ms),
            steps_to_wait: 0,
            held_mv: 0.0,
            allowed_error_mv: 1e-9,
            allowed_drift_mv: 0.0,
        }
    }

    fn v_m_mv(&self) -> f64 {
        self.state[V] + self.params.e_l_mv
    }

    /// Takes this excitation and inhibition. A jump that is held will decay for so many `steps` more than the neuron waits.
    fn receive(&mut self, input: [f64; 2], steps: Step) {
        for (current, input) in CURRENTS.into_iter().zip(input) {
            self.allowed_error_mv += 1e-14 * input.abs();
            match self.iaf.shape {
                PscShape::Exp => self.state[current] += input,
                PscShape::Alpha => self.state[current + 1] += input,
                PscShape::Delta { refractory_input: true } if self.steps_to_wait > 0 => {
                    self.held_mv += input * self.propagator[V][V].powi((self.steps_to_wait + steps) as i32);
                }
                PscShape::Delta { .. } => self.state[V] += input,
            }
        }
    }

    /// Takes a step with some input at its beginning and some at its end, and says whether the neuron fires.
    fn step(&mut self, step: Step, [early, input]: [[f64; 2]; 2]) -> bool {
        let (params, before) = (self.params, self.state[V]);
        self.receive(early, 1);
        self.allowed_drift_mv *= self.propagator[V][V];
        self.allowed_drift_mv += 16.0 * f64::EPSILON * before.abs();
        let above_rest = |mv: f64| mv - params.e_l_mv;
        let currents =
            self.iaf.currents.iter().filter_map(|it| injected_pa(it, self.index, step, self.dt_ms));
        self.state[INJECTED] = params.i_e_pa + currents.sum::<f64>();
        self.state = self.propagator.map(|row| row.iter().zip(self.state).map(|(a, x)| a * x).sum());
        self.receive(input, 0);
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
        let Iaf { params: p, initial_v_m_mv, drives, currents, .. } = &mut **iaf;
        let times = [&mut p.tau_m_ms, &mut p.tau_syn_ex_ms, &mut p.tau_syn_in_ms, &mut p.t_ref_ms];
        let voltages = [&mut p.e_l_mv, &mut p.v_reset_mv, &mut p.v_th_mv, &mut p.v_min_mv, initial_v_m_mv];
        let mut values =
            Vec::from_iter(times.into_iter().chain(voltages).chain([&mut p.c_m_pf, &mut p.i_e_pa]));
        for current in currents {
            current.noise = None;
            for span in &mut current.amplitude_pa {
                match &mut span.waveform {
                    Waveform::Steady(pa) => values.push(pa),
                    Waveform::Sine(it) => {
                        values.extend([&mut it.offset, &mut it.amplitude, &mut it.phase_degrees])
                    }
                }
            }
        }
        for value in values.into_iter().filter(|value| matches!(value, NeuronValue::Common(_))) {
            *value = NeuronValue::constant(own(value, 0));
        }
        drives.clear();
        let neurons = population.neurons.clone().step_by(37).collect();
        population.traces =
            vec![Trace { variable: "V_m".into(), unit: "mV".into(), neurons, interval_steps: 3 }];
    }
    // The listed synapses do not say which projection they are of. `short_term.rs` has a reference for such as these.
    network.projections.iter_mut().for_each(|it| (it.synapse, it.slots) = (SynapseModel::Static, Vec::new()));
    network
}

/// Returns the number of spikes.
fn assert_matches_reference(network: Network, seed: u64, steps: Step) -> usize {
    let network = Arc::new(without_hidden_draws(network));
    let engine = run_alone(&network, seed, steps);
    let mut outgoing = vec![Vec::new(); network.neuron_count() as usize];
    synapses(&network, seed).into_iter().for_each(|synapse| outgoing[synapse.source as usize].push(synapse));
    let populations = network.populations.iter().flat_map(|population| {
        let iaf = if let Dynamics::Iaf(iaf) = &population.dynamics { Some(iaf) } else { None };
        let network = &network;
        (0..population.neurons.len() as u32).map(move |index| Some(Neuron::new(network, iaf?, index)))
    });
    let mut neurons: Vec<Option<Neuron>> = populations.collect();

    let mut arriving = HashMap::<Step, Vec<_>>::new();
    let (mut spikes, mut samples) = (Vec::new(), engine.samples.iter().peekable());
    for step in 1..=steps {
        let mut inputs = vec![[[0.0; 2]; 2]; neurons.len()];
        for (target, weight, is_delayed) in arriving.remove(&step).unwrap_or_default() {
            inputs[target as usize][usize::from(is_delayed)][usize::from(weight < 0.0)] += weight;
        }
        for (neuron, (state, input)) in (0..).zip(neurons.iter_mut().zip(inputs)) {
            let spike = Spike { step, neuron };
            let given = || {
                engine.spikes[engine.spikes.partition_point(|it| *it < spike)..]
                    .iter()
                    .take_while(|it| **it == spike)
                    .count()
            };
            for _ in 0..state.as_mut().map_or_else(given, |it| it.step(step, input).into()) {
                spikes.push(spike);
                for synapse in &outgoing[neuron as usize] {
                    arriving.entry(step + synapse.delay_steps.max(1)).or_default().push((
                        synapse.target,
                        synapse.weight,
                        synapse.delay_steps > 0,
                    ));
                }
            }
        }
        while let Some(sample) = samples.next_if(|sample| sample.step == step) {
            let Some(neuron) = &neurons[sample.neuron as usize] else { continue };
            let expected = neuron.v_m_mv();
            let allowed_mv = neuron.allowed_error_mv + neuron.allowed_drift_mv;
            assert!((sample.value - expected).abs() < allowed_mv, "{sample:?}, not {expected}");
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
        iaf.params.i_e_pa = NeuronValue::constant(390.0);
    }
    assert!(assert_matches_reference(network, 1, 700) > 20_000);
}

#[test]
fn a_dense_network_matches_the_reference() {
    assert!(assert_matches_reference(Arc::unwrap_or_clone(dense_specimen()), 1, 700) > 3000);
}
