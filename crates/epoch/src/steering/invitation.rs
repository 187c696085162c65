//! How a machine that was started by hand finds a run's controller: the controller's machines say in their heartbeats how
//! to call it. Readers of the store can see those, so that is enciphered with the run's secret.

use ranvier_store::{Store, StoreError};

use crate::heartbeat::{Shelf, read_shelf};

/// Enciphers or deciphers what the machine with this `id` says. No two launches have the same id.
pub(crate) fn cipher(text: &[u8], id: u64, secret: &[u8; 32]) -> Vec<u8> {
    let mut pad = vec![0; text.len()];
    let mut hasher = blake3::Hasher::new_derive_key("ranvier invitation");
    hasher.update(secret).update(&id.to_le_bytes()).finalize_xof().fill(&mut pad);
    text.iter().zip(pad).map(|(byte, pad)| byte ^ pad).collect()
}

/// The [invitations](crate::Settings::invitation) of the machines that have a heartbeat in `store`, the latest first. Some
/// may be of machines that are gone, or garbled. `fresh` would become the run's secret if it had none.
pub async fn invitations(store: &Store, fresh: [u8; 32]) -> Result<Vec<Vec<u8>>, StoreError> {
    let Some(run) = store.run_id().await? else { return Ok(Vec::new()) };
    let (mut heartbeats, _) = read_shelf(store, run, Shelf::Polled).await?;
    heartbeats.retain(|heartbeat| !heartbeat.invitation.is_empty());
    if heartbeats.is_empty() {
        return Ok(Vec::new());
    }
    heartbeats.sort_by_key(|heartbeat| std::cmp::Reverse(heartbeat.unix_ms));
    let secret = store.secret(run, fresh).await?;
    let mut found = Vec::from_iter(heartbeats.iter().map(|it| cipher(&it.invitation, it.id(), &secret)));
    found.dedup();
    Ok(found)
}
