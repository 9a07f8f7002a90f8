//! One attempt to get a pipe a connection: from the peer, to the peer, or through the relay.
//!
//! An attempt is never cancelled because another connection arrived. The peer may already have chosen this one.

use std::io;
use std::time::{Duration, Instant};

use tokio::net::TcpStream;
use tokio::time::timeout;

use super::contact::{Greeted, State};
use super::hub::Hub;
use super::pipe_task::PipeTask;
use crate::Peer;
use crate::protocol::{CONTROL, DialOutcome, Signal, Terms, URGENT};
use crate::wire::greeting::{self, Haste, Heard, Purpose};
use crate::wire::handshake::Secured;

/// With a relay to fall back on, TCP gets this long to connect: enough to resend one lost SYN.
const DIRECT_CONNECT_TIME_MAX: Duration = Duration::from_millis(1200);
/// A relay's queue is never so long that it takes this many turns.
const QUEUED_SILENCES_MAX: u32 = 16;
/// How long an attempt may go on after its patience.
const LATE_SILENCES_MAX: u32 = 4;

pub enum Failure {
    /// Nobody, or somebody else, is at the address.
    Absent,
    OtherVersion(String),
    Other,
}

impl From<io::Error> for Failure {
    fn from(error: io::Error) -> Failure {
        let other_keys = error.get_ref().is_some_and(|cause| cause.is::<rustls::Error>())
            && error.kind() == io::ErrorKind::PermissionDenied;
        if other_keys || error.kind() == io::ErrorKind::ConnectionRefused { Failure::Absent } else { Failure::Other }
    }
}

async fn within<T>(time: Duration, attempt: impl Future<Output = Result<T, Failure>>) -> Result<T, Failure> {
    timeout(time, attempt).await.unwrap_or(Err(Failure::Other))
}

pub async fn dial(task: PipeTask, patience: Duration) {
    let outcome = match connect(&task, patience).await {
        Ok(()) => DialOutcome::Connected,
        Err(Failure::Other) => DialOutcome::Failed,
        Err(Failure::Absent) => DialOutcome::Absent,
        Err(Failure::OtherVersion(version)) => {
            let mut state = task.contact.lock();
            let (id, reported) = (state.peer.id, std::mem::replace(&mut state.refusal_reported, true));
            drop(state);
            if !reported {
                task.hub.receiver.refused(id, task.hub.describe_other_version(&version));
            }
            DialOutcome::Absent
        }
    };
    let now = Instant::now();
    task.contact.lock().session.pipe(now, task.pipe).handle_dial_outcome(now, outcome);
    task.contact.wake(&task.hub, task.pipe);
}

async fn connect(task: &PipeTask, patience: Duration) -> Result<(), Failure> {
    let (control, shuns_direct) = {
        let session = &mut task.contact.lock().session;
        (session.control().terms().filter(|_| task.pipe != CONTROL), session.shuns_direct(Instant::now()))
    };
    let from_here =
        || connect_from_here(task, patience, shuns_direct || control.is_some_and(|control| control.relayed));
    let from_there = || within(patience, ask_peer_to_dial(task));
    // Bulk pipes first go the way that is known to work: that of the control pipe. A request may wait behind its data.
    match control {
        // The relay is the same way from both sides, and waiting for the peer would cost this pipe its turns there.
        None | Some(Terms { relayed: true, .. }) => from_here().await,
        Some(control) if control.dialled_here || shuns_direct || task.pipe == URGENT => match from_here().await {
            Err(Failure::Other) => from_there().await,
            outcome => outcome,
        },
        Some(_) => match from_there().await {
            Err(_) => from_here().await,
            outcome => outcome,
        },
    }
}

