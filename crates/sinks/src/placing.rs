//! Gives a staged file its final name, for every sink that does so.
//!
//! After the journal's record it is too late to fail, so [`prepare`] proves that [`publish`] can work.

use crate::rivals::{check_not_behind, lock_name};
use crate::root::SinkRoot;
use offshoot_filetree::{copy_content, if_settable};
use offshoot_os::{file_mode, path_bytes, read_at};
use offshoot_state::encoding::key_of;
use offshoot_state::error::{Context, Result, diverged, found};
use offshoot_state::footprint::replaced;
use offshoot_state::paths::{check_replaceable, nearest_folder};
use offshoot_state::prefix::Prefix;
use offshoot_state::staging::{GROWING, Label, Linkers, Occupant, hidden_name, is_of_a_rival, occupant};
use offshoot_state::syncs::{Syncs, folder_of, map_shares};
use offshoot_state::watches::{unwatch, watch_disk_of, watch_file};
use std::collections::VecDeque;
use std::fs::{self, File, Metadata};
use std::io::ErrorKind;
use std::ops::Range;
use std::path::{Path, PathBuf};

/// Stands in a hidden name for the one file that tries a rename out.
const PROBE: u64 = u64::MAX;
/// The same for a hard link that is about to be named.
const LINK: u64 = u64::MAX - 1;
/// A few for each thread that prepares files.
const TRIALS_KEPT: usize = 16;
/// What one thread reads back of a large file before it takes another part.
const PART_BYTES: u64 = 16 << 20;
/// At once. It stays in the core's cache from the read to the CRC.
const READ_BACK_BYTES: usize = 128 << 10;
/// A staged file has to be read and synced.
pub const OWNER_USE: u32 = 0o600;

/// A file on its way to its place.
pub struct Placing<'a> {
    pub root: &'a SinkRoot,
    pub staged: &'a Path,
    pub path: &'a Path,
    /// The sink, or the item of a sink, that writes it.
    pub owner: u64,
    pub mode: Mode,
}

/// The mode that a file asks for.
#[derive(Clone, Copy)]
pub enum Mode {
    /// That of the file that it replaces, or else that of any new file.
    Usual,
    /// This one, as far as the umask or the file that it replaces allows.
    AtMost(u32),
}

impl Mode {
    pub fn of_new(self, allowed: u32) -> u32 {
        match self {
            Self::Usual => 0o666 & allowed,
            Self::AtMost(mode) => mode & (allowed | !0o077),
        }
    }

    /// Whoever could read the old file may also run the new one.
    fn after(self, old: u32) -> u32 {
        match self {
            Self::Usual => old & 0o777,
            Self::AtMost(_) => self.of_new(old | (old & 0o044) >> 2),
        }
    }
}

/// What a trial has shown of a folder.
#[derive(Clone, Copy, PartialEq)]
pub struct Trial {
    /// Whether a rename reaches it from the staging folder.
    pub is_direct: bool,
    /// The permission bits that a new file may have there.
    pub allowed: u32,
    /// The group of a new file there, unless it gets an ACL too.
    pub group: Option<u32>,
}

/// The last pairs of folders that were tried in this commit. Its lock also covers every use of a [`PROBE`].
#[derive(Default)]
pub struct Route(VecDeque<(PathBuf, PathBuf, Trial)>);

/// Where the last file was prepared for: its folder, the nearest that exists, and the longest name that was tried there.
#[derive(Default)]
pub struct LastPlace(Option<(PathBuf, PathBuf, usize, Trial)>);

impl LastPlace {
    /// For files that are staged in one folder. A system that takes a plain name takes a shorter one too.
    fn move_to(&mut self, root: &SinkRoot, staged: &Path, path: &Path) -> Result<(&Path, Trial)> {
        let name = path.file_name().unwrap_or_default().as_encoded_bytes();
        let is_plain = name.iter().all(|byte| byte.is_ascii_alphanumeric() || b"._-".contains(byte));
        let covers = |last: &(PathBuf, _, usize, _)| is_plain && name.len() <= last.2 && last.0 == folder_of(path);
        let place = match self.0.take().filter(covers) {
            Some(last) => last,
            None => {
                let nearest = nearest_folder(path)?;
                let trial = root.route.lock().try_out(root, folder_of(staged), nearest)?;
                (folder_of(path).into(), nearest.into(), if is_plain { name.len() } else { 0 }, trial)
            }
        };
        let (_, nearest, _, trial) = self.0.insert(place);
        Ok((nearest, *trial))
    }
}

