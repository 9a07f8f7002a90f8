//! The database, the bucket and the forge as replicas see them. Any call may stand still or fail, also after it has acted.

use crate::forge::{Forge, ODD_TAG, Tree};
use fastrand::Rng;
use offshoot_pipelines::{
    Answer, Board, Head, Heads, Kind, Listing, Move, Pipeline, Post, PullRequest, Result, State, Trigger, Trouble,
    World,
};
use std::cell::{RefCell, RefMut};
use std::collections::BTreeMap;
use std::task::Poll;

#[derive(Clone, Default)]
pub struct Database {
    pub heads: Heads,
    /// By commit and context.
    pub boards: BTreeMap<(String, String), Board>,
    /// Places in [`Scene::runs`].
    pub runs: Vec<usize>,
}

pub struct Run {
    pub id: String,
    pub trigger: Trigger,
    pub due: Option<i64>,
    pub is_rerun: bool,
    pub has_begun: bool,
    pub state: State,
    pub ended_at: Option<f64>,
    pub jobs: BTreeMap<&'static str, State>,
}

pub struct Scene {
    pub rng: Rng,
    pub has_faults: bool,
    pub now: f64,
    /// Of the clock that schedules go by.
    pub clock_error: i64,
    pub pipeline: Pipeline,
    pub forge: Forge,
    pub database: Database,
    pub receipts: Vec<(String, Head)>,
    /// Also those that the database has forgotten.
    pub runs: Vec<Run>,
    /// Their places, in the order in which they began.
    pub begun: Vec<usize>,
    /// What main's pushes have deployed, each only of what has changed.
    pub live: Tree,
    /// By commit and name.
    pub shown: BTreeMap<(String, String), State>,
    /// Requests that got no answer, and are still on their way.
    pub late: Vec<(String, Post)>,
    pub posts: usize,
}

impl Scene {
    fn make(&mut self, change: &Move) -> bool {
        let counts = change.conditions().all(|(name, head)| self.database.heads.get(name) == head.as_ref());
        if counts {
            self.database.heads.insert(change.name.clone(), change.to.clone());
            self.review();
        }
        counts
    }

    pub fn review(&mut self) {
        let Database { heads, boards, .. } = &mut self.database;
        boards.values_mut().for_each(|it| it.review(|it| Ok::<_, ()>(heads.get(&it.ref_name).cloned())).unwrap());
    }

    pub fn accept(&mut self, id: String, trigger: Trigger, due: Option<i64>, is_rerun: bool) {
        if self.pipeline.supersede && !is_rerun && trigger.kind != Kind::Schedule {
            for run in self.runs.iter_mut().filter(|it| it.state.is_open() && it.trigger.group() == trigger.group()) {
                (run.state, run.ended_at) = (State::Stopped, Some(self.now));
            }
        }
        self.database.runs.push(self.runs.len());
        let (state, jobs) = (State::Queued, BTreeMap::new());
        self.runs.push(Run { id, trigger, due, is_rerun, has_begun: false, state, ended_at: None, jobs });
    }

    pub fn show(&mut self, commit: String, post: &Post) {
        self.posts += 1;
        self.shown.insert((commit, post.slot.name.clone()), post.status.state);
    }
}

pub struct Sim(pub RefCell<Scene>);

async fn stand_still() {
    let mut has_waited = false;
    std::future::poll_fn(|_| if std::mem::replace(&mut has_waited, true) { Poll::Ready(()) } else { Poll::Pending })
        .await;
}

impl Sim {
    pub fn scene(&self) -> RefMut<'_, Scene> {
        self.0.borrow_mut()
    }

    fn is_unlucky(&self, one_in: u8) -> bool {
        let mut scene = self.scene();
        scene.has_faults && scene.rng.u8(..one_in) == 0
    }

    async fn call<T>(&self, act: impl FnOnce(&mut Scene) -> T) -> Result<T> {
        stand_still().await;
        let value = (!self.is_unlucky(60)).then(|| act(&mut self.scene()));
        value.filter(|_| !self.is_unlucky(60)).ok_or("a fault".into())
    }

    /// One request for a board. Any number of senders may be at work, as if each had been given up for dead.
    pub async fn send(&self, key: (String, String)) {
        let begin = |scene: &mut Scene| scene.database.boards.get_mut(&key)?.begin(scene.pipeline.forge?, scene.now);
        let Ok(Some(post)) = self.call(begin).await else { return };
        stand_still().await;
        let answer = if self.is_unlucky(5) {
            Answer::Failed(Trouble { pause_seconds: Some(1.0), ..Trouble::default() })
        } else if self.is_unlucky(8) {
            self.scene().late.push((key.0.clone(), post.clone()));
            Answer::Failed(Trouble { may_be_carried_out: true, ..Trouble::default() })
        } else {
            self.scene().show(key.0.clone(), &post);
            Answer::Taken
        };
        _ = self.call(|scene| scene.database.boards.get_mut(&key).map(|it| it.finish(post, &answer, scene.now))).await;
    }
}

