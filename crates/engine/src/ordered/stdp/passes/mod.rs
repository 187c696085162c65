//! Passes, in which all synapses of a projection run the same statements at one time.
//!
//! The *step pass* comes before each step of the targets, when the synapses have taken all events that have arrived by its
//! beginning. It gives the targets their summed variables, and integrates the clock-driven equations. A *periodic pass* comes at the
//! end of a step, and finds the synapses as a read would. No spike is taken ahead of either.
//!
//! A block has all synapses onto its neurons. Each sum takes its terms in the order of the sources, and so has the same bits on any
//! layout. Nothing of a pass is saved: its sums are added up anew each time, and those of time 0 when the synapses are made.

mod by_rows;
mod by_target;
mod slices;
mod sources;
mod sweep;

use fearless_simd::Level;
use ranvier_equations::{SynapsePass, SynapsePasses};
use ranvier_model::{PassPeriod, Step};
use ranvier_wiring::Listing;

use self::sources::SourceReader;
pub use self::sweep::{BoundSweep, Moment, SweepScratch};
use super::draws::PassKeys;
use super::equations::EquationRule;
use super::synapses::stdp_of;

/// The passes of one pair of populations.
pub struct ProjectionPasses {
    has_step_pass: bool,
    pub periods: Vec<PassPeriod>,
    /// For each periodic pass, whether the synapses catch up first.
    pub catches_up: Vec<bool>,
    /// For the full form of its synapses, and for the shared one.
    compiled: [SynapsePasses; 2],
    /// By form, the sweeps of each periodic pass and then those of the step pass, once they have been needed.
    bound: [Vec<Option<Vec<BoundSweep>>>; 2],
    pub keys: PassKeys,
    pub sources: Option<SourceReader>,
    /// The clock with which all synapses have caught up for the last pass, unless they have been loaded since.
    pub caught_up: Option<Step>,
}

impl ProjectionPasses {
    /// Those of a `listing`, if it has any.
    pub fn new(listing: &Listing) -> Option<Box<Self>> {
        let (stdp, projection) = (stdp_of(listing), &listing.network.projections[listing.index]);
        (projection.has_step_pass() || !stdp.periods.is_empty()).then(|| {
            let shared = projection.synapse_equations().and_then(|it| it.compiled.shared.as_ref());
            Box::new(Self {
                has_step_pass: projection.has_step_pass(),
                periods: stdp.periods.clone(),
                catches_up: stdp.passes().periodic.iter().map(|it| stdp.catches_up_for(it)).collect(),
                compiled: [
                    stdp.passes().clone(),
                    shared.map(|it| it.events.passes.clone()).unwrap_or_default(),
                ],
                bound: [(); 2].map(|()| (0..=stdp.periods.len()).map(|_| None).collect()),
                keys: PassKeys::new(listing),
                sources: SourceReader::new(listing),
                caught_up: None,
            })
        })
    }

    /// The last step whose spikes can be taken before the `coming` one, without passing a pass.
    pub fn last_to_learn(&self, coming: Step) -> Step {
        let periodic = self.periods.iter().map(|it| it.next(coming));
        periodic.fold(if self.has_step_pass { coming } else { Step::MAX }, Step::min)
    }

    /// The `nth` periodic pass, for the present form of a `rule`. The step pass comes after those.
    pub fn pass(&self, rule: Option<&EquationRule>, nth: usize) -> Option<&SynapsePass> {
        let passes = &self.compiled[form_of(rule)];
        passes.periodic.get(nth).or(passes.step.as_ref())
    }

    /// The sweeps of that pass, the keys of their random numbers, and what they read of their sources.
    pub fn sweeps(
        &mut self,
        level: Level,
        rule: Option<&EquationRule>,
        nth: usize,
    ) -> (&[BoundSweep], &PassKeys, Option<&SourceReader>) {
        if self.bound[form_of(rule)][nth].is_none() {
            let sweeps = self.pass(rule, nth).into_iter().flat_map(|it| &it.sweeps);
            self.bound[form_of(rule)][nth] =
                Some(sweeps.map(|it| BoundSweep::new(level, it, rule)).collect());
        }
        (
            self.bound[form_of(rule)][nth].as_deref().expect("they have been bound"),
            &self.keys,
            self.sources.as_ref(),
        )
    }
}

fn form_of(rule: Option<&EquationRule>) -> usize {
    rule.is_some_and(|it| it.is_shared).into()
}
