//! What must hold, whatever fails. A broken promise panics.

use super::root::{OWN_FAILURE, Root};
use super::world::World;
use offshoot_core::{Outcome, Status};
use offshoot_custody::{BY_HAND, TAKEN_OVER};
use std::cell::Cell;
use std::time::Duration;

#[derive(Default)]
pub struct Promises {
    pub was_cancelled: Cell<bool>,
    pub was_resumed_by_hand: Cell<bool>,
    /// When a cancel was confirmed, unless a resume has followed.
    pub cancelled_at: Cell<Option<Duration>>,
    /// When the last root that was started told the store of its ending, unless a resume has followed its start.
    ended_at: Cell<Option<(Duration, usize)>>,
    resumed_at: Cell<Duration>,
    /// When a root by hand took the run, unless the service has one of its own to come.
    left_at: Cell<Option<Duration>>,
    /// The run has been submitted or resumed, and no root has taken it since.
    has_had_its_root: Cell<bool>,
}

impl Promises {
    pub fn note_resume(&self, world: &World) {
        self.resumed_at.set(world.tasks.now());
        self.has_had_its_root.set(false);
        _ = (self.cancelled_at.take(), self.ended_at.take(), self.left_at.take());
    }

    pub fn note_root_ending(&self, world: &World, root: &Root) {
        let roots = world.roots.borrow();
        let is_last = roots.last().is_some_and(|last| std::ptr::eq(&**last, root));
        let is_alone = roots.iter().all(|other| other.process.is_dead.get() || std::ptr::eq(&**other, root));
        if is_last && is_alone && self.resumed_at.get() < root.started_at {
            self.ended_at.set(Some((world.tasks.now(), roots.len())));
        }
    }

    pub fn note_fence(&self, world: &World, root: &Root) {
        if root.term.starts_with(BY_HAND) {
            self.left_at.set(self.has_had_its_root.get().then(|| world.tasks.now()));
        } else {
            // A restored row may be from before any root, or from just after a resume.
            let may_not_know = world.restores.get() > 0;
            assert!(self.left_at.get().is_none() || may_not_know, "the run was taken back unasked");
            self.has_had_its_root.update(|had| had || root.started_at > self.resumed_at.get());
        }
    }

    /// For a root that is to run `main`, in a term whose supervisor began at that time.
    pub fn check_start(&self, world: &World, began_at: Duration) {
        assert!(self.cancelled_at.get().is_none_or(|time| time >= began_at), "a cancelled run got a root");
        let has_ended =
            self.ended_at.get().is_some_and(|(time, roots)| time < began_at && roots == world.roots.borrow().len());
        assert!(!has_ended || self.was_resumed_by_hand.get(), "a run that had ended got a root unasked");
    }

    /// For a supervisor that began at that time.
    pub fn check_death(&self, world: &World, began_at: Duration) {
        let has_root_since = |time| world.roots.borrow().iter().any(|root| root.started_at >= time);
        let was_parked = world.record.borrow().parked_at().is_some_and(|at| at < began_at && !has_root_since(at));
        assert!(!was_parked, "a root that was parked has cost a resume");
    }

    /// Promise 5, between roots.
    pub fn check_leases(&self, world: &World) {
        let roots = world.roots.borrow();
        for (later, since) in roots.iter().filter_map(|root| Some((root, root.commands_since.get()?))) {
            let mut earlier = roots.iter().filter(|root| root.incarnation < later.incarnation);
            assert!(earlier.all(|root| root.granted_until.get() <= since), "two roots' commands overlap");
        }
    }

    pub fn check_ending(&self, world: &World, Outcome { status, message, .. }: &Outcome) {
        let is_right = match status {
            Status::Succeeded => world.record.borrow().has_succeeded,
            Status::Cancelled => self.was_cancelled.get(),
            Status::Failed if message == OWN_FAILURE => true,
            // Without a prompt answer from the store, the root's own words for that stand.
            Status::Failed => {
                self.was_resumed_by_hand.get() && (message == TAKEN_OVER || message.contains("taken over"))
            }
            _ => false,
        };
        assert!(is_right, "the run ended wrongly: {status:?}, {message:.40}");
    }
}
