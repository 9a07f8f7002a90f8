//! This service as the [`World`] in which a pipeline [starts](Starts) its runs.

use super::receipts::Receipts;
use super::submitting::with_mirror;
use super::{heads, sending};
use crate::model::{RunStatus, Submission};
use crate::queue::database::Db;
use crate::queue::rows::{self, Row};
use crate::queue::{ID_BYTES, Owner, Queue, Request};
use crate::{Error, Result, blocking, random_hex};
use offshoot_pipelines::{
    Api, Head, Heads, Hint, Listing, Mirror, Move, Pipeline, PullRequest, Started, Starts, Trigger, Trouble, World,
};
use std::sync::Arc;

type Said<T = ()> = Result<T, String>;

/// What goes with a pipeline's run in the transaction that accepts it.
pub struct Intake {
    pipeline: Arc<Pipeline>,
    change: Move,
    /// It ends as `invalid` for this reason, so that the forge can show it.
    pub refusal: Option<String>,
}

impl Intake {
    pub fn run_id(&self) -> Option<String> {
        self.change.to.run.clone()
    }

    /// Before the run is inserted.
    pub fn move_head(&self, db: &dyn Db) -> Result {
        let is_made = heads::make(db, &self.pipeline.name, &self.pipeline.key(), &self.change)?;
        is_made.then_some(()).ok_or_else(|| Error::Conflict("another replica has seen to it".into()))
    }

    /// For the run that has just been inserted.
    pub fn end_if_refused(self, db: &dyn Db, queue: &Queue, row: Row) -> Result<Row> {
        let Some(why) = self.refusal else { return Ok(row) };
        let ended = rows::refuse(db, &row.run.id, &why)?;
        queue.note_ending(db, &ended).map(|()| ended)
    }
}

impl Queue {
    pub async fn follow_hook(self: Arc<Self>, pipeline: Arc<Pipeline>, hint: Hint) -> Result<Started> {
        let mut served = Served { queue: self, pipeline };
        let followed = loop {
            let followed = served.starts().follow(&hint).await;
            match served.queue.pipeline_keyed(&served.pipeline.key()) {
                Some(newer) if followed.is_err() && served.is_outdated() => served.pipeline = newer,
                _ => break followed,
            }
        };
        if followed.is_err() {
            served.queue.pipelines()?.desk(&served.pipeline).failed_hooks.notify_one();
        }
        followed.map_err(Error::Failed)
    }
}

pub struct Served {
    pub queue: Arc<Queue>,
    pub pipeline: Arc<Pipeline>,
}

fn said<T>(result: Result<T>) -> Said<T> {
    result.map_err(|error| error.to_string())
}

impl Served {
    pub fn starts(&self) -> Starts<'_, Self> {
        Starts { world: self, pipeline: &self.pipeline }
    }

    /// Whether the file has been read anew since its pipeline was taken from it.
    pub fn is_outdated(&self) -> bool {
        !self.queue.pipeline_keyed(&self.pipeline.key()).is_some_and(|it| Arc::ptr_eq(&it, &self.pipeline))
    }

    async fn with_mirror<T: Send + 'static>(&self, work: impl FnOnce(&Mirror) -> Said<T> + Send + 'static) -> Said<T> {
        said(with_mirror(&self.queue, &self.pipeline, work).await)
    }

    async fn with_receipts<T: Default + Send + 'static>(
        &self,
        work: impl FnOnce(Receipts) -> offshoot_s3::Result<T> + Send + 'static,
    ) -> Said<T> {
        let Some(receipts) = Receipts::of(&self.queue.options, &self.pipeline) else { return Ok(T::default()) };
        said(blocking(move || work(receipts).map_err(Error::cannot("use the bucket's notes of its runs"))).await)
    }

    /// Fails while the forge wants no request.
    async fn client(&self) -> Said<reqwest::Client> {
        said(sending::check_pause(&self.queue, &self.pipeline).await)?;
        said(self.queue.pipelines().and_then(|it| it.client(&self.pipeline)))
    }

    async fn heed<T>(&self, answer: Result<T, Trouble>) -> Said<T> {
        if let Err(trouble) = &answer {
            sending::heed(&self.queue, &self.pipeline, trouble).await;
        }
        answer.map_err(|trouble| trouble.why)
    }
}

impl World for Served {
    async fn heads(&self, names: Option<Vec<String>>) -> Said<(Heads, i64)> {
        let (key, is_search, database) = (self.pipeline.key(), names.is_none(), &self.queue.database);
        let read = move |db: &dyn Db| Ok((heads::read(db, &key, names)?, db.now()? as i64));
        said(if is_search { database.search(read).await } else { database.read(read).await })
    }

    async fn has_history(&self) -> Said<bool> {
        let pipeline = self.pipeline.clone();
        said(self.queue.database.search(move |db| heads::has_any(db, &pipeline.name, &pipeline.key())).await)
    }

