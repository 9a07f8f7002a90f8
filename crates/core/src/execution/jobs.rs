//! Tells when a *job* is over: a name at the top of `main` or `finally` that has commands. It only observes.
//!
//! A job has succeeded once none of its steps can run again, and its outputs are acknowledged. Being done isn't enough for
//! that: a reader that is lost may still need what only another attempt can give.

use super::node::Node;
use super::{Execution, NodeId, Plans};
use crate::plan::{Contents, PlanId, Step, bodies, reads};
use crate::{Action, Event};
use offshoot_graph::{CommandOption, Op};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Default)]
struct Job {
    /// Those of the outermost plan that have its name, or a step of that name inside.
    steps: Vec<usize>,
    /// Whether one of them has a `repeatable` command, which runs again if what it gave is needed again.
    may_repeat: bool,
    has_failed: bool,
}

/// Empty except on the root.
#[derive(Default)]
pub(crate) struct Jobs {
    /// Those that haven't succeeded.
    open: BTreeMap<String, Job>,
    has_news: bool,
}

/// The steps of that one's bodies at any depth, as far as `enters` allows, and itself.
fn steps_within<'a>(plans: &'a Plans, step: &'a Step, enters: impl Fn(&Step) -> bool) -> Vec<&'a Step> {
    let (mut found, mut seen, mut at) = (vec![step], BTreeSet::new(), 0);
    while let Some(&step) = found.get(at) {
        let unseen = bodies(&step.node.op).filter(|&body| enters(step) && seen.insert(body));
        found.extend(unseen.flat_map(|body| plans[&body].own_steps()));
        at += 1;
    }
    found
}

fn is_within(step: &str, job: &str) -> bool {
    step.strip_prefix(job).is_some_and(|rest| rest.is_empty() || rest.starts_with(['/', '[']))
}

/// Whether the node has come to its end, with no failure of its own or of an input.
fn is_sound(node: &Node) -> bool {
    node.checkpoints.last().is_some_and(|last| {
        last.uncaught.is_none() && !last.ins.iter().chain(&last.outs).any(|pos| pos.end.is_failure())
    })
}

/// Whether its end is acknowledged. A node with no group has had its own sinks acknowledged before it is done.
fn is_committed(execution: &Execution, id: NodeId) -> bool {
    let node = &execution.nodes[id];
    node.done
        && (node.step().group.is_none()
            || node.frozen && !execution.is_group_committing(id)
            || execution.accepted_progress(id) == u64::MAX)
}

/// The steps that a reader may yet have give a deterministic stream again.
fn rewindable(execution: &Execution) -> BTreeSet<NodeId> {
    let (frame, mut found) = (&execution.frames[execution.main], BTreeSet::new());
    let mut askers = Vec::from_iter(frame.nodes.iter().copied().filter(|&id| !is_committed(execution, id)));
    while let Some(asker) = askers.pop() {
        for wire in reads(&execution.nodes[asker].step().node) {
            let stream = frame.streams[wire as usize];
            if !frame.plan.wires[wire as usize].nondeterministic
                && execution.streams.whole(stream).is_none()
                && let Some(&producer) = frame.nodes.iter().find(|&&id| execution.nodes[id].outs.contains(&stream))
                && found.insert(producer)
            {
                askers.push(producer);
            }
        }
    }
    found
}

impl Jobs {
    pub(super) fn of(plans: &Plans, outermost: PlanId) -> Self {
        let (plan, mut open, mut with_commands) = (&plans[&outermost], BTreeMap::<_, Job>::new(), BTreeSet::new());
        let is_repeatable = |it: &&Step| matches!(&it.node.op, Op::Command(it) if it.has(CommandOption::Repeatable));
        for (number, step) in plan.steps[..plan.standing].iter().enumerate() {
            let may_repeat = step.group.is_none()
                && !step.node.outputs.is_empty()
                && steps_within(plans, step, |it| it.contents.has(Contents::COMMAND)).iter().any(is_repeatable);
            let named = steps_within(plans, step, |it| it.node.label.is_empty());
            for inner in named.into_iter().filter(|it| !it.node.label.is_empty()) {
                with_commands.extend(inner.contents.has(Contents::COMMAND).then_some(&inner.node.label));
                let job = open.entry(inner.node.label.clone()).or_default();
                job.steps.push(number);
                job.may_repeat |= may_repeat;
            }
        }
        open.retain(|name, _| with_commands.contains(name));
        Self { open, has_news: true }
    }

    /// A step of the outermost frame is done, or a commit of that frame has been answered.
    pub(super) fn note_news(&mut self) {
        self.has_news = true;
    }

    pub(super) fn review(execution: &mut Execution) {
        if std::mem::take(&mut execution.jobs.has_news) {
            Self::announce(execution, false);
        }
    }

    /// The program has failed. So nothing will run again, and nothing more is acknowledged.
    pub fn close(execution: &mut Execution) {
        Self::announce(execution, true);
        execution.jobs = Self::default();
    }

    fn announce(execution: &mut Execution, is_last: bool) {
        let (mut open, mut events) = (std::mem::take(&mut execution.jobs.open), Vec::new());
        let Some(frame) = execution.frames.get(execution.main) else { return };
        let rewindable = std::cell::LazyCell::new(|| rewindable(execution));
        open.retain(|name, job| {
            let nodes = || job.steps.iter().map(|&step| &execution.nodes[frame.nodes[step]]);
            if !nodes().all(|node| node.done) {
                job.has_failed = false;
                return true;
            }
            let mut failures = nodes().filter_map(|node| node.checkpoints.last()?.uncaught.first());
            if let Some(failure) = failures.find(|failure| is_within(&failure.name, name)) {
                if !std::mem::replace(&mut job.has_failed, true) {
                    events.push(Event::JobFinished { name: name.clone(), failed_step: Some(failure.name.clone()) });
                }
                return true;
            }
            let is_final = |&step: &usize| {
                let (id, node) = (frame.nodes[step], &execution.nodes[frame.nodes[step]]);
                match is_committed(execution, id) {
                    true => is_last || !job.may_repeat || !rewindable.contains(&id),
                    false => is_last && !node.checkpoints.last().is_some_and(|last| last.holds_sink()),
                }
            };
            let has_succeeded = nodes().all(is_sound) && job.steps.iter().all(is_final);
            events.extend(has_succeeded.then(|| Event::JobFinished { name: name.clone(), failed_step: None }));
            !has_succeeded
        });
        execution.jobs.open = open;
        events.into_iter().for_each(|event| execution.outbox.act(Action::Event(event)));
    }
}
