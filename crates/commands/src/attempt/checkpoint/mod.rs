//! Carries out `checkpoint`: brings the last one back before the command starts, and saves each that it makes.

mod recent;
mod renames;
mod taking;
mod transcript;

pub use transcript::Transcript;

use super::disk::RESERVE_BYTES;
use super::emit::{Patterns, make_and_watch};
use super::feeds::{has_room, set_aside};
use super::folder::Folder;
use super::output::Output;
use super::{Attempt, Feeds, KILLED, Step, failure, trouble};
use crate::mask::Mask;
use crate::resources::on_thread;
use crate::runner::lock;
use offshoot_checkpoints::{Found, Kept, Line, Session, Site, Snapshot};
use offshoot_filetree::Glob;
use offshoot_graph::{Basis, CommandOutcome};
use recent::{Origin, Recent};
use renames::Renames;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;
use taking::{Taker, list_matches};
use tokio::sync::{SetOnce, mpsc, watch};
use transcript::Masked;

const ROOM_LOOK_EVERY: Duration = Duration::from_secs(1);
const REPORTS_WAITING_MAX: usize = 16;
const RETRY_PAUSE: Duration = Duration::from_secs(5);
/// Renames that come closer together than this are likely to belong together, so a save waits for the last, up to a limit.
const QUIET: Duration = Duration::from_millis(200);
const QUIET_AWAITED_MAX: Duration = Duration::from_secs(1);
/// How long after its grace a stopped command's checkpoint may still take.
const GRACE_SLACK: Duration = Duration::from_secs(1);

/// What the other parts of an attempt tell this one.
#[derive(Default)]
pub struct Checkpointing {
    pub basis: SetOnce<Basis>,
    renames: SetOnce<Weak<Renames>>,
    is_launched: SetOnce<()>,
    /// Nothing more is to be saved.
    is_over: SetOnce<()>,
}

impl Checkpointing {
    /// Call it before the launch.
    pub fn watch(&self, outputs: &[Output], read: [bool; 3]) {
        let Some(renames) = self.renames.get().and_then(Weak::upgrade) else { return };
        for output in outputs.iter().filter(|output| read[output.name as usize]) {
            renames.watch_pipe(output.name as usize, &output.pipe);
        }
    }

    /// The transcript of an output that isn't read stays empty.
    pub fn follow(&self, outputs: &mut [Output], read: [bool; 3]) {
        let renames = self.renames.get().and_then(Weak::upgrade);
        for (output, transcript) in outputs.iter_mut().zip(renames.iter().flat_map(|it| &it.transcripts)) {
            output.transcript = read[output.name as usize].then(|| transcript.following(&output.pipe));
        }
        _ = self.is_launched.set(());
    }
}

/// A checkpoint, with how much had been printed before it.
struct Taken {
    snapshot: Snapshot,
    printed: [u64; 2],
}

pub struct Saver {
    attempt: Arc<Attempt>,
    session: Arc<Mutex<Session>>,
    /// If the command has secrets.
    masked_stderr: Option<Arc<Mutex<Masked>>>,
    renames: Arc<Renames>,
    /// Those that matches are in.
    folders: Vec<PathBuf>,
    /// The matches from before the launch, until listening begins.
    found: Mutex<Option<Recent>>,
    kept: Kept,
    site: Site,
    /// How often the guard had been signalled before the launch.
    stop_signals: u32,
    /// The newest that is yet to be saved.
    waiting: Mutex<Option<Arc<Taken>>>,
}

