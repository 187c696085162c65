//! Parts that are later than the end of their log.
//!
//! An epoch writes parts only once its record is durable, and a state is deleted only once a later commit is durable. So parts
//! of an unknown epoch, or a missing last state, show that there have been more records. Either they are lost, or this is a backup
//! of a live run whose log was copied before its parts.
//!
//! The run goes on from the end of its log once the unknown epochs are *given up*. That only writes a mark, so the missing records
//! can still be put back. New epochs then take the same numbers, and whatever their records do not name is garbage as usual.

use std::collections::{BTreeSet, HashSet};

use futures::future::try_join;
use futures::{StreamExt, TryStreamExt, stream};
use ranvier_model::Step;
use serde::{Deserialize, Serialize};

use super::LogSummary;
use crate::backend::CALLS_IN_FLIGHT;
use crate::ends::{END_OF_LOG, end_of_last_inputs};
use crate::layout::{INPUTS, PROVENANCE, SPIKES, STATE, parse_part_name};
use crate::seal::{seal, unseal};
use crate::{Author, Parts, Result, RunId, Store, StoreError};

/// With more epochs than this, the folders in `spikes` are not listed, but only those of the next few are tried.
const MOST_EPOCHS_LISTED: u64 = 64;
const EPOCHS_TRIED: u64 = 8;

/// The mark that gives up the epochs `after` the log's last, `through` the latest with parts.
#[derive(Default, Serialize, Deserialize)]
struct GivenUp {
    after: u64,
    through: u64,
    /// The latest of those numbers that a launch has taken again. A log that lacks it has lost its end once more.
    #[serde(default)]
    reused: u64,
}

/// A folder of parts, after the number of its epoch.
type EpochFolder = (u64, String);

impl Store {
    /// Checks, before anything is added to a run, that its parts show no sign of records that the log has lost. The run may be live.
    /// After [`StoreError::LacksState`], a repair lets it go on.
    pub async fn check_log_is_complete(&self, log: &LogSummary) -> Result<()> {
        let (mut lost, missing) = try_join(self.lost_epoch(log), self.missing_state(log)).await?;
        // A new record would take the place of one that can still be put back.
        if (log.goes_on_in_copies || lost.is_some() || missing.is_some())
            && let Some(key) = self.lost_last_record(log).await?
        {
            return Err(StoreError::LacksState(key));
        }
        // The copies of a backup are made last. So they may be of commits whose inputs it lacks, and which no repair can take.
        if lost.is_some() && self.next_copy(log.run(), log.bookmark()).await?.is_some() {
            self.give_up_later_epochs(log).await?;
            lost = None;
        }
        if let Some(folder) = lost {
            return Err(self.lost_end(log.run(), &folder));
        }
        let Some(key) = missing else { return Ok(()) };
        // Another launch may have added to the log, but only a commit or a repair gives it another state.
        let mut latest = log.clone();
        self.refresh(&mut latest).await?;
        self.read_listed_records(&mut latest).await?;
        if latest.state() == log.state() { Err(StoreError::LacksState(key)) } else { Ok(()) }
    }

    /// Checks that no parts belong to an epoch that `log` lacks, unless that has been given up. The run may be live.
    pub(crate) async fn check_no_epoch_is_lost(&self, log: &LogSummary) -> Result<()> {
        self.lost_epoch(log).await?.map_or(Ok(()), |folder| Err(self.lost_end(log.run(), &folder)))
    }

    /// Lets the run go on from the end of `log`, although the store has parts of later epochs. It deletes none of them.
    pub async fn give_up_later_epochs(&self, log: &LogSummary) -> Result<()> {
        let (run, after) = (log.run(), log.epoch_count());
        let (spikes, state) = try_join(self.epoch_folders(SPIKES), self.epoch_folders(STATE)).await?;
        let later = self.with_parts_after(run, after, [spikes, state].concat()).await?;
        let Some(&(through, _)) = later.last() else { return Ok(()) };
        if through > self.given_up(log).await?.through
            && !self.has_grown_since(log).await?
            && !self.has_old_format(run).await?
        {
            self.backend.put(&mark_key(run), vec![seal(&GivenUp { after, through, reused: 0 })]).await?;
        }
        Ok(())
    }

