//! A store in an S3 bucket, behind one or more gateways.

mod acknowledging;
mod clock;
mod copies;
mod gateways;
mod multipart;
mod signing;
#[cfg(test)]
mod tests;

use std::{fmt, ops::Range, sync::Arc, time::Duration};

use async_trait::async_trait;
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use object_store::aws::{AmazonS3, AmazonS3Builder, AmazonS3ConfigKey as Key};
use object_store::client::ReqwestConnector;
use object_store::list::{PaginatedListOptions, PaginatedListStore};
use object_store::path::Path;
use object_store::{
    Attributes, ClientConfigKey, Error, GetOptions, GetResult, ObjectStore, ObjectStoreExt, PutMode,
    PutOptions, PutPayload, RetryConfig,
};
use tokio::sync::OnceCell;
use tokio::time::{Instant, sleep};

use self::gateways::{Failure, Gateways, root_cause};
use self::signing::Signer;
use super::{Backend, BackendError, Creation, FileCheck, Landmark};
use crate::backend::CALLS_IN_FLIGHT;
use crate::layout::PROBES;

/// A busy service refuses a request now and then, and expects another try. A command makes those for so long.
const PATIENCE: Duration = Duration::from_secs(5);
/// So does a launch for this long, if the refusal has one of these codes. It would otherwise begin its whole task again.
const PATIENCE_WITH_REFUSALS: Duration = Duration::from_millis(500);
const PASSING_REFUSALS: [&str; 3] = ["SlowDown", "TooManyRequests", "InternalError"];
const FIRST_PAUSE: Duration = Duration::from_millis(50);

/// The objects under a prefix. It needs a runtime with I/O and time enabled.
#[derive(Clone, Debug)]
pub struct S3 {
    bucket: String,
    prefix: Path,
    gateways: Arc<Gateways>,
    signer: Arc<Signer>,
    has_key: bool,
    /// For how long a call that no gateway has served is tried again.
    patience: Duration,
    patience_with_refusals: Duration,
    landmark: Option<Arc<Landmark>>,
    /// It is found out once an answer names a version.
    keeps_versions: Arc<OnceCell<bool>>,
}

impl S3 {
    /// Opens `BUCKET/PREFIX` as the `AWS_*` variables say. `AWS_ENDPOINT_URL` may be a list with commas.
    pub fn from_env(location: &str) -> Result<Self, String> {
        let settings = AmazonS3Builder::from_env();
        let endpoints =
            [Key::S3Endpoint, Key::Endpoint].iter().find_map(|key| settings.get_config_value(key));
        Self::at(location, &endpoints.unwrap_or_default())
    }

