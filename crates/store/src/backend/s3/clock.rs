//! Signing requests by the service's clock.
//!
//! S3 refuses a request that was signed more than 15 minutes from its own time. Every answer, a refusal too, tells
//! that time in its `Date` header. The S3 client can only sign by this machine's clock, so where that is far off we
//! sign its requests again on their way out.

use std::sync::atomic::{AtomicI64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock, Weak};
use std::time::{Duration, SystemTime};

use async_trait::async_trait;
use aws_credential_types::Credentials;
use aws_sigv4::http_request::{
    PercentEncodingMode, SignableBody, SignableRequest, SigningSettings, UriPathNormalizationMode, sign,
};
use aws_sigv4::sign::v4::SigningParams;
use object_store::aws::{AmazonS3, AmazonS3Builder, AwsCredential};
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpRequest, HttpResponse, HttpService, ReqwestConnector,
};
use object_store::{ClientOptions, CredentialProvider};

/// With an offset up to this, the client's own signature is left as it is.
const HARMLESS_OFFSET_MS: i64 = 60_000;

/// The service's clock, as far as its answers have shown it.
#[derive(Debug, Default)]
pub struct ServiceClock {
    /// How far it is ahead of this machine's.
    offset_ms: AtomicI64,
}

impl ServiceClock {
    /// The service's time.
    pub fn unix_ms(&self) -> u64 {
        (local_unix_ms() + self.offset_ms.load(Relaxed)).max(0) as u64
    }

    /// Builds a client that keeps this clock up to date, and signs by it.
    pub fn client(self: &Arc<Self>, settings: AmazonS3Builder) -> object_store::Result<AmazonS3> {
        let signer = Signer { clock: self.clone(), credentials: Arc::default() };
        let client = settings.with_http_connector(signer.clone()).build()?;
        signer.credentials.get_or_init(|| Arc::downgrade(client.credentials()));
        Ok(client)
    }

    /// An answer was dated within the second from `date_ms` on, some time between `sent_ms` and `received_ms` on
    /// our clock. The offset moves no more than it must to agree with that, so it stays 0 where the clocks agree.
    fn observe(&self, date_ms: i64, sent_ms: i64, received_ms: i64) {
        let (least, most) = (date_ms - received_ms, date_ms + 1000 - sent_ms);
        _ = self.offset_ms.fetch_update(Relaxed, Relaxed, |offset| Some(offset.max(least).min(most)));
    }
}

#[derive(Clone, Debug)]
struct Signer {
    clock: Arc<ServiceClock>,
    /// The client's. It may fetch them through this very signer, so a strong reference would be a cycle.
    credentials: Arc<OnceLock<Weak<dyn CredentialProvider<Credential = AwsCredential>>>>,
}

impl Signer {
    /// Replaces the signature by one with the service's time. `None` leaves the request as it was.
    async fn sign_again(&self, request: &mut HttpRequest) -> Option<()> {
        let header = |name: &str| request.headers().get(name)?.to_str().ok();
        // `AWS4-HMAC-SHA256 Credential=KEY/DATE/REGION/SERVICE/aws4_request, SignedHeaders=a;b, Signature=...`
        let field = |name| header("authorization")?.split_once(name)?.1.split(',').next();
        let mut scope = field("Credential=")?.rsplit('/').skip(1);
        let (service, region) = (scope.next()?, scope.next()?);
        let signed = field("SignedHeaders=")?.split(';').filter(|&name| name != "x-amz-date");

        let provider = self.credentials.get()?.upgrade()?;
        let AwsCredential { key_id, secret_key, token } = &*provider.get_credential().await.ok()?;
        let identity = Credentials::new(key_id, secret_key, token.clone(), None, "ranvier").into();
        // S3, unlike Amazon's other services, signs the path as it is sent.
        let mut settings = SigningSettings::default();
        settings.percent_encoding_mode = PercentEncodingMode::Single;
        settings.uri_path_normalization_mode = UriPathNormalizationMode::Disabled;
        let time = SystemTime::UNIX_EPOCH + Duration::from_millis(self.clock.unix_ms());
        let params = SigningParams::builder().identity(&identity).region(region).name(service);
        let params = params.time(time).settings(settings).build().ok()?.into();

        let headers = signed.filter_map(|name| Some((name, header(name)?)));
        let body = SignableBody::Precomputed(header("x-amz-content-sha256")?.to_owned());
        let signable =
            SignableRequest::new(request.method().as_str(), request.uri().to_string(), headers, body);
        sign(signable.ok()?, &params).ok()?.into_parts().0.apply_to_request_http1x(request);
        Some(())
    }
}

impl HttpConnector for Signer {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        let http = ReqwestConnector::default().connect(options)?;
        Ok(HttpClient::new(SigningClient { signer: self.clone(), http }))
    }
}

#[derive(Debug)]
struct SigningClient {
    signer: Signer,
    http: HttpClient,
}

impl SigningClient {
    async fn send(&self, mut request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let clock = &self.signer.clock;
        if clock.offset_ms.load(Relaxed).abs() > HARMLESS_OFFSET_MS {
            self.signer.sign_again(&mut request).await;
        }
        let sent_ms = local_unix_ms();
        let response = self.http.execute(request).await?;
        let date =
            response.headers().get("date").and_then(|it| httpdate::parse_http_date(it.to_str().ok()?).ok());
        if let Some(date) = date {
            clock.observe(unix_ms(date), sent_ms, local_unix_ms());
        }
        Ok(response)
    }
}

#[async_trait]
impl HttpService for SigningClient {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        // Requests for credentials go to other services, and are not signed.
        if !request.headers().contains_key("x-amz-date") {
            return self.http.execute(request).await;
        }
        let offset_ms = || self.signer.clock.offset_ms.load(Relaxed);
        let assumed_ms = offset_ms();
        let response = self.send(request.clone()).await?;
        // A refused request has had no effect, so it is safe to repeat, now that we know the time.
        if response.status() == 403 && (offset_ms() - assumed_ms).abs() > HARMLESS_OFFSET_MS {
            return self.send(request).await;
        }
        Ok(response)
    }
}

fn local_unix_ms() -> i64 {
    unix_ms(SystemTime::now())
}

fn unix_ms(time: SystemTime) -> i64 {
    time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_millis() as i64
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_offset_follows_the_dates_but_not_their_rounding_or_a_slow_answer() {
        let clock = ServiceClock::default();
        let offset_after = |date_ms, sent_ms, received_ms| {
            clock.observe(date_ms, sent_ms, received_ms);
            clock.offset_ms.load(Relaxed)
        };
        assert_eq!(offset_after(5_000, 5_990, 5_995), 0);
        assert_eq!(offset_after(6_000, 6_000, 90_000), 0);
        assert_eq!(offset_after(7_300_000, 100_000, 100_010), 7_199_990);
        // Someone has set our clock right.
        assert_eq!(offset_after(7_400_000, 7_400_995, 7_400_999), 5);
    }
}
