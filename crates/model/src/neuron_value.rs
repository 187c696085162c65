//! Numbers of which each neuron has its own.

use std::fmt;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{Digest, Value, View};

/// A parameter, an initial value or a rate of some neurons. It has the simplest form that can hold it, so values that
/// mean the same are equal.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum NeuronValue {
    /// A constant, or a distribution that is drawn once for each neuron.
    Common(Value),
    /// One number for each neuron. They are not all equal.
    Each(Arc<[f64]>),
    /// Some neurons draw from a distribution, and others have a number or draw from another.
    Mixed(Arc<MixedValue>),
}

/// What each neuron of a [`NeuronValue::Mixed`] has.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct MixedValue {
    /// Each with the number of neurons that draw from it, in the order of their texts.
    distributions: Vec<(Value, u32)>,
    neurons: Vec<NumberOrDraw>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
enum NumberOrDraw {
    Number(f64),
    /// The place of a distribution in [`MixedValue::distributions`].
    Draw(u32),
}

impl NeuronValue {
    /// The same for all neurons.
    pub fn constant(x: f64) -> Self {
        Self::Common(Value::Constant(x))
    }

    /// One of these `numbers` for each neuron. There must be at least one.
    pub fn of_numbers(numbers: Vec<f64>) -> Self {
        match numbers.iter().all(|&number| number == numbers[0]) {
            true => Self::constant(numbers[0]),
            false => Self::Each(numbers.into()),
        }
    }

    /// The number that all neurons have, if there is one.
    pub fn as_constant(&self) -> Option<f64> {
        if let Self::Common(Value::Constant(x)) = *self { Some(x) } else { None }
    }

    /// Whether the model does not say the same of all neurons.
    pub fn is_by_neuron(&self) -> bool {
        !matches!(self, Self::Common(_))
    }

    /// The distributions from which any of the neurons draw.
    pub fn distributions(&self) -> Vec<Value> {
        match self {
            Self::Common(Value::Constant(_)) | Self::Each(_) => Vec::new(),
            Self::Common(drawn) => vec![*drawn],
            Self::Mixed(mixed) => mixed.distributions.iter().map(|&(value, _)| value).collect(),
        }
    }

    /// What the model says of the neuron at this `position` among those that the value is for.
    pub fn of(&self, position: u32) -> Value {
        match self {
            Self::Common(value) => *value,
            Self::Each(numbers) => Value::Constant(numbers[position as usize]),
            Self::Mixed(mixed) => match mixed.neurons[position as usize] {
                NumberOrDraw::Number(number) => Value::Constant(number),
                NumberOrDraw::Draw(at) => mixed.distributions[at as usize].0,
            },
        }
    }

    /// What it would say of a `neuron` if a `part` of its neurons were [`set`](Self::set) to `new`.
    pub(crate) fn of_after(&self, part: &View, new: &Self, neuron: u32) -> Value {
        part.position(neuron).map_or_else(|| self.of(neuron), |position| new.of(position))
    }

    /// What all of its `size` neurons would then have in common, if anything.
    pub(crate) fn common_after(&self, size: u32, part: &View, new: &Self) -> Option<Value> {
        let Self::Common(value) = new else { return None };
        let are_alike = match self {
            _ if part.size() == size => true,
            Self::Common(old) => old == value,
            _ => (0..size).all(|neuron| self.of(neuron) == *value || part.position(neuron).is_some()),
        };
        are_alike.then_some(*value)
    }

    /// Gives a `part` of its `size` neurons the `new` value, which goes by their positions in that part.
    pub(crate) fn set(&mut self, size: u32, part: &View, new: &Self) {
        if part.size() == size {
            *self = new.clone();
        } else if let Some(value) = self.common_after(size, part, new) {
            *self = Self::Common(value);
        } else if !self.set_in_place(size, part, new) {
            *self = Self::of_each(size, |neuron| self.of_after(part, new, neuron));
        }
    }

