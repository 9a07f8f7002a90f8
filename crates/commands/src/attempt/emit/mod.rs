//! Gives the files of `emit`: each that the command declares finished, at once, and the others if it succeeds.

mod arrivals;
mod declarations;
mod patterns;
mod snapshots;

pub use declarations::{PIPE_VARIABLE, pipe_path};
pub use patterns::Patterns;
pub use snapshots::Version;

use super::folder::Folder;
use super::keep::Keep;
use super::links::{LinkCheck, Site};
use super::{Attempt, Reads, Step, failure, keep};
use crate::resources::on_thread;
use crate::runner::lock;
use declarations::Declarations;
use offshoot_filetree::{Glob, TreeReader};
use offshoot_graph::{CommandOutcome, CommandOutput};
use snapshots::{Snapshot, Snapshots};
use std::io;
use std::sync::{Arc, Mutex};
use std::time::Duration;
use tokio::sync::{SetOnce, mpsc};

/// A `live` command whose declarations go astray may never come to its end.
const CHECK_EVERY: Duration = Duration::from_secs(1);
const DISCARD_EVERY: Duration = Duration::from_millis(20);

/// Keep it until the command is gone, which could not open its pipe otherwise.
pub struct Emitter {
    declarations: Declarations,
    snapshots: Arc<Mutex<Snapshots>>,
    site: Site,
    /// Those of `keep`, and its own.
    globs: [Glob; 2],
}

impl Emitter {
    /// Call it before the command starts. One without `emit` has none.
    pub async fn start(attempt: &Attempt, folder: &Folder, patterns: Patterns, keep: &Keep) -> Step<Option<Self>> {
        let Some(when) = attempt.spec.emit_when else { return Ok(None) };
        let globs = [keep.all.clone(), patterns.glob.clone()];
        let snapshots = Snapshots::new(patterns.glob.clone(), folder.work(), folder.aside().join("emitted"));
        let (work, seen_at, pipe) = (folder.work(), attempt.as_seen(folder.work()), pipe_path(folder));
        let declarations =
            attempt.resources.on_disk(move || Declarations::open(when, patterns, work, seen_at, &pipe)).await;
        Ok(Some(Self {
            declarations: declarations.map_err(|error| failure("its `emit` could not be set up", error))?,
            snapshots: Arc::new(snapshots.into()),
            site: attempt.site(folder),
            globs,
        }))
    }

    /// `has_succeeded` is set once the command's processes are gone. Either error stops the command. After the inner one,
    /// no file has been sent in part.
    pub async fn run(&mut self, attempt: &Attempt, has_succeeded: &SetOnce<bool>, reads: &mut Reads) -> Step<Step<()>> {
        // Each entry is a file on the command's own disk.
        let (declared, mut queue) = mpsc::unbounded_channel();
        let (site, globs) = (self.site.clone(), self.globs.clone());
        let send_declared = async {
            while let Some(snapshot) = queue.recv().await {
                if !attempt.file_outlasts_disk_lack(has_succeeded).await {
                    break;
                }
                send(attempt, snapshot, &site, &globs, reads).await?;
            }
            Ok(())
        };
        let listen = async {
            let heard = self.listen(attempt, has_succeeded, declared).await;
            let heard = heard.inspect_err(|_| _ = attempt.abandoned.set(()));
            if attempt.spec.salvage { Ok(heard) } else { heard.map(Ok) }
        };
        let (heard, ()) = tokio::try_join!(listen, send_declared).inspect_err(|_| _ = attempt.abandoned.set(()))?;
        if heard.is_err() || attempt.abandoned.initialized() {
            return Ok(heard);
        }
        let times = (!*has_succeeded.wait().await).then(|| lock(&attempt.sound_times).clone());
        if times.as_ref().is_some_and(Vec::is_empty) {
            return Ok(heard);
        } else if times.is_some() {
            attempt.may_give_output().await?;
        }
        let undeclared = match self.with_snapshots(move |snapshots| snapshots.undeclared(times.as_deref())).await {
            Ok(paths) => paths,
            Err(outcome) => return Ok(Err(outcome)),
        };
        for path in undeclared.into_iter().filter(|_| attempt.spec.read[CommandOutput::Files as usize]) {
            let snapshot = self.with_snapshots(move |snapshots| snapshots.link(&path)).await?;
            send(attempt, snapshot, &site, &globs, reads).await?;
        }
        Ok(Ok(()))
    }

    /// Returns when the command has ended or is being stopped. A program that is told to stop may finish a file early and
    /// declare it, so nothing counts from then on.
    async fn listen(
        &mut self,
        attempt: &Attempt,
        has_succeeded: &SetOnce<bool>,
        declared: mpsc::UnboundedSender<Snapshot>,
    ) -> Step<()> {
        loop {
            let had_ended = has_succeeded.initialized();
            let paths = self.declarations.take();
            if attempt.abandoned.initialized() || attempt.muted.initialized() {
                // The steps that follow a failure must not find the pipe full.
                while !attempt.abandoned.initialized()
                    && tokio::time::timeout(DISCARD_EVERY, has_succeeded.wait()).await.is_err()
                {
                    _ = self.declarations.take();
                }
                return Ok(());
            }
            match paths.map_err(not_given)? {
                Some(paths) => {
                    let declare = move |all: &mut Snapshots| paths.iter().map(|path| all.declare(path)).collect();
                    let snapshots: Vec<_> = self.with_snapshots(declare).await?;
                    if !snapshots.is_empty() {
                        attempt.may_give_output().await?;
                    }
                    snapshots.into_iter().for_each(|snapshot| _ = declared.send(snapshot));
                }
                None if had_ended => {
                    self.declarations.check_heard(*has_succeeded.wait().await).map_err(not_given)?;
                    return self.with_snapshots(Snapshots::verify).await;
                }
                None => tokio::select! {
                    readable = self.declarations.readable() => readable.map_err(not_given)?,
                    _ = has_succeeded.wait() => {}
                    () = tokio::time::sleep(CHECK_EVERY) => self.declarations.check_heard(false).map_err(not_given)?,
                },
            }
        }
    }

    /// It doesn't queue behind other disk jobs, since the command may soon remove a file.
    async fn with_snapshots<T: Send + 'static>(
        &self,
        job: impl FnOnce(&mut Snapshots) -> io::Result<T> + Send + 'static,
    ) -> Step<T> {
        let snapshots = self.snapshots.clone();
        on_thread(move || job(&mut lock(&snapshots))).await.map_err(not_given)
    }
}

async fn send(attempt: &Attempt, snapshot: Snapshot, site: &Site, globs: &[Glob; 2], reads: &mut Reads) -> Step<()> {
    if attempt.spec.read[CommandOutput::Files as usize] {
        let walk = Glob::confined(["**"]).expect("it is a glob").walk(&snapshot.folder, None);
        let reader = TreeReader::new(walk, attempt.spec.kept_form, attempt.origin);
        let links = Some(LinkCheck::new(attempt, site, globs.clone()));
        keep::send(attempt, reader, site, links, None, Some(snapshot.version), reads).await?;
    }
    attempt.resources.remove(snapshot.folder).await;
    Ok(())
}

fn not_given(error: io::Error) -> CommandOutcome {
    failure("its `emit` files could not be given", error)
}

/// What the command did wrong with a file or folder.
fn misuse(path: &[u8], what: &str) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidInput, format!("`{}` {what}", String::from_utf8_lossy(path)))
}
