//! The durable queue. Its database is the only record of which runs exist, which have a place, and in whose care.

mod admission;
mod answer_notes;
mod counts;
mod database;
mod default_tokens;
mod earlier;
mod endings;
mod expiry;
mod groups;
mod hosts;
mod identity;
mod key_notes;
pub mod labels;
mod lines;
mod listing;
mod local_paths;
mod lookups;
mod moving;
mod new_ids;
mod older_runs;
mod opening;
mod pairing;
mod parameters;
mod pipelines;
mod reasons;
mod recent_parts;
mod rehoming;
mod repeats;
mod replicas;
mod restores;
mod retention;
mod rights;
mod root_quota;
mod rows;
mod run_notes;
mod seal;
mod secrets;
mod shares;
mod starting;
mod supervisor;
mod tallies;
mod team_names;
#[cfg(test)]
mod tests;
mod uploads;
mod waiting;
mod watches;
mod webhook;

pub use admission::compile;
pub use database::Address;
pub use hosts::HostList;
pub use rows::{Key, Owner};
pub use secrets::lost_key;
pub use tallies::history::History;
pub use tallies::usage::UsageList;
pub use team_names::{Bearer, Bearers, Claimants};
pub use uploads::Uploads;
pub use waiting::approvals;
pub use webhook::WebhookEvent;

use crate::changes::Signals;
use crate::engines::Engines;
use crate::folder::RunFolder;
use crate::metrics::Metrics;
use crate::model::{Run, RunFilter, RunPage, RunStatus, Submission, TakeOver};
use crate::room::Room;
use crate::root::Root;
use crate::teams::Teams;
use crate::{Error, Result, ServeOptions, blocking, now, random_hex};
use database::{Database, Db};
use key_notes::KeyNote;
use offshoot_core::Status;
use offshoot_graph::Release;
use offshoot_orchestrator::pace::{Pace, THREADS_FOR_ROOTS};
use offshoot_run::group::{Note, Place};
use offshoot_run::term::{TAKEN_OVER, Term};
use offshoot_treatment::Registry;
use rows::{Cancel, NewRun, Row};
use run_notes::{RunNote, Stage};
use secrets::Keys;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;
use supervisor::Supervisors;
use tokio::sync::{Notify, RwLock, Semaphore};
use tokio::time::timeout;
use webhook::Webhook;

const ID_BYTES: usize = 8;
/// Each takes a thread for a moment, and holds its program in memory. After a take-over, it mostly waits for the store.
const STARTS_AT_ONCE_MAX: usize = 128;
/// The pause before the database is tried again, after a failure such as a full disk.
const RETRY_PAUSE: Duration = Duration::from_secs(2);
/// The same while the database is out of reach.
const RECONNECT_PAUSE: Duration = Duration::from_millis(500);
/// The replica that accepts a run or frees a place starts the next run at once. Others look this often, in case it can't.
const DISPATCH_PERIOD: Duration = Duration::from_millis(500);
/// For what the store could add to an answer that must not wait out its outage.
pub const GLANCE_TIME_MAX: Duration = Duration::from_secs(3);

pub struct Queue {
    pub metrics: Metrics,
    /// Raised with a run's id when any replica has changed its row.
    pub changes: Signals<String>,
    pub options: ServeOptions,
    pub uploads: Uploads,
    /// Set before any request is taken, and before any pipeline starts a run.
    pub teams: std::sync::OnceLock<Teams>,
    webhook: Option<Webhook>,
    watches: watches::Watches,
    tallies: tallies::Tallies,
    pipelines: Option<pipelines::Pipelines>,
    database: Database,
    lookups: lookups::Lookups,
    /// This start's name in the database. It is empty if there are no replicas, so that the next start has its claims.
    replica: String,
    /// If there are none.
    seal: Option<seal::Seal>,
    /// It is known whether `--state` is a copy.
    is_bucket_examined: tokio::sync::watch::Sender<bool>,
    keys: Arc<Keys>,
    supervisors: Supervisors,
    engines: Engines,
    registry: Arc<Registry>,
    room: Room,
    executable: PathBuf,
    /// Raised when a run may have joined the queue or left a place.
    dispatch: Notify,
    /// A submission or a cancel may have put a run in this replica's care, although the database's answer was lost.
    has_unanswered_claims: AtomicBool,
    /// Runs were queued at the last look.
    has_backlog: AtomicBool,
    /// The orchestrator didn't answer the last report of the [`lines`].
    are_lines_unheard: AtomicBool,
    /// Of new roots, unless hosts run them.
    pace: Option<Pace>,
    starts: Semaphore,
    new_ids: new_ids::NewIds,
    sightings: std::sync::Mutex<offshoot_custody::Sightings>,
    /// Only a replica keeps asking.
    store_answered_at: tokio::sync::watch::Sender<tokio::time::Instant>,
    /// In Unix seconds. A row from before then may be from a backup, and not know that its run has begun.
    opened_at: f64,
    /// Locked until the runs that an earlier service left have been looked over.
    adopting: Arc<RwLock<()>>,
}

