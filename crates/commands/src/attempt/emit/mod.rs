//! Sends the files that `emit` matches while the command runs.

mod follower;
mod kills;
mod marks;
mod series;
mod tracker;

pub use follower::{Cues, StepEnd};
pub use tracker::Pattern;

use super::folder::Folder;
use super::{Attempt, Reads, Step, keep, trouble};
use crate::guard::Lookout;
use follower::Cue;
use offshoot_filetree::{Glob, TreeReader};
use offshoot_graph::{CommandOutput, CommandSpec};
use std::path::PathBuf;
use std::sync::Arc;
use tokio::sync::mpsc;
use tracker::Tracker;

pub struct Emitter {
    tracker: Tracker,
    lookout: Option<Lookout>,
    aside: PathBuf,
    /// The working folder, if links into it are made relative.
    left: Option<PathBuf>,
    cues: mpsc::UnboundedReceiver<Cue>,
}

/// Whether folders and links come as they do with `keep`. An earlier edition's run may have acknowledged them otherwise.
pub fn is_faithful(spec: &CommandSpec) -> bool {
    !spec.emit.is_empty()
}

impl Emitter {
    /// Call it before the command starts. There is none if there are no patterns.
    pub async fn start(attempt: &Arc<Attempt>, folder: &Folder, patterns: Vec<Pattern>) -> Step<(Option<Self>, Cues)> {
        let (work, aside, (sender, cues)) = (folder.work(), folder.root.join("emit"), Cues::new());
        if patterns.is_empty() {
            return Ok((None, sender));
        }
        let left = is_faithful(&attempt.spec).then(|| work.clone());
        let lookout =
            patterns.iter().any(Pattern::has_folders).then(|| attempt.guard.post_lookout(&work, &attempt.spec));
        let own = attempt.clone();
        let start = move || {
            let tracker = Tracker::start(patterns, work, aside.clone(), &own.spec)?;
            Ok(Self { tracker, lookout, aside, left, cues })
        };
        match attempt.resources.on_disk(start).await {
            Ok(emitter) => Ok((Some(emitter), sender)),
            Err(error) => Err(trouble("its folder could not be watched (see `sysctl fs.inotify`)", error)),
        }
    }

    /// Either error stops the command. After the inner one, which is about the series, no file has been sent in part.
    pub async fn run(self, attempt: &Attempt, reads: &mut Reads) -> Step<Step<()>> {
        // Each entry is a file on the command's own disk.
        let (complete, mut queue) = mpsc::unbounded_channel();
        let all = Glob::confined(["**"]).expect("it is a glob");
        let send = async {
            while let Some((number, stamp)) = queue.recv().await {
                let folder = self.aside.join(u64::to_string(&number));
                if attempt.spec.read[CommandOutput::Files as usize] {
                    let reader = TreeReader::new(all.walk(&folder, None), attempt.spec.kept_form, attempt.origin);
                    let reader = self.left.iter().cloned().fold(reader, TreeReader::leaving);
                    keep::send(attempt, reader, Vec::new(), Some(stamp), reads).await?;
                }
                attempt.resources.remove(folder).await;
            }
            Ok(())
        };
        let follow = async {
            let followed = follower::follow(attempt, self.tracker, self.lookout, self.cues, complete).await;
            let followed = followed.inspect_err(|_| _ = attempt.abandoned.set(()));
            if attempt.spec.salvage { Ok(followed) } else { followed.map(Ok) }
        };
        let (followed, ()) = tokio::try_join!(follow, send).inspect_err(|_| _ = attempt.abandoned.set(()))?;
        Ok(followed)
    }
}
