//! Puts the engines that fetch the same log in a line, so that each link carries it once.
//!
//! An engine follows whichever asked just before it, and then stays behind that one: a line that changed with each
//! chunk would open a connection between every two engines. If the one in front is slow to ask, it is overtaken.
//!
//! A chunk would take many seconds to pass thousands of engines. So a line is cut into *sections*, and the first of each
//! fetches from the first of the section before.

use super::Shelf;
use crate::wire::{ChunkName, Note};
use crate::{EngineId, Peer, Time};
use offshoot_fleet::Counted;
use std::collections::{BTreeMap, VecDeque};

/// An engine asks well before it needs a chunk, so waiting this long for the one in front costs it nothing.
const OVERTAKING_PATIENCE: Time = Time::from_millis(300);

/// The first of a section sends each chunk twice, so a line of up to this many is left whole.
const SECTION_LENGTH: u32 = 128;
/// In a longer line, each engine that takes a place displaces another, until all are connected to all. So one keeps its
/// supplier for this long, and twice as long after each change.
const LOYALTY: Time = Time::from_secs(8);
const LOYALTY_MAX: Time = Time::from_secs(120);

type Log = (EngineId, u64);

#[derive(Debug)]
struct Member {
    peer: Peer,
    follows: Option<Peer>,
    /// The one whose `follows` it is.
    follower: Option<EngineId>,
    /// The first of its section, and how far behind that it was when it last asked.
    section: (Peer, u32),
    /// Whom it was last pointed to, since when, and for how long it gets no other.
    supplier: Option<(Peer, Time, Time)>,
    /// It has been told where to get the chunks that it asked for before this offset.
    reached: u64,
    /// What it has asked for and the one in front hasn't, and since when it has waited.
    early: VecDeque<ChunkName>,
    waits_since: Time,
}

type Line = Counted<BTreeMap<EngineId, Member>>;

/// Puts a member behind another, in the place of any that was there, or behind none.
fn place(line: &mut Line, engine: EngineId, front: Option<Peer>) {
    let before = std::mem::replace(&mut line.get_mut(&engine).expect("it is a member").follows, front);
    before.and_then(|it| line.get_mut(&it.id)).into_iter().for_each(|it| it.follower = None);
    let displaced = front.and_then(|it| line.get_mut(&it.id)?.follower.replace(engine));
    displaced.and_then(|it| line.get_mut(&it)).into_iter().for_each(|it| it.follows = None);
}

#[derive(Debug, Default)]
pub(super) struct Lines {
    lines: BTreeMap<Log, Line>,
    review_at: Option<Time>,
}

impl Lines {
    pub fn poll_timeout(&self) -> Option<Time> {
        self.review_at
    }
}

impl Shelf {
    pub(super) fn join_line(&mut self, peer: Peer, name: ChunkName) {
        let log = (name.engine, name.log);
        self.entries.get_mut(&name).expect("the chunk exists").shared = true;
        if !self.lines.lines.contains_key(&log) {
            let first = |(engine, log): Log| ChunkName { engine, log, offset: 0 };
            let is_kept =
                |log| self.entries.range(first(log)..).next().is_some_and(|(it, _)| (it.engine, it.log) == log);
            self.lines.lines.retain(|&log, _| is_kept(log));
        }
        let fresh = || Member {
            peer,
            follows: None,
            follower: None,
            supplier: None,
            section: (peer, 0),
            reached: 0,
            early: VecDeque::new(),
            waits_since: self.now,
        };
        let member = self.lines.lines.entry(log).or_default().entry(peer.id).or_insert_with(fresh);
        if member.early.is_empty() {
            member.waits_since = self.now;
        }
        member.early.push_back(name);
        self.advance_line(log, peer.id);
    }

