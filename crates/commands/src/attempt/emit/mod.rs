//! Sends the files that `emit` matches while the command runs.

mod series;
mod tracker;

pub use tracker::Pattern;

use super::folder::Folder;
use super::{Attempt, KILLED, Reads, Step, failure, keep, trouble};
use offshoot_filetree::{Glob, TreeReader};
use offshoot_graph::{CommandOutcome, CommandOutput};
use std::io;
use std::path::PathBuf;
use tokio::sync::{SetOnce, mpsc};
use tracker::Tracker;

pub struct Emitter {
    tracker: Tracker,
    aside: PathBuf,
}

fn unemitted(error: io::Error) -> CommandOutcome {
    failure("its `emit` files could not be followed", error)
}

impl Emitter {
    /// Call it before the command starts.
    pub async fn start(attempt: &Attempt, folder: &Folder, patterns: Vec<Pattern>) -> Step<Self> {
        let (work, aside) = (folder.work(), folder.root.join("emit"));
        let start = move || Tracker::start(patterns, work, aside.clone()).map(|tracker| Self { tracker, aside });
        let started = attempt.resources.on_disk(start).await;
        started.map_err(|error| trouble("its folder could not be watched (see `sysctl fs.inotify`)", error))
    }

    /// `ended` says whether the command succeeded. Files that aren't complete when it fails are left out.
    pub async fn run(self, attempt: &Attempt, ended: &SetOnce<bool>, reads: &mut Reads) -> Step<()> {
        // Each entry is a file on the command's own disk.
        let (complete, mut queue) = mpsc::unbounded_channel();
        let (all, origin) = (Glob::confined(["**"]).expect("it is a glob"), fastrand::u64(1..));
        let send = async {
            while let Some(number) = queue.recv().await {
                let folder = self.aside.join(u64::to_string(&number));
                if attempt.spec.read[CommandOutput::Files as usize] {
                    let reader = TreeReader::new(all.walk(&folder, None), attempt.spec.kept_form, origin);
                    keep::send(attempt, reader, Vec::new(), reads).await?;
                }
                attempt.resources.remove(folder).await;
            }
            Ok(())
        };
        tokio::try_join!(follow(self.tracker, ended, complete), send).map(drop)
    }
}

async fn follow(mut tracker: Tracker, ended: &SetOnce<bool>, complete: mpsc::UnboundedSender<u64>) -> Step<()> {
    let mut turn = 0;
    loop {
        let succeeded = ended.get().copied();
        let catch_up = move || {
            let had_changes = tracker.catch_up()?;
            if !had_changes && succeeded == Some(true) {
                tracker.complete_all()?;
            }
            Ok((tracker, had_changes))
        };
        let had_changes;
        // It doesn't queue behind other disk jobs, since the command may soon remove the file.
        (tracker, had_changes) = crate::resources::on_thread(catch_up).await.map_err(unemitted)?;
        let is_over = succeeded.is_some() && !had_changes;
        // One file of each series in turn. Only at the end is it known that a series has no more.
        while tracker.series.iter().any(|series| !series.ready.is_empty()) {
            match tracker.series[turn].ready.pop_front() {
                Some(number) => complete.send(number).map_err(|_| KILLED)?,
                None if is_over => {}
                None => break,
            }
            turn = (turn + 1) % tracker.series.len();
        }
        if is_over {
            return Ok(());
        } else if !had_changes {
            tokio::select! {
                changed = tracker.watch.changed() => changed.map_err(unemitted)?,
                _ = ended.wait() => {}
            }
        }
    }
}
