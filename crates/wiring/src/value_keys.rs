//! The keys of weights and delays that have streams of their own.
//!
//! Without such a stream, a value comes straight from the random words that also place the synapse. With one, such a word
//! is first scrambled under the stream's key. So another stream gives another value, and changes nothing else.

use ranvier_model::Projection;
use ranvier_random::{Key, Lanes, Purpose};

/// `None` for a value that is drawn with the pairs, or not at all.
#[derive(Clone, Copy)]
pub struct ValueKeys {
    pub weight: Option<Key>,
    pub delay: Option<Key>,
}

impl ValueKeys {
    /// The two keys differ also if the streams are equal, since both values may come from one word.
    pub fn of(projection: &Projection, seed: u64) -> Self {
        let key = |name, nth| Some(projection.value_key(seed, name)?.child(Purpose::Value, nth));
        Self { weight: key("weight", 0), delay: key("delay", 1) }
    }

    /// The random bits of a weight: its `usual` ones, or with a key those that follow from the synapse's whole `word`.
    #[inline(always)]
    pub fn weight_bits<W: Lanes>(&self, word: W, usual: W) -> W {
        if let Some(key) = self.weight { word.scramble(key) } else { usual }
    }

    /// The same for a delay.
    #[inline(always)]
    pub fn delay_word<W: Lanes>(&self, word: W, usual: W) -> W {
        if let Some(key) = self.delay { word.scramble(key) } else { usual }
    }

    /// Both, for a synapse that has a whole word for each.
    #[inline(always)]
    pub fn words<W: Lanes>(&self, [weight, delay]: [W; 2]) -> [W; 2] {
        [self.weight_bits(weight, weight), self.delay_word(delay, delay)]
    }
}
