//! The routines that take a synapse through its events, and those that take a neuron's share of its variables through them.

use serde::{Deserialize, Serialize};

use super::SynapseDefinition;
use super::holders::{Dependencies, Timing};
use super::lowering::{Holder, Lowering};
use super::passes::SynapsePasses;
use crate::error::{Result, TextLocation};
use crate::graph::Id;
use crate::machine::{Routine, Slot};
use crate::syntax;

/// The routines for the variables that each synapse holds.
///
/// With `n` variables in the model, the first `n` [`Slot::State`]s are those, and the next is the synapse's *clock*: the step of its
/// last event. [`Slot::EventStep`] is that of the present event. Only their whole parts count as time. An event that could find or
/// leave a variable without a valid value has a [`Slot::Validity`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct EventRoutines {
    /// Sets the variables for time 0, when `w` has its first value.
    pub initialize: Routine,
    /// Its [`Slot::Result`] is the weight that is passed on, if any is.
    pub on_pre: Routine,
    /// `None` if the model has no such statements.
    pub on_post: Option<Routine>,
    /// The same goes for this.
    pub on_modulator: Option<Routine>,
    /// An event at which nothing happens.
    pub idle: Routine,
    /// `None` unless `w` has a derivative.
    pub drifting: Option<DriftingWeight>,
    /// What all synapses do together, on a clock.
    pub passes: SynapsePasses,
}

/// What it takes to read and to set a weight that changes between events.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct DriftingWeight {
    /// Its [`Slot::Result`] is the weight at the [`Slot::EventStep`]. It changes nothing.
    pub show: Routine,
    /// The [`idle`](EventRoutines::idle) event of a synapse whose `learning` has had the opposite setting since its last event.
    pub idle_before_switch: Routine,
}

/// The form of a model in which the synapses of a neuron share the variables that cannot differ between them.
///
/// At an event of a neuron, the [`events`](Self::events) read its shared variables as that event finds them. At any other event they
/// read them as the neuron's last event left them. The steps since that reached the synapse are the [`Slot::State`] `n + 1` for the
/// source, and `n + 2` for the target. They never write a shared variable.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SharedForm {
    /// For the variables that are left to each synapse.
    pub events: EventRoutines,
    /// Whether any of those needs the synapse's clock. If not, no routine reads or sets it.
    pub has_clock: bool,
    /// What the source holds.
    pub source: SharedVariables,
    /// What the target holds.
    pub target: SharedVariables,
    /// Whether the target's variables have the same values whatever the delay. Projections with equal ones can then share those.
    pub ignores_delays: bool,
    /// Whether the shared variables have the same values in all synapses at time 0.
    pub begins_alike: bool,
    /// Whether they stay so. They do not if a statement for one of them reads a parameter that is drawn.
    pub stays_alike: bool,
}

/// The variables that a neuron holds for its synapses. Its routines number their slots as the [`EventRoutines`] do.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SharedVariables {
    /// Their numbers among the model's variables.
    pub variables: Vec<usize>,
    /// Their values at time 0.
    pub initial: Vec<f64>,
    /// Brings them from the neuron's clock to the [`Slot::EventStep`].
    pub advance: Routine,
    /// Then runs the statements for the neuron's event.
    pub statements: Routine,
}

