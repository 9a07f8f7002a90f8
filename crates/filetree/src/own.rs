//! Recognises Offshoot's own folders, whichever process made them. No wildcard goes into one, since they hold tokens,
//! saved input and other runs' outputs.
//!
//! A folder is known by its name or by what it holds, so nothing has to be told where they are.

use crate::wildcard;
use std::path::Path;
use std::{fs, io};

/// The file that [`mark_own`] leaves.
const MARK: &str = ".offshoot-folder";
/// The one that [`mark_service_data`] leaves.
const SERVICE_MARK: &str = ".offshoot.service";

/// The default place of everything, and what any run has staged or runs commands in.
const NAMES: [&[u8]; 2] = [b".offshoot", b"*offshoot-????????????????-????????????????"];

/// A kind of folder.
pub(crate) struct Kind {
    /// It has all of these.
    signs: &'static [&'static str],
    /// How the first of them starts.
    start: &'static [u8],
    /// What is Offshoot's in it. A user may keep files beside these, as with `--state .`, and name the folder in a glob.
    entries: &'static [&'static str],
}

const RUN: &[&str] = &[
    "journal*",
    "ledger",
    "lock",
    "data",
    "finished-1",
    "checkpoints-1",
    "scratch",
    "control.*",
    "outcome.*",
    "commands.log*",
    "events.jsonl*",
];

const SERVICE: &[&str] = &["queue.db*", "runs", "uploads", "engines", "*token*", "*lock", "*.pem", SERVICE_MARK];

const KINDS: [Kind; 8] = [
    Kind { signs: &[MARK], start: b"", entries: &["*"] },
    Kind { signs: &["journal", "lock"], start: b"offshoot log ", entries: RUN },
    // The local part of a state in object storage, while it runs and afterwards.
    Kind { signs: &["control.json", "commands.log"], start: br#"{"version":1,"address":"#, entries: RUN },
    Kind { signs: &["outcome.json", "commands.log"], start: br#"{"version":1,"time":"#, entries: RUN },
    Kind { signs: &["outcome.json", "commands.log"], start: br#"{"version":1,"status":"#, entries: RUN },
    Kind { signs: &[SERVICE_MARK], start: b"", entries: SERVICE },
    // A service's data that this release has yet to open, and so to mark.
    Kind { signs: &["queue.db", "runs", "lock", "token"], start: b"", entries: SERVICE },
    Kind { signs: &["queue.db", "runs", "lock", "orchestrator.token"], start: b"", entries: SERVICE },
];

/// Makes a folder for this user only, if it is missing, and marks all of it as Offshoot's own.
pub fn mark_own(folder: &Path) -> io::Result<()> {
    offshoot_os::create_private_dir(folder)?;
    fs::write(folder.join(MARK), "")
}

/// Whether the folder has nothing but what [`mark_own`] leaves, if that.
pub fn holds_only_mark(folder: &Path) -> bool {
    fs::read_dir(folder).is_ok_and(|mut entries| entries.all(|entry| entry.is_ok_and(|it| it.file_name() == MARK)))
}

/// Marks what a service keeps in this folder as Offshoot's own. The user may have other files there.
pub fn mark_service_data(folder: &Path) -> io::Result<()> {
    fs::write(folder.join(SERVICE_MARK), "")
}

/// Whether a walk that comes upon this path passes it over.
pub fn is_own(path: &Path) -> bool {
    let name = offshoot_os::os_str_bytes(path.file_name().unwrap_or_default());
    is_own_name(name) || kind_of(path).is_some() || path.parent().and_then(kind_of).is_some_and(|kind| kind.has(name))
}

pub fn is_own_name(name: &[u8]) -> bool {
    let has_the_word = name.len() >= NAMES[0].len() && name.windows(8).any(|part| part == b"offshoot");
    has_the_word && NAMES.iter().any(|pattern| wildcard::matches(pattern, name))
}

/// Whether a folder that has this entry may be one of Offshoot's. Only then is it worth asking [`kind_of`].
pub(crate) fn is_sign(name: &[u8]) -> bool {
    KINDS.iter().any(|kind| kind.signs[0].as_bytes() == name)
}

pub(crate) fn kind_of(folder: &Path) -> Option<&'static Kind> {
    KINDS.iter().find(|kind| {
        let first = folder.join(kind.signs[0]);
        // One that can't be read is another user's, and private.
        let starts_right = || {
            let start = fs::File::open(&first).and_then(|file| offshoot_os::read_at(&file, 0, kind.start.len()));
            start.map_or(true, |start| start == kind.start)
        };
        first.symlink_metadata().is_ok_and(|first| first.is_file())
            && kind.signs[1..].iter().all(|name| folder.join(name).symlink_metadata().is_ok())
            && starts_right()
    })
}

impl Kind {
    pub fn has(&self, name: &[u8]) -> bool {
        self.entries.iter().any(|pattern| wildcard::matches(pattern.as_bytes(), name))
    }
}
