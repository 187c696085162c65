//! The connectivity between populations and between areas, from the model and its lists.

use std::collections::BTreeMap;

use ranvier_export::Selection;
use ranvier_model::{Connectivity, Network};
use serde::Serialize;

use crate::ReportError;
use crate::bands::Band;
use crate::labels::rounded;

/// Beyond this a cell is too small to see.
const MOST_BANDS: usize = 256;

#[derive(Serialize)]
pub struct WiringFigure {
    by_population: Matrix,
    /// The matrix by area, if there are several areas and some have more than one population.
    by_area: Option<Matrix>,
    /// For each band of populations: 1 if all its projections excite on average, -1 if all inhibit, and else 0.
    signs: Vec<i8>,
}

#[derive(Serialize)]
struct Matrix {
    bands: Vec<Band>,
    /// Target, source, the mean number of inputs of a target neuron, and their mean weight, and whether they inhibit.
    cells: Vec<(usize, usize, f64, f64, bool)>,
}

impl WiringFigure {
    pub async fn of(selection: &Selection, network: &Network) -> Result<Self, ReportError> {
        let populations = || selection.log().header().populations.iter().enumerate();
        let areas = Band::by_area(populations(), MOST_BANDS / 2);
        let has_areas = populations().any(|(_, population)| population.name.contains('/'));
        let by_area = has_areas && (2..network.populations.len()).contains(&areas.len());
        let bands = Band::by_population(populations(), MOST_BANDS);
        let connectivity = connectivity(selection, network).await?;
        Ok(Self {
            signs: signs(network, &connectivity, &bands),
            by_population: Matrix::of(network, &connectivity, bands),
            by_area: by_area.then(|| Matrix::of(network, &connectivity, areas)),
        })
    }
}

async fn connectivity(selection: &Selection, network: &Network) -> Result<Vec<Connectivity>, ReportError> {
    if network.lists().next().is_none() {
        return Ok(network.connectivity()?);
    }
    let (mut network, downloads) = (network.clone(), ranvier_store::Downloads::default());
    selection.store().fetch_lists(&mut network, &downloads).await?;
    Ok(network.connectivity()?)
}

fn signs(network: &Network, connectivity: &[Connectivity], bands: &[Band]) -> Vec<i8> {
    let places = Band::places(bands, network.populations.len());
    let mut effects = vec![(false, false); bands.len()];
    for (projection, &Connectivity { excitation, .. }) in network.projections.iter().zip(connectivity) {
        if let Some(place) = places[projection.source] {
            let (excites, inhibits) = &mut effects[place];
            *excites |= excitation > 0.0;
            *inhibits |= excitation < 0.0;
        }
    }
    effects.into_iter().map(|(excites, inhibits)| i8::from(excites) - i8::from(inhibits)).collect()
}

impl Matrix {
    fn of(network: &Network, connectivity: &[Connectivity], bands: Vec<Band>) -> Self {
        let places = Band::places(&bands, network.populations.len());
        let mut sums = BTreeMap::<_, (f64, f64, f64)>::new();
        for (projection, &Connectivity { synapses, mean_weight, excitation }) in
            network.projections.iter().zip(connectivity)
        {
            if let Some(cell) =
                places[projection.target].zip(places[projection.source]).filter(|_| synapses > 0.0)
            {
                let sum = sums.entry(cell).or_default();
                sum.0 += synapses;
                sum.2 += synapses * excitation;
                sum.1 += synapses * mean_weight;
            }
        }
        let cells = sums.into_iter().map(|((target, source), (synapses, weights, excitation))| {
            (
                target,
                source,
                rounded(synapses / bands[target].neurons as f64),
                rounded(weights / synapses),
                excitation < 0.0,
            )
        });
        Self { cells: cells.collect(), bands }
    }
}
