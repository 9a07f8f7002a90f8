//! Carries the modes of a command's `files` to those that it keeps, on a system whose files have none.

use crate::runner::lock;
use bytes::Bytes;
use offshoot_graph::{FileHeader, FileKind, Piece};
use std::collections::HashMap;
use std::sync::Mutex;

/// The one bit that such a system has.
const WRITABLE: u32 = 0o200;

#[derive(Default)]
pub struct Modes(Mutex<HashMap<Bytes, (FileKind, u32)>>);

impl Modes {
    pub fn note(&self, pieces: &[Piece]) {
        for piece in pieces.iter().filter(|_| !offshoot_os::HAS_MODES) {
            if let Piece::FileStart(header) = piece {
                let header = FileHeader::decode(header);
                lock(&self.0).insert(header.path, (header.kind, header.mode));
            }
        }
    }

    /// A file has the mode that was laid out under its path, unless the command has changed whether it is read-only.
    pub fn restore(&self, header: &mut FileHeader) {
        let given = lock(&self.0).get(&header.path).copied();
        if let Some((_, mode)) =
            given.filter(|&(kind, mode)| kind == header.kind && (mode ^ header.mode) & WRITABLE == 0)
        {
            header.mode = mode;
        }
    }
}
