//! The state of plastic synapses in a checkpoint.
//!
//! The weights, the archived spikes and the events in flight are lists of their target. The last spike of each source is
//! needed by all of its targets, so the [`SourceTraces`](super::SourceTraces) save it apart.

use std::ops::Range;

use ranvier_model::{
    ElementType, Network, NeuronId, NeuronStates, Projection, Receptor, StateColumn, Step, Synapse,
    SynapseVariable,
};
use ranvier_wiring::{Listing, SynapseTable};

use super::decay::traced_spikes;
use super::forgetting::{SYNAPSES_A_SPIKE, USUALLY_AWAITED};
use super::in_order::OrderedQueue;
use super::projection::{PlasticProjection, Rule, receptor_of};
use super::synapses::WEIGHT;
use super::target_variables::TargetVariables;
use super::{SourceTraces, StdpInput};
use crate::columns::{ColumnNames, list_column, missing, projection_of, read_lists, read_values};
use crate::ordered::groups::has_target_statements;
use crate::thread_pool::Threads;
use crate::{BuildError, StateError};

const WEIGHTS: &str = "weights";
/// The columns that only a projection in the shared form has: the [clock](super::equations::EquationRule::caught_up) with which the
/// synapses of each target have caught up, and the notes of the variables that each target holds.
///
/// A block has one such clock, which means nothing if the block has no synapses. So the state of a neuron without any never depends
/// on it: the neuron saves 0 and all its notes, and no load reads its clock.
const CAUGHT_UP: &str = "caught_up";
pub const TARGET_NOTES: &str = "target_notes";
/// The columns for the fields of the targets' spikes.
pub const ARCHIVES: [&str; 3] = ["spike_steps", "spike_traces", "spike_slow_traces"];
/// Copying so many values takes longer than waking a thread.
const VALUES_FOR_A_THREAD: usize = 1 << 16;
/// Each thread searches all rows for its part. So many are quicker than a disk.
const MOST_COPYING_THREADS: usize = 4;
/// What a checkpoint takes for a spike with its traces.
pub const SPIKE_BYTES: usize = 20;

/// What the names of an input's own columns begin with, if this is the index of its `first` projection.
pub fn column_prefix(network: &Network, first: usize) -> String {
    match &network.projections[first] {
        projection if projection.trace_rule().is_some() => "stdp.".to_owned(),
        projection if has_target_statements(projection) => ColumnNames(first).of("post."),
        _ => ColumnNames(first).of("targets."),
    }
}

/// What follows that in the names of the queue that a `projection` feeds.
pub fn queue_prefix(network: &Network, projection: &Projection) -> String {
    let early = if *network.spike_delay_steps(projection).end() == 0 { "early." } else { "" };
    match receptor_of(projection) {
        Receptor::Index(nth) => format!("{early}{nth}."),
        _ => early.to_owned(),
    }
}

impl StdpInput {
    /// The offsets of a target's lists of spikes and of events in a checkpoint.
    pub const SAVED_TARGET_BYTES: usize = 40;

    /// What a checkpoint takes for so many `synapses` of one projection onto so many `targets`.
    pub fn saved_bytes(synapses: f64, targets: f64) -> f64 {
        synapses * size_of::<f64>() as f64 + targets * size_of::<u64>() as f64
    }

    /// The room for the spikes that a sweep usually leaves to a target with so many `synapses`.
    pub fn usual_archive_bytes(synapses: f64) -> f64 {
        (USUALLY_AWAITED as f64 + synapses / SYNAPSES_A_SPIKE as f64) * SPIKE_BYTES as f64
    }

