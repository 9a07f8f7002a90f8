//! A standard output that is a file, in which a resumed root can see what earlier ones printed beyond its journal's word.
//!
//! The journal names the file. The file also has a label of its own, for a state folder that is older than it. Both
//! are renewed whenever other programs' bytes have moved the stream's place in the file.

use crate::root::SinkRoot;
use bytes::Buf;
use offshoot_os::{file_identity, read_at};
use offshoot_state::claims::STDOUT_PATH;
use offshoot_state::encoding::key_of;
use offshoot_state::error::{Context, Result};
use offshoot_state::journal::printing::{LABEL_KIND, PrintedFile};
use offshoot_state::prefix::block_length;
use offshoot_state::resaving::save_again;
use offshoot_state::staging::Segments;
use std::fs::{self, File};
use std::io::{self, Seek, SeekFrom};
use std::ops::Range;
use std::path::Path;

const PAGE_BYTES: u64 = 4096;

/// What standard output holds where the stream would be, if an earlier root of the run has printed to that file.
pub struct Earlier {
    reader: File,
    pub place: PrintedFile,
    /// The offset in the stream at which the file ends. Another program may have added the last of it.
    pub end: u64,
    /// How much the run has printed, if the file's label says. Nothing is its own if that is another run's.
    pub labelled: Option<u64>,
    /// Of the stream, by the run's own label. All before it was printed, and nothing after it.
    last_write: Range<u64>,
}

impl Earlier {
    /// `None` unless the file goes on beyond the offset `printed`.
    pub fn find(run_id: u64, journalled: Option<PrintedFile>, printed: u64) -> Option<Self> {
        let identity = file_identity(&offshoot_os::file_behind(io::stdout())?.metadata().ok()?);
        let label = fs::canonicalize(STDOUT_PATH).and_then(|path| offshoot_os::label(&path)).ok().flatten();
        let read = |mut words: &[u8]| {
            let mut next = || words.try_get_u64_le().ok();
            let (is_ours, shift, end) = (next()? == run_id, next()?, next()?);
            // Up to 0.3.0 it had no start.
            Some((is_ours, shift, next().unwrap_or(0)..end))
        };
        let label = label.as_ref().and_then(|it| read(it.strip_prefix(&[LABEL_KIND])?));
        let labelled = label.as_ref().map(|(is_ours, _, write)| if *is_ours { write.end } else { 0 });
        let file = key_of(&identity.inode);
        // Earlier releases hashed the device too.
        let known = journalled.filter(|it| [file, key_of(&(identity.device, identity.inode))].contains(&it.file));
        let own = label.filter(|(is_ours, ..)| *is_ours).map(|(_, shift, write)| (shift, write));
        let (shift, last_write) = own.or(known.map(|it| (it.shift, 0..u64::MAX)))?;
        let end = printed + identity.size.checked_sub(printed.wrapping_add(shift)).filter(|more| *more > 0)?;
        let reader = offshoot_os::reopen_stdout().ok()?;
        Some(Self { reader, place: PrintedFile { file, shift }, end, labelled, last_write })
    }

    /// What the file has in the place of up to `length` bytes of the stream.
    pub fn read(&self, offset: u64, length: usize) -> Result<Vec<u8>> {
        let length = self.end.saturating_sub(offset).min(length as u64) as usize;
        read_at(&self.reader, offset.wrapping_add(self.place.shift), length).cant("read", Path::new("stdout"))
    }

    /// The offset in `doubtful` up to which the file holds the stream for good. Zeros that a power loss or a failed write
    /// has left in place of the rest are cut off.
    pub fn confirm(&self, doubtful: Range<u64>, segments: &mut Segments) -> Result<u64> {
        let (end, name) = (self.end.min(doubtful.end).min(self.last_write.end), Path::new("stdout"));
        let known = self.last_write.start.min(end).max(doubtful.start);
        let mut offset = known;
        save_again(Path::new(STDOUT_PATH), offset.wrapping_add(self.place.shift)).cant("write to", name)?;
        while offset < end {
            let length = block_length(offset, end);
            let (printed, staged) = (self.read(offset, length)?, segments.read(offset, length)?);
            let same = printed.iter().zip(&staged).take_while(|(printed, staged)| printed == staged).count();
            offset += same as u64;
            if same < length {
                let is_torn = printed.get(same) == Some(&0) && same < staged.len() && self.end <= doubtful.end;
                match offshoot_os::file_behind(io::stdout()).filter(|_| is_torn) {
                    Some(file) => cut(&file, offset.wrapping_add(self.place.shift)).cant("write to", name)?,
                    None => offset = self.own_part_before(offset).max(known),
                }
                break;
            }
        }
        self.reader.sync_data().cant("sync", name).map(|()| offset)
    }

    /// Whether the line that follows what is confirmed may have been printed, among other programs' bytes.
    pub fn may_have(&self, rest: Range<u64>, segments: &mut Segments) -> Result<bool> {
        let length = rest.end.min(self.last_write.end).saturating_sub(rest.start).min(PAGE_BYTES);
        let staged = segments.read(rest.start, length as usize)?;
        let Some(line) = staged.split_inclusive(|byte| *byte == b'\n').next() else { return Ok(false) };
        Ok(self.place.search(&self.reader, rest.start, line).cant("read", Path::new("stdout"))?.is_some())
    }

    /// How much of the stream is the run's own work, if another program's bytes differ from it at `offset`. Some of those
    /// may have matched by chance. A write that a kill has cut short ends with a page.
    fn own_part_before(&self, offset: u64) -> u64 {
        match self.labelled {
            Some(printed) if printed > offset => {
                offset.saturating_sub(offset.wrapping_add(self.place.shift) % PAGE_BYTES)
            }
            printed => printed.unwrap_or(0),
        }
    }
}

/// Drops the end of a file that is being printed to.
pub fn cut(mut file: &File, len: u64) -> io::Result<()> {
    file.set_len(len).and_then(|()| file.seek(SeekFrom::End(0))).map(drop)
}

/// How much is sure to be printed, if standard output is a file that may or may not have more of `doubtful`.
pub fn least_printed(
    root: &SinkRoot,
    sink: u64,
    file: Option<PrintedFile>,
    doubtful: Range<u64>,
) -> Result<Option<u64>> {
    let is_users = std::env::var_os(crate::own_stdout::OWN_STDOUT_VARIABLE).is_none();
    let Some(earlier) = Earlier::find(root.run_id, file, doubtful.start).filter(|_| is_users) else { return Ok(None) };
    let mut segments = Segments::new(root, sink);
    let least = earlier.confirm(doubtful.clone(), &mut segments)?;
    Ok(earlier.may_have(least..doubtful.end, &mut segments)?.then_some(least))
}
