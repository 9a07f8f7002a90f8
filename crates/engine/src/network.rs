//! Carries the core's messages over the link, and those between an engine's store and the root's.

use crate::driver::Driver;
use crate::squeeze::{self, Squeeze, Squeezes, Trial};
use bytes::Bytes;
use offshoot_core::{EngineId, Input, Message, Peer, Settings};
use offshoot_link::{Network, Options, Receiver, RunKeys, Sender, TrafficClass};
use serde::{Deserialize, Serialize};
use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;
use tokio::runtime::Handle;

/// How long an ending engine waits for its last messages to be taken.
pub const FLUSH_WAIT_MAX: Duration = Duration::from_secs(1);

/// A larger message is best handled by the thread that has it in its cache.
const SMALL_BYTES_MAX: usize = 8 << 10;

pub const UNREADABLE: &str = "it sent a message that can't be read";
/// A message's last byte says who it is for.
const FOR_CORE: u8 = 0;
const FOR_STORE: u8 = 1;
const FOR_CORE_COMPRESSED: u8 = 2;
const FOR_QUESTIONS: u8 = 3;
const FOR_BLOBS: u8 = 4;
const FOR_BLOBS_COMPRESSED: u8 = 5;

/// What every engine of a run shares. Holding it makes a process a member of the run.
#[derive(Serialize, Deserialize)]
pub struct Membership {
    pub keys: RunKeys,
    pub settings: Settings,
    pub memory_bytes: u64,
}

/// What the root gives its orchestrator, for each new engine's ticket.
#[derive(Serialize, Deserialize)]
pub struct Bootstrap {
    pub root: Peer,
    pub membership: Membership,
    /// Where engines on the root's machine run their commands, instead of their own folders.
    pub commands: Option<PathBuf>,
    /// Where they keep `cache_folders`. Other engines use the folder that holds their own.
    pub slots: Option<PathBuf>,
    /// The run's part of each host's store, unless it is to keep nothing there.
    pub store_scope: Option<String>,
    pub locale: offshoot_os::Locale,
    pub umask: Option<u32>,
    pub confinement: Option<offshoot_graph::Confinement>,
}

impl Membership {
    /// Listens on `listen`, if given. `root` is `None` on the root itself.
    pub fn join(
        &self,
        (runtime, for_leases): (&Handle, &Handle),
        driver: &Driver,
        id: EngineId,
        listen: Option<IpAddr>,
        root: Option<Peer>,
    ) -> io::Result<(Network, Peer)> {
        let (listen, advertise) = match (listen, root) {
            (Some(listen), Some(root)) if listen.is_unspecified() => {
                (Some(any_address_like(root.address)), Some(address_towards(root.address)?))
            }
            _ => (listen, None),
        };
        let options = Options {
            listen: listen.map(|listen| (listen, 0).into()),
            advertise,
            silence: self.settings.lease / 4,
            relay: root.map(link_peer),
            memory_bytes: self.memory_bytes,
            urgent_runtime: Some(for_leases.clone()),
            version: crate::version::version()?,
            ..Options::default()
        };
        let network = Network::bind(runtime.clone(), &self.keys, id, options, Arc::new(driver.clone()))?;
        offshoot_commands::Original::set_spool_quota(self.settings.limits.spool_bytes);
        let me = core_peer(network.local());
        Ok((network, me))
    }
}

fn any_address_like(other: SocketAddr) -> IpAddr {
    if other.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() }
}

/// This machine's address on the route to `other`. Connecting a UDP socket sends nothing.
fn address_towards(other: SocketAddr) -> io::Result<IpAddr> {
    let socket = UdpSocket::bind((any_address_like(other), 0))?;
    socket.connect(other)?;
    Ok(socket.local_addr()?.ip())
}

/// A message for the core of another engine, or about a snapshot.
pub struct Outgoing {
    to: Peer,
    class: TrafficClass,
    asks_for_lease: bool,
    pub parts: Vec<Bytes>,
    addressee: &'static [u8],
    /// For stream data that leaves this machine.
    squeeze: Option<Squeeze>,
}

impl Outgoing {
    pub fn new(to: Peer, message: &Message, squeezes: &mut Squeezes) -> Self {
        let class = match () {
            _ if message.is_bulk() => TrafficClass::Bulk,
            _ if message.moves_data() => TrafficClass::Either,
            _ if message.renews_lease() => TrafficClass::Urgent,
            _ => TrafficClass::Control,
        };
        let squeeze = (message.is_bulk() && !is_near(to)).then(|| squeezes.towards(to.id));
        Self {
            to,
            class,
            asks_for_lease: message.asks_for_lease(),
            parts: message.encode(),
            addressee: &[FOR_CORE],
            squeeze,
        }
    }

    pub fn for_blobs(to: Peer, message: Vec<u8>, is_bulk: bool, squeezes: &mut Squeezes) -> Self {
        let class = if is_bulk { TrafficClass::Bulk } else { TrafficClass::Control };
        let squeeze = (is_bulk && !is_near(to)).then(|| squeezes.towards(to.id));
        Self { to, class, asks_for_lease: false, parts: vec![message.into()], addressee: &[FOR_BLOBS], squeeze }
    }

