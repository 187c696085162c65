//! The LFP and the BOLD signal that follow from a population's recorded signals.

use std::array::from_fn;

/// The weighted sum of synaptic currents of Mazzoni et al. (2015), "Computing the local field potential (LFP) from
/// integrate-and-fire network models". The defaults are that paper's.
#[derive(Clone, Copy, Debug)]
pub struct LfpProxy {
    /// By how much the excitatory current is delayed.
    pub delay_ms: f64,
    /// The factor of the inhibitory current.
    pub weight: f64,
}

impl Default for LfpProxy {
    fn default() -> Self {
        Self { delay_ms: 6.0, weight: 1.65 }
    }
}

impl LfpProxy {
    /// From the sizes of two currents in the same bins. The result lacks the first bins, for which the delayed current
    /// is not known. An error is a message for the user.
    pub fn of(self, excitatory: &[f64], inhibitory: &[f64], bin_ms: f64) -> Result<Vec<f64>, String> {
        let (Self { delay_ms, weight }, bins) = (self, self.delay_ms / bin_ms);
        if !(bins >= 0.0 && (bins - bins.round()).abs() < 1e-6) {
            return Err(format!(
                "a delay of {delay_ms} ms is no whole number of bins; record the currents in bins that divide it, or \
                 give `run.lfp` another `delay`"
            ));
        }
        let later = inhibitory.iter().skip(bins.round() as usize);
        Ok(excitatory
            .iter()
            .zip(later)
            .map(|(excitatory, inhibitory)| excitatory + weight * inhibitory)
            .collect())
    }
}

// The parameters of the balloon model. Its times are in seconds.
const SIGNAL_DECAY: f64 = 0.65;
const FLOW_FEEDBACK: f64 = 0.41;
const TRANSIT_S: f64 = 0.98;
const GRUBB_EXPONENT: f64 = 0.32;
const RESTING_EXTRACTION: f64 = 0.34;
const RESTING_VOLUME: f64 = 0.02;

/// Shorter bins are joined to about this length, and no step of the solver is more than twice as long.
const BALLOON_STEP_MS: f64 = 20.0;

/// The balloon model of Friston, Harrison and Penny (2003), "Dynamic causal modelling". It begins at rest, and its input
/// is `gain * (value / baseline - 1)`.
#[derive(Clone, Copy, Debug)]
pub struct BalloonModel {
    /// The value at rest. The default is the mean of the values.
    pub baseline: Option<f64>,
    /// With the default, twice the baseline raises the blood flow by about a half.
    pub gain: f64,
}

impl Default for BalloonModel {
    fn default() -> Self {
        Self { baseline: None, gain: 0.2 }
    }
}

/// The vasodilatory signal, and the blood's flow, volume and deoxyhaemoglobin relative to rest.
type BalloonState = [f64; 4];

impl BalloonModel {
    /// How many bins of a signal make one of its BOLD signal.
    pub fn joined_bins(bin_ms: f64) -> usize {
        (BALLOON_STEP_MS / bin_ms).round_ties_even().max(1.0) as usize
    }

    /// The BOLD signal in percent at the end of each [joined bin](Self::joined_bins). An error is a message for the user.
    pub fn of(self, values: &[f64], bin_ms: f64) -> Result<Vec<f64>, String> {
        let mean = |values: &[f64]| values.iter().sum::<f64>() / values.len() as f64;
        if mean(values).is_nan() {
            return Err(
                "the signal is empty or has NaN; read a span of it that has none, and call `bold` on that"
                    .into(),
            );
        }
        let baseline = self.baseline.unwrap_or_else(|| mean(values));
        let joined = Self::joined_bins(bin_ms);
        let substeps = (joined as f64 * bin_ms / (2.0 * BALLOON_STEP_MS)).ceil();
        let step_s = joined as f64 * bin_ms / 1000.0 / substeps;
        let (mut state, mut percent) = ([0.0, 1.0, 1.0, 1.0], Vec::new());
        for value in values.chunks_exact(joined).map(mean) {
            // A population that is silent throughout stays at rest.
            let input = if value == baseline { 0.0 } else { self.gain * (value / baseline - 1.0) };
            if baseline == 0.0 && value != 0.0 {
                return Err("its baseline is 0; give `bold` another `baseline`".into());
            }
            for _ in 0..substeps as u64 {
                state = runge_kutta(state, input, step_s)
                    .ok_or("the blood flow leaves the balloon model's range; give `bold` a smaller `gain`")?;
            }
            let [_, _, volume, deoxygenated] = state;
            let change = 7.0 * RESTING_EXTRACTION * (1.0 - deoxygenated)
                + 2.0 * (1.0 - deoxygenated / volume)
                + (2.0 * RESTING_EXTRACTION - 0.2) * (1.0 - volume);
            percent.push(100.0 * RESTING_VOLUME * change);
        }
        Ok(percent)
    }
}

/// One step of the classic method.
fn runge_kutta(state: BalloonState, input: f64, step_s: f64) -> Option<BalloonState> {
    let along = |slope: BalloonState, time_s: f64| from_fn(|at| state[at] + time_s * slope[at]);
    let first = slopes(state, input)?;
    let second = slopes(along(first, step_s / 2.0), input)?;
    let third = slopes(along(second, step_s / 2.0), input)?;
    let fourth = slopes(along(third, step_s), input)?;
    Some(along(from_fn(|at| first[at] + 2.0 * (second[at] + third[at]) + fourth[at]), step_s / 6.0))
}

/// `None` unless the flow and the volume are positive.
fn slopes([signal, flow, volume, deoxygenated]: BalloonState, input: f64) -> Option<BalloonState> {
    let outflow = volume.powf(1.0 / GRUBB_EXPONENT);
    let extraction = (1.0 - (1.0 - RESTING_EXTRACTION).powf(1.0 / flow)) / RESTING_EXTRACTION;
    (flow > 0.0 && volume > 0.0).then_some([
        input - SIGNAL_DECAY * signal - FLOW_FEEDBACK * (flow - 1.0),
        signal,
        (flow - outflow) / TRANSIT_S,
        (flow * extraction - outflow * deoxygenated / volume) / TRANSIT_S,
    ])
}
