//! A backup is put back while many parts are on their way, in simulated time.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use async_trait::async_trait;
use futures::future::{join, try_join_all};
use object_store::ClientOptions;
use object_store::client::{HttpClient, HttpConnector, HttpError, HttpRequest, HttpResponse, HttpService};
use tokio::time::{sleep, timeout};

use crate::backend::s3::tests::client_of;
use crate::seal::{HEAD, checksum_of, seal};
use crate::{Backend, BackendError, RunId};

const RECORD: &str = "log/00000000000000a1-0000000001.json";
const PARTS: u64 = 20;
const MARK: &str = "x-amz-meta-writer";

/// Knows each object's writer. A part with the number `n` takes `100 n` ms to arrive, and does so even if its call is
/// dropped. Each other request takes effect at once, and its answer takes 10 ms longer than the last.
#[derive(Clone, Debug, Default)]
struct Bucket(Arc<Mutex<(BTreeMap<String, String>, u64)>>, Arc<ReadsBeforeDamage>);

/// Once this has been counted down to zero, one read is answered with another byte.
type ReadsBeforeDamage = Mutex<Option<u32>>;

impl Bucket {
    async fn with_launch() -> (Self, Arc<dyn Backend>) {
        let bucket = Self::default();
        let launch = client_of(1, bucket.clone()).without_retries().unwrap();
        launch.create(RECORD, "x".into()).await.unwrap();
        launch.landmark().unwrap().advance(RunId::new(0xa1), (1, checksum_of(&seal(&1)).unwrap()));
        (bucket, launch)
    }

    async fn empty_after(&self, ms: u64) {
        sleep(Duration::from_millis(ms)).await;
        self.0.lock().unwrap().0.clear();
    }

    async fn keys_in_the_end(&self) -> Vec<String> {
        sleep(Duration::from_secs(60)).await;
        self.0.lock().unwrap().0.keys().cloned().collect()
    }
}

#[async_trait]
impl HttpService for Bucket {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let key = request.uri().path().trim_start_matches("/bucket/").to_owned();
        let mut writer = self.0.lock().unwrap().0.get(&key).cloned();
        if request.method() == "PUT" {
            let mark = request.headers().get(MARK).map_or("", |it| it.to_str().unwrap()).to_owned();
            let (bucket, number) = (self.clone(), key.rsplit('-').next().unwrap().parse().unwrap_or(0));
            writer = Some(mark.clone());
            let arrival = async move {
                sleep(Duration::from_millis(100 * number)).await;
                bucket.0.lock().unwrap().0.insert(key, mark);
            };
            tokio::spawn(arrival).await.unwrap();
        } else {
            let delay_ms = {
                let (objects, delay_ms) = &mut *self.0.lock().unwrap();
                objects.retain(|it, _| request.method() != "DELETE" || *it != key);
                *delay_ms = *delay_ms % 200 + 10;
                *delay_ms
            };
            sleep(Duration::from_millis(delay_ms)).await;
        }
        let is_ranged = request.headers().contains_key("range");
        let mut body = seal(&1).to_vec();
        let range = format!("bytes 0-{}/{}", HEAD.end - 1, body.len());
        body.truncate(if is_ranged { HEAD.end as usize } else { usize::MAX });
        if writer.is_none() {
            body = b"<Error><Code>NoSuchKey</Code></Error>".into();
        } else if request.method() == "GET" {
            let mut reads = self.1.lock().unwrap();
            body[16] ^= u8::from(*reads == Some(0));
            *reads = reads.and_then(|reads| reads.checked_sub(1));
        }
        let length = body.len().to_string();
        let mut response = HttpResponse::new(bytes::Bytes::from(body).into());
        let found = if is_ranged { 206 } else { 200 };
        *response.status_mut() = if writer.is_some() { found } else { 404 }.try_into().unwrap();
        let mark = writer.unwrap_or_default();
        for (name, value) in
            [("etag", "tag"), ("content-length", &length), ("content-range", &range), (MARK, &mark)]
        {
            response.headers_mut().insert(name, value.try_into().unwrap());
        }
        Ok(response)
    }
}

impl HttpConnector for Bucket {
    fn connect(&self, _: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(self.clone()))
    }
}

/// As in a launch, the first call that fails ends all others.
async fn save(launch: &dyn Backend) -> Result<(), BackendError> {
    let keys: Vec<_> = (0..PARTS).map(|part| format!("spikes/epoch-2/00000000000000a1-{part}")).collect();
    try_join_all(keys.iter().map(|key| launch.put(key, vec!["x".into()]))).await.map(drop)
}

#[tokio::test(start_paused = true)]
async fn no_part_stays_in_a_backup_however_many_were_on_their_way() {
    for ms in (5..2_000).step_by(50) {
        let (bucket, launch) = Bucket::with_launch().await;
        let (outcome, ()) = join(save(&*launch), bucket.empty_after(ms)).await;
        assert!(matches!(outcome, Err(BackendError::Permanent(_))), "{outcome:?}");
        assert_eq!(bucket.keys_in_the_end().await, [""; 0], "after {ms} ms");
    }
}

#[tokio::test(start_paused = true)]
async fn nor_does_one_whose_call_was_dropped_as_its_launch_ended() {
    for is_replaced in [true, false] {
        let (bucket, launch) = Bucket::with_launch().await;
        timeout(Duration::from_secs(1), save(&*launch)).await.unwrap_err();
        if is_replaced {
            bucket.empty_after(0).await;
        }
        launch.take_back_late_writes().await;
        assert_eq!(bucket.keys_in_the_end().await.len() as u64, if is_replaced { 0 } else { 1 + PARTS });
    }
}

#[tokio::test(start_paused = true)]
async fn an_answer_that_is_damaged_on_its_way_does_not_pass_for_a_backup() {
    let records = [2, 3].map(|number| RECORD.replace("1.json", &format!("{number}.json")));
    for reads in 0.. {
        let (bucket, launch) = Bucket::with_launch().await;
        client_of(1, bucket.clone()).create(&records[0], "x".into()).await.unwrap();
        *bucket.1.lock().unwrap() = Some(reads);
        launch.make_durable(&records[0]).await.unwrap();
        launch.create(&records[1], "x".into()).await.unwrap();
        assert_eq!(bucket.keys_in_the_end().await.len(), 3);
        if bucket.1.lock().unwrap().is_some() {
            break;
        }
    }
}
