//! Choosing among runs.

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

    fn chooses_time(&self, written: Option<u64>) -> bool {
        self.written_before_unix_ms.is_none_or(|limit| written.is_some_and(|it| it < limit))
            && self.written_after_unix_ms.is_none_or(|limit| written.is_some_and(|it| it >= limit))
    }
}
