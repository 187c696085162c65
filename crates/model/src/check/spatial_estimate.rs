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
    /// A sample that takes each part for its whole sheet. Weights are judged by it, so another one would refuse runs that
    /// have begun.
    pub of_sheets: PartnerSample,
    /// A sample of just the chosen neurons, unless those are all.
    pub of_parts: Option<PartnerSample>,
    /// This and `partners` come from the very first sample. They size the cells in which synapses are drawn, so better
    /// numbers would give another network.
    pub sampled_synapses: f64,
    pub partners: f64,
}

impl SpatialEstimate {
    /// `ends` are the sources and the targets. `is_flipped` says that the mask lies around the latter.
    pub fn new(profile: &Profile, ends: [(&Positions, &View); 2], is_flipped: bool) -> Self {
        let counts = ends.map(|(_, view)| |indices: &Range<u32>| view.positions(indices).len() as u32);
        let parts = [0, 1].map(|end| Chosen { positions: ends[end].0, count: &counts[end] });
        let sheets = ends.map(|(positions, _)| Chosen::all(positions));
        let sizes = ends.map(|(_, view)| f64::from(view.size()));
        let shares = [0, 1].map(|end| sizes[end] / ends[end].0.root().neurons.len() as f64);

        let seen_from = |end: usize, partners: [Chosen; 2]| {
            let (positions, view) = ends[end];
            PartnerSample::new(
                profile,
                &centers(view, positions),
                partners[1 - end],
                is_flipped != (end == 1),
            )
        };
        // If few sources have most of the synapses, as above a small patch, the view from the targets may be fairer.
        let fairest = |first: PartnerSample, partners| {
            let other = (first.unevenness() > MOST_UNEVENNESS).then(|| seen_from(1, partners));
            match other.filter(|other| other.unevenness() < first.unevenness()) {
                Some(other) => (other.mean * sizes[1], other),
                None => (first.mean * sizes[0], first),
            }
        };
        let first = seen_from(0, sheets);
        let (partners, sampled_synapses) = (first.most, first.mean * shares[1] * sizes[0]);
        let (mut synapses, of_sheets) = fairest(first, sheets);
        let mut of_parts = None;
        if shares != [1.0; 2] {
            let (of_chosen, sample) = fairest(seen_from(0, parts), parts);
            (synapses, of_parts) = (of_chosen, Some(sample));
        }

        // Neither view is fair where two sheets meet at a corner. So each cell of sources near the targets is sampled.
        if of_parts.as_ref().unwrap_or(&of_sheets).unevenness() > MOST_UNEVENNESS {
            let ((positions, view), [sources, targets]) = (ends[0], parts);
            let of_cell = |cell: Cell| {
                let own = view.positions(&cell.neurons);
                let center = positions.at(view.index(own.start.midpoint(own.end)));
                PartnerSample::new(profile, &[center], targets, is_flipped).mean * own.len() as f64
            };
            synapses = neighbourhood(profile, &targets.bounds(), sources).into_iter().map(of_cell).sum();
        }
        let [synapses, sampled_synapses] = [synapses, sampled_synapses].map(|it| it.max(FEWEST_SYNAPSES));
        Self { synapses, of_sheets, of_parts, sampled_synapses, partners }
    }
}

/// Where some neurons lie that are spread evenly through a `view`.
fn centers(view: &View, positions: &Positions) -> Vec<Point> {
    let spread = (0..SAMPLED_NEURONS)
        .map(|nth| (u64::from(view.size()) * u64::from(2 * nth + 1) / u64::from(2 * SAMPLED_NEURONS)) as u32);
    spread.map(|position| view.index(position)).map(|index| positions.of(index..index + 1)[0]).collect()
}
