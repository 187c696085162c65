//! Removing a run from its store, and what earlier runs have left there.
//!
//! Only objects whose names a run could have made are deleted. Whatever else lies in that place stays. The objects are
//! listed first and the headers are read second, so a later run's objects are never among those to delete.

use std::collections::{BTreeSet, HashSet};
use std::fs;
use std::path::PathBuf;

use bytes::Bytes;
use futures::future::{try_join, try_join_all};
use futures::{StreamExt, TryStreamExt, stream};
use ranvier_model::{Digest, ListId, Network};
use serde::de::IgnoredAny;

use crate::backend::CALLS_IN_FLIGHT;
use crate::drafts::is_draft;
use crate::layout::{
    BEING_FORKED, BEING_REMOVED, FAREWELL, FIRST_RECORD, HEADERS, HEARTBEATS, INPUTS, LAUNCH_NOTE, LISTS,
    LOG, LOG_CHECKPOINTS, NOTE, OUTDATED_NOTE, PROBES, PROVENANCE, REMOVED, SECRET, SILENT_MARK, SPIKES,
    STATE, TEMP_MARK, bare, header_key, is_copy_of, is_fork_mark, is_secret_of_a_run, name_in, owner_of,
    parse_part_name, parse_record_name, record_key, record_name, removal_mark_key,
};
use crate::seal::unseal;
use crate::{Author, BackendError, Result, RunId, Store, StoreError};

/// Whether a run could have given this name, after its identity, to an object in some folder.
type IsOurs = fn(&str) -> bool;

/// The objects and folders that belong to a run, or that earlier runs have left.
#[derive(Debug)]
pub struct RunObjects {
    run: Option<RunId>,
    /// The keys whose deletion ends the run, in that order.
    headers: Vec<String>,
    keys: Vec<String>,
    /// Each comes before the folder that it is in.
    folders: Vec<String>,
}

impl RunObjects {
    /// `None` if they are only leftovers, as after a removal that was cut short.
    pub fn run(&self) -> Option<RunId> {
        self.run
    }

    /// Leaves out what has been prepared for the `next` run in this place.
    pub fn spare(&mut self, next: RunId) {
        self.keys.retain(|key| owner_of(name_in(key)) != Some(next));
    }
}

impl Store {
    /// Lists what there is to remove, except the connection lists that are `kept`. `None` if there is nothing.
    pub async fn run_objects(&self, kept: &[ListId]) -> Result<Option<RunObjects>> {
        let before = self.run_id().await?;
        let (mut keys, folders) = self.objects_of_runs().await?;
        let found = self.headers().await?;
        if found.occupant.is_some() && found.occupant != before {
            return Err(self.gone());
        }
        keys.retain(|key| !kept.iter().any(|id| is_copy_of(id, name_in(key))));
        let run = match found.occupant {
            None if found.first_record.is_some() => self.old_run_by_second_record().await?,
            run => run,
        };
        let Some(run) = run else {
            keep_only_of_ended_runs(&mut keys);
            return Ok((!keys.is_empty()).then_some(RunObjects { run, headers: Vec::new(), keys, folders }));
        };
        // The run's own copy goes last, or another header would take its place for a moment. It may have yet to be made.
        let others = found.copied.into_iter().filter(|&it| it != run);
        let copies = others.chain((!run.is_old()).then_some(run)).map(header_key);
        let headers: Vec<_> = [FIRST_RECORD.into()].into_iter().chain(copies).collect();
        keys.retain(|key| !headers.contains(key));
        Ok(Some(RunObjects { run: Some(run), headers, keys, folders }))
    }

    /// A run of format 1 or 2 has no copy of its header. If that is damaged, a sound second record shows that it is a run.
    async fn old_run_by_second_record(&self) -> Result<Option<RunId>> {
        let (run, is_sound) = (RunId::default(), |bytes: &Bytes| unseal::<IgnoredAny>(bytes).is_ok());
        Ok(self.get_sealed(&record_key(run, 1)).await?.filter(is_sound).map(|_| run))
    }