    pub(super) fn column_bytes(&self, places: Range<usize>) -> usize {
        let (targets, share) = (places.len() as f64, places.len() as f64 / self.neurons.len() as f64);
        let weights = self.projections.iter().map(|it| {
            Self::saved_bytes(it.synapses.table.count_onto(&places) as f64, targets)
                * it.saved_names().len() as f64
        });
        let archived: usize =
            self.targets.archives.all[places.clone()].iter().map(|spikes| spikes.len() - 1).sum();
        weights.sum::<f64>() as usize
            + places.len() * Self::SAVED_TARGET_BYTES
            + archived * SPIKE_BYTES
            + self.targets.variables.saved_len(&places) * size_of::<f64>()
            + self.pending.iter().map(|pending| pending.saved_bytes(share)).sum::<usize>()
            + self.ordered_queues().map(|queue| queue.saved_bytes(share, places.len())).sum::<usize>()
    }

    pub(super) fn columns(&mut self, places: Range<usize>, threads: Threads) -> Vec<StateColumn> {
        let names = ARCHIVES.map(|name| format!("{}{name}", self.prefix));
        let archives = || self.targets.archives.all[places.clone()].iter().map(|spikes| &spikes[1..]);
        let mut columns = vec![
            list_column(&names[0], ElementType::U32, archives(), |it| it.step.to_le_bytes()),
            list_column(&names[1], ElementType::F64, archives(), |it| it.trace.to_le_bytes()),
            list_column(&names[2], ElementType::F64, archives(), |it| it.slow.to_le_bytes()),
        ];
        for projection in &mut self.projections {
            if let Some(rule) = projection.rule.equations() {
                let (names, synapses) = (ColumnNames(projection.index), &mut projection.synapses);
                let invalid = synapses.restore_invalid_value(rule);
                columns.extend(
                    rule.learning.as_ref().map(|it| it.setting_column(projection.index, places.len())),
                );
                if let Some(form) = rule.shared_form().filter(|_| rule.is_shared) {
                    let clock_of = |place| match invalid {
                        Some((at, clock)) if at == place => clock,
                        _ if synapses.table.has_any_onto(place) => rule.caught_up,
                        _ => 0,
                    };
                    let clocks =
                        Vec::from_iter(places.clone().flat_map(|place| clock_of(place).to_le_bytes()));
                    columns.push(StateColumn::of_values(&names.of(CAUGHT_UP), ElementType::U32, clocks));
                    // The statements for an event that has yet to arrive may have other parameters by then.
                    let arrived = synapses.found_through(rule.caught_up, synapses.table.least_delay);
                    let saves_all = form.ignores_delays || rule.is_lazy;
                    let through = |place| {
                        if saves_all || !synapses.table.has_any_onto(place) { Step::MAX } else { arrived }
                    };
                    let shared = &self.targets.variables.shared[rule.of_targets];
                    columns.push(shared.save(&names.of(TARGET_NOTES), places.clone(), through));
                }
            }
            for (number, name) in projection.saved_names() {
                columns.push(projection.synapses.table.save_with(&name, places.clone(), |table, saved| {
                    copy_values(table, number, places.clone(), saved, threads)
                }));
            }
        }
        columns.extend(self.targets.variables.save(&self.prefix, places.clone()));
        columns.extend(self.pending.iter().flat_map(|pending| pending.save(&places)));
        columns.extend(self.ordered_queues().flat_map(|queue| queue.save(&places)));
        columns
    }

    fn ordered_queues(&self) -> impl Iterator<Item = &OrderedQueue> {
        self.projections.iter().filter_map(|it| it.synapses.in_order.as_deref())
    }

