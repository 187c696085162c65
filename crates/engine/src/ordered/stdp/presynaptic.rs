//! The last spike of each source with its traces, kept once for all of an engine's blocks.
//!
//! Blocks are at different steps, so none reads that table. The first to need a step notes beside each of its spikes what
//! the table had, and the blocks read those notes. When the threads meet, the table is set to the step that all have
//! reached, and can be saved.

use std::collections::{BTreeMap, HashMap};
use std::ops::Range;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{RwLock, TryLockError};

use crossbeam_utils::{Backoff, CachePadded};
use fearless_simd::Level;
use fixedbitset::FixedBitSet;
use ranvier_model::{ElementType, Network, NeuronId, NeuronStates, Projection, StateColumn, Step, TraceRule};
use ranvier_simd::hints;
use ranvier_wiring::{RowIndex, SynapseTable};

use super::archive::sweep_steps;
use super::decay::{TraceDecay, TracedSpike, traced_spikes};
use super::shared::{SourceSpike, SourceVariables};
use crate::StateError;
use crate::columns::{ColumnNames, projection_of, read_values, spare_column};
use crate::delivery::SpikeHistory;

const COLUMNS: [&str; 4] = ["sources", "source_steps", "source_traces", "source_slow_traces"];
/// The column of the sources that hold variables. Each variable has one more, which has its index after this name.
const HOLDERS: &str = "source_variables";
/// The step in the entry of a neuron that has no synapses here. Its spikes may not even reach this engine.
const NO_SOURCE: Step = Step::MAX;
const POISONED: &str = "no thread of the engine has panicked";

/// The traces of all sources whose synapses onto an engine's neurons learn.
#[derive(Default)]
pub struct SourceTraces {
    /// Projections with built-in rules and the same sources, lookahead and time constants share a table, which has the index of
    /// the first. One that follows equations has its own.
    tables: BTreeMap<usize, TraceTable>,
    /// By the index of a projection, that of its table.
    table_of: BTreeMap<usize, usize>,
    /// The targets' archives are swept at the multiples of this, if there are any.
    sweep_steps: Option<Step>,
}

pub struct TraceTable {
    names: ColumnNames,
    population: Range<NeuronId>,
    lookahead: Step,
    decay: TraceDecay,
    /// Where the entry of each source is that has synapses here. If nearly all have, there is one for each neuron of the
    /// population and no index, which saves a miss of the cache.
    index: Option<RowIndex>,
    /// How many sources have synapses here.
    sources: usize,
    state: CachePadded<RwLock<TableState>>,
    /// The last step whose spikes the `state` has seen. It changes only under the lock.
    through: CachePadded<AtomicU32>,
}

struct TableState {
    last: Vec<TracedSpike>,
    /// Those since the threads met, by step.
    fired: Vec<PresynapticSpike>,
    variables: SourceVariables,
}

#[derive(Clone, Copy)]
pub struct PresynapticSpike {
    pub source: NeuronId,
    pub step: Step,
    /// The source's spike before this one, with traces that began at 0.
    pub previous: TracedSpike,
}

impl PresynapticSpike {
    /// The step in which the spike before it has reached synapses with so many `axonal_steps`, or 0 if there was none.
    #[inline(always)]
    pub fn previous_arrival(&self, axonal_steps: Step) -> Step {
        if self.previous.step == 0 { 0 } else { self.previous.step + axonal_steps }
    }
}

/// Places in the source population, by the index of their table.
pub type SourcesByTable = BTreeMap<usize, FixedBitSet>;

/// The synapses of a projection, given by its index, onto some places of a block.
pub type Synapses<'a> = (usize, &'a SynapseTable, Range<usize>);

/// The time constant of a projection's presynaptic trace, and that of its slow one if it has one.
pub fn time_constants_ms(stdp: &TraceRule) -> (f64, Option<f64>) {
    (stdp.params.get(stdp.kind().tau_plus), stdp.params.find("tau_plus_triplet"))
}

impl SourceTraces {
    /// What a source takes in memory, and at most in a checkpoint.
    pub const BYTES_EACH: usize = size_of::<TracedSpike>() + size_of::<u32>();
    pub const SAVED_BYTES_EACH: usize = 24;

