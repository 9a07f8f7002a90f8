//! An engine's own lease and those that it grants, which any thread can renew, however busy the core is.
//!
//! A child counts a grant from when it sent the ask, and its parent from when it received it, so the child always
//! stops first. An engine's *contact* ends a lease after the latest ask that its parent has answered.
//!
//! **No engine's lease outlasts its own contact, or that of any engine above it.** So whichever link is cut, all below it
//! stops within one lease, and before the parent gives up. A lease is granted in two ways, which each keep to that:
//!
//! - By the parent, up to the end of its own lease. That needs only the tree's links, but the delays of all levels add up.
//! - By the root, to a deep engine, up to the earliest end of the contacts that those above it have *vouched* for. That
//!   takes four messages from any ask, whatever the depth.
//!
//! No grant outlasts the time at which another root could start commands. Clocks needn't agree: a time is carried from
//! one to another by a bound that errs towards a shorter lease.

mod asks;
mod children;
mod held;
mod root_clock;
#[cfg(test)]
mod tests;
mod tree;

use crate::wire::{Body, Lease};
use crate::{EngineId, Message, Peer, Time};
use children::Children;
use held::Held;
use std::sync::{Arc, Mutex, MutexGuard};
use tree::Tree;

/// So that three asks in a row can go unanswered.
pub(super) const ASKS_A_LEASE: u32 = 4;
/// For an engine that vouches. Its renewals have further to go, so they start out fresher.
const FREQUENT_ASKS_A_LEASE: u32 = 2 * ASKS_A_LEASE;
/// From this depth on the root grants too. Above it, the parent's way is shorter.
const DEEP_MIN: u32 = 3;
/// An ask is made for a core that is late with it by this share of a lease.
const CORE_LATENESS_A_LEASE: u32 = 32;
/// A core that has stood still for this many leases, and for this long at least, is stuck. Its lease is let run out, so
/// that its work is done elsewhere.
const STUCK_LEASES: u32 = 3;
const STUCK_TIME_MIN: Time = Time::from_secs(30);

/// A root is *unsure* once less than this share of a lease is left of its hold on the run. Its guard and its engines stop
/// their commands a little early.
const UNSURE_A_LEASE: u32 = 8;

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
    /// When the root was last made sure again.
    unsure_until: Option<Time>,
    /// A lease after the last beat of the root's core.
    beat_expiry: Time,
    children: Children,
    /// Only the root's has any engines.
    tree: Tree,
}

/// What a grant is made on.
#[derive(Clone, Copy)]
struct Terms {
    now: Time,
    lease: Time,
    /// It must end by then.
    limit: Time,
}

impl Book {
    fn terms(&self, now: Time) -> Terms {
        Terms { now, lease: self.lease, limit: self.held.as_ref().map_or(self.root_expiry, Held::expiry) }
    }

    fn is_unsure(&self, now: Time) -> bool {
        self.root_expiry.saturating_sub(now) < self.lease / UNSURE_A_LEASE
    }

    fn vouches(&self) -> bool {
        !self.children.is_empty() || self.held.as_ref().is_some_and(|held| held.depth >= DEEP_MIN)
    }

    fn ask(&mut self, now: Time, working: bool) -> Renewals {
        let (mut renewals, asks) =
            (Renewals::default(), if self.vouches() { FREQUENT_ASKS_A_LEASE } else { ASKS_A_LEASE });
        let Some(held) = &mut self.held else { return renewals };
        held.next_ask = now + self.lease / asks;
        let is_stuck = now >= held.core_seen_at + STUCK_TIME_MIN.max(self.lease * STUCK_LEASES);
        if !is_stuck && !held.is_over(now) {
            renewals.send([(held.parent, Lease::Ask { sent: now, working })]);
        }
        renewals
    }

    fn handle(&mut self, now: Time, from: Peer, message: &Lease) -> Renewals {
        let (mut renewals, terms) = (Renewals::default(), self.terms(now));
        match *message {
            _ if self.held.as_ref().is_some_and(|held| held.is_over(now)) => {}
            Lease::Ask { sent, working } => {
                self.children.on_ask(now, from, sent, working);
                renewals.send(self.children.answer(from.id, terms));
            }
            Lease::Vouch { sent, contact } => renewals.send(self.tree.on_vouch(terms, from, sent, contact)),
            // `sent` is an echo, so if that is in the future there is no telling which end is at fault.
            Lease::Grant { sent, length, at } if sent <= now && length <= self.lease => {
                return self.on_grant(now, from.id, sent, length, at);
            }
            _ => {}
        }
        renewals
    }

