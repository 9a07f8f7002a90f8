//! Follows the engines that were sent away with commands, until each says that those are gone or its lease has ended.
//! Their former parents hold the next attempts until then. The engines of earlier roots are waited out, unless the
//! orchestrator says first that they are quiet. The time for which the last root's machine has been silent counts.

use super::suspects::Suspects;
use super::{Coordinator, Directive, Stage};
use crate::deadlines::Deadlines;
use crate::placement::Remnant;
use crate::wire::FromRoot;
use crate::wire::journal::{Entry, encode};
use crate::{EngineId, JournalOrder, Outcome, Peer, Status, Succession, Time};
use offshoot_fleet::Order;
use std::collections::{BTreeMap, BTreeSet};

pub(super) struct Orphans {
    engines: Deadlines<EngineId>,
    /// Each one's own number, and those of the engines that were above it.
    lineages: BTreeMap<EngineId, Vec<EngineId>>,
    /// Each engine of a lineage, with the orphan whose it is.
    by_ancestor: BTreeSet<(EngineId, EngineId)>,
    /// The parents that wait for [`FromRoot::Cleared`], by their former children.
    awaited: BTreeMap<EngineId, Peer>,
    /// The journal's last [`Entry::Orphans`].
    pub journalled: Option<Time>,
    /// The journal's last [`Entry::OwnCommands`], if it still counts.
    pub own_commands: Option<(EngineId, Time)>,
    /// While either is being saved: its receipt, and the engines that have greeted the root meanwhile, with their pids.
    pub unsaved: Option<(u64, Vec<(Peer, crate::wire::Whereabouts)>)>,
    earlier_until: Option<Time>,
    pub suspects: Suspects,
}

impl Orphans {
    pub fn new(succession: Option<Succession>) -> Self {
        let (engines, lineages, by_ancestor, awaited, journalled, own_commands, unsaved, earlier_until) =
            Default::default();
        let suspects = Suspects::new(succession);
        Self { engines, lineages, by_ancestor, awaited, journalled, own_commands, unsaved, earlier_until, suspects }
    }

    pub fn replay(&mut self, lease: Option<Time>) {
        self.journalled = lease;
        self.own_commands = lease.and(self.own_commands);
    }

    /// All that a later root must know to outwait this one.
    pub fn entries(&self) -> impl Iterator<Item = Entry> {
        let own = self.own_commands.map(|(root, lease)| Entry::OwnCommands { root, lease });
        [Entry::Orphans(self.journalled)].into_iter().chain(own).chain(self.suspects.entries())
    }

    pub fn are_of_earlier_root(&self) -> bool {
        self.earlier_until.is_some()
    }

    /// How much longer the commands of an engine that isn't on the roster may run.
    pub fn time_left(&self, engine: EngineId, now: Time) -> Time {
        let until = self.engines.get(engine).max(self.earlier_until);
        until.map_or(Time::ZERO, |until| until.saturating_sub(now))
    }

    /// Says whether it was still waited for.
    pub fn prolong(&mut self, engine: EngineId, until: Time) -> bool {
        self.engines.get(engine).map(|before| self.engines.insert(engine, before.max(until))).is_some()
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        self.engines.earliest().into_iter().chain(self.earlier_until).min()
    }

    fn are_journalled_but_gone(&self) -> bool {
        (self.journalled.is_some() || self.own_commands.is_some()) && self.poll_timeout().is_none()
    }

    fn at_or_below(&self, engine: EngineId) -> impl Iterator<Item = EngineId> {
        self.by_ancestor.range((engine, 0)..=(engine, EngineId::MAX)).map(|&(_, orphan)| orphan)
    }

    /// Gives its lineage.
    fn remove(&mut self, engine: EngineId) -> Vec<EngineId> {
        self.engines.remove(engine);
        let lineage = self.lineages.remove(&engine).unwrap_or_default();
        lineage.iter().for_each(|&above| _ = self.by_ancestor.remove(&(above, engine)));
        lineage
    }
}

impl Coordinator {
    /// Call it while the engine is still on the roster.
    pub(super) fn follow_orphan(&mut self, engine: EngineId, until: Time) {
        if self.losses.has_lapsed(engine) {
            return;
        }
        let lineage: Vec<_> = std::iter::successors(Some(engine), |it| self.members.get(it)?.parent).collect();
        self.orphans.remove(engine);
        self.orphans.engines.insert(engine, until);
        self.orphans.by_ancestor.extend(lineage.iter().map(|&above| (above, engine)));
        self.orphans.lineages.insert(engine, lineage);
    }

    /// Its parent has only now stopped renewing its lease, so the wait counts from here if it was given up before.
    pub(super) fn renew_orphans(&mut self, engine: EngineId) {
        for orphan in Vec::from_iter(self.orphans.at_or_below(engine)) {
            self.orphans.engines.insert(orphan, self.now + self.settings.lease);
        }
    }

