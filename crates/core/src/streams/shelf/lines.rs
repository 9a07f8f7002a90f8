//! Puts the engines that fetch the same log in a line, so that each link carries it once.
//!
//! An engine follows whichever asked just before it, and then stays behind that one: a line that changed with each
//! chunk would open a connection between every two engines. If the one in front is slow to ask, it is overtaken.
//!
//! An engine waits for a chunk only on one that came to its offset earlier, so those that wait form no circle.
//!
//! A chunk would take many seconds to pass thousands of engines, and each that took a place would displace another. So a
//! *long* line branches: an engine may have two followers, and one that needs a place takes a vacant one near the holder.

use super::Shelf;
use crate::wire::{Asking, ChunkName, Note};
use crate::{EngineId, Peer, Time};
use offshoot_fleet::Counted;
use std::collections::{BTreeMap, BTreeSet, VecDeque};

/// An engine asks well before it needs a chunk, so waiting this long for the one in front costs it nothing.
const OVERTAKING_PATIENCE: Time = Time::from_millis(300);

/// In a long line, engines may be slow only because so many share a machine. A new connection would add to that.
const LONG_OVERTAKING_PATIENCE: Time = Time::from_secs(2);

/// An engine with two followers sends each chunk twice, so a line of up to this many doesn't branch.
const SHORT_LENGTH_MAX: usize = 128;
const FOLLOWERS_MAX: usize = 2;
const FOLLOWERS_REMEMBERED: usize = 16;
/// A search for a vacancy looks at those who have reached this many offsets. Any further on may have dropped the chunk.
const OFFSETS_SEARCHED: usize = 8;
/// Lines whose chunks are gone are dropped each time that the lines have grown by this share.
const SWEEP_PARTS: usize = 32;

type Log = (EngineId, u64);

#[derive(Debug)]
struct Member {
    peer: Peer,
    follows: Option<Peer>,
    /// Those whose `follows` it is.
    followers: Vec<EngineId>,
    /// The latest that have overtaken it, and may still wait for what they had asked it for.
    past_followers: VecDeque<EngineId>,
    /// How many were between it and the holder when it was last answered.
    depth: u32,
    /// It has been told where to get the chunks that it asked for before this offset.
    reached: u64,
    /// What it has asked for and the one in front hasn't, and since when it has waited.
    early: VecDeque<ChunkName>,
    waits_since: Time,
}

#[derive(Debug, Default)]
struct Line {
    /// Most lines have one, and a map makes room for eleven.
    members: Counted<BTreeMap<EngineId, Box<Member>>>,
    /// Those with room for a follower, by `reached` and `depth`.
    vacancies: BTreeSet<(u64, u32, EngineId)>,
    /// It stays so until it is empty.
    is_long: bool,
}

impl Line {
    fn edit(&mut self, engine: EngineId, change: impl FnOnce(&mut Member)) {
        let member = self.members.get_mut(&engine).expect("it is a member");
        self.vacancies.remove(&(member.reached, member.depth, engine));
        change(member);
        if member.followers.len() < FOLLOWERS_MAX {
            self.vacancies.insert((member.reached, member.depth, engine));
        }
    }

    /// Puts a member behind another, or behind none. In a short line it displaces any that was there.
    fn place(&mut self, engine: EngineId, front: Option<Peer>) {
        if let Some(before) = self.members[&engine].follows {
            self.edit(before.id, |it| {
                it.followers.retain(|&follower| follower != engine);
                it.past_followers.truncate(FOLLOWERS_REMEMBERED - 1);
                it.past_followers.push_front(engine);
            });
        }
        if let Some(front) = front {
            if let Some(&displaced) = self.members[&front.id].followers.first().filter(|_| !self.is_long) {
                self.place(displaced, None);
            }
            self.edit(front.id, |it| it.followers.push(engine));
        }
        self.edit(engine, |it| it.follows = front);
    }

    fn vacancy(&self, engine: EngineId, offset: u64) -> Option<Peer> {
        let beyond = |offset: u64| self.vacancies.range((offset + 1, 0, 0)..).find(|(.., other)| *other != engine);
        let nearest = std::iter::successors(beyond(offset), |(reached, ..)| beyond(*reached)).take(OFFSETS_SEARCHED);
        nearest.min_by_key(|(_, depth, _)| depth).map(|(.., other)| self.members[other].peer)
    }
}