    /// Deletes a run. Whoever still writes or reads it gets [`StoreError::RunGone`](crate::StoreError::RunGone).
    ///
    /// The headers go first, so a removal that is cut short leaves the whole run or only leftovers. Without its header,
    /// nothing would show what belongs to a run of format 1 or 2. So there it goes last, and the run is damaged meanwhile.
    pub async fn remove_run(&self, objects: RunObjects) -> Result<()> {
        // A backup has the same names, and may be moved into the place as soon as that seems empty.
        let backend = self.backend.pinned().await?.unwrap_or_else(|| self.backend.clone());
        Self { backend, ..*self }.remove_objects(objects).await
    }

    async fn remove_objects(
        &self,
        RunObjects { run, headers, mut keys, mut folders }: RunObjects,
    ) -> Result<()> {
        self.backend.check_removal(&[&headers[..], &keys].concat()).await?;
        if run.is_some_and(|run| run.is_old()) {
            self.delete_all(std::mem::take(&mut keys)).await?;
        }
        // A new run is refused in a place that holds foreign files and no run. This marker makes an exception for a
        // place where a run has been.
        let has_held_a_run = run.is_some() || keys.iter().any(|key| is_secret_of_a_run(key));
        let needs_marker = has_held_a_run && self.first_foreign_name().await?.is_some();
        let records = keys.iter().filter(|key| key.starts_with(LOG));
        let begun: HashSet<_> = records.filter_map(|key| owner_of(name_in(key))).collect();
        let results = keys.iter().filter(|key| {
            holds_results(key) && (!is_draft(key) || run.is_some_and(|it| it.owns(name_in(key))))
        });
        let mut marks: BTreeSet<_> =
            results.filter_map(|key| owner_of(name_in(key))).map(removal_mark_key).collect();
        // A full store takes neither, and a removal is what makes room there. If it is then cut short, the next launch is
        // refused until it has been repeated. The run's secret stands in for the marker until there is room.
        let lacks_marker = needs_marker && !self.mark_unless_full(REMOVED).await?;
        let stand_ins = keys.extract_if(.., |key| lacks_marker && is_secret_of_a_run(key)).collect();
        try_join_all(marks.iter().map(|mark| self.mark_unless_full(mark))).await?;
        marks.extend(keys.extract_if(.., |key| bare(name_in(key)) == BEING_REMOVED));
        for key in &headers {
            self.backend.delete(key).await?;
        }
        // Otherwise a power cut could bring back a run without its parts. An earlier try may not have got this far.
        self.make_deletions_durable([HEADERS, LOG]).await?;
        // A machine that was taken for dead may have added records and parts since they were listed.
        if let Some(run) = run.filter(|run| begun.contains(run)) {
            let present;
            (present, folders) = self.objects_of_runs().await?;
            let is_result = |key: &String| run.owns(name_in(key)) && holds_results(key);
            keys.retain(|key| !is_result(key));
            keys.extend(present.into_iter().filter(is_result));
        }
        // A run that has begun is never created again. Its records go after its drafts, since they show that it has ended.
        let (drafts, others): (Vec<_>, _) = keys.into_iter().partition(|key| is_draft(key));
        let (spent, open) =
            drafts.into_iter().partition(|key| owner_of(name_in(key)).is_none_or(|it| begun.contains(&it)));
        self.delete_unless_put_back(spent, run).await?;
        self.delete_unless_put_back(others, run).await?;
        self.discard(open).await?;
        // Records and parts that a power cut brought back without the marks would pass for a run that has lost its header.
        if !marks.is_empty() {
            self.make_deletions_durable(folders.iter().map(String::as_str).filter(|it| holds_results(it)))
                .await?;
            self.delete_all(Vec::from_iter(marks)).await?;
        }
        // The run is gone, even if the store is still too full for this.
        if lacks_marker && self.mark_unless_full(REMOVED).await? {
            self.delete_all(stand_ins).await?;
        }
        for folder in folders {
            self.backend.remove_empty_folder(&folder).await;
        }
        Ok(())
    }

