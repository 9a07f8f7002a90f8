//! The two ends of a lease.
//!
//! A child counts a grant from when it sent the ask, and its parent from when it received it, so the child always
//! stops first. A grant never outlasts the parent's own lease, so a whole subtree stops within one lease.
//! A root that can be replaced has such a lease too: it counts from when the run was last known to be the root's.
//!
//! What is left of the parent's lease counts from the latest time at which the ask can have been sent. Counting from its
//! arrival would take each ask's delay from every lease below it.

use crate::wire::{Body, Lease};
use crate::{EngineId, Message, Time};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Bound;
use std::sync::{Arc, Mutex, MutexGuard};

/// As many as a child sends in a lease.
const ARRIVALS_MAX: usize = super::leasing::PARENT_ASKS_A_LEASE as usize;

/// The child's end.
#[derive(Debug)]
pub(super) struct Held {
    born: Time,
    expiry: Time,
    /// Whether a parent has vouched for that. Until then it only says how long the engine waits for one.
    is_granted: bool,
}

impl Held {
    pub fn new(now: Time, lease: Time) -> Self {
        Self { born: now, expiry: now + lease, is_granted: false }
    }

    pub fn expiry(&self) -> Time {
        self.expiry
    }

    /// Until when commands may run.
    pub fn granted(&self) -> Option<Time> {
        self.is_granted.then_some(self.expiry)
    }

    /// Says whether more has been granted than before.
    pub fn extend(&mut self, sent: Time, length: Time) -> bool {
        let is_more = self.granted() < Some(sent + length);
        if is_more {
            (self.expiry, self.is_granted) = (sent + length, true);
        }
        is_more
    }

    /// An adoption comes before any work, and answers no ask, so its grant counts from the engine's start.
    pub fn on_adopted(&mut self, length: Time) {
        self.extend(self.born, length);
    }
}

/// The parent's end.
#[derive(Debug, Default)]
struct Granted {
    /// When the latest ask arrived, or the child was adopted.
    heard: Time,
    /// When the child says that it sent that ask, and the most that it has been granted for it.
    ask: Option<(Time, Time)>,
    /// When each of the asks before that was sent, on the child's clock, and when it was heard. The oldest is first.
    arrivals: VecDeque<(Time, Time)>,
    /// Whether it may be granted more.
    is_open: bool,
    /// Whether an ask that only the [`Grantor`] has seen told of progress.
    has_worked: bool,
}

impl Granted {
    /// When the latest ask had certainly been sent, on this engine's clock. An earlier one that came more quickly gives a
    /// closer bound. Only those of the last lease count, so that a difference between the clocks can't build up.
    fn asked_by(&self, lease: Time) -> Time {
        let Some((latest, _)) = self.ask else { return self.heard };
        let recent = self.arrivals.iter().filter(|(_, heard)| self.heard - *heard < lease);
        recent.map(|&(sent, heard)| heard.saturating_add(latest - sent)).fold(self.heard, Time::min)
    }
}

#[derive(Debug, Default)]
struct Book {
    leases: BTreeMap<EngineId, Granted>,
    /// The children, by `heard`. An engine that has yet to greet the root isn't one.
    children: BTreeSet<(Time, EngineId)>,
    /// See [`Grantor::hold_run_until`].
    root_expiry: Option<Time>,
    /// Whether that has moved since the core last looked.
    is_root_renewed: bool,
}

impl Book {
    /// Asks may come twice, and in any order. Says whether this one is news.
    fn on_ask(&mut self, engine: EngineId, now: Time, sent: Time) -> bool {
        let is_news = |it: &&mut Granted| it.is_open && it.ask.is_none_or(|(latest, _)| latest < sent);
        let Some(granted) = self.leases.get_mut(&engine).filter(is_news) else { return false };
        let is_child = self.children.remove(&(granted.heard, engine));
        if granted.arrivals.len() == ARRIVALS_MAX {
            granted.arrivals.pop_front();
        }
        granted.arrivals.extend(granted.ask.map(|(sent, _)| (sent, granted.heard)));
        (granted.heard, granted.ask) = (granted.heard.max(now), Some((sent, Time::ZERO)));
        self.children.extend(is_child.then_some((granted.heard, engine)));
        true
    }

    fn grantable(&self, engine: EngineId, lease: Time, own_expiry: Time) -> Option<Time> {
        let granted = self.leases.get(&engine).filter(|it| it.is_open)?;
        let own_expiry = own_expiry.min(self.root_expiry.unwrap_or(Time::MAX));
        Some(lease.min(own_expiry.saturating_sub(granted.asked_by(lease))))
    }

    fn answer(&mut self, engine: EngineId, lease: Time, own_expiry: Time) -> Option<Lease> {
        let length = self.grantable(engine, lease, own_expiry)?;
        let (sent, most) = self.leases.get_mut(&engine)?.ask.as_mut().filter(|(_, most)| *most < length)?;
        *most = length;
        Some(Lease::Grant { sent: *sent, length })
    }
}

