//! Finding the stores below a folder or a prefix.

use futures::{StreamExt, stream};

use crate::backend::CALLS_IN_FLIGHT;
use crate::layout::{FIRST_RECORD, FOLDERS, HEADERS, LOG, is_header_copy};
use crate::{BackendError, Result, Store, StoreError};

/// The outcome of a search.
#[derive(Debug, Default)]
pub struct FoundStores {
    /// The sorted locations of the stores that were found. A folder is a store if it holds a run header.
    pub locations: Vec<String>,
    /// Why some folders could not be searched, and which hold a run that has lost its header.
    pub errors: Vec<StoreError>,
}

impl Store {
    /// Searches this place and all below it, but no hidden folder, and follows no symbolic link.
    pub async fn stores_below(&self) -> Result<FoundStores> {
        let (root, mut found) = (self.to_string(), FoundStores::default());
        let mut level = vec![self.look_into(String::new()).await?];
        while !level.is_empty() {
            let stores = level.iter().filter(|folder| folder.is_store);
            found.locations.extend(stores.map(|folder| folder.location(&root)));
            for folder in level.iter().filter(|folder| folder.has_log && !folder.is_store) {
                let checked = Self::open(&folder.location(&root))?.check_no_header_is_lost().await;
                found.errors.extend(checked.err().filter(|it| matches!(it, StoreError::LostLog { .. })));
            }
            let below: Vec<_> = level.drain(..).flat_map(|folder| folder.below).collect();
            let mut looks =
                stream::iter(below).map(|prefix| self.look_into(prefix)).buffered(CALLS_IN_FLIGHT);
            while let Some(look) = looks.next().await {
                look.map_or_else(|error| found.errors.push(error.into()), |folder| level.push(folder));
            }
        }
        found.locations.sort_unstable();
        Ok(found)
    }

    async fn look_into(&self, prefix: String) -> Result<Folder, BackendError> {
        let mut names = self.backend.folders(prefix.trim_end_matches('/')).await?;
        let has = |folder| names.iter().any(|name| name == folder);
        let has_log = has(LOG);
        let is_store = has_log
            && self.backend.get_range(&format!("{prefix}{FIRST_RECORD}"), 0..1).await?.is_some()
            || has(HEADERS)
                && self
                    .backend
                    .list(&format!("{prefix}{HEADERS}"))
                    .await?
                    .iter()
                    .any(|it| is_header_copy(it));
        names.retain(|name| !(name.starts_with('.') || is_store && FOLDERS.contains(&name.as_str())));
        Ok(Folder {
            below: names.iter().map(|name| format!("{prefix}{name}/")).collect(),
            prefix,
            has_log,
            is_store,
        })
    }
}

struct Folder {
    /// What the keys in it begin with. It is empty or ends in `/`.
    prefix: String,
    has_log: bool,
    is_store: bool,
    /// The prefixes of the folders in it that could hold other stores.
    below: Vec<String>,
}

impl Folder {
    fn location(&self, root: &str) -> String {
        format!("{}/{}", root.trim_end_matches('/'), self.prefix).trim_end_matches('/').to_owned()
    }
}
