//! Brings the stock to its level.

use crate::backend::{Backend, Placement};
use crate::scheduler::Scheduler;
use offshoot_graph::Needs;
use std::time::Duration;

/// A blank engine is given up when it has taken this many times the longest start, and at least this long.
const OVERDUE_STARTS: u32 = 4;
const OVERDUE_MIN: Duration = Duration::from_secs(60);
/// For kinds that have no stock, whose time must still be counted.
const REVIEW_PERIOD_MAX: Duration = Duration::from_secs(5);

impl<B: Backend> Scheduler<B> {
    pub(in crate::scheduler) fn review_stock(&mut self, now: Duration) {
        if self.stock.review_at.is_none_or(|at| now < at) {
            return;
        }
        self.stock.kinds.retain(|_, kind| {
            kind.in_use + kind.spare() + kind.stopping > 0 || kind.budget.is_slow() && kind.budget.is_in_demand()
        });
        let slow = self.stock.kinds.iter().filter(|(_, kind)| kind.budget.is_slow() || kind.spare() > 0);
        let slow: Vec<_> = slow.map(|(needs, kind)| (needs.clone(), kind.budget.review_period())).collect();
        slow.iter().for_each(|(needs, _)| self.restock(now, needs));
        let period = slow.into_iter().map(|(_, period)| period).fold(REVIEW_PERIOD_MAX, Duration::min);
        self.stock.review_at = (!self.stock.kinds.is_empty()).then_some(now + period);
    }

    fn restock(&mut self, now: Duration, needs: &Needs) {
        let (stock, backend) = (&mut self.stock, &mut self.backend);
        let patience = (stock.kinds[needs].budget.start_max * OVERDUE_STARTS).max(OVERDUE_MIN);
        while let Some(&machine) = stock.kinds[needs].starting.first()
            && stock.machines[&machine].since + patience <= now
        {
            stock.fail(backend, machine, "it never reported to the orchestrator".to_owned());
        }
        stock.trim(backend, needs, stock.kinds[needs].budget.most());
        let kind = &stock.kinds[needs];
        if stock.desk.is_none() || !self.queues.is_empty() || now < stock.crowded_until.max(kind.retry_at) {
            return;
        }
        let goal = if kind.is_proven() { kind.budget.goal() } else { kind.budget.goal().min(1) };
        while self.stock.kinds[needs].spare() < goal
            && self.limits.next_start() <= now
            && self.limits.full(needs, |among| self.stock.places_among(among)).is_none()
        {
            let Some(delay) = self.draw_delay() else { return };
            if !matches!(self.stock.start_blank(&mut self.backend, needs, delay, &[], true), Placement::Started) {
                return;
            }
            self.limits.note_start(now);
        }
    }
}
