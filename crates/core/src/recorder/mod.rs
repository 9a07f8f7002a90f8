//! Stands between an engine's core and its runner, and outlives the core, so that a later core can carry an attempt on.
//!
//! The runner sees each attempt once from start to end, under one number. Each core sees an ordinary attempt, which it
//! feeds and reads from offset 0. `journal/dormancy.md` has the contract that a driver must meet.

mod intake;
mod recent_log;
mod reel;
mod tape;

use crate::checkpoints::Pos;
use crate::{CommandOrder, Input, TapeNews, TapeOrder, Time, TokenId};
use offshoot_fleet::RunnerId;
use offshoot_graph::{CommandEvent, CommandSpec, Piece};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use tape::Tape;

pub use offshoot_fleet::DORMANCY_MAX;

/// Each core numbers its commands from 1, so those of each get a range of the runner's numbers.
const NUMBERS_A_CORE: u64 = 1 << 44;
/// The most that is kept of one attempt's log, which is sent as one message.
const RECENT_LOG_BYTES_MAX: u64 = 256 << 10;

/// Any values give right answers.
#[derive(Clone, Debug)]
pub struct TapeLimits {
    /// An attempt that has run for less is sooner done again than frozen. `None` if no command can be frozen here.
    pub offer_after: Option<Time>,
    /// The same for one that has finished, whose result is only to be recorded in the journal.
    pub result_work_min: Time,
    /// How many results are kept. The oldest give way, as they do when the tapes are full.
    pub results_max: usize,
    /// What one tape may hold at first, and how much more for each second that its command has run.
    pub allowance_bytes: u64,
    pub bytes_a_second: u64,
    /// Of all tapes together.
    pub bytes_max: u64,
    /// The memory for the ends of all attempts' logs.
    pub log_bytes_max: u64,
    /// How long the end of a result's log is kept. More than a lease, as the root may be dead already.
    pub log_time: Time,
    /// At most [`DORMANCY_MAX`].
    pub dormancy: Time,
}

/// One batch of an attempt's output.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Clip {
    pub attempt: u64,
    pub output: usize,
    /// Counts from 0 on each output.
    pub number: u64,
}

/// To be carried out in order. An `attempt` is the runner's number for it.
#[derive(Debug)]
#[allow(clippy::large_enum_variant, reason = "an action is made and carried out at once")]
pub enum RecorderAction {
    /// For the runner.
    Order {
        attempt: u64,
        order: CommandOrder,
    },
    /// For the present core, and never for a later one.
    Input(Input),
    Record(Clip, Vec<Piece>),
    /// [`Recorder::on_replayed`] answers.
    Replay(Clip),
    /// The clips before this one, on its output, will never be replayed.
    Trim(Clip),
    /// If the lease ends, the guard is to freeze this attempt, and not kill it.
    Protect {
        attempt: u64,
    },
    /// Undoes that, and deletes its clips.
    Erase {
        attempt: u64,
    },
    /// None of its processes may run or start until it is thawed, whatever becomes of the lease. A stop kills it as it is.
    Freeze {
        attempt: u64,
    },
    Thaw {
        attempt: u64,
    },
}

type Actions = VecDeque<RecorderAction>;

pub struct Recorder {
    runner: RunnerId,
    limits: TapeLimits,
    /// What is added to the present core's numbers.
    base: u64,
    last_token: u64,
    /// The [`TapeOrder::Begin`] for the spawn that comes next.
    next: Option<TapeOrder>,
    tapes: BTreeMap<u64, Tape>,
    /// The attempts of earlier cores that the present one has taken up, by its own numbers.
    adopted: BTreeMap<u64, u64>,
    /// Frozen attempts that have been given up, and may hold their locks and ports until they are gone.
    dying: BTreeSet<u64>,
    /// The attempts that are ready, which the core hears only then.
    ready: BTreeSet<u64>,
    /// The attempts that have finished, and that no core is at work on.
    results: BTreeSet<u64>,
    /// Since when it has had no core. A later one may take its time over the results.
    orphaned_at: Option<Time>,
    taped_bytes: u64,
    log_bytes: u64,
    /// No tape needs a tick before this.
    due: Time,
    actions: Actions,
}

