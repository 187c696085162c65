//! The real client before gateways that misbehave on cue, in simulated time.
//!
//! These are the faults that a real Ceph cannot be told to have. `tests/store/s3.rs` has all others.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use object_store::ClientOptions;
use object_store::client::{HttpClient, HttpConnector, HttpError, HttpRequest, HttpResponse, HttpService};
use tokio::time::{Instant, sleep};

use super::*;

const NEVER_S: f64 = 1e6;

/// After how many seconds a gateway answers, with which status, and with which S3 error code.
type Reply = (f64, u16, &'static str);

const ODD_LISTING: &str = "a listing with two slashes";

const FOREIGN_PAGE: &str = "a page of some web server";

const OK: Reply = (0.0, 200, "");
const SILENT: Reply = (NEVER_S, 200, "");

/// Gives the reply to a request, such as `PUT key`, at the gateway with some index.
type Behaviour = dyn Fn(usize, &str) -> Reply + Send + Sync;

#[derive(Clone)]
struct Service {
    behaviour: Arc<Behaviour>,
    /// All requests but pings, each with the index of its gateway.
    requests: Arc<Mutex<Vec<(usize, String)>>>,
}

/// A client of a `service` with so many gateways.
pub fn client_of(gateways: usize, service: impl HttpConnector + Clone) -> S3 {
    let clients = (0..gateways).map(|index| {
        let settings = AmazonS3Builder::new()
            .with_bucket_name("bucket")
            .with_endpoint(format!("https://gateway:{index}"))
            .with_skip_signature(true)
            .with_http_connector(service.clone());
        (format!("gateway {index}"), for_failover(settings).build().unwrap())
    });
    S3 {
        bucket: "bucket".into(),
        prefix: Path::default(),
        gateways: Gateways::new(clients.collect(), "ping".into()).into(),
        signer: Signer::new(AmazonS3Builder::new().with_bucket_name("bucket").with_http_connector(service))
            .unwrap(),
        has_key: true,
        patience: Duration::ZERO,
        landmark: None,
        patience_with_refusals: Duration::ZERO,
        keeps_versions: Arc::default(),
    }
}

impl Service {
    fn with(gateways: usize, behaviour: impl Fn(usize, &str) -> Reply + Send + Sync + 'static) -> (Self, S3) {
        let service = Self { behaviour: Arc::new(behaviour), requests: Arc::default() };
        (service.clone(), client_of(gateways, service))
    }

    fn take_requests(&self) -> (Vec<usize>, Vec<String>) {
        self.requests.lock().unwrap().drain(..).unzip()
    }
}

#[async_trait]
impl HttpService for Service {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let (method, uri) = (request.method().as_str(), request.uri());
        let parameter = uri.query().and_then(|query| query.split('=').next());
        let summary = match (method, parameter) {
            ("HEAD", _) => "ping".into(),
            ("POST", Some("uploads")) => "begin".into(),
            ("PUT", Some(_)) => "piece".into(),
            ("POST", Some(_)) => "complete".into(),
            ("DELETE", Some(_)) => "abort".into(),
            _ if uri.path().ends_with(".upload") => format!("{method} marker"),
            _ => format!("{method} {}", uri.path().trim_start_matches("/bucket/")),
        };
        let gateway = uri.port_u16().unwrap().into();
        let (delay_s, status, code) = (self.behaviour)(gateway, &summary);
        if summary != "ping" {
            self.requests.lock().unwrap().push((gateway, summary));
        }
        sleep(Duration::from_secs_f64(delay_s)).await;
        let body = match code {
            "" => "<Result><UploadId>7</UploadId><ETag>tag</ETag></Result>".to_owned(),
            ODD_LISTING => {
                "<Result><CommonPrefixes><Prefix>run//</Prefix></CommonPrefixes></Result>".to_owned()
            }
            FOREIGN_PAGE => "<html><body>default backend - 404</body></html>".to_owned(),
            code => format!("<Error><Code>{code}</Code></Error>"),
        };
        let mut response = HttpResponse::new(body.into());
        *response.status_mut() = status.try_into().unwrap();
        response.headers_mut().insert("etag", "tag".try_into().unwrap());
        Ok(response)
    }
}

impl HttpConnector for Service {
    fn connect(&self, _: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(self.clone()))
    }
}

impl fmt::Debug for Service {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Service")
    }
}

/// Writes so many bytes, and tells whether that worked and how many simulated seconds it took.
async fn timed_put(s3: &S3, key: &str, bytes: usize) -> (bool, u64) {
    let began = Instant::now();
    (s3.put(key, vec![vec![0; bytes].into()]).await.is_ok(), began.elapsed().as_secs())
}

