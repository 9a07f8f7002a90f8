//! Connections that carry JSON lines: plain on loopback, and TLS 1.3 anywhere.

use crate::protocol::Reply;
use crate::tls::{KEY_NAME, Proof, connector, explain};
use rustls::pki_types::ServerName;
use serde::{Serialize, de::DeserializeOwned};
use std::io;
use std::time::Duration;
use tokio::io::{AsyncBufReadExt, AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufReader, ReadHalf, WriteHalf};
use tokio::net::TcpStream;
use tokio::sync::mpsc;
use tokio_rustls::TlsConnector;

/// Room for a greeting that lists tens of thousands of engines.
const LINE_BYTES_MAX: u64 = 4 << 20;
/// The longest wait to connect and be greeted, or for a peer to take what is written.
pub(crate) const STEP_TIME_MAX: Duration = Duration::from_secs(10);
/// A run's side of a connection pings this often, and either side drops it after four silent periods.
pub(crate) const PING_PERIOD: Duration = Duration::from_secs(5);
pub(crate) const SILENCE_MAX: Duration = Duration::from_secs(20);

const MESSAGES_PER_WRITE_MAX: usize = 1024;
const RECONNECT_WAIT_MIN: Duration = Duration::from_millis(50);
const RECONNECT_WAIT_MAX: Duration = Duration::from_secs(1);

pub(crate) trait Stream: AsyncRead + AsyncWrite + Send + Unpin {}
impl<T: AsyncRead + AsyncWrite + Send + Unpin> Stream for T {}

pub(crate) struct Reader {
    input: BufReader<ReadHalf<Box<dyn Stream>>>,
    /// What has come of the next line.
    line: Vec<u8>,
}

pub(crate) struct Writer(WriteHalf<Box<dyn Stream>>);

pub(crate) fn split(stream: impl Stream + 'static) -> (Reader, Writer) {
    let (input, output) = tokio::io::split(Box::new(stream) as Box<dyn Stream>);
    (Reader { input: BufReader::new(input), line: Vec::new() }, Writer(output))
}

impl Reader {
    /// Reads the answer to a greeting, and gives the fields of [`Reply::Welcome`]. A denial is `PermissionDenied`.
    pub async fn welcome(&mut self) -> io::Result<(bool, crate::ImageUse)> {
        match self.receive().await? {
            Reply::Welcome { wants_news, images } => Ok((wants_news, images)),
            Reply::Denied { reason } => Err(io::Error::new(io::ErrorKind::PermissionDenied, reason)),
            _ => Err(io::Error::other("its first message is neither `welcome` nor `denied`")),
        }
    }

    /// Cancelling this loses nothing.
    pub async fn line(&mut self) -> io::Result<Vec<u8>> {
        self.line_within(LINE_BYTES_MAX).await?.ok_or_else(|| io::Error::other("a message is over 4 MiB"))
    }

    /// `None` if the line is longer. What has been read of it is kept.
    pub async fn line_within(&mut self, bytes_max: u64) -> io::Result<Option<Vec<u8>>> {
        let room = bytes_max - self.line.len() as u64;
        match (&mut self.input).take(room).read_until(b'\n', &mut self.line).await {
            // Lines show where they end, so TLS needn't be closed politely.
            Err(error) if error.kind() != io::ErrorKind::UnexpectedEof => return Err(error),
            _ => {}
        }
        match self.line.last() {
            Some(b'\n') => Ok(Some(std::mem::take(&mut self.line))),
            _ if self.line.len() as u64 == bytes_max => Ok(None),
            _ => Err(io::Error::new(io::ErrorKind::UnexpectedEof, "the connection was closed")),
        }
    }

    /// Cancelling this loses nothing.
    pub async fn receive<T: DeserializeOwned>(&mut self) -> io::Result<T> {
        parse(&self.line().await?)
    }
}

pub(crate) fn parse<T: DeserializeOwned>(line: &[u8]) -> io::Result<T> {
    serde_json::from_slice(line).map_err(|error| io::Error::other(format!("a message is not understood: {error}")))
}

impl Writer {
    /// Writes messages until their senders are gone.
    pub async fn forward<T: Serialize>(&mut self, messages: &mut mpsc::Receiver<T>) -> io::Result<()> {
        let mut batch = Vec::new();
        while messages.recv_many(&mut batch, MESSAGES_PER_WRITE_MAX).await > 0 {
            self.send(&batch).await?;
            batch.clear();
        }
        Ok(())
    }

