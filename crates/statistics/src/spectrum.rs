//! The power spectrum of each group's mean rate, by Welch's method: the mean over segments that overlap by half,
//! each with its own mean removed and under a Hann window.

use std::f64::consts::TAU;
use std::sync::Arc;

use ranvier_model::{Step, TimeGrid};
use realfft::{RealFftPlanner, RealToComplex};

use crate::NeuronGroup;
use crate::bins::TimeBins;

/// One-sided power spectral densities. They are empty if a segment has fewer than two bins.
pub struct Spectra {
    /// From 0, evenly spaced.
    pub frequencies_hz: Vec<f64>,
    /// By group and then by frequency, in Hz² for each Hz.
    pub power: Vec<Vec<f64>>,
}

impl Spectra {
    pub(crate) fn peak_hz(&self, group: usize) -> f64 {
        let points = self.power[group].iter().zip(&self.frequencies_hz).skip(1);
        points
            .filter(|(power, _)| **power > 0.0)
            .max_by(|a, b| a.0.total_cmp(b.0))
            .map_or(f64::NAN, |peak| *peak.1)
    }
}

pub(crate) struct Welch {
    pub bins: TimeBins,
    bin_s: f64,
    /// The Hann window, which is as long as a segment.
    window: Vec<f64>,
    transform: Arc<dyn RealToComplex<f64>>,
    groups: Vec<GroupSpectrum>,
    current_bin: u32,
    /// How many bins of the current segment are complete.
    filled: usize,
    segments: u32,
}

struct GroupSpectrum {
    neurons: u32,
    /// In each bin of the current segment.
    counts: Vec<u64>,
    /// By frequency, summed over the segments before.
    squared_amplitudes: Vec<f64>,
}

impl Welch {
    pub fn new(groups: &[NeuronGroup], grid: TimeGrid, bins: TimeBins, segment_ms: f64) -> Self {
        let length = ((segment_ms / grid.ms(bins.width)).round() as u32).min(bins.count).max(1) as usize;
        let frequencies = if length < 2 { 0 } else { length / 2 + 1 };
        let empty = |group: &NeuronGroup| GroupSpectrum {
            neurons: group.size(),
            counts: vec![0; length],
            squared_amplitudes: vec![0.0; frequencies],
        };
        Self {
            bins,
            bin_s: grid.seconds(bins.width),
            window: (0..length).map(|bin| 0.5 - 0.5 * (TAU * bin as f64 / length as f64).cos()).collect(),
            transform: RealFftPlanner::new().plan_fft_forward(length),
            groups: groups.iter().map(empty).collect(),
            current_bin: 0,
            filled: 0,
            segments: 0,
        }
    }

    pub fn segment_steps(&self) -> Step {
        self.window.len() as Step * self.bins.width
    }

    pub fn add(&mut self, group: usize, spikes: u32) {
        self.groups[group].counts[self.filled] += u64::from(spikes);
    }

    /// Completes all bins before this one.
    pub fn advance_to(&mut self, bin: u32) {
        for _ in self.current_bin..bin {
            self.filled += 1;
            if self.filled == self.window.len() {
                self.add_segment();
            }
        }
        self.current_bin = bin;
    }

    /// Transforms the segment that is now full, and keeps its later half as the start of the next.
    fn add_segment(&mut self) {
        let (length, overlap) = (self.window.len(), self.window.len() / 2);
        let (mut signal, mut amplitudes) =
            (self.transform.make_input_vec(), self.transform.make_output_vec());
        for GroupSpectrum { counts, squared_amplitudes, .. } in &mut self.groups {
            let mean = counts.iter().sum::<u64>() as f64 / length as f64;
            for ((sample, &count), weight) in signal.iter_mut().zip(&*counts).zip(&self.window) {
                *sample = (count as f64 - mean) * weight;
            }
            self.transform.process(&mut signal, &mut amplitudes).expect("the transform made both buffers");
            squared_amplitudes.iter_mut().zip(&amplitudes).for_each(|(sum, it)| *sum += it.norm_sqr());
            counts.copy_within(length - overlap.., 0);
            counts[overlap..].fill(0);
        }
        self.filled = overlap;
        self.segments += 1;
    }

    pub fn finish(mut self) -> Spectra {
        self.advance_to(self.bins.count);
        let Self { bin_s, window, groups, segments, .. } = self;
        let window_energy: f64 = window.iter().map(|weight| weight * weight).sum();
        let density = |group: &GroupSpectrum| {
            let hz_a_spike = 1.0 / (f64::from(group.neurons) * bin_s);
            let scale = hz_a_spike.powi(2) * bin_s / (window_energy * f64::from(segments));
            // Every frequency but 0 and Nyquist's also stands for its negative.
            let sides = |index: usize| if index == 0 || 2 * index == window.len() { 1.0 } else { 2.0 };
            group
                .squared_amplitudes
                .iter()
                .enumerate()
                .map(|(index, sum)| sides(index) * scale * sum)
                .collect()
        };
        let frequencies = groups.first().map_or(0, |group| group.squared_amplitudes.len());
        Spectra {
            frequencies_hz: (0..frequencies)
                .map(|index| index as f64 / (window.len() as f64 * bin_s))
                .collect(),
            power: groups.iter().map(density).collect(),
        }
    }
}
