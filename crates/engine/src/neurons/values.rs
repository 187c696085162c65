//! The numbers that a model gives to some neurons of a block.

use std::ops::Range;

use ranvier_model::{NeuronValue, View};
use ranvier_random::Key;

/// The number of the neuron at this `position` among those that `value` is for. `key` is that of the value.
pub fn draw(value: &NeuronValue, key: Key, position: u32) -> f64 {
    value.of(position).draw(key, position)
}

/// Those neurons of a block that some input is for.
#[derive(Clone)]
pub struct Members {
    view: View,
    /// Their positions in the view.
    positions: Range<u32>,
    /// The index in the population of the first.
    pub first_index: u32,
    /// The places in the block from the first through the last. Other neurons may lie between them.
    pub places: Range<usize>,
}

/// A number for each place of some [`Members`]. It is 0 for the other neurons between them.
#[derive(Clone)]
pub enum Values {
    Shared(f64),
    Each(Vec<f64>),
}

impl Members {
    /// All of a `block`, which is counted from the start of its population.
    pub fn all(block: &Range<u32>) -> Self {
        let view = View::slice(0..block.end, 1);
        Self { view, positions: block.clone(), first_index: block.start, places: 0..block.len() }
    }

    /// Those of a `block` that are in the view, or all if there is none. `None` if it has none of them.
    pub fn of(view: &Option<View>, block: &Range<u32>) -> Option<Self> {
        let Some(view) = view else { return Some(Self::all(block)) };
        let positions = view.positions(block);
        let (first_index, last_index) =
            (view.index(positions.clone().next()?), view.index(positions.end - 1));
        let places = (first_index - block.start) as usize..(last_index + 1 - block.start) as usize;
        Some(Self { view: view.clone(), positions, first_index, places })
    }

    /// Their places in the block, if at least a third of the neurons between the first and the last are others.
    pub fn places_if_scattered(&self) -> Option<Vec<u32>> {
        let place = |position| self.view.index(position) - self.first_index + self.places.start as u32;
        (3 * self.positions.len() <= 2 * self.places.len())
            .then(|| self.positions.clone().map(place).collect())
    }

    /// Their numbers. `key` is that of the value.
    pub fn draw(&self, value: &NeuronValue, key: Key) -> Values {
        match value.as_constant() {
            Some(shared) if self.positions.len() == self.places.len() => Values::Shared(shared),
            _ => {
                let mut each = vec![0.0; self.places.len()];
                for position in self.positions.clone() {
                    each[(self.view.index(position) - self.first_index) as usize] =
                        draw(value, key, position);
                }
                Values::Each(each)
            }
        }
    }
}

impl Values {
    /// The number at a place, counted from the first member.
    #[inline(always)]
    pub fn at(&self, place: usize) -> f64 {
        match self {
            Self::Shared(shared) => *shared,
            Self::Each(each) => each[place],
        }
    }

    #[inline(always)]
    pub fn as_mut_slice(&mut self) -> &mut [f64] {
        match self {
            Self::Shared(shared) => std::slice::from_mut(shared),
            Self::Each(each) => each,
        }
    }

    /// The numbers at some `places`, one after the other, or the one that they share.
    pub fn pick(&self, places: impl Iterator<Item = usize>) -> Self {
        match Vec::from_iter(places.map(|place| self.at(place))) {
            each if each.iter().any(|&it| it != each[0]) => Self::Each(each),
            alike => Self::Shared(alike.first().copied().unwrap_or(0.0)),
        }
    }

    pub fn greatest(&self) -> f64 {
        match self {
            Self::Shared(shared) => *shared,
            Self::Each(each) => each.iter().copied().fold(f64::NEG_INFINITY, f64::max),
        }
    }

    pub fn map(&self, f: impl Fn(f64) -> f64) -> Self {
        match self {
            Self::Shared(shared) => Self::Shared(f(*shared)),
            Self::Each(each) => Self::Each(each.iter().map(|&x| f(x)).collect()),
        }
    }

    /// `f` of the two numbers at each place.
    #[inline(always)]
    pub fn combine(&self, other: &Self, f: impl Fn(f64, f64) -> f64) -> Self {
        match (self, other) {
            (_, &Self::Shared(b)) => self.map(|a| f(a, b)),
            (&Self::Shared(a), _) => other.map(|b| f(a, b)),
            (Self::Each(a), Self::Each(b)) => Self::Each(a.iter().zip(b).map(|(&a, &b)| f(a, b)).collect()),
        }
    }

    /// Calls `f` with each of `items` and its number. The first item is at the place `first`.
    #[inline(always)]
    pub fn zip<T>(&self, first: usize, items: impl Iterator<Item = T>, mut f: impl FnMut(T, f64)) {
        match self {
            &Self::Shared(shared) => items.for_each(|item| f(item, shared)),
            Self::Each(each) => items.zip(&each[first..]).for_each(|(item, &x)| f(item, x)),
        }
    }
}