    /// It has no sources yet.
    pub fn new(network: &Network) -> Self {
        let mut first_with = BTreeMap::new();
        let table_of = network.projections.iter().enumerate().filter_map(|(index, projection)| {
            if projection.synapse_equations().is_some() {
                return Some((index, index));
            }
            let (stdp, lookahead) = (projection.trace_rule()?, network.steps_to_sums(projection));
            let (fast_ms, slow_ms) = time_constants_ms(stdp);
            let key = (projection.source, lookahead, fast_ms.to_bits(), slow_ms.map(f64::to_bits));
            Some((index, *first_with.entry(key).or_insert(index)))
        });
        let mut traces = Self { table_of: table_of.collect(), ..Self::default() };
        traces.sweep_steps =
            network.projections.iter().any(|it| it.stdp().is_some()).then(|| sweep_steps(network));
        traces
    }

    /// For all sources that were [`found`](Self::sources_of), after the step `now`. Those that it shares with the `earlier` traces
    /// keep theirs.
    pub fn with_sources(
        mut self,
        level: Level,
        network: &Network,
        found: Vec<SourcesByTable>,
        now: Step,
        earlier: &Self,
    ) -> Self {
        let mut all = SourcesByTable::new();
        for (index, sources) in found.into_iter().flatten() {
            all.entry(index).or_default().union_with(&sources);
        }
        for (index, sources) in all {
            let table = TraceTable::new(level, network, &network.projections[index], index, &sources, now);
            if let Some(earlier) = earlier.tables.get(&index) {
                table.set(earlier.last_spikes(sources.ones()).into_iter());
                let (holders, values) = earlier.variables_of(sources.ones());
                values
                    .into_iter()
                    .enumerate()
                    .for_each(|(nth, it)| table.set_variable(nth, holders.iter().copied().zip(it)));
            }
            self.tables.insert(index, table);
        }
        self
    }

    /// The table of the projection with this index, which must have synapses here.
    pub fn of(&self, projection: usize) -> &TraceTable {
        &self.tables[&self.table_of[&projection]]
    }

    /// The first step after `now` at which the threads must meet, for the targets to forget old spikes.
    pub fn next_sweep(&self, now: Step) -> Step {
        self.sweep_steps.and_then(|steps| (now + 1).checked_next_multiple_of(steps)).unwrap_or(Step::MAX)
    }

    /// Call when all blocks are at the step `now`.
    pub fn settle(&self, now: Step) {
        self.tables.values().for_each(|table| table.settle(now.saturating_sub(table.lookahead)));
    }

    /// What some `synapses`, all onto these `neurons`, need in a checkpoint. It is a supplement to the neurons' own state.
    pub fn save(
        &self,
        network: &Network,
        neurons: Range<NeuronId>,
        synapses: &[Synapses],
    ) -> Option<NeuronStates> {
        let sources = self.sources_of(network, synapses).into_iter();
        let columns = Vec::from_iter(sources.flat_map(|(index, sources)| self.tables[&index].save(&sources)));
        (!columns.is_empty()).then_some(NeuronStates { neurons, columns })
    }

    /// At most what that takes.
    pub fn saved_bytes(&self, synapses: &[Synapses]) -> usize {
        let mut counts = BTreeMap::<usize, usize>::new();
        for (projection, table, places) in synapses {
            *counts.entry(self.table_of[projection]).or_default() += table.count_onto(places);
        }
        let bytes = |(index, &count): (&usize, &usize)| {
            let table = &self.tables[index];
            let variables = table.state.read().expect(POISONED).variables.len;
            count.min(table.sources) * (Self::SAVED_BYTES_EACH + variables * size_of::<f64>())
        };
        counts.iter().map(bytes).sum()
    }

    /// Takes over the last spikes in a supplement.
    pub fn load(&self, states: &NeuronStates) -> Result<(), StateError> {
        // An engine may have no synapses for a table of the network.
        let has_table =
            |it: &&StateColumn| projection_of(it).is_some_and(|it| self.table_of.get(&it) == Some(&it));
        if let Some(column) = states.columns.iter().find(|it| !has_table(it)) {
            return Err(spare_column(states, column));
        }
        let is_there = |table: &&TraceTable| states.column(&table.names.of(COLUMNS[0])).is_some();
        self.tables.values().filter(is_there).try_for_each(|table| table.load(states))
    }

