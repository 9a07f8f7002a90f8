//! All that has passed between one attempt and its cores, and whether a later core may thaw it.

use super::intake::{Intake, Verdict};
use super::recent_log::RecentLog;
use super::reel::{Reel, Step};
use super::{Actions, Clip, RecorderAction, TapeLimits, size_of_clip, tell};
use crate::{CommandOrder, Input, Kept, LogPlace, TapeNews, TapeOrder, Time, TokenId};
use offshoot_graph::{CommandEvent, CommandOutcome, CommandOutput, CommandSpec, OptionKind, Piece, Usage};

const OUTPUTS: [CommandOutput; 3] = [CommandOutput::Stdout, CommandOutput::Stderr, CommandOutput::Files];

/// An `id` is the present core's number for the attempt, and `since` is when it was frozen.
#[derive(Clone, Copy)]
enum Stage {
    Live {
        id: u64,
    },
    /// The core has its result, which may not have got any further. After a while, the end of its log is dropped.
    Delivered {
        at: Option<Time>,
    },
    Dormant {
        since: Time,
    },
    /// Still frozen, while a later core feeds it what it has had.
    Matching {
        id: u64,
        since: Time,
        is_matched: bool,
    },
    /// The core waits to hear that it is gone.
    Stopping {
        id: u64,
    },
    Over,
}

pub(super) struct Tape {
    attempt: u64,
    basis: [u8; 32],
    stage: Stage,
    token: Option<TokenId>,
    kept: Kept,
    /// As in [`TapeOrder::Begin`].
    copy_rate: Option<u64>,
    /// The size of its clips, or `None` once they are erased.
    bytes: Option<u64>,
    trimmed_bytes: u64,
    /// Whether a clip has been left out for lack of room. The others go once the present core has had them.
    is_incomplete: bool,
    /// What its process waits for before it starts: leave, and the ends of these inputs.
    is_held: bool,
    trees: Vec<usize>,
    /// It moves on by the length of each dormancy.
    started_at: Option<Time>,
    inputs: Vec<Intake>,
    outputs: [Reel; 3],
    /// The piece of its log that no core has confirmed.
    log: Option<CommandEvent>,
    /// The step that printed that piece.
    log_step: usize,
    pub recent_log: RecentLog,
    /// Of the steps that have been accepted.
    statuses: Vec<i64>,
    has_exited: bool,
    usage: Option<Usage>,
    findings: Option<Box<offshoot_graph::Findings>>,
    outcome: Option<CommandOutcome>,
    /// As in the present core's [`CommandSpec`].
    reports_exit: bool,
    salvage: bool,
    /// Whether it is `once` or `live`.
    runs_once: bool,
    restarts: bool,
    /// All that it prints is then wanted, although it ends as lost.
    is_interrupted: bool,
}

impl Tape {
    pub fn new(
        attempt: u64,
        id: u64,
        basis: [u8; 32],
        spec: &CommandSpec,
        live_from: Option<[u64; 3]>,
        copy_rate: Option<u64>,
    ) -> Self {
        let inputs = spec.inputs();
        let is_awaited =
            |&input: &usize| inputs[input].row().kind == OptionKind::FileStream || !spec.checkpoint_files.is_empty();
        Self {
            attempt,
            basis,
            stage: Stage::Live { id },
            token: None,
            kept: Kept::Process,
            copy_rate,
            bytes: Some(0),
            trimmed_bytes: 0,
            is_incomplete: false,
            is_held: spec.held,
            trees: (0..inputs.len()).filter(is_awaited).collect(),
            started_at: None,
            inputs: inputs.iter().map(|_| Intake::default()).collect(),
            outputs: std::array::from_fn(|output| Reel::new(live_from.map(|offsets| offsets[output]))),
            log: None,
            log_step: 0,
            recent_log: RecentLog::default(),
            statuses: Vec::new(),
            has_exited: false,
            usage: None,
            findings: None,
            outcome: None,
            reports_exit: spec.reports_exit,
            salvage: spec.salvage || spec.live,
            runs_once: spec.once || spec.live,
            restarts: spec.restart,
            is_interrupted: false,
        }
    }

    pub fn id(&self) -> Option<u64> {
        match self.stage {
            Stage::Live { id } | Stage::Matching { id, .. } | Stage::Stopping { id } => Some(id),
            Stage::Delivered { .. } | Stage::Dormant { .. } | Stage::Over => None,
        }
    }

