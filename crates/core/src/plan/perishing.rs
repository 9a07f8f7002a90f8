//! Finds the *perishable* wires: those between `_stage` and its sink, which name unfinished uploads.
//!
//! A store may drop such an upload, and only its producer can make it again. So their data is never settled, nor kept
//! in a checkpoint. The compiler stages nothing where a gate would need a copy.
//!
//! The result of `_stage_piece` may hold its bytes instead, and can then be settled until an `each` joins it with others.

use super::{Contents, Need, Plan, Wire, bodies};
use offshoot_graph::{Op, WireId};
use offshoot_treatment::Hidden;

pub(super) fn find(plans: &mut [Plan]) {
    spread(plans, Contents::ONE_PIECE);
    spread(plans, Contents::PERISHABLE);
}

fn spread(plans: &mut [Plan], risk: Contents) {
    let mut spreading = true;
    while std::mem::take(&mut spreading) {
        for id in (0..plans.len()).rev() {
            for at in 0..plans[id].standing {
                for (plan, wire) in fed_by(plans, id, at, risk) {
                    let Wire { risks, copying, .. } = &mut plans[plan].wires[wire as usize];
                    debug_assert!(copying.is_none_or(|copying| copying.need == Need::None));
                    spreading |= !risks.has(risk);
                    *risks = risks.with(risk, true);
                }
            }
        }
    }
}

/// The wires, each with its plan, to which a step gives what is known to have this risk.
fn fed_by(plans: &[Plan], id: usize, at: usize, risk: Contents) -> Vec<(usize, WireId)> {
    let perishes = |plan: usize, wire: WireId| plans[plan].wires[wire as usize].risks.has(risk);
    let (is_piece, joins) = (risk.has(Contents::ONE_PIECE), matches!(plans[id].steps[at].node.op, Op::Each { .. }));
    let comes_out = |body: usize, wire: WireId| match joins {
        true => !is_piece && plans[body].wires[wire as usize].risks.has(risk.with(Contents::ONE_PIECE, true)),
        false => perishes(body, wire),
    };
    let source = if is_piece { Hidden::StagePiece } else { Hidden::Stage };
    let (step, mut fed) = (&plans[id].steps[at], Vec::new());
    let node = &step.node;
    let passes_on = matches!(node.op, Op::Builtin { .. }) && !step.is_sink();
    if Hidden::of(&node.op) == Some(source) || (passes_on && node.inputs.iter().any(|&it| perishes(id, it))) {
        fed.push((id, node.outputs[0]));
    }
    for body in bodies(&node.op).map(|body| body as usize) {
        let inputs = node.inputs.iter().rev().zip((0..plans[body].inputs).rev());
        fed.extend(inputs.filter(|&(&outer, _)| perishes(id, outer)).map(|(_, inner)| (body, inner)));
        let outputs = node.outputs.iter().zip(&plans[body].outputs);
        fed.extend(outputs.filter(|&(_, &inner)| comes_out(body, inner)).map(|(&outer, _)| (id, outer)));
    }
    fed
}
