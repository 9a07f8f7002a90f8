//! What the sources and sinks of the root engine share.

use crate::claims::Claims;
use crate::error::{Context, Result, fail, found};
use crate::folder::Folder;
use crate::journal::{Header, Journal};
use crate::sinks::{Printer, SinkState, Sinks};
use crate::sources::{Identities, Intake};
use crate::store::{Observer, OutputEvent};
use crate::syncs::Syncs;
use offshoot_os::{path_from_bytes, watch_disk_of};
use parking_lot::Mutex;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

pub struct Root {
    pub folder: Arc<Folder>,
    pub journal: Arc<Journal>,
    pub run_id: u64,
    pub created_ns: i64,
    pub incarnation: u32,
    base: PathBuf,
    pub observer: Observer,
    pub claims: Mutex<Claims>,
    pub identities: Mutex<Identities>,
    pub sinks: Mutex<Sinks>,
    /// New folders, which the next commit makes durable.
    pub unsynced: Mutex<Syncs>,
    pub stdin: Arc<Intake>,
    pub stdout: Arc<Printer>,
}

impl Root {
    pub fn new(folder: Arc<Folder>, journal: Journal, header: &Header, incarnation: u32, observer: Observer) -> Self {
        watch_disk_of(&folder.path);
        Self {
            journal: Arc::new(journal),
            run_id: header.run_id,
            created_ns: header.created_ns,
            incarnation,
            base: path_from_bytes(&header.base),
            observer,
            claims: Mutex::new(Claims::new(&folder.path)),
            identities: Mutex::new(Identities::new(&folder.path)),
            sinks: Mutex::new(Sinks::new(&folder.path)),
            folder,
            unsynced: Mutex::default(),
            stdin: Arc::default(),
            stdout: Arc::default(),
        }
    }

    /// A path as the program gave it, made absolute.
    pub fn locate(&self, path: &[u8]) -> PathBuf {
        self.base.join(path_from_bytes(path))
    }

    /// Makes a folder and its missing parents, and gives its canonical path.
    pub fn make_folder(&self, folder: &Path) -> Result<PathBuf> {
        let canonical = match found(fs::canonicalize(folder)).cant("open the folder", folder)? {
            Some(canonical) => canonical,
            None => {
                let missing = folder.ancestors().take_while(|folder| !folder.exists()).count();
                fs::create_dir_all(folder).cant("make the folder", folder)?;
                folder.ancestors().take(missing).for_each(|made| self.unsynced.lock().name(made));
                fs::canonicalize(folder).cant("open the folder", folder)?
            }
        };
        watch_disk_of(&canonical);
        Ok(canonical)
    }

    /// The canonical path of an output file, whose folder is made. Like a shell, it writes through a link.
    pub fn locate_output(&self, given: &[u8]) -> Result<PathBuf> {
        let path = self.locate(given);
        let is_named = !matches!(given.rsplit(|byte| *byte == b'/').next(), Some(b"" | b"." | b".."));
        let (true, Some(folder), Some(name)) = (is_named, path.parent(), path.file_name()) else {
            return fail(format!("can't write `{}`: it isn't the name of a file", String::from_utf8_lossy(given)));
        };
        let path = self.make_folder(folder)?.join(name);
        match found(fs::metadata(&path)).cant("write", &path)? {
            None => Ok(path),
            Some(metadata) if metadata.is_file() => fs::canonicalize(&path).cant("write", &path),
            Some(metadata) if metadata.is_dir() => fail(format!("can't write `{}`: it is a folder", path.display())),
            Some(_) => fail(format!("can't write `{}`: it is a device or a pipe. Use `stdout()`", path.display())),
        }
    }

    pub fn check_outside_record(&self, path: &Path) -> Result<()> {
        if self.folder.owns(path) {
            return fail(format!("can't write `{}`: the run keeps its own record there", path.display()));
        }
        Ok(())
    }

    pub fn report_progress(&self, state: &SinkState) {
        if let Some(path) = state.shown_path() {
            (self.observer)(OutputEvent::Progress { path, bytes: state.received.len });
        }
    }

    /// What every name that this run stages under contains.
    pub fn staging_tag(&self) -> String {
        format!(".offshoot-{:016x}-", self.run_id)
    }

    /// A hidden folder in `dir`, for a sink to stage in.
    pub fn staging_in(&self, dir: &Path, sink: u64) -> PathBuf {
        dir.join(format!("{}{sink:016x}", self.staging_tag()))
    }

    /// A hidden name beside `path`, for a sink to stage under.
    pub fn staging_beside(&self, path: &Path, sink: u64) -> PathBuf {
        const NAME_CHARS_MAX: usize = 48;
        let name: String =
            path.file_name().unwrap_or_default().to_string_lossy().chars().take(NAME_CHARS_MAX).collect();
        path.with_file_name(format!(".{name}{}{sink:016x}", self.staging_tag()))
    }
}
