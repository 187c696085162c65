//! Lets a colleague extend a run, even if the store was shared with them only after its secret was written.

use ranvier_epoch::live_machine;
use ranvier_store::Store;

use crate::{Error, host};

/// Replaces the run's secret if this user may not read it. Only live machines have any use for the old one.
pub async fn renew_if_unreadable(store: &Store) -> Result<(), Error> {
    // Only a directory has such rights. What is wrong with a store is for the launch to report.
    let run = if store.is_directory() { store.run_id().await.ok().flatten() } else { None };
    let Some(run) = run.filter(|&run| store.unreadable_secret(run).is_some()) else { return Ok(()) };
    let live = live_machine(store, run, host::state_of).await?;
    // Check again, and only after reading the heartbeats: a machine that was launched together with this one renews the
    // secret before it writes its first heartbeat.
    let Some(old) = store.unreadable_secret(run) else { return Ok(()) };
    if let Some(process) = live {
        return Err(Error::Refused(format!(
            "another user's launch is live in {store}, on {process}; wait for its end"
        )));
    }
    let mut fresh = [0; 32];
    getrandom::fill(&mut fresh).map_err(std::io::Error::from)?;
    Ok(store.renew_secret(run, old, fresh).await?)
}
