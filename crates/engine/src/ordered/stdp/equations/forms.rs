//! The two forms of a projection.
//!
//! A projection begins in the shared form if its model has one. It goes over to the full form, for good, when its synapses may come
//! to differ in a shared variable: at an assignment to one, or once a statement for one reads a drawn parameter. That happens
//! just before a step and on all blocks alike, so all pieces of a state have one form. A projection takes on the form of the state
//! that it loads. Those of numerics 8 and earlier have the full one.

use std::sync::MutexGuard;

use fearless_simd::Level;
use ranvier_equations::SharedForm;

use super::EquationRule;
use super::programs::Programs;
use crate::lock::lock;
use crate::ordered::stdp::shared::SharedRule;
use crate::ordered::stdp::synapses::PlasticSynapses;

impl EquationRule {
    /// The shared form of its model, whether or not it has that now.
    pub fn shared_form(&self) -> Option<&SharedForm> {
        self.compiled.shared.as_ref()
    }

    /// Whether its shared form has a note for each event of a target. Without any variables in those, only a lazy synapse without
    /// a clock needs them, to tell when its last event was.
    pub fn needs_notes(&self) -> bool {
        let needs_them =
            |form: &SharedForm| !form.target.variables.is_empty() || self.is_lazy && !form.has_clock;
        self.compiled.events.on_post.is_some() && self.shared_form().is_some_and(needs_them)
    }

    /// Which of its input's notes of the targets' events it needs to be kept up to date.
    pub fn used_of_targets(&self) -> Option<usize> {
        (self.is_shared && self.needs_notes()).then_some(self.of_targets)
    }

    /// The programs for its sources' and its targets' variables, which are compiled on the first call.
    pub fn shared_rules(&self, level: Level) -> MutexGuard<'_, Option<[SharedRule; 2]>> {
        let (mut rules, form) =
            (lock(&self.shared_rules), self.shared_form().expect("it has shared variables"));
        rules.get_or_insert_with(|| {
            [&form.source, &form.target].map(|it| SharedRule::new(level, &self.compiled, it))
        });
        rules
    }

    /// Gives it and its `synapses` a form. The values that this adds to a record are 0.
    pub fn set_form(&mut self, is_shared: bool, synapses: &mut PlasticSynapses) {
        if std::mem::replace(&mut self.is_shared, is_shared) != is_shared {
            self.programs = Programs::new(synapses.level, &self.compiled, &self.numbers, is_shared);
            synapses.table.records.resize_values(self.values());
        }
    }
}
