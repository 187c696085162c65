//! Leaky integrate-and-fire neurons with exponential, alpha or delta currents.
//!
//! NEST adds the input that arrives in a step to the currents after it has moved the voltage. Adding the
//! synapses' part at the start of the next step gives the same numbers, and leaves spikes one step more to
//! travel. The Poisson drive is added in its own step, so that a saved state holds all of the drive so far.

use std::ops::Range;

use fearless_simd::prelude::*;
use ranvier_model::{Drive, Iaf, IafParams, Network, PscShape, Step, Value};

use super::drive::DriveSampler;
use super::propagators::Propagators;
use super::stimulus::Stimulus;
use super::{STRIP, Words};
use crate::inbox::Quantum;
use crate::random::{Key, Purpose};

/// Silence would let a variable decay into subnormal numbers, which are a hundred times slower.
const FLUSH_EVERY: Step = 256;
const NEGLIGIBLE: f64 = 1e-50;

pub struct IafNeurons {
    /// One for all, or one each.
    propagators: Vec<Propagators>,
    stimulus: Stimulus,
    drives: Vec<Drive>,
    sampler: DriveSampler,
    quantum: Quantum,
    channels: usize,
    state: State,
}

struct State {
    shape: PscShape,
    voltages_mv: Vec<f64>,
    /// The last step of each neuron's refractory period.
    refractory_through: Vec<Step>,
    /// Each channel's current, and before it its slope if that is alpha-shaped; or the input held for
    /// the end of the refractory period.
    synaptic: Vec<Vec<f64>>,
}

/// Excitation and inhibition that decay alike need only one current between them.
pub fn channels(iaf: &Iaf) -> usize {
    let alike =
        matches!(iaf.params.tau_syn_ex_ms, tau @ Value::Constant(_) if tau == iaf.params.tau_syn_in_ms);
    if alike || matches!(iaf.shape, PscShape::Delta { .. }) { 1 } else { 2 }
}

fn synaptic_variables(iaf: &Iaf) -> usize {
    match iaf.shape {
        PscShape::Exp => channels(iaf),
        PscShape::Alpha => 2 * channels(iaf),
        PscShape::Delta { refractory_input } => refractory_input.into(),
    }
}

fn listed(params: &IafParams<Value>) -> [Value; 10] {
    let p = params;
    [
        p.c_m_pf,
        p.tau_m_ms,
        p.tau_syn_ex_ms,
        p.tau_syn_in_ms,
        p.t_ref_ms,
        p.e_l_mv,
        p.v_reset_mv,
        p.v_th_mv,
        p.v_min_mv,
        p.i_e_pa,
    ]
}

fn all_alike(iaf: &Iaf) -> bool {
    listed(&iaf.params).iter().all(|value| matches!(value, Value::Constant(_)))
}

impl IafNeurons {
    /// The memory that one neuron takes.
    pub fn bytes_each(iaf: &Iaf) -> usize {
        12 + 8 * synaptic_variables(iaf) + if all_alike(iaf) { 0 } else { size_of::<Propagators>() }
    }

