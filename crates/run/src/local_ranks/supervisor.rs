//! The thread that keeps a machine's ranks running, from one launch to the next if they serve a controller.
//!
//! Epochs are counted for each run, and ranks that live on may work for several runs. So below this thread an epoch's
//! number has that of the launch in its upper half, and nothing that was said in one launch is taken for part of another.

use futures::future::OptionFuture;
use ranvier_epoch::{Command, Joined, Listeners, RankEvent};
use tokio::sync::mpsc::{Sender, UnboundedReceiver, UnboundedSender};

use super::hangs::HangDetector;
use super::list_copies::ListCopies;
use super::node::ExternalRank;
use super::tree::ProcessTree;
use super::worker;
use crate::control::{
    ControllerLink, FromController, Invitation, Message, RankGroup, Setup, ToController, TraceFile,
};
use crate::{Error, host};

/// What the ranks work with during one launch.
pub struct RankLaunch {
    /// What they are told.
    pub setup: Setup,
    /// Where their timeline goes.
    pub trace: Option<TraceFile>,
    /// What stands in for connection lists that they cannot read.
    pub lists: Option<ListCopies>,
}

/// What the thread is told by its machine.
pub enum Order {
    Command(Command),
    /// Go on with another launch, and send its events here.
    Launch(Box<RankLaunch>, EventQueues),
}

/// Where the events of one launch go.
pub struct EventQueues {
    pub events: UnboundedSender<RankEvent>,
    /// Those that are pieces. The next is taken from the ranks only once this has room.
    pub pieces: Sender<RankEvent>,
}

pub struct Supervisor {
    launch: RankLaunch,
    orders: UnboundedReceiver<Order>,
    queues: EventQueues,
    hangs: HangDetector,
    may_restart: bool,
    /// Where the present ranks listen, once they all do.
    listeners: Option<Listeners>,
    invitation: Option<Invitation>,
    controller: Option<ControllerLink>,
    /// Whether the present ranks have joined an epoch of this launch in which they follow the controller's instructions.
    is_steered: bool,
}

impl Supervisor {
    /// Keeps a tree of processes running until the orders end, or nothing more can be done.
    pub async fn run(
        launch: RankLaunch,
        mut externals: Option<Vec<ExternalRank>>,
        invitation: Option<Invitation>,
        orders: UnboundedReceiver<Order>,
        queues: EventQueues,
    ) -> Option<()> {
        let may_restart = externals.is_none();
        let hangs = HangDetector::new(launch.setup.timeout, may_restart);
        let controller = invitation.clone().map(ControllerLink::for_ranks);
        let mut supervisor = Self {
            launch,
            orders,
            queues,
            hangs,
            may_restart,
            listeners: None,
            invitation,
            controller,
            is_steered: false,
        };
        loop {
            let setup = &supervisor.launch.setup;
            let tree = externals
                .take()
                .map_or_else(|| ProcessTree::spawn(setup), |externals| ProcessTree::adopt(setup, externals));
            let mut tree = match tree {
                Ok(tree) => tree,
                Err(error) => return supervisor.give_up(worker::cannot_start(&error)),
            };
            supervisor.serve(&mut tree).await?;
            drop(tree);
            supervisor.prepare_restart().await?;
        }
    }

    /// Passes commands down and events up, until a rank is lost.
    async fn serve(&mut self, tree: &mut ProcessTree) -> Option<()> {
        loop {
            // Between two launches nobody takes pieces, and those that come are dropped.
            let has_room = self.queues.pieces.capacity() > 0 || self.queues.pieces.is_closed();
            let from_controller =
                OptionFuture::from(self.controller.as_mut().map(|link| link.messages.recv()));
            let message = tokio::select! {
                order = self.orders.recv() => {
                    self.obey(order?, tree);
                    continue;
                }
                Some(word) = from_controller => {
                    match word {
                        Some(Ok(FromController::Command(command))) => self.command(command, tree),
                        Some(Err(error)) => return self.give_up(RankEvent::Fatal { reason: error.to_string() }),
                        Some(Ok(FromController::Welcome)) if self.is_steered => {
                            // Instructions or replies may have been lost. A new epoch is told all of them again.
                            return self.lose_ranks("the connection to the script broke".into());
                        }
                        Some(Ok(_)) => {}
                        // If the script has ended, the machine hears of that on its own connection, and has steps to commit.
                        None => {
                            self.controller = self.invitation.clone().map(ControllerLink::again_for_ranks);
                            self.tell_controller(ToController::Back);
                        }
                    }
                    continue;
                }
                () = async { drop(self.queues.pieces.reserve().await) }, if !has_room => continue,
                message = tree.next_message(has_room) => message,
            };
            match self.event_of(message) {
                Some(RankEvent::Lost { reason }) if !self.may_restart => {
                    let reason = Error::Job(format!("on {}, {reason}", host::name())).to_string();
                    return self.give_up(RankEvent::Fatal { reason });
                }
                Some(RankEvent::Lost { reason }) => return self.lose_ranks(reason),
                Some(RankEvent::Reply(reply)) => self.tell_controller(ToController::Reply(reply)),
                Some(RankEvent::Ready(listeners)) => {
                    self.listeners = Some(listeners.clone());
                    self.report(RankEvent::Ready(listeners));
                }
                Some(event) => self.report(event),
                None => {}
            }
        }
    }

