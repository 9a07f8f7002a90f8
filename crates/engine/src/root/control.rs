//! How `status`, `cancel`, `hand-off` and `drain` reach a live root.
//!
//! The root listens on a loopback port, since the path of a socket file can't be long. It writes the port and a
//! secret to a file in the state folder that only its owner can read, and keeps that file locked while it lives.
//! A client sends one line of JSON with the secret, and gets one back.

use offshoot_core::{Reply, Request};
use offshoot_run::folder::{self, CONTROL};
use serde::{Deserialize, Serialize};
use std::fs::{self, File, TryLockError};
use std::io::{self, Read, Write};
use std::net::{Ipv4Addr, SocketAddr, TcpStream};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpListener;
use tokio::sync::{Semaphore, oneshot};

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

#[derive(Serialize, Deserialize)]
struct Endpoint {
    version: u32,
    address: SocketAddr,
    secret: String,
}

#[derive(Serialize, Deserialize)]
struct Call {
    secret: String,
    request: Request,
}

/// The root's end. The run counts as live until this is dropped.
pub struct Control {
    path: PathBuf,
    _locked: File,
    clients: Arc<Semaphore>,
    accepting: tokio::task::JoinHandle<()>,
}

impl Control {
    /// The caller must hold the lock on the folder's events for as long as this lasts.
    pub async fn listen(
        state: &Path,
        ask: impl Fn(Request) -> oneshot::Receiver<Reply> + Send + Sync + 'static,
    ) -> io::Result<Self> {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await?;
        let mut random = [0; 32];
        getrandom::fill(&mut random).map_err(io::Error::other)?;
        let secret = blake3::Hash::from(random);
        let endpoint = Endpoint { version: VERSION, address: listener.local_addr()?, secret: secret.to_string() };
        let (path, fresh) = (state.join(CONTROL), state.join("control.new"));
        let mut file =
            offshoot_os::private_file_options().read(true).write(true).create(true).truncate(true).open(&fresh)?;
        file.write_all(&serde_json::to_vec(&endpoint)?)?;
        file.lock_shared()?;
        offshoot_os::keep_vigil(&file);
        fs::rename(fresh, &path)?;

        let clients = Arc::new(Semaphore::new(CLIENTS_MAX as usize));
        let (places, ask) = (clients.clone(), Arc::new(ask));
        let accepting = tokio::spawn(async move {
            loop {
                let Ok((stream, _)) = listener.accept().await else {
                    tokio::time::sleep(ACCEPT_PAUSE).await;
                    continue;
                };
                let (place, ask) = (places.clone().acquire_owned().await, ask.clone());
                tokio::spawn(async move { (answer(stream, secret, &*ask).await, drop(place)) });
            }
        });
        Ok(Self { path, _locked: file, clients, accepting })
    }

    /// Takes no more requests, and lets the last replies leave.
    pub async fn close(&self) {
        self.accepting.abort();
        _ = tokio::time::timeout(CLOSE_WAIT_MAX, self.clients.acquire_many(CLIENTS_MAX)).await;
    }
}

impl Drop for Control {
    fn drop(&mut self) {
        self.accepting.abort();
        _ = fs::remove_file(&self.path);
    }
}

async fn answer(
    mut stream: tokio::net::TcpStream,
    secret: blake3::Hash,
    ask: &(impl Fn(Request) -> oneshot::Receiver<Reply> + Sync),
) -> Option<()> {
    let mut line = String::new();
    let mut reader = BufReader::new((&mut stream).take(REQUEST_BYTES_MAX));
    tokio::time::timeout(REQUEST_WAIT_MAX, reader.read_line(&mut line)).await.ok()?.ok()?;
    let call: Call = serde_json::from_str(&line).ok()?;
    // Hashes compare in constant time.
    if blake3::Hash::from_hex(&call.secret).ok()? != secret {
        return None;
    }
    let exchange = async { stream.write_all(&serde_json::to_vec(&ask(call.request).await.ok()?).ok()?).await.ok() };
    tokio::time::timeout(REPLY_WAIT_MAX, exchange).await.ok()?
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
    let Some(file) = open_live(state)? else { return Ok(None) };
    let endpoint: Endpoint = serde_json::from_reader(io::BufReader::new(file))?;
    if endpoint.version != VERSION {
        return Err(io::Error::other("the run's root is another version of offshoot"));
    }
    match call(endpoint.address, &Call { secret: endpoint.secret, request }) {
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
        assert_eq!(call(endpoint.address, &Call { secret: "0".repeat(64), request: Request::Cancel }).unwrap(), b"");

        drop(control);
        // A root that was killed leaves its file behind.
        fs::write(state.join(CONTROL), saved).unwrap();
        assert!(!is_live(&state).unwrap());
        assert_eq!(ask_root(&state, Request::Status).unwrap(), None);
    }
}
