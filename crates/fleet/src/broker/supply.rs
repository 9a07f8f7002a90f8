//! Keeps the right number of engines of each kind idle or on their way.

use super::Broker;
use super::stock::{OVERDUE_FIRST, Stage};
use crate::Priority;
use offshoot_graph::Needs;
use std::time::Duration;

/// A kind gets a spare for this many engines, which bounds what spares add to a run's cost. Where kinds have
/// this many on average, a small one gets a spare too: losing one of its engines usually stops many others.
const ENGINES_PER_SPARE: usize = 8;
/// Foreseen engines are let go when none has been wanted for this long plus the time of a start. By then, keeping
/// them has cost as much as asking again would.
pub(super) const FORESIGHT_MARGIN: Duration = Duration::from_secs(10);
/// The cheapest to give up come first. Of two that are starting, the older is likely to arrive sooner.
const UNDER_WAY: [Stage; 3] = [Stage::Queued, Stage::Asked, Stage::Starting];

/// The last of a few engines is nearly as late as the last of many, so a plain share would leave the small kinds to
/// hold the run up. Each batch counts as up to this many larger. A single engine gets no extra.
const SMALL_BATCH_BONUS: usize = 4;

/// Enough to go on probing until the default deadline.
const PROBES_MAX: u32 = 8;
/// A large batch usually works for a few engines of other kinds, and idles until they come. So each batch counts as
/// the run's largest, up to this many times its own size.
const SMALL_BATCH_FACTOR_MAX: usize = 12;

/// How many engines of a kind may be starting just after an overload. It doubles twice in each quiet time, and after this
/// many doublings there is no limit.
const OVERLOADED_STARTS: usize = 4;
const OVERLOADED_DOUBLINGS: u32 = 8;

fn extras(batch: usize, largest_batch: usize, share: f64) -> usize {
    let counted = largest_batch.min(batch * SMALL_BATCH_FACTOR_MAX).max(batch);
    ((counted + batch.saturating_sub(1).min(SMALL_BATCH_BONUS)) as f64 * share).round() as usize
}

impl Broker {
    pub(super) fn supply(&mut self, needs: &Needs) {
        self.expire_foresight(needs);
        let hedging = self.stock.starts_are_slow() && !self.is_crowded(needs) && self.starts_max().is_none();
        let (waiting, probes) = (self.allocations.queue(needs).order.len(), self.probes(needs));
        let largest_batch = self.stock.kinds.values().map(|kind| kind.missing_peak).max().unwrap_or(0);
        let peaks = self.stock.kinds.values().filter(|kind| !kind.is_empty()).map(|kind| kind.peak);
        let mean_peak = peaks.clone().sum::<usize>() / peaks.count().max(1);
        let expected = self.expected(needs);
        let kind = self.stock.kind(needs);

        let needed = kind.count(&[Stage::Working]) + waiting + expected;
        kind.peak = kind.peak.max(needed);
        let earned = (kind.peak / ENGINES_PER_SPARE).max(usize::from(mean_peak >= ENGINES_PER_SPARE));
        let spares = (self.policy.spares as usize).min(earned).min(needed);
        let goal = waiting + expected + if hedging { spares } else { 0 };
        let missing = goal.saturating_sub(kind.count(&[Stage::Idle]));
        kind.missing_peak = if missing == 0 { 0 } else { kind.missing_peak.max(missing) };
        let extra = if hedging { extras(kind.missing_peak, largest_batch, self.policy.extra) } else { 0 };
        let mut under_way = missing.saturating_add(extra).saturating_add(if missing > 0 { probes } else { 0 });
        if kind.behind.is_some() || kind.hopeless {
            under_way = under_way.min(kind.count(&[Stage::Starting]));
        }

        self.trim(needs, &[Stage::Idle], goal);
        self.trim(needs, &[Stage::Overdue], missing);
        self.trim(needs, &UNDER_WAY, under_way);
        if let Some((most, until)) = self.starts_max() {
            under_way = under_way.min(most);
            self.wake(until);
        }
        self.top_up(needs, under_way);
    }

    /// The limit that an overload has left, and until when it holds.
    pub(super) fn starts_max(&self) -> Option<(usize, Duration)> {
        let (since, period) = (self.overloaded_at?, self.quiet_time / 2);
        let mut steps = (0..OVERLOADED_DOUBLINGS).map(|step| (OVERLOADED_STARTS << step, since + period * (step + 1)));
        steps.find(|&(_, until)| self.now < until)
    }

    /// Until an engine has arrived, slow starts look just like lost ones. A whole batch is asked for again ever more
    /// seldom, in case they are slow. Single engines are added at a steady pace, in case they are lost.
    fn probes(&mut self, needs: &Needs) -> usize {
        let Some(since) = self.stock.silent_since(needs) else { return 0 };
        let periods = (self.now - since).div_duration_f64(OVERDUE_FIRST) as u32;
        if periods <= PROBES_MAX {
            self.wake(since + OVERDUE_FIRST * (periods + 1));
        }
        periods.saturating_sub(1).min(PROBES_MAX) as usize
    }

    fn expire_foresight(&mut self, needs: &Needs) {
        let lasts = FORESIGHT_MARGIN + self.stock.start_time_max;
        let kind = self.stock.kind(needs);
        let ends_at = kind.wanted_at + lasts;
        if ends_at <= self.now || kind.hopeless {
            kind.foreseen = 0;
        }
        if kind.foreseen > 0 {
            self.wake(ends_at);
        }
    }

    fn trim(&mut self, needs: &Needs, stages: &[Stage], keep: usize) {
        for _ in keep..self.stock.kind(needs).count(stages) {
            let newest = self.stock.kind(needs).newest(stages);
            newest.into_iter().for_each(|engine| self.stock.release(self.now, engine));
        }
    }

    fn top_up(&mut self, needs: &Needs, under_way: usize) {
        let queue = self.allocations.queue(needs);
        let (essential, waiting) = (queue.essential.len(), queue.order.len());
        // The engine that arrives in this position will go to the want in this position.
        let priority = |position| match position {
            _ if position < essential => Priority::Essential,
            _ if position < waiting => Priority::Wanted,
            _ => Priority::Ahead,
        };
        let room = self.stock.room_to_start(needs);
        let kind = self.stock.kind(needs);
        let (placed, open, retry_at) = (kind.unused(), kind.open(), kind.pace.retry_at());
        let count = under_way
            .saturating_sub(kind.count(&UNDER_WAY))
            .min(room)
            .min(kind.pace.room(open, kind.count(&[Stage::Starting])));
        let queued: Vec<_> = kind.at(Stage::Queued).iter().copied().collect();
        for (position, engine) in (placed..).zip(queued) {
            self.stock.prioritize(engine, priority(position));
        }
        if retry_at <= self.now {
            (placed + open..).take(count).for_each(|position| self.stock.ask(self.now, needs, priority(position)));
        } else if count > 0 {
            self.wake(retry_at);
        }
    }
}
