//! Random edits and queries for any network, and what generated models lack for them: lists, and recorded currents.

use std::ops::Range;
use std::path::Path;

use ranvier_model::{
    Answer, Dynamics, Edit, GivenValue, ListColumns, Model, Network, Query, Step, StimulusKind, SynapseChoice,
};
use ranvier_random::{Key, Stream};
use serde_json::{Value as Json, json};

use crate::with;

pub struct Dice(Stream);

impl Dice {
    pub fn new(seed: u64) -> Self {
        Self(Key::root(seed).stream())
    }

    pub fn below(&mut self, bound: usize) -> usize {
        (self.0.uniform() * bound as f64) as usize
    }

    pub fn one_in(&mut self, times: usize) -> bool {
        self.below(times) == 0
    }

    fn between(&mut self, least: f64, most: f64) -> f64 {
        least + (most - least) * self.0.uniform()
    }

    fn pick<T: Clone>(&mut self, items: &[T]) -> Option<T> {
        items.get(self.below(items.len())).cloned()
    }

    /// All of so many neurons, or some of them in any order. Often they are the same ones again.
    fn neurons(&mut self, size: usize) -> Option<Vec<u32>> {
        let (first, size) = (self.below(size) as u32, size as u32);
        match self.below(5) {
            0 => None,
            1 => Some((0..size.div_ceil(2)).collect()),
            2 => Some((size / 2..size).rev().collect()),
            3 => Some((first..size).step_by(1 + self.below(9)).collect()),
            _ => Some((0..size).filter(|&index| index == first || self.one_in(3)).collect()),
        }
    }

    /// The `model` with some lists in this `folder`, and with some synaptic currents recorded.
    pub fn extend(&mut self, model: &Model, folder: &Path) -> Model {
        let (mut tree, network) = (serde_json::to_value(model).unwrap(), model.check().unwrap());
        let is_iaf = |&at: &usize| matches!(network.populations[at].dynamics, Dynamics::Iaf(_));
        let targets = Vec::from_iter((0..network.populations.len()).filter(is_iaf));
        for &target in &targets {
            let dynamics = &network.populations[target].dynamics;
            let late = dynamics.recordables().into_iter().filter(|(name, _)| dynamics.takes_input_late(name));
            for (name, _) in late.filter(|_| self.one_in(3)) {
                tree["populations"][target]["record"][name] = json!({"neurons": 40});
            }
        }
        for nth in 0..self.below(4) {
            let ends = [self.below(network.populations.len()), self.pick(&targets).unwrap()];
            let [sources, targets] = ends.map(|at| &network.populations[at]);
            let scale = if targets.input_lag_steps() == 0 { 0.2 } else { 30.0 };
            let rows = 0..1 + self.below(3000);
            let [source, target] = [sources, targets]
                .map(|end| Vec::from_iter(rows.clone().map(|_| self.below(end.neurons.len()) as u32)));
            let weights = Vec::from_iter(rows.clone().map(|_| self.between(0.0, scale)));
            let delays_ms = Vec::from_iter(rows.map(|_| self.between(network.dt_ms, 6.0)));
            let (weight, delay_ms) =
                (self.one_in(2).then_some(&weights[..]), self.one_in(2).then_some(&delays_ms[..]));
            let file = folder.join(format!("{nth}.parquet"));
            let learning = json!({"synapse_model": "stdp_synapse", "params": {"Wmax": 2.0 * scale}});
            // Each kind of synapses has the names of the further columns that its list gets.
            let kinds: [(_, &[&str]); _] = [
                (json!({}), &[]),
                (json!({"weight": {"uniform": {"min": 0, "max": scale}}}), &[]),
                (json!({"synapse_model": "bernoulli_synapse", "params": {"p_transmit": 0.7}}), &[]),
                (json!({"synapse_model": "tsodyks2_synapse"}), &[]),
                (learning.clone(), &[]),
                (json!({"synapse_model": "tsodyks_synapse"}), &["U", "tau_fac", "x"]),
                (learning, &["Kplus", "lambda"]),
                (
                    json!({"synapse_model": "tagged", "weight": {"uniform": {"min": 0, "max": scale}}}),
                    &["U", "x"],
                ),
            ];
            let (synapses, names) = self.pick(&kinds).unwrap();
            let values = Vec::from_iter(
                names.iter().map(|_| Vec::from_iter(source.iter().map(|_| self.between(0.0, 0.9)))),
            );
            let values = Vec::from_iter(names.iter().copied().zip(values.iter().map(Vec::as_slice)));
            ListColumns { source: &source, target: &target, weight, delay_ms }
                .write_with_values(&values, &file)
                .unwrap();
            let list = json!({"source": sources.name, "target": targets.name, "rule": {"list": file},
                "weight": scale, "delay": 1});
            tree["projections"].as_array_mut().unwrap().push(with(list, synapses));
        }
        tree["synapse_models"]["tagged"] = json!({"equations": "w : 1; dx/dt = (1 - x)/(9*ms) : 1",
            "weights": {"min": 0, "max": 60}, "params": {"U": 0.5},
            "on_pre": "weight = w*clip(x, 0, 1); x -= U*x", "on_post": "w += U*x/9"});
        // Such synapses are built with the parameters of their target.
        tree["synapse_models"]["reading"] = json!({"equations": "w : 1", "weights": {"min": 0, "max": 1},
            "on_pre": "w += sin(I_e_post/pA + V_th_post/mV + E_L_post/mV + C_m_post/pF)/9"});
        let [source, target] = [self.below(network.populations.len()), self.pick(&targets).unwrap()]
            .map(|at| &network.populations[at].name);
        let mut reading = tree.clone();
        reading["projections"].as_array_mut().unwrap().push(json!({"source": source, "target": target,
            "rule": {"fixed_indegree": 2}, "weight": 0.5, "delay": 2, "synapse_model": "reading"}));
        let mut models = [reading, tree].into_iter().map(|tree| Model::from_tree(tree).unwrap());
        models.find(|model| model.check().is_ok()).unwrap()
    }

