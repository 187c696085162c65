//! Mending the records of both logs, which cannot be computed again. A record is made anew from its copy, or else from its
//! own checksum, which locates one flipped bit.

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};

use crate::backend::CALLS_IN_FLIGHT;
use crate::ends::LATEST;
use crate::layout::{
    COPY_MARK, FIRST_RECORD, PROVENANCE, bare, header_key, name_in, owner_of, parse_record_name,
    record_copy_key, record_key,
};
use crate::note::last_note_key;
use crate::seal::{checksum_of, corrected, is_sound};
use crate::twins::Twins;
use crate::{BackendError, Creation, Damage, LogSummary, PartContent, Result, RunId, Store, StoreError};

/// No record is longer. A file of holes can have any length.
const MOST_RECORD_BYTES: u64 = 1 << 29;

/// An object that does not hold its record.
struct Flaw {
    key: String,
    /// `None` if that is no damage.
    why: Option<&'static str>,
    /// What it should hold and the key of the twin which shows that, if that can be told.
    record: Option<(String, Bytes)>,
}

impl Flaw {
    fn damage(self) -> Option<Damage> {
        Some(Damage { key: self.key, why: self.why?.into(), end: 0, content: PartContent::Record })
    }
}

impl Store {
    /// Copies the record that has been written to `key`. If that fails, it is [owed](Store::write_copies).
    pub(crate) async fn keep_copy(&self, key: String, copy_key: String, record: Bytes) {
        self.seen().uncopied.insert(copy_key, (key, record));
        if !self.defers_copies && self.owes_copies() {
            self.write_copies().await;
        }
    }

    /// Creates an object with a copy [beside](Twins::beside) it, and tells whether its key was free.
    pub(crate) async fn create_with_copy(&self, key: &str, bytes: Bytes) -> Result<bool> {
        let is_created = self.backend.create(key, bytes.clone()).await? == Creation::Created;
        if is_created {
            self.keep_copy(key.into(), format!("{key}{COPY_MARK}"), bytes).await;
        }
        Ok(is_created)
    }

    /// Whether this handle or a clone has written a record whose copy is due.
    pub fn owes_copies(&self) -> bool {
        self.copies_at_once() && !self.seen().uncopied.is_empty()
    }

    /// A launch leaves the copies alone on a medium where no landmark keeps it from writing them into a backup.
    pub(crate) fn copies_at_once(&self) -> bool {
        !self.is_of_a_launch || self.backend.landmark().is_some()
    }

    /// For a launch that is about to add to `log`: makes sure that one lost file will not undo what came before. The last
    /// writer may have died before it made its copy, or have been of a release that made none.
    pub async fn safeguard(&self, log: &LogSummary) -> Result<()> {
        if !self.copies_at_once() {
            return Ok(());
        }
        self.record_what_is_found().await?;
        let twins_of = |number| Twins {
            keys: vec![record_key(log.run(), number), record_copy_key(log.run(), number)],
            needed: 1,
        };
        let twins = [0, log.records() - 1].map(twins_of).into_iter().chain(self.run_log_twins().await?.pop());
        for flaw in self.flaws(twins.collect()).await? {
            if flaw.why.is_none() {
                _ = self.mend(&flaw).await;
            }
        }
        Ok(())
    }

    /// Tries to write the copies that this handle and its clones owe. A record counts whatever becomes of its copy, so that is not synced.
    pub async fn write_copies(&self) {
        let uncopied = self.seen().uncopied.clone();
        let copy = |(copy_key, (key, record)): (String, (String, Bytes))| async move {
            let guarded = self.guarded_by(&key, checksum_of(&record).unwrap_or_default());
            if let Ok(()) | Err(BackendError::Permanent(_)) =
                guarded.backend.overwrite(&copy_key, record).await
            {
                self.seen().uncopied.remove(&copy_key);
            }
        };
        stream::iter(uncopied).for_each_concurrent(CALLS_IN_FLIGHT, copy).await
    }

    /// Mends the run log, and the log of the run that this handle means, as far as that can be done. Gives what it has mended.
    pub async fn mend_records(&self) -> Result<Vec<Damage>> {
        self.mend_flaws(|flaw| flaw.why.is_some()).await
    }

