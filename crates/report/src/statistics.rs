//! How rates, variability and correlations are distributed in each population, and the spectrum of its rate.

use std::ops::Range;

use ranvier_export::Selection;
use ranvier_statistics::{Binning, Means, NeuronGroup};
use ranvier_store::StoreError;
use serde::Serialize;

use crate::bands::Band;
use crate::budget::{MOST_SPIKES_READ, affordable_end};
use crate::labels::rounded;

const MOST_BANDS: usize = 64;

/// Intervals need a long span, so more spikes are read here than for the other figures.
const MOST_SPIKES: u64 = 5 * MOST_SPIKES_READ;

/// The whiskers, the box and the median of a box plot.
const QUANTILES: [f64; 5] = [0.05, 0.25, 0.5, 0.75, 0.95];

#[derive(Serialize)]
pub struct StatisticsFigure {
    from_ms: f64,
    to_ms: f64,
    binning: Binning,
    frequencies_hz: Vec<f64>,
    bands: Vec<BandStatistics>,
}

#[derive(Serialize)]
struct BandStatistics {
    #[serde(flatten)]
    band: Band,
    means: Means,
    /// Like the next three, the [`QUANTILES`] of the neurons or pairs for which it is defined, if it is for any.
    rate_hz: Option<[f64; 5]>,
    cv: Option<[f64; 5]>,
    fano: Option<[f64; 5]>,
    correlation: Option<[f64; 5]>,
    power: Vec<f64>,
}

impl StatisticsFigure {
    /// `None` if the selection has no recorded population or no time.
    pub async fn of(selection: &Selection) -> Result<Option<Self>, StoreError> {
        let bands = match selection.recorded().count() {
            ..=MOST_BANDS => Band::by_population(selection.recorded(), MOST_BANDS),
            _ => Band::by_area(selection.recorded(), MOST_BANDS),
        };
        let (span, _) = affordable_end(selection, 0, MOST_SPIKES).await?;
        if span.is_empty() || bands.is_empty() {
            return Ok(None);
        }
        let (log, populations) = (selection.log(), &selection.log().header().populations);
        let group =
            |band: &Band| NeuronGroup::recorded(band.populations.iter().map(|&index| &populations[index]));
        let groups: Vec<_> = bands.iter().map(group).collect();
        let all = ranvier_statistics::Statistics::of(
            selection.store(),
            log,
            span.clone(),
            &groups,
            Binning::default(),
        )
        .await?;

        let all_rounded = |numbers: &[f64]| numbers.iter().copied().map(rounded).collect();
        let describe = |(place, band)| {
            let own: &Range<usize> = &all.groups[place];
            let spread = |column: &[f64]| quantiles(column[own.clone()].iter().copied());
            BandStatistics {
                band,
                means: all.means(place),
                rate_hz: spread(&all.neurons.rate_hz),
                cv: spread(&all.neurons.cv),
                fano: spread(&all.neurons.fano),
                correlation: quantiles(all.correlations.within(place)),
                power: all_rounded(&all.spectra.power[place]),
            }
        };
        Ok(Some(Self {
            from_ms: selection.ms(span.start),
            to_ms: selection.ms(span.end),
            binning: all.binning,
            frequencies_hz: all_rounded(&all.spectra.frequencies_hz),
            bands: bands.into_iter().enumerate().map(describe).collect(),
        }))
    }
}

fn quantiles(numbers: impl Iterator<Item = f64>) -> Option<[f64; 5]> {
    let mut defined: Vec<_> = numbers.filter(|number| !number.is_nan()).collect();
    let last = defined.len().checked_sub(1)?;
    let mut at = |share: f64| {
        *defined.select_nth_unstable_by((share * last as f64).round() as usize, f64::total_cmp).1
    };
    Some(QUANTILES.map(|share| rounded(at(share))))
}
