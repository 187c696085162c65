//! The secret by which a run's processes know each other. Whoever has it can pose as a rank, so it is for writers only.

use std::time::Duration;

use bytes::Bytes;

use crate::layout::{SECRET, TEMP_MARK, target_of};
use crate::{Access, BackendError, Creation, Damage, PartContent, Result, RunId, Store};

/// Ends the name of the file by which the machines agree on the next secret.
const SUCCESSOR_MARK: &str = ".next";

/// Before each try at a successor. The `chmod` that opened a secret may be one of several, and open that too.
const PAUSES_MS: [u64; 8] = [0, 0, 10, 20, 40, 80, 160, 320];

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
        found[..].try_into().map_err(|_| {
            self.unfit(format!("its `{key}` is damaged; `ranvier verify --repair` deletes that file"))
        })
    }

    /// The secret as damage, if its file cannot be one. Those who may not read it find none.
    pub(crate) async fn damaged_secret(&self, run: RunId) -> Result<Option<Damage>> {
        let key = run.name(SECRET);
        let found = match self.read_secret(&key).await {
            Err(error) if !error.is_transient() => None,
            outcome => outcome?,
        };
        let damage = Damage { key, why: "is no secret".into(), end: 0, content: PartContent::Record };
        Ok(found.filter(|secret| secret.len() != 32).map(|_| damage))
    }

    /// Deletes a damaged secret. The next launch makes another.
    pub async fn repair_secret(&self, run: RunId) -> Result<()> {
        self.delete_all(Vec::from_iter(self.damaged_secret(run).await?.map(|it| it.key))).await.map(drop)
    }

    /// Who may read the secret, and a number that tells its file from any before it. `None` if there is none, or the
    /// medium does not tell.
    pub async fn secret_access(&self, run: RunId) -> Result<Option<(Access, u64)>> {
        let key = run.name(SECRET);
        Ok(match self.backend.file_system().access(&key).await? {
            Some((Access::ForWriters, version)) => Some((self.access_to_twins(&key).await?, version)),
            other => other,
        })
    }

    /// Who may read the other files that hold the secret under `key`. Each renewal leaves one.
    async fn access_to_twins(&self, key: &str) -> Result<Access> {
        for name in self.backend.list("").await?.iter().filter(|name| *name != key && target_of(name) == key)
        {
            let fault = match self.backend.file_system().access(name).await {
                Ok(Some((open @ Access::OpenToReaders, _))) => open,
                // An unfinished write has no stamp yet.
                Ok(Some((changed @ Access::Changed, _))) if name.ends_with(SUCCESSOR_MARK) => changed,
                Ok(_) | Err(BackendError::Permanent(_)) => continue,
                Err(error) => return Err(error.into()),
            };
            if self.read_secret(name).await? == self.read_secret(key).await? {
                return Ok(fault);
            }
        }
        Ok(Access::ForWriters)
    }

    /// Replaces the secret whose file has this `fault` and the number `old`. All who replace the same one agree on its
    /// successor by creating a file that is named after it, so it does not matter whose replacement comes last.
    ///
    /// A file system that keeps no rights, or no dates, makes none that is better. The secret stays then, or machines
    /// that start together would replace each other's for nothing. But if it is `chmod` that opens every successor, this
    /// fails for the moment.
    pub async fn renew_secret(&self, run: RunId, (fault, old): (Access, u64)) -> Result<()> {
        let key = run.name(SECRET);
        let successor = format!("{key}{TEMP_MARK}{old:016x}{SUCCESSOR_MARK}");
        let mut is_any_open = fault == Access::OpenToReaders;
        for pause_ms in PAUSES_MS {
            tokio::time::sleep(Duration::from_millis(pause_ms)).await;
            let mut fresh = [0; 32];
            getrandom::fill(&mut fresh)
                .map_err(|error| BackendError::Permanent(format!("cannot make a secret: {error}")))?;
            self.backend.create(&successor, fresh.to_vec().into()).await?;
            // Another machine may have found it unfit already.
            let Some((access, _)) = self.backend.file_system().access(&successor).await? else { continue };
            if access != Access::OpenToReaders && [access, fault] != [Access::Changed; 2] {
                return Ok(self.backend.put(&key, vec![self.durable_secret(&successor).await?]).await?);
            }
            is_any_open |= access == Access::OpenToReaders;
            self.backend.delete(&successor).await?;
        }
        if is_any_open && self.backend.file_system().begins_closed(&key).await? {
            let why = format!("each new secret in {self} is opened to readers; end the `chmod` that does so");
            return Err(BackendError::Transient(why).into());
        }
        Ok(())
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
