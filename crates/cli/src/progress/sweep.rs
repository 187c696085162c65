//! Shows a sweep's progress, in the same styles as a run's.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use indicatif::HumanDuration;
use ranvier_sweep::{RunCounts, SweepEvent};

use super::printer::{Output, Printer};
use super::{BAR_LENGTH, Display, JsonLine, LINE_EVERY};
use crate::args::ProgressStyle;
use crate::output::{note, printable};

/// Each run reports its progress many times a second, so the sweep's JSON events are limited to this interval.
const JSON_EVERY: Duration = Duration::from_millis(200);

pub struct SweepProgress {
    /// It is dropped first, so that all is written before a bar is cleared.
    printer: Printer,
    display: Display,
    /// When the first progress event came, and the share of the sweep that earlier launches had already done.
    first: Option<(Instant, f64)>,
    last_json: Option<Instant>,
    /// For each warning, its runs and how many of them have been named. One about the model comes from all runs.
    warnings: BTreeMap<String, (Vec<String>, usize)>,
    /// Until then even a new warning is held back, since the same is about to come from other runs.
    is_prepared: bool,
}

impl SweepProgress {
    pub fn new(style: ProgressStyle) -> Self {
        Self {
            printer: Printer::new(),
            display: Display::new(style),
            first: None,
            last_json: None,
            warnings: BTreeMap::new(),
            is_prepared: false,
        }
    }

    pub fn show(&mut self, event: SweepEvent) {
        let SweepEvent::Warning { run, message } = &event else { return self.print(event) };
        let (runs, named) = self.warnings.entry(message.clone()).or_default();
        runs.extend(Some(run.clone()).filter(|run| !runs.contains(run)));
        if self.is_prepared && *named == 0 {
            *named = 1;
            self.print(event);
        }
    }

    /// Shows each warning with those of its runs that have not been named. Call it once the sweep is prepared, and at its end.
    pub fn sum_up_warnings(&mut self) {
        let mut due = Vec::new();
        for (message, (runs, named)) in
            self.warnings.iter_mut().filter(|(_, (runs, named))| *named < runs.len())
        {
            due.push(SweepEvent::Warning { run: runs[*named..].join(", "), message: message.clone() });
            *named = runs.len();
        }
        due.into_iter().for_each(|event| self.print(event));
        self.is_prepared = true;
    }

    fn print(&mut self, event: SweepEvent) {
        let text = match &event {
            SweepEvent::Progress(tally) => return self.show_tally(tally, &event),
            SweepEvent::Warning { run, message } => format!("warning: {run}: {message}"),
            SweepEvent::Failed { run, message } => format!("{run} failed: {message}"),
            SweepEvent::Submitted { job, runs } => format!("submitted {runs} runs to Slurm as job {job}"),
        };
        let write: Box<dyn FnOnce() + Send> = match &self.display {
            Display::Json => line(JsonLine { event: &event, text }.to_string()),
            Display::Bar(bar) => {
                let bar = bar.clone();
                Box::new(move || bar.println(printable(text)))
            }
            Display::Lines { .. } | Display::Quiet => line(text),
        };
        self.printer.print(Output { write, is_report: false });
    }

    fn show_tally(
        &mut self,
        &RunCounts { runs, finished, failed, running, share }: &RunCounts,
        event: &SweepEvent,
    ) {
        let is_first = self.first.is_none();
        let (began, share_before) = *self.first.get_or_insert((Instant::now(), share));
        let mut text = format!("{finished} of {runs} runs finished, {running} running");
        if failed > 0 {
            text += &format!(", {failed} failed");
        }
        let left_s = began.elapsed().as_secs_f64() * (1.0 - share) / (share - share_before);
        if let Ok(left) = Duration::try_from_secs_f64(left_s)
            && share - share_before > 0.01
            && share < 1.0
        {
            text += &format!(", about {} left", HumanDuration(left));
        }
        let write: Box<dyn FnOnce() + Send> = match &mut self.display {
            Display::Bar(bar) => {
                let bar = bar.clone();
                Box::new(move || {
                    bar.set_position((share * BAR_LENGTH as f64) as u64);
                    bar.set_message(text);
                })
            }
            Display::Lines { last } if is_first || last.elapsed() >= LINE_EVERY => {
                *last = Instant::now();
                line(text)
            }
            Display::Json
                if running == 0 || self.last_json.is_none_or(|last| last.elapsed() >= JSON_EVERY) =>
            {
                self.last_json = Some(Instant::now());
                line(JsonLine { event, text }.to_string())
            }
            _ => return,
        };
        self.printer.print(Output { write, is_report: true });
    }
}

fn line(text: String) -> Box<dyn FnOnce() + Send> {
    Box::new(move || note(text))
}
