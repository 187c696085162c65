//! The populations that feed an engine's neurons, and what the engine knows of their spikes.

use std::collections::BTreeMap;

use ranvier_model::{Network, Payload, Spike, Step};

use super::block::Block;
use super::foresight::Foresight;
use crate::delivery::{FarSources, STEPS_AHEAD, SpikeHistory};
use crate::layout::EngineLayout;

/// The threads meet after at most this many steps, which bounds what the histories have to hold.
pub const LONGEST_ADVANCE: Step = 256;
/// A history may be complete for so many steps beyond the threads' last meeting.
const LEAD: Step = LONGEST_ADVANCE + STEPS_AHEAD;

#[derive(Default)]
pub struct SourcePopulations {
    /// One for each history.
    sources: Vec<SourcePopulation>,
    /// The number of each source population's history.
    pub history_of: BTreeMap<usize, usize>,
    pub far: FarSources,
    pub foresight: Foresight,
    most_slack: Step,
    /// The step at which the histories began.
    start: Step,
}

struct SourcePopulation {
    population: usize,
    /// The fewest and the most steps from one of its spikes to the sums that it is added to.
    lookahead: Step,
    reach: Step,
    /// Whether other ranks have some of its neurons.
    is_shared: bool,
    /// Its history's count when its rate was last measured.
    counted: (Step, u64),
}

impl SourcePopulations {
    /// With a history for each, which will begin with the spikes that are in flight at the step `start`.
    pub fn new(network: &Network, layout: &EngineLayout, start: Step) -> (Self, Vec<SpikeHistory>) {
        let mut own = BTreeMap::<usize, usize>::new();
        layout
            .blocks
            .iter()
            .for_each(|block| *own.entry(block.population).or_default() += block.neurons.len());
        let source = |(population, [lookahead, reach]): (usize, [Step; 2])| {
            let (neurons, origin) = (&network.populations[population].neurons, start.saturating_sub(reach));
            let is_shared = own.get(&population) != Some(&neurons.len());
            let source = SourcePopulation { population, lookahead, reach, is_shared, counted: (origin, 0) };
            (source, SpikeHistory::new(neurons.start, origin, reach + LEAD))
        };
        let (sources, histories): (Vec<_>, _) = layout.sources().into_iter().map(source).unzip();
        let history_of =
            sources.iter().enumerate().map(|(history, source)| (source.population, history)).collect();
        let far = FarSources::new(&layout.config.far_sources);
        let foresight = Foresight::default();
        (Self { sources, history_of, most_slack: far.most_slack(), far, foresight, start }, histories)
    }

    /// Has the `blocks`, which are in order and at `step`, write their spikes to the histories. While those are foreseen, the engine's
    /// caller is the one writer of each.
    pub fn connect(&self, histories: &mut [SpikeHistory], blocks: &mut [Block], step: Step) {
        let mut writers = vec![usize::from(self.foresight.is_used); histories.len()];
        for block in blocks {
            let history = self.history_of.get(&block.population).filter(|_| !self.foresight.is_used);
            block.output = history.map(|&history| (history, writers[history]));
            block.output.inspect(|&(history, _)| writers[history] += 1);
        }
        for ((history, source), writers) in histories.iter_mut().zip(&self.sources).zip(writers) {
            history.set_writers(writers, step, LEAD + if source.is_shared { source.lookahead } else { 0 });
        }
    }

    pub fn receive(&self, network: &Network, histories: &[SpikeHistory], mut spikes: &[Spike]) {
        while let Some(first) = spikes.first() {
            let population = network.population_of(first.neuron);
            let (neurons, slack) = (&network.populations[population].neurons, self.far.slack(first.neuron));
            let alike = spikes.iter().take_while(|spike| {
                spike.step == first.step
                    && neurons.contains(&spike.neuron)
                    && self.far.slack(spike.neuron) == slack
            });
            let (these, rest) = spikes.split_at(alike.count());
            // All events of a spike from long before a checkpoint are part of its state.
            if let Some(&history) = self.history_of.get(&population)
                && first.step + self.sources[history].reach > self.start
            {
                histories[history].write_remote(first.step + slack, these);
            }
            spikes = rest;
        }
    }

    pub fn receive_payloads(&self, network: &Network, histories: &[SpikeHistory], payloads: &[Payload]) {
        let population = |payload: &Payload| network.population_of(payload.spike.neuron);
        for payloads in payloads.chunk_by(|a, b| population(a) == population(b)) {
            self.history_of
                .get(&population(&payloads[0]))
                .inspect(|&&history| histories[history].payloads.insert(payloads));
        }
    }

    pub fn received_through(&self, histories: &[SpikeHistory], population: usize, step: Step) {
        let history = self.history_of.get(&population).map(|&history| &histories[history]);
        history.filter(|history| history.complete() < step).inspect(|history| history.declare(step, None));
    }

    /// Makes ready for the steps after `now`, through `until`. That they may be taken means that all spikes
    /// of other ranks are here that can affect them.
    pub fn permit(&self, histories: &[SpikeHistory], now: Step, until: Step) {
        for (history, source) in histories.iter().zip(&self.sources) {
            let through = if source.is_shared { until.saturating_sub(source.lookahead) } else { Step::MAX };
            // Payloads go by the steps of their spikes, which may stand later in the history.
            history.payloads.forget_through(now.saturating_sub(source.reach + self.most_slack));
            history.declare(through, Some(now.saturating_sub(source.reach)..now + LEAD));
        }
    }

    /// Moves each source's `spikes_each` half way to what it has fired since the last call.
    pub fn measure_rates(&mut self, network: &Network, histories: &[SpikeHistory], spikes_each: &mut [f64]) {
        for (history, source) in histories.iter().zip(&mut self.sources) {
            let ((step, spikes), (step_before, spikes_before)) = (history.count(), source.counted);
            if step > step_before {
                let chances = f64::from(step - step_before)
                    * network.populations[source.population].neurons.len() as f64;
                let expected = &mut spikes_each[source.population];
                *expected = expected.midpoint((spikes - spikes_before) as f64 / chances);
                source.counted = (step, spikes);
            }
        }
    }
}

impl SourcePopulations {
    /// Gives the histories the foreseen spikes of the steps `after` one meeting and `through` the next, unless the blocks write those.
    pub fn write_foreseen(
        &mut self,
        network: &Network,
        histories: &[SpikeHistory],
        after: Step,
        through: Step,
    ) {
        let Foresight { spikes, is_used, .. } = &mut self.foresight;
        let due = spikes.drain(..spikes.partition_point(|spike| spike.step <= through));
        if *is_used && after < through {
            let mut by_history = vec![Vec::new(); histories.len()];
            for spike in due {
                let history = self.history_of.get(&network.population_of(spike.neuron));
                history.into_iter().for_each(|&history| by_history[history].push(spike));
            }
            for (history, spikes) in histories.iter().zip(by_history) {
                history.write_block(0, &spikes, after + 1..=through);
            }
        }
    }
}
