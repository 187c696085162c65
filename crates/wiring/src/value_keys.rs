//! The keys of weights and delays that have streams of their own.
//!
//! Without such a stream, a value comes from the random words that also place the synapse, which costs nothing more.
//! With one, it comes from the same counter under another key, and so it changes nothing else.

use ranvier_model::Projection;
use ranvier_random::{Key, Word};

/// `None` for a value that is drawn with the pairs, or not at all.
#[derive(Clone, Copy)]
pub struct ValueKeys {
    pub weight: Option<Key>,
    pub delay: Option<Key>,
}

impl ValueKeys {
    pub fn of(projection: &Projection, seed: u64) -> Self {
        Self { weight: projection.value_key(seed, "weight"), delay: projection.value_key(seed, "delay") }
    }

    /// Derives further keys from both, as those of a tile from those of its projection.
    pub fn map(self, derive: impl Fn(Key) -> Key) -> Self {
        Self { weight: self.weight.map(&derive), delay: self.delay.map(&derive) }
    }

    /// Whether either value has a stream of its own.
    pub fn any(&self) -> bool {
        self.weight.is_some() || self.delay.is_some()
    }

    /// The random words of the weight and the delay at a `counter`. A value without a key keeps its `usual` word.
    ///
    /// A weight takes a key's first word and a delay its second, so they are independent also if their streams are equal.
    #[inline(always)]
    pub fn words<W: Word>(&self, counter: [W; 2], mut usual: [W; 2]) -> [W; 2] {
        if let Some(key) = self.weight {
            usual[0] = key.words(counter)[0];
        }
        if let Some(key) = self.delay {
            usual[1] = key.words(counter)[1];
        }
        usual
    }
}
