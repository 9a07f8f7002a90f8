//! Puts a run's fetched outputs in the submitter's folder, by the rules of `write_files`: each appears whole, none is
//! more open than the umask or the file that it replaces, and nothing is written through a link inside an output.
//!
//! The folders above an output aren't in the archive. They and the output's own path may be links of the submitter's.

use crate::archive::{self, SPARING_COMMENT, WAY_COMMENT, about};
use bytes::Bytes;
use offshoot_filetree::{
    Folders, check_relative, copy_content, if_settable, real_place, remove_tree, saved_folder_mode,
};
use offshoot_graph::{FileHeader, FileKind, FileTime};
use offshoot_os::{file_identity, file_mode, path_bytes, path_from_bytes};
use std::collections::{BTreeSet, HashMap, HashSet};
use std::fs;
use std::io::{self, Read};
use std::path::{Path, PathBuf};

/// With two random numbers, it makes a name that globs and uploads pass over.
const STAGING_PREFIX: &str = ".download-offshoot-";
const LOCK: &str = "lock";
/// As on Linux.
const LINKS_MAX: usize = 40;
const ACCESS_BITS: u32 = 0o777;
const EXECUTE_BITS: u32 = 0o111;
const OWNER_BITS: u32 = 0o700;
const READ_BITS: u32 = 0o444;

pub(crate) struct Delivery {
    folder: PathBuf,
    /// The device and inode of each link that has come from the service. None is ever followed.
    links: HashSet<(u64, u64)>,
    /// The folders whose names have changed.
    unsynced: BTreeSet<PathBuf>,
    swept: HashSet<PathBuf>,
    /// The paths that the run has read or written, by their real places here.
    claims: HashMap<PathBuf, PathBuf>,
}

/// An output that is a folder.
struct Tree {
    folders: Folders,
    /// Of the last entry in it, and the folders above that.
    times: Vec<Option<FileTime>>,
}

impl Tree {
    fn at(path: &Path) -> Self {
        Self { folders: Folders::new(path.into(), saved_folder_mode), times: Vec::new() }
    }
}

impl Delivery {
    /// `inputs` are the real names of the files that the run has read. Here a link may stand for one.
    pub fn new(folder: &Path, inputs: &[PathBuf]) -> Self {
        let places = |path: PathBuf| {
            [path.canonicalize(), in_real_folder(&path)].into_iter().flatten().map(move |real| (real, path.clone()))
        };
        let claims = inputs.iter().flat_map(|name| places(folder.join(name))).collect();
        Self { folder: folder.into(), links: HashSet::new(), unsynced: BTreeSet::new(), swept: HashSet::new(), claims }
    }

    /// Returns once all is on disk. It may be repeated after a failure.
    pub fn deliver(&mut self, parts: impl Iterator<Item = io::Result<Bytes>>) -> io::Result<()> {
        offshoot_os::create_dir(&self.folder).map_err(about(&self.folder))?;
        let disk = offshoot_os::DiskWatch::begin(&self.folder);
        // Those that the last entry is in, outermost first, by their names with a `/` at the end. `None` is for a link of
        // the submitter's on the way from a tree to other outputs.
        let mut trees = Vec::<(Vec<u8>, Option<Tree>)>::new();
        archive::read(parts, |archive| {
            for entry in archive.entries()? {
                let mut entry = entry?;
                let comment = archive::comment_of(&mut entry)?;
                let name = entry.path_bytes();
                let name = name.strip_suffix(b"/").unwrap_or(&name).to_vec();
                if name == b"." {
                    trees = vec![(Vec::new(), Some(Tree::at(&self.folder)))];
                    continue;
                }
                check_relative(&name).map_err(io::Error::other)?;
                let (path, is_folder) =
                    (self.folder.join(path_from_bytes(&name)), entry.header().entry_type().is_dir());
                while trees.pop_if(|(top, _)| !name.starts_with(top)).is_some() {}
                let leaves_tree = is_folder && !comment.is_empty() && path.is_symlink();
                let tree =
                    trees.last_mut().and_then(|(top, tree)| Some((top, tree.as_mut()?))).filter(|_| !leaves_tree);
                let is_plain = entry.header().entry_type().is_file() || entry.header().entry_type().is_gnu_sparse();
                let is_output = is_plain && (tree.is_none() || !comment.is_empty());
                match tree {
                    Some((top, Tree { folders, times })) => {
                        let kind = if is_folder { FileKind::Folder } else { FileKind::File };
                        let mut header =
                            FileHeader::new(name[top.len()..].to_vec(), kind, entry.header().mode()? & 0o7777);
                        header.notes.time = archive::time_of(&mut entry)?;
                        times.truncate(header.path.iter().filter(|byte| **byte == b'/').count());
                        header.notes.folder_times = times.clone();
                        times.push(header.notes.time);
                        folders.enter(&header, |_| ())
                    }
                    None if is_folder => self.make_way(&path).map(|()| {
                        trees.push(([&name[..], b"/"].concat(), (comment != WAY_COMMENT).then(|| Tree::at(&path))));
                    }),
                    None => self.make_way(path.parent().unwrap_or(&self.folder)),
                }
                .and_then(|()| if is_output { self.through_links(&path) } else { Ok(path.clone()) })
                .and_then(|place| match is_folder {
                    true => Ok(()),
                    false => self.claim(&path, &place).and_then(|()| self.place(entry, &place, &comment)),
                })
                .map_err(about(&path))?;
                self.unsynced.extend(
                    path.ancestors().skip(1).take_while(|above| above.starts_with(&self.folder)).map(Path::to_owned),
                );
            }
            Ok(())
        })?;
        trees.into_iter().rev().for_each(drop);
        // The folder itself may be new, and those above it needn't be open to this user.
        std::path::absolute(&self.folder)?.ancestors().skip(1).for_each(|above| _ = offshoot_os::sync_dir(above));
        let mut has_shut_folder = false;
        for folder in &self.unsynced {
            match offshoot_os::sync_dir(folder) {
                Err(error) if error.kind() == io::ErrorKind::PermissionDenied && disk.is_some() => {
                    has_shut_folder = true
                }
                synced => synced.map_err(about(folder))?,
            }
        }
        // A folder that came shut to its owner is synced with the whole disk.
        disk.filter(|_| has_shut_folder).map_or(Ok(()), |disk| disk.sync().map_err(about(&self.folder)))
    }