    /// The same, but through these endpoints, or Amazon's if there are none.
    pub fn at(location: &str, endpoints: &str) -> Result<Self, String> {
        let (bucket, prefix) = location.split_once('/').unwrap_or((location, ""));
        let prefix = Path::parse(prefix).ok().filter(|_| !bucket.is_empty());
        let prefix = prefix.ok_or("write it as s3://BUCKET/PREFIX")?;
        let settings =
            for_failover(AmazonS3Builder::from_env()).with_bucket_name(bucket).with_allow_http(true);
        let has_key = settings.get_config_value(&Key::AccessKeyId).is_some();
        // Messages name a gateway by its URL, and heartbeats carry them to all readers.
        if endpoints.contains('@') {
            let remedy = "give the keys as AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY";
            return Err(format!("the URL of an endpoint must hold no user or password; {remedy}"));
        }
        if bucket.ends_with("--x-s3") || bucket.ends_with("--xa-s3") {
            return Err(format!(
                "`{bucket}` is a directory bucket, whose listings are not sorted; use a general purpose bucket"
            ));
        }
        let endpoints = Vec::from_iter(endpoints.split(',').map(str::trim).filter(|it| !it.is_empty()));
        if let Some(endpoint) =
            endpoints.iter().find(|it| !it.starts_with("http://") && !it.starts_with("https://"))
        {
            return Err(format!("the endpoint `{endpoint}` must begin with http:// or https://"));
        }
        // A machine without root certificates must still reach plain gateways.
        let is_plain =
            has_key && !endpoints.is_empty() && endpoints.iter().all(|it| it.starts_with("http://"));
        let settings =
            settings.with_config(Key::Client(ClientConfigKey::NoSystemCertificates), is_plain.to_string());
        let signer = Signer::new(settings.clone()).map_err(|error| root_cause(&error))?;
        let settings = signer.attach(settings, ReqwestConnector::default());
        let client =
            |&it: &&str| Ok((it.to_owned(), settings.clone().with_config(Key::S3Endpoint, it).build()?));
        let clients: Result<_, Error> = match endpoints[..] {
            [] => settings.clone().build().map(|client| vec![("Amazon S3".into(), client)]),
            _ => endpoints.iter().map(client).collect(),
        };
        let clients = clients.map_err(|error| root_cause(&error))?;
        let gateways = Gateways::new(clients, prefix.clone().join("ping"));
        Ok(Self {
            bucket: bucket.into(),
            prefix,
            gateways: gateways.into(),
            signer,
            has_key,
            patience: Duration::ZERO,
            landmark: None,
            patience_with_refusals: Duration::ZERO,
            keeps_versions: Arc::default(),
        })
    }

    /// Makes it outlast a passing error, such as a 503.
    pub fn with_retries(self) -> Self {
        Self { patience: PATIENCE, ..self }
    }

    fn path(&self, key: &str) -> Path {
        // Parsing keeps a name as it is listed, where joining would escape it again.
        let path = format!("{}/{key}", self.prefix);
        Path::parse(&path).unwrap_or_else(|_| path.into())
    }

    async fn delete_object(&self, key: &str) -> Result<(), BackendError> {
        let path = &self.path(key);
        self.call(0, |s3| async move { if_found(s3.delete(path).await) }).await.map(drop)
    }

    /// All about an object but its bytes. The answer to a HEAD has no body, so it takes a read to show that there is none.
    async fn head(&self, key: &str) -> Result<Option<GetResult>, BackendError> {
        let (path, head) = (&self.path(key), &GetOptions { head: true, ..GetOptions::default() });
        self.call(0, |s3| async move {
            match s3.get_opts(path, head.clone()).await {
                Err(Error::NotFound { .. }) => if_found(s3.get(path).await),
                outcome => outcome.map(Some),
            }
        })
        .await
    }