#[tokio::test(start_paused = true)]
async fn an_error_ends_the_run_only_if_waiting_cannot_help_and_fails_over_only_if_another_gateway_may() {
    for (status, code, is_transient, words, tries) in [
        (404, "NoSuchBucket", false, "does not exist", 2),
        (403, "AccessDenied", false, "is denied (AccessDenied)", 2),
        (400, "EntityTooLarge", false, "s3://bucket/ rejects a request (EntityTooLarge)", 1),
        (501, "NotImplemented", false, "rejects", 1),
        (403, "QuotaExceeded", true, "is full", 1),
        (507, "InsufficientCapacity", true, "is full", 1),
        (404, "NoSuchUpload", true, "must begin again", 1),
        (400, "RequestTimeout", true, "gateway 1: RequestTimeout", 2),
        (400, "XAmzContentSHA256Mismatch", true, "gateway 1: XAmzContentSHA256Mismatch", 2),
        (429, "TooManyRequests", true, "slow or unreachable", 2),
        (503, "SlowDown", true, "slow or unreachable", 2),
    ] {
        let (service, s3) = Service::with(2, move |_, _| (0.0, status, code));
        let error = s3.overwrite("key", "notice".into()).await.unwrap_err();
        assert_eq!(crate::StoreError::from(error.clone()).is_transient(), is_transient, "{code}: {error}");
        assert!(error.to_string().contains(words), "{code}: {error}");
        assert_eq!(service.take_requests().0.len(), tries, "{code}");
    }
}

#[test]
fn a_password_in_an_endpoint_is_refused_and_not_repeated() {
    for endpoints in ["http://ada:DUMMY@a", "http://a, ada:DUMMY@b", "http://ada:x,DUMMY@a"] {
        let refusal = S3::at("bucket/run", endpoints).unwrap_err();
        assert!(refusal.contains("AWS_SECRET_ACCESS_KEY") && !refusal.contains("DUMMY"), "{refusal}");
    }
}

/// Or a store that is only busy would be reported as damaged.
#[tokio::test(start_paused = true)]
async fn a_read_that_fails_is_neither_a_missing_nor_a_short_object() {
    let (_, s3) = Service::with(1, |_, _| (0.0, 503, "SlowDown"));
    assert!(matches!(s3.get("key").await, Err(BackendError::Transient(_))));
    assert!(matches!(s3.get_range("key", 0..1).await, Err(BackendError::Transient(_))));
}

/// A proxy without a route says that too. A launch would take its own last record for lost, and delete the next.
#[tokio::test(start_paused = true)]
async fn only_s3_itself_can_say_that_an_object_is_absent() {
    for words in [FOREIGN_PAGE, "NoSuchRoute"] {
        let (_, s3) = Service::with(1, move |_, _| (0.0, 404, words));
        let outcomes = [
            s3.get("key").await.map(drop),
            s3.get_range("key", 0..1).await.map(drop),
            s3.modified_unix_ms("key").await.map(drop),
            s3.delete("key").await,
            s3.list("folder").await.map(drop),
            s3.create("key", Bytes::new()).await.map(drop),
            s3.overwrite("key", Bytes::new()).await,
        ];
        assert!(outcomes.iter().all(|it| matches!(it, Err(BackendError::Transient(_)))), "{outcomes:#?}");
    }
    // The answer to a HEAD has no body.
    let reply = |request: &str| (0.0, 404, if request == "ping" { "" } else { "NoSuchKey" });
    let (_, s3) = Service::with(1, move |_, request| reply(request));
    assert_eq!((s3.get("key").await, s3.modified_unix_ms("key").await), (Ok(None), Ok(None)));
    assert_eq!(s3.delete("key").await, Ok(()));
}

#[tokio::test(start_paused = true)]
async fn a_call_gets_past_a_proxy_that_has_lost_its_route() {
    for sound in 0..2 {
        let (_, s3) = Service::with(2, move |at, _| if at == sound { OK } else { (0.0, 404, FOREIGN_PAGE) });
        assert_eq!(s3.create("key", Bytes::new()).await, Ok(Creation::Created));
    }
}

