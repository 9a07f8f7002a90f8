//! Follows connections through treatments, so that what goes into one call comes out of no other.

use super::{Owner, walk};
use offshoot_graph::{Graph, GraphId, Node};
use std::collections::{HashMap, HashSet};
use std::hash::Hash;

/// A node's graph, and its place in that.
type Call = (GraphId, usize);

#[derive(Clone, Copy)]
pub enum Crossing {
    Within,
    Into(Call),
    OutOf(Call),
}

impl Crossing {
    /// Into a node's bodies, and out of them.
    pub fn of(graphs: &[(Graph, Owner)], call: Call, node: &Node) -> [Self; 2] {
        let is_shared = walk::bodies(&node.op).iter().any(|&body| graphs[body as usize].1 == Owner::Treatment);
        if is_shared { [Self::Into(call), Self::OutOf(call)] } else { [Self::Within; 2] }
    }
}

/// `starts`, and all that `next` leads to from them. A treatment is walked once for each of its ports.
pub fn reach_by_calls<T: Copy + Eq + Hash, I: IntoIterator<Item = (T, Crossing)>>(
    starts: impl IntoIterator<Item = T>,
    mut next: impl FnMut(T) -> I,
) -> HashSet<T> {
    // Each comes with the port by which its treatment was entered, if it was.
    let (mut seen, mut pending) = (HashSet::new(), Vec::from_iter(starts.into_iter().map(|start| (None, start))));
    // By a call and a port: the ports that its callers came in by, and the results that it leads to.
    let mut passages = HashMap::<(Call, T), (Vec<Option<T>>, Vec<T>)>::new();
    while let Some((entry, from)) = pending.pop() {
        if !seen.insert((entry, from)) {
            continue;
        }
        for (to, crossing) in next(from) {
            match (crossing, entry) {
                (Crossing::Into(call), _) => {
                    let (callers, results) = passages.entry((call, to)).or_default();
                    callers.push(entry);
                    pending.extend(results.iter().map(|&result| (entry, result)).chain([(Some(to), to)]));
                }
                (Crossing::OutOf(call), Some(port)) => {
                    let (callers, results) = passages.entry((call, port)).or_default();
                    results.push(to);
                    pending.extend(callers.iter().map(|&caller| (caller, to)));
                }
                _ => pending.push((entry, to)),
            }
        }
    }
    seen.into_iter().map(|(_, found)| found).collect()
}