#[expect(clippy::large_enum_variant, reason = "nearly every request is a submission")]
pub enum Request {
    Submit(Submission),
    TakeOver(TakeOver),
}

impl Request {
    fn upload(&self) -> Option<Submission> {
        if let Self::Submit(submission) = self { Some(submission.upload_alone()) } else { None }
    }

    fn supersedes(&self) -> bool {
        matches!(self, Self::Submit(submission) if submission.supersede)
    }

    fn has_parameters(&self) -> bool {
        matches!(self, Self::Submit(submission) if submission.has_parameters())
    }

    fn digest(&self) -> String {
        match self {
            Self::Submit(submission) => submission.digest(),
            Self::TakeOver(TakeOver { state }) => blake3::hash(state.as_bytes()).to_string(),
        }
    }
}

struct Affected {
    cancelled: Vec<(Row, Cancel)>,
    claimed: Vec<Row>,
}

impl Queue {
    /// Carries on where the last service stopped. The caller holds the lock on `options.data`, which is absolute.
    pub async fn start(options: ServeOptions, registry: Arc<Registry>, executable: PathBuf) -> Result<Arc<Self>> {
        let pipelines = pipelines::Pipelines::of(&options)?;
        let (settings, changes) = (options.clone(), Signals::default());
        let keys = Arc::new(blocking(move || Keys::load(&settings)).await?);
        // In this order, so that a wrong URL leaves an earlier release's queue as it was.
        let database = opening::open(&options, &keys, changes.clone()).await?;
        let earlier = opening::open_earlier(&options, &keys).await?;
        let (replica, seal) = match options.database {
            Some(_) => (random_hex(ID_BYTES)?, None),
            None => (String::new(), Some(seal::Seal::open(&options.data, options.policy.clone(), &database).await?)),
        };
        let queue = Arc::new(Self {
            metrics: Metrics::new(),
            pace: (!options.roots_on_hosts).then(|| Pace::new(THREADS_FOR_ROOTS)),
            database,
            lookups: Default::default(),
            changes,
            replica,
            seal,
            is_bucket_examined: Default::default(),
            keys,
            supervisors: Supervisors::default(),
            engines: Engines::start(&options).await?,
            uploads: Uploads::open(&options)?,
            webhook: Webhook::of(&options)?,
            watches: Default::default(),
            tallies: Default::default(),
            pipelines,
            teams: Default::default(),
            room: Room::new(&options.data),
            options,
            registry,
            executable,
            dispatch: Notify::new(),
            has_unanswered_claims: AtomicBool::new(false),
            has_backlog: AtomicBool::new(false),
            are_lines_unheard: AtomicBool::new(false),
            starts: Semaphore::new(STARTS_AT_ONCE_MAX),
            new_ids: Default::default(),
            sightings: Default::default(),
            store_answered_at: tokio::sync::watch::Sender::new(tokio::time::Instant::now()),
            opened_at: now(),
            adopting: Arc::default(),
        });
        if let Some(earlier) = earlier {
            moving::move_queue(&queue, earlier).await?;
        }
        if queue.is_shared() {
            queue.clone().examine_bucket().await;
            replicas::join(&queue).await?;
            tokio::spawn(retention::keep_sweeping_folders(queue.clone()));
        }
        let adoption = Arc::new(queue.adopting.clone().write_owned().await);
        let claims = queue.claims().await?;
        for row in &claims {
            queue.refuse_root_with_unknown_rights(&queue.located(row.clone()).run).await?;
        }
        for row in claims {
            queue.end_root_with_withdrawn_rights(&queue.located(row.clone()).run).await?;
            supervisor::start(&queue, row, Some(adoption.clone()));
        }
        if !queue.is_shared() {
            tokio::spawn(queue.clone().examine_bucket());
        }
        if queue.options.state.is_some() {
            tokio::spawn(run_notes::keep_recalling_cancels(queue.clone()));
        }
        tokio::spawn(rehoming::tell_states(queue.clone()));
        tokio::spawn(queue.clone().keep_dispatching());
        tokio::spawn(counts::keep_right(queue.clone()));
        tokio::spawn(root_quota::keep_pace(queue.clone()));
        tokio::spawn(retention::keep_expiring(queue.clone()));
        tokio::spawn(uploads::keep_sweeping(queue.clone()));
        tokio::spawn(watches::keep_watching(queue.clone()));
        tokio::spawn(tallies::keep_up(queue.clone()));
        tokio::spawn(parameters::keep_encrypted(queue.clone()));
        tokio::spawn(waiting::keep_waking(queue.clone()));
        tokio::spawn(lines::keep_reporting(queue.clone(), queue.engines.parked_client()?));
        tokio::spawn(webhook::keep_telling(queue.clone()));
        Ok(queue)
    }

