//! How the values of a synapse are numbered, and the programs of its model with those numbers for their slots.

use std::collections::BTreeSet;
use std::ops::Range;

use fearless_simd::Level;
use ranvier_equations::{CompiledSynapse, Routine, Slot, Stream};
use ranvier_model::{SynapseEquations, Value};
use ranvier_wiring::SynapseRecords;

use super::columns::ColumnProgram;
use crate::ordered::stdp::program::BoundProgram;
use crate::ordered::stdp::synapses::WEIGHT;

/// The numbers of a synapse's values. A record in the shared form is the beginning of one in the full form:
///
/// ```text
/// weight   drawn parameters   own variables   clock   source's variables   target's variables
/// ```
///
/// The weight is as it is read. It also serves for `w`, unless that has a derivative. A batch has a column for each of these
/// numbers, and for a few more.
pub struct Numbering {
    drawn: Vec<usize>,
    /// By the index of a variable in the model.
    pub of_variables: Vec<usize>,
    pub w: usize,
    pub clock: usize,
    pub source: Range<usize>,
    pub target: Range<usize>,
    shared_form_has_clock: bool,
    /// How many of the target's own variables are read.
    target_variables: usize,
    /// The indices of the source's own variables that its spikes carry.
    carried: Vec<usize>,
    /// Those of the random numbers that `on_pre` draws.
    pub streams: Vec<Stream>,
}

/// The items of the parameters that are drawn or listed for each synapse.
pub fn drawn_items(equations: &SynapseEquations) -> impl Iterator<Item = usize> {
    (0..equations.params.len()).filter(|&item| matches!(equations.params[item].1, Value::Drawn(_)))
}

/// Those of the random numbers that a `routine` draws. Each form of a model numbers them otherwise, but in the same order.
fn streams(routine: &Routine) -> BTreeSet<Stream> {
    routine
        .slots
        .iter()
        .filter_map(|slot| if let Slot::Uniform(stream) = *slot { Some(stream) } else { None })
        .collect()
}

impl Numbering {
    pub fn new(equations: &SynapseEquations) -> Self {
        let (compiled, drawn) = (&equations.compiled, Vec::from_iter(drawn_items(equations)));
        let [source, target] =
            compiled.shared.as_ref().map_or([&[][..]; 2], |it| [&it.source.variables, &it.target.variables]);
        let is_weight = |nth: usize| nth == compiled.weight && compiled.events.drifting.is_none();
        let own = (0..compiled.variables.len())
            .filter(|it| !is_weight(*it) && !source.contains(it) && !target.contains(it));
        let (own, mut of_variables) = (Vec::from_iter(own), vec![WEIGHT; compiled.variables.len()]);
        let first = WEIGHT + 1 + drawn.len();
        let clock = first + own.len();
        for (&nth, number) in own.iter().zip(first..).chain(source.iter().chain(target).zip(clock + 1..)) {
            of_variables[nth] = number;
        }
        let first_of_target = clock + 1 + source.len();
        Self {
            drawn,
            w: of_variables[compiled.weight],
            of_variables,
            clock,
            source: clock + 1..first_of_target,
            target: first_of_target..first_of_target + target.len(),
            shared_form_has_clock: compiled.shared.as_ref().is_none_or(|it| it.has_clock),
            target_variables: compiled.target_variables.len(),
            carried: (0..compiled.source_variables.len())
                .filter(|&it| compiled.source_variables[it].is_read_by_on_pre)
                .collect(),
            streams: (streams(&compiled.events.on_pre).into_iter().enumerate())
                .map(|(nth, it)| if it.is_named() { it } else { Stream::by_place(nth) })
                .collect(),
        }
    }

    /// How many values a record has, if its form `is_shared` or is not.
    pub fn values(&self, is_shared: bool) -> usize {
        if is_shared { self.clock + usize::from(self.shared_form_has_clock) } else { self.target.end }
    }

    /// How many of those are state.
    pub fn saved_values(&self, is_shared: bool) -> usize {
        self.values(is_shared) - self.drawn.len()
    }

    /// The column for the steps since the source's last spike reached the synapse.
    pub fn since_source(&self) -> usize {
        self.target.end
    }

    /// The same for the target's last event.
    pub fn since_target(&self) -> usize {
        self.target.end + 1
    }

    /// The column for the step of the event.
    pub fn event_step(&self) -> usize {
        self.target.end + 2
    }

    /// The column for the weight that a program gives back.
    pub fn result(&self) -> usize {
        self.target.end + 3
    }

    /// The columns for the source's variables as its spike finds them.
    fn found_of_source(&self) -> Range<usize> {
        self.target.end + 4..self.target.end + 4 + self.source.len()
    }

    /// The columns for the source's own variables that its spike carries.
    pub fn carried(&self) -> Range<usize> {
        self.found_of_source().end..self.found_of_source().end + self.carried.len()
    }

    /// The column for the target's own variable with this `index`.
    pub fn of_target(&self, index: usize) -> usize {
        self.carried().end + index
    }

    /// The columns for the random numbers of `on_pre`.
    pub fn draws(&self) -> Range<usize> {
        let first = self.of_target(self.target_variables);
        first..first + self.streams.len()
    }

    /// How many columns there are.
    pub fn columns(&self) -> usize {
        self.draws().end
    }

    pub(super) fn column_of(&self, slot: Slot) -> Option<usize> {
        match slot {
            Slot::EventStep => Some(self.event_step()),
            Slot::Result => Some(self.result()),
            Slot::OfTarget(index) => Some(self.of_target(index)),
            Slot::OfSource(index) => {
                Some(self.carried().start + self.carried.iter().position(|&it| it == index)?)
            }
            _ => self.of_slot(slot),
        }
    }

