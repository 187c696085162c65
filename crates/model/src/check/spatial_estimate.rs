//! How many synapses a rule in space will draw, from a sample of its pairs.

use std::ops::Range;

use ranvier_space::{Cell, Chosen, PartnerSample, Point, Positions, Profile, neighbourhood};

use crate::View;

/// A rule's synapses are estimated from the neighbourhoods of so many neurons.
const SAMPLED_NEURONS: u32 = 24;
/// The corner of a sheet has a quarter of the partners that its middle has, and that sample is still good.
const MOST_UNEVENNESS: f64 = 2.0;
/// A sample that finds no synapse may have missed some.
const FEWEST_SYNAPSES: f64 = 1e-9;

pub(super) struct SpatialEstimate {
    pub synapses: f64,
    /// The fairest that was found.
    pub sample: PartnerSample,
    /// This and `partners` come from a first sample, which takes a part of the targets to be spread over their whole
    /// sheet. They size the cells in which synapses are drawn, so better numbers would give another network.
    pub sampled_synapses: f64,
    pub partners: f64,
}

impl SpatialEstimate {
    /// `ends` are the sources and the targets. `is_flipped` says that the mask lies around the latter.
    pub fn new(profile: &Profile, ends: [(&Positions, &View); 2], is_flipped: bool) -> Self {
        let [(source_positions, source_view), (target_positions, target_view)] = ends;
        let counts = ends.map(|(_, view)| |indices: &Range<u32>| view.positions(indices).len() as u32);
        let sources = Chosen { positions: source_positions, count: &counts[0] };
        let targets = Chosen { positions: target_positions, count: &counts[1] };
        let [source_count, target_count] = ends.map(|(_, view)| f64::from(view.size()));

        let some_sources = centers(source_view, source_positions);
        let mut sample =
            PartnerSample::new(profile, &some_sources, Chosen::all(target_positions), is_flipped);
        let target_share = target_count / target_positions.root().neurons.len() as f64;
        let (partners, sampled_synapses) = (sample.most, sample.mean * target_share * source_count);
        if target_share < 1.0 {
            sample = PartnerSample::new(profile, &some_sources, targets, is_flipped);
        }
        let mut synapses = sample.mean * source_count;

        // If few sources have most of the synapses, as above a small patch, the view from the targets may be fairer.
        if sample.unevenness() > MOST_UNEVENNESS {
            let other =
                PartnerSample::new(profile, &centers(target_view, target_positions), sources, !is_flipped);
            if other.unevenness() < sample.unevenness() {
                (synapses, sample) = (other.mean * target_count, other);
            }
        }
        // Neither view is fair where two sheets meet at a corner. So each cell of sources near the targets is sampled.
        if sample.unevenness() > MOST_UNEVENNESS {
            let of_cell = |cell: Cell| {
                let own = source_view.positions(&cell.neurons);
                let center = source_positions.at(source_view.index(own.start.midpoint(own.end)));
                PartnerSample::new(profile, &[center], targets, is_flipped).mean * own.len() as f64
            };
            synapses = neighbourhood(profile, &targets.bounds(), sources).into_iter().map(of_cell).sum();
        }
        let [synapses, sampled_synapses] = [synapses, sampled_synapses].map(|it| it.max(FEWEST_SYNAPSES));
        Self { synapses, sample, sampled_synapses, partners }
    }
}

/// Where some neurons lie that are spread evenly through a `view`.
fn centers(view: &View, positions: &Positions) -> Vec<Point> {
    let spread = (0..SAMPLED_NEURONS)
        .map(|nth| (u64::from(view.size()) * u64::from(2 * nth + 1) / u64::from(2 * SAMPLED_NEURONS)) as u32);
    spread.map(|position| view.index(position)).map(|index| positions.of(index..index + 1)[0]).collect()
}