impl Saver {
    /// Brings the last checkpoint back. A command with no basis has no saver.
    pub async fn start(attempt: &Arc<Attempt>, folder: &Folder, basis: Option<Basis>) -> Step<Option<Box<Self>>> {
        let Some(basis) = basis else { return Ok(None) };
        let not_set_up = |error| failure("its `checkpoint` could not be set up", error);
        let patterns = Patterns::new(&attempt.spec.checkpoint).map_err(CommandOutcome::Failed)?;
        let folders = patterns.fixed_folders("`checkpoint` needs. List each folder").map_err(not_set_up)?;
        let session = Arc::new(Mutex::new(new_session(attempt, basis)));
        let kept = Kept {
            glob: Glob::kept_by_any([&attempt.spec.keep, &attempt.spec.keep_optional])
                .map_err(CommandOutcome::Failed)?,
            checkpoints: patterns.glob.clone(),
            outline: folder.aside().join("outline"),
        };
        let site = choose_site(attempt, folder).await.map_err(not_set_up)?;
        let (transcripts, origin) = restore(attempt, folder, site.clone(), kept.clone(), session.clone()).await?;
        let mask = (!attempt.spec.hidden.is_empty()).then(|| Mask::new(attempt.secrets.clone()));
        let (Site { work, scratch, .. }, watched, glob) = (site.clone(), folders.clone(), patterns.glob.clone());
        let watch = move || {
            let watch = make_and_watch(&work, &watched)?;
            watched.iter().try_for_each(|folder| watch.add_departures(&work.join(folder)))?;
            let masked = mask.map(|mask| tempfile::tempfile_in(scratch).map(|file| Masked::new(file, mask)));
            io::Result::Ok((watch, list_matches(&work, &watched, &glob)?, masked.transpose()?))
        };
        let (watch, (found, now_ns), masked) = attempt.resources.on_disk(watch).await.map_err(not_set_up)?;
        if !cfg!(target_os = "linux") {
            attempt.say("[checkpoint: only engines on Linux save any]").await;
        }
        let renames = Arc::new(Renames::new(watch, patterns.glob, transcripts));
        _ = attempt.checkpointing.renames.set(Arc::downgrade(&renames));
        Ok(Some(Box::new(Self {
            stop_signals: attempt.guard.stop_signals().await?,
            attempt: attempt.clone(),
            session,
            masked_stderr: masked.map(|masked| Arc::new(masked.into())),
            renames,
            folders,
            found: Some(Recent::new(found, origin, now_ns)).into(),
            kept,
            site,
            waiting: Mutex::default(),
        })))
    }

    /// `has_succeeded` is set once the command's processes are gone. After any other end, its last checkpoint is saved first.
    pub async fn run(&self, has_succeeded: &SetOnce<bool>) {
        let (attempt, (taken, newest)) = (&self.attempt, watch::channel(()));
        // The listener mustn't wait for the log.
        let (passed_over, mut to_report) = mpsc::channel::<(PathBuf, _)>(REPORTS_WAITING_MAX);
        let report = async {
            while let Some((path, error)) = to_report.recv().await {
                self.report(&path, &error, has_succeeded).await;
            }
        };
        let is_done = async || *has_succeeded.wait().await && !attempt.abandoned.initialized();
        let limit = async {
            let grace = async {
                attempt.is_unwanted.wait().await;
                tokio::time::sleep(attempt.resources.grace + GRACE_SLACK).await;
            };
            tokio::select! {
                true = is_done() => {}
                () = grace => {}
            }
            _ = attempt.checkpointing.is_over.set(());
            std::future::pending().await
        };
        let listen = async {
            if let Err(error) = self.listen(has_succeeded, taken, passed_over).await
                // It may only be tidying up.
                && !tokio::time::timeout(RETRY_PAUSE, is_done()).await.unwrap_or(false)
            {
                attempt.say(&format!("[checkpoint: no more are saved: {error}]")).await;
            }
        };
        tokio::select! {
            _ = async { tokio::join!(listen, report, self.save_each(newest, has_succeeded)) } => {}
            () = limit => {}
        }
        if is_done().await {
            let session = self.session.clone();
            on_thread(move || lock(&session).retire()).await;
        }
    }