/// Ceph's gateways say that once they are cut off from their cluster.
#[tokio::test(start_paused = true)]
async fn a_refusal_by_one_gateway_is_not_final() {
    const FENCED: Reply = (0.0, 403, "InvalidAccessKeyId");
    for sound in 0..2 {
        let (_, s3) = Service::with(2, move |at, request| match request {
            _ if at != sound => FENCED,
            "PUT busy" => (0.0, 503, "SlowDown"),
            _ => OK,
        });
        // So far the keys may just be wrong.
        assert!(matches!(s3.overwrite("busy", Bytes::new()).await, Err(BackendError::Permanent(_))));
        assert_eq!(s3.create("key", Bytes::new()).await, Ok(Creation::Created));
        assert!(matches!(s3.overwrite("busy", Bytes::new()).await, Err(BackendError::Transient(_))));
    }
}

#[tokio::test(start_paused = true)]
async fn a_reader_is_denied_a_write_although_one_gateway_is_down() {
    let (_, s3) = Service::with(2, |at, request| match request {
        _ if at == 0 => (0.0, 503, "SlowDown"),
        "PUT key" => (0.0, 403, "AccessDenied"),
        _ => OK,
    });
    assert!(s3.list("folder").await.is_ok());
    assert!(matches!(s3.overwrite("key", Bytes::new()).await, Err(BackendError::Permanent(_))));
}