    /// Answers what can be answered, from this member to the end of its line.
    fn advance_line(&mut self, log: Log, engine: EngineId) {
        let mut next = Some(engine);
        while let Some(engine) = next {
            let mut has_moved = false;
            while self.answer_next(log, engine) {
                has_moved = true;
            }
            next = self.lines.lines[&log][&engine].follower.filter(|_| has_moved);
        }
    }

    fn answer_next(&mut self, log: Log, engine: EngineId) -> bool {
        let line = self.lines.lines.get_mut(&log).expect("the line exists");
        let Member { peer, follows, .. } = line[&engine];
        let Some(&name) = line[&engine].early.front() else { return false };
        if follows.is_some_and(|front| line[&front.id].reached <= name.offset) {
            self.lines.review_at.get_or_insert(self.now + OVERTAKING_PATIENCE);
            return false;
        }
        let is_long = line.len() > SECTION_LENGTH as usize;
        let before = line[&engine].supplier.filter(|(it, ..)| is_long && line.contains_key(&it.id));
        let kept = before.map(|(it, ..)| it).filter(|it| line[&it.id].reached > name.offset);
        let is_loyal = before.is_some_and(|(_, since, length)| self.now < since + length);
        let entry = self.entries.get_mut(&name).filter(|_| follows.is_some() || !is_loyal);
        let last = entry.and_then(|entry| entry.last_asker.replace(peer));
        let front = follows.or(last.filter(|last| last.id != engine && line.contains_key(&last.id)));
        if follows != front {
            place(line, engine, front);
        }
        let (section, supplier) = match front.map(|front| line[&front.id].section) {
            None => ((peer, 0), None),
            Some((first, behind)) if behind + 1 < SECTION_LENGTH => ((first, behind + 1), front),
            Some((first, _)) => {
                ((peer, 0), Some(first).filter(|it| it.id != engine && line.contains_key(&it.id)).or(front))
            }
        };
        let member = line.get_mut(&engine).expect("it is a member");
        member.section = section;
        let supplier = if is_loyal { kept } else { supplier };
        if let Some(new) = supplier.filter(|&new| member.supplier.is_none_or(|(old, ..)| old != new)) {
            member.supplier = Some((new, self.now, before.map_or(LOYALTY, |(.., length)| LOYALTY_MAX.min(length * 2))));
        }
        member.early.pop_front();
        (member.reached, member.waits_since) = (member.reached.max(name.offset + 1), self.now);
        match supplier {
            Some(to) => self.tell(peer, Note::Redirect { name, to }),
            None => self.serve(peer, name),
        }
        true
    }

    pub(super) fn review_lines(&mut self) {
        if self.lines.review_at.take_if(|due| *due <= self.now).is_none() {
            return;
        }
        let members = self.lines.lines.iter().flat_map(|(&log, line)| line.values().map(move |member| (log, member)));
        let waiting: Vec<_> =
            members.filter(|(_, it)| !it.early.is_empty()).map(|(log, it)| (log, it.peer.id)).collect();
        for (log, engine) in waiting {
            let line = self.lines.lines.get_mut(&log).expect("the line exists");
            // Those that only wait because the one in front does will move with it.
            let is_first = line[&engine].follows.is_some_and(|front| line[&front.id].early.is_empty());
            let patience = OVERTAKING_PATIENCE * if is_first { 1 } else { 4 };
            if self.now >= line[&engine].waits_since + patience {
                place(line, engine, None);
            }
            self.advance_line(log, engine);
        }
    }

    /// Whoever followed the engine now follows the one that it did.
    pub(super) fn leave_lines(&mut self, engine: EngineId) {
        for log in self.lines.lines.keys().copied().collect::<Vec<_>>() {
            let line = self.lines.lines.get_mut(&log).expect("the line exists");
            let Some(&Member { follows: front, follower, .. }) = line.get(&engine) else { continue };
            place(line, engine, None);
            line.remove(&engine);
            if let Some(follower) = follower {
                place(line, follower, front.filter(|front| front.id != follower));
                self.advance_line(log, follower);
            }
        }
    }
}
