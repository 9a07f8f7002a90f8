//! The bytes of `stdout` that are acknowledged and not yet printed. None is given out before its checksum has been seen to
//! lead to the acknowledged one.
//!
//! Segments go once they are printed. The checksum of those is in the name of an empty file beside the rest, the *anchor*.

use crate::root::SinkRoot;
use offshoot_state::error::{Result, fail};
use offshoot_state::folder::open_private;
use offshoot_state::prefix::Prefix;
use offshoot_state::staging::{SEGMENT_BYTES, Segments};
use std::collections::VecDeque;
use std::ops::Range;
use std::path::{Path, PathBuf};

/// It divides a segment.
const STEP_BYTES: u64 = 64 << 10;

pub struct Backlog {
    segments: Segments,
    /// True prefixes of the stream, at most a step apart.
    checked: VecDeque<Prefix>,
}

fn anchors(folder: &Path) -> impl Iterator<Item = (Prefix, PathBuf)> {
    folder.read_dir().into_iter().flatten().flatten().filter_map(|entry| {
        let name = entry.file_name();
        let (len, crc) = name.to_str()?.split_once('-')?;
        Some((Prefix { len: len.parse().ok()?, crc: crc.parse().ok()? }, entry.path()))
    })
}

fn damaged<T>() -> Result<T> {
    fail("acknowledged bytes of `stdout` are damaged in the state folder. Restore it, or start a new run")
}

impl Backlog {
    pub fn new(root: &SinkRoot, sink: u64) -> Self {
        Self { segments: Segments::new(root, sink), checked: VecDeque::new() }
    }

    /// No range starts before an earlier one.
    pub fn read(&mut self, range: Range<u64>, acknowledged: Prefix) -> Result<Vec<u8>> {
        if self.checked.back().is_none_or(|last| last.len < range.end) {
            self.check_up_to(acknowledged, range.start)?;
        }
        self.checked.drain(..self.checked.partition_point(|it| it.len <= range.start).saturating_sub(1));
        let (first, last) = (self.checked[0], self.checked[self.checked.partition_point(|it| it.len < range.end)]);
        let start = first.len.min(range.start);
        let mut block = self.read_whole(start..last.len)?;
        if first.then(&block[(first.len - start) as usize..]) != last {
            return damaged();
        }
        block.truncate((range.end - start) as usize);
        block.drain(..(range.start - start) as usize);
        Ok(block)
    }

    /// For what an earlier root turns out to have printed.
    pub fn skip(mut self, printed: Range<u64>, acknowledged: Prefix) -> Result<()> {
        if printed.start / SEGMENT_BYTES < printed.end / SEGMENT_BYTES {
            self.check_up_to(acknowledged, printed.end)?;
        }
        self.trim(printed);
        Ok(())
    }

    pub fn trim(&mut self, printed: Range<u64>) {
        let (kept_from, folder) = (printed.end - printed.end % SEGMENT_BYTES, &self.segments.path);
        if kept_from > printed.start
            && let Some(Prefix { len, crc }) = self.checked.iter().find(|it| it.len == kept_from)
        {
            _ = open_private(&folder.join(format!("{len}-{crc}")));
            anchors(folder).filter(|(old, _)| old.len != *len).for_each(|(_, path)| _ = std::fs::remove_file(path));
        }
        self.segments.trim(printed);
    }

    fn check_up_to(&mut self, acknowledged: Prefix, printed: u64) -> Result<()> {
        if self.checked.is_empty() {
            let kept = self.segments.start()?..=printed;
            let mut anchors = anchors(&self.segments.path).map(|(it, _)| it).chain([Prefix::default()]);
            // Earlier releases left no anchor. Nor does object storage keep one, but its objects have checksums.
            let first = anchors.find(|it| kept.contains(&it.len) && printed < acknowledged.len);
            self.checked.push_back(first.unwrap_or(acknowledged));
        }
        let mut at = self.checked[self.checked.len() - 1];
        while at.len < acknowledged.len {
            at = at.then(&self.read_whole(at.len..(at.len + 1).next_multiple_of(STEP_BYTES).min(acknowledged.len))?);
            self.checked.push_back(at);
        }
        if at == acknowledged { Ok(()) } else { damaged() }
    }

    fn read_whole(&mut self, range: Range<u64>) -> Result<Vec<u8>> {
        let length = (range.end - range.start) as usize;
        let block = self.segments.read(range.start, length)?;
        if block.len() < length {
            fail("acknowledged bytes of `stdout` are missing from the state folder")
        } else {
            Ok(block)
        }
    }
}
