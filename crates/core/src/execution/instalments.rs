//! A hand-off may have more checkpoints than memory holds. Its order then has only the first of them. The owner puts the
//! rest on disk, and the delegate asks for one instalment at a time before it acts on that order, or on any later one.

use super::Execution;
use crate::checkpoints::{Territory, Update};
use crate::validation::{Validity, require};
use crate::wire::{Body, PackedUpdates, Start, ToDelegate};
use crate::{EngineId, Peer, Record};
use std::collections::{BTreeMap, VecDeque};

const INSTALMENT_BYTES_MAX: u64 = 1 << 20;

#[derive(Default)]
pub(super) struct Instalments {
    /// For each child, in the order in which it will ask.
    owed: BTreeMap<EngineId, VecDeque<Record>>,
    awaited: Option<Awaited>,
}

struct Awaited {
    owner: Peer,
    attempt: u64,
    start: Box<Start>,
    later_orders: Vec<Body>,
}

impl Instalments {
    pub fn forget(&mut self, child: EngineId) {
        self.owed.remove(&child);
    }
}

impl Execution {
    /// All that is inside a path: the first part, and those that must follow it.
    pub(super) fn pack_checkpoints(&self, path: &[u64], delegate: EngineId) -> (PackedUpdates, Vec<Record>) {
        // The root is given one source or sink at a time, by many owners.
        let is_split = self.placement.is_child(delegate);
        let bytes_max = if is_split { INSTALMENT_BYTES_MAX.min(self.limits.work_bytes) as usize } else { usize::MAX };
        let (mut first, mut later, mut bytes) = (None, Vec::new(), Vec::new());
        let archive = self.checkpoints.archive();
        let mut end_part = |bytes: Vec<u8>| match first {
            None => first = Some(PackedUpdates::from(bytes)),
            Some(_) => later.push(archive(bytes)),
        };
        self.checkpoints.export(path, |update: Update| {
            if update.path().len() > path.len() {
                if bytes.len() >= bytes_max {
                    end_part(std::mem::take(&mut bytes));
                }
                PackedUpdates::add(&mut bytes, &update);
            }
        });
        end_part(bytes);
        (first.unwrap_or_default(), later)
    }

    pub(super) fn owe_instalments(&mut self, delegate: EngineId, parts: Vec<Record>) {
        if !parts.is_empty() {
            self.instalments.owed.entry(delegate).or_default().extend(parts);
        }
    }

    pub fn send_instalment(&mut self, to: Peer) {
        if let Some(part) = self.instalments.owed.get_mut(&to.id).and_then(VecDeque::pop_front) {
            self.outbox.send(to, Body::Instalment(part.read().into()));
        }
    }

    pub(super) fn await_instalments(&mut self, owner: Peer, attempt: u64, mut start: Box<Start>) {
        std::mem::take(&mut start.checkpoints).for_each(|update| self.checkpoints.apply(update));
        self.instalments.awaited = Some(Awaited { owner, attempt, start, later_orders: Vec::new() });
        self.outbox.send(owner, Body::NextInstalment);
    }

    /// Gives the message back, unless it must wait.
    pub fn hold_behind_instalments(&mut self, from: Peer, body: Body) -> Option<Body> {
        match (&mut self.instalments.awaited, &body) {
            (Some(awaited), Body::ToDelegate { .. }) if awaited.owner == from => awaited.later_orders.push(body),
            _ => return Some(body),
        }
        None
    }

    pub fn validate_instalment(&self, from: Peer, updates: &PackedUpdates) -> Validity {
        let awaited = self.instalments.awaited.as_ref().filter(|it| it.owner == from);
        let start = &awaited.ok_or("checkpoints that nobody asked for")?.start;
        let (territory, mut updates) = (Territory::new(&self.plans, start.plan, &start.place.path), updates.clone());
        updates.try_for_each(|update| territory.validate_update(&update))?;
        require(updates.bytes().is_empty(), "a checkpoint that can't be read")
    }

    /// After the last, gives the orders that have waited.
    pub fn on_instalment(&mut self, updates: PackedUpdates) -> Vec<Body> {
        updates.for_each(|update| self.checkpoints.apply(update));
        let mut awaited = self.instalments.awaited.take().expect("it was asked for");
        awaited.start.instalments -= 1;
        if awaited.start.instalments > 0 {
            self.outbox.send(awaited.owner, Body::NextInstalment);
            self.instalments.awaited = Some(awaited);
            return Vec::new();
        }
        self.on_order(awaited.owner, awaited.attempt, ToDelegate::Start(awaited.start));
        awaited.later_orders
    }
}
