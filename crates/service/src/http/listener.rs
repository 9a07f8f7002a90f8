//! Accepts connections, with TLS and with limits.

use super::App;
use crate::{Error, Result};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use std::io;
use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;

/// Room for thousands of `submit --wait`, which take two each. Others wait in the backlog.
const CONNECTIONS_MAX: usize = 16_384;
/// For a TLS handshake, and for a request's headers. An idle connection is closed after it too.
const GREETING_TIME_MAX: Duration = Duration::from_secs(20);
/// Of a connection's buffers, and so of a request's headers.
const BUFFER_BYTES_MAX: usize = 64 << 10;
/// Lets connections end, when the process is out of descriptors.
const ACCEPT_PAUSE: Duration = Duration::from_millis(100);

pub struct Listener {
    socket: TcpListener,
    address: SocketAddr,
    tls: Option<TlsAcceptor>,
}

impl Listener {
    /// `identity` is the files of a certificate chain and of its key.
    pub fn bind(address: SocketAddr, identity: Option<(&Path, &Path)>) -> Result<Self> {
        if identity.is_none() && !address.ip().is_loopback() {
            let advice = format!("on {address} tokens would cross the network: give --tls-cert and --tls-key");
            return Err(Error::Invalid(advice));
        }
        let tls = identity.map(|(certificate, key)| acceptor(certificate, key)).transpose()?;
        let listen = || -> io::Result<Self> {
            let socket = offshoot_os::listen(address)?;
            Ok(Self { address: socket.local_addr()?, socket, tls })
        };
        listen().map_err(Error::cannot(format!("listen on {address}")))
    }

    pub fn url(&self) -> String {
        format!("{}://{}", if self.tls.is_some() { "https" } else { "http" }, self.address)
    }

    /// Never returns.
    pub async fn serve(self, app: App) -> Result {
        let (router, places) = (super::router(app), Arc::new(Semaphore::new(CONNECTIONS_MAX)));
        loop {
            let place = places.clone().acquire_owned().await;
            let Ok((socket, _)) = self.socket.accept().await else {
                sleep(ACCEPT_PAUSE).await;
                continue;
            };
            let (tls, router) = (self.tls.clone(), router.clone());
            tokio::spawn(async move { (greet(socket, tls, router).await, drop(place)) });
        }
    }
}

async fn greet(socket: TcpStream, tls: Option<TlsAcceptor>, router: axum::Router) -> io::Result<()> {
    socket.set_nodelay(true)?;
    match tls {
        Some(tls) => converse(timeout(GREETING_TIME_MAX, tls.accept(socket)).await??, router).await,
        None => converse(socket, router).await,
    }
}

async fn converse(stream: impl AsyncRead + AsyncWrite + Unpin, router: axum::Router) -> io::Result<()> {
    let mut http = hyper::server::conn::http1::Builder::new();
    http.timer(TokioTimer::new()).header_read_timeout(GREETING_TIME_MAX).max_buf_size(BUFFER_BYTES_MAX);
    http.serve_connection(TokioIo::new(stream), TowerToHyperService::new(router)).await.map_err(io::Error::other)
}

fn acceptor(certificate: &Path, key: &Path) -> Result<TlsAcceptor> {
    let config = offshoot_trust::server_config(certificate, key, |trouble| log!("{trouble}"));
    Ok(Arc::new(config.map_err(|error| Error::Failed(error.to_string()))?).into())
}