#[tokio::test(start_paused = true)]
async fn a_file_that_fails_its_check_is_never_shown() {
    let file = tempfile::NamedTempFile::new().unwrap();
    for bytes in [1, multipart::PIECE_BYTES + 1] {
        file.as_file().set_len(bytes as u64).unwrap();
        let (service, s3) = Service::with(1, |_, _| OK);
        let changed = BackendError::Permanent("it has changed".into());
        assert_eq!(s3.upload("key", file.path(), &|| Err(changed.clone())).await, Err(changed));
        let (_, requests) = service.take_requests();
        assert!(!requests.iter().any(|it| it == "complete" || it.ends_with(" key")), "{requests:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn calls_get_past_failed_gateways_and_then_stay_with_the_one_that_works() {
    // One kind is silent. The other keeps calls waiting, and answers pings with an error.
    for (ping, seconds_each) in [(SILENT, 2), ((0.0, 503, "SlowDown"), 1)] {
        let (service, s3) = Service::with(3, move |gateway, request| match request {
            "ping" => ping,
            _ if request == format!("PUT only-{gateway}") => OK,
            _ => SILENT,
        });
        assert!(timed_put(&s3, "only-0", 1).await.0);
        service.take_requests();
        for (key, tried) in [("only-2", &[0, 1, 2][..]), ("only-2", &[2]), ("only-1", &[2, 0, 1])] {
            assert_eq!(timed_put(&s3, key, 1).await, (true, seconds_each * (tried.len() as u64 - 1)));
            assert_eq!(service.take_requests().0, tried);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_gateway_that_answers_pings_gets_time_for_the_bytes_but_not_for_ever() {
    for (bytes, reply, expected) in
        [(1, (7.0, 200, ""), (true, 7)), (1, SILENT, (false, 8)), (10_000_000, SILENT, (false, 48))]
    {
        let (_, s3) =
            Service::with(1, move |_, request| if request == "ping" { (0.0, 404, "") } else { reply });
        assert_eq!(timed_put(&s3, "key", bytes).await, expected);
    }
}

#[tokio::test(start_paused = true)]
async fn the_ping_timeout_grows_while_all_gateways_are_slow_and_shrinks_with_quick_answers() {
    let (_, s3) = Service::with(1, |_, request| match request {
        "PUT quick" => OK,
        "PUT slow" => (5.0, 200, ""),
        _ => SILENT,
    });
    // A call gives up after twice the ping timeout: once before the ping, and once for its answer.
    let seconds_to_give_up = async || timed_put(&s3, "silent", 1).await.1;
    for expected in [2, 4, 8, 16, 32, 32] {
        assert_eq!(seconds_to_give_up().await, expected);
    }
    for (key, calls, expected) in [("slow", 3, 32), ("quick", 2, 8), ("quick", 9, 2)] {
        for _ in 0..calls {
            assert!(timed_put(&s3, key, 1).await.0);
        }
        assert_eq!(seconds_to_give_up().await, expected);
    }
}

#[tokio::test(start_paused = true)]
async fn an_upload_is_aborted_if_a_piece_fails_but_never_once_its_completion_is_sent() {
    let completed = ["begin", "PUT marker", "piece", "DELETE marker", "complete"];
    for (failing, expected) in [
        (&[][..], &completed[..]),
        (&["complete"], &completed),
        (&["DELETE marker"], &completed[..4]),
        (&["piece"], &["begin", "PUT marker", "piece", "abort", "DELETE marker"]),
        // The marker stays, so that the collector can try again.
        (&["piece", "abort"], &["begin", "PUT marker", "piece", "abort"]),
    ] {
        let (service, s3) =
            Service::with(
                1,
                move |_, request| {
                    if failing.contains(&request) { (0.0, 500, "InternalError") } else { OK }
                },
            );
        assert_eq!(timed_put(&s3, "key", multipart::PIECE_BYTES + 1).await.0, failing.is_empty());
        let (_, mut requests) = service.take_requests();
        requests.dedup();
        assert_eq!(requests, expected);
    }
}

#[tokio::test(start_paused = true)]
async fn a_small_object_takes_one_request_to_write_and_one_to_delete() {
    let (service, s3) = Service::with(1, |_, _| OK);
    assert!(timed_put(&s3, "key", multipart::PIECE_BYTES).await.0);
    s3.delete("key").await.unwrap();
    s3.delete("key~draft").await.unwrap();
    assert_eq!(service.take_requests().1, ["PUT key", "DELETE key", "DELETE key~draft"]);
}

#[tokio::test(start_paused = true)]
async fn a_clock_that_cannot_be_corrected_is_named() {
    let (_, s3) = Service::with(1, |_, _| (0.0, 403, "RequestTimeTooSkewed"));
    let error = s3.get("key").await.unwrap_err().to_string();
    assert!(error.contains("clock") && !error.contains("AWS_ACCESS_KEY_ID"), "{error}");
}

#[tokio::test(start_paused = true)]
async fn a_transfer_outlasts_a_congested_link_but_not_a_dead_gateway() {
    const BYTES: usize = 8 << 20;
    let reply = |request: &str, ping_s, put_s| match request {
        "ping" => (ping_s, 404, "NoSuchKey"),
        _ => (put_s, 200, ""),
    };
    for unlucky in 0..3 {
        let (service, s3) =
            Service::with(3, move |at, request| reply(request, if at == unlucky { 15.0 } else { 2.0 }, 20.0));
        assert_eq!((timed_put(&s3, "part", BYTES).await, service.take_requests().0.len()), ((true, 20), 1));
    }

    for alive in 0..2 {
        let (_, s3) =
            Service::with(2, move |at, request| if at == alive { reply(request, 0.0, 0.0) } else { SILENT });
        assert!(matches!(timed_put(&s3, "part", BYTES).await, (true, 0..=2)));
    }
}

#[tokio::test(start_paused = true)]
async fn a_command_outlasts_a_passing_error_and_the_protocol_hears_of_it_at_once() {
    for status in [409, 500, 503] {
        let refusals = Mutex::new(0..4);
        let (service, s3) = Service::with(1, move |_, _| {
            refusals.lock().unwrap().next().map_or(OK, |_| (0.0, status, "Busy"))
        });
        let s3 = s3.with_retries();
        assert!(matches!(s3.without_retries().unwrap().delete("key").await, Err(BackendError::Transient(_))));
        assert_eq!(service.take_requests().1.len(), 1);
        assert_eq!(s3.create("key", Bytes::new()).await, Ok(Creation::Created));
    }
    let (_, s3) = Service::with(1, |_, _| (0.0, 503, "SlowDown"));
    assert_eq!(timed_put(&s3.with_retries(), "key", 1).await, (false, 3));
}

#[tokio::test(start_paused = true)]
async fn a_key_with_two_slashes_is_named_and_not_waited_for() {
    let (_, s3) = Service::with(1, |_, _| (0.0, 200, ODD_LISTING));
    assert!(matches!(s3.list("run").await, Err(BackendError::Permanent(why)) if why.contains("run//")));
}

#[tokio::test(start_paused = true)]
async fn a_patient_caller_outlasts_an_outage_of_an_hour_and_is_told_once() {
    let back = Instant::now() + Duration::from_secs(3600);
    let (_, s3) = Service::with(1, move |_, request| match request {
        _ if Instant::now() < back => (0.0, 503, "SlowDown"),
        _ if request.starts_with("GET") && (request.contains('.') || request.contains("-note-")) => {
            (0.0, 404, "NoSuchKey")
        }
        _ => OK,
    });
    let told = Arc::new(Mutex::new(0));
    let tell = told.clone();
    let store = crate::Store::new(Arc::new(s3.with_retries()), 1);
    assert!(store.set_note(crate::RunId::new(1), "a").await.unwrap_err().is_transient());
    let patient = store.with_patience(move |_| *tell.lock().unwrap() += 1);
    assert_eq!(patient.set_note(crate::RunId::new(1), "a").await, Ok(()));
    assert_eq!(*told.lock().unwrap(), 1);
}