    /// Notes that the log of a `run` has this `epoch`, if one of that number has been given up.
    pub(crate) async fn note_reused_epoch(&self, run: RunId, epoch: u64) -> Result<()> {
        let mark = self.mark(run).await?;
        if mark.reused < epoch && epoch <= mark.through {
            self.backend.put(&mark_key(run), vec![seal(&GivenUp { reused: epoch, ..mark })]).await?;
        }
        Ok(())
    }

    /// Notes in a `log` that has just been read whether it [lacks a launch](LogSummary::lacks_a_launch).
    pub(crate) async fn note_later_launch(&self, log: &mut LogSummary) -> Result<()> {
        log.lacks_a_launch = log.is_finished() && self.has_later_state(log).await?;
        Ok(())
    }

    /// Whether a launch that `log` lacks has saved a state, and the run has not gone on another way since.
    pub(super) async fn has_later_state(&self, log: &LogSummary) -> Result<bool> {
        let (run, epochs) = (log.run(), log.epoch_count());
        let later = self.with_parts_after(run, epochs, self.epoch_folders(STATE).await?).await?;
        let Some(&(latest, _)) = later.last() else { return Ok(false) };
        let GivenUp { after, through, .. } = self.given_up(log).await?;
        Ok((latest > through || epochs == after) && !self.has_grown_since(log).await?)
    }

    /// The earliest file with inputs that a script has given after the end of `log`, in its latest epoch or in one that it lacks.
    ///
    /// The script may have died before that window's commit, or the commit may be lost together with its copy. The store
    /// is the same in both cases.
    pub async fn inputs_beyond(&self, log: &LogSummary) -> Result<Option<String>> {
        let Some(epoch) = log.epoch_with_members() else { return Ok(None) };
        let (run, names) = (log.run(), self.backend.list(INPUTS).await?);
        let is_later = |end: Option<Step>| end.is_some_and(|end| end > log.committed());
        let numbers = names.iter().filter_map(|name| match name.parse() {
            Ok(Author::Epoch(number)) if number >= epoch.number => Some(number),
            _ => None,
        });
        for number in BTreeSet::from_iter(numbers) {
            let is_chosen = |name: &str| run.owns(name) && is_later(parse_part_name(name));
            let keys = self.keys_where(&format!("{INPUTS}/{}", Author::Epoch(number)), is_chosen).await?;
            if let Some(key) = keys.into_iter().min() {
                return Ok(Some(key));
            }
        }
        let last = names.iter().find(|name| run.owns(name) && is_later(end_of_last_inputs(name)));
        Ok(last.map(|name| format!("{INPUTS}/{name}")))
    }

    /// Whether there are such inputs, and no copy of a later record shows that the store is a backup.
    pub async fn may_have_lost_inputs(&self, log: &LogSummary) -> Result<bool> {
        let (inputs, copy) =
            try_join(self.inputs_beyond(log), self.next_copy(log.run(), log.bookmark())).await?;
        Ok(inputs.is_some() && copy.is_none())
    }

    /// The folder of the earliest epoch that has written parts, and that `log` lacks though it has not been given up.
    async fn lost_epoch(&self, log: &LogSummary) -> Result<Option<String>> {
        let (run, epochs) = (log.run(), log.epoch_count());
        let (spikes, state) = try_join(self.spikes_folders_to_ask(epochs), self.epoch_folders(STATE)).await?;
        let later = self.with_parts_after(run, epochs, [spikes, state].concat()).await?;
        if later.is_empty() || self.has_grown_since(log).await? {
            return Ok(None);
        }
        let given_up = self.given_up(log).await?.through;
        Ok(later.into_iter().find(|&(epoch, _)| epoch > given_up).map(|(_, folder)| folder))
    }