    /// Waits until no run's `stdout` can still end in what a power loss left there.
    pub async fn until_adopted(&self) {
        drop(self.adopting.read().await);
    }

    /// Whether the database is one that other replicas may use.
    pub fn is_shared(&self) -> bool {
        self.options.database.is_some()
    }

    /// Call it before a root starts, and before a cancel or an answer is confirmed.
    async fn outdate_backups(&self) -> Result {
        if let Some(seal) = &self.seal { seal.renew(&self.database).await } else { Ok(()) }
    }

    async fn keep_dispatching(self: Arc<Self>) {
        loop {
            if self.has_unanswered_claims.swap(false, Ordering::Relaxed) {
                self.find_unanswered_claims().await;
            }
            self.room.wait().await;
            // Unlike a claim, a look holds up no other replica.
            let has_backlog = self.database.read(|db| rows::is_any_queued_before(db, f64::MAX)).await.unwrap_or(true);
            self.has_backlog.store(has_backlog, Ordering::Relaxed);
            if has_backlog {
                self.note_waits(&self.claim(|db, queue| queue.claim_or_ask_for_help(db)).await);
            }
            while timeout(DISPATCH_PERIOD, self.dispatch.notified()).await.is_err() && !self.has_unclaimed_place().await
            {
            }
        }
    }

    fn note_waits(&self, claimed: &[Row]) {
        for Row { run, .. } in claimed {
            self.metrics.wait_seconds.observe(run.started_at.unwrap_or(run.queued_at) - run.queued_at);
        }
    }

    /// Whether a run waits although there is a place, which another replica may have been unable to fill.
    async fn has_unclaimed_place(&self) -> bool {
        let places = self.options.concurrency;
        let look = move |db: &dyn Db| {
            Ok(rows::is_any_queued_before(db, db.now()? - DISPATCH_PERIOD.as_secs_f64())?
                && counts::total(db, RunStatus::Running)? < places)
        };
        self.is_shared() && self.database.read(look).await.unwrap_or(false)
    }

    /// Supervises the runs that a job claims.
    async fn claim(
        self: &Arc<Self>,
        job: impl FnOnce(&dyn Db, &Self) -> Result<Vec<Row>> + Send + 'static,
    ) -> Vec<Row> {
        let queue = self.clone();
        let claim = move |db: &dyn Db| {
            let rows = job(db, &queue)?;
            rows.iter().try_for_each(|row| db.announce(&row.run.id)).map(|()| rows)
        };
        match self.database.write(claim).await {
            Ok(rows) => {
                rows.iter().for_each(|row| supervisor::start(self, row.clone(), None));
                rows
            }
            Err(error) => {
                pause_after(&error).await;
                self.find_unanswered_claims().await;
                self.dispatch.notify_one();
                Vec::new()
            }
        }
    }

    /// A claim may have been committed although its answer was lost, and no other replica would take that run.
    async fn find_unanswered_claims(self: &Arc<Self>) {
        persist(|| self.claims()).await.into_iter().for_each(|row| supervisor::start(self, row, None));
    }

    /// It is a write so that it comes after any commit that is still under way.
    async fn claims(&self) -> Result<Vec<Row>> {
        let replica = self.replica.clone();
        self.database.write(move |db| rows::in_care_of(db, &replica)).await
    }

    /// Returns once the run is on disk. Also says whether it is new, and not a repeat of an earlier request.
    pub async fn accept(self: &Arc<Self>, request: Request, owner: Owner, key: Option<Key>) -> Result<(Run, bool)> {
        self.accept_with(request, owner, key, None).await
    }

