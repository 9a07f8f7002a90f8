//! One object, or a prefix that stands for a folder.

use crate::bucket::{Bucket, Request, Server};
use crate::checksum::{CHECKSUM_MODE, Checksum, Compared};
use crate::error::{Error, ErrorKind, Result, unless};
use crate::limits::REQUESTS_MAX;
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use http::Method;
use http::header::{CONTENT_LENGTH, CONTENT_TYPE, ETAG};
use object_store::path::Path;
use object_store::{Attribute, GetOptions, GetResult, ObjectStore, ObjectStoreExt, PutMode, UpdateVersion};
use offshoot_graph::{Location, ObjectUrl};
use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

const FOLDER_TYPE: &str = "application/x-directory";
/// A request that took longer to fail has met an outage, which a second would only wait out again.
const REFUSAL_TIME_MAX: Duration = Duration::from_secs(10);

/// An object's own headers, by their names in lower case. Names and values are ASCII.
pub type Metadata = BTreeMap<String, String>;

#[derive(Clone)]
pub struct Object {
    pub(crate) bucket: Arc<Bucket>,
    pub(crate) key: Path,
}

#[derive(Clone, Debug, Default)]
pub struct Head {
    pub etag: Option<String>,
    pub len: u64,
    /// Seconds since 1970, by the server's clock.
    pub modified_s: i64,
    /// Whether the bucket keeps this content when the object is replaced.
    pub is_versioned: bool,
    /// Some servers answer for the marker of a folder under the name without its `/`.
    pub is_folder: bool,
    /// Whether the content that came with it has been compared with the store's checksum.
    pub is_compared: bool,
    pub metadata: Metadata,
}

impl Object {
    /// A `/` at the end of the key is dropped.
    pub fn at(url: &ObjectUrl) -> Result<Self> {
        Self { bucket: Bucket::named(&url.bucket)?, key: Path::default() }.with_key(&url.key)
    }

    /// For a URL that must name one object, and not a folder.
    pub fn exactly_at(url: &ObjectUrl) -> Result<Self> {
        if url.key.is_empty() || url.key.ends_with('/') {
            return Err(Error::other(format!("`{url}` isn't the name of an object")));
        }
        Self::at(url)
    }

    pub fn parse(url: impl AsRef<[u8]>) -> Result<Self> {
        match Location::parse(url.as_ref()).map_err(Error::other)? {
            Location::Object(url) => Self::at(&url),
            _ => Err(Error::other(format!("`{}` must be `s3://BUCKET/KEY`", String::from_utf8_lossy(url.as_ref())))),
        }
    }

    pub fn endpoint(&self) -> &str {
        &self.bucket.settings.endpoint
    }

    pub fn bucket(&self) -> &str {
        &self.bucket.name
    }

    pub fn key(&self) -> &str {
        self.key.as_ref()
    }

    /// Another object in the same bucket.
    pub fn with_key(&self, key: &str) -> Result<Self> {
        match Path::parse(key) {
            Ok(key) => Ok(Self { bucket: self.bucket.clone(), key }),
            Err(error) => Err(Error::other(format!("`s3://{}/{key}` can't name an object: {error}", self.bucket.name))),
        }
    }

    pub fn below(&self, path: &str) -> Result<Self> {
        self.with_key(&format!("{}{path}", self.prefix()))
    }

    /// The folder that it is in.
    pub fn parent(&self) -> Self {
        Self { bucket: self.bucket.clone(), key: self.key.parent().unwrap_or_default() }
    }

    /// What every key below it starts with.
    pub fn prefix(&self) -> String {
        if self.key.is_root() { String::new() } else { format!("{}/", self.key) }
    }

    /// Says what was being done to which object.
    pub(crate) fn cant(&self, verb: &str, error: impl Into<Error>) -> Error {
        let error: Error = error.into();
        let (kind, cause) = match error.kind {
            ErrorKind::Missing if error.has_code("NoSuchUpload") => {
                (ErrorKind::UploadLost, "its staged upload has expired or been aborted")
            }
            ErrorKind::Missing if error.has_code("NoSuchBucket") => (ErrorKind::Other, "there is no such bucket"),
            ErrorKind::Missing => (error.kind, "there is no such object or bucket"),
            kind => (kind, &*error.message),
        };
        Error { kind, message: format!("can't {verb} `{self}`: {cause}"), ..error }
    }

    async fn get(&self, options: GetOptions) -> Result<GetResult> {
        self.bucket.client.get_opts(&self.key, options).await.map_err(|error| self.cant("read", error))
    }

