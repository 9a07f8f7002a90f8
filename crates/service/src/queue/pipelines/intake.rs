//! Looks at one ref, and starts a run if it has moved. Hooks, polls and schedules all come here.

use super::submitting::with_mirror;
use super::{Intake, Move, heads};
use crate::model::{RunStatus, Submission};
use crate::queue::{Key, Owner, Queue, Request};
use crate::{Error, Result};
use offshoot_pipelines::{Api, Head, Hint, Kind, Listing, Pipeline, PullRequest, Trigger};
use std::sync::Arc;

/// Why a ref is looked at.
pub enum Cue {
    Hook(Hint),
    Poll,
    /// With the Unix time that is due.
    Schedule(i64),
}

/// A run's id, and whether it is new.
type Started = Option<(String, bool)>;

impl Queue {
    pub async fn follow_hook(self: Arc<Self>, pipeline: Arc<Pipeline>, hint: Hint) -> Result<Started> {
        let name = match &hint {
            Hint::Push { ref_name, .. } => ref_name.clone(),
            Hint::PullRequest(pull) => pipeline.forge.map(|forge| forge.pull_ref(pull.number)).unwrap_or_default(),
        };
        self.look_at(&pipeline, &name, Cue::Hook(hint)).await
    }

    pub(super) async fn look_at(self: &Arc<Self>, pipeline: &Arc<Pipeline>, name: &str, cue: Cue) -> Result<Started> {
        let (kind, head_name) = match (&cue, pipeline.kind_of(name)) {
            (Cue::Schedule(_), _) => (Kind::Schedule, format!("schedule {name}")),
            (_, Some(kind)) => (kind, name.into()),
            (_, None) => return Ok(None),
        };
        let _turn = self.pipelines()?.turn(pipeline).await;
        loop {
            let from = self.head(pipeline, &head_name).await?;
            let listing = with_mirror(self, pipeline, move |it| it.list(kind == Kind::PullRequest)).await?;
            let commit = match (listing.commits.get(name), &cue) {
                (Some(commit), _) | (None, Cue::Hook(Hint::PullRequest(PullRequest { commit, .. }))) => commit.clone(),
                (None, _) => return Ok(None),
            };
            let count = match (&from, &cue) {
                (Some(head), &Cue::Schedule(due)) if head.count >= due => return Ok(None),
                (_, &Cue::Schedule(due)) => due,
                // One that was only noted is built if a hook asks.
                (Some(head), _) if head.commit == commit && (head.run.is_some() || matches!(cue, Cue::Poll)) => {
                    return Ok(head.run.clone().map(|id| (id, false)));
                }
                (head, _) => head.as_ref().map_or(0, |head| head.count + 1),
            };
            let mut head =
                Move { pipeline: pipeline.key(), name: head_name.clone(), from, to: Head { count, commit, run: None } };
            let mut started = None;
            if let Some(trigger) = self.trigger(pipeline, (kind, name), &cue, &listing, &mut head).await? {
                match self.start_run(pipeline, trigger, &listing, &head).await {
                    Ok(Some((id, true))) => return Ok(Some((id, true))),
                    Err(Error::Conflict(_)) if self.head(pipeline, &head_name).await? != head.from => continue,
                    // A database that was restored has forgotten the run with this key.
                    Err(Error::Conflict(why)) => log!("pipeline {}: `{name}` starts no run: {why}", pipeline.name),
                    earlier => started = earlier?,
                }
                head.to.run = started.as_ref().map(|(id, _)| id.clone());
            }
            match self.database.write(move |db| head.make(db)).await {
                Err(Error::Conflict(_)) => {}
                noted => return noted.map(|()| started),
            }
        }
    }

    pub(super) async fn head(&self, pipeline: &Pipeline, name: &str) -> Result<Option<Head>> {
        let (key, name) = (pipeline.key(), name.to_owned());
        self.database.read(move |db| heads::get(db, &key, &name)).await
    }

