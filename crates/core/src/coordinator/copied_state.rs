//! A copied state can't know what its original has published. A new attempt of an unrepeatable command could end up beside the
//! original's, so a copy that would publish one starts nothing unasked.

use super::Coordinator;
use super::once::advice;
use crate::checkpoints::CheckpointStore;
use crate::plan::{Contents, Plan, PlanId, Step, bodies, reads};
use offshoot_graph::Op;
use offshoot_treatment::Hidden;
use std::collections::BTreeSet;

/// What a run has yet to finish.
#[derive(Default)]
struct Unfinished<'a> {
    has_unrepeatable: bool,
    /// The outermost names around the sinks whose output may differ between attempts.
    outputs: BTreeSet<&'a String>,
    /// The same for those that read what the root stores, and how many sinks of both kinds there are at least.
    stored_outputs: BTreeSet<&'a String>,
    sinks: usize,
    /// The plans that have been gone through with no path, and what was around them.
    seen: BTreeSet<(PlanId, Around<'a>)>,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Around<'a> {
    outermost: Option<&'a String>,
    /// It reads what the root stores of a command. That is the same all through one state, but not in a copy from before.
    reads_stored: bool,
    may_repeat: bool,
}

fn varies(plan: &Plan, step: &Step) -> bool {
    plan.blanket || reads(&step.node).any(|wire| plan.wires[wire as usize].nondeterministic)
}

impl Coordinator {
    pub(super) fn check_copy_may_publish(&self, checkpoints: &CheckpointStore) -> Result<(), String> {
        if !self.settings.is_seal_broken {
            return Ok(());
        }
        let mut left = Unfinished::default();
        self.find_unfinished(checkpoints, 0, Some(&[]), Around::default(), &mut left);
        // One sink alone notices what the original has saved.
        left.outputs.extend(left.stored_outputs.iter().filter(|_| left.sinks > 1));
        // A plain name would let any `once` command under it start too.
        let word = |name: &String| format!("output:{name}");
        left.outputs.retain(|name| !self.is_allowed_again(name) && !self.settings.again.contains(&word(name)));
        let Some(name) = left.outputs.pop_first().filter(|_| left.has_unrepeatable) else { return Ok(()) };
        let others = Vec::from_iter(left.outputs.into_iter().map(word));
        Err(format!(
            "the run's state is a copy or was restored, so `{name}` may have been saved since, from another attempt of a command. \
             To save it from a new one could mix the two. {}",
            advice(&word(name), &others.iter().chain(&self.settings.again).collect())
        ))
    }

    /// Items and branches have no `path` here, and count as unfinished until the step around them is.
    fn find_unfinished<'a>(
        &'a self,
        checkpoints: &CheckpointStore,
        id: PlanId,
        path: Option<&[u64]>,
        around: Around<'a>,
        left: &mut Unfinished<'a>,
    ) {
        // A second visit shows that its sinks may run twice.
        let again = Around { may_repeat: true, ..around };
        let Some(around) = [around, again].into_iter().find(|&it| path.is_some() || left.seen.insert((id, it))) else {
            return;
        };
        let plan = &self.plans[&id];
        let mut stored_wires = BTreeSet::new();
        for (index, step) in (0..).zip(plan.own_steps()) {
            let (op, label) = (&step.node.op, &step.node.label);
            let reads_stored = around.reads_stored || reads(&step.node).any(|wire| stored_wires.contains(&wire));
            let is_stored = matches!(op, Op::Builtin { name, .. } if name == "_stored");
            if reads_stored || is_stored || step.contents.has(Contents::UNREPEATABLE) {
                stored_wires.extend(step.node.outputs.iter().copied());
            }
            let path = path.map(|path| [path, &[index]].concat());
            if path.as_ref().and_then(|path| checkpoints.committed(path)).is_some_and(|it| it.done) {
                continue;
            }
            let name = around.outermost.or(Some(label).filter(|label| !label.is_empty()));
            left.has_unrepeatable |= matches!(op, Op::Command(_)) && step.contents.has(Contents::UNREPEATABLE);
            if step.is_sink() && Hidden::of(op).is_none() && (reads_stored || varies(plan, step)) {
                let names = if varies(plan, step) { &mut left.outputs } else { &mut left.stored_outputs };
                names.insert(name.unwrap_or(label));
                left.sinks += if around.may_repeat { 2 } else { 1 };
            }
            // A path is followed only as far as the journal has anything under it, so recursion ends.
            let inner = path.filter(|path| matches!(op, Op::Scope { .. }) && checkpoints.has_any_under(path));
            let around = Around {
                outermost: name,
                reads_stored,
                may_repeat: around.may_repeat || matches!(op, Op::Each { .. }),
            };
            bodies(op).for_each(|body| self.find_unfinished(checkpoints, body, inner.as_deref(), around, left));
        }
    }
}
