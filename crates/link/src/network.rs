//! The public face of the link: sending, forgetting and flushing.

use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::ops::Deref;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use tokio::runtime::Handle;

use crate::driver::{self, Hub};
use crate::protocol::{CONTROL, Message, URGENT};
use crate::{MESSAGE_BYTES_MAX, Options, Peer, Receiver, RunKeys, TrafficClass};

/// One engine's end of all its sessions. Dropping it closes the listener and every connection.
pub struct Network(Sender);

/// The part of a [`Network`] that sends. A clone doesn't keep the network open.
#[derive(Clone)]
pub struct Sender {
    hub: Arc<Hub>,
}

impl Network {
    /// `id` must be unique in the run. `runtime` needs its I/O and time drivers.
    pub fn bind(
        runtime: Handle,
        keys: &RunKeys,
        id: u64,
        options: Options,
        receiver: Arc<dyn Receiver>,
    ) -> io::Result<Network> {
        let accepting = options.urgent_runtime.as_ref().unwrap_or(&runtime).clone();
        let _in_runtime = accepting.enter();
        let listener = options.listen.map(offshoot_os::listen).transpose()?;
        let mut address = match &listener {
            Some(listener) => listener.local_addr()?,
            None => SocketAddr::from((Ipv4Addr::UNSPECIFIED, 0)),
        };
        address.set_ip(options.advertise.unwrap_or(address.ip()));
        if listener.is_some() && address.ip().is_unspecified() {
            let why = format!("listening on {address} needs an address to advertise to other engines");
            return Err(io::Error::new(io::ErrorKind::InvalidInput, why));
        }

        let hub = Arc::new(Hub::new(runtime.clone(), keys, Peer { id, address }, options, receiver)?);
        if let Some(listener) = listener {
            hub.spawn_on(&accepting, driver::accept_all(hub.clone(), listener));
        }
        if let Some(relay) = hub.relay() {
            hub.with_contact(relay, |contact| contact.wake(&hub, CONTROL));
        }
        Ok(Network(Sender { hub }))
    }

    pub fn local(&self) -> Peer {
        self.hub.local
    }

    /// Drops what is queued for the peer and closes its connections. `Control` messages get a moment to leave first.
    /// Messages sent afterwards, in either direction, are delivered as usual.
    pub fn forget(&self, peer: u64) {
        self.hub.forget(peer);
    }

    /// Waits, at most `within`, until all that was sent so far has been handed to its peer's receiver, and all that
    /// was received has been acknowledged. Peers that are known to be gone aren't waited for.
    pub async fn flush(&self, within: Duration) {
        let _ = tokio::time::timeout(within, self.hub.flush()).await;
    }
}

impl Sender {
    /// Queues the parts, joined, as one message. It never blocks, and never calls the receiver itself.
    pub fn send(&self, to: Peer, class: TrafficClass, parts: Vec<Bytes>) {
        let message = Message::new(parts);
        if message.bytes() > MESSAGE_BYTES_MAX {
            let (bytes, limit) = (message.bytes(), MESSAGE_BYTES_MAX >> 20);
            return self.refuse(to, format!("a message of {bytes} bytes is over the limit of {limit} MiB"));
        }
        if to.id == self.hub.local.id {
            return self.refuse(to, "an engine can't send to itself".to_owned());
        }
        self.hub.send(to, class, message);
    }

    /// Gives [`TrafficClass::Urgent`] a connection of its own, unless it has had one. Until then it is
    /// [`TrafficClass::Control`].
    pub fn open_urgent_pipe(&self, to: Peer) {
        self.hub.with_contact(to, |contact| {
            let mut state = contact.lock();
            let pipe = state.session.pipe(Instant::now(), URGENT);
            if !pipe.was_ever_connected() {
                pipe.connect();
                drop(state);
                contact.wake(&self.hub, URGENT);
            }
        });
    }

    /// Whether messages for this peer, or for the relay, have long got nowhere by any way.
    pub fn is_cut_off_from(&self, peer: u64) -> bool {
        self.hub.is_cut_off_from(peer)
    }

    fn refuse(&self, peer: Peer, why: String) {
        let receiver = self.hub.receiver.clone();
        self.hub.spawn(async move { receiver.refused(peer.id, why) });
    }
}

impl Deref for Network {
    type Target = Sender;

    fn deref(&self) -> &Sender {
        &self.0
    }
}

impl Drop for Network {
    fn drop(&mut self) {
        self.hub.close();
    }
}
