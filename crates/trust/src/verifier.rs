//! Checks a server's certificate.

use crate::{provider, read_certificates, refusal};
use parking_lot::Mutex;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{WebPkiServerVerifier, verify_server_name};
use rustls::crypto::{WebPkiSupportedAlgorithms, verify_tls12_signature, verify_tls13_signature};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::{ClientConfig, DigitallySignedStruct, Error, RootCertStore, SignatureScheme};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

/// How long an authority that has been removed is still trusted. One that has been added counts at once.
const AUTHORITIES_AGE_MAX: Duration = Duration::from_secs(60);

type Authorities = Arc<dyn ServerCertVerifier>;

/// Trusts the certificates in a PEM file, or else the system's, and those that they have signed.
pub fn client_config(authorities: Option<&Path>) -> io::Result<ClientConfig> {
    let verifier = Verifier::new(authorities.map(Path::to_owned));
    // The system's wait for a first handshake: they are slow to load, and a small container has none.
    if authorities.is_some() {
        verifier.load()?;
    }
    config_with(verifier)
}

/// Trusts the system's certificates, and also those in a PEM file. That needn't be readable where the system's will do.
pub fn client_config_adding(authorities: Option<PathBuf>) -> io::Result<ClientConfig> {
    let fallback = authorities.is_some().then(|| Verifier::new(None).into());
    config_with(Verifier { fallback, ..Verifier::new(authorities) })
}

fn config_with(verifier: Verifier) -> io::Result<ClientConfig> {
    let builder = ClientConfig::builder_with_provider(provider()).with_safe_default_protocol_versions();
    let builder = builder.map_err(io::Error::other)?.dangerous();
    Ok(builder.with_custom_certificate_verifier(Arc::new(verifier)).with_no_client_auth())
}

#[derive(Debug)]
struct Verifier {
    file: Option<PathBuf>,
    loaded: Mutex<Option<Arc<Trusted>>>,
    algorithms: WebPkiSupportedAlgorithms,
    /// It may accept what this one refuses.
    fallback: Option<Box<Self>>,
}

#[derive(Debug)]
struct Trusted {
    authorities: Authorities,
    /// A server may show one of these as its own.
    listed: Vec<CertificateDer<'static>>,
    read_at: Instant,
}

impl Verifier {
    fn new(file: Option<PathBuf>) -> Self {
        Self {
            file,
            loaded: Mutex::new(None),
            algorithms: provider().signature_verification_algorithms,
            fallback: None,
        }
    }

    fn load(&self) -> io::Result<Arc<Trusted>> {
        let (authorities, listed): (Authorities, _) = match &self.file {
            Some(file) => {
                let listed = read_certificates(file)?;
                let unusable = || io::Error::other(format!("no certificate in `{}` can be used", file.display()));
                (trusting(listed.clone()).ok_or_else(unusable)?, listed)
            }
            None => {
                let system = rustls_platform_verifier::Verifier::new(provider()).map_err(|_| {
                    io::Error::other("this machine has no certificates to trust: install them, or check SSL_CERT_FILE")
                })?;
                (Arc::new(system), rustls_native_certs::load_native_certs().certs)
            }
        };
        let trusted = Arc::new(Trusted { authorities, listed, read_at: Instant::now() });
        *self.loaded.lock() = Some(trusted.clone());
        Ok(trusted)
    }
}

fn trusting(certificates: Vec<CertificateDer<'_>>) -> Option<Authorities> {
    let mut roots = RootCertStore::empty();
    roots.add_parsable_certificates(certificates);
    Some(WebPkiServerVerifier::builder_with_provider(roots.into(), provider()).build().ok()?)
}

impl ServerCertVerifier for Verifier {
    fn verify_server_cert(
        &self,
        certificate: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        name: &ServerName<'_>,
        ocsp: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        let verify = |trusted: &Trusted| {
            let by =
                |authorities: &Authorities| authorities.verify_server_cert(certificate, intermediates, name, ocsp, now);
            let is_listed = trusted.listed.iter().any(|listed| listed[..] == certificate[..]);
            by(&trusted.authorities).or_else(|error| {
                let itself = is_listed.then(|| trusting(vec![certificate.clone()])).flatten().ok_or(error)?;
                match by(&itself) {
                    // The library has checked the dates by then. The handshake proves that the server has the key.
                    Err(error) if refusal::is_for_being_an_authority(&error) => {
                        verify_server_name(&certificate.try_into()?, name).map(|()| ServerCertVerified::assertion())
                    }
                    verdict => verdict,
                }
            })
        };
        let recent = self.loaded.lock().clone().filter(|trusted| trusted.read_at.elapsed() < AUTHORITIES_AGE_MAX);
        if let Some(Ok(verified)) = recent.as_deref().map(verify) {
            return Ok(verified);
        }
        let explain = |error| refusal::explain(error, self.file.as_deref());
        let unloaded = |error: io::Error| refusal::failure(error.to_string(), self.file.is_none());
        let verdict = self.load().map_err(unloaded).and_then(|current| verify(&current).map_err(explain));
        match &self.fallback {
            Some(fallback) if verdict.is_err() => {
                fallback.verify_server_cert(certificate, intermediates, name, ocsp, now).or(verdict)
            }
            _ => verdict,
        }
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        verify_tls12_signature(message, certificate, signature, &self.algorithms)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        verify_tls13_signature(message, certificate, signature, &self.algorithms)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.algorithms.supported_schemes()
    }
}
