//! Promise 5, from the flow of messages alone.
//!
//! A message can vouch for its receiver until one lease after it was sent, and never beyond its sender's own bound.
//! An engine's bound is the latest time that its parent has vouched for. So when an engine is cut off, its bound and
//! all those below it are at most one lease away, whatever the messages say. Times are the world's.

use super::{Check, Failure};
use offshoot_core::{Action, CommandOrder, EngineId, Time};
use std::collections::BTreeMap;

#[derive(Debug, Default)]
struct Tenant {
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

    pub fn parent_of(&self, engine: EngineId) -> Option<EngineId> {
        self.tenants.get(&engine)?.parent
    }

    /// How long a message that `sender` sends now can vouch for.
    pub fn vouch(&self, sender: EngineId, now: Time) -> Time {
        self.tenants.get(&sender).map_or(now + self.lease, |tenant| tenant.bound)
    }

    pub fn received(&mut self, engine: EngineId, sender: EngineId, vouch: Time) {
        let Some(tenant) = self.tenants.get_mut(&engine) else { return };
        let from_parent = tenant.parent == Some(sender);
        if from_parent || !tenant.adopted || tenant.graced_by == Some(sender) {
            tenant.bound = tenant.bound.max(vouch);
        }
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
