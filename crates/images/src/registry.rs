//! Asks a registry for manifests and blobs.

use crate::digest::Digest;
use crate::manifest::Descriptor;
use crate::session::{Failure, Session};
use backon::{ExponentialBuilder, Retryable};
use oci_spec::distribution::Reference;
use offshoot_blobs::Blob;
use reqwest::StatusCode;
use reqwest::header::{ACCEPT, HeaderMap, HeaderValue, RANGE};
use sha2::{Digest as _, Sha256};
use std::io::{self, Read};
use std::sync::Arc;
use std::time::Duration;

/// As in Docker's registry.
const MANIFEST_BYTES_MAX: usize = 4 << 20;
/// Their pauses add up to about eight seconds.
const RETRIES: ExponentialBuilder =
    ExponentialBuilder::new().with_min_delay(Duration::from_millis(500)).with_max_times(4);
const MANIFEST_TYPES: &str = "application/vnd.oci.image.index.v1+json, application/vnd.oci.image.manifest.v1+json, \
    application/vnd.docker.distribution.manifest.list.v2+json, application/vnd.docker.distribution.manifest.v2+json";

/// Gives `NAME@DIGEST`. The digest is that of the index, if there is one, so it holds for every kind of machine. No registry
/// is asked about a name that has one already.
pub async fn pin(name: &str) -> io::Result<String> {
    let reference = parse(name)?;
    if reference.digest().is_some() {
        return Ok(name.into());
    }
    let manifest = Registry::new(reference.clone())?.manifest_at(reference.tag().unwrap_or("latest")).await?;
    Ok(format!("{name}@{}", Digest::of(&manifest)))
}

pub fn parse(name: &str) -> io::Result<Reference> {
    name.parse().map_err(|error| io::Error::other(format!("that isn't the name of an image: {error}")))
}

/// One repository in a registry.
pub struct Registry(Session);

impl Registry {
    pub fn new(reference: Reference) -> io::Result<Self> {
        Session::new(reference).map(Self)
    }

    pub async fn manifest(&self, digest: &Digest) -> io::Result<Vec<u8>> {
        let text = self.manifest_at(&digest.to_string()).await?;
        digest.require(&Digest::of(&text)).map(|()| text)
    }

    async fn manifest_at(&self, tag_or_digest: &str) -> io::Result<Vec<u8>> {
        let text = with_retries(|| self.start_of_manifest(tag_or_digest)).await?;
        if text.len() > MANIFEST_BYTES_MAX {
            return Err(io::Error::other(format!("its manifest is over {} MiB", MANIFEST_BYTES_MAX >> 20)));
        }
        Ok(text)
    }

    async fn start_of_manifest(&self, tag_or_digest: &str) -> Result<Vec<u8>, Failure> {
        let headers = HeaderMap::from_iter([(ACCEPT, HeaderValue::from_static(MANIFEST_TYPES))]);
        let answer = self.0.get(&format!("manifests/{tag_or_digest}"), headers).await?;
        self.0.start_of(answer, MANIFEST_BYTES_MAX).await
    }

    /// Adds what `copy` lacks, and checks all of it.
    pub async fn complete(&self, blob: &Descriptor, copy: &Arc<Blob>) -> io::Result<()> {
        // What other engines gave may be wrong, and not every registry takes a range.
        if copy.filled_bytes() > 0 && self.download(blob, copy).await.is_ok() {
            return Ok(());
        }
        with_retries(|| {
            copy.start_again();
            self.download(blob, copy)
        })
        .await
    }

    async fn download(&self, blob: &Descriptor, copy: &Arc<Blob>) -> Result<(), Failure> {
        let (name, had, start) = (blob.digest.to_string(), copy.filled_bytes(), copy.reader()?);
        let mut hasher = on_thread(move || hash(start)).await?;
        if had < blob.size {
            let range = (had > 0).then(|| (RANGE, format!("bytes={had}-").parse().expect("it is ASCII")));
            let mut answer = self.0.get(&format!("blobs/{name}"), HeaderMap::from_iter(range)).await?;
            if had > 0 && answer.status() != StatusCode::PARTIAL_CONTENT {
                return Err(io::Error::from(io::ErrorKind::Unsupported).into());
            }
            while let Some(bytes) = answer.chunk().await.map_err(|error| self.0.explain(&error))? {
                if bytes.len() as u64 > blob.size - copy.filled_bytes() {
                    return Err(io::Error::other("more was sent than its manifest says that it has").into());
                }
                let (copy, own) = (copy.clone(), bytes.clone());
                let written = on_thread(move || copy.append(&own));
                hasher.update(&bytes);
                written.await?;
            }
        }
        Ok(blob.digest.require(&hasher.into())?)
    }
}

async fn with_retries<T, F: Future<Output = Result<T, Failure>>>(request: impl Fn() -> F) -> io::Result<T> {
    let answer = request.retry(RETRIES).when(|failure| matches!(failure, Failure::Passing(_))).await;
    answer.map_err(|(Failure::Passing(error) | Failure::Lasting(error))| error)
}

/// The work begins at once.
fn on_thread<T: Send + 'static>(
    work: impl FnOnce() -> io::Result<T> + Send + 'static,
) -> impl Future<Output = io::Result<T>> {
    let task = tokio::task::spawn_blocking(work);
    async { task.await? }
}

fn hash(mut bytes: impl Read) -> io::Result<Sha256> {
    let (mut hasher, mut buffer) = (Sha256::new(), vec![0; 128 << 10]);
    while let len @ 1.. = bytes.read(&mut buffer)? {
        hasher.update(&buffer[..len]);
    }
    Ok(hasher)
}
