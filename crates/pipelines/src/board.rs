//! The rule for statuses. A *board* has what all runs say of one commit under one context, and what the forge has taken.
//! What is wanted follows from the first, and what is sent is the difference. It has no I/O or clock.

use crate::{Answer, Forge, Head, Kind, State, Status, Trigger};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// After a failure, the pauses double between these.
const PAUSE_SECONDS_MIN: f64 = 0.25;
const PAUSE_SECONDS_MAX: f64 = 15.0;
/// A request that got no answer may yet be carried out. So its status is sent again after each of these times.
const ECHO_SECONDS: [f64; 3] = [2.0, 60.0, 900.0];
/// Nothing is put off for longer, so a time that is further ahead is from a clock that was wrong.
pub const WAIT_SECONDS_MAX: f64 = 3600.0;
/// GitHub takes 1,000 for a commit and a name. The rest are for requests that got no answer.
const GITHUB_POSTS_MAX: u32 = 980;

/// What one run says.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Claim {
    pub run: String,
    /// That in its group, which is a time, and stays if the queue is moved.
    pub number: u64,
    pub trigger: Trigger,
    pub has_started: bool,
    pub ended_at: Option<f64>,
    pub own: Status,
    pub jobs: BTreeMap<String, Status>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Board {
    /// By their numbers.
    claims: Vec<Claim>,
    /// The runs that are for an open pull request as it is now, and those that have expired.
    open_pulls: BTreeSet<String>,
    expired: BTreeSet<String>,
    shown: Vec<Shown>,
    pause: f64,
    retry_at: f64,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Slot {
    pub name: String,
    /// GitLab keeps a commit's statuses apart for each ref.
    pub short_ref: Option<String>,
}

/// What the forge has in one slot.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Shown {
    slot: Slot,
    /// With its run. `None` if it isn't known.
    last: Option<(Status, String)>,
    /// That of the latest request, and whether that is still unanswered.
    serial: u64,
    is_out: bool,
    taken: u32,
    echoes: Vec<f64>,
}

#[derive(Clone, Debug)]
pub struct Post {
    pub slot: Slot,
    pub status: Status,
    /// The one that it links to.
    pub run: String,
    serial: u64,
}

impl Claim {
    fn lane(&self) -> (&String, &Option<String>) {
        (&self.trigger.ref_name, &self.trigger.target)
    }

    /// A run that never started doesn't supersede an earlier one, which may then go on.
    fn replaces(&self, earlier: &Self) -> bool {
        self.has_started || self.ended_at.is_none_or(|end| earlier.ended_at.is_some_and(|other| other <= end))
    }

    /// Another run may have had a job that this one lacks.
    fn status(&self, job: Option<&str>) -> Status {
        let Some(job) = job else { return self.own.clone() };
        let (state, description) = match self.own.state {
            State::Queued | State::Running => (State::Queued, "not begun"),
            State::Succeeded => (State::Succeeded, "the run succeeded without this job"),
            State::Failed | State::Stopped => (State::Stopped, "the run ended before this job did"),
        };
        self.jobs.get(job).cloned().unwrap_or(Status { state, description: description.into() })
    }
}

impl Board {
    pub fn jobs_of(&self, run: &str) -> BTreeMap<String, Status> {
        self.claims.iter().find(|claim| claim.run == run).map(|claim| claim.jobs.clone()).unwrap_or_default()
    }

    /// Then [review](Self::review) it.
    pub fn report(&mut self, claim: Claim) {
        self.claims.retain(|it| it.run != claim.run);
        self.claims.insert(self.claims.partition_point(|it| it.number < claim.number), claim);
        // One that is resumed reports again.
        let last = BTreeMap::from_iter(self.last_claims().map(|it| (it.lane(), it)));
        let may_count = |it: &&Claim| {
            it.ended_at.is_none() || last[&it.lane()].ended_at.is_none() || last[&it.lane()].run == it.run
        };
        self.claims = self.claims.iter().filter(may_count).cloned().collect();
        self.expired.retain(|run| self.claims.iter().any(|claim| claim.run == *run));
    }

    /// Call it in each transaction that changes its claims, or a pull request's head at its commit.
    pub fn review<E>(&mut self, head_of: impl Fn(&Trigger) -> Result<Option<Head>, E>) -> Result<(), E> {
        self.open_pulls.clear();
        for Claim { run, trigger, .. } in self.claims.iter().filter(|it| it.trigger.kind == Kind::PullRequest) {
            let is_its = |head: Head| head.commit == trigger.commit && head.target == trigger.target && !head.is_closed;
            self.open_pulls.extend(head_of(trigger)?.is_some_and(is_its).then(|| run.clone()));
        }
        Ok(())
    }

    pub fn note_expiry(&mut self, run: &str) {
        self.expired.extend(self.claims.iter().map(|claim| claim.run.clone()).filter(|it| it == run));
    }

    /// Whether it can be dropped. The failure of an open pull request outlasts its run.
    pub fn is_spent(&self) -> bool {
        self.open_pulls.is_empty() && self.claims.iter().all(|claim| self.expired.contains(&claim.run))
    }

