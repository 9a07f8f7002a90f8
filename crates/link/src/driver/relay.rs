//! Connections between engines that can't dial each other.
//!
//! The caller dials the relay and names its target. The relay asks the target, over their control pipe, to dial in
//! too, and then copies bytes between the two sockets. The engines shake hands through them as over any socket, so the
//! relay neither decrypts nor stores anything, and TCP carries backpressure from end to end.

use std::collections::HashMap;
use std::io::{self, Read};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use socket2::{SockRef, TcpKeepalive};
use tokio::io::ReadBuf;
use tokio::net::TcpStream;
use tokio::sync::{Notify, Semaphore, oneshot};
use tokio::time::timeout;

use super::accept::{STRANGER_TIME_MAX, welcome};
use super::connection::with_read_buffer;
use super::dial::call_relay;
use super::hub::Hub;
use crate::protocol::{CONTROL, Signal};
use crate::wire::greeting::Purpose;
use crate::wire::handshake::Secured;
use crate::wire::socket;

const COPY_BYTES_MAX: usize = 128 << 10;
/// The relay can't see whether a quiet tunnel's ends are alive, so after this long the kernel checks.
const TUNNEL_QUIET_MAX: Duration = Duration::from_secs(60);

/// A turn lasts a silence timeout, in this many parts. It ends early with a part in which nothing was carried.
const PARTS_A_TURN: u32 = 4;

pub struct Switchboard {
    /// Callers that wait for their targets, by ticket.
    callers: Mutex<HashMap<u64, oneshot::Sender<Secured>>>,
    /// Each takes two descriptors, and they may have half of all. A caller tries again until one has been closed.
    tunnels: Semaphore,
    /// Tunnels for leases never wait or make way. This many of them count among `tunnels`, so that data keeps the rest.
    counted_urgent: Semaphore,
    /// Has the oldest tunnel make way, once it has had its turn. Its ends dial again if they have more to say.
    wanted: Notify,
}

impl Switchboard {
    pub fn new(tunnels_max: u64) -> io::Result<Switchboard> {
        let tunnels_max = tunnels_max.min(offshoot_os::raise_open_file_limit()? / 4).min(Semaphore::MAX_PERMITS as u64);
        Ok(Switchboard {
            callers: Mutex::default(),
            tunnels: Semaphore::new(tunnels_max as usize),
            counted_urgent: Semaphore::new(tunnels_max as usize / 8 * 7),
            wanted: Notify::new(),
        })
    }

    pub fn arrive(&self, ticket: u64, target: Secured) {
        if let Some(caller) = self.callers.lock().unwrap().remove(&ticket) {
            let _ = caller.send(target);
        }
    }
}

/// The relay's part. Failing closes the caller's socket, and the caller tries again.
pub async fn put_through(hub: Arc<Hub>, caller_id: u64, caller: Secured, target_id: u64, is_urgent: bool) {
    let Switchboard { tunnels, counted_urgent, wanted, .. } = &hub.switchboard;
    let place = tunnels.try_acquire();
    if place.is_err() {
        wanted.notify_one();
    }
    if place.is_err() && !is_urgent {
        return;
    }
    let Some(target) = summon(&hub, target_id).await else { return };
    let has_carried = AtomicBool::new(false);
    let displaced = async {
        if is_urgent {
            drop(place);
            let _places = (counted_urgent.acquire().await, tunnels.acquire().await);
            std::future::pending::<()>().await;
        }
        for _ in 0..PARTS_A_TURN {
            tokio::time::sleep(hub.options.silence / PARTS_A_TURN).await;
            if !has_carried.swap(false, Relaxed) {
                break;
            }
        }
        wanted.notified().await;
    };
    tokio::select! {
        _ = carry(&hub, [(caller_id, caller), (target_id, target)], &has_carried) => {}
        () = displaced => {}
    }
}

async fn carry(hub: &Hub, mut ends: [(u64, Secured); 2], has_carried: &AtomicBool) -> io::Result<()> {
    for (id, end) in &mut ends {
        SockRef::from(&end.stream).set_tcp_keepalive(&TcpKeepalive::new().with_time(TUNNEL_QUIET_MAX))?;
        hub.greet(end, *id, Purpose::Joined).await?;
    }
    let [one, other] = ends.each_ref().map(|(_, end)| &end.stream);
    tokio::try_join!(copy(one, other, has_carried), copy(other, one, has_carried)).map(drop)
}

async fn summon(hub: &Arc<Hub>, target: u64) -> Option<Secured> {
    let contact = hub.contact(target)?;
    let (ticket, (sender, arrival)) = (hub.next_serial(), oneshot::channel());
    hub.switchboard.callers.lock().unwrap().insert(ticket, sender);
    let asked = contact.lock().session.control().request(Signal::Meet(ticket));
    contact.wake(hub, CONTROL);
    let arrived = timeout(if asked { STRANGER_TIME_MAX } else { Duration::ZERO }, arrival).await;
    hub.switchboard.callers.lock().unwrap().remove(&ticket);
    arrived.ok()?.ok()
}

/// The target's part.
pub async fn meet(hub: Arc<Hub>, ticket: u64) {
    let Some(relay) = hub.relay() else { return };
    let _ = timeout(STRANGER_TIME_MAX, async {
        if let Ok(stream) = call_relay(&hub, relay, Purpose::Meet { ticket }).await {
            let _ = welcome(hub.clone(), stream, true).await;
        }
    })
    .await;
}

/// Copies until either socket ends, which is reported as an error.
async fn copy(from: &TcpStream, to: &TcpStream, has_carried: &AtomicBool) -> io::Result<()> {
    loop {
        from.readable().await?;
        to.writable().await?;
        with_read_buffer(COPY_BYTES_MAX, |buffer| copy_available(from, to, buffer))?;
        has_carried.store(true, Relaxed);
        tokio::task::yield_now().await;
    }
}

/// Bytes stay in `from` until `to` has taken them, so a stalled tunnel holds no memory here.
fn copy_available(from: &TcpStream, to: &TcpStream, buffer: &mut [u8]) -> io::Result<()> {
    let mut context = Context::from_waker(Waker::noop());
    let Poll::Ready(peeked) = from.poll_peek(&mut context, &mut ReadBuf::new(buffer))? else { return Ok(()) };
    if peeked == 0 {
        return Err(io::ErrorKind::UnexpectedEof.into());
    }
    let written = socket::write_available(to, &buffer[..peeked])?;
    (&*SockRef::from(from)).read_exact(&mut buffer[..written])
}