    /// For each table, those of its population that have any of the `synapses`.
    pub fn sources_of(&self, network: &Network, synapses: &[Synapses]) -> SourcesByTable {
        let mut sources = BTreeMap::new();
        for (projection, table, places) in synapses {
            let all = &network.populations[network.projections[*projection].source].neurons;
            let found = sources
                .entry(self.table_of[projection])
                .or_insert_with(|| FixedBitSet::with_capacity(all.len()));
            table
                .rows_onto(places.clone())
                .for_each(|(source, _)| found.insert((source - all.start) as usize));
        }
        sources
    }
}

impl TraceTable {
    fn new(
        level: Level,
        network: &Network,
        projection: &Projection,
        index: usize,
        sources: &FixedBitSet,
        now: Step,
    ) -> Self {
        let count = sources.count_ones(..);
        let is_sparse = count * SourceTraces::BYTES_EACH < sources.len() * size_of::<TracedSpike>();
        let entries = is_sparse.then(|| {
            let mut entries = RowIndex::new(sources.len() as u32, count as f64);
            sources.ones().for_each(|source| entries.extend(source as u32, &[1]));
            entries
        });
        let len = if is_sparse { count } else { sources.len() };
        let (lookahead, mut last) = (network.steps_to_sums(projection), hints::with_huge_pages(len));
        let steps = (0..len).map(|nth| if is_sparse || sources.contains(nth) { 0 } else { NO_SOURCE });
        last.extend(steps.map(|step| TracedSpike { step, ..TracedSpike::default() }));
        Self {
            names: ColumnNames(index),
            population: network.populations[projection.source].neurons.clone(),
            lookahead,
            // Synapses that follow equations read no traces, so theirs are gone at once.
            decay: TraceDecay::new(
                projection.trace_rule().map_or((0.0, None), time_constants_ms),
                network.dt_ms,
            ),
            index: entries,
            sources: count,
            state: RwLock::new(TableState {
                last,
                fired: Vec::new(),
                variables: SourceVariables::new(level, projection, len),
            })
            .into(),
            through: AtomicU32::new(now.saturating_sub(lookahead)).into(),
        }
    }

    /// Appends the spikes after the start of `steps` and through its end, by step, and their [`notes`](SourceVariables::NOTES). The
    /// `history` must have them all.
    pub fn spikes(
        &self,
        history: &SpikeHistory,
        steps: Range<Step>,
        spikes: &mut Vec<PresynapticSpike>,
        notes: &mut Vec<f64>,
    ) {
        if history.between(steps.start, steps.end).len() == 0 {
            return;
        }
        // Whoever has the table is done within microseconds, which is far sooner than a sleeping thread would wake.
        let backoff = Backoff::new();
        let state = loop {
            self.try_follow(history, steps.end);
            match self.state.try_read() {
                Ok(state) if self.through.load(Relaxed) >= steps.end => break state,
                Err(TryLockError::Poisoned(_)) => panic!("{POISONED}"),
                other => drop(other),
            }
            backoff.snooze();
        };
        let [first, end] =
            [steps.start, steps.end].map(|step| state.fired.partition_point(|it| it.step <= step));
        spikes.extend_from_slice(&state.fired[first..end]);
        notes.extend_from_slice(state.variables.notes(first..end));
    }

