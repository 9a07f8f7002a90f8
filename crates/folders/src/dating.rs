//! Gives inputs and kept files the times by which `make` and `cargo` rebuild all that they must, and nothing else.
//!
//! An input's own time says nothing about the folders: an older commit has older files. So each is compared with what
//! the run that left the folders was given.

use crate::tree::{Content, Entry, Tree};
use bytes::Bytes;
use std::collections::{BTreeMap, BTreeSet};

pub const SECOND_NS: i64 = 1_000_000_000;

/// A disk's clock.
#[derive(Clone, Copy)]
pub struct Clock {
    pub now: i64,
    /// Between two times that are moved. The disk tells them apart.
    pub step_ns: i64,
}

/// The inputs that must be dated now. With no `earlier` to compare with, that is all. One that came with a later time than a
/// file which differs must stay the later, or `make` would take that file for up to date.
pub fn changed(inputs: &Tree, earlier: Option<&Tree>) -> BTreeSet<Bytes> {
    let first = edited(inputs, earlier).map(|input| input.time).min().unwrap_or(i64::MAX);
    let is_changed = |(path, input): &(&Bytes, &Entry)| input.time > first || differs(path, input, earlier);
    inputs.iter().filter(is_changed).map(|(path, _)| path.clone()).collect()
}

/// The files and links that differ.
pub fn edited<'a>(inputs: &'a Tree, earlier: Option<&Tree>) -> impl Iterator<Item = &'a Entry> {
    let files = inputs.iter().filter(|(_, input)| input.content != Content::Folder);
    files.filter(move |(path, input)| differs(path, input, earlier)).map(|(_, input)| input)
}

fn differs(path: &Bytes, input: &Entry, earlier: Option<&Tree>) -> bool {
    earlier.and_then(|it| it.get(path)).is_none_or(|then| (&then.content, then.mode) != (&input.content, input.mode))
}

/// The inputs that will be dated before one which came with the same time. Moving them up would rebuild all of a checkout.
pub fn untied(inputs: &Tree, changed: &BTreeSet<Bytes>, earlier: &Tree) -> Vec<Bytes> {
    let rank = |path| earlier.get(path).filter(|_| !changed.contains(path)).map_or(i64::MAX, |then| then.time);
    let files = || inputs.iter().filter(|(_, input)| input.content != Content::Folder);
    let mut latest = BTreeMap::new();
    for (path, input) in files() {
        let latest = latest.entry(input.time).or_insert(i64::MIN);
        *latest = rank(path).max(*latest);
    }
    files().filter(|(path, input)| rank(path) < latest[&input.time]).map(|(path, _)| path.clone()).collect()
}

/// Each gets the time that it had in `earlier`, or is moved up to stay after those that it came after. Moving one back could
/// hide it from a product.
fn date_unchanged(inputs: &mut Tree, changed: &BTreeSet<Bytes>, earlier: &Tree, step_ns: i64) {
    let unchanged = inputs.iter_mut().filter(|(path, _)| !changed.contains(*path));
    let mut known = Vec::from_iter(unchanged.filter_map(|(path, input)| Some((input, earlier.get(path)?.time))));
    known.sort_by_key(|(input, _)| input.time);
    let mut latest = i64::MIN;
    for tied in known.chunk_by_mut(|a, b| a.0.time == b.0.time) {
        let before = latest;
        for (input, then) in tied {
            input.time = *then;
            if input.content != Content::Folder {
                input.time = if *then > before { *then } else { before.saturating_add(step_ns) };
                latest = latest.max(input.time);
            }
        }
    }
}

/// When the `changed` inputs can all have a later second than any in a `version`. Some tools compare whole seconds.
pub fn earliest_start(inputs: &Tree, changed: &BTreeSet<Bytes>, version: [&Tree; 2], clock: Clock) -> i64 {
    let seconds = version.into_iter().flat_map(Tree::iter).map(|(_, entry)| whole_second(entry.time));
    let steps = BTreeSet::from_iter(changed.iter().map(|path| inputs[path].time)).len().checked_sub(1);
    let last = seconds.filter(|&second| second <= clock.now).max();
    last.zip(steps)
        .map_or(clock.now, |(last, steps)| last + SECOND_NS.max(clock.step_ns) + steps as i64 * clock.step_ns)
}