    pub async fn send<T: Serialize>(&mut self, messages: &[T]) -> io::Result<()> {
        let mut lines = Vec::new();
        for message in messages {
            serde_json::to_writer(&mut lines, message)?;
            lines.push(b'\n');
        }
        let write = async {
            self.0.write_all(&lines).await?;
            self.0.flush().await
        };
        within(STEP_TIME_MAX, write).await
    }
}

pub(crate) async fn within<T>(time: Duration, work: impl Future<Output = io::Result<T>>) -> io::Result<T> {
    tokio::time::timeout(time, work).await.unwrap_or_else(|_| Err(silence(time)))
}

pub(crate) fn silence(time: Duration) -> io::Error {
    io::Error::new(io::ErrorKind::TimedOut, format!("no answer in {time:?}"))
}

/// The jitter spreads out the clients of an orchestrator that has restarted.
pub(crate) async fn pause_before_reconnecting(failures: u32) {
    let wait = (RECONNECT_WAIT_MIN * (1 << failures.min(8))).min(RECONNECT_WAIT_MAX);
    tokio::time::sleep(wait.mul_f64(0.5 + fastrand::f64() / 2.0)).await;
}

/// An orchestrator is the same one whether or not its URL holds its key.
pub(crate) fn without_key(url: &str) -> String {
    url.split_once('@').map_or_else(|| url.to_owned(), |(_, address)| format!("tls://{address}"))
}

/// How to reach an orchestrator.
pub(crate) struct Dialer {
    address: String,
    /// With the name to ask for.
    tls: Option<(TlsConnector, &'static str)>,
}

impl Dialer {
    /// `name` is the one that the orchestrator's certificate bears for holders of this token.
    pub fn new(url: &str, token: &str, name: &'static str) -> io::Result<Self> {
        let invalid =
            |why| io::Error::new(io::ErrorKind::InvalidInput, format!("the orchestrator's URL `{url}` {why}"));
        let malformed = || invalid("should look like tls://KEY@HOST:PORT, tls://HOST:PORT or tcp://127.0.0.1:PORT");
        let (scheme, address) = url.trim_end_matches('/').split_once("://").ok_or_else(malformed)?;
        let (key, address) = address.split_once('@').map_or((None, address), |(key, address)| (Some(key), address));
        let (host, port) = address.rsplit_once(':').ok_or_else(malformed)?;
        port.parse::<u16>().map_err(|_| malformed())?;
        let host = host.trim_matches(['[', ']']);
        let loopback = host == "localhost" || host.parse().is_ok_and(|ip: std::net::IpAddr| ip.is_loopback());
        let tls = match (scheme, key) {
            ("tcp", None) if loopback => None,
            ("tcp", None) => return Err(invalid("would send keys unencrypted to another machine: use tls://")),
            ("tls", None) => Some((connector(Proof::Token(token), name)?, name)),
            ("tls", Some(key)) => Some((connector(Proof::PublicKey(key), KEY_NAME)?, KEY_NAME)),
            _ => return Err(malformed()),
        };
        Ok(Self { address: address.to_owned(), tls })
    }

    pub fn pinned(address: &str, key: &str, name: &'static str) -> io::Result<Self> {
        Ok(Self { address: address.to_owned(), tls: Some((connector(Proof::PublicKey(key), name)?, name)) })
    }

    pub fn address(&self) -> &str {
        &self.address
    }

    /// Also gives this machine's address on the way to the orchestrator. A wrong token is `PermissionDenied`.
    pub async fn dial(&self) -> io::Result<(Reader, Writer, std::net::IpAddr)> {
        let socket = TcpStream::connect(&self.address).await?;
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

/// Takes the same time wherever the two differ.
pub(crate) fn same_token(given: &str, expected: &str) -> bool {
    aws_lc_rs::constant_time::verify_slices_are_equal(given.as_bytes(), expected.as_bytes()).is_ok()
}

pub(crate) fn random() -> io::Result<u64> {
    getrandom::u64().map_err(|error| io::Error::other(format!("no random numbers: {error}")))
}

/// 192 random bits, in hex.
pub(crate) fn random_secret() -> io::Result<String> {
    (0..3).map(|_| Ok(format!("{:016x}", random()?))).collect()
}