    /// `None` if there is no such object. Only the answer to a `GET` has the code that tells the store's word for that
    /// from a gateway's.
    pub async fn head(&self) -> Result<Option<Head>> {
        let mut answer = self.get(GetOptions { head: true, ..Default::default() }).await;
        if answer.as_ref().is_err_and(|error| error.kind == ErrorKind::Missing) {
            answer = self.get(GetOptions { range: Some((0..1).into()), ..Default::default() }).await;
        }
        // It is empty.
        if answer.as_ref().is_err_and(|error| error.has_code("InvalidRange")) {
            answer = self.get(GetOptions::default()).await;
        }
        Ok(unless(ErrorKind::Missing, answer)?.as_ref().map(Head::of))
    }

    /// The refusal of a `HEAD` has no body, so only another request tells expired keys from a missing right.
    /// If that one is granted, its answer serves.
    pub async fn head_or_reason(&self) -> Result<Option<Head>> {
        match self.head().await {
            Err(error) if error.has_code("") => Ok(Some(self.read_range(0..1, None).await?.0)),
            head => head,
        }
    }

    /// What the store has for the version with this ETag, if that is `len` bytes long. What is read in one request needs
    /// no such call. A refusal is left for the reads to meet.
    pub async fn checksum(&self, etag: Option<&str>, len: u64) -> Result<Option<Checksum>> {
        if !self.bucket.settings.compares_checksums {
            return Ok(None);
        }
        let headers = vec![(CHECKSUM_MODE.0.into(), CHECKSUM_MODE.1.into())];
        let asked = self.bucket.answer(Request { method: Method::HEAD, key: self.key(), headers, query: &[] }).await;
        let answer = asked.map_err(|error| self.cant("read", error))?;
        let text = |name| answer.headers().get(name)?.to_str().ok();
        let found = Head { etag: real_etag(text(ETAG).map(Into::into)), ..Head::default() };
        let is_same =
            answer.status().is_success() && found.has_etag(etag) && text(CONTENT_LENGTH) == Some(&len.to_string());
        match Checksum::of(answer.headers()) {
            None if is_same => self.checksum_of_parts(answer.headers(), len).await,
            whole => Ok(whole.filter(|_| is_same)),
        }
    }

    /// All of it, in memory. `None` if there is no such object.
    pub async fn read(&self) -> Result<Option<Bytes>> {
        Ok(unless(ErrorKind::Missing, self.read_with(GetOptions::default()).await)?.map(|(_, content)| content))
    }

    /// The same, with what [`Self::write_if_unchanged`] takes.
    pub async fn read_with_etag(&self) -> Result<Option<(String, Bytes)>> {
        let read = unless(ErrorKind::Missing, self.read_with(GetOptions::default()).await)?;
        Ok(read.map(|(head, content)| (head.etag.unwrap_or_default(), content)))
    }

    /// Up to `len` bytes from its start. `None` if there is no such object.
    pub async fn read_start(&self, len: u64) -> Result<Option<Bytes>> {
        Ok(unless(ErrorKind::Missing, self.read_range(0..len, None).await)?.map(|(_, content)| content))
    }

    /// With an `etag`, it fails if the object has another.
    pub async fn read_range(&self, range: Range<u64>, etag: Option<String>) -> Result<(Head, Bytes)> {
        self.read_with(GetOptions { if_match: etag, range: Some(range.into()), ..Default::default() }).await
    }

    pub(crate) async fn read_with(&self, options: GetOptions) -> Result<(Head, Bytes)> {
        let answer = self.get(options).await?;
        Ok((Head::of(&answer), answer.bytes().await.map_err(|error| self.cant("read", error))?))
    }

    /// The pieces, joined, become its content.
    pub async fn write(&self, pieces: impl IntoIterator<Item = Bytes>) -> Result<()> {
        let written = self.bucket.client.put(&self.key, pieces.into_iter().collect()).await;
        written.map(drop).map_err(|error| self.cant("write", error))
    }

    /// Gives false if it exists. That may be because of this same call, if an answer was lost.
    pub async fn write_if_new(&self, pieces: impl IntoIterator<Item = Bytes>) -> Result<bool> {
        match self.bucket.client.put_opts(&self.key, pieces.into_iter().collect(), PutMode::Create.into()).await {
            Ok(_) => Ok(true),
            Err(object_store::Error::AlreadyExists { .. }) => Ok(false),
            Err(error) => Err(self.cant("write", error)),
        }
    }

    /// Gives false if it has another ETag, or is gone. That too may be because of this same call.
    pub async fn write_if_unchanged(&self, pieces: impl IntoIterator<Item = Bytes>, etag: String) -> Result<bool> {
        let mode = PutMode::Update(UpdateVersion { e_tag: Some(etag), version: None });
        match self.bucket.client.put_opts(&self.key, pieces.into_iter().collect(), mode.into()).await {
            Ok(_) => Ok(true),
            Err(object_store::Error::Precondition { .. }) => Ok(false),
            Err(error) => Err(self.cant("write", error)),
        }
    }

