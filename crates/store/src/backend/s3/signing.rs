//! Signing requests to S3, by the service's clock and with credentials that are renewed when it refuses them.
//!
//! The S3 client can only sign by this machine's clock, and keeps credentials until that clock says that they expire. So it
//! is told not to sign, and all its requests pass through here.

use std::fmt;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::SystemTime;

use async_trait::async_trait;
use aws_credential_types::Credentials;
use aws_sigv4::http_request::{
    PayloadChecksumKind, PercentEncodingMode, SignableBody, SignableRequest, SigningSettings,
    UriPathNormalizationMode, sign,
};
use aws_sigv4::sign::v4::SigningParams;
use http_body_util::BodyExt;
use object_store::ClientOptions;
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey as Key, AwsCredential, AwsCredentialProvider};
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpRequestBody, HttpResponse,
    HttpService,
};
use sha2::{Digest, Sha256};

use super::acknowledging::acknowledge;
use super::clock::ServiceClock;

type AnyError = Box<dyn std::error::Error + Send + Sync>;

/// Ceph refuses a deletion if its object was written in a later second than this header says.
const UNMODIFIED_SINCE: &str = "x-amz-delete-if-unmodified-since";

tokio::task_local! {
    /// The value of that header for a request, since the S3 client cannot be given one.
    pub static UNMODIFIED_SINCE_UNIX_S: u64;
}

/// The service has said that the bucket lies elsewhere.
#[derive(Debug, thiserror::Error)]
#[error("the bucket is in another region")]
pub struct WrongRegion(pub Option<String>);

/// What the gateways of one service share.
pub struct Signer {
    pub clock: ServiceClock,
    is_of_ceph: AtomicBool,
    region: String,
    /// They say where credentials come from.
    settings: AmazonS3Builder,
    credentials: Mutex<AwsCredentialProvider>,
}

/// The settings hold the secret key.
impl fmt::Debug for Signer {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Signer").finish_non_exhaustive()
    }
}

impl Signer {
    pub fn new(settings: AmazonS3Builder) -> object_store::Result<Arc<Self>> {
        Ok(Arc::new(Self {
            clock: ServiceClock::default(),
            is_of_ceph: false.into(),
            region: settings.get_config_value(&Key::Region).unwrap_or("us-east-1".into()),
            credentials: settings.clone().build()?.credentials().clone().into(),
            settings,
        }))
    }

    /// Makes a client with these `settings` send its requests through this signer, and then through `http`.
    pub fn attach(self: &Arc<Self>, settings: AmazonS3Builder, http: impl HttpConnector) -> AmazonS3Builder {
        let is_anonymous = settings.get_config_value(&Key::SkipSignature).is_some_and(|it| it == "true");
        settings.with_skip_signature(true).with_http_connector(Signed {
            signer: self.clone(),
            is_anonymous,
            http,
        })
    }

    /// Whether the service is Ceph. That shows once an object has been read.
    pub fn is_of_ceph(&self) -> bool {
        self.is_of_ceph.load(Relaxed)
    }

    fn provider(&self) -> AwsCredentialProvider {
        self.credentials.lock().expect("nothing panics under this lock").clone()
    }

    /// Forgets the credentials that `refused` has given. Of many calls that are refused together, only the first does so.
    fn renew(&self, refused: &AwsCredentialProvider) -> Result<(), AnyError> {
        let mut provider = self.credentials.lock().expect("nothing panics under this lock");
        if Arc::ptr_eq(&provider, refused) {
            *provider = self.settings.clone().build()?.credentials().clone();
        }
        Ok(())
    }

