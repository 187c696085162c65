//! Leaving alone a copy that has been put in the place of a run.
//!
//! The landmark is checked before each change, but the request can arrive any time after that. So a new object is taken
//! back if the landmark is gone afterwards, and a deletion names the date of its object, which Ceph heeds.

#[cfg(test)]
mod tests;

use std::time::Duration;

use futures::future::join_all;
use object_store::{Attribute, Attributes, Error, ObjectStoreExt, PutPayload};
use tokio::time::sleep;

use super::signing::UNMODIFIED_SINCE_UNIX_S;
use super::{S3, if_found};
use crate::backend::landmark::{KnownRecord, Landmark};
use crate::layout::HEARTBEATS;
use crate::seal::HEAD;
use crate::{Backend, BackendError, Creation};

/// Parts are a function of the run, so their bytes do not tell who wrote them.
const WRITER: Attribute = Attribute::Metadata(std::borrow::Cow::Borrowed("writer"));

/// So long a write may still be on its way after its call has been given up.
const LAST_ARRIVAL: Duration = Duration::from_secs(2);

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
        if landmark.loss.get().is_none()
            && !record.begins_with(self.get_range(&record.key, HEAD).await?.as_deref())
            && let Err(why) = record.check(self.get(&record.key).await?.as_deref())
        {
            _ = landmark.loss.set(why);
        }
        let Some(why) = landmark.loss.get() else { return Ok(()) };
        self.clone().with_retries().take_back_all(landmark).await;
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
        let sending = loop {
            self.check_landmark(key).await?;
            let sending = landmark.sending.read().await;
            if landmark.loss.get().is_none() {
                break sending;
            }
        };
        landmark.unconfirmed().insert(key.into());
        let outcome =
            self.put_if_absent(key, payload, [(WRITER, landmark.holder())].into_iter().collect()).await;
        drop(sending);
        let creation = outcome?;
        self.check_landmark(key).await?;
        landmark.unconfirmed().remove(key);
        Ok(creation)
    }

    /// Waits for the writes that are under way, and deletes all that are unconfirmed. Only the first caller has work to do.
    async fn take_back_all(&self, landmark: &Landmark) {
        let _alone = landmark.sending.write().await;
        let take_back = async |key: String| {
            let writer = landmark.holder();
            if self.take_back(&key, &writer).await != Ok(true) {
                sleep(LAST_ARRIVAL).await;
                _ = self.take_back(&key, &writer).await;
            }
            landmark.unconfirmed().remove(&key);
        };
        let keys = landmark.unconfirmed().clone();
        join_all(keys.into_iter().map(take_back)).await;
    }

    /// Deletes an object if it is of this `writer`. Tells whether there was one of any writer.
    async fn take_back(&self, key: &str, writer: &str) -> Result<bool, BackendError> {
        let Some(found) = self.head(key).await? else { return Ok(false) };
        if found.attributes.get(&WRITER).is_some_and(|it| it.as_ref() == writer) {
            self.delete_object(key).await?;
        }
        Ok(true)
    }

    /// Deletes an object. On Ceph that spares one which is put back under its key after the landmark has been seen.
    pub(super) async fn delete_by_landmark(&self, key: &str) -> Result<(), BackendError> {
        let is_dated = self.signer.is_of_ceph() && self.record_guarding(key).is_some();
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