    pub(super) fn await_orphans(&mut self, parent: Peer, engine: EngineId) {
        self.orphans.awaited.insert(engine, parent);
        self.answer_if_cleared(engine);
    }

    /// The engine's commands are gone.
    pub(super) fn forget_orphan(&mut self, engine: EngineId) {
        self.orphans.remove(engine).into_iter().for_each(|above| self.answer_if_cleared(above));
    }

    fn answer_if_cleared(&mut self, engine: EngineId) {
        let Some(&parent) = self.orphans.awaited.get(&engine) else { return };
        if self.orphans.at_or_below(engine).next().is_none() {
            self.orphans.awaited.remove(&engine);
            if self.members.contains_key(&parent.id) {
                self.tell(parent, FromRoot::Cleared { engine });
            }
        }
    }

    pub(super) fn expire_orphans(&mut self) {
        while let Some(engine) = self.orphans.engines.pop_due(self.now) {
            self.forget_orphan(engine);
        }
        if self.orphans.earlier_until.is_some_and(|until| until <= self.now) {
            self.on_quiet();
        }
    }

    pub fn last_roots_machine(&self) -> Option<u64> {
        self.orphans.suspects.machine()
    }

    pub fn on_last_pulse(&mut self, time: Time) {
        if let (Some(_), Some(until), Some(lease)) =
            (self.orphans.suspects.machine(), &mut self.orphans.earlier_until, self.orphans.journalled)
        {
            *until = time.saturating_add(lease).min(*until);
        }
    }

    /// No command of any earlier root is at work.
    pub(super) fn on_quiet(&mut self) {
        if self.orphans.earlier_until.take().is_some() {
            self.direct(Directive::LetCommandsStart(Remnant::EarlierRoot));
            self.orphans.suspects.clear();
            self.journal_suspects();
        }
    }

    fn journal_suspects(&mut self) {
        let entries = self.orphans.suspects.entries();
        if !entries.is_empty() && !self.is_over() {
            let id = self.outbox.new_id();
            self.journal(JournalOrder::Commit { id, record: encode(entries), acks: Vec::new() });
        }
    }

    /// Holds every command, and `finally`, if the last root didn't see its engines off. A copy can't know which roots have come
    /// since, so it waits in any case, and no orchestrator's word ends that.
    pub(super) fn outwait_earlier_root(&mut self) {
        if self.settings.is_state_a_copy && !self.settings.single {
            self.orphans.journalled = self.orphans.journalled.max(Some(self.settings.lease));
            self.orphans.suspects.forget();
        }
        let Some(lease) = self.orphans.journalled else { return self.orphans.suspects.clear() };
        self.orphans.earlier_until = Some(self.now.saturating_add(lease));
        self.direct(Directive::HoldCommands(Remnant::EarlierRoot));
        if let Some(roots) = self.orphans.suspects.earlier() {
            self.send_order(Order::Quiesce { roots: roots.into() });
            self.journal_suspects();
        }
    }

    /// An engine is asked for. None is let in until a later root is sure to know that it may outlive this one.
    pub(super) fn journal_lease(&mut self) {
        let lease = Some(self.settings.lease);
        if self.orphans.journalled < lease {
            self.orphans.journalled = lease;
            self.journal_orphans();
        }
    }

    /// Gives the receipt.
    pub(super) fn journal_orphans(&mut self) -> u64 {
        let id = self.outbox.new_id();
        self.orphans.unsaved.get_or_insert_default().0 = id;
        self.journal(JournalOrder::Commit { id, record: encode(self.orphans.entries()), acks: Vec::new() });
        id
    }

    pub(super) fn admit_if_saved(&mut self, id: u64) {
        if let Some((_, greetings)) = self.orphans.unsaved.take_if(|(receipt, _)| *receipt == id) {
            greetings.into_iter().for_each(|(peer, whereabouts)| self.on_hello(peer, whereabouts));
        }
    }

    /// The same as [`Self::last_record`], for a root that is stopped for good between `main` and `finally`.
    pub fn record_before_finally(&self) -> Option<Vec<u8>> {
        let is_idle = matches!(self.stage, Stage::Stopping { concluding: Some(_), .. })
            && self.members.values().all(|member| member.parent.is_none());
        (is_idle && self.orphans.are_journalled_but_gone()).then(|| encode([Entry::Orphans(None)]))
    }

    /// Spares a later root the wait, if every engine is known to be gone. Only a commit is sure to reach a bucket.
    pub fn last_record(&mut self, outcome: &Outcome) -> Option<JournalOrder> {
        self.expire_orphans();
        let is_resumable = outcome.status != Status::Succeeded;
        let is_due = is_resumable && self.orphans.are_journalled_but_gone();
        let commit = || JournalOrder::Commit {
            id: self.outbox.new_id(),
            record: encode([Entry::Orphans(None)]),
            acks: Vec::new(),
        };
        is_due.then(commit)
    }
}
