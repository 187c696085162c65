//! Which run is in a place.
//!
//! The names of a run's objects begin with its identity, so no call for one run can touch another, however late it
//! comes. The first record of the log is the exception: launches that start together agree on a run by creating that
//! one name. So a late deletion may take it, and a late launch may then make it anew. That is harmless, because a run
//! copies its header to a name of its own before it begins. It exists for as long as that copy does, and only a removal
//! deletes a copy.

use bytes::Bytes;
use futures::future::{try_join, try_join_all};
use serde::Deserialize;

use crate::layout::{FIRST_RECORD, HEADERS, header_key, is_header_copy, owner_of, record_key};
use crate::seal::unseal;
use crate::{Creation, LogSummary, Result, RunId, Store, StoreError};

/// The headers that are in a place.
pub(crate) struct Headers {
    pub first_record: Option<Bytes>,
    /// The run of the first record, unless that is damaged.
    pub first: Option<RunId>,
    /// The runs that have a copy. A launch that was paused while it created its run may have added a second one.
    pub copied: Vec<RunId>,
    /// The run that counts.
    pub occupant: Option<RunId>,
    /// Whether several runs have a copy and none has begun, so that the first to begin will count.
    is_contested: bool,
    /// Those that have a record 1. Nobody has looked unless there are several runs.
    begun: Vec<RunId>,
    /// The same for a record 2.
    gone_on: Vec<RunId>,
}

impl Headers {
    pub fn has(&self, run: RunId) -> bool {
        self.first == Some(run) || self.copied.contains(&run)
    }

    /// The runs that have a copy and the records 1 and 2, if there are several. Only copying one store over another
    /// leads to that, and the first record may be of either, since some tools skip a file that has the same size.
    pub fn mixed_runs(&self) -> Option<Vec<RunId>> {
        let is_whole = |run: &RunId| self.begun.contains(run) && self.gone_on.contains(run);
        Some(self.copied.iter().copied().filter(is_whole).collect::<Vec<_>>()).filter(|runs| runs.len() > 1)
    }

    /// Whether the record with this `number` counts, which `run` has just written. Two runs that were both created may
    /// both write a record 1, but whichever looks last sees the other's. So only one can come to write a record 2.
    pub fn admit(&self, run: RunId, number: u64) -> bool {
        match number {
            1 => self.occupant == Some(run) && self.begun.iter().all(|&it| it == run),
            _ => self.occupant == Some(run),
        }
    }
}

/// As much of a first record as can be read in every version of the format.
#[derive(Deserialize)]
struct AnyFirstRecord {
    #[serde(rename = "format")]
    _format: f64,
    #[serde(default)]
    writer: String,
    record: AnyRecord,
}

#[derive(Deserialize)]
struct AnyRecord {
    genesis: Option<AnyHeader>,
}

#[derive(Deserialize)]
struct AnyHeader {
    id: Option<RunId>,
}

fn run_of(first_record: &[u8]) -> Option<RunId> {
    let AnyFirstRecord { writer, record, .. } = unseal(first_record).ok()?;
    Some(record.genesis?.id.unwrap_or_else(|| RunId::of_old_run(&writer)))
}

impl Store {
    /// The identity of the run that is in this place now, if there is one.
    pub async fn run_id(&self) -> Result<Option<RunId>> {
        Ok(self.headers().await?.occupant)
    }

    /// Fails with [`StoreError::RunGone`] if the run has been removed, replaced or moved. It takes one small read.
    pub async fn confirm(&self, run: RunId) -> Result<()> {
        if !run.is_old() && self.backend.get_range(&header_key(run), 0..1).await?.is_some() {
            return Ok(());
        }
        self.headers_of(run).await.map(drop)
    }

    /// Gives the run the copy of its header, if it has none yet. Call it before adding anything to the run.
    ///
    /// Tells whether another run may still take the place by beginning first. That takes a late deletion of the first
    /// record between the creations of two launches.
    pub async fn keep_header(&self, run: RunId) -> Result<bool> {
        let mut headers = self.headers().await?;
        if headers.occupant == Some(run) && self.copy_header(&headers).await? {
            headers = self.headers().await?;
        }
        let is_in_contest = headers.is_contested && headers.copied.contains(&run);
        if is_in_contest || headers.occupant == Some(run) { Ok(is_in_contest) } else { Err(self.gone()) }
    }

    /// Makes the occupant's copy durable, and tells whether it was missing.
    pub(crate) async fn copy_header(&self, headers: &Headers) -> Result<bool> {
        let Some(run) = headers.occupant.filter(|run| !run.is_old()) else { return Ok(false) };
        let (key, is_missing) = (header_key(run), !headers.copied.contains(&run));
        if is_missing {
            let Some(original) = self.original_header(run).await? else { return Ok(true) };
            if self.backend.create(&key, original).await? == Creation::Created {
                return Ok(true);
            }
        }
        self.backend.make_durable(&key).await?;
        Ok(is_missing)
    }

