//! What an earlier root wrote, and isn't known to have synced.
//!
//! After a failed write, the system's cache goes on showing bytes that the disk lacks, and a later sync finds nothing to
//! do. So a new root writes such bytes again and syncs them. Not every system then does the right thing, so whatever
//! checks them next reads them from the disk.

use crate::root::SinkRoot;
use crate::shape::flatten;
use crate::tree::MANIFEST;
use offshoot_os::{forget_cached, path_from_bytes};
use offshoot_state::error::{Context, Result};
use offshoot_state::journal::OpenSink;
use offshoot_state::resaving::{clear_old_error, write_again};
use offshoot_state::sink_state::Kind;
use offshoot_state::staging::{Label, LockedFile, Purpose, Segments};
use offshoot_state::syncs::{Syncs, folder_of, in_parallel};
use offshoot_state::watches::{watch_disk_of, watch_file};
use std::path::{Path, PathBuf};

const WAITING_FILES_MAX: usize = 1024;

/// Saves what sinks have staged beyond their acknowledged states.
pub fn save_staged_again<'a>(root: &SinkRoot, sinks: impl Iterator<Item = &'a OpenSink> + Clone) -> Result<()> {
    clear_old_errors(root, sinks.clone())?;
    let mut syncs = Syncs::default();
    for sink in sinks.clone() {
        visit_staged(root, sink, |path, from| {
            watch_disk_of(folder_of(path));
            let Some(file) = write_again(path, from).cant("write", path)? else { return Ok(()) };
            watch_file(path, &file).map(|()| syncs.content(path))
        })?;
    }
    syncs.run()?;
    sinks.into_iter().try_for_each(|sink| {
        visit_staged(root, sink, |path, _| {
            forget_cached(path);
            Ok(())
        })
    })
}

fn clear_old_errors<'a>(root: &SinkRoot, mut sinks: impl Iterator<Item = &'a OpenSink>) -> Result<()> {
    let clear = |files: Vec<(PathBuf, u64)>| {
        in_parallel(&files, |(path, from)| {
            clear_old_error(path, *from);
            Ok(())
        })
    };
    let mut waiting = Vec::new();
    sinks.try_for_each(|sink| {
        visit_staged(root, sink, |path, from| {
            waiting.push((path.into(), from));
            if waiting.len() < WAITING_FILES_MAX { Ok(()) } else { clear(std::mem::take(&mut waiting)) }
        })
    })?;
    clear(waiting)
}

/// Gives `visit` each of a sink's files, with how much of it is acknowledged. Those that another root holds are its own.
fn visit_staged(root: &SinkRoot, sink: &OpenSink, mut visit: impl FnMut(&Path, u64) -> Result<()>) -> Result<()> {
    let (state, staging) = (&sink.acknowledged, path_from_bytes(&sink.staging));
    let (locked, folder) = match state.kind {
        Kind::File => (staging, None),
        Kind::Tree => (staging.join(MANIFEST), Some(staging)),
        Kind::Uploads => return Ok(()),
        _ if root.folder.is_mirrored() => return Ok(()),
        Kind::Rolling(_) => {
            return crate::rolling::logs(state).into_iter().try_for_each(|(id, saved)| {
                Segments::new(root, id).parts_from(saved.len)?.try_for_each(|(path, from)| visit(&path, from))
            });
        }
        Kind::Append | Kind::Stdout | Kind::Stored => {
            let from = if state.kind == Kind::Stored { state.log.len } else { state.received.len };
            return Segments::new(root, state.id).parts_from(from)?.try_for_each(|(path, from)| visit(&path, from));
        }
    };
    let Some(lock) = LockedFile::open_if_free(&locked, Purpose::Staging) else { return Ok(()) };
    folder.iter().try_for_each(|folder| flatten(folder, &lock.0))?;
    let bodies = folder.and_then(|folder| folder.read_dir().ok());
    let is_body = |path: &PathBuf| path.file_name().and_then(|name| name.to_str()?.parse::<u64>().ok()).is_some();
    let bodies = bodies.into_iter().flatten().flatten().map(|entry| entry.path()).filter(is_body);
    bodies.chain([locked]).try_for_each(|path| {
        visit(&path, Label::of_staged(root.run_id, &path).ok().flatten().map_or(0, |label| label.acknowledged))
    })
}