    fn on_grant(&mut self, now: Time, from: EngineId, sent: Time, length: Time, at: Time) -> Renewals {
        let (mut renewals, lease, vouches) = (Renewals::default(), self.lease, self.vouches());
        let Some(held) = self.held.as_mut().filter(|it| [it.parent.id, it.root.id].contains(&from)) else {
            return renewals;
        };
        if from == held.root.id {
            held.root_clock.note(now, at, lease);
        }
        let is_from_parent = from == held.parent.id;
        if is_from_parent && held.contact < sent + lease {
            held.contact = sent + lease;
            let contact = held.root_clock.earliest(now, held.contact, lease).unwrap_or_default();
            renewals.send(vouches.then_some((held.root, Lease::Vouch { sent: now, contact })));
        }
        let until = held.contact.min(sent + length);
        renewals.until = held.extend(until).then_some(until);
        // Without a second answer, each level would add the time between two asks. The root gives its own itself.
        if is_from_parent && renewals.until.is_some() {
            renewals.send(self.children.answer_all(Terms { now, lease, limit: until }));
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
    /// Takes a message that renews a lease ahead of the core, which is to get a copy of it later.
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

    /// On the root. Neither a grant nor a command of its own will outlast this time, at which another root may start
    /// commands. The core needs a tick if it [was unsure](Self::is_unsure).
    pub fn hold_run_until(&self, now: Time, expiry: Time) -> Renewals {
        let (book, mut renewals) = (&mut *self.book(), Renewals::default());
        if book.is_unsure(now) {
            book.unsure_until = Some(now);
        }
        book.root_expiry = expiry;
        renewals.until = Some(expiry.min(book.beat_expiry));
        let terms = book.terms(now);
        renewals.send(book.children.answer_all(terms).chain(book.tree.answer_all(terms)));
        renewals
    }

    /// Whether this is a root whose hold on the run is over, or nearly.
    pub fn is_unsure(&self, now: Time) -> bool {
        self.book().is_unsure(now)
    }
}

/// For the core.
impl Leases {
    pub(crate) fn was_unsure_since(&self, time: Time, now: Time) -> bool {
        let book = self.book();
        book.is_unsure(now) || book.unsure_until >= Some(time)
    }

    /// On the root, whose core is at work. Gives the time until which its own commands may run.
    pub(crate) fn beat(&self, now: Time) -> Time {
        let mut book = self.book();
        book.beat_expiry = book.beat_expiry.max(now + book.lease);
        book.beat_expiry.min(book.root_expiry)
    }

    pub(crate) fn of_root(lease: Time) -> Self {
        Self::new(lease, None)
    }

    pub(super) fn of_child(now: Time, lease: Time, root: Peer) -> Self {
        Self::new(lease, Some(Held::new(now, lease, root)))
    }

    fn new(lease: Time, held: Option<Held>) -> Self {
        Self(Arc::new(Mutex::new(Book {
            lease,
            held,
            root_expiry: Time::MAX,
            unsure_until: None,
            beat_expiry: Time::ZERO,
            children: Children::default(),
            tree: Tree::default(),
        })))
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

    pub(super) fn on_adopted(&self, parent: Peer, depth: u32, length: Time) {
        self.book().held.iter_mut().for_each(|held| held.on_adopted(parent, depth, length));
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

    /// The longest lease that may be granted now.
    pub(crate) fn grantable(&self, now: Time) -> Time {
        let Terms { lease, limit, .. } = self.book().terms(now);
        lease.min(limit.saturating_sub(now))
    }

    /// What tells a child that has just been adopted so.
    pub(super) fn adoption(&self, now: Time, engine: EngineId) -> Lease {
        let book = self.book();
        let depth = book.held.as_ref().map_or(0, |held| held.depth).saturating_add(1);
        Lease::Adopt { depth, length: book.children.grantable(engine, book.terms(now)) }
    }

    /// On the root: the engine has been given to a parent, which is `None` if that is the root.
    pub(crate) fn place(&self, engine: EngineId, parent: Option<EngineId>) {
        self.book().tree.place(engine, parent);
    }

    /// On the root: grants no more to it, or to any engine below it. Gives the time from which its last lease counts.
    pub(crate) fn close(&self, engine: EngineId) -> Time {
        let mut book = self.book();
        book.children.close(engine).max(book.tree.remove(engine))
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
