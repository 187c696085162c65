//! A private copy of the weights of one commit, for a run that is still going.
//!
//! Each commit deletes the state of the one before. Making the wiring again and printing it can take many commits'
//! time, but copying the saved weights is about as quick as writing them was. So that is done first.

use std::fs::File;
use std::io::{self, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::time::{Duration, Instant};

use ranvier_engine::is_column_of;
use ranvier_model::{NeuronId, NeuronStates, Step};
use ranvier_store::{LogSummary, StateReader, Store, StoreError};

use crate::WeightsError;

/// How much state is in memory at a time.
const BYTES_AT_ONCE: u64 = 256 << 20;
/// A copy that a later commit has overtaken is begun again, until there were so many tries and so much time is spent.
const LEAST_TRIES: u32 = 3;
const LEAST_TIME: Duration = Duration::from_secs(30);

/// Some columns of the state of some neurons, in a temporary file.
pub struct Snapshot {
    /// The step at which the commit ends.
    pub step: Step,
    file: File,
    /// The neurons of each piece of state, and its bytes in the file.
    pieces: Vec<(Range<NeuronId>, Range<u64>)>,
}

impl Snapshot {
    /// Copies the columns of some `projections` onto some `neurons` from the last commit of `log`, or from a later one.
    pub async fn take(
        store: &Store,
        mut log: LogSummary,
        neurons: &[Range<NeuronId>],
        projections: &[usize],
    ) -> Result<Self, WeightsError> {
        let (began, mut tries) = (Instant::now(), 0);
        loop {
            tries += 1;
            match Self::try_take(store, &log, neurons, projections).await {
                Err(WeightsError::Store(StoreError::Superseded(_))) => store.refresh(&mut log).await?,
                outcome => return outcome,
            };
            if tries >= LEAST_TRIES && began.elapsed() > LEAST_TIME {
                let problem = "the run replaces these weights faster than they can be fetched";
                return Err(WeightsError::Refused(format!(
                    "{problem}; choose fewer targets, or stop it first"
                )));
            }
        }
    }

    async fn try_take(
        store: &Store,
        log: &LogSummary,
        neurons: &[Range<NeuronId>],
        projections: &[usize],
    ) -> Result<Self, WeightsError> {
        let mut snapshot = Self { step: log.committed(), file: tempfile::tempfile()?, pieces: Vec::new() };
        let Some(mut reader) = StateReader::of_last_commit(log, neurons) else { return Ok(snapshot) };
        while !reader.is_finished() {
            let states = reader.next(store, BYTES_AT_ONCE, &[]).await?.into_iter().flat_map(|it| it.states);
            for mut states in states.filter(|states| !states.is_supplement()) {
                states.columns.retain(|column| projections.iter().any(|&index| is_column_of(index, column)));
                snapshot.append(&states)?;
            }
        }
        Ok(snapshot)
    }

    fn append(&mut self, states: &NeuronStates) -> io::Result<()> {
        let encoded = postcard::to_stdvec(states).map_err(io::Error::other)?;
        let start = self.pieces.last().map_or(0, |(_, bytes)| bytes.end);
        self.pieces.push((states.neurons.clone(), start..start + encoded.len() as u64));
        self.file.write_all(&encoded)
    }

    /// The pieces that have any of these `neurons`.
    pub fn load(&self, neurons: &[Range<NeuronId>]) -> io::Result<Vec<NeuronStates>> {
        let is_wanted =
            |own: &Range<NeuronId>| neurons.iter().any(|it| it.start < own.end && own.start < it.end);
        let read = |(_, bytes): &(_, Range<u64>)| {
            let mut encoded = vec![0; (bytes.end - bytes.start) as usize];
            self.file.read_exact_at(&mut encoded, bytes.start)?;
            postcard::from_bytes(&encoded).map_err(io::Error::other)
        };
        self.pieces.iter().filter(|(own, _)| is_wanted(own)).map(read).collect()
    }
}