    /// Takes over the saved `states`, all of whose neurons must be its targets.
    pub(super) fn load_columns(&mut self, states: &NeuronStates) -> Result<(), StateError> {
        let first = (states.neurons.start - self.neurons.start) as usize;
        self.projections
            .iter_mut()
            .try_for_each(|projection| projection.load(states, &mut self.targets.variables))?;
        self.note_forms();
        self.targets.variables.load(&self.prefix, first, states)?;
        let names = ARCHIVES.map(|name| format!("{}{name}", self.prefix));
        let steps = read_lists(states, &names[0], u32::from_le_bytes)?;
        let traces = read_lists(states, &names[1], f64::from_le_bytes)?;
        let slow = read_lists(states, &names[2], f64::from_le_bytes)?;
        for (place, ((steps, traces), slow)) in (first..).zip(steps.into_iter().zip(traces).zip(slow)) {
            self.targets.archives.replace(place, traced_spikes(steps, traces, slow));
            let targets = &mut *self.targets;
            let (events, variables) = (&targets.archives.all[place], &mut targets.variables);
            for nth in 0..variables.shared.len() {
                let shared = &variables.shared[nth];
                let noted = if shared.is_used {
                    shared.notes.of(place).len() / shared.notes.width
                } else {
                    events.len()
                };
                (noted..events.len())
                    .for_each(|at| variables.take_event(nth, place, events[at].step, events.len() - 1 - at));
            }
        }
        let mut queues = self.projections.iter_mut().filter_map(|it| it.synapses.in_order.as_mut());
        queues.try_for_each(|queue| queue.load(first, states))?;
        self.pending.iter_mut().try_for_each(|pending| pending.load(first, states))
    }
}

/// Fills the `saved` lists of some `places` with their synapses' values with this `number`. Each of some `threads` takes a range of the places.
fn copy_values(
    table: &SynapseTable,
    number: usize,
    places: Range<usize>,
    mut saved: &mut [[u8; 8]],
    threads: Threads,
) {
    let count = threads.count.min(saved.len() / VALUES_FOR_A_THREAD).clamp(1, MOST_COPYING_THREADS);
    let edge = |nth: usize| places.start + places.len() * nth / count;
    let parts = (0..count).map(|nth| {
        let own = edge(nth)..edge(nth + 1);
        (saved.split_off_mut(..table.count_onto(&own)).expect("the parts make up the whole"), own)
    });
    threads.pool.map(count, parts.collect(), |(saved, places)| {
        table.copy_saved(places, saved, |records, synapse| records.value(synapse, number))
    });
}

impl PlasticProjection {
    /// The number and the column's name of each of its values that is state.
    fn saved_names(&self) -> Vec<(usize, String)> {
        let further = self.rule.equations().into_iter().flat_map(|rule| rule.saved());
        let all = [(WEIGHT, WEIGHTS.to_owned())].into_iter().chain(further);
        all.map(|(number, name)| (number, ColumnNames(self.index).of(&name))).collect()
    }

    /// Takes over its synapses' values in the saved `states`, all of whose neurons must be its targets, and the form that they have.
    fn load(&mut self, states: &NeuronStates, targets: &mut TargetVariables) -> Result<(), StateError> {
        let (names, places, mut clocks) =
            (ColumnNames(self.index), self.synapses.table.places_of(&states.neurons), Vec::new());
        self.taken_through = Step::MAX;
        self.passes.iter_mut().for_each(|it| it.caught_up = None);
        if let Rule::Equations(rule) = &mut self.rule {
            let is_shared = rule.shared_form().is_some() && states.column(&names.of(CAUGHT_UP)).is_some();
            rule.set_form(is_shared, &mut self.synapses);
            if is_shared {
                clocks.extend(read_values(states, &names.of(CAUGHT_UP), u32::from_le_bytes)?);
                let own = places.clone().zip(&clocks).filter(|it| self.synapses.table.has_any_onto(it.0));
                rule.caught_up = own.map(|it| *it.1).fold(rule.caught_up, Step::max);
                // Numerics 9 has saved a neighbour's notes for synapses that need none.
                if let Some(nth) = rule.used_of_targets() {
                    targets.shared[nth].load(&names.of(TARGET_NOTES), places.start, states)?;
                }
            }
        }
        let mut columns = self.saved_names();
        if let Rule::Equations(rule) = &mut self.rule
            && let Some(learning) = &mut rule.learning
            && !learning.load_setting(self.index, states)?
        {
            // A weight that has not learnt is as it is read. Numerics 7 and 8 have saved another number as `w`.
            columns
                .iter_mut()
                .filter(|it| it.0 == rule.numbers.w)
                .for_each(|it| it.1 = ColumnNames(self.index).of(WEIGHTS));
        }
        columns.into_iter().try_for_each(|(number, name)| {
            let table = &mut self.synapses.table;
            let loaded = table
                .load(&name, states, |records, synapse, value| records.set_value(synapse, number, value));
            loaded.ok_or_else(|| missing(states, &name))
        })?;
        if let Some(rule) = self.rule.equations() {
            self.synapses.check_stored(rule, places.clone(), |place| clocks[place - places.start]);
        }
        Ok(())
    }
}

