//! Firing rates over time and by population.
//!
//! Every commit counts each population's spikes, so a run of any length has rates for the price of its log,
//! a window at a time. Only a selection with few enough spikes is read, for finer bins.

use std::ops::Range;

use ranvier_export::Selection;
use ranvier_model::{Spike, Step};
use ranvier_store::{StoreError, WindowOutput};
use serde::Serialize;

use crate::bands::Band;
use crate::budget::MOST_SPIKES_READ;
use crate::labels::rounded;

/// Within these limits, there are as many bins as can be filled: with fewer spikes each, all is shot noise.
const BINS: Range<u64> = 50..500;
const SPIKES_A_BIN: u64 = 16;

const MOST_SERIES: usize = 128;
const MOST_MEANS: usize = 512;

#[derive(Serialize)]
pub struct Rates {
    /// One more than there are bins.
    edges_ms: Vec<f64>,
    /// Whether a band is an area, and not a population.
    by_area: bool,
    /// Whether spikes were read. If not, and for what was not all recorded, a window's count is spread evenly.
    from_spikes: bool,
    /// Whether the span cuts a window whose count is spread evenly, so that some means are only estimates.
    estimated: bool,
    series: Vec<Series>,
    means: Vec<Mean>,
}

#[derive(Serialize)]
struct Series {
    #[serde(flatten)]
    band: Band,
    rates_hz: Vec<f64>,
}

#[derive(Serialize)]
struct Mean {
    #[serde(flatten)]
    band: Band,
    rate_hz: f64,
}

impl Rates {
    pub async fn of(selection: &Selection) -> Result<Self, StoreError> {
        let areas = Band::by_area(selection.populations(), MOST_SERIES);
        let has_areas = selection.populations().any(|(_, population)| population.name.contains('/'));
        let by_area = has_areas && areas.len() > 1;
        let bands = if by_area { areas } else { Band::by_population(selection.populations(), MOST_SERIES) };
        let to_read: u64 = selection.windows().map(|(window, _)| window.spikes).sum();
        let from_spikes = to_read <= MOST_SPIKES_READ;

        let mut histogram = Histogram::new(selection, &bands, to_read);
        let mut estimated = false;
        let only_counted =
            selection.populations().filter(|(_, it)| !(from_spikes && it.is_wholly_recorded()));
        let only_counted = Vec::from_iter(only_counted.map(|(index, _)| index));
        if !only_counted.is_empty() {
            let spread_evenly = |window: &WindowOutput, common: Range<Step>| {
                for &index in &only_counted {
                    histogram.add(
                        index,
                        common.clone(),
                        window.counts[index] as f64 / window.steps().len() as f64,
                    );
                }
                estimated |= common != window.steps();
            };
            selection.visit_windows(selection.span(), spread_evenly).await?;
        }
        if from_spikes {
            let mut reader = selection.read::<Spike>(selection.span());
            while let Some(batch) = reader.next_batch().await? {
                for Spike { step, neuron } in batch.events {
                    let population = selection.population_of(neuron);
                    if selection.log().header().populations[population].is_wholly_recorded() {
                        histogram.add(population, step - 1..step, 1.0);
                    }
                }
            }
        }

        let (span, Histogram { edges, counts, totals, .. }) = (selection.span(), histogram);
        let rate_hz = |spikes: f64, band: &Band, steps: Step| {
            rounded(spikes * 1e3 / (band.neurons as f64 * selection.ms(steps.max(1))))
        };
        let series = bands.into_iter().zip(counts).map(|(band, counts)| {
            let bins = counts.iter().zip(edges.windows(2));
            Series {
                rates_hz: bins.map(|(&spikes, bin)| rate_hz(spikes, &band, bin[1] - bin[0])).collect(),
                band,
            }
        });
        let means = Band::by_population(selection.populations(), MOST_MEANS).into_iter().map(|band| {
            let spikes = band.populations.iter().map(|&index| totals[index]).sum();
            Mean { rate_hz: rate_hz(spikes, &band, span.end - span.start), band }
        });
        let edges_ms = edges.iter().map(|&step| selection.ms(step)).collect();
        Ok(Self {
            edges_ms,
            by_area,
            from_spikes,
            estimated,
            series: series.collect(),
            means: means.collect(),
        })
    }
}

struct Histogram {
    /// The edges of the bins. All but the last are `width` apart.
    edges: Vec<Step>,
    width: Step,
    places: Vec<Option<usize>>,
    /// By band, then by bin.
    counts: Vec<Vec<f64>>,
    /// By population.
    totals: Vec<f64>,
}

impl Histogram {
    /// For a `selection` that has so many recorded `spikes`.
    fn new(selection: &Selection, bands: &[Band], spikes: u64) -> Self {
        let (span, log, from_spikes) = (selection.span(), selection.log(), spikes <= MOST_SPIKES_READ);
        let fixed_window = log.epoch().and_then(|epoch| epoch.window_steps).filter(|_| !from_spikes);
        let grain = fixed_window.unwrap_or((1.0 / selection.ms(1)).round().max(1.0) as Step);
        let bins = (spikes / (SPIKES_A_BIN * bands.len().max(1) as u64)).clamp(BINS.start, BINS.end);
        let width = (span.end - span.start).div_ceil(bins as Step).max(1).next_multiple_of(grain);
        // A short bin at the end is joined to the one before it, so that its noise does not set the scale.
        let starts = span.clone().step_by(width as usize);
        let starts = starts.filter(|&start| start == span.start || span.end - start >= width / 2);
        let edges: Vec<_> = starts.chain([span.end]).collect();
        let counts = vec![vec![0.0; edges.len() - 1]; bands.len()];
        let populations = log.header().populations.len();
        Self {
            edges,
            width,
            places: Band::places(bands, populations),
            counts,
            totals: vec![0.0; populations],
        }
    }

    /// Adds so many spikes to each step after `steps.start`, through `steps.end`.
    fn add(&mut self, population: usize, steps: Range<Step>, each_step: f64) {
        let Some(place) = self.places[population] else { return };
        self.totals[population] += each_step * steps.len() as f64;
        let mut at = steps.start;
        while at < steps.end {
            let bin = (((at - self.edges[0]) / self.width) as usize).min(self.edges.len() - 2);
            let next = self.edges[bin + 1].min(steps.end);
            self.counts[place][bin] += each_step * f64::from(next - at);
            at = next;
        }
    }
}