    pub fn token(&self) -> Option<TokenId> {
        self.token
    }

    pub fn is_irreplaceable(&self) -> bool {
        self.token.is_some() && self.runs_once && !self.restarts
    }

    pub fn bytes(&self) -> u64 {
        self.bytes.unwrap_or(0)
    }

    pub fn trimmed_bytes(&self) -> u64 {
        self.trimmed_bytes
    }

    pub fn age(&self, now: Time) -> Time {
        self.started_at.map_or(Time::ZERO, |at| now.saturating_sub(at))
    }

    pub fn is_over(&self) -> bool {
        matches!(self.stage, Stage::Over)
    }

    /// Whether it has all that its command has given.
    pub fn is_whole(&self) -> bool {
        self.bytes.is_some() && !self.is_incomplete
    }

    pub fn is_result(&self) -> bool {
        self.has_finished() && matches!(self.stage, Stage::Delivered { .. } | Stage::Dormant { .. })
    }

    pub fn is_result_worth_keeping(&self, now: Time, limits: &TapeLimits) -> bool {
        self.copy_rate.is_some()
            && self.is_whole()
            && matches!(self.stage, Stage::Live { .. })
            && self.age(now) >= limits.result_work_min
    }

    pub fn kind_of_result(&self, now: Time) -> Kept {
        let is_bulky =
            self.copy_rate.is_some_and(|rate| self.bytes() as f64 > self.age(now).as_secs_f64() * rate as f64);
        Kept::Result { is_bulky, has_thawed: false }
    }

    /// When it is to be offered or, if it has a token, to [expire](Self::expire).
    pub fn due(&self, limits: &TapeLimits) -> Time {
        match (self.stage, self.started_at) {
            (Stage::Live { .. }, Some(at)) if self.token.is_none() && !self.is_incomplete => {
                limits.offer_after.map_or(Time::MAX, |age| at + age)
            }
            (Stage::Delivered { at: Some(at) }, _) => at + limits.log_time,
            (Stage::Dormant { since } | Stage::Matching { since, .. }, _)
                if !self.has_finished() || self.copy_rate.is_none() =>
            {
                since + limits.dormancy
            }
            _ => Time::MAX,
        }
    }

    pub fn expire(&mut self, out: &mut Actions) {
        match self.stage {
            Stage::Delivered { .. } if self.copy_rate.is_some() => {
                (self.stage, self.recent_log) = (Stage::Delivered { at: None }, RecentLog::default());
            }
            _ => self.discard(out),
        }
    }

    /// Its token is spent already.
    pub fn forget(&mut self, out: &mut Actions) {
        self.token = None;
        self.discard(out);
    }

    pub fn note_if_started(&mut self, now: Time) {
        if !self.is_held && self.trees.iter().all(|&input| self.inputs[input].has_ended()) {
            self.started_at.get_or_insert(now);
        }
    }

    pub fn offer(&mut self, token: TokenId, out: &mut Actions) {
        let Stage::Live { id } = self.stage else { unreachable!("no other is due without a token") };
        self.token = Some(token);
        out.push_back(RecorderAction::Protect { attempt: self.attempt });
        tell(TapeNews::Offered { id, token, kept: self.kept }, out);
    }

    pub fn offer_result(&mut self, token: TokenId, kept: Kept, out: &mut Actions) {
        self.kept = kept;
        if let Stage::Live { .. } = self.stage {
            self.offer(token, out);
        }
    }

    fn order(&self, order: CommandOrder, out: &mut Actions) {
        if self.outcome.is_none() {
            out.push_back(RecorderAction::Order { attempt: self.attempt, order });
        }
    }

    fn report(&self, event: CommandEvent, out: &mut Actions) {
        out.extend(self.id().map(|id| RecorderAction::Input(Input::Command { id, event })));
    }

    /// Gives up the chance of a thaw.
    fn erase(&mut self, out: &mut Actions) {
        out.extend(self.bytes.take().map(|_| RecorderAction::Erase { attempt: self.attempt }));
        self.recent_log = RecentLog::default();
        self.withdraw(out);
    }

