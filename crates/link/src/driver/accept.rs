//! Incoming connections, from the listener until they reach a pipe or the relay.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use tokio::io::Interest;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Semaphore;
use tokio::task::JoinHandle;
use tokio::time::{Instant, timeout, timeout_at};

use super::contact::Greeted;
use super::hub::Hub;
use super::relay;
use crate::protocol::{CONTROL, PIPES_MAX};
use crate::wire::greeting::{self, Greeting, Heard, Purpose};

/// Connections that haven't yet shown the run's keys. Further ones wait in the kernel's backlog.
const STRANGERS_MAX: usize = 128;
pub(super) const STRANGER_TIME_MAX: Duration = Duration::from_secs(10);
/// When all places are taken, the oldest stranger gets only this long, so that idle sockets can't lock engines out.
const CROWDED_TIME_MAX: Duration = Duration::from_secs(1);
/// After a failed accept, such as with no file descriptors left.
const ACCEPT_PAUSE: Duration = Duration::from_millis(20);
/// Peers that are already connected could wait for ever for a further connection, so a lasting failure is reported.
const DEAF_SILENCES_MAX: u32 = 8;

pub async fn accept_all(hub: Arc<Hub>, listener: TcpListener) {
    let places = Arc::new(Semaphore::new(STRANGERS_MAX));
    let mut strangers: VecDeque<(Instant, JoinHandle<()>)> = VecDeque::new();
    loop {
        let stream = accept_patiently(&hub, &listener).await;
        let place = loop {
            strangers.retain(|(_, task)| !task.is_finished());
            let oldest = strangers.front().map_or_else(Instant::now, |(since, _)| *since);
            match timeout_at(oldest + CROWDED_TIME_MAX, places.clone().acquire_owned()).await {
                Ok(place) => break place,
                Err(_) => strangers.pop_front().inspect(|(_, task)| task.abort()),
            };
        };
        let welcome = timeout(STRANGER_TIME_MAX, welcome(hub.clone(), stream, false));
        let task = hub.spawn_on(&tokio::runtime::Handle::current(), async move {
            let _ = welcome.await;
            drop(place);
        });
        strangers.push_back((Instant::now(), task));
    }
}

async fn accept_patiently(hub: &Hub, listener: &TcpListener) -> TcpStream {
    let (mut failing_since, mut told) = (None, 0);
    loop {
        let error = match listener.accept().await {
            Ok((stream, _)) => return stream,
            Err(error) => error,
        };
        if failing_since.get_or_insert(Instant::now()).elapsed() > hub.options.silence * (told + 1) {
            told += 1;
            if told == 1 || told == DEAF_SILENCES_MAX {
                hub.receiver.deaf(error, told > 1);
            }
        }
        tokio::time::sleep(ACCEPT_PAUSE).await;
    }
}

/// Takes the accepting side of the handshake and the greetings.
pub(super) async fn welcome(hub: Arc<Hub>, stream: TcpStream, relayed: bool) -> io::Result<()> {
    stream.readable().await?;
    // Handshakes begin one at a time, each after a look at the other sockets. So no lease waits for a hundred of them.
    let turn = hub.handshake_turn.lock().await;
    tokio::task::yield_now().await;
    drop(turn);
    // An engine that is behind would otherwise spend its time on handshakes with callers that have given up.
    if stream.ready(Interest::READABLE).await?.is_read_closed() {
        return Ok(());
    }
    let mut secured = hub.tls.accept(stream).await?;
    let Greeting { from, to, purpose } = match greeting::receive(&mut secured, &hub.options.version).await? {
        Heard::Greeting(greeting) => greeting,
        Heard::OtherVersion { id, version } => {
            let declined = hub.greet(&mut secured, id, Purpose::Declined).await;
            hub.receiver.refused(id, hub.describe_other_version(&version));
            return declined;
        }
    };
    match purpose {
        _ if to != hub.local.id || from.id == to => hub.greet(&mut secured, from.id, Purpose::Declined).await?,
        Purpose::Pipe(theirs) if usize::from(theirs.pipe) < PIPES_MAX => {
            let contact = hub.with_contact(from, |contact| {
                contact.lock().active_at = std::time::Instant::now();
                contact.clone()
            });
            // Only the side that has the data can tell that a path doesn't pass it.
            let must_relay = hub.relay().is_some_and(|relay| relay.id != from.id)
                && contact.lock().session.shuns_direct(std::time::Instant::now());
            if !contact.admits(theirs) || (must_relay && !relayed) {
                return hub.greet(&mut secured, from.id, Purpose::Declined).await;
            }
            let ours = contact.make_offer(&hub, theirs.pipe.into());
            hub.greet(&mut secured, from.id, Purpose::Pipe(ours)).await?;
            contact.adopt(&hub, Greeted { secured, ours, theirs, dialled_here: false, relayed });
        }
        Purpose::Call { target, haste } => {
            let call = relay::put_through(hub.clone(), (from.id, hub.hand_over(secured, CONTROL)?), target, haste);
            hub.spawn(async { _ = call.await });
        }
        Purpose::Meet { ticket } => hub.switchboard.arrive(ticket, hub.hand_over(secured, CONTROL)?),
        _ => {}
    }
    Ok(())
}
