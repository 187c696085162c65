//! Spike-timing-dependent plasticity: the rules by which a pair of spikes changes a weight.
//!
//! A rule is a table of parameters and two formulas, in one file of `rules`. It knows nothing of time: the engine
//! keeps the traces that spikes leave, and a kernel tells the rule what was left of them when the other side fired.
//!
//! The formulas work on vectors whose lanes never meet, with our own `exp` and `log`. So a weight gets the same bits
//! whichever others it is updated with, and on every CPU.

mod decay;
mod doubles;
mod kernels;
mod math;
mod rule;
mod rules;

pub use decay::{Decay, LIFETIME_TAUS};
pub use doubles::LANES;
pub use kernels::{Kernels, SLOTS, Traces};
pub use rule::{Allowed, RuleParameter, RuleValues};
pub use rules::{RULES, RuleKind};
