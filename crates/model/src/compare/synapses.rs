//! What a projection's synapse model says.

use ranvier_equations::{SynapseDefinition, Ticks};

use super::{Aspect, FactList, end_text, joined, with_stream};
use crate::{
    Network, Projection, StdpRule, SynapseEquations, SynapseModel, SynapseVariable, TraceRule, WeightRecord,
};

impl FactList {
    /// The synapse model of one projection of the model file, which joins these `pairs` of populations.
    pub(super) fn synapses(&mut self, pairs: &[Projection], modulators: &[Projection], network: &Network) {
        let stdp = match &pairs[0].synapse {
            SynapseModel::Static => return self.circuit("synapse_model", "static_synapse"),
            SynapseModel::Bernoulli { p_transmit, ticks } => {
                if *ticks != Ticks::default() {
                    self.experiment("stream.ticks", format_args!("[{}, {}]", ticks.first, ticks.every));
                }
                self.circuit("synapse_model", "bernoulli_synapse");
                return self
                    .experiment("params.p_transmit", with_stream(&pairs[0], "p_transmit", p_transmit));
            }
            SynapseModel::Tsodyks(tsodyks) => {
                self.circuit("synapse_model", tsodyks.name());
                tsodyks.map(|name, value| {
                    self.circuit(&format!("params.{name}"), with_stream(&pairs[0], name, value))
                });
                return;
            }
            SynapseModel::Stdp(stdp) => stdp,
            SynapseModel::Modulator { .. } => unreachable!("a modulator follows the pairs that it is for"),
        };
        match &stdp.rule {
            StdpRule::Traces(rule) => self.trace_rule(rule, pairs),
            StdpRule::Equations(equations) => self.synapse_equations(equations, pairs),
        }
        if match &stdp.rule {
            StdpRule::Traces(rule) => rule.params.get("Wmax") != stdp.w_max(),
            StdpRule::Equations(equations) => equations.is_built_in,
        } {
            self.circuit("weight_limit", stdp.w_max().abs());
        }
        self.circuit("axonal_delay", network.time_ms(stdp.axonal_steps));
        let latency =
            stdp.latency_steps.map_or("left out".to_owned(), |steps| network.time_ms(steps).to_string());
        self.circuit("latency", latency);
        if let Some(first) = modulators.first() {
            self.circuit(
                "modulator",
                end_text(modulators, network, |it| (it.source, network.ends(it).sources)),
            );
            let steps = network.steps_to_sums(first) + first.foresight() + stdp.axonal_steps
                - network.steps_to_sums(&pairs[0]);
            self.circuit("modulator_delay", network.time_ms(steps));
        }
        if let Some(steps) = stdp.deliver_steps {
            self.circuit("deliver_interval", network.time_ms(steps));
        }
        self.experiment("learning", stdp.is_learning);
        let mut periods = Vec::from_iter(stdp.periods.iter().map(|it| {
            format!("every {} ms from {} ms", network.time_ms(it.every), network.time_ms(it.start))
        }));
        let normalisation = stdp.normalisation.and_then(|it| Some(format!("{it}, {}", periods.pop()?)));
        self.experiment("normalise", normalisation.as_deref().unwrap_or("left out"));
        if !periods.is_empty() {
            self.experiment("synapse_model.periodic.every", periods.join(", "));
        }
        // Each pair of populations has records of its own, with the neurons that it has of those that were chosen.
        let records = pairs.iter().filter_map(|pair| Some((pair, pair.stdp()?))).flat_map(|(pair, stdp)| {
            let [source, target] = [pair.source, pair.target].map(|index| &network.populations[index].name);
            stdp.records.iter().map(
                move |WeightRecord {
                          variable,
                          sources,
                          targets,
                          interval_steps,
                          histogram,
                          is_at_spikes,
                      }| {
                    let what = histogram.map_or("weights".to_owned(), |it| {
                        format!("{} bins from {} to {}", it.count, it.min, it.max)
                    });
                    let what = match pair.variable_name(*variable) {
                        SynapseVariable::WEIGHT => what,
                        name if histogram.is_some() => format!("{name} in {what}"),
                        name => format!("the variable {name}"),
                    };
                    let when = match is_at_spikes {
                        true => "at each spike".to_owned(),
                        false => format!("every {} ms", network.time_ms(*interval_steps)),
                    };
                    format!("{what} of {source}{sources}->{target}{targets} {when}")
                },
            )
        });
        self.add(Aspect::Recording, "record", joined(records, " and "));
    }

