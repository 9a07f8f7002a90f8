//! How `status`, `cancel`, `hand-off` and `drain` reach a live root.
//!
//! The root listens on a loopback port, since the path of a socket file can't be long. It writes the port and a
//! secret to a file in the state folder that only its owner can read, and keeps that file locked while it lives.
//! A client sends one line of JSON with the secret, and gets one back.
//!
//! A root that [reports](super::reporting) to the store also listens for other machines, with TLS from a second secret.

use offshoot_core::{Reply, Request};
use offshoot_graph::Confinement;
use offshoot_run::folder::{self, CONTROL};
use serde::{Deserialize, Serialize};
use std::fs::{self, File, TryLockError};
use std::io::{self, Read, Write};
use std::net::{IpAddr, Ipv4Addr, SocketAddr, TcpStream};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;
use tokio::io::{AsyncBufReadExt, AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufReader};
use tokio::net::TcpListener;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};
use tokio::time::timeout;

const VERSION: u32 = 1;
const REQUEST_BYTES_MAX: u64 = 64 << 10;
/// How long a client has to send its request.
const REQUEST_WAIT_MAX: Duration = Duration::from_secs(5);
/// How long a client waits for a root that is frozen or overloaded.
const REPLY_WAIT_MAX: Duration = Duration::from_secs(30);
/// Others wait in the listener's backlog.
const CLIENTS_MAX: u32 = 64;
/// How long an ending root waits for its last replies to leave.
const CLOSE_WAIT_MAX: Duration = Duration::from_millis(500);
/// The pause after a failed `accept`, which usually means that the process is out of descriptors.
const ACCEPT_PAUSE: Duration = Duration::from_millis(100);
/// How long a client on another machine waits to connect, and then for each answer.
const REMOTE_WAIT_MAX: Duration = Duration::from_secs(3);
/// A watcher is sent a byte at least this often, and at most this often: 1 if the reports have grown, and otherwise 0.
const BEAT_PERIOD_MAX: Duration = Duration::from_secs(2);
const BEAT_PERIOD_MIN: Duration = Duration::from_millis(20);

type Ask = Arc<dyn Fn(Request) -> oneshot::Receiver<Reply> + Send + Sync>;
pub type Flag = Arc<AtomicBool>;

trait Stream: AsyncRead + AsyncWrite + Send + Unpin {}
impl<T: AsyncRead + AsyncWrite + Send + Unpin> Stream for T {}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Endpoint {
    version: u32,
    address: SocketAddr,
    secret: String,
    #[serde(default)]
    is_encrypted: bool,
    /// Its root's. Releases before 0.4.0 told none.
    #[serde(default)]
    pub confinement: Option<Confinement>,
}

impl Endpoint {
    /// That of a live root on this machine.
    pub fn local(state: &Path) -> io::Result<Option<Self>> {
        let Some(file) = open_live(state)? else { return Ok(None) };
        match serde_json::from_reader(io::BufReader::new(file))? {
            endpoint @ Self { version: VERSION, .. } => Ok(Some(endpoint)),
            _ => Err(io::Error::other("the run's root is another version of offshoot")),
        }
    }

    async fn call(self, request: Option<Request>) -> io::Result<Box<dyn Stream>> {
        let socket = tokio::net::TcpStream::connect(self.address).await?;
        socket.set_nodelay(true)?;
        let mut stream: Box<dyn Stream> = match self.is_encrypted {
            true => Box::new(offshoot_orchestrator::connect_to_holder(&self.secret, socket).await?),
            false => Box::new(socket),
        };
        stream.write_all((serde_json::to_string(&Call { secret: self.secret, request })? + "\n").as_bytes()).await?;
        stream.flush().await.map(|()| stream)
    }

    pub async fn ask(self, request: Request) -> io::Result<Reply> {
        self.ask_if_reached_in(REMOTE_WAIT_MAX, request).await
    }

    /// A root that has been reached has the usual time to answer.
    pub async fn ask_if_reached_in(self, wait: Duration, request: Request) -> io::Result<Reply> {
        let (mut stream, mut reply) =
            (timeout(wait.min(REMOTE_WAIT_MAX), self.call(Some(request))).await??, Vec::new());
        timeout(REPLY_WAIT_MAX, stream.read_to_end(&mut reply)).await??;
        // A root of a later release may say what this one doesn't know, and is alive all the same.
        let reply = serde_json::from_value(serde_json::from_slice(&reply)?);
        Ok(reply.unwrap_or_else(|_| Reply::Refused("the run's root is of another release".into())))
    }

