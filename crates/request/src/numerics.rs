//! What this release does with a run of other numerics.
//!
//! It reads every run, and extends only those of its own numerics. From numerics 7 on, a seed gives the same synapses and
//! the same noise as today. Such a run can be forked, and it can be computed again as far as its log confirms the outcome.

use ranvier_engine::{KNOWN_WIRINGS, NUMERICS_VERSION};
use ranvier_model::Step;
use ranvier_store::{LogSummary, RunHeader};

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

/// A warning for whoever is given weights or states that this release has computed again for a run of other numerics.
/// It may come before the work, so it does not say that the log has confirmed anything.
pub fn whose_states(header: &RunHeader) -> Option<String> {
    other_numerics(header).map(|other| {
        format!(
            "{other}. No digest covers its weights and other variables, so where they are computed again, those are this \
             release's, and may differ from what the run had"
        )
    })
}

/// The same, if the state that the store has for this `step` of a run is such a one.
pub fn whose_stored_state(log: &LogSummary, step: Step) -> Option<String> {
    whose_states(log.header()).filter(|_| log.numerics_of_state(step) != log.header().numerics)
}

/// A warning for a launch or a script that is given the stored results of a run of other numerics.
pub fn returned_as_it_is(header: &RunHeader) -> Option<String> {
    other_numerics(header).map(|other| {
        format!(
            "this run is returned as it is: {other}, which may give other spikes; --overwrite retires it and computes it anew"
        )
    })
}
