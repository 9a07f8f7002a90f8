//! Connections that carry JSON lines: plain on loopback, and TLS 1.3 anywhere.

use crate::protocol::Reply;
use serde::{Serialize, de::DeserializeOwned};
use std::io;
use std::time::Duration;
use tokio::io::{AsyncBufReadExt, AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufReader, ReadHalf, WriteHalf};
use tokio::sync::mpsc;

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
    pub async fn welcome(&mut self) -> io::Result<crate::protocol::Welcome> {
        match self.receive().await? {
            Reply::Welcome(welcome) => Ok(welcome),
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