async fn connect_from_here(task: &PipeTask, patience: Duration, must_relay: bool) -> Result<(), Failure> {
    let peer = task.contact.lock().peer;
    let relay = task.hub.relay().filter(|relay| relay.id != peer.id);
    let mut direct = Err(Failure::Other);
    if peer.listens() && !(must_relay && relay.is_some()) {
        let connect_time = if relay.is_some() { DIRECT_CONNECT_TIME_MAX } else { patience };
        direct = connect_or_linger(task, peer, connect_time, patience).await;
    }
    let (Some(relay), Err(Failure::Absent | Failure::Other)) = (relay, &direct) else { return direct };
    connect_through(task, relay, patience).await.or(direct)
}

/// An attempt that runs out of patience goes on beside later ones, unless an older one still does. Behind a long queue, or
/// with a busy peer, each of them would take as long, and none would ever finish.
async fn connect_or_linger(
    task: &PipeTask,
    peer: Peer,
    connect_time: Duration,
    patience: Duration,
) -> Result<(), Failure> {
    let own = task.clone();
    let mut attempt = Box::pin(async move { connect_directly(&own, peer, connect_time).await });
    if let Ok(outcome) = timeout(patience, &mut attempt).await {
        return outcome;
    }
    if !std::mem::replace(&mut task.contact.lock().has_late_dial[task.pipe], true) {
        let own = task.clone();
        task.hub.spawn(async move {
            let _ = timeout(own.hub.options.silence * LATE_SILENCES_MAX, attempt).await;
            own.contact.lock().has_late_dial[own.pipe] = false;
        });
    }
    Err(Failure::Other)
}

async fn connect_through(task: &PipeTask, relay: Peer, patience: Duration) -> Result<(), Failure> {
    let peer = task.contact.lock().peer.id;
    let rank = |state: &mut State| state.session.pipes()[task.pipe].terms().map(|terms| terms.rank);
    let first_rank = rank(&mut task.contact.lock());
    let mut secured = loop {
        let (is_urgent, newest) = urgency_and_rank(&mut task.contact.lock(), task.pipe);
        let haste = if is_urgent { Haste::Urgent } else { Haste::IfFree };
        if let Some(secured) = within(patience, ask_for_place(&task.hub, relay, peer, haste)).await? {
            break secured;
        }
        // A pipe passes the queue once a lease depends on it, or another pipe to its peer has its turn.
        let may_pass = task.contact.wait_until(|state| {
            let now = urgency_and_rank(state, task.pipe);
            now.0 || now.1 > newest
        });
        task.contact.lock().session.pipes()[task.pipe].set_queued(Instant::now(), true);
        let placed = tokio::select! {
            placed = wait_for_place(&task.hub, relay, peer) => Some(placed),
            () = may_pass => None,
        };
        let mut state = task.contact.lock();
        state.session.pipes()[task.pipe].set_queued(Instant::now(), false);
        match placed {
            Some(placed) => break placed?,
            None if rank(&mut state) > first_rank => return Ok(()),
            None => {}
        }
    };
    within(patience, async {
        let Purpose::Joined = hear(&task.hub, &mut secured, relay.id).await? else { return Err(Failure::Other) };
        open_pipe(task, secured.stream, peer, true).await
    })
    .await
}

/// Whether a lease depends on the pipe, and the rank of the newest connection to its peer. A lease isn't renewed while the
/// control pipe beside it is stuck.
fn urgency_and_rank(state: &mut State, pipe: usize) -> (bool, Option<u64>) {
    let newest = state.session.pipes().iter().filter_map(|pipe| Some(pipe.terms()?.rank)).max();
    (state.session.carries_leases() && [CONTROL, URGENT].contains(&pipe), newest)
}

/// Gives nothing if the relay is full.
async fn ask_for_place(hub: &Hub, relay: Peer, target: u64, haste: Haste) -> Result<Option<Secured>, Failure> {
    match call_relay(hub, relay, Purpose::Call { target, haste }).await {
        Ok((secured, Purpose::Placed)) => Ok(Some(secured)),
        Ok((_, Purpose::Full)) => Ok(None),
        _ => Err(Failure::Other),
    }
}

