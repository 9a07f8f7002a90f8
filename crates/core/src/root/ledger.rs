//! Acknowledges output, and keeps the journal from which a run resumes.
//!
//! A journal record is a run of postcard [`Entry`]s. Replayed in order they give the root's store of marks.

use crate::flow::Producer;
use crate::marks::{Cut, End, Mark, Path, Staging, Update, digest_of, without_keys};
use crate::message::{FromRoot, ToOwner};
use crate::run::{NodeId, Parent};
use crate::{Action, Engine, JournalOrder, Outcome, Peer, Status};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::sync::Arc;

/// The journal is rewritten when it has grown by this much, and to twice its size.
const COMPACT_BYTES_MIN: usize = 4 << 20;
/// Starting again from what is acknowledged settles a rare race. If it keeps being needed, something else is wrong.
const RESTARTS_MAX: u32 = 3;

#[derive(Serialize, Deserialize)]
pub(super) enum Entry {
    /// A digest of the shape of the plans, which paths refer to.
    Layout(u64),
    Update(Update),
    /// A `once` command was about to start.
    Claim(Path),
}

/// What the root knows of a sink's staged data.
enum Staged {
    /// Once `checked`, it holds what the node's sealed marks say.
    Running { node: NodeId, checked: bool },
    /// With its last mark.
    Complete(Arc<Mark>),
}

#[derive(Default)]
pub(super) struct Ledger {
    /// By the sink's path without keys, since every attempt stages in the same place.
    staged: BTreeMap<Path, Staged>,
    /// The size of the last rewritten journal, and of what has been added since.
    compacted_bytes: usize,
    added_bytes: usize,
    /// Since the last commit.
    restarts: u32,
}

fn encode(entries: impl IntoIterator<Item = Entry>) -> Vec<u8> {
    let add = |record, entry| postcard::to_extend(&entry, record).expect("an entry always encodes");
    entries.into_iter().fold(Vec::new(), add)
}

impl Engine {
    /// A digest of the names of all steps by their paths, as far as a fixed depth of recursion.
    fn layout(&self) -> u64 {
        let mut digests: BTreeMap<_, u64> = self.plans.keys().map(|&id| (id, 0)).collect();
        for _ in 0..8 {
            let digest = |plan: &crate::plan::Plan| {
                let labels: Vec<&str> = plan.steps.iter().map(|step| step.node.label.as_str()).collect();
                let bodies: Vec<u64> = plan.bodies().map(|body| digests[&body]).collect();
                digest_of(&(labels, bodies))
            };
            digests = self.plans.iter().map(|(&id, plan)| (id, digest(plan))).collect();
        }
        digests[&0]
    }

    pub(super) fn replay(&mut self, records: &[Vec<u8>]) -> Result<(), String> {
        let layout = self.layout();
        for record in records {
            self.as_root().ledger.added_bytes += record.len();
            let mut rest = &record[..];
            while !rest.is_empty() {
                let entry;
                (entry, rest) =
                    postcard::take_from_bytes(rest).map_err(|error| format!("the journal is damaged: {error}"))?;
                match entry {
                    Entry::Layout(found) if found == layout => {}
                    Entry::Layout(_) => return Err("the journal belongs to a different program".into()),
                    Entry::Update(update) => {
                        let sense = self.territory_of(update.path()).screen_update(&update);
                        sense.map_err(|why| format!("the journal is damaged: it holds {why}"))?;
                        self.marks.apply(update);
                    }
                    Entry::Claim(path) => _ = self.as_root().once.started.insert(path),
                }
            }
        }
        // What failed is tried again, so nothing that saw the failure stands.
        let saw_failure = |mark: &Mark| mark.ins.iter().chain(&mark.outs).any(|pos| pos.end == End::Failed);
        self.marks.remove(&[], |mark, _| mark.trouble.unfinished || saw_failure(mark));
        if records.is_empty() {
            self.journal(JournalOrder::Append { record: encode([Entry::Layout(layout)]) });
        }
        Ok(())
    }