impl Recorder {
    pub fn new(runner: RunnerId, limits: TapeLimits) -> Self {
        let (tapes, adopted, dying, ready, results, actions) = Default::default();
        let due = Time::MAX;
        Self {
            runner,
            limits,
            base: 0,
            last_token: 0,
            next: None,
            tapes,
            adopted,
            dying,
            ready,
            results,
            orphaned_at: None,
            taped_bytes: 0,
            log_bytes: 0,
            due,
            actions,
        }
    }

    /// Call it after each of the others, until it gives `None`.
    pub fn poll_action(&mut self) -> Option<RecorderAction> {
        self.actions.pop_front()
    }

    /// When to call [`Self::tick`], with or without a core.
    pub fn poll_timeout(&self) -> Time {
        self.due.min(self.results_due())
    }

    fn results_due(&self) -> Time {
        self.orphaned_at.filter(|_| !self.results.is_empty()).map_or(Time::MAX, |at| at + self.limits.dormancy)
    }

    /// Whether a later core could carry anything on. Without a core, the process exits once there is nothing.
    pub fn has_tokens(&self) -> bool {
        self.tapes.values().any(|tape| tape.token().is_some())
    }

    /// Whether one of those is of a command that may not start again.
    pub fn is_irreplaceable(&self) -> bool {
        self.tapes.values().any(Tape::is_irreplaceable)
    }

    /// Takes the core's [`crate::Action::Command`].
    pub fn on_order(&mut self, now: Time, id: u64, order: CommandOrder) {
        let attempt = self.adopted.get(&id).copied().unwrap_or(self.base + id);
        self.orphaned_at = None;
        match order {
            CommandOrder::Tape(TapeOrder::Forget(token)) => {
                let result = self.results.iter().copied().find(|it| self.tapes[it].token() == Some(token));
                result.into_iter().for_each(|result| self.change(result, Tape::forget));
            }
            CommandOrder::Tape(begin @ TapeOrder::Begin { .. }) => self.next = Some(begin),
            CommandOrder::Spawn(spec) => self.spawn(now, id, spec),
            CommandOrder::Go if self.adopted.contains_key(&id) => self.change(attempt, |tape, out| tape.thaw(now, out)),
            CommandOrder::Tape(TapeOrder::Logged(place)) => {
                let bytes_max = self.log_share(attempt);
                self.change(attempt, |tape, _| tape.on_logged(place, bytes_max));
            }
            CommandOrder::Tape(TapeOrder::LogMended(place)) => {
                let bytes_max = self.log_share(attempt);
                self.change(attempt, |tape, _| tape.on_log_mended(place, bytes_max));
            }
            order if self.tapes.contains_key(&attempt) => {
                self.change(attempt, |tape, out| tape.on_order(now, order, out))
            }
            CommandOrder::Tape(_) => {}
            order => self.actions.push_back(RecorderAction::Order { attempt, order }),
        }
    }

    /// How much of its log an attempt may keep.
    fn log_share(&self, attempt: u64) -> u64 {
        let Some(tape) = self.tapes.get(&attempt) else { return 0 };
        let left = self.limits.log_bytes_max - (self.log_bytes - tape.recent_log.bytes());
        let at_work = (self.tapes.len() - self.results.len()).max(1);
        left.min(self.limits.log_bytes_max / at_work as u64).min(RECENT_LOG_BYTES_MAX)
    }

