//! How to reach an orchestrator, or whichever of several leads. Only that one completes a TLS handshake.

use crate::tls::{KEY_NAME, Proof, connector, explain};
use crate::transport::{Reader, STEP_TIME_MAX, Writer, pause_before_reconnecting, split, within};
use futures::stream::{FuturesUnordered, StreamExt};
use rustls::pki_types::ServerName;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;

/// How long each of a name's addresses is tried before the next is tried too.
const HEAD_START: Duration = Duration::from_millis(250);

/// With this machine's address on the way to the orchestrator.
pub(crate) type Connection = (Reader, Writer, IpAddr);

pub(crate) struct Dialer {
    addresses: Vec<String>,
    /// The one that was last reached.
    current: AtomicUsize,
    /// With the name to ask for.
    tls: Option<(TlsConnector, &'static str)>,
}

impl Dialer {
    /// `name` is the one that the orchestrator's certificate bears for holders of this token.
    pub fn new(url: &str, token: &str, name: &'static str) -> io::Result<Self> {
        let invalid =
            |why| io::Error::new(io::ErrorKind::InvalidInput, format!("the orchestrator's URL `{url}` {why}"));
        let malformed = || {
            invalid(match url.contains(',') {
                true => "should look like tls://KEY@HOST:PORT,HOST:PORT",
                false => "should look like tls://KEY@HOST:PORT, tls://HOST:PORT or tcp://127.0.0.1:PORT",
            })
        };
        let (scheme, list) = url.trim_end_matches('/').split_once("://").ok_or_else(malformed)?;
        let (key, list) = list.split_once('@').map_or((None, list), |(key, list)| (Some(key), list));
        let addresses: Vec<_> = list.split(',').map(|address| address.trim().to_owned()).collect();
        let hosts: Option<Vec<_>> = addresses.iter().map(|address| host_of(address)).collect();
        let is_loopback = |host: &str| host == "localhost" || host.parse().is_ok_and(|ip: IpAddr| ip.is_loopback());
        let tls = match (scheme, key, &hosts.ok_or_else(malformed)?[..]) {
            ("tcp", None, [host]) if is_loopback(host) => None,
            ("tcp", None, [_]) => return Err(invalid("would send keys unencrypted to another machine: use tls://")),
            ("tls", None, _) => Some((connector(Proof::Token(token), name)?, name)),
            ("tls", Some(key), _) => Some((connector(Proof::PublicKey(key), KEY_NAME)?, KEY_NAME)),
            _ => return Err(malformed()),
        };
        Ok(Self { addresses, current: 0.into(), tls })
    }

    pub fn pinned(addresses: &str, key: &str, name: &'static str) -> io::Result<Self> {
        let tls = Some((connector(Proof::PublicKey(key), name)?, name));
        Ok(Self { addresses: addresses.split(',').map(str::to_owned).collect(), current: 0.into(), tls })
    }

    /// With commas between.
    pub fn addresses(&self) -> String {
        self.addresses.join(",")
    }

    /// The one that was last reached, as `HOST:PORT`.
    pub fn address(&self) -> &str {
        &self.addresses[self.current.load(Relaxed)]
    }

    /// Fails once every address has. While one is silent the others are tried again, since one of them may be about to
    /// take over from it. A wrong token is `PermissionDenied`.
    pub async fn dial(&self) -> io::Result<Connection> {
        let attempt = async |index: usize, failures: u32| {
            if failures > 0 {
                pause_before_reconnecting(failures).await;
            }
            (index, failures, self.dial_one(index).await)
        };
        let mut attempts: FuturesUnordered<_> = (0..self.addresses.len()).map(|index| attempt(index, 0)).collect();
        let (mut unheard, mut denial) = (self.addresses.len(), None);
        loop {
            let (index, failures, outcome) = attempts.next().await.expect("each attempt is followed by another");
            let Err(error) = outcome else {
                self.current.store(index, Relaxed);
                return outcome;
            };
            unheard -= usize::from(failures == 0);
            if unheard == 0 {
                return Err(denial.unwrap_or_else(|| self.about_all(error)));
            }
            denial = denial.or(Some(error).filter(|error| error.kind() == io::ErrorKind::PermissionDenied));
            attempts.push(attempt(index, failures + 1));
        }
    }

    fn about_all(&self, last: io::Error) -> io::Error {
        match self.addresses.len() {
            count @ 2.. if last.kind() != io::ErrorKind::PermissionDenied => {
                io::Error::other(format!("none of the {count} answers as the leader"))
            }
            _ => last,
        }
    }

    /// Returns once an orchestrator leads that isn't the one last reached.
    pub async fn await_successor(&self) {
        let leads = async |index| {
            while within(STEP_TIME_MAX, self.dial_one(index)).await.is_err() {
                pause_before_reconnecting(u32::MAX).await;
            }
        };
        let others = (0..self.addresses.len()).filter(|index| *index != self.current.load(Relaxed));
        if others.map(leads).collect::<FuturesUnordered<_>>().next().await.is_none() {
            std::future::pending().await
        }
    }

    async fn dial_one(&self, index: usize) -> io::Result<Connection> {
        let socket = connect_to_any(tokio::net::lookup_host(&self.addresses[index]).await?.collect()).await?;
        socket.set_nodelay(true)?;
        let local = socket.local_addr()?.ip();
        let (reader, writer) = match &self.tls {
            None => split(socket),
            Some((connector, name)) => {
                let server = ServerName::try_from(*name).map_err(io::Error::other)?;
                split(connector.connect(server, socket).await.map_err(|error| explain(error, name))?)
            }
        };
        Ok((reader, writer, local))
    }
}

async fn connect_to_any(addresses: Vec<SocketAddr>) -> io::Result<TcpStream> {
    let (mut untried, mut attempts) = (addresses.into_iter(), FuturesUnordered::new());
    let mut failure = io::Error::other("its name has no address");
    loop {
        attempts.extend(untried.next().map(TcpStream::connect));
        match tokio::time::timeout(HEAD_START, attempts.next()).await {
            Ok(Some(Ok(socket))) => return Ok(socket),
            Ok(Some(Err(error))) => failure = error,
            Ok(None) => return Err(failure),
            Err(_) => {}
        }
    }
}

/// `None` unless it is `HOST:PORT`.
fn host_of(address: &str) -> Option<&str> {
    let (host, port) = address.rsplit_once(':')?;
    (port.parse::<u16>().is_ok() && !host.contains(['/', '@'])).then(|| host.trim_matches(['[', ']']))
}