    /// Appends the same for a spike of each of some `sources` just after the step `cut`, but with only the first of its notes. The
    /// table may have gone on from there.
    pub fn spikes_after(
        &self,
        cut: Step,
        sources: impl Iterator<Item = NeuronId>,
        spikes: &mut Vec<PresynapticSpike>,
        notes: &mut Vec<f64>,
    ) {
        let TableState { last, fired, variables, .. } = &*self.state.read().expect(POISONED);
        let (later, mut next_of) = (fired.partition_point(|it| it.step <= cut)..fired.len(), None);
        for source in sources {
            let entry = self.entry(source).expect("it has a row");
            let (mut previous, mut values) = (last[entry], variables.of(entry));
            if previous.step > cut {
                let all = || HashMap::<_, _>::from_iter(later.clone().rev().map(|at| (fired[at].source, at)));
                let next = next_of.get_or_insert_with(all)[&source];
                (previous, values) =
                    (fired[next].previous, &variables.notes(next..next + 1)[..variables.len]);
            }
            spikes.push(PresynapticSpike { source, step: cut, previous });
            (0..SourceVariables::NOTES).for_each(|_| notes.extend_from_slice(values));
        }
    }

    /// Shows `visit` the last spike of the source of each row of a `table`. The blocks must be at rest.
    #[inline(always)]
    pub fn visit_rows(&self, table: &SynapseTable, mut visit: impl FnMut(&TracedSpike, Range<usize>)) {
        let state = self.state.read().expect(POISONED);
        for (source, synapses) in table.rows() {
            visit(&state.last[self.entry(source).expect("it has a row")], synapses);
        }
    }

    #[inline(always)]
    fn entry(&self, source: NeuronId) -> Option<usize> {
        let source = source.wrapping_sub(self.population.start);
        match &self.index {
            None => Some(source as usize).filter(|&it| it < self.population.len()),
            Some(entries) => entries.of(source).next().map(|it| it as usize),
        }
    }

    /// Takes in the spikes `through` a step, unless it has them or another thread has the table. The `history` must have them all.
    pub fn try_follow(&self, history: &SpikeHistory, through: Step) {
        let Some(Ok(mut state)) = (self.through.load(Relaxed) < through).then(|| self.state.try_write())
        else {
            return;
        };
        let (TableState { last, fired, variables }, seen) = (&mut *state, self.through.load(Relaxed));
        let first = fired.len();
        // Each lookup misses the cache. In passes, they wait for memory together.
        for spike in (seen + 1..=through).flat_map(|step| history.spikes_of(step)) {
            self.index.iter().for_each(|index| index.prefetch(spike.neuron - self.population.start));
            fired.push(PresynapticSpike {
                source: spike.neuron,
                step: spike.step,
                previous: TracedSpike::default(),
            });
        }
        for entry in fired[first..].iter().filter_map(|it| self.entry(it.source)) {
            // An entry may reach into the line of the next.
            [entry, entry + 1].into_iter().for_each(|entry| hints::prefetch(last, entry));
        }
        let mut kept = first;
        for at in first..fired.len() {
            let Some(entry) = self.entry(fired[at].source).filter(|&it| last[it].step != NO_SOURCE) else {
                continue;
            };
            fired[kept] = PresynapticSpike { previous: last[entry], ..fired[at] };
            last[entry] = self.decay.next(&last[entry], fired[at].step);
            kept += 1;
        }
        fired.truncate(kept);
        variables.take(fired[first..].iter().map(|it| SourceSpike {
            entry: self.entry(it.source).expect("it was kept"),
            step: it.step,
            previous: it.previous.step,
        }));
        self.through.store(through.max(seen), Relaxed);
    }

    /// Makes the table that of the `cut`. A preview may have taken it further, and steps without spikes may not have moved it.
    fn settle(&self, cut: Step) {
        let TableState { last, fired, variables, .. } = &mut *self.state.write().expect(POISONED);
        for (index, spike) in fired.drain(..).enumerate().rev().take_while(|it| it.1.step > cut) {
            let entry = self.entry(spike.source).expect("it was noted");
            last[entry] = spike.previous;
            variables.undo(index, entry);
        }
        variables.forget_notes();
        self.through.store(cut, Relaxed);
    }

    /// Those of some `sources`, counted from the start of the population, that are known here to have fired.
    fn last_spikes(&self, sources: impl Iterator<Item = usize>) -> Vec<(NeuronId, TracedSpike)> {
        let state = self.state.read().expect(POISONED);
        let sources = sources.map(|source| self.population.start + source as NeuronId);
        let spikes = sources.filter_map(|source| Some((source, state.last[self.entry(source)?])));
        spikes.filter(|(_, spike)| (1..NO_SOURCE).contains(&spike.step)).collect()
    }

