//! Random numbers as pure functions of model coordinates, and the distributions made from them.

mod alias;
mod counts;
mod curve;
mod shuffle;
mod threefry;

pub use alias::Alias;
pub use counts::{Pmf, Urn, binomial};
pub use curve::{Curve, Delays, position};
pub use shuffle::Shuffle;
pub use threefry::{Key, Purpose, Stream, below};