/// The synapses of a plastic projection onto some neurons, with one variable as a checkpoint has it.
pub struct SavedSynapses(SynapseTable);

impl SavedSynapses {
    /// Those of a `listing`, whose targets have these `states` after a `step`. Targets that are not among those have their
    /// initial values. They may be `with_assignments` that come after that step.
    pub fn new(
        listing: &Listing,
        variable: SynapseVariable,
        step: Step,
        states: &[NeuronStates],
        with_assignments: bool,
    ) -> Result<Self, BuildError> {
        let StdpInput { mut projections, mut targets, .. } = StdpInput::new(std::slice::from_ref(listing))?;
        let (mut projection, targets) = (projections.remove(0), &mut targets.variables);
        let neurons = projection.synapses.table.neurons.clone();
        let own = states.iter().filter_map(|it| it.slice(&neurons)).filter(|it| !it.is_supplement());
        let mut own = Vec::from_iter(own);
        own.iter_mut()
            .for_each(|states| states.columns.retain(|column| projection_of(column) == Some(listing.index)));
        own.sort_by_key(|states| states.neurons.start);
        // Each piece that is loaded costs a search in all rows.
        own.chunk_by(NeuronStates::is_followed_by)
            .try_for_each(|run| projection.load(&NeuronStates::join(run), targets))?;
        if variable != SynapseVariable::Weight {
            let (network, sources) = (listing.network, SourceTraces::new(listing.network));
            let found =
                sources.sources_of(network, &[(listing.index, &projection.synapses.table, 0..neurons.len())]);
            let sources =
                sources.with_sources(listing.level, network, vec![found], step, &SourceTraces::default());
            let supplements =
                states.iter().filter(|it| it.is_supplement()).filter_map(|it| it.slice(&neurons));
            supplements.into_iter().try_for_each(|it| sources.load(&it))?;
            projection.sources = sources.into();
        }
        if variable != SynapseVariable::Weight || with_assignments {
            let values = match with_assignments {
                true => {
                    let rows = Vec::from_iter(projection.synapses.table.rows());
                    projection.assigned_values(variable, step, (&(0..neurons.len()), &rows), targets)
                }
                false => projection.values(variable, step, projection.synapses.table.rows(), targets),
            };
            values.into_iter().enumerate().for_each(|(synapse, value)| {
                projection.synapses.table.records.set_value(synapse, WEIGHT, value)
            });
        }
        Ok(Self(projection.synapses.table))
    }

    /// By source, target and delay.
    pub fn by_source(&self) -> impl Iterator<Item = Synapse> {
        self.0.rows().flat_map(move |(source, row)| row.map(move |number| self.synapse(source, number)))
    }

    /// By target, source and delay.
    pub fn by_target(&self) -> Vec<Synapse> {
        let mut synapses =
            vec![Synapse { source: 0, target: 0, weight: 0.0, delay_steps: 0 }; self.0.records.len()];
        self.0.visit_saved(0..self.0.neurons.len(), |source, number, position| {
            synapses[position] = self.synapse(source, number);
        });
        synapses
    }

    #[inline(always)]
    fn synapse(&self, source: NeuronId, number: usize) -> Synapse {
        self.0.synapse(source, number, self.0.records.value(number, WEIGHT))
    }
}