/// The parent's ends of all its leases. A [`Grantor`] shares them, so any may be renewed between two calls, and at a
/// time that the core has yet to hear of.
#[derive(Clone, Debug, Default)]
pub(crate) struct Grants(Arc<Mutex<Book>>);

impl Grants {
    fn book(&self) -> MutexGuard<'_, Book> {
        self.0.lock().expect("nothing panics under it")
    }

    /// The engine has been ordered, and may ask before the core gets to its greeting.
    pub fn expect(&self, engine: EngineId) {
        self.book().leases.entry(engine).or_insert(Granted { is_open: true, ..Granted::default() });
    }

    pub(super) fn adopt(&self, engine: EngineId, now: Time) {
        let mut book = self.book();
        let before = book.leases.get(&engine).map_or(now, |it| it.heard);
        book.children.remove(&(before, engine));
        book.children.insert((before.max(now), engine));
        book.leases.insert(engine, Granted { heard: before.max(now), is_open: true, ..Granted::default() });
    }

    /// Grants it no more. Gives the time from which its last lease counts.
    pub fn close(&self, engine: EngineId) -> Time {
        self.book().leases.get_mut(&engine).map_or(Time::ZERO, |granted| {
            granted.is_open = false;
            granted.heard
        })
    }

    /// It is a child no longer.
    pub(super) fn disown(&self, engine: EngineId) {
        let heard = self.close(engine);
        self.book().children.remove(&(heard, engine));
    }

    pub fn forget(&self, engine: EngineId) {
        self.disown(engine);
        self.book().leases.remove(&engine);
    }

    pub(super) fn on_ask(&self, engine: EngineId, now: Time, sent: Time) {
        let mut book = self.book();
        book.on_ask(engine, now, sent);
        book.leases.entry(engine).and_modify(|it| it.has_worked &= it.ask.is_some_and(|(latest, _)| sent < latest));
    }

    /// The answer to the latest ask, if that is more than the child already has.
    pub(super) fn answer(&self, engine: EngineId, lease: Time, own_expiry: Time) -> Option<Lease> {
        self.book().answer(engine, lease, own_expiry)
    }

    /// What tells a child that has just been adopted so.
    pub(super) fn adoption(&self, engine: EngineId, lease: Time, own_expiry: Time) -> Lease {
        Lease::Adopt { length: self.book().grantable(engine, lease, own_expiry).unwrap_or_default() }
    }

    pub(super) fn take_root_renewal(&self) -> bool {
        std::mem::take(&mut self.book().is_root_renewed)
    }

    pub(super) fn take_progress(&self, engine: EngineId) -> bool {
        self.book().leases.get_mut(&engine).is_some_and(|it| std::mem::take(&mut it.has_worked))
    }

    /// The child that follows this one, or the first, in the order in which they were last heard.
    pub(super) fn heard_after(&self, last: Option<(Time, EngineId)>) -> Option<(Time, EngineId)> {
        self.book().children.range((last.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded)).next().copied()
    }

    /// Disowns a child that has certainly stopped, if there is one.
    pub(super) fn take_expired(&self, now: Time, lease: Time) -> Option<EngineId> {
        let mut book = self.book();
        let &(_, engine) = book.children.first().filter(|(heard, _)| *heard + lease <= now)?;
        book.children.pop_first();
        book.leases.entry(engine).and_modify(|granted| granted.is_open = false);
        Some(engine)
    }
}

/// Renews the leases of the root's children from any thread, however busy its core is.
#[derive(Clone, Debug)]
pub struct Grantor {
    pub(super) grants: Grants,
    pub(super) lease: Time,
}

impl Grantor {
    /// No grant will outlast this time, at which another root may start commands. Says whether the core needs a tick, to
    /// give its children the rest of what they asked for.
    pub fn hold_run_until(&self, expiry: Time) -> bool {
        let mut book = self.grants.book();
        (book.root_expiry, book.is_root_renewed) = (Some(expiry), !book.children.is_empty());
        book.is_root_renewed
    }

