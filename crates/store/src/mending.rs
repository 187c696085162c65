//! Mending the records of both logs, which cannot be computed again. A record is made anew from its copy, or else from its
//! own checksum, which locates one flipped bit.

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};

use crate::backend::CALLS_IN_FLIGHT;
use crate::layout::{FIRST_RECORD, header_key, record_key};
use crate::seal::{corrected, is_sound};
use crate::{Damage, PartContent, Result, RunId, Store};

/// No record is longer. A file of holes can have any length.
const MOST_RECORD_BYTES: u64 = 1 << 29;

/// Objects that are meant to hold the same record.
pub(crate) struct Twins {
    /// The first that is sound counts.
    pub keys: Vec<String>,
    /// So many of the first must be there if any is. The others may never have been written.
    pub needed: usize,
}

/// An object that does not hold its record.
struct Flaw {
    key: String,
    /// `None` if that is no damage.
    why: Option<&'static str>,
    /// What it should hold, if that can be told.
    record: Option<Bytes>,
}

impl Flaw {
    fn damage(self) -> Option<Damage> {
        Some(Damage { key: self.key, why: self.why?.into(), end: 0, content: PartContent::Record })
    }
}

impl Store {
    /// Mends the run log, and the log of the run that this handle means, as far as that can be done. Gives what it has mended.
    pub async fn mend_records(&self) -> Result<Vec<Damage>> {
        let mut mended = Vec::new();
        for flaw in self.flaws(self.run_log_twins().await?).await? {
            match &flaw.record {
                Some(record) => self.backend.put(&flaw.key, vec![record.clone()]).await?,
                // The last record has been read, and it holds the whole answer.
                None => self.backend.delete(&flaw.key).await?,
            }
            mended.extend(flaw.damage());
        }
        let Some(run) = self.expected.map(|it| it.id).or(self.run_id().await?) else { return Ok(mended) };
        let numbers = 1..self.listed_records(run, 1).await?;
        let records = numbers.map(|number| Twins { keys: vec![record_key(run, number)], needed: 1 });
        let twins = [self.header_twins(run).await?].into_iter().chain(records).collect();
        for flaw in self.flaws(twins).await? {
            if let Some(record) = &flaw.record {
                self.confirm(run).await?;
                self.backend.put(&flaw.key, vec![record.clone()]).await?;
                mended.extend(flaw.damage());
            }
        }
        Ok(mended)
    }

    /// The damage that readers of `run` get past, since a copy stands in.
    pub(crate) async fn hidden_damage(&self, run: RunId) -> Result<Vec<Damage>> {
        let mut twins = self.run_log_twins().await?;
        twins.push(self.header_twins(run).await?);
        Ok(self.flaws(twins).await?.into_iter().filter_map(Flaw::damage).collect())
    }

    /// Format 3 has its header twice. In a mirror the first record may be that of another run.
    async fn header_twins(&self, run: RunId) -> Result<Twins> {
        let mut keys = vec![header_key(run)];
        if !run.is_old()
            && self.has_old_format(run).await?
            && self.old_run().await?.is_none_or(|it| it == run)
        {
            keys.push(FIRST_RECORD.into());
        }
        Ok(Twins { needed: keys.len(), keys })
    }

    /// The record that these hold, which is sound if it can be had at all. `None` if none of them is there.
    pub(crate) async fn best_of(&self, twins: &Twins) -> Result<Option<Bytes>> {
        let mut damaged = Vec::new();
        for key in &twins.keys {
            match self.get_sealed(key).await? {
                Some(bytes) if is_sound(&bytes) => return Ok(Some(bytes)),
                // A flipped bit can make a zero of a space, and that ends the reading of a text.
                Some(bytes) if bytes.iter().filter(|&&byte| byte == 0).count() == 1 => {
                    damaged.extend(self.backend.get_range(key, 0..MOST_RECORD_BYTES).await?)
                }
                bytes => damaged.extend(bytes),
            }
        }
        Ok(damaged.iter().find_map(|bytes| corrected(bytes)).or(damaged.into_iter().next()))
    }

    async fn flaws(&self, all: Vec<Twins>) -> Result<Vec<Flaw>> {
        let searches: Vec<_> = all.iter().map(|twins| self.flaws_of(twins)).collect();
        stream::iter(searches).buffered(CALLS_IN_FLIGHT).try_concat().await
    }

    async fn flaws_of(&self, twins: &Twins) -> Result<Vec<Flaw>> {
        let (record, mut flaws) = (self.best_of(twins).await?.filter(|bytes| is_sound(bytes)), Vec::new());
        for (place, key) in twins.keys.iter().enumerate() {
            let why = match self.get_sealed(key).await? {
                found if found == record => continue,
                Some(found) if !is_sound(&found) => Some("fails its checksum"),
                Some(_) => (place < twins.needed).then_some("differs from its copy"),
                None => (place < twins.needed).then_some("is missing"),
            };
            flaws.push(Flaw { key: key.clone(), why, record: record.clone() });
        }
        Ok(flaws)
    }
}
