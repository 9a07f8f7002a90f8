//! `s3://` URLs, and the clients for them.

use super::answers::Connector;
use super::{CONNECT_TIMEOUT, SILENCE_MAX, explain};
use crate::error::{Result, fail};
use bytes::Bytes;
use object_store::aws::{AmazonS3, AmazonS3Builder};
use object_store::signer::{Method, SignedUrlOptions, Signer};
use object_store::{BackoffConfig, ClientOptions, GetOptions, GetResult, ObjectStore, ObjectStoreExt, RetryConfig};
use offshoot_treatment::Fault;
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;
use std::time::Duration;

/// With these pauses they span about half a minute, which outlasts a server's restart or a `SlowDown`. The library draws
/// each pause at random below `base` times the last, so with its own base of 2 they would hardly grow.
const RETRIES_MAX: usize = 18;
const PAUSES: BackoffConfig =
    BackoffConfig { init_backoff: Duration::from_millis(100), max_backoff: Duration::from_secs(2), base: 6.0 };
const SIGNATURE_TIME: Duration = Duration::from_secs(600);
/// A request is given up once it has taken as long as this many silences.
const TIMEOUTS_MAX: u32 = 2;
/// Long enough for the largest part on a slow link.
const REQUEST_TIME_MAX: Duration = Duration::from_secs(600);

pub const UPLOAD_IS_GONE: &str = "its staged upload has expired or been aborted. Start a new run";

pub struct Bucket {
    name: String,
    client: AmazonS3,
    /// For requests with a large body. The library counts the time spent sending one as the server's silence.
    sender: AmazonS3,
}

impl Bucket {
    fn named(name: &str) -> Result<Arc<Self>> {
        static BUCKETS: Mutex<BTreeMap<String, Arc<Bucket>>> = Mutex::new(BTreeMap::new());
        let mut buckets = BUCKETS.lock();
        if !buckets.contains_key(name) {
            let (client, sender) = (connect(name, SILENCE_MAX)?, connect(name, REQUEST_TIME_MAX)?);
            buckets.insert(name.into(), Arc::new(Self { name: name.into(), client, sender }));
        }
        Ok(buckets[name].clone())
    }
}

/// The keys are always given to the library, which would otherwise ask the machine's cloud metadata service.
fn connect(bucket: &str, silence_max: Duration) -> Result<AmazonS3> {
    let setting = |name: &str| std::env::var(name).ok().filter(|value| !value.is_empty());
    let (Some(id), Some(secret)) = (setting("AWS_ACCESS_KEY_ID"), setting("AWS_SECRET_ACCESS_KEY")) else {
        return fail(format!(
            "`s3://{bucket}` needs AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY in the environment of the engine that \
             uses it. Keys are never looked for anywhere else"
        ));
    };
    let token = setting("AWS_SESSION_TOKEN");
    let region = setting("AWS_REGION").or_else(|| setting("AWS_DEFAULT_REGION")).unwrap_or("us-east-1".into());
    if ![&id, &region].into_iter().chain(&token).all(|text| text.bytes().all(|byte| byte.is_ascii_graphic())) {
        return fail("AWS_ACCESS_KEY_ID, AWS_SESSION_TOKEN or AWS_REGION holds a space or a line break");
    }
    let endpoint = setting("AWS_ENDPOINT_URL_S3").or_else(|| setting("AWS_ENDPOINT_URL"));
    let endpoint = endpoint.unwrap_or_else(|| format!("https://s3.{region}.amazonaws.com"));
    let Some(endpoint) = reqwest::Url::parse(&endpoint).ok().filter(|url| matches!(url.scheme(), "https" | "http"))
    else {
        return fail(format!("the endpoint `{endpoint}` must be a URL that starts with `https://` or `http://`"));
    };
    let options = ClientOptions::new()
        .with_allow_http(endpoint.scheme() == "http")
        .with_connect_timeout(CONNECT_TIMEOUT)
        .with_timeout(REQUEST_TIME_MAX)
        .with_read_timeout(silence_max);
    let mut builder = AmazonS3Builder::new()
        .with_bucket_name(bucket)
        .with_region(region)
        .with_endpoint(endpoint)
        .with_access_key_id(id)
        .with_secret_access_key(secret)
        .with_client_options(options)
        .with_http_connector(Connector)
        .with_retry(RetryConfig {
            max_retries: RETRIES_MAX,
            retry_timeout: TIMEOUTS_MAX * silence_max,
            backoff: PAUSES,
        });
    if let Some(token) = token {
        builder = builder.with_token(token);
    }
    builder.build().map_err(|error| Fault::Failed(format!("can't use `s3://{bucket}`: {}", explain(&error))))
}

