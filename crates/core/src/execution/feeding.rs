//! Gives fresh engines to the large items of an `each` no faster than this engine's link can feed them.
//!
//! With all at once, the link would be shared evenly: every engine would idle for most of the run, and the largest item
//! would end last. So they take turns, in order. The root is told how many wait, and keeps engines coming for them.

mod gauge;

use super::{Execution, NodeId, Parent};
use crate::Time;
use crate::placement::Home;
use crate::streams::StreamId;
use crate::wire::ToRoot;
use gauge::{Gauge, Hungry};
use offshoot_fleet::Backlog;
use offshoot_graph::Needs;
use std::collections::{BTreeMap, VecDeque};

const REVIEW_INTERVAL: Time = Time::from_millis(10);
/// While the first items flow, which may take less than the usual interval.
const FIRST_REVIEW_INTERVAL: Time = Time::from_millis(2);
const FIRST_REVIEWS_TIME: Time = Time::from_millis(100);
/// For this long after the link has proved fast, items take no turns.
const FAST_TIME: Time = Time::from_secs(1);
/// Items may come this much faster than they have so far.
const PACE_MARGIN: f64 = 2.0;

#[derive(Debug, Default)]
pub(super) struct Feeding {
    /// Hand-offs whose inputs haven't all arrived, and how much has.
    fed: BTreeMap<NodeId, u64>,
    waiting: VecDeque<(NodeId, Needs)>,
    /// From when an item first had to wait, until none does.
    spell: Option<Spell>,
    fast_until: Time,
    /// As the root was last told them.
    backlogs: BTreeMap<Needs, Backlog>,
}

#[derive(Debug)]
struct Spell {
    gauge: Gauge,
    began: Time,
    /// How many have had their turn.
    turns: usize,
    review_at: Time,
}

impl Feeding {
    pub fn poll_timeout(&self) -> Option<Time> {
        self.spell.as_ref().map(|spell| spell.review_at)
    }

    pub fn holds(&self, id: NodeId) -> bool {
        self.waiting.iter().any(|(waiting, _)| *waiting == id)
    }

    pub fn forget(&mut self, id: NodeId) {
        if self.fed.remove(&id).is_none() {
            self.waiting.retain(|(waiting, _)| *waiting != id);
        }
    }
}

impl Execution {
    /// Hands a scope off, now or when its turn comes.
    pub(super) fn hand_off_in_turn(&mut self, id: NodeId, home: Home) {
        let needs = match home {
            Home::Engine(needs) if self.now >= self.feeding.fast_until && self.large_body(id).is_some() => needs,
            _ => return self.hand_off(id, home),
        };
        let (now, gauge) = (self.now, Gauge::new(self.now));
        self.feeding.spell.get_or_insert(Spell { gauge, began: now, turns: 0, review_at: now });
        self.feeding.waiting.push_back((id, needs));
        self.give_turns();
    }

    /// The body of the item that the scope is in, unless that is known to fit in a chunk or the scope reads no stream.
    fn large_body(&self, id: NodeId) -> Option<StreamId> {
        let item = self.ancestry(self.nodes[id].frame).find_map(|frame| match self.frames[frame].parent {
            Parent::Item { node, number, .. } => Some((node, number, &self.frames[frame])),
            _ => None,
        });
        let body = item.and_then(|(each, number, frame)| {
            // A file that has come as a locator is read inside its item.
            let fetch =
                frame.plan.own_steps().find(|step| step.node.inputs == [0] && super::turns::wraps_fetch(self, step));
            self.body_of(each, number)
                .map(|body| fetch.map_or(body, |step| frame.streams[step.node.outputs[0] as usize]))
        });
        body.filter(|&body| self.streams.may_be_large(body) && !self.nodes[id].inputs().is_empty())
    }

    fn hungry(&self) -> Hungry {
        let mut hungry = Hungry::default();
        for &id in self.feeding.fed.keys().filter(|&&id| self.large_body(id).is_some()) {
            let mut inputs = self.nodes[id].inputs().iter().filter(|&&it| self.streams.is_hungry(it)).peekable();
            hungry.all += usize::from(inputs.peek().is_some());
            hungry.flowing += usize::from(inputs.any(|&it| self.streams.is_flowing(it)));
        }
        hungry
    }

    fn give_turns(&mut self) {
        let Some(spell) = &self.feeding.spell else { return };
        let mut free = spell.gauge.at_once().saturating_sub(self.hungry().all);
        while let Some(&(id, _)) = self.feeding.waiting.front() {
            let is_large = self.large_body(id).is_some();
            let Some((_, needs)) = self.feeding.waiting.pop_front_if(|_| free > 0 || !is_large) else { break };
            free -= usize::from(is_large);
            self.feeding.fed.extend(is_large.then_some((id, 0)));
            self.feeding.spell.iter_mut().for_each(|spell| spell.turns += 1);
            self.hand_off(id, Home::Engine(needs));
        }
    }

    pub(super) fn review_feeding(&mut self) {
        if self.feeding.poll_timeout().is_none_or(|due| self.now < due) {
            return;
        }
        let (hungry, mut bytes) = (self.hungry(), 0);
        self.feeding.fed.retain(|&id, before| {
            let inputs = self.nodes[id].inputs().iter();
            let arrived = inputs.clone().map(|&it| self.streams.arrived_bytes(it)).sum::<u64>();
            bytes += arrived.saturating_sub(std::mem::replace(before, arrived));
            inputs.clone().any(|&it| self.streams.has_more_to_send(it))
        });
        let spell = self.feeding.spell.as_mut().expect("it is due");
        let is_early = !spell.gauge.has_rate() && (hungry.flowing > 0 || self.now < spell.began + FIRST_REVIEWS_TIME);
        let is_urgent = is_early && !self.feeding.waiting.is_empty();
        spell.review_at = self.now + if is_urgent { FIRST_REVIEW_INTERVAL } else { REVIEW_INTERVAL };
        // With places to spare, a low rate says nothing about the link.
        if !self.feeding.waiting.is_empty() {
            spell.gauge.observe(self.now, hungry, bytes, self.limits.chunk_bytes_max);
            if spell.gauge.is_fast() {
                self.feeding.fast_until = self.now + FAST_TIME;
            }
        }
        self.give_turns();
        self.report_backlogs();
        if self.feeding.waiting.is_empty() && self.feeding.fed.is_empty() {
            self.feeding.spell = None;
        }
    }

    fn report_backlogs(&mut self) {
        let spell = self.feeding.spell.as_ref().expect("it is under review");
        let a_minute = PACE_MARGIN * 60.0 * spell.turns as f64 / (self.now - spell.began).as_secs_f64();
        // Rounded, so that it is seldom news.
        let a_minute = spell.gauge.has_rate().then(|| (a_minute as u32).saturating_add(1).next_power_of_two());
        let mut backlogs: BTreeMap<_, _> = self.feeding.backlogs.keys().map(|needs| (needs.clone(), 0)).collect();
        for (_, needs) in &self.feeding.waiting {
            *backlogs.entry(needs.clone()).or_default() += 1;
        }
        for (needs, items) in backlogs {
            let backlog = Backlog { items: Backlog::ITEMS_MAX.min(items), a_minute };
            let told = match items {
                0 => self.feeding.backlogs.remove(&needs),
                _ => self.feeding.backlogs.insert(needs.clone(), backlog),
            };
            if told != Some(backlog) {
                self.outbox.tell_root(ToRoot::Backlog { needs, backlog });
            }
        }
    }
}
