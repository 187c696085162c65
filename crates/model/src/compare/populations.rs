//! What a model says about one population.

use std::collections::BTreeMap;
use std::ops::Range;

use ranvier_equations::Definition;
use ranvier_space::Arrangement;

use super::{Aspect, FactList, joined, receptor_name};
use crate::{
    Current, Digest, Drive, Dynamics, EquationModel, Iaf, IntervalDistribution, Network, NeuronValue, Noise,
    NoiseProcess, Population, Positions, PscShape, Span, SpikeTrains, StateAssignment, Step, Value, View,
};

impl FactList {
    pub(super) fn population(&mut self, population: &Population, network: &Network) {
        self.prefix = format!("populations.{}.", population.name);
        self.circuit("size", population.neurons.len());
        self.circuit("positions", population.positions.as_ref().map_or("none".to_owned(), positions_text));
        let part = population.recorded_part.as_ref();
        self.add(
            Aspect::Recording,
            "record.spikes",
            part.map_or(population.record_spikes.to_string(), View::to_string),
        );
        let traces = population.traces.iter().map(|trace| {
            let local = trace.neurons.iter().map(|neuron| u64::from(neuron - population.neurons.start));
            let (count, interval_ms) = (trace.neurons.len(), network.time_ms(trace.interval_steps));
            format!("{} of {count} neurons (digest {}) every {interval_ms} ms", trace.variable, digest(local))
        });
        let signals = population.signals.iter().map(|signal| {
            let what = signal.sampled.as_ref().map_or("spikes".to_owned(), |it| {
                format!("{} every {} ms", it.formula.text(), network.time_ms(it.interval_steps))
            });
            let (how, bin_ms) =
                (if signal.is_mean { "mean" } else { "sum" }, network.time_ms(signal.bin_steps));
            format!("{}, the {how} over {} of {what} in bins of {bin_ms} ms", signal.name, signal.neurons)
        });
        self.add(Aspect::Recording, "record", joined(traces.chain(signals), " and "));
        let names = population.dynamics.state_variables();
        let assignments =
            population.assignments.iter().map(|StateAssignment { step, variable, neurons, value }| {
                format!("{} = {value} at {} ms{}", names[*variable], network.time_ms(*step), whose(neurons))
            });
        self.experiment("assignments", joined(assignments, " and "));
        match &population.dynamics {
            Dynamics::Iaf(iaf) => {
                self.iaf(iaf);
                self.stimulus(&population.dynamics, &iaf.drives, &iaf.currents, network);
            }
            Dynamics::Equations(model) => {
                self.equations(model, population);
                self.stimulus(&population.dynamics, &model.drives, &model.currents, network);
            }
            Dynamics::PoissonSource(rates) => {
                self.circuit("model", "poisson_source");
                self.experiment("params.rate", spans_text(rates, "Hz", network));
            }
            Dynamics::RenewalSource(process) => {
                match &process.intervals {
                    IntervalDistribution::Gamma { order } => {
                        self.circuit("model", "gamma_source");
                        // The saved state holds intervals that were drawn with it.
                        self.circuit("params.order", order);
                    }
                    IntervalDistribution::Refractory { dead_time_ms } => {
                        self.circuit("model", "refractory_source");
                        self.experiment("params.dead_time", dead_time_ms);
                    }
                }
                self.experiment("params.rate", spans_text(&process.rate_hz, "Hz", network));
            }
            Dynamics::SpikeSource(SpikeTrains { steps: trains, .. }) => {
                self.circuit("model", "spike_source");
                let count: usize = trains.iter().map(Vec::len).sum();
                let spikes = (0..).zip(trains).flat_map(|(neuron, train): (u64, _)| {
                    train.iter().map(move |&step| neuron << 32 | u64::from(step))
                });
                self.experiment("params.times", format_args!("{count} spikes (digest {})", digest(spikes)));
            }
        }
    }

