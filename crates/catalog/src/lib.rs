//! Finding the runs below a folder, choosing among them, and telling how two differ. `docs/runs.md` describes it.
//!
//! There is no index that could be out of date: the stores are read each time, at a few small reads for each.

mod comparison;
mod entry;
mod filter;

use futures::{StreamExt, stream};
use ranvier_store::{Store, StoreError};

pub use self::comparison::{Comparison, SpikeComparison};
pub use self::entry::{CatalogEntry, RETIRED};
pub use self::filter::Filter;

const STORES_AT_ONCE: usize = 16;

/// The runs in and below one place.
#[derive(Debug, Default)]
pub struct Catalog {
    /// The runs, in the order in which they were last written.
    pub entries: Vec<CatalogEntry>,
    /// A message for each folder or store that could not be read.
    pub problems: Vec<String>,
}

impl Catalog {
    /// Reads the runs below a directory or an `s3://` URL.
    pub async fn of(place: &Store) -> Result<Self, StoreError> {
        let found = place.stores_below().await?;
        let mut catalog =
            Self { problems: found.errors.iter().map(ToString::to_string).collect(), ..Self::default() };
        // All runs are seen once before any is seen again, so those whose machines are silent are watched together.
        let look = async |location: &str| CatalogEntry::of_store(&Store::open(location)?).await;
        let glance = async |location: String| (look(&location).await, location);
        let glances: Vec<_> =
            stream::iter(found.locations).map(glance).buffered(STORES_AT_ONCE).collect().await;
        let confirm = |(glance, location): (Result<(CatalogEntry, _), _>, String)| async move {
            let entry = async {
                let (entry, silence) = glance?;
                entry.confirmed(silence).await
            };
            entry.await.map_err(|error| format!("{location}: {error}"))
        };
        let mut entries = stream::iter(glances).map(confirm).buffered(STORES_AT_ONCE);
        while let Some(entry) = entries.next().await {
            entry.map_or_else(|problem| catalog.problems.push(problem), |entry| catalog.entries.push(entry));
        }
        catalog.entries.sort_by_key(|entry| entry.written_unix_ms);
        Ok(catalog)
    }
}
