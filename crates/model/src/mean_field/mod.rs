//! Stationary rates in the diffusion approximation (Brunel 2000), with the shift of threshold and reset that
//! filtered noise causes (Fourcaud and Brunel 2002). Good enough for planning, and used for nothing else.

mod silence;
mod spread;

use std::collections::{BTreeSet, VecDeque};
use std::f64::consts::{E, PI};
use std::ops::Range;

pub use self::silence::last_spike_ages;
use crate::{Dynamics, Iaf, Network, NeuronValue, NoiseProcess, PscShape, Span, Step, Value, View, Waveform};

/// The spikes of sources are averaged over this much of the run's beginning.
const HORIZON_MS: f64 = 2000.0;
/// Currents and drives are averaged only over the time that it takes to count the true rates. Neurons are far from
/// linear, so the mean of a longer protocol gives rates that they never have.
const STIMULUS_HORIZON_MS: f64 = 200.0;
/// The theory holds for none but the `iaf_psc` models, so the others are taken to fire at this rate.
const ASSUMED_HZ: f64 = 10.0;
/// Few, because a model can have ten thousand projections.
const WEIGHT_QUANTILES: u32 = 12;
/// The quantiles of so many distributions are kept.
const RECENT_WEIGHTS: usize = 16;
const ITERATIONS: u32 = 600;
/// The greatest part of the way to its transfer function's value that a rate moves in one iteration.
const MAX_STRIDE: f64 = 0.1;
/// `|zeta(1/2)| / sqrt(2)`.
const FILTERED_NOISE_SHIFT: f64 = 1.0326;

type WeightQuantiles = [f64; WEIGHT_QUANTILES as usize];

fn quantiles(weight: &Value) -> WeightQuantiles {
    std::array::from_fn(|point| weight.quantile((point as f64 + 0.5) / f64::from(WEIGHT_QUANTILES)))
}

/// The mean rate of each population, relaxed from silence. Where the rates do not settle, it gives their mean over the last iterations.
pub fn stationary_rates_hz(network: &Network) -> Vec<f64> {
    rates_after_hz(network, 0..Step::MAX)
}

/// The steps after which a current, a drive or the rate of a source changes. They are ascending, and none is 0.
pub fn stimulus_changes(network: &Network) -> Vec<Step> {
    let mut changes = BTreeSet::new();
    for population in &network.populations {
        let (drives, currents) = population.dynamics.stimulus();
        let own: &[Span] = match &population.dynamics {
            Dynamics::PoissonSource(spans) => spans,
            Dynamics::RenewalSource(process) => &process.rate_hz,
            _ => &[],
        };
        let spans =
            drives.iter().flat_map(|it| &it.rate_hz).chain(currents.iter().flat_map(|it| &it.amplitude_pa));
        let borders = spans.chain(own).flat_map(|span| [span.steps.start, span.steps.end]);
        changes.extend(borders.filter(|border| (2..Step::MAX).contains(border)).map(|border| border - 1));
    }
    changes.into_iter().collect()
}

