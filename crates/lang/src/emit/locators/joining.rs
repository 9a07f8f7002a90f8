//! Moves a step that only joins a hand-off's files, as `each(it => it.data)` does, into that hand-off. Its bytes are then one
//! result, which can be uploaded from there.

use super::wiring::{Step, Wire, Wiring, is_hand_off};
use offshoot_graph::{Expr, Op, Shape, Type};
use offshoot_treatment::Hidden;

/// Says whether it was such a step.
pub fn join_in_hand_off(wiring: &mut Wiring, step: Step) -> bool {
    let Some((wires, body, port)) = is_joiner(wiring, step).then(|| way_from_hand_off(wiring, step)).flatten() else {
        return false;
    };
    let bytes = Shape::Stream(Type::Byte);
    wires.into_iter().for_each(|(graph, wire)| wiring.graphs[graph].wires[wire as usize] = bytes.clone());
    let joiner = wiring.node(step).clone();
    // The steps keep their numbers.
    wiring.node_mut(step).op = Hidden::Copy.op();
    wiring.append_to_output(body, port, joiner, bytes);
    true
}

fn is_joiner(wiring: &Wiring, step: Step) -> bool {
    let node = wiring.node(step);
    let Op::Each { body, width: Expr::Const(_), stop_early: None, item_label: None, weight: None, .. } = node.op else {
        return false;
    };
    let only_opens = |op: &Op| matches!(Hidden::of(op), Some(Hidden::Content | Hidden::Copy));
    matches!((&node.inputs[..], &node.outputs[..]), (&[files], &[joined])
        if wiring.is_files((step.0, files)) && *wiring.shape((step.0, joined)) == Shape::Stream(Type::Byte))
        && node.args.is_empty()
        && node.blocks.is_empty()
        && node.output_for_items().is_none()
        && wiring.own_bodies(step).is_some()
        && wiring.graphs[body as usize].nodes.iter().all(|it| only_opens(&it.op))
}

/// The wires by which a hand-off's result reaches this step alone, and that hand-off's body and port.
fn way_from_hand_off(wiring: &Wiring, step: Step) -> Option<(Vec<Wire>, usize, usize)> {
    let (mut wire, mut wires) = ((step.0, wiring.node(step).inputs[0]), Vec::new());
    loop {
        let (scope, port) = wiring.producer(wire).filter(|_| wiring.readers(wire).len() == 1)?;
        let body = wiring.own_bodies(scope).filter(|_| matches!(wiring.node(scope).op, Op::Scope { .. }))?[0];
        wires.push(wire);
        if is_hand_off(wiring.node(scope)) {
            return Some((wires, body, port));
        }
        wire = (body, wiring.graphs[body].outputs[port]);
    }
}
