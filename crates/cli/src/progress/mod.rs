//! Shows a run's progress on stderr: as a bar, as lines for a log, or as JSON for another program.

mod printer;
mod stages;
mod sweep;
mod tracker;

use std::fmt;
use std::io::{self, IsTerminal};
use std::time::{Duration, Instant};

use indicatif::ProgressBar;
use ranvier_epoch::{Error as RunError, Event, Standing};
use ranvier_model::Network;
use ranvier_run::{Error, StallWatch, Wait};
use ranvier_store::RunId;
use serde::Serialize;

use self::printer::{Output, Printer};
pub use self::stages::Stages;
pub use self::sweep::SweepProgress;
use self::tracker::{ProgressReport, ProgressTracker};
use crate::args::ProgressStyle;
use crate::output::{note, printable, too_few};

const LINE_EVERY: Duration = Duration::from_secs(10);
const BAR_LENGTH: u64 = 1000;

pub struct RunProgress {
    tracker: ProgressTracker,
    display: RunDisplay,
    watch: StallWatch,
    launch: Wait,
}

struct RunDisplay {
    /// It is dropped first, so that all is written before a bar is cleared.
    printer: Printer,
    style: Display,
}

enum Display {
    Bar(ProgressBar),
    Lines { last: Instant },
    Json,
    Quiet,
}

/// One line of `--progress json`.
#[derive(Serialize)]
#[serde(tag = "event", rename_all = "snake_case")]
enum ProgressEvent<'a> {
    Epoch {
        run_id: RunId,
        number: u64,
        start_ms: f64,
        reached_ms: f64,
        machines: usize,
        machines_wanted: usize,
        working_machines: usize,
        ranks: u32,
        working_ranks: usize,
        member: bool,
        reason: &'a str,
    },
    Progress(&'a ProgressReport),
    Waiting {
        reason: &'a str,
    },
    Resumed,
    Notice {
        message: &'a str,
    },
    Warning {
        message: &'a str,
    },
    Failed {
        kind: &'a str,
        message: &'a str,
    },
}

/// An event as JSON, with a sentence for people, so that the Python package need not compose its own.
#[derive(Serialize)]
struct JsonLine<'a, N> {
    #[serde(flatten)]
    event: &'a N,
    text: String,
}

impl<N: Serialize> fmt::Display for JsonLine<'_, N> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&serde_json::to_string(self).unwrap_or_default())
    }
}

impl RunProgress {
    /// The `watch` is the one that [`watch`](Self::watch) has given.
    pub fn new(style: ProgressStyle, network: &Network, duration_ms: f64, watch: StallWatch) -> Self {
        let display = RunDisplay { printer: Printer::new(), style: Display::new(style) };
        let launch = watch.wait("for its launch to end");
        Self { tracker: ProgressTracker::new(network, duration_ms), display, watch, launch }
    }

    /// Reports this machine's stalls as warnings.
    pub fn watch(style: ProgressStyle) -> StallWatch {
        StallWatch::new("this machine", move |report| {
            RunDisplay::early(style).show(ProgressEvent::Warning { message: &report })
        })
    }

    pub fn show(&mut self, event: Event) {
        let Self { tracker, display, watch, launch } = self;
        if matches!(event, Event::Opened(_) | Event::Committed { .. }) {
            watch.note_progress();
        }
        match event {
            Event::Epoch {
                run,
                number,
                start,
                reached,
                committed,
                machines,
                machines_wanted,
                working_machines,
                ranks,
                working_ranks,
                member,
                ref reason,
                ..
            } => {
                tracker.restart(start, committed);
                let start_ms = tracker.report.simulated_ms;
                tracker.reach(reached, Instant::now());
                let has_other_count = machines != tracker.report.machines_used;
                (tracker.report.machines_used, tracker.report.machines_wanted) = (machines, machines_wanted);
                display.show(ProgressEvent::Epoch {
                    run_id: run,
                    number,
                    start_ms,
                    reached_ms: tracker.report.simulated_ms,
                    machines,
                    machines_wanted,
                    working_machines,
                    ranks,
                    working_ranks,
                    member,
                    reason,
                });
                if let Some(few) = too_few(machines, machines_wanted).filter(|_| has_other_count) {
                    display.show(ProgressEvent::Warning { message: &format!("the run is {few} ({reason})") });
                }
            }
            Event::Opened(_) => return,
            Event::Standing(Standing { has_progressed, may_stand_still, state }) => {
                if has_progressed || may_stand_still {
                    watch.note_progress();
                }
                return launch.describe(|| state);
            }
            Event::Loading { share } => tracker.report.loaded_share = Some(share),
            Event::Progress { step, waiting_for } => {
                tracker.reach(step, Instant::now());
                tracker.report.waiting_for_rank = waiting_for;
            }
            Event::Committed { step, spikes } => tracker.commit(step, spikes, Instant::now()),
            Event::Waiting(reason) => {
                display.show(ProgressEvent::Waiting { reason: tracker.report.waiting.insert(reason) })
            }
            Event::Resumed => {
                tracker.report.waiting = None;
                display.show(ProgressEvent::Resumed);
            }
            Event::Retired => {}
            Event::Notice(message) => display.show(ProgressEvent::Notice { message: &message }),
            Event::Warning(message) => display.show(ProgressEvent::Warning { message: &message }),
        }
        // A script that steers its run knows how far that is, and may not listen for hours.
        if tracker.report.until_ms.is_finite() {
            display.show(ProgressEvent::Progress(&tracker.report));
        }
    }

