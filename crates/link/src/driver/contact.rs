//! One peer's session, shared between senders and the tasks of its pipes.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Instant;

use tokio::sync::Notify;

use super::connection::Connection;
use super::hub::Hub;
use super::pipe_task::PipeTask;
use crate::Peer;
use crate::protocol::{PIPES_MAX, Session, Terms};
use crate::wire::greeting::Offer;
use crate::wire::handshake::Secured;

pub struct Contact {
    pub(super) incarnation: u64,
    /// Tells a pipe's task to look at the state.
    pub(super) work: [Notify; PIPES_MAX],
    /// Tells waiters that a pipe's task has moved on.
    pub(super) progress: Notify,
    started: [AtomicBool; PIPES_MAX],
    /// Whether some connection has had a short round trip. Later ones may only ever meet a full queue.
    pub(super) is_near: AtomicBool,
    state: Mutex<State>,
}

pub struct State {
    pub peer: Peer,
    /// The first process that connected under this id.
    process: Option<u64>,
    pub session: Session,
    /// For each pipe, the best new connection that its task has yet to look at.
    pub(super) offered: [Option<Box<(Terms, Connection)>>; PIPES_MAX],
    /// For each pipe, whether an attempt goes on that was counted as failed.
    pub(super) has_late_dial: [bool; PIPES_MAX],
    pub(super) refusal_reported: bool,
    /// When a connection was last begun or ended.
    pub(super) active_at: Instant,
    /// Whether a task is waiting to discard this contact.
    pub(super) lingering: bool,
    pub(super) discarded: bool,
}

impl Contact {
    pub(super) fn new(peer: Peer, incarnation: u64, session: Session) -> Contact {
        let state = State {
            peer,
            process: None,
            session,
            offered: Default::default(),
            has_late_dial: Default::default(),
            refusal_reported: false,
            active_at: Instant::now(),
            lingering: false,
            discarded: false,
        };
        Contact {
            incarnation,
            work: Default::default(),
            progress: Notify::new(),
            started: Default::default(),
            is_near: false.into(),
            state: Mutex::new(state),
        }
    }

    pub fn lock(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap()
    }

    /// Has a pipe's task look at the state, starting it if need be.
    pub fn wake(self: &Arc<Self>, hub: &Arc<Hub>, pipe: usize) {
        if self.started[pipe].swap(true, Ordering::AcqRel) {
            self.work[pipe].notify_one();
        } else {
            hub.spawn_on(hub.runtime_of(pipe), PipeTask { hub: hub.clone(), contact: self.clone(), pipe }.run());
        }
    }

    pub(super) fn notify_pipes(&self) {
        self.work.iter().for_each(Notify::notify_one);
    }

    /// This side's part of the terms for a new connection.
    pub(super) fn make_offer(&self, hub: &Hub, pipe: usize) -> Offer {
        Offer { pipe: pipe as u8, process: hub.process, incarnation: self.incarnation, rank: hub.next_serial() }
    }

    /// A cloud may start one engine twice. The first to connect is that engine, and the other must not displace it.
    pub(super) fn admits(&self, theirs: Offer) -> bool {
        *self.lock().process.get_or_insert(theirs.process) == theirs.process
    }

    /// Passes a greeted connection to its pipe's task.
    pub(super) fn adopt(self: &Arc<Self>, hub: &Arc<Hub>, greeted: Greeted) {
        let Greeted { secured, ours, theirs, dialled_here, relayed } = greeted;
        let pipe = usize::from(ours.pipe);
        let Ok(secured) = hub.hand_over(secured, pipe) else { return };
        let mut state = self.lock();
        let rank = if hub.local.id < state.peer.id { ours.rank } else { theirs.rank };
        if state.offered[pipe].as_ref().is_none_or(|offered| offered.0.rank < rank) {
            let terms = Terms { rank, incarnation: theirs.incarnation, dialled_here, relayed };
            state.offered[pipe] = Some(Box::new((terms, Connection::new(secured))));
        }
        drop(state);
        self.wake(hub, pipe);
    }

    /// Hurries every pipe now, and returns the wait for what they hold.
    pub(super) fn flush(&self) -> impl Future<Output = ()> {
        let now = Instant::now();
        let marks: Vec<u64> = self.lock().session.pipes().iter_mut().map(|pipe| pipe.hurry(now)).collect();
        self.notify_pipes();
        self.wait_until(move |state| {
            state.session.pipes().iter().zip(&marks).all(|(pipe, mark)| pipe.is_flushed(*mark, now))
        })
    }

    pub(super) async fn wait_until(&self, condition: impl Fn(&mut State) -> bool) {
        loop {
            let progress = self.progress.notified();
            if condition(&mut self.lock()) {
                return;
            }
            progress.await;
        }
    }
}

/// A connection on which both sides have made their offers.
pub(super) struct Greeted {
    pub secured: Secured,
    pub ours: Offer,
    pub theirs: Offer,
    pub dialled_here: bool,
    pub relayed: bool,
}