    /// Deletes the mark of a removal that has not ended the run in this place. With it, a later loss of the run's headers
    /// would pass for that removal. One that is under way can do without: if it is cut short, it has to be repeated.
    pub async fn forget_failed_removal(&self) -> Result<()> {
        let Some(run) = self.run_id().await? else { return Ok(()) };
        let mark = removal_mark_key(run);
        if self.backend.get_range(&mark, 0..1).await?.is_some() && self.run_id().await? == Some(run) {
            self.backend.delete(&mark).await?;
        }
        Ok(())
    }

    /// For a place without a header. Fails if a removal has begun there and has not ended.
    pub(crate) async fn check_no_removal_is_unfinished(&self) -> Result<()> {
        match self.backend.list(PROBES).await?.iter().any(|name| bare(name) == BEING_REMOVED) {
            true => Err(StoreError::HalfRemoved(self.to_string())),
            false => Ok(()),
        }
    }

    /// Writes an empty object, and tells whether there was room for it.
    async fn mark_unless_full(&self, key: &str) -> Result<bool> {
        match self.backend.put(key, Vec::new()).await {
            Err(BackendError::Full(_)) => Ok(false),
            written => Ok(written.map(|()| true)?),
        }
    }

    /// Deletes the rest of a `run` whose headers have been deleted, and stops if both are back.
    async fn delete_unless_put_back(&self, mut keys: Vec<String>, run: Option<RunId>) -> Result<()> {
        keys.sort_unstable();
        for batch in keys.chunks(CALLS_IN_FLIGHT) {
            if let Some(run) = run
                && self.backend.get_range(&header_key(run), 0..1).await?.is_some()
                && self.original_header(run).await?.is_some()
            {
                self.backend.delete(&removal_mark_key(run)).await?;
                let why = "its run was put back while it was being removed; if that was a backup, verify it";
                return Err(self.unfit(why.into()));
            }
            self.delete_all(batch.to_vec()).await?;
        }
        Ok(())
    }

    async fn make_deletions_durable(&self, folders: impl IntoIterator<Item = &str>) -> Result<()> {
        let syncs: Vec<_> = folders.into_iter().map(|it| self.backend.make_deletions_durable(it)).collect();
        Ok(stream::iter(syncs).buffered(CALLS_IN_FLIGHT).try_collect().await?)
    }

    /// Deletes what other runs have left beside this one, but for the files from which `reader` takes its lists. That
    /// is the rest of a removal, what was written late, and what a launch prepared before it found a run here.
    pub async fn remove_leftovers(&self, run: RunId, reader: Option<&Network>) -> Result<usize> {
        let lists = reader.into_iter().flat_map(Network::lists);
        let in_use: Vec<PathBuf> = lists.filter_map(|list| fs::canonicalize(&list.path).ok()).collect();
        let is_in_use = |key: &str| {
            let file = self.backend.local_path(key).and_then(|path| fs::canonicalize(path).ok());
            file.is_some_and(|file| in_use.contains(&file))
        };
        let (mut keys, _) = self.objects_of_runs().await?;
        keys.retain(|key| {
            let (name, is_list) = (name_in(key), key.starts_with(LISTS));
            let is_unfinished_header = key.starts_with(FIRST_RECORD) && key != FIRST_RECORD;
            let is_of_a_run = owner_of(name).is_some() || is_list || is_unfinished_header;
            is_of_a_run && !run.owns(name) && !(is_list && is_in_use(key))
        });
        self.delete_garbage(run, keys).await
    }

    /// Deletes objects that `run` does not need. Those of another run go only if that has no header, and if `run` is
    /// still here: a launch that saw the place empty has then lost it.
    pub(crate) async fn delete_garbage(&self, run: RunId, mut keys: Vec<String>) -> Result<usize> {
        if keys.iter().any(|key| !run.owns(name_in(key))) {
            let headers = self.headers_of(run).await?;
            keys.retain(|key| owner_of(name_in(key)).is_none_or(|owner| owner == run || !headers.has(owner)));
        }
        let (own, others) = keys.into_iter().partition(|key| run.owns(name_in(key)));
        Ok(self.delete_all(own).await? + self.discard(others).await?)
    }

