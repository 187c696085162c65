//! Rates, variability, correlations and spectra of spike trains. `docs/statistics.md` defines each.
//!
//! They are found in one pass over the spikes, in memory that follows the neurons and not the spikes or the time.
//! All but the spectra are summed in integers, and no result depends on how the run was cut into windows.

mod bins;
mod correlation;
mod derived;
mod groups;
mod proxies;
mod signals;
mod spectrum;
mod train;

use std::iter::zip;
use std::ops::Range;

use ranvier_model::{Spike, Step, TimeGrid};
use ranvier_simd::hints::Zeroed;
use ranvier_store::{LogSummary, Query, Store, StoreError, Workers};
use serde::{Deserialize, Serialize};

use self::bins::TimeBins;
use self::correlation::Coincidences;
pub use self::correlation::Correlations;
pub use self::derived::{SignalQuery, SignalTable};
use self::groups::GroupIndex;
pub use self::groups::NeuronGroup;
pub use self::proxies::{BalloonModel, LfpProxy};
pub use self::signals::SignalSeries;
pub use self::spectrum::Spectra;
use self::spectrum::Welch;
use self::train::Train;

/// How spikes are binned. Each time is rounded to the grid, and is at least one step.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Binning {
    /// The Fano factor is that of a neuron's counts in bins of this length.
    pub fano_bin_ms: f64,
    /// Correlations are those of counts in bins of this length.
    pub correlation_bin_ms: f64,
    /// Correlations are found among at most so many neurons, which the groups share equally.
    pub correlation_sample: u32,
    /// A spectrum is that of a group's rate in bins of this length...
    pub spectrum_bin_ms: f64,
    /// ...averaged over segments of this length, or taken of the whole span if that is shorter.
    pub spectrum_segment_ms: f64,
}

impl Default for Binning {
    fn default() -> Self {
        Self {
            fano_bin_ms: 100.0,
            correlation_bin_ms: 2.0,
            correlation_sample: 2000,
            spectrum_bin_ms: 1.0,
            spectrum_segment_ms: 500.0,
        }
    }
}

/// What some groups of neurons did in a span of time. A statistic that is not defined is NaN.
pub struct Statistics {
    /// The binning that was used, after rounding.
    pub binning: Binning,
    /// The statistics of each neuron of all groups, in their order.
    pub neurons: ByNeuron,
    /// The correlations among a sample of those neurons.
    pub correlations: Correlations,
    /// The spectrum of each group's mean rate.
    pub spectra: Spectra,
    /// For each group, where its neurons are in the columns of [`Statistics::neurons`].
    pub groups: Vec<Range<usize>>,
}

/// A number for each neuron.
pub struct ByNeuron {
    /// Its spikes over the length of the span.
    pub rate_hz: Vec<f64>,
    /// The coefficient of variation of the intervals between its spikes, if it has three or more.
    pub cv: Vec<f64>,
    /// The variance of its counts over their mean, if it fired and there are two bins or more.
    pub fano: Vec<f64>,
}

/// A group in a few numbers. Each is a mean over the neurons or pairs for which it is defined.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Means {
    /// How many neurons the group has.
    pub neurons: usize,
    /// The mean rate, which includes silent neurons.
    pub rate_hz: f64,
    /// See [`ByNeuron::cv`].
    pub cv: f64,
    /// See [`ByNeuron::fano`].
    pub fano: f64,
    /// The correlation between different neurons of the group.
    pub correlation: f64,
    /// The frequency above 0 at which its spectrum is highest.
    pub peak_hz: f64,
}

impl Statistics {
    /// Reads the spikes of the steps after `span.start` through `span.end`, which have to be committed.
    /// No neuron may be in two `groups`.
    pub async fn of(
        store: &Store,
        log: &LogSummary,
        span: Range<Step>,
        groups: &[NeuronGroup],
        binning: Binning,
    ) -> Result<Self, StoreError> {
        let mut sums = Accumulator::new(log.header().time_grid(), span.clone(), groups, binning);
        let neurons = Some(groups.iter().flat_map(|group| group.neurons.clone()).collect());
        let query = Query { steps: span.start + 1..=span.end, neurons, follow: false };
        let mut reader = store.read::<Spike>(log.clone(), &query);
        while let Some(batch) = reader.next_pieces().await? {
            sums.add(&batch.events, reader.workers());
            // Decoding never yields by itself, so it could not be interrupted otherwise.
            tokio::task::yield_now().await;
        }
        Ok(sums.finish(reader.workers()))
    }

    /// The means of the group with this index.
    pub fn means(&self, group: usize) -> Means {
        let own = self.groups[group].clone();
        let mean_of = |column: &[f64]| mean(column[own.clone()].iter().copied());
        Means {
            neurons: own.len(),
            rate_hz: mean_of(&self.neurons.rate_hz),
            cv: mean_of(&self.neurons.cv),
            fano: mean_of(&self.neurons.fano),
            correlation: mean(self.correlations.within(group)),
            peak_hz: self.spectra.peak_hz(group),
        }
    }
}

