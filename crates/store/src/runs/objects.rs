//! Listing the objects of all runs in a store. Only names that a run could have made count, so whatever else lies in
//! that place is never deleted or copied.

use std::collections::BTreeMap;

use futures::future::{try_join, try_join_all};
use futures::{StreamExt, TryStreamExt, stream};
use ranvier_model::Digest;

use crate::backend::CALLS_IN_FLIGHT;
use crate::layout::{
    FAREWELL, FIRST_RECORD, FORK_MARK, HEADERS, HEARTBEATS, INPUTS, LAUNCH_NOTE, LISTS, LOG, LOG_CHECKPOINTS,
    LOG_COPIES, NOTE, OUTDATED_NOTE, PROBES, PROVENANCE, SECRET, SILENT_MARK, SPIKES, STATE, TEMP_MARK,
    WORK_MARK, bare, name_in, original_of, owner_of, parse_part_name, parse_record_name, record_name,
};
use crate::old::MARKS;
use crate::{Author, Result, RunId, Store};

/// Whether a run could have given this name, after its identity, to an object in some folder.
type IsOurs = fn(&str) -> bool;

/// These have a folder for each author of parts.
pub(super) const PART_FOLDERS: [&str; 3] = [SPIKES, STATE, INPUTS];

/// The keys of each run's objects.
pub(crate) type Objects = BTreeMap<RunId, Vec<String>>;

impl Store {
    /// Lists the whole store.
    pub(crate) async fn objects_by_run(&self) -> Result<Objects> {
        self.objects_in(self.folders_of_runs().await?).await
    }

    /// The same without the copies of records, which say nothing of their own about a run.
    pub(super) async fn originals_by_run(&self) -> Result<Objects> {
        let mut folders = self.folders_of_runs().await?;
        folders.retain(|(folder, _)| folder != LOG_COPIES);
        self.objects_in(folders).await
    }

    async fn objects_in(&self, folders: Vec<(String, IsOurs)>) -> Result<Objects> {
        let list = async |(folder, is_ours): (String, IsOurs)| {
            let names = self.backend.list(&folder).await?.into_iter();
            Result::<_>::Ok(Vec::from_iter(
                names.filter(|it| is_ours(final_name(it))).map(|it| key(&folder, &it)),
            ))
        };
        let listings: Vec<_> = folders.into_iter().map(list).collect();
        let listings = stream::iter(listings).buffered(CALLS_IN_FLIGHT).try_concat();
        let (keys, old) = try_join(listings, self.old_run()).await?;
        let mut objects = Objects::new();
        for key in keys {
            if let Some(run) = owner(&key, old) {
                objects.entry(run).or_default().push(key);
            }
        }
        Ok(objects)
    }

    /// The bytes that each run takes. This lists the whole store.
    pub async fn bytes_by_run(&self) -> Result<BTreeMap<RunId, u64>> {
        let (folders, old) = try_join(self.folders_of_runs(), self.old_run()).await?;
        let listings: Vec<_> = folders.iter().map(|(folder, _)| self.backend.sizes(folder)).collect();
        let listings: Vec<_> = stream::iter(listings).buffered(CALLS_IN_FLIGHT).try_collect().await?;
        let mut sums = BTreeMap::new();
        for ((folder, is_ours), sizes) in folders.iter().zip(listings) {
            for (name, bytes) in sizes.into_iter().filter(|(name, _)| is_ours(final_name(name))) {
                if let Some(run) = owner(&key(folder, &name), old) {
                    *sums.entry(run).or_default() += bytes;
                }
            }
        }
        Ok(sums)
    }

    /// The folders in which runs keep objects. Each comes before the folder that it is in.
    pub(super) async fn folders_of_runs(&self) -> Result<Vec<(String, IsOurs)>> {
        let listings = try_join_all(PART_FOLDERS.map(|folder| self.backend.list(folder))).await?;
        let mut folders: Vec<(String, IsOurs)> = Vec::new();
        for (folder, names) in PART_FOLDERS.into_iter().zip(listings) {
            let authors = names.iter().filter(|name| name.parse::<Author>().is_ok());
            folders.extend(authors.map(|author| (format!("{folder}/{author}"), is_part as _)));
        }
        folders.extend([
            (LOG_CHECKPOINTS.into(), is_record as _),
            (LOG_COPIES.into(), is_record as _),
            (LOG.into(), is_record as _),
            (HEADERS.into(), is_record as _),
            (PROVENANCE.into(), is_provenance as _),
            (INPUTS.into(), crate::ends::is_mark as _),
            (LISTS.into(), is_list as _),
            (HEARTBEATS.into(), is_heartbeat as _),
            (PROBES.into(), is_probe as _),
            (String::new(), (|name| name == SECRET) as IsOurs),
        ]);
        Ok(folders)
    }
}

fn key(folder: &str, name: &str) -> String {
    if folder.is_empty() { name.into() } else { format!("{folder}/{name}") }
}

/// The run to which an object belongs. One without an identity in its name can only belong to the `old` run.
fn owner(key: &str, old: Option<RunId>) -> Option<RunId> {
    owner_of(name_in(key)).or(old.filter(|run| run.is_old() || key.starts_with(FIRST_RECORD)))
}

/// The name that an unfinished write was meant to take, without the run's identity. An editor's backup, such as
/// `secret~`, is no such write.
pub(super) fn final_name(name: &str) -> &str {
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
    let name = original_of(name);
    [NOTE, LAUNCH_NOTE, OUTDATED_NOTE].contains(&name)
        || is_record(name)
        || crate::ends::is_mark(name)
        || crate::failures::step_in(name).is_some()
        || name.strip_prefix(FAREWELL).is_some_and(is_random_id)
        || crate::note::version_of_note(name).is_some()
}

fn is_list(name: &str) -> bool {
    let digests = name.strip_suffix(".parquet").and_then(|stem| stem.split_once('-'));
    let is_digest = |text: &str| text.parse::<Digest>().is_ok_and(|digest| digest.to_string() == text);
    digests.is_some_and(|(rows, layout)| is_digest(rows) && is_digest(layout))
}

fn is_heartbeat(name: &str) -> bool {
    is_random_id(name.strip_suffix(SILENT_MARK).unwrap_or(name))
}

pub(super) fn is_probe(name: &str) -> bool {
    is_random_id(name) || MARKS.iter().chain(&[FORK_MARK, WORK_MARK]).any(|mark| name.starts_with(mark))
}

fn is_random_id(name: &str) -> bool {
    name.len() == 16 && name.bytes().all(|byte| byte.is_ascii_hexdigit())
}
