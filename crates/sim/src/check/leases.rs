//! Promise 5, from the flow of messages alone.
//!
//! A message can vouch for its receiver until one lease after it was sent. From a parent, that gives its child *contact*
//! for as long, and a *bound* that is never beyond the parent's own. From the root, it gives a bound that is never beyond
//! the contact of its receiver, or of any engine above that. So when an engine is cut off from its parent, its bound and
//! all those below it are at most one lease away, whatever the messages say. Times are the world's.

use super::{Check, Failure};
use offshoot_core::{Action, CommandOrder, EngineId, Time};
use std::collections::BTreeMap;

/// How far one message can move its receiver's times.
#[derive(Clone, Copy, Debug)]
pub struct Vouch {
    contact: Time,
    bound: Time,
    /// The bound if it is from a root that isn't the parent.
    as_root: Time,
}

#[derive(Debug, Default)]
struct Tenant {
    contact: Time,
    bound: Time,
    /// Known once the root reports it.
    parent: Option<EngineId>,
    /// Until it has heard from its parent it may be a spare, so anyone can vouch for it.
    adopted: bool,
    /// Work has been moved off it, so this root renews its lease while that stops.
    graced_by: Option<EngineId>,
}

#[derive(Debug)]
pub struct Leases {
    lease: Time,
    /// Every engine but the roots.
    tenants: BTreeMap<EngineId, Tenant>,
}

impl Leases {
    pub fn new(lease: Time) -> Self {
        Self { lease, tenants: BTreeMap::new() }
    }

    pub fn born(&mut self, engine: EngineId, now: Time) {
        self.tenants.insert(engine, Tenant { bound: now + self.lease, ..Tenant::default() });
    }

    pub fn assigned(&mut self, engine: EngineId, parent: EngineId) {
        if let Some(tenant) = self.tenants.get_mut(&engine).filter(|tenant| tenant.parent != Some(parent)) {
            (tenant.parent, tenant.adopted) = (Some(parent), false);
        }
    }

    pub fn vacated(&mut self, engine: EngineId, root: EngineId) {
        self.tenants.entry(engine).and_modify(|tenant| tenant.graced_by = Some(root));
    }

    /// Those that are, or were, below the engine. A root is above all.
    pub fn below(&self, engine: EngineId) -> impl Iterator<Item = EngineId> {
        let is_root = !self.tenants.contains_key(&engine);
        let is_below =
            move |it| std::iter::successors(self.parent_of(it), |&it| self.parent_of(it)).any(|it| it == engine);
        self.tenants.keys().copied().filter(move |&it| is_root || is_below(it))
    }

    pub fn parent_of(&self, engine: EngineId) -> Option<EngineId> {
        self.tenants.get(&engine)?.parent
    }

    /// For a message that is sent now.
    pub fn vouch(&self, sender: EngineId, receiver: EngineId, now: Time) -> Vouch {
        let contact = now + self.lease;
        if let Some(tenant) = self.tenants.get(&sender) {
            return Vouch { contact, bound: tenant.bound, as_root: Time::ZERO };
        }
        let above = std::iter::successors(self.parent_of(receiver), |&engine| self.parent_of(engine));
        let as_root = above.filter_map(|it| self.tenants.get(&it)).map(|it| it.contact).fold(contact, Time::min);
        Vouch { contact, bound: contact, as_root }
    }

    pub fn received(&mut self, engine: EngineId, sender: EngineId, vouch: Vouch) {
        let Some(tenant) = self.tenants.get_mut(&engine) else { return };
        let from_parent = tenant.parent == Some(sender);
        if from_parent || !tenant.adopted || tenant.graced_by == Some(sender) {
            (tenant.contact, tenant.bound) = (tenant.contact.max(vouch.contact), tenant.bound.max(vouch.bound));
        }
        tenant.bound = tenant.bound.max(vouch.as_root.min(tenant.contact));
        tenant.adopted |= from_parent;
    }

    /// Fails unless the engine may still work at this time.
    pub fn holds(&self, engine: EngineId, time: Time, summary: &str) -> Result<(), Failure> {
        let Some(tenant) = self.tenants.get(&engine) else { return Ok(()) };
        Failure::unless(time <= tenant.bound, Check::Lease, summary, (engine, time, tenant))
    }

    /// `skew` is how far the engine's clock is ahead of the world's.
    pub fn acted(&self, engine: EngineId, action: &Action, now: Time, skew: Time) -> Result<(), Failure> {
        let (time, summary) = match action {
            Action::LeaseUntil(until) => (until.saturating_sub(skew), "a lease beyond what the parent vouched for"),
            Action::Send { message, .. } if message.is_bulk() => (now, "data sent after the lease"),
            Action::Run(_)
            | Action::WritePage { .. }
            | Action::Command { order: CommandOrder::Spawn(_) | CommandOrder::Feed { .. }, .. } => {
                (now, "work after the lease")
            }
            _ => return Ok(()),
        };
        self.holds(engine, time, summary)
    }
}
