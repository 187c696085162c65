//! The controller's side of the steering.

use std::collections::VecDeque;
use std::{fmt, mem};

use bytes::Bytes;
use ranvier_model::{Spike, Step};

use super::{Instruction, Joined, Reply, Steer};
use crate::Command;

/// What the changes of [`Instruction`]s are applied to.
pub trait EditedModel: Clone {
    /// Makes one change.
    fn apply(&mut self, change: &Bytes);

    /// Drops what only the steps through `step` have needed.
    fn forget_before(&mut self, _step: Step) {}

    /// What a rank needs to build it.
    fn encode(&self) -> Bytes;
}

/// Gives instructions to whichever ranks compute a run, and again after a failure. Its caller numbers the machines.
///
/// Hand in what the machines say through the `handle_` methods, and send what [`poll_command`](Self::poll_command) gives.
pub struct Steering<M> {
    /// The last step that the instructions so far lead to.
    step: Step,
    committed: Step,
    /// The step that was committed when it began. Its launch has compared the history up to there.
    first_step: Step,
    /// The first logged epoch that has joined since any steps were taken back.
    first_epoch: Option<u64>,
    /// The instructions that earlier epochs were given hold only through this step.
    taken_back_to: Step,
    /// With the changes that were given before the committed step.
    model: M,
    /// All that an epoch from the committed step would have to be told. Only the last can want replies.
    uncommitted: VecDeque<Instruction>,
    replies_asked_for: u64,
    /// What the first machine of the latest epoch has said.
    epoch: Option<Joined>,
    /// The working machines of that epoch that have joined it, each with whether it saves the inputs.
    machines: Vec<(usize, bool)>,
    replies: Vec<Reply>,
    commands: VecDeque<(usize, Command)>,
}

/// The replies of all ranks to an instruction.
#[derive(Debug)]
pub struct Replies {
    /// The `spikes` are those after this step. If the instruction began earlier, another epoch has computed the steps in
    /// between, and their spikes are in the store once this step is committed.
    pub since: Step,
    /// In order.
    pub spikes: Vec<Spike>,
    /// For each query, the parts of its answer.
    pub answers: Vec<Vec<Bytes>>,
}

/// How far a [`Steering`] has come, for the report of a stall.
#[derive(Clone, Copy, Debug)]
pub struct SteeringState {
    step: Step,
    committed: Step,
    epoch: Option<Joined>,
    machines: usize,
    /// How many have come, if any are awaited.
    replies: Option<usize>,
}

impl fmt::Display for SteeringState {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { step, committed, epoch, machines, replies } = self;
        write!(f, "its instructions lead to step {step}, and step {committed} is committed; ")?;
        let Some(Joined { epoch, start, working_ranks, .. }) = epoch else {
            return write!(f, "no machine has joined an epoch");
        };
        write!(f, "{machines} machines work in epoch {epoch}, from step {start}")?;
        replies.map_or(Ok(()), |replies| write!(f, "; {replies} of {working_ranks} ranks have replied"))
    }
}

impl<M: EditedModel> Steering<M> {
    /// For a run that has committed `step`, and has this `model` there.
    pub fn new(step: Step, model: M) -> Self {
        let (uncommitted, epoch, machines, replies, commands) = Default::default();
        Self {
            step,
            committed: step,
            first_step: step,
            first_epoch: None,
            taken_back_to: step,
            model,
            uncommitted,
            replies_asked_for: 0,
            epoch,
            machines,
            replies,
            commands,
        }
    }

    /// The last step that is known to be committed.
    pub fn committed(&self) -> Step {
        self.committed
    }

    /// How far it has come.
    pub fn state(&self) -> SteeringState {
        let replies = self.uncommitted.back().and_then(|last| last.reply).map(|_| self.replies.len());
        let &Self { step, committed, epoch, .. } = self;
        SteeringState { step, committed, epoch, machines: self.machines.len(), replies }
    }

    /// Has all ranks carry out an instruction, and reply if it leads anywhere or asks anything. This replaces its `reply`,
    /// and gives up on any replies that are still to come.
    pub fn give(&mut self, mut instruction: Instruction) {
        assert_eq!(instruction.step, self.step, "an instruction begins where the one before has ended");
        self.stop_waiting();
        self.replies_asked_for += 1;
        let wants_replies = instruction.until > instruction.step || !instruction.queries.is_empty();
        (instruction.reply, self.step) = (wants_replies.then_some(self.replies_asked_for), instruction.until);
        let steer = Steer::Instruction(instruction.clone());
        self.uncommitted.push_back(instruction);
        for place in 0..self.machines.len() {
            self.send(self.machines[place], &steer);
        }
    }

    /// Takes back all steps after `step`, none of which may be committed. The ranks may have begun them, so they are told
    /// nothing more in this epoch.
    pub fn take_back_to(&mut self, step: Step) {
        self.stop_waiting();
        self.uncommitted.retain(|instruction| instruction.step <= step);
        for taken in self.uncommitted.iter_mut().filter(|instruction| instruction.until > step) {
            (taken.until, taken.input) = (step, None);
        }
        (self.step, self.machines, self.commands) = (step, Vec::new(), VecDeque::new());
        (self.first_epoch, self.taken_back_to) = (None, step);
    }

