//! Carries requests about snapshots between engines, and the replies back.
//!
//! This goes round the core. What a snapshot holds is fixed by its hashes, so no rule of recovery bears on who gives it.

use crate::driver::Driver;
use crate::network::{Bootstrap, Outgoing};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt};
use offshoot_blobs::{Carrier, Exchange, LIMIT_VARIABLE, Reply, Request, Store};
use offshoot_commands::Runner;
use offshoot_core::Peer;
use offshoot_graph::objects::{Check, ObjectRange, Objects, ReadError};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::collections::HashMap;
use std::path::Path;
use std::sync::{Arc, OnceLock, Weak, mpsc};
use std::time::{Duration, Instant};
use tokio::runtime::Handle;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// A message is lost only if its connection is dropped, and a reply may wait for many others on a slow link.
const ASK_AGAIN_AFTER: Duration = Duration::from_secs(60);
const LOOK_EVERY: Duration = Duration::from_millis(100);
/// For each of the requests in an exchange's window.
const READS_AT_ONCE: usize = 4;

#[derive(Serialize, Deserialize)]
enum Message {
    Request(u64, Request),
    /// With the level at which its sender compresses.
    Reply(u64, Reply, Option<i32>),
}

#[derive(Default)]
pub struct Desk {
    /// Those who wait for a reply, by the number of their request.
    askers: Mutex<HashMap<u64, mpsc::Sender<Reply>>>,
    server: OnceLock<Server>,
}

impl Desk {
    pub fn runtime(&self) -> Option<&Handle> {
        self.server.get().map(|server| &server.runtime)
    }

    pub fn forget(&self, engine: u64) {
        if let Some(Server { exchange, runtime, .. }) = self.server.get().cloned() {
            runtime.spawn(async move { exchange.upgrade().inspect(|exchange| exchange.forget(engine)) });
        }
    }
}

#[derive(Clone)]
struct Server {
    exchange: Weak<Exchange>,
    sources: Weak<offshoot_storage::Store>,
    runtime: Handle,
    /// A large reply holds one of these until its asker has it.
    buffers: Arc<Semaphore>,
}

/// Lets this engine's commands take snapshots, and mount objects. The host's store is in `base`.
pub fn connect(
    (runtime, driver, runner): (&Handle, &Driver, &Runner),
    Bootstrap { root, membership, store_scope, .. }: &Bootstrap,
    me: Peer,
    base: Option<&Path>,
    sources: Arc<offshoot_storage::Store>,
) {
    let store = base.zip(store_scope.clone()).map(|(base, scope)| Store::new(base, scope, limit())).unwrap_or_default();
    runner.read_objects_from(sources.clone(), membership.memory_bytes);
    sources.keep_indexes_in(store.clone());
    let objects = Arc::downgrade(&sources);
    let origin = Box::new(move |id| sources.snapshot(id).map_err(|it| offshoot_storage::Error::from(it).to_string()));
    let peers = [me, *root].map(|Peer { id, address }| offshoot_blobs::Peer { id, address });
    let exchange = Exchange::new(store, peers, membership.memory_bytes, Box::new(driver.clone()), origin);
    let exchange = Arc::new(exchange.relayed(!membership.settings.direct));
    let buffers = Arc::new(Semaphore::new(2 * exchange.window));
    _ = driver.blobs().server.set(Server {
        exchange: Arc::downgrade(&exchange),
        sources: objects,
        runtime: runtime.clone(),
        buffers,
    });
    runner.take_snapshots(exchange, crate::intermittent::is_crowded());
}

/// Runs share what hosts keep only within a team and a cache's scope. A pull request uses the trees of the scope that
/// it reads, since nothing that a command does to them reaches another run.
pub fn scope(cache: &offshoot_cache::Settings) -> Option<String> {
    let (team, scope) = (&cache.team, cache.read_only_scopes.last().unwrap_or(&cache.scope));
    cache.place.as_ref().map(|_| format!("{team}\0{scope}"))
}

/// For copies of what is in the run's cache. Their keys have the team in them, and they serve all of its scopes.
pub fn cache_copies(base: &Path) -> Store {
    Store::new(base, String::new(), limit())
}

fn limit() -> Option<u64> {
    static LIMIT: OnceLock<Option<u64>> = OnceLock::new();
    *LIMIT.get_or_init(read_limit)
}

fn read_limit() -> Option<u64> {
    let given = std::env::var(LIMIT_VARIABLE).ok().filter(|text| !text.is_empty())?;
    let warn = |why: &String| crate::warn(format!("this machine keeps no files between runs. {LIMIT_VARIABLE}: {why}"));
    Some(offshoot_lang::parse_size(&given).inspect_err(warn).unwrap_or(0))
}

