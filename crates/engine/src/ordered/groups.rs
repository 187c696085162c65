//! Which projections onto a population share one input.
//!
//! An input saves its targets' events and the weights in flight once for all its projections. So the groups follow from what is
//! fixed for a run and its forks, and never from a setting that a later stage may change.

use ranvier_equations::TargetVariable;
use ranvier_model::{Network, Projection};

/// What a projection with equations needs of its targets, but for what those compute.
#[derive(PartialEq)]
pub struct Reading<'a> {
    variables: &'a [TargetVariable],
    is_lazy: bool,
    has_pairing_times: bool,
    /// Its number, if it has a pass before each step.
    stepped: Option<usize>,
}

impl<'a> Reading<'a> {
    /// `None` unless the `projection` follows equations.
    pub fn of(projection: &'a Projection) -> Option<Self> {
        projection.synapse_equations().map(|it| Self {
            variables: &it.compiled.target_variables,
            is_lazy: it.definition.is_lazy,
            has_pairing_times: it.pairing_ms.is_some(),
            stepped: projection.has_step_pass().then_some(projection.number),
        })
    }
}

/// Whether the targets of a `projection` run a `post_update` or a `post_event` for it.
pub fn has_target_statements(projection: &Projection) -> bool {
    projection.synapse_equations().is_some_and(|it| !it.compiled.target_statements.spelling.is_empty())
}

/// Whether two projections onto one population learn, and need the same of their targets.
pub fn share_an_input(ours: &Projection, theirs: &Projection) -> bool {
    let compute_alike =
        ours.synapse_equations().zip(theirs.synapse_equations()).is_none_or(|(our, their)| {
            our.compiled.target_statements == their.compiled.target_statements
                && (ours.number == theirs.number
                    || ![our, their].iter().any(|it| it.can_change_target_statements()))
        });
    ours.stdp().and(theirs.stdp()).is_some() && Reading::of(ours) == Reading::of(theirs) && compute_alike
}

/// Sorts the projections onto one population that [have state](Projection::has_state) into inputs.
pub fn grouped(network: &Network, projections: impl Iterator<Item = usize>) -> Vec<Vec<usize>> {
    let (all, mut groups) = (&network.projections, Vec::<Vec<usize>>::new());
    for index in projections.filter(|&it| !all[it].is_modulator()) {
        match groups.iter_mut().find(|group| share_an_input(&all[group[0]], &all[index])) {
            Some(group) => group.push(index),
            None => groups.push(vec![index]),
        }
    }
    groups
}