    fn spawn(&mut self, now: Time, id: u64, mut spec: Box<CommandSpec>) {
        let attempt = self.base + id;
        if let Some(TapeOrder::Begin { basis, token, live_from, copy_rate }) = self.next.take() {
            let named = token.and_then(|_| self.tapes.iter_mut().find(|(_, tape)| tape.token() == token));
            match named.map(|(&earlier, tape)| (earlier, tape.may_match(now, &basis) && tape.wind_to(live_from))) {
                Some((earlier, true)) => {
                    self.adopted.insert(id, earlier);
                    return self.change(earlier, |tape, out| tape.begin_matching(id, &spec, out));
                }
                Some((earlier, false)) => self.change(earlier, Tape::discard),
                None => {}
            }
            if self.limits.offer_after.is_some() || copy_rate.is_some() {
                self.tapes.insert(attempt, Tape::new(attempt, id, basis, &spec, live_from, copy_rate));
                self.change(attempt, |tape, _| tape.note_if_started(now));
                // A later core may want to know.
                spec.reports_exit = true;
            }
        }
        spec.shared_tree.iter_mut().for_each(|tree| tree.id += self.base);
        self.actions.push_back(RecorderAction::Order { attempt, order: CommandOrder::Spawn(spec) });
    }

    /// Takes the runner's event, with or without a core.
    pub fn on_event(&mut self, now: Time, attempt: u64, event: CommandEvent) {
        match event {
            CommandEvent::Ready if !self.dying.is_empty() => {
                self.ready.insert(attempt);
                return;
            }
            CommandEvent::Finished(_) => _ = (self.dying.remove(&attempt), self.ready.remove(&attempt)),
            _ => {}
        }
        self.pass_event(now, attempt, event);
        while self.dying.is_empty()
            && let Some(ready) = self.ready.pop_first()
        {
            self.pass_event(now, ready, CommandEvent::Ready);
        }
    }

    fn pass_event(&mut self, now: Time, attempt: u64, event: CommandEvent) {
        if let Some(tape) = self.tapes.get(&attempt) {
            let TapeLimits { allowance_bytes, bytes_a_second, bytes_max, .. } = self.limits;
            let earned = allowance_bytes.saturating_add((tape.age(now).as_secs_f64() * bytes_a_second as f64) as u64);
            let room = earned.saturating_sub(tape.bytes() + tape.trimmed_bytes());
            match &event {
                CommandEvent::Output { pieces, .. } if tape.is_whole() && size_of_clip(pieces) <= room => {
                    self.drop_results_while(|it| it.taped_bytes + size_of_clip(pieces) > bytes_max);
                }
                CommandEvent::Finished(outcome) if tape.keeps(outcome) => self.offer_result(now, attempt),
                _ => {}
            }
            let room = room.min(bytes_max.saturating_sub(self.taped_bytes));
            self.change(attempt, |tape, out| tape.on_event(now, event, room, out));
        } else if let Some(id) = attempt.checked_sub(self.base) {
            self.actions.push_back(RecorderAction::Input(Input::Command { id, event }));
        } else if let CommandEvent::Log(_) | CommandEvent::Attached(_) = event {
            self.actions.push_back(RecorderAction::Order { attempt, order: CommandOrder::LogSaved });
        }
    }

    /// For an attempt that has just ended, in a way that is kept.
    fn offer_result(&mut self, now: Time, attempt: u64) {
        self.drop_results_while(|it| it.results.len() >= it.limits.results_max);
        let Some(tape) = self.tapes.get(&attempt) else { return };
        let kept = tape.kind_of_result(now);
        let token = match tape.token() {
            None if tape.is_result_worth_keeping(now, &self.limits) => Some(self.new_token()),
            token => token,
        };
        token.into_iter().for_each(|token| self.change(attempt, |tape, out| tape.offer_result(token, kept, out)));
    }

    fn drop_results_while(&mut self, is_full: impl Fn(&Self) -> bool) {
        while let Some(&oldest) = self.results.first().filter(|_| is_full(self)) {
            self.change(oldest, Tape::discard);
        }
    }

    /// `None` if the clip was never saved, or is damaged. The attempt is then lost.
    pub fn on_replayed(&mut self, now: Time, clip: Clip, pieces: Option<Vec<Piece>>) {
        self.change(clip.attempt, |tape, out| tape.on_replayed(now, clip, pieces, out));
    }

    pub fn tick(&mut self, now: Time) {
        self.due = Time::MAX;
        self.drop_results_while(|it| it.results_due() <= now);
        for attempt in Vec::from_iter(self.tapes.keys().copied()) {
            let tape = &self.tapes[&attempt];
            if now < tape.due(&self.limits) {
                self.due = self.due.min(tape.due(&self.limits));
            } else if tape.token().is_some() {
                self.change(attempt, Tape::expire);
            } else {
                let token = self.new_token();
                self.change(attempt, |tape, out| tape.offer(token, out));
            }
        }
    }

