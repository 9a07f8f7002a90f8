//! Connections between engines that can't dial each other.
//!
//! The caller dials the relay and names its target. The relay asks the target, over their control pipe, to dial in
//! too, and then copies bytes between the two sockets. The engines shake hands through them as over any socket, so the
//! relay neither decrypts nor stores anything, and TCP carries backpressure from end to end.

use std::collections::HashMap;
use std::io::{self, Read};
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use socket2::{SockRef, TcpKeepalive};
use tokio::io::ReadBuf;
use tokio::net::TcpStream;
use tokio::sync::{Semaphore, oneshot};
use tokio::time::timeout;

use super::accept::{STRANGER_TIME_MAX, welcome};
use super::connection::with_read_buffer;
use super::dial::meet_at_relay;
use super::hub::Hub;
use super::places::{Place, Places};
use crate::protocol::{CONTROL, Signal};
use crate::wire::greeting::{Haste, Purpose};
use crate::wire::handshake::Secured;
use crate::wire::socket;

const COPY_BYTES_MAX: usize = 128 << 10;
/// The relay can't see whether a quiet tunnel's ends are alive, so after this long the kernel checks.
const TUNNEL_QUIET_MAX: Duration = Duration::from_secs(60);

pub struct Switchboard {
    /// Callers that wait for their targets, by ticket.
    callers: Mutex<HashMap<u64, oneshot::Sender<Secured>>>,
    places: Places,
    /// As a caller: held by the one pipe that waits at a full relay, so that an engine takes one descriptor there.
    pub queue: tokio::sync::Mutex<()>,
}

impl Switchboard {
    pub fn new(tunnels_max: u64) -> io::Result<Switchboard> {
        let tunnels_max = tunnels_max.min(offshoot_os::raise_open_file_limit()? / 4).min(Semaphore::MAX_PERMITS as u64);
        Ok(Switchboard {
            callers: Mutex::default(),
            places: Places::new(tunnels_max as usize),
            queue: Default::default(),
        })
    }

    pub fn arrive(&self, ticket: u64, target: Secured) {
        if let Some(caller) = self.callers.lock().unwrap().remove(&ticket) {
            let _ = caller.send(target);
        }
    }
}

/// The relay's part. Failing closes the caller's socket, and the caller tries again.
pub async fn put_through(
    hub: Arc<Hub>,
    (caller_id, mut caller): (u64, Secured),
    target_id: u64,
    haste: Haste,
) -> io::Result<()> {
    let (places, ends) = (&hub.switchboard.places, [caller_id, target_id]);
    let place = match haste {
        Haste::Urgent => Some(places.take_urgent()),
        Haste::IfFree => places.try_take(ends),
        Haste::InTurn => tokio::select! {
            place = places.wait_for(ends) => place,
            // It has hung up.
            _ = async { caller.stream.peek(&mut [0]).await } => return Ok(()),
        },
    };
    hub.greet(&mut caller, caller_id, if place.is_some() { Purpose::Placed } else { Purpose::Full }).await?;
    let Some(place) = place else { return Ok(()) };
    let Some(target) = summon(&hub, target_id).await else { return Ok(()) };
    tokio::select! {
        ended = carry(&hub, [(caller_id, caller), (target_id, target)], &place) => ended,
        () = place.displaced(hub.options.silence) => Ok(()),
    }
}

async fn carry(hub: &Hub, mut ends: [(u64, Secured); 2], place: &Place<'_>) -> io::Result<()> {
    for (id, end) in &mut ends {
        SockRef::from(&end.stream).set_tcp_keepalive(&TcpKeepalive::new().with_time(TUNNEL_QUIET_MAX))?;
        hub.greet(end, *id, Purpose::Joined).await?;
    }
    let [one, other] = ends.each_ref().map(|(_, end)| &end.stream);
    tokio::try_join!(copy(one, other, place), copy(other, one, place)).map(drop)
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
        if let Ok(stream) = meet_at_relay(&hub, relay, ticket).await {
            let _ = welcome(hub.clone(), stream, true).await;
        }
    })
    .await;
}

/// Copies until either socket ends, which is reported as an error.
async fn copy(from: &TcpStream, to: &TcpStream, place: &Place<'_>) -> io::Result<()> {
    loop {
        from.readable().await?;
        to.writable().await?;
        with_read_buffer(COPY_BYTES_MAX, |buffer| copy_available(from, to, buffer))?;
        place.note_carried();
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
