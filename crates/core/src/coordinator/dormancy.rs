//! Says which dormant attempts may thaw: those whose tokens are in the journal, and unspent.
//!
//! An attempt keeps its token when it thaws, so no fault finds it without one. Another start at its place spends that.
//!
//! A token is *retired* here at once. The engines that it passed through forget it only when that is durable, so until
//! then they still ask before they start its command again.

use super::{Coordinator, Directive, Stage};
use crate::checkpoints::{Keepsake, Path, Seams, Token, without_keys};
use crate::plan::Contents;
use crate::wire::FromRoot;
use crate::wire::journal::{Entry, encode};
use crate::{Action, DORMANCY_MAX, EngineId, JournalOrder, Kept, Peer, Status, Time, TokenId};
use offshoot_fleet::{DormancyOrder, Order, RunnerId, Want};
use std::collections::{BTreeMap, BTreeSet};

/// This many new tokens are worth a commit before the next beat, which comes after a wait for more.
const TOKENS_A_COMMIT_MIN: usize = 4;
const COMMIT_PATIENCE: Time = Time::from_millis(200);
/// A run that ends sooner after its first result spends no writes on tokens.
const FIRST_COMMIT_PATIENCE: Time = Time::from_secs(2);
/// What a token takes on the root, in all. They get this share of the memory for work.
const TOKEN_BYTES: u64 = 512;
const MEMORY_SHARE: u64 = 4;

/// Enough for the engines of two stages.
const RESTING_A_MEMBER_MAX: usize = 2;

struct Known {
    token: Token,
    kept: Kept,
    /// The engines that know of it.
    knowers: Vec<EngineId>,
}

/// A process that has tokens.
struct Runner {
    /// The last that it has been, and whether it is asked for as another.
    engine: EngineId,
    is_called: bool,
    /// Those that it was asked for as, and that were released before they came. It may still come as one.
    called_off: Vec<EngineId>,
    /// When it was last seen on the roster.
    seen_at: Time,
    tokens: BTreeMap<u64, Known>,
    /// Whether any has been of a command that ran for long enough to be frozen.
    has_had_process: bool,
    /// Those that it was last woken with, until each has thawed.
    owed: BTreeSet<u64>,
    /// Whether that engine has finished, and was told to lie dormant.
    is_resting: bool,
    /// Whether it is an earlier root's, and has yet to be woken.
    is_inherited: bool,
}

impl Runner {
    /// Whether it was woken for something that it has yet to give.
    fn owes_a_thaw(&self) -> bool {
        self.owed.iter().any(|number| self.tokens.contains_key(number))
    }

    fn has_bulky_result(&self) -> bool {
        self.tokens.values().any(|it| matches!(it.kept, Kept::Result { is_bulky: true, .. }))
    }
}

#[derive(Default)]
pub(super) struct Dormancy {
    runners: BTreeMap<RunnerId, Runner>,
    token_count: usize,
    seams: Seams,
    /// The most engines that there have been when one finished.
    members_max: usize,
    /// Until then, places are taken to be scarce.
    no_rests_until: Time,
    /// The tokens since the last commit, and when to commit them if that is before the beat.
    new_tokens: usize,
    commit_due: Option<Time>,
    /// Whether the journal has had any token. Until then, those of results are kept from it.
    is_journalled: bool,
    /// The wants for frozen `once` commands whose runners have yet to leave the roster, or are asked for by others.
    early_wants: Vec<Want>,
    /// Until they are released. Any other engine's runner has the engine's own id.
    woken: BTreeMap<EngineId, RunnerId>,
    /// Those that have been let thaw, until they are offered again. That offer brings none back which was retired since.
    thawing: BTreeSet<TokenId>,
    /// Those that the journal has yet to be told of.
    retired: Vec<Known>,
    /// Those that the journal may not have yet, with the commit that will see to that once there is one.
    unsynced: BTreeMap<TokenId, Option<u64>>,
    /// The engines that have finished, by the commit that they wait for.
    finished: BTreeMap<u64, EngineId>,
    /// By the commit that spends them.
    spending: BTreeMap<u64, Vec<Known>>,
    /// Whether this root has had the state sealed.
    is_sealed: bool,
}