    /// Makes the copies anew that are lacking or damaged, also those of retired runs.
    pub async fn renew_copies(&self) -> Result<()> {
        self.record_what_is_found().await?;
        for run in Vec::from_iter(self.runs().await?.all()) {
            self.of_run(run).mend_flaws(|flaw| flaw.why.is_none()).await?;
        }
        Ok(())
    }

    async fn mend_flaws(&self, is_chosen: fn(&Flaw) -> bool) -> Result<Vec<Damage>> {
        let mut mended = Vec::new();
        for flaw in self.flaws(self.run_log_twins().await?).await?.into_iter().filter(is_chosen) {
            // The last record has been read, and it holds the whole answer.
            if !self.mend(&flaw).await? {
                self.backend.delete(&flaw.key).await?;
            }
            mended.extend(flaw.damage());
        }
        let Some(run) = self.run_to_mend().await? else { return Ok(mended) };
        let (has_copies, mut records) =
            (!self.has_old_format(run).await?, self.listed_records(run, 1).await?);
        let twins_of = |number| {
            let copy = has_copies.then(|| record_copy_key(run, number));
            Twins { keys: [record_key(run, number)].into_iter().chain(copy).collect(), needed: 1 }
        };
        let mut twins =
            Vec::from_iter([self.header_twins(run).await?].into_iter().chain((1..records).map(twins_of)));
        twins.extend(self.twins_beside_log(run, has_copies).await?);
        while !twins.is_empty() {
            for flaw in self.flaws(std::mem::take(&mut twins)).await? {
                let flaw = self.replaced_record(run, &flaw).await?.unwrap_or(flaw);
                if is_chosen(&flaw) && self.mend(&flaw).await? {
                    mended.extend(flaw.damage());
                }
            }
            let last = self.get_sealed(&record_key(run, records - 1)).await?;
            if let Some(crc32) = last.and_then(|bytes| checksum_of(&bytes))
                && self.copy_can_follow(run, (records - 1, crc32)).await?
            {
                twins.push(twins_of(records));
                records += 1;
            }
        }
        Ok(mended)
    }

    /// The fault of a copy that differs lies with its record, if the next record follows the copy. A service that has stopped to
    /// honour create-if-absent lets a late write replace a record.
    async fn replaced_record(&self, run: RunId, flaw: &Flaw) -> Result<Option<Flaw>> {
        let number = parse_record_name(name_in(&flaw.key)).filter(|&it| flaw.key == record_copy_key(run, it));
        let Some(number) = number.filter(|_| flaw.record.is_some()) else { return Ok(None) };
        let Some(copy) = self.get_sealed(&flaw.key).await?.filter(|it| is_sound(it)) else { return Ok(None) };
        let is_followed = self.is_followed(run, (number, checksum_of(&copy).unwrap_or_default())).await?;
        let record = Some((flaw.key.clone(), copy));
        Ok(is_followed.then(|| Flaw { key: record_key(run, number), why: Some("has been replaced"), record }))
    }

    /// Without a run log, only its other records show a run that has lost its header.
    async fn run_to_mend(&self) -> Result<Option<RunId>> {
        let runs = self.runs().await?;
        if let Some(run) = self.expected.map(|it| it.id).or(runs.current) {
            return Ok(runs.has(run).then_some(run));
        }
        match self.check_holds_no_run(&runs).await {
            Err(StoreError::LostLog { run, .. }) => Ok(Some(run)),
            outcome => outcome.map(|()| None),
        }
    }

    /// Tells whether the record is known.
    async fn mend(&self, flaw: &Flaw) -> Result<bool> {
        let Some((source, record)) = &flaw.record else { return Ok(false) };
        // A deletion takes the header first, and must not find it there again.
        if let Some(run) = owner_of(name_in(&flaw.key)).filter(|_| flaw.why.is_some())
            && let runs = self.runs().await?
            && runs.knows(run) != runs.has(run)
            && !(runs.has_lost_its_headers(run) && *source == record_copy_key(run, 0))
        {
            return Err(self.gone());
        }
        let guarded = self.guarded_by(source, checksum_of(record).unwrap_or_default());
        guarded.backend.put(&flaw.key, vec![record.clone()]).await?;
        Ok(true)
    }

