//! Finds the ways by which locators can reach a command's `mounted` files.

use super::wiring::{Reader, Step, Wiring};
use offshoot_graph::{Bodies, CommandOption, Expr, Op};

/// The command, if this reader is its `mounted`.
pub fn mounter(wiring: &Wiring, graph: usize, reader: Reader) -> Option<Step> {
    let Reader::Node { node, port } = reader else { return None };
    matches!(&wiring.node((graph, node)).op, Op::Command(command) if command.inputs()[port] == CommandOption::Mounted)
        .then_some((graph, node))
}

pub fn expect_locators(wiring: &mut Wiring, step: Step) {
    let Op::Command(command) = &mut wiring.node_mut(step).op else { unreachable!("it is a command") };
    command.options.insert(CommandOption::Mounted, Expr::Const(Bodies::locators_value()));
}
