//! The marks by which scripts show that they have a simulation of a run open. None has a machine at work between two stages.

use std::os::unix::fs::MetadataExt;

use ranvier_epoch::{Process, ProcessState};
use ranvier_store::{RunId, Store, StoreError};
use serde::{Deserialize, Serialize};

use crate::host;

#[derive(Serialize, Deserialize)]
struct Mark {
    #[serde(flatten)]
    script: Process,
    /// That of the store's directory. Hosts agree on it wherever they have mounted that, and a copy has another.
    inode: Option<u64>,
}

impl Mark {
    /// Whether its script certainly takes no run in this `store` further.
    fn is_void(&self, store: &Store) -> bool {
        let is_original = self.inode.is_some() && self.inode == inode_of(store)
            || self.script.store.as_deref().map(host::real_place)
                == Some(host::real_place(&store.to_string()));
        !is_original || host::has_ended(&self.script)
    }
}

fn inode_of(store: &Store) -> Option<u64> {
    std::fs::metadata(store.to_string()).ok().map(|it| it.ino())
}

/// Leaves the mark of this process's simulation with this `id`.
pub(crate) async fn mark_script(store: &Store, run: RunId, id: u64) -> Result<(), StoreError> {
    let mark = Mark { script: host::this_process(id, store), inode: inode_of(store) };
    store.mark_script(run, id, Some(&mark)).await
}

/// Takes down the marks that are void. Whoever has `taken_over` the run leaves only those of scripts that are known to live.
pub(crate) async fn forget_scripts(store: &Store, run: RunId, taken_over: bool) -> Result<(), StoreError> {
    for mark in store.scripts::<Mark>(run).await? {
        if mark.is_void(store) || taken_over && host::state_in(store)(&mark.script) != ProcessState::Running {
            store.mark_script(run, mark.script.id, None::<&()>).await?;
        }
    }
    Ok(())
}

/// The scripts for which one follower waits. It outlasts the crash of a script as that of any launch, but one that was
/// gone before it came has left the run as finished as `status` says.
pub struct AwaitedScripts {
    run: RunId,
    ignored: Vec<u64>,
}

impl AwaitedScripts {
    /// For a follower that begins now.
    pub async fn new(store: &Store, run: RunId) -> Result<Self, StoreError> {
        let void = store.scripts::<Mark>(run).await?.into_iter().filter(|mark| mark.is_void(store));
        Ok(Self { run, ignored: void.map(|mark| mark.script.id).collect() })
    }

    /// Says which has not closed the run, if any. This very process counts only if the follower `awaits_own`.
    pub async fn reason_to_wait(
        &self,
        store: &Store,
        awaits_own: bool,
    ) -> Result<Option<String>, StoreError> {
        let is_own =
            |it: &Process| it.pid == std::process::id() && host::state_in(store)(it) == ProcessState::Running;
        let mut scripts = store.scripts::<Mark>(self.run).await?.into_iter().map(|mark| mark.script);
        let script = scripts.find(|it| !self.ignored.contains(&it.id) && (awaits_own || !is_own(it)));
        Ok(script.map(|it| {
            format!("waiting for the script on {it}, which has not closed its simulation of this run")
        }))
    }
}