    fn make_way(&self, folder: &Path) -> io::Result<()> {
        self.check_way(folder).and_then(|()| offshoot_os::create_dir(folder))
    }

    fn check_way(&self, folder: &Path) -> io::Result<()> {
        let mut way = folder.ancestors().take_while(|above| *above != self.folder);
        match way.find(|above| link_at(above).is_some_and(|link| self.links.contains(&link))) {
            Some(link) => Err(io::Error::other(format!("`{}` is a link, not a folder", link.display()))),
            None => Ok(()),
        }
    }

    /// Where `write` would put a file with this path.
    fn through_links(&mut self, path: &Path) -> io::Result<PathBuf> {
        let mut place = path.to_owned();
        for _ in 0..LINKS_MAX {
            let folder = place.parent().unwrap_or(&self.folder);
            if link_at(&place).is_some_and(|link| !self.links.contains(&link)) {
                place = folder.join(place.read_link()?);
            } else if place.symlink_metadata().is_ok_and(|old| !old.is_file() && !old.is_symlink()) {
                return Err(io::Error::other("it is a folder, a socket, a pipe or a device"));
            } else {
                self.unsynced.insert(folder.into());
                return self.check_way(folder).map(|()| place);
            }
        }
        Err(io::Error::other("it leads through too many links"))
    }

    /// Fails if the submitter's links lead another of the run's paths to this place.
    fn claim(&mut self, path: &Path, place: &Path) -> io::Result<()> {
        match self.claims.entry(in_real_folder(place)?).or_insert_with(|| path.into()) {
            first if first == path => Ok(()),
            first => Err(io::Error::other(format!(
                "a link makes it the same file as `{}`, which the run has read or written too",
                first.display()
            ))),
        }
    }

    /// The file that a hard link is another name of.
    fn first_name(&self, name: &[u8]) -> io::Result<PathBuf> {
        check_relative(name).map_err(io::Error::other)?;
        let path = self.folder.join(path_from_bytes(name));
        let (folder, name) = (path.parent().unwrap_or(&self.folder), path.file_name().unwrap_or_default());
        self.check_way(folder).and_then(|()| real_place(folder, path_bytes(name.as_ref())))
    }

    fn place(&mut self, mut entry: tar::Entry<impl Read>, path: &Path, comment: &[u8]) -> io::Result<()> {
        let folder = path.parent().unwrap_or(&self.folder);
        if self.swept.insert(folder.into()) {
            remove_abandoned(folder);
        }
        let private =
            folder.join(format!("{STAGING_PREFIX}{:016x}-{:016x}", offshoot_os::random_id(), offshoot_os::random_id()));
        let staged = private.join("new");
        let placed = offshoot_os::create_private_dir(&private).and_then(|()| {
            let lock = fs::File::create(private.join(LOCK))?;
            // Without locks on this disk, no other download can take it for abandoned either.
            _ = lock.lock();
            let file = if entry.header().entry_type().is_hard_link() {
                let first = self.first_name(&entry.link_name_bytes().unwrap_or_default())?;
                link_or_copy(&first, &staged, path, entry.header().mode()? & ACCESS_BITS, !comment.is_empty())?
            } else if let tar::Unpacked::File(file) = entry.unpack(&staged)? {
                Some(file)
            } else {
                None
            };
            if comment == SPARING_COMMENT {
                check_only_grows(path, &staged)?;
            }
            _ = archive::time_of(&mut entry)?.map(|time| offshoot_os::set_modified(&staged, time));
            // An old file's rights must not reach a hard link's other names.
            if file.is_some() || !is_plain_file(path) {
                give_mode(&staged, path, !comment.is_empty())?;
            }
            file.map_or(Ok(()), |file| file.sync_all())?;
            fs::rename(&staged, path)
        });
        self.links.extend(link_at(path).filter(|_| placed.is_ok()));
        placed.and(remove_tree(&private))
    }
}

