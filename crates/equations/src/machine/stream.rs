//! What keys the random numbers of one place in a model.

use serde::{Deserialize, Serialize};

/// The moments at which a stream goes on to its next number. By default those are all steps.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Ticks {
    /// The `t_in_timesteps` of the first. It may lie before time 0.
    pub first: i32,
    /// The steps from one to the next, at least 1.
    pub every: u32,
}

impl Default for Ticks {
    fn default() -> Self {
        Self { first: 0, every: 1 }
    }
}

impl Ticks {
    /// Which of them a `step` belongs to. Both are counted from 1, and ticks before the first wrap around.
    #[inline]
    pub fn count(self, step: u32) -> u32 {
        let since_first = i64::from(step) - 1 - i64::from(self.first);
        let earlier = if self.every == 1 { since_first } else { since_first.div_euclid(self.every.into()) };
        (earlier + 1) as u32
    }
}

/// A sequence of random numbers for each neuron or synapse.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Stream {
    /// Tells it from the others of its model.
    pub number: u32,
    /// When it goes on.
    pub ticks: Ticks,
    /// For a named one in an ordered receptor, the place of that. The spikes of a step are then told apart by how many that
    /// receptor has left, so that those at other receptors do not move its numbers.
    pub receptor: Option<u32>,
}

impl Stream {
    /// A model can name so many. Each stands for two, since a normal number takes two uniform ones.
    pub(crate) const NAMES: u32 = 1 << 30;

    /// That of the `nth` draw among those that name no stream.
    pub fn by_place(nth: usize) -> Self {
        Self { number: nth as u32, ticks: Ticks::default(), receptor: None }
    }

    /// The two that belong to a `name`, which is below [`Self::NAMES`].
    pub(crate) fn named(name: u32, ticks: Ticks, receptor: Option<u32>) -> [Self; 2] {
        [0, 1].map(|half| Self { number: 2 * (Self::NAMES + name) + half, ticks, receptor })
    }

    /// Whether the model has named it. Its numbers then do not depend on where in the model it stands.
    pub fn is_named(self) -> bool {
        self.number >= 2 * Self::NAMES
    }
}
