//! The client of one bucket, and the few requests that the library has no call for.

use crate::error::{Error, ErrorKind, Result, explain};
use crate::exchange::{Connector, exchange};
use crate::renewal::Source;
use crate::settings::Settings;
use crate::signer::Signer;
use bytes::Bytes;
use futures::{Stream, stream};
use http::header::SERVER;
use http::{Method, Response};
use object_store::RetryConfig;
use object_store::aws::AmazonS3;
use parking_lot::Mutex;
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
use std::collections::BTreeMap;
use std::io;
use std::sync::{Arc, OnceLock};

/// What a signature wants escaped, in a query and in a path.
const IN_QUERY: &AsciiSet = &NON_ALPHANUMERIC.remove(b'-').remove(b'.').remove(b'_').remove(b'~');
const IN_PATH: &AsciiSet = &IN_QUERY.remove(b'/');

pub struct Bucket {
    pub name: String,
    pub client: AmazonS3,
    pub settings: &'static Settings,
    signer: Signer,
    /// By what the first answer calls its server.
    server: OnceLock<Option<Server>>,
}

/// The servers that may not list every key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Server {
    SeaweedFS,
    MinIO,
    /// It may be either, behind a proxy.
    Unknown,
}

impl Server {
    /// `None` for one that is known to take any key.
    pub(crate) fn named(name: &[u8], endpoint: &str) -> Option<Self> {
        let is = |known: &str| name.starts_with(known.as_bytes());
        let is_flat =
            ["AmazonS3", "UploadServer", "Ceph"].into_iter().any(is) || endpoint.ends_with(".r2.cloudflarestorage.com");
        let known = [Self::SeaweedFS, Self::MinIO].into_iter().find(|server| is(&format!("{server:?}")));
        (!is_flat).then_some(known.unwrap_or(Self::Unknown))
    }

    pub fn may_be(self, other: Self) -> bool {
        self == other || self == Self::Unknown
    }
}

/// A request that is made without the library.
#[derive(Default)]
pub struct Request<'a> {
    pub method: Method,
    pub key: &'a str,
    pub query: &'a [(&'a str, &'a str)],
    pub headers: Vec<(String, String)>,
}

impl Bucket {
    pub fn named(name: &str) -> Result<Arc<Self>> {
        static BUCKETS: Mutex<BTreeMap<String, Arc<Bucket>>> = Mutex::new(BTreeMap::new());
        let mut buckets = BUCKETS.lock();
        if !buckets.contains_key(name) {
            let bucket = Self::connect(name).map_err(|why| Error::other(format!("can't use `s3://{name}`: {why}")))?;
            buckets.insert(name.into(), Arc::new(bucket));
        }
        Ok(buckets[name].clone())
    }

    fn connect(name: &str) -> Result<Self, String> {
        let settings = Settings::get().map_err(|error| error.message)?;
        let signer = Signer::default();
        let builder = settings.builder.clone().with_bucket_name(name).with_http_connector(Connector(signer.clone()));
        // `exchange` adds a checksum of its own, and signs that.
        let builder =
            builder.with_unsigned_payload(true).with_retry(RetryConfig { max_retries: 0, ..RetryConfig::default() });
        // Only a client gives the library's source of keys away.
        let client = builder.clone().build().and_then(|client| match settings.has_keys_of_profile {
            true => Ok(client),
            false => builder.with_credentials(Source::Library(client.credentials().clone()).renewing()).build(),
        });
        let client = client.map_err(|error| explain(&error))?;
        signer.set(client.credentials().clone(), settings.region.clone());
        Ok(Self { name: name.into(), client, settings, signer, server: OnceLock::new() })
    }

    pub fn path_of(&self, key: &str) -> String {
        format!("{}/{}", self.name, utf8_percent_encode(key, IN_PATH))
    }

    pub async fn server(&self) -> Option<Server> {
        if self.server.get().is_none() {
            // A refusal serves as well.
            _ = self.send(Request { query: &[("versioning", "")], ..Default::default() }).await;
        }
        *self.server.get()?
    }

    /// The error says only why.
    pub async fn send(&self, request: Request<'_>) -> Result<Response<Bytes>> {
        self.send_with(request, 0, stream::empty).await
    }

    /// `body` gives `len` bytes, anew for each try.
    pub async fn send_with<S>(&self, request: Request<'_>, len: u64, body: impl Fn() -> S) -> Result<Response<Bytes>>
    where
        S: Stream<Item = io::Result<Bytes>> + Send + 'static,
    {
        self.send_noting_doubt(request, len, body, || {}).await
    }

    /// The same, with a call after each failed try that may yet take effect.
    pub async fn send_noting_doubt<S>(
        &self,
        request: Request<'_>,
        len: u64,
        body: impl Fn() -> S,
        note_doubt: impl Fn(),
    ) -> Result<Response<Bytes>>
    where
        S: Stream<Item = io::Result<Bytes>> + Send + 'static,
    {
        let answer = self.answer_with(request, len, body, note_doubt).await?;
        if answer.status().is_success() { Ok(answer) } else { Err(crate::answers::refusal(&answer)) }
    }

    /// A lasting refusal is an answer too.
    pub async fn answer(&self, request: Request<'_>) -> Result<Response<Bytes>> {
        self.answer_with(request, 0, stream::empty, || {}).await
    }

    async fn answer_with<S>(
        &self,
        request: Request<'_>,
        len: u64,
        body: impl Fn() -> S,
        note_doubt: impl Fn(),
    ) -> Result<Response<Bytes>>
    where
        S: Stream<Item = io::Result<Bytes>> + Send + 'static,
    {
        let pair = |(name, value): &(&str, &str)| format!("{name}={}", utf8_percent_encode(value, IN_QUERY));
        let query = request.query.iter().map(pair).collect::<Vec<_>>().join("&");
        let url = format!("{}/{}?{query}", self.settings.endpoint, self.path_of(request.key));
        let builder = http::Request::builder().method(request.method).uri(url.trim_end_matches('?'));
        let builder = request.headers.into_iter().fold(builder, |builder, (name, value)| builder.header(name, value));
        let (request, ()) = builder.body(()).map_err(|error| Error::other(error.to_string()))?.into_parts();
        let signed = self.signer.sign(&request, len > 0).await?;
        let answer = exchange(signed, &self.signer, len, body, note_doubt).await?;
        let name = answer.headers().get(SERVER).map_or(&[][..], |name| name.as_bytes());
        self.server.get_or_init(|| Server::named(name, &self.settings.endpoint));
        Ok(answer)
    }
}

impl From<object_store::Error> for Error {
    fn from(error: object_store::Error) -> Self {
        if let Some(own) = Self::behind(&error) {
            return own.clone();
        }
        use object_store::Error::{NotFound, PermissionDenied, Precondition, Unauthenticated};
        let kind = match error {
            NotFound { .. } => ErrorKind::Missing,
            Precondition { .. } => ErrorKind::Changed,
            PermissionDenied { .. } | Unauthenticated { .. } => ErrorKind::Denied,
            _ => ErrorKind::Other,
        };
        Self { kind, ..Self::other(explain(&error)) }
    }
}
