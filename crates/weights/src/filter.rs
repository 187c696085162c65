//! Which synapses are asked for.

use std::ops::Range;

use ranvier_model::{Network, NeuronId, Projection, Synapse};

use crate::WeightsError;

/// The synapses to read. A field that is `None` does not narrow them down.
#[derive(Clone, Debug, Default)]
pub struct SynapseFilter {
    /// The place of a projection in the model file, from 0.
    pub projection: Option<usize>,
    /// The presynaptic neurons, in any order.
    pub sources: Option<Vec<Range<NeuronId>>>,
    /// The postsynaptic ones.
    pub targets: Option<Vec<Range<NeuronId>>>,
    /// A variable that is read in the place of the weight. Synapses that lack it are left out.
    pub variable: Option<String>,
}

/// The chosen neurons at both ends of a synapse.
#[derive(Clone)]
pub struct ChosenEnds {
    pub sources: NeuronSet,
    pub targets: NeuronSet,
}

impl ChosenEnds {
    #[inline]
    pub fn has(&self, synapse: &Synapse) -> bool {
        self.sources.contains(synapse.source) && self.targets.contains(synapse.target)
    }
}

/// A set of neurons, as ranges that ascend and do not touch.
#[derive(Clone)]
pub struct NeuronSet(pub Vec<Range<NeuronId>>);

impl NeuronSet {
    pub fn new(ranges: Option<Vec<Range<NeuronId>>>) -> Self {
        let everyone = 0..NeuronId::MAX;
        let mut ranges = ranges.unwrap_or(vec![everyone]);
        ranges.sort_by_key(|range| range.start);
        ranges.dedup_by(|later, earlier| {
            let touch = later.start <= earlier.end;
            if touch {
                earlier.end = earlier.end.max(later.end);
            }
            touch
        });
        Self(ranges)
    }

    /// The first of them among some `others`.
    pub fn first_in(&self, others: &Range<NeuronId>) -> Option<NeuronId> {
        let next = self.0.get(self.0.partition_point(|range| range.end <= others.start))?;
        Some(next.start.max(others.start)).filter(|first| *first < others.end)
    }

    /// The last of them among some `others`.
    pub fn last_in(&self, others: &Range<NeuronId>) -> Option<NeuronId> {
        let earlier = self.0[..self.0.partition_point(|range| range.start < others.end)].last()?;
        Some(earlier.end.min(others.end) - 1).filter(|last| *last >= others.start)
    }

    #[inline]
    pub fn contains(&self, neuron: NeuronId) -> bool {
        match &self.0[..] {
            [only] => only.contains(&neuron),
            _ => self.first_in(&(neuron..neuron + 1)).is_some(),
        }
    }
}

/// The indices of the plastic projections that have the `number`, and begin and end at these neurons' populations.
pub fn projections(
    network: &Network,
    number: Option<usize>,
    ChosenEnds { sources, targets }: &ChosenEnds,
) -> Result<Vec<usize>, WeightsError> {
    let plastic = || network.projections.iter().enumerate().filter(|(_, it)| it.stdp().is_some());
    let meets = |neurons: &NeuronSet, at: usize| neurons.first_in(&network.populations[at].neurons).is_some();
    let chosen = plastic().filter(|(_, it)| {
        number.is_none_or(|number| it.number == number)
            && meets(sources, it.source)
            && meets(targets, it.target)
    });
    let chosen: Vec<_> = chosen.map(|(index, _)| index).collect();
    if !chosen.is_empty() {
        return Ok(chosen);
    }
    Err(WeightsError::Refused(match plastic().next() {
        None => "the model has no plastic synapses; `synapses` lists the static ones".to_owned(),
        Some(_) => {
            let known = described(network, plastic().map(|(_, projection)| projection));
            format!("no plastic projection fits that choice; the model has {known}")
        }
    }))
}

/// The first few of some projections, as in `0 (E->E), 3 (I->E)`.
pub fn described<'a>(network: &Network, projections: impl Iterator<Item = &'a Projection>) -> String {
    const MOST: usize = 12;
    let name = |at: usize| &network.populations[at].name;
    let texts = projections.map(|it| format!("{} ({}->{})", it.number, name(it.source), name(it.target)));
    let mut texts: Vec<_> = texts.take(MOST + 1).collect();
    if let Some(more) = texts.get_mut(MOST) {
        *more = "...".to_owned();
    }
    texts.join(", ")
}
