//! Drives and currents that a change of the model would give other random numbers.
//!
//! Their place in their list keys what they draw. So one that moves up, because another is removed, would give each
//! neuron another amplitude, rate or weight, although nobody has touched it.

use crate::error::{ModelError, Result};
use crate::{Current, Drive, Dynamics, Network, NeuronValue, NoiseProcess, Span, Value, Waveform};

/// Refuses a `network` that goes on from an `earlier` one, if an input that remembers its draws has another place.
pub(crate) fn check(network: &Network, earlier: &Network) -> Result<()> {
    for (ours, theirs) in network.populations.iter().zip(&earlier.populations) {
        let ((drives, currents), (old_drives, old_currents)) =
            (inputs(&ours.dynamics), inputs(&theirs.dynamics));
        let moves = [
            ("poisson", "rate", first_move(drives, old_drives)),
            ("currents", "amplitude", first_move(currents, old_currents)),
        ];
        if let Some((list, strength, Some([from, to]))) =
            moves.into_iter().find(|(.., found)| found.is_some())
        {
            return Err(ModelError::invalid(
                format!(
                    "this model cannot continue the run: populations.{}.{list}.{from} has moved to the place {to}, \
                     where each neuron would draw other numbers for it",
                    ours.name
                ),
                format!("add new entries at the end, and end an old one with a stop or the {strength} 0"),
            ));
        }
    }
    Ok(())
}

fn inputs(dynamics: &Dynamics) -> (&[Drive], &[Current]) {
    match dynamics {
        Dynamics::Iaf(iaf) => (&iaf.drives, &iaf.currents),
        Dynamics::Equations(model) => (&model.drives, &model.currents),
        _ => (&[], &[]),
    }
}

/// The old and the new place of an entry that has moved. It is known by being the same, or else by what it draws from.
fn first_move<T: Input>(ours: &[T], theirs: &[T]) -> Option<[usize; 2]> {
    let moved_by = |are_alike: fn(&T, &T) -> bool| {
        let has_stayed = |at: usize| ours.get(at).zip(theirs.get(at)).is_some_and(|(a, b)| are_alike(a, b));
        let gone = (0..theirs.len()).filter(|&at| theirs[at].remembers_draws() && !has_stayed(at));
        let new = Vec::from_iter((0..ours.len()).filter(|&at| ours[at].remembers_draws() && !has_stayed(at)));
        gone.flat_map(|from| new.iter().map(move |&to| [from, to]))
            .find(|&[from, to]| are_alike(&theirs[from], &ours[to]))
    };
    moved_by(T::eq)
        .or_else(|| moved_by(|a, b| !a.distributions().is_empty() && a.distributions() == b.distributions()))
}

trait Input: PartialEq {
    /// Those from which each neuron draws once.
    fn distributions(&self) -> Vec<Value>;

    /// Whether what it has drawn in the past still acts.
    fn remembers_draws(&self) -> bool {
        !self.distributions().is_empty()
    }
}

impl Input for Drive {
    fn distributions(&self) -> Vec<Value> {
        distributions(&self.rate_hz, Some(&self.weight))
    }
}

impl Input for Current {
    fn distributions(&self) -> Vec<Value> {
        distributions(&self.amplitude_pa, self.noise.as_ref().map(|noise| &noise.std_pa))
    }

    fn remembers_draws(&self) -> bool {
        let is_correlated = self
            .noise
            .as_ref()
            .is_some_and(|it| matches!(it.process, NoiseProcess::OrnsteinUhlenbeck { .. }));
        is_correlated || !self.distributions().is_empty()
    }
}

fn distributions(spans: &[Span], other: Option<&NeuronValue>) -> Vec<Value> {
    let values = spans.iter().flat_map(|span| match &span.waveform {
        Waveform::Steady(value) => vec![value],
        Waveform::Sine(sine) => vec![&sine.offset, &sine.amplitude, &sine.frequency_hz, &sine.phase_degrees],
    });
    values.chain(other).flat_map(NeuronValue::distributions).collect()
}
