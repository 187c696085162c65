//! Garbage collection.
//!
//! An object is deleted only if its name, compared with some prefix of the log, shows that no longer log can need it.
//! That conclusion stays true for ever, so a collector may be paused for any time, work from an old prefix, or run
//! beside other collectors. An object that the prefix does not yet decide about is left alone.

use std::collections::{BTreeMap, HashSet};
use std::hash::{BuildHasher, RandomState};
use std::ops::Range;

use futures::future::try_join3;
use futures::{StreamExt, TryStreamExt, stream};
use ranvier_model::Step;

use crate::backend::CALLS_IN_FLIGHT;
use crate::layout::{
    HEARTBEATS, INPUTS, LISTS, LOG, SPIKES, STATE, TEMP_MARK, bare, name_in, parse_part_name,
    parse_record_name, part_key, target_of,
};
use crate::{Author, Commit, EpochRecord, LogSummary, Parts, Result, Store};

/// How many records at the end of the log are searched for temporary files. A writer that dies leaves its file there,
/// and a collection follows soon after.
const RECENT_RECORDS: u64 = 256;

/// Some epochs that a later one has ended. The spikes that they saved beyond its start are garbage, unless they are inherited.
#[derive(Clone, Debug)]
pub struct EndedEpochs {
    numbers: Range<u64>,
    last_step: Step,
}

impl EndedEpochs {
    /// The epochs from the number `first` up to `successor`, which must be in the log.
    pub fn before(successor: &EpochRecord, first: u64) -> Self {
        // What is carried becomes garbage too if a rollback comes before its commit.
        let last_step = if successor.carried.is_some() { successor.start } else { successor.own_start() };
        Self { numbers: first.max(1)..successor.number, last_step }
    }
}

/// The keys of the parts that a log names. A long log has millions, so only their hashes are kept. At worst a part that is garbage
/// then passes for a named one.
#[derive(Default)]
struct NamedParts {
    hasher: RandomState,
    hashes: HashSet<u64>,
}

impl NamedParts {
    /// Those of the first state and the last.
    fn of_states(log: &LogSummary) -> Self {
        let mut named = Self::default();
        named.add(STATE, log.first_state().into_iter().chain(log.state()));
        named
    }

    fn add<'a>(&mut self, folder: &str, all: impl IntoIterator<Item = &'a Parts>) {
        let keys = all.into_iter().flat_map(|parts| parts.files(folder));
        self.hashes.extend(keys.map(|(key, _)| self.hasher.hash_one(key.as_str())));
    }

    fn contains(&self, key: &str) -> bool {
        self.hashes.contains(&self.hasher.hash_one(key))
    }
}

impl Store {
    /// Deletes old and orphaned state, and gives the number of objects. Cheap enough to follow each commit.
    pub async fn collect_state(&self, log: &LogSummary) -> Result<usize> {
        self.delete_dead(log, self.dead_state(log).await?.0).await
    }

    /// Also deletes the orphaned spikes of the `ended` epochs, and recent unfinished writes. It lists only the ends
    /// of those epochs and of the log, so a long run makes it no slower.
    pub async fn collect_recent(&self, log: &LogSummary, ended: &[EndedEpochs]) -> Result<usize> {
        let epochs = ended.iter().flat_map(|it| it.numbers.clone().map(|number| (number, it.last_step)));
        let listings: Vec<_> =
            epochs.map(|(number, last_step)| self.orphans(log, number, last_step)).collect();
        let (state, spikes, temp_files) = try_join3(
            self.dead_and_orphaned_state(log),
            stream::iter(listings).buffered(CALLS_IN_FLIGHT).try_concat(),
            self.dead_temp_files(log, log.records().saturating_sub(RECENT_RECORDS)),
        )
        .await?;
        let deleted = self.delete_dead(log, [state, spikes, temp_files].concat()).await?;
        self.remove_old_state_folders(log).await?;
        Ok(deleted)
    }

