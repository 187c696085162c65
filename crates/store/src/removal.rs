//! Removing a run from its store.
//!
//! Only objects whose names a run could have made are deleted, and only where the first record of a log shows that a
//! run has been there. Whatever else lies in that place stays.

use ranvier_model::{Digest, ListId};
use serde::Deserialize;
use serde::de::IgnoredAny;

use crate::layout::{
    HEARTBEATS, LISTS, LOG, LOG_CHECKPOINTS, NOTE, PROBES, PROVENANCE, REMOVED, SECRET, SILENT_MARK, SPIKES,
    STATE, TEMP_MARK, list_key, parse_part_name, parse_record_name, record_key, record_name,
};
use crate::seal::unseal;
use crate::{Author, Result, Store};

/// Whether a run could have given this name to an object in some folder.
type IsOurs = fn(&str) -> bool;

/// The objects and folders that belong to a run.
#[derive(Debug)]
pub struct RunObjects {
    pub(crate) keys: Vec<String>,
    /// Each comes before the folder that it is in.
    folders: Vec<String>,
}

/// The fields that a log record has in every version of the format.
#[derive(Deserialize)]
struct AnyRecord {
    #[serde(rename = "record")]
    _record: IgnoredAny,
    #[serde(rename = "format")]
    _format: u32,
}

impl Store {
    /// Lists the objects of the run, except the connection lists that are `kept`. `None` if there is no run.
    pub async fn run_objects(&self, kept: &[ListId]) -> Result<Option<RunObjects>> {
        let first_record = self.backend.get(&record_key(0)).await?;
        if first_record.is_none_or(|bytes| unseal::<AnyRecord>(&bytes).is_err()) {
            return Ok(None);
        }

        let mut folders: Vec<(String, IsOurs)> = Vec::new();
        for folder in [SPIKES, STATE] {
            let authors = self.backend.list(folder).await?;
            let authors = authors.iter().filter(|name| name.parse::<Author>().is_ok());
            folders.extend(authors.map(|author| (format!("{folder}/{author}"), is_part as _)));
            folders.push((folder.into(), |_| false));
        }
        folders.extend([
            (LOG_CHECKPOINTS.into(), is_record as _),
            (LOG.into(), is_record as _),
            (PROVENANCE.into(), is_provenance as _),
            (LISTS.into(), is_list as _),
            (HEARTBEATS.into(), is_heartbeat as _),
            (PROBES.into(), is_random_id as _),
        ]);

        let mut keys = self.backend.list("").await?;
        keys.retain(|name| final_name(name) == SECRET);
        for (folder, is_ours) in &folders {
            let names = self.backend.list(folder).await?;
            let ours = names.iter().filter(|name| is_ours(final_name(name)));
            keys.extend(ours.map(|name| format!("{folder}/{name}")));
        }
        let spared: Vec<_> = kept.iter().map(list_key).chain([record_key(0)]).collect();
        keys.retain(|key| !spared.contains(key));
        Ok(Some(RunObjects { keys, folders: folders.into_iter().map(|(folder, _)| folder).collect() }))
    }

    /// Deletes a run. The caller must know that nobody is writing it.
    ///
    /// The first record goes last. So a removal that is cut short leaves a damaged run, which can be removed again.
    pub async fn remove_run(&self, RunObjects { keys, folders }: RunObjects) -> Result<()> {
        self.delete_all(keys).await?;
        // A new run is refused in a place that holds foreign files and no run. This marker makes an exception for a
        // place where a run has been.
        if self.first_foreign_name().await?.is_some() {
            self.backend.put(REMOVED, Vec::new()).await?;
        }
        self.backend.delete(&record_key(0)).await?;
        for folder in folders.iter().filter_map(|folder| self.backend.local_path(folder)) {
            // This fails, as it should, if anything is left in the folder.
            _ = std::fs::remove_dir(folder);
        }
        Ok(())
    }
}

/// The name that an unfinished write was meant to take. An editor's backup, such as `secret~`, is no such write.
fn final_name(name: &str) -> &str {
    match name.split_once(TEMP_MARK) {
        Some((target, suffix)) if suffix.split('.').next().is_some_and(is_random_id) => target,
        _ => name,
    }
}

fn is_part(name: &str) -> bool {
    parse_part_name(name).is_some_and(|end| name.starts_with(&format!("{end:010}-")))
}

fn is_record(name: &str) -> bool {
    parse_record_name(name).is_some_and(|number| name == record_name(number))
}

fn is_provenance(name: &str) -> bool {
    name == NOTE || is_record(name)
}

fn is_list(name: &str) -> bool {
    let digests = name.strip_suffix(".parquet").and_then(|stem| stem.split_once('-'));
    let is_digest = |text: &str| text.parse::<Digest>().is_ok_and(|digest| digest.to_string() == text);
    digests.is_some_and(|(rows, layout)| is_digest(rows) && is_digest(layout))
}

fn is_heartbeat(name: &str) -> bool {
    is_random_id(name.strip_suffix(SILENT_MARK).unwrap_or(name))
}

fn is_random_id(name: &str) -> bool {
    name.len() == 16 && name.bytes().all(|byte| byte.is_ascii_hexdigit())
}