async fn wait_for_place(hub: &Hub, relay: Peer, target: u64) -> Result<Secured, Failure> {
    let (_front, silence) = (hub.switchboard.queue.lock().await, hub.options.silence);
    loop {
        match within(silence * QUEUED_SILENCES_MAX, ask_for_place(hub, relay, target, Haste::InTurn)).await? {
            Some(secured) => return Ok(secured),
            None => tokio::time::sleep(silence.mul_f64(fastrand::f64())).await,
        }
    }
}

/// For a pipe that is relayed. A peer that doesn't listen does this from its side.
pub async fn try_direct(task: PipeTask, patience: Duration) {
    let peer = task.contact.lock().peer;
    if peer.listens() && !task.contact.lock().session.shuns_direct(Instant::now()) {
        let _ = within(patience, connect_directly(&task, peer, DIRECT_CONNECT_TIME_MAX)).await;
    }
}

async fn connect_directly(task: &PipeTask, peer: Peer, connect_time: Duration) -> Result<(), Failure> {
    let stream = within(connect_time, async { Ok(TcpStream::connect(peer.address).await?) }).await?;
    open_pipe(task, stream, peer.id, false).await
}

async fn ask_peer_to_dial(task: &PipeTask) -> Result<(), Failure> {
    let asked_over = {
        let mut state = task.contact.lock();
        if !state.session.control().request(Signal::Dial(task.pipe as u64)) {
            return Err(Failure::Other);
        }
        state.session.control().terms().map(|terms| terms.rank)
    };
    task.contact.wake(&task.hub, CONTROL);
    // The request may be lost with the control connection, so that ends the wait too.
    let answered = task.contact.wait_until(|state| {
        state.session.pipes()[task.pipe].terms().is_some()
            || state.session.control().terms().map(|terms| terms.rank) != asked_over
    });
    answered.await;
    Ok(())
}

async fn open_pipe(task: &PipeTask, stream: TcpStream, peer: u64, relayed: bool) -> Result<(), Failure> {
    let mut secured = task.hub.tls.connect(stream).await?;
    let ours = task.contact.make_offer(&task.hub, task.pipe);
    let Purpose::Pipe(theirs) = exchange(&task.hub, &mut secured, peer, Purpose::Pipe(ours)).await? else {
        return Err(Failure::Other);
    };
    task.contact.adopt(&task.hub, Greeted { secured, ours, theirs, dialled_here: true, relayed });
    Ok(())
}

/// Returns a socket that the relay has joined to a caller's.
pub async fn meet_at_relay(hub: &Hub, relay: Peer, ticket: u64) -> Result<TcpStream, Failure> {
    match call_relay(hub, relay, Purpose::Meet { ticket }).await? {
        (secured, Purpose::Joined) => Ok(secured.stream),
        _ => Err(Failure::Other),
    }
}

async fn call_relay(hub: &Hub, relay: Peer, purpose: Purpose) -> Result<(Secured, Purpose), Failure> {
    let mut secured = hub.tls.connect(TcpStream::connect(relay.address).await?).await?;
    let answer = exchange(hub, &mut secured, relay.id, purpose).await?;
    Ok((secured, answer))
}

async fn exchange(hub: &Hub, secured: &mut Secured, peer: u64, purpose: Purpose) -> Result<Purpose, Failure> {
    hub.greet(secured, peer, purpose).await?;
    hear(hub, secured, peer).await
}

async fn hear(hub: &Hub, secured: &mut Secured, peer: u64) -> Result<Purpose, Failure> {
    match greeting::receive(secured, &hub.options.version).await? {
        Heard::Greeting(answer) if answer.from.id == peer => Ok(answer.purpose),
        Heard::OtherVersion { id, version } if id == peer => Err(Failure::OtherVersion(version)),
        _ => Err(Failure::Absent),
    }
}
