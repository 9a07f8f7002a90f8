//! The one budget of an engine's memory. It knows sizes and ranks, and nothing of what they belong to.
//!
//! Whatever holds memory has a [`Charge`], and whatever grows asks first. There are two questions:
//!
//! - *May it keep more?* What is kept may never come back unless other work goes on, so waiting for it could deadlock.
//!   So work has a [`Rank`], and later work stops short of the limit. The rest is the reserve of the oldest.
//! - *May it take a step?* A step's memory comes back by itself, and what is sheddable can be sent to disk, so this
//!   wait always ends.
//!
//! Streams keep their own count. They are part of both answers, and get a smaller buffer while the rest is large.
//!
//! What nobody counts, such as sockets, threads and the allocator's holes, shows in the process's resident size. If it
//! is more than was allowed for, the *shortfall* comes off the limits.

use crate::Limits;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// A sum of charges.
#[derive(Clone, Debug, Default)]
pub(crate) struct Account(Arc<AtomicU64>);

impl Account {
    pub fn bytes(&self) -> u64 {
        self.0.load(Relaxed)
    }

    pub fn charge(&self, bytes: u64) -> Charge {
        let mut charge = Charge { account: self.clone(), bytes: 0 };
        charge.set(bytes);
        charge
    }
}

/// It lies beside what it stands for, and so ends with it, on whatever path that is dropped.
#[derive(Debug)]
pub(crate) struct Charge {
    account: Account,
    bytes: u64,
}

impl Charge {
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    pub fn add(&mut self, bytes: u64) {
        self.set(self.bytes + bytes);
    }

