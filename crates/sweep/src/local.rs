//! Runs a sweep on this machine, as child processes.

use std::collections::{BTreeMap, VecDeque};
use std::pin::pin;
use std::process::{ExitStatus, Stdio};
use std::time::Instant;

use futures::{Stream, StreamExt};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use ranvier_epoch::Interrupt;
use ranvier_run::Error;
use serde::Deserialize;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::{Child, Command};
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};

use crate::packing::{Running, run_to_widen, threads_to_start};
use crate::{RunState, Sweep, SweepEvent};

/// The exit code of a run that was told to stop.
const STOPPED: i32 = 75;

/// A `ranvier run` that has not ended yet.
struct RunProcess {
    signals: UnboundedSender<Signal>,
    launched: Instant,
    /// The time from which it simulates.
    start_ms: f64,
    running: Running,
    /// It was told to stop, and will be launched again with so many threads, which are set aside for it.
    next_threads: Option<u32>,
    /// Its last output on stderr that was not an event. That explains a failure.
    error_message: Option<String>,
}

/// A line of a process's stderr, or its exit status.
enum ProcessOutput {
    Line(String),
    Ended(std::io::Result<ExitStatus>),
}

/// As much of an event of `--progress json` as matters here.
#[derive(Deserialize)]
#[serde(tag = "event", rename_all = "snake_case")]
enum RunEvent {
    Epoch {
        start_ms: f64,
    },
    Progress {
        simulated_ms: f64,
        until_ms: f64,
        left_s: Option<f64>,
    },
    Warning {
        text: String,
    },
    Waiting {
        text: String,
    },
    #[serde(other)]
    Other,
}

struct LocalScheduler<'a> {
    sweep: &'a mut Sweep,
    waiting: VecDeque<usize>,
    /// By the index of their run.
    processes: BTreeMap<usize, RunProcess>,
    reports: UnboundedSender<(usize, ProcessOutput)>,
    interrupt: Option<Interrupt>,
}

impl Sweep {
    /// Returns once no run is left to try, or with the interrupt that ended the sweep. No process is left then.
    pub async fn run_here(
        &mut self,
        interrupts: impl Stream<Item = Interrupt>,
        mut on_event: impl FnMut(SweepEvent),
    ) -> Result<Option<Interrupt>, Error> {
        let ((reports, mut inbox), mut interrupts) = (unbounded_channel(), pin!(interrupts));
        tokio::select! {
            biased;
            Some(interrupt) = interrupts.next() => return Ok(Some(interrupt)),
            shared = self.share_first_state(&mut on_event) => shared?,
        }
        let waiting = self.unfinished().collect();
        let mut scheduler =
            LocalScheduler { sweep: self, waiting, processes: BTreeMap::new(), reports, interrupt: None };
        loop {
            if scheduler.interrupt.is_none() {
                scheduler.fill_cores()?;
            }
            on_event(SweepEvent::Progress(scheduler.sweep.tally()));
            if scheduler.processes.is_empty() {
                return Ok(scheduler.interrupt);
            }
            tokio::select! {
                // A terminal sends Ctrl-C to the runs too, and their ends must not be taken for failures.
                biased;
                Some(interrupt) = interrupts.next() => scheduler.pass_on(interrupt),
                Some((index, report)) = inbox.recv() => match report {
                    ProcessOutput::Line(line) => scheduler.read(index, line).into_iter().for_each(&mut on_event),
                    ProcessOutput::Ended(status) => scheduler.end(index, status?)?.into_iter().for_each(&mut on_event),
                },
            }
        }
    }
}