    pub fn new(network: &Network, key: Key, iaf: &Iaf, neurons: Range<u32>, quantum: Quantum) -> Self {
        let draw = |which: usize, value: &Value, neuron| {
            value.quantile(key.child(Purpose::Parameter, which as u32).uniform(neuron))
        };
        let values = listed(&iaf.params);
        let propagators_of = |neuron| {
            let [
                c_m_pf,
                tau_m_ms,
                tau_syn_ex_ms,
                tau_syn_in_ms,
                t_ref_ms,
                e_l_mv,
                v_reset_mv,
                v_th_mv,
                v_min_mv,
                i_e_pa,
            ] = std::array::from_fn(|which| draw(which, &values[which], neuron));
            let params = IafParams {
                c_m_pf,
                tau_m_ms,
                tau_syn_ex_ms,
                tau_syn_in_ms,
                t_ref_ms,
                e_l_mv,
                v_reset_mv,
                v_th_mv,
                v_min_mv,
                i_e_pa,
            };
            Propagators::new(network, &params)
        };
        let distinct = if all_alike(iaf) { 1 } else { neurons.len() };
        let propagators: Vec<_> = neurons.clone().take(distinct).map(propagators_of).collect();
        let initial = |(neuron, own): (u32, &Propagators)| {
            draw(values.len(), &iaf.initial_v_m_mv, neuron) - own.rest_mv
        };
        let state = State {
            shape: iaf.shape,
            voltages_mv: neurons.clone().zip(propagators.iter().cycle()).map(initial).collect(),
            refractory_through: vec![0; neurons.len()],
            synaptic: vec![vec![0.0; neurons.len()]; synaptic_variables(iaf)],
        };
        Self {
            propagators,
            stimulus: Stimulus::new(&iaf.drives, &iaf.currents),
            drives: iaf.drives.clone(),
            sampler: DriveSampler::new(key, network.dt_ms, neurons),
            quantum,
            channels: channels(iaf),
            state,
        }
    }

    /// Takes `step` with the input in `sums`, leaves zeros there, and names the neurons that fire.
    #[inline(always)]
    pub fn step<S: Simd>(
        &mut self,
        simd: S,
        step: Step,
        sums: &mut [i64],
        room: &mut super::Scratch,
        fire: &mut impl FnMut(usize),
    ) {
        let (size, segment) = (self.state.voltages_mv.len(), self.stimulus.at(step));
        let (injected_pa, drive) = (segment.current_pa, &mut room.drive[..self.channels]);
        self.sampler.enter(segment, &self.drives);
        let (inputs, words): (_, &mut Words) = (&mut room.inputs[..self.channels], &mut room.words);

        for start in (0..size).step_by(STRIP) {
            let strip = start..size.min(start + STRIP);
            for (channel, inputs) in inputs.iter_mut().enumerate() {
                for (input, sum) in inputs.iter_mut().zip(&mut sums[channel * size..][strip.clone()]) {
                    *input = self.quantum.weight(std::mem::take(sum));
                }
            }
            self.sampler.sample(simd, &strip, step, words, drive);
            match &self.propagators[..] {
                &[shared] => self.state.step(|_| &shared, strip, step, injected_pa, (inputs, drive), fire),
                each => {
                    self.state.step(|at| &each[start + at], strip, step, injected_pa, (inputs, drive), fire)
                }
            }
        }
        if step.is_multiple_of(FLUSH_EVERY) {
            for variable in self.state.synaptic.iter_mut().chain([&mut self.state.voltages_mv]).flatten() {
                *variable = if variable.abs() < NEGLIGIBLE { 0.0 } else { *variable };
            }
        }
    }

    pub fn v_m_mv(&self, at: usize) -> f64 {
        self.state.voltages_mv[at] + self.propagators[at % self.propagators.len()].rest_mv
    }

    /// A record is the end of the refractory period, the voltage, and the synaptic variables.
    pub fn record_bytes(&self) -> usize {
        12 + 8 * self.state.synaptic.len()
    }

    pub fn save(&self) -> Vec<u8> {
        let mut records = vec![0; self.record_bytes() * self.state.voltages_mv.len()];
        for (at, record) in records.chunks_exact_mut(self.record_bytes()).enumerate() {
            record[..4].copy_from_slice(&self.state.refractory_through[at].to_le_bytes());
            let variables = [&self.state.voltages_mv].into_iter().chain(&self.state.synaptic);
            for (field, variable) in record[4..].as_chunks_mut().0.iter_mut().zip(variables) {
                *field = variable[at].to_le_bytes();
            }
        }
        records
    }

    /// Takes the records of the neurons from the `first` of this block on.
    pub fn load(&mut self, first: usize, records: &[u8]) {
        for (at, record) in (first..).zip(records.chunks_exact(self.record_bytes())) {
            self.state.refractory_through[at] = Step::from_le_bytes(record.as_chunks().0[0]);
            let variables = [&mut self.state.voltages_mv].into_iter().chain(&mut self.state.synaptic);
            for (field, variable) in record[4..].as_chunks().0.iter().zip(variables) {
                variable[at] = f64::from_le_bytes(*field);
            }
        }
    }
}