    /// The key of the first record or of its copy, if something is wrong with that one, and what.
    pub(crate) async fn fault_of_headers(&self, log: &LogSummary) -> Result<Option<(String, &'static str)>> {
        match self.compare_headers(log).await? {
            None => Ok(None),
            // One of them may only have been damaged on its way.
            Some(_) => self.compare_headers(log).await,
        }
    }

    async fn compare_headers(&self, log: &LogSummary) -> Result<Option<(String, &'static str)>> {
        let key = header_key(log.run());
        let Some(original) = self.original_header(log.run()).await? else {
            let is_damaged = self.has_damaged_first_record().await?;
            return Ok(is_damaged.then(|| (FIRST_RECORD.into(), "is not a run header")));
        };
        Ok(match self.backend.get_text(&key).await? {
            Some(copy) => (copy != original).then_some((key, "is not a copy of the run header")),
            None => (log.records() > 1).then_some((key, "is missing")),
        })
    }

    async fn has_damaged_first_record(&self) -> Result<bool> {
        Ok(self.get_sealed(FIRST_RECORD).await?.is_some_and(|bytes| run_of(&bytes).is_none()))
    }

    /// Makes the copy of the header anew from the first record, or that from the copy if it is damaged.
    pub async fn repair_headers(&self, run: RunId) -> Result<()> {
        let key = header_key(run);
        if let Some(original) = self.original_header(run).await? {
            return Ok(self.backend.put(&key, vec![original]).await?);
        }
        let copy = self.backend.get_text(&key).await?.filter(|bytes| run_of(bytes) == Some(run));
        let copy = copy.ok_or_else(|| self.gone())?;
        // A deletion and a creation do no harm if they come late, as a write over the next run's record would.
        if self.has_damaged_first_record().await? {
            self.backend.delete(FIRST_RECORD).await?;
        }
        let is_created = self.backend.create(FIRST_RECORD, copy).await? == Creation::Created;
        if is_created && self.backend.get_range(&key, 0..1).await?.is_none() {
            self.backend.delete(FIRST_RECORD).await?;
            return Err(self.gone());
        }
        Ok(())
    }

    /// The first record, if it is that of a `run` which keeps a copy. A removal takes it before the copy. So if it is
    /// still there, no removal took the copy.
    pub(crate) async fn original_header(&self, run: RunId) -> Result<Option<Bytes>> {
        let first_record = self.get_sealed(FIRST_RECORD).await?;
        Ok(first_record.filter(|bytes| !run.is_old() && run_of(bytes) == Some(run)))
    }

    /// The headers, provided that `run` is the occupant.
    pub(crate) async fn headers_of(&self, run: RunId) -> Result<Headers> {
        let headers = self.headers().await?;
        if headers.occupant == Some(run) { Ok(headers) } else { Err(self.gone()) }
    }

    pub(crate) async fn headers(&self) -> Result<Headers> {
        let (first_record, names) =
            try_join(self.get_sealed(FIRST_RECORD), self.backend.list(HEADERS)).await?;
        let first = first_record.as_deref().and_then(run_of);
        let copied: Vec<_> =
            names.iter().filter(|name| is_header_copy(name)).filter_map(|name| owner_of(name)).collect();
        let rivals: Vec<_> =
            copied.iter().copied().chain(first.filter(|run| !copied.contains(run))).collect();
        // A header that comes late must not hide a run that has begun.
        let in_doubt = if rivals.len() > 1 { &rivals[..] } else { &[] };
        let (begun, gone_on) =
            try_join(self.those_with_record(in_doubt, 1), self.those_with_record(in_doubt, 2)).await?;
        let rank = |run: &RunId| {
            // A run of format 1 or 2 makes no copy. It meets one of format 3 when its backup is put back over that.
            let is_kept = copied.contains(run) || run.is_old() && gone_on.contains(run);
            (gone_on.contains(run), begun.contains(run), is_kept, first == Some(*run), *run)
        };
        let (occupant, is_contested) =
            (rivals.into_iter().max_by_key(rank), copied.len() > 1 && begun.is_empty());
        Ok(Headers { first_record, first, copied, occupant, is_contested, begun, gone_on })
    }

    async fn those_with_record(&self, runs: &[RunId], number: u64) -> Result<Vec<RunId>> {
        let keys: Vec<_> = runs.iter().map(|&run| record_key(run, number)).collect();
        let found = try_join_all(keys.iter().map(|key| self.backend.get_range(key, 0..1))).await?;
        Ok(runs.iter().zip(found).filter_map(|(&run, record)| record.map(|_| run)).collect())
    }

    /// An object that is missing is no damage, and a write that fails no outage, if the whole run is gone.
    pub(crate) async fn unless_gone(&self, run: RunId, error: StoreError) -> StoreError {
        match self.confirm(run).await {
            Ok(()) => error,
            Err(other) if error.is_transient() && other != self.gone() => error,
            Err(other) => other,
        }
    }

    pub(crate) fn gone(&self) -> StoreError {
        StoreError::RunGone(self.to_string())
    }
}
