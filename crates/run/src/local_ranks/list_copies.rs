//! Ranks cannot read S3, so they read the user's own files of connection lists. If one of those fails them, the
//! machine downloads the store's copy. It does not do so beforehand, since that may not fit.

#[cfg(test)]
mod tests;

use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use ranvier_model::Network;
use ranvier_store::{Downloads, Store, StoreError};
use tokio::runtime::Handle;
use tokio::time::sleep;

use crate::Error;

/// How long the check of the files may take before the copies are downloaded beside it.
const PATIENCE: Duration = Duration::from_secs(16);

/// Dropping this deletes what it has downloaded.
pub struct ListCopies {
    store: Store,
    /// The runtime on which the store has its connections.
    runtime: Handle,
    downloads: Arc<Downloads>,
}

impl ListCopies {
    /// `None` if the ranks have no lists, or read the store's copies by themselves.
    pub fn new(store: &Store, network: &Network) -> Option<Self> {
        let is_needed = !store.is_directory() && network.lists().next().is_some();
        is_needed.then(|| Self {
            store: store.with_patience(|_| ()),
            runtime: Handle::current(),
            downloads: Arc::default(),
        })
    }

    /// Gives `network` with copies in the place of the files that are gone, have changed or do not answer. It waits for a
    /// store that is away, and holds up no thread of the machine while it reads every row.
    pub async fn replace_lost_files(&self, network: &Arc<Network>) -> Result<Arc<Network>, Error> {
        let checked = network.clone();
        let check =
            self.runtime.spawn_blocking(move || checked.lists().all(|list| list.id.was_seen_in(&list.path)));
        // A file on a mount that hangs gives no answer. If it is only large, the download may fail without harm.
        let fetch_all = async {
            sleep(PATIENCE).await;
            let mut network = Network::clone(network);
            network.lists_mut().for_each(|list| list.path.clear());
            self.fetch(network).await
        };
        let network = tokio::select! {
            is_sound = check => match is_sound.map_err(io::Error::from)? {
                true => return Ok(network.clone()),
                false => self.fetch(Network::clone(network)).await?,
            },
            Ok(fetched) = fetch_all => fetched,
        };
        Ok(Arc::new(network))
    }

    async fn fetch(&self, mut network: Network) -> Result<Network, StoreError> {
        let (store, runtime, downloads) = (self.store.clone(), self.runtime.clone(), self.downloads.clone());
        let fetch = async move { store.fetch_lists(&mut network, &downloads).await.map(|()| network) };
        // It ends if this call is dropped, since it must not outlive the runtime.
        let (fetch, fetched) = fetch.remote_handle();
        self.runtime.spawn_blocking(move || runtime.block_on(fetch));
        fetched.await
    }
}

/// The process may end before a download that is under way has noticed.
impl Drop for ListCopies {
    fn drop(&mut self) {
        self.downloads.delete();
    }
}
