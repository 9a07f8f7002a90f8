//! Lets each `once` command start at most once, and keeps moves from cutting one short.

mod refunds;

use super::Coordinator;
use crate::checkpoints::{CheckpointStore, Claims, Path, Update};
use crate::plan::{Contents, PlanId, bodies};
use crate::wire::FromRoot;
use crate::wire::journal::{Entry, encode};
use crate::{EngineId, JournalOrder, Outcome, Peer, Record, Status, TokenId};

use std::collections::{BTreeMap, BTreeSet};

#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    /// For commands that can't start again to end.
    Waiting,
    /// Those that can are being stopped, and their last output saved.
    Stopping,
    Granted,
}

struct Freeze {
    owner: Peer,
    id: u64,
    path: Path,
    phase: Phase,
    /// Claims that came once it no longer waited.
    held: Vec<(Peer, u64)>,
}

pub(super) struct OnceCommands {
    /// Those that earlier incarnations have let start, unless their items are retired.
    pub started_before: Claims,
    /// The names of those whose outputs were never stored, as far as the journal has them.
    pub unfinished: BTreeMap<Path, String>,
    /// For those of them that shared a name as this incarnation began, that name with a number.
    numbered: BTreeMap<Path, String>,
    /// Those that this incarnation has let start.
    started_here: Claims,
    /// Those of this incarnation whose outputs aren't stored yet, with their engines.
    running: BTreeMap<Path, EngineId>,
    /// The claims that let those of them start which have no `restart`, and didn't thaw.
    grants: BTreeMap<Path, refunds::Grant>,
    /// Those among them that have `restart`, and whose process is lost or being stopped.
    stopping: BTreeSet<Path>,
    /// The latest commit of any one's output, until the journal has answered.
    pub last_commit: Option<u64>,
    freezes: Vec<Freeze>,
    /// Claims that wait until it is known whether a command that was cut off will thaw.
    put_off: Vec<(Peer, u64)>,
    /// The names for `--again` that cover any which this incarnation has let start.
    spent_again: BTreeSet<String>,
}

fn covers(given: &str, name: &str) -> bool {
    is_within(name, given) || is_within(given, name)
}

impl OnceCommands {
    pub fn new(checkpoints: &CheckpointStore) -> Self {
        let (started_before, started_here) = (checkpoints.new_claims(), checkpoints.new_claims());
        let (unfinished, numbered, running, stopping, last_commit, freezes, put_off, spent_again) = Default::default();
        Self {
            started_before,
            unfinished,
            numbered,
            started_here,
            running,
            grants: BTreeMap::new(),
            stopping,
            last_commit,
            freezes,
            put_off,
            spent_again,
        }
    }

    /// The claims of all that have been let start.
    pub fn records(&self) -> Vec<Record> {
        [self.started_before.records(), self.started_here.records()].concat()
    }

    /// Those that may have output which isn't stored yet.
    pub fn engines(&self) -> BTreeSet<EngineId> {
        self.running.values().copied().collect()
    }

    /// Items may have one label, and `--again` for one's command must not let another's start.
    pub fn number_namesakes(&mut self) {
        let mut paths = BTreeMap::<&String, Vec<&Path>>::new();
        self.unfinished.iter().for_each(|(path, name)| paths.entry(name).or_default().push(path));
        for (name, paths) in paths.into_iter().filter(|(_, paths)| paths.len() > 1) {
            self.numbered.extend((1..).zip(paths).map(|(number, path)| (path.clone(), format!("{name}@{number}"))));
        }
    }

    /// The unfinished ones, by the names that `--again` takes.
    fn named(&self) -> impl Iterator<Item = (&Path, &String)> {
        self.unfinished.iter().map(|(path, name)| (path, self.numbered.get(path).unwrap_or(name)))
    }

    pub fn is_running(&self, path: &Path) -> bool {
        self.running.contains_key(path)
    }

    pub fn forget_retired(&mut self, update: &Update) {
        let Update::RetireItems { each, below } = update else { return };
        let items = [&each[..], &[0]].concat()..[&each[..], &[*below]].concat();
        self.started_before.remove(items.clone());
        self.started_here.remove(items);
    }
}

/// Whether `name` is `outer`, or that of something inside it.
pub(super) fn is_within(name: &str, outer: &str) -> bool {
    name.strip_prefix(outer).is_some_and(|rest| rest.is_empty() || rest.starts_with(['/', '[']))
}

pub(super) fn advice(name: &str, others: &BTreeSet<&String>) -> String {
    let others = String::from_iter(others.iter().map(|other| format!(" --again '{other}'")));
    let whom = if others.is_empty() { "" } else { " for it and for the others named here" };
    format!("If another time is safe{whom}, give `resume` the option `--again '{name}'{others}`")
}

