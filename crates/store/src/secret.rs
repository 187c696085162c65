//! The secret with which a run's machines sign their hints. It is made readable only for writers of the store. Whoever else
//! gets it can cost the run time, and nothing more.

use bytes::Bytes;

use crate::layout::SECRET;
use crate::{Creation, Damage, PartContent, Result, RunId, Store};

impl Store {
    /// The run's secret. The first caller's `fresh` value becomes the secret. It also replaces one that this user may not
    /// read, as after a directory was opened to more writers.
    pub async fn secret(&self, run: RunId, fresh: [u8; 32]) -> Result<[u8; 32]> {
        let key = run.name(SECRET);
        // A read is much cheaper than a creation that loses, and all machines but one would lose.
        let found = match self.read_secret(&key).await {
            Err(error) if !error.is_transient() && self.is_directory() => {
                self.backend.put(&key, vec![fresh.to_vec().into()]).await?;
                Some(self.existing_secret(&key).await?)
            }
            found => found?,
        };
        let found = match found {
            Some(found) => found,
            None if self.backend.create(&key, fresh.to_vec().into()).await? == Creation::Created => {
                return Ok(fresh);
            }
            None => self.existing_secret(&key).await?,
        };
        // Another writer may have created it just now.
        self.backend.make_durable(&key).await?;
        found[..].try_into().map_err(|_| {
            self.unfit(format!("its `{key}` is damaged; `ranvier verify --repair` deletes that file"))
        })
    }

    /// The run's secret, if it has a sound one now.
    pub async fn stored_secret(&self, run: RunId) -> Result<Option<[u8; 32]>> {
        Ok(self.read_secret(&run.name(SECRET)).await?.and_then(|found| found[..].try_into().ok()))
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

    /// One byte more than a secret has shows that the file is none.
    async fn read_secret(&self, key: &str) -> Result<Option<Bytes>> {
        Ok(self.backend.get_range(key, 0..33).await?)
    }

    async fn existing_secret(&self, key: &str) -> Result<Bytes> {
        self.read_secret(key).await?.ok_or_else(|| self.vanished(key))
    }
}
