//! A linked item has streams only while it is *open*: from when something first needs it until it is at rest, with no
//! frame. It is then *stowed*, with its outputs' data, and opened again just as it was if it is needed again.
//!
//! One with a large output stays open while that may be read. It is then *spent*, and its data is kept in case of a
//! loss only while there is memory for that.

use super::stowage::Ticket;
use super::{Item, Join};
use crate::budget::Charge;
use crate::checkpoints::{Checkpoint, Pos};
use crate::execution::{Consumer, Execution, NodeId, Producer};
use crate::streams::ReaderId;

/// What an open item takes with its last checkpoint, its watcher and its keeper.
const ITEM_BYTES: u64 = 1536;
/// What an output takes, with its readers.
const OUTPUT_BYTES: u64 = 1536;

pub(super) struct Open {
    pub item: Item,
    /// It skims the result, and then stays at its end to hear of a rollback.
    pub watcher: ReaderId,
    /// It keeps the result whole while some followers aren't done.
    pub keeper: ReaderId,
    /// Of the record that it was opened from.
    digest: Option<u64>,
    charge: Charge,
}

/// What precedes the outputs in a record: the item's last checkpoint, the barriers and `has_gap` of its joins, and whether
/// it had been joined.
type Summary = (Option<Checkpoint>, Vec<(Vec<(Pos, Pos)>, bool)>, bool);

fn summary_in(record: &[u8]) -> (Summary, &[u8]) {
    postcard::take_from_bytes(record).expect("it is as it was stowed")
}

impl Execution {
    pub(super) fn open(&mut self, id: NodeId, number: u64) -> &mut Open {
        if !self.links(id).open.contains_key(&number) {
            let open = match self.link(id, number).ticket {
                Some(ticket) => self.unstow_item(id, number, ticket),
                None => self.open_new_item(id, number),
            };
            if self.link(id, number).followers.len() > 1 {
                self.streams.set_shared(self.streams.stream_of(open.watcher));
            }
            self.result_keepers.insert(open.keeper);
            let links = self.links(id);
            links.watchers.insert(open.watcher, number);
            links.open.insert(number, open.into());
            links.due.insert(number);
            self.update_keeper(id, number);
        }
        self.links(id).open.get_mut(&number).expect("it is open")
    }

    fn opened(&self, joins: Vec<Join>, done: Option<Checkpoint>, [watcher, keeper]: [ReaderId; 2]) -> Open {
        let charge = self.budget.results.charge(ITEM_BYTES + joins.len() as u64 * OUTPUT_BYTES);
        let item = Item { done, ..Item::new(Pos::START, joins) };
        Open { item, watcher, keeper, digest: None, charge }
    }

    fn open_new_item(&mut self, id: NodeId, number: u64) -> Open {
        let joins = self.add_joins(id, Producer::Item(id, number), true);
        joins.iter().for_each(|join| self.streams.set_retained(self.streams.stream_of(join.reader), true));
        let result = self.streams.stream_of(joins[0].reader);
        let readers = [self.add_reader(result, Consumer::Node(id)), self.streams.add_reader(result)];
        self.streams.seek(readers[0], Pos::START);
        self.opened(joins, None, readers)
    }

    fn unstow_item(&mut self, id: NodeId, number: u64, ticket: Ticket) -> Open {
        let (record, body) = (self.links(id).stowage.read(ticket), self.each(id).body);
        let (((done, of_joins, was_joined), mut rest), plan) = (summary_in(&record), self.plans[&body].clone());
        let (mut joins, mut others) = (Vec::new(), Vec::new());
        for (&wire, (mut barriers, has_gap)) in plan.outputs.iter().zip(of_joins) {
            let (stream, readers) = self.streams.unstow(&plan.wires[wire as usize], &mut rest);
            self.producers.insert(stream, Producer::Item(id, number));
            readers.iter().take(2).for_each(|&reader| _ = self.consumers.insert(reader, Consumer::Node(id)));
            if was_joined && number >= self.each(id).head {
                barriers.clear();
                self.streams.seek(readers[0], Pos::START);
            }
            joins.push(Join { reader: readers[0], barriers, has_gap });
            others.extend_from_slice(&readers[1..]);
        }
        Open { digest: Some(crc_fast::crc64_nvme(&record)), ..self.opened(joins, done, [others[0], others[1]]) }
    }

    /// The last checkpoint of an item that is done, which needn't be opened for that.
    pub(super) fn last_checkpoint_of(&mut self, id: NodeId, number: u64) -> Option<Checkpoint> {
        let links = self.links(id);
        match links.open.get(&number) {
            Some(open) => open.item.done.clone(),
            None => summary_in(&links.stowage.read(links.all[number as usize].ticket?)).0.0,
        }
    }