impl Dormancy {
    pub fn is_woken(&self, engine: EngineId) -> bool {
        self.woken.contains_key(&engine)
    }

    pub fn was_called_off(&self, engine: EngineId) -> bool {
        self.runners.values().any(|runner| runner.called_off.contains(&engine))
    }

    pub fn is_resting(&self, engine: EngineId) -> bool {
        self.runners.get(&self.runner_of(engine)).is_some_and(|runner| runner.is_resting)
    }

    /// Whether it should still be there. If it isn't, its place has been taken.
    pub fn is_resting_at(&self, engine: EngineId, now: Time) -> bool {
        self.runners.get(&self.runner_of(engine)).is_some_and(|it| it.is_resting && now < it.seen_at + DORMANCY_MAX)
    }

    fn runner_of(&self, engine: EngineId) -> RunnerId {
        self.woken.get(&engine).copied().unwrap_or(engine)
    }

    fn tokens(&self) -> impl Iterator<Item = &Token> {
        self.runners.values().flat_map(|runner| runner.tokens.values()).map(|known| &known.token)
    }

    /// For a journal that is rewritten.
    pub fn entries(&self) -> impl Iterator<Item = Entry> {
        let seams = (!self.seams.is_empty()).then(|| Entry::Seams(self.seams.under(&[])));
        self.tokens().filter(|_| self.is_journalled).cloned().map(Entry::Token).chain(seams)
    }

    pub fn replay_token(&mut self, now: Time, token: Token, root: EngineId) {
        self.is_journalled = true;
        self.add(now, Known { token, kept: Kept::Process, knowers: vec![root] });
    }

    pub fn replay_seams(&mut self, seams: Vec<crate::checkpoints::Seam>) {
        self.seams.extend(seams);
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        self.commit_due
    }

    fn add(&mut self, now: Time, known: Known) {
        let runner = self.runner(now, known.token.id.runner);
        runner.has_had_process |= known.kept == Kept::Process;
        let is_new = runner.tokens.insert(known.token.id.number, known).is_none();
        self.token_count += usize::from(is_new);
    }

    fn runner(&mut self, now: Time, id: RunnerId) -> &mut Runner {
        let (is_called, called_off, tokens, has_had_process, owed, is_resting) = Default::default();
        self.runners.entry(id).or_insert(Runner {
            engine: id,
            is_called,
            called_off,
            seen_at: now,
            tokens,
            has_had_process,
            owed,
            is_resting,
            is_inherited: false,
        })
    }

    pub fn replay_spending(&mut self, token: TokenId) {
        self.remove(token);
    }

    fn remove(&mut self, token: TokenId) -> Option<Known> {
        self.runners.get_mut(&token.runner)?.tokens.remove(&token.number).inspect(|_| self.token_count -= 1)
    }

    fn has_tokens(&self, runner: RunnerId) -> bool {
        self.runners.get(&runner).is_some_and(|runner| !runner.tokens.is_empty())
    }

    pub fn has_tokens_on(&self, engine: EngineId) -> bool {
        self.has_tokens(self.runner_of(engine))
    }

    pub fn saved_tokens_on(&self, engine: EngineId) -> usize {
        let tokens = self.runners.get(&self.runner_of(engine)).into_iter().flat_map(|runner| runner.tokens.values());
        tokens.filter(|it| it.kept == Kept::Process && !self.unsynced.contains_key(&it.token.id)).count()
    }

    pub fn has_token_at(&self, path: &Path) -> bool {
        let place = without_keys(path);
        self.tokens().any(|token| token.place == place)
    }

