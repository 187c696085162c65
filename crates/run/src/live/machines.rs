//! The controller's connections to its machines, and the launch that they are serving.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use ranvier_crypto::PublicKey;
use ranvier_epoch::{Command, Interrupt, Joined, Reply, SteeringState};
use ranvier_model::Step;
use ranvier_store::{ExpectedRun, RunId};
use tokio::sync::mpsc::UnboundedSender;
use tokio::time::{sleep, timeout};

use super::ControlError;
use super::port::{ConnectionEvent, Port};
use crate::StallWatch;
use crate::control::{FromController, Invitation, LaunchOrder, ToController};

/// While no machine is connected, the script is asked this often whether any is on its way.
const LOOK_EVERY: Duration = Duration::from_millis(10);
/// While no machine says anything, each is asked for a sign of life this often.
const PING_EVERY: Duration = Duration::from_secs(1);
/// A machine that has been awaited in vain for so long counts as frozen until its next word.
const LONGEST_SILENCE: Duration = Duration::from_secs(5);
/// Machines that die this often without a commit will not do better next time.
const MOST_STARTS: u32 = 5;

/// The report of a stall describes at most so many machines.
const MOST_DESCRIBED: usize = 8;

/// What a controller needs of the program that it is a part of.
pub trait Script {
    /// Starts the command `serve` with this invitation on each machine. It must end when the script does.
    fn start_machines(&mut self, invitation: &Invitation) -> Result<(), ControlError>;

    /// Whether what was last started is still running.
    fn are_machines_running(&mut self) -> Result<bool, ControlError>;

    /// Whether that has ended by SIGKILL, which says nothing of how another start would go.
    fn were_machines_killed(&mut self) -> Result<bool, ControlError> {
        Ok(false)
    }

    /// The last machine has left because it got a signal, and others are about to be started. An error prevents that.
    fn heed_stop(&mut self) -> Result<(), ControlError>;

    /// A machine has printed this line.
    fn show(&mut self, line: &str) -> Result<(), ControlError>;
}

/// What the machines have to say of the present launch.
pub enum News {
    /// The store has its model, as that of this run.
    Opened(RunId),
    Joined(usize, Joined),
    Reply(Reply),
    Committed(Step),
    /// One machine has reached the end.
    Finished,
    /// All have given up or were stopped, the last with this exit code.
    Failed(u8),
    /// A machine has seen another launch commit.
    Overtaken,
    /// The last is gone without a word. Launching again starts others.
    Died,
}

pub struct Machines {
    /// The run that they have worked on, with as much of its log as is known. That tells it from a backup of itself.
    pub run: Option<ExpectedRun>,
    /// The last that any launch has opened, even if that has failed.
    pub opened: Option<RunId>,
    /// Why the latest launch has ended, if that was for a step that the model cannot take.
    pub dead_end: Option<String>,
    /// It hears of all progress that they make.
    pub watch: StallWatch,
    /// That of an open-ended launch, for the report of a stall in the next wait.
    pub steering: Option<SteeringState>,
    pub port: Port,
    /// What has come between two calls of the script, and waits for the next.
    put_off: VecDeque<(usize, ConnectionEvent)>,
    connections: BTreeMap<usize, Connection>,
    /// The number of the latest launch.
    number: u64,
    /// That launch, until it has ended.
    launch: Option<Launch>,
    /// The most machines that were connected at one time since they were started.
    most_machines: usize,
    /// Whether any machine has been admitted since the last were started.
    has_called: bool,
    /// Whether the last of those that has gone left because it got a signal.
    is_stopped: bool,
    /// Since the last commit.
    starts: u32,
}

#[derive(Default)]
struct Launch {
    words: Vec<String>,
    /// Known once a machine has opened it, so that guests can take the model from the store.
    run: Option<RunId>,
    interrupt: Option<Interrupt>,
    /// The exit code of the last machine that has left it, unless that one died.
    exit: Option<u8>,
    /// Whether any machine has left it, or died.
    has_lost_a_machine: bool,
}

struct Connection {
    sender: UnboundedSender<FromController>,
    key: PublicKey,
    /// `None` for a connection that carries instructions.
    machine: Option<MachineState>,
}

#[derive(Default)]
struct MachineState {
    /// Whether it waits for a launch.
    is_ready: bool,
    is_guest: bool,
    /// Whether it has said that it leaves because of a signal.
    is_stopped: bool,
    /// The numbers of the last launch that it was given, and of the last that it has ended.
    given: u64,
    ended: u64,
    /// That of the last launch for which it was asked to sign in.
    asked_to_sign_in: u64,
    /// How long it has been awaited since its last word. Time passes for this only while the controller listens.
    silence: Duration,
    /// What it has last said of its protocol.
    state: String,
}

