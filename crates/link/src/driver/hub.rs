//! What all of one network's tasks share.

use std::collections::HashMap;
use std::hash::{BuildHasher, RandomState};
use std::io;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, RwLock};
use std::time::{Duration, Instant, SystemTime};

use tokio::runtime::Handle;
use tokio::sync::{Semaphore, watch};
use tokio::task::JoinHandle;

use super::contact::Contact;
use super::hot;
use super::relay::Switchboard;
use crate::protocol::{Distance, Message, Session, URGENT, Upkeep};
use crate::wire::greeting::{self, Greeting, Purpose};
use crate::wire::handshake::{Secured, Tls};
use crate::wire::socket;
use crate::{Options, Peer, Receiver, RunKeys, TrafficClass};

/// A forgotten peer's counters are kept until it has been unconnected for this many silence timeouts, so that what it
/// was resending at the time still arrives only once.
const LINGER_SILENCES: u32 = 8;
/// An engine that listens probes its relay after this many silence timeouts of quiet. One that doesn't listen has no
/// other way to be found, and probes after half of one.
const KEEP_ALIVE_SILENCES: u32 = 4;

pub struct Hub {
    pub local: Peer,
    pub receiver: Arc<dyn Receiver>,
    pub(super) process: u64,
    pub(super) options: Options,
    pub(super) tls: Tls,
    pub(super) handshake_turn: tokio::sync::Mutex<()>,
    pub(super) hot_threads: Arc<Semaphore>,
    pub(super) switchboard: Switchboard,
    runtime: Handle,
    /// Locked before any contact's state.
    contacts: RwLock<HashMap<u64, Arc<Contact>>>,
    serial: AtomicU64,
    closed: watch::Sender<bool>,
}

impl Hub {
    pub fn new(
        runtime: Handle,
        keys: &RunKeys,
        local: Peer,
        options: Options,
        receiver: Arc<dyn Receiver>,
    ) -> io::Result<Hub> {
        // Starting from the time keeps serials growing across processes that reuse an id.
        let serial = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_nanos() as u64;
        Ok(Hub {
            local,
            receiver,
            process: RandomState::new().hash_one((serial, std::process::id())),
            tls: Tls::new(keys)?,
            handshake_turn: Default::default(),
            hot_threads: Arc::new(Semaphore::new(hot::threads_max(options.memory_bytes))),
            switchboard: Switchboard::new(options.tunnels_max)?,
            options,
            runtime,
            contacts: RwLock::default(),
            serial: AtomicU64::new(serial),
            closed: watch::Sender::new(false),
        })
    }

