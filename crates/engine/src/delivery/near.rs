//! The sources that are near enough to a block for a rule that depends on distance.
//!
//! A block's memory follows those sources and not their whole population, and all others are dropped at a glance.

use std::ops::Range;
use std::sync::Arc;

use ranvier_model::{Degree, Network, NeuronId, Projection, SpatialRule, Step};
use ranvier_wiring::Patch;

/// Estimates what share of a projection's sources can reach some of its targets.
#[derive(Clone)]
pub struct Neighbourhood {
    pub degree: Degree,
    targets: f64,
    /// For each axis along which the targets are spread, twice the rule's reach over their extent.
    margins: Vec<f64>,
}

impl Neighbourhood {
    pub fn new(network: &Network, projection: &Projection, rule: &SpatialRule) -> Self {
        let halves = network.positions(projection.target).extent.half.into_iter().filter(|&half| half > 0.0);
        Self {
            degree: rule.degree,
            targets: network.populations[projection.target].neurons.len() as f64,
            margins: halves.map(|half| rule.profile.reach() / half).collect(),
        }
    }

    /// For so many consecutive `targets`, which are taken to fill a box with the proportions of their population.
    pub fn share(&self, targets: usize) -> f64 {
        let side = (targets as f64 / self.targets).powf(1.0 / self.margins.len() as f64);
        self.margins.iter().map(|margin| (side + margin).min(1.0)).product()
    }
}

/// Others' neurons whose spikes enter the histories some steps after their own, since they are far away.
#[derive(Clone, Default)]
pub struct FarSources(Arc<[(Range<NeuronId>, Step)]>);

impl FarSources {
    /// The ranges must ascend.
    pub fn new(slacks: &[(Range<NeuronId>, Step)]) -> Self {
        Self(slacks.iter().filter(|(_, slack)| *slack > 0).cloned().collect())
    }

    /// The greatest slack of any.
    pub fn most_slack(&self) -> Step {
        self.0.iter().map(|&(_, slack)| slack).max().unwrap_or(0)
    }

    /// How many steps later a neuron's spikes stand in their history.
    #[inline]
    pub fn slack(&self, neuron: NeuronId) -> Step {
        let found = self.0.get(self.0.partition_point(|(neurons, _)| neurons.end <= neuron));
        found.filter(|(neurons, _)| neurons.start <= neuron).map_or(0, |&(_, slack)| slack)
    }
}

/// Some sources, and the number of the first one's row.
type NumberedRange = (Range<u32>, u32);

/// Finds the rows of the spikes that reach one patch.
#[derive(Clone)]
pub struct NearSources {
    pub patch: Arc<Patch>,
    /// For stored rows, which are numbered through these ranges of sources. Drawn rows go by the sources' indices.
    pub stored: Option<Arc<[NumberedRange]>>,
    pub first_neuron: NeuronId,
    pub far: FarSources,
}

impl NearSources {
    /// As [`SourcePositions::translate`](super::SourcePositions::translate). It also gives far spikes their own steps back.
    #[inline(never)]
    pub fn translate(&self, neurons: &mut [u32], steps: &mut [Step]) -> usize {
        let near = keep(neurons, steps, |source| (self.patch.may_be_reached_by(source), source));
        let mut kept = 0;
        for at in 0..near {
            let source = neurons[at];
            if let Some(row) = self.row(source) {
                (neurons[kept], steps[kept]) = (row, steps[at] - self.far.slack(self.first_neuron + source));
                kept += 1;
            }
        }
        kept
    }

    fn row(&self, source: u32) -> Option<u32> {
        let Some(ranges) = &self.stored else { return Some(source) };
        let (sources, first) = ranges.get(ranges.partition_point(|(sources, _)| sources.end <= source))?;
        Some(first + source.checked_sub(sources.start)?)
    }
}

/// `find` says whether a neuron is kept, and what it becomes. There is no branch, since that could not be foreseen.
#[inline(never)]
pub(super) fn keep(neurons: &mut [u32], steps: &mut [u32], find: impl Fn(u32) -> (bool, u32)) -> usize {
    let mut kept = 0;
    for at in 0..neurons.len() {
        let (is_kept, position) = find(neurons[at]);
        (neurons[kept], steps[kept]) = (position, steps[at]);
        kept += usize::from(is_kept);
    }
    kept
}