    /// Its link must have heard all that its watcher knows, unless it is still due.
    pub(super) fn stow_if_at_rest(&mut self, id: NodeId, number: u64) {
        self.links(id).spent.remove(&number);
        self.links(id).spared.remove(&number);
        if !self.is_item_at_rest(id, number) {
            return;
        }
        if self.outputs_of(id, number).iter().all(|&out| self.streams.fits_in_stowage(out)) {
            self.stow_item(id, number);
            return;
        }
        let outputs = self.outputs_of(id, number);
        let bytes: u64 = outputs.into_iter().map(|out| OUTPUT_BYTES + self.streams.compact(out)).sum();
        self.open(id, number).charge.set(ITEM_BYTES + bytes);
        if self.is_spent(id, number) {
            self.links(id).spent.insert(number);
        }
    }

    /// Making unsettled data again takes its followers back, and they need their other results again. If those were
    /// dropped once more meanwhile, that might never end. So they are *spared* during a recovery, while memory lasts.
    pub(super) fn stow_spent_items(&mut self, id: NodeId) {
        while self.budget.is_short_of_tables() {
            let is_sparing = !self.budget.is_nearly_out_of_tables() && self.is_recovering(id);
            let links = self.links(id);
            let spared = if is_sparing { None } else { links.spared.pop_first() };
            let Some(number) = spared.or_else(|| links.spent.pop_first()) else { return };
            if !self.is_item_at_rest(id, number) || !self.is_spent(id, number) {
                continue;
            }
            if is_sparing && !self.outputs_of(id, number).iter().all(|&out| self.streams.is_wholly_settled(out)) {
                self.links(id).spared.insert(number);
            } else {
                self.stow_item(id, number);
            }
        }
    }

    /// Whether some data that is wanted again has yet to be made again.
    fn is_recovering(&mut self, id: NodeId) -> bool {
        let Some(from) = self.links(id).recovering_from else { return false };
        let count = self.links(id).all.len() as u64;
        let first = (from..count).find(|&number| self.is_missed(id, number));
        self.links(id).recovering_from = first;
        first.is_some()
    }

    fn is_missed(&mut self, id: NodeId, number: u64) -> bool {
        let (head, links) = (self.each(id).head, self.links(id));
        let link = &links.all[number as usize];
        let is_wanted = link.is_done && (link.kept_for > 0 || number >= head);
        match links.open.contains_key(&number) {
            true => is_wanted && !self.outputs_of(id, number).iter().all(|&out| self.streams.is_unbroken(out)),
            false => is_wanted && link.is_stowed_bare,
        }
    }

    fn is_item_at_rest(&mut self, id: NodeId, number: u64) -> bool {
        let readers = |port| if port == 0 { 3 } else { 1 };
        number != self.each(id).head
            && self.links(id).open.get(&number).is_some_and(|open| open.item.frame.is_none())
            && self
                .outputs_of(id, number)
                .iter()
                .enumerate()
                .all(|(at, &out)| self.streams.is_at_rest(out, readers(at)))
    }

    fn is_spent(&mut self, id: NodeId, number: u64) -> bool {
        let outputs = self.outputs_of(id, number);
        number < self.each(id).head && (self.link(id, number).kept_for == 0 || self.streams.fits_in_stowage(outputs[0]))
    }

    fn stow_item(&mut self, id: NodeId, number: u64) {
        let (outputs, was_joined) = (self.outputs_of(id, number), number < self.each(id).head);
        let open = self.links(id).open.remove(&number).expect("it is open");
        let of_joins = Vec::from_iter(open.item.joins.iter().map(|join| (&join.barriers, join.has_gap)));
        let summary = postcard::to_extend(&(&open.item.done, of_joins, was_joined), Vec::with_capacity(1024));
        let record = outputs.iter().fold(summary.expect("it always encodes"), |all, &out| self.streams.stow(out, all));
        let is_bare = !outputs.iter().all(|&out| self.streams.fits_in_stowage(out) && self.streams.is_unbroken(out));
        let (result, links) = (self.streams.pos(open.watcher), self.links(id));
        let link = &mut links.all[number as usize];
        (link.stowed_result, link.is_stowed_bare) = (result, is_bare);
        if open.digest != Some(crc_fast::crc64_nvme(&record)) {
            link.ticket.replace(links.stowage.add(&record)).into_iter().for_each(|old| links.stowage.remove(old));
            links.stowage_charge.set(links.stowage.memory_bytes());
        }
        links.watchers.remove(&open.watcher);
        self.drop_open_item(id, *open);
    }

    pub(super) fn drop_open_item(&mut self, id: NodeId, Open { item, watcher, keeper, .. }: Open) {
        self.result_keepers.remove(&keeper);
        [watcher, keeper].into_iter().for_each(|reader| self.remove_reader(reader));
        self.drop_item(id, item);
    }
}
