//! Keeps this engine's lease and its children's.

use super::lease::{ASKS_A_LEASE, Leases, Renewals};
use super::{Child, Placement, Purpose};
use crate::wire::{Body, Lease, ToRoot};
use crate::{Action, EngineId, Peer, Time};
use std::collections::BTreeSet;

/// An engine is about to lapse when it has less than this share of a lease left.
const LAST_MOMENTS_A_LEASE: u32 = 100;

impl Placement {
    pub fn own_expiry(&self) -> Time {
        self.leases.expiry()
    }

    pub(super) fn is_about_to_lapse(&self) -> bool {
        self.own_expiry().saturating_sub(self.now) < self.lease_length / LAST_MOMENTS_A_LEASE
    }

    pub fn expire_leases(&mut self) {
        let (now, lease) = (self.now, self.lease_length);
        if now >= self.next_expiry {
            while let Some(engine) = self.leases.take_expired(now) {
                self.lose_child(engine, "its lease ran out".into(), true);
            }
            self.next_expiry = self.leases.heard_after(None).map_or(Time::MAX, |(heard, _)| heard + lease);
        }
    }

    /// Root only: the coordinator has a part in its grants.
    pub fn share_leases(&mut self, leases: Leases) {
        self.leases = leases;
    }

    pub fn leases(&self) -> Leases {
        self.leases.clone()
    }

    /// The engine is ending. Gives the end of its lease, which gets no longer.
    pub fn give_up_lease(&mut self) -> Time {
        self.leases.give_up();
        self.own_expiry()
    }

    pub(super) fn beat_interval(&self) -> Time {
        self.lease_length / ASKS_A_LEASE
    }

    pub fn is_beat_due(&self) -> bool {
        self.now >= self.next_beat
    }

    pub(super) fn note_lapse(&mut self) {
        if self.outbox.is_root() && self.now + self.beat_interval() >= self.next_beat + self.lease_length {
            self.lapsed_at = Some(self.now);
        }
    }

    /// Whether this is a root whose core has stood still for so long that its guard has stopped its commands.
    pub fn has_lapsed_since(&self, time: Time) -> bool {
        self.lapsed_at >= Some(time)
    }

    /// The same, for a pause that also began after that time. The guard refuses every start just after one.
    pub fn has_lapsed_wholly_since(&self, time: Time) -> bool {
        self.has_lapsed_since(time + self.lease_length / 2)
    }

    /// Whether this is a root that has had to hold still, for want of an answer from its store.
    pub fn was_unsure_since(&self, time: Time) -> bool {
        self.leases.was_unsure_since(time, self.now)
    }

    /// `busy` says whether this engine has itself made progress since the last beat.
    pub fn beat(&mut self, busy: bool) {
        self.next_beat = self.now + self.beat_interval();
        for (_, child) in self.children.iter_mut().filter(|(engine, _)| self.leases.take_progress(**engine)) {
            (child.working, child.worked_at) = (true, self.now);
        }
        self.relieve_still_pools();
        self.preempt_pools();
        self.review_choking();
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
            // The guard stops the root's own commands if it freezes, or may have been replaced.
            return self.outbox.act(Action::LeaseUntil(self.leases.beat(self.now)));
        }
        if self.leaving {
            self.outbox.tell_root(ToRoot::Leaving);
        }
        self.tell_guard();
        self.send_renewals(self.leases.ask(self.now, busy));
        let kin = |id: &EngineId| [self.outbox.root.id, self.parent.id].contains(id) || self.children.contains_key(id);
        let strangers: Vec<EngineId> = self.peers.iter().copied().filter(|id| !kin(id)).collect();
        if !strangers.is_empty() {
            self.outbox.tell_root(ToRoot::WhoIsGone(strangers));
        }
    }

    pub fn ask_between_beats(&mut self) {
        if self.now >= self.leases.next_ask() {
            self.send_renewals(self.leases.ask(self.now, false));
        }
    }

    fn tell_guard(&mut self) {
        self.leases.granted().into_iter().for_each(|until| self.outbox.act(Action::LeaseUntil(until)));
    }

    fn send_renewals(&mut self, renewals: Renewals) {
        renewals.messages.into_iter().for_each(|(to, message)| self.outbox.act(Action::Send { to, message }));
    }

    pub(super) fn add_child(&mut self, peer: Peer, purpose: Purpose) {
        self.leases.adopt(peer.id, self.now);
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
                is_cut_short: false,
                is_silent: false,
            },
        );
        self.note_heard(peer.id);
        self.note_if_slow(peer.id);
    }

    pub(super) fn adopt(&mut self, peer: Peer, purpose: Purpose) {
        self.add_child(peer, purpose);
        self.events.push_back(super::Event::Adopted(peer));
        self.outbox.send(peer, Body::Lease(self.leases.adoption(self.now, peer.id)));
    }

    pub(super) fn take_child(&mut self, engine: EngineId) -> Option<Child> {
        let child = self.children.remove(&engine)?;
        self.leases.disown(engine);
        // The root has yet to ask when it was last heard.
        if !self.outbox.is_root() {
            self.leases.forget(engine);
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
            Lease::Adopt { depth, length } => {
                self.parent = from;
                self.leases.on_adopted(from, depth, length);
                self.beat(false);
                if self.leaving {
                    self.leave();
                }
            }
            Lease::Ask { working, .. } => {
                let Some(child) = self.children.get_mut(&from.id) else { return };
                if working {
                    (child.working, child.worked_at) = (true, self.now);
                }
                self.send_renewals(self.leases.on_message(self.now, from, &message));
                self.note_heard(from.id);
            }
            Lease::Vouch { .. } => self.send_renewals(self.leases.on_message(self.now, from, &message)),
            // It may have been taken ahead of the core, and be no news here.
            Lease::Grant { .. } => {
                let renewals = self.leases.on_message(self.now, from, &message);
                self.tell_guard();
                self.send_renewals(renewals);
                self.send_wants();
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
}
