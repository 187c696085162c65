//! A small piece of work that is the same for every writer, and so tells a fault of one machine from a fault of the store.

use std::ops::Range;

use bytes::Bytes;
use futures::future::{join, join4, try_join_all};
use ranvier_model::Step;
use serde::{Deserialize, Serialize};

use crate::layout::{PROBES, SPIKES, STATE, part_key, part_name};
use crate::{Author, LogSummary, Result, Store};

/// More than the largest packet, since a path with a wrong MTU lets the small ones through.
static TEST_BYTES: [u8; 16 << 10] = [0; _];

/// A load reads whole sections, however little memory there is.
const LEAST_READ_BYTES: u64 = 1 << 20;

/// What a self-test does beside writing an object of its own durably, reading it back and deleting it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct SelfTest {
    /// It reads both ends of the parts at these places in the committed state. A later state may have fewer, so
    /// the places wrap around.
    pub reads: Vec<usize>,
    /// It writes and deletes an object in each of the folders for the latest epoch's parts.
    pub writes_parts: bool,
    /// It also moves as much as some call does that fails.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub transfer: Option<Transfer>,
    /// That call was refused for lack of room. So it only counts whether the transfer passes, and not how soon.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub seeks_room: bool,
}

/// The larger part of a [`SelfTest`], for a fault that strikes only large calls, or the middle of a part.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Transfer {
    /// These bytes of the parts at these places.
    Read(Vec<(usize, Range<u64>)>),
    /// So many bytes, in each of the folders for parts.
    Write(u64),
}

impl Transfer {
    /// Reads a `stretch` of some `parts` that are laid end to end. Each is given as its place and its length.
    pub fn reading(parts: &[(usize, u64)], stretch: Range<u64>) -> Self {
        let mut end = 0;
        let excerpts = parts.iter().map(|&(place, bytes)| {
            let start = end;
            end += bytes;
            let within = |at: u64| at.clamp(start, end) - start;
            (place, within(stretch.start)..within(stretch.end))
        });
        Self::Read(excerpts.filter(|(_, range)| !range.is_empty()).collect())
    }

    /// How much it moves in all.
    pub fn bytes(&self) -> u64 {
        match self {
            Self::Read(excerpts) => excerpts.iter().map(|(_, range)| range.end - range.start).sum(),
            Self::Write(bytes) => 2 * bytes,
        }
    }

    /// Its beginning, if it reads more than `most_bytes` or writes more than that to one folder.
    pub fn cut_to(&self, most_bytes: u64) -> Self {
        match self {
            Self::Read(excerpts) => {
                let mut left = most_bytes;
                let cut = excerpts.iter().map(|(place, range)| {
                    let bytes = left.min(range.end - range.start);
                    left -= bytes;
                    (*place, range.start..range.start + bytes)
                });
                Self::Read(cut.filter(|(_, range)| !range.is_empty()).collect())
            }
            Self::Write(bytes) => Self::Write(most_bytes.min(*bytes)),
        }
    }
}

impl SelfTest {
    /// Whether it does none of that.
    pub fn is_plain(&self) -> bool {
        *self == Self::default()
    }
}

impl Store {
    /// Makes a `test`, for the run as `log` has it. It holds about `most_bytes` at a time.
    pub async fn self_test(&self, log: &LogSummary, test: &SelfTest, most_bytes: u64) -> Result<()> {
        let (excerpts, write_bytes) = match &test.transfer {
            Some(Transfer::Read(excerpts)) => (&excerpts[..], 0),
            Some(Transfer::Write(bytes)) => (&[][..], *bytes),
            None => (&[][..], 0),
        };
        let write_bytes = write_bytes.max(if test.writes_parts { TEST_BYTES.len() as u64 } else { 0 });
        let (own, ends, middle, written) = join4(
            async { if test.seeks_room { Ok(()) } else { self.write_and_read_back().await } },
            self.read_ends(log, &test.reads),
            self.read_excerpts(log, excerpts, most_bytes.max(LEAST_READ_BYTES)),
            self.write_among_parts(log, write_bytes as usize),
        )
        .await;
        ends.and(middle).and(own).and(written)
    }

    /// Writes a small object in each of the folders for the latest epoch's parts, and deletes it.
    pub async fn write_test_parts(&self, log: &LogSummary) -> Result<()> {
        self.write_among_parts(log, TEST_BYTES.len()).await
    }

    async fn write_and_read_back(&self) -> Result<()> {
        // The writer's own name is that of its probe, which may be under way.
        let key = format!("{PROBES}/{:016x}", !self.writer);
        self.backend.put(&key, vec![Bytes::from_static(&TEST_BYTES)]).await?;
        let read = self.backend.get(&key).await;
        self.backend.delete(&key).await?;
        read?.map(drop).ok_or_else(|| self.vanished(&key))
    }

    /// A part that is missing has been superseded, which shows nothing of whether it could be read. So its successor is tried.
    async fn read_ends(&self, log: &LogSummary, places: &[usize]) -> Result<()> {
        const MOST_STATES: usize = 3;
        let mut log = log.clone();
        for _ in 0..MOST_STATES {
            if self.finds_ends(&log, places).await? || !self.refresh(&mut log).await? {
                break;
            }
        }
        Ok(())
    }

    async fn finds_ends(&self, log: &LogSummary, places: &[usize]) -> Result<bool> {
        let parts = Vec::from_iter(log.state().into_iter().flat_map(|state| state.files(STATE)));
        let count = parts.len();
        let ends = (parts.into_iter().enumerate())
            .filter(|(place, _)| places.iter().any(|named| named % count == *place))
            .flat_map(|(_, (key, part))| [(key.clone(), 0), (key, part.bytes.saturating_sub(1))]);
        let reads = ends.map(|(key, at)| async move { self.backend.get_range(&key, at..at + 1).await });
        Ok(try_join_all(reads).await?.iter().all(Option::is_some))
    }

    async fn read_excerpts(
        &self,
        log: &LogSummary,
        excerpts: &[(usize, Range<u64>)],
        most_bytes: u64,
    ) -> Result<()> {
        let parts = Vec::from_iter(log.state().into_iter().flat_map(|state| state.files(STATE)));
        for (place, range) in excerpts.iter().filter(|_| !parts.is_empty()) {
            let (key, part) = &parts[place % parts.len()];
            let end = range.end.min(part.bytes);
            for start in (range.start..end).step_by(most_bytes as usize) {
                self.backend.get_range(key, start..end.min(start + most_bytes)).await?;
            }
        }
        Ok(())
    }

    /// The object is named like a part that no commit will have. So if it is left behind, it is collected with its epoch.
    async fn write_among_parts(&self, log: &LogSummary, bytes: usize) -> Result<()> {
        let Some(epoch) = log.epoch_with_members().filter(|_| bytes > 0) else { return Ok(()) };
        let name = part_name(log.run(), Step::MAX, self.writer as usize, 0);
        let noise = self.noise(bytes);
        let write = async |folder| {
            let key = part_key(folder, Author::Epoch(epoch.number), &name);
            self.backend.put(&key, vec![noise.clone()]).await?;
            self.backend.delete(&key).await
        };
        let (spikes, state) = join(write(SPIKES), write(STATE)).await;
        Ok(spikes.and(state)?)
    }
}
