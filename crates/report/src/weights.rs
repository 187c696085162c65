//! What was recorded of plastic weights: histograms, and a few single synapses.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use ranvier_export::Selection;
use ranvier_model::{Network, Step, SynapseVariable, WeightRecord};
use ranvier_weights::{Histograms, SynapseFilter, WeightReader, WeightsError};
use serde::Serialize;

use crate::budget::MOST_SAMPLES_READ;
use crate::labels::rounded;

const MOST_PROJECTIONS: usize = 16;
const MOST_TIMES: usize = 200;
/// The lines are of the synapses onto the first recorded target.
const MOST_LINES: usize = 24;

/// One projection of the model file.
#[derive(Default, Serialize)]
pub struct WeightFigure {
    name: String,
    edges: Vec<f64>,
    /// Each is a time in ms, and the count of each bin.
    histograms: Vec<(f64, Vec<u64>)>,
    /// Each is a time in ms, and the weight of each shown synapse.
    traces: Vec<(f64, Vec<f64>)>,
}

impl WeightFigure {
    pub async fn all(selection: &Selection, network: &Network) -> Result<Vec<Self>, WeightsError> {
        let mut all = BTreeMap::<usize, Self>::new();
        let is_selected =
            |index: usize| selection.populations().any(|(at, _)| at == network.projections[index].target);
        let is_shown =
            |record: &WeightRecord| record.variable == SynapseVariable::Weight && !record.is_at_spikes;
        let of_weights = || network.weight_records().filter(|it| is_shown(it.1));
        let recorded = of_weights().map(|(index, ..)| index).filter(|&index| is_selected(index));
        let chosen = Vec::from_iter(BTreeSet::from_iter(recorded).into_iter().take(MOST_PROJECTIONS));
        let records = Vec::from_iter(of_weights().filter(|(index, ..)| chosen.contains(index)));
        for &(index, record, _) in &records {
            let span =
                affordable_end(selection, network, index, record, MOST_SAMPLES_READ / records.len() as f64);
            let projection = &network.projections[index];
            let [source, target] = [projection.source, projection.target].map(|at| &network.populations[at]);
            let shown = all.entry(index).or_default();
            shown.name = format!("{}: {} → {}", projection.number, source.name, target.name);
            let weights = |targets| {
                let (sources, targets) = (Some(vec![source.neurons.clone()]), Some(vec![targets]));
                let filter =
                    SynapseFilter { projection: Some(projection.number), sources, targets, variable: None };
                WeightReader::new(selection.store(), selection.log(), network, filter)
            };
            if record.histogram.is_some() {
                let Histograms { bins, counts } = weights(target.neurons.clone())?.histograms(span).await?;
                (shown.edges, shown.histograms) = (bins.edges(), thinned(selection, counts).collect());
            } else {
                let first = target.neurons.start + record.targets.index(0);
                let traces = weights(first..first + 1)?.unnamed_traces(span).await?;
                let lines = |all: Vec<f64>| {
                    all.iter()
                        .step_by(all.len().div_ceil(MOST_LINES))
                        .map(|&weight| rounded(weight))
                        .collect()
                };
                shown.traces = thinned(selection, traces).map(|(ms, weights)| (ms, lines(weights))).collect();
            }
        }
        Ok(all.into_values().collect())
    }
}

/// The last stretch in which a `record` has the `most` samples at most, and at least its last time.
fn affordable_end(
    selection: &Selection,
    network: &Network,
    index: usize,
    record: &WeightRecord,
    most: f64,
) -> Range<Step> {
    // The samples of a rank's targets lie together, so those of one cost as much to read as all.
    let samples = record.samples(network, &network.projections[index], &(0..network.neuron_count()));
    let times = ((most / samples) as Step).max(1);
    let Range { start, end } = selection.span();
    end.saturating_sub(times.saturating_mul(record.interval_steps)).max(start)..end
}

/// Evenly spaced times that end with the last.
fn thinned<T>(selection: &Selection, by_step: BTreeMap<Step, T>) -> impl Iterator<Item = (f64, T)> {
    let stride = by_step.len().div_ceil(MOST_TIMES).max(1);
    by_step.into_iter().rev().step_by(stride).rev().map(|(step, value)| (selection.ms(step), value))
}
