//! What the sources and sinks of the root engine share.

use crate::claims::Claims;
use crate::enclosure::Enclosure;
use crate::error::{Context, Result, fail, found};
use crate::events::{Observer, OutputEvent};
use crate::folder::Folder;
use crate::footprint::Footprint;
use crate::journal::{Header, Journal};
use crate::misses::Misses;
use crate::own_folder::{Backup, moved};
use crate::paths::{check_replaceable, nearest_folder};
use crate::reads::identities::Identities;
use crate::reads::relinked::Relinked;
use crate::seal::Seal;
use crate::sink_state::SinkState;
use crate::staging::{Areas, hidden_name, stem_of};
use crate::syncs::{Syncs, folder_of};
use crate::watches::watch_disk_of;
use bytes::Bytes;
use offshoot_os::path_from_bytes;
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};

/// As on Linux.
const LINKS_MAX: usize = 40;

/// Why relative paths don't lead where they did under the run's first root.
pub struct LostBase {
    pub why: String,
    pub may_write: bool,
}

pub struct Root {
    pub folder: Arc<Folder>,
    pub journal: Arc<Journal>,
    pub run_id: u64,
    pub created_ns: i64,
    pub incarnation: u32,
    /// False for a root that only runs `finally` after an unfinished commit. That must stay the engine's last record,
    /// with all that it was made from, since it may yet be revoked.
    pub keeps_records: bool,
    base: PathBuf,
    pub lost_base: OnceLock<LostBase>,
    /// Set if a service has started this process.
    pub served: OnceLock<()>,
    /// Its canonical path, if it holds what was uploaded for the run.
    pub uploaded: OnceLock<PathBuf>,
    pub enclosure: OnceLock<Arc<Enclosure>>,
    pub checked_uploads: crate::uploaded::Checked,
    /// If it is the run's own, and the state is in object storage.
    pub backup: Mutex<Option<Backup>>,
    /// The canonical path of the file that the user has the events copied to.
    pub events_copy: OnceLock<PathBuf>,
    pub observer: Observer,
    pub claims: Mutex<Claims>,
    pub misses: Misses,
    pub areas: Arc<Areas>,
    pub footprint: Footprint,
    pub identities: Mutex<Identities>,
    pub relinked: Arc<Relinked>,
    /// New folders, which the next commit makes durable.
    pub unsynced: Mutex<Syncs>,
    /// `None` also once the state is known to be a copy.
    pub seal: Arc<Mutex<Option<Seal>>>,
    /// Set if each commit that shows an output replaces the seal.
    pub seals_outputs: OnceLock<()>,
    /// By their places.
    pub secrets: OnceLock<BTreeMap<Bytes, Bytes>>,
    pub confidential: crate::confidential::Confidential,
}

impl Root {
    pub fn new(
        folder: Arc<Folder>,
        journal: Journal,
        header: &Header,
        incarnation: u32,
        areas: Vec<PathBuf>,
        observer: Observer,
    ) -> Self {
        watch_disk_of(&folder.path);
        let (journal, base) = (Arc::new(journal), moved(&header.base));
        let areas = Arc::new(Areas::new(header.run_id, journal.clone(), &folder.path, &base, areas));
        Self {
            footprint: Footprint::new(journal.clone(), &folder.path),
            journal,
            run_id: header.run_id,
            created_ns: header.created_ns,
            incarnation,
            keeps_records: true,
            base,
            lost_base: OnceLock::new(),
            served: OnceLock::new(),
            uploaded: OnceLock::new(),
            enclosure: OnceLock::new(),
            checked_uploads: crate::uploaded::Checked::new(&folder.path),
            backup: Mutex::default(),
            events_copy: OnceLock::new(),
            observer,
            claims: Mutex::new(Claims::new(&folder.path, areas.clone())),
            misses: Misses::new(&folder.path),
            areas,
            identities: Mutex::new(Identities::new(&folder.path)),
            relinked: Relinked::new(&folder.path).into(),
            folder,
            unsynced: Mutex::default(),
            seal: Arc::default(),
            seals_outputs: OnceLock::new(),
            secrets: OnceLock::new(),
            confidential: Default::default(),
        }
    }

    /// The working directory.
    pub fn base(&self) -> &Path {
        &self.base
    }

    /// A path as the program gave it, made absolute.
    pub fn locate(&self, path: &[u8]) -> PathBuf {
        self.base.join(path_from_bytes(path))
    }