    async fn is_queued(&self, run: &str) -> Said<bool> {
        Ok(said(self.queue.row_if_any(run).await)?.is_some_and(|row| row.run.status == RunStatus::Queued))
    }

    async fn note(&self, moves: Vec<Move>) -> Said<bool> {
        let (name, key) = (self.pipeline.name.clone(), self.pipeline.key());
        let note =
            move |db: &dyn Db| moves.iter().try_fold(true, |all, it| Ok(heads::make(db, &name, &key, it)? && all));
        let noted = self.queue.database.write(note).await;
        said(self.queue.pipelines())?.owed.notify_one();
        said(noted)
    }

    async fn start(&self, trigger: Trigger, listing: &Listing, change: Move) -> Said<bool> {
        let Self { queue, pipeline } = self;
        let (name, team) = (format!("pipeline {}", pipeline.name), pipeline.team().into());
        let owner = Owner { token_hash: String::new(), name, team };
        let accept = |submission, refusal| {
            let intake = Intake { pipeline: pipeline.clone(), change: change.clone(), refusal };
            queue.accept_with(Request::Submit(submission), owner.clone(), None, Some(intake))
        };
        let supersede = pipeline.supersede && trigger.kind != offshoot_pipelines::Kind::Schedule;
        let outline = Submission { supersede, ..queue.outline(pipeline, trigger, listing) };
        let accepted = match async { accept(queue.filled(pipeline, outline.clone()).await?, None).await }.await {
            Err(Error::Invalid(why)) => accept(outline, Some(why)).await,
            accepted => accepted,
        };
        if let Err(Error::Conflict(_)) = accepted {
            let (heads, _) = self.heads(Some(change.conditions().map(|(name, _)| name.clone()).collect())).await?;
            if change.conditions().any(|(name, head)| heads.get(name) != head.as_ref()) {
                return Ok(false);
            }
        }
        said(accepted).map(|_| true)
    }

    /// No commit is judged by a file that had been replaced before it was pushed.
    async fn list(&self, with_pulls: bool) -> Said<Listing> {
        let listing = self.with_mirror(move |mirror| mirror.list(with_pulls)).await?;
        self.queue.reload_pipelines().await;
        if self.is_outdated() { Err("the service's file has changed meanwhile".into()) } else { Ok(listing) }
    }

    async fn open_pulls(&self) -> Said<Vec<PullRequest>> {
        let (http, desk) = (self.client().await?, said(self.queue.pipelines())?.desk(&self.pipeline));
        let pulls = Api::new(&http, &self.pipeline)?.open_pull_requests(&mut *desk.pages.lock().await).await;
        self.heed(pulls).await
    }

    async fn pull(&self, number: u64) -> Said<Option<PullRequest>> {
        let http = self.client().await?;
        self.heed(Api::new(&http, &self.pipeline)?.pull_request(number).await).await
    }

    async fn turn(&self) -> impl Sized {
        Some(self.queue.pipelines.as_ref()?.turn(&self.pipeline).await)
    }

    async fn fetch(&self, source: &str, id: &str) -> Said<bool> {
        let (source, id) = (source.to_owned(), id.to_owned());
        self.with_mirror(move |mirror| mirror.fetch(&[(&source, &id)]).and_then(|()| mirror.is_commit(&id))).await
    }

    async fn merge_base(&self, one: &str, other: &str) -> Said<Option<String>> {
        let (one, other) = (one.to_owned(), other.to_owned());
        self.with_mirror(move |mirror| Ok(mirror.merge_base(&one, &other))).await
    }

    fn run_id(&self, seed: &str) -> Said<String> {
        let derived = || blake3::hash(seed.as_bytes()).to_hex()[..2 * ID_BYTES].into();
        if self.queue.is_shared() { Ok(derived()) } else { said(random_hex(ID_BYTES)) }
    }

    async fn receipts(&self, name: &str) -> Said<Vec<Head>> {
        let name = name.to_owned();
        self.with_receipts(move |receipts| receipts.read(&name)).await
    }

    async fn add_receipt(&self, name: &str, head: &Head) -> Said {
        let (name, head) = (name.to_owned(), head.clone());
        self.with_receipts(move |receipts| receipts.add(&name, &head)).await
    }

    async fn remove_receipt(&self, name: &str, head: &Head) -> Said {
        let (name, head) = (name.to_owned(), head.clone());
        self.with_receipts(move |receipts| receipts.remove(&name, &head)).await
    }

    async fn behind_receipts(&self, heads: &Heads) -> Said<Vec<String>> {
        let heads = heads.clone();
        self.with_receipts(move |receipts| receipts.ahead_of(heads)).await
    }

    async fn was_accepted(&self, run: &str) -> Said<bool> {
        said(self.queue.has_had_place(run).await)
    }

    async fn has_begun(&self, run: &str) -> Said<bool> {
        let state = format!("{}/{run}", self.queue.options.shared_state().unwrap_or_default());
        said(self.queue.has_had_root_or_cancel(run, state).await)
    }
}