    async fn accept_with(
        self: &Arc<Self>,
        request: Request,
        owner: Owner,
        key: Option<Key>,
        intake: Option<pipelines::Intake>,
    ) -> Result<(Run, bool)> {
        let (digest, has_parameters, sought) = (request.digest(), request.has_parameters(), key.clone());
        if let Some(row) = self.database.read(move |db| rows::with_key(db, sought.as_ref())).await? {
            return Ok((self.answer_repeat(row, &digest, request.upload(), request.supersedes()).await?, false));
        }
        if let Request::Submit(submission) = &request {
            self.check_reuse(submission, &owner.team).await?;
        }
        let request = Arc::new(request);
        let (queue, checked, team) = (self.clone(), request.clone(), owner.team.clone());
        let is_refused = intake.as_ref().is_some_and(|intake| intake.refusal.is_some());
        blocking(move || match &*checked {
            _ if is_refused => Ok(()),
            Request::Submit(submission) => admission::check(submission, &team, &queue).map(drop),
            Request::TakeOver(TakeOver { state }) => {
                holds_run(state)?.then_some(()).ok_or(Error::Invalid(format!("`{state}` holds no run")))?;
                let noted = Term::last(state.trim_end_matches('/'))
                    .and_then(|last| last.iter().try_for_each(Term::note_queued_elsewhere));
                noted.map_err(Error::cannot("tell the run's last service"))
            }
        })
        .await?;
        let (upload, supersedes) = (request.upload(), request.supersedes());
        let (id, refusal) = match intake.as_ref().and_then(pipelines::Intake::run_id) {
            Some(id) => (id, None),
            None => self.choose_id(key.as_ref(), &digest, has_parameters, &owner.team).await?,
        };
        let (mut new, queued_max) =
            (self.describe(id.clone(), &request, owner, key, digest.clone())?, self.options.queue);
        drop(request);
        if let Some(group) = &new.group {
            let members =
                groups::with_note(&groups::note(&self.options, &new.owner.team, group), Note::members).await?;
            new.noted_number = members.last().map_or(0, |latest| latest.number);
        }
        if refusal.is_none() {
            self.note_parts(&id, &new.parts).await?;
        }
        let replica = self.replica.clone();
        // A run that can start at once then takes the replicas' common lock only once.
        let may_start = self.is_shared() && !self.has_backlog.load(Ordering::Relaxed) && !self.room.is_full().await;
        let claimer = may_start.then(|| self.clone());
        let queue = self.clone();
        let insert = move |db: &dyn Db, _: &str| {
            if has_parameters && parameters::may_withhold_digests(db)? {
                new.digest = parameters::WITHHELD.into();
            }
            intake.iter().try_for_each(|intake| intake.move_head(db))?;
            let (row, is_new) = rows::insert(db, new, queued_max)?;
            // Only now, since a request with the same key may just have been accepted.
            refusal.filter(|_| is_new).map_or(Ok(()), Err)?;
            let row = intake.map_or(Ok(row.clone()), |intake| intake.end_if_refused(db, &queue, row))?;
            let cancelled = if is_new && supersedes { groups::cancel_older(db, &replica, &row)? } else { Vec::new() };
            let claimed = claimer.map(|queue| queue.claim_or_ask_for_help(db)).transpose()?.unwrap_or_default();
            claimed.iter().try_for_each(|row| db.announce(&row.run.id))?;
            let superseded =
                Vec::from_iter(cancelled.iter().map(|(row, _)| row).filter(|row| row.run.cancelling).cloned());
            Ok(((row, is_new, superseded), Affected { cancelled, claimed }))
        };
        let (row, is_new, superseded) = self.change_and_follow_up(&id, insert).await?;
        for row in superseded {
            self.try_to_note_cancel(&row).await?;
        }
        if !is_new {
            return Ok((self.answer_repeat(row, &digest, upload, supersedes).await?, false));
        }
        self.metrics.accepted.inc();
        self.watches.news.notify_one();
        if is_refused {
            self.after_ending(Status::Invalid);
        }
        self.note_place(&row.run).await?;
        if supersedes {
            self.note_supersession(&row).await?;
        }
        Ok((self.located(row).run, true))
    }

    /// From then on, no earlier run of its group starts a root, or a `once` or `live` command.
    async fn note_supersession(&self, row: &Row) -> Result {
        let Some(Place { note, member, .. }) = groups::place(&self.options, row) else { return Ok(()) };
        groups::with_note(&note, move |note| note.add(&member)).await
    }

    /// The earlier request may have failed before all that confirms a run was done.
    async fn answer_repeat(
        self: &Arc<Self>,
        row: Row,
        digest: &str,
        upload: Option<Submission>,
        supersedes: bool,
    ) -> Result<Run> {
        let Row { run, edition, .. } = self.located(row.clone());
        let earlier = self.submission(&run.id).await?;
        self.check_same_request(&row, earlier.as_ref(), digest)?;
        if let Some((earlier, new)) = earlier.zip(upload) {
            self.check_same_upload(run.clone(), edition, earlier, new).await?;
        }
        if self.is_shared() {
            // A read can show a commit that no standby has.
            let id = run.id.clone();
            let row = self.database.write(move |db| db.confirm_reads().and_then(|()| rows::get(db, &id))).await?;
            if run.group.is_some() {
                for superseded in self.database.search(move |db| groups::cancelled_by(db, &row.run)).await? {
                    self.note_cancel(&superseded).await?;
                }
            }
        }
        self.note_place(&run).await?;
        if supersedes {
            self.note_supersession(&row).await?;
        }
        Ok(run)
    }

