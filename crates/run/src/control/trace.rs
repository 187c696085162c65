//! A timeline of what each rank did, in the Trace Event Format that Perfetto opens.

use std::fmt;
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;

use ranvier_model::Step;
use ranvier_plan::Rank;
use serde::{Deserialize, Serialize};
use serde_json::json;

use crate::host;

/// What a rank's loop can be doing. Every moment belongs to one phase.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Phase {
    /// Taking steps.
    Advance,
    /// Delivering older spikes to the coming steps, while the newest are on their way.
    Prepare,
    /// Encoding, sending and receiving spikes.
    Exchange,
    /// Waiting for spikes, and the peer whose frame ended the wait, if one did.
    Wait(Option<Rank>),
    /// Handing over a window, or waiting for a commit.
    Commit,
}

impl fmt::Display for Phase {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Advance => write!(f, "advance"),
            Self::Prepare => write!(f, "prepare"),
            Self::Exchange => write!(f, "exchange"),
            Self::Wait(Some(peer)) => write!(f, "wait for rank {peer}"),
            Self::Wait(None) => write!(f, "wait"),
            Self::Commit => write!(f, "commit"),
        }
    }
}

/// A stretch of time in one phase.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct PhaseSpan {
    pub phase: Phase,
    /// The last step that had been taken when it ended.
    pub step: Step,
    /// The start in Unix time, so that the timelines of machines whose clocks agree line up.
    pub start_ns: u64,
    pub duration_ns: u64,
}

/// One rank's spans in one window.
#[derive(Debug, Serialize, Deserialize)]
pub struct RankTrace {
    pub epoch: u64,
    pub rank: Rank,
    pub spans: Vec<PhaseSpan>,
}

/// The timeline of one machine's ranks: an opening bracket, and then one event a line. The format needs no closing
/// bracket, so the file can be opened while the run goes on, and after a crash.
pub struct TraceFile {
    file: File,
    host: String,
}

impl TraceFile {
    /// Finds out whether [`TraceFile::create`] will succeed, and leaves only the directory.
    pub fn check(directory: &Path) -> Result<(), String> {
        let probe = fs::create_dir_all(directory).and_then(|()| tempfile::NamedTempFile::new_in(directory));
        probe.map(drop).map_err(|error| cannot_write(directory, &error))
    }

    /// Makes a file in `directory` whose name no other machine has.
    pub fn create(directory: &Path) -> Result<Self, String> {
        let host = host::name();
        let path = directory.join(format!("{host}-{}.json", std::process::id()));
        // Anyone can foresee the name. So what has it already is never opened, since it may be a link.
        _ = fs::remove_file(&path);
        let created = fs::create_dir_all(directory).and_then(|()| File::create_new(&path));
        let begun = created.and_then(|mut file| writeln!(file, "[").map(|()| Self { file, host }));
        begun.map_err(|error| cannot_write(&path, &error))
    }

    /// A rank's number means something only within an epoch, so each epoch is shown as a process of its own.
    pub fn append(&mut self, RankTrace { epoch, rank, spans }: &RankTrace) -> io::Result<()> {
        let mut lines = Vec::new();
        // Viewers keep thread 0 for the kernel's idle task.
        let track = format!(r#""pid":{epoch},"tid":{}"#, rank + 1);
        for (key, name) in [
            ("process_name", format!("epoch {epoch}")),
            ("thread_name", format!("rank {rank} on {}", self.host)),
        ] {
            writeln!(lines, r#"{{"ph":"M",{track},"name":"{key}","args":{}}},"#, json!({ "name": name }))?;
        }
        for &PhaseSpan { phase, step, start_ns, duration_ns } in spans {
            // Viewers read a fraction as a double, which holds a time since 1970 only to a quarter of a microsecond.
            // Neighbours would then overlap, which the format forbids. So both ends are whole microseconds.
            let (start_us, end_us) = (start_ns / 1000, (start_ns + duration_ns) / 1000);
            if end_us > start_us {
                let time = format!(r#""ts":{start_us},"dur":{}"#, end_us - start_us);
                writeln!(lines, r#"{{"ph":"X",{track},"name":"{phase}",{time},"args":{{"step":{step}}}}},"#)?;
            }
        }
        // Write all lines in one call, so that a crash is unlikely to leave half a line.
        self.file.write_all(&lines)
    }
}

fn cannot_write(path: &Path, error: &io::Error) -> String {
    format!("--trace: cannot write {}: {error}", path.display())
}
