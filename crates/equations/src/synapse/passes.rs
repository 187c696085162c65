//! The routines of a *pass*, in which all synapses of a projection run the same statements at one time.
//!
//! A statement that reads a sum over the target's synapses has to wait until all terms have been added. So a pass is one or more
//! *sweeps* over the synapses. Each adds up the sums whose terms can be worked out by then, and only the last changes any variable:
//!
//! ```text
//! w *= 100/sum(w)        sweep 1   each synapse:  sum += w
//!                        sweep 2   each target:   factor = 100/sum        each synapse:  w *= factor
//! ```

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::lowering::{Lowering, PassEffect};
use crate::codegen::{self, SlotUpdates};
use crate::error::Result;
use crate::graph::{GraphNode, Id, Substitution};
use crate::machine::{Routine, Slot};

/// All passes of a synapse model.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SynapsePasses {
    /// The one before each step of the targets: for summed variables, clock-driven equations and `update`.
    pub step: Option<SynapsePass>,
    /// One for each of the definition's [periodic statements](super::SynapseDefinition::periodic).
    pub periodic: Vec<SynapsePass>,
}

/// The sweeps of one pass.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SynapsePass {
    /// Adds up the sums of time 0, which the others read ever after.
    pub at_start: Option<Sweep>,
    /// In order. There are none if the pass has no effect.
    pub sweeps: Vec<Sweep>,
    /// The number of the [`Slot::Sum`] for each of the model's [summed variables](super::CompiledSynapse::summed).
    pub summed: Vec<usize>,
    /// Whether it reads or sets the synapses' clocks, since it uses a variable that follows an equation between events.
    pub uses_clock: bool,
}

/// One visit to each synapse.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Sweep {
    /// Works out all that is the same for the synapses of a target, as [`Slot::Derived`]s. It reads [`Slot::EventStep`],
    /// [`Slot::OfTarget`], and the [`Slot::Sum`]s of earlier sweeps.
    pub of_target: Routine,
    /// For each of those, whether it is even the same for all targets.
    pub is_common: Vec<bool>,
    /// Reads those, the synapse's values, [`Slot::OfSource`]s and [`Slot::Uniform`]s. What it leaves in a [`Slot::Sum`] is its term of that sum.
    pub of_synapse: Routine,
}

impl SynapsePass {
    /// The time that it takes for a synapse, in units of one addition, if `moving` a number into or out of a program takes so many.
    pub fn cost(&self, moving: f64) -> f64 {
        const DRAWING: f64 = 16.0;
        let routines = self.sweeps.iter().map(|it| &it.of_synapse);
        let cost = |routine: &Routine| {
            let moves = routine.slots.iter().enumerate().map(|(register, slot)| match slot {
                Slot::Uniform(_) => DRAWING,
                Slot::Validity => 0.0,
                _ => {
                    moving * f64::from(u8::from(routine.reads(register)) + u8::from(routine.writes(register)))
                }
            });
            moving + moves.sum::<f64>() + routine.only_program().cost()
        };
        routines.map(cost).sum()
    }
}

impl Lowering<'_, '_> {
    /// The routines of its passes, which find the variables `advanced` from the synapse's last event.
    pub fn pass_routines(&mut self, advanced: &[Id]) -> Result<SynapsePasses> {
        let effects = self.passes.clone();
        Ok(SynapsePasses {
            step: effects.step.map(|it| self.pass(&it, advanced)).transpose()?,
            periodic: effects.periodic.iter().map(|it| self.pass(it, advanced)).collect::<Result<_>>()?,
        })
    }