    /// A new one, unless an earlier request had the key. It comes with a refusal if the database should know that run.
    async fn choose_id(
        self: &Arc<Self>,
        key: Option<&Key>,
        digest: &str,
        has_parameters: bool,
        team: &str,
    ) -> Result<(String, Option<Error>)> {
        let fresh = random_hex(ID_BYTES)?;
        self.new_ids.add(&fresh);
        let Some(note) = KeyNote::of(&self.options, key) else { return Ok((fresh, None)) };
        let (digest, asker, queued_max) = (digest.to_owned(), team.to_owned(), self.options.queue);
        // So that a full queue leaves no note.
        let look = move |db: &dyn Db| {
            shares::check_room(db, &asker, queued_max)?;
            Ok(has_parameters && parameters::may_withhold_digests(db)?)
        };
        let (encrypts, proposed, queue) = (self.database.read(look).await?, fresh.clone(), self.clone());
        let id = blocking(move || note.propose(proposed, &digest, &queue.keys, encrypts)).await?;
        let state = format!("{}/{id}", self.options.state.as_deref().unwrap_or_default());
        let refusal = Error::Conflict(format!(
            "this idempotency key is that of run {id}, which a restore of the database has forgotten. Whatever it has done \
             is in `{state}`. To run it again, give another key"
        ));
        let is_forgotten = id != fresh && self.has_left_trace(&id, state).await?;
        Ok((id, is_forgotten.then_some(refusal)))
    }

    fn describe(
        &self,
        id: String,
        request: &Request,
        owner: Owner,
        key: Option<Key>,
        digest: String,
    ) -> Result<NewRun> {
        let (secrets, parts, priority, group, labels) = match request {
            Request::Submit(it) => {
                let parts = uploads::names(&owner.team, it.parts())?;
                // A pipeline's are read for each root.
                let secrets = if it.trigger.is_some() { Default::default() } else { it.secrets.clone() };
                (secrets, parts, it.priority, it.group.clone(), it.labels.clone())
            }
            Request::TakeOver(_) => Default::default(),
        };
        let trigger = if let Request::Submit(submission) = request { submission.trigger.clone() } else { None };
        let (name, state_url, submission) = match request {
            Request::Submit(submission) => (
                submission.name.as_ref().unwrap_or(&submission.program).clone(),
                self.options.state.as_ref().map(|prefix| format!("{prefix}/{id}")),
                Some(self.keys.encrypt_parameters(&id, submission.clone())?.to_stored()),
            ),
            Request::TakeOver(TakeOver { state }) => (state.clone(), Some(state.trim_end_matches('/').into()), None),
        };
        let (secrets, team) = (self.keys.encrypt_secrets(&id, secrets, &owner.token_hash)?, owner.team.clone());
        Ok(NewRun {
            id,
            key,
            digest,
            name,
            owner,
            state_url,
            submission,
            secrets,
            parts,
            priority,
            group,
            noted_number: 0,
            labels,
            rerun_of: if let Request::Submit(submission) = request { submission.rerun_of.clone() } else { None },
            audiences: self.audiences_of(trigger.as_ref(), &team),
            trigger,
        })
    }

    pub async fn cancel(self: &Arc<Self>, id: &str, asker: String) -> Result<Run> {
        let row = self.row(id).await?;
        // Without replicas, an earlier request may have ended the run, and failed to note that.
        let is_noted = if row.run.status.is_over() { self.is_shared() } else { self.try_to_note_cancel(&row).await? };
        let noted = is_noted.then(|| Stage::of(&row));
        let is_resumed =
            matches!(self.forgotten_term(&row).await?, Some((_, None))) || self.has_forgotten_root(&row).await;
        let (queue, may_have_begun) = (self.clone(), is_resumed || self.may_have_begun(row.clone()).await);
        let cancel = move |db: &dyn Db, id: &str| {
            db.confirm_reads()?;
            if is_resumed {
                rows::reopen(db, &row)?;
            }
            rows::note_canceller(db, id, &asker)?;
            let (row, cancel) = rows::cancel(db, &queue.replica, id, may_have_begun)?;
            if cancel == Cancel::Ended {
                queue.note_ending(db, &row)?;
            }
            Ok((row.clone(), Affected { cancelled: vec![(row, cancel)], claimed: Vec::new() }))
        };
        let row = self.change_and_follow_up(id, cancel).await?;
        let is_cancelled = row.run.cancelling || row.run.status == RunStatus::Ended(Status::Cancelled);
        if is_cancelled {
            self.outdate_backups().await?;
        }
        if is_cancelled && Some(Stage::of(&row)) != noted {
            self.note_cancel(&row).await?;
        }
        if row.has_gone_elsewhere() || is_cancelled && self.has_left(&row).await {
            return Err(Error::Conflict(TAKEN_OVER.into()));
        }
        Ok(self.located(row).run)
    }

