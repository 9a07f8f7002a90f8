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
    /// The plans that have been gone through with no path, and the names that they were under.
    seen: BTreeSet<(PlanId, Option<&'a String>)>,
}

fn publishes_attempts(plan: &Plan, step: &Step) -> bool {
    let varies = plan.blanket || reads(&step.node).any(|wire| plan.wires[wire as usize].nondeterministic);
    varies && step.is_sink() && Hidden::of(&step.node.op).is_none()
}

impl Coordinator {
    pub(super) fn check_copy_may_publish(&self, checkpoints: &CheckpointStore) -> Result<(), String> {
        if !self.settings.is_seal_broken {
            return Ok(());
        }
        let mut left = Unfinished::default();
        self.find_unfinished(checkpoints, 0, Some(&[]), None, &mut left);
        let unasked = left.outputs.iter().find(|name| !self.is_allowed_again(name));
        let Some(&name) = unasked.filter(|_| left.has_unrepeatable) else { return Ok(()) };
        let others = left.outputs.iter().copied().chain(&self.settings.again).filter(|other| *other != name);
        Err(format!(
            "the run's state is a copy or was restored, so `{name}` may have been saved since, from another attempt of a command. \
             To save it from a new one could mix the two. {}",
            advice(name, &others.collect())
        ))
    }

    /// Items and branches have no `path` here, and count as unfinished until the step around them is.
    fn find_unfinished<'a>(
        &'a self,
        checkpoints: &CheckpointStore,
        id: PlanId,
        path: Option<&[u64]>,
        outermost: Option<&'a String>,
        left: &mut Unfinished<'a>,
    ) {
        if path.is_none() && !left.seen.insert((id, outermost)) {
            return;
        }
        let plan = &self.plans[&id];
        for (index, step) in (0..).zip(plan.own_steps()) {
            let path = path.map(|path| [path, &[index]].concat());
            if path.as_ref().and_then(|path| checkpoints.committed(path)).is_some_and(|it| it.done) {
                continue;
            }
            let (op, label) = (&step.node.op, &step.node.label);
            let name = outermost.or(Some(label).filter(|label| !label.is_empty()));
            left.has_unrepeatable |= matches!(op, Op::Command(_)) && step.contents.has(Contents::UNREPEATABLE);
            left.outputs.extend(publishes_attempts(plan, step).then(|| name.unwrap_or(label)));
            // A path is followed only as far as the journal has anything under it, so recursion ends.
            let inner = path.filter(|path| matches!(op, Op::Scope { .. }) && checkpoints.has_any_under(path));
            bodies(op).for_each(|body| self.find_unfinished(checkpoints, body, inner.as_deref(), name, left));
        }
    }
}
