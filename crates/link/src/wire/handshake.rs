//! The mutual TLS 1.3 handshake.
//!
//! It reads whole records and never more, so the socket can then be handed on with nothing left in a buffer.

use std::io;
use std::sync::Arc;

use rustls::crypto::CryptoProvider;
use rustls::crypto::aws_lc_rs::{cipher_suite, default_provider};
use rustls::pki_types::{CertificateDer, PrivatePkcs8KeyDer, ServerName};
use rustls::server::{NoServerSessionStorage, WebPkiClientVerifier};
use rustls::sign::{CertifiedKey, SingleCertAndKey};
use rustls::{ClientConfig, ClientConnection, Connection, RootCertStore, ServerConfig, ServerConnection};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use super::records::{self, Opener, Sealer};
use super::socket;
use crate::keys::{CERTIFICATE_NAME, RunKeys};
use crate::random::Kernel;

/// A handshake takes about 1 KiB each way, so a stranger gets to fill no more than this.
const HANDSHAKE_BYTES_MAX: usize = 8 << 10;

/// A socket whose other end holds the run's keys.
pub struct Secured {
    pub stream: TcpStream,
    pub sealer: Sealer,
    pub opener: Opener,
}

pub struct Tls {
    client: Arc<ClientConfig>,
    server: Arc<ServerConfig>,
}

impl Tls {
    pub fn new(keys: &RunKeys) -> io::Result<Tls> {
        Self::configure(keys)
            .map_err(|why| io::Error::new(io::ErrorKind::InvalidInput, format!("the run's keys are unusable: {why}")))
    }

    fn configure(keys: &RunKeys) -> Result<Tls, Box<dyn std::error::Error>> {
        let provider = Arc::new(CryptoProvider {
            cipher_suites: vec![cipher_suite::TLS13_AES_128_GCM_SHA256],
            kx_groups: vec![&Kernel],
            secure_random: &Kernel,
            ..default_provider()
        });
        let certificate = CertificateDer::from(keys.certificate.clone());
        let mut roots = RootCertStore::empty();
        roots.add(certificate.clone())?;
        let roots = Arc::new(roots);
        let key = PrivatePkcs8KeyDer::from(keys.private_key.clone()).into();
        let identity = Arc::new(SingleCertAndKey::from(CertifiedKey::from_der(vec![certificate], key, &provider)?));

        let mut client = ClientConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_root_certificates(roots.clone())
            .with_client_cert_resolver(identity.clone());
        client.enable_secret_extraction = true;
        client.resumption = rustls::client::Resumption::disabled();

        let mut server = ServerConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_client_cert_verifier(WebPkiClientVerifier::builder_with_provider(roots, provider).build()?)
            .with_cert_resolver(identity);
        server.enable_secret_extraction = true;
        server.session_storage = Arc::new(NoServerSessionStorage {});
        server.send_tls13_tickets = 0;
        Ok(Tls { client: Arc::new(client), server: Arc::new(server) })
    }

    /// Fails with `PermissionDenied` if the other end shows another run's certificate.
    pub async fn connect(&self, stream: TcpStream) -> io::Result<Secured> {
        let name = ServerName::try_from(CERTIFICATE_NAME).map_err(io::Error::other)?;
        let tls = ClientConnection::new(self.client.clone(), name).map_err(io::Error::other)?;
        shake_hands(stream, Box::new(tls.into())).await
    }

    pub async fn accept(&self, stream: TcpStream) -> io::Result<Secured> {
        let tls = ServerConnection::new(self.server.clone()).map_err(io::Error::other)?;
        shake_hands(stream, Box::new(tls.into())).await
    }
}

async fn shake_hands(mut stream: TcpStream, mut tls: Box<Connection>) -> io::Result<Secured> {
    socket::tune(&stream)?;
    let mut allowance = HANDSHAKE_BYTES_MAX;
    loop {
        let mut flight = Vec::new();
        while tls.wants_write() {
            tls.write_tls(&mut flight)?;
        }
        stream.write_all(&flight).await?;
        if !tls.is_handshaking() {
            break;
        }
        let record = read_record(&mut stream, allowance).await?;
        allowance -= record.len();
        let mut unread = &record[..];
        while !unread.is_empty() {
            if tls.read_tls(&mut unread)? == 0 {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
            tls.process_new_packets().map_err(|error| match error {
                rustls::Error::InvalidCertificate(_) => io::Error::new(io::ErrorKind::PermissionDenied, error),
                _ => io::Error::other(error),
            })?;
        }
    }
    let secrets = tls.dangerous_extract_secrets().map_err(io::Error::other)?;
    Ok(Secured { stream, sealer: Sealer::new(secrets.tx)?, opener: Opener::new(secrets.rx)? })
}

pub(super) async fn read_record(stream: &mut TcpStream, bytes_max: usize) -> io::Result<Vec<u8>> {
    let mut record = vec![0; records::HEADER_BYTES];
    stream.read_exact(&mut record).await?;
    let length = records::record_bytes(&record)?.filter(|length| *length <= bytes_max);
    record.resize(length.ok_or_else(|| io::Error::other("oversized handshake"))?, 0);
    stream.read_exact(&mut record[records::HEADER_BYTES..]).await?;
    Ok(record)
}