    /// The grant to send back, if the message asks for one and may have it. The core is to get a copy of the ask later.
    pub fn answer(&self, now: Time, from: EngineId, message: &Message) -> Option<Message> {
        let Body::Lease(Lease::Ask { sent, working }) = message.0 else { return None };
        let mut book = self.grants.book();
        if book.on_ask(from, now, sent) {
            book.leases.entry(from).and_modify(|granted| granted.has_worked |= working);
        }
        book.answer(from, self.lease, Time::MAX).map(|grant| Message(Body::Lease(grant)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LEASE: Time = Time::from_secs(10);
    const CHILD: EngineId = 1;

    fn at(seconds: u64) -> Time {
        Time::from_secs(seconds)
    }

    fn parent() -> Grants {
        let grants = Grants::default();
        grants.adopt(CHILD, at(0));
        grants
    }

    fn answer(parent: &Grants, own_expiry: Time) -> Option<(Time, Time)> {
        let Lease::Grant { sent, length } = parent.answer(CHILD, LEASE, own_expiry)? else {
            panic!("it isn't a grant")
        };
        Some((sent, length))
    }

    fn expiry(parent: &Grants) -> Time {
        parent.heard_after(None).unwrap().0 + LEASE
    }

    fn is_granted_aside(grants: &Grants, now: Time) -> bool {
        let ask = Message(Body::Lease(Lease::Ask { sent: now, working: false }));
        Grantor { grants: grants.clone(), lease: LEASE }.answer(now, CHILD, &ask).is_some()
    }

    #[test]
    fn a_child_stops_before_its_parent_gives_it_up() {
        let (mut child, parent) = (Held::new(at(0), LEASE), parent());
        parent.on_ask(CHILD, at(5), at(3));
        let (sent, length) = answer(&parent, Time::MAX).unwrap();
        assert!(child.extend(sent, length));
        assert_eq!((child.expiry(), expiry(&parent)), (at(13), at(15)));
    }

    #[test]
    fn neither_end_repeats_itself() {
        let (mut held, parent) = (Held::new(Time::ZERO, LEASE), parent());
        parent.on_ask(CHILD, LEASE / 2, LEASE / 2);
        let (sent, length) = answer(&parent, Time::MAX).unwrap();
        assert_eq!(answer(&parent, Time::MAX), None);
        assert!(held.extend(sent, length) && !held.extend(sent, length));
    }

    #[test]
    fn a_late_copy_of_an_ask_changes_nothing() {
        let parent = parent();
        [(1, 1), (2, 2), (6, 1), (7, 2)].into_iter().for_each(|(now, sent)| parent.on_ask(CHILD, at(now), at(sent)));
        assert_eq!((answer(&parent, Time::MAX), expiry(&parent)), (Some((at(2), LEASE)), at(12)));
    }

    #[test]
    fn a_grant_follows_the_parents_own_lease() {
        let parent = parent();
        parent.on_ask(CHILD, at(5), at(5));
        assert_eq!(answer(&parent, at(8)), Some((at(5), at(3))));
        assert_eq!(answer(&parent, at(8)), None);
        assert_eq!(answer(&parent, at(30)), Some((at(5), LEASE)));
    }

    #[test]
    fn a_late_ask_is_granted_all_of_the_parents_lease_but_the_quickest_recent_delay() {
        let parent = parent();
        // The child's clock is 100 s ahead. Its first ask takes 1 s, and the others 4 s.
        parent.on_ask(CHILD, at(2), at(101));
        parent.on_ask(CHILD, at(7), at(103));
        assert_eq!(answer(&parent, at(12)), Some((at(103), at(8))));
        parent.on_ask(CHILD, at(12), at(108));
        assert_eq!(answer(&parent, at(17)), Some((at(108), at(5))));
    }

    #[test]
    fn a_grant_ends_before_another_root_could_start_commands() {
        let grantor = Grantor { grants: parent(), lease: LEASE };
        let ask = Message(Body::Lease(Lease::Ask { sent: at(2), working: false }));
        grantor.hold_run_until(at(10));
        let grant = grantor.answer(at(2), CHILD, &ask).unwrap().0;
        assert!(matches!(grant, Body::Lease(Lease::Grant { length, .. }) if length == at(8)));
        assert_eq!(answer(&grantor.grants, Time::MAX), None);
        assert!(grantor.hold_run_until(at(13)) && grantor.grants.take_root_renewal());
        assert_eq!(answer(&grantor.grants, Time::MAX), Some((at(2), LEASE)));
        assert!(!is_granted_aside(&grantor.grants, at(13)));
    }

    #[test]
    fn an_engine_that_starts_late_stops_before_another_root_could_start_commands() {
        let grantor = Grantor { grants: Grants::default(), lease: LEASE };
        grantor.hold_run_until(at(10));
        let mut child = Held::new(at(2), LEASE);
        assert_eq!(child.granted(), None);
        grantor.grants.adopt(CHILD, at(3));
        let Lease::Adopt { length } = grantor.grants.adoption(CHILD, LEASE, Time::MAX) else { panic!("no adoption") };
        child.on_adopted(length);
        assert_eq!((child.granted(), child.expiry()), (Some(at(9)), at(9)));
    }

    #[test]
    fn an_adoption_takes_nothing_from_an_engine_that_has_waited_long() {
        let mut child = Held::new(at(0), LEASE);
        child.extend(at(20), LEASE);
        child.on_adopted(LEASE);
        assert_eq!(child.granted(), Some(at(30)));
    }

    #[test]
    fn a_core_whose_clock_is_behind_counts_from_the_grantors_last_grant() {
        let grants = Grants::default();
        assert!(!is_granted_aside(&grants, at(1)));
        grants.expect(CHILD);
        assert!(is_granted_aside(&grants, at(8)));
        grants.adopt(CHILD, at(2));
        assert_eq!(grants.take_expired(at(17), LEASE), None);
        assert_eq!(grants.take_expired(at(18), LEASE), Some(CHILD));
        assert!(!is_granted_aside(&grants, at(18)));
    }
}
