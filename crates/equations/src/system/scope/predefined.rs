//! The names that a model has without declaring them: the time, constants, units and random numbers.

use std::f64::consts::{E, PI};

use super::{RESERVED, Scope, TargetSum, UNDELAYED};
use crate::error::{Result, TextLocation};
use crate::graph::Id;
use crate::machine::{Slot, Stream, Ticks};
use crate::syntax::Name;
use crate::system::functions::{self, TypedNode};
use crate::system::rounding;
use crate::units::{self, Quantity};

/// The kind of slot that holds a random number: one for each neuron, for each spike, or for the whole population.
type RandomSlot = fn(Stream) -> Slot;

impl<'a> Scope<'a, '_> {
    pub(super) fn predefined(
        &mut self,
        origin: TextLocation,
        Name { name, index }: Name<'a>,
    ) -> Result<TypedNode> {
        let value = match name {
            "t" => rounding::time(self.graph),
            "dt" => self.graph.constant(self.usage.dt_ms).into(),
            "t_in_timesteps" => {
                let time = [rounding::time(self.graph), self.graph.constant(self.usage.dt_ms).into()];
                functions::call(self.graph, origin, "timestep", &time)?
            }
            "i" => self.graph.slot(Slot::Index).into(),
            "N" => self.graph.constant(self.usage.size.into()).into(),
            "N_incoming" if self.target_sums.is_some() => {
                let term = self.graph.constant(1.0);
                let nth = self.sum_over_target(TargetSum { term, is_first: true });
                self.graph.slot(Slot::Sum(nth)).into()
            }
            "inf" => self.graph.constant(f64::INFINITY).into(),
            "I_stim" => self.graph.slot(Slot::Current).into(),
            "e" => self.graph.constant(E).into(),
            "pi" => self.graph.constant(PI).into(),
            "True" | "False" => TypedNode::condition(self.graph.constant((name == "True").into())),
            "not_refractory" => TypedNode::condition(self.not_refractory),
            "weight" => match self.weight.filter(|_| origin.part != self.equations.part) {
                Some(weight) => weight.into(),
                None => return origin.refuse("only a receptor has a weight", "add it to a variable there"),
            },
            UNDELAYED if self.weight.is_some() && origin.part != self.equations.part => {
                TypedNode::condition(self.graph.constant(self.is_undelayed.into()))
            }
            _ if name == "xi" || name.starts_with("xi_") => self.white_noise(origin, name)?.into(),
            _ => match Quantity::named(name).filter(|_| units::is_unit_in_expressions(name)) {
                Some(unit) => self.graph.constant(unit.held()).into(),
                None => return self.unknown(origin, name),
            },
        };
        index.map_or(Ok(value), |_| origin.refuse(format!("{name:?} is not a list"), "remove its index"))
    }

    fn unknown(&self, origin: TextLocation, name: &str) -> Result<TypedNode> {
        let fix = match (name, units::misspelt_unit(name)) {
            _ if self.usage.functions.iter().any(|function| function.name == name) => {
                return origin.refuse(format!("{name:?} is a function of time"), format!("write {name}(t)"));
            }
            ("lastspike", _) => {
                "declare \"lastspike : ms\", add \"lastspike = t\" to the reset, and \"lastspike = -1e4*second\" to initial; \
                 in a differential equation or in refractory, Brian's is (lastspike - dt)".to_owned()
            }
            (_, Some(unit)) => format!("add it to the params, or did you mean the unit {unit:?}?"),
            _ => "add it to the params, or define it in the equations".to_owned(),
        };
        origin.unknown("name", name, &Vec::from_iter(self.declared.keys().copied().chain(RESERVED)), &fix)
    }

    /// White noise, as its mean over the step. The same name is the same noise wherever it stands.
    fn white_noise(&mut self, origin: TextLocation, name: &'a str) -> Result<Id> {
        // It belongs to the step, and not to a spike, even if a receptor is the first to use it.
        let draws = if self.is_shared { Slot::SharedUniform } else { Slot::Uniform };
        let noise = self.noises.get(name).copied().unwrap_or_else(|| (self.normal(draws), self.is_shared));
        self.noises.insert(name, noise);
        if noise.1 != self.is_shared {
            let problem = format!("{name} stands both in what is shared and in what is not");
            return origin.refuse(problem, "give one of the two another name, such as xi_common");
        }
        Ok(self.graph.multiply(noise.0, 1.0 / self.usage.dt_ms.sqrt()))
    }

    pub(super) fn draws(&self) -> RandomSlot {
        match self.weight {
            _ if self.is_shared => Slot::SharedUniform,
            Some(_) => Slot::SpikeUniform,
            None => Slot::Uniform,
        }
    }

    pub(super) fn uniform(&mut self, draws: RandomSlot) -> Id {
        self.random_streams += 1;
        self.graph.slot(draws(Stream::by_place(self.random_streams - 1)))
    }

    /// `rand` or `randn` with arguments: the name of a stream, and its ticks. One that is not constant is `None`.
    pub(super) fn draw_from_named(
        &mut self,
        origin: TextLocation,
        function: &str,
        [name, first, every]: [Option<f64>; 3],
    ) -> Result<Id> {
        let whole = |value: Option<f64>, low: f64, high: f64| {
            value.filter(|it| it.fract() == 0.0 && (low..=high).contains(it))
        };
        let (Some(name), Some(first), Some(every)) = (
            whole(name, 0.0, (Stream::NAMES - 1).into()),
            whole(first, i32::MIN.into(), i32::MAX.into()),
            whole(every, 1.0, u32::MAX.into()),
        ) else {
            let fix = format!(
                "write {function}(), or {function}(stream, first, every) with whole constants: \
                 stream from 0 and below 2**30, and every from 1"
            );
            return origin.refuse(format!("{function} cannot take this"), fix);
        };
        let (ticks, draws) = (Ticks { first: first as i32, every: every as u32 }, self.draws());
        let receptor = self.weight.and(self.ordered_receptor).filter(|_| !self.is_shared);
        let [size, turns] = Stream::named(name as u32, ticks, receptor).map(draws);
        let size = self.graph.slot(size);
        if function == "rand" {
            return Ok(size);
        }
        let turns = self.graph.slot(turns);
        Ok(self.normal_from(size, turns))
    }

    pub(super) fn normal(&mut self, draws: RandomSlot) -> Id {
        let (size, turns) = (self.uniform(draws), self.uniform(draws));
        self.normal_from(size, turns)
    }

    /// From two uniform numbers, by the method of Box and Muller.
    fn normal_from(&mut self, size: Id, turns: Id) -> Id {
        let (log, angle) = (self.graph.log(size), self.graph.multiply(turns, 2.0 * PI));
        let square = self.graph.multiply(log, -2.0);
        let (radius, cosine) = (self.graph.sqrt(square), self.graph.cos(angle));
        self.graph.multiply(radius, cosine)
    }
}