impl Route {
    /// Fails if nothing can be made in `to`.
    pub fn try_out(&mut self, root: &SinkRoot, from: &Path, to: &Path) -> Result<Trial> {
        if let Some((.., trial)) = self.0.iter().find(|last| last.1 == to && last.0 == from) {
            return Ok(*trial);
        }
        let [there, here] = [to, from].map(|folder| folder.join(hidden_name(root.run_id, PROBE)));
        let allowed = offshoot_os::create_most_open_file(&there);
        let group = offshoot_os::group_without_acl(&there);
        let moved = fs::rename(&there, &here);
        let removed = fs::remove_file(if moved.is_ok() { &here } else { &there });
        let allowed = allowed.and_then(|allowed| removed.map(|()| allowed)).cant("write in", to)?;
        let is_direct = match moved {
            Err(error) if error.kind() == ErrorKind::CrossesDevices => false,
            moved => moved.map(|()| true).cant("write in", to)?,
        };
        self.0.truncate(TRIALS_KEPT - 1);
        self.0.push_front((from.into(), to.into(), Trial { is_direct, allowed, group }));
        Ok(Trial { is_direct, allowed, group })
    }
}

impl Placing<'_> {
    /// Gets the file ready to replace `old`, which is kept. Its owner can still read and write it.
    pub fn prepare(&self, old: &Occupant, syncs: &mut Syncs) -> Result<()> {
        self.prepare_after(&mut LastPlace::default(), old, syncs)
    }

    pub fn prepare_after(&self, last: &mut LastPlace, old: &Occupant, syncs: &mut Syncs) -> Result<()> {
        let Self { root, path, mode, .. } = *self;
        let (folder, Trial { is_direct, allowed, group }) = last.move_to(root, self.staged, path)?;
        let (ready, copy) = if is_direct { (self.staged.into(), None) } else { self.carry_over(folder)? };
        copy.map_or(Ok(()), |copy| watch_file(&ready, &copy))?;
        let metadata = ready.symlink_metadata().cant("read", &ready)?;
        match old {
            _ if metadata.is_symlink() => {}
            Occupant::Foreign(old) | Occupant::Ours(old) if old.is_file() => {
                self.inherit(old, &ready).cant("set the rights to", path)?
            }
            _ if is_direct && (group.is_none() || group != offshoot_os::group_without_acl(&ready)) => {
                self.give_rights_of_new(folder, mode.of_new(allowed) | OWNER_USE, syncs)?
            }
            _ if file_mode(&metadata) == mode.of_new(allowed) | OWNER_USE => {}
            _ => set_mode(&ready, mode.of_new(allowed) | OWNER_USE).cant("set the mode of", path)?,
        }
        if let Occupant::Foreign(old) = old {
            check_replaceable(path, old)?;
            offshoot_state::uploaded::note_replaced(root, path, &ready)?;
            if is_of_a_rival(root, path, old) {
                root.footprint.suspect_rival();
            }
            // Keeping it moves its change time, and the kept name may be removed.
            if let Some(fact) = sighting(root, path, old) {
                root.identities.lock().first_seen(&root.journal, fact, 0)?;
            }
            root.relinked.during(&root.journal, path, Some(old), || {
                // An abandoned `append` of this run may have left an empty file.
                if old.len() > 0 || !matches!(Label::read(root.run_id, path), Ok(Some(_))) {
                    root.areas.keep(path, old).inspect(|kept| syncs.name(kept));
                }
            })?;
        }
        if !is_direct {
            syncs.name(&ready);
            if !metadata.is_symlink() {
                syncs.content(&ready);
            }
        }
        Ok(())
    }

    /// Follows `prepare`, and only renames.
    pub fn publish(&self, syncs: &mut Syncs) -> Result<()> {
        self.publish_if(|| Ok(()), syncs)
    }

    /// No other run replaces the old file between `may_replace` and the rename.
    pub fn publish_if(&self, may_replace: impl Fn() -> Result<()>, syncs: &mut Syncs) -> Result<()> {
        let Self { root, staged, path, owner, .. } = *self;
        self.give_name(|old| {
            if let Some(old) = old {
                if old.is_dir() {
                    return check_replaceable(path, old);
                }
                may_replace()?;
                check_not_behind(root, path, old)?;
                if old.len() > 0 {
                    root.areas.keep_at_last(path);
                }
            }
            if staged.is_symlink() {
                Linkers::join(root, path);
            }
            Ok(())
        })?;
        syncs.name(path);
        root.footprint.note_written(root, path, owner)
    }

    /// The rename itself, of which the run keeps no record. It replaces no run's file but one that `make_way` has seen.
    pub fn give_name(&self, make_way: impl Fn(Option<&Metadata>) -> Result<()>) -> Result<()> {
        let _lock = lock_name(self.root, self.path)?;
        loop {
            let old = found(self.path.symlink_metadata()).cant("write", self.path)?;
            let try_once = || {
                make_way(old.as_ref())?;
                // `make_way` may have moved it away, and a free name is taken without the lock.
                let inode = |file: &Metadata| offshoot_os::file_identity(file).inode;
                let replaces = old
                    .as_ref()
                    .is_some_and(|old| self.path.symlink_metadata().is_ok_and(|now| inode(&now) == inode(old)));
                match self.rename_staged(replaces)? {
                    Err(error) if !replaces && error.kind() == ErrorKind::AlreadyExists => Ok(false),
                    renamed => renamed.map(|()| true).cant("write", self.path),
                }
            };
            if self.root.relinked.during(&self.root.journal, self.path, old.as_ref(), try_once)?? {
                return Ok(());
            }
        }
    }

    fn rename_staged(&self, replaces: bool) -> Result<std::io::Result<()>> {
        let Self { root, staged, path, .. } = *self;
        Ok(match (self.rename(staged, replaces), self.carried_name(folder_of(path))) {
            // The original stays until this is durable, which its own file system can't see to.
            (Err(error), carried) if error.kind() == ErrorKind::CrossesDevices => {
                self.rename(&root.areas.find(&carried)?.unwrap_or(carried), replaces)
            }
            (renamed, _) => renamed,
        })
    }

    /// Makes the path another name of `staged`, which is published. Returns false if the file system refuses that,
    /// or if it would open the path to someone who can't use the file that is there.
    pub fn publish_link(&self, syncs: &mut Syncs) -> Result<bool> {
        let (root, folder) = (self.root, folder_of(self.path));
        fs::read_link(self.staged)
            .map_or(Ok(()), |target| offshoot_state::confinement::check_link(self.path, &target))?;
        let link = folder.join(hidden_name(root.run_id, LINK));
        found(fs::remove_file(&link)).cant("write", self.path)?;
        // An empty file shows which rights a copy would get.
        let keeps_rights = self.old_file().map_or(Ok(true), |old| {
            offshoot_os::private_file_options().write(true).create_new(true).open(&link)?;
            let keeps = self.inherit(&old, &link).and_then(|()| offshoot_os::is_no_more_open(self.staged, &link));
            fs::remove_file(&link).and(keeps)
        });
        if !keeps_rights.cant("set the rights to", self.path)? || fs::hard_link(self.staged, &link).is_err() {
            return Ok(false);
        }
        let published = Placing { staged: &link, ..*self }.publish(syncs);
        // A rename between two names of one file leaves both. A body that was carried over is no longer needed.
        [Some(link), root.areas.find(&self.carried_name(folder))?]
            .into_iter()
            .flatten()
            .for_each(|it| _ = fs::remove_file(it));
        published.map(|()| true)
    }

    /// The same with a copy, which is whole on the disk before it has the name.
    pub fn publish_copy(&self, syncs: &mut Syncs) -> Result<()> {
        let (copy, file) = self.carry_over(folder_of(self.path))?;
        self.old_file().map_or(Ok(()), |old| self.inherit(&old, &copy)).cant("set the rights to", self.path)?;
        file.map_or(Ok(()), |file| file.sync_all()).cant("sync", self.path)?;
        Placing { staged: &copy, ..*self }.publish(syncs)
    }

    /// The plain file that is to be replaced by a plain file.
    fn old_file(&self) -> Option<Metadata> {
        self.path.symlink_metadata().ok().filter(|old| old.is_file() && !self.staged.is_symlink())
    }

    fn inherit(&self, old: &Metadata, new: &Path) -> std::io::Result<()> {
        offshoot_os::pass_access_on(self.path, old, new, self.mode.after(file_mode(old)) | OWNER_USE)
    }

    /// Gives it the group and the ACL that it would have had if it had been made in `folder` just now.
    fn give_rights_of_new(&self, folder: &Path, mode: u32, syncs: &mut Syncs) -> Result<()> {
        let probe = folder.join(hidden_name(self.root.run_id, PROBE));
        let pass_on = || {
            let _probing = self.root.route.lock();
            offshoot_os::create_most_open_file(&probe)?;
            let has_group = probe.metadata().and_then(|new| {
                offshoot_os::pass_access_on(&probe, &new, self.staged, mode)?;
                Ok(offshoot_os::have_one_group(&new, &self.staged.metadata()?))
            });
            fs::remove_file(&probe).and(has_group)
        };
        if pass_on().cant("set the rights to", self.path)? {
            return Ok(());
        }
        // Only a file that is made there gets a group which this user isn't in.
        let (copy, file) = self.carry_over(folder)?;
        let synced = set_mode(&copy, mode).and_then(|()| file.map_or(Ok(()), |file| file.sync_all()));
        synced.and_then(|()| fs::rename(&copy, self.staged)).cant("write", self.path)?;
        syncs.name(self.staged);
        Ok(())
    }

    fn rename(&self, ready: &Path, replaces: bool) -> std::io::Result<()> {
        if let Mode::AtMost(mode) = self.mode
            && mode & OWNER_USE != OWNER_USE
            && !ready.is_symlink()
        {
            set_mode(ready, file_mode(&ready.metadata()?) & (mode | !OWNER_USE))?;
        }
        match (!replaces).then(|| offshoot_os::rename_to_free_name(ready, self.path)) {
            Some(Err(error)) if error.kind() == ErrorKind::AlreadyExists => Err(error),
            Some(Ok(())) => Ok(()),
            _ => fs::rename(ready, self.path),
        }
    }

    fn carried_name(&self, folder: &Path) -> PathBuf {
        folder.join(hidden_name(self.root.run_id, !self.owner))
    }

    /// Copies it to the file system of a folder that no rename reaches. Gives the copy, open unless it is a link.
    fn carry_over(&self, folder: &Path) -> Result<(PathBuf, Option<File>)> {
        let Self { root, staged, path, owner, .. } = *self;
        let beside = self.carried_name(folder);
        watch_disk_of(folder);
        if let Some(earlier) = root.areas.find(&beside)? {
            unwatch(&earlier);
            fs::remove_file(&earlier).cant("remove", &earlier)?;
        }
        let metadata = staged.symlink_metadata().cant("read", staged)?;
        if metadata.is_symlink() {
            offshoot_os::symlink(&fs::read_link(staged).cant("read", staged)?, &beside).cant("write", path)?;
            if_settable(offshoot_os::set_modified(&beside, offshoot_os::file_identity(&metadata).modified_ns))
                .cant("set the time of", path)?;
            return Ok((root.areas.take_in(&beside, folder, &root.unsynced)?, None));
        }
        let copy =
            offshoot_os::private_file_options().write(true).create_new(true).open(&beside).cant("write", path)?;
        let carried = root.areas.take_in(&beside, folder, &root.unsynced)?;
        copy_content(&File::open(staged).cant("read", staged)?, &copy).cant("write", path)?;
        let acknowledged = Label::read(root.run_id, staged).ok().flatten().map_or(0, |label| label.acknowledged);
        Label { owner, acknowledged }.attach(root, &copy);
        if_settable(
            metadata
                .modified()
                .and_then(|time| copy.set_times(fs::FileTimes::new().set_accessed(time).set_modified(time))),
        )
        .cant("set the time of", path)?;
        if_settable(copy.set_permissions(metadata.permissions())).cant("set the mode of", path)?;
        Ok((carried, Some(copy)))
    }
}

