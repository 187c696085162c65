//! The secret by which a run's processes know each other. Whoever has it can pose as a rank, so it is for writers only.

use bytes::Bytes;

use crate::layout::{SECRET, TEMP_MARK};
use crate::{Access, BackendError, Creation, Result, RunId, Store};

impl Store {
    /// The run's secret. The first caller's `fresh` value becomes the secret.
    pub async fn secret(&self, run: RunId, fresh: [u8; 32]) -> Result<[u8; 32]> {
        let key = run.name(SECRET);
        // A read is much cheaper than a creation that loses, and all machines but one would lose.
        let is_absent = self.read_secret(&key).await?.is_none();
        if is_absent && self.backend.create(&key, fresh.to_vec().into()).await? == Creation::Created {
            return Ok(fresh);
        }
        let found = self.durable_secret(&key).await?;
        found[..].try_into().map_err(|_| self.unfit(format!("its `{key}` is damaged; delete that file")))
    }

    /// Who may read the secret, and a number that tells its file from any before it. `None` if there is none, or the
    /// medium does not tell.
    pub async fn secret_access(&self, run: RunId) -> Result<Option<(Access, u64)>> {
        Ok(self.backend.access(&run.name(SECRET)).await?)
    }

    /// Replaces the secret whose file has this `fault` and the number `old`. All who replace the same one agree on its
    /// successor by creating a file that is named after it, so it does not matter whose replacement comes last.
    pub async fn renew_secret(&self, run: RunId, (fault, old): (Access, u64)) -> Result<()> {
        let mut fresh = [0; 32];
        getrandom::fill(&mut fresh)
            .map_err(|error| BackendError::Permanent(format!("cannot make a secret: {error}")))?;
        let key = run.name(SECRET);
        let successor = format!("{key}{TEMP_MARK}{old:016x}");
        self.backend.create(&successor, fresh.to_vec().into()).await?;
        // A file system that keeps no rights, or no dates, makes none that is better. Machines that start together would
        // replace each other's secrets, for nothing.
        let access = self.backend.access(&successor).await?;
        if access.is_some_and(|(it, _)| it == Access::OpenToReaders || [it, fault] == [Access::Changed; 2]) {
            return Ok(self.backend.delete(&successor).await?);
        }
        Ok(self.backend.put(&key, vec![self.durable_secret(&successor).await?]).await?)
    }

    /// Whether another secret has taken the place of the one that is `held`.
    pub async fn is_secret_renewed(&self, run: RunId, held: &[u8; 32]) -> Result<bool> {
        let found = self.read_secret(&run.name(SECRET)).await?;
        Ok(found.is_some_and(|found| found.len() == held.len() && found != held[..]))
    }

    /// One byte more than a secret has shows that the file is none.
    async fn read_secret(&self, key: &str) -> Result<Option<Bytes>> {
        Ok(self.backend.get_range(key, 0..33).await?)
    }

    /// Reads one that another writer may have created just now.
    async fn durable_secret(&self, key: &str) -> Result<Bytes> {
        let secret = self.read_secret(key).await?.ok_or_else(|| self.vanished(key))?;
        self.backend.make_durable(key).await?;
        Ok(secret)
    }
}
