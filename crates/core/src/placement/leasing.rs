//! Keeps this engine's lease and its children's.

use super::lease::{Grantor, Grants, Held};
use super::{Child, Placement, Purpose};
use crate::wire::{Body, Lease, ToRoot};
use crate::{Action, EngineId, Peer, Time};
use std::collections::BTreeSet;

/// So that three asks in a row can go unanswered.
const ASKS_A_LEASE: u32 = 4;
/// For an engine with children. Its renewals take time to reach the deepest, so they start out fresher.
pub(super) const PARENT_ASKS_A_LEASE: u32 = 2 * ASKS_A_LEASE;
/// An engine is about to lapse when it has less than this share of a lease left.
const LAST_MOMENTS_A_LEASE: u32 = 100;

impl Placement {
    pub fn own_expiry(&self) -> Time {
        self.lease.as_ref().map_or(Time::MAX, Held::expiry)
    }

    pub(super) fn is_about_to_lapse(&self) -> bool {
        self.own_expiry().saturating_sub(self.now) < self.lease_length / LAST_MOMENTS_A_LEASE
    }

    pub fn expire_leases(&mut self) {
        self.end_notice_if_due();
        if self.grants.take_root_renewal() {
            self.answer_all();
        }
        let (now, lease) = (self.now, self.lease_length);
        if now >= self.next_expiry {
            while let Some(engine) = self.grants.take_expired(now, lease) {
                self.lose_child(engine, "its lease ran out".into(), true);
            }
            self.next_expiry = self.grants.heard_after(None).map_or(Time::MAX, |(heard, _)| heard + lease);
        }
    }

    /// Root only: the coordinator has a part in its grants.
    pub fn share_grants(&mut self, grants: Grants) {
        self.grants = grants;
    }

    pub fn grantor(&self) -> Option<Grantor> {
        self.outbox.is_root().then(|| Grantor { grants: self.grants.clone(), lease: self.lease_length })
    }

    pub(super) fn beat_interval(&self) -> Time {
        self.lease_length / ASKS_A_LEASE
    }

    pub fn is_beat_due(&self) -> bool {
        self.now >= self.next_beat
    }

    pub(super) fn note_lapse(&mut self) {
        if self.is_beat_due() && self.now + self.beat_interval() >= self.next_beat + self.lease_length {
            self.lapsed_at = Some(self.now);
        }
    }

    /// Whether this engine has stood still for so long that its guard has stopped its commands. Only a root outlives that.
    pub fn has_lapsed_since(&self, time: Time) -> bool {
        self.lapsed_at >= Some(time)
    }

    /// The same, for a pause that also began after that time. The guard refuses every start just after one.
    pub fn has_lapsed_wholly_since(&self, time: Time) -> bool {
        self.has_lapsed_since(time + self.lease_length / 2)
    }

    /// `busy` says whether this engine has itself made progress since the last beat.
    pub fn beat(&mut self, busy: bool) {
        self.next_beat = self.now + self.beat_interval();
        for (_, child) in self.children.iter_mut().filter(|(engine, _)| self.grants.take_progress(**engine)) {
            (child.working, child.worked_at) = (true, self.now);
        }
        self.relieve_still_pools();
        self.preempt_pools();
        self.release_unused_members();
        self.end_long_waits_for_runners();
        let working = self.children.iter_mut().filter(|(_, child)| child.working).map(|(&engine, child)| {
            child.working = false;
            engine
        });
        let root = (busy && self.outbox.is_root()).then_some(self.outbox.me.id);
        let working: Vec<EngineId> = working.chain(root).collect();
        let busy = busy || !working.is_empty();
        if !working.is_empty() {
            self.outbox.tell_root(ToRoot::Working(working));
        }
        if self.outbox.is_root() {
            // The guard stops the root's own commands if it freezes.
            return self.outbox.act(Action::LeaseUntil(self.now + self.lease_length));
        }
        if self.leaving && !self.wants.is_empty() {
            self.outbox.tell_root(ToRoot::Leaving);
        }
        if let Some(granted) = self.lease.as_ref().and_then(Held::granted) {
            self.outbox.act(Action::LeaseUntil(granted));
        }
        self.outbox.send(self.parent, Body::Lease(Lease::Ask { sent: self.now, working: busy }));
        self.next_extra_ask =
            if self.children.is_empty() { Time::MAX } else { self.now + self.lease_length / PARENT_ASKS_A_LEASE };
        let kin = |id: &EngineId| [self.outbox.root.id, self.parent.id].contains(id) || self.children.contains_key(id);
        let strangers: Vec<EngineId> = self.peers.iter().copied().filter(|id| !kin(id)).collect();
        if !strangers.is_empty() {
            self.outbox.tell_root(ToRoot::WhoIsGone(strangers));
        }
    }