    /// Tells again and again whether the root's reports have grown, until it ends or falls silent.
    pub async fn watch(self, tell: impl Fn(bool)) -> io::Result<()> {
        let mut stream = timeout(REMOTE_WAIT_MAX, self.call(None)).await??;
        loop {
            tell(timeout(BEAT_PERIOD_MAX + REMOTE_WAIT_MAX, stream.read_u8()).await?? == 1);
        }
    }
}

#[derive(Serialize, Deserialize)]
struct Call {
    secret: String,
    /// `None` to watch.
    request: Option<Request>,
}

/// The root's end. The run counts as live until this is dropped.
pub struct Control {
    path: PathBuf,
    _locked: File,
    clients: Arc<Semaphore>,
    ask: Ask,
    accepting: Vec<tokio::task::JoinHandle<()>>,
}

impl Control {
    /// The caller must hold the lock on the folder's events for as long as this lasts.
    pub async fn listen(
        state: &Path,
        ask: impl Fn(Request) -> oneshot::Receiver<Reply> + Send + Sync + 'static,
    ) -> io::Result<Self> {
        let (clients, ask) = (Arc::new(Semaphore::new(CLIENTS_MAX as usize)), Arc::new(ask) as Ask);
        let (endpoint, accept) =
            open(Ipv4Addr::LOCALHOST.into(), false, clients.clone(), (ask.clone(), Flag::default())).await?;
        let (path, fresh) = (state.join(CONTROL), state.join("control.new"));
        let mut file =
            offshoot_os::private_file_options().read(true).write(true).create(true).truncate(true).open(&fresh)?;
        file.write_all(&serde_json::to_vec(&endpoint)?)?;
        file.lock_shared()?;
        offshoot_os::keep_vigil(&file);
        fs::rename(fresh, &path)?;
        Ok(Self { path, _locked: file, clients, ask, accepting: vec![tokio::spawn(accept)] })
    }

    /// While the root `holds_still` it gives them no sign of life, so that a replica which reaches the store replaces it.
    pub async fn listen_for_other_machines(&mut self, address: IpAddr, holds_still: Flag) -> io::Result<Endpoint> {
        let (endpoint, accept) = open(address, true, self.clients.clone(), (self.ask.clone(), holds_still)).await?;
        self.accepting.push(tokio::spawn(accept));
        Ok(endpoint)
    }

    /// Takes no more requests, and lets the last replies leave.
    pub async fn close(&self) {
        self.accepting.iter().for_each(|task| task.abort());
        _ = timeout(CLOSE_WAIT_MAX, self.clients.acquire_many(CLIENTS_MAX)).await;
    }
}

impl Drop for Control {
    fn drop(&mut self) {
        self.accepting.iter().for_each(|task| task.abort());
        _ = fs::remove_file(&self.path);
    }
}

/// Gives a new endpoint, and the work of answering there.
async fn open(
    address: IpAddr,
    is_encrypted: bool,
    places: Arc<Semaphore>,
    root: (Ask, Flag),
) -> io::Result<(Endpoint, impl Future<Output = ()>)> {
    let (listener, mut random) = (TcpListener::bind((address, 0)).await?, [0; 32]);
    getrandom::fill(&mut random).map_err(io::Error::other)?;
    let (secret, address) = (blake3::Hash::from(random), listener.local_addr()?);
    let accept = async move {
        loop {
            let Ok((socket, _)) = listener.accept().await else {
                tokio::time::sleep(ACCEPT_PAUSE).await;
                continue;
            };
            let Ok(place) = places.clone().acquire_owned().await else { return };
            tokio::spawn(answer(socket, (secret, is_encrypted), root.clone(), place));
        }
    };
    let confinement = offshoot_storage::confinement::current().cloned();
    Ok((Endpoint { version: VERSION, address, secret: secret.to_string(), is_encrypted, confinement }, accept))
}

async fn answer(
    socket: tokio::net::TcpStream,
    (secret, is_encrypted): (blake3::Hash, bool),
    (ask, holds_still): (Ask, Flag),
    place: OwnedSemaphorePermit,
) -> io::Result<()> {
    let hear = async {
        socket.set_nodelay(true)?;
        let mut stream: Box<dyn Stream> = match is_encrypted {
            true => Box::new(offshoot_orchestrator::accept_as_holder(&secret.to_hex(), socket).await?),
            false => Box::new(socket),
        };
        let mut line = String::new();
        BufReader::new((&mut stream).take(REQUEST_BYTES_MAX)).read_line(&mut line).await?;
        io::Result::Ok((stream, serde_json::from_str::<Call>(&line)?))
    };
    let (mut stream, call) = timeout(REQUEST_WAIT_MAX, hear).await??;
    // Hashes compare in constant time.
    if blake3::Hash::from_hex(&call.secret).ok() != Some(secret) {
        return Ok(());
    }
    let Some(request) = call.request else {
        drop(place);
        return keep_beating(stream, holds_still).await;
    };
    if request == Request::Status && holds_still.load(Relaxed) {
        return Ok(());
    }
    let exchange = async {
        let reply = ask(request).await.map_err(io::Error::other)?;
        stream.write_all(&serde_json::to_vec(&crate::outward::masked(&reply).unwrap_or(reply))?).await?;
        stream.shutdown().await
    };
    timeout(REPLY_WAIT_MAX, exchange).await?
}

