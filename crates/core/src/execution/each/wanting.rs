//! What [editions](super::editions) ask of a [lineage](super::lineage): to make some of its items again, and only those.

use super::editions::origin_of;
use super::keeping::{Keeper, lineage_of};
use super::lineage::Lineage;
use super::remaking::Remaker;
use super::transcript::Transcript;
use super::{Item, homing};
use crate::execution::{Consumer, Execution, NodeId, State};
use crate::plan::Contents;
use crate::streams::{Origin, StreamId, Whereabouts};

/// Whether it may have to go back to an item that has lost nothing, for the sake of [editions](super::editions), and there is
/// room to spare. The item may turn out to be stale, or a reader of its files may have to run again after they were let go.
pub(super) fn keeps_all_records(execution: &Execution, id: NodeId) -> bool {
    let node = &execution.nodes[id];
    let may_be_stale = matches!(&node.state, State::Each(each) if each.editions.may_take_back());
    node.step().contents.has(Contents::HAND_OFF)
        && node.outs.iter().any(|&out| may_be_stale || may_be_sifted_again(execution, out))
        && homing::is_far_from_full(execution)
}

/// Whether an `each` that only filters the stream is running, or can still go back to an item.
fn may_be_sifted_again(execution: &Execution, stream: StreamId) -> bool {
    let may_sift = |reader| match execution.consumers.get(reader) {
        Some(&Consumer::Node(id)) => match (&execution.nodes[id].state, &execution.nodes[id].ended_each) {
            (State::Each(each), _) => !each.editions.is_empty(),
            (_, Some(ended)) => ended.may_sift(),
            _ => false,
        },
        _ => false,
    };
    let streams = &execution.streams;
    streams.has_origins(stream) && streams.has_references(stream) && streams.first_readers(stream).any(may_sift)
}

impl Keeper<'_> {
    /// Has these transcripts joined again only whole.
    pub(super) fn want_where(&mut self, is_wanted: impl Fn(&Transcript) -> bool) {
        let node = &mut self.execution.nodes[self.id];
        let want = |item: &mut Item| item.transcripts.iter_mut().filter(|it| is_wanted(it)).for_each(Transcript::want);
        if let State::Each(each) = &mut node.state {
            each.items.iter_mut().for_each(want);
        }
        lineage_of(node).into_iter().flat_map(Lineage::items_mut).for_each(want);
    }

    /// Joined or not, if it is kept and isn't linked.
    pub(super) fn kept_item(&mut self, number: u64) -> Option<&mut Item> {
        let (lineage, head, _) = self.lineage()?;
        let (first, node) = (head - lineage.len(), &mut self.execution.nodes[self.id]);
        if number < head {
            return lineage_of(node)?.get_mut(number.checked_sub(first)?);
        }
        if let State::Each(each) = &mut node.state { each.items.get_mut((number - head) as usize) } else { None }
    }

    fn may_rejoin(&self) -> bool {
        !matches!(&self.execution.nodes[self.id].state, State::Each(each) if each.stopping || each.has_failed())
    }

    /// A reader will need all that these attempts gave, so those that have lost some run again. Says whether any has, or has
    /// been replaced.
    pub(super) fn remake_wanted(&mut self, out: StreamId, origins: &[Origin]) -> bool {
        let Some((_, head, _)) = self.lineage().filter(|_| self.may_rejoin()) else { return false };
        let (port, committed) = (self.execution.nodes[self.id].port_of(out), self.committed_items());
        let (mut first, mut is_any_replaced) = (None, false);
        for origin in origins.iter().filter(|it| it.item >= committed) {
            let Some(item) = self.kept_item(origin.item) else { continue };
            let is_same = item.done.as_ref().is_some_and(|it| origin_of(origin.item, it, port) == *origin);
            is_any_replaced |= !is_same;
            let traces =
                Vec::from_iter(item.transcripts.get(port).filter(|_| is_same).into_iter().flat_map(Transcript::chunks));
            if traces.into_iter().any(|trace| self.execution.streams.locate(trace) == Whereabouts::Gone) {
                self.kept_item(origin.item).expect("it is kept").transcripts[port].want();
                first = Some(origin.item.min(first.unwrap_or(u64::MAX)));
            }
        }
        match first {
            Some(first) if first <= head => self.rejoin(first),
            Some(_) => Remaker::of(self.execution, self.id).find_lost_items(),
            None => {}
        }
        first.is_some() || is_any_replaced
    }

    /// Has items without frames run again. They are in order. Says whether it can, with the others left as they are.
    pub(super) fn redo_resting(&mut self, numbers: &[u64]) -> bool {
        let Some(&first) = numbers.first() else { return true };
        let has_transcripts = |item: &mut Item| !item.transcripts.is_empty();
        let can = self.may_rejoin() && numbers.iter().all(|&it| self.kept_item(it).is_some_and(has_transcripts));
        if can {
            for &number in numbers {
                self.kept_item(number).expect("it is kept").transcripts.iter_mut().for_each(Transcript::abandon);
            }
            let head = self.execution.each(self.id).head;
            self.rejoin(first.min(head));
        }
        can
    }
}
