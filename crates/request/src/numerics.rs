//! What this release does with a run of other numerics.
//!
//! It reads every run, and extends only those of its own numerics. From numerics 7 on, a seed gives the same synapses and
//! the same noise as today. Such a run can be forked, and it can be computed again as far as its log confirms the outcome.

use ranvier_engine::{KNOWN_WIRINGS, NUMERICS_VERSION};
use ranvier_store::RunHeader;

/// The oldest numerics version whose random numbers and saved states this release can go on from.
const OLDEST_WITH_OUR_DRAWS: u32 = 7;

/// Whether a seed gives the same network and the same noise under these `numerics` as in this release.
pub(crate) fn draws_alike(numerics: u32) -> bool {
    (OLDEST_WITH_OUR_DRAWS..=NUMERICS_VERSION).contains(&numerics)
}

/// A sentence for the user if a run has other numerics than this release.
pub fn other_numerics(RunHeader { numerics, version, .. }: &RunHeader) -> Option<String> {
    (*numerics != NUMERICS_VERSION).then(|| {
        format!(
            "the run was made by Ranvier {version} with numerics version {numerics}, and this release has version \
             {NUMERICS_VERSION}"
        )
    })
}

/// The same, but only if this release can neither fork the run nor compute it again.
pub fn other_draws(header: &RunHeader) -> Option<String> {
    let other = other_numerics(header).filter(|_| !draws_alike(header.numerics))?;
    Some(format!("{other}, which draws another network from the same seed"))
}

/// The same, but only if this release cannot tell which synapses the run had.
pub fn other_wiring(header: &RunHeader) -> Option<String> {
    other_draws(header).filter(|_| !KNOWN_WIRINGS.contains(&header.numerics))
}
