//! How one engine takes part in its run's network.

use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::time::Duration;

use crate::Peer;

#[derive(Clone, Debug)]
pub struct Options {
    /// Where to accept connections; port 0 picks a free one. `None` for an engine that only dials out.
    pub listen: Option<SocketAddr>,
    /// The address that others dial, if it isn't that of `listen`. Required when listening on every interface.
    pub advertise: Option<IpAddr>,
    /// How long a connection may leave data unanswered before it is replaced. A quarter of the lease leaves time to
    /// reconnect. It must be well above the round trip.
    pub silence: Duration,
    /// The engine that carries connections to peers that can't be dialled. A connection to it is kept open, so that
    /// it can pass on other engines' calls.
    pub relay: Option<Peer>,
    /// As a relay: the most connections that it carries without making any take turns, if it has the descriptors.
    pub tunnels_max: u64,
    /// The engine's memory limit, which sizes buffers and limits the threads for busy connections.
    pub memory_bytes: u64,
    /// Where to accept connections and to carry [`crate::TrafficClass::Urgent`], so that neither waits for a receiver
    /// that holds up the network's own runtime. Urgent messages that come there go to [`crate::Receiver::receive_urgent`].
    pub urgent_runtime: Option<tokio::runtime::Handle>,
    /// The product's version. Peers of any other are refused.
    pub version: String,
}

impl Default for Options {
    fn default() -> Self {
        Options {
            listen: Some((Ipv4Addr::LOCALHOST, 0).into()),
            advertise: None,
            silence: Duration::from_millis(2500),
            relay: None,
            tunnels_max: u64::MAX,
            memory_bytes: 256 << 20,
            urgent_runtime: None,
            version: env!("CARGO_PKG_VERSION").to_owned(),
        }
    }
}
