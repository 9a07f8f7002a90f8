//! The parent's ends of all its leases.

use super::Terms;
use super::asks::Asks;
use crate::wire::Lease;
use crate::{EngineId, Peer, Time};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;

#[derive(Debug, Default)]
struct Granted {
    asks: Asks,
    /// Whether it may be granted more.
    is_open: bool,
    /// Whether an ask that the core has yet to see told of progress.
    has_worked: bool,
}

impl Granted {
    fn grantable(&self, terms: Terms) -> Time {
        if self.is_open { self.asks.grantable(terms) } else { Time::ZERO }
    }

    fn answer(&mut self, terms: Terms) -> Option<(Peer, Lease)> {
        if self.grantable(terms).is_zero() { None } else { self.asks.answer(terms, Time::ZERO) }
    }
}

#[derive(Debug, Default)]
pub(super) struct Children {
    leases: BTreeMap<EngineId, Granted>,
    /// By when each was heard. An engine that has yet to greet the root isn't here.
    by_heard: BTreeSet<(Time, EngineId)>,
}

impl Children {
    pub fn is_empty(&self) -> bool {
        self.by_heard.is_empty()
    }

    pub fn expect(&mut self, engine: EngineId) {
        self.leases.entry(engine).or_insert(Granted { is_open: true, ..Granted::default() });
    }

    pub fn adopt(&mut self, engine: EngineId, now: Time) {
        let before = self.leases.get(&engine).map_or(now, |it| it.asks.heard);
        self.by_heard.remove(&(before, engine));
        self.by_heard.insert((before.max(now), engine));
        self.leases.insert(engine, Granted { asks: Asks::since(before.max(now)), is_open: true, has_worked: false });
    }

    pub fn close(&mut self, engine: EngineId) -> Time {
        self.leases.get_mut(&engine).map_or(Time::ZERO, |granted| {
            granted.is_open = false;
            granted.asks.heard
        })
    }

    pub fn disown(&mut self, engine: EngineId) {
        let heard = self.close(engine);
        self.by_heard.remove(&(heard, engine));
    }

    pub fn forget(&mut self, engine: EngineId) {
        self.disown(engine);
        self.leases.remove(&engine);
    }

    pub fn on_ask(&mut self, now: Time, from: Peer, sent: Time, working: bool) {
        let Some(granted) = self.leases.get_mut(&from.id).filter(|it| it.is_open) else { return };
        let before = granted.asks.heard;
        if granted.asks.note(now, from, sent) {
            granted.has_worked |= working;
            if self.by_heard.remove(&(before, from.id)) {
                self.by_heard.insert((granted.asks.heard, from.id));
            }
        }
    }

    pub fn grantable(&self, engine: EngineId, terms: Terms) -> Time {
        self.leases.get(&engine).map_or(Time::ZERO, |granted| granted.grantable(terms))
    }

    pub fn answer(&mut self, engine: EngineId, terms: Terms) -> Option<(Peer, Lease)> {
        self.leases.get_mut(&engine)?.answer(terms)
    }

    pub fn answer_all(&mut self, terms: Terms) -> impl Iterator<Item = (Peer, Lease)> {
        self.leases.values_mut().filter_map(move |granted| granted.answer(terms))
    }

    pub fn note_seen(&mut self, engine: EngineId, sent: Time) {
        self.leases.entry(engine).and_modify(|it| it.has_worked &= Some(sent) < it.asks.latest_sent());
    }

    pub fn take_progress(&mut self, engine: EngineId) -> bool {
        self.leases.get_mut(&engine).is_some_and(|it| std::mem::take(&mut it.has_worked))
    }

    pub fn heard_after(&self, last: Option<(Time, EngineId)>) -> Option<(Time, EngineId)> {
        self.by_heard.range((last.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded)).next().copied()
    }

    pub fn take_expired(&mut self, now: Time, lease: Time) -> Option<EngineId> {
        let &(_, engine) = self.by_heard.first().filter(|(heard, _)| *heard + lease <= now)?;
        self.disown(engine);
        Some(engine)
    }
}