    fn new_token(&mut self) -> TokenId {
        self.last_token += 1;
        TokenId { runner: self.runner, number: self.last_token }
    }

    /// The core has exited as an orphan. The runner is to kill each attempt that this doesn't freeze.
    pub fn on_orphaned(&mut self, now: Time) {
        for attempt in Vec::from_iter(self.tapes.keys().copied()) {
            self.change(attempt, |tape, out| tape.on_orphaned(now, out));
        }
        (self.base, self.next) = (self.base + NUMBERS_A_CORE, None);
        self.orphaned_at.get_or_insert(now);
    }

    /// Every change to a tape goes through here, which keeps the totals and drops a tape that is over.
    fn change(&mut self, attempt: u64, change: impl FnOnce(&mut Tape, &mut Actions)) {
        let Some(tape) = self.tapes.get_mut(&attempt) else { return };
        let (bytes, log_bytes, id) = (tape.bytes(), tape.recent_log.bytes(), tape.id());
        change(tape, &mut self.actions);
        self.taped_bytes = self.taped_bytes - bytes + tape.bytes();
        self.log_bytes = self.log_bytes - log_bytes + tape.recent_log.bytes();
        self.due = self.due.min(tape.due(&self.limits));
        if let Some(id) = id.filter(|_| tape.id().is_none()) {
            self.adopted.remove(&id);
        }
        _ = if tape.is_result() { self.results.insert(attempt) } else { self.results.remove(&attempt) };
        if tape.is_over() {
            self.dying.extend((id.is_none() && !tape.has_finished()).then_some(attempt));
            self.tapes.remove(&attempt);
        }
    }
}

fn size_of_clip(pieces: &[Piece]) -> u64 {
    pieces.iter().map(Pos::length_of).sum()
}

fn tell(news: TapeNews, out: &mut Actions) {
    out.push_back(RecorderAction::Input(Input::Tape(news)));
}

#[cfg(test)]
mod tests {
    use super::*;
    use offshoot_graph::CommandOutcome;

    #[test]
    fn an_attempt_is_ready_only_once_the_frozen_one_that_it_replaces_is_gone() {
        let limits = TapeLimits {
            offer_after: Some(Time::ZERO),
            result_work_min: Time::ZERO,
            results_max: 1,
            allowance_bytes: 1,
            bytes_a_second: 1,
            bytes_max: 1,
            log_bytes_max: 1,
            log_time: DORMANCY_MAX,
            dormancy: DORMANCY_MAX,
        };
        let (mut recorder, now) = (Recorder::new(1, limits), Time::ZERO);
        let spawn = |recorder: &mut Recorder, basis, token: Option<TokenId>| {
            recorder.on_order(
                now,
                1,
                CommandOrder::Tape(TapeOrder::Begin { basis, token, live_from: None, copy_rate: None }),
            );
            recorder.on_order(
                now,
                1,
                CommandOrder::Spawn(CommandSpec { held: token.is_some(), ..Default::default() }.into()),
            );
        };
        let says_ready = |recorder: &mut Recorder| {
            let mut actions = std::iter::from_fn(|| recorder.poll_action());
            actions.any(|it| matches!(it, RecorderAction::Input(Input::Command { event: CommandEvent::Ready, .. })))
        };
        spawn(&mut recorder, [1; 32], None);
        recorder.tick(now);
        recorder.on_orphaned(now);
        assert!(recorder.has_tokens());

        spawn(&mut recorder, [2; 32], Some(TokenId { runner: 1, number: 1 }));
        recorder.on_event(now, NUMBERS_A_CORE + 1, CommandEvent::Ready);
        assert!(!says_ready(&mut recorder));
        recorder.on_event(now, 1, CommandEvent::Finished(CommandOutcome::Lost));
        assert!(says_ready(&mut recorder));
    }
}