async fn keep_beating(mut stream: Box<dyn Stream>, holds_still: Flag) -> io::Result<()> {
    let (mut growth, mut has_grown) = (super::reporting::growth(), true);
    while !holds_still.load(Relaxed) {
        stream.write_u8(has_grown.into()).await?;
        stream.flush().await?;
        tokio::time::sleep(BEAT_PERIOD_MIN).await;
        has_grown = timeout(BEAT_PERIOD_MAX, growth.changed()).await.is_ok();
    }
    Ok(())
}

/// The endpoint's file, if a root holds it.
fn open_live(state: &Path) -> io::Result<Option<File>> {
    // On NFS, only a file that is open for writing can be locked exclusively.
    let path = folder::local(state).join(CONTROL);
    let file = match File::options().read(true).write(true).open(&path).or_else(|_| File::open(&path)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        other => other?,
    };
    match file.try_lock() {
        Ok(()) => Ok(None),
        Err(TryLockError::WouldBlock) => Ok(Some(file)),
        Err(TryLockError::Error(error)) => Err(error),
    }
}

/// Whether a root is running the run in this state folder.
pub fn is_live(state: &Path) -> io::Result<bool> {
    Ok(open_live(state)?.is_some())
}

/// Whether the last root was killed. A child that it was starting has copies of its locks for a moment longer.
pub fn has_died(state: &Path) -> bool {
    offshoot_os::has_vigil_ended(&folder::local(state).join(CONTROL))
}

/// Asks the run's root. `None` if there is none, or if the run ended before it answered.
pub fn ask_root(state: &Path, request: Request) -> io::Result<Option<Reply>> {
    use io::ErrorKind::{BrokenPipe, ConnectionRefused, ConnectionReset, TimedOut, WouldBlock};
    let Some(endpoint) = Endpoint::local(state)? else { return Ok(None) };
    match call(endpoint.address, &Call { secret: endpoint.secret, request: Some(request) }) {
        Ok(reply) if reply.is_empty() => Ok(None),
        Ok(reply) => Ok(Some(serde_json::from_slice(&reply)?)),
        Err(error) => match error.kind() {
            ConnectionRefused | ConnectionReset | BrokenPipe => Ok(None),
            TimedOut | WouldBlock => {
                Err(io::Error::new(TimedOut, format!("the run's root did not answer within {REPLY_WAIT_MAX:?}")))
            }
            _ => Err(error),
        },
    }
}

fn call(address: SocketAddr, call: &Call) -> io::Result<Vec<u8>> {
    let mut stream = TcpStream::connect_timeout(&address, REPLY_WAIT_MAX)?;
    stream.set_read_timeout(Some(REPLY_WAIT_MAX))?;
    stream.write_all((serde_json::to_string(call)? + "\n").as_bytes())?;
    let mut reply = Vec::new();
    stream.read_to_end(&mut reply)?;
    Ok(reply)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_holder_of_the_secret_is_answered_and_only_while_the_root_lives() {
        let folder = tempfile::tempdir().unwrap();
        let state = folder.path().join("a long name with spaces ".repeat(8).trim());
        fs::create_dir(&state).unwrap();
        let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
        let ask = |request| {
            let (sender, reply) = oneshot::channel();
            sender.send(Reply::Refused(format!("{request:?}"))).unwrap();
            reply
        };
        let control = runtime.block_on(Control::listen(&state, ask)).unwrap();
        assert!(is_live(&state).unwrap());
        assert_eq!(ask_root(&state, Request::Cancel).unwrap(), Some(Reply::Refused("Cancel".into())));

        let saved = fs::read(&control.path).unwrap();
        assert_eq!(offshoot_os::file_mode(&fs::metadata(&control.path).unwrap()) & 0o077, 0);
        let endpoint: Endpoint = serde_json::from_slice(&saved).unwrap();
        assert_eq!(
            call(endpoint.address, &Call { secret: "0".repeat(64), request: Some(Request::Cancel) }).unwrap(),
            b""
        );

        drop(control);
        // A root that was killed leaves its file behind.
        fs::write(state.join(CONTROL), saved).unwrap();
        assert!(!is_live(&state).unwrap());
        assert_eq!(ask_root(&state, Request::Status).unwrap(), None);
    }
}