impl LocalScheduler<'_> {
    fn free_cores(&self) -> u32 {
        let taken = self.processes.values().map(|it| it.next_threads.unwrap_or(it.running.threads));
        self.sweep.request.cores.saturating_sub(taken.sum())
    }

    fn fill_cores(&mut self) -> Result<(), Error> {
        while let Some(&index) = self.waiting.front() {
            let (useful, cores) = (self.sweep.runs[index].threads, self.sweep.request.cores);
            let Some(threads) = threads_to_start(useful, self.waiting.len(), self.free_cores(), cores) else {
                return Ok(());
            };
            self.waiting.pop_front();
            self.launch(index, threads)?;
        }
        let free = self.free_cores();
        let mut settled: Vec<_> =
            self.processes.values_mut().filter(|it| it.next_threads.is_none()).collect();
        if let Some((place, threads)) =
            run_to_widen(&Vec::from_iter(settled.iter().map(|it| &it.running)), free)
        {
            settled[place].next_threads = Some(threads);
            _ = settled[place].signals.send(Signal::SIGTERM);
        }
        Ok(())
    }

    fn launch(&mut self, index: usize, threads: u32) -> Result<(), Error> {
        let words = self.sweep.command_of(&self.sweep.runs[index], Some(std::process::id().cast_signed()));
        let (program, arguments) = words.split_at(self.sweep.request.command.len());
        let child = Command::from(ranvier_run::own_command(program)?)
            .args(arguments)
            .arg(format!("--threads={threads}"))
            .arg(format!("--memory={}", self.sweep.request.memory_of(threads)))
            .arg("--progress=json")
            .stdin(Stdio::null())
            .stdout(Stdio::null())
            .stderr(Stdio::piped())
            .kill_on_drop(true)
            .spawn()?;
        let (signals, to_send) = unbounded_channel();
        let reports = self.reports.clone();
        tokio::spawn(supervise(child, to_send, move |report| _ = reports.send((index, report))));

        let run = &mut self.sweep.runs[index];
        if run.state == RunState::Unfinished {
            run.state = RunState::Running(0.0);
        }
        let running = Running { threads, most_threads: run.threads.most, build_s: None, left_s: None };
        let launched = Instant::now();
        let process =
            RunProcess { signals, launched, start_ms: 0.0, running, next_threads: None, error_message: None };
        self.processes.insert(index, process);
        Ok(())
    }

    fn pass_on(&mut self, interrupt: Interrupt) {
        self.interrupt = Some(interrupt);
        let signal = if interrupt == Interrupt::Stop { Signal::SIGTERM } else { Signal::SIGINT };
        self.processes.values().for_each(|process| _ = process.signals.send(signal));
    }

    fn read(&mut self, index: usize, line: String) -> Option<SweepEvent> {
        let (process, run) = (self.processes.get_mut(&index)?, &mut self.sweep.runs[index]);
        let warning =
            |text: &str| Some(SweepEvent::Warning { run: run.name.clone(), message: text.to_owned() });
        match serde_json::from_str(&line) {
            Ok(RunEvent::Epoch { start_ms }) => process.start_ms = start_ms,
            Ok(RunEvent::Progress { simulated_ms, until_ms, left_s }) if simulated_ms > process.start_ms => {
                process.running.build_s.get_or_insert(process.launched.elapsed().as_secs_f64());
                process.running.left_s = left_s;
                run.state = RunState::Running(simulated_ms / until_ms);
            }
            Ok(RunEvent::Warning { text } | RunEvent::Waiting { text }) => {
                return warning(text.trim_start_matches("warning: "));
            }
            Ok(_) => {}
            Err(_) => match (line.strip_prefix("warning: "), &mut process.error_message) {
                (Some(text), _) => return warning(text),
                (_, Some(error_message)) if !line.starts_with("error: ") => {
                    *error_message += &format!(" {}", line.trim())
                }
                (_, error_message) => *error_message = Some(line.trim_start_matches("error: ").to_owned()),
            },
        }
        None
    }

    fn end(&mut self, index: usize, status: ExitStatus) -> Result<Option<SweepEvent>, Error> {
        let Some(RunProcess { next_threads, error_message, .. }) = self.processes.remove(&index) else {
            return Ok(None);
        };
        let run = &mut self.sweep.runs[index];
        match next_threads {
            _ if status.success() => run.state = RunState::Finished,
            _ if self.interrupt.is_some() => run.state = RunState::Unfinished,
            Some(threads) if status.code() == Some(STOPPED) => self.launch(index, threads)?,
            _ => {
                return Ok(Some(
                    run.fail(error_message.unwrap_or_else(|| format!("it ended with {status}"))),
                ));
            }
        }
        Ok(None)
    }
}

/// Reads a child's output until it ends, and sends it signals. All signals go through here, so that none is sent after
/// the child has been reaped, when its id may be another's.
async fn supervise(mut child: Child, mut signals: UnboundedReceiver<Signal>, report: impl Fn(ProcessOutput)) {
    let mut lines = BufReader::new(child.stderr.take().expect("it was piped")).split(b'\n');
    loop {
        tokio::select! {
            line = lines.next_segment() => match line {
                Ok(Some(line)) => report(ProcessOutput::Line(String::from_utf8_lossy(&line).into_owned())),
                _ => return report(ProcessOutput::Ended(child.wait().await)),
            },
            Some(signal) = signals.recv() => {
                child.id().and_then(|id| kill(Pid::from_raw(id.cast_signed()), signal).ok());
            }
        }
    }
}
