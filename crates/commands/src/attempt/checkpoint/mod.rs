//! Carries out `checkpoint_files`: brings the last checkpoint back before the command starts, and saves each that it asks for.

mod calls;
mod transcript;

pub use calls::{PIPE_VARIABLE, pipe_path};
pub use transcript::Transcript;

use super::disk::RESERVE_BYTES;
use super::feeds::{has_room, set_aside};
use super::folder::Folder;
use super::output::Output;
use super::{Attempt, Feeds, KILLED, Step, failure, trouble};
use crate::mask::Mask;
use crate::resources::on_thread;
use crate::runner::lock;
use offshoot_checkpoints::{Found, Kept, Line, Session, Site, Snapshot};
use offshoot_graph::{Basis, CommandOutcome};
use offshoot_os::supervise::CallPipe;
use std::io::{self, ErrorKind};
use std::path::PathBuf;
use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;
use tokio::sync::{SetOnce, watch};
use transcript::Masked;

const ROOM_LOOK_EVERY: Duration = Duration::from_secs(1);
const RETRY_PAUSE: Duration = Duration::from_secs(5);
/// How long after its grace a stopped command's checkpoint may still take.
const GRACE_SLACK: Duration = Duration::from_secs(1);

/// What the other parts of an attempt tell this one.
#[derive(Default)]
pub struct Checkpointing {
    pub basis: SetOnce<Basis>,
    transcripts: SetOnce<[Weak<Transcript>; 2]>,
    is_launched: SetOnce<()>,
    /// Nothing more is to be saved.
    is_over: SetOnce<()>,
}

impl Checkpointing {
    /// The transcript of an output that isn't read stays empty.
    pub fn follow(&self, outputs: &mut [Output], read: [bool; 3]) {
        let transcripts = self.transcripts.get().into_iter().flatten().filter_map(Weak::upgrade);
        for (output, transcript) in outputs.iter_mut().zip(transcripts) {
            output.transcript = matches!(output.name, super::output::Outlet::Standard(name) if read[name as usize])
                .then(|| transcript.following(&output.pipe));
        }
        _ = self.is_launched.set(());
    }
}

/// A checkpoint, with how much had been printed before it.
struct Taken {
    snapshot: Snapshot,
    printed: [u64; 2],
    /// By the first try.
    is_saved: SetOnce<bool>,
}

