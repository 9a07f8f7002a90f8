//! Takes back what was granted beyond a limit, as when hosts and runs come back late after a restart.
//!
//! It takes no more than this orchestrator has granted, so a limit that was lowered stops no work.

use super::Scheduler;
use super::reclaim::RESPITE;
use crate::backend::{Backend, Key};
use crate::protocol::Reply;
use offshoot_fleet::{Priority, is_among};
use std::cmp::Reverse;
use std::time::Duration;

impl<B: Backend> Scheduler<B> {
    /// The newest go first. A run may keep an engine, as for a `once` command, and then the next is asked for.
    pub(super) fn take_back_excess(&mut self, now: Duration) {
        for quota in Vec::from_iter(self.limits.passed().cloned()) {
            // Any other is about to end, or is frozen.
            let present = self.runs.iter().filter(|(_, run)| run.absent_since.is_none());
            let held = present
                .flat_map(|(&session, run)| run.engines.iter().map(move |(&engine, it)| (Key { session, engine }, it)));
            let mut working = Vec::from_iter(held.filter(|(key, it)| {
                it.confirmed
                    && !it.stopping
                    && !self.dormancy.runners.contains_key(key)
                    && is_among(&it.needs, &quota.among)
            }));
            let granted = working.iter().filter(|(_, it)| it.grant.is_some()).count();
            let excess = working.len().saturating_sub(quota.engines as usize).min(granted);
            let pending =
                working.extract_if(.., |(_, it)| it.asked_back_at.is_some_and(|at| now < at + RESPITE)).count();
            working.sort_by_key(|(key, it)| (it.asked_back_at, Reverse((it.grant, key.engine))));
            for key in Vec::from_iter(working.iter().take(excess.saturating_sub(pending)).map(|(key, _)| *key)) {
                self.engine(key).into_iter().for_each(|engine| engine.asked_back_at = Some(now));
                let (among, holders) = (quota.among.clone(), Some([key.engine].into()));
                self.reply(key.session, Reply::Reclaim { among, up_to: Priority::Essential, holders });
            }
        }
    }
}
