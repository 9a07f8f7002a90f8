//! Describes what is on disk. A file is read only if it has been touched since it was last hashed.

use crate::manifest::{Content, Entry, Tree};
use crate::{Digest, parallel};
use bytes::Bytes;
use offshoot_os::{file_identity, file_mode, os_str_bytes, path_bytes, path_from_bytes};
use serde::{Deserialize, Serialize};
use std::collections::HashMap;
use std::fs::{self, File, Metadata};
use std::io::{self, BufReader, ErrorKind};
use std::path::{Path, PathBuf};

const READ_BYTES: usize = 256 << 10;

/// A file's inode, length, and times of modification and of change. No program can write to it and keep all four.
type Stamp = (u64, u64, i64, i64);

/// The hash of each file that was last seen, by its path.
#[derive(Default, Serialize, Deserialize)]
pub struct Hashes(HashMap<Bytes, (Stamp, Digest)>);

fn stamp(metadata: &Metadata) -> Stamp {
    let identity = file_identity(metadata);
    (identity.inode, identity.size, identity.modified_ns, identity.changed_ns)
}

pub fn on_disk(root: &Path, path: &[u8]) -> PathBuf {
    root.join(path_from_bytes(path))
}

pub fn about(path: &[u8]) -> impl Fn(io::Error) -> io::Error {
    move |error| io::Error::new(error.kind(), format!("{}: {error}", shown(path)))
}

/// As the command knows it.
pub fn shown(path: &[u8]) -> String {
    let path = String::from_utf8_lossy(path);
    match (path.strip_prefix("work/"), path.strip_prefix("home/")) {
        (Some(path), _) => format!("`{path}`"),
        (_, Some(path)) => format!("`~/{path}`"),
        _ => format!("`{path}`"),
    }
}

impl Hashes {
    /// Notes what has just been written, or given another time.
    pub fn note(&mut self, root: &Path, path: &Bytes, digest: Digest) -> io::Result<()> {
        self.0.insert(path.clone(), (stamp(&on_disk(root, path).symlink_metadata()?), digest));
        Ok(())
    }

    /// The paths of each file that has several.
    pub fn hard_links(&self) -> Vec<Vec<&Bytes>> {
        let mut files = Vec::from_iter(self.0.iter().map(|(path, (stamp, _))| (stamp, path)));
        files.sort_unstable();
        let linked = files.chunk_by(|one, other| one.0 == other.0).filter(|names| names.len() > 1);
        linked.map(|names| names.iter().map(|&(_, path)| path).collect()).collect()
    }

    /// Whether a file is no longer as it was when it was hashed.
    pub fn is_touched(&self, root: &Path, path: &Bytes) -> bool {
        let now = on_disk(root, path).symlink_metadata().ok().map(|metadata| stamp(&metadata));
        self.0.get(path).is_some_and(|(then, _)| now != Some(*then))
    }

    /// All that is in these folders of `root`, and the folders themselves. Links aren't followed. Sockets, pipes and
    /// devices are left out.
    pub fn scan(&mut self, root: &Path, folders: &[Bytes], entries_max: usize) -> io::Result<Tree> {
        let (mut tree, mut files, mut open) = (Tree::new(), Vec::new(), folders.to_vec());
        while let Some(path) = open.pop() {
            let place = on_disk(root, &path);
            let metadata = match place.symlink_metadata() {
                Err(error) if error.kind() == ErrorKind::NotFound => continue,
                metadata => metadata.map_err(about(&path))?,
            };
            let (mode, time) = (file_mode(&metadata), file_identity(&metadata).modified_ns);
            if metadata.is_dir() {
                // What is there isn't the command's to save, and bringing the folders back would change it.
                if offshoot_os::supervise::is_mount_point(&place) {
                    return Err(io::Error::other(format!("something is mounted at {}", shown(&path))));
                }
                for child in fs::read_dir(&place).map_err(about(&path))? {
                    open.push([&path[..], b"/", os_str_bytes(&child?.file_name())].concat().into());
                }
                tree.insert(path, Entry { content: Content::Folder, mode, time });
            } else if metadata.is_symlink() {
                let target = Bytes::copy_from_slice(path_bytes(&fs::read_link(&place)?));
                tree.insert(path, Entry { content: Content::Link { target }, mode: 0, time });
            } else if metadata.is_file() {
                files.push((path, mode, stamp(&metadata)));
            }
            if tree.len() + files.len() + open.len() > entries_max {
                return Err(io::Error::other(format!("there are over {entries_max} files, which --memory sets")));
            }
        }
        let digests = parallel::map(&files, |(path, _, stamp)| match self.0.get(path) {
            Some((known, digest)) if known == stamp => Ok(*digest),
            _ => hash(&on_disk(root, path)).map_err(about(path)),
        })?;
        self.0.clear();
        for ((path, mode, stamp @ (_, len, time, _)), digest) in files.into_iter().zip(digests) {
            self.0.insert(path.clone(), (stamp, digest));
            tree.insert(path, Entry { content: Content::File { digest, len }, mode, time });
        }
        Ok(tree)
    }
}

fn hash(path: &Path) -> io::Result<Digest> {
    let mut hasher = blake3::Hasher::new();
    io::copy(&mut BufReader::with_capacity(READ_BYTES, File::open(path)?), &mut hasher)?;
    Ok(hasher.finalize().into())
}
