//! How much of a stream has been read when its reader gives something.

use crate::emit::Symbol;
use crate::emit::wiring::{Definition, Wiring, stops_reading};
use offshoot_graph::{Expr, Function, Node, Op, Value};
use std::collections::{HashMap, HashSet};

/// What a built-in has had of its first input before it gives anything. One that isn't listed may give a header at once.
pub enum Had {
    Nothing,
    Start,
    All,
}

pub fn had_before_giving(node: &Node) -> Had {
    let Op::Builtin { name, .. } = &node.op else { return Had::Nothing };
    match &**name {
        "_order" | "fold_by" | "group_by" | "sort_by" => Had::All,
        "take" if matches!(node.args[..], [Expr::Const(Value::Int(1..))]) => Had::Start,
        "_narrow" | "_recover" | "_widen" | "batches" | "chunks" | "chunks_at" | "concat" | "content_chunks"
        | "enumerate" | "filter" | "first" | "flatten" | "gunzip" | "inside" | "lines" | "map" | "parse_csv"
        | "parse_json" | "skip" | "to_json" | "under" | "unlines" | "untar" | "unzstd" | "xor" => Had::Start,
        _ => Had::Nothing,
    }
}

/// Whether the stream surely has an item.
pub fn has_items(wiring: &Wiring, stream: Symbol) -> bool {
    let Some(Definition::Output(Node { op: Op::Builtin { name, .. }, args, inputs, .. }, _)) =
        wiring.definitions.get(&stream)
    else {
        return false;
    };
    match (&**name, &args[..]) {
        ("range", [Expr::Const(Value::Int(count))]) => *count > 0,
        ("items", [list]) => is_filled(list),
        ("map", _) => has_items(wiring, inputs[0]),
        _ => false,
    }
}

fn is_filled(list: &Expr) -> bool {
    match list {
        Expr::List(items) => !items.is_empty(),
        Expr::Const(Value::List(items)) => !items.is_empty(),
        Expr::Call(Function::Product, lists) => lists.iter().all(is_filled),
        _ => false,
    }
}

pub struct Readers {
    read: HashSet<Symbol>,
    /// The streams that are read only by one line of built-ins, of which the last stops early.
    cut_off: HashSet<Symbol>,
}

impl Readers {
    pub fn new(wiring: &Wiring) -> Self {
        let mut counts = HashMap::<Symbol, usize>::new();
        let results = wiring.builder.sketches.iter().flat_map(|sketch| &sketch.draft.outputs);
        let inputs = wiring.nodes().flat_map(|(.., node)| &node.inputs);
        results.chain(inputs).for_each(|&symbol| *counts.entry(symbol).or_default() += 1);
        let mut cut_off = HashSet::new();
        // A reader comes after what it reads.
        for (.., node) in Vec::from_iter(wiring.nodes()).into_iter().rev() {
            let passes_on = matches!((&node.op, &node.outputs[..]), (Op::Builtin { .. }, [it]) if cut_off.contains(it));
            if stops_reading(&node.op) || passes_on {
                cut_off.extend(node.inputs.iter().filter(|&input| counts[input] == 1 && wiring.is_stream(*input)));
            }
        }
        Self { read: counts.into_keys().collect(), cut_off }
    }

    /// Whether all that the node gives goes to one reader that stops early.
    pub fn is_cut_off(&self, node: &Node) -> bool {
        let read = Vec::from_iter(node.outputs.iter().filter(|output| self.read.contains(output)));
        matches!(read[..], [only] if self.cut_off.contains(only))
    }
}