    fn retire_runner(&mut self, runner: RunnerId) {
        let tokens = self.runners.remove(&runner).map(|runner| runner.tokens).unwrap_or_default();
        self.token_count -= tokens.len();
        self.retired.extend(tokens.into_values());
    }

    /// The engine's process has ended, or is to.
    pub fn retire_engine(&mut self, engine: EngineId) {
        self.retire_runner(self.runner_of(engine));
    }
}

impl Coordinator {
    fn order_dormancy(&mut self, order: DormancyOrder) {
        self.outbox.act(Action::Order(Order::Dormancy(order)));
    }

    /// The journal has been read. A copy of it can't tell what has started since it was made.
    pub(super) fn inherit_tokens(&mut self) {
        self.dormancy.runners.retain(|_, runner| !runner.tokens.is_empty());
        self.dormancy.runners.values_mut().for_each(|runner| runner.is_inherited = true);
        let tokens = self.dormancy.tokens().map(|token| Keepsake::Token(token.clone().into(), Kept::Process));
        self.direct(Directive::InheritTokens(
            tokens.chain([Keepsake::Seams(self.dormancy.seams.under(&[]))]).collect(),
        ));
        if self.settings.is_state_a_copy {
            self.spend_all_tokens();
        }
        if self.plans[&0].own_steps().any(|step| step.contents.has(Contents::ONCE)) {
            let places = BTreeSet::from_iter(self.once.unfinished.keys().map(|it| without_keys(it)));
            let is_needed = |runner: &Runner| runner.tokens.values().any(|it| places.contains(&it.token.place));
            let runners = self.dormancy.runners.iter().filter(|(_, it)| is_needed(it)).map(|(&id, _)| id).collect();
            self.order_dormancy(DormancyOrder::Inherit { runners });
        }
    }

    fn allows_thaws(&self) -> bool {
        matches!(self.stage, Stage::Main { .. }) && !self.is_winding_up()
    }

    pub fn on_keepsake(&mut self, keepsake: Keepsake) {
        match keepsake {
            Keepsake::Token(token, kept) => self.on_token(*token, kept),
            Keepsake::Seams(seams) => {
                self.dormancy.seams.extend(seams.iter().cloned());
                self.journal(JournalOrder::Append { record: encode([Entry::Seams(seams)]) });
            }
        }
    }

    fn on_token(&mut self, token: Token, kept: Kept) {
        let (runner, me) = (token.id.runner, self.outbox.me.id);
        let engine = self.dormancy.runners.get(&runner).map_or(runner, |it| it.engine);
        let lineage = self.lineage(engine).map(|member| member.peer.id);
        let knowers = lineage.filter(|&it| it != me).chain([me]).collect();
        let has_thawed = self.dormancy.thawing.remove(&token.id);
        if let Some(runner) = self.dormancy.runners.get_mut(&runner)
            && let Some(known) = runner.tokens.get_mut(&token.id.number)
        {
            (known.kept, known.knowers) = (kept, knowers);
            runner.owed.remove(&token.id.number);
            return;
        }
        let is_crowded =
            self.dormancy.token_count as u64 * TOKEN_BYTES >= self.settings.limits.work_bytes / MEMORY_SHARE;
        if !self.allows_thaws() || has_thawed || is_crowded && kept != Kept::Process {
            return self.dormancy.retired.push(Known { token, kept, knowers });
        }
        self.dormancy.add(self.now, Known { token: token.clone(), kept, knowers });
        if self.dormancy.is_journalled {
            self.journal_tokens(vec![token]);
        } else if kept == Kept::Process {
            self.begin_journalling_tokens();
        } else {
            self.dormancy.commit_due.get_or_insert(self.now + FIRST_COMMIT_PATIENCE);
        }
    }

    fn begin_journalling_tokens(&mut self) {
        if !self.dormancy.is_journalled && self.dormancy.token_count > 0 {
            self.dormancy.is_journalled = true;
            self.journal_tokens(self.dormancy.tokens().cloned().collect());
        }
    }