    /// The same for a source, which would otherwise pass for missing if the working directory is.
    pub fn locate_for_reading(&self, given: &[u8]) -> Result<PathBuf> {
        self.check_base(given, false).map(|()| self.locate(given))
    }

    fn check_base(&self, given: &[u8], writes: bool) -> Result<()> {
        crate::confinement::check_path(&self.locate(given))?;
        crate::own_folder::shared_paths::check_shared(&path_from_bytes(given), &self.base)?;
        Enclosure::check(self, &path_from_bytes(given))?;
        match self.lost_base.get().filter(|lost| !(writes && lost.may_write) && path_from_bytes(given).is_relative()) {
            Some(LostBase { why, .. }) => Err(offshoot_treatment::Fault::Trouble(format!(
                "can't use `{}`: {why}",
                String::from_utf8_lossy(given)
            ))),
            None => Ok(()),
        }
    }

    /// The same for an output. An empty path, or a `~` that no shell has expanded, is a mistake.
    pub fn locate_for_writing(&self, given: &[u8]) -> Result<PathBuf> {
        self.check_base(given, true)?;
        if given.is_empty() && self.incarnation == 1 {
            return fail("can't write to an empty path. Write `.` to mean the working directory");
        }
        let first = given.split(|byte| *byte == b'/').next().unwrap_or_default();
        let means_home =
            first.strip_prefix(b"~").is_some_and(|user| user.is_empty() || offshoot_os::is_user_name(user));
        // An earlier version may have begun to write there.
        if means_home && !(self.incarnation > 1 && self.locate(first).exists()) {
            let (given, first) = (String::from_utf8_lossy(given), String::from_utf8_lossy(first));
            return fail(format!(
                "can't write `{given}`: only a shell reads `{first}` as a home folder. Give the whole path, as with \
                 `$HOME`, or write `./{given}` to mean that very name"
            ));
        }
        Ok(self.locate(given))
    }

    /// The canonical path that a folder has, or will have once it is made. An attempt that is discarded must leave none.
    pub fn locate_folder(&self, folder: &Path) -> Result<PathBuf> {
        let mut there = folder;
        let canonical = loop {
            match (found(fs::canonicalize(there)).cant("open the folder", folder)?, there.parent()) {
                (Some(canonical), _) => break canonical,
                _ if there.is_symlink() => return leads_nowhere(there),
                (None, Some(above)) if there.file_name().is_some() => there = above,
                // Only the system can say where a `..` leads.
                _ => {
                    self.make_folder(there)?;
                    break fs::canonicalize(there).cant("open the folder", folder)?;
                }
            }
        };
        watch_disk_of(&canonical);
        Ok(canonical.components().chain(folder.components().skip(there.components().count())).collect())
    }

    /// Makes a folder and its missing parents, and says how many that were.
    pub fn make_folder(&self, folder: &Path) -> Result<usize> {
        let missing = folder.ancestors().take_while(|folder| !folder.exists()).count();
        if let Some(link) = folder.ancestors().take(missing).find(|it| it.is_symlink() && !it.exists()) {
            return leads_nowhere(link);
        }
        if missing > 0 {
            offshoot_os::create_dir(folder).cant("make the folder", folder)?;
            folder.ancestors().take(missing).for_each(|made| self.unsynced.lock().name(made));
        }
        Ok(missing)
    }

    /// The canonical path of an output file. Like a shell, it writes through a link.
    pub fn locate_output(&self, given: &[u8]) -> Result<PathBuf> {
        let path = self.locate_for_writing(given)?;
        let is_named = !matches!(given.rsplit(|byte| *byte == b'/').next(), Some(b"" | b"." | b".."));
        let (true, Some(folder), Some(name)) = (is_named, path.parent(), path.file_name()) else {
            return fail(format!("can't write `{}`: it isn't the name of a file", String::from_utf8_lossy(given)));
        };
        let path = self.locate_folder(folder)?.join(name);
        let path = match found(fs::metadata(&path)).cant("write", &path)? {
            None => end_of_links(path)?,
            Some(metadata) if metadata.is_file() || metadata.is_dir() => {
                let path = fs::canonicalize(&path).cant("write", &path)?;
                check_replaceable(&path, &metadata).map(|()| path)?
            }
            Some(_) => {
                return fail(format!("can't write `{}`: it is a device or a pipe. Use `stdout()`", path.display()));
            }
        };
        watch_disk_of(folder_of(&path));
        self.check_outside_record(&path).map(|()| path)
    }

