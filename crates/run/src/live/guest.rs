//! A machine that was started by hand, which has to find its script.

use std::time::Duration;

use ranvier_crypto::KeyPair;
use ranvier_store::Store;
use tokio::time::sleep;

use super::Server;
use crate::Error;
use crate::control::Invitation;

/// How often the store is asked meanwhile.
const LOOK_EVERY: Duration = Duration::from_millis(250);

impl Server {
    /// Waits until a controller's machines say in `store` where that listens, and it admits this machine there.
    pub async fn find(store: &Store) -> Result<Self, Error> {
        let (store, keys) = (store.with_patience(|_| ()), KeyPair::generate()?);
        let (id, public_key) = (keys.public().id(), keys.public().to_string());
        loop {
            let invitations = match ranvier_epoch::invitations(&store).await {
                Err(error) if error.has_lost_its_run() => Vec::new(),
                found => found?,
            };
            for text in invitations {
                let Ok(mut invitation) = serde_json::from_str::<Invitation>(&text) else { continue };
                if !invitation.is_listening().await {
                    continue;
                }
                invitation.machine_keys = Some(keys.clone());
                // The controller looks for the key in its own store, which shows that this machine may write there.
                match store.set_guest_key(id, Some(&public_key)).await {
                    Err(error) if error.has_lost_its_run() => continue,
                    written => written?,
                }
                let is_admitted = invitation.is_answered().await;
                _ = store.set_guest_key(id, None).await;
                if is_admitted {
                    return Ok(Self::of(invitation, true));
                }
            }
            sleep(LOOK_EVERY).await;
        }
    }
}
