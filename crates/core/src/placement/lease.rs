//! The two ends of a lease.
//!
//! A child counts a grant from when it sent the ask, and its parent from when it received it, so the child always
//! stops first. A grant never outlasts the parent's own lease, so a whole subtree stops within one lease.

use crate::Time;

/// The child's end.
#[derive(Debug)]
pub(super) struct Held {
    expiry: Time,
}

impl Held {
    pub fn new(now: Time, lease: Time) -> Self {
        Self { expiry: now + lease }
    }

    pub fn expiry(&self) -> Time {
        self.expiry
    }

    /// Says whether the lease got longer.
    pub fn extend(&mut self, sent: Time, length: Time) -> bool {
        let before = self.expiry;
        self.expiry = before.max(sent + length);
        self.expiry > before
    }
}

/// The parent's end.
#[derive(Debug)]
pub(super) struct Granted {
    /// When the latest ask arrived, or the child was adopted.
    heard: Time,
    /// When the child says that it sent that ask, and the most that it has been granted for it.
    ask: Option<(Time, Time)>,
}

impl Granted {
    pub fn new(now: Time) -> Self {
        Self { heard: now, ask: None }
    }

    /// Asks may come twice, and in any order.
    pub fn on_ask(&mut self, now: Time, sent: Time) {
        if self.ask.is_none_or(|(latest, _)| latest < sent) {
            (self.heard, self.ask) = (now, Some((sent, Time::ZERO)));
        }
    }

    /// The answer to the latest ask, as `sent` and a length, if that is more than the child already has.
    pub fn answer(&mut self, lease: Time, own_expiry: Time) -> Option<(Time, Time)> {
        let length = lease.min(own_expiry.saturating_sub(self.heard));
        let (sent, granted) = self.ask.as_mut().filter(|(_, granted)| *granted < length)?;
        *granted = length;
        Some((*sent, length))
    }

    /// By when the child has certainly stopped.
    pub fn expiry(&self, lease: Time) -> Time {
        self.heard + lease
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LEASE: Time = Time::from_secs(10);

    fn at(seconds: u64) -> Time {
        Time::from_secs(seconds)
    }

    #[test]
    fn a_child_stops_before_its_parent_gives_it_up() {
        let (mut child, mut parent) = (Held::new(at(0), LEASE), Granted::new(at(0)));
        parent.on_ask(at(5), at(3));
        let (sent, length) = parent.answer(LEASE, Time::MAX).unwrap();
        assert!(child.extend(sent, length));
        assert_eq!((child.expiry(), parent.expiry(LEASE)), (at(13), at(15)));
    }

    #[test]
    fn neither_end_repeats_itself() {
        let lease = Time::from_secs(10);
        let (mut held, mut granted) = (Held::new(Time::ZERO, lease), Granted::new(Time::ZERO));
        granted.on_ask(lease / 2, lease / 2);
        let (sent, length) = granted.answer(lease, Time::MAX).unwrap();
        assert_eq!(granted.answer(lease, Time::MAX), None);
        assert!(held.extend(sent, length) && !held.extend(sent, length));
    }

    #[test]
    fn a_late_copy_of_an_ask_changes_nothing() {
        let mut parent = Granted::new(at(0));
        [(1, 1), (2, 2), (6, 1), (7, 2)].into_iter().for_each(|(now, sent)| parent.on_ask(at(now), at(sent)));
        assert_eq!((parent.answer(LEASE, Time::MAX), parent.expiry(LEASE)), (Some((at(2), LEASE)), at(12)));
    }

    #[test]
    fn a_grant_follows_the_parents_own_lease() {
        let mut parent = Granted::new(at(0));
        parent.on_ask(at(5), at(5));
        assert_eq!(parent.answer(LEASE, at(8)), Some((at(5), at(3))));
        assert_eq!(parent.answer(LEASE, at(8)), None);
        assert_eq!(parent.answer(LEASE, at(30)), Some((at(5), LEASE)));
    }
}
