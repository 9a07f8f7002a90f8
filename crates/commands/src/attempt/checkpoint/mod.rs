//! Carries out `checkpoint`: brings the last one back before the command starts, and saves each that it makes.

mod renames;
mod transcript;

pub use transcript::Transcript;

use super::emit::{Patterns, make_and_watch};
use super::feeds::{has_room, set_aside};
use super::folder::Folder;
use super::output::Output;
use super::{Attempt, Feeds, KILLED, Step, failure, trouble};
use crate::resources::on_thread;
use crate::runner::lock;
use offshoot_checkpoints::{Found, Kept, Line, Session, Snapshot};
use offshoot_filetree::Glob;
use offshoot_graph::{Basis, CommandOutcome};
use renames::{Rename, Renames};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::time::Duration;
use tokio::sync::{SetOnce, watch};

const ROOM_LOOK_EVERY: Duration = Duration::from_secs(1);
const RETRY_PAUSE: Duration = Duration::from_secs(5);
/// How long after its grace a stopped command's checkpoint may still take.
const GRACE_SLACK: Duration = Duration::from_secs(1);

/// What the other parts of an attempt tell this one.
#[derive(Default)]
pub struct Checkpointing {
    pub basis: SetOnce<Basis>,
    /// Of `stdout` and `stderr`. That of an output which isn't read stays empty.
    transcripts: SetOnce<[Arc<Transcript>; 2]>,
    is_launched: SetOnce<()>,
    /// Nothing more is to be saved.
    is_over: SetOnce<()>,
}

impl Checkpointing {
    pub fn follow(&self, outputs: &mut [Output], read: [bool; 3]) {
        for (output, transcript) in outputs.iter_mut().zip(self.transcripts.get().into_iter().flatten()) {
            output.transcript = read[output.name as usize].then(|| transcript.following(&output.pipe));
        }
        _ = self.is_launched.set(());
    }
}

/// A checkpoint, with how much had been printed before it.
struct Taken {
    snapshot: Snapshot,
    printed: [u64; 2],
    /// Whether `keep` has added other checkpoints to it.
    has_others: bool,
}

pub struct Saver {
    attempt: Arc<Attempt>,
    session: Arc<Mutex<Session>>,
    transcripts: [Arc<Transcript>; 2],
    renames: Renames,
    kept: Kept,
    work: PathBuf,
}

impl Saver {
    /// Brings the last checkpoint back. A command with no basis has no saver.
    pub async fn start(attempt: &Arc<Attempt>, folder: &Folder, basis: Option<Basis>) -> Step<Option<Box<Self>>> {
        let Some(basis) = basis else { return Ok(None) };
        let not_set_up = |error| failure("its `checkpoint` could not be set up", error);
        let patterns = Patterns::new(&attempt.spec.checkpoint).map_err(CommandOutcome::Failed)?;
        let folders = patterns.fixed_folders("`checkpoint` needs. List each folder").map_err(not_set_up)?;
        let session = Arc::new(Mutex::new(new_session(attempt, basis)));
        let kept = [&attempt.spec.keep, &attempt.spec.keep_optional].into_iter().filter(|_| attempt.spec.read[2]);
        let kept = Kept {
            glob: Glob::kept_by_any(kept).map_err(CommandOutcome::Failed)?,
            outline: folder.aside().join("outline"),
        };
        let transcripts = restore(attempt, folder, kept.clone(), session.clone()).await?;
        _ = attempt.checkpointing.transcripts.set(transcripts.clone());
        let work = folder.work();
        let watch = attempt.resources.on_disk(move || make_and_watch(&work, &folders)).await.map_err(not_set_up)?;
        if !cfg!(target_os = "linux") {
            attempt.say("[checkpoint: only engines on Linux save any]").await;
        }
        let renames = Renames::new(watch, patterns.glob, transcripts.clone());
        Ok(Some(Box::new(Self { attempt: attempt.clone(), session, transcripts, renames, kept, work: folder.work() })))
    }

