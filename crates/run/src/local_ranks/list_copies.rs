//! Ranks cannot read S3, so they read the user's own files of connection lists. If one of those fails them, the
//! machine downloads the store's copy. It does not do so beforehand, since that may not fit.

use std::io;
use std::sync::Arc;

use futures::FutureExt;
use ranvier_model::Network;
use ranvier_store::{Store, StoreError};
use tempfile::TempDir;
use tokio::runtime::Handle;

use crate::Error;

/// Dropping this deletes what it has downloaded.
pub struct ListCopies {
    store: Store,
    /// The runtime on which the store has its connections.
    runtime: Handle,
    folder: Option<TempDir>,
}

impl ListCopies {
    /// `None` if the ranks have no lists, or read the store's copies by themselves.
    pub fn new(store: &Store, network: &Network) -> Option<Self> {
        let is_needed = !store.is_directory() && network.lists().next().is_some();
        is_needed.then(|| Self {
            store: store.with_patience(|_| ()),
            runtime: Handle::current(),
            folder: None,
        })
    }

    /// Gives `network` with copies in the place of the files that are gone or have changed. It waits for a store that is
    /// away, and holds up no thread of the machine while it reads every row.
    pub async fn stand_in(&mut self, network: &Arc<Network>) -> Result<Arc<Network>, Error> {
        let checked = network.clone();
        let check = move || checked.lists().all(|list| list.id.is_in(&list.path));
        if self.runtime.spawn_blocking(check).await.map_err(io::Error::from)? {
            return Ok(network.clone());
        }
        let folder = self.folder.take().map_or_else(|| TempDir::with_prefix("ranvier-lists-"), Ok);
        let folder = folder.map_err(|error| {
            Error::Refused(format!(
                "cannot download a connection list: {error}; set TMPDIR to a folder with room for it"
            ))
        })?;
        let folder = self.folder.insert(folder).path().to_owned();
        let (store, runtime, mut network) =
            (self.store.clone(), self.runtime.clone(), Network::clone(network));
        let fetch = async move {
            for list in network.lists_mut() {
                list.path = store.fetch_list(list, &folder).await?;
            }
            Ok::<_, StoreError>(Arc::new(network))
        };
        // It ends if this call is dropped, since it must not outlive the runtime.
        let (fetch, fetched) = fetch.remote_handle();
        self.runtime.spawn_blocking(move || runtime.block_on(fetch));
        Ok(fetched.await?)
    }
}