    /// The replies to the last instruction, once all ranks of one epoch have given theirs.
    pub fn take_replies(&mut self) -> Option<Replies> {
        let epoch = self.epoch.filter(|epoch| self.replies.len() == epoch.working_ranks)?;
        let &Instruction { step, ref queries, .. } = self.uncommitted.back()?;
        let (since, mut answers) = (step.max(epoch.start), vec![Vec::new(); queries.len()]);
        let mut spikes = Vec::new();
        for reply in mem::take(&mut self.replies) {
            spikes.extend(reply.spikes);
            answers.iter_mut().zip(reply.answers).for_each(|(parts, part)| parts.push(part));
        }
        // This kind of sort merges the runs that are in order already.
        spikes.sort();
        if since > step.max(self.committed) {
            // The spikes before that handover have to be read from a commit.
            self.give(Instruction::ending_window(self.step));
        }
        self.stop_waiting();
        Some(Replies { since, spikes, answers })
    }

    /// The next command, and the machine that it is for.
    pub fn poll_command(&mut self) -> Option<(usize, Command)> {
        self.commands.pop_front()
    }

    /// Tells a `machine` all that its ranks need in a new epoch. Gives `false` if that starts after any step which these
    /// instructions have not computed, as when somebody else has been at the run.
    #[must_use]
    pub fn handle_joined(&mut self, machine: usize, joined: Joined) -> bool {
        let Joined { run, epoch, start, .. } = joined;
        if self.epoch.is_some_and(|latest| latest.run != run) {
            // Only a run that begins where these instructions do can take the place of theirs.
            if self.committed.max(start) > self.first_step {
                return false;
            }
            (self.epoch, self.first_epoch) = (None, None);
        }
        if self
            .epoch
            .is_some_and(|latest| latest.epoch > epoch || (latest.epoch == epoch && start < self.committed))
        {
            return true;
        } else if !self.has_led_to(joined) {
            return false;
        } else if self.epoch.is_none_or(|latest| latest.epoch < epoch) {
            (self.epoch, self.machines, self.replies) = (Some(joined), Vec::new(), Vec::new());
        }
        self.first_epoch.get_or_insert(joined.logged_epoch);
        self.handle_commit(joined.committed);
        let (mut model, mut instructions) = (self.model.clone(), self.uncommitted.clone());
        skip_to(start, &mut model, &mut instructions);
        let recipient = (machine, joined.saves_inputs);
        self.send(recipient, &Steer::Model { model: model.encode(), saves_inputs: true });
        if joined.works {
            self.machines.push(recipient);
            for instruction in instructions {
                self.send(
                    recipient,
                    &Steer::Instruction(Instruction { step: instruction.step.max(start), ..instruction }),
                );
            }
        }
        true
    }

    /// Whether these instructions have computed all steps between the first and the start of an epoch. The last commit stands
    /// for the earlier ones, since its epoch was given instructions only after this same check.
    fn has_led_to(&self, Joined { start, committed, committed_in, .. }: Joined) -> bool {
        let is_instructed = |epoch| self.first_epoch.is_some_and(|first| first <= epoch);
        let is_own_commit =
            committed_in.is_some_and(|it| is_instructed(it) || committed <= self.taken_back_to);
        (self.committed..=self.step).contains(&start)
            && (committed == self.first_step || is_own_commit)
            && (start == committed || self.first_epoch.is_some())
    }

    /// Takes in one rank's reply. Those of earlier epochs and instructions are dropped.
    pub fn handle_reply(&mut self, reply: Reply) {
        let awaited = self.epoch.map(|it| it.epoch).zip(self.uncommitted.back().and_then(|last| last.reply));
        if awaited == Some((reply.epoch, reply.number)) {
            self.replies.push(reply);
        }
    }

    /// All through `step` is committed.
    pub fn handle_commit(&mut self, step: Step) {
        if step > self.committed {
            self.committed = step;
            skip_to(step, &mut self.model, &mut self.uncommitted);
            self.model.forget_before(step);
        }
    }

    fn stop_waiting(&mut self) {
        self.replies.clear();
        if let Some(last) = self.uncommitted.back_mut() {
            (last.reply, last.queries) = (None, Vec::new());
        }
        self.uncommitted
            .pop_back_if(|last| last.until == last.step && last.changes.is_empty() && !last.ends_window);
    }

    fn send(&mut self, (machine, saves_inputs): (usize, bool), steer: &Steer) {
        let epoch = self.epoch.expect("a machine has joined one").epoch;
        let steer = if saves_inputs { steer.clone() } else { steer.without_input() };
        self.commands.push_back((machine, Command::Steer { epoch, steer }));
    }
}

/// Moves into the `model` what the `instructions` do before `step`, and leaves what ranks that start there have to do.
fn skip_to(step: Step, model: &mut impl EditedModel, instructions: &mut VecDeque<Instruction>) {
    for begun in instructions.iter_mut().take_while(|instruction| instruction.step < step) {
        mem::take(&mut begun.changes).iter().for_each(|change| model.apply(change));
        (begun.input, begun.ends_window) = (None, false);
    }
    while instructions.pop_front_if(|it| it.step < step && it.until <= step && it.reply.is_none()).is_some() {
    }
}
