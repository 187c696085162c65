//! A machine that was started by hand, and so may see none of its script's files.

use std::io::Write;
use std::time::Duration;

use ranvier_model::ErrorKind;
use ranvier_request::RunRequest;
use ranvier_store::Store;
use tempfile::NamedTempFile;
use tokio::time::sleep;

use super::Server;
use crate::Error;
use crate::control::Invitation;

/// How often the store is asked for what the script's own machines have yet to put there.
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

/// This machine's copy of a launch's model file. Dropping it deletes that.
pub struct GuestModel {
    _file: NamedTempFile,
}

impl GuestModel {
    /// Has the `request` name a file with this `text`. If the model has connection lists, this waits until the store has them.
    pub async fn put_into(request: &mut RunRequest, text: String) -> Result<Self, Error> {
        let mut file = tempfile::Builder::new().prefix("ranvier-model-").suffix(".json").tempfile()?;
        file.write_all(text.as_bytes())?;
        request.model.location = file.path().into();
        loop {
            match ranvier_request::ModelSource::named(&request.model, &[&request.out]).await {
                Err(ranvier_request::Error::Model(error)) if error.kind == ErrorKind::File => {
                    sleep(LOOK_EVERY).await
                }
                _ => return Ok(Self { _file: file }),
            }
        }
    }
}
