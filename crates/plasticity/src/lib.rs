//! Spike-timing-dependent plasticity: the rules by which a pair of spikes changes a weight.
//!
//! A rule is a table of parameters and two formulas, in one file of `rules`. It knows nothing of time: the engine
//! keeps the traces that spikes leave, and tells the rule how large they were when the other side fired.
//!
//! The formulas work on vectors whose lanes never meet, with our own `exp` and `log`. So a weight gets the same bits
//! whichever others it is updated with, and on every CPU.

mod kernels;
mod math;
mod rule;
mod rules;

pub use kernels::{Kernels, LANES, SLOTS, Traces, gather};
pub use math::exp2;
pub use rule::{Allowed, RuleParameter, RuleValues};
pub use rules::{RULES, RuleKind};
