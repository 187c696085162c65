//! How a machine shows a script that it may write the store: it leaves its public key there while it calls.

use crate::layout::PROBES;
use crate::{Result, Store};

impl Store {
    /// Leaves a guest's `public_key` under its `id`, or takes that away.
    pub async fn set_guest_key(&self, id: u64, public_key: Option<&str>) -> Result<()> {
        match public_key {
            Some(text) => Ok(self.backend.overwrite(&key_of(id), text.to_owned().into()).await?),
            None => Ok(self.backend.delete(&key_of(id)).await?),
        }
    }

    /// Whether a writer has left this `public_key` under this `id`.
    pub async fn has_guest_key(&self, id: u64, public_key: &str) -> Result<bool> {
        let found = self.backend.get_range(&key_of(id), 0..public_key.len() as u64).await?;
        Ok(found.is_some_and(|found| found == public_key))
    }
}

/// It has the name of a probe, so the key of a guest that was killed is cleared away like one.
fn key_of(id: u64) -> String {
    format!("{PROBES}/{id:016x}")
}