impl Coordinator {
    pub(super) fn on_claim(&mut self, from: Peer, id: u64, path: Path, own_name: &str, thaws: Option<TokenId>) {
        if let Some(freeze) =
            self.once.freezes.iter_mut().find(|freeze| freeze.phase != Phase::Waiting && path.starts_with(&freeze.path))
        {
            return freeze.held.push((from, id));
        }
        if let Some(token) = thaws {
            if self.on_spend(from, id, token) {
                self.note_running(path, from.id);
            }
            return self.recall_claims();
        }
        if self.restarts(&path) {
            self.note_running(path, from.id);
            self.review_quota();
            // What it has been told is saved must be durable before it starts.
            return self.journal_durably(Vec::new(), Vec::new(), from, FromRoot::Claimed { id });
        }
        const CUT_OFF: &str = "has started before, and no success of it was saved";
        let (once, is_allowed) = (&self.once, |name: &str| self.is_allowed_again(name));
        let name = once.numbered.get(&path).map_or(own_name, String::as_str);
        let refusal = if once.started_here.contains(&path) {
            Some((name, "had started when it was lost"))
        } else if once.started_before.contains(&path) && !is_allowed(name) {
            Some((name, CUT_OFF))
        } else if self.settings.is_state_a_copy && !is_allowed(name) {
            Some((name, "may have started unrecorded, since the run's state is a copy or was restored"))
        } else {
            // The refusal of that one would stop this one half-way.
            let cut_off = || once.named().filter(|it| !once.started_here.contains(it.0) && !is_allowed(it.1));
            let lost = cut_off().find(|(other, _)| !self.dormancy.has_token_at(other));
            let is_frozen = |(other, engine)| !self.members.contains_key(engine) && self.dormancy.has_token_at(other);
            if lost.is_none() && (cut_off().next().is_some() || once.running.iter().any(is_frozen)) {
                return self.once.put_off.push((from, id));
            }
            lost.map(|(_, other)| (other.as_str(), CUT_OFF))
        };
        if let Some((name, why)) = refusal {
            // Naming one at a time would start each only to stop it at the next.
            let others = once.named().map(|(_, other)| other).filter(|other| *other != name);
            // Earlier releases journalled no names.
            let is_nameless = !once.named().any(|(_, known)| known == name);
            let others = others.chain(self.settings.again.iter().filter(|_| is_nameless));
            // A copy doesn't know which have started, so any of them may be next.
            let all = if self.settings.is_state_a_copy { self.names_around_once(0) } else { Vec::new() };
            let shown = all.iter().find(|outer| is_within(name, outer)).map_or(name, String::as_str);
            let others = others.filter(|other| !all.iter().any(|outer| is_within(other, outer)));
            let others = BTreeSet::from_iter(others.chain(all.iter().filter(|outer| *outer != shown)));
            let numbered = once.numbered.iter().find(|(_, it)| *it == name);
            let step = numbered.and_then(|(path, _)| once.unfinished.get(path)).map_or(name, String::as_str);
            let message = format!("this command {why}, and it may run only once. {}", advice(shown, &others));
            let again = [shown.to_owned()].into_iter().chain(others.into_iter().cloned()).collect();
            return self.end_run(Outcome { again, ..Outcome::of(step, Status::Failed, &message) });
        }
        let spent = Vec::from_iter(self.settings.again.iter().filter(|given| covers(given, name)).cloned());
        self.once.spent_again.extend(spent);
        self.note_running(path.clone(), from.id);
        self.once.unfinished.insert(path.clone(), own_name.into());
        let record = encode([Entry::Claim(path.clone()), Entry::Unfinished(path.clone(), Some(own_name.into()))]);
        let receipt = self.on_receipt(from, FromRoot::Claimed { id });
        self.journal(JournalOrder::Commit { id: receipt, record, acks: Vec::new() });
        self.once.grants.insert(path, refunds::Grant { engine: from.id, id, receipt });
    }

    pub(super) fn is_allowed_again(&self, name: &str) -> bool {
        self.settings.again.iter().any(|given| covers(given, name))
    }

    pub fn unspent_again(&self) -> Vec<String> {
        self.settings.again.iter().filter(|given| !self.once.spent_again.contains(*given)).cloned().collect()
    }

    /// The unfinished commands that would fail the run if they had to start again.
    pub(super) fn irreplaceable_commands(&self) -> impl Iterator<Item = &Path> {
        let is_refused =
            |(path, name): &(&Path, &String)| !self.is_allowed_again(name) || self.once.started_here.contains(path);
        self.once.named().filter(is_refused).map(|(path, _)| path)
    }

    fn restarts(&self, path: &Path) -> bool {
        self.territory_of(path).step(path).is_ok_and(|(_, step)| step.restarts())
    }

    fn note_running(&mut self, path: Path, engine: EngineId) {
        if !self.restarts(&path) {
            self.once.started_here.insert(path.clone());
        }
        self.once.running.insert(path.clone(), engine);
        self.end_stopping(&path);
        self.broker.pin(engine);
        if self.is_live(&path) {
            self.broker.note_endless(engine);
        }
    }

    fn is_live(&self, path: &Path) -> bool {
        self.territory_of(path).step(path).is_ok_and(|(_, step)| step.contents.has(Contents::LIVE))
    }