    /// Whether the run is known to have been resumed by hand, or at another service.
    async fn has_left(&self, row: &Row) -> bool {
        row.terms > 0 && glance(row, Term::heir).await.flatten().is_some_and(|heir| heir.is_stranger(self.is_shared()))
    }

    /// Whether a run that is queued may have a root all the same, since the database is from a backup.
    async fn may_have_begun(&self, row: Row) -> bool {
        let folder = self.folder(&row.run.id);
        match row.terms {
            _ if self.is_shared() && row.run.status == RunStatus::Queued => {
                let keeper = glance(&row, |term| Term::last(&term.state)).await;
                keeper.is_none_or(|keeper| keeper.is_some_and(|keeper| row.tenure().is_later(&keeper.name)))
            }
            0 => self.may_be_in_store(&row) || folder.path.exists(),
            _ => folder.has_had_root(),
        }
    }

    /// With replicas, the last term of a run that was resumed after the end that its row has, and any ending in it.
    async fn forgotten_term(&self, row: &Row) -> Result<Option<(Term, Option<Status>)>> {
        if !(self.is_shared() && row.is_resumable() && row.term_in_store().is_some()) {
            return Ok(None);
        }
        let (state, tenure) = (row.run.state.clone(), row.tenure());
        let unavailable = |error| Error::Unavailable(format!("cannot look for the run's last root: {error}"));
        blocking(move || Term::later(&state, &tenure).map_err(unavailable)).await
    }

    /// Without replicas, whether such a run has a root at work.
    async fn has_forgotten_root(&self, row: &Row) -> bool {
        let folder = self.folder(&row.run.id);
        !self.is_shared() && row.is_resumable() && blocking(move || Root::answers_in(&folder)).await.unwrap_or(false)
    }

    pub async fn resume(self: &Arc<Self>, id: &str, again: Vec<String>) -> Result<Run> {
        let row = self.row(id).await?;
        let (run, folder) = (row.run.clone(), self.folder(id));
        let forgotten = self.forgotten_term(&row).await?;
        let was_cancelled = self.is_shared() && !run.cancelling && self.is_cancel_noted(&row).await?;
        if was_cancelled {
            self.remove_note(RunNote::Cancel, id).await?;
        }
        if row.is_resumable() {
            // If the store is out of reach, the root still refuses to leave a gap.
            _ = crate::blocking(move || folder.restart_stdout(run.state.as_ref())).await;
        }
        let (queue, seen) = (self.clone(), row.clone());
        let resume = move |db: &dyn Db, id: &str| {
            db.confirm_reads()?;
            // Or else its supervisor would take that term's failure for the answer to this request.
            if let Some((keeper, Some(status))) = forgotten
                && status != Status::Succeeded
            {
                rows::learn_of_term(db, &seen, &keeper, status != Status::Invalid)?;
            }
            let was_over = rows::get(db, id)?.run.status.is_over();
            let row = rows::resume(db, id, &again, queue.options.queue)?;
            if was_over {
                queue.folder(id).forget_root();
                queue.folder(id).take_again()?;
            }
            Ok(row)
        };
        let resumed = self.change(id, resume).await;
        self.watches.news.notify_one();
        if was_cancelled && matches!(resumed, Err(Error::Conflict(_) | Error::Busy(_))) {
            self.note_cancel(&row).await?;
        }
        Ok(self.located(resumed?).run)
    }

    /// Call it once a client has stored a download. A run that has ended may expire for as long as that is its receipt.
    pub async fn note_fetched(&self, id: &str, receipt: String) -> Result<Run> {
        let run = self.run(id).await?;
        let (current, run) = blocking(move || Ok((crate::outputs::receipt(&run)?, run))).await?;
        if current != receipt {
            return Ok(run);
        }
        self.database.write(move |db| expiry::note_fetched(db, &run, &receipt).map(|()| run)).await
    }

    /// Call it just before the process exits. Nothing is written afterwards.
    pub async fn close(&self) -> Result {
        if self.is_shared() { Ok(()) } else { self.database.close().await }
    }

    pub async fn run(&self, id: &str) -> Result<Run> {
        Ok(self.row(id).await?.run)
    }