    /// Runs a task until it ends or the network is closed.
    pub fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) -> JoinHandle<()> {
        self.spawn_on(&self.runtime, task)
    }

    pub fn spawn_on(&self, runtime: &Handle, task: impl Future<Output = ()> + Send + 'static) -> JoinHandle<()> {
        let (task, mut closed) = (Box::pin(task), self.closed.subscribe());
        runtime.spawn(async move {
            tokio::select! {
                biased;
                _ = closed.wait_for(|closed| *closed) => {}
                () = task => {}
            }
        })
    }

    /// The runtime of the pipe's task, if it isn't the network's own.
    pub(super) fn runtime_apart(&self, pipe: usize) -> Option<&Handle> {
        self.options.urgent_runtime.as_ref().filter(|_| pipe == URGENT)
    }

    pub(super) fn runtime_of(&self, pipe: usize) -> &Handle {
        self.runtime_apart(pipe).unwrap_or(&self.runtime)
    }

    /// Has the socket watched by the runtime of the pipe's task.
    pub(super) fn hand_over(&self, mut secured: Secured, pipe: usize) -> io::Result<Secured> {
        if self.options.urgent_runtime.is_some() {
            let _in_runtime = self.runtime_of(pipe).enter();
            secured.stream = tokio::net::TcpStream::from_std(secured.stream.into_std()?)?;
        }
        Ok(secured)
    }

    pub fn send(self: &Arc<Self>, to: Peer, class: TrafficClass, message: Message) {
        self.with_contact(to, |contact| {
            let mut state = contact.lock();
            state.peer = to;
            let (pipe, others) = state.session.push(Instant::now(), class, message);
            drop(state);
            others.chain([pipe]).for_each(|pipe| contact.wake(self, pipe));
        });
    }

    pub fn is_cut_off_from(&self, peer: u64) -> bool {
        let peers = [peer].into_iter().chain(self.relay().map(|relay| relay.id));
        peers.filter_map(|peer| self.contact(peer)).any(|contact| contact.lock().session.is_stuck(Instant::now()))
    }

    pub fn close(&self) {
        self.closed.send_replace(true);
    }

    pub fn relay(&self) -> Option<Peer> {
        self.options.relay.filter(|relay| relay.id != self.local.id)
    }

    /// A number above all that it gave before, for ranks, incarnations and tickets.
    pub(super) fn next_serial(&self) -> u64 {
        self.serial.fetch_add(1, Ordering::Relaxed)
    }

    pub fn contact(&self, peer: u64) -> Option<Arc<Contact>> {
        self.contacts.read().unwrap().get(&peer).cloned()
    }

    /// Finds or makes the peer's contact, which can't be discarded while `work` runs.
    pub fn with_contact<T>(&self, peer: Peer, work: impl FnOnce(&Arc<Contact>) -> T) -> T {
        if let Some(contact) = self.contacts.read().unwrap().get(&peer.id) {
            return work(contact);
        }
        work(self.contacts.write().unwrap().entry(peer.id).or_insert_with(|| {
            let is_local = socket::is_same_machine(self.local.address.ip(), peer.address.ip());
            let distance = if is_local { Distance::SameMachine } else { Distance::Remote };
            let session =
                Session::new(Instant::now(), self.options.silence, distance, self.upkeep(peer), fastrand::u64(..));
            Arc::new(Contact::new(peer, self.next_serial(), session))
        }))
    }

    fn upkeep(&self, peer: Peer) -> Upkeep {
        match self.relay() {
            Some(relay) if relay.id == peer.id && self.local.listens() => {
                Upkeep::KeepAlive(self.options.silence * KEEP_ALIVE_SILENCES)
            }
            Some(relay) if relay.id == peer.id => Upkeep::KeepAlive(self.options.silence / 2),
            _ => Upkeep::CheckAfterBreak,
        }
    }

    pub fn forget(self: &Arc<Self>, peer: u64) {
        let Some(contact) = self.contact(peer) else { return };
        let mut state = contact.lock();
        state.session.forget(Instant::now());
        let already_lingering = std::mem::replace(&mut state.lingering, true);
        drop(state);
        contact.notify_pipes();
        if !already_lingering {
            self.spawn(self.clone().discard_when_quiet(contact, self.options.silence * LINGER_SILENCES));
        }
    }

    async fn discard_when_quiet(self: Arc<Self>, contact: Arc<Contact>, linger: Duration) {
        loop {
            tokio::time::sleep(linger).await;
            let mut contacts = self.contacts.write().unwrap();
            let mut state = contact.lock();
            if !state.session.is_forgotten() {
                state.lingering = false;
                return;
            }
            if state.active_at.elapsed() >= linger && state.session.pipes().iter().all(|pipe| pipe.is_unused()) {
                contacts.remove(&state.peer.id);
                state.discarded = true;
                return contact.notify_pipes();
            }
        }
    }

    pub async fn flush(&self) {
        let contacts: Vec<_> = self.contacts.read().unwrap().values().cloned().collect();
        let waits: Vec<_> = contacts.iter().map(|contact| contact.flush()).collect();
        for wait in waits {
            wait.await;
        }
    }

    pub(super) async fn greet(&self, secured: &mut Secured, to: u64, purpose: Purpose) -> io::Result<()> {
        greeting::send(secured, &self.options.version, Greeting { from: self.local, to, purpose }).await
    }

    pub(super) fn describe_other_version(&self, version: &str) -> String {
        format!("it runs version {version}, and this engine runs version {}", self.options.version)
    }
}