    pub fn ask_between_beats(&mut self) {
        if self.now >= self.next_extra_ask {
            self.next_extra_ask = Time::MAX;
            self.outbox.send(self.parent, Body::Lease(Lease::Ask { sent: self.now, working: false }));
        }
    }

    pub(super) fn add_child(&mut self, peer: Peer, purpose: Purpose) {
        self.grants.adopt(peer.id, self.now);
        self.next_expiry = self.next_expiry.min(self.now + self.lease_length);
        self.children.insert(
            peer.id,
            Child {
                peer,
                purpose,
                plans: BTreeSet::new(),
                arguments: Default::default(),
                working: false,
                worked_at: self.now,
                may_hold: false,
                is_silent: false,
            },
        );
        self.note_heard(peer.id);
    }

    pub(super) fn adopt(&mut self, peer: Peer, purpose: Purpose) {
        self.add_child(peer, purpose);
        self.outbox.send(peer, Body::Lease(self.grants.adoption(peer.id, self.lease_length, self.own_expiry())));
    }

    pub(super) fn take_child(&mut self, engine: EngineId) -> Option<Child> {
        let child = self.children.remove(&engine)?;
        self.grants.disown(engine);
        // The root has yet to ask when it was last heard.
        if !self.outbox.is_root() {
            self.grants.forget(engine);
        }
        Some(child)
    }

    /// The root keeps the lease of an engine that has no parent yet.
    pub fn keep_idle(&mut self, peer: Peer) {
        self.add_child(peer, Purpose::Idle);
    }

    pub fn stop_keeping_idle(&mut self, engine: EngineId) {
        if self.children.get(&engine).is_some_and(|child| child.purpose == Purpose::Idle) {
            self.take_child(engine);
        }
    }

    /// Its wait is about to end, so none of its items need give way.
    pub fn excuse_child(&mut self, engine: EngineId) {
        self.children.entry(engine).and_modify(|child| child.worked_at = self.now);
    }

    pub fn on_lease(&mut self, from: Peer, message: Lease) {
        match message {
            Lease::Adopt { length } => {
                self.parent = from;
                self.lease.iter_mut().for_each(|lease| lease.on_adopted(length));
                self.beat(false);
                if self.leaving {
                    self.leave();
                }
            }
            Lease::Ask { sent, working } => {
                let Some(child) = self.children.get_mut(&from.id) else { return };
                self.grants.on_ask(from.id, self.now, sent);
                if working {
                    (child.working, child.worked_at) = (true, self.now);
                }
                self.answer(from.id);
                self.note_heard(from.id);
            }
            Lease::Grant { sent, length } => {
                // A parent echoes `sent`, so if that is in the future there is no telling which end is at fault.
                let counts = from.id == self.parent.id && sent <= self.now;
                let lease = self.lease.as_mut().filter(|_| counts);
                if lease.is_some_and(|lease| lease.extend(sent, length)) {
                    self.outbox.act(Action::LeaseUntil(self.own_expiry()));
                    self.answer_all();
                    self.send_wants();
                }
            }
            Lease::Dismiss { is_place_wanted } => self.on_dismissed(is_place_wanted),
            Lease::Recall => {
                self.recall_holders();
                self.events.push_back(super::Event::Recalled);
            }
            Lease::Empty => self.on_empty(from.id),
            Lease::Leaving => self.vacate(from.id),
            Lease::Retiring => self.on_retiring(from.id),
            Lease::OutOfTime => self.on_out_of_time(from.id),
            Lease::ShortOfDisk => self.on_short_of_disk(from.id),
        }
    }

    /// This engine's own lease has got longer. Without a second answer, staleness would add up with depth.
    fn answer_all(&mut self) {
        Vec::from_iter(self.children.keys().copied()).into_iter().for_each(|id| self.answer(id));
    }

    fn answer(&mut self, engine: EngineId) {
        if let Some(grant) = self.grants.answer(engine, self.lease_length, self.own_expiry()) {
            self.outbox.send(self.children[&engine].peer, Body::Lease(grant));
        }
    }
}
