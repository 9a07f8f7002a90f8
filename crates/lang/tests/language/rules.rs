//! Asserts what a program's names promise. The compiler verifies the rest of its graphs itself.

use offshoot_graph::{Graph, Op, Program};
use offshoot_treatment::Hidden;
use std::collections::BTreeSet;

pub fn assert_well_formed(program: &Program) {
    for graph in &program.graphs {
        let mut labels = Vec::new();
        collect_labels(program, graph, &mut labels);
        assert_eq!(labels.len(), labels.iter().collect::<BTreeSet<_>>().len(), "labels are unique: {labels:?}");
    }
}

fn collect_labels<'p>(program: &'p Program, graph: &'p Graph, labels: &mut Vec<&'p str>) {
    for node in &graph.nodes {
        let bodies = match node.op {
            _ if Hidden::of(&node.op).is_some_and(Hidden::is_trial) => continue,
            _ if !node.label.is_empty() => {
                labels.push(&node.label);
                continue;
            }
            Op::Scope { body, .. } => vec![body],
            Op::If { then, otherwise, .. } => vec![then, otherwise],
            _ => continue,
        };
        bodies.into_iter().for_each(|body| collect_labels(program, &program.graphs[body as usize], labels));
    }
}
