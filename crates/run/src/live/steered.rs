//! The controller while it steers an open-ended launch.

use std::sync::Arc;

use bytes::Bytes;
use ranvier_epoch::{EditedModel, Instruction, Replies, Steering};
use ranvier_model::{Change, Model, Network, Step};
use ranvier_store::{EditSummary, Store};

use super::ControlError;
use super::asking::CommandLine;
use super::machines::{Machines, News, Script};
use crate::control::{decode, encode};
use crate::results::SpikeCursor;

/// What the edits have made of the launch's network.
#[derive(Clone)]
pub struct EditedNetwork(pub Arc<Network>);

impl EditedModel for EditedNetwork {
    fn apply(&mut self, change: &Bytes) {
        Arc::make_mut(&mut self.0).apply(&decode::<Change>(change));
    }

    fn forget_before(&mut self, step: Step) {
        Arc::make_mut(&mut self.0).forget_before(step);
    }

    fn encode(&self) -> Bytes {
        encode(&Some(&*self.0))
    }
}

/// An open-ended launch, which is made again whenever its machines are lost.
pub struct SteeredLaunch {
    pub command: CommandLine,
    /// The first of its stage.
    pub model: Arc<Model>,
    /// The step at which it has begun.
    pub since: Step,
    /// The edits of the steps that it has taken. The script may be in another stage before those are committed.
    pub edits: Option<EditSummary>,
    pub steering: Steering<EditedNetwork>,
    /// Whether a machine has accepted the store's run for this launch.
    pub has_opened: bool,
}

/// Why a wait for the ranks has ended.
pub enum Awaited<T> {
    Done(T),
    /// The store's current run has steps that this launch's instructions have not computed.
    Overtaken,
}

impl SteeredLaunch {
    /// The replies to the last instruction, which was given at `step`, with all of its spikes.
    pub async fn replies(
        &mut self,
        machines: &mut Machines,
        script: &mut dyn Script,
        store: &Store,
        step: Step,
    ) -> Result<Awaited<Replies>, ControlError> {
        let mut replies = match self.until(machines, script, Steering::take_replies).await {
            Ok(Awaited::Done(replies)) if replies.since > step => replies,
            outcome => return outcome,
        };
        let since = replies.since;
        let is_committed = |steering: &mut Steering<_>| (steering.committed() >= since).then_some(());
        // A handover can fail, and then the steps before it are computed again, with the same spikes.
        if let Awaited::Overtaken = self.until(machines, script, is_committed).await? {
            return Ok(Awaited::Overtaken);
        }
        let store = store.of_run(machines.run.expect("a machine has replied").id());
        let earlier = SpikeCursor::new(&store, &store.existing_summary().await?, step).through(since).await?;
        replies.spikes.splice(..0, earlier);
        Ok(Awaited::Done(replies))
    }

    /// Waits for a commit at this `step`, where the ranks stand.
    pub async fn commit(
        &mut self,
        machines: &mut Machines,
        script: &mut dyn Script,
        step: Step,
    ) -> Result<Awaited<()>, ControlError> {
        if self.steering.committed() < step {
            self.steering.give(Instruction::ending_window(step));
        }
        self.until(machines, script, |steering| (steering.committed() >= step).then_some(())).await
    }

    /// Tells the ranks of any new epoch what they need, and waits for nothing.
    pub fn answer_new_epochs(&mut self, machines: &mut Machines) {
        machines.poll_joined(|connection, joined| self.steering.handle_joined(connection, joined));
        self.send_commands(machines);
    }

    fn send_commands(&mut self, machines: &Machines) {
        while let Some((connection, command)) = self.steering.poll_command() {
            machines.command(connection, command);
        }
    }

    /// Passes messages between the steering and the machines until `outcome` gives something.
    pub async fn until<T>(
        &mut self,
        machines: &mut Machines,
        script: &mut dyn Script,
        mut outcome: impl FnMut(&mut Steering<EditedNetwork>) -> Option<T>,
    ) -> Result<Awaited<T>, ControlError> {
        loop {
            self.send_commands(machines);
            if let Some(outcome) = outcome(&mut self.steering) {
                return Ok(Awaited::Done(outcome));
            } else if !machines.is_launched() {
                machines.launch(self.command.words.clone());
            }
            machines.steering = Some(self.steering.state());
            match machines.next(script).await? {
                News::Joined(connection, joined) => {
                    if !self.steering.handle_joined(connection, joined) {
                        return Ok(Awaited::Overtaken);
                    }
                    machines.see(joined.run.into());
                }
                News::Reply(reply) => self.steering.handle_reply(reply),
                News::Committed(step) => self.steering.handle_commit(step),
                News::Failed(exit) => return Err(ControlError::Launch(exit)),
                News::Overtaken => return Ok(Awaited::Overtaken),
                News::Opened(_) => self.has_opened = true,
                News::Died | News::Finished => {}
            }
        }
    }
}