#[derive(Debug, Default)]
pub(super) struct Lines {
    lines: BTreeMap<Log, Line>,
    /// Borrowers that are in other holders' long lines. Only an engine's parent knows that it is silent.
    elsewhere: BTreeMap<Peer, BTreeSet<EngineId>>,
    sweep_at_count: usize,
    review_at: Option<Time>,
}

impl Lines {
    pub fn note_member_elsewhere(&mut self, engine: EngineId, holder: Peer) {
        self.elsewhere.entry(holder).or_default().insert(engine);
    }

    fn forget_member_elsewhere(&mut self, engine: EngineId) {
        self.elsewhere.values_mut().for_each(|members| _ = members.remove(&engine));
        self.elsewhere.retain(|_, members| !members.is_empty());
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        self.review_at
    }
}

impl Shelf {
    pub(super) fn join_line(&mut self, peer: Peer, name: ChunkName) {
        let log = (name.engine, name.log);
        self.entries.get_mut(&name).expect("the chunk exists").shared = true;
        if !self.lines.lines.contains_key(&log) && self.lines.lines.len() >= self.lines.sweep_at_count {
            let first = |(engine, log): Log| ChunkName { engine, log, offset: 0 };
            let is_kept =
                |log| self.entries.range(first(log)..).next().is_some_and(|(it, _)| (it.engine, it.log) == log);
            self.lines.lines.retain(|&log, _| is_kept(log));
            self.lines.sweep_at_count = self.lines.lines.len() + self.lines.lines.len() / SWEEP_PARTS;
        }
        let fresh = || Member {
            peer,
            follows: None,
            followers: Vec::new(),
            past_followers: VecDeque::new(),
            depth: 0,
            reached: 0,
            early: VecDeque::new(),
            waits_since: self.now,
        };
        let line = self.lines.lines.entry(log).or_default();
        let is_new = !line.members.contains_key(&peer.id);
        let member = line.members.entry(peer.id).or_insert_with(|| fresh().into());
        if member.early.is_empty() {
            member.waits_since = self.now;
        }
        member.early.push_back(name);
        if line.members.len() > SHORT_LENGTH_MAX && !std::mem::replace(&mut line.is_long, true) {
            let all = Vec::from_iter(line.members.values().map(|member| member.peer));
            all.into_iter().for_each(|member| self.tell(member, Note::LongLine));
        } else if line.is_long && is_new {
            self.tell(peer, Note::LongLine);
        }
        self.advance_line(log, peer.id);
    }

    /// Answers what can be answered, from this member to the end of its line.
    fn advance_line(&mut self, log: Log, engine: EngineId) {
        let mut next = VecDeque::from([engine]);
        while let Some(engine) = next.pop_front() {
            let mut has_moved = false;
            while self.answer_next(log, engine) {
                has_moved = true;
            }
            next.extend(self.lines.lines[&log].members[&engine].followers.iter().filter(|_| has_moved));
        }
    }

    fn answer_next(&mut self, log: Log, engine: EngineId) -> bool {
        let line = self.lines.lines.get_mut(&log).expect("the line exists");
        let Member { peer, follows, reached, .. } = *line.members[&engine];
        let Some(&name) = line.members[&engine].early.front() else { return false };
        if follows.is_some_and(|front| line.members[&front.id].reached <= name.offset) {
            self.lines.review_at.get_or_insert(self.now + OVERTAKING_PATIENCE);
            return false;
        }
        let last = self.entries.get_mut(&name).and_then(|entry| entry.last_asker.replace(peer));
        let front = follows.or_else(|| match last? {
            _ if line.is_long => line.vacancy(engine, name.offset),
            last => (last.id != engine && line.members.contains_key(&last.id)).then_some(last),
        });
        if follows != front {
            line.place(engine, front);
        }
        let depth = front.map_or(0, |front| line.members[&front.id].depth.saturating_add(1));
        line.edit(engine, |member| {
            member.early.pop_front();
            (member.reached, member.depth, member.waits_since) = (member.reached.max(name.offset + 1), depth, self.now);
        });
        // Others may have been sent to an engine for any chunk that it had passed, and be waiting there.
        let asking = if name.offset < reached { Asking::IfThere } else { Asking::MayWait };
        match front {
            Some(to) => self.tell(peer, Note::Redirect { name, to, asking }),
            None => self.serve(peer, name),
        }
        true
    }