    fn journal(&mut self, order: JournalOrder) {
        let (JournalOrder::Append { record } | JournalOrder::Commit { record, .. } | JournalOrder::Compact { record }) =
            &order;
        let ledger = &mut self.as_root().ledger;
        ledger.added_bytes += record.len();
        let due = ledger.added_bytes > ledger.compacted_bytes.max(COMPACT_BYTES_MIN);
        self.act(Action::Journal(order));
        if due {
            let head = [Entry::Layout(self.layout())].into_iter();
            let updates = self.marks.export(&[]).into_iter().map(Entry::Update);
            let root = self.as_root();
            let record = encode(head.chain(updates).chain(root.once.started.iter().cloned().map(Entry::Claim)));
            (root.ledger.compacted_bytes, root.ledger.added_bytes) = (record.len(), 0);
            self.act(Action::Journal(JournalOrder::Compact { record }));
        }
    }

    pub(crate) fn journal_updates(&mut self, updates: Vec<Update>) {
        self.journal(JournalOrder::Append { record: encode(updates.into_iter().map(Entry::Update)) });
    }

    /// Saves entries for good, acknowledges sinks, and then sends the receipt.
    pub(super) fn journal_durably(
        &mut self,
        entries: Vec<Entry>,
        acks: Vec<bytes::Bytes>,
        to: Peer,
        receipt: FromRoot,
    ) {
        let id = self.on_receipt(to, receipt);
        self.journal(JournalOrder::Commit { id, record: encode(entries), acks });
    }

    pub(crate) fn on_commit(&mut self, origin: Peer, id: u64, mut cut: Cut) {
        if !self.as_root().members.contains_key(&origin.id) {
            return;
        }
        if !cut.iter().all(|(path, mark)| mark.sink != Some(Staging::OnRoot) || self.is_staged(path, mark)) {
            return self.tell(origin, FromRoot::Committed { id, accepted: false });
        }
        // A sink's state says what is published, so the root takes nobody's word for that of its own sinks.
        for (path, mark) in cut.iter_mut().filter(|(_, mark)| mark.sink == Some(Staging::OnRoot)) {
            if let Some(own) = self.own_mark(path, mark).filter(|own| own.state != mark.state) {
                Arc::make_mut(mark).state = own.state.clone();
            }
        }
        // Earlier updates must not undo these floors when the journal is replayed.
        let main = self.as_root().main;
        self.pass_updates(main, false);
        let acks = cut.iter().filter(|(_, mark)| mark.sink.is_some()).map(|(_, mark)| mark.state.clone()).collect();
        let mut entries = Vec::new();
        for (path, mark) in cut {
            let ledger = &mut self.as_root().ledger;
            if mark.sink.is_some()
                && mark.done
                && matches!(ledger.staged.get(&without_keys(&path)), Some(Staged::Complete(_)))
            {
                ledger.staged.remove(&without_keys(&path));
            }
            if self.marks.floor(&path).is_none_or(|floor| floor.progress() < mark.progress()) {
                self.as_root().ledger.restarts = 0;
            }
            self.on_stored(&path);
            let update = Update::Floor { path, mark };
            self.marks.apply(update.clone());
            entries.push(Entry::Update(update));
        }
        self.journal_durably(entries, acks, origin, FromRoot::Committed { id, accepted: true });
    }

    /// Whether a sink's staged data is what `mark` says, and no less than what is acknowledged.
    fn is_staged(&self, path: &Path, mark: &Mark) -> bool {
        let pos = mark.ins[0];
        match self.marks.floor(path) {
            Some(floor) if floor.ins[0].rank() >= pos.rank() => floor.ins[0] == pos && (mark.done || !floor.done),
            _ => match self.root.as_ref().and_then(|root| root.ledger.staged.get(&without_keys(path))) {
                Some(&Staged::Running { node, checked }) => {
                    checked && self.nodes[node].marks.iter().any(|own| own.sealed && own.ins[0] == pos)
                }
                Some(Staged::Complete(last)) => last.ins[0] == pos,
                None => false,
            },
        }
    }

