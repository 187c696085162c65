//! Printing that returns an error, where `println!` would panic, if the output is closed.
//!
//! Notes, names and messages may come from a colleague's store, so no text is printed with its control characters.

use std::fmt::Display;
use std::io::{self, BufWriter, StdoutLock, Write};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Mutex, PoisonError, mpsc};
use std::thread;
use std::time::Duration;

use ranvier_export::csv_line;
pub use ranvier_export::printable;
use ranvier_run::{LinePrinter, NUMERICS_VERSION, Results};
use serde::Serialize;

/// While this process serves a script's launch, its notes and its JSON go to that script.
static SCRIPT: Mutex<Option<LinePrinter>> = Mutex::new(None);

pub fn redirect(to: Option<LinePrinter>) {
    *SCRIPT.lock().unwrap_or_else(PoisonError::into_inner) = to;
}

/// The script that gets what is printed, if there is one.
fn script() -> Option<LinePrinter> {
    SCRIPT.lock().unwrap_or_else(PoisonError::into_inner).clone()
}

/// How long a command that has failed waits for the reader of its stderr.
const PATIENCE_WITH_A_READER: Duration = Duration::from_secs(20);

/// Whether this is a process of an MPI job. That ends by its own timeout if its main thread hangs, and says so.
pub static IS_WATCHED: AtomicBool = AtomicBool::new(false);

/// A [`note`] that does not keep the command from ending.
pub fn last_note(line: String) {
    if IS_WATCHED.load(Ordering::Relaxed) {
        return note(line);
    }
    let ((written, is_written), copy) = (mpsc::channel(), line.clone());
    let write = move || {
        note(copy);
        written.send(())
    };
    match thread::Builder::new().spawn(write) {
        Ok(_) => _ = is_written.recv_timeout(PATIENCE_WITH_A_READER),
        Err(_) => note(line),
    }
}

/// A line on stderr, written whole so that those of several machines do not mix.
pub fn note(line: impl Display) {
    match script() {
        Some(script) => script.print(printable(line)),
        None => _ = io::stderr().write_all(format!("{}\n", printable(line)).as_bytes()),
    }
}

pub fn print_json(object: &impl Serialize) -> io::Result<()> {
    let line = printable(serde_json::to_string(object)?);
    match script() {
        Some(script) => script.print(line),
        None => writeln!(io::stdout(), "{line}")?,
    }
    Ok(())
}

