//! A machine that was started by hand, which has to find its script.

use std::time::Duration;

use ranvier_store::Store;
use tokio::time::sleep;

use super::Server;
use crate::Error;
use crate::control::Invitation;

/// How often the store is asked meanwhile.
const LOOK_EVERY: Duration = Duration::from_millis(250);

impl Server {
    /// Waits until a controller's machines say in `store` where that listens, and it answers there.
    pub async fn find(store: &Store) -> Result<Self, Error> {
        let (store, mut fresh) = (store.with_patience(|_| ()), [0; 32]);
        getrandom::fill(&mut fresh).map_err(std::io::Error::from)?;
        loop {
            let invitations = match ranvier_epoch::invitations(&store, fresh).await {
                Err(error) if error.has_lost_its_run() => Vec::new(),
                found => found?,
            };
            for invitation in
                invitations.iter().filter_map(|bytes| postcard::from_bytes::<Invitation>(bytes).ok())
            {
                if invitation.is_answered().await {
                    return Ok(Self::of(invitation, true));
                }
            }
            sleep(LOOK_EVERY).await;
        }
    }
}
