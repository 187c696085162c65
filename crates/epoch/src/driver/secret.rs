//! Whether the run's secret is still one, in a directory, where a `chmod` can open it to readers at any moment.
//!
//! Nothing tells a machine of that. But whoever poses as a rank has read the secret before, and a part is written after
//! its spikes have arrived. So a part counts only if the secret is found untouched when it is written.

use std::cell::Cell;
use std::time::Duration;

use ranvier_plan::Carrier;
use ranvier_store::{Access, RunId, Store, StoreError};

use crate::{Error, Settings};

const BETWEEN_LOOKS: Duration = Duration::from_secs(2);

/// Elsewhere no part has to wait for a look, and each is a request.
const BETWEEN_REMOTE_LOOKS: Duration = Duration::from_secs(16);

/// What seemed a file system without rights may since have been mounted with them. So renewal is tried again after this many.
const LOOKS_OF_TOLERANCE: u32 = 15;

/// If more secrets than this in a row seem changed as soon as they are made, it is not by a person. A machine that joined
/// again for each would do so for ever.
const MOST_DOUBTFUL_JOINS: u32 = 3;

pub(super) struct SecretGuard<'a> {
    store: &'a Store,
    run: RunId,
    held: [u8; 32],
    /// No stranger can call the ranks of an MPI job.
    takes_calls: bool,
    /// A fault that no new secret cures, as on a file system that keeps no rights or no dates.
    tolerated: Cell<Option<(Access, u64)>>,
}

impl<'a> SecretGuard<'a> {
    /// It keeps the count of `doubtful_joins`, as [`Host`](crate::Host) describes it.
    pub async fn new(
        store: &'a Store,
        run: RunId,
        held: [u8; 32],
        settings: &Settings,
        doubtful_joins: &Cell<u32>,
    ) -> Self {
        let at_first = tokio::time::timeout(BETWEEN_LOOKS, store.secret_access(run)).await;
        let changed = at_first.ok().and_then(Result::ok).flatten().filter(|(it, _)| *it == Access::Changed);
        doubtful_joins.update(|joins| if changed.is_some() { joins + 1 } else { 0 });
        let tolerated = changed.filter(|_| doubtful_joins.get() > MOST_DOUBTFUL_JOINS).into();
        Self { store, run, held, takes_calls: settings.carrier == Carrier::Tcp, tolerated }
    }

    /// Whether all that the ranks have heard until now is from writers of the store.
    pub async fn has_held(&self) -> Result<bool, StoreError> {
        if !self.takes_calls || !self.store.is_directory() {
            return Ok(true);
        }
        match self.is_lost().await {
            // A secret that this user cannot read or replace is for its owner's machines to look after.
            Err(error) if !error.is_transient() => Ok(true),
            outcome => outcome.map(|is_lost| !is_lost),
        }
    }

    /// Once the secret is renewed, nobody takes this machine's calls any more, and an epoch with it would never begin.
    pub async fn loss(&self) -> Error {
        if !self.store.is_directory() {
            self.replacement().await;
            return Error::SecretRenewed;
        }
        loop {
            for _ in 0..LOOKS_OF_TOLERANCE {
                tokio::time::sleep(BETWEEN_LOOKS).await;
                if self.is_lost().await == Ok(true) {
                    return Error::SecretRenewed;
                }
            }
            self.tolerated.update(|fault| fault.filter(|(access, _)| *access == Access::Changed));
        }
    }

    /// Waits until the store has another secret, as after it was deleted, or if this machine's was damaged on its way.
    async fn replacement(&self) {
        let differs = async || self.store.is_secret_renewed(self.run, &self.held).await == Ok(true);
        loop {
            tokio::time::sleep(BETWEEN_REMOTE_LOOKS).await;
            // One answer may be damaged too.
            if self.takes_calls && differs().await && differs().await {
                return;
            }
        }
    }

    /// Renews the secret if others may have read it, and tells whether the run has another one now.
    async fn is_lost(&self) -> Result<bool, StoreError> {
        let Self { store, run, held, .. } = self;
        let access = store.secret_access(*run).await?;
        if let Some(fault @ (Access::OpenToReaders | Access::Changed, _)) = access
            && self.takes_calls
            && self.tolerated.get() != access
            && !store.is_secret_renewed(*run, held).await?
        {
            store.renew_secret(*run, fault).await?;
            self.tolerated.set(access);
        }
        store.is_secret_renewed(*run, held).await
    }
}
