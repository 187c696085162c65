//! Leaving alone a copy that has been put in the place of a run.
//!
//! The landmark is checked before each change, but the request can arrive any time after that. So a new object is taken
//! back if the landmark is gone afterwards, and a deletion names the date of its object, which Ceph heeds.

use futures::future::join_all;
use object_store::{Attribute, Attributes, Error, ObjectStoreExt, PutPayload};

use super::clock::UNMODIFIED_SINCE_UNIX_S;
use super::{S3, if_found};
use crate::backend::landmark::{HEAD, KnownRecord};
use crate::layout::HEARTBEATS;
use crate::{Backend, BackendError, Creation};

/// Parts are a function of the run, so their bytes do not tell who wrote them.
const WRITER: Attribute = Attribute::Metadata(std::borrow::Cow::Borrowed("writer"));

impl S3 {
    /// Heartbeats can do no harm, and are too frequent.
    pub(super) fn record_guarding(&self, key: &str) -> Option<KnownRecord> {
        self.landmark.as_ref().filter(|_| !key.starts_with(HEARTBEATS))?.guarding(key)
    }

    /// Fails if a copy has replaced the run to which the object belongs. A launch ends at that error and drops its other
    /// calls, so their writes are taken back first.
    pub(super) async fn check_landmark(&self, key: &str) -> Result<(), BackendError> {
        let Some((landmark, record)) = self.landmark.as_ref().zip(self.record_guarding(key)) else {
            return Ok(());
        };
        let Err(why) = record.check(self.get_range(&record.key, HEAD).await?) else { return Ok(()) };
        let (keys, writer) = (landmark.unconfirmed().clone(), landmark.holder());
        join_all(keys.iter().map(|key| self.take_back(key, &writer))).await;
        Err(BackendError::Permanent(format!("in {self}, {why}")))
    }

    /// Creates an object unless its key is taken, and leaves none in a copy.
    pub(super) async fn create_by_landmark(
        &self,
        key: &str,
        payload: &PutPayload,
    ) -> Result<Creation, BackendError> {
        let Some(landmark) = self.landmark.as_ref().filter(|_| self.record_guarding(key).is_some()) else {
            return self.put_if_absent(key, payload, Attributes::new()).await;
        };
        self.check_landmark(key).await?;
        landmark.unconfirmed().insert(key.into());
        let creation =
            self.put_if_absent(key, payload, [(WRITER, landmark.holder())].into_iter().collect()).await?;
        self.check_landmark(key).await?;
        landmark.unconfirmed().remove(key);
        Ok(creation)
    }

    async fn take_back(&self, key: &str, writer: &str) -> Result<(), BackendError> {
        match self.head(key).await? {
            Some(found) if found.attributes.get(&WRITER).is_some_and(|it| it.as_ref() == writer) => {
                self.delete_object(key).await
            }
            _ => Ok(()),
        }
    }

    /// Deletes an object. On Ceph that spares one which is put back under its key after the landmark has been seen.
    pub(super) async fn delete_by_landmark(&self, key: &str) -> Result<(), BackendError> {
        let is_dated = self.clock.is_of_ceph() && self.record_guarding(key).is_some();
        let written_ms = if is_dated { self.modified_unix_ms(key).await? } else { None };
        self.check_landmark(key).await?;
        self.abort_if_marker(key).await?;
        let Some(written_ms) = written_ms else {
            return if is_dated { Ok(()) } else { self.delete_object(key).await };
        };
        let path = &self.path(key);
        self.call(0, |s3| async move {
            match UNMODIFIED_SINCE_UNIX_S.scope(written_ms / 1000, s3.delete(path)).await {
                Err(Error::Precondition { .. }) => Ok(()),
                outcome => if_found(outcome).map(drop),
            }
        })
        .await
    }
}
