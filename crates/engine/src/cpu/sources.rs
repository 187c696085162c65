//! The populations that feed an engine's neurons, and what the engine knows of their spikes.

use std::collections::BTreeMap;
use std::sync::Arc;

use ranvier_model::{Network, Spike, Step};

use crate::delivery::{JointProgress, STEPS_AHEAD, SpikeHistory};
use crate::layout::{self, Layout, SourceSteps};

/// The threads meet after at most this many steps, which bounds what the histories have to hold.
pub const LONGEST_ADVANCE: Step = 128;

pub struct Sources {
    /// By population.
    sources: BTreeMap<usize, Source>,
    /// By population, for those that share a block with others.
    joints: BTreeMap<usize, Arc<JointProgress>>,
    /// The step at which the engine began.
    start: Step,
}

struct Source {
    history: Arc<SpikeHistory>,
    steps: SourceSteps,
    /// Whether other ranks have some of its neurons.
    is_shared: bool,
    /// Whether it shares a block with other populations.
    is_joined: bool,
}

impl Sources {
    pub fn new(network: &Network, layout: &Layout, start: Step) -> Self {
        let mut joints = BTreeMap::new();
        for group in layout
            .shares
            .iter()
            .flat_map(|share| layout::groups(network, share))
            .filter(|group| group.len() > 1)
        {
            let joint = Arc::new(JointProgress::default());
            joints.extend(group.iter().map(|piece| (piece.population, Arc::clone(&joint))));
        }
        let blocks = layout.blocks_by_population();
        let source = |(population, steps): (usize, SourceSteps)| {
            let own = blocks.get(&population).map_or(&[][..], Vec::as_slice);
            let neurons = &network.populations[population].neurons;
            let is_shared = own.iter().map(ExactSizeIterator::len).sum::<usize>() < neurons.len();
            let (lag, joint) =
                (if is_shared { steps.lookahead } else { 0 }, joints.get(&population).cloned());
            let spans = [steps.reach, LONGEST_ADVANCE + STEPS_AHEAD, lag];
            let history = Arc::new(SpikeHistory::new(neurons.start, own.len(), start, spans, joint));
            (population, Source { history, steps, is_shared, is_joined: joints.contains_key(&population) })
        };
        Self { sources: layout.sources(network).into_iter().map(source).collect(), joints, start }
    }

    pub fn joint_progress(&self, population: usize) -> Option<Arc<JointProgress>> {
        self.joints.get(&population).cloned()
    }

    pub fn histories(&self) -> BTreeMap<usize, Arc<SpikeHistory>> {
        self.sources.iter().map(|(&population, source)| (population, Arc::clone(&source.history))).collect()
    }

    pub fn receive(&self, network: &Network, mut spikes: &[Spike]) {
        while let Some(first) = spikes.first() {
            let population = network.population_of(first.neuron);
            let neurons = &network.populations[population].neurons;
            let alike =
                spikes.iter().take_while(|spike| spike.step == first.step && neurons.contains(&spike.neuron));
            let (these, rest) = spikes.split_at(alike.count());
            // All events of a spike from long before a checkpoint are part of its state.
            if let Some(source) =
                self.sources.get(&population).filter(|source| first.step + source.steps.reach > self.start)
            {
                source.history.write_remote(first.step, these);
            }
            spikes = rest;
        }
    }

    pub fn received_through(&self, population: usize, step: Step) {
        if let Some(source) = self.sources.get(&population).filter(|source| source.history.complete() < step)
        {
            source.history.declare(step, None);
        }
    }

    /// Makes ready for the steps after `now`, through `until`. That they may be taken means that all spikes
    /// of other ranks are here that can affect them.
    pub fn permit(&self, now: Step, until: Step) {
        // Once it has what was in flight at the start, the history of a joined population is left to its block.
        for source in self.sources.values().filter(|source| now == self.start || !source.is_joined) {
            // At first, the buffers have to be filled again with all that was in flight.
            let memory = if now == self.start { source.steps.reach } else { source.steps.memory };
            let window = now.saturating_sub(memory)..now + LONGEST_ADVANCE + STEPS_AHEAD;
            let through =
                if source.is_shared { until.saturating_sub(source.steps.lookahead) } else { Step::MAX };
            source.history.declare(through, Some(window));
        }
        if now == self.start {
            self.joints.values().for_each(|joint| joint.publish(now));
        }
    }
}