    fn trace_rule(&mut self, rule: &TraceRule, pairs: &[Projection]) {
        self.circuit("synapse_model", rule.kind().name);
        // Saved weights lie within Wmax, and saved traces have been forgotten as their time constants allowed.
        for (name, value) in &rule.params.0 {
            let is_fixed = name == "Wmax" || name.starts_with("Kplus") || name.starts_with("tau");
            self.add(
                if is_fixed { Aspect::Circuit } else { Aspect::Experiment },
                &format!("params.{name}"),
                value,
            );
        }
        let all = || pairs.iter().filter_map(Projection::trace_rule);
        self.circuit("target.tau_minus", joined(all().map(|it| it.tau_minus_ms.to_string()), ", "));
        self.circuit(
            "target.tau_minus_triplet",
            joined(all().map(|it| it.tau_minus_triplet_ms.to_string()), ", "),
        );
    }

    fn synapse_equations(&mut self, model: &SynapseEquations, pairs: &[Projection]) {
        let form = if model.is_built_in { " with parameters that are drawn or listed" } else { "" };
        self.circuit("synapse_model", format_args!("{}{form}", model.name));
        let SynapseDefinition {
            equations,
            method,
            update,
            periodic,
            on_pre,
            on_post,
            on_modulator,
            post_update,
            post_event,
            post_delays,
            ordered_by,
            initial,
            bounds,
            is_lazy,
            requires: _,
        } = &model.definition;
        self.circuit("synapse_model.lazy", is_lazy);
        if model.pairing_ms.is_some() {
            self.circuit("synapse_model.pairing_times", "given");
        }
        self.circuit("synapse_model.method", method.map_or("left out", |it| it.name()));
        let periodic = periodic.join("\nand apart from that\n");
        for (aspect, key, text) in [
            (Aspect::Circuit, "equations", equations),
            (Aspect::Circuit, "update", update),
            (Aspect::Circuit, "periodic", &periodic),
            (Aspect::Circuit, "on_pre", on_pre),
            (Aspect::Circuit, "on_post", on_post),
            (Aspect::Circuit, "on_modulator", on_modulator),
            (Aspect::Circuit, "post_update", post_update),
            (Aspect::Circuit, "post_event", post_event),
            (Aspect::Circuit, "post_delays", post_delays),
            (Aspect::Circuit, "ordered_by", ordered_by),
            (Aspect::Circuit, "weights.min", &bounds[0]),
            (Aspect::Circuit, "weights.max", &bounds[1]),
            (Aspect::Initial, "initial", initial),
        ] {
            let lines = text
                .lines()
                .filter_map(|line| line.split('#').next())
                .map(str::trim)
                .filter(|it| !it.is_empty());
            self.formula(
                aspect,
                &format!("synapse_model.{key}"),
                format!("{:?}", Vec::from_iter(lines).join("; ")),
            );
        }
        // A saved variable is as its last event left it, so what happens between events must stay as it was.
        let aspect =
            |name: &str| match model.compiled.fixed_names.iter().any(|it| name.split('.').next() == Some(it))
            {
                true => Aspect::Circuit,
                false if model.only_initializes(name) => Aspect::Initial,
                false => Aspect::Experiment,
            };
        let all = || pairs.iter().filter_map(Projection::synapse_equations).flat_map(|it| &it.params);
        for name in std::collections::BTreeSet::from_iter(all().map(|it| &it.0)) {
            let mut values = Vec::from_iter(all().filter(|it| it.0 == *name).map(|it| it.1.to_string()));
            values.truncate(if values.iter().all(|it| *it == values[0]) { 1 } else { values.len() });
            self.add(
                aspect(name),
                &format!("params.{name}"),
                with_stream(&pairs[0], name, values.join(", ")),
            );
        }
        for name in &model.compiled.variables {
            let first = with_stream(&pairs[0], name, "left to the synapse model");
            self.add(Aspect::Initial, &format!("initial.{name}"), first);
        }
        self.functions(&model.functions);
    }
}
