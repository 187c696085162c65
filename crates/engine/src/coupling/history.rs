//! The recent values of one population's variables, for all threads to read without a lock.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release, SeqCst};
use std::sync::atomic::{AtomicU32, AtomicU64};

use crossbeam_utils::CachePadded;
use fearless_simd::Level;
use ranvier_model::{
    ElementType, Network, NeuronId, NeuronStates, SourceVariable, StateColumn, Step, VALUE_STEPS_AHEAD,
};
use ranvier_simd::{dispatch, gather_shared, hints};

use crate::columns::{missing, read_values};
use crate::fault::first_fault;
use crate::neurons::{NeuronScratch, Neurons};
use crate::{FaultKind, StateError};

/// A ring buffer for each variable, with a column for each stamp. A column has an *entry* for each of the engine's own neurons,
/// and then one for each neuron of another engine that its synapses read.
pub struct ValueHistory {
    /// The own neurons in ascending ranges, each with its first entry.
    own: Vec<(Range<NeuronId>, usize)>,
    /// The others, ascending.
    remote: Vec<NeuronId>,
    entries: usize,
    rings: Vec<ValueRing>,
}

struct ValueRing {
    name: String,
    recordable: usize,
    /// How many stamps before the present one are in flight.
    memory_steps: Step,
    /// How many columns it has.
    stamps: Step,
    /// The bits of the values.
    cells: Vec<AtomicU64>,
}

/// The last stamp that each of a population's blocks has written, and the last that all have.
pub struct WriterProgress {
    of_blocks: Box<[CachePadded<AtomicU32>]>,
    complete: CachePadded<AtomicU32>,
}

/// One block's access to the history of its population.
pub struct ValueWriter {
    history: Arc<ValueHistory>,
    first_entry: usize,
    pub progress: Arc<WriterProgress>,
    /// Its number among the population's blocks.
    number: usize,
}

impl ValueHistory {
    /// For the `variables` of one population, of which the engine has the `own` neurons and reads the `sources`.
    pub fn new(
        network: &Network,
        variables: &[SourceVariable],
        own: &[Range<NeuronId>],
        mut sources: Vec<NeuronId>,
    ) -> Self {
        let mut history = Self { own: Vec::new(), remote: Vec::new(), entries: 0, rings: Vec::new() };
        for neurons in own {
            match history.own.last_mut() {
                Some((last, _)) if last.end == neurons.start => last.end = neurons.end,
                _ => history.own.push((neurons.clone(), history.entries)),
            }
            history.entries += neurons.len();
        }
        sources.retain(|&source| history.own_entry(source).is_none());
        sources.sort_unstable();
        sources.dedup();
        sources.shrink_to_fit();
        history.entries += sources.len();
        history.remote = sources;
        let recordables = network.populations[variables[0].population].dynamics.recordables();
        history.rings.extend(variables.iter().map(|SourceVariable { name, memory_steps, .. }| {
            let stamps = Self::stamps(*memory_steps);
            let mut cells = hints::with_huge_pages(stamps as usize * history.entries);
            cells.resize_with(stamps as usize * history.entries, AtomicU64::default);
            ValueRing {
                name: name.clone(),
                recordable: recordables.iter().position(|it| it.0 == name).expect("the check has found it"),
                memory_steps: *memory_steps,
                stamps,
                cells,
            }
        }));
        history
    }

    /// How many stamps a ring holds. Both the blocks and the other engines may be ahead of the engine's last step, and its
    /// caller reads the values of the steps before that.
    fn stamps(memory_steps: Step) -> Step {
        memory_steps.max(VALUE_STEPS_AHEAD) + 1 + VALUE_STEPS_AHEAD
    }

    /// The memory that one entry of a variable takes.
    pub fn bytes_each(memory_steps: Step) -> usize {
        Self::stamps(memory_steps) as usize * size_of::<f64>() + size_of::<NeuronId>()
    }

    /// A writer for each of the engine's `blocks` of this population. All have written through the stamp `now`.
    pub fn writers(self: &Arc<Self>, blocks: &[Range<NeuronId>], now: Step) -> Vec<ValueWriter> {
        let progress = Arc::new(WriterProgress {
            of_blocks: blocks.iter().map(|_| AtomicU32::new(now).into()).collect(),
            complete: AtomicU32::new(now).into(),
        });
        let writer = |(number, block): (usize, &Range<NeuronId>)| ValueWriter {
            history: Arc::clone(self),
            first_entry: self.entry(block.start),
            progress: Arc::clone(&progress),
            number,
        };
        blocks.iter().enumerate().map(writer).collect()
    }

