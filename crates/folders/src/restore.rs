//! Makes a machine's copy of the folders what a version says, and fetches only the files that differ.

use crate::blobs::{Blob, Carrier, runs};
use crate::parallel;
use crate::scan::{Hashes, about, on_disk};
use crate::tree::{Content, Entry, Tree};
use bytes::Bytes;
use offshoot_os::{path_from_bytes, set_file_mode, set_modified};
use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io;
use std::path::Path;

const OWNER: u32 = 0o700;

/// `found` is what `root` has now, and `wanted` is all or some of a version's `whole`.
/// The parents of the outermost folders must be there.
pub fn restore(
    root: &Path,
    found: Tree,
    [wanted, whole]: [&Tree; 2],
    hashes: &mut Hashes,
    carrier: &Carrier<'_>,
) -> io::Result<()> {
    if found == *wanted {
        return Ok(());
    }
    // Hard links share a mode and a time, so a file that needs others is made anew unless it has only one name.
    let is_alone =
        |path: &Bytes| on_disk(root, path).symlink_metadata().is_ok_and(|it| offshoot_os::name_count(&it) == 1);
    let serves = |path: &Bytes, have: &Entry| {
        let is_near =
            |want: &Entry| want.content == have.content && (have.content == Content::Folder || is_alone(path));
        wanted.get(path).is_some_and(|want| want == have || is_near(want))
    };
    // For each wanted entry: `None` unless the one that is there stays, and otherwise whether that has its mode and time.
    let staying = Vec::from_iter(
        wanted.iter().map(|(path, want)| found.get(path).filter(|have| serves(path, have)).map(|have| have == want)),
    );
    let going = Vec::from_iter(found.iter().filter(|(path, have)| !serves(path, have)));
    for (path, _) in found.iter().filter(|(_, it)| it.content == Content::Folder && it.mode & OWNER != OWNER) {
        set_file_mode(&on_disk(root, path), OWNER).map_err(about(path))?;
    }
    for (path, have) in going.into_iter().rev() {
        let remove = if have.content == Content::Folder { offshoot_filetree::remove_tree } else { remove_file };
        remove(&on_disk(root, path)).map_err(about(path))?;
    }
    drop(found);

    let mut empty = BTreeSet::new();
    for ((path, want), _) in wanted.iter().zip(&staying).filter(|(_, stays)| stays.is_none()) {
        create(&on_disk(root, path), &want.content).map_err(about(path))?;
        empty.insert(path);
    }
    let mut needed = runs(whole);
    needed.retain(|parts| parts.iter().any(|part| empty.contains(part.path)));
    parallel::map(&needed, |parts| {
        let content = carrier.get(&Blob::of(parts))?;
        let mut rest = &content[..];
        for part in parts {
            let chunk = rest.split_off(..part.chunk.len as usize).expect("the blob has been checked");
            if empty.contains(part.path) {
                let file = File::options().write(true).open(on_disk(root, part.path));
                file.and_then(|file| offshoot_os::write_at(&file, part.offset, chunk)).map_err(about(part.path))?;
            }
        }
        Ok(())
    })?;
    drop((needed, empty));

    for ((path, want), stays) in wanted.iter().rev().zip(staying.into_iter().rev()) {
        if want.content == Content::Folder || stays != Some(true) {
            label(&on_disk(root, path), want).map_err(about(path))?;
            if let Content::File { hashes: own, .. } = &want.content {
                hashes.note(root, path, own, stays.is_none())?;
            }
        }
    }
    Ok(())
}

fn remove_file(place: &Path) -> io::Result<()> {
    fs::remove_file(place)
}

fn create(place: &Path, content: &Content) -> io::Result<()> {
    match content {
        Content::File { .. } => File::create_new(place).map(drop),
        Content::Link { target } => offshoot_os::symlink(&path_from_bytes(target), place),
        Content::Folder => fs::create_dir(place),
    }
}

fn label(place: &Path, entry: &Entry) -> io::Result<()> {
    let dated = set_modified(place, entry.time);
    // Not every file system has times for links.
    if matches!(entry.content, Content::Link { .. }) { Ok(()) } else { dated.and(set_file_mode(place, entry.mode)) }
}
