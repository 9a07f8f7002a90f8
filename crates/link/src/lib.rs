//! Reliable messages between the engines of one run, over TCP with mutual TLS 1.3.
//!
//! Two engines share a *session*, made of a few *pipes*: some for [`TrafficClass::Bulk`], and one for each other class.
//! A pipe numbers its messages, keeps them until they are acknowledged, and outlives the connections that carry it.
//!
//! - `protocol` decides what to send, resend, acknowledge and dial. It has no I/O and no clock.
//! - `wire` turns a socket into an authenticated stream of TLS records.
//! - `driver` joins the two with tasks, threads and timers.
//!
//! Nothing here limits how much is queued: callers bound that by credit.


macro_rules! x {
    ($name:literal, $default:expr) => {{
        static V: std::sync::LazyLock<usize> =
            std::sync::LazyLock::new(|| std::env::var($name).ok().and_then(|it| it.parse().ok()).unwrap_or($default));
        *V
    }};
}

mod driver;
mod keys;
mod network;
mod options;
mod protocol;
mod random;
mod wire;

use std::net::SocketAddr;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

pub use keys::RunKeys;
pub use network::{Network, Sender};
pub use options::Options;

/// The longest message. A longer one is dropped and reported through [`Receiver::refused`].
pub const MESSAGE_BYTES_MAX: usize = 256 << 20;

/// An engine of the run, and where it listens. Port 0 means that it only dials out.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Peer {
    pub id: u64,
    pub address: SocketAddr,
}

impl Peer {
    fn listens(&self) -> bool {
        self.address.port() != 0
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TrafficClass {
    /// Exactly once and in order, and never behind `Bulk`.
    Control,
    /// Exactly once, in any order.
    Bulk,
    /// `Control` while little waits there, and otherwise `Bulk`.
    Either,
    /// Exactly once, in any order, and behind nothing else once either side has called [`Network::open_urgent_pipe`].
    Urgent,
}

/// Takes what a [`Network`] learns. It is called from several threads, with none of the network's locks held, so it
/// may call back into the network. It should return quickly.
pub trait Receiver: Send + Sync {
    /// Messages that were read together. Each is the only owner of an allocation of its own size.
    fn receive(&self, from: Peer, messages: Vec<Bytes>);

    /// Takes a message on [`Options::urgent_runtime`]. It must never wait.
    fn receive_urgent(&self, from: Peer, message: Bytes) {
        self.receive(from, vec![message]);
    }

    /// The peer can't be talked to, or a message can't be sent to it, and waiting won't help.
    fn refused(&self, peer: u64, why: String);

    /// No connection could be accepted for a while. If that goes on, it is told once more, as hopeless.
    fn deaf(&self, _error: std::io::Error, _is_hopeless: bool) {}
}
