//! A private copy of the weights of one commit, for a run that is still going.
//!
//! Each commit deletes the state of the one before. Making the wiring again and printing it can take many commits'
//! time, but copying the saved weights is about as quick as writing them was. So that is done first.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::time::{Duration, Instant};

use ranvier_engine::projection_of;
use ranvier_model::{NeuronId, NeuronStates, Step, SynapseVariable};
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
    len: u64,
    /// By the index of their projection, so that each is read without the others.
    pieces: BTreeMap<usize, Vec<SnapshotPiece>>,
}

struct SnapshotPiece {
    neurons: Range<NeuronId>,
    /// In the file.
    bytes: Range<u64>,
}

impl Snapshot {
    /// Copies the columns for a variable of each of some `projections` onto some `neurons` from the last commit of `log`, or from a later one.
    pub async fn take(
        store: &Store,
        mut log: LogSummary,
        neurons: &[Range<NeuronId>],
        projections: &[(usize, SynapseVariable)],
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
        projections: &[(usize, SynapseVariable)],
    ) -> Result<Self, WeightsError> {
        let pieces = projections.iter().map(|it| (it.0, Vec::new())).collect();
        let mut snapshot = Self { step: log.committed(), file: tempfile::tempfile()?, len: 0, pieces };
        let Some(mut reader) = StateReader::of_last_commit(log, neurons) else { return Ok(snapshot) };
        // A source may hold any variable but the weight.
        let needs_sources = projections.iter().any(|it| it.1 != SynapseVariable::Weight);
        while !reader.is_finished() {
            let states = reader.next(store, BYTES_AT_ONCE, &[]).await?.into_iter().flat_map(|it| it.states);
            states
                .filter(|states| needs_sources || !states.is_supplement())
                .try_for_each(|states| snapshot.append(states))?;
        }
        Ok(snapshot)
    }

    fn append(&mut self, NeuronStates { neurons, mut columns }: NeuronStates) -> io::Result<()> {
        columns.sort_by_cached_key(projection_of);
        let mut encoded = Vec::new();
        for own in columns.chunk_by(|a, b| projection_of(a) == projection_of(b)) {
            let Some(pieces) = projection_of(&own[0]).and_then(|index| self.pieces.get_mut(&index)) else {
                continue;
            };
            let (start, states) =
                (encoded.len(), NeuronStates { neurons: neurons.clone(), columns: own.to_vec() });
            encoded = postcard::to_extend(&states, encoded).map_err(io::Error::other)?;
            let bytes = self.len + start as u64..self.len + encoded.len() as u64;
            pieces.push(SnapshotPiece { neurons: states.neurons, bytes });
        }
        self.len += encoded.len() as u64;
        self.file.write_all(&encoded)
    }

    /// The pieces of the projection with this `index` that have any of these `neurons`.
    pub fn load(&self, index: usize, neurons: &Range<NeuronId>) -> io::Result<Vec<NeuronStates>> {
        let read = |SnapshotPiece { bytes, .. }: &SnapshotPiece| {
            let mut encoded = vec![0; (bytes.end - bytes.start) as usize];
            self.file.read_exact_at(&mut encoded, bytes.start)?;
            postcard::from_bytes(&encoded).map_err(io::Error::other)
        };
        let is_wanted =
            |it: &&SnapshotPiece| neurons.start < it.neurons.end && it.neurons.start < neurons.end;
        self.pieces[&index].iter().filter(is_wanted).map(read).collect()
    }
}
