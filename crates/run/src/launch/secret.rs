//! Keeps the run's secret for those who may write its store, although they can change after the secret was written.

use std::convert::Infallible;
use std::time::Duration;

use ranvier_epoch::live_machine;
use ranvier_store::{Access, RunId, Store};

use crate::{Error, host};

const BETWEEN_LOOKS: Duration = Duration::from_secs(2);

/// Replaces the run's secret if this user may not read it, or mere readers may have. Only live machines need the old one.
pub async fn renew_if_unfit(store: &Store) -> Result<(), Error> {
    // Only a directory has such rights. What is wrong with a store is for the launch to report.
    let run = if store.is_directory() { store.run_id().await.ok().flatten() } else { None };
    let Some(run) = run else { return Ok(()) };
    if fault_of_secret(store, run).await.is_none() {
        return Ok(());
    }
    let live = live_machine(store, run, host::state_of).await?;
    // Check again, and only after reading the heartbeats: a machine that was launched together with this one renews the
    // secret before it writes its first heartbeat.
    match (fault_of_secret(store, run).await, live) {
        (Some(old), None) => renew(store, run, old).await,
        (Some((Access::ClosedToUs, _)), Some(process)) => Err(Error::Refused(format!(
            "another user's launch is live in {store}, on {process}; wait for its end"
        ))),
        // A live run renews it itself.
        _ => Ok(()),
    }
}

/// Replaces the secret of a live run whenever it is opened to mere readers. All machines then join the run again.
pub async fn renew_when_opened(store: &Store) -> Infallible {
    // A file system that keeps no rights is tried only once.
    let (mut renewed, mut run) = (None, None);
    loop {
        tokio::time::sleep(BETWEEN_LOOKS).await;
        if run.is_none() {
            run = store.run_id().await.ok().flatten();
        }
        if let Some(run) = run
            && let Some(old @ (Access::OpenToReaders, _)) = fault_of_secret(store, run).await
            && renewed != Some(old)
            && renew(store, run, old).await.is_ok()
        {
            renewed = Some(old);
        }
    }
}

async fn renew(store: &Store, run: RunId, old: (Access, u64)) -> Result<(), Error> {
    let mut fresh = [0; 32];
    getrandom::fill(&mut fresh).map_err(std::io::Error::from)?;
    Ok(store.renew_secret(run, old, fresh).await?)
}

async fn fault_of_secret(store: &Store, run: RunId) -> Option<(Access, u64)> {
    store.secret_access(run).await.ok().flatten().filter(|(access, _)| *access != Access::ForWriters)
}