    /// Does that without a look at the other neurons, unless the value gains or loses a distribution. Says whether it has.
    fn set_in_place(&mut self, size: u32, part: &View, new: &Self) -> bool {
        if !new.distributions().is_empty() {
            return false;
        }
        if let Some(shared) = self.as_constant() {
            *self = Self::Each(std::iter::repeat_n(shared, size as usize).collect());
        }
        let numbers = (0..).zip(part.indices()).map(|(at, index)| (index as usize, new.of(at).quantile(0.5)));
        match self {
            Self::Common(_) => false,
            Self::Each(own) => {
                let own = Arc::make_mut(own);
                numbers.for_each(|(index, number)| own[index] = number);
                true
            }
            Self::Mixed(mixed) => {
                let MixedValue { distributions, neurons } = Arc::make_mut(mixed);
                for (index, number) in numbers {
                    let old = std::mem::replace(&mut neurons[index], NumberOrDraw::Number(number));
                    if let NumberOrDraw::Draw(at) = old {
                        distributions[at as usize].1 -= 1;
                    }
                }
                distributions.iter().all(|&(_, neurons)| neurons > 0)
            }
        }
    }

    /// The value of so many neurons, which do not all draw from one distribution.
    fn of_each(size: u32, value_of: impl Fn(u32) -> Value) -> Self {
        let mut distributions = Vec::<(Value, u32)>::new();
        for value in (0..size).map(&value_of).filter(|value| matches!(value, Value::Drawn(_))) {
            match distributions.iter_mut().rfind(|(known, _)| *known == value) {
                Some((_, neurons)) => *neurons += 1,
                None => distributions.push((value, 1)),
            }
        }
        if distributions.is_empty() {
            return Self::of_numbers((0..size).map(|neuron| value_of(neuron).quantile(0.5)).collect());
        }
        distributions.sort_by_cached_key(|(value, _)| value.to_string());
        let neurons = (0..size).map(|neuron| match value_of(neuron) {
            Value::Constant(number) => NumberOrDraw::Number(number),
            drawn => NumberOrDraw::Draw(distributions.iter().take_while(|it| it.0 != drawn).count() as u32),
        });
        Self::Mixed(Arc::new(MixedValue { neurons: neurons.collect(), distributions }))
    }

    /// Each number and each distribution that it has, with how many neurons that stands for.
    fn shares(&self) -> Box<dyn Iterator<Item = (Value, u32)> + '_> {
        match self {
            Self::Common(value) => Box::new([(*value, 1)].into_iter()),
            Self::Each(numbers) => Box::new(numbers.iter().map(|&number| (Value::Constant(number), 1))),
            Self::Mixed(mixed) => {
                let numbers = mixed.neurons.iter().filter_map(|neuron| match *neuron {
                    NumberOrDraw::Number(number) => Some((Value::Constant(number), 1)),
                    NumberOrDraw::Draw(_) => None,
                });
                Box::new(numbers.chain(mixed.distributions.iter().copied()))
            }
        }
    }

    /// The least and the greatest number that a neuron can have.
    pub fn extremes(&self) -> (f64, f64) {
        let all = self.shares().map(|(value, _)| value.extremes());
        all.reduce(|all, own| (all.0.min(own.0), all.1.max(own.1))).expect("there is a neuron")
    }

    /// The mean of `f` over the neurons: for estimates, never for results.
    pub fn expectation(&self, f: impl Fn(f64) -> f64) -> f64 {
        let (sum, neurons) = self.shares().fold((0.0, 0.0), |(sum, all), (value, neurons)| {
            (sum + f64::from(neurons) * value.expectation(&f), all + f64::from(neurons))
        });
        sum / neurons
    }

    /// The mean over the neurons, likewise.
    pub fn mean(&self) -> f64 {
        self.expectation(|x| x)
    }
}

/// Exact: values that read the same are the same.
impl fmt::Display for NeuronValue {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Common(value) => value.fmt(f),
            Self::Each(numbers) => {
                let digest: Digest =
                    (0..).zip(&**numbers).map(|(at, x)| Digest::of(&[at, x.to_bits()])).sum();
                write!(f, "{} numbers (digest {digest})", numbers.len())
            }
            Self::Mixed(mixed) => {
                let digests = (0..).zip(&mixed.neurons).map(|(at, neuron)| match *neuron {
                    NumberOrDraw::Number(number) => Digest::of(&[at, 0, number.to_bits()]),
                    NumberOrDraw::Draw(distribution) => Digest::of(&[at, 1, distribution.into()]),
                });
                for (value, neurons) in &mixed.distributions {
                    write!(f, "{value} for {neurons}, ")?;
                }
                write!(f, "of {} neurons (digest {})", mixed.neurons.len(), digests.sum::<Digest>())
            }
        }
    }
}
