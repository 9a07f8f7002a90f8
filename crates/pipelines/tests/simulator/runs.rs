//! The runs of a program that tests and deploys only what has changed, and what must hold of them.

use crate::forge::{MAIN, ODD_TAG};
use crate::world::{Run, Scene};
use offshoot_pipelines::{Claim, Kind, State, Status, Trigger};
use std::collections::BTreeSet;

impl Scene {
    fn changed(&self, Trigger { base, tried, commit, .. }: &Trigger) -> Vec<usize> {
        let differs = |other: &String, file: usize| self.forge.tree(other)[file] != self.forge.tree(commit)[file];
        (0..3).filter(|&file| base.is_none() || tried.iter().chain(base).any(|other| differs(other, file))).collect()
    }

    /// It begins or ends, if it is the oldest open one of its group.
    pub fn advance(&mut self, at: usize) {
        let (trigger, is_rerun) = (self.runs[at].trigger.clone(), self.runs[at].is_rerun);
        if self.runs.iter().position(|it| it.state.is_open() && it.trigger.group() == trigger.group()) != Some(at) {
            return;
        }
        let (tree, changed) = (self.forge.tree(&trigger.commit), self.changed(&trigger));
        let deploys = trigger.kind == Kind::Push && trigger.ref_name == MAIN && !is_rerun;
        let run = &mut self.runs[at];
        if run.state == State::Queued {
            (run.state, run.has_begun, run.jobs) = (State::Running, true, [("test", State::Running)].into());
            self.begun.push(at);
            changed.iter().filter(|_| deploys).for_each(|&file| self.live[file] = tree[file]);
            assert!(!deploys || self.live == tree, "a change was never deployed: {trigger:?}");
            return;
        }
        let fails = changed.iter().any(|&file| tree[file].1) || self.rng.u8(..6) == 0;
        (run.state, run.ended_at) = (if fails { State::Failed } else { State::Succeeded }, Some(self.now));
        run.jobs.insert("test", run.state);
        run.jobs.extend(fails.then_some(("diagnose", State::Failed)));
        if !fails && trigger.kind == Kind::Push {
            self.database.heads.get_mut(&trigger.ref_name).unwrap().note_success(&trigger.commit);
            // Another branch needn't check what it has from main.
            let is_in = |commit: &str, writer: &str| self.forge.merge_base(commit, writer) == writer;
            let is_mains = |writer: usize| self.forge.history[MAIN].iter().any(|it| is_in(&it.0, &writer.to_string()));
            let is_excused = |file: &(usize, bool)| trigger.ref_name != MAIN && is_mains(file.0);
            assert!(tree.iter().all(|it| !it.1 || is_excused(it)), "a broken file was passed over: {trigger:?}");
        }
    }

    /// As the run's watch does.
    pub fn report(&mut self, at: usize) {
        let Run { id, trigger, has_begun, state, ended_at, jobs, .. } = &self.runs[at];
        let status = |state| Status { state, description: String::new() };
        let of_job = |job: State| status(if job.is_open() && !state.is_open() { State::Stopped } else { job });
        self.database.boards.entry((trigger.commit.clone(), trigger.context())).or_default().report(Claim {
            run: id.clone(),
            number: at as u64,
            trigger: trigger.clone(),
            has_started: *has_begun,
            ended_at: *ended_at,
            own: status(*state),
            jobs: jobs.iter().map(|(name, job)| (name.to_string(), of_job(*job))).collect(),
        });
        self.review();
    }

    /// Runs act in the order of their ref's changes, no change acts twice, and the last to act is the tip's.
    pub fn check_starts(&self, has_true_clock: bool) {
        for (name, history) in &self.forge.history {
            let (mut place, mut built, mut times) = (0, None, BTreeSet::new());
            let acted =
                self.begun.iter().map(|&at| &self.runs[at]).filter(|it| it.trigger.ref_name == *name && !it.is_rerun);
            for Run { trigger, due, .. } in acted.clone() {
                let from = place + usize::from(due.is_none() && built == Some(place));
                let found =
                    history[from..].iter().position(|it| *it == (trigger.commit.clone(), trigger.target.clone()));
                place = from + found.unwrap_or_else(|| panic!("it is a repeat, or out of order: {trigger:?}"));
                built = if due.is_none() { Some(place) } else { built };
                assert!(due.is_none() || times.insert(due) || !has_true_clock, "a time fired twice");
            }
            let last = acted.rev().find(|it| it.due.is_none()).map(|it| &it.trigger);
            let last = last.map_or(("0".into(), None), |it| (it.commit.clone(), it.target.clone()));
            assert!(self.forge.tips().get(name).is_none_or(|tip| *tip == last), "the tip of {name} has had no run");
        }
        assert!(self.runs.iter().all(|run| run.trigger.ref_name != ODD_TAG), "a tree has had a run");
        let due = self.now as i64 / 60 * 60;
        assert!(self.runs.iter().any(|run| run.due == Some(due)), "the schedule is silent");
    }

    /// Each tip shows how its last run went, or the worst of them if it has several pull requests.
    pub fn check_statuses(&self) {
        let tips = self.forge.tips();
        let last_of = |name: &String| {
            let is_its = |it: &Trigger| it.ref_name == *name && tips[name] == (it.commit.clone(), it.target.clone());
            self.runs.iter().rev().find(|run| run.due.is_none() && is_its(&run.trigger))
        };
        let last = Vec::from_iter(tips.keys().filter_map(last_of));
        let key = |run: &Run| (run.trigger.commit.clone(), run.trigger.context());
        for run in &last {
            let (commit, context) = key(run);
            let worst = last.iter().filter(|other| key(other) == key(run)).map(|other| other.state).max();
            assert_eq!(self.shown.get(&key(run)).copied(), worst, "{:?}", run.trigger);
            let jobs =
                self.shown.iter().filter(|((at, name), _)| *at == commit && name.starts_with(&format!("{context} / ")));
            assert_eq!(jobs.map(|(_, state)| *state).max(), worst, "the jobs of {:?}", run.trigger);
        }
        assert!(self.shown.values().all(|state| !state.is_open()), "a status is left pending");
    }
}
