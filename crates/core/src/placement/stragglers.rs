//! Calls an understudy for an item that takes far longer than its like, if two attempts at it may race.
//!
//! That happens once for an item. In a pool, its engine takes no more items until the race shows whether it or the item
//! was to blame, and is replaced if it loses.

use super::members::Member;
use super::{HandOffId, Home, Placement, PoolId};
use crate::plan::PlanId;
use crate::{EngineId, Time};

const WATCH_INTERVAL_MIN: Time = Time::from_millis(100);
/// How often an item is looked at before it can be slow.
const WATCHES_A_PATIENCE: u32 = 16;
/// An item is slow once it has worked this many times as long as the mean of those before it, and a margin longer still.
const SLOW_FACTOR: u32 = 3;
const SLOW_MARGIN: Time = Time::from_millis(250);
/// Nobody has asked for duplicates of a hand-off with no command, so a busy moment mustn't cause one.
const UNASKED_SLOW_MARGIN: Time = Time::from_secs(2);
const TURNS_TO_COMPARE_MIN: u32 = 3;
/// Each duplicate beyond this share doubles the patience. A hard limit would leave a real straggler unhelped.
const TURNS_A_DUPLICATE: u32 = 10;
const DOUBLINGS_MAX: u32 = 16;

/// A place in the program: a plan, and a step of it.
pub(crate) type Kind = (PlanId, usize);

/// The items of one kind that have ended.
#[derive(Debug, Default)]
pub(super) struct Record {
    turns: u32,
    total: Time,
    duplicates: u32,
}

/// How one hand-off's attempt is getting on.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Pace {
    /// How long it has been seen to wait for its input or its readers, and when it was last looked at.
    hindered: Time,
    watched_at: Time,
    pub has_succeeded: bool,
    has_straggled: bool,
}

impl Pace {
    pub fn restart(&mut self, now: Time) {
        *self = Self { watched_at: now, has_straggled: self.has_straggled, ..Self::default() };
    }
}

impl Placement {
    /// How long the hand-off may work before it is slow, if enough of its like have ended to say.
    fn patience(&self, id: HandOffId) -> Option<Time> {
        let subgraph = &self.hand_offs[id].subgraph;
        let record = self.records.get(&subgraph.kind).filter(|record| record.turns >= TURNS_TO_COMPARE_MIN)?;
        let margin = if subgraph.runs_commands { SLOW_MARGIN } else { UNASKED_SLOW_MARGIN };
        let doublings = record.duplicates.saturating_sub(record.turns / TURNS_A_DUPLICATE).min(DOUBLINGS_MAX);
        Some(
            (record.total / record.turns)
                .saturating_mul(SLOW_FACTOR)
                .saturating_add(margin)
                .saturating_mul(1 << doublings),
        )
    }

    pub(super) fn may_straggle(&self, id: HandOffId) -> bool {
        let it = &self.hand_offs[id];
        let is_item = it.subgraph.may_race && !it.subgraph.items.is_empty() && it.understudy.is_none();
        is_item && !it.is_queued && !it.pace.has_succeeded && !it.pace.has_straggled
    }

    /// Has the hand-off looked at in time.
    pub(super) fn watch(&mut self, id: HandOffId) {
        let hand_off = &self.hand_offs[id];
        let patience = match hand_off.second {
            Some(_) => hand_off.subgraph.may_race.then_some(Time::ZERO),
            None => self.may_straggle(id).then(|| self.patience(id)).flatten(),
        };
        if let Some(patience) = patience {
            let interval = (patience / WATCHES_A_PATIENCE).max(WATCH_INTERVAL_MIN);
            self.next_watch = self.next_watch.min(self.now.saturating_add(interval));
        }
    }

    /// The hand-offs that may be slow or have an understudy, if it is time. Each is to be given to [`Self::judge`].
    pub fn take_watched(&mut self) -> Vec<HandOffId> {
        if self.now < self.next_watch {
            return Vec::new();
        }
        self.next_watch = Time::MAX;
        let is_watched = |&id: &HandOffId| {
            self.hand_offs[id].second.is_some() || (self.may_straggle(id) && self.patience(id).is_some())
        };
        self.attempts.values().copied().filter(is_watched).collect()
    }

    /// It is `hindered` while it waits for another step, or while a second attempt couldn't have its inputs.
    pub fn judge(&mut self, id: HandOffId, is_hindered: bool) {
        let (now, patience) = (self.now, self.patience(id).unwrap_or(Time::MAX));
        let hand_off = &mut self.hand_offs[id];
        let since = std::mem::replace(&mut hand_off.pace.watched_at, now);
        hand_off.pace.hindered += if is_hindered { now - since } else { Time::ZERO };
        let is_slow = !is_hindered && (now - hand_off.turn_at).saturating_sub(hand_off.pace.hindered) > patience;
        match self.hand_offs[id].second {
            // It is slow there too.
            Some(second) if now - self.hand_offs[second].turn_at > patience => self.acquit(id),
            None if is_slow && self.may_straggle(id) => self.duplicate(id),
            _ => {}
        }
        self.watch(id);
    }

    fn duplicate(&mut self, id: HandOffId) {
        self.hand_offs[id].pace.has_straggled = true;
        if matches!(self.hand_offs[id].home, Home::Pool(pool) if self.pools[pool].usage.size == 1) {
            return;
        }
        self.records.entry(self.hand_offs[id].subgraph.kind).or_default().duplicates += 1;
        self.call_understudy(id, false);
        if let Some((pool, engine, _)) = self.member_of(id) {
            self.pools[pool].members.edit(engine, |member| member.accuser = Some(id));
            self.review_pool(pool);
        }
    }

    /// The attempt's work is over, whatever it has yet to deliver.
    pub(super) fn note_success(&mut self, id: HandOffId) {
        let hand_off = &mut self.hand_offs[id];
        let is_item = hand_off.subgraph.may_race && !hand_off.subgraph.items.is_empty();
        if std::mem::replace(&mut hand_off.pace.has_succeeded, true) || !is_item || hand_off.understudy.is_some() {
            return;
        }
        let record = self.records.entry(hand_off.subgraph.kind).or_default();
        record.turns = record.turns.saturating_add(1);
        record.total = record.total.saturating_add(self.now - hand_off.turn_at);
        if record.turns == TURNS_TO_COMPARE_MIN {
            self.next_watch = self.now;
        }
    }

    fn member_of(&self, id: HandOffId) -> Option<(PoolId, EngineId, &Member)> {
        let (&Home::Pool(pool), Some(engine)) = (&self.hand_offs[id].home, self.delegate_of(id)) else { return None };
        Some((pool, engine, self.pools[pool].members.get(&engine)?))
    }

    /// The hand-off's engine may take items again.
    pub(super) fn acquit(&mut self, id: HandOffId) {
        if let Some((pool, engine, _)) = self.member_of(id).filter(|(_, _, member)| member.accuser == Some(id)) {
            self.pools[pool].members.edit(engine, |member| member.accuser = None);
            self.review_pool(pool);
        }
    }

    /// The hand-off has lost its race, although it had the start.
    pub(super) fn convict(&mut self, id: HandOffId) {
        if let Some((pool, engine, _)) = self.member_of(id).filter(|(_, _, it)| it.accuser == Some(id) && !it.is_silent)
            && self.count_bad_member(pool)
        {
            self.pools[pool].members.edit(engine, |member| member.is_retiring = true);
        }
    }
}
