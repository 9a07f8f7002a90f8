//! Finds the engine that has most of a hand-off's input. A wrong answer costs only a transfer.

use crate::EngineId;
use crate::execution::{Execution, NodeId, State};
use crate::streams::StreamId;
use std::collections::BTreeMap;

/// It is asked for every item of a pool, so it looks at only so much.
const STREAMS_MAX: usize = 16;
const CHUNKS_MAX: usize = 256;

/// The results that the linked item around a node names. They have ended, while its own input may hardly have begun.
fn named_results(execution: &Execution, id: NodeId) -> Option<impl Iterator<Item = StreamId>> {
    let (each, number) = execution.linked_item_of(id)?;
    let State::Each(each) = &execution.nodes[each].state else { return None };
    let links = each.links.as_ref()?;
    let open = links.all[number as usize].after.iter().filter_map(|&named| links.open.get(&named.into()));
    Some(open.map(|open| execution.streams.stream_of(open.watcher)))
}

pub(in crate::execution) fn holder_of_inputs(execution: &Execution, id: NodeId) -> Option<EngineId> {
    let inputs = execution.nodes[id].inputs();
    let own = inputs.iter().map(|&reader| execution.streams.stream_of(reader));
    let mut held = BTreeMap::<EngineId, u64>::new();
    for stream in
        own.chain(named_results(execution, id).filter(|_| !inputs.is_empty()).into_iter().flatten()).take(STREAMS_MAX)
    {
        for (engine, bytes) in execution.streams.lenders(stream).take(CHUNKS_MAX) {
            *held.entry(engine).or_default() += bytes;
        }
    }
    held.into_iter().max_by_key(|&(_, bytes)| bytes).map(|(engine, _)| engine)
}
