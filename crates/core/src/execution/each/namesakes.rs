//! Tells apart the items that have one label, by their order among themselves. Unlike an item's number, that stays the
//! same when other items come and go, so a step's `cache_folders` go by it.

use crate::execution::{Execution, NodeId, Parent, State};
use crate::plan::Contents;
use crate::wire::Ordinals;
use offshoot_graph::{Op, Value};
use std::collections::BTreeMap;

/// The items after these aren't counted. That bounds the memory at about 2 MiB.
const ITEMS_MAX: u64 = 1 << 16;

/// Of an `each` that has commands and a `label`.
pub(super) struct Namesakes {
    /// By a digest of the label.
    counts: BTreeMap<u64, u64>,
    /// For each item that isn't the first with its label, how many were before it.
    ordinals: BTreeMap<u64, u64>,
    /// The number of the first item that it reads. It knows nothing of the labels before that.
    first: u64,
}

impl Namesakes {
    pub(super) fn of(execution: &Execution, id: NodeId, first: u64) -> Option<Box<Self>> {
        let step = execution.nodes[id].step();
        (matches!(step.node.op, Op::Each { item_label: Some(_), .. }) && step.contents.has(Contents::COMMAND))
            .then(|| Box::new(Self { counts: BTreeMap::new(), ordinals: BTreeMap::new(), first }))
    }
}

/// For each item, as it is read.
pub(super) fn note(execution: &mut Execution, id: NodeId, value: &Value) {
    let each = execution.each(id);
    let number = each.end();
    if each.namesakes.as_ref().is_none_or(|it| number.saturating_sub(it.first) >= ITEMS_MAX) {
        return;
    }
    let arguments = Vec::from_iter(each.args.iter().chain([value]).cloned());
    let label = execution.label_for(id, &arguments).unwrap_or_else(|| number.to_string());
    let namesakes = execution.each(id).namesakes.as_mut().expect("it was looked at");
    let count = namesakes.counts.entry(crc_fast::crc64_nvme(label.as_bytes())).or_default();
    namesakes.ordinals.extend((*count > 0).then_some((number, *count)));
    *count += 1;
}

/// Those of the items around a node.
pub(in crate::execution) fn ordinals(execution: &Execution, id: NodeId) -> Ordinals {
    let mut all = Ordinals::default();
    for frame in execution.ancestry(execution.nodes[id].frame) {
        match &execution.frames[frame].parent {
            &Parent::Item { node, number, .. } => {
                let node = &execution.nodes[node];
                let namesakes = if let State::Each(each) = &node.state { each.namesakes.as_ref() } else { None };
                let has_labels = matches!(node.step().node.op, Op::Each { item_label: Some(_), .. });
                let ordinal = namesakes.and_then(|it| it.ordinals.get(&number).copied()).unwrap_or(0);
                all.numbers.push(if has_labels { ordinal } else { number });
                all.may_be_low |= has_labels && namesakes.is_none_or(|it| it.first > 0 || number >= ITEMS_MAX);
            }
            Parent::Guest(guest) => {
                all.numbers.extend(guest.place.ordinals.numbers.iter().rev());
                all.may_be_low |= guest.place.ordinals.may_be_low;
            }
            Parent::Run(_) | Parent::Scope { .. } => {}
        }
    }
    all.numbers.reverse();
    all
}
