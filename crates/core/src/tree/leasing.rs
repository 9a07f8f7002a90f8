//! Keeps this engine's lease and its children's.

use super::lease::{Granted, Held};
use super::{Child, Purpose};
use crate::engine::Life;
use crate::message::{Body, Lease, ToRoot};
use crate::{Action, Engine, EngineId, Peer, Time};
use std::collections::BTreeSet;

/// So that three asks in a row can go unanswered.
const ASKS_A_LEASE: u32 = 4;

impl Engine {
    pub(crate) fn check_own_lease(&mut self) {
        if matches!(self.life, Life::Running | Life::Failed) && self.now >= self.own_expiry() {
            // It may have been frozen between deciding on these and carrying them out.
            self.actions.clear();
            self.exit(Some("its lease ran out".into()));
        }
    }

    pub(crate) fn own_expiry(&self) -> Time {
        self.family.lease.as_ref().map_or(Time::MAX, Held::expiry)
    }

    pub(crate) fn tick_leases(&mut self) {
        let (now, lease) = (self.now, self.settings.lease);
        if now >= self.family.next_beat {
            self.beat();
        }
        if now >= self.family.next_expiry {
            let expired = self.family.children.iter().filter(|(_, child)| now >= child.lease.expiry(lease));
            for engine in expired.map(|(&engine, _)| engine).collect::<Vec<_>>() {
                self.lose_child(engine, "its lease ran out".into(), true);
            }
            let expiries = self.family.children.values().map(|child| child.lease.expiry(lease));
            self.family.next_expiry = expiries.min().unwrap_or(Time::MAX);
        }
    }

    fn beat(&mut self) {
        self.family.next_beat = self.now + self.settings.lease / ASKS_A_LEASE;
        self.preempt_pools();
        let working = self.family.children.iter_mut().filter(|(_, child)| child.working).map(|(&engine, child)| {
            child.working = false;
            engine
        });
        let working: Vec<EngineId> = working.collect();
        let busy = std::mem::take(&mut self.working) || self.has_working_command() || !working.is_empty();
        if !working.is_empty() {
            self.tell_root(ToRoot::Working(working));
        }
        if self.root.is_some() {
            self.shed_if_short();
            // The guard stops the root's own commands if it freezes.
            return self.act(Action::LeaseUntil(self.now + self.settings.lease));
        }
        self.act(Action::LeaseUntil(self.own_expiry()));
        self.send(self.family.parent, Body::Lease(Lease::Ask { sent: self.now, working: busy }));
        let family = &self.family;
        let kin = |id: &EngineId| [family.root.id, family.parent.id].contains(id) || family.children.contains_key(id);
        let strangers: Vec<EngineId> = family.peers.iter().copied().filter(|id| !kin(id)).collect();
        if !strangers.is_empty() {
            self.tell_root(ToRoot::WhoIsGone(strangers));
        }
    }

    pub(super) fn add_child(&mut self, peer: Peer, purpose: Purpose) {
        let lease = Granted::new(self.now);
        self.family.next_expiry = self.family.next_expiry.min(lease.expiry(self.settings.lease));
        self.family.children.insert(
            peer.id,
            Child { peer, purpose, lease, plans: BTreeSet::new(), working: false, worked_at: self.now },
        );
    }

    /// The root keeps the lease of an engine that has no parent yet.
    pub(crate) fn keep_idle(&mut self, peer: Peer) {
        self.add_child(peer, Purpose::Idle);
    }

    pub(crate) fn stop_keeping_idle(&mut self, engine: EngineId) {
        if self.family.children.get(&engine).is_some_and(|child| child.purpose == Purpose::Idle) {
            self.family.children.remove(&engine);
        }
    }

    pub(crate) fn on_lease(&mut self, from: Peer, message: Lease) {
        match message {
            Lease::Adopt => {
                self.family.parent = from;
                self.beat();
                if self.family.leaving {
                    self.leave();
                }
            }
            Lease::Ask { sent, working } => {
                let Some(child) = self.family.children.get_mut(&from.id) else { return };
                child.lease.on_ask(self.now, sent);
                if working {
                    (child.working, child.worked_at) = (true, self.now);
                }
                self.answer(from.id);
            }
            Lease::Grant { sent, length } => {
                // A parent echoes `sent`, so if that is in the future there is no telling which end is at fault.
                let counts = from.id == self.family.parent.id && sent <= self.now;
                let lease = self.family.lease.as_mut().filter(|_| counts);
                if lease.is_some_and(|lease| lease.extend(sent, length)) {
                    self.act(Action::LeaseUntil(self.own_expiry()));
                    // Without a second answer, staleness would add up with depth.
                    self.family.children.keys().copied().collect::<Vec<_>>().into_iter().for_each(|id| self.answer(id));
                }
            }
            Lease::Leaving => self.vacate(from.id),
            Lease::ShortOfDisk => self.on_short_of_disk(from.id),
        }
    }

    fn answer(&mut self, engine: EngineId) {
        let own_expiry = self.own_expiry();
        let child = self.family.children.get_mut(&engine).expect("it is a child");
        if let Some((sent, length)) = child.lease.answer(self.settings.lease, own_expiry) {
            let to = child.peer;
            self.send(to, Body::Lease(Lease::Grant { sent, length }));
        }
    }
}
