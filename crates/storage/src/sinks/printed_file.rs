//! A standard output that is a file, in which a resumed root can see what the last one printed but didn't journal.

use crate::encoding::key_of;
use crate::prefix::block_length;
use crate::staging::Segments;
use offshoot_os::{file_identity, read_at};
use serde::{Deserialize, Serialize};
use std::fs::File;
use std::io;
use std::ops::Range;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct PrintedFile {
    file: u64,
    /// What makes an offset in the stream into one in the file, with wrapping.
    shift: u64,
}

impl PrintedFile {
    /// Of a file whose end is at this offset in the stream.
    pub fn new(file: &File, offset: u64) -> io::Result<Self> {
        let identity = file_identity(&file.metadata()?);
        Ok(Self { file: key_of(&(identity.device, identity.inode)), shift: identity.size.wrapping_sub(offset) })
    }

    /// The offset in `doubtful` up to which standard output holds the stream, if it is this file and ends there.
    pub fn end_within(self, doubtful: Range<u64>, segments: &mut Segments) -> Option<u64> {
        let now = Self::new(&offshoot_os::file_behind(io::stdout())?, 0).ok().filter(|now| now.file == self.file)?;
        let end =
            Some(now.shift.wrapping_sub(self.shift)).filter(|end| (doubtful.start..=doubtful.end).contains(end))?;
        let (file, mut offset) = (offshoot_os::reopen_stdout().ok()?, doubtful.start);
        while offset < end {
            let length = block_length(offset, end);
            let printed = read_at(&file, offset.wrapping_add(self.shift), length).ok()?;
            if printed.len() < length || printed != segments.read(offset, length).ok()? {
                return None;
            }
            offset += length as u64;
        }
        file.sync_data().ok().map(|()| end)
    }
}