    fn journal_tokens(&mut self, tokens: Vec<Token>) {
        if !self.dormancy.is_sealed {
            self.seal();
        }
        self.dormancy.unsynced.extend(tokens.iter().map(|token| (token.id, None)));
        self.dormancy.new_tokens += tokens.len();
        if self.dormancy.new_tokens >= TOKENS_A_COMMIT_MIN {
            self.dormancy.commit_due.get_or_insert(self.now + COMMIT_PATIENCE);
        }
        self.journal(JournalOrder::Append { record: encode(tokens.into_iter().map(Entry::Token)) });
    }

    /// What is only appended is lost with the root, if the state is in a bucket.
    pub(super) fn commit_tokens_if_due(&mut self) {
        if self.dormancy.commit_due.is_some_and(|due| due <= self.now) {
            self.commit_tokens();
        }
    }

    fn seal(&mut self) {
        self.dormancy.is_sealed = true;
        if !self.settings.is_state_a_copy {
            self.journal(JournalOrder::Seal);
        }
    }

    /// Says whether it was unspent.
    pub(super) fn retire_token(&mut self, token: TokenId) -> bool {
        self.dormancy.remove(token).map(|known| self.dormancy.retired.push(known)).is_some()
    }

    /// Says whether it may thaw. That takes a commit too, which no root makes once it has been replaced.
    pub(super) fn on_spend(&mut self, from: Peer, id: u64, token: TokenId) -> bool {
        let is_unspent =
            self.dormancy.runners.get(&token.runner).is_some_and(|it| it.tokens.contains_key(&token.number));
        let may_thaw = is_unspent && self.allows_thaws();
        _ = if may_thaw { self.dormancy.thawing.insert(token) } else { self.retire_token(token) };
        // A frozen process may hold a lock that the next attempt needs.
        if !self.dormancy.has_tokens(token.runner) && self.is_away(token.runner) {
            self.discard_runners(&[token.runner]);
        }
        self.seal();
        // One that was retired already is committed too, since that may not be durable yet.
        let spent = Vec::from_iter((!may_thaw).then_some(Entry::Spent(token)));
        self.journal_durably(spent, Vec::new(), from, FromRoot::Spent { id, may_thaw });
        may_thaw
    }

    /// Whether the runner is known, and is neither an engine of the run nor asked for as one.
    fn is_away(&self, runner: RunnerId) -> bool {
        self.dormancy.runners.get(&runner).is_some_and(|it| !it.is_called && !self.members.contains_key(&it.engine))
    }

    fn discard_runners(&mut self, runners: &[RunnerId]) {
        if self.dormancy.is_journalled && runners.iter().any(|&runner| self.dormancy.has_tokens(runner)) {
            self.seal();
        }
        for &runner in runners {
            self.dormancy.retire_runner(runner);
            self.order_dormancy(DormancyOrder::Discard { runner });
        }
    }

    /// With each beat: gives up the runners that are of no more use, and makes all changes durable.
    pub fn review_tokens(&mut self) {
        let mut useless = Vec::new();
        for id in Vec::from_iter(self.dormancy.runners.keys().copied()) {
            let is_away = self.is_away(id);
            let runner = self.dormancy.runners.get_mut(&id).expect("it is known");
            if !is_away {
                runner.seen_at = self.now;
            } else if runner.tokens.is_empty() || runner.seen_at + self.settings.lease + DORMANCY_MAX <= self.now {
                useless.push(id);
            }
        }
        self.discard_runners(&useless);
        self.commit_tokens();
        self.recall_claims();
        for want in std::mem::take(&mut self.dormancy.early_wants) {
            if self.wanters.contains_key(&want.id) {
                self.ask_once_sure(want);
            }
        }
    }

    /// Nothing that has started so far will ever thaw.
    pub(super) fn spend_all_tokens(&mut self) {
        self.spend_tokens_of(|_| true);
    }