    /// The number of the value that a `slot` stands for.
    pub fn of_slot(&self, slot: Slot) -> Option<usize> {
        match slot {
            Slot::State(nth) => {
                let clocks = [self.clock, self.since_source(), self.since_target()];
                self.of_variables.iter().chain(&clocks).nth(nth).copied()
            }
            Slot::Parameter(item) => self.drawn.iter().position(|&it| it == item).map(|nth| WEIGHT + 1 + nth),
            _ => None,
        }
    }
}

/// The programs of one form of a model.
pub struct Programs {
    /// `None` if it has nothing to do, as may the next.
    pub on_post: Option<ColumnProgram>,
    pub start: Option<Pass>,
    pub pre: Pass,
    pub modulator: Pass,
    pub catch_up: Pass,
    pub read: Pass,
    pub idle: Pass,
    /// The event at which nothing happens, for synapses that are in no batch.
    pub plain_idle: BoundProgram,
    /// That of [`ranvier_equations::DriftingWeight`].
    pub idle_before_switch: Option<BoundProgram>,
}

/// What a batch goes through for one kind of event, after the events of its targets.
pub struct Pass {
    pub program: Option<ColumnProgram>,
    /// The values of the records that have to be in the batch's columns, and those that go back.
    pub from_records: Transfers,
    pub to_records: Transfers,
    /// The columns that are filled from the notes of a source's spike, each with the index of its number in those.
    pub from_notes: Vec<(usize, usize)>,
}

/// How some values move between records and columns.
#[derive(Default)]
pub struct Transfers {
    /// The first number of each [group](SynapseRecords::GROUP) of consecutive ones.
    pub groups: Vec<usize>,
    pub singles: Vec<usize>,
}

impl Transfers {
    /// For some `numbers`, which ascend.
    fn new<'a>(numbers: impl Iterator<Item = &'a usize>) -> Self {
        let mut transfers = Self::default();
        for run in Vec::from_iter(numbers.copied()).chunk_by(|a, b| a + 1 == *b) {
            let (groups, rest) = run.as_chunks::<{ SynapseRecords::GROUP }>();
            // A group costs no more than a single value, so the last may overlap the one before.
            let overlapping = run.last_chunk().filter(|_| !rest.is_empty());
            transfers.groups.extend(groups.iter().chain(overlapping).map(|it| it[0]));
            transfers.singles.extend(rest.iter().filter(|_| overlapping.is_none()));
        }
        transfers
    }
}

impl Programs {
    pub fn new(level: Level, compiled: &CompiledSynapse, numbers: &Numbering, is_shared: bool) -> Self {
        let routines =
            compiled.shared.as_ref().filter(|_| is_shared).map_or(&compiled.events, |it| &it.events);
        let bind = |routine: &Routine| ColumnProgram::new(level, routine, |slot| numbers.column_of(slot));
        let bind_plainly =
            |routine: &Routine| BoundProgram::new(level, routine, |slot| numbers.of_slot(slot));
        let has_effect = |it: &ColumnProgram| !it.plain.changed.is_empty() || it.plain.validity.is_some();
        let on_pre = ColumnProgram::new(level, &routines.on_pre, |slot| {
            if let Slot::Uniform(stream) = slot {
                return numbers.draws().nth(streams(&routines.on_pre).range(..stream).count());
            }
            let number = numbers.column_of(slot)?;
            let is_found = is_shared && numbers.source.contains(&number);
            Some(if is_found {
                numbers.found_of_source().start + (number - numbers.source.start)
            } else {
                number
            })
        });
        let on_post = routines.on_post.as_ref().map(bind).filter(has_effect);
        let pass = |program: Option<ColumnProgram>, on_post: Option<&ColumnProgram>| {
            let programs = || program.iter().chain(on_post).map(|it| &it.plain);
            let changed = BTreeSet::from_iter(programs().flat_map(|it| &it.changed).map(|it| it.1));
            // What `on_post` changes has to be there even if it is not read, since not all synapses have such an event.
            let read = programs()
                .flat_map(|it| &it.read)
                .chain(on_post.into_iter().flat_map(|it| &it.plain.changed));
            let read = BTreeSet::from_iter(read.map(|it| it.1));
            let noted = numbers.source.clone().chain(numbers.found_of_source()).zip(0..);
            Pass {
                from_records: Transfers::new(read.range(..numbers.values(is_shared))),
                to_records: Transfers::new(changed.range(..numbers.values(is_shared))),
                from_notes: noted.filter(|it| is_shared && read.contains(&it.0)).collect(),
                program,
            }
        };
        let drifting = routines.drifting.as_ref();
        Self {
            start: Some(bind(&routines.initialize)).filter(has_effect).map(|it| pass(Some(it), None)),
            pre: pass(Some(on_pre), on_post.as_ref()),
            modulator: pass(routines.on_modulator.as_ref().map(bind), on_post.as_ref()),
            catch_up: pass(None, on_post.as_ref()),
            read: pass(drifting.map(|it| bind(&it.show)), on_post.as_ref()),
            idle: pass(Some(bind(&routines.idle)), on_post.as_ref()),
            plain_idle: bind_plainly(&routines.idle),
            idle_before_switch: drifting.map(|it| bind_plainly(&it.idle_before_switch)),
            on_post,
        }
    }
}
