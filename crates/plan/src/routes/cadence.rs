//! How often channels send.

use ranvier_model::Step;

/// Every period is one tick times a power of two. Of any two periods one thus divides the other, and a path
/// of channels lags no more than its slowest channel does.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Cadence {
    tick: Step,
}

impl Cadence {
    /// `lookaheads` are all that cross ranks. With `overlap` even the tightest link sends twice in its
    /// lookahead, so that one batch travels while the next is computed. A batch of one step gains nothing by that:
    /// the engine already works on the coming steps while it waits.
    pub fn new(lookaheads: impl Iterator<Item = Step>, overlap: bool) -> Self {
        let tightest = lookaheads.min().unwrap_or(1);
        Self { tick: if overlap && tightest >= 4 { tightest / 2 } else { tightest } }
    }

    /// The longest period that fits twice into `lookahead`, or else one tick.
    pub fn period(self, lookahead: Step) -> Step {
        self.tick << (lookahead / 2 / self.tick).max(1).ilog2()
    }
}