/// An object, or a prefix that stands for a folder.
#[derive(Clone)]
pub struct Location {
    pub bucket: Arc<Bucket>,
    pub key: object_store::path::Path,
}

impl Location {
    pub fn parse(url: &[u8]) -> Result<Self> {
        let (bucket, key) = split(url)?;
        Self { bucket: Bucket::named(&bucket)?, key: Default::default() }.with_key(&key)
    }

    /// A URL that must name one object.
    pub fn parse_object(url: &[u8]) -> Result<Self> {
        match split(url)? {
            (_, key) if key.is_empty() || key.ends_with('/') => {
                fail(format!("`{}` isn't the name of an object", String::from_utf8_lossy(url)))
            }
            _ => Self::parse(url),
        }
    }

    pub fn with_key(&self, key: &str) -> Result<Self> {
        match object_store::path::Path::parse(key) {
            Ok(key) => Ok(Self { bucket: self.bucket.clone(), key }),
            Err(error) => fail(format!("`s3://{}/{key}` can't name an object: {error}", self.bucket.name)),
        }
    }

    pub fn below(&self, path: &str) -> Result<Self> {
        self.with_key(format!("{}/{path}", self.key).trim_start_matches('/'))
    }

    pub fn client(&self) -> &AmazonS3 {
        &self.bucket.client
    }

    pub fn sender(&self) -> &AmazonS3 {
        &self.bucket.sender
    }

    /// For a request that the library has no call for. The URL grants that request, so no message may show it.
    pub async fn signed(&self, method: Method, query: [(&str, &str); 2]) -> Result<reqwest::Url> {
        let query = SignedUrlOptions::default().with_query(query);
        let url = self.client().signed_url_opts(method, &self.key, SIGNATURE_TIME, &query).await;
        url.map_err(|error| self.cant("sign a request for", &error))
    }

    pub fn cant(&self, verb: &str, error: &object_store::Error) -> Fault {
        let cause = explain(error);
        let cause = match error {
            object_store::Error::NotFound { .. } if cause.contains("NoSuchUpload") => UPLOAD_IS_GONE,
            object_store::Error::NotFound { .. } => "there is no such object or bucket",
            _ => &cause,
        };
        Fault::Failed(format!("can't {verb} `{self}`: {cause}"))
    }

    /// `None` if there is no such object.
    pub async fn get(&self, options: GetOptions) -> Result<Option<GetResult>> {
        match self.client().get_opts(&self.key, options).await {
            Err(object_store::Error::NotFound { .. }) => Ok(None),
            result => result.map(Some).map_err(|error| self.cant("read", &error)),
        }
    }

    pub async fn head(&self) -> Result<Option<GetResult>> {
        self.get(GetOptions { head: true, ..Default::default() }).await
    }

    pub async fn content(&self, options: GetOptions) -> Result<Option<Bytes>> {
        let Some(object) = self.get(options).await? else { return Ok(None) };
        object.bytes().await.map(Some).map_err(|error| self.cant("read", &error))
    }

    /// What is left behind by a failure here only takes up room.
    pub async fn remove(&self) {
        let _ = self.client().delete(&self.key).await;
    }
}

fn split(url: &[u8]) -> Result<(String, String)> {
    match offshoot_graph::Location::parse(url).map_err(Fault::Failed)? {
        offshoot_graph::Location::Object(url) => Ok((url.bucket, url.key)),
        _ => fail(format!("`{}` must be `s3://BUCKET/KEY`", String::from_utf8_lossy(url))),
    }
}

impl fmt::Display for Location {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(out, "s3://{}/{}", self.bucket.name, self.key)
    }
}