    /// What a failure leaves behind only takes up room, so it isn't reported.
    pub async fn remove(&self) {
        self.remove_all([self.clone()]).await;
    }

    /// The same for many objects in this one's bucket.
    pub async fn remove_all(&self, objects: impl IntoIterator<Item = Self>) {
        let (objects, began) = (Vec::from_iter(objects), Instant::now());
        let keys = Vec::from_iter(objects.iter().map(|object| Ok(object.key.clone())));
        let answers: Vec<_> = self.bucket.client.delete_stream(stream::iter(keys).boxed()).collect().await;
        // Not every store removes many at once.
        if answers.iter().any(|answer| answer.is_err()) && began.elapsed() < REFUSAL_TIME_MAX {
            let remove = |object: Self| async move { object.remove_if_unchanged(&Head::default()).await };
            _ = stream::iter(objects).map(Ok).try_for_each_concurrent(REQUESTS_MAX, remove).await;
        }
    }

    /// Makes the empty object `KEY/`, which by custom stands for a folder. The library can't name it. Some servers
    /// keep nothing of it but its content type, so the metadata goes in that type's parameters.
    pub async fn mark_folder(&self, metadata: &Metadata) -> Result<()> {
        let parameters: String = metadata.iter().map(|(name, value)| format!("; {name}=\"{value}\"")).collect();
        let encryption = self.bucket.settings.encryption.iter().map(|(name, value)| (name.to_string(), value.clone()));
        let headers = encryption.chain([(CONTENT_TYPE.to_string(), format!("{FOLDER_TYPE}{parameters}"))]).collect();
        let marked = self.bucket.send(Request { method: Method::PUT, key: &self.prefix(), headers, query: &[] }).await;
        marked.map(drop).map_err(|error| self.cant("write", error))
    }

    /// What its server calls itself.
    pub async fn server(&self) -> Option<Server> {
        self.bucket.server().await
    }

    /// SeaweedFS keeps its own data in folders of such names.
    pub fn has_name_that_seaweed_hides(&self) -> bool {
        self.key.filename().is_some_and(|name| name == ".uploads" || name.ends_with(".versions"))
    }

    /// The metadata of that object, if it is there.
    pub async fn folder_marker(&self) -> Result<Option<Metadata>> {
        let ask = async |method| {
            unless(
                ErrorKind::Missing,
                self.bucket.send(Request { method, key: &self.prefix(), ..Default::default() }).await,
            )
        };
        let answer = match ask(Method::HEAD).await {
            Ok(None) => ask(Method::GET).await,
            answer => answer,
        };
        Ok(answer.map_err(|error| self.cant("read", error))?.map(|answer| {
            let kind = answer.headers().get(CONTENT_TYPE).and_then(|kind| kind.to_str().ok()).unwrap_or_default();
            let parameters = kind.split(';').filter_map(|parameter| parameter.trim().split_once('='));
            parameters.map(|(name, value)| (name.into(), value.trim_matches('"').into())).collect()
        }))
    }
}

pub fn is_empty_etag(etag: &str) -> bool {
    etag.trim_start_matches("W/").trim_matches(['"', ' ']).is_empty()
}

/// An empty ETag is no ETag.
pub(crate) fn real_etag(etag: Option<String>) -> Option<String> {
    etag.filter(|etag| !is_empty_etag(etag))
}

impl Head {
    /// In doubt, it has. Servers quote an ETag in some answers and not in others.
    pub fn has_etag(&self, etag: Option<&str>) -> bool {
        self.etag.as_deref().zip(etag).is_none_or(|(own, other)| own.trim_matches('"') == other.trim_matches('"'))
    }

    fn of(answer: &GetResult) -> Self {
        let metadata = answer.attributes.iter().filter_map(|(name, value)| match name {
            Attribute::Metadata(name) => Some((name.to_string(), value.to_string())),
            _ => None,
        });
        let is_versioned = answer.meta.version.as_ref().is_some_and(|version| !matches!(&**version, "" | "null"));
        let is_folder =
            answer.attributes.get(&Attribute::ContentType).is_some_and(|kind| kind.starts_with(FOLDER_TYPE));
        let (etag, len, modified_s) =
            (real_etag(answer.meta.e_tag.clone()), answer.meta.size, answer.meta.last_modified.timestamp());
        let is_compared = answer.extensions.get::<Compared>().is_some();
        Self { etag, len, modified_s, is_versioned, is_folder, is_compared, metadata: metadata.collect() }
    }
}

impl fmt::Display for Object {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(out, "s3://{}/{}", self.bucket.name, self.key)
    }
}
