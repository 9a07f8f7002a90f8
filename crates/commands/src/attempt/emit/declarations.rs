//! Hears which files a command declares finished, in either way of `emit_when`.

use super::arrivals::Arrivals;
use super::misuse;
use super::patterns::{Patterns, names};
use crate::attempt::folder::Folder;
use offshoot_graph::EmitWhen;
use offshoot_os::supervise::{PipeEnd, PipeReader, RenameWatch};
use offshoot_os::{file_identity, path_bytes, path_from_bytes};
use std::io;
use std::path::{Path, PathBuf};

pub const PIPE_VARIABLE: &str = "OFFSHOOT_EMIT";
/// No system takes a longer path.
const LINE_BYTES_MAX: usize = 4096;
const READ_BYTES_MAX: usize = 4096;
const NEEDS_FOLDER: &str = "`emit_when: \"renamed\"` needs. List each folder, or use \"named\"";
const REPLACED: &str = "was removed or replaced. Print each path to that pipe. `ffmpeg` does so only with a flat \
    `-segment_list` and no `-segment_list_size`";

pub fn pipe_path(folder: &Folder) -> PathBuf {
    folder.root.join("emit")
}

pub struct Declarations {
    source: Source,
    patterns: Patterns,
    work: PathBuf,
    /// The command's path for that.
    seen_at: PathBuf,
}

enum Source {
    /// While it has a writer of its own, the pipe doesn't end between two of the command's.
    Named {
        pipe: PipeReader,
        _writer: PipeEnd,
        path: PathBuf,
        inode: u64,
        unended_line: Vec<u8>,
    },
    Renamed(RenameWatch, Box<Arrivals>),
}

impl Declarations {
    /// It blocks.
    pub fn open(when: EmitWhen, patterns: Patterns, work: PathBuf, seen_at: PathBuf, pipe: &Path) -> io::Result<Self> {
        let source = match when {
            EmitWhen::Named => {
                let (path, (pipe, _writer)) = (pipe.to_owned(), PipeReader::named(pipe)?);
                Source::Named { pipe, _writer, inode: inode_at(&path)?, path, unended_line: Vec::new() }
            }
            EmitWhen::Renamed => {
                let folders = patterns.fixed_folders(NEEDS_FOLDER)?;
                let watch = make_and_watch(&work, &folders)?;
                folders.iter().try_for_each(|folder| watch.add_departures(&work.join(folder)))?;
                Source::Renamed(watch, Arrivals::new(patterns.glob.clone(), &work)?.into())
            }
        };
        Ok(Self { source, patterns, work, seen_at })
    }

    /// Returns when there may be more to take.
    pub async fn readable(&self) -> io::Result<()> {
        match &self.source {
            Source::Named { pipe, .. } => pipe.readable().await.map(drop),
            Source::Renamed(watch, _) => watch.readable().await,
        }
    }

    /// The next paths in the working folder, or `None` if nothing has happened. It doesn't wait.
    pub fn take(&mut self) -> io::Result<Option<Vec<Vec<u8>>>> {
        let mut paths = match &mut self.source {
            Source::Named { pipe, .. } if pipe.queued_bytes() == 0 => return Ok(None),
            Source::Named { pipe, unended_line, .. } => {
                let text = [std::mem::take(unended_line), pipe.read(READ_BYTES_MAX)?].concat();
                let mut lines = text.split(|&byte| byte == b'\n');
                if lines.clone().any(|line| line.len() > LINE_BYTES_MAX) {
                    return Err(misuse(b"$OFFSHOOT_EMIT", "was given a line that is too long for a path"));
                } else if text.contains(&0) {
                    return Err(misuse(b"$OFFSHOOT_EMIT", "was given a zero byte. Print each path as a line"));
                }
                *unended_line = lines.next_back().unwrap_or_default().into();
                let lines = lines.map(|line| line.strip_suffix(b"\r").unwrap_or(line));
                lines.filter(|line| !line.is_empty()).map(|line| self.path_named(line)).collect::<io::Result<_>>()?
            }
            Source::Renamed(watch, arrivals) => match watch.take_changes()? {
                changes if changes.is_empty() => return Ok(None),
                changes => arrivals.declared_by(changes)?,
            },
        };
        paths.retain(|path: &Vec<u8>| self.patterns.glob.matches(path));
        Ok(Some(paths))
    }

    /// Fails if the command may be declaring files where nothing hears of it.
    pub fn check_heard(&self, has_succeeded: bool) -> io::Result<()> {
        match &self.source {
            Source::Named { path, inode, .. } if inode_at(path).ok() != Some(*inode) => {
                Err(misuse(b"$OFFSHOOT_EMIT", REPLACED))
            }
            // A failure may have cut the line short.
            Source::Named { unended_line, .. } if has_succeeded && !unended_line.is_empty() => {
                Err(misuse(unended_line, "was named with no line end. Print each path as a line"))
            }
            Source::Named { .. } => Ok(()),
            Source::Renamed(_, arrivals) => self
                .patterns
                .inclusions
                .iter()
                .try_for_each(|glob| {
                    match self.work.join(path_from_bytes(glob)).symlink_metadata().is_ok_and(|it| it.is_dir()) {
                        true => {
                            Err(misuse(glob, "is a folder. With \"renamed\", match the files in it, as `out/*` does"))
                        }
                        false => Ok(()),
                    }
                })
                .and(arrivals.check()),
        }
    }

    fn path_named(&self, line: &[u8]) -> io::Result<Vec<u8>> {
        let named = path_from_bytes(line);
        let relative = match named.is_absolute() {
            true => named.strip_prefix(&self.seen_at).or(named.strip_prefix(self.work.canonicalize()?)).ok(),
            false => Some(&*named),
        };
        let path = relative.map(|path| Vec::from_iter(names(path_bytes(path))).join(&b'/'));
        path.filter(|path| names(path).all(|name| name != b"..") && self.patterns.without_exclusions.matches(path))
            .ok_or_else(|| misuse(line, "was named, but matches no glob. Print its path from the working folder"))
    }
}

fn inode_at(path: &Path) -> io::Result<u64> {
    Ok(file_identity(&path.symlink_metadata()?).inode)
}

/// The folders on the way are watched too, since moving one moves those in it.
fn make_and_watch(work: &Path, folders: &[PathBuf]) -> io::Result<RenameWatch> {
    let mut watch = RenameWatch::new()?;
    for folder in folders.iter().flat_map(|folder| Vec::from_iter(folder.ancestors()).into_iter().rev()) {
        let on_disk = work.join(folder);
        match on_disk.symlink_metadata() {
            Ok(metadata) if metadata.is_dir() => {}
            Ok(_) => return Err(misuse(path_bytes(folder), "is among its files, and is no folder")),
            Err(_) => std::fs::create_dir(&on_disk)?,
        }
        watch.add(&on_disk, folder.into())?;
    }
    Ok(watch)
}