    fn withdraw(&mut self, out: &mut Actions) {
        self.token.take().into_iter().for_each(|token| tell(TapeNews::Withdrawn(token), out));
    }

    /// Ends the attempt. To a core that has it, it is lost.
    pub fn discard(&mut self, out: &mut Actions) {
        self.order(CommandOrder::Stop, out);
        self.erase(out);
        if self.log.take().is_some() && !matches!(self.stage, Stage::Live { .. }) {
            self.order(CommandOrder::LogSaved, out);
        }
        self.stage = self.id().map_or(Stage::Over, |id| Stage::Stopping { id });
        if self.outcome.is_some() {
            self.end_as(CommandOutcome::Lost, out);
        }
    }

    fn end_as(&mut self, outcome: CommandOutcome, out: &mut Actions) {
        self.erase(out);
        self.report(CommandEvent::Finished(outcome), out);
        self.stage = Stage::Over;
    }

    pub fn has_finished(&self) -> bool {
        self.outcome.is_some()
    }

    fn has_failed(&self) -> bool {
        self.outcome.as_ref().is_some_and(|outcome| !matches!(outcome, CommandOutcome::Accepted(_)))
    }

    /// Whether a later core should hear of this outcome. A failure may have been counted, and `resume` tries it again
    /// anyway, but for that of a `once` or `live` command.
    pub fn keeps(&self, outcome: &CommandOutcome) -> bool {
        match outcome {
            CommandOutcome::Accepted(_) => true,
            CommandOutcome::Lost | CommandOutcome::Killed => false,
            _ => self.runs_once,
        }
    }

    fn has_ended_in_vain(&self) -> bool {
        self.outcome.as_ref().is_some_and(|outcome| !self.keeps(outcome))
    }

    pub fn on_orphaned(&mut self, now: Time, out: &mut Actions) {
        let since = if let Stage::Dormant { since } | Stage::Matching { since, .. } = self.stage { since } else { now };
        self.lie_dormant(since);
        if self.token.is_none() || self.has_ended_in_vain() {
            return self.discard(out);
        }
        out.push_back(RecorderAction::Freeze { attempt: self.attempt });
    }

    fn lie_dormant(&mut self, since: Time) {
        self.stage = Stage::Dormant { since };
        self.inputs.iter_mut().for_each(Intake::rewind);
        self.outputs.iter_mut().for_each(Reel::rewind);
    }

    /// A result may be wanted again by the core that has had it.
    pub fn may_match(&mut self, now: Time, basis: &[u8; 32]) -> bool {
        if let Stage::Delivered { .. } = self.stage {
            self.lie_dormant(now);
        }
        matches!(self.stage, Stage::Dormant { .. }) && self.basis == *basis
    }

    /// Says whether it has all that a `live` command has printed since these offsets.
    pub fn wind_to(&mut self, live_from: Option<[u64; 3]>) -> bool {
        live_from.is_none_or(|offsets| self.outputs.iter_mut().zip(offsets).all(|(reel, offset)| reel.wind_to(offset)))
    }

    fn trim(&mut self, output: usize, offset: u64, out: &mut Actions) {
        let size = self.outputs[output].trim(offset);
        if let Some(bytes) = self.bytes.as_mut().filter(|_| size > 0) {
            (*bytes, self.trimmed_bytes) = (bytes.saturating_sub(size), self.trimmed_bytes + size);
            let number = self.outputs[output].first_clip();
            out.push_back(RecorderAction::Trim(Clip { attempt: self.attempt, output, number }));
        }
    }

    pub fn begin_matching(&mut self, id: u64, spec: &CommandSpec, out: &mut Actions) {
        let Stage::Dormant { since } = self.stage else { unreachable!("no other may match") };
        (self.stage, self.reports_exit) = (Stage::Matching { id, since, is_matched: false }, spec.reports_exit);
        self.judge(out);
    }

    fn judge(&mut self, out: &mut Actions) {
        let Stage::Matching { id, since, is_matched: false } = self.stage else { return };
        match self.inputs.iter().map(Intake::verdict).max().unwrap_or(Verdict::Same) {
            Verdict::NotYet => {}
            Verdict::Differs => self.discard(out),
            Verdict::Same => {
                self.stage = Stage::Matching { id, since, is_matched: true };
                tell(TapeNews::Matched { id }, out);
                self.report(CommandEvent::Ready, out);
            }
        }
    }