/// Some file systems have no modes to set.
fn set_mode(path: &Path, mode: u32) -> std::io::Result<()> {
    if_settable(offshoot_os::set_file_mode(path, mode))
}

/// For a path of a commit that an earlier root left unfinished. It fails if another run has written there since.
pub fn check_not_overtaken(root: &SinkRoot, path: &Path) -> Result<()> {
    match &found(path.symlink_metadata()).cant("write", path)? {
        Some(now) if is_of_a_rival(root, path, now) && !was_seen(root, path, now)? => replaced("another run", path),
        _ => Ok(()),
    }
}

/// Whether a commit has seen this file, and means to replace it.
pub fn was_seen(root: &SinkRoot, path: &Path, file: &Metadata) -> Result<bool> {
    let is_known = |fact| root.identities.lock().is_known(fact);
    Ok(sighting(root, path, file).map_or(Ok(false), is_known)? || root.areas.is_kept(path, file))
}

/// Names the fact that a commit has seen this file, if it is another run's, and means to replace it.
fn sighting(root: &SinkRoot, path: &Path, file: &Metadata) -> Option<u64> {
    let run = file.is_file().then(|| Label::run_of(path).ok()?).flatten().filter(|run| *run != root.run_id)?;
    Some(key_of(&("seen", run, path_bytes(path), file.len())))
}