    fn iaf(&mut self, iaf: &Iaf) {
        let Iaf { shape, params, initial_v_m_mv, .. } = iaf;
        let model = match shape {
            PscShape::Exp => "iaf_psc_exp",
            PscShape::Alpha => "iaf_psc_alpha",
            PscShape::Delta { .. } => "iaf_psc_delta",
        };
        self.circuit("model", model);
        self.experiment("params.refractory_input", *shape == PscShape::Delta { refractory_input: true });
        self.experiment("params.C_m", &params.c_m_pf);
        self.experiment("params.tau_m", &params.tau_m_ms);
        self.experiment("params.tau_syn_ex", &params.tau_syn_ex_ms);
        self.experiment("params.tau_syn_in", &params.tau_syn_in_ms);
        self.experiment("params.t_ref", &params.t_ref_ms);
        self.experiment("params.E_L", &params.e_l_mv);
        self.experiment("params.V_reset", &params.v_reset_mv);
        self.experiment("params.V_th", &params.v_th_mv);
        self.experiment("params.V_min", &params.v_min_mv);
        self.experiment("params.I_e", &params.i_e_pa);
        self.add(Aspect::Initial, "initial.V_m", initial_v_m_mv);
    }

    fn equations(&mut self, model: &EquationModel, population: &Population) {
        let Definition {
            equations,
            method,
            tolerance,
            slope_tolerance,
            receptors,
            ordered_receptors,
            keeps_tiny_values,
            update,
            threshold,
            reset,
            spike_count,
            reset_within_step,
            refractory,
            fires_while_refractory,
            input_within_step,
            initial,
            requires: _,
        } = &model.definition;
        self.circuit("model", &model.name);
        self.circuit("nmda_receptor", model.nmda_receptor.map_or("none", |at| &model.compiled.receptors[at]));
        let receptors = receptors.iter().map(|(name, text)| match ordered_receptors.contains(name) {
            true => format!("{name} (ordered): {text}"),
            false => format!("{name}: {text}"),
        });
        let texts = [
            ("equations", equations),
            ("tolerance", tolerance),
            ("slope_tolerance", slope_tolerance),
            ("receptors", &joined(receptors, "\n")),
            ("update", update),
            ("threshold", threshold),
            (
                "reset",
                &if spike_count.is_empty() {
                    reset.clone()
                } else {
                    format!("{reset}\nspike_count = {spike_count}")
                },
            ),
            ("refractory", refractory),
        ];
        for (key, text) in texts {
            self.circuit(&format!("model.{key}"), without_layout(text));
        }
        self.circuit("model.method", format_args!("{method:?}"));
        self.circuit("model.reset_within_step", reset_within_step);
        self.circuit("model.input_within_step", input_within_step);
        self.circuit("model.fires_while_refractory", fires_while_refractory);
        self.circuit("model.keeps_tiny_values", keeps_tiny_values);
        self.add(Aspect::Initial, "model.initial", without_layout(initial));
        let functions = model.functions.iter().map(|function| format!("{}(t)", function.name));
        self.circuit(
            "params",
            joined(model.params.iter().map(|(name, _)| name.clone()).chain(functions), ", "),
        );
        for (name, value) in &model.params {
            let is_initial = model.only_initializes(name) && !population.params_in_synapses.contains(name);
            let aspect = if is_initial { Aspect::Initial } else { Aspect::Experiment };
            self.add(aspect, &format!("params.{name}"), value);
        }
        self.functions(&model.functions);
        let defaults = plain_initial_values(initial, &model.compiled.variables);
        for (name, value) in model.compiled.variables.iter().zip(&model.initial) {
            let default =
                defaults.as_ref().map(|it| NeuronValue::constant(it.get(&**name).map_or(0.0, |it| *it)));
            let text = joined(value.as_ref().or(default.as_ref()).iter().map(ToString::to_string), "");
            self.add(Aspect::Initial, &format!("initial.{name}"), text);
        }
    }

