//! What a machine says of itself.

use futures::{StreamExt, TryStreamExt, stream};
use ranvier_model::Step;
use ranvier_plan::{Machine, Rank};
use ranvier_store::{Author, Share, Store, StoreError};
use serde::{Deserialize, Serialize};

use crate::{Host, Listeners, Process, Settings, Timing};

/// Overwritten at every beat. It is only a hint, except that a [`Saved`] is never in it before it is true.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Heartbeat {
    pub process: Process,
    /// Grows with each write.
    pub beat: u64,
    /// When it was written, by the store's clock or else its author's. Only `status` looks at it.
    pub unix_ms: u64,
    pub role: Role,
    pub capacity: Machine,
    pub until: Step,
    /// It has been asked to stop.
    pub leaving: bool,
    /// How often its ranks have been restarted.
    #[serde(rename = "crew")]
    pub restarts: u32,
    /// `None` while its ranks start.
    pub listeners: Option<Listeners>,
    /// The latest epoch that it has seen. The next four fields speak of that epoch.
    pub epoch: u64,
    /// `None` until its ranks are built.
    pub step: Option<Step>,
    pub waiting_for: Option<Rank>,
    pub unreachable: Vec<Rank>,
    pub saved: Vec<Saved>,
    /// Why its calls on the store do not succeed.
    pub store_trouble: Option<String>,
    /// Whom or what it waits for.
    pub waiting: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Role {
    /// Listens on loopback, and so can only run alone.
    #[serde(rename = "solitary")]
    Standalone,
    Regular,
    Spare,
}

/// A machine's durable share of an uncommitted window.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Saved {
    pub share: Share,
    pub timing: Timing,
}

impl Heartbeat {
    pub fn new(host: &Host, settings: &Settings) -> Self {
        Self {
            process: host.process.clone(),
            beat: 0,
            unix_ms: 0,
            role: match settings {
                Settings { spare: true, .. } => Role::Spare,
                Settings { machines: ..=1, .. } => Role::Standalone,
                _ => Role::Regular,
            },
            capacity: host.capacity,
            until: settings.until,
            leaving: false,
            restarts: 0,
            listeners: None,
            epoch: 0,
            step: None,
            waiting_for: None,
            unreachable: Vec::new(),
            saved: Vec::new(),
            store_trouble: None,
            waiting: None,
        }
    }

    pub fn id(&self) -> u64 {
        self.process.id
    }

    pub fn saved(&self, epoch: u64, end: Step) -> Option<&Saved> {
        self.saved.iter().find(|saved| (saved.share.author, saved.share.end) == (Author::Epoch(epoch), end))
    }

    pub fn enter(&mut self, epoch: u64) {
        (self.epoch, self.step, self.waiting_for) = (epoch, None, None);
        self.unreachable.clear();
        self.saved.clear();
    }
}

/// A machine's name in the store.
pub(crate) fn name_of(id: u64) -> String {
    format!("{id:016x}")
}

/// Reads the heartbeats of `ids`, and if `everyone` is set also those of all other machines.
pub(crate) async fn read_heartbeats(
    store: &Store,
    mut ids: Vec<u64>,
    everyone: bool,
) -> Result<Vec<(u64, Option<Heartbeat>)>, StoreError> {
    if everyone {
        let names = store.heartbeat_names().await?;
        ids.extend(names.iter().filter_map(|name| u64::from_str_radix(name, 16).ok()));
    }
    ids.sort_unstable();
    ids.dedup();
    let read = |id| async move { Ok((id, store.heartbeat(&name_of(id)).await?)) };
    stream::iter(ids).map(read).buffered(64).try_collect().await
}