    /// The keys that any run could have made, and the folders that hold them.
    pub(crate) async fn objects_of_runs(&self) -> Result<(Vec<String>, Vec<String>)> {
        let (spikes, state) = try_join(self.backend.list(SPIKES), self.backend.list(STATE)).await?;
        let mut folders: Vec<(String, IsOurs)> = Vec::new();
        for (folder, names) in [(SPIKES, spikes), (STATE, state), (INPUTS, self.backend.list(INPUTS).await?)]
        {
            let authors = names.iter().filter(|name| name.parse::<Author>().is_ok());
            folders.extend(authors.map(|author| (format!("{folder}/{author}"), is_part as _)));
        }
        folders.extend([
            (LOG_CHECKPOINTS.into(), is_record as _),
            (LOG.into(), is_record as _),
            (HEADERS.into(), is_record as _),
            (PROVENANCE.into(), is_provenance as _),
            (LISTS.into(), is_list as _),
            (HEARTBEATS.into(), is_heartbeat as _),
            (PROBES.into(), is_probe as _),
        ]);

        let listings: Vec<_> = folders
            .iter()
            .map(|(folder, is_ours)| self.keys_where(folder, |name| is_ours(final_name(name))))
            .collect();
        let listings = stream::iter(listings).buffered(CALLS_IN_FLIGHT).try_concat();
        let (mut keys, top) = try_join(listings, async { Ok(self.backend.list("").await?) }).await?;
        keys.extend(top.into_iter().filter(|name| final_name(name) == SECRET));
        Ok((
            keys,
            folders
                .into_iter()
                .map(|(folder, _)| folder)
                .chain([SPIKES.into(), STATE.into(), INPUTS.into()])
                .collect(),
        ))
    }
}

/// Whether a key or a folder is among those of the records and the parts.
fn holds_results(key: &str) -> bool {
    key.split('/').next().is_some_and(|top| [LOG, SPIKES, STATE].contains(&top))
}

/// In a place without a run, keeps the keys of those runs that must have had a header once. Others may belong to a
/// launch that is about to create its run, which marks a first state as that.
fn keep_only_of_ended_runs(keys: &mut Vec<String>) {
    let marks = keys.iter().filter(|key| is_fork_mark(key));
    let copying: HashSet<_> = marks.map(|key| owner_of(name_in(key))).collect();
    let is_of_a_fork = |key: &str| holds_results(key) && !copying.contains(&owner_of(name_in(key)));
    let proofs = keys.iter().filter(|key| !is_draft(key) || is_of_a_fork(key));
    let ended: HashSet<_> = proofs.filter_map(|key| owner_of(name_in(key))).collect();
    keys.retain(|key| owner_of(name_in(key)).is_some_and(|owner| ended.contains(&owner)));
}

/// The name that an unfinished write was meant to take, without the run's identity. An editor's backup, such as
/// `secret~`, is no such write.
fn final_name(name: &str) -> &str {
    bare(match name.split_once(TEMP_MARK) {
        Some((target, suffix)) if suffix.split('.').next().is_some_and(is_random_id) => target,
        _ => name,
    })
}

fn is_part(name: &str) -> bool {
    parse_part_name(name).is_some_and(|end| name.starts_with(&format!("{end:010}-")))
}

fn is_record(name: &str) -> bool {
    parse_record_name(name).is_some_and(|number| name == record_name(number))
}

fn is_provenance(name: &str) -> bool {
    [NOTE, LAUNCH_NOTE, OUTDATED_NOTE].contains(&name)
        || is_record(name)
        || name.strip_prefix(FAREWELL).is_some_and(is_random_id)
}

fn is_list(name: &str) -> bool {
    let digests = name.strip_suffix(".parquet").and_then(|stem| stem.split_once('-'));
    let is_digest = |text: &str| text.parse::<Digest>().is_ok_and(|digest| digest.to_string() == text);
    digests.is_some_and(|(rows, layout)| is_digest(rows) && is_digest(layout))
}

fn is_heartbeat(name: &str) -> bool {
    is_random_id(name.strip_suffix(SILENT_MARK).unwrap_or(name))
}

fn is_probe(name: &str) -> bool {
    [BEING_REMOVED, BEING_FORKED].contains(&name) || is_random_id(name)
}

fn is_random_id(name: &str) -> bool {
    name.len() == 16 && name.bytes().all(|byte| byte.is_ascii_hexdigit())
}