    /// Removes the empty state folders of old epochs. Each collection and each launch lists every such folder, so a run
    /// of many epochs would otherwise get slower and slower. The folder of the epoch before the last commit's stays,
    /// since a slow machine may still be writing there.
    async fn remove_old_state_folders(&self, log: &LogSummary) -> Result<()> {
        let committing = log.last_commit().map_or(0, Commit::computing_epoch);
        for name in self.backend.list(STATE).await? {
            if matches!(name.parse(), Ok(Author::Epoch(number)) if number + 1 < committing) {
                self.backend.file_system().remove_empty_folder(&format!("{STATE}/{name}")).await;
            }
        }
        Ok(())
    }

    /// Deletes every object that is no longer needed, including the parts that repairs have replaced. This lists the
    /// whole store.
    pub async fn collect(&self, log: &LogSummary) -> Result<usize> {
        let (mut named, mut reader) =
            (NamedParts::of_states(log), self.read_commits(log, log.header().start()..log.committed()));
        while let Some(commits) = reader.next_batch().await? {
            for commit in commits {
                named.add(SPIKES, [&commit.spikes]);
                named.add(INPUTS, &commit.inputs);
                named.add(STATE, log.kept_states().contains(commit.end()).then_some(&commit.state));
            }
        }
        let mut dead = Vec::new();
        for folder in [STATE, SPIKES, INPUTS] {
            dead.extend(self.dead_parts(folder, log, &named).await?);
        }
        dead.extend(self.dead_temp_files(log, 0).await?);
        Ok(self.delete_dead(log, dead).await? + self.collect_runs().await?)
    }

    /// What is dead by `log` may be needed by an older copy of the run, if that has been put in its place.
    async fn delete_dead(&self, log: &LogSummary, dead: Vec<String>) -> Result<usize> {
        if !dead.is_empty() {
            self.confirm_bookmark(log.run(), log.bookmark()).await?;
        }
        self.delete_all(dead).await
    }

    /// The spikes parts of an epoch beyond `last_step` that no later one has inherited or may inherit, and unfinished writes
    /// at that step once it is committed.
    async fn orphans(&self, log: &LogSummary, epoch: u64, last_step: Step) -> Result<Vec<String>> {
        let author = Author::Epoch(epoch);
        let folder = format!("{SPIKES}/{author}");
        let names = self.backend.list_after(&folder, &log.run().name(&format!("{last_step:010}"))).await?;
        let (mut dead, mut reach) = (HashSet::new(), last_step);
        for name in names.iter().filter(|name| log.run().owns(name)) {
            let Some(step) = parse_part_name(target_of(name)) else { continue };
            let is_dead_temp_file = name.contains(TEMP_MARK) && last_step <= log.committed();
            if (step > last_step || is_dead_temp_file)
                && !may_be_named_later(log, SPIKES, author, target_of(name))
            {
                dead.insert(format!("{folder}/{name}"));
                reach = reach.max(step.min(log.committed()));
            }
        }
        if reach > last_step {
            for commit in self.commits(log, last_step..reach).await? {
                commit.spikes.files(SPIKES).for_each(|(key, _)| _ = dead.remove(&key));
            }
        }
        Ok(dead.into_iter().collect())
    }

    /// Unfinished writes of lists, of heartbeats, and of the records from `first_record` on.
    async fn dead_temp_files(&self, log: &LogSummary, first_record: u64) -> Result<Vec<String>> {
        let run = log.run();
        let names = self.list_log_from(run, first_record).await?;
        let temp_files = names.iter().filter(|name| is_dead_temp_file(log, name));
        let mut dead: Vec<_> = temp_files.map(|name| format!("{LOG}/{name}")).collect();
        if !log.header().lists.is_empty() || log.change().is_some() {
            // A copy that is still under way is not needed either, once another has taken its name.
            let lists = self.names_of(run, LISTS).await?;
            let is_overtaken =
                |name: &&String| name.contains(TEMP_MARK) && lists.iter().any(|it| it == target_of(name));
            dead.extend(lists.iter().filter(is_overtaken).map(|name| format!("{LISTS}/{name}")));
        }
        // This is the only guess that collection makes. If such a machine is alive after all, it loses its first
        // heartbeat and writes another.
        let machines = self.heartbeat_names(run).await?;
        let is_abandoned = |name: &str| {
            run.owns(name)
                && name.contains(TEMP_MARK)
                && !machines.iter().any(|it| it == bare(target_of(name)))
        };
        dead.extend(self.keys_where(HEARTBEATS, is_abandoned).await?);
        Ok(dead)
    }

