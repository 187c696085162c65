//! Where a run stands, from a few reads however long its log is.

use ranvier_model::Step;

use super::access::damaged;
use super::{Activity, Commit, Epoch, Genesis, History, Record};
use crate::{Result, Store, StoreError};

/// The two ends of a durable log. Unlike a [`History`], it does not show that the records between are sound.
#[derive(Clone, Debug, PartialEq)]
pub struct Glance {
    /// What is simulated.
    pub genesis: Genesis,
    /// The last window. A repair may have replaced its parts, so they are not for reading.
    pub commit: Option<Commit>,
    /// The epoch of that window and all later ones, oldest first.
    pub epochs: Vec<Epoch>,
}

impl Glance {
    /// The step through which all is saved.
    pub fn committed(&self) -> Step {
        self.commit.as_ref().map_or(self.genesis.start(), Commit::end)
    }

    /// Whether the latest epoch has reached its end.
    pub fn is_finished(&self) -> bool {
        self.epochs.last().is_some_and(|epoch| self.committed() >= epoch.until)
    }

    /// All committed activity.
    pub fn totals(&self) -> Activity {
        let silence = || Activity::silence(self.genesis.populations.len());
        self.commit.as_ref().map_or_else(silence, |commit| commit.totals.clone())
    }
}

impl History {
    /// What a glance at this log shows.
    pub fn glance(&self) -> Glance {
        let commit = self.commits().last().cloned();
        let earlier = commit.as_ref().map_or(0, |commit| commit.epoch as usize - 1);
        Glance { genesis: self.genesis().clone(), commit, epochs: self.epochs()[earlier..].to_vec() }
    }
}

impl Store {
    /// Reads the log of a run that must exist from its end, as far as is needed.
    pub async fn glance(&self) -> Result<Glance> {
        let last = self.records_unless_lost().await?.checked_sub(1);
        let last = last.ok_or_else(|| StoreError::NoRun(self.to_string()))?;
        let mut glance = Glance { genesis: self.genesis().await?, commit: None, epochs: Vec::new() };
        for number in (1..=last).rev() {
            match self.durable_record(number).await? {
                Record::Epoch(epoch) => glance.epochs.insert(0, epoch),
                Record::Commit(commit) => {
                    glance.epochs.insert(0, self.find_epoch(commit.epoch, number).await?);
                    glance.commit = Some(commit);
                    break;
                }
                Record::Genesis(_) | Record::Repair(_) => {}
            }
        }
        Ok(glance)
    }

    /// Bisects the records before the commit numbered `commit`, since epochs only grow along the log.
    async fn find_epoch(&self, wanted: u64, commit: u64) -> Result<Epoch> {
        let mut left = 1..commit;
        while !left.is_empty() {
            let middle = left.start.midpoint(left.end);
            // A repair names no epoch, so the nearest record before it that does stands in.
            let mut is_past = false;
            for number in (left.start..=middle).rev() {
                is_past = match self.existing_record(number).await? {
                    Record::Epoch(epoch) if epoch.number == wanted => return Ok(epoch),
                    Record::Epoch(Epoch { number: epoch, .. }) | Record::Commit(Commit { epoch, .. }) => {
                        epoch >= wanted
                    }
                    Record::Genesis(_) | Record::Repair(_) => continue,
                };
                break;
            }
            left = if is_past { left.start..middle } else { middle + 1..left.end };
        }
        Err(damaged(commit, format!("names epoch {wanted}, which the log lacks")))
    }
}
