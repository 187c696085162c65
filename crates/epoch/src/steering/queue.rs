//! A rank's side of the steering.

use std::collections::VecDeque;
use std::mem;
use std::ops::Range;

use bytes::Bytes;
use ranvier_model::Step;
use ranvier_store::Input;

use super::{Instruction, Steer};

/// The instructions of one rank in one epoch.
///
/// Over and over: apply the changes that [`begin_next`](Self::begin_next) gives, advance as far as the window tracker
/// allows, and [`finish`](Self::finish) the instruction once it [`is_due`](Self::due).
#[derive(Clone, Debug)]
pub struct InstructionQueue {
    /// What the controller has said of the model at the epoch's start, until the rank takes it.
    pub model: Option<Bytes>,
    waiting: VecDeque<Instruction>,
    current: Option<Instruction>,
    /// The last step of the latest instruction that has been begun.
    permitted: Step,
    /// The latest step at which a window was asked to end.
    window_end: Option<Step>,
    saves_inputs: bool,
    unsaved: VecDeque<Input>,
    /// The inputs that were given before this step have been taken.
    taken_before: Step,
}

impl InstructionQueue {
    /// For a rank that stands at `start`.
    pub fn new(start: Step) -> Self {
        let (model, waiting, current, window_end, unsaved) = Default::default();
        Self {
            model,
            waiting,
            current,
            permitted: start,
            window_end,
            saves_inputs: false,
            unsaved,
            taken_before: start,
        }
    }

    pub(crate) fn push(&mut self, steer: Steer) {
        match steer {
            Steer::Model { model, saves_inputs } => {
                (self.model, self.saves_inputs) = (Some(model), saves_inputs)
            }
            Steer::Instruction(instruction) => self.waiting.push_back(instruction),
        }
    }

    /// Begins the next instruction if the last is finished, and gives its changes.
    pub fn begin_next(&mut self) -> Option<Vec<Bytes>> {
        let mut next = self.waiting.pop_front_if(|_| self.current.is_none())?;
        assert_eq!(next.step, self.permitted, "an instruction begins where the one before has ended");
        self.permitted = next.until;
        self.window_end = next.ends_window.then_some(next.step).or(self.window_end);
        self.unsaved.extend(next.input.take());
        Some(mem::take(&mut self.current.insert(next).changes))
    }

    /// Whether the spikes that the rank fires now belong in a reply.
    pub fn wants_spikes(&self) -> bool {
        self.current.as_ref().is_some_and(|current| current.reply.is_some())
    }

    /// The instruction that a rank which has taken `step` has only to reply to.
    pub fn due(&self, step: Step) -> Option<&Instruction> {
        self.current.as_ref().filter(|current| current.until == step)
    }

    /// Ends the instruction that is due, and gives the number for its reply if it wants one.
    pub fn finish(&mut self) -> Option<u64> {
        self.current.take()?.reply
    }

    /// The inputs that have acted on a step through `step`, and so belong to that step's window. They come with the steps
    /// that this rank answers for.
    pub(crate) fn take_inputs(&mut self, step: Step) -> (Vec<Input>, Range<Step>) {
        let inputs = self.unsaved.drain(..self.unsaved.partition_point(|input| input.step < step)).collect();
        let start = mem::replace(&mut self.taken_before, step);
        (inputs, if self.saves_inputs { start..step } else { step..step })
    }

    /// The step that the rank may not pass for now.
    pub(crate) fn permitted(&self) -> Step {
        self.permitted
    }

    /// The last step that the rank is known to get to.
    pub(crate) fn furthest(&self) -> Step {
        self.waiting.back().map_or(self.permitted, |last| last.until)
    }

    pub(crate) fn window_end(&self) -> Option<Step> {
        self.window_end
    }
}
