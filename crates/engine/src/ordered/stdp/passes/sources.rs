//! What the passes of one projection onto one block read of their sources.

use std::ops::Range;
use std::sync::Arc;

use fearless_simd::Level;
use ranvier_model::{NeuronId, Step};
use ranvier_wiring::{Listing, SLICE_LANES, SynapseTable, TargetOrder};

use crate::coupling::{ValueHistories, ValueHistory};

pub struct SourceReader {
    level: Level,
    population: usize,
    /// By the number of a [`Slot::OfSource`](ranvier_equations::Slot::OfSource), the name of its variable if passes read that.
    names: Vec<Option<String>>,
    /// That of all synapses, unless each has its own.
    delay_steps: Option<Step>,
    /// The history that it has been shown, and its number there for each of the `names`.
    history: Option<Arc<ValueHistory>>,
    variables: Vec<usize>,
    /// For each slot of a sweep: the entry of its source in that history, and its delay if those differ.
    entries: Vec<u32>,
    delays: Vec<u16>,
}

impl SourceReader {
    /// That of a `listing`, if its passes read any variable of their sources.
    pub fn new(listing: &Listing) -> Option<Self> {
        let projection = &listing.network.projections[listing.index];
        let (reads, delays) = (
            &projection.synapse_equations()?.compiled.source_variables,
            listing.network.value_delay_steps(projection),
        );
        (!projection.source_variables.is_empty()).then(|| Self {
            level: listing.level,
            population: projection.source,
            names: reads.iter().map(|it| it.is_read_by_passes.then(|| it.name.clone())).collect(),
            delay_steps: (delays.start() == delays.end()).then_some(*delays.start()),
            history: None,
            variables: Vec::new(),
            entries: Vec::new(),
            delays: Vec::new(),
        })
    }

    /// Finds the sources of a `table` in one of some `histories`, unless it has done so already.
    pub fn connect(&mut self, histories: &ValueHistories, table: &SynapseTable) {
        let Some(history) = histories.of(self.population) else { return };
        if self.history.replace(Arc::clone(history)).is_some_and(|earlier| Arc::ptr_eq(&earlier, history)) {
            return;
        }
        self.variables =
            self.names.iter().map(|name| name.as_ref().map_or(0, |it| history.variable(it))).collect();
        let entries_of = |(source, row): (NeuronId, Range<usize>)| {
            std::iter::repeat_n(history.entry(source) as u32, row.len())
        };
        let mut entries = Vec::with_capacity(table.records.len());
        entries.extend(table.rows().flat_map(entries_of));
        let synapses = synapses_by_slot(table);
        if self.delay_steps.is_none() {
            self.delays = synapses.clone().map(|it| table.delay_steps(it) as u16).collect();
        }
        self.entries = synapses.map(|it| entries[it]).collect();
    }

    /// Fills `values` with what some `slots` see of the `nth` variable of their sources in a `step`.
    #[inline]
    pub fn read(&self, nth: usize, step: Step, slots: Range<usize>, values: &mut [f64]) {
        let (history, variable) =
            (self.history.as_deref().expect("it has been connected"), self.variables[nth]);
        let entries = &self.entries[slots.clone()];
        match self.delay_steps {
            Some(delay) => {
                history.gather(self.level, variable, (step - 1).saturating_sub(delay), entries, values)
            }
            None => history.gather_delayed(variable, step - 1, entries, &self.delays[slots], values),
        }
    }
}

/// The number of the synapse in each slot of a sweep over a `table`. An empty slot repeats the first of its row.
fn synapses_by_slot(table: &SynapseTable) -> impl Iterator<Item = usize> + Clone {
    let order = table.records.by_target().map(|it| &it.synapses);
    (0..order.map_or(table.records.len(), Vec::len)).map(move |slot| match order {
        None => slot,
        Some(order) if order[slot] == TargetOrder::EMPTY => order[slot - slot % SLICE_LANES] as usize,
        Some(order) => order[slot] as usize,
    })
}