    /// The name of a `live` command that no move will ever take off this engine, or off one below it.
    pub(super) fn immovable_command(&self, engine: EngineId) -> Option<&String> {
        let engines = self.subtree(engine);
        let stays = |path: &Path| self.is_live(path) && !self.restarts(path);
        let (path, _) = self.once.running.iter().find(|(path, on)| engines.contains(on) && stays(path))?;
        self.once.unfinished.get(path)
    }

    pub(super) fn recall_claims(&mut self) {
        for (from, id) in std::mem::take(&mut self.once.put_off) {
            if self.members.contains_key(&from.id) {
                self.tell(from, FromRoot::ClaimAgain { id });
            }
        }
    }

    /// The outermost names in a plan that have `once` commands in them.
    fn names_around_once(&self, plan: PlanId) -> Vec<String> {
        let steps = self.plans[&plan].own_steps().filter(|step| step.contents.has(Contents::ONCE));
        let names = steps.flat_map(|step| match &step.node {
            node if node.label.is_empty() => bodies(&node.op).flat_map(|body| self.names_around_once(body)).collect(),
            node => vec![node.label.clone()],
        });
        names.collect()
    }

    /// The step at this path is part of an acknowledged cut.
    pub(super) fn on_stored(&mut self, path: &Path) {
        if let Some(engine) = self.once.running.remove(path) {
            self.broker.unpin(engine);
            self.once.unfinished.remove(path);
            self.once.grants.remove(path);
            self.journal(JournalOrder::Append { record: encode([Entry::Unfinished(path.clone(), None)]) });
            self.end_stopping(path);
        }
    }

    pub(super) fn on_live_stopped(&mut self, engine: EngineId, path: Path, is_saved: bool) {
        if self.once.running.get(&path) != Some(&engine) || !self.restarts(&path) {
            return;
        }
        if !is_saved {
            self.once.stopping.insert(path);
            self.review_quota();
        } else if self.once.stopping.contains(&path) {
            self.once.running.remove(&path);
            self.end_stopping(&path);
        }
    }

    /// The engine has left the roster, so no move waits for its last output.
    pub(super) fn forget_live_commands_on(&mut self, engine: EngineId) {
        let stopping = self.once.stopping.clone();
        stopping.into_iter().for_each(|path| self.on_live_stopped(engine, path, true));
    }

    fn end_stopping(&mut self, path: &Path) {
        if self.once.stopping.remove(path) {
            self.review_quota();
        }
        self.grant_freezes();
    }

    pub(super) fn review_quota(&mut self) {
        self.journal(JournalOrder::SaveLastOutput(self.saving.is_some() || !self.once.stopping.is_empty()));
    }

    /// Also those on engines further down. Frozen there, they might never thaw, and so never give their last output.
    fn stop_live_commands_in(&mut self, subgraph: &Path) {
        let inside = self.once.running.iter().filter(|(path, _)| path.starts_with(subgraph));
        let stopped = inside.filter_map(|(path, engine)| Some((path.clone(), self.members.get(engine)?.peer)));
        for (path, to) in Vec::from_iter(stopped) {
            self.once.stopping.insert(path.clone());
            self.review_quota();
            // By way of the journal, so that it doesn't overtake the answer to the command's claim.
            self.journal_durably(Vec::new(), Vec::new(), to, FromRoot::StopLive(path));
        }
    }

    pub(super) fn on_freeze(&mut self, owner: Peer, id: u64, path: Path) {
        self.once.freezes.push(Freeze { owner, id, path, phase: Phase::Waiting, held: Vec::new() });
        self.grant_freezes();
    }

    fn grant_freezes(&mut self) {
        let (mut freezes, mut grants) = (std::mem::take(&mut self.once.freezes), Vec::new());
        for freeze in freezes.iter_mut().filter(|freeze| freeze.phase != Phase::Granted) {
            let is_in_the_way = |path: &Path| path.starts_with(&freeze.path) && !self.restarts(path);
            if freeze.phase == Phase::Waiting && !self.once.running.keys().any(is_in_the_way) {
                freeze.phase = Phase::Stopping;
                self.stop_live_commands_in(&freeze.path);
            }
            if freeze.phase == Phase::Stopping && !self.once.stopping.iter().any(|it| it.starts_with(&freeze.path)) {
                freeze.phase = Phase::Granted;
                grants.push((freeze.owner, freeze.id));
            }
        }
        self.once.freezes = freezes;
        grants.into_iter().for_each(|(owner, id)| self.tell(owner, FromRoot::Frozen { id }));
    }

    /// Ends the freezes that `ended` picks by owner and number.
    pub(super) fn unfreeze(&mut self, ended: impl Fn(EngineId, u64) -> bool) {
        let ended = self.once.freezes.extract_if(.., |freeze| ended(freeze.owner.id, freeze.id));
        let held = ended.flat_map(|freeze| freeze.held).filter(|(from, _)| self.members.contains_key(&from.id));
        held.collect::<Vec<_>>().into_iter().for_each(|(from, id)| self.tell(from, FromRoot::ClaimAgain { id }));
    }
}
