//! Counter-based random numbers, which are pure functions of model coordinates, and distributions made from them.

mod alias;
mod counts;
mod half_words;
mod inverse_cdf;
mod mixer;
mod permutation;
mod shuffle;
mod splitter;
mod threefry;
mod value;

pub use alias::Alias;
pub use counts::{Pmf, binomial};
pub use half_words::HalfWordCounts;
pub use inverse_cdf::{Draws, InverseCdf};
pub use mixer::Lanes;
pub use permutation::FeistelPermutation;
pub use shuffle::Shuffle;
pub use splitter::MultinomialSplitter;
pub use threefry::{Key, Purpose, Stream, Word, below};
pub use value::{Distribution, Family, Value};
