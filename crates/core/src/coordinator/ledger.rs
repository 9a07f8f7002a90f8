//! Acknowledges output, and keeps the journal from which a run resumes.

use super::{Coordinator, Directive};
use crate::checkpoints::{Checkpoint, CheckpointStore, End, Path, Pos, Staging, Update, digest_of, without_keys};
use crate::execution::{Execution, Jobs, Trimming};
use crate::plan::{Contents, bodies};
use crate::wire::journal::{Entry, decode, encode};
use crate::wire::{Commit, FromRoot};
use crate::{Ack, Action, Event, JournalOrder, Outcome, Peer, Record, Status, Time};
use std::collections::BTreeMap;

/// Starting again from what is acknowledged settles a rare race. If it keeps being needed, something else is wrong.
const RESTARTS_MAX: u32 = 3;

#[derive(Default)]
pub(super) struct Ledger {
    /// The last that the journal has.
    request: Option<u64>,
    /// The size of the last rewritten journal, and of what has been added since.
    compacted_bytes: usize,
    added_bytes: usize,
    /// The output that has been copied to settle it, in all incarnations.
    settled_bytes: u64,
    do_events_lag: bool,
    /// Since the last commit.
    restarts: u32,
    /// When a commit last had anything new.
    pub progressed_at: Time,
    /// Jobs that have succeeded, by the commit after which no root would run them again.
    unsaved_jobs: BTreeMap<u64, Vec<String>>,
}

impl Coordinator {
    /// What failed is tried again, so nothing that saw the failure stands.
    fn forget_failures(&mut self, checkpoints: &mut CheckpointStore) {
        let saw_failure = |it: &Checkpoint| it.ins.iter().chain(&it.outs).any(|pos| pos.end == End::Failed);
        checkpoints.remove(&[], |checkpoint, _| checkpoint.uncaught.unfinished || saw_failure(checkpoint));
        self.failures.forget_unfinished();
    }

    /// A digest of the names of all steps by their paths, as far as a fixed depth of recursion.
    fn layout(&self) -> u64 {
        let mut digests: BTreeMap<_, u64> = self.plans.keys().map(|&id| (id, 0)).collect();
        for _ in 0..8 {
            let digest = |plan: &crate::plan::Plan| {
                let labels: Vec<&str> = plan.own_steps().map(|step| step.node.label.as_str()).collect();
                let bodies: Vec<u64> =
                    plan.own_steps().flat_map(|step| bodies(&step.node.op)).map(|body| digests[&body]).collect();
                digest_of(&(labels, bodies))
            };
            digests = self.plans.iter().map(|(&id, plan)| (id, digest(plan))).collect();
        }
        digests[&0]
    }

    pub(super) fn replay(
        &mut self,
        records: impl Iterator<Item = Result<Vec<u8>, String>>,
        mut checkpoints: CheckpointStore,
    ) -> Result<CheckpointStore, String> {
        let (layout, mut records) = (self.layout(), records.peekable());
        let is_new = records.peek().is_none();
        // Earlier releases didn't say.
        self.orphans.journalled = (!is_new && !self.settings.single).then_some(self.settings.lease);
        for record in records {
            let record = record?;
            self.ledger.added_bytes += record.len();
            for entry in decode(&record) {
                match entry.map_err(|error| format!("the journal is damaged: {error}"))? {
                    Entry::Layout(found) if found == layout => {}
                    Entry::Layout(_) => return Err("the journal belongs to a different program".into()),
                    Entry::Update(update) => {
                        let sense = self.territory_of(update.path()).validate_update(&update);
                        sense.map_err(|why| format!("the journal is damaged: it holds {why}"))?;
                        if let Update::Settled { end: Some(end), .. } = update {
                            self.note_settled(end.offset * u64::from(checkpoints.settled(update.path()).is_none()));
                        }
                        self.once.forget_retired(&update);
                        self.failures.follow(&update);
                        checkpoints.apply(update);
                    }
                    Entry::Orphans(lease) => self.orphans.replay(lease),
                    Entry::OwnCommands { root, lease } => self.orphans.own_commands = Some((root, lease)),
                    Entry::Suspects { incarnation, roots } => self.orphans.suspects.replay(incarnation, roots),
                    Entry::Machine { incarnation, machine } => {
                        self.orphans.suspects.replay_machine(incarnation, machine)
                    }
                    Entry::Image { name, pinned } => _ = self.images.pinned.insert(name, pinned),
                    Entry::Token(token) => self.dormancy.replay_token(self.now, token, self.outbox.me.id),
                    Entry::Seams(seams) => self.dormancy.replay_seams(seams),
                    Entry::Spent(token) => self.dormancy.replay_spending(token),
                    Entry::Request(request) => {
                        self.ledger.request = request;
                        self.forget_failures(&mut checkpoints);
                    }
                    Entry::Claim(path) => self.once.started_before.insert(path),
                    Entry::Unclaim(path) => self.once.started_before.remove_one(path),
                    Entry::Unfinished(path, Some(name)) => _ = self.once.unfinished.insert(path, name),
                    Entry::Unfinished(path, None) => _ = self.once.unfinished.remove(&path),
                }
            }
        }
        let keeps_going = self.plans[&0].steps.iter().any(|step| step.contents.has(Contents::KEEPS_GOING));
        let request = self.settings.request.filter(|_| keeps_going);
        let is_another_request = std::mem::replace(&mut self.ledger.request, request) != request;
        if is_another_request || request.is_none() {
            self.forget_failures(&mut checkpoints);
        }
        // This root has checked no staged data, so a sink that waits for its commit must start, and can't be stood in for.
        let hides_sink = |outer: &Checkpoint| outer.inner.iter().any(|(_, inner)| inner.sink == Some(Staging::OnRoot));
        checkpoints.remove(&[], |checkpoint, committed| !committed && hides_sink(checkpoint));
        if self.ledger.settled_bytes > 0 {
            self.journal(JournalOrder::Allowance(self.ledger.settled_bytes));
        }
        if is_new {
            self.journal(JournalOrder::Append { record: encode([Entry::Layout(layout), Entry::Orphans(None)]) });
        }
        if is_another_request {
            self.journal(JournalOrder::Append { record: encode([Entry::Request(request)]) });
        }
        // One whose end is known wasn't cut off, and can be committed with no other claim.
        let has_ended = |path: &Path, _: &mut String| checkpoints.checkpoints(path).last().is_some_and(|it| it.done);
        let ended = self.once.unfinished.extract_if(.., has_ended).map(|(path, _)| Entry::Unfinished(path, None));
        let record = encode(ended);
        if !record.is_empty() {
            self.journal(JournalOrder::Append { record });
        }
        self.once.number_namesakes();
        Ok(checkpoints)
    }

