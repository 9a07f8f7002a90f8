//! Keeps a command from starting while an earlier attempt at it may still run.
//!
//! What has been told to stop *remains* until it is known to be gone. A command at an overlapping place in the program
//! is *held* meanwhile, and so is a hand-off, whose delegate then holds all that is in it.

use super::{Event, GuestId, HandOffId, Placement};
use crate::checkpoints::{Path, without_keys};
use crate::wire::{Body, ToDelegate, ToOwner};
use crate::{EngineId, Peer};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Remnant {
    /// A command of this engine's.
    Command(u64),
    /// On a child. The child says when that is gone, or the root does once the child is.
    Attempt {
        engine: EngineId,
        attempt: u64,
    },
    /// Whatever this guest's owner waits for.
    Above(GuestId),
    EarlierRoot,
    /// It may have replaced this one, or wouldn't know to wait for it.
    LaterRoot,
}

#[derive(Debug, Default)]
pub(super) struct Remains {
    /// Paths have no keys here: an attempt with other arguments is at the same place.
    by_path: BTreeMap<Path, BTreeSet<Remnant>>,
    paths: BTreeMap<Remnant, Path>,
    /// The attempts whose delegates have been told to hold, by their paths.
    held: BTreeMap<Path, BTreeSet<u64>>,
    /// The guests that were aborted, whose owners wait to hear that they are gone.
    aborted: Vec<(Peer, u64, Path)>,
}

/// What is at a path that has no keys, around it and inside it.
fn overlapping<T>(map: &BTreeMap<Path, T>, path: Path) -> impl Iterator<Item = (&Path, &T)> {
    let around = Vec::from_iter((0..path.len()).filter_map(|length| map.get_key_value(&path[..length])));
    around.into_iter().chain(inside(map, path))
}

fn inside<T>(map: &BTreeMap<Path, T>, path: Path) -> impl Iterator<Item = (&Path, &T)> {
    map.range(path.clone()..).take_while(move |(other, _)| other.starts_with(&path))
}

impl Remains {
    fn overlapping(&self, path: &[u64]) -> impl Iterator<Item = Remnant> {
        overlapping(&self.by_path, without_keys(path)).flat_map(|(_, remnants)| remnants).copied()
    }

    fn on(&self, engine: EngineId) -> impl Iterator<Item = Remnant> {
        let attempts = Remnant::Attempt { engine, attempt: 0 }..=Remnant::Attempt { engine, attempt: u64::MAX };
        self.paths.range(attempts).map(|(&remnant, _)| remnant)
    }
}

impl Placement {
    pub fn is_held(&self, path: &[u64]) -> bool {
        !self.remains.paths.is_empty() && self.remains.overlapping(path).next().is_some()
    }

    /// Whether something that this engine has stopped inside the path may still run.
    pub fn has_remains_in(&self, path: &[u64]) -> bool {
        let is_own = |it: &Remnant| matches!(it, Remnant::Command(_) | Remnant::Attempt { .. });
        !self.remains.paths.is_empty()
            && inside(&self.remains.by_path, without_keys(path)).flat_map(|(_, it)| it).any(is_own)
    }

    pub(super) fn has_remains_on(&self, engine: EngineId) -> bool {
        self.remains.on(engine).next().is_some()
    }

    pub fn add_remnant(&mut self, remnant: Remnant, path: &[u64]) {
        self.remains.by_path.entry(without_keys(path)).or_default().insert(remnant);
        self.remains.paths.insert(remnant, without_keys(path));
    }

    pub fn remove_remnant(&mut self, remnant: Remnant) {
        let Some(path) = self.remains.paths.remove(&remnant) else { return };
        let emptied = self.remains.by_path.get_mut(&path).is_some_and(|it| it.remove(&remnant) && it.is_empty());
        if emptied {
            self.remains.by_path.remove(&path);
        }
        let freed = overlapping(&self.remains.held, path).map(|(path, _)| path).filter(|path| !self.is_held(path));
        for path in Vec::from_iter(freed.cloned()) {
            for attempt in self.remains.held.remove(&path).into_iter().flatten() {
                self.hand_off_of(attempt).into_iter().for_each(|id| self.tell_delegate(id, ToDelegate::Proceed));
            }
        }
        self.answer_aborts();
        self.events.push_back(Event::RemnantGone);
    }

    /// No command runs any more on this former child, or below it.
    pub fn on_cleared(&mut self, engine: EngineId) {
        Vec::from_iter(self.remains.on(engine)).into_iter().for_each(|remnant| self.remove_remnant(remnant));
    }

    /// Says whether the delegate must be told to hold the attempt. It then hears when to proceed.
    pub fn hold(&mut self, id: HandOffId, attempt: u64) -> bool {
        let hand_off = &self.hand_offs[id];
        hand_off.starts_commands()
            && self.is_held(&hand_off.subgraph.path)
            && self.remains.held.entry(without_keys(&hand_off.subgraph.path)).or_default().insert(attempt)
    }

    /// The guest that was at this path has been dropped.
    pub fn on_aborted(&mut self, owner: Peer, attempt: u64, path: Option<Path>) {
        match path {
            _ if self.outbox.is_root() => {}
            Some(path) => self.remains.aborted.push((owner, attempt, path)),
            None => self.outbox.send(owner, Body::ToOwner { attempt, news: ToOwner::Stopped }),
        }
        self.answer_aborts();
    }

    fn answer_aborts(&mut self) {
        for (owner, attempt, path) in std::mem::take(&mut self.remains.aborted) {
            // The guest's next attempt may be here, and held for this very answer.
            if self.remains.overlapping(&path).all(|remnant| matches!(remnant, Remnant::Above(_))) {
                self.outbox.send(owner, Body::ToOwner { attempt, news: ToOwner::Stopped });
            } else {
                self.remains.aborted.push((owner, attempt, path));
            }
        }
    }
}
