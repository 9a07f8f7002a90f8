//! The named pipes that a command writes its `output_pipes` to.
//!
//! They stand from before its first service until after its last, and the engine has each open at both ends. So no `open`
//! waits, and none ends while anything of the attempt's could write to it. All are read at once, as their own readers allow.

use super::folder::Folder;
use super::output::{Outlet, Output};
use super::steps::ALL_STEPS;
use super::{Attempt, KILLED, Step, failure};
use crate::shortage::Shortage;
use offshoot_graph::CommandOutcome;
use offshoot_os::supervise::{NamedPipe, PipeEnd, PipeReader, PipeWatch, is_shortage};
use std::io;
use std::path::Path;
use std::sync::Arc;

pub struct OutputPipe {
    pub name: String,
    pub is_read: bool,
    pub reader: Arc<PipeReader>,
    pub end: PipeEnd,
    watch: Arc<PipeWatch>,
}

pub async fn make(attempt: &Attempt, folder: &Folder) -> Step<Vec<OutputPipe>> {
    let (mut pipes, mut shortage) = (Vec::new(), Shortage::new(&attempt.resources.activity));
    while let Some(name) = attempt.spec.output_pipes.get(pipes.len()) {
        let (path, is_read) = (folder.work().join(name), attempt.spec.pipes_read[pipes.len()]);
        match attempt.resources.on_disk(move || open(&path)).await {
            Ok((reader, end, watch)) => {
                pipes.push(OutputPipe { name: name.clone(), is_read, reader: reader.into(), end, watch: watch.into() });
            }
            Err(_) if attempt.abandoned.initialized() => return Err(KILLED),
            Err(error) if is_shortage(&error) => {
                // Two attempts must not each wait with half of theirs.
                pipes.drain(..).for_each(|pipe| NamedPipe::remove(&folder.work().join(pipe.name)));
                shortage.wait(&error).await?;
            }
            Err(error) => return Err(failure(&format!("its pipe `{name}` could not be made"), error)),
        }
    }
    Ok(pipes)
}

fn open(path: &Path) -> io::Result<(PipeReader, PipeEnd, PipeWatch)> {
    let opened = PipeReader::named(path).and_then(|(reader, end)| PipeWatch::new(&end).map(|it| (reader, end, it)));
    opened.inspect_err(|_| NamedPipe::remove(path))
}

pub fn outputs(pipes: &[OutputPipe]) -> impl Iterator<Item = Output> {
    pipes.iter().enumerate().map(|(number, pipe)| Output {
        name: Outlet::Pipe(number),
        pipe: pipe.reader.clone(),
        logged: false,
        step: ALL_STEPS,
        transcript: None,
        printed: Arc::default(),
    })
}

/// Many programs put a new file in the place of their output, and its reader would then take nothing for all of it.
pub async fn check_not_replaced(attempt: &Attempt, folder: &Folder, pipes: &[OutputPipe]) -> Step<()> {
    let read = Vec::from_iter(pipes.iter().filter(|it| it.is_read).map(|it| (it.name.clone(), it.end.identity())));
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

/// For when the attempt's own processes are gone. It may have had a server start others.
pub async fn close(attempt: &Attempt, folder: &Folder, pipes: Vec<OutputPipe>) -> Step<()> {
    check_not_replaced(attempt, folder, &pipes).await?;
    let watches = Vec::from_iter(pipes.into_iter().filter(|it| it.is_read).map(|it| (it.name, it.watch)));
    let find_open = move || Ok(watches.iter().find(|(_, watch)| watch.has_writer()).map(|(name, _)| name.clone()));
    attempt.await_writers("its command had exited", "Have the command wait for whatever writes it", find_open).await
}
