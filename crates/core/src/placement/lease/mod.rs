//! An engine's own lease and those that it grants, which any thread can renew, however busy the core is.
//!
//! A child counts a grant from when it sent the ask, and its parent from when it received it, so the child always
//! stops first. A grant never outlasts the parent's own lease, so a whole subtree stops within one lease.
//! A root that can be replaced has such a lease too: it counts from when the run was last known to be the root's.
//!
//! What is left of the parent's lease counts from the latest time at which the ask can have been sent. Counting from its
//! arrival would take each ask's delay from every lease below it.

mod asks;
mod children;
mod held;
#[cfg(test)]
mod tests;

use crate::wire::{Body, Lease};
use crate::{EngineId, Message, Peer, Time};
use children::Children;
use held::Held;
use std::sync::{Arc, Mutex, MutexGuard};

/// So that three asks in a row can go unanswered.
pub(super) const ASKS_A_LEASE: u32 = 4;
/// For an engine with children. Its renewals take time to reach the deepest, so they start out fresher.
const PARENT_ASKS_A_LEASE: u32 = 2 * ASKS_A_LEASE;
/// An ask is made for a core that is late with it by this share of a lease.
const CORE_LATENESS_A_LEASE: u32 = 32;
/// A core that has stood still for this many leases, and for this long at least, is stuck. Its lease is let run out, so
/// that its work is done elsewhere.
const STUCK_LEASES: u32 = 3;
const STUCK_TIME_MIN: Time = Time::from_secs(30);

/// What is to be done at once.
#[derive(Debug, Default)]
#[must_use]
pub struct Renewals {
    pub messages: Vec<(Peer, Message)>,
    /// As [`crate::Action::LeaseUntil`], if this engine's lease has got longer.
    pub until: Option<Time>,
}

impl Renewals {
    fn send(&mut self, messages: impl IntoIterator<Item = (Peer, Lease)>) {
        self.messages.extend(messages.into_iter().map(|(to, message)| (to, Message(Body::Lease(message)))));
    }
}

#[derive(Debug)]
struct Book {
    lease: Time,
    /// `None` for the root.
    held: Option<Held>,
    /// See [`Leases::hold_run_until`].
    root_expiry: Time,
    children: Children,
}

impl Book {
    /// No grant may outlast this.
    fn limit(&self) -> Time {
        self.held.as_ref().map_or(self.root_expiry, Held::expiry)
    }

    fn ask(&mut self, now: Time, working: bool) -> Renewals {
        let mut renewals = Renewals::default();
        let Some(held) = &mut self.held else { return renewals };
        held.next_ask = now + self.lease / if self.children.is_empty() { ASKS_A_LEASE } else { PARENT_ASKS_A_LEASE };
        let is_stuck = now >= held.core_seen_at + STUCK_TIME_MIN.max(self.lease * STUCK_LEASES);
        if !is_stuck && !held.is_over(now) {
            renewals.send([(held.parent, Lease::Ask { sent: now, working })]);
        }
        renewals
    }

    fn handle(&mut self, now: Time, from: Peer, message: &Lease) -> Renewals {
        let mut renewals = Renewals::default();
        if self.held.as_ref().is_some_and(|held| held.is_over(now)) {
            return renewals;
        }
        match *message {
            Lease::Ask { sent, working } => {
                self.children.on_ask(now, from, sent, working);
                renewals.send(self.children.answer(from.id, self.lease, self.limit()));
            }
            // A parent echoes `sent`, so if that is in the future there is no telling which end is at fault.
            Lease::Grant { sent, length } if sent <= now && length <= self.lease => {
                let held = self.held.as_mut().filter(|held| held.parent.id == from.id);
                if held.is_some_and(|held| held.extend(sent + length)) {
                    renewals.until = Some(self.limit());
                    // Without a second answer, each level would add the time between two asks.
                    renewals.send(self.children.answer_all(self.lease, sent + length));
                }
            }
            _ => {}
        }
        renewals
    }
}

/// The core shares it with the driver. So any lease may be renewed between two calls, and at a time that the core has yet
/// to hear of.
#[derive(Clone, Debug)]
pub struct Leases(Arc<Mutex<Book>>);

/// For the driver.
impl Leases {
    /// Takes an ask or a grant ahead of the core, which is to get a copy of it later.
    pub fn handle(&self, now: Time, from: Peer, message: &Message) -> Renewals {
        let Body::Lease(message) = &message.0 else { return Renewals::default() };
        self.book().handle(now, from, message)
    }

