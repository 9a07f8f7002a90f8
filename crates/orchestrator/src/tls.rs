//! TLS identities, with no certificates to hand out.
//!
//! Each is derived from a secret, so a restart changes nothing. An orchestrator's own key is a secret that only it
//! has, and its URL holds the public half. A client with a plain URL expects the identity that comes from its token,
//! which any other holder of that token could show too.

use aws_lc_rs::digest::{SHA256, digest};
use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use rustls::pki_types::{CertificateDer, PrivatePkcs8KeyDer};
use std::io;
use std::sync::Arc;
use tokio::net::TcpStream;
use tokio_rustls::{TlsAcceptor, TlsConnector, client, server};

/// The names in the certificates that come from the runs' token, the hosts' token and the orchestrator's own key.
pub(crate) const RUNS_NAME: &str = "runs.offshoot";
pub(crate) const HOSTS_NAME: &str = "hosts.offshoot";
pub(crate) const KEY_NAME: &str = "key.offshoot";
/// The one that blank engines expect.
pub(crate) const DESK_NAME: &str = "desk.offshoot";
/// The one that dormant engines expect.
pub(crate) const DORMITORY_NAME: &str = "dormitory.offshoot";
/// That of a root's control endpoint.
const ROOT_NAME: &str = "root.offshoot";
const PUBLIC_KEY_BYTES: usize = 32;

/// What a client knows the orchestrator by.
#[derive(Clone, Copy)]
pub(crate) enum Proof<'a> {
    Token(&'a str),
    /// As [`public_key`] gives it.
    PublicKey(&'a str),
}

pub(crate) fn explain(error: io::Error, name: &str) -> io::Error {
    let why = match error.get_ref().and_then(|inner| inner.downcast_ref()) {
        Some(rustls::Error::InvalidCertificate(_)) if name == KEY_NAME => {
            "the key in the URL is not the orchestrator's"
        }
        Some(rustls::Error::AlertReceived(_)) if name == KEY_NAME => {
            "the URL holds a key, but the orchestrator was started without --key-file"
        }
        Some(rustls::Error::InvalidCertificate(_)) => "the token is not the orchestrator's",
        _ => return error,
    };
    io::Error::new(io::ErrorKind::PermissionDenied, why)
}

pub(crate) fn public_key(secret: &str, name: &str) -> io::Result<String> {
    let info = trust(secret, name)?.roots.remove(0).subject_public_key_info;
    Ok(BASE64_URL_SAFE_NO_PAD.encode(&info[info.len() - PUBLIC_KEY_BYTES..]))
}

fn trust(secret: &str, name: &str) -> io::Result<rustls::RootCertStore> {
    let mut roots = rustls::RootCertStore::empty();
    roots.add(identity(secret, name)?.0).map_err(io::Error::other)?;
    Ok(roots)
}

pub(crate) fn connector(proof: Proof<'_>, name: &str) -> io::Result<TlsConnector> {
    let roots = match proof {
        Proof::Token(token) => trust(token, name)?,
        Proof::PublicKey(text) => {
            let key = BASE64_URL_SAFE_NO_PAD.decode(text).ok().filter(|key| key.len() == PUBLIC_KEY_BYTES);
            let key =
                key.ok_or_else(|| io::Error::other("the key in the orchestrator's URL isn't one that it printed"))?;
            // Identities of one name differ only in the key, with which their description ends.
            let mut roots = trust("", name)?;
            let info = &mut roots.roots[0].subject_public_key_info;
            *info = [&info[..info.len() - PUBLIC_KEY_BYTES], &key].concat().into();
            roots
        }
    };
    let config = rustls::ClientConfig::builder_with_provider(provider())
        .with_protocol_versions(&[&rustls::version::TLS13])
        .map_err(io::Error::other)?
        .with_root_certificates(roots)
        .with_no_client_auth();
    Ok(Arc::new(config).into())
}

/// Shows each client the certificate for the name that it asks for. Each name comes with its secret.
pub(crate) fn acceptor<'a>(identities: impl IntoIterator<Item = (&'a str, &'a str)>) -> io::Result<TlsAcceptor> {
    let mut certificates = rustls::server::ResolvesServerCertUsingSni::new();
    for (name, secret) in identities {
        let (certificate, key) = identity(secret, name)?;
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

/// Encrypts a connection, and proves to its client that this end holds the secret.
pub async fn accept_as_holder(secret: &str, socket: TcpStream) -> io::Result<server::TlsStream<TcpStream>> {
    acceptor([(ROOT_NAME, secret)])?.accept(socket).await
}

pub async fn connect_to_holder(secret: &str, socket: TcpStream) -> io::Result<client::TlsStream<TcpStream>> {
    connector(Proof::Token(secret), ROOT_NAME)?.connect(ROOT_NAME.try_into().map_err(io::Error::other)?, socket).await
}

fn provider() -> Arc<rustls::crypto::CryptoProvider> {
    Arc::new(rustls::crypto::aws_lc_rs::default_provider())
}

/// A self-signed certificate whose Ed25519 seed is the SHA-256 of the name, a colon and the secret.
fn identity(secret: &str, name: &str) -> io::Result<(CertificateDer<'static>, PrivatePkcs8KeyDer<'static>)> {
    /// What comes before the seed in PKCS #8 (RFC 8410).
    const KEY_PREFIX: &[u8] = b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";
    let seed = digest(&SHA256, format!("{name}:{secret}").as_bytes());
    let key = PrivatePkcs8KeyDer::from([KEY_PREFIX, seed.as_ref()].concat());
    let certify = || {
        let mut params = rcgen::CertificateParams::new([name.to_owned()])?;
        params.distinguished_name = rcgen::DistinguishedName::new();
        params.distinguished_name.push(rcgen::DnType::CommonName, name);
        params.self_signed(&rcgen::KeyPair::from_pkcs8_der_and_sign_algo(&key, &rcgen::PKCS_ED25519)?)
    };
    Ok((certify().map_err(io::Error::other)?.der().clone(), key))
}