    pub(super) fn journal(&mut self, order: JournalOrder) {
        if let JournalOrder::Append { record }
        | JournalOrder::Trim { record, .. }
        | JournalOrder::Commit { record, .. } = &order
        {
            self.ledger.added_bytes += record.len();
        }
        self.outbox.act(Action::Journal(order));
    }

    /// Journals the checkpoints that have reached the root, and rewrites the journal if that is due.
    pub fn journal_checkpoints(&mut self, execution: &mut Execution) {
        let jobs = Jobs::take_unsaved(execution);
        let updates = execution.take_unjournalled();
        if !updates.is_empty() {
            self.append(updates);
            self.trim(execution);
        }
        if !jobs.is_empty() {
            let id = self.outbox.new_id();
            self.ledger.unsaved_jobs.insert(id, jobs);
            self.journal(JournalOrder::Commit { id, record: Vec::new(), acks: Vec::new() });
        }
        // It must have grown to twice its size, and by as much as a stream does between checkpoints.
        let growth_min = self.ledger.compacted_bytes.max(self.settings.limits.checkpoint_every_bytes as usize);
        if self.ledger.added_bytes > growth_min {
            let names =
                self.once.unfinished.iter().map(|(path, name)| Entry::Unfinished(path.clone(), Some(name.clone())));
            let head = [Entry::Layout(self.layout())].into_iter().chain(self.orphans.entries()).chain(names);
            let head = head.chain(self.images.entries()).chain(self.ledger.request.map(Some).map(Entry::Request));
            let head = head.chain(self.dormancy.entries());
            let records =
                [vec![Record::in_memory(encode(head))], self.once.records(), execution.checkpoints().records()]
                    .concat();
            (self.ledger.compacted_bytes, self.ledger.added_bytes) = (records.iter().map(Record::len).sum(), 0);
            self.outbox.act(Action::Journal(JournalOrder::Compact { records }));
        }
    }

    pub(super) fn announce_jobs_if_saved(&mut self, id: u64) {
        for name in self.ledger.unsaved_jobs.remove(&id).unwrap_or_default() {
            self.outbox.act(Action::Event(Event::JobFinished { name, failed_step: None }));
        }
    }

    /// The run is ending, and waits for no such commit.
    pub(super) fn announce_jobs(&mut self) {
        Vec::from_iter(self.ledger.unsaved_jobs.keys().copied())
            .into_iter()
            .for_each(|id| self.announce_jobs_if_saved(id));
    }

    /// Whether the run reads `stdin()`, or has a `live` command.
    pub(super) fn is_endless(&self) -> bool {
        self.plans[&0].steps.iter().any(|step| step.contents.has(Contents::ENDLESS.with(Contents::LIVE, true)))
    }