impl World for Sim {
    async fn heads(&self, names: Option<Vec<String>>) -> Result<(Heads, i64)> {
        let (mut heads, now) = self.call(|it| (it.database.heads.clone(), it.now as i64 + it.clock_error)).await?;
        heads.retain(|name, _| names.as_ref().is_none_or(|names| names.contains(name)));
        Ok((heads, now))
    }

    async fn has_history(&self) -> Result<bool> {
        self.call(|scene| !scene.database.heads.is_empty()).await
    }

    async fn is_queued(&self, run: &str) -> Result<bool> {
        self.call(|scene| scene.runs.iter().any(|it| it.id == run && it.state == State::Queued)).await
    }

    async fn note(&self, moves: Vec<Move>) -> Result<bool> {
        self.call(|scene| moves.iter().filter(|change| !scene.make(change)).count() == 0).await
    }

    async fn start(&self, trigger: Trigger, _: &Listing, change: Move) -> Result<bool> {
        let (id, due) = (change.to.run.clone().unwrap(), change.to.due);
        self.call(|scene| scene.make(&change).then(|| scene.accept(id, trigger, due, false)).is_some()).await
    }

    async fn list(&self, _: bool) -> Result<Listing> {
        self.call(|scene| scene.forge.listing()).await
    }

    async fn open_pulls(&self) -> Result<Vec<PullRequest>> {
        let all = self.call(|scene| scene.forge.pulls.clone()).await?;
        Ok(all.into_iter().filter(|pull| pull.is_open && !self.is_unlucky(10)).collect())
    }

    async fn pull(&self, number: u64) -> Result<Option<PullRequest>> {
        // No change comes between a listing and this, which would give a pair that never was.
        Ok(self.scene().forge.pulls.get(number as usize).cloned())
    }

    async fn turn(&self) -> impl Sized {}

    async fn fetch(&self, source: &str, _: &str) -> Result<bool> {
        self.call(|_| source != ODD_TAG).await
    }

    async fn merge_base(&self, one: &str, other: &str) -> Result<Option<String>> {
        Ok(Some(self.scene().forge.merge_base(one, other)))
    }

    fn run_id(&self, seed: &str) -> Result<String> {
        Ok(seed.into())
    }

    async fn receipts(&self, name: &str) -> Result<Vec<Head>> {
        self.call(|scene| scene.receipts.iter().filter(|it| it.0 == name).map(|it| it.1.clone()).collect()).await
    }

    async fn add_receipt(&self, name: &str, head: &Head) -> Result {
        let add = |scene: &mut Scene| {
            scene.receipts.retain(|it| it.1.run != head.run);
            scene.receipts.push((name.into(), head.clone()));
        };
        self.call(add).await
    }

    async fn remove_receipt(&self, _: &str, head: &Head) -> Result {
        self.call(|scene| scene.receipts.retain(|it| it.1.run != head.run)).await
    }

    async fn behind_receipts(&self, heads: &Heads) -> Result<Vec<String>> {
        let is_ahead = |(name, it): &&(String, Head)| heads.get(name).is_some_and(|head| head.count < it.count);
        self.call(|scene| scene.receipts.iter().filter(is_ahead).map(|it| it.0.clone()).collect()).await
    }

    async fn was_accepted(&self, run: &str) -> Result<bool> {
        self.call(|scene| scene.runs.iter().any(|it| it.id == run)).await
    }

    async fn has_begun(&self, run: &str) -> Result<bool> {
        self.call(|scene| scene.runs.iter().any(|it| it.id == run && it.has_begun)).await
    }
}