impl MachineState {
    fn is_frozen(&self) -> bool {
        self.silence >= LONGEST_SILENCE
    }
}

impl Machines {
    /// For those that call at this `port`.
    pub fn new(port: Port, watch: StallWatch) -> Self {
        let (
            put_off,
            connections,
            number,
            launch,
            most_machines,
            has_called,
            is_stopped,
            starts,
            run,
            opened,
        ) = Default::default();
        Self {
            watch,
            steering: None,
            dead_end: None,
            port,
            put_off,
            connections,
            number,
            launch,
            most_machines,
            has_called,
            is_stopped,
            starts,
            run,
            opened,
        }
    }

    /// Takes note of the latest word on the run.
    pub fn see(&mut self, run: ExpectedRun) {
        self.run = Some(self.run.map_or(run, |known| known.followed_by(run)));
    }

    /// Whether a launch has begun and not ended.
    pub fn is_launched(&self) -> bool {
        self.launch.is_some()
    }

    /// Has all machines carry out this command line, also those that come later.
    pub fn launch(&mut self, words: Vec<String>) {
        self.end_launch(Interrupt::Abort);
        (self.number, self.dead_end) = (self.number + 1, None);
        self.launch = Some(Launch { words, ..Launch::default() });
        self.hand_out_launch();
    }

    /// Passes an interrupt on to the machines of the present launch, also to those that come later.
    pub fn interrupt(&mut self, interrupt: Interrupt) {
        let Some(launch) = &mut self.launch else { return };
        launch.interrupt = Some(interrupt);
        for connection in self.connections.values().filter(|it| it.machine.is_some()) {
            connection.sender.send(FromController::Interrupt(self.number, interrupt)).ok();
        }
    }

    /// The same, and the launch is over without a wait for them.
    pub fn end_launch(&mut self, interrupt: Interrupt) {
        self.interrupt(interrupt);
        self.launch = None;
    }

    /// For the ranks at the other end of a connection.
    pub fn command(&self, connection: usize, command: Command) {
        if let Some(Connection { sender, .. }) = self.connections.get(&connection) {
            sender.send(FromController::Command(command)).ok();
        }
    }

    /// Waits for news of the present launch, and starts the machines if none is running. Dropping the future loses nothing.
    pub async fn next(&mut self, script: &mut dyn Script) -> Result<News, ControlError> {
        let (wait, steering) = (self.watch.wait("for its machines"), self.steering.take());
        loop {
            wait.describe(|| self.describe(steering));
            let (id, event) = if let Some(event) = self.put_off.pop_front() {
                event
            } else if self.able_machines().next().is_none() && self.port.inbox.is_empty() {
                self.await_first(script).await?
            } else if let Ok(event) = timeout(PING_EVERY, self.port.inbox.recv()).await {
                event.expect("the listener never ends")
            } else if let Some(news) = self.ping() {
                return Ok(news);
            } else {
                continue;
            };
            if let Some(news) = self.handle(id, event, script)? {
                return Ok(news);
            }
        }
    }

    /// Between two calls of the script: takes in what has arrived, and offers each machine that has begun an epoch to `join`. If that
    /// declines, the news waits for [`next`](Self::next), like all other.
    pub fn poll_joined(&mut self, mut join: impl FnMut(usize, Joined) -> bool) {
        while let Ok((id, event)) = self.port.inbox.try_recv() {
            match event {
                ConnectionEvent::Opened(sender, key) => {
                    self.connections.insert(id, Connection { sender, key, machine: None });
                    self.has_called = true;
                }
                ConnectionEvent::Message(ToController::Joined(number, joined))
                    if number == self.number && self.is_launched() && self.trusts(id) && join(id, joined) => {
                }
                // These would pile up for as long as the script does something else.
                ConnectionEvent::Message(ToController::Standing(_)) => {}
                other => self.put_off.push_back((id, other)),
            }
        }
    }

    /// A launch whose machines are all frozen is waited for, since they may only be paused.
    fn ping(&mut self) -> Option<News> {
        for Connection { sender, machine, .. } in self.connections.values_mut() {
            if let Some(machine) = machine.as_mut().filter(|it| !it.is_frozen()) {
                machine.silence += PING_EVERY;
                sender.send(FromController::Ping).ok();
            }
        }
        if self.launch.as_ref()?.has_lost_a_machine { self.end_if_deserted() } else { None }
    }