    /// Stream data may be reordered, so it can wait for a worker to compress it.
    pub fn trial(&self) -> Option<Trial> {
        self.squeeze.as_ref()?.trial(&self.parts)
    }

    pub fn compress(&mut self, trial: Trial) {
        if let Some(packed) = self.squeeze.as_ref().and_then(|squeeze| squeeze.compress(&self.parts, trial)) {
            self.parts = vec![packed];
            self.addressee =
                if self.addressee == [FOR_CORE] { &[FOR_CORE_COMPRESSED] } else { &[FOR_BLOBS_COMPRESSED] };
        }
    }

    pub fn send(mut self, network: &Sender) {
        // An engine whose other messages get nowhere would hold its work for ever. So its lease runs out.
        if self.class == TrafficClass::Urgent && network.is_cut_off_from(self.to.id) {
            return;
        }
        if self.asks_for_lease {
            network.open_urgent_pipe(link_peer(self.to));
        }
        self.squeeze.iter().for_each(|squeeze| squeeze.watch(&mut self.parts));
        self.parts.push(Bytes::from_static(self.addressee));
        if self.class == TrafficClass::Urgent {
            // A quiet connection waits behind no data, but a busy one repairs a lost packet sooner.
            network.send(link_peer(self.to), TrafficClass::Control, self.parts.clone());
        }
        network.send(link_peer(self.to), self.class, self.parts);
    }
}

/// An engine that only dials out has no address to go by.
fn is_near(peer: Peer) -> bool {
    peer.address.ip().is_loopback() && peer.address.port() != 0
}

pub fn send_to_store(network: &Network, to: Peer, message: Vec<u8>) {
    network.send(link_peer(to), TrafficClass::Control, vec![message.into(), Bytes::from_static(&[FOR_STORE])]);
}

pub fn send_question(network: &Network, to: Peer, message: Bytes) {
    network.send(link_peer(to), TrafficClass::Bulk, vec![message, Bytes::from_static(&[FOR_QUESTIONS])]);
}

impl Receiver for Driver {
    fn receive(&self, from: offshoot_link::Peer, messages: Vec<Bytes>) {
        let mut inputs = Vec::with_capacity(messages.len());
        let (mut size, mut largest) = (0, 0);
        for mut bytes in messages {
            let addressee = bytes.last().copied();
            bytes.truncate(bytes.len().saturating_sub(1));
            let taken = match addressee {
                Some(FOR_CORE | FOR_CORE_COMPRESSED) => {
                    let plain = if addressee == Some(FOR_CORE) { Some(bytes) } else { squeeze::expand(&bytes) };
                    let len = plain.as_ref().map_or(0, Bytes::len);
                    (size, largest) = (size + len, largest.max(len));
                    plain.and_then(Message::decode).map(|message| {
                        inputs.extend(Some(message.digests()).filter(|it| !it.is_empty()).map(Input::Digests));
                        inputs.push(Input::Message { from: core_peer(from), message });
                    })
                }
                Some(FOR_QUESTIONS) => crate::questions::receive(self, core_peer(from), &bytes),
                Some(FOR_BLOBS) => crate::blobs::receive(self, core_peer(from), &bytes),
                Some(FOR_BLOBS_COMPRESSED) => {
                    squeeze::expand(&bytes).and_then(|plain| crate::blobs::receive(self, core_peer(from), &plain))
                }
                Some(FOR_STORE) => {
                    self.hand_to_store(core_peer(from), bytes);
                    Some(())
                }
                _ => None,
            };
            if taken.is_none() {
                return self.refused(from.id, UNREADABLE.into());
            }
        }
        if largest <= SMALL_BYTES_MAX { self.post(inputs, size) } else { self.hand_in(inputs) }
    }

    /// The core gets a copy as an ordinary message, and judges one that can't be read.
    fn receive_urgent(&self, from: offshoot_link::Peer, bytes: Bytes) {
        if let Some(message) = bytes.strip_suffix(&[FOR_CORE]).and_then(|it| Message::decode(bytes.slice_ref(it))) {
            self.renewer().renew(|leases, now| leases.handle(now, core_peer(from), &message));
        }
    }

    fn refused(&self, peer: EngineId, why: String) {
        self.give_up(format!("cannot talk to engine {peer}: {why}"));
    }

    fn deaf(&self, error: io::Error, is_hopeless: bool) {
        let trouble = format!("cannot accept connections from other engines: {error}");
        if is_hopeless { self.give_up(trouble) } else { crate::warn(trouble) }
    }
}

fn link_peer(Peer { id, address }: Peer) -> offshoot_link::Peer {
    offshoot_link::Peer { id, address }
}

fn core_peer(offshoot_link::Peer { id, address }: offshoot_link::Peer) -> Peer {
    Peer { id, address }
}