    async fn listen(
        &self,
        has_ended: &SetOnce<bool>,
        has_taken: watch::Sender<()>,
        passed_over: mpsc::Sender<(PathBuf, io::Error)>,
    ) -> io::Result<()> {
        tokio::select! {
            biased;
            _ = self.attempt.checkpointing.is_launched.wait() => {}
            _ = has_ended.wait() => return Ok(()),
        }
        let mut taker = Taker::new(self, lock(&self.found).take().expect("it listens once"));
        while let Some((path, taken)) = taker.next(has_ended).await? {
            match taken {
                Ok(taken) => {
                    let unneeded = lock(&self.waiting).replace(taken.into());
                    has_taken.send_replace(());
                    taker.remove(unneeded).await?;
                }
                Err(error) => _ = passed_over.try_send((path, error)),
            }
        }
        Ok(())
    }

    /// A shell may rename what a child left when the kernel killed it, or when a shutdown's signal cut it short.
    async fn vet(&self) -> io::Result<()> {
        self.attempt.account.check().await.map_err(|_| io::Error::other("its attempt is void"))?;
        match self.attempt.guard.stop_signals().await == Ok(self.stop_signals) {
            true => Ok(()),
            false => Err(io::Error::other("a shutdown may have cut it short")),
        }
    }

    /// Those that are made while one is being saved are passed over, but for the last.
    async fn save_each(&self, mut news: watch::Receiver<()>, has_ended: &SetOnce<bool>) {
        while news.changed().await.is_ok() {
            let quiet = async { while let Ok(Ok(())) = tokio::time::timeout(QUIET, news.changed()).await {} };
            _ = tokio::time::timeout(QUIET_AWAITED_MAX, quiet).await;
            news.mark_unchanged();
            let Some(taken) = lock(&self.waiting).take() else { continue };
            self.save_until_outdated(&taken, &news, has_ended).await;
            on_thread(move || drop(taken)).await;
        }
    }

    async fn save_until_outdated(&self, taken: &Arc<Taken>, news: &watch::Receiver<()>, has_ended: &SetOnce<bool>) {
        let (attempt, path) = (&self.attempt, taken.snapshot.path());
        for failures in 0_u64.. {
            let Err(error) = self.save(taken.clone()).await else {
                return attempt.say(&format!("[checkpoint: saved `{}`]", path.display())).await;
            };
            if failures == 0 {
                self.report(path, &error, has_ended).await;
            }
            // Only a stopped command has a grace to bound the tries.
            let has_had_enough = failures > 0 && has_ended.initialized() && !attempt.is_unwanted.initialized();
            if has_had_enough || error.kind() == ErrorKind::InvalidInput {
                return;
            }
            let mut news = news.clone();
            tokio::select! {
                Ok(()) = news.changed() => return,
                _ = attempt.checkpointing.is_over.wait() => return,
                _ = attempt.killed.wait() => return,
                () = tokio::time::sleep(RETRY_PAUSE) => {}
            }
        }
    }

    async fn save(&self, taken: Arc<Taken>) -> io::Result<()> {
        let (session, [stdout, stderr]) = (self.session.clone(), self.renames.transcripts.clone());
        let _turn = tokio::select! {
            turn = async {
                let reached = tokio::try_join!(stdout.reach(taken.printed[0]), stderr.reach(taken.printed[1]));
                reached.map_err(|error| io::Error::new(ErrorKind::InvalidInput, error))?;
                io::Result::Ok(self.attempt.resources.checkpoint_saves.acquire().await)
            } => turn?,
            _ = self.attempt.checkpointing.is_over.wait() => return Err(io::Error::other("--grace ended first")),
        };
        let (work, masked) = (self.attempt.as_seen(self.site.work.clone()), self.masked_stderr.clone());
        let save = move || {
            let mut masked = masked.as_deref().map(lock);
            let stderr = match &mut masked {
                Some(masked) => masked.up_to(&stderr, taken.printed[1])?,
                None => (&stderr.file, taken.printed[1]),
            };
            lock(&session).save(&taken.snapshot, &work, [(&stdout.file, taken.printed[0]), stderr])
        };
        on_thread(save).await
    }