    fn lost_end(&self, run: RunId, folder: &str) -> StoreError {
        let why = format!(
            "has lost the end of its log, or is a copy of a live run, for `{folder}` belongs to no epoch in it; restore `log` \
             from a backup, or give `ranvier verify --repair {self}` to go on from where the log ends. If that is refused, \
             delete the files `{run}-*` in the folders of that epoch and later ones, in `{SPIKES}` and `{STATE}`"
        );
        StoreError::LostLog { run, location: self.to_string(), why }
    }

    /// What the mark gives up for this `log`.
    async fn given_up(&self, log: &LogSummary) -> Result<GivenUp> {
        let mark = self.mark(log.run()).await?;
        Ok(if mark.reused > log.epoch_count() { GivenUp::default() } else { mark })
    }

    /// A mark that is damaged gives up nothing.
    async fn mark(&self, run: RunId) -> Result<GivenUp> {
        Ok(self.get_sealed(&mark_key(run)).await?.and_then(|bytes| unseal(&bytes).ok()).unwrap_or_default())
    }

    /// A live run also has new epochs and deletes old state, but then its log has grown since we read it.
    async fn has_grown_since(&self, log: &LogSummary) -> Result<bool> {
        let listed = self.listed_records(log.run(), log.records()).await?;
        self.confirm(log.run()).await?;
        Ok(listed > log.records())
    }

    async fn epoch_folders(&self, parent: &str) -> Result<Vec<EpochFolder>> {
        let of_epoch = |name: String| match name.parse() {
            Ok(Author::Epoch(number)) => Some((number, format!("{parent}/{name}"))),
            _ => None,
        };
        Ok(self.backend.list(parent).await?.into_iter().filter_map(of_epoch).collect())
    }

    /// The folders in `spikes` that may belong to later epochs. Each epoch leaves one for good, so listing them all
    /// would take longer and longer. Trying only the next few misses little: a lost epoch that has committed also has a
    /// folder of state, and those are always listed.
    async fn spikes_folders_to_ask(&self, epochs: u64) -> Result<Vec<EpochFolder>> {
        if epochs <= MOST_EPOCHS_LISTED {
            return self.epoch_folders(SPIKES).await;
        }
        let next = epochs + 1..=epochs + EPOCHS_TRIED;
        Ok(next.map(|number| (number, format!("{SPIKES}/{}", Author::Epoch(number)))).collect())
    }

    /// Those of the `folders` beyond the first `epochs` in which the run has parts, in order.
    async fn with_parts_after(
        &self,
        run: RunId,
        epochs: u64,
        mut folders: Vec<EpochFolder>,
    ) -> Result<Vec<EpochFolder>> {
        folders.retain(|&(number, _)| number > epochs);
        folders.sort_unstable();
        let look = async |folder: EpochFolder| {
            let names = self.names_of(run, &folder.1).await?;
            Ok(Vec::from_iter(names.iter().any(|name| parse_part_name(name).is_some()).then_some(folder)))
        };
        let looks: Vec<_> = folders.into_iter().map(look).collect();
        stream::iter(looks).buffered(CALLS_IN_FLIGHT).try_concat().await
    }

    /// The key of a part of the last commit's state that is not in the store.
    pub async fn missing_state(&self, log: &LogSummary) -> Result<Option<String>> {
        let Some(commit) = log.last_commit() else { return Ok(None) };
        let present = self.keys_beside(&commit.state).await?;
        Ok(commit.state.files(STATE).map(|(key, _)| key).find(|key| !present.contains(key)))
    }

    /// The keys of all state in the folders that this one lies in.
    async fn keys_beside(&self, state: &Parts) -> Result<HashSet<String>> {
        let folders = state.files(STATE).filter_map(|(key, _)| Some(key.rsplit_once('/')?.0.to_owned()));
        let mut keys = HashSet::new();
        for folder in BTreeSet::from_iter(folders) {
            keys.extend(self.keys_where(&folder, |_| true).await?);
        }
        Ok(keys)
    }
}

fn mark_key(run: RunId) -> String {
    run.key(PROVENANCE, END_OF_LOG)
}