    /// The mark that the root's sink made itself at the same point.
    fn own_mark(&self, path: &Path, mark: &Mark) -> Option<&Arc<Mark>> {
        let staged = match self.root.as_ref()?.ledger.staged.get(&without_keys(path)) {
            Some(Staged::Running { node, .. }) => &self.nodes[*node].marks[..],
            Some(Staged::Complete(last)) => std::slice::from_ref(last),
            None => &[],
        };
        let is_same = |own: &&Arc<Mark>| (own.ins[0], own.done, own.sink) == (mark.ins[0], mark.done, mark.sink);
        staged.iter().chain(self.marks.floor(path)).find(is_same)
    }

    fn staged(&mut self, id: NodeId) -> Option<(&mut BTreeMap<Path, Staged>, Path)> {
        let path = without_keys(&self.node_path(id));
        Some((&mut self.root.as_mut()?.ledger.staged, path))
    }

    /// Only one attempt at a sink may stage, so an earlier one that is still here makes way.
    pub(crate) fn on_sink_starting(&mut self, id: NodeId) {
        let Some((staged, path)) = self.staged(id) else { return };
        if matches!(staged.get(&path), Some(&Staged::Running { node, .. }) if node == id) {
            return;
        }
        if let Some(Staged::Running { node, .. }) = staged.insert(path, Staged::Running { node: id, checked: false }) {
            let top = self.frames[self.nodes[node].frame].top;
            if matches!(self.frames[top].parent, Parent::Owner(_)) {
                self.tell_owner(top, ToOwner::Displaced);
                self.drop_hosted(top);
            } else {
                self.reset(node);
            }
        }
    }

    /// Says whether this was the first start of this node.
    pub(crate) fn on_sink_started(&mut self, id: NodeId) -> bool {
        let Some((staged, path)) = self.staged(id) else { return false };
        matches!(
            staged.insert(path, Staged::Running { node: id, checked: true }),
            Some(Staged::Running { checked: false, .. })
        )
    }

    pub(crate) fn on_sink_dropped(&mut self, id: NodeId) {
        let acknowledged = self.marks.floor(&self.node_path(id)).is_some_and(|floor| floor.done);
        let last =
            self.nodes[id].marks.last().filter(|mark| mark.done && mark.sink.is_some() && !acknowledged).cloned();
        let Some((staged, path)) = self.staged(id) else { return };
        if matches!(staged.get(&path), Some(&Staged::Running { node, .. }) if node == id) {
            match last {
                Some(last) => staged.insert(path, Staged::Complete(last)),
                None => staged.remove(&path),
            };
        }
    }

    /// A retraction crossed a commit on its way. What is acknowledged stands, so everything starts again from there.
    pub(crate) fn on_acknowledged_contradicted(&mut self, sink: NodeId) {
        let root = self.as_root();
        root.ledger.restarts += 1;
        if root.ledger.restarts > RESTARTS_MAX {
            let message = "what it was given again contradicts acknowledged output";
            return self.end_run(Outcome::of(&self.node_name(sink), Status::Diverged, message));
        }
        self.stop_main();
        self.marks.remove(&[], |mark, floor| mark.tainted && !floor);
        self.start_main();
    }

    /// Drops the outermost frame, and lets go of every engine that works for it.
    pub(super) fn stop_main(&mut self) {
        let (main, me) = (self.as_root().main, self.me.id);
        self.flush_marks();
        // The engines go first, so that they stop their commands before they hear that their work is dropped.
        let children = self.as_root().members.iter().filter(|(_, member)| member.parent == Some(me));
        children
            .map(|(&engine, _)| engine)
            .collect::<Vec<_>>()
            .into_iter()
            .for_each(|child| self.release_engine(child));
        self.drop_frame(main, Producer::Node(NodeId::default()));
    }
}