    async fn report(&self, path: &Path, error: &io::Error, has_succeeded: &SetOnce<bool>) {
        if has_succeeded.get() != Some(&true) || self.attempt.abandoned.initialized() {
            self.attempt.say(&format!("[checkpoint: `{}` isn't saved: {error}]", path.display())).await;
        }
    }
}

/// Only all of its inputs say whether a checkpoint is this command's, so the piped ones are set aside until they have ended.
pub async fn await_basis(attempt: &Attempt, feeds: &mut [Feeds]) -> Step<Option<Basis>> {
    if attempt.spec.checkpoint.is_empty() {
        return Ok(None);
    }
    while !feeds.iter().all(|it| it.is_all_aside) {
        if !set_aside(attempt, feeds, tokio::time::sleep(ROOM_LOOK_EVERY)).await? && !has_room(attempt, feeds).await {
            let why =
                "with `checkpoint` it starts once its inputs have ended, and they take over half of the free disk";
            return Err(CommandOutcome::OverLimit(why.into()));
        }
    }
    tokio::select! {
        basis = attempt.checkpointing.basis.wait() => Ok(Some(*basis)),
        _ = attempt.abandoned.wait() => Err(KILLED),
    }
}

/// Snapshots and transcripts are kept out of the command's folder and its own file system, so they take none of its `disk`.
async fn choose_site(attempt: &Attempt, folder: &Folder) -> io::Result<Site> {
    let (resources, guard) = (attempt.resources.clone(), attempt.guard.clone());
    let scratch = match attempt.resources.own_disk.get().and_then(|disk| disk.parent()) {
        Some(outside) => outside.to_owned(),
        None => attempt.resources.on_disk(move || resources.workplace(&guard)).await?,
    };
    Ok(Site { work: folder.work(), scratch, reserve_bytes: RESERVE_BYTES, interruption: Default::default() })
}

fn new_session(attempt: &Arc<Attempt>, basis: Basis) -> Session {
    let (resources, attempt) = (attempt.resources.clone(), attempt.clone());
    // It is looked up each time, since an attempt that has lain dormant has a new root.
    let line: Arc<Line> = Arc::new(move |step, number, request, is_wanted| {
        let line = lock(&resources.checkpoint_line).clone().ok_or(ErrorKind::Unsupported)?;
        line(step, number, request, is_wanted)
    });
    let is_wanted = move || {
        let Checkpointing { is_launched, is_over, .. } = &attempt.checkpointing;
        let end = if is_launched.initialized() { is_over } else { &attempt.abandoned };
        !end.initialized() && !attempt.killed.initialized()
    };
    Session::new(line, basis, Box::new(is_wanted))
}

async fn restore(
    attempt: &Attempt,
    folder: &Folder,
    Site { work, scratch, .. }: Site,
    kept: Kept,
    session: Arc<Mutex<Session>>,
) -> Step<([Arc<Transcript>; 2], Origin)> {
    let root = folder.root.clone();
    let restore = move || {
        kept.note_inputs(&work)?;
        let files = [tempfile::tempfile_in(&scratch)?, tempfile::tempfile_in(&scratch)?];
        Ok((lock(&session).restore(&work, &root.join("restored"), &kept, files.each_ref())?, files))
    };
    let turn = attempt.resources.checkpoint_restores.acquire().await;
    let restored = on_thread(restore).await;
    drop(turn);
    if attempt.abandoned.initialized() {
        return Err(KILLED);
    }
    let (found, [stdout, stderr]) =
        restored.map_err(|error| trouble("its checkpoint could not be put in place", error))?;
    let (mut lengths, mut origin) = ([0; 2], Origin::Input);
    match found {
        Found::Nothing => {}
        Found::Unusable { why } => attempt.say(&format!("[checkpoint: it starts without its last one: {why}]")).await,
        Found::Checkpoint { path, printed } => {
            (lengths, origin) = (printed, Origin::Found);
            attempt.say(&format!("[checkpoint: it carries on from `{}`]", path.display())).await;
        }
    }
    Ok(([Transcript::new(stdout, lengths[0]), Transcript::new(stderr, lengths[1])].map(Arc::new), origin))
}
