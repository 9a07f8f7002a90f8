//! Carries encoded messages. Control keeps its order between two engines, and bulk data doesn't.

use super::machine::Task;
use super::stalls::LeaseTask;
use super::{Checked, Due, World};
use crate::check::{Check, Failure, Lie, Vouch};
use crate::mangle::{Mangled, Mangling, Survey, misstate_commit, take_back};
use bytes::Bytes;
use offshoot_core::{EngineId, Input, Message, Time};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Clone, Debug)]
pub struct Letter {
    from: EngineId,
    to: EngineId,
    bytes: Bytes,
    epoch: u64,
    /// A copy of a renewal, which keeps no order and doesn't go to the core.
    is_urgent: bool,
    /// For the checker of leases.
    vouch: Vouch,
}

/// What the network does to messages, besides delaying them.
pub enum Meddling<'a> {
    None,
    Survey(&'a mut Survey),
    /// Until it has done so.
    Mangle(Option<Mangling<'a>>),
}

/// One direction between two engines.
#[derive(Debug, Default)]
struct Link {
    /// When its latest control message arrives.
    control_at: Time,
    /// Letters of an earlier epoch are lost.
    epoch: u64,
    held: Vec<Letter>,
}

#[derive(Debug)]
pub enum Partition {
    /// These reach only one another.
    Island(BTreeSet<EngineId>),
    /// These two don't reach each other.
    Pair(EngineId, EngineId),
    /// The first doesn't reach the second.
    OneWay(EngineId, EngineId),
}

impl Partition {
    fn blocks(&self, from: EngineId, to: EngineId) -> bool {
        match self {
            Self::Island(engines) => engines.contains(&from) != engines.contains(&to),
            Self::Pair(a, b) => (*a, *b) == (from, to) || (*a, *b) == (to, from),
            Self::OneWay(a, b) => (*a, *b) == (from, to),
        }
    }
}

#[derive(Debug, Default)]
pub struct Network {
    /// The stream data that each engine has sent.
    pub sent_bytes: BTreeMap<EngineId, usize>,
    links: BTreeMap<(EngineId, EngineId), Link>,
    partitions: BTreeMap<u64, Partition>,
    pub delivered: u64,
    /// Those of them that only renewed a lease.
    pub renewals: u64,
    /// Whether the message that is being delivered is a mangled one.
    pub is_lying: bool,
    pub misstates_next_commit: bool,
    /// The engine whose next batch is replaced.
    pub takes_back: Option<EngineId>,
}

impl Network {
    /// Each sender and receiver that have ever been in touch.
    pub fn pairs(&self) -> impl Iterator<Item = (EngineId, EngineId)> {
        self.links.keys().copied()
    }

    fn is_blocked(&self, from: EngineId, to: EngineId) -> bool {
        self.partitions.values().any(|partition| partition.blocks(from, to))
    }
}

impl World<'_> {
    pub(super) fn send(&mut self, from: EngineId, to: EngineId, mut message: Message) {
        let size = message.pieces_mut().into_iter().flatten().map(|piece| piece.size()).sum::<usize>();
        *self.network.sent_bytes.entry(from).or_default() += size;
        let waits_for_link = self.waits_for_link(from, to, size as u64);
        self.effort.guesses.note_message(from, to, &message);
        self.effort.flows.extend(message.moves_data().then_some((from, to)));
        let (timing, has_data) = (&self.scenario.timing, message.pieces_mut().is_some_and(|pieces| !pieces.is_empty()));
        let bulk = message.is_bulk() || waits_for_link || (timing.overtaking && has_data && self.dice.percent(70));
        let mut time = self.soon(if bulk { timing.bulk } else { timing.control });
        let link = self.network.links.entry((from, to)).or_default();
        if !bulk {
            time = time.max(link.control_at);
            link.control_at = time;
        }
        let (bytes, vouch) = (message.encode().concat().into(), self.leases.vouch(from, to, self.now));
        let letter = Letter { from, to, bytes, epoch: link.epoch, is_urgent: false, vouch };
        if waits_for_link {
            return self.queue_for_link((from, to), letter, size as u64, time - self.now);
        }
        if self.scenario.has_stalls && message.renews_lease() {
            let time = self.soon(timing.control);
            self.at(time, Due::Deliver(Letter { is_urgent: true, ..letter.clone() }));
        }
        self.at(time, Due::Deliver(letter));
    }

    pub(super) fn deliver(&mut self, letter: Letter) -> Checked {
        let Letter { from, to, .. } = letter;
        let blocked = self.network.is_blocked(from, to);
        let link = self.network.links.entry((from, to)).or_default();
        if letter.epoch != link.epoch {
            return Ok(());
        }
        if blocked {
            link.held.push(letter);
            return Ok(());
        }
        let undecodable = || Failure::new(Check::Interface, "a message can't be decoded", format!("#{from} to #{to}"));
        let message = Message::decode(letter.bytes.clone()).ok_or_else(undecodable)?;
        if message.is_bulk() {
            self.progress();
        }
        if let Some(misstated) = self.network.misstates_next_commit.then(|| misstate_commit(&message)).flatten() {
            self.network.misstates_next_commit = false;
            return self.hand_over(&letter, misstated);
        }
        if let Some(rollback) =
            self.network.takes_back.filter(|&it| it == letter.from).and_then(|_| take_back(&message))
        {
            self.network.takes_back = None;
            return self.hand_over(&letter, rollback);
        }
        self.network.delivered += 1;
        self.network.renewals += u64::from(message.renews_lease());
        let place = self.network.delivered;
        match &mut self.meddling {
            Meddling::Survey(survey) => survey.note(place, &message),
            Meddling::Mangle(mangling) => {
                if let Some(mangling) = mangling.take_if(|mangling| mangling.place == place) {
                    return self.deliver_mangled(&letter, mangling.apply(&message), message);
                }
            }
            Meddling::None => {}
        }
        self.hand_over(&letter, message)
    }

    fn hand_over(&mut self, letter: &Letter, message: Message) -> Checked {
        self.leases.received(letter.to, letter.from, letter.vouch);
        let from = self.peer(letter.from);
        if letter.is_urgent {
            return self.perform(letter.to, Task::Lease(LeaseTask::Message(from, message.into())));
        }
        if message.renews_lease() && self.machines.get(&letter.to).is_some_and(|it| it.is_only_busy) {
            self.perform(letter.to, Task::Lease(LeaseTask::Message(from, message.clone().into())))?;
        }
        self.perform(letter.to, Task::Input(Input::Message { from, message }))
    }

    fn deliver_mangled(&mut self, letter: &Letter, mangled: Mangled, original: Message) -> Checked {
        self.trace(format_args!("!! {} is mangled in {original:?}", mangled.field));
        if mangled.is_extra {
            self.hand_over(letter, original)?;
        }
        self.record.lie = Some(Lie { field: mangled.field, refused: false });
        (self.record.destruction, self.network.is_lying) = (true, true);
        // It vouches for nothing, since it may have taken the place of an adoption.
        let input = Input::Message { from: self.peer(letter.from), message: mangled.message };
        let result = self.perform(letter.to, Task::Input(input));
        self.network.is_lying = false;
        result
    }

    /// What is on its way may or may not arrive.
    pub(super) fn may_lose_letters(&mut self, from: EngineId, to: EngineId) {
        if let Some(link) = self.network.links.get_mut(&(from, to)) {
            link.epoch += u64::from(self.dice.percent(50));
        }
    }

    /// Gives the number by which it is healed.
    pub(super) fn partition(&mut self, partition: Partition) -> u64 {
        self.trace(format_args!("!! {partition:?}"));
        self.scheduled += 1;
        self.network.partitions.insert(self.scheduled, partition);
        self.scheduled
    }

    pub(super) fn heal(&mut self, id: u64) -> Checked {
        let partition = self.network.partitions.remove(&id);
        self.trace(format_args!("!! healed {partition:?}"));
        let mut held: Vec<_> = self.network.links.values_mut().map(|link| std::mem::take(&mut link.held)).collect();
        while !held.is_empty() {
            let next = self.dice.range(0..=held.len() as u64 - 1) as usize;
            held.swap_remove(next).into_iter().try_for_each(|letter| self.deliver(letter))?;
        }
        Ok(())
    }
}
