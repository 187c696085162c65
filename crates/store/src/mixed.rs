//! A place in which one run has been copied over another.
//!
//! Its first record is that of a backup which was unpacked there, or that of the replaced run, if the copying skipped a
//! file of the same size. The files are the same either way, so only what has happened since can tell which run is meant.

use futures::future::try_join_all;

use crate::layout::{FIRST_RECORD, header_key, record_key};
use crate::log::{Record, decode};
use crate::occupant::Headers;
use crate::{Result, RunHeader, RunId, Store};

impl Store {
    /// The headers of the runs that have been copied over each other here. There are none in any other place.
    pub async fn mixed_headers(&self) -> Result<Vec<RunHeader>> {
        let read = async |run| {
            let bytes = self.backend.get_text(&header_key(run)).await?.ok_or_else(|| self.gone())?;
            match decode(run, 0, &bytes)? {
                Record::Header(header) => Ok(header),
                _ => Err(self.unfit(format!("`{}` is not a run header", header_key(run)))),
            }
        };
        try_join_all(self.headers().await?.mixed_runs().into_iter().flatten().map(read)).await
    }

    /// Fails for such a place, unless the run of its first record has outlived the others. Earlier releases took that run
    /// in any case, and may have extended it.
    pub(crate) async fn refuse_mixed_runs(&self, headers: &Headers) -> Result<()> {
        let Some(runs) = headers.mixed_runs() else { return Ok(()) };
        let mut hint = String::new();
        if let Some(first) = headers.first.filter(|first| runs.contains(first)) {
            let others = runs.iter().filter(|&&run| run != first);
            if !try_join_all(others.map(|&other| self.has_outlived(first, other))).await?.contains(&false) {
                return Ok(());
            }
            hint =
                format!("; earlier releases took the run {first}, which in a mirror may be the replaced one");
        }
        let keys: Vec<_> = runs.into_iter().map(header_key).collect();
        Err(self.unfit(format!(
            "one run has been copied over another, and nothing tells which is meant; copy it again into an empty \
             place, or delete `{FIRST_RECORD}` and all but one of `{}`, which hold their models{hint}",
            keys.join("`, `")
        )))
    }

    /// Whether `run` was launched before the `other` and again after it, which a run that stayed replaced never was.
    /// The files' dates must agree, since the other may have been made elsewhere and brought here later. They would not
    /// do alone, since a copy may date its files in any order.
    async fn has_outlived(&self, run: RunId, other: RunId) -> Result<bool> {
        let (Some(ours), Some(theirs)) =
            (self.span_of_launches(run).await?, self.span_of_launches(other).await?)
        else {
            return Ok(false);
        };
        let dates = self.date_of_last_record(run).await?.zip(self.date_of_last_record(other).await?);
        Ok(ours.0 < theirs.0 && theirs.1 < ours.1 && dates.is_some_and(|(ours, theirs)| theirs < ours))
    }

    /// The times of a run's first launch and of its last.
    async fn span_of_launches(&self, run: RunId) -> Result<Option<(u64, u64)>> {
        let launches = self.provenance(run).await?.launches;
        Ok(launches.first().zip(launches.last()).map(|(first, last)| (first.unix_ms, last.unix_ms)))
    }

    async fn date_of_last_record(&self, run: RunId) -> Result<Option<u64>> {
        let last = self.listed_records(run, 1).await? - 1;
        Ok(self.backend.modified_unix_ms(&record_key(run, last)).await?)
    }
}
