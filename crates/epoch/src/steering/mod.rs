//! How a controller steers the ranks of an open-ended run. None of this does I/O, or looks inside an edit.
//!
//! The controller gives all ranks the same [`Instruction`]s in the same order, and no rank takes a step that they do not
//! permit. It waits for the ranks' replies, and never for a commit:
//!
//! ```text
//!  controller                                    each rank
//!    | at step 200 make these changes,              |
//!    | go to step 400, and read this       -------> | does so, in step with its peers
//!    |                                     <------- | its spikes, and its part of the answer
//! ```
//!
//! Windows end and are committed as in any run. One rank saves the controller's inputs with the window that they first
//! act in. The controller keeps each instruction until its steps are committed. So when an epoch begins, after a failure
//! or a handover, it tells the ranks the model as it was at that epoch's start, and gives the later instructions again.

mod controller;
mod invitation;
mod queue;

use bytes::Bytes;
use ranvier_model::{Spike, Step};
use ranvier_store::{Appended, Input, LogSummary, RunId, Store, StoreError};
use serde::{Deserialize, Serialize};

pub use self::controller::{EditedModel, Replies, Steering, SteeringState};
pub use self::invitation::invitations;
pub use self::queue::InstructionQueue;
use crate::{Assignment, Epoch, EpochMetadata};

/// The last step of a run that goes as far as its controller lets it.
pub const OPEN_END: Step = Step::MAX;

/// What a controller tells the ranks of an epoch.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Steer {
    /// This comes first, and nothing is built without it.
    Model {
        /// The model at the epoch's start, as [`EditedModel::encode`] gives it.
        model: Bytes,
        /// Whether the instructions come with their inputs.
        saves_inputs: bool,
    },
    /// What to do once all earlier ones are done.
    Instruction(Instruction),
}

/// What all ranks do next, in the order of the fields.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Instruction {
    /// The step at which they stand before.
    pub step: Step,
    /// Whether a window ends there.
    pub ends_window: bool,
    /// Changes of the model. They act from the next step on, and the state that is saved at `step` lacks them.
    pub changes: Vec<Bytes>,
    /// What to save of all that the controller has done at `step`. Only the epoch's first working rank gets it.
    pub input: Option<Input>,
    /// The step to go to, which may be `step`.
    pub until: Step,
    /// What to read there.
    pub queries: Vec<Bytes>,
    /// If the controller waits for replies, the number that they are to have.
    pub reply: Option<u64>,
}

impl Instruction {
    /// Has the steps through `step` committed, at which the ranks stand.
    pub fn ending_window(step: Step) -> Self {
        Self { step, ends_window: true, until: step, ..Self::default() }
    }
}

/// One rank's reply to an [`Instruction`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Reply {
    /// From the assignment.
    pub epoch: u64,
    /// From the instruction.
    pub number: u64,
    /// The recorded spikes that its neurons have fired for the instruction, in order.
    pub spikes: Vec<Spike>,
    /// Its part of the answer to each query.
    pub answers: Vec<Bytes>,
}

/// A machine's word to the controller that its ranks have begun an epoch.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Joined {
    /// The run that it belongs to.
    pub run: RunId,
    /// The number by which replies and commands name the epoch.
    pub epoch: u64,
    /// Its number in the log. A machine adds to that for each launch, since its ranks outlast a run.
    pub logged_epoch: u64,
    /// The step after which it computes.
    pub start: Step,
    /// The step that is committed. Whoever committed it may have been lost before it could say so.
    pub committed: Step,
    /// The logged epoch that has made that commit, unless it was not one of this controller's.
    pub committed_in: Option<u64>,
    /// How many ranks take steps in it, on all machines.
    pub working_ranks: usize,
    /// Whether this machine has some of them. Otherwise it only hands its neurons over.
    pub works: bool,
    /// Whether it has the first.
    pub saves_inputs: bool,
}

impl Joined {
    /// For a whole machine's `assignment`. `None` unless that is steered.
    pub fn of(assignment: &Assignment) -> Option<Self> {
        let Assignment { run, epoch, start, committed, committed_in, until, ref working, ref ranks, .. } =
            *assignment;
        (until == OPEN_END).then(|| Self {
            run,
            epoch,
            logged_epoch: epoch,
            start,
            committed,
            committed_in,
            working_ranks: working.iter().map(ExactSizeIterator::len).sum(),
            works: working.contains(ranks),
            saves_inputs: working.first() == Some(ranks),
        })
    }
}

/// Says in the log that an open-ended run has its end at the committed `step`, so that it counts as finished. Its machines
/// should have left. A run that has gone further, or has an end already, stays as it is.
pub async fn close_open_run(store: &Store, step: Step) -> Result<(), StoreError> {
    let closing = |log: &LogSummary| {
        log.epoch().filter(|last| last.until == OPEN_END && log.committed() == step).map(Epoch::of)
    };
    let mut log = store.existing_summary().await?;
    // A script has only read a run of other numerics, and its own release may still take it further.
    if ranvier_request::other_numerics(log.header()).is_some() {
        return Ok(());
    }
    while let Some(last) = closing(&log).transpose()? {
        let (reason, number) = ("its script has ended".into(), last.number + 1);
        let metadata = EpochMetadata {
            reason,
            plan: None,
            relieved: Vec::new(),
            recovery: None,
            carried_costs: Vec::new(),
            longest_until: None,
            dead_end: None,
            ..last.metadata
        };
        let end = Epoch {
            number,
            start: step,
            handover: None,
            carried: None,
            until: step,
            members: Vec::new(),
            metadata,
            ..last
        };
        let record = end.record(&log);
        if store.append(&mut log, record).await? == Appended::Lost {
            store.refresh(&mut log).await?;
        }
    }
    Ok(())
}

impl Steer {
    /// The same for ranks that do not save the inputs.
    pub fn without_input(&self) -> Self {
        match self {
            Self::Instruction(instruction) => {
                Self::Instruction(Instruction { input: None, ..instruction.clone() })
            }
            Self::Model { model, .. } => Self::Model { model: model.clone(), saves_inputs: false },
        }
    }
}
