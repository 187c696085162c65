//! In a bucket that keeps versions, Ceph ignores `If-None-Match`, on which all fencing rests. An operator can turn
//! versioning on at any time, long after a launch has tested the store.

use object_store::{Attributes, PutPayload, PutResult};

use super::S3;
use crate::BackendError;
use crate::layout::PROBES;

impl S3 {
    /// Tests the service again at the first object that it has `created` with a version.
    pub(super) async fn check_versioning(&self, created: &PutResult) -> Result<(), BackendError> {
        if created.version.as_ref().is_none_or(|version| version == "null") {
            return Ok(());
        }
        self.fences_versions.get_or_try_init(|| self.create_twice()).await.copied()
    }

    async fn create_twice(&self) -> Result<(), BackendError> {
        let (key, empty) = (format!("{PROBES}/{:016x}", fastrand::u64(..)), PutPayload::new());
        let create = || self.send_if_absent(&key, &empty, Attributes::new());
        create().await?;
        // A removal may have taken the probe in between, but hardly twice.
        let is_ignored = create().await?.is_some() && create().await?.is_some();
        _ = self.delete_object(&key).await;
        if !is_ignored {
            return Ok(());
        }
        Err(BackendError::Permanent(format!(
            "the bucket `{}` keeps versions, and this service then ignores If-None-Match, so two writers could \
             corrupt a run; copy the store to a bucket without versioning",
            self.bucket
        )))
    }
}