    /// The keys of the state that is dead, and by their step those of earlier kept states. Only its commit tells which of
    /// the latter belong to such a state.
    async fn dead_state(&self, log: &LogSummary) -> Result<(Vec<String>, BTreeMap<Step, Vec<String>>)> {
        let (mut dead, mut kept) = (Vec::new(), BTreeMap::<_, Vec<_>>::new());
        for key in self.dead_parts(STATE, log, &NamedParts::of_states(log)).await? {
            match parse_part_name(name_in(&key)).filter(|_| !key.contains(TEMP_MARK)) {
                Some(step) if step < log.committed() && log.kept_states().contains(step) => {
                    kept.entry(step).or_default().push(key)
                }
                _ => dead.push(key),
            }
        }
        Ok((dead, kept))
    }

    /// Also finds what a failed epoch has left at the step of a kept state. A state that lies in one folder has no such
    /// orphans, so its commit is not read.
    async fn dead_and_orphaned_state(&self, log: &LogSummary) -> Result<Vec<String>> {
        let (mut dead, kept) = self.dead_state(log).await?;
        for (step, keys) in kept {
            let folders: HashSet<_> = keys.iter().map(|key| key.strip_suffix(name_in(key))).collect();
            if folders.len() > 1
                && let Some(commit) = self.commit_with_state(log, step).await?
            {
                let needed: HashSet<_> = commit.state.files(STATE).map(|(key, _)| key).collect();
                dead.extend(keys.into_iter().filter(|key| !needed.contains(key)));
            }
        }
        Ok(dead)
    }

    /// `named` has all the parts in `folder` that the log still names.
    async fn dead_parts(&self, folder: &str, log: &LogSummary, named: &NamedParts) -> Result<Vec<String>> {
        let mut authors = self.backend.list(folder).await?;
        authors.sort_unstable();
        let mut dead = Vec::new();
        for author in authors.iter().filter_map(|name| name.parse().ok()) {
            let is_dead = |name: &str| {
                let target = target_of(name);
                if !log.run().owns(name) {
                    return false;
                }
                if named.contains(&part_key(folder, author, target)) {
                    return name != target;
                }
                !may_be_named_later(log, folder, author, target)
            };
            dead.extend(self.keys_where(&format!("{folder}/{author}"), is_dead).await?);
        }
        Ok(dead)
    }

    pub(crate) async fn keys_where(
        &self,
        folder: &str,
        chosen: impl Fn(&str) -> bool,
    ) -> Result<Vec<String>> {
        let names = self.backend.list(folder).await?;
        Ok(names.iter().filter(|name| chosen(name)).map(|name| format!("{folder}/{name}")).collect())
    }

    pub(crate) async fn delete_all(&self, mut keys: Vec<String>) -> Result<usize> {
        keys.sort_unstable();
        let deletions: Vec<_> = keys.iter().map(|key| self.backend.delete(key)).collect();
        stream::iter(deletions).buffered(CALLS_IN_FLIGHT).try_collect::<()>().await?;
        Ok(keys.len())
    }
}

/// Whether a later record may name the part with this `name`. What is no part is left alone too.
fn may_be_named_later(log: &LogSummary, folder: &str, author: Author, name: &str) -> bool {
    let Some(step) = parse_part_name(name) else { return true };
    match author {
        Author::Epoch(number) => {
            let is_handed_over =
                number + 1 == log.epoch_count() && log.handover().is_some_and(|it| step <= it.step);
            step > log.committed()
                && (number >= log.epoch_count() || is_handed_over || log.may_inherit_part(number, name))
        }
        // Any window's spikes may be under repair, but only a state that stays is worth one.
        Author::Repair(_) => folder == SPIKES || step >= log.committed() || log.kept_states().contains(step),
        // The run header exists already, and names another copy of the parent's state.
        Author::Fork(_) => false,
    }
}

fn is_dead_temp_file(log: &LogSummary, name: &str) -> bool {
    let target = target_of(name);
    name != target && parse_record_name(target).is_some_and(|number| number < log.records())
}
