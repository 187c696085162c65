//! The unit in which a population's sums count.

/// A sum has room for so many of any one weight.
pub const FEWEST_EVENTS: f64 = 4096.0;

/// The weight that one count of a population's sums stands for, its quantum: a power of two.
#[derive(Clone, Copy)]
pub struct FixedPointScale(f64);

impl FixedPointScale {
    /// The finest scale on which no sum overflows, for inputs with these greatest numbers of events and weights.
    ///
    /// The events that one neuron gets in a step are at most its in-degree times the spikes of a source in a step.
    /// A sum is at most the events times the weights, and the quantum makes that less than 2⁶². The spare bit
    /// covers the rounding. A single weight comes to at most 2⁵⁰, so that floats convert to counts quickly.
    pub fn new(inputs: impl Iterator<Item = (f64, f64)>) -> Self {
        Self::for_sums_up_to(inputs.map(|(events, weight)| events.max(FEWEST_EVENTS) * weight).sum())
    }

    pub(crate) fn for_sums_up_to(bound: f64) -> Self {
        Self(libm::scalbn(1.0, libm::frexp(bound.max(1e-100)).1 - 62))
    }

    /// The weight of one count.
    #[inline(always)]
    pub fn quantum(self) -> f64 {
        self.0
    }

    /// The count that is nearest to `weight`.
    pub fn count(self, weight: f64) -> i64 {
        (weight / self.0).round() as i64
    }
}