    /// Makes a call that moves about `bytes`, and says what went wrong in the user's terms.
    async fn call<'a, T, F: Future<Output = Result<T, Error>>>(
        &'a self,
        bytes: u64,
        request: impl Fn(&'a AmazonS3) -> F,
    ) -> Result<T, BackendError> {
        let (began, mut pause) = (Instant::now(), FIRST_PAUSE);
        let failure = loop {
            match self.gateways.call(bytes, &request).await {
                Ok(answer) => return Ok(answer),
                Err(Failure::Unanswered(_)) if began.elapsed() + pause < self.patience => sleep(pause).await,
                Err(Failure::Unanswered(why))
                    if PASSING_REFUSALS.iter().any(|code| why.contains(code))
                        && began.elapsed() + pause < self.patience_with_refusals =>
                {
                    sleep(pause).await
                }
                Err(failure) => break failure,
            }
            pause *= 2;
        };
        Err(match failure {
            Failure::NoBucket => BackendError::Permanent(format!(
                "the bucket `{}` does not exist; create it, or check AWS_ENDPOINT_URL",
                self.bucket
            )),
            Failure::NoKey => BackendError::Permanent(format!("{self} rejects a request (NoSuchKey)")),
            Failure::Denied(why) => BackendError::Permanent(format!(
                "access to {self} is denied ({why}); check AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY"
            )),
            Failure::WrongRegion(region) => BackendError::Permanent(match region {
                Some(region) => {
                    format!("the bucket `{}` is in the region {region}; set AWS_REGION={region}", self.bucket)
                }
                None => format!(
                    "the bucket `{}` is in another region; check AWS_REGION and AWS_ENDPOINT_URL",
                    self.bucket
                ),
            }),
            Failure::ExpiredToken if self.has_key => BackendError::Permanent(format!(
                "the credentials for {self} have expired; set new ones in AWS_ACCESS_KEY_ID, AWS_SECRET_ACCESS_KEY and \
                 AWS_SESSION_TOKEN, and give the command again"
            )),
            Failure::ExpiredToken => BackendError::Transient(format!(
                "the credentials for {self} have expired, and there are no new ones yet"
            )),
            Failure::WrongTime => BackendError::Permanent(format!(
                "{self} refuses requests because this machine's clock is too far from its own, and does not tell \
                 its time correctly; set the clock, for example by NTP"
            )),
            Failure::OddKey(why) => BackendError::Permanent(format!(
                "{self} cannot be listed, because of an object's key ({why}); rename or delete that object"
            )),
            Failure::Rejected(why) => BackendError::Permanent(format!("{self} rejects a request ({why})")),
            Failure::Full => BackendError::Full(format!("the store {self} is full; free some space")),
            Failure::NoUpload => {
                BackendError::Transient(format!("an upload to {self} was discarded, and must begin again"))
            }
            Failure::Unanswered(why) => {
                let hint = if self.has_key { "" } else { "; AWS_ACCESS_KEY_ID is not set" };
                BackendError::Transient(format!("the store {self} is slow or unreachable ({why}){hint}"))
            }
        })
    }
}

impl S3 {
    async fn put_if_absent(
        &self,
        key: &str,
        payload: &PutPayload,
        attributes: Attributes,
    ) -> Result<Creation, BackendError> {
        let (path, options) = (&self.path(key), &PutOptions { attributes, ..PutMode::Create.into() });
        let created = self.call(payload.content_length() as u64, |s3| async move {
            match s3.put_opts(path, payload.clone(), options.clone()).await {
                // Another creation of the key is under way, and may yet fail. Whoever can wait does.
                Err(error) if !self.patience.is_zero() && error.to_string().contains("status code: 409") => {
                    Err(error)
                }
                Err(Error::AlreadyExists { .. }) => Ok(None),
                outcome => outcome.map(Some),
            }
        });
        match created.await? {
            None => Ok(Creation::Exists),
            Some(created) if created.version.as_deref().is_none_or(|it| it == "null") => {
                Ok(Creation::Created)
            }
            Some(_) if !*self.keeps_versions.get_or_try_init(|| self.test_versions()).await? => {
                Ok(Creation::Created)
            }
            // Ceph also ignores `If-None-Match` there. A launch finds this out with its probe, but an operator can turn
            // versioning on at any time.
            Some(_) => Err(BackendError::Permanent(format!(
                "the bucket `{}` keeps versions, so it would keep every old state and heartbeat, and removing a run \
                 would free nothing; use a bucket without versioning",
                self.bucket
            ))),
        }
    }

    /// Whether an object that was replaced may still be there. Cloudflare R2 names versions, and keeps none.
    async fn test_versions(&self) -> Result<bool, BackendError> {
        let key = format!("{PROBES}/{:016x}", fastrand::u64(..));
        let path = &self.path(&key);
        let version = self.call(0, |s3| s3.put(path, "first".into())).await?.version;
        self.call(0, |s3| s3.put(path, "second".into())).await?;
        let first = &GetOptions { version, ..GetOptions::default() };
        let is_kept = self.call(0, |s3| async move {
            match async { s3.get_opts(path, first.clone()).await?.bytes().await }.await {
                Ok(bytes) => Ok(bytes != "second"),
                Err(error) => match Failure::of(&error) {
                    Failure::NoKey | Failure::Rejected(_) => Ok(false),
                    Failure::Denied(_) => Ok(true),
                    _ => Err(error),
                },
            }
        });
        let is_kept = is_kept.await;
        self.delete_object(&key).await.and(is_kept)
    }