    /// `None` if their key is lost.
    pub fn arguments_of(&self, id: &str, stored: &Submission) -> Option<Vec<String>> {
        self.keys.decrypt_parameters(id, stored.clone()).ok().map(|submission| submission.arguments())
    }

    /// Without its secrets, and with its parameters as they are stored.
    pub async fn submission(&self, id: &str) -> Result<Option<Submission>> {
        let id = id.to_owned();
        self.database.read(move |db| rows::submission(db, &id)).await
    }

    /// Whether a root has run it to an ending.
    pub async fn has_run(&self, id: &str) -> Result<bool> {
        Ok(self.row(id).await?.has_run)
    }

    /// Fails if a run has succeeded and its state doesn't say so, as after the restore of an earlier backup.
    pub async fn check_folder(&self, id: &str) -> Result {
        let (row, folder) = (self.row(id).await?, self.folder(id));
        let term = row.term_in_store();
        if row.run.status != RunStatus::Ended(Status::Succeeded)
            // An earlier release may have saved no ending there.
            || row.edition < if term.is_some() { Release::V0_3 } else { Release::V0_2 }
            || blocking(move || shows_success(term.as_ref(), &folder)).await?
        {
            return Ok(());
        }
        Err(Error::Conflict(
            "the run's record is gone or older than its success, as after a restore, so its output isn't whole".into(),
        ))
    }

    /// The release that accepted the run.
    pub async fn edition(&self, id: &str) -> Result<Release> {
        Ok(self.row(id).await?.edition)
    }

    /// With what it waits for.
    pub async fn explained_run(self: &Arc<Self>, id: &str) -> Result<Run> {
        let row = self.row(id).await?;
        Ok(self.explained(vec![row]).await?.remove(0))
    }

    async fn explained(self: &Arc<Self>, mut rows: Vec<Row>) -> Result<Vec<Run>> {
        if rows.iter().any(|row| row.run.status == RunStatus::Queued) {
            let (queue, is_full) = (self.clone(), self.room.is_full().await);
            let explain = move |db: &dyn Db| reasons::explain(db, &mut rows, &queue.options, is_full).map(|()| rows);
            rows = self.database.read(explain).await?;
        }
        if self.are_lines_unheard.load(Ordering::Relaxed) {
            rows.iter_mut().for_each(lines::drop_last_reason);
        }
        Ok(rows.into_iter().map(|row| self.located(row).run).collect())
    }

    pub(crate) async fn list(self: &Arc<Self>, filter: RunFilter, before: Option<i64>, limit: u32) -> Result<RunPage> {
        let before = before.unwrap_or(i64::MAX);
        let (found, next) = self.database.search(move |db| listing::page(db, &filter, before, limit)).await?;
        Ok(RunPage { runs: self.explained(found).await?, next })
    }

    pub async fn render_metrics(self: &Arc<Self>) -> Result<String> {
        self.catch_up_with_tallies().await;
        let count = |db: &dyn Db| {
            Ok([
                counts::total(db, RunStatus::Queued)?,
                counts::total(db, RunStatus::Running)?,
                expiry::count_unfetched(db)?,
                replicas::count(db)?.max(1),
            ])
        };
        // In an outage, the last counts stand.
        let counts = self.database.read(count).await;
        let Metrics { queued, running, unfetched, replicas, database_up, .. } = &self.metrics;
        database_up.set(counts.is_ok().into());
        for (gauge, count) in [queued, running, unfetched, replicas].into_iter().zip(counts.into_iter().flatten()) {
            gauge.set(count.into());
        }
        Ok(self.metrics.render(self.engines.warm_seconds()))
    }

    /// The id must be that of a row.
    pub fn folder(&self, id: &str) -> RunFolder {
        RunFolder::in_service(&self.options.data, id)
    }

    async fn row(&self, id: &str) -> Result<Row> {
        Ok(self.located(self.lookups.row(&self.database, id).await?))
    }

    async fn row_if_any(&self, id: &str) -> Result<Option<Row>> {
        match self.row(id).await {
            Err(Error::NotFound) => Ok(None),
            row => row.map(Some),
        }
    }

    /// Whether a run that has never been started, as far as its row knows, may yet have a state in object storage.
    fn may_be_in_store(&self, row: &Row) -> bool {
        row.run.submitted_at < self.opened_at && row.term_in_store().is_some()
    }

    fn located(&self, mut row: Row) -> Row {
        if row.run.state.is_empty() {
            row.run.state = self.folder(&row.run.id).local_state.to_string_lossy().into();
        }
        row
    }