/// The same as [`stationary_rates_hz`], under the stimuli that follow step `steps.start` and end by step `steps.end`.
pub fn rates_after_hz(network: &Network, steps: Range<Step>) -> Vec<f64> {
    let [horizon, stimulus_horizon] = [HORIZON_MS, STIMULUS_HORIZON_MS].map(|ms| {
        let last = steps.start.saturating_add(network.ceil_to_steps(ms)).min(steps.end).min(Step::MAX - 1);
        Horizon { after: steps.start, last: last.max(steps.start + 1) }
    });
    let max_hz = 1000.0 / network.dt_ms;
    let mut rates_hz = vec![0.0; network.populations.len()];
    let mut cells = Vec::new();
    for (index, population) in network.populations.iter().enumerate() {
        match &population.dynamics {
            Dynamics::Iaf(iaf) => cells.push(MeanNeuron::new(network, index, iaf, stimulus_horizon)),
            Dynamics::Equations(_) => rates_hz[index] = ASSUMED_HZ.min(max_hz),
            Dynamics::PoissonSource(spans) => rates_hz[index] = horizon.mean_hz(spans).min(max_hz),
            Dynamics::RenewalSource(process) => {
                rates_hz[index] = horizon.mean_hz(&process.rate_hz).min(max_hz)
            }
            Dynamics::SpikeSource(trains) => {
                let spikes =
                    trains.steps.iter().flatten().filter(|step| horizon.steps().contains(step)).count();
                rates_hz[index] =
                    max_hz * spikes as f64 / trains.steps.len() as f64 / horizon.steps().len() as f64;
            }
        }
    }
    let mut recent = VecDeque::<(Value, WeightQuantiles)>::new();
    for projection in network.projections.iter().filter(|it| it.passes_on()) {
        if let Ok(at) = cells.binary_search_by_key(&projection.target, |cell| cell.population) {
            let targets = network.populations[projection.target].neurons.len() as f64;
            // Quantiles of a cut distribution are dear, and many projections have the same weights.
            let weight = projection.estimated_weight();
            let known = recent.iter().find(|it| it.0 == weight).map(|it| it.1);
            let weights = known.unwrap_or_else(|| {
                recent.truncate(RECENT_WEIGHTS - 1);
                recent.push_front((weight, quantiles(&weight)));
                recent[0].1
            });
            let input = cells[at].input_of(weights) * (network.expected_synapses(projection) / targets);
            cells[at].recurrent.push((projection.source, input));
        }
    }

    let siegert = SiegertIntegral::new();
    let averaged = ITERATIONS / 6;
    let mut mean_hz = vec![0.0; rates_hz.len()];
    for iterations_left in (0..ITERATIONS).rev() {
        for cell in &mut cells {
            let error_hz = cell.rate_hz(&rates_hz, &siegert).min(max_hz) - rates_hz[cell.population];
            // Strong inhibition makes the iteration stiff: overshooting shortens the stride.
            let overshot = error_hz * cell.last_error_hz < 0.0;
            cell.stride = (cell.stride * if overshot { 0.6 } else { 1.1 }).min(MAX_STRIDE);
            cell.last_error_hz = error_hz;
            rates_hz[cell.population] += cell.stride * error_hz;
        }
        if iterations_left < averaged {
            mean_hz.iter_mut().zip(&rates_hz).for_each(|(mean, rate)| *mean += rate / f64::from(averaged));
        }
    }
    mean_hz
}

/// The steps over which stimuli are averaged.
#[derive(Clone, Copy)]
struct Horizon {
    after: Step,
    last: Step,
}

impl Horizon {
    fn steps(self) -> Range<Step> {
        self.after + 1..self.last + 1
    }

    fn share(self, steps: &Range<Step>) -> f64 {
        let own = self.steps();
        (steps.start.max(own.start)..steps.end.min(own.end)).len() as f64 / own.len() as f64
    }

    /// Those of `spans` that overlap it.
    fn overlapping(self, spans: &[Span]) -> impl Iterator<Item = &Span> {
        let begun = spans.iter().take_while(move |span| span.steps.start <= self.last);
        begun.filter(move |span| span.steps.end > self.after + 1)
    }

    fn mean_hz(self, spans: &[Span]) -> f64 {
        self.mean(spans, |hz| hz.max(0.0))
    }

    /// The mean of `f` over time and neurons. A sine counts with whole periods.
    fn mean(self, spans: &[Span], f: impl Fn(f64) -> f64) -> f64 {
        const PHASES: u32 = 32;
        let mean = |waveform: &Waveform| match waveform {
            Waveform::Steady(value) => value.expectation(&f),
            Waveform::Sine(sine) => {
                let (offset, amplitude) = (sine.offset.mean(), sine.amplitude.expectation(f64::abs));
                let at =
                    |phase| f(offset + amplitude * (2.0 * PI * f64::from(phase) / f64::from(PHASES)).sin());
                (0..PHASES).map(at).sum::<f64>() / f64::from(PHASES)
            }
        };
        self.overlapping(spans).map(|span| mean(&span.waveform) * self.share(&span.steps)).sum()
    }
}

