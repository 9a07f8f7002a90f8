//! Has a `read` start where the `skip` after it would, so that the bytes before that are never read.

use super::known_text::KnownTexts;
use super::wiring::{Reader, Step, Wiring, builtin_name};
use crate::emit::local_paths::LocalPaths;
use offshoot_graph::{BinaryOp, Expr, Location, Value};

/// Says whether it changed anything.
pub fn seek(wiring: &mut Wiring, texts: &KnownTexts, local: &LocalPaths) -> bool {
    let can_seek = |&read: &Step| {
        let path = &wiring.node(read).args[0];
        Location::is_object(texts.of(read.0, path).folder()) || local.is_local(read.0, path)
    };
    let reads = wiring.calls_of(&["read"]).into_iter().filter(can_seek);
    let pairs = Vec::from_iter(reads.filter_map(|read| Some((read, only_skip(wiring, read)?))));
    for &(read, skip) in &pairs {
        let (skip, zero) = (wiring.node_mut(skip), || Box::new(Expr::Const(Value::Int(0))));
        let (count, blocks) = (skip.args[0].clone(), skip.blocks.clone());
        // It still refuses a negative number.
        let is_negative = Expr::Binary(BinaryOp::Less, count.clone().into(), zero());
        skip.args[0] = Expr::If(is_negative.into(), count.clone().into(), zero());
        let read = wiring.node_mut(read);
        read.args.push(count);
        read.blocks.extend(blocks.into_iter().skip(read.blocks.len()));
    }
    !pairs.is_empty()
}

/// Its one reader, if that is a `skip` whose number it could work out itself.
fn only_skip(wiring: &Wiring, step @ (graph, _): Step) -> Option<Step> {
    let read = wiring.node(step);
    let &[Reader::Node { node, .. }] = wiring.readers((graph, *read.outputs.first()?)) else { return None };
    let skip = wiring.node((graph, node));
    let is_earlier = |&block| wiring.producer((graph, block)).is_none_or(|(producer, _)| producer < step);
    let has_blocks =
        skip.blocks.iter().zip(&read.blocks).all(|(one, other)| one == other) && skip.blocks.iter().all(is_earlier);
    (builtin_name(skip) == "skip" && has_blocks).then_some((graph, node))
}
