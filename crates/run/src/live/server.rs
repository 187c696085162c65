//! A machine's side: it carries out a controller's launches one after the other, and keeps its ranks in between.

use std::io;
use std::time::Duration;

use futures::{Stream, stream};
use ranvier_epoch::Interrupt;
use ranvier_store::{ExpectedRun, RunId};
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender};

use crate::control::{ControllerLink, FromController, Invitation, LaunchOrder, ToController};
use crate::host;
use crate::launch::Resident;
use crate::local_ranks::RankProcesses;

/// A controller that does not take a machine's last words in this time is not waited for.
const LAST_WORDS: Duration = Duration::from_secs(2);

/// A machine's connection to its controller, with its ranks.
pub struct Server {
    link: ControllerLink,
    ranks: RankProcesses,
    invitation: Invitation,
    /// Whether it was started by hand.
    is_guest: bool,
    tested_store: Option<String>,
    /// What was available before any rank took its share.
    memory_bytes: u64,
}

/// What a launch takes over from the machine that serves it.
pub struct Served<'a> {
    /// The command line, without the program's name.
    pub words: Vec<String>,
    /// For a machine that was started by hand, the run that has the launch's model by now.
    pub run: Option<RunId>,
    /// Tells the controller what the command prints.
    pub printer: LinePrinter,
    /// The controller's interrupts. If its connection ends, that is a request to stop.
    pub interrupts: Interrupts<'a>,
    /// The ranks, and what is known of the other machines.
    pub resident: Resident<'a>,
}

/// Sends lines to the controller.
#[derive(Clone)]
pub struct LinePrinter(u64, UnboundedSender<ToController>);

/// The controller's interrupts of one launch.
pub struct Interrupts<'a>(u64, &'a mut UnboundedReceiver<io::Result<FromController>>);

impl Server {
    /// Calls the controller. It needs a tokio runtime.
    pub fn new(invitation: Invitation) -> Self {
        Self::of(invitation, false)
    }

    pub(super) fn of(invitation: Invitation, is_guest: bool) -> Self {
        let (link, ranks) =
            (ControllerLink::for_launches(invitation.clone()), RankProcesses::serving(invitation.clone()));
        Self { link, ranks, invitation, is_guest, tested_store: None, memory_bytes: host::memory_bytes() }
    }

    /// Waits for the next launch. `None` once the controller is gone.
    pub async fn next_launch(&mut self) -> io::Result<Option<Served<'_>>> {
        let Some(LaunchOrder { number, words, run, lost_machines }) = self.next_order().await? else {
            return Ok(None);
        };
        let &mut Self {
            ref mut link, ref mut ranks, ref invitation, ref mut tested_store, memory_bytes, ..
        } = self;
        Ok(Some(Served {
            words,
            run,
            printer: LinePrinter(number, link.sender.clone()),
            interrupts: Interrupts(number, &mut link.messages),
            resident: Resident {
                ranks,
                controller: link.sender.clone(),
                launch: number,
                invitation,
                tested_store,
                lost_machines,
                memory_bytes,
            },
        }))
    }

    /// If the connection ends, this machine calls again as a new one. Its ranks end first, since the script may be gone.
    async fn next_order(&mut self) -> io::Result<Option<LaunchOrder>> {
        let mut has_called_again = false;
        loop {
            self.link.sender.send(ToController::Ready { is_guest: self.is_guest }).ok();
            while let Some(message) = self.link.messages.recv().await {
                match message {
                    Ok(FromController::Launch(order)) => return Ok(Some(order)),
                    Ok(FromController::SignIn(folder)) if !self.is_guest => {
                        self.invitation.sign_in(folder.as_ref()).map_err(|error| {
                            io::Error::new(
                                error.kind(),
                                format!("cannot write in {}: {error}", folder.display()),
                            )
                        })?;
                        self.link.sender.send(ToController::Ready { is_guest: false }).ok();
                    }
                    Ok(_) => {}
                    Err(_) if has_called_again => return Ok(None),
                    Err(error) => return Err(error),
                }
            }
            self.ranks.dismiss();
            has_called_again = self.link.call_again(&self.invitation).await;
            if !has_called_again {
                return Ok(None);
            }
        }
    }

    /// Tells the controller that this machine leaves because of a signal, so that it is not started again as a lost one is.
    pub fn announce_stop(&self) {
        self.link.sender.send(ToController::Stopped).ok();
    }

    /// Ends the ranks, and sends what is left to say.
    pub async fn leave(self) {
        let Self { link: ControllerLink { sender, task, .. }, ranks, .. } = self;
        drop((ranks, sender));
        if !task.is_finished() {
            tokio::time::timeout(LAST_WORDS, task).await.ok();
        }
    }
}

impl LinePrinter {
    /// Never blocks.
    pub fn print(&self, line: String) {
        self.1.send(ToController::Line(self.0, line)).ok();
    }

    /// Says that the launch has ended with this exit code, in this run if it has come to one.
    pub fn end(self, exit: u8, run: Option<ExpectedRun>) {
        self.1.send(ToController::Ended(self.0, exit, run)).ok();
    }
}

impl<'a> Interrupts<'a> {
    /// They end with the connection to the controller.
    pub fn into_stream(self) -> impl Stream<Item = Interrupt> + 'a {
        stream::unfold(Some(self), async |state| {
            let Self(launch, messages) = state?;
            loop {
                match messages.recv().await {
                    Some(Ok(FromController::Interrupt(number, interrupt))) if number == launch => {
                        return Some((interrupt, Some(Self(launch, messages))));
                    }
                    Some(_) => {}
                    None => return Some((Interrupt::ControllerLost, None)),
                }
            }
        })
    }
}
