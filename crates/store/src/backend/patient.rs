//! A medium whose calls never fail for the moment, since they wait.

use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;
use std::{fmt, ops::Range, sync::Arc};

use async_trait::async_trait;
use bytes::Bytes;

use super::{Backend, BackendError, Creation, FileCheck, FileSystem, Landmark};

const FIRST_PAUSE: Duration = Duration::from_millis(50);
const LONGEST_PAUSE: Duration = Duration::from_secs(1);

type Outcome<T> = Result<T, BackendError>;

pub struct Patient {
    medium: Arc<dyn Backend>,
    on_wait: Arc<dyn Fn(&str) + Send + Sync>,
    /// An outage is told only once.
    is_waiting: AtomicBool,
}

impl Patient {
    pub fn new(medium: Arc<dyn Backend>, on_wait: impl Fn(&str) + Send + Sync + 'static) -> Self {
        Self { medium, on_wait: Arc::new(on_wait), is_waiting: false.into() }
    }

    async fn insist<T, F: Future<Output = Outcome<T>>>(&self, call: impl Fn() -> F) -> Outcome<T> {
        let mut pause = FIRST_PAUSE;
        loop {
            match call().await {
                Err(BackendError::Transient(why) | BackendError::Full(why)) => {
                    if !self.is_waiting.swap(true, Ordering::Relaxed) {
                        (self.on_wait)(&why);
                    }
                }
                outcome => {
                    self.is_waiting.store(false, Ordering::Relaxed);
                    return outcome;
                }
            }
            tokio::time::sleep(pause).await;
            pause = LONGEST_PAUSE.min(2 * pause);
        }
    }
}

#[async_trait]
impl Backend for Patient {
    async fn put(&self, key: &str, chunks: Vec<Bytes>) -> Outcome<()> {
        self.insist(|| self.medium.put(key, chunks.clone())).await
    }

    async fn create(&self, key: &str, bytes: Bytes) -> Outcome<Creation> {
        self.insist(|| self.medium.create(key, bytes.clone())).await
    }

    async fn upload(&self, key: &str, file: &Path, check: &FileCheck<'_>) -> Outcome<()> {
        self.insist(|| self.medium.upload(key, file, check)).await
    }

    async fn modified_unix_ms(&self, key: &str) -> Outcome<Option<u64>> {
        self.insist(|| self.medium.modified_unix_ms(key)).await
    }

    fn file_system(&self) -> &dyn FileSystem {
        self.medium.file_system()
    }

    async fn overwrite(&self, key: &str, bytes: Bytes) -> Outcome<()> {
        self.insist(|| self.medium.overwrite(key, bytes.clone())).await
    }

    async fn make_durable(&self, key: &str) -> Outcome<()> {
        // No wait brings back an object that has been deleted.
        let sync = || async {
            match self.medium.make_durable(key).await {
                Err(error) if self.medium.get_range(key, 0..1).await?.is_none() => Ok(Err(error)),
                outcome => outcome.map(Ok),
            }
        };
        self.insist(sync).await?
    }

    async fn get(&self, key: &str) -> Outcome<Option<Bytes>> {
        self.insist(|| self.medium.get(key)).await
    }

    async fn get_text(&self, key: &str) -> Outcome<Option<Bytes>> {
        self.insist(|| self.medium.get_text(key)).await
    }

    async fn get_range(&self, key: &str, range: Range<u64>) -> Outcome<Option<Bytes>> {
        self.insist(|| self.medium.get_range(key, range.clone())).await
    }

    async fn list(&self, folder: &str) -> Outcome<Vec<String>> {
        self.insist(|| self.medium.list(folder)).await
    }

    async fn folders(&self, folder: &str) -> Outcome<Vec<String>> {
        self.insist(|| self.medium.folders(folder)).await
    }

    async fn sizes(&self, folder: &str) -> Outcome<Vec<(String, u64)>> {
        self.insist(|| self.medium.sizes(folder)).await
    }

    async fn list_after(&self, folder: &str, name: &str) -> Outcome<Vec<String>> {
        self.insist(|| self.medium.list_after(folder, name)).await
    }

    async fn count(&self, folder: &str, borders: &[String], chosen: super::NameTest) -> Outcome<usize> {
        self.insist(|| self.medium.count(folder, borders, chosen.clone())).await
    }

    async fn delete(&self, key: &str) -> Outcome<()> {
        self.insist(|| self.medium.delete(key)).await
    }

    fn with_landmark(&self) -> Option<Arc<dyn Backend>> {
        let (medium, on_wait) = (self.medium.with_landmark()?, self.on_wait.clone());
        Some(Arc::new(Self { medium, on_wait, is_waiting: false.into() }))
    }

    fn landmark(&self) -> Option<&Landmark> {
        self.medium.landmark()
    }

    fn unix_ms(&self) -> Option<u64> {
        self.medium.unix_ms()
    }
}

impl fmt::Display for Patient {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.medium.fmt(f)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::backend::Directory;

    #[tokio::test]
    async fn it_does_not_wait_to_sync_what_has_been_deleted() {
        let folder = tempfile::tempdir().unwrap();
        let patient = Patient::new(Arc::new(Directory::new(folder.path())), |why| panic!("it waits: {why}"));
        assert!(patient.make_durable("run-log/0000000001.json").await.is_err());
    }
}
