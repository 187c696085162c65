//! Spikes that have been heard and not yet delivered.

use std::collections::BTreeMap;

use ranvier_model::{Network, Spike, Step};

/// The spikes that every block is to deliver in the coming round, by population.
pub struct Feed {
    by_population: Vec<Vec<Spike>>,
    /// The populations that have any.
    active: Vec<usize>,
    has_past: bool,
}

impl Feed {
    pub fn new(network: &Network) -> Self {
        Self {
            by_population: vec![Vec::new(); network.populations.len()],
            active: Vec::new(),
            has_past: false,
        }
    }

    #[inline]
    pub fn of(&self, population: usize) -> &[Spike] {
        &self.by_population[population]
    }

    /// Whether some events of these spikes are already part of a restored state.
    pub fn has_past(&self) -> bool {
        self.has_past
    }

    pub fn is_empty(&self) -> bool {
        self.active.is_empty()
    }

    pub fn clear(&mut self) {
        self.active.drain(..).for_each(|population| self.by_population[population].clear());
        self.has_past = false;
    }
}

/// Sorts heard spikes into the feed, and holds back those from the future.
pub struct Ear {
    /// For each population, its least lookahead onto the owned neurons, if it reaches them.
    lookaheads: Vec<Option<Step>>,
    /// Spikes from a sender that is ahead. An inbox reaches only one delay beyond the present.
    early: BTreeMap<Step, Vec<Spike>>,
    least_early_lookahead: Step,
    /// The step of the restored state.
    pub start: Step,
}

impl Ear {
    pub fn new(lookaheads: Vec<Option<Step>>) -> Self {
        Self { lookaheads, early: BTreeMap::new(), least_early_lookahead: Step::MAX, start: 0 }
    }

    /// The last step that the spikes held back cannot affect.
    pub fn horizon(&self) -> Step {
        self.early
            .first_key_value()
            .map_or(Step::MAX, |(step, _)| step.saturating_add(self.least_early_lookahead - 1))
    }

    pub fn hear(&mut self, network: &Network, now: Step, mut spikes: &[Spike], feed: &mut Feed) {
        while let Some(&Spike { step, neuron }) = spikes.first() {
            let population = network.population_of(neuron);
            let neurons = &network.populations[population].neurons;
            let alike =
                spikes.iter().take_while(|spike| spike.step == step && neurons.contains(&spike.neuron));
            let run;
            (run, spikes) = spikes.split_at(alike.count());
            let Some(lookahead) = self.lookaheads[population] else { continue };
            if step > now {
                self.early.entry(step).or_default().extend(run);
                self.least_early_lookahead = self.least_early_lookahead.min(lookahead);
                continue;
            }
            assert!(
                step.saturating_add(lookahead) > now || now == self.start,
                "step {now} was taken on partial input"
            );
            feed.has_past |= step.saturating_add(lookahead) <= now;
            if feed.by_population[population].is_empty() {
                feed.active.push(population);
            }
            feed.by_population[population].extend(run);
        }
    }

    /// Feeds the spikes that the present has caught up with.
    pub fn catch_up(&mut self, network: &Network, now: Step, feed: &mut Feed) {
        while let Some(early) = self.early.first_entry().filter(|early| *early.key() <= now) {
            let spikes = early.remove();
            self.hear(network, now, &spikes, feed);
        }
    }
}
