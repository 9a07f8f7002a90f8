//! TLS identities that come from a token.
//!
//! The orchestrator's TLS key is derived from the token that its client holds. So there are no certificates to hand
//! out, a restart changes nothing, and a client tells its token only to a server that has proved that it knows it.

use aws_lc_rs::digest::{SHA256, digest};
use rustls::pki_types::{CertificateDer, PrivatePkcs8KeyDer};
use std::io;
use std::sync::Arc;
use tokio_rustls::{TlsAcceptor, TlsConnector};

/// The name in the certificate that runs expect.
pub(crate) const RUNS_NAME: &str = "runs.offshoot";
pub(crate) const HOSTS_NAME: &str = "hosts.offshoot";

pub(crate) fn explain(error: io::Error) -> io::Error {
    match error.get_ref().and_then(|inner| inner.downcast_ref()) {
        Some(rustls::Error::InvalidCertificate(_)) => {
            io::Error::new(io::ErrorKind::PermissionDenied, "the token is not the orchestrator's")
        }
        _ => error,
    }
}

pub(crate) fn connector(token: &str, name: &str) -> io::Result<TlsConnector> {
    let mut roots = rustls::RootCertStore::empty();
    roots.add(identity(token, name)?.0).map_err(io::Error::other)?;
    let config = rustls::ClientConfig::builder_with_provider(provider())
        .with_protocol_versions(&[&rustls::version::TLS13])
        .map_err(io::Error::other)?
        .with_root_certificates(roots)
        .with_no_client_auth();
    Ok(Arc::new(config).into())
}

/// Shows each client the certificate for the name that it asks for.
pub(crate) fn acceptor(token: &str, host_token: &str) -> io::Result<TlsAcceptor> {
    let mut certificates = rustls::server::ResolvesServerCertUsingSni::new();
    for (token, name) in [(token, RUNS_NAME), (host_token, HOSTS_NAME)] {
        let (certificate, key) = identity(token, name)?;
        let certified = rustls::sign::CertifiedKey::from_der(vec![certificate], key.into(), &provider());
        certified.and_then(|certified| certificates.add(name, certified)).map_err(io::Error::other)?;
    }
    let config = rustls::ServerConfig::builder_with_provider(provider())
        .with_protocol_versions(&[&rustls::version::TLS13])
        .map_err(io::Error::other)?
        .with_no_client_auth()
        .with_cert_resolver(Arc::new(certificates));
    Ok(Arc::new(config).into())
}

fn provider() -> Arc<rustls::crypto::CryptoProvider> {
    Arc::new(rustls::crypto::aws_lc_rs::default_provider())
}

/// A self-signed certificate whose Ed25519 seed is the SHA-256 of the name, a colon and the token.
fn identity(token: &str, name: &str) -> io::Result<(CertificateDer<'static>, PrivatePkcs8KeyDer<'static>)> {
    /// What comes before the seed in PKCS #8 (RFC 8410).
    const KEY_PREFIX: &[u8] = b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";
    let seed = digest(&SHA256, format!("{name}:{token}").as_bytes());
    let key = PrivatePkcs8KeyDer::from([KEY_PREFIX, seed.as_ref()].concat());
    let certify = || {
        let mut params = rcgen::CertificateParams::new([name.to_owned()])?;
        params.distinguished_name = rcgen::DistinguishedName::new();
        params.distinguished_name.push(rcgen::DnType::CommonName, name);
        params.self_signed(&rcgen::KeyPair::from_pkcs8_der_and_sign_algo(&key, &rcgen::PKCS_ED25519)?)
    };
    Ok((certify().map_err(io::Error::other)?.der().clone(), key))
}