/// Labelled lines for people.
pub fn print_table(rows: impl IntoIterator<Item = (&'static str, String)>) -> io::Result<()> {
    rows.into_iter().try_for_each(|(label, value)| {
        // A further line of a value must not pass for a row.
        writeln!(io::stdout(), "{label:<10} {}", printable(value).replace('\n', &format!("\n{:11}", "")))
    })
}

/// Rows under a header, with each column as wide as its longest cell.
pub fn print_columns(
    header: &[impl AsRef<str>],
    rows: impl IntoIterator<Item = Vec<String>>,
) -> io::Result<()> {
    let header: Vec<_> = header.iter().map(|name| name.as_ref().to_owned()).collect();
    let on_one_line = |row: Vec<String>| row.iter().map(|cell| printable(cell).replace('\n', " ")).collect();
    let rows: Vec<Vec<_>> = [header].into_iter().chain(rows).map(on_one_line).collect();
    let width = |column: usize| rows.iter().map(|row| row[column].chars().count()).max().unwrap_or(0);
    let widths: Vec<_> = (0..rows[0].len()).map(width).collect();
    rows.iter().try_for_each(|row| {
        // A format's own padding panics at a width above 65,535.
        let padded =
            |(cell, width): (&String, &usize)| cell.clone() + &" ".repeat(width + 2 - cell.chars().count());
        let line: String = row.iter().zip(&widths).map(padded).collect();
        writeln!(io::stdout(), "{}", line.trim_end())
    })
}

pub fn results_table(results: &Results) -> Vec<(&'static str, String)> {
    const MOST_RATES: usize = 12;
    let Results { committed_ms, spikes, neurons, synapses, rates_hz, mean_rate_hz, seed, .. } = results;
    let mut rates: Vec<_> = rates_hz.iter().collect();
    let label = if rates.len() > MOST_RATES {
        rates.sort_by(|(_, a), (_, b)| b.total_cmp(a));
        rates.truncate(4);
        "fastest"
    } else {
        "rates"
    };
    let rates: Vec<_> = rates.iter().map(|(name, rate_hz)| format!("{name} {rate_hz:.2}")).collect();
    let trial = if results.trial == 0 { String::new() } else { format!(", trial {}", results.trial) };
    let mut rows = vec![
        (
            "network",
            format!("{} neurons, {} synapses, seed {seed}{trial}", count(*neurons), count(*synapses)),
        ),
        ("committed", format!("{committed_ms} ms")),
        ("spikes", format!("{}, a mean of {mean_rate_hz:.2} Hz", count(*spikes))),
        (label, format!("{} Hz", rates.join(", "))),
        ("digest", results.spike_digest.to_string()),
    ];
    rows.extend(other_numerics(results).map(|text| ("numerics", text)));
    rows
}

/// Says which numerics versions have had a part in these results, unless that is only this release's.
fn other_numerics(&Results { numerics, parent_numerics, state_numerics, .. }: &Results) -> Option<String> {
    let remarks = [
        (numerics != NUMERICS_VERSION).then(|| format!("this release has {NUMERICS_VERSION}")),
        parent_numerics.filter(|&it| it != numerics).map(|it| format!("its parent had {it}")),
        (state_numerics != numerics)
            .then(|| format!("its weights and states were computed again by {state_numerics}")),
    ];
    let remarks = Vec::from_iter(remarks.into_iter().flatten());
    (!remarks.is_empty()).then(|| format!("{numerics} ({})", remarks.join("; ")))
}

/// Formats a number with separators between the thousands.
pub fn count(count: impl Into<u64>) -> impl Display {
    indicatif::HumanCount(count.into())
}

/// Formats a time to the minute, in the local time zone.
pub fn date(unix_ms: u64) -> String {
    let time = chrono::DateTime::from_timestamp_millis(unix_ms.cast_signed()).unwrap_or_default();
    time.with_timezone(&chrono::Local).format("%Y-%m-%d %H:%M").to_string()
}

pub fn size(mib: f64) -> impl Display {
    bytesize::ByteSize((mib * f64::from(1 << 20)) as u64)
}

/// A process's peak memory. A system that does not report it, such as gVisor, gives 0.
pub fn peak_memory(mib: f64) -> String {
    if mib > 0.0 { size(mib).to_string() } else { "an unknown amount".into() }
}

/// Rows of numbers on stdout, without the cost of `format!`.
pub struct Csv(BufWriter<StdoutLock<'static>>);

impl Csv {
    pub fn new(columns: &[&str]) -> io::Result<Self> {
        let mut out = BufWriter::with_capacity(1 << 16, io::stdout().lock());
        out.write_all(&csv_line(columns))?;
        Ok(Self(out))
    }

    pub fn row<const N: usize>(&mut self, integers: [u32; N], reals: &[f64]) -> io::Result<()> {
        csv_row(&mut self.0, integers, reals)
    }

    /// Writes rows that [`csv_row`] has made.
    pub fn rows(&mut self, text: &[u8]) -> io::Result<()> {
        self.0.write_all(text)
    }

    pub fn flush(&mut self) -> io::Result<()> {
        self.0.flush()
    }
}

/// Writes some integers and then `reals`, each with the fewest digits that read back as the same number.
pub fn csv_row<const N: usize>(out: &mut impl Write, integers: [u32; N], reals: &[f64]) -> io::Result<()> {
    for (nth, integer) in integers.into_iter().enumerate() {
        if nth > 0 {
            out.write_all(b",")?;
        }
        out.write_all(itoa::Buffer::new().format(integer).as_bytes())?;
    }
    for &real in reals {
        out.write_all(b",")?;
        out.write_all(ryu::Buffer::new().format(real).as_bytes())?;
    }
    out.write_all(b"\n")
}

/// Says that a run has fewer machines than it was launched for, if it does.
pub fn too_few(machines: usize, wanted: usize) -> Option<String> {
    (1..wanted).contains(&machines).then(|| format!("on only {machines} of {wanted} machines"))
}

/// A sentence that says how many machines are worth asking for.
pub fn machines_in_use(working: usize, all: usize) -> String {
    if working < all {
        format!(
            "{working} of {all} are worth using; the others stand by as spares (--placement area uses all)"
        )
    } else {
        format!("all {all} are in use")
    }
}

/// What a run does that has read this `share` of its saved state.
pub fn loading_text(share: f64) -> String {
    format!("loading its saved state ({:.0}%)", (100.0 * share).floor())
}
