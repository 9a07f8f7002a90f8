//! Keeps the items that a pool has sent ahead in its one queue: those that later ones have passed are found here.

use super::HandOffId;
use crate::Time;
use std::collections::VecDeque;

/// A shorter wait isn't worth sending an input twice.
const WAIT_MIN: Time = Time::from_secs(1);

/// An item's place in the order in which its pool gave out slots and places in lanes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Ticket(u64);

#[derive(Debug, Default)]
pub(super) struct Overtaking {
    issued: Ticket,
    latest_started: Ticket,
    /// Oldest first. Some have started or left since.
    queued: VecDeque<(Ticket, HandOffId, Time)>,
}

impl Overtaking {
    pub fn issue(&mut self) -> Ticket {
        self.issued.0 += 1;
        self.issued
    }

    pub fn note_queued(&mut self, ticket: Ticket, id: HandOffId, now: Time) {
        self.queued.push_back((ticket, id, now));
    }

    pub fn note_started(&mut self, ticket: Ticket) {
        self.latest_started = self.latest_started.max(ticket);
    }

    /// Gives, once, a queued item that has waited while one from a whole round of `lanes` later has started.
    pub fn next_overtaken(
        &mut self,
        now: Time,
        lanes: usize,
        is_queued: impl Fn(HandOffId, Ticket) -> bool,
    ) -> Option<HandOffId> {
        while self.queued.pop_front_if(|&mut (ticket, id, _)| !is_queued(id, ticket)).is_some() {}
        let is_overtaken = |&mut (ticket, _, since): &mut (Ticket, HandOffId, Time)| {
            ticket.0 + lanes as u64 <= self.latest_started.0 && since + WAIT_MIN <= now
        };
        self.queued.pop_front_if(is_overtaken).map(|(_, id, _)| id)
    }
}
