//! How a machine that was started by hand finds a run's controller: the controller's machines say in their heartbeats how
//! to call it.

use ranvier_store::{Store, StoreError};

use crate::heartbeat::{Shelf, read_shelf};

/// The [invitations](crate::Settings::invitation) of the machines that have a heartbeat in `store`, the latest first. Some
/// may be of machines that are gone.
pub async fn invitations(store: &Store) -> Result<Vec<String>, StoreError> {
    let Some(run) = store.run_id().await? else { return Ok(Vec::new()) };
    let (mut heartbeats, _) = read_shelf(store, run, Shelf::Polled).await?;
    heartbeats.sort_by_key(|heartbeat| std::cmp::Reverse(heartbeat.unix_ms));
    let mut found = Vec::from_iter(heartbeats.into_iter().filter_map(|heartbeat| heartbeat.invitation));
    found.dedup();
    Ok(found)
}