/// Whether this run has put the file there by a rename, whatever has been done to it since.
pub fn has_own_label(root: &SinkRoot, path: &Path) -> bool {
    matches!(Label::read(root.run_id, path), Ok(Some(label)) if label.acknowledged != GROWING)
}

/// What `content` is to replace at `path`, or `None` if this run has already put exactly that there.
pub fn to_replace(root: &SinkRoot, path: &Path, owner: u64, content: Prefix) -> Result<Option<Occupant>> {
    match occupant(root, path, owner)? {
        Occupant::Ours(_) if has_content(path, content)? => Ok(None),
        Occupant::Ours(_) => diverged(path.display()),
        other => Ok(Some(other)),
    }
}

/// The content of a link is its target.
pub fn has_content(path: &Path, content: Prefix) -> Result<bool> {
    let Some(metadata) = found(fs::symlink_metadata(path)).cant("read", path)? else { return Ok(false) };
    is_content(path, &metadata, content)
}

/// The same, for a caller that has looked at the path. A large file is read by several threads.
pub fn is_content(path: &Path, metadata: &Metadata, content: Prefix) -> Result<bool> {
    if metadata.is_symlink() {
        return Ok(Prefix::default().then(path_bytes(&fs::read_link(path).cant("read", path)?)) == content);
    }
    if !metadata.is_file() || metadata.len() != content.len {
        return Ok(false);
    }
    let file = File::open(path).cant("read", path)?;
    let read_part = |part: Range<u64>| {
        let mut read = Prefix::default();
        for offset in part.clone().step_by(READ_BACK_BYTES) {
            let length = (part.end - offset).min(READ_BACK_BYTES as u64) as usize;
            read = read.then(&read_at(&file, offset, length).cant("read", path)?);
        }
        Result::<_>::Ok(read)
    };
    if content.len <= PART_BYTES {
        return Ok(read_part(0..content.len)? == content);
    }
    // More threads than the shares have would mostly wait for the kernel's list of cached pages.
    let starts = Vec::from_iter((0..content.len).step_by(PART_BYTES as usize));
    let read_share = |starts: &[u64]| read_part(starts[0]..content.len.min(starts[starts.len() - 1] + PART_BYTES));
    Ok(map_shares(&starts, 1, read_share)?.into_iter().fold(Prefix::default(), Prefix::joined) == content)
}
