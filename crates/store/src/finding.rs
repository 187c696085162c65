//! Finding the stores below a folder or a prefix.

use futures::{StreamExt, stream};

use crate::backend::CALLS_IN_FLIGHT;
use crate::layout::{FIRST_RECORD, FOLDERS, HEADERS, LOG, RUN_LOG, is_header};
use crate::{BackendError, Result, Store, StoreError};

/// The outcome of a search.
#[derive(Debug, Default)]
pub struct FoundStores {
    /// The sorted locations of the stores that were found. A folder is a store if it holds a run header, or retired runs.
    pub locations: Vec<String>,
    /// Why some folders could not be searched, and which hold the rest of a run without its header.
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
            for folder in level.iter().filter(|folder| folder.may_have_held_a_run && !folder.is_store) {
                let store = Self::open(&folder.location(&root))?;
                // Its retired runs have lost their headers.
                if store.runs().await.is_ok_and(|runs| runs.current.is_none() && !runs.retired.is_empty()) {
                    found.locations.push(folder.location(&root));
                    continue;
                }
                let checked = store.check_no_run_is_left_over().await;
                let is_a_rest = |it: &StoreError| {
                    matches!(
                        it,
                        StoreError::LostLog { .. }
                            | StoreError::DamagedLog { .. }
                            | StoreError::HalfRemoved(_)
                    )
                };
                found.errors.extend(checked.err().filter(is_a_rest));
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

    async fn check_no_run_is_left_over(&self) -> Result<()> {
        self.header().await?;
        self.check_no_removal_is_unfinished().await
    }

    async fn look_into(&self, prefix: String) -> Result<Folder, BackendError> {
        let mut names = self.backend.folders(prefix.trim_end_matches('/')).await?;
        let has = |folder| names.iter().any(|name| name == folder);
        let may_have_held_a_run = [LOG, RUN_LOG].into_iter().any(has);
        let is_store = has(LOG)
            && self.backend.get_range(&format!("{prefix}{FIRST_RECORD}"), 0..1).await?.is_some()
            || has(HEADERS)
                && self.backend.list(&format!("{prefix}{HEADERS}")).await?.iter().any(|it| is_header(it));
        names.retain(|name| !(name.starts_with('.') || is_store && FOLDERS.contains(&name.as_str())));
        Ok(Folder {
            below: names.iter().map(|name| format!("{prefix}{name}/")).collect(),
            prefix,
            may_have_held_a_run,
            is_store,
        })
    }
}

struct Folder {
    /// What the keys in it begin with. It is empty or ends in `/`.
    prefix: String,
    may_have_held_a_run: bool,
    is_store: bool,
    /// The prefixes of the folders in it that could hold other stores.
    below: Vec<String>,
}

impl Folder {
    fn location(&self, root: &str) -> String {
        format!("{}/{}", root.trim_end_matches('/'), self.prefix).trim_end_matches('/').to_owned()
    }
}
