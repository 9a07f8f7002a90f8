//! Copies the graphs that a program can reach, once for each way of treating a failure that they are reached with.
//!
//! `try` is made of ordinary connections, so recovery needs to know nothing about it. Inside one, each graph that holds
//! a step that can fail, or a sink, gains a last output: the stream of its failures, which ends when those have all ended.

use super::catching::Catcher;
use super::survey::Survey;
use super::{Owner, walk};
use offshoot_graph::{CommandOption, Graph, GraphId, OnFailure, Op};
use offshoot_treatment::{Registry, Role};
use std::collections::BTreeMap;

/// An original graph, what becomes of a failure in it, whether it gives its failures, and whether only searches catch those.
type Variant = (GraphId, OnFailure, bool, bool);

struct Copier<'a> {
    survey: Survey<'a>,
    /// Only a treatment's copies are shared. Later passes fit any other to its one node.
    shared: BTreeMap<Variant, GraphId>,
    order: Vec<Variant>,
}

/// Numbers the copies in the order found, so that a graph with one user comes after it.
pub fn apply(originals: &[(Graph, Owner)], entries: &[GraphId], registry: &Registry) -> Vec<(Graph, Owner)> {
    let survey = Survey::new(originals, registry);
    let mut copier = Copier { survey, shared: BTreeMap::new(), order: Vec::new() };
    entries.iter().for_each(|&entry| _ = copier.id((entry, OnFailure::EndRun, false, false)));
    let mut copies = Vec::new();
    while let Some(&variant) = copier.order.get(copies.len()) {
        copies.push((copier.copy(variant), copier.survey.owner(variant.0)));
    }
    copies
}

pub fn is_sink(op: &Op, registry: &Registry) -> bool {
    let Op::Builtin { name, .. } = op else { return false };
    registry.get(name).is_some_and(|builtin| matches!(builtin.role, Role::Sink { .. }))
}

/// Whether it is never repeated, and so has an effect outside the run.
pub fn runs_once(op: &Op) -> bool {
    matches!(op, Op::Command(it) if it.has(CommandOption::Once) || it.has(CommandOption::Live))
}

impl Copier<'_> {
    fn id(&mut self, variant: Variant) -> GraphId {
        let next = self.order.len() as GraphId;
        let is_shared = self.survey.owner(variant.0) == Owner::Treatment;
        let id = if is_shared { *self.shared.entry(variant).or_insert(next) } else { next };
        self.order.extend((id == next).then_some(variant));
        id
    }

    fn copy(&mut self, (id, mode, reports, is_searched): Variant) -> Graph {
        let mut catcher = Catcher::new(id, &self.survey);
        for mut node in std::mem::take(&mut catcher.graph.nodes) {
            let inner = walk::bodies(&node.op);
            let owner = inner.first().map(|&body| self.survey.owner(body));
            let inner_reports = mode == OnFailure::Catch && inner.iter().any(|&body| self.survey.reports(body));
            let (inner_mode, inner_reports) = match owner {
                Some(Owner::Try | Owner::Search) => (OnFailure::Catch, true),
                Some(Owner::KeepGoing) => (mode.max(OnFailure::KeepGoing), inner_reports),
                _ => (mode, inner_reports),
            };
            let is_inner_searched = match owner {
                Some(Owner::Try) => false,
                Some(Owner::Search) if mode != OnFailure::Catch => true,
                _ => is_searched,
            };
            for body in walk::bodies_mut(&mut node.op) {
                *body = self.id((*body, inner_mode, inner_reports, is_inner_searched));
            }
            match &mut node.op {
                Op::Command(command) => {
                    (command.on_failure, command.is_searched) = (mode, is_searched);
                    // One attempt may fail and the next pass.
                    if mode == OnFailure::Catch {
                        command.options.remove(&CommandOption::Repeatable);
                    }
                }
                Op::Each { stop_early, .. } if owner == Some(Owner::Search) => *stop_early = Some(mode),
                _ => {}
            }
            match mode {
                OnFailure::Catch => catcher.add_caught(node, owner, inner_reports, &self.survey),
                _ if owner == Some(Owner::Search) => catcher.add_search(node),
                _ => catcher.graph.nodes.push(node),
            }
        }
        catcher.finish(reports, &self.survey)
    }
}