    pub fn set(&mut self, bytes: u64) {
        if bytes != self.bytes {
            self.account.0.fetch_add(bytes.wrapping_sub(self.bytes), Relaxed);
            self.bytes = bytes;
        }
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.set(0);
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Rank {
    /// Every item that it is in is the first unfinished one of its `each`.
    Oldest,
    /// It holds an engine or a slot that older work may be waiting for.
    InTheWay,
    /// Only this many of the items that it is in, from the outermost on, are the first unfinished ones.
    Later { firsts: u32 },
}

impl Rank {
    pub const LAST: Self = Self::Later { firsts: 0 };
}

#[derive(Debug)]
pub(crate) struct Budget {
    resident_bytes: u64,
    shortfall_bytes: u64,
    buffer_bytes: u64,
    work_bytes: u64,
    held_bytes_max: u64,
    /// The bookkeeping of running graphs.
    pub frames: Account,
    /// What linked items take when they aren't running. Running fewer at once wouldn't free it, so it only scales the
    /// limits of the rest.
    pub tables: Account,
    /// The records and transcripts of joined items, which count as tables.
    pub lineage: Account,
    /// Linked items that are open, which count as tables. Joining them frees it.
    pub results: Account,
    /// Those of what is on disk, which count as tables.
    indexes: Account,
    /// The part of that which isn't the checkpoints'.
    pub other_indexes: Charge,
    /// Values, and what built-ins can't do without.
    pub held: Account,
    /// The cache's look-ups under way. They end once their readers move, so they only hold later work back.
    pub look_ups: Account,
    /// What can go to disk when asked.
    pub sheddable: Account,
    /// What the jobs under way may take.
    pub working: Account,
    /// The room that they were given for their output.
    pub promised: Account,
    /// The checkpoints in memory, which their store keeps to a share by itself.
    checkpoints: Account,
}

impl Budget {
    pub fn new(limits: &Limits, checkpoints: Account, indexes: Account) -> Self {
        let (frames, tables, lineage, results, held, look_ups, sheddable, working, promised) = Default::default();
        let Limits { resident_bytes, buffer_bytes, work_bytes, held_bytes_max, .. } = *limits;
        Self {
            resident_bytes,
            shortfall_bytes: 0,
            buffer_bytes,
            work_bytes,
            held_bytes_max,
            frames,
            other_indexes: indexes.charge(0),
            indexes,
            tables,
            lineage,
            results,
            held,
            look_ups,
            sheddable,
            working,
            promised,
            checkpoints,
        }
    }

    pub fn note_resident(&mut self, bytes: u64, stream_bytes: u64) {
        // Jobs seldom take all that they may, and one that waits for a thread has taken nothing.
        let uncounted = bytes.saturating_sub(stream_bytes + self.used_bytes() - self.working.bytes() / 4 * 3);
        let shortfall = (uncounted + self.buffer_bytes + self.work_bytes).saturating_sub(self.resident_bytes);
        self.shortfall_bytes = if bytes == 0 { 0 } else { shortfall };
    }

    /// What can't be freed on request.
    pub fn kept_bytes(&self) -> u64 {
        self.frames.bytes() + self.held.bytes() + self.tables.bytes() + self.lineage.bytes() + self.results.bytes()
    }

    /// All but the streams.
    pub fn used_bytes(&self) -> u64 {
        let stored = self.checkpoints.bytes() + self.indexes.bytes();
        self.kept_bytes() + stored + self.look_ups.bytes() + self.sheddable.bytes() + self.working.bytes()
    }

    fn table_bytes(&self) -> u64 {
        self.tables.bytes() + self.lineage.bytes() + self.results.bytes() + self.indexes.bytes()
    }

    /// Each level of first items gets half of what the one around it left, so no `each` can starve one in its head.
    fn limit(&self, rank: Rank) -> u64 {
        let later_max = self.work_bytes + self.work_bytes / 2;
        self.beside_tables(match rank {
            Rank::Oldest => self.held_bytes_max,
            Rank::InTheWay => later_max.midpoint(self.held_bytes_max),
            Rank::Later { firsts } => later_max - (self.work_bytes / 2).unbounded_shr(firsts),
        })
    }

    fn beside_tables(&self, limit: u64) -> u64 {
        match self.table_bytes().min(self.held_bytes_max) {
            0 => limit,
            tables => limit - (u128::from(limit) * u128::from(tables) / u128::from(self.held_bytes_max)) as u64,
        }
    }

    /// Whether linked items should give up what they keep only in case of a loss.
    pub fn is_short_of_tables(&self) -> bool {
        self.table_bytes() > self.work_bytes
    }

    /// Whether they should give it up even if that may cost much work.
    pub fn is_nearly_out_of_tables(&self) -> bool {
        self.table_bytes() > self.work_bytes + self.held_bytes_max / 8
    }

    /// Whether open linked items have half of what the other tables leave.
    pub fn is_crowded_with_results(&self) -> bool {
        self.results.bytes() > self.held_bytes_max.saturating_sub(self.table_bytes())
    }

    pub fn is_out_of_tables(&self) -> bool {
        self.table_bytes() > self.held_bytes_max
    }

    /// What streams hold beyond their buffer, since a value is never cut, holds later work back too.
    pub fn may_keep(&self, bytes: u64, rank: Rank, stream_bytes: u64) -> bool {
        let excess = (stream_bytes + self.shortfall_bytes).saturating_sub(self.buffer_bytes);
        let excess = if rank == Rank::Oldest { 0 } else { excess + self.look_ups.bytes() };
        self.frames.bytes() + self.held.bytes() + excess + bytes <= self.limit(rank)
    }

    /// Items stop at half of the limit, which leaves room for what they will hold.
    pub fn may_add_item(&self, rank: Rank, stream_bytes: u64) -> bool {
        self.frames.bytes() < self.limit(rank) / 2 && self.may_keep(0, rank, stream_bytes)
    }

    /// Whether finished work should give its frames up. It does so before streams lose much of their buffer.
    pub fn is_short_of_frames(&self) -> bool {
        self.frames.bytes() > self.beside_tables(self.work_bytes / 4) || self.buffer_bytes() < self.buffer_bytes / 4 * 3
    }

    /// Steps always have a small share, however much is kept.
    pub fn may_step(&self, bytes: u64, stream_bytes: u64) -> bool {
        stream_bytes + self.used_bytes() + self.shortfall_bytes + bytes <= self.buffer_bytes + self.work_bytes
            || self.sheddable.bytes() + self.working.bytes() + bytes <= self.work_bytes / 8
    }

    /// Whether a step that waits does so more for what lies idle than for other steps.
    pub fn is_worth_shedding(&self) -> bool {
        self.sheddable.bytes() > self.working.bytes()
    }

    /// The most room that one more job may have. Streams count its output only once that is there, and hundreds of jobs
    /// may start before the first has ended. None waits for this, since a source's job may take for ever.
    pub fn room_for_job(&self) -> u64 {
        (self.buffer_bytes / 4).saturating_sub(self.promised.bytes()) / 4
    }

    /// What is left for streams.
    pub fn buffer_bytes(&self) -> u64 {
        let borrowed = (self.used_bytes() + self.shortfall_bytes).saturating_sub(self.work_bytes);
        self.buffer_bytes - borrowed.min(self.buffer_bytes / 4 * 3)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: u64 = 1 << 20;

    #[test]
    fn a_charge_ends_with_its_owner() {
        let account = Account::default();
        let (mut one, other) = (account.charge(5), account.charge(7));
        one.set(2);
        assert_eq!(account.bytes(), 9);
        drop((one, other));
        assert_eq!(account.bytes(), 0);
    }

    #[test]
    fn whatever_one_rank_takes_leaves_room_for_those_before_it() {
        let budget = Budget::new(&Limits::new(Limits::MEMORY_MIN, MIB), Account::default(), Account::default());
        let ranks = (0..8).map(|firsts| Rank::Later { firsts }).chain([Rank::InTheWay, Rank::Oldest]);
        let mut taken = budget.held.charge(0);
        for rank in ranks {
            assert!(budget.may_keep(16 << 10, rank, 0), "{rank:?} is starved");
            taken.set(budget.limit(rank));
            assert!(!budget.may_keep(1, rank, 0));
        }
    }
}
