//! Estimates of how widely the weights of a formula differ. The engine refuses those that it would distort.

use ranvier_random::InverseCdf;
use ranvier_space::PartnerSample;

use crate::{ByDistance, DrawEnds, Value};

/// Weights may be lost if together they are less than this share of a neuron's.
const NEGLIGIBLE_SHARE: f64 = 1e-3;
/// A negligible share of this is about where a formula's weights become 0.
const LEAST_SHARE_OF_HEAVIEST: f64 = 1e-6;
/// In mV, pA or nS. No synapse is meant to be heavier, so a formula that can be has a pole.
const POLE: f64 = 1e5;

/// A pair whose heaviest weight is less than this share of the formula's says nothing about the draw.
const FAINT: f64 = 1e-3;
/// The pairs that give a neuron most of its input are taken to have this share of the weights of the nearest.
const USUAL_SHARE_OF_PEAK: f64 = 0.1;
/// This share of the draws may be lost, as it may of a rule's own lognormal weights.
const FEW_DRAWS: f64 = 0.02;
/// So may any weight that is lighter than this share of the upper quartile at its distance.
const AS_GOOD_AS_0: f64 = 1e-5;

/// The sample may have missed a neuron's few heavy weights, and leaves out its autapse. So its weights are taken to add up to
/// at least a share of the heaviest of `all`, unless that is only a pole's.
pub(super) fn lightest_that_matters(
    weight: &ByDistance,
    all: &Value,
    sample: &mut PartnerSample,
) -> Option<f64> {
    let heaviest = heaviest_of(all);
    let least_total = LEAST_SHARE_OF_HEAVIEST * if heaviest > POLE { 1.0 } else { heaviest };
    let mut magnitudes = sample.magnitudes_of(&weight.formula, &weight.draw);
    magnitudes.iter_mut().for_each(|(magnitude, amount)| *amount *= *magnitude);
    let total: f64 = magnitudes.iter().map(|(_, amount)| amount).sum();
    heavier_than(NEGLIGIBLE_SHARE * total.max(least_total), magnitudes)
}

/// It judges by the weights and not by the family of the draw, since `exp(3 * draw)` makes a lognormal of a normal.
/// `None` if nothing is drawn.
pub(super) fn draw_ends(weight: &ByDistance, all: &Value, sample: &mut PartnerSample) -> Option<DrawEnds> {
    let Value::Drawn(_) = weight.draw else { return None };
    let (middles, widths): (Vec<_>, Vec<_>) = Value::shares().unzip();
    let as_drawn = middles.iter().map(|p| p.clamp(InverseCdf::RAREST, 1.0 - InverseCdf::RAREST));
    let draws = Vec::from_iter(middles.iter().copied().chain(as_drawn).map(|p| weight.draw.quantile(p)));

    let mut pairs = sample.typical_magnitudes(&weight.formula, &weight.draw, &draws);
    let (bound, heaviest) = (heaviest_of(all), |pair: &[f64]| pair.iter().copied().fold(0.0, f64::max));
    pairs.retain(|pair| pair.iter().all(|it| it.is_finite()) && heaviest(pair) > FAINT * bound);
    let (mut noticeable, mut share_lost_in_tails, each) = (Vec::new(), 0.0, 1.0 / pairs.len() as f64);
    for pair in &pairs {
        let (meant, drawn) = pair.split_at(widths.len());
        let mean_of =
            |of: &dyn Fn(usize) -> f64| (0..widths.len()).map(|at| of(at) * widths[at]).sum::<f64>();
        share_lost_in_tails += each * mean_of(&|at| (meant[at] - drawn[at]).abs()) / mean_of(&|at| meant[at]);
        // The sample may have missed the nearest pairs. So only the ratios of a pair's weights count.
        let scale = USUAL_SHARE_OF_PEAK * bound / heaviest(pair);
        let own = Vec::from_iter(meant.iter().zip(&widths).map(|(it, width)| (it * scale, each * width)));
        let floor = AS_GOOD_AS_0 * heavier_than(0.75 * each, own.clone())?;
        noticeable.extend(own.into_iter().filter(|&(magnitude, _)| magnitude > floor));
    }
    Some(DrawEnds { light_weight: heavier_than(FEW_DRAWS, noticeable), share_lost_in_tails })
}

/// The lightest of some `magnitudes`, each with an amount, once those with a `negligible` amount in all are left out.
fn heavier_than(mut negligible: f64, mut magnitudes: Vec<(f64, f64)>) -> Option<f64> {
    magnitudes.sort_by(|a, b| a.0.total_cmp(&b.0));
    magnitudes.into_iter().find_map(|(magnitude, amount)| {
        negligible -= amount;
        (negligible < 0.0).then_some(magnitude)
    })
}

fn heaviest_of(all: &Value) -> f64 {
    let (least, greatest) = all.extremes();
    greatest.max(-least)
}