    /// A root that gets no engine may only have been given the wrong orchestrator, so it leaves what it has never woken.
    pub(super) fn spend_tokens_at_end(&mut self, status: Status) {
        self.spend_tokens_of(|runner| status != Status::NoEngine || !runner.is_inherited);
    }

    fn spend_tokens_of(&mut self, is_over: impl Fn(&Runner) -> bool) {
        let runners = self.dormancy.runners.iter().filter(|(_, runner)| is_over(runner)).map(|(&id, _)| id);
        let (away, here): (Vec<_>, Vec<_>) = runners.partition(|&runner| self.is_away(runner));
        self.discard_runners(&away);
        here.into_iter().for_each(|runner| self.dormancy.retire_runner(runner));
        if !self.dormancy.is_journalled {
            self.dormancy.retired.clear();
        }
        self.commit_tokens();
    }

    fn commit_tokens(&mut self) {
        self.begin_journalling_tokens();
        (self.dormancy.new_tokens, self.dormancy.commit_due) = (0, None);
        if self.dormancy.unsynced.values().any(Option::is_none) || !self.dormancy.retired.is_empty() {
            let (id, retired) = (self.outbox.new_id(), std::mem::take(&mut self.dormancy.retired));
            let record = encode(retired.iter().map(|it| Entry::Spent(it.token.id)));
            self.dormancy.spending.insert(id, retired);
            self.dormancy.unsynced.values_mut().for_each(|commit| _ = commit.get_or_insert(id));
            self.journal(JournalOrder::Commit { id, record, acks: Vec::new() });
        }
    }

    /// Whether a later root could get the results of an engine that has finished, or of those below it.
    pub(super) fn keeps_results(&self, engine: EngineId) -> bool {
        let runner = |engine| self.dormancy.runners.get(&self.dormancy.runner_of(engine));
        let is_worth_a_wait = |engine| runner(engine).is_some_and(|it| it.has_had_process && !it.tokens.is_empty());
        self.members.get(&engine).is_some_and(|member| !member.is_silent && !member.is_vacated)
            && self.subtree(engine).into_iter().any(is_worth_a_wait)
    }

    /// Has an engine that is let go lie dormant, if it has results that nothing else would save. What rests on those could
    /// thaw only after them. So does one whose subgraph was taken back before it could thaw.
    pub(super) fn let_rest(&mut self, engine: EngineId) {
        self.dormancy.members_max = self.dormancy.members_max.max(self.members.len());
        let Dormancy { runners, members_max, no_rests_until, .. } = &self.dormancy;
        let id = self.dormancy.runner_of(engine);
        let (Some(runner), Some(member)) = (runners.get(&id), self.members.get(&engine)) else { return };
        let has_room = || {
            let resting = runners.values().filter(|it| it.is_resting).count();
            *no_rests_until <= self.now && resting < members_max * RESTING_A_MEMBER_MAX
        };
        let is_worth_it = runner.owes_a_thaw() || !member.is_silent && runner.has_bulky_result() && has_room();
        if member.parent.is_some() && !member.is_vacated && self.allows_thaws() && is_worth_it {
            let runner = self.dormancy.runner(self.now, id);
            (runner.is_resting, runner.seen_at) = (true, self.now);
            self.departing.insert(engine, self.now + self.settings.lease);
        }
    }

    /// Places are scarce. The orchestrator would take those of resting engines only one by one, and not for a foreseen need.
    pub(super) fn end_rests(&mut self) {
        self.dormancy.no_rests_until = self.now + self.settings.lease;
        let resting =
            self.dormancy.runners.iter().filter(|(_, it)| it.is_resting && !it.is_called && !it.owes_a_thaw());
        self.discard_runners(&Vec::from_iter(resting.map(|(&id, _)| id)));
    }