    fn lose_ranks(&mut self, reason: String) -> Option<()> {
        (self.listeners, self.is_steered) = (None, false);
        self.report(RankEvent::Lost { reason });
        Some(())
    }

    fn obey(&mut self, order: Order, tree: &mut ProcessTree) {
        let launch = self.launch.setup.launch;
        match order {
            Order::Launch(next, queues) => {
                (self.launch, self.queues, self.is_steered) = (*next, queues, false);
                tree.prepare(self.launch.setup.clone());
                self.listeners.iter().for_each(|listeners| self.report(RankEvent::Ready(listeners.clone())));
            }
            Order::Command(mut command) => {
                match &mut command {
                    // Until the new ports are known, a command can only be meant for the processes that were lost.
                    _ if self.listeners.is_none() => {}
                    Command::Begin(assignment) => {
                        let joined = Joined::of(assignment);
                        assignment.epoch += self.launch.setup.first_epoch();
                        assignment.schedule.epoch = assignment.epoch;
                        if let Some(joined) = joined.map(|it| Joined { epoch: assignment.epoch, ..it }) {
                            self.is_steered = true;
                            self.tell_controller(ToController::Joined(launch, joined));
                        }
                    }
                    Command::Schedule(schedule) => schedule.epoch += self.launch.setup.first_epoch(),
                    Command::Committed(step) => {
                        self.launch.setup.restarts = 0;
                        self.hangs.note_commit();
                        self.tell_controller(ToController::Committed(launch, *step));
                    }
                    _ => {}
                }
                self.command(command, tree);
            }
        }
    }

    fn command(&self, command: Command, tree: &mut ProcessTree) {
        if self.listeners.is_some() {
            tree.command(command);
        }
    }

    fn event_of(&mut self, message: Message) -> Option<RankEvent> {
        match message {
            Message::Event(event) => Some(event),
            Message::Stall(stall) => self.hangs.judge(&stall).map(|reason| RankEvent::Lost { reason }),
            Message::Trace(mut spans) => {
                spans.epoch = self.launch.setup.epoch_of_run(spans.epoch)?;
                // A full disk ends the trace, and is no reason to end the run.
                self.launch.trace.take_if(|file| file.append(&spans).is_err());
                None
            }
            Message::Heartbeat(heartbeat) => heartbeat.map(|heartbeat| RankEvent::Progress {
                epoch: heartbeat.epoch,
                step: heartbeat.step,
                waiting_for: heartbeat.straggler(),
                standstill: heartbeat.standstill,
            }),
        }
    }

    /// Passes an event on to the machine, unless it is of an earlier launch.
    fn report(&self, mut event: RankEvent) {
        if let Some(epoch) = event.epoch_mut() {
            let Some(of_run) = self.launch.setup.epoch_of_run(*epoch) else { return };
            *epoch = of_run;
        }
        match event {
            RankEvent::Piece(_) => _ = self.queues.pieces.try_send(event),
            _ => _ = self.queues.events.send(event),
        }
    }

    fn tell_controller(&self, message: ToController) {
        if let Some(link) = &self.controller {
            link.sender.send(message).ok();
        }
    }

    async fn prepare_restart(&mut self) -> Option<()> {
        let RankLaunch { setup, lists, .. } = &mut self.launch;
        setup.restarts += 1;
        self.hangs.note_restart();
        // One loss is ordinary. A second without a commit may come of a list that the new ranks could not read.
        let Some(lists) = lists.as_ref().filter(|_| setup.restarts > 1) else { return Some(()) };
        let next_launch = async {
            loop {
                // Commands are for the ranks that are gone.
                if let Order::Launch(launch, queues) = self.orders.recv().await? {
                    return Some((*launch, queues));
                }
            }
        };
        tokio::select! {
            network = lists.replace_lost_files(&setup.network) => match network {
                Ok(network) => setup.network = network,
                Err(error) => return self.give_up(RankEvent::Fatal { reason: error.to_string() }),
            },
            next = next_launch => (self.launch, self.queues) = next?,
        }
        Some(())
    }

    fn give_up(&self, fatal: RankEvent) -> Option<()> {
        self.report(fatal);
        None
    }
}