    fn is_descriptor(&self, given: &[u8]) -> bool {
        let follow = |link: &PathBuf| Some(folder_of(link).join(fs::read_link(link).ok()?));
        let mut names = std::iter::successors(Some(self.locate(given)), follow).take(LINKS_MAX);
        let holds_descriptors =
            |it: PathBuf| it == Path::new("/dev/fd") || it.starts_with("/proc") && it.ends_with("fd");
        names.any(|name| folder_of(&name).canonicalize().is_ok_and(holds_descriptors))
    }

    /// At a service, a name such as `/dev/stdin` doesn't mean the submitter's input.
    pub fn check_is_no_services_descriptor(&self, given: &[u8]) -> Result<()> {
        match self.served.get().is_some() && self.is_descriptor(given) {
            true => Err(offshoot_treatment::Fault::Trouble(format!(
                "can't read `{}`: it stands for an open file, and `submit` sends none. Put it in a file, for --upload",
                String::from_utf8_lossy(given)
            ))),
            false => Ok(()),
        }
    }

    /// Whoever holds the file behind a name such as `/dev/stdout` would go on writing to one that was replaced.
    pub fn check_is_no_descriptor(&self, given: &[u8]) -> Result<()> {
        if self.is_descriptor(given) {
            let given = String::from_utf8_lossy(given);
            return fail(format!(
                "can't write `{given}`: it is a device or a pipe, or stands for an open file. Use `stdout()`"
            ));
        }
        Ok(())
    }

    pub fn check_outside_record(&self, path: &Path) -> Result<()> {
        if self.folder.owns(path) {
            return fail(format!("can't write `{}`: the run keeps its own record there", path.display()));
        }
        if self.events_copy.get().is_some_and(|copy| copy == path) {
            return fail(format!(
                "can't write `{}`: --events names it too. Give the events another file",
                path.display()
            ));
        }
        Ok(())
    }

    pub fn report_progress(&self, state: &SinkState) {
        if let Some(path) = state.shown_path() {
            (self.observer)(OutputEvent::Progress { path, bytes: state.received.len });
        }
    }

    /// A hidden folder in `dir`, for a sink to stage in.
    pub fn staging_in(&self, dir: &Path, sink: u64) -> PathBuf {
        dir.join(hidden_name(self.run_id, sink))
    }

    /// A hidden name beside `path`, for a sink to stage under.
    pub fn staging_beside(&self, path: &Path, sink: u64) -> PathBuf {
        path.with_file_name(format!(".{}{}", stem_of(path), hidden_name(self.run_id, sink)))
    }

    /// Where a sink stages. One that has nothing acknowledged has it made at `beside`, or in the nearest folder above
    /// that exists, and moved away from there.
    pub fn staging_for(
        &self,
        state: &SinkState,
        beside: PathBuf,
        make: impl Fn(&Path) -> Result<()>,
    ) -> Result<PathBuf> {
        self.areas.look_for_others(folder_of(&beside))?;
        match self.areas.find(&beside)? {
            Some(place) if place != beside => return Ok(place),
            _ if !state.is_first() => return Ok(beside),
            _ => {}
        }
        let made = nearest_folder(&beside)?.join(beside.file_name().unwrap_or_default());
        if made.symlink_metadata().is_err() {
            make(&made)?;
        }
        let place = self.areas.take_in(&made, folder_of(&beside), &self.unsynced)?;
        if place != made || made == beside {
            return Ok(place);
        }
        // The file system moves nothing between folders.
        _ = offshoot_filetree::remove_tree(&made);
        self.make_folder(folder_of(&beside))?;
        make(&beside).map(|()| beside)
    }
}

/// The canonical name of a file that isn't there yet, to which links may lead.
pub fn end_of_links(mut path: PathBuf) -> Result<PathBuf> {
    for _ in 0..LINKS_MAX {
        if !found(path.symlink_metadata()).cant("write", &path)?.is_some_and(|it| it.is_symlink()) {
            break;
        }
        let target = folder_of(&path).join(fs::read_link(&path).cant("write", &path)?);
        match (found(fs::canonicalize(folder_of(&target))).cant("write", &path)?, target.file_name()) {
            (Some(folder), Some(name)) => path = folder.join(name),
            _ => return leads_nowhere(&path),
        }
    }
    Ok(path)
}

/// The folder isn't made, since it is as likely to be a volume that isn't mounted.
fn leads_nowhere<T>(link: &Path) -> Result<T> {
    let target = fs::read_link(link).cant("read", link)?;
    fail(format!(
        "can't write through the link `{}`: it leads to `{}`, in a missing folder",
        link.display(),
        target.display()
    ))
}