    /// The `model` with other weights or another rate of learning in one projection, if that is a valid one.
    pub fn revise(&mut self, model: &Model) -> Option<Model> {
        let (mut tree, network) = (serde_json::to_value(model).unwrap(), model.check().unwrap());
        let projection = self.pick(&Vec::from_iter(&network.projections))?;
        let table = &mut tree["projections"][projection.number];
        // The greater factor gives the targets' sums another scale.
        let weight = projection.weight.quantile(0.5) * if self.one_in(2) { 0.8 } else { 6.0 };
        if projection.stdp().is_some() {
            table["learning"] = (table["learning"] == false).into();
        } else if table["weight"].is_number() == self.one_in(3) {
            let [min, max] = [weight.min(weight / 2.0), weight.max(weight / 2.0)];
            table["weight"] = json!({"uniform": {"min": min, "max": max}});
        } else {
            table["weight"] = weight.into();
        }
        let revised = Model::from_tree(tree).ok()?;
        revised.check().is_ok_and(|network| ranvier_engine::check(&network).is_ok()).then_some(revised)
    }

    pub fn query(&mut self, network: &Network) -> Query {
        let population = self.below(network.populations.len());
        let (size, dynamics) =
            (network.populations[population].neurons.len(), &network.populations[population].dynamics);
        let variables = Vec::from_iter(dynamics.recordables().into_iter().map(|(name, _)| name));
        let names = if self.one_in(3) { dynamics.readable_parameters() } else { variables };
        match self.pick(&names).filter(|_| !self.one_in(4)) {
            Some(name) => Query::Values { population, name: name.into(), neurons: self.neurons(size) },
            None => Query::Weights(self.synapses(network)),
        }
    }

    fn synapses(&mut self, network: &Network) -> SynapseChoice {
        let own = network.projections.iter().filter(|it| it.has_own_weights() && self.one_in(2));
        let projections = Some(own.map(|it| it.number).collect());
        let mut ranges = || -> Option<Vec<Range<u32>>> {
            Some(self.neurons(network.neuron_count() as usize)?.into_iter().map(|it| it..it + 1).collect())
        };
        let choice = SynapseChoice { projections, sources: ranges(), targets: ranges(), variable: None };
        let pairs = network.chosen_synapses(&choice).unwrap().into_iter();
        let names = Vec::from_iter(pairs.flat_map(|it| network.projections[it.projection].variable_names()));
        SynapseChoice { variable: self.pick(&names).map(str::to_owned), ..choice }
    }