    /// Fetches what the run needs. `None` if there is to be none.
    async fn trigger(
        self: &Arc<Self>,
        pipeline: &Arc<Pipeline>,
        (kind, name): (Kind, &str),
        cue: &Cue,
        listing: &Listing,
        head: &mut Move,
    ) -> Result<Option<Trigger>> {
        let commit = head.to.commit.clone();
        let last = match head.from.as_ref().and_then(|head| head.run.as_ref()) {
            Some(id) => self.row_if_any(id).await?.map(|row| row.run),
            None => None,
        };
        let pull = match cue {
            _ if kind != Kind::PullRequest => None,
            // With any other commit, it may be another repository's that has the same secret.
            Cue::Hook(Hint::PullRequest(pull)) if pull.commit == commit => Some(pull.clone()),
            _ => Some(self.ask_about_pull_request(pipeline, name).await?),
        };
        if pull.as_ref().is_some_and(|pull| !pull.is_open) {
            return Ok(None);
        }
        if let Some(last) = last.as_ref().filter(|last| kind == Kind::Schedule && last.status == RunStatus::Queued) {
            head.to.run = Some(last.id.clone());
            return Ok(None);
        }
        let before = match (last.filter(|last| !last.status.is_over() && pipeline.supersede), &head.from, cue) {
            _ if kind != Kind::Push => None,
            // What that run was to check is now this one's to check.
            (Some(superseded), ..) => superseded.trigger.and_then(|trigger| trigger.base),
            (_, Some(head), _) if head.commit != commit => Some(head.commit.clone()),
            (.., Cue::Hook(Hint::Push { before, .. })) => before.clone().filter(|before| *before != commit),
            _ => None,
        };
        let target = match &pull {
            Some(pull) => Some(pull.target.clone()),
            None => {
                Some(pipeline.main_ref(listing.default.as_deref())).filter(|main| kind == Kind::Push && main != name)
            }
        };
        let target = target.and_then(|name| Some((listing.commits.get(&name)?.clone(), name)));
        let (source, tip) =
            (if listing.commits.contains_key(name) { name.to_owned() } else { commit.clone() }, commit.clone());
        let base = with_mirror(self, pipeline, move |mirror| {
            mirror.fetch(&[(&source, &tip)])?;
            if let Some(before) = before.filter(|before| mirror.has(before)) {
                return Ok(Some(before));
            }
            let Some((other, name)) = target else { return Ok(None) };
            mirror.fetch(&[(&name, &other)]).map(|()| mirror.merge_base(&tip, &other))
        });
        Ok(Some(Trigger {
            pipeline: pipeline.name.clone(),
            kind,
            repository: pipeline.repository.clone(),
            ref_name: name.into(),
            commit,
            base: base.await?,
            number: pull.as_ref().map(|pull| pull.number),
            is_fork: pull.is_some_and(|pull| pull.is_fork),
            is_protected: pipeline.protects(kind, name, listing.default.as_deref()),
        }))
    }

    async fn ask_about_pull_request(&self, pipeline: &Pipeline, name: &str) -> Result<PullRequest> {
        let (http, number) =
            (self.pipelines()?.client(pipeline)?, pipeline.forge.and_then(|forge| forge.pull_number(name)));
        let ask = async { Api::new(&http, pipeline)?.pull_request(number.unwrap_or_default()).await };
        ask.await.map_err(Error::Failed)
    }

    async fn start_run(
        self: &Arc<Self>,
        pipeline: &Arc<Pipeline>,
        trigger: Trigger,
        listing: &Listing,
        head: &Move,
    ) -> Result<Started> {
        let owner = Owner {
            token_hash: String::new(),
            name: format!("pipeline {}", pipeline.name),
            team: pipeline.team().into(),
        };
        // It outlasts a restore of the database. No request can give a key with a line end.
        let key = Key::of_team(
            &owner.team,
            &format!("{}\n{}\n{} {}", head.pipeline, head.name, head.to.count, head.to.commit),
        );
        let accept = |submission, refusal| {
            let intake = Intake { head: head.clone(), refusal };
            self.accept_with(Request::Submit(submission), owner.clone(), Some(key.clone()), Some(intake))
        };
        let supersede = pipeline.supersede && trigger.kind != Kind::Schedule;
        let outline = Submission { supersede, ..self.outline(pipeline, trigger, listing) };
        let accepted = match async { accept(self.filled(pipeline, outline.clone()).await?, None).await }.await {
            Err(Error::Invalid(why)) => accept(outline, Some(why)).await,
            accepted => accepted,
        };
        accepted.map(|(run, is_new)| Some((run.id, is_new)))
    }
}
