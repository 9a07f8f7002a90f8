//! Keeps the items that decide a pool's end off its slow hosts, when earlier runs have told their lengths.
//!
//! An item takes the fastest free slot if its chain would still end in time from there. Otherwise it waits for a busy slot, or
//! for an engine that is coming, if that would finish it sooner. Both seem further off the later they are, so each wait ends.

use super::hand_offs::HandOff;
use super::hosts::{CANDIDATES_MAX, EQUAL_SLOWNESS, SLACK};
use super::pools::Pool;
use super::{HandOffId, Placement, PoolId};
use crate::{EngineId, Time};

/// An item that has passed its estimate is expected to go on for this share of its time so far.
const OVERRUN_SHARE: f32 = 0.3;
/// An engine that has been asked for is expected in this many times as long as it has taken so far, and a little more.
const COMING_FACTOR: f32 = 4.0;
const COMING_MILLISECONDS_MIN: f32 = 50.0;
const REVIEW_INTERVAL: Time = Time::from_millis(50);

/// In milliseconds on a usual host.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Estimate {
    pub own: f32,
    /// Of the longest chain that follows it.
    pub tail: f32,
    /// Of all the items that its `each` had yet to start, when it started this one.
    pub left: f32,
}

#[derive(Clone, Copy)]
struct Slot {
    free_in: f32,
    slowness: f32,
}

/// In milliseconds from now.
struct Outlook {
    /// Those that are busy or coming.
    later: Vec<Slot>,
    least_slowness: f32,
    /// No order of the items ends sooner.
    end: f32,
}

fn milliseconds(time: Time) -> f32 {
    time.as_secs_f32() * 1000.0
}

impl Placement {
    /// `left` is the work that has yet to reach the pool.
    fn outlook(&self, pool: &Pool, left: f32) -> Outlook {
        let least_slowness = self.least_slowness(pool);
        let (mut later, mut work, mut end) = (Vec::new(), left, 0.0_f32);
        for (engine, _, lane) in pool.members.lanes() {
            let (item, slowness, member) = (&self.hand_offs[lane[0]], self.slowness_of(engine), &pool.members[&engine]);
            let Some(Estimate { own, tail, .. }) = item.subgraph.estimate else { continue };
            let age = milliseconds(self.now - item.turn_at);
            let free_in = if own * slowness > age { own * slowness - age } else { age * OVERRUN_SHARE };
            (work, end) = (work + free_in / slowness, end.max(free_in + tail * least_slowness));
            let is_open = lane.len() == 1 && member.is_staying() && !pool.members.takes_no_items(member);
            later.extend((is_open && self.hosts.are_predictable()).then_some(Slot { free_in, slowness }));
        }
        for waiting in
            pool.waiting.iter().take(CANDIDATES_MAX).filter_map(|(_, it)| self.hand_offs[*it].subgraph.estimate)
        {
            (work, end) = (work + waiting.own, end.max((waiting.own + waiting.tail) * least_slowness));
        }
        let coming = pool.wants.iter().map(|request| Slot {
            free_in: milliseconds(self.now - request.made_at) * COMING_FACTOR + COMING_MILLISECONDS_MIN,
            slowness: least_slowness,
        });
        later.extend(coming.take(CANDIDATES_MAX));
        let speeds = pool.staying().map(|(&engine, _)| 1.0 / self.slowness_of(engine));
        let speed = (speeds.sum::<f32>() + pool.wants.len() as f32) * pool.usage.slots as f32;
        Outlook { later, least_slowness, end: end.max(work / speed.max(f32::EPSILON)) }
    }

    /// When the pool of this `each` can end at best, in the time of its fastest host, if it has so much work left.
    pub fn soonest_end(&self, each: u64, left: f32) -> Option<f32> {
        let outlook = self.outlook(self.pool_of_each(each).filter(|_| self.hosts.differ())?, left);
        Some(outlook.end / outlook.least_slowness)
    }

    /// The first of the `queue` that should take a slot of this engine, which is the fastest that is free. None passes the
    /// `earliest`.
    pub(super) fn first_to_start<'a>(
        &self,
        pool: &Pool,
        queue: impl Iterator<Item = (HandOffId, &'a HandOff)>,
        earliest: Option<HandOffId>,
        engine: EngineId,
    ) -> Option<HandOffId> {
        let waiting =
            pool.waiting.iter().take(CANDIDATES_MAX).filter_map(|(_, it)| self.hand_offs[*it].subgraph.estimate);
        let left = waiting.map(|it| it.left).reduce(f32::min).unwrap_or(0.0);
        let (Outlook { mut later, least_slowness, end }, slowness) =
            (self.outlook(pool, left), self.slowness_of(engine));
        for (id, item) in queue {
            let Some(Estimate { own, tail, .. }) = item.subgraph.estimate else { return Some(id) };
            let ends_in = |slot: &Slot| slot.free_in + own * slot.slowness;
            let faster = later.iter_mut().filter(|slot| slot.slowness * EQUAL_SLOWNESS < slowness);
            let best = faster.min_by(|one, other| ends_in(one).total_cmp(&ends_in(other)));
            let is_late = own * slowness + tail * least_slowness > end;
            match best.filter(|slot| is_late && ends_in(slot) * SLACK < own * slowness) {
                None => return Some(id),
                Some(_) if earliest == Some(id) => return None,
                Some(slot) => slot.free_in = ends_in(slot),
            }
        }
        None
    }

    /// Has the pool looked at again soon, if an item may be waiting for a better slot.
    pub(super) fn watch_outlook(&mut self, id: PoolId) {
        let pool = &self.pools[id];
        let is_timed = |(_, it): &(_, HandOffId)| self.hand_offs[*it].subgraph.estimate.is_some();
        if pool.has_free_slot()
            && pool.spare_width() > 0
            && pool.waiting.iter().take(CANDIDATES_MAX).any(is_timed)
            && self.hosts.differ()
        {
            self.outlook_due.get_or_insert(self.now + REVIEW_INTERVAL);
        }
    }

    pub fn review_outlooks(&mut self) {
        if self.outlook_due.take_if(|due| *due <= self.now).is_some() {
            let waited_for = self.pools.iter().filter(|(_, pool)| !pool.waiting.is_empty()).map(|(id, _)| id);
            Vec::from_iter(waited_for).into_iter().for_each(|id| self.review_pool(id));
        }
    }
}