    /// `has_succeeded` is set once the command's processes are gone. After any other end, its last checkpoint is saved first.
    pub async fn run(&self, folder: &Folder, has_succeeded: &SetOnce<bool>) {
        let (attempt, (taken, newest)) = (&self.attempt, watch::channel(None));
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
            if let Err(error) = self.listen(folder.aside(), has_succeeded, taken).await
                // It may only be tidying up.
                && !tokio::time::timeout(RETRY_PAUSE, is_done()).await.unwrap_or(false)
            {
                attempt.say(&format!("[checkpoint: no more are saved: {error}]")).await;
            }
        };
        tokio::select! {
            _ = async { tokio::join!(listen, self.save_each(newest, has_succeeded)) } => {}
            () = limit => {}
        }
        if is_done().await {
            let session = self.session.clone();
            on_thread(move || lock(&session).retire()).await;
        }
    }

    async fn listen(
        &self,
        aside: &Path,
        has_ended: &SetOnce<bool>,
        taken: watch::Sender<Option<Arc<Taken>>>,
    ) -> io::Result<()> {
        tokio::select! {
            biased;
            _ = self.attempt.checkpointing.is_launched.wait() => {}
            _ = has_ended.wait() => return Ok(()),
        }
        let (mut listener, mut renames) = (self.renames.listen(), Vec::new());
        for number in 0_u64.. {
            while renames.is_empty() {
                let had_ended = has_ended.initialized();
                renames = listener.take(had_ended)?;
                match renames.is_empty() {
                    true if had_ended => return Ok(()),
                    true => tokio::select! {
                        stirred = listener.stirred() => stirred?,
                        _ = has_ended.wait() => {}
                    },
                    false => {}
                }
            }
            let Rename { path, printed } = renames.pop().expect("there is one");
            let mut linking =
                std::pin::pin!(self.link(path.clone(), printed, aside.join(format!("checkpoint-{number}"))));
            let mut is_replaced = false;
            renames.clear();
            let linked = loop {
                let linked = tokio::select! {
                    linked = &mut linking => Some(linked),
                    stirred = listener.stirred() => stirred.map(|()| None)?,
                };
                let mut later = listener.take(false)?;
                is_replaced |= later.iter().any(|later| later.path == path);
                renames = later.pop().map_or(renames, |last| vec![last]);
                if let Some(linked) = linked {
                    break linked;
                }
            };
            let unneeded = match linked {
                // A later one may have been linked in its place.
                Ok(linked) if is_replaced || linked.has_others && !renames.is_empty() => Some(linked),
                Ok(linked) => taken.send_replace(Some(linked)),
                Err(_) if !renames.is_empty() => None,
                Err(error) => self.report(&path, &error, has_ended).await,
            };
            on_thread(move || drop(unneeded)).await;
        }
        Ok(())
    }

    async fn link(&self, path: PathBuf, printed: Option<[u64; 2]>, folder: PathBuf) -> io::Result<Arc<Taken>> {
        let unclear = "it printed both just before and just after the rename, and the two can't be told apart";
        let printed = printed.ok_or_else(|| io::Error::other(unclear))?;
        let (work, kept, checkpoints) = (self.work.clone(), self.kept.clone(), self.renames.glob.clone());
        let take = move || {
            let snapshot = Snapshot::take(&work, path, folder)?;
            snapshot.add_kept(&work, &kept, &checkpoints).map(|has_others| Taken { snapshot, printed, has_others })
        };
        let taken = on_thread(take).await?;
        // A shell may rename what a child left when the kernel killed it.
        Box::pin(self.attempt.account.check()).await.map_err(|_| io::Error::other("its attempt is void"))?;
        Ok(Arc::new(taken))
    }

    /// Those that are made while one is being saved are passed over, but for the last.
    async fn save_each(&self, mut newest: watch::Receiver<Option<Arc<Taken>>>, has_ended: &SetOnce<bool>) {
        let mut is_retry = false;
        while is_retry || newest.changed().await.is_ok() {
            let taken = newest.borrow_and_update().clone().expect("it changes only to one");
            let (path, saved) = (taken.snapshot.path.clone(), self.save(taken).await);
            match &saved {
                Ok(()) => self.attempt.say(&format!("[checkpoint: saved `{}`]", path.display())).await,
                Err(_) if is_retry => {}
                Err(error) => drop(self.report(&path, error, has_ended).await),
            }
            is_retry = saved.is_err_and(|error| error.kind() != ErrorKind::InvalidInput)
                && tokio::time::timeout(RETRY_PAUSE, newest.clone().changed()).await.is_err();
        }
        on_thread(move || drop(newest)).await;
    }

    async fn save(&self, taken: Arc<Taken>) -> io::Result<()> {
        let (session, [stdout, stderr]) = (self.session.clone(), self.transcripts.clone());
        let _turn = tokio::select! {
            turn = async {
                tokio::try_join!(stdout.reach(taken.printed[0]), stderr.reach(taken.printed[1]))?;
                io::Result::Ok(self.attempt.resources.checkpoint_saves.acquire().await)
            } => turn?,
            _ = self.attempt.checkpointing.is_over.wait() => return Err(io::Error::other("--grace ended first")),
        };
        let work = self.attempt.as_seen(self.work.clone());
        let save = move || {
            lock(&session).save(
                &taken.snapshot,
                &work,
                [(&stdout.file, taken.printed[0]), (&stderr.file, taken.printed[1])],
            )
        };
        on_thread(save).await
    }

    async fn report(&self, path: &Path, error: &io::Error, has_succeeded: &SetOnce<bool>) -> Option<Arc<Taken>> {
        if has_succeeded.get() != Some(&true) || self.attempt.abandoned.initialized() {
            self.attempt.say(&format!("[checkpoint: `{}` isn't saved: {error}]", path.display())).await;
        }
        None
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

fn new_session(attempt: &Arc<Attempt>, basis: Basis) -> Session {
    let (resources, attempt) = (attempt.resources.clone(), attempt.clone());
    // It is looked up each time, since an attempt that has lain dormant has a new root.
    let line: Arc<Line> = Arc::new(move |step, number, request, is_wanted| {
        let line = lock(&resources.checkpoint_line).clone().ok_or(ErrorKind::NotConnected)?;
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
    kept: Kept,
    session: Arc<Mutex<Session>>,
) -> Step<[Arc<Transcript>; 2]> {
    let (work, root) = (folder.work(), folder.root.clone());
    let restore = move || {
        kept.note_inputs(&work)?;
        let files = [tempfile::tempfile_in(&root)?, tempfile::tempfile_in(&root)?];
        Ok((lock(&session).restore(&work, &root.join("restored"), &kept, files.each_ref())?, files))
    };
    let turn = attempt.resources.checkpoint_restores.acquire().await;
    let (found, [stdout, stderr]) =
        on_thread(restore).await.map_err(|error| trouble("its checkpoint could not be put in place", error))?;
    drop(turn);
    let mut lengths = [0; 2];
    match found {
        _ if attempt.abandoned.initialized() => return Err(KILLED),
        Found::Nothing => {}
        Found::Unusable { why } => attempt.say(&format!("[checkpoint: it starts without its last one: {why}]")).await,
        Found::Checkpoint { path, printed } => {
            lengths = printed;
            attempt.say(&format!("[checkpoint: it carries on from `{}`]", path.display())).await;
        }
    }
    Ok([Transcript::new(stdout, lengths[0]), Transcript::new(stderr, lengths[1])].map(Arc::new))
}