    /// A root whose store has stopped answering goes on for a while, and all that it takes meanwhile is lost with it.
    pub(super) fn release_once_saved(&mut self, engine: EngineId) {
        let id = self.outbox.new_id();
        self.dormancy.finished.insert(id, engine);
        self.journal(JournalOrder::Commit { id, record: Vec::new(), acks: Vec::new() });
    }

    pub(super) fn announce_if_spent(&mut self, commit: u64) {
        self.dormancy.finished.remove(&commit).into_iter().for_each(|engine| self.on_release(engine, false));
        self.dormancy.unsynced.retain(|_, it| *it != Some(commit));
        let mut news = BTreeMap::<EngineId, Vec<(Path, TokenId)>>::new();
        for Known { token, knowers, .. } in self.dormancy.spending.remove(&commit).unwrap_or_default() {
            knowers
                .into_iter()
                .for_each(|engine| news.entry(engine).or_default().push((token.place.clone(), token.id)));
        }
        for (engine, spent) in news {
            if let Some(member) = self.members.get(&engine) {
                self.tell(member.peer, FromRoot::ForgetTokens(spent));
            }
        }
    }

    /// The places of its commands that may not start again. It must have tokens.
    fn irreplaceable_on(&self, runner: RunnerId) -> impl Iterator<Item = Path> {
        let tokens = &self.dormancy.runners[&runner].tokens;
        let is_there = |place: &Path| tokens.values().any(|known| known.token.place == *place);
        self.irreplaceable_commands().map(|it| without_keys(it)).filter(is_there)
    }

    /// Passes a want on, with its runner only if that is still worth a wait.
    pub(super) fn ask_broker(&mut self, want: Want) {
        let Some(runner) = want.dormant.filter(|&runner| self.dormancy.has_tokens(runner)) else {
            return self.broker.want(self.now, want);
        };
        // Any other engine could only fail the run.
        let needed = Vec::from_iter(self.irreplaceable_on(runner));
        if !self.is_away(runner) {
            let is_early = needed.iter().any(|place| place.starts_with(&without_keys(&want.path)));
            return if is_early { self.dormancy.early_wants.push(want) } else { self.broker.want(self.now, want) };
        }
        // It may fall dormant only when its lease ends, but no other attempt could start before that either.
        let (engine, is_needed) = (&self.dormancy.runners[&runner].engine, !needed.is_empty());
        let patience =
            self.orphans.time_left(*engine, self.now) + if is_needed { DORMANCY_MAX } else { self.settings.lease / 2 };
        let engine = self.broker.want_runner(self.now, want, runner, patience);
        self.dormancy.woken.insert(engine, runner);
        self.dormancy.runners.entry(runner).and_modify(|runner| runner.is_called = true);
    }

    /// If the engine is a runner that has been woken, nothing runs any more for the engine that it was.
    pub(super) fn note_if_woken(&mut self, engine: EngineId) {
        let Some(id) = self.dormancy.woken.get(&engine).copied() else { return };
        let runner = self.dormancy.runner(self.now, id);
        (runner.is_called, runner.called_off, runner.is_resting) = (false, Vec::new(), false);
        runner.is_inherited = false;
        runner.owed = runner.tokens.keys().copied().collect();
        let before = std::mem::replace(&mut runner.engine, engine);
        self.forget_orphan(before);
    }

    /// The engine is about to be released. If it still has tokens it was lost or never came, and may be wanted again.
    pub(super) fn spare_if_dormant(&mut self, engine: EngineId) {
        let runner = self.dormancy.woken.remove(&engine).unwrap_or(engine);
        if let Some(runner) = self.dormancy.runners.get_mut(&runner).filter(|runner| runner.engine != engine) {
            runner.is_called = false;
            runner.called_off.push(engine);
        }
        if self.dormancy.has_tokens(runner) {
            let is_irreplaceable = self.irreplaceable_on(runner).next().is_some();
            self.order_dormancy(DormancyOrder::Spare { engine, is_irreplaceable });
        }
    }
}