    /// Waits until no machine is at work on the latest launch, but not for longer than `patience`.
    pub async fn settle(&mut self, script: &mut dyn Script, patience: Duration) -> Result<(), ControlError> {
        let latest = self.number;
        let is_at_work = |it: &MachineState| it.given == latest && it.ended < latest && !it.is_frozen();
        let settling = async {
            while self.machines().any(is_at_work) {
                let (id, event) = match self.put_off.pop_front() {
                    Some(event) => event,
                    None => self.port.inbox.recv().await.expect("the listener never ends"),
                };
                self.handle(id, event, script)?;
            }
            Ok(())
        };
        timeout(patience, settling).await.unwrap_or_else(|_| {
            let machines = self.connections.values_mut().filter_map(|it| it.machine.as_mut());
            machines.filter(|it| is_at_work(it)).for_each(|it| it.silence += patience);
            Ok(())
        })
    }

    async fn await_first(
        &mut self,
        script: &mut dyn Script,
    ) -> Result<(usize, ConnectionEvent), ControlError> {
        let _wait = self.watch.wait("for the first to call, while the command that starts them is running");
        loop {
            if !script.are_machines_running()? {
                if std::mem::take(&mut self.is_stopped) {
                    script.heed_stop()?;
                }
                let has_never_called =
                    self.starts > 0 && !self.has_called && !script.were_machines_killed()?;
                if has_never_called || self.starts >= MOST_STARTS {
                    (self.launch, self.starts) = (None, 0);
                    return Err(ControlError::MachinesGone);
                }
                (self.most_machines, self.has_called) = (self.machines().count(), false);
                // A start that Ctrl-C cuts short says nothing of the machines.
                let starts = std::mem::take(&mut self.starts) + 1;
                script.start_machines(&self.port.invitation)?;
                self.starts = starts;
            }
            tokio::select! {
                Some(event) = self.port.inbox.recv() => return Ok(event),
                () = sleep(LOOK_EVERY) => {}
            }
        }
    }

    fn handle(
        &mut self,
        id: usize,
        event: ConnectionEvent,
        script: &mut dyn Script,
    ) -> Result<Option<News>, ControlError> {
        let message = match event {
            ConnectionEvent::Opened(sender, key) => {
                self.connections.insert(id, Connection { sender, key, machine: None });
                // Its first word may yet be damaged on its way.
                self.has_called = true;
                return Ok(None);
            }
            ConnectionEvent::Closed => {
                let machine = self.connections.remove(&id).and_then(|connection| connection.machine);
                if let Some(machine) = machine.as_ref().filter(|it| !it.is_guest) {
                    self.is_stopped = machine.is_stopped;
                }
                let Some(machine) = machine.filter(|it| it.given == self.number) else { return Ok(None) };
                if let Some(launch) = self.launch.as_mut().filter(|_| machine.ended < self.number) {
                    (launch.exit, launch.has_lost_a_machine) = (None, true);
                }
                return Ok(self.end_if_deserted());
            }
            ConnectionEvent::Message(message) => message,
        };
        let (latest, is_launched, is_trusted) = (self.number, self.is_launched(), self.trusts(id));
        let Connection { machine, key, .. } = self.connections.get_mut(&id).expect("it has been opened");
        machine.iter_mut().for_each(|it| it.silence = Duration::ZERO);
        match (&message, machine.as_mut()) {
            _ if is_trusted => {}
            (ToController::Ready { .. }, Some(it)) if it.asked_to_sign_in > 0 => {
                self.port.admission.check_sign_in(*key)
            }
            (ToController::Ready { .. } | ToController::Back, _) => {}
            // A signal may reach one of the script's own machines before its first launch in a new store.
            (ToController::Stopped, Some(it)) if it.given > 0 => {}
            (ToController::Ended(..), Some(it)) => {
                it.ended = it.given;
                return Ok(None);
            }
            _ => return Ok(None),
        }
        if let ToController::Reply(_) | ToController::Committed(..) | ToController::Ended(_, 0, _) = message {
            self.watch.note_progress();
        }
        match message {
            ToController::Standing(standing) => {
                machine.get_or_insert_default().state = standing.state;
                if standing.has_progressed {
                    self.watch.note_progress();
                }
            }
            ToController::Ready { is_guest } => {
                let machine = machine.get_or_insert_default();
                (machine.is_ready, machine.is_guest) = (true, is_guest);
                self.most_machines = self.most_machines.max(self.machines().count());
                self.hand_out_launch();
            }
            ToController::Opened(number, run) if number == latest => {
                self.launch.iter_mut().for_each(|launch| launch.run = Some(run));
                self.opened = Some(run);
                self.hand_out_launch();
                return Ok(Some(News::Opened(run)));
            }
            ToController::Line(number, line) if number == latest => script.show(&line)?,
            ToController::Ended(number, exit, run) => {
                machine.get_or_insert_default().ended = number;
                run.into_iter().filter(|_| number == latest && exit == 0).for_each(|run| self.see(run));
                if number == latest && is_launched && exit == 0 {
                    (self.launch, self.starts) = (None, 0);
                    return Ok(Some(News::Finished));
                } else if let Some(launch) = self.launch.as_mut().filter(|_| number == latest) {
                    (launch.exit, launch.has_lost_a_machine) = (Some(exit), true);
                    return Ok(self.end_if_deserted());
                }
            }
            ToController::Joined(number, joined) if number == latest && is_launched => {
                return Ok(Some(News::Joined(id, joined)));
            }
            ToController::Committed(number, step) if number == latest && is_launched => {
                self.starts = 0;
                return Ok(Some(News::Committed(step)));
            }
            ToController::Overtaken(number) if number == latest && is_launched => {
                return Ok(Some(News::Overtaken));
            }
            ToController::DeadEnd(number, reason) if number == latest => self.dead_end = Some(reason),
            ToController::Stopped => machine.get_or_insert_default().is_stopped = true,
            ToController::Back => _ = self.connections[&id].sender.send(FromController::Welcome),
            ToController::Reply(reply) if is_launched => return Ok(Some(News::Reply(reply))),
            _ => {}
        }
        Ok(None)
    }