impl SynapseDefinition {
    /// The routines for the variables that the synapses of a `model` hold. It notes the variable of the target that they `add_to`.
    pub(super) fn event_routines<'a>(
        &'a self,
        model: &mut Lowering<'a, '_>,
        add_to: &mut Option<String>,
    ) -> Result<EventRoutines> {
        let passes_on = self.passes_on()?;
        let (origin, weight) = (TextLocation::field("equations", &self.equations), model.weight);
        let advanced = model.advanced(model.is_learning)?;
        let mut event = |nth: usize| {
            let (name, text) = self.events()[nth];
            let origin = TextLocation::field(name, text);
            let before = model.found_by([Holder::Source, Holder::Target, Holder::Synapse][nth], &advanced);
            let (values, passed) = model.statements(origin, before.clone(), add_to)?;
            let passed = (nth == 0 && passes_on).then(|| (Slot::Result, passed.unwrap_or(values[weight])));
            let updates = model.event(&before, &values).into_iter().chain(passed).collect();
            let is_needed = nth == 0 || !syntax::statements(origin)?.is_empty();
            is_needed.then(|| model.routine(origin, updates)).transpose()
        };
        let (on_pre, on_post, on_modulator) = (event(0)?.expect("it is always needed"), event(1)?, event(2)?);

        let initial = self.initial_values(model)?;
        let shown = model.shown(&advanced);
        let drifting = model.variables[weight].derivative.map(|_| {
            let otherwise = model.advanced(!model.is_learning)?;
            let otherwise = model.shown(&otherwise);
            let idle = model.event(&otherwise, &otherwise);
            Ok(DriftingWeight {
                show: model.routine(origin, vec![(Slot::Result, shown[weight])])?,
                idle_before_switch: model.routine(origin, idle)?,
            })
        });
        let (idle, initial) = (model.event(&shown, &shown), model.held_by(Holder::Synapse, &initial));
        Ok(EventRoutines {
            idle: model.routine(origin, idle)?,
            drifting: drifting.transpose()?,
            initialize: model.routine(TextLocation::field("initial", &self.initial), initial)?,
            on_pre,
            on_post,
            on_modulator,
            passes: model.pass_routines(&advanced)?,
        })
    }

    /// The shared form of a `model`, unless that would leave all to the synapses. The `of_target` are its target's own variables.
    pub(super) fn shared_form<'a>(
        &'a self,
        model: &mut Lowering<'a, '_>,
        dependencies: &Dependencies,
        of_target: &[&str],
        has_one_delay: bool,
    ) -> Result<Option<SharedForm>> {
        let origins = self.events().map(|(name, text)| TextLocation::field(name, text));
        let start = Vec::from_iter(model.variables.iter().map(|it| it.value));
        let after_pre = model.statements(origins[0], start.clone(), &mut None)?.0;
        let after_post = model.statements(origins[1], start, &mut None)?.0;
        let timing = Timing { has_one_delay, is_lazy: self.is_lazy };
        let holders = dependencies.holders(model, of_target, &after_post, timing);
        let held = |holder| Vec::from_iter((0..holders.len()).filter(|&nth| holders[nth] == holder));
        // A lazy synapse is read as its last event has left it, and only its clock knows of a modulator's.
        let has_clock = held(Holder::Synapse).iter().any(|&nth| model.variables[nth].derivative.is_some())
            || self.is_lazy && !syntax::statements(origins[2])?.is_empty();
        if has_clock && holders.iter().all(|&it| it == Holder::Synapse) {
            return Ok(None);
        }
        (model.holders, model.has_clock) = (holders.clone(), has_clock);

        let (initial, advanced) = (self.initial_values(model)?, model.advanced(model.is_learning)?);
        let shown = model.shown(&advanced);
        let (mut begins_alike, mut stays_alike, first_item) = (true, true, model.first_item);
        let mut share = |holder, origin, after: &[Id]| {
            let (variables, graph) = (held(holder), &model.scope.graph);
            let is_drawn = |slot| matches!(slot, Slot::Parameter(item) if item < first_item);
            stays_alike &= variables.iter().all(|&nth| !graph.reads(after[nth], is_drawn));
            let initial = variables.iter().map(|&nth| graph.value(initial[nth]).filter(|it| !it.is_nan()));
            let initial = Option::<Vec<f64>>::from_iter(initial);
            begins_alike &= initial.is_some();
            let [advance, statements] = [&shown[..], after].map(|values| model.held_by(holder, values));
            Ok(SharedVariables {
                initial: initial.unwrap_or(vec![0.0; variables.len()]),
                variables,
                advance: model.routine(origin, advance)?,
                statements: model.routine(origin, statements)?,
            })
        };
        let source = share(Holder::Source, origins[0], &after_pre)?;
        let target = share(Holder::Target, origins[1], &after_post)?;
        let ignores_delays =
            target.variables.iter().all(|&it| dependencies.ignores_delays(model, it, &after_post));
        Ok(Some(SharedForm {
            events: self.event_routines(model, &mut None)?,
            has_clock,
            begins_alike: begins_alike && !(ignores_delays && target.initial.iter().any(|&it| it != 0.0)),
            source,
            target,
            ignores_delays,
            stays_alike,
        }))
    }

    /// The variables after the statements for time 0.
    fn initial_values<'a>(&'a self, model: &mut Lowering<'a, '_>) -> Result<Vec<Id>> {
        let zero = model.scope.graph.constant(0.0);
        let is_in_record = |nth: usize| model.holders[nth] == Holder::Synapse || model.is_initialised(nth);
        let variables = model.variables.iter().enumerate();
        let start =
            Vec::from_iter(variables.map(|(nth, it)| if is_in_record(nth) { it.value } else { zero }));
        Ok(model.statements(TextLocation::field("initial", &self.initial), start, &mut None)?.0)
    }
}