    /// A source that is stored waits for its readers, for as long as any work goes on that may let it be trimmed.
    pub fn review_patience(&mut self, is_root_at_work: bool) {
        if self.is_endless() {
            let is_busy = is_root_at_work || self.broker.is_busy(self.now);
            self.journal(JournalOrder::Patience(if is_busy { Time::MAX } else { self.settings.lease }));
        }
    }

    /// Copies that settle commands are the engine's own idea, so they get room of their own and never fail a run.
    pub(super) fn note_settled(&mut self, bytes: u64) {
        self.ledger.settled_bytes = self.ledger.settled_bytes.saturating_add(bytes);
        self.review_copy_rate();
    }

    pub fn on_events_lag(&mut self, do_lag: bool) {
        if std::mem::replace(&mut self.ledger.do_events_lag, do_lag) != do_lag {
            let peers = Vec::from_iter(self.members.values().map(|member| member.peer));
            peers.into_iter().for_each(|to| self.tell(to, FromRoot::EventsLag(do_lag)));
        }
    }

    /// Tells an engine that has just arrived what the others have heard about the run's state.
    pub(super) fn brief(&mut self, peer: crate::Peer) {
        self.tell_copy_rate(peer);
        self.tell_of_mortality(peer);
        self.survey.brief(self.now, peer);
        if self.ledger.do_events_lag {
            self.tell(peer, FromRoot::EventsLag(true));
        }
    }

    pub(super) fn has_enough_copies(&self) -> bool {
        self.ledger.settled_bytes > self.settings.limits.spool_bytes / 2
    }

    fn trim(&mut self, execution: &mut Execution) {
        let Trimming { updates, sources, retired_sinks } = execution.trim_sources();
        if !updates.is_empty() || !sources.is_empty() {
            updates.iter().for_each(|update| self.once.forget_retired(update));
            let record = encode(updates.into_iter().map(Entry::Update));
            self.journal(JournalOrder::Trim { record, sources, retired_sinks });
        }
    }

    fn append(&mut self, updates: Vec<Update>) {
        if !updates.is_empty() {
            updates.iter().for_each(|update| self.failures.follow(update));
            self.journal(JournalOrder::Append { record: encode(updates.into_iter().map(Entry::Update)) });
        }
    }

    /// Saves entries for good, acknowledges sinks, and then sends the receipt.
    pub(super) fn journal_durably(&mut self, entries: Vec<Entry>, acks: Vec<Ack>, to: Peer, receipt: FromRoot) {
        let id = self.on_receipt(to, receipt);
        self.journal(JournalOrder::Commit { id, record: encode(entries), acks });
    }

    pub fn on_commit(&mut self, execution: &mut Execution, commit: Commit) {
        let (origin, id) = (commit.origin, commit.id);
        if !self.members.contains_key(&origin.id) {
            return;
        }
        let committed = |path| execution.checkpoints().committed(path).map_or(0, |committed| committed.progress());
        let is_progress = commit.cut.iter().any(|(path, checkpoint)| committed(path) < checkpoint.progress());
        let is_new = |(path, _): &&(Path, Pos)| execution.checkpoints().settled(path).is_none();
        let newly_settled =
            commit.settled.iter().filter(is_new).fold(0, |sum, (_, end)| end.offset.saturating_add(sum));
        let Some(commit) = execution.accept_commit(commit) else {
            return self.tell(origin, FromRoot::Committed { id, accepted: false });
        };
        self.append(execution.take_unjournalled());
        if is_progress {
            (self.ledger.restarts, self.ledger.progressed_at) = (0, self.now);
        }
        let is_irreplaceable = commit.cut.iter().any(|(path, _)| self.once.is_running(path));
        commit.cut.iter().filter(|(_, checkpoint)| checkpoint.done).for_each(|(path, _)| self.on_stored(path));
        let sinks = commit.cut.iter().filter(|(_, checkpoint)| checkpoint.sink.is_some());
        let acks = sinks.map(|(path, it)| Ack { state: it.state.clone(), sink: without_keys(path) }).collect();
        let record = encode(commit.updates().map(Entry::Update));
        self.note_settled(newly_settled);
        let id = self.on_receipt(origin, FromRoot::Committed { id, accepted: true });
        self.journal(JournalOrder::Commit { id, record, acks });
        execution.tokens_behind(&commit.cut).into_iter().for_each(|token| _ = self.retire_token(token));
        if is_irreplaceable {
            self.once.last_commit = Some(id);
        }
        self.trim(execution);
    }

    /// A rollback crossed a commit on its way. What is acknowledged stands, so everything starts again from there.
    pub fn on_acknowledged_contradicted(&mut self, sink: &str) {
        self.ledger.restarts += 1;
        if self.ledger.restarts > RESTARTS_MAX {
            let message = "what it was given again contradicts acknowledged output";
            return self.end_run(Outcome::of(sink, Status::Diverged, message));
        }
        self.stop_main();
        self.direct(Directive::DropProvisionalCheckpoints);
        self.start_main();
    }
}
