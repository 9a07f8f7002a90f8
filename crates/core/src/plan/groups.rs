//! Finds the groups of a plan whose wires are annotated.

use super::{Connection, Contents, Duty, Group, Plan, Terminal, reads};
use std::collections::BTreeMap;

pub(super) fn find(plan: &mut Plan) {
    let mut terminals: Vec<Vec<Terminal>> = vec![Vec::new(); plan.wires.len()];
    // A replay only stands in for a producer that is a member.
    let counts = |step: &super::Step| !matches!(step.duty, Duty::Replay(_));
    for (step, node) in (0..).zip(&plan.steps).filter(|(_, step)| counts(step)).map(|(at, step)| (at, &step.node)) {
        for (port, wire) in (0..).zip(reads(node)) {
            terminals[wire as usize].push(Terminal { step, output: false, port });
        }
        for (port, &wire) in (0..).zip(&node.outputs) {
            terminals[wire as usize].push(Terminal { step, output: true, port });
        }
    }
    plan.input_readers = terminals[..plan.inputs as usize].iter().map(|ends| ends[0]).collect();
    plan.output_producers = plan.outputs.iter().map(|&wire| terminals[wire as usize][0]).collect();

    // One extra element stands for everything outside the graph.
    let outside = plan.steps.len();
    let mut sets = DisjointSets((0..=outside).collect());
    let mut connections = Vec::new();
    for (wire, ends) in (0..).zip(&terminals).filter(|&(wire, _)| plan.wires[wire as usize].nondeterministic) {
        if wire < plan.inputs || plan.outputs.contains(&wire) {
            sets.join(ends[0].step as usize, outside);
        }
        ends[1..].iter().for_each(|end| sets.join(ends[0].step as usize, end.step as usize));
        let (producer, readers) = (ends.iter().find(|end| end.output), ends.iter().filter(|end| !end.output));
        let (producer, readers, leaves) = (producer.copied(), readers.copied().collect(), plan.outputs.contains(&wire));
        connections.push((ends[0].step, Connection { wire, producer, readers, leaves }));
    }
    if plan.blanket {
        (0..outside).for_each(|step| sets.join(step, outside));
    }

    let mut numbers = BTreeMap::new();
    for (at, step) in plan.steps.iter_mut().enumerate() {
        // A deterministic sink is a group of one, and every checkpoint of it can be acknowledged.
        if (!step.nondeterministic && !step.is_sink()) || !counts(step) {
            continue;
        }
        let number = *numbers.entry(sets.root(at)).or_insert(plan.groups.len());
        if number == plan.groups.len() {
            plan.groups.push(Group { open: sets.root(at) == sets.root(outside), ..Group::default() });
        }
        plan.groups[number].members.push(at as u32);
        plan.groups[number].live |= step.contents.has(Contents::LIVE_SINK);
        plan.groups[number].has_sink |= step.duty == Duty::Own && step.contents.has(Contents::SINK);
        step.group = Some(number as u32);
    }
    for (step, connection) in connections {
        plan.groups[numbers[&sets.root(step as usize)]].connections.push(connection);
    }
}

struct DisjointSets(Vec<usize>);

impl DisjointSets {
    fn root(&mut self, mut element: usize) -> usize {
        while self.0[element] != element {
            self.0[element] = self.0[self.0[element]];
            element = self.0[element];
        }
        element
    }

    fn join(&mut self, a: usize, b: usize) {
        let (a, b) = (self.root(a), self.root(b));
        self.0[a] = b;
    }
}
