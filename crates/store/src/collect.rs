//! Garbage collection.
//!
//! An object goes only if its name, held against some prefix of the log, shows that no longer log can
//! need it. Such a verdict never expires, so a collector may be paused for any time, work from an old
//! history, or run beside others. What its history does not decide yet, it leaves alone.

use futures::{StreamExt, TryStreamExt, stream};
use ranvier_model::Step;

use crate::layout::{
    DRAFT_MARK, LISTS, LOG, NOTICES, SPIKES, STATE, parse_part_name, parse_record_name, target_of,
};
use crate::store::CALLS_IN_FLIGHT;
use crate::{Author, History, Result, Store};

impl Store {
    /// Deletes old and orphaned state, and gives the number of objects. Cheap enough to follow each commit.
    pub async fn collect_state(&self, history: &History) -> Result<usize> {
        self.delete_all(self.dead_parts(STATE, history).await?).await
    }

    /// Also deletes orphaned spikes and unfinished writes. It lists the whole store, so it suits the start
    /// of an epoch or the end of a run.
    pub async fn collect(&self, history: &History) -> Result<usize> {
        let mut dead = self.dead_parts(STATE, history).await?;
        dead.extend(self.dead_parts(SPIKES, history).await?);
        dead.extend(self.keys_where(LOG, |name| is_dead_draft(history, name)).await?);
        if !history.genesis().lists.is_empty() {
            // A copy that is still under way is not needed either, once another has taken its name.
            let lists = self.backend.list(LISTS).await?;
            let is_overtaken =
                |name: &&String| name.contains(DRAFT_MARK) && lists.iter().any(|it| it == target_of(name));
            dead.extend(lists.iter().filter(is_overtaken).map(|name| format!("{LISTS}/{name}")));
        }
        // The one guess: if such a machine is alive after all, it loses its first beat and posts another.
        let machines = self.notice_names().await?;
        let is_forsaken =
            |name: &str| name.contains(DRAFT_MARK) && !machines.iter().any(|it| it == target_of(name));
        dead.extend(self.keys_where(NOTICES, is_forsaken).await?);
        self.delete_all(dead).await
    }

    async fn dead_parts(&self, folder: &str, history: &History) -> Result<Vec<String>> {
        let mut authors = self.backend.list(folder).await?;
        authors.sort_unstable();
        let mut dead = Vec::new();
        for author in authors.iter().filter_map(|name| name.parse().ok()) {
            let is_dead = |name: &str| {
                let target = target_of(name);
                parse_part_name(target).is_some_and(|end| match fate(history, folder, author, end) {
                    Fate::Open => false,
                    Fate::Needed => name != target,
                    Fate::Dead => true,
                })
            };
            dead.extend(self.keys_where(&format!("{folder}/{author}"), is_dead).await?);
        }
        Ok(dead)
    }

    async fn keys_where(&self, folder: &str, chosen: impl Fn(&str) -> bool) -> Result<Vec<String>> {
        let names = self.backend.list(folder).await?;
        Ok(names.iter().filter(|name| chosen(name)).map(|name| format!("{folder}/{name}")).collect())
    }

    async fn delete_all(&self, mut keys: Vec<String>) -> Result<usize> {
        keys.sort_unstable();
        let deletions: Vec<_> = keys.iter().map(|key| self.backend.delete(key)).collect();
        stream::iter(deletions).buffered(CALLS_IN_FLIGHT).try_collect::<()>().await?;
        Ok(keys.len())
    }
}

enum Fate {
    /// A later record may name it.
    Open,
    /// The history names it.
    Needed,
    /// Neither.
    Dead,
}

fn fate(history: &History, folder: &str, author: Author, end: Step) -> Fate {
    let committed = history.committed();
    let named = match (folder, author) {
        (STATE, Author::Fork(_)) => history.first_state(),
        (STATE, _) => history.state(),
        _ => history.commit_ending(end).map(|commit| &commit.spikes),
    };
    if named.is_some_and(|parts| (parts.author, parts.end) == (author, end)) {
        return Fate::Needed;
    }
    let open = match author {
        Author::Epoch(number) => number >= history.epochs().len() as u64 && end > committed,
        // Any window's spikes may be under repair, but only the latest state is worth one.
        Author::Repair(_) => folder == SPIKES || end >= committed,
        // The genesis is written, and it chose another copy.
        Author::Fork(_) => false,
    };
    if open { Fate::Open } else { Fate::Dead }
}

fn is_dead_draft(history: &History, name: &str) -> bool {
    let target = target_of(name);
    name != target && parse_record_name(target).is_some_and(|number| number < history.records())
}
