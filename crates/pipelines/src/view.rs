//! The rule for starts: what is to be done for a ref follows from one view of the heads and the forge, and from nothing else.

use crate::head::BEGUN;
use crate::{Head, Heads, Kind, Listing, Move, Pipeline, PullRequest};
use std::collections::BTreeMap;

pub(crate) struct View<'a> {
    pub pipeline: &'a Pipeline,
    /// These two were read first.
    pub heads: Heads,
    pub now: i64,
    pub listing: Listing,
    /// The open ones, by ref. `None` if the forge wasn't asked.
    pub pulls: Option<BTreeMap<String, PullRequest>>,
}

pub(crate) enum Step {
    Start(Kind, Move),
    Note(Move),
}

/// The name of the head of a branch's scheduled runs.
pub(crate) fn scheduled(name: &str) -> String {
    format!("schedule {name}")
}

/// That of the schedule itself.
pub(crate) fn timer(pipeline: &Pipeline) -> Option<String> {
    pipeline.schedule.as_ref().map(|schedule| format!("schedule {}", schedule.name))
}

/// For a commit that gets no run.
pub(crate) fn pass_over(heads: &Heads, name: &str, commit: &str) -> Move {
    Move::of(heads, name, |head| (head.commit, head.run, head.target) = (commit.into(), None, None))
}

impl View<'_> {
    pub fn pull(&self, name: &str) -> Option<&PullRequest> {
        self.pulls.as_ref()?.get(name)
    }

    pub fn protects(&self, kind: Kind, name: &str) -> bool {
        self.pipeline.protects(kind, name, self.listing.default.as_deref())
    }

    /// The first difference between what is and what should be. A commit that was only noted is built if a hook asks.
    pub fn step(&self, name: &str, is_asked_for: bool) -> Option<Step> {
        self.step_for_commit(name, is_asked_for).or_else(|| self.step_for_schedule(name))
    }

    fn step_for_commit(&self, name: &str, is_asked_for: bool) -> Option<Step> {
        let (pull, head) = (self.pull(name), self.heads.get(name));
        let commit = self.listing.commits.get(name).or(pull.map(|pull| &pull.commit));
        let same = head.filter(|head| Some(&head.commit) == commit);
        let Some(kind) = self.pipeline.kind_of(name) else {
            return commit.filter(|_| same.is_none()).map(|commit| Step::Note(pass_over(&self.heads, name, commit)));
        };
        if kind == Kind::PullRequest && pull.is_none() {
            let was_open = self.pulls.is_some() && head.is_some_and(|head| head.target.is_some() && !head.is_closed);
            return was_open.then(|| Step::Note(Move::of(&self.heads, name, |head| head.is_closed = true)));
        }
        let (commit, target) = (commit?.clone(), pull.map(|pull| pull.target.clone()));
        let needs_none = same.is_some_and(|head| match head.run {
            Some(_) => head.target == target,
            None => !is_asked_for && (head.target.is_none() || head.target == target),
        });
        let mut change = Move::of(&self.heads, name, |head| {
            (head.commit, head.target, head.is_closed) = (commit, target, false);
        });
        if needs_none {
            return (head != Some(&change.to)).then_some(Step::Note(change));
        }
        change.to.count += 1;
        if kind == Kind::Push {
            change.to.tried.extend(head.filter(|_| same.is_none()).and_then(Head::untried));
            change.to.note_try(change.to.commit.clone());
        }
        Some(Step::Start(kind, change))
    }

    /// However many times it has been missed, it fires once. It rests on the branch's head, so it never follows a later push.
    fn step_for_schedule(&self, name: &str) -> Option<Step> {
        let commit = self.listing.commits.get(name).filter(|_| self.protects(Kind::Schedule, name))?;
        let due = self.pipeline.schedule.as_ref()?.latest_at(self.now)?;
        let last = self.heads.get(&scheduled(name)).map(|head| head.due.unwrap_or(head.count));
        (due > self.heads.get(&timer(self.pipeline)?)?.count && last != Some(due)).then(|| {
            // Replicas of 0.5.0 take the count for the time.
            let fire = |head: &mut Head| {
                (head.count, head.due, head.commit) = (due.max(head.count + 1), Some(due), commit.clone());
            };
            Step::Start(Kind::Schedule, Move::of(&self.heads, &scheduled(name), fire).resting_on(&self.heads, name))
        })
    }

    /// For when all branches have had their runs. It also follows a clock that has been put back.
    pub fn timer_move(&self) -> Option<Move> {
        let due = self.pipeline.schedule.as_ref()?.latest_at(self.now)?;
        let change = Move::of(&self.heads, &timer(self.pipeline)?, |head| head.count = due);
        (change.from.as_ref() != Some(&change.to)).then_some(change)
    }

    /// So a new pipeline neither deploys a branch unasked, nor publishes every old tag. Nor does a restored one, whose
    /// original may have built anything. Only the very first look takes a listed branch as sound.
    pub fn first_moves(&self, is_very_first: bool) -> Vec<Move> {
        let is_news =
            |(name, commit): &(&String, &String)| self.heads.get(*name).is_none_or(|it| it.commit != **commit);
        let note = |(name, commit): (&String, &String)| {
            let mut change = pass_over(&self.heads, name, commit);
            if change.to.passed.is_some() {
                change.to.note_try(commit.clone());
            } else if is_very_first && self.protects(Kind::Push, name) {
                change.to.passed = Some(commit.clone());
            }
            change.resting_on(&self.heads, BEGUN)
        };
        self.listing.commits.iter().filter(is_news).map(note).chain([Move::of(&self.heads, BEGUN, |_| {})]).collect()
    }
}