    pub fn remote_sources(&self) -> &[NeuronId] {
        &self.remote
    }

    /// The number of the variable with this `name`.
    pub fn variable(&self, name: &str) -> usize {
        self.rings.iter().position(|it| it.name == name).expect("the network lists all that is read")
    }

    /// The entry of a neuron that is the engine's own, or one of its sources.
    pub fn entry(&self, neuron: NeuronId) -> usize {
        self.own_entry(neuron).unwrap_or_else(|| self.remote_entry(neuron))
    }

    fn own_entry(&self, neuron: NeuronId) -> Option<usize> {
        let (neurons, first) = self.own.get(self.own.partition_point(|it| it.0.end <= neuron))?;
        neurons.contains(&neuron).then(|| first + (neuron - neurons.start) as usize)
    }

    fn remote_entry(&self, neuron: NeuronId) -> usize {
        self.entries - self.remote.len() + self.remote.binary_search(&neuron).expect("a synapse reads it")
    }

    /// The entries of one `variable` that have this `stamp`.
    #[inline]
    fn column(&self, variable: usize, stamp: Step) -> &[AtomicU64] {
        let ring = &self.rings[variable];
        &ring.cells[(stamp % ring.stamps) as usize * self.entries..][..self.entries]
    }

    /// Fills `values` with those of a `variable` at some `entries`, which all have one `stamp`.
    #[inline]
    pub fn gather(&self, level: Level, variable: usize, stamp: Step, entries: &[u32], values: &mut [f64]) {
        let column = self.column(variable, stamp);
        dispatch!(level, simd => gather_shared(simd, column, entries, values));
    }

    /// The same for entries that are each seen some steps late, after the step `now`. Before time 0 a variable was as it began.
    #[inline]
    pub fn gather_delayed(
        &self,
        variable: usize,
        now: Step,
        entries: &[u32],
        delays: &[u16],
        values: &mut [f64],
    ) {
        let ValueRing { stamps, cells, .. } = &self.rings[variable];
        // A division for each synapse would cost more than all else.
        let lap = now - now % stamps;
        for ((value, &entry), &delay) in values.iter_mut().zip(entries).zip(delays) {
            let since_lap = now.saturating_sub(delay.into()).wrapping_sub(lap);
            let column = since_lap.min(since_lap.wrapping_add(*stamps));
            *value = load(&cells[column as usize * self.entries + entry as usize]);
        }
    }

    /// Appends the `values` of some own `neurons`, which ascend.
    pub fn read(&self, variable: usize, stamp: Step, neurons: &[NeuronId], values: &mut Vec<f64>) {
        let column = self.column(variable, stamp);
        let mut rest = neurons;
        for (own, first_entry) in &self.own {
            let inside;
            (inside, rest) = rest.split_at(rest.partition_point(|&it| it < own.end));
            let cells = &column[*first_entry..][..own.len()];
            values.extend(inside.iter().map(|&it| load(&cells[(it - own.start) as usize])));
        }
        assert!(rest.is_empty(), "the neurons are the engine's own");
    }

    /// Takes the `values` of the [remote sources](Self::remote_sources) from the `first` on.
    pub fn write_remote(&self, variable: usize, stamp: Step, first: NeuronId, values: &[f64]) {
        store(&self.column(variable, stamp)[self.remote_entry(first)..][..values.len()], values);
    }

    /// Copies what is in flight after the step `now`, for the own neurons that an `earlier` history has too.
    pub fn copy_in_flight(&self, earlier: &Self, now: Step) {
        let pairs =
            self.own.iter().flat_map(|ours| earlier.own.iter().map(move |theirs| (&ours.0, &theirs.0)));
        let common = pairs.map(|(ours, theirs)| ours.start.max(theirs.start)..ours.end.min(theirs.end));
        for neurons in common.filter(|it| !it.is_empty()) {
            let (to, from) = (self.entry(neurons.start), earlier.entry(neurons.start));
            for (variable, ring) in self.rings.iter().enumerate() {
                for stamp in ring.in_flight(now) {
                    let from = &earlier.column(variable, stamp)[from..][..neurons.len()];
                    let cells = self.column(variable, stamp)[to..].iter().zip(from);
                    cells.for_each(|(to, from)| to.store(from.load(Relaxed), Relaxed));
                }
            }
        }
    }