fn mean(numbers: impl Iterator<Item = f64>) -> f64 {
    let (count, sum) = numbers.filter(|x| !x.is_nan()).fold((0.0, 0.0), |(n, sum), x| (n + 1.0, sum + x));
    sum / count
}

/// All that is remembered of the spikes so far.
struct Accumulator {
    grid: TimeGrid,
    span: Range<Step>,
    positions: GroupIndex,
    fano_bins: TimeBins,
    trains: Zeroed<Train>,
    coincidences: Coincidences,
    welch: Welch,
}

/// What some spikes add to each kind of sum, in their order.
#[derive(Default)]
struct Located {
    /// The place of each spike's train, and its step.
    trains: Vec<(u32, Step)>,
    /// A bin of the spectra, a group, and a number of spikes.
    counts: Vec<(u32, u32, u32)>,
    /// For each spike of a neuron that is sampled for the correlations: its bin, and the neuron's row.
    sampled: Vec<(u32, u32)>,
}

impl Accumulator {
    fn new(grid: TimeGrid, span: Range<Step>, groups: &[NeuronGroup], binning: Binning) -> Self {
        let bins = |width_ms| TimeBins::new(grid, &span, width_ms);
        Self {
            grid,
            positions: GroupIndex::new(groups),
            fano_bins: bins(binning.fano_bin_ms),
            trains: Zeroed::new(groups.iter().map(|group| group.size() as usize).sum()),
            coincidences: Coincidences::new(
                groups,
                binning.correlation_sample,
                bins(binning.correlation_bin_ms),
            ),
            welch: Welch::new(groups, grid, bins(binning.spectrum_bin_ms), binning.spectrum_segment_ms),
            span,
        }
    }

    /// Spikes have to come in the order of their steps.
    fn add(&mut self, spikes: &[Vec<Spike>], workers: &Workers) {
        let mut located = workers.map(spikes, |chunk| self.locate(chunk));
        for Located { counts, sampled, .. } in &mut located {
            for (bin, group, spikes) in counts.drain(..) {
                self.welch.advance_to(bin);
                self.welch.add(group as usize, spikes);
            }
            for (bin, row) in sampled.drain(..) {
                self.coincidences.advance_to(bin);
                self.coincidences.add(row as usize);
            }
        }
        let (chunks, bins) = (&Vec::from_iter(located.into_iter().map(|it| it.trains)), self.fano_bins);
        let row_of = |&(train, step): &(u32, Step)| (train as usize, step);
        workers.update_rows(&mut self.trains, chunks, row_of, |train, step| {
            train.add(step, bins.start_of(step))
        });
    }

    fn locate(&self, spikes: &[Spike]) -> Located {
        let mut located = Located::default();
        located.trains.reserve(spikes.len());
        for of_step in spikes.chunk_by(|a, b| a.step == b.step) {
            let step = of_step[0].step;
            let (spectrum_bin, correlation_bin) = (self.welch.bins.of(step), self.coincidences.bins.of(step));
            for (group, offset, run) in self.positions.runs(of_step) {
                let (positions, first_train) = (
                    run.iter().map(|it| it.neuron.wrapping_add(offset)),
                    self.positions.groups[group].start as u32,
                );
                located.trains.extend(positions.clone().map(|position| (first_train + position, step)));
                located.sampled.extend(
                    self.coincidences.rows_of(group, positions).map(|row| (correlation_bin, row as u32)),
                );
                match located.counts.last_mut() {
                    Some((bin, its_group, count)) if (*bin, *its_group) == (spectrum_bin, group as u32) => {
                        *count += run.len() as u32
                    }
                    _ => located.counts.push((spectrum_bin, group as u32, run.len() as u32)),
                }
            }
        }
        located
    }

    fn finish(self, workers: &Workers) -> Statistics {
        let Self { grid, span, fano_bins, trains, coincidences, welch, .. } = self;
        let seconds = grid.seconds(span.end - span.start);
        let column = |of: &(dyn Fn(&Train) -> f64 + Sync)| {
            let (mut column, length) =
                (vec![0.0; trains.len()], trains.len().div_ceil(workers.count()).max(1));
            workers.map(zip(column.chunks_mut(length), trains.chunks(length)), |(numbers, trains)| {
                zip(numbers, trains).for_each(|(number, train)| *number = of(train))
            });
            column
        };
        Statistics {
            binning: Binning {
                fano_bin_ms: grid.ms(fano_bins.width),
                correlation_bin_ms: grid.ms(coincidences.bins.width),
                correlation_sample: coincidences.sample_size(),
                spectrum_bin_ms: grid.ms(welch.bins.width),
                spectrum_segment_ms: grid.ms(welch.segment_steps()),
            },
            neurons: ByNeuron {
                rate_hz: column(&|train| train.spikes() / seconds),
                cv: column(&Train::cv),
                fano: column(&|train| train.fano(fano_bins)),
            },
            correlations: coincidences.finish(workers),
            spectra: welch.finish(),
            groups: self.positions.groups,
        }
    }
}
