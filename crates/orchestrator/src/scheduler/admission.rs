//! Has runs whose turn is far off wait without a root, and calls them back as it nears.
//!
//! A *line* is the runs of one team and priority that lack one kind of engine. Only its front has roots: a few, and as many
//! more as it has lately been served. They queue like any run, by their true ages, so no place is held for one that has
//! yet to start. Services say again and again who stands behind, so a lost word or a restart costs only time.

use super::{Run, Scheduler, TeamName};
use crate::backend::Backend;
use crate::parked::{Call, ParkedLine};
use crate::protocol::Session;
use offshoot_graph::Needs;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

const FRONT_MIN: usize = 2;
/// The front is those that will be served within about this. It must cover the start of a root.
const HORIZON: Duration = Duration::from_secs(5);
/// What a service has said holds for this long, and so does a call that no root answers.
const WORD_TIME: Duration = Duration::from_secs(10);

type LineName = (TeamName, i32, Needs);

#[derive(Default)]
pub(super) struct Admission {
    lines: BTreeMap<LineName, Line>,
    /// The runs that were called, and have a root but no engine.
    answered: BTreeMap<Session, LineName>,
    tidied_at: Duration,
}

#[derive(Default)]
struct Line {
    served_at: VecDeque<Duration>,
    /// The calls that no root has answered yet.
    called_at: VecDeque<Duration>,
    answered: BTreeSet<Session>,
    /// The front of those whose requests aren't even queued, with when each was last refused.
    refused_at: BTreeMap<Session, Duration>,
    /// By service.
    behind: BTreeMap<String, Behind>,
}

struct Behind {
    runs: usize,
    engines: u64,
    oldest_born_ms: i128,
    said_at: Duration,
}

impl Line {
    fn front(&self) -> usize {
        FRONT_MIN + self.served_at.len()
    }

    /// Says whether anything is left.
    fn forget_before(&mut self, now: Duration) -> bool {
        while self.served_at.pop_front_if(|at| *at + HORIZON <= now).is_some() {}
        while self.called_at.pop_front_if(|at| *at + WORD_TIME <= now).is_some() {}
        self.behind.retain(|_, behind| now < behind.said_at + WORD_TIME);
        self.refused_at.retain(|_, at| now < *at + HORIZON);
        self.served_at.len() + self.called_at.len() + self.answered.len() + self.behind.len() + self.refused_at.len()
            > 0
    }
}

impl Admission {
    pub fn review(&mut self, now: Duration) {
        if self.tidied_at + HORIZON / 16 <= now {
            self.tidied_at = now;
            self.lines.retain(|_, line| line.forget_before(now));
        }
    }

    /// A run that had no engine has been granted one.
    pub fn note_served(&mut self, now: Duration, session: Session, run: &Run, needs: &Needs) {
        let name = self.note_gone(session).unwrap_or_else(|| (run.team.clone(), run.priority, needs.clone()));
        let line = self.lines.entry(name).or_default();
        line.refused_at.remove(&session);
        line.served_at.push_back(now);
    }

    /// Gives the line that it was called from.
    pub fn note_gone(&mut self, session: Session) -> Option<LineName> {
        let name = self.answered.remove(&session)?;
        self.lines.get_mut(&name)?.answered.remove(&session);
        Some(name)
    }

    /// For a run with no engine, which has this many of its team before it in the queue.
    pub fn is_far(&self, run: &Run, needs: &Needs, before: usize) -> bool {
        let Some(line) = self.lines.get(&(run.team.clone(), run.priority, needs.clone())) else {
            return before >= FRONT_MIN;
        };
        let parked: usize = line.behind.values().filter(|it| it.oldest_born_ms < run.born_ms).map(|it| it.runs).sum();
        before + line.called_at.len() + parked >= line.front()
    }

    /// The same for such a run whose request is refused for now.
    pub fn turns_away(&mut self, now: Duration, session: Session, run: &Run, needs: &Needs) -> bool {
        let name = (run.team.clone(), run.priority, needs.clone());
        let front = self.lines.get(&name).map(|line| &line.refused_at);
        let is_in_front = front.is_some_and(|front| front.contains_key(&session));
        let is_far = !is_in_front && self.is_far(run, needs, front.map_or(0, BTreeMap::len));
        if !is_far {
            self.lines.entry(name).or_default().refused_at.insert(session, now);
        }
        is_far
    }

    /// How many runs have lately got a first engine of this kind.
    pub fn arrivals(&self, needs: &Needs) -> usize {
        self.lines.iter().filter(|((.., kind), _)| kind == needs).map(|(_, line)| line.served_at.len()).sum()
    }

    pub fn unmet(&self) -> impl Iterator<Item = (&Needs, u64)> {
        self.lines.iter().flat_map(|((.., needs), line)| line.behind.values().map(move |it| (needs, it.engines)))
    }
}

impl<B: Backend> Scheduler<B> {
    /// A connected run, which has joined its team, is one that was called.
    pub fn note_called(&mut self, session: Session, needs: Needs, is_first_greeting: bool) {
        let Some(run) = self.runs.get(&session).filter(|run| run.engines.is_empty()) else { return };
        let name = (run.team.clone(), run.priority, needs);
        let line = self.admission.lines.entry(name.clone()).or_default();
        line.called_at.pop_front_if(|_| is_first_greeting);
        line.answered.insert(session);
        self.admission.answered.insert(session, name);
    }

    /// Takes all of a service's lines, and says how many runs of each are to get roots.
    pub fn call_parked(&mut self, now: Duration, service: &str, lines: Vec<ParkedLine>) -> Vec<Call> {
        self.admission.review(now);
        self.admission.lines.values_mut().for_each(|line| _ = line.behind.remove(service));
        let answer = |parked: ParkedLine| {
            let ParkedLine { team, priority, needs, runs, engines, oldest_age_ms, called } = parked;
            let line = self.admission.lines.entry((team.into(), priority, needs)).or_default();
            let on_their_way = line.answered.len() + line.called_at.len().max(called as usize);
            let calls = line.front().saturating_sub(on_their_way).min(runs as usize);
            line.called_at.extend(std::iter::repeat_n(now, calls));
            let oldest_born_ms = now.as_millis() as i128 - i128::from(oldest_age_ms);
            let behind = Behind { runs: runs as usize - calls, engines, oldest_born_ms, said_at: now };
            line.behind.insert(service.to_owned(), behind);
            Call::of(calls as u32)
        };
        lines.into_iter().map(answer).collect()
    }
}