    /// The damage that readers of this `log` may get past.
    pub(crate) async fn hidden_damage(&self, log: &LogSummary) -> Result<Vec<Damage>> {
        let mut twins = self.run_log_twins().await?;
        twins.push(self.header_twins(log.run()).await?);
        twins.extend(self.twins_beside_log(log.run(), true).await?);
        let lost =
            self.lost_last_record(log).await?.map(|key| Flaw { key, why: Some("is missing"), record: None });
        Ok(self.flaws(twins).await?.into_iter().chain(lost).filter_map(Flaw::damage).collect())
    }

    /// What a run keeps beside its log and cannot compute again. Unless it `has_copies`, it is not to get any.
    async fn twins_beside_log(&self, run: RunId, has_copies: bool) -> Result<Vec<Twins>> {
        let names = self.provenance_names(run).await?;
        let launches = names.iter().filter(|name| parse_record_name(name).is_some() || bare(name) == LATEST);
        let keys = launches.map(|name| format!("{PROVENANCE}/{name}")).chain(last_note_key(run, &names));
        let mut twins = self.all_last_inputs_twins(run).await?;
        for mut pair in keys.map(Twins::beside) {
            if !has_copies && !self.exists(&pair.keys[1]).await? {
                pair.keys.pop();
            }
            twins.push(pair);
        }
        Ok(twins)
    }

    /// Format 3 has its header twice. In a mirror the first record may be that of another run.
    async fn header_twins(&self, run: RunId) -> Result<Twins> {
        Ok(if !self.has_old_format(run).await? {
            Twins { keys: vec![header_key(run), record_copy_key(run, 0)], needed: 1 }
        } else if !run.is_old() && self.old_run().await?.is_none_or(|it| it == run) {
            Twins { keys: vec![header_key(run), FIRST_RECORD.into()], needed: 2 }
        } else {
            Twins { keys: vec![header_key(run)], needed: 1 }
        })
    }

    /// The record that these hold, which is sound if it can be had at all, after the key that it is from. `None` if none is there.
    pub(crate) async fn best_of(&self, twins: &Twins) -> Result<Option<(String, Bytes)>> {
        let (mut damaged, mut mended) = (None, None);
        for key in &twins.keys {
            let Some(mut bytes) = self.get_sealed(key).await? else { continue };
            // A flipped bit can make a zero of a space, and that ends the reading of a text.
            if bytes.iter().filter(|&&byte| byte == 0).count() == 1 {
                bytes = self.backend.get_range(key, 0..MOST_RECORD_BYTES).await?.unwrap_or(bytes);
            }
            if is_sound(&bytes) {
                return Ok(Some((key.clone(), bytes)));
            }
            // In a long record, several flipped bits can look like one.
            mended = mended.or_else(|| Some((key.clone(), corrected(&bytes)?)));
            damaged.get_or_insert((key.clone(), bytes));
        }
        Ok(mended.or(damaged))
    }

    async fn flaws(&self, all: Vec<Twins>) -> Result<Vec<Flaw>> {
        let searches: Vec<_> = all.iter().map(|twins| self.flaws_of(twins)).collect();
        stream::iter(searches).buffered(CALLS_IN_FLIGHT).try_concat().await
    }

    async fn flaws_of(&self, twins: &Twins) -> Result<Vec<Flaw>> {
        let (record, mut flaws) =
            (self.best_of(twins).await?.filter(|(_, bytes)| is_sound(bytes)), Vec::new());
        for (place, key) in twins.keys.iter().enumerate() {
            let why = match self.get_sealed(key).await? {
                found if found.as_ref() == record.as_ref().map(|(_, bytes)| bytes) => continue,
                Some(found) if !is_sound(&found) => {
                    (place < twins.needed.max(1)).then_some("fails its checksum")
                }
                // It has been written since we first looked.
                Some(_) if record.is_none() => continue,
                Some(_) => (place < twins.needed).then_some("differs from its copy"),
                None => (place < twins.needed).then_some("is missing"),
            };
            flaws.push(Flaw { key: key.clone(), why, record: record.clone() });
        }
        Ok(flaws)
    }
}
