//! The synapses that earlier numerics drew, for reading their runs.
//!
//! Numerics 5 differs only in wide lognormal weights, whose outermost shares had their middles as weights, as all others have.
//! The numerics before it had another generator, and no synapses that learn.

use std::ops::RangeInclusive;

use ranvier_model::{Network, Projection};
use ranvier_random::InverseCdf;

use crate::scale::FixedPointScale;
use crate::tails::weight_inverse_cdf;

/// The numerics versions whose synapses [`wire_as_in`] can give.
pub const KNOWN_WIRINGS: RangeInclusive<u32> = 5..=7;

/// Makes the listings of a network give the synapses that it had in a run of these `numerics`. No engine may run it then.
pub fn wire_as_in(numerics: u32, network: &mut Network) {
    network.projections.iter_mut().for_each(|projection| projection.has_short_tails = numerics <= 5);
}

/// As [`weight_inverse_cdf`], for a projection that may be wired as in an old run.
pub(crate) fn inverse_cdf_of(projection: &Projection, scale: FixedPointScale) -> InverseCdf {
    match projection.has_short_tails {
        true => InverseCdf::new(&projection.weight, scale.quantum()),
        false => weight_inverse_cdf(&projection.weight, scale),
    }
}