    fn pass(&mut self, effect: &PassEffect, advanced: &[Id]) -> Result<SynapsePass> {
        let stored = Vec::from_iter(self.variables.iter().map(|it| it.value));
        let is_changed = |nth: usize| effect.values[nth] != stored[nth];
        // A change of what the equations between events depend on is an event itself, and sets the synapse's clock.
        let is_event = self.variables.iter().enumerate().any(|(nth, variable)| {
            let is_changed_slot = |slot| matches!(slot, Slot::State(other) if is_changed(other));
            variable
                .derivative
                .is_some_and(|it| is_changed(nth) || self.scope.graph.reads(it, is_changed_slot))
        });
        let mut after = Vec::from_iter(effect.values.iter().map(|&it| self.with_sums_of(advanced, it)));
        let mut changes = if is_event {
            self.event(advanced, &after)
        } else {
            (0..after.len()).filter(|&nth| !is_changed(nth)).for_each(|nth| after[nth] = stored[nth]);
            let validity = self.validity(&stored, &after).map(|it| (Slot::Validity, it));
            (0..).map(Slot::State).zip(after).chain(validity).collect()
        };
        changes.retain(|&(slot, value)| *self.scope.graph.node(value) != GraphNode::Slot(slot));
        let summed = Vec::from_iter(effect.summed.iter().map(|&it| self.with_sums_of(advanced, it)));

        let mut sweep_of = BTreeMap::new();
        let written = self.sweeps_before(changes.iter().map(|it| it.1), &mut sweep_of);
        let count = self.sweeps_before(summed.iter().copied(), &mut sweep_of);
        let mut sweeps = vec![SlotUpdates::new(); count.max(written + usize::from(!changes.is_empty()))];
        let mut at_start = SlotUpdates::new();
        for (nth, sweep) in sweep_of {
            let sum = self.scope.target_sum(nth);
            let is_foreign = |slot| match slot {
                Slot::Parameter(item) => item >= self.first_item,
                _ => !matches!(slot, Slot::State(_)),
            };
            if sum.is_first && self.scope.graph.reads(sum.term, is_foreign) {
                let problem = "first_sum is taken once, when the synapses are made";
                return effect.origin.refuse(problem, "use only their own variables and parameters in it");
            }
            (if sum.is_first { &mut at_start } else { &mut sweeps[sweep] }).push((Slot::Sum(nth), sum.term));
        }
        sweeps.last_mut().into_iter().for_each(|last| last.append(&mut changes));
        let is_clock = |slot| slot == Slot::State(stored.len());
        Ok(SynapsePass {
            uses_clock: is_event || sweeps.iter().flatten().any(|it| self.scope.graph.reads(it.1, is_clock)),
            at_start: (!at_start.is_empty()).then(|| self.sweep(at_start, advanced)),
            sweeps: sweeps.into_iter().map(|it| self.sweep(it, advanced)).collect(),
            summed: summed.into_iter().map(|it| self.sums_in([it])[0].1).collect(),
        })
    }

    /// How many sweeps it takes to add up the sums that some `roots` read. It notes the sweep of each, by its number.
    fn sweeps_before(&self, roots: impl Iterator<Item = Id>, sweep_of: &mut BTreeMap<usize, usize>) -> usize {
        let sweeps = self.sums_in(roots).into_iter().map(|(_, nth, sum)| {
            if !sweep_of.contains_key(&nth) {
                let sweep =
                    if sum.is_first { 0 } else { self.sweeps_before([sum.term].into_iter(), sweep_of) };
                sweep_of.insert(nth, sweep);
            }
            if sum.is_first { 0 } else { sweep_of[&nth] + 1 }
        });
        sweeps.max().unwrap_or(0)
    }

    /// The sweep that makes some `updates`. The variables were as they are `advanced` when the pass began.
    fn sweep(&mut self, updates: SlotUpdates, advanced: &[Id]) -> Sweep {
        let (graph, (slots, values)): (_, (Vec<_>, Vec<_>)) =
            (&mut *self.scope.graph, updates.into_iter().unzip());
        let step = graph.slot(Slot::EventStep);
        let (time, mut meanings) = (graph.multiply(step, self.dt_ms), Substitution::new());
        for id in graph.reachable(values.iter().copied()) {
            let meaning = match *graph.node(id) {
                GraphNode::Slot(Slot::Time | Slot::StepStart) => time,
                GraphNode::Slot(Slot::Local(previous @ 1..)) => advanced[previous - 1],
                GraphNode::Slot(Slot::Parameter(item)) if item >= self.first_of_source => {
                    graph.slot(Slot::OfSource(item - self.first_of_source))
                }
                GraphNode::Slot(Slot::Parameter(item)) if item >= self.first_item => {
                    graph.slot(Slot::OfTarget(item - self.first_item))
                }
                _ => continue,
            };
            meanings.insert(id, meaning);
        }
        let values = graph.substitute_all(&values, &meanings);

        let (mut own, mut shared) = (BTreeSet::new(), BTreeSet::from_iter(values.iter().copied()));
        for id in graph.reachable(values.iter().copied()) {
            let is_own = match *graph.node(id) {
                GraphNode::Slot(slot) => !matches!(slot, Slot::EventStep | Slot::OfTarget(_) | Slot::Sum(_)),
                _ => graph.operands(id).iter().any(|it| own.contains(it)),
            };
            if is_own {
                own.insert(id);
                shared.extend(graph.operands(id));
            }
        }
        shared.retain(|&id| !own.contains(&id) && graph.value(id).is_none());
        let of_target = Vec::from_iter((0..).map(Slot::Derived).zip(shared));
        let derived = of_target.iter().map(|&(slot, id)| (id, graph.slot(slot))).collect();
        let of_synapse = Vec::from_iter(slots.into_iter().zip(graph.substitute_all(&values, &derived)));
        Sweep {
            is_common: of_target
                .iter()
                .map(|it| !graph.reads(it.1, |slot| slot != Slot::EventStep))
                .collect(),
            of_target: codegen::routine(graph, &[of_target]),
            of_synapse: codegen::routine(graph, &[of_synapse]),
        }
    }
}