    pub(super) fn review_lines(&mut self) {
        if self.lines.review_at.take_if(|due| *due <= self.now).is_none() {
            return;
        }
        let members =
            self.lines.lines.iter().flat_map(|(&log, line)| line.members.values().map(move |member| (log, member)));
        let waiting: Vec<_> =
            members.filter(|(_, it)| !it.early.is_empty()).map(|(log, it)| (log, it.peer.id)).collect();
        for (log, engine) in waiting {
            let line = self.lines.lines.get_mut(&log).expect("the line exists");
            // Those that only wait because the one in front does will move with it.
            let member = &line.members[&engine];
            let is_first = member.follows.is_some_and(|front| line.members[&front.id].early.is_empty());
            let patience = if line.is_long { LONG_OVERTAKING_PATIENCE } else { OVERTAKING_PATIENCE };
            if self.now >= member.waits_since + patience * if is_first { 1 } else { 4 } {
                line.place(engine, None);
            }
            self.advance_line(log, engine);
        }
    }

    pub(super) fn on_withdrawn(&mut self, engine: EngineId) {
        self.warn_followers(engine);
        self.leave_lines(engine);
    }

    pub(super) fn drop_from_lines(&mut self, gone: EngineId) {
        self.lines.elsewhere.retain(|holder, _| holder.id != gone);
        self.leave_lines(gone);
    }

    /// Those in a long line are too patient to find out for themselves.
    fn warn_followers(&mut self, engine: EngineId) {
        let mut followers = BTreeSet::new();
        for line in self.lines.lines.values().filter(|line| line.is_long) {
            let Some(member) = line.members.get(&engine) else { continue };
            let all = member.followers.iter().chain(&member.past_followers);
            followers.extend(all.filter_map(|it| Some(line.members.get(it)?.peer)));
        }
        followers.into_iter().for_each(|follower| self.tell(follower, Note::Suspect(engine)));
    }

    /// A child of this engine is late in renewing its lease.
    pub fn on_silent(&mut self, engine: EngineId) {
        // It may have joined any of those lines, and have fallen silent before it could say so.
        let holders = Vec::from_iter(self.lines.elsewhere.keys().copied().filter(|holder| holder.id != engine));
        holders.into_iter().for_each(|holder| self.tell(holder, Note::Silent(engine)));
        self.bypass(engine);
        self.claim_from_partner_of(engine);
    }

    /// Takes a silent engine out of long lines. If it wakes, it asks here for what it was waiting for, and joins anew.
    pub(super) fn bypass(&mut self, engine: EngineId) {
        self.warn_followers(engine);
        let long = self.lines.lines.iter_mut().filter(|(_, line)| line.is_long);
        let places = long.filter_map(|(&log, line)| Some((log, line.members.get_mut(&engine)?)));
        for (log, peer, early) in Vec::from_iter(places.map(|(log, it)| (log, it.peer, std::mem::take(&mut it.early))))
        {
            early
                .into_iter()
                .for_each(|name| self.tell(peer, Note::Redirect { name, to: self.me, asking: Asking::MayWait }));
            self.leave_line(log, engine);
        }
    }

    fn leave_lines(&mut self, engine: EngineId) {
        self.lines.forget_member_elsewhere(engine);
        Vec::from_iter(self.lines.lines.keys().copied()).into_iter().for_each(|log| self.leave_line(log, engine));
    }

    /// The first that followed the engine takes its place.
    fn leave_line(&mut self, log: Log, engine: EngineId) {
        let line = self.lines.lines.get_mut(&log).expect("the line exists");
        let Some(member) = line.members.get(&engine) else { return };
        let (mut front, followers) = (member.follows, member.followers.clone());
        line.place(engine, None);
        followers.iter().for_each(|&follower| line.place(follower, front.take_if(|it| it.id != follower)));
        let member = line.members.remove(&engine).expect("it is a member");
        line.vacancies.remove(&(member.reached, member.depth, engine));
        line.is_long &= !line.members.is_empty();
        followers.into_iter().for_each(|follower| self.advance_line(log, follower));
    }
}

#[cfg(test)]
mod tests;
