//! Every spike of some neurons, over the end of the selection.

use std::collections::HashMap;
use std::ops::Range;

use ranvier_export::Selection;
use ranvier_model::{NeuronId, Spike, Step};
use ranvier_store::StoreError;
use serde::Serialize;

use crate::bands::Band;
use crate::budget::{self, MOST_SPIKES_READ};

const LONGEST_MS: f64 = 1000.0;
const MOST_BANDS: usize = 256;

/// Rows are chosen for about so many dots: many more would merge into a solid block.
const AIMED_DOTS: f64 = 30_000.0;
const ROWS: Range<f64> = 50.0..16_000.0;

/// If the chosen neurons turn out far busier than the rest, the raster ends early.
const MOST_DOTS: usize = 100_000;

#[derive(Serialize)]
pub struct Raster {
    from_ms: f64,
    to_ms: f64,
    bands: Vec<Band>,
    /// For each band, the neurons that have a row.
    neurons: Vec<Vec<NeuronId>>,
    /// For each row, its spikes' steps since `from_ms`.
    steps: Vec<Vec<Step>>,
}

impl Raster {
    pub async fn of(selection: &Selection) -> Result<Self, StoreError> {
        let (mut span, spikes) = affordable_end(selection).await?;
        let mut bands = Band::by_population(selection.recorded(), MOST_BANDS);
        let populations = &selection.log().header().populations;
        for band in &mut bands {
            band.neurons =
                band.populations.iter().map(|&it| u64::from(populations[it].recorded_view().size())).sum();
        }
        let all = bands.iter().map(|band| band.neurons).sum::<u64>() as f64;
        let wanted = (AIMED_DOTS * all / spikes.max(1.0)).clamp(ROWS.start, ROWS.end);
        // Even the smallest population gets a third of an equal share, so that it can be seen.
        let rows_for = |band: &Band| wanted * (band.neurons as f64 / all).max(1.0 / (3 * bands.len()) as f64);
        let neurons: Vec<_> =
            bands.iter().map(|band| spread(selection, band, rows_for(band).ceil() as u64)).collect();
        let rows: HashMap<NeuronId, usize> = neurons.iter().flatten().copied().zip(0..).collect();

        let (mut steps, mut dots) = (vec![Vec::new(); rows.len()], 0);
        let mut reader = selection.read::<Spike>(span.clone());
        'reading: while let Some(batch) = reader.next_batch().await? {
            for simultaneous in batch.events.chunk_by(|a, b| a.step == b.step) {
                let step = simultaneous[0].step;
                if dots >= MOST_DOTS {
                    span.end = step - 1;
                    break 'reading;
                }
                for &row in simultaneous.iter().filter_map(|spike| rows.get(&spike.neuron)) {
                    steps[row].push(step - span.start);
                    dots += 1;
                }
            }
        }
        Ok(Self { from_ms: selection.ms(span.start), to_ms: selection.ms(span.end), bands, neurons, steps })
    }
}

/// The last stretch that is short enough to see and cheap enough to read, with about how many spikes it has.
pub(crate) async fn affordable_end(selection: &Selection) -> Result<(Range<Step>, f64), StoreError> {
    let visible_steps = (LONGEST_MS / selection.ms(1)).round().max(1.0) as Step;
    budget::affordable_end(selection, selection.span().end.saturating_sub(visible_steps), MOST_SPIKES_READ)
        .await
}

/// So many of a band's recorded neurons, evenly spaced.
fn spread(selection: &Selection, band: &Band, count: u64) -> Vec<NeuronId> {
    let populations = &selection.log().header().populations;
    let neurons = band.populations.iter().flat_map(|&index| {
        let (first, view) = (populations[index].neurons.start, populations[index].recorded_view());
        (0..view.size()).map(move |position| first + view.index(position))
    });
    neurons.step_by((band.neurons as f64 / count as f64).round().max(1.0) as usize).collect()
}