    /// It keeps its token. The core hears all that earlier ones did but the output, which it asks for.
    pub fn thaw(&mut self, now: Time, out: &mut Actions) {
        let Stage::Matching { id, since, is_matched: true } = self.stage else { return };
        self.stage = Stage::Live { id };
        if let Kept::Result { has_thawed, .. } = &mut self.kept {
            *has_thawed = true;
        }
        self.token.into_iter().for_each(|token| self.offer(token, out));
        self.started_at.iter_mut().for_each(|at| *at += now.saturating_sub(since));
        out.push_back(RecorderAction::Thaw { attempt: self.attempt });
        self.inputs.iter_mut().for_each(Intake::thaw);
        // The log may also have the piece that awaits its confirmation.
        let tail = self.recent_log.tail().or_else(|| self.awaits_log().then(Box::default));
        tail.into_iter().for_each(|tail| tell(TapeNews::LogTail { id, tail }, out));
        let closed = (0..self.inputs.len()).filter(|&input| self.inputs[input].is_closed);
        let events = closed
            .map(|input| CommandEvent::Closed { input })
            .chain(self.statuses.iter().copied().map(CommandEvent::NextStep))
            .chain((self.has_exited && self.reports_exit).then_some(CommandEvent::Exited))
            .chain(self.log.clone())
            .chain(self.findings.clone().map(CommandEvent::Found))
            .chain(self.usage.map(CommandEvent::Used));
        events.for_each(|event| self.report(event, out));
        self.serve(now, out);
    }

    pub fn on_logged(&mut self, place: Option<LogPlace>, bytes_max: u64) {
        if let (Some(CommandEvent::Log(text)), Some(_)) = (&self.log, self.bytes) {
            self.recent_log.add(self.log_step, text, place, bytes_max);
        }
    }

    /// An empty piece stands for all before it, which have a new place. That mustn't lie beyond an unconfirmed piece.
    pub fn on_log_mended(&mut self, place: Option<LogPlace>, bytes_max: u64) {
        if !self.awaits_log() {
            self.recent_log.add(self.log_step, &[], place, bytes_max);
        }
    }

    fn awaits_log(&self) -> bool {
        matches!(self.log, Some(CommandEvent::Log(_)))
    }

    pub fn on_order(&mut self, now: Time, order: CommandOrder, out: &mut Actions) {
        match (order, self.stage) {
            (CommandOrder::LogSaved, _) => {
                self.log = None;
                self.order(CommandOrder::LogSaved, out);
            }
            // Its token is unspent, so the next attempt here may match it yet.
            (CommandOrder::Stop, Stage::Matching { since, .. }) => {
                self.report(CommandEvent::Finished(CommandOutcome::Lost), out);
                self.lie_dormant(since);
            }
            (_, Stage::Stopping { .. }) => {}
            (CommandOrder::Stop | CommandOrder::Tape(TapeOrder::Discard), _) => self.discard(out),
            (CommandOrder::Interrupt, _) => {
                (self.is_interrupted, self.is_incomplete) = (true, true);
                self.withdraw(out);
                self.order(CommandOrder::Interrupt, out);
            }
            (CommandOrder::Tape(TapeOrder::Saved { output, offset }), _) => self.trim(output, offset, out),
            (CommandOrder::Go, _) => {
                self.is_held = false;
                self.order(CommandOrder::Go, out);
            }
            (CommandOrder::Tape(TapeOrder::Stamp { input, stamp }), _) => self.inputs[input].stamp = stamp,
            (CommandOrder::Feed { input, pieces }, _) => {
                if self.inputs[input].feed(pieces) {
                    self.report(CommandEvent::Fed { input }, out);
                }
            }
            (order @ CommandOrder::Basis(_), _) => self.order(order, out),
            (CommandOrder::EndInput { input }, _) => self.inputs[input].end(),
            (CommandOrder::Read { output, bytes_max }, _) => self.outputs[output as usize].request = Some(bytes_max),
            (order, _) => unreachable!("no recorded command gets {order:?}"),
        }
        self.judge(out);
        self.serve(now, out);
    }

