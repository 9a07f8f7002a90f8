//! Records what held each command up before it started. Only events carry it, and no decision rests on it.

use super::dependencies::{behind_blocks, behind_item, is_approval};
use super::{Execution, FrameId, NodeId, Parent};
use crate::{Action, Awaited, Delay, Dependency, Event, Time, Waited};

/// Of one command. Each hand-off around it adds about two.
const RECORDS_MAX: usize = 8;

/// When a frame began on this engine, and whether it had to wait for a slot.
#[derive(Debug)]
pub(super) struct Arrival {
    at: Time,
    slot: Option<(Time, Holder)>,
}

#[derive(Debug)]
enum Holder {
    /// Of the same `each`, by its number.
    Item(u64),
    Guest(Box<Dependency>),
}

impl Arrival {
    pub fn new(at: Time) -> Self {
        Self { at, slot: None }
    }
}

/// The places in an `each`'s width.
#[derive(Clone, Copy, Default)]
pub(super) struct Places {
    /// Whether it last stopped taking items for want of a place, and not of an item.
    were_lacking: bool,
    last_left: Option<(Time, u64)>,
}

impl Places {
    pub fn note_stop(&mut self, has_place: bool) {
        self.were_lacking = !has_place;
    }

    pub fn note_left(&mut self, now: Time, number: u64) {
        self.last_left = Some((now, number));
    }

    /// The item has just been given its frame. A linked one is given it only when it can start.
    pub fn note_start(self, arrival: &mut Arrival, is_linked: bool) {
        let held_it_up = |(at, _): &(Time, u64)| if is_linked { *at == arrival.at } else { self.were_lacking };
        arrival.slot = self.last_left.filter(held_it_up).map(|(_, number)| (arrival.at, Holder::Item(number)));
    }

    /// The item had its frame, and was held for more urgent ones.
    pub fn note_release(self, arrival: &mut Arrival, now: Time) {
        let left_meanwhile = self.last_left.filter(|(at, _)| *at >= arrival.at);
        arrival.slot = left_meanwhile.map(|(_, number)| (now, Holder::Item(number)));
    }
}

/// The pooled guest that last gave up a slot on this engine, and when.
#[derive(Default)]
pub(super) struct LastLeaver(Option<(Time, Dependency)>);

/// When a running command last had to wait for input.
#[derive(Default)]
pub(super) struct Hunger {
    /// A bit for each input that had nothing to give when it was last asked. Inputs 64 apart share one.
    dry: u64,
    started_at: Time,
    fed_at: Time,
}

impl Hunger {
    pub fn note_start(&mut self, now: Time) {
        self.started_at = now;
    }

    pub fn note_look(&mut self, input: usize, is_dry: bool, now: Time) {
        let bit = 1 << (input % 64);
        if !is_dry && self.dry & bit != 0 {
            self.fed_at = now;
        }
        self.dry = if is_dry { self.dry | bit } else { self.dry & !bit };
    }

    pub fn input_micros(&self) -> u64 {
        self.fed_at.saturating_sub(self.started_at).as_micros() as u64
    }
}

pub(super) fn note_slot_left(execution: &mut Execution, frame: FrameId) {
    let place = &execution.guest(frame).place;
    let holder = Dependency { name: place.name.clone(), items: place.items.clone(), what: Awaited::Place };
    execution.last_leaver.0 = Some((execution.now, holder));
}

/// A pooled guest has come, or has been given its turn. It waited for a slot if one was left since it was handed off.
pub(super) fn note_slot_taken(execution: &mut Execution, frame: FrameId) {
    let (now, arrived) = (execution.now, execution.frames[frame].arrival.at);
    let unplaced = execution.guest(frame).place.waited.first().map(|last| Time::from_micros(last.micros_ago));
    let wanted_since = unplaced.map_or(Time::ZERO, |time| arrived.saturating_sub(time));
    let holder = execution.last_leaver.0.as_ref().filter(|(at, _)| *at > wanted_since);
    execution.frames[frame].arrival.slot = holder.map(|(_, holder)| (now, Holder::Guest(holder.clone().into())));
}

pub(super) fn tell_if_approval(execution: &mut Execution, id: NodeId) {
    if is_approval(execution.nodes[id].step()) {
        let event = Event::ApprovalEnded { name: execution.node_name(id), origin: execution.origin(id) };
        execution.outbox.act(Action::Event(event));
    }
}

/// What the node and the frames around it have waited for, latest first, as far back as the last wait for a slot.
pub(super) fn waited(execution: &Execution, id: NodeId) -> Vec<Waited> {
    let ago = |at: Time| execution.now.saturating_sub(at).as_micros() as u64;
    let (mut all, mut next) = (Vec::new(), Some(id));
    while let Some(id) = next.take() {
        let (node, frame) = (&execution.nodes[id], &execution.frames[execution.nodes[id].frame]);
        let Arrival { at, slot } = &frame.arrival;
        let mut add = |what, at, on| all.push(Waited { what, micros_ago: ago(at), on });
        if node.blocks_came_at > *at {
            add(Delay::Input, node.blocks_came_at, behind_blocks(execution, id));
        }
        match (&frame.parent, slot) {
            (_, Some((at, Holder::Guest(holder)))) => add(Delay::Slot, *at, vec![Dependency::clone(holder)]),
            (&Parent::Item { node, number, .. }, Some((at, Holder::Item(holder)))) => {
                let is_input = execution.items_named_by(node, number).any(|(earlier, _)| earlier == *holder);
                let mut item = execution.dependency(node, if is_input { Awaited::Value } else { Awaited::Place });
                item.items.push(*holder);
                add(if is_input { Delay::Input } else { Delay::Slot }, *at, vec![item]);
            }
            (&Parent::Item { node, number, .. }, None) => {
                add(Delay::Input, *at, behind_item(execution, node, number));
                next = Some(node);
            }
            (&Parent::Scope { node, .. }, _) => next = Some(node),
            (Parent::Guest(guest), _) => {
                if !execution.outbox.is_root() {
                    add(Delay::Engine, *at, Vec::new());
                }
                let earlier = |it: &Waited| Waited { micros_ago: it.micros_ago.saturating_add(ago(*at)), ..it.clone() };
                all.extend(guest.place.waited.iter().map(earlier));
            }
            (Parent::Run(path), _) if path.is_empty() => {}
            // It is `finally`.
            (Parent::Run(_), _) => {
                let main = Dependency { name: String::new(), items: Vec::new(), what: Awaited::Value };
                add(Delay::Input, *at, vec![main]);
            }
        }
    }
    all.sort_by_key(|it| it.micros_ago);
    all.truncate(all.iter().position(|it| it.what == Delay::Slot).map_or(RECORDS_MAX, |at| RECORDS_MAX.min(at + 1)));
    all
}
