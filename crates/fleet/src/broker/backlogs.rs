//! Keeps engines coming for items that wait their turn on their parent's link, and so have yet to ask for any.

use super::Broker;
use crate::{Backlog, EngineId};
use offshoot_graph::Needs;
use std::time::Duration;

impl Broker {
    /// Replaces what `parent` last said of this kind.
    pub fn backlog(&mut self, now: Duration, parent: EngineId, needs: &Needs, backlog: Backlog) {
        self.tick(now);
        let backlogs = &mut self.stock.kind(needs).backlogs;
        match backlog.items {
            0 => backlogs.remove(&parent),
            _ => backlogs.insert(parent, backlog),
        };
    }

    /// How many engines of a kind will be wanted, and should be idle or on their way by now.
    pub(super) fn expected(&mut self, needs: &Needs) -> usize {
        let lead = self.start_time().unwrap_or_default().max(self.stock.start_time_max);
        let soon = |it: &Backlog| match it.a_minute {
            Some(a_minute) => it.items.min((f64::from(a_minute) * lead.as_secs_f64() / 60.0).ceil() as u32) as usize,
            None => it.items as usize,
        };
        let kind = self.stock.kind(needs);
        // The forecast has counted them already.
        let items = kind.backlogs.values().map(|it| it.items as usize).sum();
        (kind.foreseen + kind.scheduled).saturating_sub(items) + kind.backlogs.values().map(soon).sum::<usize>()
    }
}