    /// Its clips may grow by `room`.
    pub fn on_event(&mut self, now: Time, event: CommandEvent, room: u64, out: &mut Actions) {
        let is_stopping = matches!(self.stage, Stage::Stopping { .. });
        let mut is_news = matches!(self.stage, Stage::Live { .. });
        match event {
            CommandEvent::Finished(_) if is_stopping => return self.end_as(CommandOutcome::Lost, out),
            CommandEvent::Log(_) | CommandEvent::Attached(_) | CommandEvent::Used(_) if is_stopping => is_news = true,
            _ if is_stopping => {}
            CommandEvent::Fed { input } => is_news &= self.inputs[input].on_fed(),
            CommandEvent::Closed { input } => self.inputs[input].is_closed = true,
            CommandEvent::Log(_) | CommandEvent::Attached(_) => {
                (self.log, self.log_step) = (Some(event.clone()), self.statuses.len())
            }
            CommandEvent::NextStep(status) => self.statuses.push(status),
            CommandEvent::Exited => (self.has_exited, is_news) = (true, is_news && self.reports_exit),
            CommandEvent::Found(ref findings) => self.findings = Some(findings.clone()),
            CommandEvent::Used(usage) => self.usage = Some(usage),
            CommandEvent::Unaccountable => {}
            CommandEvent::Ready
            | CommandEvent::Hit { .. }
            | CommandEvent::Piped { .. }
            | CommandEvent::CachedOutput { .. } => {}
            CommandEvent::Output { output, pieces } => {
                self.record(output as usize, pieces, room, out);
                return self.serve(now, out);
            }
            CommandEvent::Finished(outcome) => {
                self.outcome = Some(outcome);
                return if self.has_ended_in_vain() && !is_news { self.discard(out) } else { self.serve(now, out) };
            }
        }
        if is_news {
            self.report(event, out);
        }
        self.serve(now, out);
    }

    /// The answer to an earlier core's read is kept whatever the room, as it has nowhere else to go.
    fn record(&mut self, output: usize, pieces: Vec<Piece>, room: u64, out: &mut Actions) {
        let (number, size) = (self.outputs[output].add_clip(&pieces), size_of_clip(&pieces));
        if (size > room || self.is_incomplete) && !self.outputs[output].needs_clips() {
            self.is_incomplete = true;
            self.withdraw(out);
        } else if let Some(bytes) = &mut self.bytes {
            *bytes += size;
            out.push_back(RecorderAction::Record(Clip { attempt: self.attempt, output, number }, pieces));
        }
    }

    pub fn on_replayed(&mut self, now: Time, clip: Clip, pieces: Option<Vec<Piece>>, out: &mut Actions) {
        if matches!(self.stage, Stage::Live { .. }) && self.outputs[clip.output].awaits(clip.number) {
            let Some(pieces) = pieces else { return self.discard(out) };
            self.outputs[clip.output].load(pieces);
            self.serve(now, out);
        }
    }

    /// Moves what can move between the core and an attempt that isn't frozen.
    fn serve(&mut self, now: Time, out: &mut Actions) {
        let Stage::Live { .. } = self.stage else { return };
        for input in 0..self.inputs.len() {
            self.inputs[input].next_order(input).into_iter().for_each(|order| self.order(order, out));
        }
        self.note_if_started(now);
        for output in OUTPUTS {
            match self.outputs[output as usize].next_step() {
                Some(Step::Give(pieces)) => self.report(CommandEvent::Output { output, pieces }, out),
                Some(Step::Read { bytes_max }) => self.order(CommandOrder::Read { output, bytes_max }, out),
                Some(Step::Replay { number }) => {
                    out.push_back(RecorderAction::Replay(Clip {
                        attempt: self.attempt,
                        output: output as usize,
                        number,
                    }));
                }
                None => {}
            }
        }
        if self.is_incomplete && !self.outputs.iter().any(Reel::needs_clips) {
            self.erase(out);
        }
        let Some(outcome) = self.outcome.clone() else { return };
        let gives_output =
            !self.has_failed() || self.is_interrupted || (self.salvage && outcome != CommandOutcome::Lost);
        if gives_output && !self.outputs.iter().all(Reel::is_drained) {
            return;
        }
        if self.token.is_none() || self.has_ended_in_vain() {
            return self.end_as(outcome, out);
        }
        self.report(CommandEvent::Finished(outcome), out);
        self.stage = Stage::Delivered { at: Some(now) };
    }
}