    /// That of each ref and target.
    fn last_claims(&self) -> impl Iterator<Item = &Claim> {
        let mut last = BTreeMap::<_, &Claim>::new();
        for claim in &self.claims {
            if last.get(&claim.lane()).is_none_or(|earlier| claim.replaces(earlier)) {
                last.insert(claim.lane(), claim);
            }
        }
        last.into_values()
    }

    /// In the order in which to send them: the run is pending before any job, and ends after all.
    fn wanted(&self, forge: Forge) -> Vec<(Slot, Status, &Claim)> {
        let mut wanted = Vec::new();
        // Contexts that differ only in case share a board.
        for context in BTreeSet::from_iter(self.claims.iter().map(|claim| claim.trigger.context())) {
            let all = Vec::from_iter(self.last_claims().filter(|claim| claim.trigger.context() == context));
            let mut counted = Vec::from_iter(all.iter().copied().filter(|it| self.open_pulls.contains(&it.run)));
            if counted.is_empty() {
                counted.extend(all.iter().max_by_key(|claim| claim.number));
            }
            let worst = |job| {
                let statuses = counted.iter().map(|&claim| (claim.status(job), claim));
                statuses.max_by_key(|(status, claim)| (status.state, claim.number)).expect("a context has a claim")
            };
            let prefix = format!("{context} / ");
            let mut jobs = BTreeSet::from_iter(self.shown.iter().filter_map(|it| it.slot.name.strip_prefix(&prefix)));
            jobs.extend(counted.iter().flat_map(|claim| claim.jobs.keys().map(String::as_str)));
            let mut names = Vec::from_iter(jobs.into_iter().map(|job| (format!("{prefix}{job}"), Some(job))));
            names.insert(if worst(None).0.state.is_open() { 0 } else { names.len() }, (context.clone(), None));
            let short_refs =
                BTreeSet::from_iter(all.iter().map(|it| (forge == Forge::GitLab).then(|| it.trigger.short_ref())));
            for (name, job) in names {
                let (status, claim) = worst(job);
                let slots = short_refs.iter().map(|it| Slot { name: name.clone(), short_ref: it.clone() });
                wanted.extend(slots.map(|slot| (slot, status.clone(), claim)));
            }
        }
        if forge == Forge::GitHub { self.fit_to_github(wanted) } else { wanted }
    }

