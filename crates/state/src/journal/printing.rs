//! What the journal says of how far standard output has come.

use crate::encoding::key_of;
use crate::prefix::BLOCK_BYTES;
use offshoot_os::{file_identity, read_at};
use serde::{Deserialize, Serialize};
use std::fs::File;
use std::io;
use std::ops::Range;

/// How far the journal's count of printed bytes can be trusted. The order of variants is part of the journal's format.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Piping {
    /// Nothing more goes to a pipe before the journal durably says so.
    Resting,
    /// Between two writes. Only the kernel of this boot is sure to have what was journalled later, and only if the witness
    /// hasn't changed since. The hash is of both.
    Paused {
        hash: Option<u64>,
    },
    Writing,
}

/// Sets its label apart from that of an output file.
pub const LABEL_KIND: u8 = 2;

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct PrintedFile {
    /// A hash of its inode. Its device may have another number after a restart.
    pub file: u64,
    /// What makes an offset in the stream into one in the file, with wrapping.
    pub shift: u64,
}

impl PrintedFile {
    /// Of a file whose end is at this offset in the stream.
    pub fn new(file: &File, offset: u64) -> io::Result<Self> {
        let identity = file_identity(&file.metadata()?);
        Ok(Self { file: key_of(&identity.inode), shift: identity.size.wrapping_sub(offset) })
    }

    /// The first place, from this one on, at which standard output has `bytes` as the stream's at `offset`.
    pub fn search(self, reader: &File, offset: u64, bytes: &[u8]) -> io::Result<Option<Self>> {
        let (mut from, length) = (offset.wrapping_add(self.shift), BLOCK_BYTES + bytes.len());
        loop {
            let held = read_at(reader, from, length)?;
            let found = memchr::memmem::find(&held, bytes);
            if found.is_some() || held.len() < length {
                return Ok(found.map(|at| Self { shift: (from + at as u64).wrapping_sub(offset), ..self }));
            }
            from += BLOCK_BYTES as u64;
        }
    }

    /// Says on the file that a run has printed all before `block`, which is next. Not every file can have a label.
    pub fn label(self, file: &File, run_id: u64, block: Range<u64>) {
        let words = [run_id, self.shift, block.end, block.start].map(u64::to_le_bytes);
        _ = offshoot_os::set_label(file, &[&[LABEL_KIND], words.as_flattened()].concat());
    }
}
