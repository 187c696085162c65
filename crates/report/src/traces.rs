//! The recorded variables of a few neurons, over the end of the selection.

use std::ops::Range;

use ranvier_export::Selection;
use ranvier_model::{Network, NeuronId, Sample, Step, Trace};
use ranvier_store::StoreError;
use serde::Serialize;

use crate::budget::MOST_SAMPLES_READ;
use crate::labels::rounded;

const LONGEST_MS: f64 = 1000.0;
pub const MOST_VARIABLES: usize = 16;
pub const MOST_LINES: usize = 3;
/// A line keeps the lowest and the highest sample of each of so many bins, so that no action potential is lost.
pub const BINS: Step = 500;

#[derive(Serialize)]
pub struct TraceFigure {
    pub name: String,
    pub unit: String,
    pub from_ms: f64,
    pub to_ms: f64,
    /// Of how many of the selection's neurons it was recorded.
    pub recorded: usize,
    pub lines: Vec<TraceLine>,
}

#[derive(Serialize)]
pub struct TraceLine {
    pub population: String,
    /// `None` for a signal of the population.
    pub neuron: Option<NeuronId>,
    /// Each is the steps since `from_ms`, and the value.
    pub points: Vec<(Step, f64)>,
}

impl TraceFigure {
    pub async fn all(selection: &Selection, network: &Network) -> Result<Vec<Self>, StoreError> {
        let mut variables = Vec::new();
        for (number, name) in network.recorded_variables().into_iter().enumerate() {
            let traces =
                selection.populations().filter_map(|(index, _)| network.populations[index].trace(name));
            let mut traces: Vec<_> = traces.collect();
            // One axis has one unit.
            let Some(&Trace { unit, .. }) = traces.first() else { continue };
            traces.retain(|trace| trace.unit == *unit);
            if variables.len() < MOST_VARIABLES {
                variables.push(Self::of(selection, network, number, &traces).await?);
            }
        }
        Ok(variables)
    }

    async fn of(
        selection: &Selection,
        network: &Network,
        number: usize,
        traces: &[&Trace],
    ) -> Result<Self, StoreError> {
        let span = affordable_end(selection, network, traces);
        let recorded: Vec<_> = traces.iter().flat_map(|trace| &trace.neurons).copied().collect();
        let shown = recorded.len().min(MOST_LINES);
        let line = |nth: usize| {
            let neuron = recorded[nth * (recorded.len() - 1) / (shown - 1).max(1)];
            let population = network.populations[network.population_of(neuron)].name.clone();
            TraceLine { population, neuron: Some(neuron), points: Vec::new() }
        };
        let mut lines: Vec<_> = (0..shown).map(line).collect();

        let mut reader = selection.read::<Sample>(span.clone()).of_variable(&traces[0].variable, number);
        while let Some(batch) = reader.next_batch().await? {
            for line in &mut lines {
                let own =
                    batch.events.iter().filter(|it| Some(it.neuron) == line.neuron && it.value.is_finite());
                line.points.extend(own.map(|sample| (sample.step - span.start, sample.value)));
            }
        }
        let bin_steps = (span.end - span.start).div_ceil(BINS).max(1);
        lines.iter_mut().for_each(|line| line.points = envelope(&line.points, bin_steps));
        let (name, unit) = (traces[0].variable.clone(), traces[0].unit.clone());
        let (from_ms, to_ms) = (selection.ms(span.start), selection.ms(span.end));
        Ok(Self { name, unit, from_ms, to_ms, recorded: recorded.len(), lines })
    }
}

/// The last stretch that is short enough to see and cheap enough to read.
fn affordable_end(selection: &Selection, network: &Network, traces: &[&Trace]) -> Range<Step> {
    let samples_a_step: f64 =
        traces.iter().map(|it| it.neurons.len() as f64 / f64::from(it.interval_steps)).sum();
    let shares = network.recorded_variables().len().clamp(MOST_VARIABLES / 2, MOST_VARIABLES);
    let affordable = MOST_SAMPLES_READ / shares as f64 / samples_a_step;
    // A variable that is sampled at long intervals is meant to show something slow, so it gets a longer span.
    let longest_interval = traces.iter().map(|trace| trace.interval_steps).max().unwrap_or(1);
    let visible = (LONGEST_MS / selection.ms(1)).round().max(f64::from(longest_interval) * f64::from(BINS));
    let Range { start, end } = selection.span();
    end.saturating_sub(visible.min(affordable).max(1.0) as Step).max(start)..end
}

/// The lowest and the highest point of each bin, in their order.
pub fn envelope(points: &[(Step, f64)], bin_steps: Step) -> Vec<(Step, f64)> {
    let extremes = points.chunk_by(|a, b| (a.0 - 1) / bin_steps == (b.0 - 1) / bin_steps).flat_map(|bin| {
        let by_value = |a: &&(Step, f64), b: &&(Step, f64)| a.1.total_cmp(&b.1);
        let mut both: Vec<_> =
            bin.iter().min_by(by_value).into_iter().chain(bin.iter().max_by(by_value)).collect();
        both.sort_by_key(|point| point.0);
        both.dedup();
        both
    });
    extremes.map(|&(step, value)| (step, rounded(value))).collect()
}