    /// Changes a row and tells those who wait, even if the caller has hung up meanwhile.
    async fn change<T: Send + 'static>(
        self: &Arc<Self>,
        id: &str,
        job: impl FnOnce(&dyn Db, &str) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let (queue, id) = (self.clone(), id.to_owned());
        let task = tokio::spawn(async move {
            let row_id = id.clone();
            let value = queue.database.write(move |db| db.announce(&row_id).and_then(|()| job(db, &row_id))).await?;
            queue.changes.raise(&id);
            queue.dispatch.notify_one();
            Ok(value)
        });
        task.await.map_err(Error::cannot("change the run"))?
    }

    /// The same for a job that also gives the runs that it has cancelled or claimed, which are then seen to.
    async fn change_and_follow_up<T: Send + 'static>(
        self: &Arc<Self>,
        id: &str,
        job: impl FnOnce(&dyn Db, &str) -> Result<(T, Affected)> + Send + 'static,
    ) -> Result<T> {
        let (queue, id) = (self.clone(), id.to_owned());
        let task = tokio::spawn(async move {
            let changed = queue.change(&id, job).await;
            if let Err(Error::Unavailable(_)) = changed {
                queue.has_unanswered_claims.store(true, Ordering::Relaxed);
                queue.dispatch.notify_one();
            }
            let (value, Affected { cancelled, claimed }) = changed?;
            queue.note_waits(&claimed);
            claimed.into_iter().for_each(|row| supervisor::start(&queue, row, None));
            for (row, cancel) in cancelled {
                match cancel {
                    Cancel::Ended => queue.after_ending(Status::Cancelled),
                    Cancel::Dequeued => supervisor::start(&queue, row, None),
                    Cancel::Noted => queue.changes.raise(&row.run.id),
                }
            }
            Ok(value)
        });
        task.await.map_err(Error::cannot("change the run"))?
    }

    /// It belongs in the transaction that ends the run.
    fn note_ending(&self, db: &dyn Db, row: &Row) -> Result {
        tallies::note_due(db, &self.replica, row)?;
        pipelines::note_ending(db, &row.run)?;
        let is_wanted = self.webhook.as_ref().is_some_and(|it| it.wants(WebhookEvent::Ending));
        if is_wanted { webhook::note(db, &self.located(row.clone()).run) } else { Ok(()) }
    }

    /// It follows that transaction.
    fn after_ending(&self, status: Status) {
        self.tallies.news.notify_one();
        self.webhook.iter().for_each(|webhook| webhook.news.notify_one());
        self.metrics.finished.get_or_create(&[("status", status.name().into())]).inc();
    }
}

/// `term` is the run's last, if its state is in object storage. It blocks.
fn shows_success(term: Option<&Term>, folder: &RunFolder) -> Result<bool> {
    let Some(term) = term else { return Ok(folder.ending().is_some_and(|it| it.outcome.status == Status::Succeeded)) };
    const ACTION: &str = "look for the run's ending";
    if term.ending().map_err(Error::cannot(ACTION))?.is_some_and(|it| it.status == Status::Succeeded) {
        return Ok(true);
    }
    offshoot_run::success::find(term.state.as_ref()).map(|success| success.is_some()).map_err(Error::cannot(ACTION))
}

/// An error says nothing about the run.
fn holds_run(state: &str) -> Result<bool> {
    if !offshoot_graph::Location::is_object(state.as_bytes()) {
        return Err(Error::Invalid("only a run whose state is at an s3:// URL can be taken over".into()));
    }
    Ok(offshoot_storage::recorded_run(Path::new(state)).map_err(Error::cannot("read the run's state"))?.is_some())
}

/// For what an accepted run can't do without. Giving up would lose the run, so it is tried until the operator has
/// mended the cause.
pub async fn persist<T, F: Future<Output = Result<T>>>(attempt: impl Fn() -> F) -> T {
    loop {
        match attempt().await {
            Ok(value) => return value,
            Err(error) => pause_after(&error).await,
        }
    }
}

async fn pause_after(error: &Error) {
    log_failure(error);
    tokio::time::sleep(if let Error::Unavailable(_) = error { RECONNECT_PAUSE } else { RETRY_PAUSE }).await;
}

/// An outage of the database is logged by the heartbeat alone.
fn log_failure(error: &Error) {
    if !matches!(error, Error::Unavailable(_)) {
        log!("{error}");
    }
}

/// `None` if the run's state is local, or the store gives no prompt answer.
async fn glance<T: Send + 'static>(row: &Row, look: fn(&Term) -> offshoot_s3::Result<T>) -> Option<T> {
    let term = row.term_in_store()?;
    timeout(GLANCE_TIME_MAX, blocking(move || Ok(look(&term).ok()))).await.ok()?.ok()?
}
