//! Takes a [view](crate::view), and closes the difference. It remembers nothing, and may be cut short anywhere.

use crate::head::BEGUN;
use crate::view::{Step, View, pass_over, scheduled, timer};
use crate::{Head, Heads, Hint, Kind, Listing, Move, Pipeline, PullRequest, Result, Trigger};
use std::cmp::Reverse;
use std::collections::BTreeSet;

/// All that is outside, for one pipeline: the service's, or a simulator's.
#[expect(async_fn_in_trait, reason = "each caller knows its world's type")]
pub trait World {
    /// Those of these names or else all, and the Unix time that replicas share.
    async fn heads(&self, names: Option<Vec<String>>) -> Result<(Heads, i64)>;
    /// Whether a pipeline of this name has any head, for whichever repository.
    async fn has_history(&self) -> Result<bool>;
    async fn is_queued(&self, run: &str) -> Result<bool>;
    /// Makes those that still count, in one transaction. Says whether all did.
    async fn note(&self, moves: Vec<Move>) -> Result<bool>;
    /// Stores the run that the move names and makes the move, in one transaction, if that still counts.
    async fn start(&self, trigger: Trigger, listing: &Listing, change: Move) -> Result<bool>;

    async fn list(&self, with_pulls: bool) -> Result<Listing>;
    /// It may lack some, if they change meanwhile.
    async fn open_pulls(&self) -> Result<Vec<PullRequest>>;
    /// `None` if there is no such one.
    async fn pull(&self, number: u64) -> Result<Option<PullRequest>>;
    /// It must be held for the next two, and to start a run.
    async fn turn(&self) -> impl Sized;
    /// Says whether it is a commit, which a tag's may not be.
    async fn fetch(&self, source: &str, id: &str) -> Result<bool>;
    async fn merge_base(&self, one: &str, other: &str) -> Result<Option<String>>;

    /// Where there are receipts it must follow from the seed, so that a run which is accepted again has its old state.
    fn run_id(&self, seed: &str) -> Result<String>;
    /// A *receipt* is a head that was about to be stored, kept where no restore of the database takes it back.
    async fn receipts(&self, name: &str) -> Result<Vec<Head>>;
    async fn add_receipt(&self, name: &str, head: &Head) -> Result;
    async fn remove_receipt(&self, name: &str, head: &Head) -> Result;
    /// The names of those heads that have a receipt with a higher count.
    async fn behind_receipts(&self, heads: &Heads) -> Result<Vec<String>>;
    /// Whether a run has had a root or a cancel, whatever the database says.
    async fn has_begun(&self, run: &str) -> Result<bool>;
    /// Likewise, whether it has had a place in its group.
    async fn was_accepted(&self, run: &str) -> Result<bool>;
}

/// A run's id, and whether it is new.
pub type Started = Option<(String, bool)>;

pub struct Starts<'a, W> {
    pub world: &'a W,
    pub pipeline: &'a Pipeline,
}

pub struct Polled {
    pub listing: Listing,
    /// Until the schedule's next time.
    pub seconds_left: Option<i64>,
}

