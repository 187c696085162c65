//! Ranks cannot read S3, so they read the user's own files of connection lists. If one of those fails them, the
//! machine downloads the store's copy. It does not do so beforehand, since that may not fit.

use ranvier_model::Network;
use ranvier_store::Store;
use tempfile::TempDir;

/// Gives `network` with copies of the lists whose files are gone or have changed, and the folder that holds them. `None`
/// if there is no such list, or no way to replace it.
pub async fn download_for(store: &Store, network: &Network) -> Option<(Network, TempDir)> {
    if store.is_directory() {
        return None;
    }
    let (mut mended, folder) = (network.clone(), TempDir::with_prefix("ranvier-lists-").ok()?);
    for list in mended.lists_mut() {
        list.path = store.fetch_list(list, folder.path()).await.ok()?;
    }
    (mended != *network).then_some((mended, folder))
}
