//! The receiving end of a channel for values.

use std::collections::VecDeque;
use std::mem;

use ranvier_model::{NeuronId, SourceValues, Step};
use ranvier_plan::ValueRoute;

use super::Variable;
use super::frame::{Position, Subscription, VALUE_CHANNEL};
use crate::wire::Violation;

pub struct ValueInlet {
    pub route: ValueRoute,
    /// What a step's values are cut into, in the order in which they come. It is empty until the rank has subscribed.
    runs: Vec<SourceRun>,
    /// Where the next value belongs, and its place in `runs`.
    position: Position,
    run: usize,
    /// What has come of that run.
    partial: Vec<f64>,
    /// Ascending by step, each after its place in `runs`.
    arrived: VecDeque<(usize, SourceValues)>,
}

/// Sources of one variable that follow each other in the engine's list, and have the same owner.
struct SourceRun {
    variable: usize,
    first: NeuronId,
    count: usize,
    /// Earlier steps have none of these values.
    first_step: Step,
    /// Empty buffers for them. Fresh memory for each step would cost more than all else that is done to a value.
    spare: Vec<Vec<f64>>,
}

impl ValueInlet {
    pub fn new(route: ValueRoute) -> Self {
        let (runs, position, partial, arrived) = Default::default();
        Self { route, runs, position, run: 0, partial, arrived }
    }

    /// Picks the sender's neurons out of the `sources` of each variable.
    pub fn subscribe(&mut self, sources: &[Vec<NeuronId>], variables: &[Variable]) -> Subscription {
        let mut subscription = Subscription::new();
        for (variable, (sources, &Variable { first_step, .. })) in sources.iter().zip(variables).enumerate() {
            let mut wanted = Vec::new();
            for owned in &self.route.neurons {
                let [start, end] = [owned.start, owned.end].map(|id| sources.partition_point(|&it| it < id));
                if start < end {
                    self.runs.push(SourceRun {
                        variable,
                        first: sources[start],
                        count: end - start,
                        first_step,
                        spare: Vec::new(),
                    });
                    wanted.extend_from_slice(&sources[start..end]);
                }
            }
            if !wanted.is_empty() {
                subscription.push((variable, wanted));
            }
        }
        if let Some((run, oldest)) = self.runs.iter().enumerate().min_by_key(|(_, run)| run.first_step) {
            (self.run, self.position.step) = (run, oldest.first_step);
        }
        subscription
    }

    pub fn has_sources(&self) -> bool {
        !self.runs.is_empty()
    }

    /// Takes in the `values` of a frame, which says that the first belongs at `position`.
    pub fn handle(&mut self, position: Position, mut values: &[[u8; 8]]) -> Result<(), Violation> {
        if !self.has_sources() || position != self.position {
            return Err(Violation::OutOfSequence(VALUE_CHANNEL));
        }
        while !values.is_empty() {
            let SourceRun { variable, first, count, .. } = self.runs[self.run];
            let lacking = count - self.partial.len();
            let taken;
            (taken, values) = values.split_at(lacking.min(values.len()));
            if lacking == count {
                self.partial = self.runs[self.run].spare.pop().unwrap_or_else(|| Vec::with_capacity(count));
            }
            self.partial.extend(taken.iter().map(|&bytes| f64::from_le_bytes(bytes)));
            self.position.offset += taken.len() as u32;
            if taken.len() == lacking {
                let values = mem::take(&mut self.partial);
                let values = SourceValues { variable, step: self.position.step, first, values };
                self.arrived.push_back((self.run, values));
                self.go_to_next_run();
            }
        }
        Ok(())
    }

    /// Hands out the values that have come and are stamped before `end`.
    pub fn take_before(&mut self, end: Step, mut receive: impl FnMut(&SourceValues)) {
        while let Some((run, mut values)) = self.arrived.pop_front_if(|(_, values)| values.step < end) {
            receive(&values);
            values.values.clear();
            self.runs[run].spare.push(values.values);
        }
    }

    /// The last step that can be taken on the values that have come.
    pub fn horizon(&self) -> Step {
        // The first steps of a run read the values of step 0, whatever their delay.
        let Some(complete) = self.position.step.checked_sub(1) else { return 0 };
        complete.saturating_add(self.route.lookahead)
    }

    fn go_to_next_run(&mut self) {
        loop {
            self.run += 1;
            if self.run == self.runs.len() {
                (self.run, self.position) =
                    (0, Position { step: self.position.step.saturating_add(1), offset: 0 });
            }
            if self.runs[self.run].first_step <= self.position.step {
                return;
            }
        }
    }
}