impl<'a, W: World> Starts<'a, W> {
    async fn view(&self, names: Option<Vec<String>>, with_pulls: bool) -> Result<View<'a>> {
        let (heads, now) = self.world.heads(names).await?;
        Ok(View { pipeline: self.pipeline, heads, now, listing: self.world.list(with_pulls).await?, pulls: None })
    }

    /// Notes what is there, unless the pipeline has begun.
    pub async fn begin(&self) -> Result {
        if self.world.heads(Some(vec![BEGUN.into()])).await?.0.is_empty() {
            let (is_very_first, view) = (!self.world.has_history().await?, self.view(None, true).await?);
            if !view.heads.contains_key(BEGUN) {
                self.world.note(view.first_moves(is_very_first)).await?;
            }
        }
        Ok(())
    }

    /// Call it whenever the database may have been restored.
    pub async fn recall_all(&self) -> Result {
        for name in self.world.behind_receipts(&self.world.heads(None).await?.0).await? {
            let heads = async || self.world.heads(Some(vec![name.clone()])).await.map(|(heads, _)| heads);
            self.recall(&name, heads().await?.get(&name)).await?;
            let change = Move::of(&heads().await?, &name, |head| head.commit.clear());
            for later in self.world.receipts(&name).await?.iter().filter(|it| it.count > change.to.count) {
                // It has superseded the head's run, so even a ref that is back at that commit needs another.
                if self.world.was_accepted(later.run.as_deref().unwrap_or_default()).await? {
                    self.world.note(vec![change.clone()]).await?;
                }
            }
        }
        Ok(())
    }

    /// Sees to every ref. One that fails holds up no other.
    pub async fn poll(&self) -> Result<Polled> {
        self.begin().await?;
        let (mut view, mut result) = (self.view(None, true).await?, Ok(()));
        let is_pull = |name: &String| self.pipeline.kind_of(name) == Some(Kind::PullRequest);
        // A pull request that is deleted loses its ref.
        let open = view.heads.iter().filter(|(_, head)| head.target.is_some() && !head.is_closed);
        let refs = BTreeSet::from_iter(view.listing.commits.keys().chain(open.map(|(name, _)| name)).cloned());
        if refs.iter().any(is_pull) {
            result = self.world.open_pulls().await.map(|pulls| view.pulls = Some(self.by_ref(pulls)));
        }
        let (mut notes, mut names, mut is_schedule_done) = (Vec::new(), Vec::new(), true);
        for name in &refs {
            match view.step(name, false) {
                // That a pull request is closed takes the forge's own word.
                Some(Step::Note(change)) if !change.to.is_closed && !view.protects(Kind::Schedule, name) => {
                    notes.push(change);
                }
                step => names.extend(step.map(|_| name)),
            }
        }
        for name in names {
            let looked = self.look(name, None).await;
            is_schedule_done &= looked.is_ok() || !view.protects(Kind::Schedule, name);
            result = result.and(looked.map(drop));
        }
        notes.extend(view.timer_move().filter(|_| is_schedule_done));
        if !notes.is_empty() {
            self.world.note(notes).await?;
        }
        let next = self.pipeline.schedule.as_ref().and_then(|schedule| schedule.next_after(view.now));
        result.map(|()| Polled { seconds_left: next.map(|next| next - view.now), listing: view.listing })
    }

    pub async fn follow(&self, hint: &Hint) -> Result<Started> {
        let name = match hint {
            Hint::Push(name) => name.clone(),
            Hint::PullRequest(pull) => self.pull_ref(pull),
        };
        if self.pipeline.kind_of(&name).is_none() {
            return Ok(None);
        }
        self.begin().await?;
        self.look(&name, Some(hint)).await
    }

    fn pull_ref(&self, pull: &PullRequest) -> String {
        self.pipeline.forge.map(|forge| forge.pull_ref(pull.number)).unwrap_or_default()
    }

    fn by_ref<T: FromIterator<(String, PullRequest)>>(&self, pulls: impl IntoIterator<Item = PullRequest>) -> T {
        pulls.into_iter().filter(|pull| pull.is_open).map(|pull| (self.pull_ref(&pull), pull)).collect()
    }

    async fn view_of(&self, name: &str, hint: Option<&Hint>) -> Result<View<'a>> {
        let names = Vec::from_iter([name.into(), scheduled(name)].into_iter().chain(timer(self.pipeline)));
        let number = self.pipeline.forge.and_then(|forge| forge.pull_number(name));
        let mut view = self.view(Some(names), number.is_some()).await?;
        let Some(number) = number else { return Ok(view) };
        let pull = match hint {
            // With no token the forge may not tell. With any other commit, it may be another repository's hook.
            Some(Hint::PullRequest(pull))
                if self.pipeline.token_file.is_none() && view.listing.commits.get(name) == Some(&pull.commit) =>
            {
                Some(pull.clone())
            }
            _ => self.world.pull(number).await?,
        };
        view.pulls = Some(self.by_ref(pull));
        Ok(view)
    }

    async fn look(&self, name: &str, hint: Option<&Hint>) -> Result<Started> {
        let _turn = self.world.turn().await;
        let (mut view, mut is_asked_for, mut new) = (self.view_of(name, hint).await?, hint.is_some(), None);
        while let Some(step) = view.step(name, is_asked_for) {
            let Some(made) = self.take(step, name, &view).await? else {
                view = self.view_of(name, hint).await?;
                continue;
            };
            new = new.or(made.to.run.clone().filter(|_| made.from.is_none_or(|from| from.count < made.to.count)));
            view.heads.insert(made.name, made.to);
            is_asked_for = false;
        }
        let is_there = view.listing.commits.contains_key(name) || view.pull(name).is_some();
        let earlier = view.heads.remove(name).filter(|head| is_there && !head.is_closed).and_then(|head| head.run);
        Ok(new.map(|id| (id, true)).or(earlier.map(|id| (id, false))))
    }

    /// Gives the move that it has made, or `None` if the view is out of date.
    async fn take(&self, step: Step, name: &str, view: &View<'_>) -> Result<Option<Move>> {
        let note = async |change: Move| Ok(self.world.note(vec![change.clone()]).await?.then_some(change));
        let (kind, mut change) = match step {
            Step::Start(kind, change) => (kind, change),
            Step::Note(change) => return note(change).await,
        };
        let Some(receipts) = self.recall(&change.name, change.from.as_ref()).await? else { return Ok(None) };
        // It passes every receipt, unless it is another try at the last.
        if let Some(top) = receipts.first() {
            let is_same = (&top.commit, &top.target, top.due) == (&change.to.commit, &change.to.target, change.to.due);
            change.to.count = change.to.count.max(top.count + i64::from(!is_same));
        }
        if let Some(last) = change.from.clone().filter(|_| kind == Kind::Schedule)
            && self.world.is_queued(last.run.as_deref().unwrap_or_default()).await?
        {
            return note(Move { to: Head { due: change.to.due, ..last }, ..change }).await;
        }
        let commit = change.to.commit.clone();
        let source = if view.listing.commits.contains_key(name) { name } else { &commit };
        if !self.world.fetch(source, &commit).await? {
            return note(pass_over(&view.heads, name, &commit)).await;
        }
        let ((base, tried), pull) = (self.base(kind, name, &commit, view).await?, view.pull(name));
        let trigger = Trigger {
            pipeline: self.pipeline.name.clone(),
            kind,
            repository: self.pipeline.repository.clone(),
            ref_name: name.into(),
            commit,
            base,
            tried,
            number: pull.map(|pull| pull.number),
            target: pull.map(|pull| pull.target.clone()),
            source: pull.and_then(|pull| pull.source.clone()),
            is_fork: pull.is_some_and(|pull| pull.is_fork),
            is_protected: view.protects(kind, name),
        };
        let Head { count, commit, target, .. } = &change.to;
        let seed = serde_json::json!([self.pipeline.key(), change.name, count, commit, target]).to_string();
        change.to.run = Some(self.world.run_id(&seed)?);
        self.world.add_receipt(&change.name, &change.to).await?;
        Ok(self.world.start(trigger, &view.listing, change.clone()).await?.then_some(change))
    }

    /// Brings a head up to its last run that has begun, which a restored database may have forgotten. One that never began
    /// is started again. Gives the receipts, the latest first, or `None` if the head was behind.
    async fn recall(&self, name: &str, head: Option<&Head>) -> Result<Option<Vec<Head>>> {
        let mut receipts = self.world.receipts(name).await?;
        receipts.sort_by_key(|receipt| Reverse(receipt.count));
        for last in &receipts {
            if !self.world.has_begun(last.run.as_deref().unwrap_or_default()).await? {
                continue;
            }
            for older in receipts.iter().filter(|it| it.count < last.count) {
                self.world.remove_receipt(name, older).await?;
            }
            if last.count <= head.map_or(0, |head| head.count) {
                break;
            }
            let change = Move { name: name.into(), from: head.cloned(), to: last.clone(), rests_on: None };
            return self.world.note(vec![change]).await.map(|_| None);
        }
        Ok(Some(receipts))
    }

    /// The commit to compare with, and those since that have had runs.
    async fn base(
        &self,
        kind: Kind,
        name: &str,
        commit: &str,
        view: &View<'_>,
    ) -> Result<(Option<String>, Vec<String>)> {
        let head = view.heads.get(name).filter(|_| kind == Kind::Push).cloned().unwrap_or_default();
        let mut built = head.built();
        if let Some(passed) = &head.passed {
            let mut has_only_grown = passed != commit && !head.tried.contains(passed);
            for earlier in built.iter().chain([passed]) {
                has_only_grown =
                    has_only_grown && self.world.merge_base(earlier, commit).await?.as_ref() == Some(earlier);
            }
            if has_only_grown {
                return Ok((Some(passed.clone()), built));
            }
        }
        let main = Some(self.pipeline.main_ref(view.listing.default.as_deref()))
            .filter(|main| kind == Kind::Push && main != name && !view.protects(kind, name));
        let target = view.pull(name).map(|pull| pull.target.clone()).or(main);
        let Some((target, other)) = target.and_then(|target| view.listing.commits.get_key_value(&target)) else {
            built.extend(head.passed);
            return Ok((None, built));
        };
        self.world.fetch(target, other).await?;
        Ok((self.world.merge_base(commit, other).await?, Vec::new()))
    }
}