fn is_plain_file(path: &Path) -> bool {
    path.symlink_metadata().is_ok_and(|found| found.is_file())
}

/// Makes `staged` another name of `first`. It makes a copy instead, and gives that, if the file system refuses, or if a link
/// would open `path` to someone who can't use the file that is there.
fn link_or_copy(first: &Path, staged: &Path, path: &Path, mode: u32, is_output: bool) -> io::Result<Option<fs::File>> {
    if !is_plain_file(first) {
        return fs::hard_link(first, staged).map(|()| None);
    }
    let create = |new: &Path| {
        let file = fs::File::create_new(new)?;
        if_settable(offshoot_os::set_file_mode(new, mode)).map(|()| file)
    };
    let keeps_rights = || {
        // An empty file shows which rights a copy would get.
        let probe = staged.with_file_name("probe");
        create(&probe)?;
        give_mode(&probe, path, is_output).and_then(|()| offshoot_os::is_no_more_open(first, &probe))
    };
    if (!is_plain_file(path) || keeps_rights()?) && fs::hard_link(first, staged).is_ok() {
        return Ok(None);
    }
    let copy = create(staged)?;
    copy_content(&fs::File::open(first)?, &copy).map(|()| Some(copy))
}

fn in_real_folder(path: &Path) -> io::Result<PathBuf> {
    Ok(path.parent().unwrap_or(path).canonicalize()?.join(path.file_name().unwrap_or_default()))
}

/// An earlier download may have brought the start of the file.
fn check_only_grows(path: &Path, staged: &Path) -> io::Result<()> {
    let Some(old) = path.symlink_metadata().ok().filter(|old| old.is_file() && old.len() > 0) else { return Ok(()) };
    let start =
        |path| io::Result::Ok(blake3::Hasher::new().update_reader(fs::File::open(path)?.take(old.len()))?.finalize());
    if start(path)? == start(staged)? {
        return Ok(());
    }
    Err(io::Error::other(
        "`append` starts an empty file, but this one holds other bytes. Move it away, or give `replace: true` to replace it",
    ))
}

/// Removes the half files of downloads that were killed.
fn remove_abandoned(folder: &Path) {
    for entry in folder.read_dir().into_iter().flatten().flatten() {
        let is_unlocked =
            || fs::File::options().write(true).open(entry.path().join(LOCK)).is_ok_and(|lock| lock.try_lock().is_ok());
        if entry.file_name().as_encoded_bytes().starts_with(STAGING_PREFIX.as_bytes()) && is_unlocked() {
            _ = remove_tree(&entry.path());
        }
    }
}

fn link_at(path: &Path) -> Option<(u64, u64)> {
    let identity = file_identity(&path.symlink_metadata().ok().filter(fs::Metadata::is_symlink)?);
    Some((identity.device, identity.inode))
}

/// A file that `is_output` by itself has no mode of its own, unlike one of a tree.
fn give_mode(staged: &Path, path: &Path, is_output: bool) -> io::Result<()> {
    let new = staged.symlink_metadata()?;
    match path.symlink_metadata() {
        _ if new.is_symlink() => Ok(()),
        Ok(old) if old.is_file() && is_output => {
            offshoot_os::pass_access_on(path, &old, staged, file_mode(&old) & ACCESS_BITS | OWNER_BITS & !EXECUTE_BITS)
        }
        Ok(old) if old.is_file() => {
            // Whoever could read the old file may run the new one.
            let allowed = file_mode(&old) | OWNER_BITS | (file_mode(&old) & READ_BITS) >> 2 & EXECUTE_BITS;
            offshoot_os::pass_access_on(path, &old, staged, file_mode(&new) & allowed)
        }
        _ => {
            let allowed = offshoot_os::create_most_open_file(&staged.with_file_name("trial"))?;
            offshoot_os::set_file_mode(staged, file_mode(&new) & allowed)
        }
    }
}