    /// The folder's names that sort after `after`, up to the `last` one if that is given.
    async fn list_between(
        &self,
        folder: &str,
        after: &str,
        last: Option<&str>,
        with_objects: bool,
    ) -> Result<Vec<String>, BackendError> {
        let offset = (!after.is_empty()).then(|| self.path(&format!("{folder}/{after}")).to_string());
        let folder = self.path(folder);
        let prefix = (!folder.as_ref().is_empty()).then(|| format!("{folder}/"));
        let mut options = PaginatedListOptions { delimiter: Some("/".into()), offset, ..Default::default() };
        let mut names = Vec::new();
        loop {
            let page = self.call(0, |s3| s3.list_paginated(prefix.as_deref(), options.clone())).await?;
            let objects = page.result.objects.iter().filter(|_| with_objects).map(|object| &object.location);
            // Some tools make an empty object to stand for the folder itself.
            let paths = objects.chain(&page.result.common_prefixes).filter(|&path| *path != folder);
            names.extend(paths.filter_map(Path::filename).map(String::from));
            // Some services end a listing with an empty token, which would ask for the first page again.
            options.page_token = page.page_token.filter(|token| !token.is_empty());
            let is_beyond = |name: &String| last.is_some_and(|last| name.as_str() > last);
            if options.page_token.is_none() || names.last().is_some_and(is_beyond) {
                names.retain(|name| !is_beyond(name));
                return Ok(names);
            }
        }
    }
}

#[async_trait]
impl Backend for S3 {
    async fn put(&self, key: &str, chunks: Vec<Bytes>) -> Result<(), BackendError> {
        let (path, payload) = (self.path(key), PutPayload::from_iter(chunks));
        if payload.content_length() > multipart::PIECE_BYTES {
            self.check_landmark(key).await?;
            return self.put_multipart(key, payload).await;
        }
        // However late it arrives, the write must not replace a part that a copy has committed since.
        if self.record_guarding(key).is_some()
            && self.create_by_landmark(key, &payload).await? == Creation::Created
        {
            return Ok(());
        }
        self.call(payload.content_length() as u64, |s3| s3.put(&path, payload.clone())).await.map(drop)
    }

    async fn create(&self, key: &str, bytes: Bytes) -> Result<Creation, BackendError> {
        self.create_by_landmark(key, &bytes.into()).await
    }

    async fn upload(
        &self,
        key: &str,
        file: &std::path::Path,
        check: &FileCheck<'_>,
    ) -> Result<(), BackendError> {
        self.put_file(key, file, check).await
    }

    async fn overwrite(&self, key: &str, bytes: Bytes) -> Result<(), BackendError> {
        self.put(key, vec![bytes]).await
    }

    fn without_retries(&self) -> Option<Arc<dyn Backend>> {
        Some(Arc::new(Self {
            patience: Duration::ZERO,
            patience_with_refusals: PATIENCE_WITH_REFUSALS,
            landmark: Some(Arc::default()),
            ..self.clone()
        }))
    }

    fn with_landmark(&self) -> Option<Arc<dyn Backend>> {
        Some(Arc::new(Self { landmark: Some(Arc::default()), ..self.clone() }))
    }

    fn landmark(&self) -> Option<&Landmark> {
        self.landmark.as_deref()
    }

    async fn take_back_late_writes(&self) {
        let unconfirmed = self.landmark.as_ref().and_then(|it| it.unconfirmed().first().cloned());
        if let Some(key) = unconfirmed {
            _ = self.check_landmark(&key).await;
        }
    }

    fn unix_ms(&self) -> Option<u64> {
        Some(self.signer.clock.unix_ms())
    }