    fn stimulus(&mut self, dynamics: &Dynamics, drives: &[Drive], currents: &[Current], network: &Network) {
        let drives = drives.iter().map(|Drive { neurons, rate_hz, weight, receptor }| {
            let at = receptor_name(dynamics, *receptor).map_or(String::new(), |name| format!(" at {name}"));
            format!("{} with weight {weight}{at}{}", spans_text(rate_hz, "Hz", network), whose(neurons))
        });
        self.experiment("poisson", joined(drives, " and "));
        let currents = currents.iter().map(|Current { neurons, amplitude_pa, noise }| {
            let noise = noise.as_ref().map_or(String::new(), |noise| noise_text(noise, network));
            format!("{}{noise}{}", spans_text(amplitude_pa, "pA", network), whose(neurons))
        });
        self.experiment("currents", joined(currents, " and "));
    }
}

/// A text of a neuron model without its comments, spaces and empty lines, in quotes.
fn without_layout(text: &str) -> String {
    let lines = text
        .lines()
        .map(|line| line.split('#').next().unwrap_or(line).split_whitespace().collect::<String>());
    format!("{:?}", lines.filter(|line| !line.is_empty()).collect::<Vec<_>>().join(";"))
}

/// What a model's `initial` statements give its `variables`, if each gives a plain number. Otherwise one value may
/// follow from another, and need not have the same bits when that other is spelt out.
fn plain_initial_values<'a>(statements: &'a str, variables: &[String]) -> Option<BTreeMap<&'a str, f64>> {
    let lines = statements.lines().map(|line| line.split('#').next().unwrap_or(line).trim());
    let plain = |line: &'a str| {
        let (name, number) = line.split_once('=')?;
        let number = number.trim().parse().ok().filter(|it: &f64| it.is_finite())?;
        variables.iter().any(|it| it == name.trim()).then_some((name.trim(), number))
    };
    lines.filter(|line| !line.is_empty()).map(plain).collect()
}

fn whose(neurons: &Option<View>) -> String {
    neurons.as_ref().map_or(String::new(), |view| format!(" for {view}"))
}

fn positions_text(positions: &Positions) -> String {
    let Positions { dimensions, extent, metric, arrangement, .. } = positions;
    let layout = match arrangement {
        Arrangement::Grid(shape) => format!("a grid of {:?}", &shape[..*dimensions]),
        Arrangement::Drawn { axes, seed } => {
            format!(
                "drawn from {} (key {seed:x})",
                joined(axes[..*dimensions].iter().map(Value::to_string), " and ")
            )
        }
        Arrangement::Given(points) => {
            let each = (0..).zip(points.as_flattened()).map(|(at, x)| Digest::of(&[at, x.to_bits()]));
            format!("given (digest {})", each.sum::<Digest>())
        }
    };
    let wraps: Vec<_> = (0..*dimensions).map(|axis| metric.period(axis).is_some()).collect();
    let (sides, center) = (extent.half.map(|half| 2.0 * half), &extent.center[..*dimensions]);
    format!("{layout} in {:?} around {center:?}, wrapped {wraps:?}", &sides[..*dimensions])
}

fn spans_text(spans: &[Span], unit: &str, network: &Network) -> String {
    let texts = spans.iter().map(|span| format!("{} {unit}{}", span.waveform, during(&span.steps, network)));
    texts.reduce(|all, next| all + " then " + &next).unwrap_or_else(|| format!("0 {unit}"))
}

fn noise_text(Noise { std_pa, process, steps }: &Noise, network: &Network) -> String {
    let process = match *process {
        NoiseProcess::Held { interval_steps } => format!("interval {} ms", network.time_ms(interval_steps)),
        NoiseProcess::OrnsteinUhlenbeck { tau_ms } => format!("tau {tau_ms} ms"),
    };
    format!(" with noise (std {std_pa} pA, {process}){}", during(steps, network))
}

fn during(steps: &Range<Step>, network: &Network) -> String {
    let begins_ms = |step: Step| network.time_ms(step - 1);
    match (steps.start, steps.end) {
        (1, Step::MAX) => String::new(),
        (start, Step::MAX) => format!(" from {} ms", begins_ms(start)),
        (start, end) => format!(" from {} to {} ms", begins_ms(start), begins_ms(end)),
    }
}

fn digest(words: impl Iterator<Item = u64>) -> Digest {
    words.map(|word| Digest::of(&[word])).sum()
}
