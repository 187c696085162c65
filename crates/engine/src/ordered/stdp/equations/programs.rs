//! How the values of a synapse are numbered, and the programs of its model with those numbers for their slots.

use std::ops::Range;

use fearless_simd::Level;
use ranvier_equations::{CompiledSynapse, Routine, Slot};
use ranvier_model::{SynapseEquations, Value};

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
}

/// The items of the parameters that are drawn for each synapse.
pub fn drawn_items(equations: &SynapseEquations) -> impl Iterator<Item = usize> {
    (0..equations.params.len()).filter(|&item| matches!(equations.params[item].1, Value::Drawn(_)))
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

    /// The column for the step in which the source's last spike reached the synapse.
    pub fn source_clock(&self) -> usize {
        self.target.end
    }

    /// The same for the target's last event.
    pub fn target_clock(&self) -> usize {
        self.target.end + 1
    }

    /// The columns for the source's variables as its spike finds them. They are the last.
    pub fn found_of_source(&self) -> Range<usize> {
        self.target.end + 2..self.target.end + 2 + self.source.len()
    }

    fn of_slot(&self, slot: Slot) -> Option<usize> {
        match slot {
            Slot::State(nth) => {
                let clocks = [self.clock, self.source_clock(), self.target_clock()];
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
    pub on_post: Option<BoundProgram>,
    pub start: Option<Pass>,
    pub pre: Pass,
    pub modulator: Pass,
    pub read: Pass,
    pub idle: Pass,
    /// That of [`ranvier_equations::DriftingWeight`].
    pub idle_before_switch: Option<BoundProgram>,
}

/// What a batch goes through for one kind of event, after the events of its targets.
pub struct Pass {
    pub program: Option<BoundProgram>,
    /// The values that have to be in the batch's columns, and those that go back to the records.
    pub read: Vec<usize>,
    pub written: Vec<usize>,
}

impl Programs {
    pub fn new(level: Level, compiled: &CompiledSynapse, numbers: &Numbering, is_shared: bool) -> Self {
        let routines =
            compiled.shared.as_ref().filter(|_| is_shared).map_or(&compiled.events, |it| &it.events);
        let bind = |routine: &Routine| BoundProgram::new(level, routine, |slot| numbers.of_slot(slot));
        let has_effect = |it: &BoundProgram| !it.changed.is_empty() || it.validity.is_some();
        let on_pre = BoundProgram::new(level, &routines.on_pre, |slot| {
            let number = numbers.of_slot(slot)?;
            let is_found = is_shared && numbers.source.contains(&number);
            Some(if is_found {
                numbers.found_of_source().start + (number - numbers.source.start)
            } else {
                number
            })
        });
        let on_post = routines.on_post.as_ref().map(bind).filter(has_effect);
        let pass = |program: Option<BoundProgram>, on_post: Option<&BoundProgram>| {
            let in_order = |values: &mut dyn Iterator<Item = &(usize, usize)>| {
                Vec::from_iter(std::collections::BTreeSet::from_iter(values.map(|it| it.1)))
            };
            // In the shared form, `on_post` takes the target's variables from the notes of its event.
            let of_post = on_post.into_iter().flat_map(|it| it.read.iter().chain(&it.changed));
            let of_post = of_post.filter(|it| !(is_shared && numbers.target.contains(&it.1)));
            let read = in_order(&mut program.iter().flat_map(|it| &it.read).chain(of_post));
            let written = in_order(&mut program.iter().chain(on_post).flat_map(|it| &it.changed));
            Pass { program, read, written }
        };
        let drifting = routines.drifting.as_ref();
        Self {
            start: Some(bind(&routines.initialize)).filter(has_effect).map(|it| pass(Some(it), None)),
            pre: pass(Some(on_pre), on_post.as_ref()),
            modulator: pass(routines.on_modulator.as_ref().map(bind), on_post.as_ref()),
            read: pass(drifting.map(|it| bind(&it.show)), on_post.as_ref()),
            idle: pass(Some(bind(&routines.idle)), on_post.as_ref()),
            idle_before_switch: drifting.map(|it| bind(&it.idle_before_switch)),
            on_post,
        }
    }

    /// That of an event at which nothing happens.
    pub fn idle_program(&self) -> &BoundProgram {
        self.idle.program.as_ref().expect("each model has one")
    }
}
