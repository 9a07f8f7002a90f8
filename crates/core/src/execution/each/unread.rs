//! Finds the finished items whose output is on one host and has yet to be read, and what it would cost to make them again.

use super::keeping::lineage_in;
use super::relief::has_its_inputs;
use super::{Each, Item};
use crate::Time;
use crate::execution::{Execution, NodeId, State};
use crate::plan::Contents;
use crate::wire::ChunkName;
use offshoot_fleet::blank_items;
use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::net::IpAddr;

#[derive(Clone, Copy, Debug)]
pub(super) struct Cost {
    pub work: Time,
    /// How long ago its `each` last finished an item. All that has waited for its end may have to be done again too.
    pub built_on: Time,
}

/// Of one item.
#[derive(Debug)]
pub(super) struct Unread {
    pub chunks: Vec<ChunkName>,
    pub bytes: u64,
    /// None if that isn't known, or no other host is known to be able to.
    pub cost: Option<Cost>,
}

fn chunks_of<'a>(execution: &'a Execution, item: &'a Item) -> impl Iterator<Item = ChunkName> {
    let joined = item.transcripts.iter().flat_map(|it| it.chunks()).map(|trace| trace.name());
    joined.chain(item.joins.iter().flat_map(|it| execution.streams.chunks_of(execution.streams.stream_of(it.reader))))
}

/// With their numbers. Linked items are left out, since their followers would run again too.
fn finished_items(execution: &Execution, id: NodeId) -> impl Iterator<Item = (u64, &Item)> {
    let node = &execution.nodes[id];
    let each: Option<&Each> = if let State::Each(each) = &node.state { Some(each) } else { None };
    let is_plain = each.is_none_or(|it| it.links.is_none() && !it.stopping && !it.has_failed());
    lineage_in(node).filter(|_| is_plain).into_iter().flat_map(move |(lineage, head, _)| {
        let items = lineage.items_from(0).chain(each.into_iter().flat_map(|it| it.items.iter()));
        (head - lineage.len()..).zip(items).filter(|(_, item)| item.done.is_some())
    })
}

pub(super) fn on_host(execution: &Execution, host: IpAddr) -> Vec<Unread> {
    let eaches = execution.nodes.iter().filter(|(_, it)| it.ended_each.is_some() || matches!(it.state, State::Each(_)));
    let eaches = eaches.filter(|(_, it)| it.step().contents.has(Contents::HAND_OFF)).map(|(id, _)| id);
    let mut eaches = Vec::from_iter(eaches);
    // An item around another has its chunks too.
    eaches.sort_by_key(|&id| Reverse(execution.ancestry(execution.nodes[id].frame).count()));
    let (mut outputs, mut seen) = (Vec::new(), BTreeSet::new());
    for id in eaches {
        let (name, around) = (blank_items(&execution.node_name(id)), execution.item_numbers(id));
        let may_remake = has_its_inputs(execution, id) && execution.durations.has_run_beside(&name, host);
        let built_on = execution.now.saturating_sub(execution.durations.last_finish(&name));
        for (number, item) in finished_items(execution, id) {
            let unread = chunks_of(execution, item).filter_map(|it| Some((it, execution.streams.unread_on(it, host)?)));
            let (chunks, lengths): (Vec<_>, Vec<_>) = unread.filter(|&(name, _)| seen.insert(name)).unzip();
            if !chunks.is_empty() {
                let work = execution.durations.length_on(&name, &[&around[..], &[number]].concat(), host);
                let cost = work.filter(|_| may_remake).map(|work| Cost { work, built_on });
                outputs.push(Unread { chunks, bytes: lengths.into_iter().sum(), cost });
            }
        }
    }
    outputs
}