/// What input adds to the mean of the free membrane potential, and to twice its variance.
#[derive(Clone, Copy, Default)]
struct InputMoments {
    mean_mv: f64,
    variance_mv2: f64,
}

impl std::ops::Mul<f64> for InputMoments {
    type Output = Self;

    fn mul(self, factor: f64) -> Self {
        Self { mean_mv: self.mean_mv * factor, variance_mv2: self.variance_mv2 * factor }
    }
}

impl std::ops::AddAssign for InputMoments {
    fn add_assign(&mut self, other: Self) {
        self.mean_mv += other.mean_mv;
        self.variance_mv2 += other.variance_mv2;
    }
}

/// The average neuron of a population. Potentials are relative to rest.
struct MeanNeuron {
    population: usize,
    tau_m_ms: f64,
    t_ref_ms: f64,
    reset_mv: f64,
    threshold_mv: f64,
    shift: f64,
    /// The charge of an excitatory and of an inhibitory event of unit weight, as a jump of the potential.
    jumps_mv: [f64; 2],
    external: InputMoments,
    /// How far a sample of the population's neurons lie from the mean of that.
    deviations_mv: Vec<f64>,
    /// For each hertz of the source.
    recurrent: Vec<(usize, InputMoments)>,
    stride: f64,
    last_error_hz: f64,
}

impl MeanNeuron {
    fn new(network: &Network, population: usize, iaf: &Iaf, horizon: Horizon) -> Self {
        let params = iaf.params.map(NeuronValue::mean);
        let (c_m_pf, tau_m_ms, e_l_mv) = (params.c_m_pf, params.tau_m_ms, params.e_l_mv);
        let taus_ms = [params.tau_syn_ex_ms, params.tau_syn_in_ms];
        let (jumps_mv, filter_ms) = match iaf.shape {
            PscShape::Exp => (taus_ms.map(|tau| tau / c_m_pf), taus_ms[0]),
            PscShape::Alpha => (taus_ms.map(|tau| E * tau / c_m_pf), 2.0 * taus_ms[0]),
            PscShape::Delta { .. } => ([1.0; 2], 0.0),
        };
        let mv_per_pa = tau_m_ms / c_m_pf;
        let mut cell = Self {
            population,
            tau_m_ms,
            t_ref_ms: params.t_ref_ms,
            reset_mv: params.v_reset_mv - e_l_mv,
            threshold_mv: params.v_th_mv - e_l_mv,
            shift: FILTERED_NOISE_SHIFT * (filter_ms / tau_m_ms).sqrt(),
            jumps_mv,
            external: InputMoments { mean_mv: params.i_e_pa * mv_per_pa, variance_mv2: 0.0 },
            deviations_mv: Vec::new(),
            recurrent: Vec::new(),
            stride: MAX_STRIDE / 100.0,
            last_error_hz: 0.0,
        };
        let size = network.populations[population].neurons.len() as f64;
        let share =
            |neurons: &Option<View>| neurons.as_ref().map_or(1.0, |view| f64::from(view.size()) / size);
        for drive in &iaf.drives {
            let per_hz = match &drive.weight {
                NeuronValue::Common(weight) => cell.input(weight),
                each => cell.input(&Value::Constant(each.mean())),
            };
            cell.external += per_hz * (horizon.mean_hz(&drive.rate_hz) * share(&drive.neurons));
        }
        for current in &iaf.currents {
            let variance_pa2 = current.noise.as_ref().map_or(0.0, |noise| {
                // Half the time over which it is correlated. The membrane passes the more of it, the longer that is.
                let memory_ms = match noise.process {
                    NoiseProcess::Held { interval_steps } => network.time_ms(interval_steps) / 2.0,
                    NoiseProcess::OrnsteinUhlenbeck { tau_ms } => tau_ms,
                };
                noise.std_pa.expectation(|std| std * std) * memory_ms / (memory_ms + tau_m_ms)
                    * horizon.share(&noise.steps)
            });
            let mean_mv = horizon.mean(&current.amplitude_pa, |pa| pa) * mv_per_pa;
            cell.external += InputMoments { mean_mv, variance_mv2: 2.0 * variance_pa2 * mv_per_pa.powi(2) }
                * share(&current.neurons);
        }
        let mv_per_hz = |weight| cell.input(&Value::Constant(weight)).mean_mv;
        cell.deviations_mv = spread::deviations_mv(iaf, size as u32, horizon, mv_per_hz);
        cell
    }

