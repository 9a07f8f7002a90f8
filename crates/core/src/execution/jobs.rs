//! Tells when a *job* is over: a name at the top of `main` or `finally` that has commands. It only observes.
//!
//! A job has succeeded once none of its steps can run again, and its outputs are acknowledged. Being done isn't enough for
//! that: a reader that is lost may still need what only another attempt can give.
//!
//! Jobs that share a hand-off, as those of a chain do, can run again together. So they succeed together, but when the program
//! fails each is judged by its own steps.

use super::{Execution, NodeId, Parent, Plans};
use crate::checkpoints::{Checkpoint, End};
use crate::plan::{Contents, PlanId, Step, bodies, reads};
use crate::wire::ToRoot;
use crate::{Action, Event};
use offshoot_graph::{CommandOption, Op};
use offshoot_treatment::Hidden;
use std::collections::{BTreeMap, BTreeSet};

#[derive(Default)]
struct Job {
    /// Those of the outermost plan that have its name, or a step of that name inside.
    steps: Vec<usize>,
    /// Whether one of them has a `repeatable` command, which runs again if what it gave is needed again.
    may_repeat: bool,
    has_failed: bool,
}

/// Empty except on the root, but for `caught`.
#[derive(Default)]
pub(crate) struct Jobs {
    /// Those that haven't succeeded.
    open: BTreeMap<String, Job>,
    /// Those that have, though no commit says so.
    unsaved: Vec<String>,
    has_news: bool,
    /// Those of whose caught failures this engine has told.
    caught: BTreeSet<String>,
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

/// Whether the step has come to its end, with no failure of its own or of an input.
fn is_sound(last: &Checkpoint) -> bool {
    last.done && last.uncaught.is_none() && !last.ins.iter().chain(&last.outs).any(|pos| pos.end.is_failure())
}

/// For a step of the outermost frame that holds several jobs: whether those of its steps that are this job's have succeeded.
fn has_inner_success(execution: &Execution, id: NodeId, job: &str) -> bool {
    let node = &execution.nodes[id];
    let Op::Scope { body, .. } = node.step().node.op else { return false };
    let (plan, around) = (&execution.plans[&body], execution.body_path(id));
    let holds_job = |step| {
        steps_within(&execution.plans, step, |it| it.node.label.is_empty()).iter().any(|it| it.node.label == job)
    };
    let has_succeeded = |number: u64| {
        let checkpoints = execution.checkpoints.checkpoints(&[&around[..], &[number]].concat());
        checkpoints.last().is_some_and(|last| is_sound(last) && !last.holds_sink())
    };
    let mut own = (0..).zip(&plan.steps[..plan.standing]).filter(|(_, step)| holds_job(step));
    node.step().node.label.is_empty() && own.all(|(number, _)| has_succeeded(number))
}

/// Whether its end is acknowledged. A node with no group has had its own sinks acknowledged before it is done.
fn is_committed(execution: &Execution, id: NodeId) -> bool {
    let node = &execution.nodes[id];
    node.done
        && (node.step().group.is_none()
            || node.frozen && !execution.is_group_committing(id)
            || execution.accepted_progress(id) == u64::MAX)
}

/// The steps that a reader may yet have give a stream again, under this root or a later one.
fn rewindable(execution: &Execution) -> BTreeSet<NodeId> {
    let (frame, mut found) = (&execution.frames[execution.main], BTreeSet::new());
    let mut askers = Vec::from_iter(frame.nodes.iter().copied().filter(|&id| !is_committed(execution, id)));
    while let Some(asker) = askers.pop() {
        for wire in reads(&execution.nodes[asker].step().node) {
            let stream = frame.streams[wire as usize];
            let producer = frame.nodes.iter().find(|&&id| execution.nodes[id].outs.contains(&stream));
            let Some((producer, node)) = producer.map(|&id| (id, &execution.nodes[id])) else { continue };
            // One that was cut short may be read further next time.
            let is_kept = node
                .outs
                .iter()
                .position(|&out| out == stream)
                .zip(node.checkpoints.last())
                .is_some_and(|(port, last)| last.ending(port).pieces.is_some() && last.outs[port].end == End::Full);
            if !node.frozen && !is_kept && found.insert(producer) {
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
            let may_repeat = !step.node.outputs.is_empty()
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
        Self { open, has_news: true, ..Self::default() }
    }

    /// A step of the outermost frame is done, or a commit of that frame has been answered.
    pub(super) fn note_news(&mut self) {
        self.has_news = true;
    }

    pub(super) fn review(execution: &mut Execution) {
        if std::mem::take(&mut execution.jobs.has_news) {
            Self::announce(execution, None);
        }
    }

    /// On any engine: a step is done. The root hears of it at once if it may be a job's, inside a step of the outermost frame.
    pub(super) fn report_if_inner(execution: &mut Execution, id: NodeId) {
        Self::report_if_caught(execution, id);
        let node = &execution.nodes[id];
        let is_inner = match &execution.frames[node.frame].parent {
            Parent::Guest(guest) => guest.place.name.is_empty(),
            &Parent::Scope { node, .. } => {
                execution.nodes[node].frame == execution.main && execution.nodes[node].step().node.label.is_empty()
            }
            _ => false,
        };
        if is_inner && node.plan.standing > 1 && !node.step().node.label.is_empty() {
            execution.flush_at_once(id);
        }
    }

    /// A caught failure cuts a stream short, or is listed by the step that gathers its `try`'s failures.
    fn report_if_caught(execution: &mut Execution, id: NodeId) {
        let node = &execution.nodes[id];
        let lists_failures = || Hidden::of(&node.step().node.op) == Some(Hidden::Failures);
        let mut heads = node.outs.iter().map(|&out| execution.streams.head(out));
        if !heads.any(|head| matches!(head.end, End::Caught(_)) || head.offset > 0 && lists_failures()) {
            return;
        }
        let job = execution.node_name(id).split(['/', '[']).next().unwrap_or_default().to_owned();
        match execution.jobs.caught.insert(job.clone()) {
            // A message to itself could come after the job's end.
            true if execution.outbox.is_root() => execution.outbox.act(Action::Event(Event::FailureCaught { job })),
            true => execution.outbox.tell_root(ToRoot::Caught { job }),
            false => {}
        }
    }

    /// The jobs that are to be announced once all checkpoints so far are durable.
    pub fn take_unsaved(execution: &mut Execution) -> Vec<String> {
        Self::review(execution);
        if !execution.jobs.unsaved.is_empty() {
            execution.flush_checkpoints();
        }
        std::mem::take(&mut execution.jobs.unsaved)
    }

    /// The program has failed at these steps. So nothing will run again, and nothing more is acknowledged.
    pub fn close(execution: &mut Execution, failed: &[String]) {
        Self::announce(execution, Some(failed));
        execution.jobs = Self::default();
    }

    fn announce(execution: &mut Execution, failed: Option<&[String]>) {
        let (mut open, mut events) = (std::mem::take(&mut execution.jobs.open), Vec::new());
        let (mut unsaved, is_last) = (std::mem::take(&mut execution.jobs.unsaved), failed.is_some());
        let Some(frame) = execution.frames.get(execution.main) else { return };
        let rewindable = std::cell::LazyCell::new(|| rewindable(execution));
        open.retain(|name, job| {
            let nodes = || job.steps.iter().map(|&step| &execution.nodes[frame.nodes[step]]);
            let is_blameless = failed.is_some_and(|failed| !failed.iter().any(|step| is_within(step, name)));
            if is_blameless && job.steps.iter().all(|&step| has_inner_success(execution, frame.nodes[step], name)) {
                unsaved.push(name.clone());
                return false;
            }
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
            let has_succeeded = nodes().all(|node| node.checkpoints.last().is_some_and(|last| is_sound(last)))
                && job.steps.iter().all(is_final);
            match has_succeeded {
                true if nodes()
                    .any(|node| node.step().group.is_none() && node.step().contents.has(Contents::COMMAND)) =>
                {
                    unsaved.push(name.clone());
                }
                true => events.push(Event::JobFinished { name: name.clone(), failed_step: None }),
                false => {}
            }
            !has_succeeded
        });
        if is_last {
            events.extend(unsaved.drain(..).map(|name| Event::JobFinished { name, failed_step: None }));
        }
        (execution.jobs.open, execution.jobs.unsaved) = (open, unsaved);
        events.into_iter().for_each(|event| execution.outbox.act(Action::Event(event)));
    }
}
