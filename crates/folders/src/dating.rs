//! Gives inputs and kept files the times by which `make` and `cargo` rebuild all that they must, and nothing else.
//!
//! An input's own time says nothing about the folders: an older commit has older files. So each is compared with what
//! the run that left the folders was given.

use crate::tree::{Tree, parent};
use std::collections::{BTreeMap, BTreeSet};

/// Between two times that are moved. Most file systems keep a tenth of it.
const STEP_NS: i64 = 1000;

/// An input that is as in `earlier` gets the time that it had there. The others are dated `now`, in the order that they
/// had, and later than all else. With no `earlier`, inputs keep their times.
///
/// Nothing is left later than `now`, or what the command writes would seem older than what it is made from. So times
/// from a clock that is ahead are moved back, in their order.
pub fn date(inputs: &mut Tree, earlier: Option<&Tree>, kept: &mut Tree, now: i64) {
    let mut changed = BTreeSet::new();
    for (earlier, (path, input)) in earlier.into_iter().cycle().zip(inputs.iter_mut()) {
        match earlier.get(path) {
            Some(then) if (&then.content, then.mode) == (&input.content, input.mode) => input.time = then.time,
            Some(_) => _ = changed.insert(path.clone()),
            // A folder's time tells that it has a new entry.
            None => changed.extend(parent(path).into_iter().chain([path.clone()])),
        }
    }
    let inputs = inputs.iter_mut().map(|(path, input)| (changed.contains(path), &mut input.time));
    let mut dated: Vec<_> = inputs.chain(kept.iter_mut().map(|(_, entry)| (false, &mut entry.time))).collect();
    let mut moves: BTreeMap<_, _> = dated.iter().map(|(is_changed, time)| ((*is_changed, **time), **time)).collect();
    let mut latest = now;
    for (&(is_changed, _), time) in moves.iter_mut().rev() {
        if !is_changed && *time <= latest {
            break;
        }
        (*time, latest) = (latest, latest - STEP_NS);
    }
    dated.iter_mut().for_each(|(is_changed, time)| **time = moves[&(*is_changed, **time)]);
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::tree::{Content, Entry};

    const NOW: i64 = 1_000_000;

    fn tree(files: &[(&'static str, u8, i64)]) -> Tree {
        let entry =
            |content, time| Entry { content: Content::File { hashes: [[content; 32]].into(), len: 1 }, mode: 0, time };
        files.iter().map(|&(path, content, time)| (path.into(), entry(content, time))).collect()
    }

    fn times(tree: &Tree) -> Vec<i64> {
        tree.iter().map(|(_, entry)| entry.time).collect()
    }

    #[test]
    fn changed_inputs_are_dated_now_in_their_order_and_the_rest_as_before() {
        let earlier = tree(&[("a", 1, 10), ("b", 1, 20), ("c", 1, 30)]);
        let mut inputs = tree(&[("a", 2, 5), ("b", 1, 99), ("c", 2, 4), ("d", 1, 4)]);
        let mut kept = tree(&[("out", 1, 40)]);
        date(&mut inputs, Some(&earlier), &mut kept, NOW);

        assert_eq!((times(&inputs), times(&kept)), (vec![NOW, 20, NOW - STEP_NS, NOW - STEP_NS], vec![40]));
    }

    #[test]
    fn times_from_a_clock_that_is_ahead_keep_their_order_before_a_changed_input() {
        let earlier = tree(&[("a", 1, 10), ("b", 1, 2 * NOW)]);
        let mut inputs = tree(&[("a", 2, 5), ("b", 1, 5)]);
        let mut kept = tree(&[("app", 1, 4 * NOW), ("b.o", 1, 3 * NOW), ("old.o", 1, 11)]);
        date(&mut inputs, Some(&earlier), &mut kept, NOW);

        assert_eq!(times(&inputs), [NOW, NOW - 3 * STEP_NS]);
        assert_eq!(times(&kept), [NOW - STEP_NS, NOW - 2 * STEP_NS, 11]);
    }
}