impl State {
    /// `of` gives the propagators of the strip's neurons. Each loop is plain enough to vectorise.
    #[inline(always)]
    fn step<'a>(
        &mut self,
        of: impl Fn(usize) -> &'a Propagators,
        strip: Range<usize>,
        step: Step,
        injected_pa: f64,
        (inputs, drive): (&mut [[f64; STRIP]], &[[f64; STRIP]]),
        fire: &mut impl FnMut(usize),
    ) {
        let voltages = &mut self.voltages_mv[strip.clone()];
        let refractory_through = &mut self.refractory_through[strip.clone()];

        // Each channel's input becomes what the channel adds to the voltage.
        for (channel, inputs) in inputs.iter_mut().enumerate() {
            let drive = &drive[channel];
            match (self.shape, &mut self.synaptic[..]) {
                (PscShape::Exp, currents) => {
                    for (at, (input, current)) in
                        inputs.iter_mut().zip(&mut currents[channel][strip.clone()]).enumerate()
                    {
                        let (synapse, pa) = (&of(at).synapses[channel], *current + *input);
                        (*input, *current) = (pa * synapse.mv_per_pa, pa * synapse.decay + drive[at]);
                    }
                }
                (PscShape::Alpha, variables) => {
                    let [slopes, currents] = &mut variables.as_chunks_mut().0[channel];
                    let variables = slopes[strip.clone()].iter_mut().zip(&mut currents[strip.clone()]);
                    for (at, (input, (slope, current))) in inputs.iter_mut().zip(variables).enumerate() {
                        let synapse = &of(at).synapses[channel];
                        let (rise, pa) = (*slope + *input * synapse.slope_per_pa, *current);
                        *input = rise * synapse.mv_per_slope + pa * synapse.mv_per_pa;
                        *slope = rise * synapse.decay + drive[at] * synapse.slope_per_pa;
                        *current = rise * synapse.pa_per_slope + pa * synapse.decay;
                    }
                }
                (PscShape::Delta { .. }, [held]) => {
                    let variables = held[strip.clone()].iter_mut().zip(&*refractory_through);
                    for (at, (input, (held, &through))) in inputs.iter_mut().zip(variables).enumerate() {
                        *input = *input + drive[at] + *held;
                        *held = if step <= through { *input * of(at).leak } else { 0.0 };
                    }
                }
                (PscShape::Delta { .. }, _) => inputs.iter_mut().zip(drive).for_each(|(sum, mv)| *sum += mv),
            }
        }
        if let [excitation, inhibition] = inputs {
            excitation.iter_mut().zip(&*inhibition).for_each(|(sum, inhibition)| *sum += inhibition);
        }

        let mut crossed = false;
        for (at, ((voltage, &through), synaptic_mv)) in
            voltages.iter_mut().zip(&*refractory_through).zip(&inputs[0]).enumerate()
        {
            let own = of(at);
            let moved = *voltage * own.leak + synaptic_mv + (own.steady_pa + injected_pa) * own.mv_per_pa;
            let moved = if moved < own.floor_mv { own.floor_mv } else { moved };
            *voltage = if step <= through { own.reset_mv } else { moved };
            crossed |= *voltage >= own.threshold_mv;
        }
        if !crossed {
            return;
        }
        for (start, voltages) in (0..).step_by(32).zip(voltages.chunks_mut(32)) {
            let above =
                voltages.iter().enumerate().map(|(at, v)| u32::from(*v >= of(start + at).threshold_mv) << at);
            let mut above = above.fold(0, |bits, bit| bits | bit);
            while above != 0 {
                let at = start + above.trailing_zeros() as usize;
                voltages[at - start] = of(at).reset_mv;
                refractory_through[at] = step.saturating_add(of(at).refractory_steps);
                fire(strip.start + at);
                above &= above - 1;
            }
        }
    }
}
