//! Describes what is on disk. A file is read only if it has been touched since it was last hashed.

use crate::blobs::BLOB_BYTES;
use crate::tree::{Content, Entry, Tree};
use crate::{Digest, parallel};
use bytes::Bytes;
use offshoot_os::{file_identity, file_mode, os_str_bytes, path_bytes, path_from_bytes};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::fs::{self, File, Metadata};
use std::io::{self, BufRead, BufReader, ErrorKind, Read};
use std::path::{Path, PathBuf};

const READ_BYTES: usize = 256 << 10;
const BATCH_FILES: usize = 2048;

/// A file's inode, length, and times of modification and of change. No program can write to it and keep all four.
type Stamp = (u64, u64, i64, i64);

type OnStray = fn(&Path) -> io::Result<()>;

/// The hashes of each file that was last seen, by its path.
#[derive(Default, Serialize, Deserialize)]
pub struct Hashes(BTreeMap<Bytes, Seen>);

#[derive(Serialize, Deserialize)]
struct Seen {
    stamp: Stamp,
    hashes: Box<[Digest]>,
    /// It was made from a version, and no command has touched it since.
    is_pristine: bool,
    /// An earlier visit saw its bytes reach the disk.
    is_synced: bool,
}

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
        _ if let Some(path) = path.strip_prefix("tmp/") => format!("`$TMPDIR/{path}`"),
        _ => format!("`{path}`"),
    }
}

impl Hashes {
    /// Notes what has just been made from a version, or else given another time.
    pub fn note(&mut self, root: &Path, path: &Bytes, hashes: &[Digest], is_new: bool) -> io::Result<()> {
        let is_pristine = is_new || self.0.get(path).is_some_and(|it| it.is_pristine);
        let is_synced = !is_new && self.0.get(path).is_some_and(|it| it.is_synced);
        let stamp = stamp(&on_disk(root, path).symlink_metadata()?);
        self.0.insert(path.clone(), Seen { stamp, hashes: hashes.into(), is_pristine, is_synced });
        Ok(())
    }

    pub fn mark_synced(&mut self) {
        self.0.values_mut().for_each(|seen| seen.is_synced = true);
    }

    pub fn forget_unsynced(&mut self) {
        self.0.retain(|_, seen| seen.is_synced);
    }

    /// Moves the untouched files that nothing has open for writing into new folders below `to`, and forgets the rest. Unless
    /// their last command `is_trusted`, they must be pristine too.
    pub fn move_untouched(&mut self, from: &Path, to: &Path, is_trusted: bool) {
        self.0.retain(|path, seen| {
            let (from, to, (_, len, time, _)) = (on_disk(from, path), on_disk(to, path), seen.stamp);
            let carry = || {
                fs::create_dir_all(to.parent().expect("it is below a root")).ok()?;
                fs::rename(&from, &to).ok().filter(|()| offshoot_os::has_no_writer(&to))?;
                Some(stamp(&to.symlink_metadata().ok()?)).filter(|moved| (moved.1, moved.2) == (len, time))
            };
            (is_trusted || seen.is_pristine)
                && from.symlink_metadata().is_ok_and(|now| stamp(&now) == seen.stamp)
                && carry().map(|moved| seen.stamp = moved).is_some()
        });
    }

    /// The paths of each file that has several.
    pub fn hard_links(&self) -> Vec<Vec<&Bytes>> {
        let mut files = Vec::from_iter(self.0.iter().map(|(path, seen)| (&seen.stamp, path)));
        files.sort_unstable();
        let linked = files.chunk_by(|one, other| one.0 == other.0).filter(|names| names.len() > 1);
        linked.map(|names| names.iter().map(|&(_, path)| path).collect()).collect()
    }

    /// Whether a file is no longer as it was when it was hashed.
    pub fn is_touched(&self, root: &Path, path: &Bytes) -> bool {
        let now = on_disk(root, path).symlink_metadata().ok().map(|metadata| stamp(&metadata));
        self.0.get(path).is_some_and(|then| now != Some(then.stamp))
    }

    /// All that is in these folders of `root`, and the folders themselves. Links aren't followed. Sockets, pipes and
    /// devices are left out.
    pub fn scan(&mut self, root: &Path, folders: &[Bytes], entries_max: usize) -> io::Result<Tree> {
        self.scan_with(root, folders, entries_max, |_| Ok(()))
    }

    /// The same, but it removes those, since no version has them and another scope's command may come next.
    pub fn scan_kept(&mut self, root: &Path, folders: &[Bytes], entries_max: usize) -> io::Result<Tree> {
        self.scan_with(root, folders, entries_max, |stray| fs::remove_file(stray))
    }