    /// It ignores the case of names, and takes only so many statuses, of which the last mustn't be green.
    fn fit_to_github<'a>(&self, wanted: Vec<(Slot, Status, &'a Claim)>) -> Vec<(Slot, Status, &'a Claim)> {
        let fit = |(slot, ..): &(Slot, Status, &Claim)| {
            let is_alike = |other: &Slot| other.name.to_lowercase() == slot.name.to_lowercase();
            let (_, status, claim) = wanted.iter().filter(|it| is_alike(&it.0)).max_by_key(|it| it.1.state)?;
            if self.shown.iter().filter(|it| is_alike(&it.slot)).map(|it| it.taken).sum::<u32>() >= GITHUB_POSTS_MAX {
                let description = "GitHub takes no more statuses of this name for this commit".into();
                return Some((slot.clone(), Status { state: State::Stopped, description }, *claim));
            }
            let is_worth_it = claim.trigger.kind != Kind::Schedule || !status.state.is_open();
            is_worth_it.then(|| (slot.clone(), status.clone(), *claim))
        };
        wanted.iter().filter_map(fit).collect()
    }

    /// The first that differs, or else the next echo, with its time.
    fn next(&self, forge: Forge, now: f64) -> Option<(f64, Post)> {
        let sound = |time: f64| if time > now + WAIT_SECONDS_MAX { 0.0 } else { time };
        let owed = |(slot, status, claim): (Slot, Status, &Claim)| {
            let goes_by_state = forge == Forge::GitHub && claim.trigger.kind == Kind::Schedule;
            let is_same = |(last, run): &(Status, String)| {
                if goes_by_state { last.state == status.state } else { *last == status && *run == claim.run }
            };
            let time = match self.shown.iter().find(|it| it.slot == slot) {
                Some(shown) if shown.last.as_ref().is_some_and(is_same) => sound(*shown.echoes.first()?),
                _ => 0.0,
            };
            Some((time, Post { slot, status, run: claim.run.clone(), serial: 0 }))
        };
        let (time, post) = self.wanted(forge).into_iter().filter_map(owed).min_by(|a, b| a.0.total_cmp(&b.0))?;
        Some((time.max(sound(self.retry_at)), post))
    }

    /// When something is to be sent, if nothing changes.
    pub fn due_at(&self, forge: Forge, now: f64) -> Option<f64> {
        self.next(forge, now).map(|(time, _)| time.max(now))
    }

    /// Store the board before sending what this gives.
    pub fn begin(&mut self, forge: Forge, now: f64) -> Option<Post> {
        let (_, post) = self.next(forge, now).filter(|(time, _)| *time <= now)?;
        let shown = self.shown_in(&post.slot);
        shown.echoes.retain(|time| (now.next_up()..=now + WAIT_SECONDS_MAX).contains(time));
        if shown.is_out {
            shown.echoes = ECHO_SECONDS.map(|seconds| now + seconds).into();
        }
        (shown.last, shown.is_out, shown.serial) = (None, true, shown.serial + 1);
        Some(Post { serial: shown.serial, ..post })
    }

    /// Call it even if another sender has taken over meanwhile. Says whether this is the first failure in a row.
    pub fn finish(&mut self, post: Post, answer: &Answer, now: f64) -> bool {
        let (shown, is_settled) = (self.shown_in(&post.slot), matches!(answer, Answer::Taken | Answer::Rejected(_)));
        shown.taken += u32::from(matches!(answer, Answer::Taken));
        if shown.serial != post.serial {
            // Two requests have overlapped, so either may be the last word.
            (shown.last, shown.serial) = (None, shown.serial + 1);
        } else {
            shown.is_out = matches!(answer, Answer::Failed(trouble) if trouble.may_be_carried_out);
            shown.last = is_settled.then_some((post.status, post.run));
        }
        let is_first_failure = !is_settled && self.pause == 0.0;
        self.pause = if is_settled { 0.0 } else { (self.pause * 2.0).clamp(PAUSE_SECONDS_MIN, PAUSE_SECONDS_MAX) };
        self.retry_at = if is_settled { 0.0 } else { now + self.pause };
        is_first_failure
    }

    fn shown_in(&mut self, slot: &Slot) -> &mut Shown {
        let at = self.shown.iter().position(|shown| shown.slot == *slot).unwrap_or_else(|| {
            self.shown.push(Shown { slot: slot.clone(), ..Shown::default() });
            self.shown.len() - 1
        });
        &mut self.shown[at]
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use serde_json::json;

    /// Gives what is then sent.
    fn report(board: &mut Board, forge: Forge, (kind, number): (Kind, u64), state: State) -> Vec<State> {
        let trigger = json!({ "pipeline": "web", "kind": kind, "repository": "", "ref": "refs/heads/main", "commit": "",
            "is_fork": false, "is_protected": false });
        board.report(Claim {
            run: number.to_string(),
            number,
            trigger: serde_json::from_value(trigger).unwrap(),
            has_started: true,
            ended_at: (!state.is_open()).then_some(0.0),
            own: Status { state, description: number.to_string() },
            jobs: BTreeMap::new(),
        });
        let send = || board.begin(forge, 1.0).inspect(|post| _ = board.finish(post.clone(), &Answer::Taken, 1.0));
        std::iter::from_fn(send).map(|post| post.status.state).collect()
    }

    #[test]
    fn github_gets_only_the_changes_of_a_schedules_ending_and_is_never_left_green_for_good() {
        let mut board = Board::default();
        let mut run = |number, ending| {
            [State::Running, ending]
                .map(|state| report(&mut board, Forge::GitHub, (Kind::Schedule, number), state))
                .concat()
        };
        assert_eq!(Vec::from_iter((0..2000).flat_map(|number| run(number, State::Succeeded))), [State::Succeeded]);
        assert_eq!(run(2000, State::Failed), [State::Failed]);
        let sent =
            Vec::from_iter((2001..4000).flat_map(|it| run(it, [State::Failed, State::Succeeded][it as usize % 2])));
        assert!(sent.len() < 998 && sent.last() == Some(&State::Stopped));
        assert_eq!(board.claims.len(), 1);
    }

    #[test]
    fn a_sender_that_wakes_after_the_last_echo_has_its_status_sent_over() {
        let mut board = Board::default();
        report(&mut board, Forge::Gitea, (Kind::Push, 1), State::Running);
        board.claims[0].own.state = State::Failed;
        let stale = board.begin(Forge::Gitea, 1.0).unwrap();
        board.claims[0].own.state = State::Succeeded;
        let fresh = board.begin(Forge::Gitea, 1.0).unwrap();
        board.shown[0].echoes.clear();
        // The forge may have taken them in the other order.
        [stale, fresh].into_iter().for_each(|post| _ = board.finish(post, &Answer::Taken, 1.0));
        assert_eq!(board.begin(Forge::Gitea, 1.0).unwrap().status.state, State::Succeeded);
    }

    #[test]
    fn a_board_goes_with_its_runs_unless_a_pull_request_is_open_at_its_commit() {
        let (mut board, open) = (Board::default(), Head::default());
        report(&mut board, Forge::Gitea, (Kind::PullRequest, 1), State::Failed);
        assert!(!board.is_spent());
        board.note_expiry("1");
        for (head, is_spent) in [(open.clone(), false), (Head { is_closed: true, ..open }, true)] {
            board.review(|_| Ok::<_, ()>(Some(head.clone()))).unwrap();
            assert_eq!(board.is_spent(), is_spent);
        }
    }
}