    /// With `--progress json`, reports the kind of error that ends the run. The other styles leave that to the error
    /// message.
    pub fn fail(&mut self, error: &Error) {
        self.display.fail(error);
    }

    /// The same for a launch that has no network yet.
    pub fn fail_early(style: ProgressStyle, error: &Error) {
        RunDisplay::early(style).fail(error);
    }

    /// Says what such a launch waits for.
    pub fn wait_early(style: ProgressStyle, reason: &str) {
        RunDisplay::early(style).show(ProgressEvent::Waiting { reason });
    }
}

impl RunDisplay {
    /// One that draws no bar.
    fn early(style: ProgressStyle) -> Self {
        let style = if style == ProgressStyle::Json { Display::Json } else { Display::Quiet };
        Self { printer: Printer::direct(), style }
    }

    fn fail(&mut self, error: &Error) {
        let kind = match error {
            Error::Model(_) | Error::Build(_) => "model",
            Error::Refused(_) | Error::Run(RunError::TooLarge(_)) => "refused",
            Error::Store(_) | Error::Run(RunError::Store(_)) => "store",
            Error::Run(RunError::Request(_)) => "different",
            Error::Run(RunError::Runaway { .. }) => "runaway",
            _ => "other",
        };
        self.show(ProgressEvent::Failed { kind, message: &error.to_string() });
    }

    fn show(&mut self, event: ProgressEvent) {
        use ProgressEvent::{Failed, Progress, Resumed, Waiting, Warning};
        let line = |text: String| Box::new(move || note(text));
        let write: Box<dyn FnOnce() + Send> = match (&mut self.style, &event) {
            (Display::Json, event) => line(JsonLine { event, text: event.sentence() }.to_string()),
            (_, Failed { .. }) | (Display::Bar(_), Waiting { .. } | Resumed) => return,
            (Display::Bar(bar), Progress(report)) => {
                let position = (report.simulated_ms / report.until_ms * BAR_LENGTH as f64) as u64;
                let (bar, message) = (bar.clone(), printable(report));
                Box::new(move || {
                    bar.set_position(position);
                    bar.set_message(message);
                })
            }
            (Display::Bar(bar), _) => {
                let (bar, text) = (bar.clone(), printable(event.sentence()));
                Box::new(move || bar.println(text))
            }
            (Display::Lines { last }, Progress(_)) if last.elapsed() < LINE_EVERY => return,
            (Display::Lines { last }, _) => {
                *last = Instant::now();
                line(event.sentence())
            }
            (Display::Quiet, Warning { .. } | Waiting { .. }) => line(event.sentence()),
            (Display::Quiet, _) => return,
        };
        self.printer.print(Output { write, is_report: matches!(event, Progress(_)) });
    }
}

impl Display {
    fn new(style: ProgressStyle) -> Self {
        match style {
            ProgressStyle::Auto if io::stderr().is_terminal() => Self::Bar(bar()),
            ProgressStyle::Auto | ProgressStyle::Lines => Self::Lines { last: Instant::now() },
            ProgressStyle::Json => Self::Json,
            ProgressStyle::None => Self::Quiet,
        }
    }
}

impl Drop for Display {
    fn drop(&mut self) {
        if let Self::Bar(bar) = self {
            bar.finish_and_clear();
        }
    }
}

impl ProgressEvent<'_> {
    fn sentence(&self) -> String {
        match *self {
            Self::Epoch {
                number,
                start_ms,
                reached_ms,
                machines,
                working_machines,
                ranks,
                member,
                reason,
                ..
            } => {
                let spares = match machines - working_machines {
                    0 => String::new(),
                    idle => format!(", of which {idle} would not help and stand by"),
                };
                let (ranks, machines) = (several(ranks as usize, "rank"), several(machines, "machine"));
                let aside = if member { "" } else { ", without this one" };
                let once = if start_ms < reached_ms { ", once the lost neurons have caught up," } else { "" };
                format!(
                    "epoch {number}: from {reached_ms} ms{once} with {ranks} on {machines}{spares}{aside} ({reason})"
                )
            }
            Self::Progress(report) => report.to_string(),
            Self::Waiting { reason } => format!("waiting {reason}"),
            Self::Resumed => "going on".to_owned(),
            Self::Warning { message } => format!("warning: {message}"),
            Self::Notice { message } | Self::Failed { message, .. } => message.to_owned(),
        }
    }
}

fn several(count: usize, noun: &str) -> String {
    format!("{count} {noun}{}", if count == 1 { "" } else { "s" })
}

fn bar() -> ProgressBar {
    let style = indicatif::ProgressStyle::with_template(
        "{elapsed_precise} {wide_bar:.cyan/blue} {percent:>3}%\n{wide_msg}",
    );
    let style = style.expect("the template is constant").progress_chars("━╸─");
    let bar = ProgressBar::new(BAR_LENGTH).with_style(style).with_message("starting");
    bar.enable_steady_tick(Duration::from_millis(250));
    bar
}