impl Carrier for Driver {
    fn ask(&self, to: offshoot_blobs::Peer, request: &Request, is_wanted: &dyn Fn() -> bool) -> Option<Reply> {
        let (number, (sender, replies)) = (offshoot_os::random_id(), mpsc::channel());
        let (mut due, mut patience) = (Instant::now(), ASK_AGAIN_AFTER);
        self.blobs().askers.lock().insert(number, sender);
        let reply = loop {
            if due <= Instant::now() {
                send(self, Peer { id: to.id, address: to.address }, &Message::Request(number, request.clone()), None);
                (due, patience) = (Instant::now() + patience, 2 * patience);
            }
            match replies.recv_timeout(LOOK_EVERY) {
                Err(_) if !self.has_ended() && is_wanted() => {}
                reply => break reply.ok(),
            }
        };
        self.blobs().askers.lock().remove(&number);
        reply
    }

    fn tell(&self, to: offshoot_blobs::Peer, request: &Request) {
        send(self, Peer { id: to.id, address: to.address }, &Message::Request(0, request.clone()), None);
    }

    fn read(&self, ranges: Vec<ObjectRange>, is_wanted: &dyn Fn() -> bool) -> Option<Result<Vec<Bytes>, ReadError>> {
        let sources = self.blobs().server.get()?.sources.upgrade()?;
        let reads = futures::stream::iter(ranges).map(move |range| sources.clone().read_to_check(range));
        await_bucket(self, reads.buffered(READS_AT_ONCE).try_collect(), is_wanted)
    }

    fn check(
        &self,
        whole: ObjectRange,
        is_wanted: &dyn Fn() -> bool,
    ) -> Option<Result<Option<Box<dyn Check>>, ReadError>> {
        await_bucket(self, self.blobs().server.get()?.sources.upgrade()?.check(whole), is_wanted)
    }
}

fn await_bucket<T: Send + 'static>(
    driver: &Driver,
    work: impl Future<Output = T> + Send + 'static,
    is_wanted: &dyn Fn() -> bool,
) -> Option<T> {
    let (mut task, (sender, results)) = (tokio::task::JoinSet::new(), mpsc::channel());
    task.spawn_on(async move { _ = sender.send(work.await) }, &driver.blobs().server.get()?.runtime);
    loop {
        match results.recv_timeout(LOOK_EVERY) {
            Err(mpsc::RecvTimeoutError::Timeout) if !driver.has_ended() && is_wanted() => {}
            result => return result.ok(),
        }
    }
}

fn send(driver: &Driver, to: Peer, message: &Message, buffer: Option<OwnedSemaphorePermit>) {
    let encoded = postcard::to_stdvec(message).expect("it is plain data");
    let mut outgoing = Outgoing::for_blobs(to, encoded, buffer.is_some(), &mut driver.squeezes());
    if let Some(trial) = outgoing.trial() {
        outgoing.compress(trial);
    }
    outgoing.parts[0] = holding(outgoing.parts[0].clone(), buffer);
    driver.with_wiring(|wiring| outgoing.send(&wiring.network));
}

pub fn holding(bytes: impl Into<Bytes>, buffer: Option<OwnedSemaphorePermit>) -> Bytes {
    Bytes::from_owner(Buffered { bytes: bytes.into(), _buffer: buffer })
}

/// The link drops it once it has been acknowledged.
struct Buffered {
    bytes: Bytes,
    _buffer: Option<OwnedSemaphorePermit>,
}

impl AsRef<[u8]> for Buffered {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

/// Gives `None` if the message can't be read.
pub fn receive(driver: &Driver, from: Peer, message: &Bytes) -> Option<()> {
    match postcard::from_bytes(message).ok()? {
        Message::Reply(number, reply, level) => {
            level.inspect(|&level| driver.squeezes().follow_level(level));
            _ = driver.blobs().askers.lock().get(&number).map(|asker| asker.send(reply));
        }
        Message::Request(number, request) => {
            let (Server { exchange, runtime, buffers, .. }, driver) =
                (driver.blobs().server.get()?.clone(), driver.clone());
            runtime.spawn(async move {
                let buffer = if request.has_large_reply() { buffers.acquire_owned().await.ok() } else { None };
                driver.in_background(move |driver| {
                    if let Some(exchange) = exchange.upgrade() {
                        let reply = exchange.answer(request);
                        let level = buffer.as_ref().and_then(|_| driver.squeezes().own_level());
                        send(driver, from, &Message::Reply(number, reply, level), buffer);
                    }
                });
            });
        }
    }
    Some(())
}