    /// For each variable that is read with a delay, a column with each of some own `neurons`' values in flight, the oldest first.
    pub fn save(&self, neurons: &Range<NeuronId>, now: Step) -> Vec<StateColumn> {
        let first = self.entry(neurons.start);
        let columns = self.delayed().map(|(variable, ring)| {
            let (stamps, mut bytes) = (ring.in_flight(now), Vec::new());
            let columns = Vec::from_iter(stamps.clone().map(|stamp| self.column(variable, stamp)));
            bytes.reserve_exact(neurons.len() * columns.len() * size_of::<f64>());
            for entry in first..first + neurons.len() {
                columns.iter().for_each(|column| bytes.extend(column[entry].load(Relaxed).to_le_bytes()));
            }
            let lengths = neurons.clone().map(|_| stamps.len() as u32);
            StateColumn::of_lists(&ring.column_name(), ElementType::F64, lengths, bytes)
        });
        columns.collect()
    }

    pub fn saved_bytes_each(&self) -> usize {
        self.delayed().map(|(_, ring)| (ring.memory_steps as usize + 1) * size_of::<f64>()).sum()
    }

    pub fn load(&self, states: &NeuronStates, now: Step) -> Result<(), StateError> {
        let first = self.entry(states.neurons.start);
        for (variable, ring) in self.delayed() {
            let (name, stamps) = (ring.column_name(), ring.in_flight(now));
            let lengths = states.column(&name).and_then(StateColumn::list_lengths);
            if !lengths.is_some_and(|mut lengths| lengths.all(|it| it as usize == stamps.len())) {
                return Err(missing(states, &name));
            }
            let columns = Vec::from_iter(stamps.map(|stamp| self.column(variable, stamp)));
            let entries = first..first + states.neurons.len();
            let cells = entries.flat_map(|entry| columns.iter().map(move |column| &column[entry]));
            let values = read_values(states, &name, u64::from_le_bytes)?;
            cells.zip(values).for_each(|(cell, bits)| cell.store(bits, Relaxed));
        }
        Ok(())
    }

    fn delayed(&self) -> impl Iterator<Item = (usize, &ValueRing)> {
        self.rings.iter().enumerate().filter(|(_, ring)| ring.memory_steps > 0)
    }
}

impl ValueRing {
    /// The stamps that are in flight after the step `now`. The value with the stamp `now` follows from the neuron's state.
    fn in_flight(&self, now: Step) -> Range<Step> {
        now.saturating_sub(self.memory_steps)..now
    }

    fn column_name(&self) -> String {
        format!("in_flight.values.{}", self.name)
    }
}

impl ValueWriter {
    /// Writes the values that the block's `neurons` have when the step after `stamp` begins. One that is not finite is
    /// written as 0, so that it reaches nobody. The first of those is returned as a fault of that coming step.
    pub fn write(
        &self,
        stamp: Step,
        neurons: &Neurons,
        scratch: &mut NeuronScratch,
    ) -> Option<(Step, NeuronId, FaultKind)> {
        let mut faults = Vec::new();
        for (variable, ring) in self.history.rings.iter().enumerate() {
            let cells = &self.history.column(variable, stamp)[self.first_entry..];
            neurons.show_strips(ring.recordable, stamp, scratch, |first, values| {
                if values.iter().fold(false, |any, value| any | !value.is_finite()) {
                    for (place, value) in (first..).zip(&mut *values).filter(|it| !it.1.is_finite()) {
                        let kind = FaultKind::NotFinite {
                            variable: ring.name.clone(),
                            value: std::mem::take(value),
                        };
                        faults.push((stamp + 1, neurons.ids().start + place as NeuronId, kind));
                    }
                }
                store(&cells[first..], values);
            });
        }
        first_fault(faults)
    }

    /// Lets the engine's synapses read what it has written through a `stamp`.
    pub fn publish(&self, stamp: Step) {
        let WriterProgress { of_blocks, complete } = &*self.progress;
        // Of blocks that finish at the same moment, at least one sees that all have.
        of_blocks[self.number].store(stamp, SeqCst);
        if of_blocks.iter().all(|it| it.load(SeqCst) >= stamp) {
            complete.fetch_max(stamp, Release);
        }
    }
}

impl WriterProgress {
    /// The last stamp that all of the engine's blocks of this population have published.
    #[inline]
    pub fn complete(&self) -> Step {
        self.complete.load(Acquire)
    }
}

#[inline(always)]
fn load(cell: &AtomicU64) -> f64 {
    f64::from_bits(cell.load(Relaxed))
}

#[inline(always)]
fn store(cells: &[AtomicU64], values: &[f64]) {
    cells.iter().zip(values).for_each(|(cell, value)| cell.store(value.to_bits(), Relaxed));
}