pub struct Saver {
    attempt: Arc<Attempt>,
    session: Arc<Mutex<Session>>,
    /// If the command has secrets.
    masked_stderr: Option<Arc<Mutex<Masked>>>,
    transcripts: [Arc<Transcript>; 2],
    pipe_path: PathBuf,
    /// Until calls are answered.
    first_pipe: Mutex<Option<CallPipe>>,
    first_number: u64,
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
        let (spec, pipe_path) = (&attempt.spec, pipe_path(folder));
        let not_set_up = |error| failure("its `checkpoint_files` could not be set up", error);
        let session = Arc::new(Mutex::new(new_session(attempt, basis)));
        let globs = [&spec.checkpoint_files[..], &spec.keep, &spec.keep_optional];
        let kept = Kept::new(globs, folder.aside().join("outline")).map_err(CommandOutcome::Failed)?;
        let site = choose_site(attempt, folder).await.map_err(not_set_up)?;
        let (transcripts, number) = restore(attempt, folder, site.clone(), kept.clone(), session.clone()).await?;
        let mask = (!spec.hidden.is_empty()).then(|| Mask::new(attempt.secrets.clone()));
        let (Site { work, scratch, .. }, own, path) = (site.clone(), kept.clone(), pipe_path.clone());
        let prepare = move || {
            own.make_folders(&work)?;
            let masked = mask.map(|mask| tempfile::tempfile_in(scratch).map(|file| Masked::new(file, mask)));
            io::Result::Ok((CallPipe::new(&path)?, masked.transpose()?))
        };
        let (pipe, masked) = attempt.resources.on_disk(prepare).await.map_err(not_set_up)?;
        if !cfg!(target_os = "linux") {
            attempt.say("[checkpoint: only engines on Linux save any]").await;
        }
        _ = attempt.checkpointing.transcripts.set(transcripts.each_ref().map(Arc::downgrade));
        Ok(Some(Box::new(Self {
            stop_signals: attempt.account.stop_signals().await?,
            attempt: attempt.clone(),
            session,
            masked_stderr: masked.map(|masked| Arc::new(masked.into())),
            transcripts,
            pipe_path,
            first_pipe: Some(pipe).into(),
            first_number: number + 1,
            kept,
            site,
            waiting: Mutex::default(),
        })))
    }

    /// `has_succeeded` is set once the command's processes are gone. After any other end, its last checkpoint is saved first.
    pub async fn run(&self, has_succeeded: &SetOnce<bool>) {
        let (attempt, (taken, newest)) = (&self.attempt, watch::channel(()));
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
        let answer = async {
            let pipe = lock(&self.first_pipe).take().expect("it runs once");
            if let Err(error) = self.answer_calls(pipe, has_succeeded, taken).await {
                attempt.say(&format!("[checkpoint: it can ask for no more: {error}]")).await;
            }
        };
        tokio::select! {
            _ = async { tokio::join!(answer, self.save_each(newest, has_succeeded)) } => {}
            () = limit => {}
        }
        let (session, pipe, is_done) = (self.session.clone(), self.pipe_path.clone(), is_done().await);
        on_thread(move || {
            _ = std::fs::remove_file(pipe);
            if is_done {
                lock(&session).retire();
            }
        })
        .await;
    }

    /// Those that are made while one is being saved are passed over, but for the last.
    async fn save_each(&self, mut news: watch::Receiver<()>, has_ended: &SetOnce<bool>) {
        while news.changed().await.is_ok() {
            let Some(taken) = lock(&self.waiting).take() else { continue };
            self.save_until_outdated(&taken, &news, has_ended).await;
            on_thread(move || drop(taken)).await;
        }
    }

    async fn save_until_outdated(&self, taken: &Arc<Taken>, news: &watch::Receiver<()>, has_ended: &SetOnce<bool>) {
        let (attempt, number) = (&self.attempt, taken.snapshot.number);
        for failures in 0_u64.. {
            let saved = self.save(taken.clone()).await;
            _ = taken.is_saved.set(saved.is_ok());
            let Err(error) = saved else {
                return attempt.say(&format!("[checkpoint: saved number {number}]")).await;
            };
            if failures == 0 {
                self.report(number, &error, has_ended).await;
            }
            // Only a stopped command has a grace to bound the tries.
            let has_had_enough = failures > 0 && has_ended.initialized() && !attempt.is_unwanted.initialized();
            if has_had_enough || !taken.snapshot.has_own_copies() || error.kind() == ErrorKind::InvalidInput {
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
        let (session, [stdout, stderr]) = (self.session.clone(), self.transcripts.clone());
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

    async fn report(&self, number: u64, error: &io::Error, has_succeeded: &SetOnce<bool>) {
        if has_succeeded.get() != Some(&true) || self.attempt.abandoned.initialized() {
            self.attempt.say(&format!("[checkpoint: number {number} isn't saved: {error}]")).await;
        }
    }
}

/// Only all of its inputs say whether a checkpoint is this command's, so the piped ones are set aside until they have ended.
pub async fn await_basis(attempt: &Attempt, feeds: &mut [Feeds]) -> Step<Option<Basis>> {
    if attempt.spec.checkpoint_files.is_empty() {
        return Ok(None);
    }
    while !feeds.iter().all(|it| it.is_all_aside) {
        if !set_aside(attempt, feeds, tokio::time::sleep(ROOM_LOOK_EVERY)).await? && !has_room(attempt, feeds).await {
            let why = "with `checkpoint_files` it starts once its inputs have ended, and they take over half of the free disk";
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
    Ok(Site { work: folder.work(), scratch, reserve_bytes: RESERVE_BYTES })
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

/// Also gives the number of the checkpoint that it has found, or 0.
async fn restore(
    attempt: &Attempt,
    folder: &Folder,
    Site { work, scratch, .. }: Site,
    kept: Kept,
    session: Arc<Mutex<Session>>,
) -> Step<([Arc<Transcript>; 2], u64)> {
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
    let (mut lengths, mut last) = ([0; 2], 0);
    match found {
        Found::Nothing => {}
        Found::Unusable { why } => attempt.say(&format!("[checkpoint: it starts without its last one: {why}]")).await,
        Found::Checkpoint { number, printed } => {
            (lengths, last) = (printed, number);
            attempt.say(&format!("[checkpoint: it carries on from number {number}]")).await;
        }
    }
    Ok(([Transcript::new(stdout, lengths[0]), Transcript::new(stderr, lengths[1])].map(Arc::new), last))
}