    /// When it next needs a tick.
    pub fn poll_timeout(&self) -> Option<Time> {
        let book = self.book();
        book.held.as_ref().map(|held| held.next_ask + book.lease / CORE_LATENESS_A_LEASE)
    }

    /// Asks for the lease, if the core is late with that.
    pub fn tick(&self, now: Time) -> Renewals {
        if self.poll_timeout().is_some_and(|due| due <= now) {
            self.book().ask(now, false)
        } else {
            Renewals::default()
        }
    }

    /// On the root. No grant will outlast this time, at which another root may start commands.
    pub fn hold_run_until(&self, expiry: Time) -> Renewals {
        let (book, mut renewals) = (&mut *self.book(), Renewals::default());
        book.root_expiry = expiry;
        renewals.send(book.children.answer_all(book.lease, expiry));
        renewals
    }
}

/// For the core.
impl Leases {
    pub(crate) fn of_root(lease: Time) -> Self {
        Self::new(lease, None)
    }

    pub(super) fn of_child(now: Time, lease: Time, root: Peer) -> Self {
        Self::new(lease, Some(Held::new(now, lease, root)))
    }

    fn new(lease: Time, held: Option<Held>) -> Self {
        Self(Arc::new(Mutex::new(Book { lease, held, root_expiry: Time::MAX, children: Children::default() })))
    }

    fn book(&self) -> MutexGuard<'_, Book> {
        self.0.lock().expect("nothing panics under it")
    }

    pub(super) fn expiry(&self) -> Time {
        self.book().held.as_ref().map_or(Time::MAX, Held::expiry)
    }

    /// Until when commands may run.
    pub(super) fn granted(&self) -> Option<Time> {
        self.book().held.as_ref()?.granted()
    }

    pub(super) fn next_ask(&self) -> Time {
        self.book().held.as_ref().map_or(Time::MAX, |held| held.next_ask)
    }

    pub(super) fn ask(&self, now: Time, working: bool) -> Renewals {
        let mut book = self.book();
        book.held.iter_mut().for_each(|held| held.core_seen_at = now);
        book.ask(now, working)
    }

    pub(super) fn on_message(&self, now: Time, from: Peer, message: &Lease) -> Renewals {
        let mut book = self.book();
        let renewals = book.handle(now, from, message);
        if let Lease::Ask { sent, .. } = *message {
            book.children.note_seen(from.id, sent);
        }
        renewals
    }

    pub(super) fn on_adopted(&self, parent: Peer, length: Time) {
        self.book().held.iter_mut().for_each(|held| held.on_adopted(parent, length));
    }

    /// From now on this engine's lease gets no longer, and it grants none.
    pub(super) fn give_up(&self) {
        self.book().held.iter_mut().for_each(|held| held.is_given_up = true);
    }

    /// The engine has been ordered, and may ask before the core gets to its greeting.
    pub(crate) fn expect(&self, engine: EngineId) {
        self.book().children.expect(engine);
    }

    pub(super) fn adopt(&self, engine: EngineId, now: Time) {
        self.book().children.adopt(engine, now);
    }

    /// What tells a child that has just been adopted so.
    pub(super) fn adoption(&self, engine: EngineId) -> Lease {
        let book = self.book();
        Lease::Adopt { length: book.children.grantable(engine, book.lease, book.limit()) }
    }

    /// Grants it no more. Gives the time from which its last lease counts.
    pub(crate) fn close(&self, engine: EngineId) -> Time {
        self.book().children.close(engine)
    }

    /// It is a child no longer.
    pub(super) fn disown(&self, engine: EngineId) {
        self.book().children.disown(engine);
    }

    pub(crate) fn forget(&self, engine: EngineId) {
        self.book().children.forget(engine);
    }

    /// Whether an ask that the core has yet to see told of progress.
    pub(super) fn take_progress(&self, engine: EngineId) -> bool {
        self.book().children.take_progress(engine)
    }

    /// The child that follows this one, or the first, in the order in which they were last heard.
    pub(super) fn heard_after(&self, last: Option<(Time, EngineId)>) -> Option<(Time, EngineId)> {
        self.book().children.heard_after(last)
    }

    /// Disowns a child that has certainly stopped, if there is one.
    pub(super) fn take_expired(&self, now: Time) -> Option<EngineId> {
        let book = &mut *self.book();
        book.children.take_expired(now, book.lease)
    }
}