    async fn sign(
        &self,
        request: &mut HttpRequest,
        provider: &AwsCredentialProvider,
    ) -> Result<(), AnyError> {
        let AwsCredential { key_id, secret_key, token } = &*provider.get_credential().await?;
        let identity = Credentials::new(key_id, secret_key, token.clone(), None, "ranvier").into();
        let mut settings = SigningSettings::default();
        // S3, unlike Amazon's other services, signs the path as it is sent.
        settings.percent_encoding_mode = PercentEncodingMode::Single;
        settings.uri_path_normalization_mode = UriPathNormalizationMode::Disabled;
        // By this the service also notices a body that was damaged on its way.
        settings.payload_checksum_kind = PayloadChecksumKind::XAmzSha256;
        let params = SigningParams::builder().identity(&identity).region(&self.region).name("s3");
        let params = params.time(self.clock.now()).settings(settings).build()?.into();

        let body = SignableBody::Precomputed(sha256(request.body().clone()).await?);
        let headers =
            request.headers().iter().filter_map(|(name, value)| Some((name.as_str(), value.to_str().ok()?)));
        let signable =
            SignableRequest::new(request.method().as_str(), request.uri().to_string(), headers, body)?;
        sign(signable, &params)?.into_parts().0.apply_to_request_http1x(request);
        Ok(())
    }
}

/// A core hashes at most 2 GB a second. So parts are hashed side by side, and not on the thread that sends heartbeats.
async fn sha256(mut body: HttpRequestBody) -> Result<String, AnyError> {
    const LARGE_BYTES: usize = 1 << 20;
    let (is_large, mut chunks) = (body.content_length() >= LARGE_BYTES, Vec::new());
    while let Some(frame) = body.frame().await {
        chunks.extend(frame?.into_data());
    }
    let hash = move || hex::encode(chunks.iter().fold(Sha256::new(), Digest::chain_update).finalize());
    Ok(if is_large { tokio::task::spawn_blocking(hash).await? } else { hash() })
}

/// An HTTP client, or what makes one, whose requests are signed.
#[derive(Debug)]
struct Signed<Http> {
    signer: Arc<Signer>,
    /// A public bucket can be read without credentials.
    is_anonymous: bool,
    http: Http,
}

impl<Http: HttpConnector> HttpConnector for Signed<Http> {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        let (signer, http) = (self.signer.clone(), self.http.connect(options)?);
        Ok(HttpClient::new(Signed { signer, is_anonymous: self.is_anonymous, http }))
    }
}

impl Signed<HttpClient> {
    async fn send(
        &self,
        mut request: HttpRequest,
        provider: &AwsCredentialProvider,
    ) -> Result<HttpResponse, HttpError> {
        if let Ok(Ok(date)) = UNMODIFIED_SINCE_UNIX_S.try_with(|unix_s| format!("{unix_s}.0").try_into()) {
            request.headers_mut().insert(UNMODIFIED_SINCE, date);
        }
        if !self.is_anonymous {
            self.signer.sign(&mut request, provider).await.map_err(unsent)?;
        }
        let sent = SystemTime::now();
        let response = self.http.execute(request).await?;
        acknowledge(&response);
        let header = |name| response.headers().get(name)?.to_str().ok();
        self.signer.is_of_ceph.fetch_or(header("x-rgw-object-type").is_some(), Relaxed);
        if let Some(date) = header("date").and_then(|date| httpdate::parse_http_date(date).ok()) {
            self.signer.clock.observe(date, sent, SystemTime::now());
        }
        let region = header("x-amz-bucket-region").filter(|&region| region != self.signer.region);
        match (response.status().as_u16(), region) {
            (301, _) | (400, Some(_)) => Err(unsent(WrongRegion(region.map(String::from)).into())),
            _ => Ok(response),
        }
    }
}

#[async_trait]
impl HttpService for Signed<HttpClient> {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let provider = self.signer.provider();
        let response = self.send(request.clone(), &provider).await?;
        // An expired token gets a 400 and a wrong time a 403. A refused request has had no effect, so it is safe to repeat.
        if !matches!(response.status().as_u16(), 400 | 403) {
            return Ok(response);
        }
        self.signer.renew(&provider).map_err(unsent)?;
        self.send(request, &self.signer.provider()).await
    }
}

