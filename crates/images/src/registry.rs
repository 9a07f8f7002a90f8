//! Asks a registry for manifests and blobs.

use crate::digest::Digest;
use crate::login::Login;
use crate::manifest::Descriptor;
use backon::{ExponentialBuilder, Retryable};
use futures::TryStreamExt;
use oci_client::client::{BlobResponse, ClientConfig, ClientProtocol};
use oci_client::errors::{OciDistributionError as Error, OciErrorCode};
use oci_client::secrets::RegistryAuth;
use oci_client::{Client, Reference, RegistryOperation, manifest};
use offshoot_blobs::Blob;
use sha2::{Digest as _, Sha256};
use std::io::{self, Read};
use std::net::Ipv4Addr;
use std::sync::Arc;
use std::time::Duration;

/// As in Docker's registry.
const MANIFEST_BYTES_MAX: usize = 4 << 20;
const USER_AGENT: &str = concat!("offshoot/", env!("CARGO_PKG_VERSION"));
const SILENCE_MAX: Duration = Duration::from_secs(20);
const CERTIFICATE_ADVICE: &str = ". A registry's certificate must be in date, name it and say CA:FALSE, and it or its \
    authority must be among this machine's certificates, or those of SSL_CERT_FILE";
/// Their pauses add up to about eight seconds.
const RETRIES: ExponentialBuilder =
    ExponentialBuilder::new().with_min_delay(Duration::from_millis(500)).with_max_times(4);
const MANIFEST_TYPES: &[&str] = &[
    manifest::OCI_IMAGE_INDEX_MEDIA_TYPE,
    manifest::OCI_IMAGE_MEDIA_TYPE,
    manifest::IMAGE_MANIFEST_LIST_MEDIA_TYPE,
    manifest::IMAGE_MANIFEST_MEDIA_TYPE,
];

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
pub struct Registry {
    client: Client,
    /// For manifests, which the other would read whole, whatever their size.
    http: reqwest::Client,
    manifests_url: String,
    reference: Reference,
    login: Login,
}

impl Registry {
    pub fn new(reference: Reference) -> io::Result<Self> {
        let host = reference.registry().split(':').next().unwrap_or_default();
        let is_local = host == "localhost" || host.parse().is_ok_and(|address: Ipv4Addr| address.is_loopback());
        let config = ClientConfig {
            protocol: if is_local { ClientProtocol::Http } else { ClientProtocol::Https },
            read_timeout: Some(SILENCE_MAX),
            connect_timeout: Some(SILENCE_MAX),
            user_agent: USER_AGENT,
            ..ClientConfig::default()
        };
        let login = Login::find(reference.registry())?;
        let http = reqwest::Client::builder().read_timeout(SILENCE_MAX).connect_timeout(SILENCE_MAX);
        let http = http.user_agent(USER_AGENT).build().map_err(io::Error::other)?;
        let scheme = if is_local { "http" } else { "https" };
        let manifests_url =
            format!("{scheme}://{}/v2/{}/manifests", reference.resolve_registry(), reference.repository());
        Ok(Self { client: config.try_into().map_err(io::Error::other)?, http, manifests_url, reference, login })
    }

    pub async fn manifest(&self, digest: &Digest) -> io::Result<Vec<u8>> {
        let text = self.manifest_at(&digest.to_string()).await?;
        digest.require(&Digest::of(&text)).map(|()| text)
    }

    async fn manifest_at(&self, tag_or_digest: &str) -> io::Result<Vec<u8>> {
        let text = self.ask(|| self.start_of_manifest(tag_or_digest)).await?;
        if text.len() > MANIFEST_BYTES_MAX {
            return Err(io::Error::other(format!("its manifest is over {} MiB", MANIFEST_BYTES_MAX >> 20)));
        }
        Ok(text)
    }