    /// The state of the present launch and of its machines, with any `steering`, in lines for people.
    fn describe(&self, steering: Option<SteeringState>) -> String {
        let launch = match &self.launch {
            Some(Launch { run: Some(run), .. }) => format!("has opened run {run}"),
            Some(_) => "has opened no run".into(),
            None => "has ended".into(),
        };
        let mut lines = vec![format!(
            "launch {} {launch}; {} machines are connected",
            self.number,
            self.machines().count()
        )];
        lines.extend(steering.map(|it| it.to_string()));
        for machine @ MachineState { given, ended, state, .. } in self.machines().take(MOST_DESCRIBED) {
            let kind = if machine.is_guest { "a guest" } else { "a machine" };
            let answers = if machine.is_frozen() { "does not answer" } else { "answers" };
            lines.push(format!(
                "{kind} that {answers} was given launch {given}, and has ended launch {ended}"
            ));
            lines.extend(state.lines().map(|line| format!("  {line}")));
        }
        lines.join("\n")
    }

    fn machines(&self) -> impl Iterator<Item = &MachineState> {
        self.connections.values().filter_map(|connection| connection.machine.as_ref())
    }

    /// Those that can work on the present launch as it stands.
    fn able_machines(&self) -> impl Iterator<Item = &MachineState> {
        let is_opened = self.launch.as_ref().is_some_and(|launch| launch.run.is_some());
        let trusted = self.connections.values().filter(|it| self.port.admission.trusts(it.key));
        trusted.filter_map(|it| it.machine.as_ref()).filter(move |machine| is_opened || !machine.is_guest)
    }

    fn trusts(&self, connection: usize) -> bool {
        self.connections.get(&connection).is_some_and(|it| self.port.admission.trusts(it.key))
    }

    fn hand_out_launch(&mut self) {
        // One that has missed a whole launch is not waited for either.
        let is_there = |it: &&MachineState| !it.is_frozen() && (it.is_ready || it.given + 1 >= self.number);
        let lost_machines = self.most_machines - self.machines().filter(is_there).count();
        let (number, Some(Launch { words, run, interrupt, .. })) = (self.number, &self.launch) else {
            return;
        };
        for Connection { sender, key, machine } in self.connections.values_mut() {
            let Some(machine) = machine.as_mut().filter(|it| it.is_ready && it.given < number) else {
                continue;
            };
            if !self.port.admission.trusts(*key) {
                // A guest serves only the store that it was started for.
                if !machine.is_guest && machine.asked_to_sign_in < number {
                    (machine.is_ready, machine.asked_to_sign_in) = (false, number);
                    sender.send(FromController::SignIn(self.port.folder.clone().into())).ok();
                }
            } else if run.is_some() || !machine.is_guest {
                (machine.is_ready, machine.given) = (false, number);
                sender
                    .send(FromController::Launch(LaunchOrder {
                        number,
                        words: words.clone(),
                        run: *run,
                        lost_machines,
                    }))
                    .ok();
                interrupt.iter().for_each(|&it| drop(sender.send(FromController::Interrupt(number, it))));
            }
        }
    }

    /// Ends the launch if no machine is left that works on it or is yet to.
    fn end_if_deserted(&mut self) -> Option<News> {
        if self.able_machines().any(|machine| machine.ended < self.number && !machine.is_frozen()) {
            return None;
        }
        // One that is frozen may yet wake.
        self.interrupt(Interrupt::Abort);
        let exit = self.launch.take()?.exit;
        Some(exit.map_or(News::Died, News::Failed))
    }
}
