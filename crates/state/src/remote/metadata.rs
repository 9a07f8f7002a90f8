//! What Offshoot writes in an object's metadata.

use offshoot_graph::file::MODE_BITS;
use offshoot_graph::{FileHeader, FileKind};
use offshoot_s3::Metadata;

/// Names the run that wrote it, and the upload.
const STAMP: &str = "offshoot-upload";
const RUN_PREFIX: &str = "run.";
/// In octal.
const MODE: &str = "offshoot-mode";
/// Of the folders that it is in, in octal with `/` between them, ending with the innermost.
const FOLDER_MODES: &str = "offshoot-folder-modes";
/// All metadata must fit in 2 KiB.
const FOLDERS_MAX: usize = 256;
/// Nanoseconds since 1970.
const TIME: &str = "offshoot-time";

pub fn new_stamp(run_id: u64) -> String {
    format!("{RUN_PREFIX}{run_id:016x}.{:x}", offshoot_os::random_id())
}

/// For a rolling sink's file, which has the same on every attempt.
pub fn numbered_stamp(run_id: u64, sink: u64, index: u64, crc: u64) -> String {
    format!("{RUN_PREFIX}{run_id:016x}.{sink:x}-{index}-{crc:x}")
}

pub fn has_numbered_stamp(metadata: &Metadata) -> bool {
    stamp_of(metadata).and_then(|stamp| stamp.rsplit_once('.')).is_some_and(|(_, own)| own.contains('-'))
}

/// The index in such a stamp, if it is of this sink.
pub fn place_in_stream(metadata: &Metadata, sink: u64) -> Option<u64> {
    stamp_of(metadata)?.rsplit_once(&format!(".{sink:x}-"))?.1.split_once('-')?.0.parse().ok()
}

pub fn stamp_of(metadata: &Metadata) -> Option<&str> {
    metadata.get(STAMP).map(String::as_str)
}

pub fn without_stamp(metadata: &Metadata) -> Vec<(&String, &String)> {
    metadata.iter().filter(|(name, _)| *name != STAMP).collect()
}

/// The stamps of version 0.1 name no run.
pub fn run_of(metadata: &Metadata) -> Option<u64> {
    u64::from_str_radix(stamp_of(metadata)?.strip_prefix(RUN_PREFIX)?.split_once('.')?.0, 16).ok()
}

/// `header` is that of a file or a folder in a tree.
pub fn describe(stamp: &str, header: Option<&FileHeader>) -> Metadata {
    let mut metadata = Metadata::from([(STAMP.into(), stamp.into())]);
    let Some(header) = header else { return metadata };
    let octal = |mode: &Option<u32>| mode.map(|mode| format!("{mode:o}")).unwrap_or_default();
    let folders: Vec<_> = header.layout.folder_modes.iter().map(octal).collect();
    if folders.len() <= FOLDERS_MAX && folders.iter().any(|mode| !mode.is_empty()) {
        let unknown = header.path.iter().filter(|byte| **byte == b'/').count().saturating_sub(folders.len());
        metadata.insert(FOLDER_MODES.into(), folders.join("/") + &"/".repeat(unknown));
    }
    metadata.insert(MODE.into(), format!("{:o}", header.mode));
    metadata.extend(header.notes.time.map(|time| (TIME.into(), time.to_string())));
    metadata
}

/// An object that says nothing is a plain file. `path` may start in another folder than it was written from.
pub fn header_of(path: String, kind: FileKind, metadata: &Metadata) -> FileHeader {
    let mode = |text: &str| u32::from_str_radix(text, 8).ok().map(|mode| mode & MODE_BITS);
    let depth = path.matches('/').count();
    let mut header = FileHeader { kind, ..FileHeader::plain(path) };
    header.mode = metadata.get(MODE).and_then(|text| mode(text)).unwrap_or(header.mode);
    header.notes.time = metadata.get(TIME).and_then(|text| text.parse().ok());
    if let Some(folders) = metadata.get(FOLDER_MODES) {
        header.layout.folder_modes = folders.rsplit('/').map(mode).chain(std::iter::repeat(None)).take(depth).collect();
        header.layout.folder_modes.reverse();
    }
    header
}