    /// Of one event a second with this weight.
    fn input(&self, weight: &Value) -> InputMoments {
        self.input_of(quantiles(weight))
    }

    fn input_of(&self, weights: WeightQuantiles) -> InputMoments {
        let jump_mv = |weight: f64| weight * self.jumps_mv[usize::from(weight < 0.0)];
        let mut sum = InputMoments::default();
        for jump_mv in weights.map(jump_mv) {
            sum += InputMoments { mean_mv: jump_mv, variance_mv2: jump_mv * jump_mv };
        }
        sum * (self.tau_m_ms / 1000.0 / f64::from(WEIGHT_QUANTILES))
    }

    fn rate_hz(&self, rates_hz: &[f64], siegert: &SiegertIntegral) -> f64 {
        let mut input = self.external;
        self.recurrent.iter().for_each(|&(source, per_hz)| input += per_hz * rates_hz[source]);
        let rate_hz =
            |mv: &f64| self.rate_hz_with(InputMoments { mean_mv: input.mean_mv + mv, ..input }, siegert);
        self.deviations_mv.iter().map(rate_hz).sum::<f64>() / self.deviations_mv.len() as f64
    }

    /// Siegert's formula. A trace of noise makes it hold for constant input too.
    fn rate_hz_with(&self, input: InputMoments, siegert: &SiegertIntegral) -> f64 {
        let sigma_mv = input.variance_mv2.sqrt().max(1e-3);
        let [low, high] =
            [self.reset_mv, self.threshold_mv].map(|mv| (mv - input.mean_mv) / sigma_mv + self.shift);
        if high < SiegertIntegral::TABLE.end {
            1000.0 / (self.t_ref_ms + self.tau_m_ms * (siegert.up_to(high) - siegert.up_to(low)).max(0.0))
        } else {
            0.0
        }
    }
}

/// A table of the integral of `sqrt(pi) exp(u^2) erfc(-u)`.
struct SiegertIntegral(Vec<f64>);

impl SiegertIntegral {
    /// Below it the integrand is `-1 / u`; above it a neuron is silent.
    const TABLE: Range<f64> = -20.0..6.0;
    const SPACING: f64 = 0.01;

    fn new() -> Self {
        let mut table = vec![0.0];
        for cell in 0..=((Self::TABLE.end - Self::TABLE.start) / Self::SPACING) as usize + 1 {
            let u = Self::TABLE.start + (cell as f64 + 0.5) * Self::SPACING;
            table.push(table[cell] + Self::SPACING * PI.sqrt() * (u * u).exp() * libm::erfc(-u));
        }
        Self(table)
    }

    fn up_to(&self, u: f64) -> f64 {
        if u < Self::TABLE.start {
            return -(u / Self::TABLE.start).ln();
        }
        let position = (u.min(Self::TABLE.end) - Self::TABLE.start) / Self::SPACING;
        let cell = position as usize;
        self.0[cell] + position.fract() * (self.0[cell + 1] - self.0[cell])
    }
}
