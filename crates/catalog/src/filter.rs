//! Choosing among runs.

use ranvier_epoch::Epoch;
use ranvier_store::{Store, StoreError};
use wildmatch::WildMatch;

use crate::CatalogEntry;

/// A run is chosen if it meets all that is given. Patterns may hold `*` and `?`.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Filter {
    /// A pattern for the last part of the store's path.
    pub name: Option<String>,
    /// A pattern for the model's name.
    pub model: Option<String>,
    /// A pattern for who made the run.
    pub user: Option<String>,
    /// A pattern for its whole note. A run without one has an empty note.
    pub note: Option<String>,
    /// One of the values of [`CatalogEntry::state`].
    pub state: Option<String>,
    /// The run must have been last written before this time. One whose log has no time meets neither this condition nor
    /// the next.
    pub written_before_unix_ms: Option<u64>,
    /// The run must have been last written at this time or later.
    pub written_after_unix_ms: Option<u64>,
}

impl Filter {
    /// Whether the run is among those chosen.
    pub fn chooses(&self, entry: &CatalogEntry) -> bool {
        let texts = [
            (&self.name, entry.store.rsplit('/').next().unwrap_or_default()),
            (&self.model, &entry.model),
            (&self.user, &entry.user),
            (&self.note, entry.note.as_deref().unwrap_or_default()),
            (&self.state, entry.state),
        ];
        texts.iter().all(|(pattern, text)| pattern.as_ref().is_none_or(|it| WildMatch::new(it).matches(text)))
            && self.chooses_time(entry.written_unix_ms)
    }

    /// Whether it chooses by time.
    pub fn asks_for_age(&self) -> bool {
        self.written_before_unix_ms.or(self.written_after_unix_ms).is_some()
    }

    /// Whether a run also has the chosen age by its store's own clock. [`Self::chooses`] compares the clock of the run's
    /// leader with ours, which is not enough to delete it.
    pub async fn confirms_age(&self, entry: &CatalogEntry) -> Result<bool, StoreError> {
        if !self.asks_for_age() {
            return Ok(true);
        }
        let store = Store::open(&entry.store)?.of_run(entry.run);
        let log = store.existing_summary().await?;
        let now = ranvier_run::unix_ms();
        let age = store.time_since_last_record(&log).await?;
        Ok(self.chooses_time(Some(now.saturating_sub(age.as_millis() as u64))))
    }

    /// Whether this host has begun a run's last leader too recently for the chosen age. That holds whatever its clock showed.
    pub async fn is_belied_by_uptime(&self, entry: &CatalogEntry) -> Result<bool, StoreError> {
        let Some(limit) = self.written_before_unix_ms else { return Ok(false) };
        let store = Store::open(&entry.store)?.of_run(entry.run);
        let epoch = store.existing_summary().await?.epoch().map(Epoch::of).transpose()?;
        let now = ranvier_run::unix_ms();
        let age = epoch.and_then(|epoch| ranvier_run::time_since_start_of(&epoch.metadata.leader, &store));
        Ok(age.is_some_and(|age| now.saturating_sub(age.as_millis() as u64) >= limit))
    }

    /// Whether a store is as old as is asked for, if a restore counts as a use. No run's own log shows one.
    pub async fn allows_last_use(&self, store: &Store) -> Result<bool, StoreError> {
        let Some(limit) = self.written_before_unix_ms else { return Ok(true) };
        let age = store.time_since_last_use().await?;
        Ok(age.is_none_or(|age| ranvier_run::unix_ms().saturating_sub(age.as_millis() as u64) < limit))
    }

    fn chooses_time(&self, written: Option<u64>) -> bool {
        self.written_before_unix_ms.is_none_or(|limit| written.is_some_and(|it| it < limit))
            && self.written_after_unix_ms.is_none_or(|limit| written.is_some_and(|it| it >= limit))
    }
}