fn whole_second(time: i64) -> i64 {
    time.saturating_sub(time.rem_euclid(SECOND_NS))
}

/// The `changed` inputs are dated now, in the order that they had, and later than all else. The others keep their order too.
///
/// Nothing is left later than now, or what the command writes would seem older than what it is made from. So times
/// from a clock that is ahead are moved back, in their order.
pub fn date(inputs: &mut Tree, changed: &BTreeSet<Bytes>, earlier: &Tree, kept: &mut Tree, clock: Clock) {
    date_unchanged(inputs, changed, earlier, clock.step_ns);
    let inputs = inputs.iter_mut().map(|(path, input)| (changed.contains(path), &mut input.time));
    let mut dated: Vec<_> = inputs.chain(kept.iter_mut().map(|(_, entry)| (false, &mut entry.time))).collect();
    let mut moves: BTreeMap<_, _> = dated.iter().map(|(is_changed, time)| ((*is_changed, **time), **time)).collect();
    let (mut latest, mut latest_unchanged) = (clock.now, clock.now);
    for (&(is_changed, _), time) in moves.iter_mut().rev() {
        if is_changed {
            latest_unchanged = whole_second(latest) - 1;
        } else if *time <= latest.min(latest_unchanged) {
            break;
        } else if latest > latest_unchanged {
            latest = latest_unchanged + 1 - clock.step_ns;
        }
        (*time, latest) = (latest, latest - clock.step_ns);
    }
    dated.iter_mut().for_each(|(is_changed, time)| **time = moves[&(*is_changed, **time)]);
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW: i64 = 9 * SECOND_NS + 1_000_000;
    const STEP_NS: i64 = 1000;

    fn date(inputs: &mut Tree, earlier: &Tree, kept: &mut Tree) {
        super::date(inputs, &changed(inputs, Some(earlier)), earlier, kept, Clock { now: NOW, step_ns: STEP_NS });
    }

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
        let mut inputs = tree(&[("a", 2, 5), ("b", 1, 3), ("c", 2, 4), ("d", 1, 4)]);
        let mut kept = tree(&[("out", 1, 40)]);
        date(&mut inputs, &earlier, &mut kept);

        assert_eq!((times(&inputs), times(&kept)), (vec![NOW, 20, NOW - STEP_NS, NOW - STEP_NS], vec![40]));
    }

    #[test]
    fn unchanged_inputs_are_moved_up_into_their_new_order() {
        let earlier = tree(&[("a", 1, 10), ("b", 1, 20), ("c", 1, 5000)]);
        let mut inputs = tree(&[("a", 1, 2), ("b", 1, 1), ("c", 1, 3)]);
        date(&mut inputs, &earlier, &mut Tree::default());

        assert_eq!(times(&inputs), [20 + STEP_NS, 20, 5000]);
    }

    #[test]
    fn times_from_a_clock_that_is_ahead_keep_their_order_before_a_changed_input() {
        let earlier = tree(&[("a", 1, 10), ("b", 1, 2 * NOW)]);
        let mut inputs = tree(&[("a", 2, 5), ("b", 1, 5)]);
        let mut kept = tree(&[("app", 1, 4 * NOW), ("b.o", 1, 3 * NOW), ("old.o", 1, 11)]);
        date(&mut inputs, &earlier, &mut kept);

        assert_eq!(times(&inputs), [NOW, 9 * SECOND_NS - 3 * STEP_NS]);
        assert_eq!(times(&kept), [9 * SECOND_NS - STEP_NS, 9 * SECOND_NS - 2 * STEP_NS, 11]);
    }

    #[test]
    fn changed_inputs_wait_for_seconds_that_the_version_does_not_have() {
        let (version, inputs) = (tree(&[("a", 1, NOW - 1), ("b", 1, 5)]), tree(&[("a", 2, 1), ("b", 2, 2)]));
        let start = |inputs: &Tree, step_ns| {
            earliest_start(inputs, &changed(inputs, Some(&version)), [&version; 2], Clock { now: NOW, step_ns })
        };
        assert_eq!(start(&version, STEP_NS), NOW);
        assert_eq!(start(&inputs, STEP_NS), 10 * SECOND_NS + STEP_NS);
        assert_eq!(start(&inputs, SECOND_NS), 11 * SECOND_NS);
    }
}