    /// Reads no further once the answer is too large for a manifest.
    async fn start_of_manifest(&self, tag_or_digest: &str) -> Result<Vec<u8>, Error> {
        let url = format!("{}/{tag_or_digest}", self.manifests_url);
        let request = self.http.get(&url).header(reqwest::header::ACCEPT, MANIFEST_TYPES.join(", "));
        let token = self.client.auth(&self.reference, &self.login.auth, RegistryOperation::Pull).await;
        let request = match (token, &self.login.auth) {
            (Ok(Some(token)), _) => request.bearer_auth(token),
            (Ok(None), RegistryAuth::Basic(user, password)) => request.basic_auth(user, Some(password)),
            _ => request,
        };
        let (mut response, mut text) = (request.send().await?, Vec::new());
        while text.len() <= MANIFEST_BYTES_MAX
            && let Some(bytes) = response.chunk().await?
        {
            text.extend_from_slice(&bytes);
        }
        match response.status().as_u16() {
            200 => Ok(text),
            401 => Err(Error::UnauthorizedError { url }),
            code => Err(match serde_json::from_slice(&text) {
                Ok(envelope) if response.status().is_client_error() => Error::RegistryError { envelope, url },
                _ => Error::ServerError { code, url, message: String::from_utf8_lossy(&text).into() },
            }),
        }
    }

    /// Adds what `copy` lacks, and checks all of it.
    pub async fn complete(&self, blob: &Descriptor, copy: &Arc<Blob>) -> io::Result<()> {
        self.client.store_auth_if_needed(self.reference.resolve_registry(), &self.login.auth).await;
        // What other engines gave may be wrong, and not every registry takes a range.
        if copy.filled_bytes() > 0 && self.download(blob, copy).await.is_ok() {
            return Ok(());
        }
        self.ask(|| {
            copy.start_again();
            self.download(blob, copy)
        })
        .await
    }

    async fn download(&self, blob: &Descriptor, copy: &Arc<Blob>) -> Result<(), Error> {
        let (name, had, start) = (blob.digest.to_string(), copy.filled_bytes(), copy.reader()?);
        let mut hasher = on_thread(move || hash(start)).await?;
        if had < blob.size {
            let mut body = match had {
                0 => self.client.pull_blob_stream(&self.reference, name.as_str()).await?,
                _ => match self.client.pull_blob_stream_partial(&self.reference, name.as_str(), had, None).await? {
                    BlobResponse::Partial(rest) => rest,
                    BlobResponse::Full(_) => return Err(io::Error::from(io::ErrorKind::Unsupported).into()),
                },
            };
            while let Some(bytes) = body.try_next().await? {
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

    async fn ask<T, F: Future<Output = Result<T, Error>>>(&self, request: impl Fn() -> F) -> io::Result<T> {
        // The client keeps a token that is no longer taken, and goes on with none if it fails to get one.
        let with_login = || async {
            match request().await {
                Err(Error::UnauthorizedError { .. }) => {}
                answer => return answer,
            }
            self.client.auth(&self.reference, &self.login.auth, RegistryOperation::Pull).await?;
            request().await
        };
        with_login.retry(RETRIES).when(may_pass).await.map_err(|error| self.explain(error))
    }

    fn explain(&self, error: Error) -> io::Error {
        let registry = self.reference.registry();
        io::Error::other(match error {
            Error::IoError(error) => return error,
            Error::UnauthorizedError { .. } | Error::AuthenticationFailure(_) => {
                format!("{registry} refused access, or has no such image. {}", self.login.advice)
            }
            Error::RegistryError { envelope, .. } => {
                let messages = Vec::from_iter(envelope.errors.into_iter().map(|error| error.message));
                format!("{registry} answered: {:.300}", messages.join(", "))
            }
            Error::RequestError(error) => {
                let causes = std::iter::successors(Some(&error as &dyn std::error::Error), |error| error.source());
                let cause = causes.last().unwrap_or(&error).to_string();
                // This library takes no verifier of ours, and has no other sign of a refused certificate.
                let advice = if cause.contains("certificate") { CERTIFICATE_ADVICE } else { "" };
                format!("a request to {registry} failed: {cause}{advice}")
            }
            other => format!("{:.300}", other.to_string()),
        })
    }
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

fn may_pass(error: &Error) -> bool {
    let is_passing = |status: u16| status >= 500 || status == 429;
    match error {
        Error::RequestError(error) => error.status().is_none_or(|status| is_passing(status.as_u16())),
        Error::ServerError { code, .. } => is_passing(*code),
        Error::RegistryError { envelope, .. } => {
            envelope.errors.iter().any(|it| it.code == OciErrorCode::Toomanyrequests)
        }
        // A body that was cut off or spoilt, rather than the disk's error.
        Error::IoError(error) => error.raw_os_error().is_none(),
        _ => false,
    }
}