    /// One that is mostly valid after the step `now`. It may `read` the network for that.
    pub fn edit(&mut self, network: &Network, now: Step, mut read: impl FnMut(&Query) -> Answer) -> Edit {
        let population = self.below(network.populations.len());
        let (size, dynamics) =
            (network.populations[population].neurons.len(), &network.populations[population].dynamics);
        let neurons = self.neurons(size);
        match (self.below(4), dynamics) {
            (0, _) => self.weights(network, read),
            (1, Dynamics::SpikeSource(_)) => {
                let mut train = || {
                    Vec::from_iter(
                        (0..self.below(3)).map(|_| network.time_ms(now + 1 + self.below(300) as Step)),
                    )
                };
                let times = Vec::from_iter((0..neurons.as_ref().map_or(size, Vec::len)).map(|_| train()));
                Edit::Set {
                    population,
                    neurons,
                    values: vec![("times".into(), GivenValue::Json(json!(times).to_string()))],
                }
            }
            (_, Dynamics::SpikeSource(_)) => {
                let neurons = Vec::from_iter((0..self.below(20)).map(|_| self.below(size) as u32));
                Edit::Spikes {
                    population,
                    steps: neurons.iter().map(|_| now + 1 + self.below(30) as Step).collect(),
                    neurons,
                }
            }
            (1, Dynamics::Iaf(_) | Dynamics::Equations(_)) => self.stimulus(network, population, now),
            _ => {
                let names = [dynamics.readable_parameters(), dynamics.assignable_variables()].concat();
                let values = (0..1 + self.below(2)).map(|_| {
                    let name = self.pick(&names).unwrap().to_owned();
                    let present =
                        read(&Query::Values { population, name: name.clone(), neurons: neurons.clone() });
                    let Answer::Values(present) = present else { unreachable!() };
                    (name, self.near(&Vec::from_iter(present.into_iter().map(|(_, value)| value))))
                });
                Edit::Set { population, values: values.collect(), neurons }
            }
        }
    }

    /// A value that is not far from some `present` ones.
    fn near(&mut self, present: &[f64]) -> GivenValue {
        let (first, spread) = (present[0], 0.01 * present[0].abs() + 0.001);
        match self.below(4) {
            0 => GivenValue::Numbers(vec![first]),
            1 => GivenValue::Numbers(vec![first + spread]),
            2 => GivenValue::Numbers(present.iter().map(|it| it + self.between(0.0, spread)).collect()),
            _ => GivenValue::Json(
                json!({"uniform": {"min": first, "max": first + spread, "draw": self.below(3)}}).to_string(),
            ),
        }
    }

    fn stimulus(&mut self, network: &Network, population: usize, now: Step) -> Edit {
        let (size, (drives, currents)) = (
            network.populations[population].neurons.len(),
            network.populations[population].dynamics.stimulus(),
        );
        let strengths = [
            json!(20),
            json!({"uniform": {"min": 0, "max": 30}}),
            json!({"sine": {"amplitude": 20, "frequency": 90}}),
        ];
        let strength = self.pick(&strengths).unwrap();
        let (kind, count, mut entry): (_, _, Json) = match self.below(3) {
            0 => (
                StimulusKind::Drive,
                drives.len(),
                json!({"rate": self.pick(&[json!(3000), strength]), "weight": 0.5}),
            ),
            1 => (StimulusKind::Current, currents.len(), json!({"amplitude": strength})),
            _ => (
                StimulusKind::Current,
                currents.len(),
                json!({"noise": {"ornstein_uhlenbeck": {"std": 5, "tau": 3}}}),
            ),
        };
        if let Some(mut neurons) = self.neurons(size).filter(|_| self.one_in(2)) {
            neurons.sort_unstable();
            entry["neurons"] = json!(neurons);
        }
        if self.one_in(2) {
            entry["stop"] = json!(network.time_ms(now + 1 + self.below(40) as Step));
        }
        Edit::Stimulus { population, kind, index: self.below(count + 1), entry: entry.to_string() }
    }

    fn weights(&mut self, network: &Network, mut read: impl FnMut(&Query) -> Answer) -> Edit {
        let synapses = self.synapses(network);
        match self.below(4) {
            0 => Edit::SetWeights { synapses, weight: 0.0 },
            1 => Edit::ScaleWeights { synapses, factors: vec![self.between(0.5, 1.5)] },
            2 => {
                let targets = synapses.targets.as_ref().map_or(network.neuron_count() as usize, Vec::len);
                Edit::ScaleWeights {
                    synapses,
                    factors: (0..targets).map(|_| self.between(0.0, 1.0)).collect(),
                }
            }
            _ => {
                let Answer::Weights(list) = read(&Query::Weights(synapses.clone())) else { unreachable!() };
                let weights = list.iter().map(|(_, it)| it.weight * self.between(0.3, 1.0)).collect();
                Edit::ArrayWeights { synapses, counts: network.count_synapses(&list), weights }
            }
        }
    }
}
