//! A machine on this host that is kept for one launch after the other, as for the runs of a sweep.

use std::ffi::OsString;
use std::io::{self, Write};
use std::process::{Child, Stdio};

use ranvier_epoch::Interrupt;
use tokio::sync::mpsc::UnboundedReceiver;

use super::ControlError;
use super::machines::{Machines, News, Script};
use super::port::Port;
use crate::StallWatch;
use crate::control::Invitation;
use crate::host::own_command;

/// Its ranks keep the synapses that one launch shares with the next. Dropping this ends its processes.
pub struct KeptMachine {
    machines: Machines,
    /// What starts the `ranvier` command.
    command: Vec<OsString>,
    process: Option<Child>,
}

/// A [`KeptMachine`] during one launch.
struct Launching<'a, F> {
    command: &'a [OsString],
    process: &'a mut Option<Child>,
    /// A launch has one process at most, and ends with that.
    may_start: bool,
    on_line: F,
}

impl KeptMachine {
    /// It starts the `command` at its first launch.
    pub async fn new(command: Vec<OsString>) -> io::Result<Self> {
        Ok(Self {
            machines: Machines::new(Port::local().await?, StallWatch::default()),
            command,
            process: None,
        })
    }

    /// Carries out a command line, without the program's name, and tells `on_line` what that prints. It gives the exit code,
    /// or else says what has become of the process. One that has lost only its connection commits its steps and calls again,
    /// and the launch then goes on.
    pub async fn launch(
        &mut self,
        words: Vec<String>,
        mut interrupts: UnboundedReceiver<Interrupt>,
        on_line: impl FnMut(&str),
    ) -> Result<u8, String> {
        let Self { machines, command, process } = self;
        let (mut script, mut interrupted) = (Launching { command, process, may_start: true, on_line }, None);
        machines.launch(words.clone());
        loop {
            let news = tokio::select! {
                Some(interrupt) = interrupts.recv() => {
                    machines.interrupt(*interrupted.insert(interrupt));
                    continue;
                }
                news = machines.next(&mut script) => news,
            };
            match news {
                Ok(News::Finished) => return Ok(0),
                Ok(News::Failed(exit)) => return Ok(exit),
                Ok(News::Died) => {
                    script.may_start = false;
                    machines.launch(words.clone());
                    interrupted.into_iter().for_each(|interrupt| machines.interrupt(interrupt));
                }
                Err(ControlError::MachinesGone) => {
                    machines.end_launch(Interrupt::Abort);
                    // That is said only of a process that has ended.
                    let status = process.take().and_then(|mut process| process.try_wait().ok()?);
                    return Err(
                        status.map_or("it has ended".into(), |status| format!("it ended with {status}"))
                    );
                }
                Ok(_) => {}
                Err(error) => return Err(error.to_string()),
            }
        }
    }
}

impl Drop for KeptMachine {
    /// Between two launches it has nothing to save, and its ranks end with it.
    fn drop(&mut self) {
        if let Some(process) = &mut self.process {
            process.kill().and_then(|()| process.wait()).ok();
        }
    }
}

impl<F: FnMut(&str)> Script for Launching<'_, F> {
    fn start_machines(&mut self, invitation: &Invitation) -> Result<(), ControlError> {
        if !std::mem::take(&mut self.may_start) {
            return Err(ControlError::MachinesGone);
        }
        let mut command = own_command(self.command)?;
        // Whatever has started our own process has not started this one.
        crate::Launcher::NUMBERS_OF_TASKS.iter().for_each(|name| _ = command.env_remove(name));
        let process = command
            .args(["serve", "/dev/stdin", &invitation.controller_id().to_string()])
            .stdin(Stdio::piped())
            .stdout(Stdio::null())
            .spawn()?;
        let mut pipe = self.process.insert(process).stdin.take().expect("it was piped");
        Ok(pipe.write_all(&serde_json::to_vec(invitation).expect("it is plain data"))?)
    }

    fn are_machines_running(&mut self) -> Result<bool, ControlError> {
        Ok(self.process.as_mut().map(Child::try_wait).transpose()?.is_some_and(|ended| ended.is_none()))
    }

    /// A signal to the machine stops only the run that it is computing.
    fn heed_stop(&mut self) -> Result<(), ControlError> {
        Ok(())
    }

    fn show(&mut self, line: &str) -> Result<(), ControlError> {
        (self.on_line)(line);
        Ok(())
    }
}
