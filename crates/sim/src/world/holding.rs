//! A state in a bucket, whose root must keep finding out that the run is still its own.

use super::machine::Task;
use super::{Checked, Due, World};
use crate::check::{Check, Failure};
use crate::scenario::Hazard;
use offshoot_core::{Action, EngineId, Input, Replaceable, Time};
use offshoot_fleet::Order;

const LOOKS_A_LEASE: u32 = 4;

#[derive(Default)]
pub struct Holding {
    /// That of the newest root. From then on another could be at work.
    until: Option<Time>,
    silent_until: Time,
}

impl World<'_> {
    /// Gives what the new root is to be told, by the time on its own clock.
    pub(super) fn begin_hold(&mut self) -> impl FnOnce(Time) -> Option<Replaceable> + use<> {
        let (lease, has_bucket) = (self.scenario.settings.lease, self.scenario.has_bucket);
        let mut dead_root = None;
        if has_bucket {
            self.holding.until = Some(self.now + lease);
            self.at(self.now + lease / LOOKS_A_LEASE, Due::Look(self.root));
            dead_root = self.root.checked_sub(super::ending::IDS_PER_INCARNATION).filter(|_| self.dice.percent(50));
        }
        move |now| has_bucket.then_some(Replaceable { held_until: now + lease, has_commands: true, dead_root })
    }

    pub(super) fn silence_store(&mut self, until: Time) {
        self.note_strike(Hazard::Freeze, self.root);
        self.count("silences of the store");
        self.holding.silent_until = self.holding.silent_until.max(until);
        self.progress_at = self.progress_at.max(until);
    }

    pub(super) fn look_for_fence(&mut self, root: EngineId) -> Checked {
        let Some(machine) = self.machines.get(&root) else { return Ok(()) };
        let (leases, skew, lease) = (machine.core.leases(), machine.skew, self.scenario.settings.lease);
        let is_answered = self.now >= self.holding.silent_until && (machine.held.is_none() || machine.is_only_busy);
        self.at(self.now + lease / LOOKS_A_LEASE, Due::Look(root));
        if !is_answered {
            return Ok(());
        }
        self.holding.until = Some(self.now + lease);
        // The guard has gone by the old lease until now.
        self.guard_commands(root);
        let was_unsure = leases.is_unsure(self.now + skew);
        self.carry_out(root, leases.hold_run_until(self.now + skew, self.now + skew + lease))?;
        if was_unsure {
            self.count("roots made sure again");
            self.perform(root, Task::Input(Input::Tick))?;
        }
        Ok(())
    }

    pub(super) fn check_hold(&self, id: EngineId, action: &Action, skew: Time) -> Checked {
        let Some(until) = self.holding.until.filter(|_| id >= self.root) else { return Ok(()) };
        let (time, summary) = match action {
            // An adoption may give one that is already over.
            Action::LeaseUntil(time) if *time <= self.now + skew => return Ok(()),
            Action::LeaseUntil(time) => (time.saturating_sub(skew), "a lease beyond the root's own"),
            Action::Order(Order::Start { .. }) => (self.now, "an engine is ordered that could get no lease"),
            _ => return Ok(()),
        };
        Failure::unless(time <= until, Check::Lease, summary, (id, time, until))
    }
}
