//! Our end of a connection against rustls's own record layer.

use std::io::{self, Read, Write};
use std::sync::Arc;

use rustls::pki_types::PrivatePkcs8KeyDer;
use rustls::{ClientConfig, ClientConnection, RootCertStore, StreamOwned};
use tokio::io::AsyncWriteExt;
use tokio::net::{TcpListener, TcpStream};

use super::handshake::{Secured, Tls, read_record};
use super::records::{RECORD_BYTES_MAX, room_for};
use crate::keys::{CERTIFICATE_NAME, RunKeys};

/// Accepts a rustls client that trusts the run, shows `identity`, and echoes `bytes`.
async fn accept_echo(run: &RunKeys, identity: Option<&RunKeys>, bytes: usize) -> io::Result<Secured> {
    let mut roots = RootCertStore::empty();
    roots.add(run.certificate.clone().into()).unwrap();
    let config = ClientConfig::builder_with_provider(Arc::new(rustls::crypto::aws_lc_rs::default_provider()));
    let config = config.with_safe_default_protocol_versions().unwrap().with_root_certificates(roots);
    let config = match identity.cloned() {
        Some(RunKeys { certificate, private_key }) => config
            .with_client_auth_cert(vec![certificate.into()], PrivatePkcs8KeyDer::from(private_key).into())
            .unwrap(),
        None => config.with_no_client_auth(),
    };
    let listener = TcpListener::bind("127.0.0.1:0").await?;
    let socket = TcpStream::connect(listener.local_addr()?).await?.into_std()?;
    socket.set_nonblocking(false)?;
    std::thread::spawn(move || {
        let tls = ClientConnection::new(Arc::new(config), CERTIFICATE_NAME.try_into().unwrap()).unwrap();
        let (mut stream, mut echo) = (StreamOwned::new(tls, socket), vec![0; bytes]);
        stream.read_exact(&mut echo)?;
        stream.write_all(&echo)?;
        stream.flush()
    });
    Tls::new(run)?.accept(listener.accept().await?.0).await
}

#[tokio::test]
async fn records_are_those_of_tls_1_3() {
    let (keys, mut rng) = (RunKeys::generate(), fastrand::Rng::with_seed(1));
    let sizes = [0, 1, 4095, 4095, 4095, 4095, 3, 1, 4096, 9, 16_384, 16_385, 50_000, 2];
    let pieces = sizes.map(|size| (0..size).map(|_| rng.u8(..)).collect::<Vec<_>>());
    let mut secured = accept_echo(&keys, Some(&keys), sizes.iter().sum()).await.unwrap();
    let (mut sealed, mut echoed) = (Vec::new(), bytes::BytesMut::new());
    secured.sealer.seal(pieces.iter().map(Vec::as_slice), &mut sealed).unwrap();
    secured.stream.write_all(&sealed).await.unwrap();
    while echoed.len() < sizes.iter().sum() {
        let mut record = read_record(&mut secured.stream, RECORD_BYTES_MAX).await.unwrap();
        if echoed.len() % (32 << 10) == 0 {
            echoed.extend_from_slice(secured.opener.open(&mut record).unwrap());
        } else {
            echoed.reserve(room_for(&record));
            secured.opener.open_onto(&mut record, &mut echoed).unwrap();
        }
    }
    assert!(echoed == pieces.concat());
}

#[tokio::test]
async fn a_client_must_hold_the_runs_key() {
    let (keys, other) = (RunKeys::generate(), RunKeys::generate());
    assert!(accept_echo(&keys, None, 1).await.is_err());
    assert!(accept_echo(&keys, Some(&other), 1).await.is_err());
}
