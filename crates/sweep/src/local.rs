//! Runs a sweep on this machine, as child processes. Each takes one run after the other, and keeps the synapses that they
//! share.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::pin::pin;
use std::time::Instant;

use futures::future::LocalBoxFuture;
use futures::stream::FuturesUnordered;
use futures::{Stream, StreamExt};
use ranvier_epoch::Interrupt;
use ranvier_run::{Error, KeptMachine};
use serde::Deserialize;
use tokio::sync::mpsc::{UnboundedSender, unbounded_channel};

use crate::packing::{Running, run_to_widen, threads_to_start};
use crate::{RunState, Sweep, SweepEvent};

/// The exit code of a run that was told to stop.
const STOPPED: u8 = 75;

/// A `ranvier run` that has not ended yet.
struct RunProcess {
    signals: UnboundedSender<Interrupt>,
    launched: Instant,
    /// The time from which it simulates.
    start_ms: f64,
    running: Running,
    /// It was told to stop, and will be launched again with so many threads, which are set aside for it.
    next_threads: Option<u32>,
    /// Its last output on stderr that was not an event. That explains a failure.
    error_message: Option<String>,
}

/// A line that a run has printed, or its exit code and the process that is free now.
enum ProcessOutput {
    Line(String),
    Ended(Result<u8, String>, Box<KeptMachine>),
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
    launches: FuturesUnordered<LocalBoxFuture<'static, io::Result<()>>>,
    idle: Vec<KeptMachine>,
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
        let (processes, launches, idle) = Default::default();
        let mut scheduler =
            LocalScheduler { sweep: self, waiting, processes, reports, launches, idle, interrupt: None };
        loop {
            if scheduler.interrupt.is_none() {
                scheduler.fill_cores();
            }
            // Their memory is counted as free.
            scheduler.idle.clear();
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
                    ProcessOutput::Ended(exit, machine) => {
                        scheduler.idle.push(*machine);
                        scheduler.end(index, exit).into_iter().for_each(&mut on_event);
                    }
                },
                Some(launched) = scheduler.launches.next() => launched?,
            }
        }
    }
}

impl LocalScheduler<'_> {
    fn free_cores(&self) -> u32 {
        let taken = self.processes.values().map(|it| it.next_threads.unwrap_or(it.running.threads));
        self.sweep.request.cores.saturating_sub(taken.sum())
    }

    fn fill_cores(&mut self) {
        while let Some(&index) = self.waiting.front() {
            let (useful, cores) = (self.sweep.runs[index].threads, self.sweep.request.cores);
            let Some(threads) = threads_to_start(useful, self.waiting.len(), self.free_cores(), cores) else {
                return;
            };
            self.waiting.pop_front();
            self.launch(index, threads);
        }
        let free = self.free_cores();
        let mut settled: Vec<_> =
            self.processes.values_mut().filter(|it| it.next_threads.is_none()).collect();
        if let Some((place, threads)) =
            run_to_widen(&Vec::from_iter(settled.iter().map(|it| &it.running)), free)
        {
            settled[place].next_threads = Some(threads);
            _ = settled[place].signals.send(Interrupt::Stop);
        }
    }

    fn launch(&mut self, index: usize, threads: u32) {
        let memory = self.sweep.request.memory_of(threads);
        let how = [format!("--threads={threads}"), format!("--memory={memory}"), "--progress=json".into()];
        let words = self.sweep.runs[index].words().into_iter().chain(how).collect();
        let ((signals, interrupts), reports) = (unbounded_channel(), self.reports.clone());
        let (idle, command) = (self.idle.pop(), self.sweep.request.command.clone());
        self.launches.push(Box::pin(async move {
            let mut machine = match idle {
                Some(machine) => machine,
                None => KeptMachine::new(command).await?,
            };
            let on_line = |text: &str| {
                text.lines().for_each(|line| _ = reports.send((index, ProcessOutput::Line(line.into()))))
            };
            let exit = machine.launch(words, interrupts, on_line).await;
            _ = reports.send((index, ProcessOutput::Ended(exit, Box::new(machine))));
            Ok(())
        }));

        let run = &mut self.sweep.runs[index];
        if run.state == RunState::Unfinished {
            run.state = RunState::Running(0.0);
        }
        let running = Running { threads, most_threads: run.threads.most, build_s: None, left_s: None };
        let launched = Instant::now();
        let process =
            RunProcess { signals, launched, start_ms: 0.0, running, next_threads: None, error_message: None };
        self.processes.insert(index, process);
    }

    fn pass_on(&mut self, interrupt: Interrupt) {
        self.interrupt = Some(interrupt);
        self.processes.values().for_each(|process| _ = process.signals.send(interrupt));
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

    fn end(&mut self, index: usize, exit: Result<u8, String>) -> Option<SweepEvent> {
        let RunProcess { next_threads, error_message, .. } = self.processes.remove(&index)?;
        let run = &mut self.sweep.runs[index];
        match (next_threads, exit) {
            (_, Ok(0)) => run.state = RunState::Finished,
            _ if self.interrupt.is_some() => run.state = RunState::Unfinished,
            (Some(threads), Ok(STOPPED)) => self.launch(index, threads),
            (_, Ok(code)) => {
                return Some(
                    run.fail(error_message.unwrap_or(format!("it ended with the exit code {code}"))),
                );
            }
            (_, Err(fate)) => return Some(run.fail(fate)),
        }
        None
    }
}