    async fn modified_unix_ms(&self, key: &str) -> Result<Option<u64>, BackendError> {
        Ok(self
            .head(key)
            .await?
            .map(|found| found.meta.last_modified.timestamp_millis().max(0).cast_unsigned()))
    }

    /// S3 shows an object only once it is durable.
    async fn make_durable(&self, _key: &str) -> Result<(), BackendError> {
        Ok(())
    }

    async fn get(&self, key: &str) -> Result<Option<Bytes>, BackendError> {
        let path = &self.path(key);
        self.call(0, |s3| async move { if_found(async { s3.get(path).await?.bytes().await }.await) }).await
    }

    async fn get_range(&self, key: &str, range: Range<u64>) -> Result<Option<Bytes>, BackendError> {
        let (path, range) = (&self.path(key), &range);
        self.call(range.end - range.start, |s3| async move {
            match s3.get_range(path, range.clone()).await {
                Err(error) if error.to_string().contains("<Code>InvalidRange<") => Ok(Some(Bytes::new())),
                // HTTP lets a service answer with the whole object, which the client drops.
                Err(error) if error.to_string().contains("non-partial response") => {
                    let whole = if_found(async { s3.get(path).await?.bytes().await }.await)?;
                    Ok(whole.map(|bytes| {
                        let [start, end] =
                            [range.start, range.end].map(|it| it.min(bytes.len() as u64) as usize);
                        bytes.slice(start..end)
                    }))
                }
                outcome => if_found(outcome),
            }
        })
        .await
    }

    async fn list(&self, folder: &str) -> Result<Vec<String>, BackendError> {
        self.list_after(folder, "").await
    }

    async fn folders(&self, folder: &str) -> Result<Vec<String>, BackendError> {
        self.list_between(folder, "", None, false).await
    }

    async fn sizes(&self, folder: &str) -> Result<Vec<(String, u64)>, BackendError> {
        let folder = &self.path(folder);
        let objects = self.call(0, |s3| s3.list_with_delimiter(Some(folder))).await?.objects;
        Ok(objects.iter().filter_map(|it| Some((it.location.filename()?.to_owned(), it.size))).collect())
    }

    async fn list_after(&self, folder: &str, name: &str) -> Result<Vec<String>, BackendError> {
        self.list_between(folder, name, None, true).await
    }

    async fn count(
        &self,
        folder: &str,
        borders: &[String],
        chosen: super::NameTest,
    ) -> Result<usize, BackendError> {
        let piece = |nth: usize| {
            let after = nth.checked_sub(1).map_or("", |before| &borders[before]);
            self.list_between(folder, after, borders.get(nth).map(String::as_str), true)
        };
        let add = |sum: usize, names: Vec<String>| {
            std::future::ready(Ok(sum + names.iter().filter(|it| chosen(it)).count()))
        };
        stream::iter(0..=borders.len()).map(piece).buffered(CALLS_IN_FLIGHT).try_fold(0, add).await
    }

    async fn delete(&self, key: &str) -> Result<(), BackendError> {
        self.delete_by_landmark(key).await
    }
}

impl fmt::Display for S3 {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "s3://{}/{}", self.bucket, self.prefix)
    }
}

/// Makes each call one plain request. Waiting and trying again are decided further up, where the other
/// gateways are known.
fn for_failover(settings: AmazonS3Builder) -> AmazonS3Builder {
    settings
        .with_retry(RetryConfig { max_retries: 0, ..RetryConfig::default() })
        .with_config(Key::Client(ClientConfigKey::Timeout), "1day")
        .with_config(Key::DisableBulkDelete, "true")
}

/// A missing bucket and a proxy without a route give the same status as a missing object, and must not pass for an empty
/// store. Only the body tells them apart.
fn if_found<T>(outcome: Result<T, Error>) -> Result<Option<T>, Error> {
    match outcome {
        Err(error) if matches!(Failure::of(&error), Failure::NoKey | Failure::NoUpload) => Ok(None),
        outcome => outcome.map(Some),
    }
}
