//! The way back: loading saved state to resume from it, or copying it to start another run.

use std::ops::Range;

use ranvier_model::{NeuronId, NeuronStates, Spike, Step};
use serde::{Deserialize, Serialize};

use crate::layout::{STATE, part_key, window_glob};
use crate::part::{Kind, Selection, damaged, malformed};
use crate::{Author, Genesis, History, LogSummary, Parent, Parts, Result, Store, StoreError};

/// All that some neurons need to go on from a step.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SavedState {
    /// The steps through this one are done.
    pub step: Step,
    /// Ascending, each inside one population. Empty at step 0.
    pub states: Vec<NeuronStates>,
    /// Their spikes that may still be on their way, in order.
    pub tail: Vec<Spike>,
}

impl SavedState {
    /// The share of some of these neurons, such as one rank's. No state is copied.
    pub fn slice(&self, neurons: &[Range<NeuronId>]) -> Self {
        let selection = Selection::new(&[], neurons);
        let states = self.states.iter().flat_map(|states| {
            selection.overlapping(&states.neurons).iter().filter_map(|wanted| states.slice(wanted))
        });
        let tail = self.tail.iter().filter(|spike| selection.contains(spike.neuron));
        Self { step: self.step, states: states.collect(), tail: tail.copied().collect() }
    }
}

impl Store {
    /// The state of `neurons` at the log's committed step, whoever saved it. Fetches little else.
    pub async fn load_state(&self, log: &LogSummary, neurons: &[Range<NeuronId>]) -> Result<SavedState> {
        match self.load(log.state(), neurons).await {
            Err(error) => Err(self.unless_superseded(log, error).await),
            loaded => loaded,
        }
    }

    /// The state of `neurons` where the run began: at time 0, or where it was forked.
    pub async fn load_first_state(
        &self,
        log: &LogSummary,
        neurons: &[Range<NeuronId>],
    ) -> Result<SavedState> {
        self.load(log.first_state(), neurons).await
    }

    async fn load(&self, parts: Option<&Parts>, neurons: &[Range<NeuronId>]) -> Result<SavedState> {
        let Some(parts) = parts else { return Ok(SavedState::default()) };
        let selection = Selection::new(&[Kind::States, Kind::Spikes], neurons);
        let mut found = SavedState { step: parts.end, ..SavedState::default() };
        for (key, sections) in self.read_parts(STATE, parts, &selection).await? {
            for section in sections {
                let whole = if section.header.kind == Kind::States {
                    section.into_states().map(|states| found.states.push(states)).is_some()
                } else {
                    let mut tail = section.into_events::<Spike>();
                    found.tail.extend(&mut tail);
                    tail.is_complete()
                };
                if !whole {
                    return Err(malformed(&key));
                }
            }
        }
        found.states.sort_by_key(|states| states.neurons.start);
        found.tail.sort_unstable();
        let found = found.slice(neurons);
        let held = found.states.iter().flat_map(|states| states.neurons.clone());
        if !held.eq(selection.neurons().iter().cloned().flatten()) {
            return Err(damaged(&window_glob(STATE, parts), "does not hold each neuron once"));
        }
        Ok(found)
    }

    /// State that is missing is only damaged if the log still names it.
    pub(crate) async fn unless_superseded(&self, log: &LogSummary, error: StoreError) -> StoreError {
        if !matches!(error, StoreError::DamagedPart { .. }) {
            return error;
        }
        let mut latest = log.clone();
        match self.refresh(&mut latest).await {
            Ok(_) if latest.state() == log.state() => error,
            Ok(_) => StoreError::Superseded(log.committed()),
            Err(error) => error,
        }
    }

    /// Like [`Store::found`], but the run starts at the committed step of `parent`, whose log is
    /// `lineage`. The state is copied, so the parent may then be deleted. Whether the new model may
    /// continue the old one is for the caller to check.
    pub async fn fork(&self, mut genesis: Genesis, parent: &Store, lineage: &LogSummary) -> Result<History> {
        if let Some(history) = self.history().await? {
            return Ok(history);
        }
        if let Some(original) = lineage.state() {
            let author = Author::Fork(self.writer);
            let everything = Selection::all(&[Kind::States, Kind::Spikes]);
            let mut state = Parts { author, end: original.end, shares: Vec::new() };
            // One part at a time, since all of them need not fit in this machine's memory.
            for (key, part) in original.files(STATE).collect::<Vec<_>>() {
                let sections = match parent.read_part(&key, part, &everything).await {
                    Ok(sections) => sections,
                    Err(error) => return Err(parent.unless_superseded(lineage, error).await),
                };
                let copy = part_key(STATE, author, state.end, state.shares.len());
                state.shares.push(self.write_part(&copy, sections.iter().collect()).await?);
            }
            genesis.parent = Some(Parent::new(parent, lineage, state).await?);
        }
        self.found(genesis).await
    }
}
