//! The named pipes that a step writes its `output_pipes` to.
//!
//! The engine has each open for reading, so no `open` waits. The guard has each open for writing, so none ends before the
//! step does. All are read at once, as their own readers allow.

use super::folder::Folder;
use super::{Attempt, Step, failure};
use offshoot_graph::CommandOutcome;
use offshoot_os::supervise::{PipeEnd, PipeReader, is_shortage};
use std::io;

/// The inner error is a shortage.
pub async fn make(attempt: &Attempt, folder: &Folder) -> Step<io::Result<Vec<(PipeReader, PipeEnd)>>> {
    let mut pipes = Vec::new();
    for name in &attempt.spec.output_pipes {
        let path = folder.work().join(name);
        match attempt.resources.on_disk(move || PipeReader::named(&path)).await {
            Ok(pipe) => pipes.push(pipe),
            Err(error) if is_shortage(&error) => return Ok(Err(error)),
            Err(error) => return Err(failure(&format!("its pipe `{name}` could not be made"), error)),
        }
    }
    Ok(Ok(pipes))
}

/// For a step that has ended, with the identity of each pipe. Many programs put a new file in the place of their output,
/// and its reader would then take nothing for all of it.
pub async fn check_not_replaced(attempt: &Attempt, folder: &Folder, identities: &[u64]) -> Step<()> {
    let pipes = attempt.spec.output_pipes.iter().zip(identities).zip(&attempt.spec.pipes_read);
    let read =
        Vec::from_iter(pipes.filter(|(_, is_read)| **is_read).map(|((name, &identity), _)| (name.clone(), identity)));
    if read.is_empty() {
        return Ok(());
    }
    let work = folder.work();
    let find =
        move || read.into_iter().find(|(name, identity)| PipeEnd::identity_at(&work.join(name)) != Some(*identity));
    let Some((name, _)) = attempt.resources.on_disk(find).await else { return Ok(()) };
    Err(CommandOutcome::Failed(format!(
        "it removed or replaced its pipe `{name}`, so that output may be incomplete. A program that can't write to a pipe \
         needs `keep`"
    )))
}
