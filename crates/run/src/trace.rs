//! A timeline of what each rank did, in the Trace Event Format that Perfetto opens.

use std::fs::{self, File};
use std::io::{self, BufWriter, Write};
use std::path::Path;

use ranvier_model::Step;
use ranvier_plan::Rank;
use serde::{Deserialize, Serialize};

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

/// A stretch of time in one phase.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Span {
    pub phase: Phase,
    /// The last step that had been taken when it ended.
    pub step: Step,
    /// Since 1970, so that the timelines of machines whose clocks agree line up.
    pub start_ns: u64,
    pub duration_ns: u64,
}

/// One rank's spans in one window.
#[derive(Debug, Serialize, Deserialize)]
pub struct RankTrace {
    pub epoch: u64,
    pub rank: Rank,
    pub spans: Vec<Span>,
}

/// The timeline of one machine's ranks: an opening bracket, and then one event a line. The format needs no closing
/// bracket, so the file can be opened while the run goes on, and after a crash.
pub struct TraceFile(BufWriter<File>);

impl TraceFile {
    /// Makes a file in `directory` whose name no other machine has.
    pub fn create(directory: &Path) -> Result<Self, String> {
        let path = directory.join(format!("{}-{}.json", host::name(), std::process::id()));
        let created = fs::create_dir_all(directory).and_then(|()| File::create(&path));
        let begun = created.and_then(|mut file| writeln!(file, "[").map(|()| Self(BufWriter::new(file))));
        begun.map_err(|error| format!("--trace: cannot write {}: {error}", path.display()))
    }

    /// A rank's number means something only within an epoch, so each epoch is shown as a process of its own.
    pub fn append(&mut self, RankTrace { epoch, rank, spans }: &RankTrace) -> io::Result<()> {
        // Viewers keep thread 0 for the kernel's idle task.
        let track = format!(r#""pid":{epoch},"tid":{}"#, rank + 1);
        for (key, name) in
            [("process_name", format!("epoch {epoch}")), ("thread_name", format!("rank {rank}"))]
        {
            writeln!(self.0, r#"{{"ph":"M",{track},"name":"{key}","args":{{"name":"{name}"}}}},"#)?;
        }
        for &Span { phase, step, start_ns, duration_ns } in spans {
            write!(self.0, r#"{{"ph":"X",{track},"name":""#)?;
            match phase {
                Phase::Advance => write!(self.0, "advance"),
                Phase::Prepare => write!(self.0, "prepare"),
                Phase::Exchange => write!(self.0, "exchange"),
                Phase::Wait(Some(peer)) => write!(self.0, "wait for rank {peer}"),
                Phase::Wait(None) => write!(self.0, "wait"),
                Phase::Commit => write!(self.0, "commit"),
            }?;
            let [start_us, duration_us] =
                [start_ns, duration_ns].map(|ns| format!("{}.{:03}", ns / 1000, ns % 1000));
            writeln!(self.0, r#"","ts":{start_us},"dur":{duration_us},"args":{{"step":{step}}}}},"#)?;
        }
        self.0.flush()
    }
}