    fn set(&self, spikes: impl Iterator<Item = (NeuronId, TracedSpike)>) {
        let mut state = self.state.write().expect(POISONED);
        for (source, spike) in spikes {
            let entry = self.entry(source).filter(|&it| state.last[it].step != NO_SOURCE);
            entry.into_iter().for_each(|entry| state.last[entry] = spike);
        }
    }

    /// Those of some `sources` that have synapses here, if they hold any variables, and a column for each variable.
    fn variables_of(&self, sources: impl Iterator<Item = usize>) -> (Vec<NeuronId>, Vec<Vec<f64>>) {
        let TableState { last, variables, .. } = &*self.state.read().expect(POISONED);
        let sources =
            sources.take_while(|_| variables.len > 0).map(|it| self.population.start + it as NeuronId);
        let entries =
            sources.filter_map(|it| Some((it, self.entry(it).filter(|&it| last[it].step != NO_SOURCE)?)));
        let (sources, entries): (_, Vec<_>) = entries.unzip();
        (
            sources,
            (0..variables.len).map(|nth| entries.iter().map(|&it| variables.of(it)[nth]).collect()).collect(),
        )
    }

    /// Gives the `nth` variable of some sources these `values`.
    fn set_variable(&self, nth: usize, values: impl Iterator<Item = (NeuronId, f64)>) {
        let variables = &mut self.state.write().expect(POISONED).variables;
        for (source, value) in values {
            self.entry(source).into_iter().for_each(|entry| variables.of_mut(entry)[nth] = value);
        }
    }

    fn save(&self, sources: &FixedBitSet) -> Vec<StateColumn> {
        let spikes = self.last_spikes(sources.ones());
        let column = |nth: usize, element, bytes: Vec<u8>| {
            StateColumn::of_common(&self.names.of(COLUMNS[nth]), element, bytes)
        };
        let mut columns = vec![
            column(0, ElementType::U32, spikes.iter().flat_map(|it| it.0.to_le_bytes()).collect()),
            column(1, ElementType::U32, spikes.iter().flat_map(|it| it.1.step.to_le_bytes()).collect()),
            column(2, ElementType::F64, spikes.iter().flat_map(|it| it.1.trace.to_le_bytes()).collect()),
        ];
        if self.decay.slow.is_some() {
            columns.push(column(
                3,
                ElementType::F64,
                spikes.iter().flat_map(|it| it.1.slow.to_le_bytes()).collect(),
            ));
        }
        let (holders, variables) = self.variables_of(sources.ones());
        let has_variables = !variables.is_empty();
        for (nth, values) in variables.into_iter().enumerate() {
            let bytes = Vec::from_iter(values.into_iter().flat_map(f64::to_le_bytes));
            columns.push(StateColumn::of_common(
                &self.names.of(&format!("{HOLDERS}.{nth}")),
                ElementType::F64,
                bytes,
            ));
        }
        if has_variables {
            let bytes = Vec::from_iter(holders.into_iter().flat_map(NeuronId::to_le_bytes));
            columns.push(StateColumn::of_common(&self.names.of(HOLDERS), ElementType::U32, bytes));
        }
        columns
    }

    fn load(&self, states: &NeuronStates) -> Result<(), StateError> {
        let [sources, steps, traces, slow] = COLUMNS.map(|quantity| self.names.of(quantity));
        let spikes = traced_spikes(
            read_values(states, &steps, u32::from_le_bytes)?,
            read_values(states, &traces, f64::from_le_bytes)?,
            read_values(states, if self.decay.slow.is_some() { &slow } else { &traces }, f64::from_le_bytes)?,
        );
        self.set(read_values(states, &sources, u32::from_le_bytes)?.zip(spikes));
        let (holders, variables) = (self.names.of(HOLDERS), self.state.read().expect(POISONED).variables.len);
        for nth in 0..variables {
            let values = read_values(states, &format!("{holders}.{nth}"), f64::from_le_bytes)?;
            self.set_variable(nth, read_values(states, &holders, u32::from_le_bytes)?.zip(values));
        }
        Ok(())
    }
}
