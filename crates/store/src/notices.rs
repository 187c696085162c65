//! What each machine says of itself. Notices are hints: one may be old, lost or deleted at any time,
//! so its machine must keep posting it.

use serde::{Serialize, de::DeserializeOwned};

use crate::layout::{DRAFT_MARK, NOTICES, notice_key};
use crate::seal::{seal, unseal};
use crate::{Result, Store};

impl Store {
    /// Replaces a machine's notice, without a sync. Its name may hold letters, digits, `.`, `_` and `-`.
    pub async fn post_notice(&self, machine: &str, notice: &impl Serialize) -> Result<()> {
        Ok(self.backend.overwrite(&notice_key(machine), seal(notice)).await?)
    }

    /// A machine's notice. One that a power cut garbled is as good as none.
    pub async fn notice<T: DeserializeOwned>(&self, machine: &str) -> Result<Option<T>> {
        Ok(self.backend.get(&notice_key(machine)).await?.and_then(|bytes| unseal(&bytes).ok()))
    }

    /// The machines that have a notice, in order.
    pub async fn notice_names(&self) -> Result<Vec<String>> {
        let mut names = self.backend.list(NOTICES).await?;
        // NFS gives a hidden name to a replaced file that is still open.
        names.retain(|name| !name.contains(DRAFT_MARK) && !name.starts_with('.'));
        names.sort_unstable();
        Ok(names)
    }

    /// The time on the store's own clock, if it has one. Machines whose clocks disagree can date their notices by it.
    pub fn unix_ms(&self) -> Option<u64> {
        self.backend.unix_ms()
    }

    /// Takes a machine's notice down.
    pub async fn remove_notice(&self, machine: &str) -> Result<()> {
        Ok(self.backend.delete(&notice_key(machine)).await?)
    }
}