    fn scan_with(&mut self, root: &Path, folders: &[Bytes], entries_max: usize, on_stray: OnStray) -> io::Result<Tree> {
        let known = std::mem::take(self);
        let mut scan = Scan {
            root,
            entries_max,
            on_stray,
            known,
            hashes: self,
            tree: Vec::new(),
            unlisted: Vec::new(),
            unhashed: Vec::new(),
        };
        folders.iter().try_for_each(|path| scan.add(path.clone()))?;
        while let Some(path) = scan.unlisted.pop() {
            for child in fs::read_dir(on_disk(root, &path)).map_err(about(&path))? {
                scan.add([&path[..], b"/", os_str_bytes(&child?.file_name())].concat().into())?;
            }
        }
        scan.hash_batch()?;
        Ok(scan.tree.into_iter().collect())
    }
}

/// Holds little more than its result, since that alone may take much of `--memory`.
struct Scan<'a> {
    root: &'a Path,
    entries_max: usize,
    on_stray: OnStray,
    /// Those of the last scan that this one has yet to come to.
    known: Hashes,
    hashes: &'a mut Hashes,
    tree: Vec<(Bytes, Entry)>,
    unlisted: Vec<Bytes>,
    /// With their modes.
    unhashed: Vec<(Bytes, u32, Stamp)>,
}

impl Scan<'_> {
    fn add(&mut self, path: Bytes) -> io::Result<()> {
        let place = on_disk(self.root, &path);
        let metadata = match place.symlink_metadata() {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(()),
            metadata => metadata.map_err(about(&path))?,
        };
        if self.tree.len() + self.unhashed.len() >= self.entries_max {
            return Err(io::Error::other(format!("there are over {} files, which --memory sets", self.entries_max)));
        }
        let (mode, time) = (file_mode(&metadata), file_identity(&metadata).modified_ns);
        if metadata.is_dir() {
            // What is there isn't the command's to save, and bringing the folders back would change it.
            if offshoot_os::supervise::is_mount_point(&place) {
                return Err(io::Error::other(format!("something is mounted at {}", shown(&path))));
            }
            self.unlisted.push(path.clone());
            self.tree.push((path, Entry { content: Content::Folder, mode, time }));
        } else if metadata.is_symlink() {
            let target = Bytes::copy_from_slice(path_bytes(&fs::read_link(&place)?));
            self.tree.push((path, Entry { content: Content::Link { target }, mode: 0, time }));
        } else if metadata.is_file() {
            self.unhashed.push((path, mode, stamp(&metadata)));
        } else {
            (self.on_stray)(&place).map_err(about(&path))?;
        }
        if self.unhashed.len() == BATCH_FILES { self.hash_batch() } else { Ok(()) }
    }

    fn hash_batch(&mut self) -> io::Result<()> {
        let all_hashes = parallel::map(&self.unhashed, |(path, _, stamp)| match self.known.0.get(path) {
            Some(known) if known.stamp == *stamp => Ok(known.hashes.clone()),
            _ => hash(&on_disk(self.root, path), stamp.1).map_err(about(path)),
        })?;
        for ((path, mode, stamp @ (_, len, time, _)), hashes) in self.unhashed.drain(..).zip(all_hashes) {
            let untouched = self.known.0.remove(&path).filter(|it| it.stamp == stamp);
            let (is_pristine, is_synced) = untouched.map(|it| (it.is_pristine, it.is_synced)).unwrap_or_default();
            self.hashes.0.insert(path.clone(), Seen { stamp, hashes: hashes.clone(), is_pristine, is_synced });
            self.tree.push((path, Entry { content: Content::File { hashes, len }, mode, time }));
        }
        Ok(())
    }
}

fn hash(path: &Path, len: u64) -> io::Result<Box<[Digest]>> {
    let mut file = BufReader::with_capacity(len.min(READ_BYTES as u64) as usize, File::open(path)?);
    let hash_chunk = |offset: u64| {
        let (mut chunk, mut hasher) =
            (file.by_ref().take((len - offset).min(BLOB_BYTES as u64)), blake3::Hasher::new());
        while let read @ [_, ..] = chunk.fill_buf()? {
            let len = read.len();
            hasher.update(read);
            chunk.consume(len);
        }
        Ok(hasher.finalize().into())
    };
    (0..len).step_by(BLOB_BYTES).map(hash_chunk).collect()
}

#[test]
fn only_files_that_are_untouched_since_a_sync_count_as_synced() {
    let (root, mut hashes) = (tempfile::tempdir().unwrap(), Hashes::default());
    let names = ["dated", "remade", "rewritten", "untouched", "younger"].map(Bytes::from);
    let write = |name: &[u8], text| fs::write(on_disk(root.path(), name), text).unwrap();
    names[..4].iter().for_each(|name| write(name, "first"));
    hashes.scan(root.path(), &names, 10).unwrap();
    hashes.mark_synced();

    hashes.note(root.path(), &names[0], &[Digest::default()], false).unwrap();
    hashes.note(root.path(), &names[1], &[Digest::default()], true).unwrap();
    [&names[2], &names[4]].iter().for_each(|name| write(name, "second"));
    hashes.scan(root.path(), &names, 10).unwrap();
    hashes.forget_unsynced();

    assert_eq!(Vec::from_iter(hashes.0.keys()), ["dated", "untouched"]);
}
