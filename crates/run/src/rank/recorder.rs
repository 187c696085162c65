//! Gathers what an engine produces into pieces of bounded size, however long a window is.

use std::ops::Range;
use std::{mem, slice};

use ranvier_engine::{Engine, NeuronFault};
use ranvier_model::{Network, NeuronId, Spike, Step};
use ranvier_store::{RankOutput, SavedState};

use super::spike_counter::SpikeCounter;
use crate::host;
use crate::resources::sample_bytes_a_step;

pub struct Recorder {
    /// Those of the engine.
    neurons: Vec<Range<NeuronId>>,
    piece_bytes: usize,
    /// What the engine has fired since the last piece.
    spikes: Vec<Spike>,
    /// The engine holds the samples of the steps after this one.
    sampled_through: Step,
    sample_bytes_a_step: f64,
    /// What it fired before the last piece, and may still be on its way.
    in_flight: Vec<Spike>,
    pub memory_steps: Step,
    /// While a window is being ended: the first neuron whose state has not been given yet.
    unsaved: Option<NeuronId>,
    pub(super) counter: SpikeCounter,
}

impl Recorder {
    /// For an engine that has just loaded the state of its `owned` neurons at `step`. This gives it the `in_flight` spikes: no
    /// delay buffer is ever saved, since sending the spikes in flight again fills them all, on any plan.
    pub fn start(
        network: &Network,
        engine: &mut dyn Engine,
        owned: Vec<Range<NeuronId>>,
        mut in_flight: Vec<Spike>,
        piece_bytes: usize,
    ) -> Self {
        in_flight.sort_unstable();
        engine.receive_payloads(&engine.payloads_in_flight());
        engine.receive(&in_flight);
        Self {
            sample_bytes_a_step: sample_bytes_a_step(network, &owned),
            neurons: owned,
            piece_bytes,
            spikes: Vec::new(),
            sampled_through: engine.step(),
            in_flight,
            memory_steps: network.memory_steps(),
            unsaved: None,
            counter: SpikeCounter::new(network),
        }
    }

    /// The own spikes that were in flight at the last piece.
    pub fn in_flight(&self) -> &[Spike] {
        &self.in_flight
    }

    /// The last step whose samples fit into the next piece, or the one after `step` if that is later.
    pub fn limit(&self, step: Step) -> Step {
        let steps_a_piece = (self.piece_bytes as f64 / self.sample_bytes_a_step).ceil() as Step;
        self.sampled_through.saturating_add(steps_a_piece).max(step + 1)
    }

    /// Takes the steps through `until` or its [`limit`](Self::limit), and gives their spikes.
    pub fn advance(&mut self, engine: &mut dyn Engine, until: Step) -> Result<&[Spike], NeuronFault> {
        let until = until.min(self.limit(engine.step()));
        let before = self.spikes.len();
        engine.advance(until, &mut self.spikes)?;
        self.counter.add(&self.spikes[before..]);
        Ok(&self.spikes[before..])
    }

    /// The spikes and samples so far, if they fill a piece.
    pub fn take_if_full(&mut self, engine: &mut dyn Engine) -> Option<RankOutput> {
        let sample_bytes = self.sample_bytes_a_step * f64::from(engine.step() - self.sampled_through);
        let is_full = size_of_val(&self.spikes[..]) + sample_bytes as usize >= self.piece_bytes;
        is_full.then(|| self.take_events(engine))
    }

    /// Ends the window with the step that `engine` has just taken. Each call gives some more of it, with at most
    /// `most_bytes` of state, and says whether that is all.
    pub fn end_window(&mut self, engine: &mut dyn Engine, most_bytes: usize) -> (RankOutput, bool) {
        let mut output = self.take_events(engine);
        let first = self.unsaved.unwrap_or_else(|| {
            output.in_flight = self.in_flight.clone();
            host::keep_no_freed_state(engine.state_bytes(slice::from_ref(&(0..NeuronId::MAX))));
            0
        });
        (output.states, self.unsaved) = engine.save_from(first, most_bytes);
        (output, self.unsaved.is_none())
    }

    /// All that these `neurons` need to go on elsewhere, from the end of a window.
    pub fn state_of(&self, engine: &mut dyn Engine, neurons: &[Range<NeuronId>]) -> SavedState {
        SavedState { states: engine.save(neurons), ..self.in_flight_of(engine.step(), neurons) }
    }

    /// The same without their states.
    pub fn in_flight_of(&self, step: Step, neurons: &[Range<NeuronId>]) -> SavedState {
        SavedState::of_in_flight(step, &self.in_flight, neurons)
    }

    /// The spikes and samples so far.
    pub fn take_events(&mut self, engine: &mut dyn Engine) -> RankOutput {
        let step = engine.step();
        let has_arrived = |spike: &Spike| step - spike.step >= self.memory_steps;
        self.in_flight.drain(..self.in_flight.partition_point(has_arrived));
        self.in_flight.extend_from_slice(&self.spikes[self.spikes.partition_point(has_arrived)..]);
        let (neurons, start) = (self.neurons.clone(), mem::replace(&mut self.sampled_through, step));
        // All threads wait while this is filled. Small fresh pages would take as long to get as the spikes take to sort.
        let room = ranvier_simd::hints::with_huge_pages(2 * self.spikes.len());
        let spikes = mem::replace(&mut self.spikes, room);
        RankOutput { neurons, start, step, spikes, samples: engine.take_samples(), ..RankOutput::default() }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use ranvier_engine::{Config, CpuEngine};
    use ranvier_model::Model;

    use super::*;

    /// The engine's threads meet at the end of each call, so short calls are slow.
    #[test]
    fn a_model_without_traces_takes_all_the_steps_that_it_is_asked_to() {
        let model =
            Model::from_toml("populations = [{name = 'A', size = 3, model = 'iaf_psc_exp'}]").unwrap();
        let network = Arc::new(model.check().unwrap());
        let owned = vec![network.populations[0].neurons.clone()];
        let mut engine = CpuEngine::build(Arc::clone(&network), 1, &owned, &Config::default(), 0).unwrap();
        Recorder::start(&network, &mut engine, owned, Vec::new(), 1 << 16).advance(&mut engine, 500).unwrap();
        assert_eq!(engine.step(), 500);
    }
}