fn unsent(error: AnyError) -> HttpError {
    HttpError::new_boxed(HttpErrorKind::Unknown, error)
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::AtomicU32;

    use super::super::{Gateways, S3, for_failover};
    use super::*;
    use crate::{Backend, BackendError};

    /// The status, a header and the error code with which S3 answers a request that has this token.
    type Answer = fn(u32) -> (u16, (&'static str, &'static str), &'static str);

    /// Stands in for S3 and for an issuer of credentials, whose tokens are 1, 2 and so on.
    #[derive(Clone, Debug)]
    struct Services(Answer, Arc<AtomicU32>);

    #[async_trait]
    impl HttpService for Services {
        async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
            if request.uri().host() == Some("issuer") {
                let token = self.1.fetch_add(1, Relaxed) + 1;
                let keys = r#""AccessKeyId": "key", "SecretAccessKey": "secret", "Expiration": "2999-01-01T00:00:00Z""#;
                return Ok(HttpResponse::new(format!(r#"{{{keys}, "Token": "{token}"}}"#).into()));
            }
            let token = request.headers()["x-amz-security-token"].to_str().unwrap().parse().unwrap();
            let (status, (name, value), code) = self.0(token);
            let body = format!("<Error><Code>{code}</Code></Error>");
            let mut response = HttpResponse::new(body.clone().into());
            response.headers_mut().insert("content-length", body.len().into());
            *response.status_mut() = status.try_into().unwrap();
            response.headers_mut().insert("etag", "tag".try_into().unwrap());
            response.headers_mut().insert(name, value.try_into().unwrap());
            Ok(response)
        }
    }

    impl HttpConnector for Services {
        fn connect(&self, _: &ClientOptions) -> object_store::Result<HttpClient> {
            Ok(HttpClient::new(self.clone()))
        }
    }

    async fn create(answer: Answer) -> Result<(), BackendError> {
        let (services, login) = (Services(answer, Arc::default()), tempfile::NamedTempFile::new().unwrap());
        let settings = for_failover(AmazonS3Builder::new())
            .with_bucket_name("bucket")
            .with_endpoint("https://gateway")
            .with_config(Key::ContainerCredentialsFullUri, "http://issuer")
            .with_config(Key::ContainerAuthorizationTokenFile, login.path().to_str().unwrap())
            .with_http_connector(services.clone());
        let signer = Signer::new(settings.clone()).unwrap();
        let client = signer.attach(settings, services).build().unwrap();
        let gateways = Gateways::new(vec![("gateway".into(), client)], "ping".into()).into();
        let (bucket, prefix, patience) = ("bucket".into(), "run".into(), Default::default());
        let s3 = S3 {
            bucket,
            prefix,
            gateways,
            signer,
            has_key: false,
            patience,
            landmark: None,
            patience_with_refusals: patience,
            keeps_versions: Arc::default(),
        };
        s3.create("key", "text".into()).await.map(drop)
    }

    const PLAIN: (&str, &str) = ("server", "test");

    #[tokio::test]
    async fn an_expired_token_is_replaced_whatever_its_date_says() {
        assert_eq!(
            create(|token| if token == 1 { (400, PLAIN, "ExpiredToken") } else { (200, PLAIN, "") }).await,
            Ok(())
        );
        let outcome = create(|_| (400, PLAIN, "ExpiredToken")).await;
        assert!(
            matches!(&outcome, Err(BackendError::Transient(why)) if why.contains("expired")),
            "{outcome:?}"
        );
    }

    #[tokio::test]
    async fn a_bucket_that_cannot_be_used_is_refused_by_its_cause() {
        const ELSEWHERE: (&str, &str) = ("x-amz-bucket-region", "eu-north-1");
        let cases: [(Answer, &str); 4] = [
            (|_| (301, ELSEWHERE, "PermanentRedirect"), "set AWS_REGION=eu-north-1"),
            (|_| (400, ELSEWHERE, "AuthorizationHeaderMalformed"), "set AWS_REGION=eu-north-1"),
            (|_| (301, PLAIN, "PermanentRedirect"), "is in another region"),
            (|_| (200, ("x-amz-version-id", "7"), ""), "keeps versions"),
        ];
        for (answer, words) in cases {
            let outcome = create(answer).await;
            assert!(
                matches!(&outcome, Err(BackendError::Permanent(why)) if why.contains(words)),
                "{outcome:?}"
            );
        }
        let refusal = S3::at("runs--use1-az4--x-s3/a", "http://127.0.0.1:1").unwrap_err();
        assert!(refusal.contains("directory bucket"), "{refusal}");
    }
}
