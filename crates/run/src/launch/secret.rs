//! Keeps the run's secret for those who may write its store, although they can change after the secret was written.

use ranvier_epoch::live_machine;
use ranvier_store::{Access, RunId, Store};

use crate::{Error, host};

/// Replaces the run's secret if this user may not read it, or mere readers may have. Only live machines need the old one.
pub async fn renew_if_unfit(store: &Store) -> Result<(), Error> {
    // Only a directory has such rights. What is wrong with a store is for the launch to report.
    let run = if store.is_directory() { store.run_id().await.ok().flatten() } else { None };
    let Some(run) = run else { return Ok(()) };
    if fault_of_secret(store, run).await.is_none() {
        return Ok(());
    }
    let live = live_machine(store, run, host::state_in(store)).await?;
    // Check again, and only after reading the heartbeats: a machine that was launched together with this one renews the
    // secret before it writes its first heartbeat.
    match (fault_of_secret(store, run).await, live) {
        (Some(old @ (fault, _)), None) => match store.renew_secret(run, old).await {
            // The machine goes on trying, and commits nothing meanwhile.
            Err(error) if error.is_transient() && fault != Access::ClosedToUs => Ok(()),
            outcome => Ok(outcome?),
        },
        (Some((Access::ClosedToUs, _)), Some(process)) => Err(Error::Refused(format!(
            "another user's launch is live in {store}, on {process}; wait for its end"
        ))),
        // A live run renews it itself.
        _ => Ok(()),
    }
}

async fn fault_of_secret(store: &Store, run: RunId) -> Option<(Access, u64)> {
    store.secret_access(run).await.ok().flatten().filter(|(access, _)| *access != Access::ForWriters)
}
