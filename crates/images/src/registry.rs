//! Asks a registry for manifests and blobs.

use crate::digest::Digest;
use crate::manifest::Descriptor;
use crate::session::{Failure, Session, Try};
use oci_spec::distribution::Reference;
use offshoot_blobs::Blob;
use offshoot_web::patience::{Patience, Setback, retry};
use reqwest::StatusCode;
use reqwest::header::{ACCEPT, HeaderMap, HeaderValue, RANGE};
use sha2::{Digest as _, Sha256};
use std::io::{self, Read};
use std::sync::Arc;

/// As in Docker's registry.
const MANIFEST_BYTES_MAX: usize = 4 << 20;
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
        let once = |silence_max| start_of_manifest(self.0.bearing(silence_max), tag_or_digest);
        let text = retry(once, |failure| failure.setback).await.map_err(|failure| failure.error)?;
        if text.len() > MANIFEST_BYTES_MAX {
            return Err(io::Error::other(format!("its manifest is over {} MiB", MANIFEST_BYTES_MAX >> 20)));
        }
        Ok(text)
    }

    /// Adds what `copy` lacks, and checks all of it.
    pub async fn complete(&self, blob: &Descriptor, copy: &Arc<Blob>) -> io::Result<()> {
        let (mut patience, mut furthest, mut hasher) = (Patience::default(), 0, None);
        loop {
            let tried = download(self.0.bearing(patience.silence_max()), blob, copy, &mut hasher).await;
            let Err(Failure { error, setback }) = tried else { return Ok(()) };
            if copy.filled_bytes() > furthest {
                (patience, furthest) = (Patience::default(), copy.filled_bytes());
            }
            if !patience.wait_out(setback).await {
                return Err(error);
            }
        }
    }
}

async fn start_of_manifest(server: Try<'_>, tag_or_digest: &str) -> Result<Vec<u8>, Failure> {
    let headers = HeaderMap::from_iter([(ACCEPT, HeaderValue::from_static(MANIFEST_TYPES))]);
    let answer = server.get(&format!("manifests/{tag_or_digest}"), headers).await?;
    server.start_of(answer, MANIFEST_BYTES_MAX).await
}

/// It empties a `copy` that is no use, since what other engines gave may be wrong, and not every registry takes a range.
/// `hashed` is the hash of `copy`, if the last try has left that.
async fn download(
    server: Try<'_>,
    blob: &Descriptor,
    copy: &Arc<Blob>,
    hashed: &mut Option<Sha256>,
) -> Result<(), Failure> {
    let (had, start) = (copy.filled_bytes(), copy.reader()?);
    let mut hasher = match hashed.take() {
        Some(hasher) => hasher,
        None => on_thread(move || hash(start)).await?,
    };
    let give_up_copy = |error: io::Error| {
        copy.start_again();
        Failure::from(error)
    };
    if had < blob.size {
        let range = (had > 0).then(|| (RANGE, format!("bytes={had}-").parse().expect("it is ASCII")));
        let mut answer = match server.get(&format!("blobs/{}", blob.digest), HeaderMap::from_iter(range)).await {
            Err(Failure { error, setback: Setback::Lasting }) if had > 0 => return Err(give_up_copy(error)),
            answer => answer.inspect_err(|_| *hashed = Some(hasher.clone()))?,
        };
        if answer.status() != StatusCode::PARTIAL_CONTENT {
            copy.start_again();
            hasher.reset();
        }
        while let Some(bytes) = server.watch(answer.chunk()).await.inspect_err(|_| *hashed = Some(hasher.clone()))? {
            if bytes.len() as u64 > blob.size - copy.filled_bytes() {
                return Err(give_up_copy(io::Error::other("more was sent than its manifest says that it has")));
            }
            let (copy, own) = (copy.clone(), bytes.clone());
            let written = on_thread(move || copy.append(&own));
            hasher.update(&bytes);
            written.await?;
        }
    }
    blob.digest.require(&hasher.into()).map_err(give_up_copy)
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
