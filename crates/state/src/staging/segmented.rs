//! Staged bytes in the state folder. They are kept in numbered segments, so that the first can be removed once they
//! have been published.

use crate::error::{Context, Result, found};
use crate::folder::{DATA, Folder, open_private};
use crate::prefix::{Checkpoints, Prefix};
use crate::root::Root;
use crate::syncs::Syncs;
use crate::watches::{unwatch, watch_file};
use offshoot_os::{create_private_dir, read_at, start_writeback, write_at};
use std::fs::{self, File};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;

/// Up to this much is kept after it has been published, outside the quota.
pub const SEGMENT_BYTES: u64 = 4 << 20;

pub fn segments_path(state_folder: &Path, sink: u64) -> PathBuf {
    state_folder.join(DATA).join(format!("{sink:016x}"))
}

/// From the start of the first segment in a folder to the end of the last.
fn extent(path: &Path) -> Result<Range<u64>> {
    let entries = found(fs::read_dir(path)).cant("read", path)?.into_iter().flatten();
    let names: Vec<_> = entries.map(|entry| Ok(entry.cant("read", path)?.file_name())).collect::<Result<_>>()?;
    let indexes: Vec<u64> = names.iter().filter_map(|name| name.to_str()?.parse().ok()).collect();
    let (Some(first), Some(last)) = (indexes.iter().min(), indexes.iter().max()) else { return Ok(0..0) };
    Ok(first * SEGMENT_BYTES..last * SEGMENT_BYTES + size_of(&path.join(last.to_string()))?)
}

/// A missing segment holds nothing.
fn size_of(segment: &Path) -> Result<u64> {
    Ok(found(fs::metadata(segment)).cant("read", segment)?.map_or(0, |file| file.len()))
}

/// How much of a sink's first `len` bytes has been removed by [`Segments::trim`].
pub fn trimmed_below(state_folder: &Path, sink: u64, len: u64) -> Result<u64> {
    let (kept, whole_segments) = (extent(&segments_path(state_folder, sink))?, len - len % SEGMENT_BYTES);
    Ok(if kept.is_empty() { whole_segments } else { kept.start.min(whole_segments) })
}

/// `open` is the segment that was last read, by its number.
pub fn read_segments(path: &Path, open: &mut Option<(u64, File)>, offset: u64, length: usize) -> Result<Vec<u8>> {
    let mut data = Vec::new();
    for (index, range) in split(offset..offset + length as u64) {
        if open.as_ref().is_none_or(|(known, _)| *known != index) {
            *open = found(File::open(path.join(index.to_string()))).cant("read", path)?.map(|file| (index, file));
        }
        let Some((_, file)) = open else { break };
        let wanted = (range.end - range.start) as usize;
        let part = read_at(file, range.start, wanted).cant("read", path)?;
        let is_short = part.len() < wanted;
        if data.is_empty() {
            data = part
        } else {
            data.extend(part)
        }
        if is_short {
            break;
        }
    }
    Ok(data)
}

/// Reads and trims the segments, which may be written at the same time.
pub struct Segments {
    folder: Arc<Folder>,
    sink: u64,
    pub path: PathBuf,
    open: Option<(u64, File)>,
}

impl Segments {
    pub fn new(root: &Root, sink: u64) -> Self {
        Self { folder: root.folder.clone(), sink, path: segments_path(&root.folder.path, sink), open: None }
    }

    fn segment(&self, index: u64) -> PathBuf {
        self.path.join(index.to_string())
    }

    /// Fewer bytes than `length` mean that the rest is missing.
    pub fn read(&mut self, offset: u64, length: usize) -> Result<Vec<u8>> {
        read_segments(&self.path, &mut self.open, offset, length)
    }

    /// Removes the segments that publishing `range` has finished with.
    pub fn trim(&mut self, range: Range<u64>) {
        self.folder.quota.excuse(self.sink, range.end % SEGMENT_BYTES);
        (range.start / SEGMENT_BYTES..range.end / SEGMENT_BYTES).for_each(|index| self.remove(index));
    }

    /// Removes the segments that end at or before `offset`.
    pub fn trim_below(&mut self, offset: u64) -> Result<()> {
        (self.start()? / SEGMENT_BYTES..offset / SEGMENT_BYTES).for_each(|index| self.remove(index));
        Ok(())
    }

    /// Each segment that has bytes from `offset` on, with where they start in it.
    pub fn parts_from(&self, offset: u64) -> Result<impl Iterator<Item = (PathBuf, u64)>> {
        Ok(split(offset..extent(&self.path)?.end).map(|(index, within)| (self.segment(index), within.start)))
    }

    /// Of the first segment that is left.
    pub fn start(&self) -> Result<u64> {
        Ok(extent(&self.path)?.start)
    }

    fn remove(&mut self, index: u64) {
        self.open = None;
        unwatch(&self.segment(index));
        self.folder.remove_stream_data(&self.segment(index));
    }
}

pub struct Segmented {
    pub segments: Segments,
    known: Checkpoints,
    writing: Option<(u64, File)>,
}

impl Segmented {
    pub fn new(root: &Root, sink: u64) -> Self {
        Self { segments: Segments::new(root, sink), known: Checkpoints::default(), writing: None }
    }

    /// Whether it holds what leads from `acknowledged` to `prefix`.
    pub fn holds(&mut self, acknowledged: Prefix, prefix: Prefix) -> Result<bool> {
        self.known.start_at(acknowledged);
        self.segments.open = None;
        for (index, range) in split(acknowledged.len..prefix.len) {
            if size_of(&self.segments.segment(index))? < range.end {
                return Ok(false);
            }
        }
        self.known.holds(prefix, |offset, length| self.segments.read(offset, length))
    }

    pub fn remember(&mut self, prefix: Prefix, was_saved: bool) {
        self.known.advance(prefix, was_saved);
    }

    /// Drops what follows `prefix`, if it holds that.
    pub fn rewind(&mut self, acknowledged: Prefix, prefix: Prefix) -> Result<bool> {
        Ok(self.holds(acknowledged, prefix)? && self.truncate(prefix.len).map(|()| true)?)
    }

    fn truncate(&mut self, len: u64) -> Result<()> {
        self.close();
        self.known.truncate(len);
        for (index, range) in split(len..extent(&self.segments.path)?.end).rev() {
            let path = self.segments.segment(index);
            if range.start == 0 {
                self.segments.remove(index);
            } else if let Some(size) = Some(size_of(&path)?).filter(|size| *size > range.start) {
                open_private(&path)?.set_len(range.start).cant("write", &path)?;
                self.segments.folder.quota.release(size - range.start);
            }
        }
        Ok(())
    }

    pub fn write(&mut self, offset: u64, mut data: &[u8]) -> Result<()> {
        self.segments.folder.quota.add(data.len() as u64);
        for (index, range) in split(offset..offset + data.len() as u64) {
            let path = self.segments.segment(index);
            let (_, file) = match &self.writing {
                Some(open) if open.0 == index => open,
                _ => {
                    create_private_dir(&self.segments.path).cant("make the folder", &self.segments.path)?;
                    self.writing.insert((index, open_private(&path)?))
                }
            };
            let (part, rest) = data.split_at((range.end - range.start) as usize);
            write_at(file, range.start, part).cant("write", &path)?;
            if !self.segments.folder.is_mirrored() {
                watch_file(&path, file)?;
            }
            if range.end == SEGMENT_BYTES {
                start_writeback(file, 0, SEGMENT_BYTES);
            }
            data = rest;
        }
        Ok(())
    }

    /// Has what leads from `from` to `to` synced, if it holds that.
    pub fn prepare(&mut self, from: Prefix, to: Prefix, syncs: &mut Syncs) -> Result<bool> {
        let mut read_back = Checkpoints::default();
        read_back.start_at(from);
        if !self.holds(from, to)? || !read_back.holds(to, |offset, length| self.segments.read(offset, length))? {
            return Ok(false);
        }
        for (index, within) in split(from.len..to.len) {
            let path = self.segments.segment(index);
            // The local files of a mirrored folder are only a copy.
            if self.segments.folder.is_mirrored() {
                self.segments.folder.mirror(&path, within)?;
                continue;
            }
            syncs.content(&path);
            if within.start == 0 {
                path.ancestors().take(if index == 0 { 3 } else { 1 }).for_each(|made| syncs.name(made));
            }
        }
        Ok(true)
    }

    pub fn close(&mut self) {
        (self.writing, self.segments.open) = (None, None);
    }

    pub fn discard(&mut self) {
        let folder = self.segments.folder.clone();
        folder.quota.excuse(self.segments.sink, 0);
        let _ = folder.quota.while_freeing(|| self.truncate(0));
        let _ = fs::remove_dir_all(&self.segments.path);
    }
}

/// Each segment that `range` touches, with the range within it.
fn split(range: Range<u64>) -> impl DoubleEndedIterator<Item = (u64, Range<u64>)> {
    let indexes = if range.is_empty() { 0..0 } else { range.start / SEGMENT_BYTES..range.end.div_ceil(SEGMENT_BYTES) };
    indexes.map(move |index| {
        let start = index * SEGMENT_BYTES;
        (index, range.start.saturating_sub(start)..(range.end - start).min(SEGMENT_BYTES))
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::quota::Writing;

    #[test]
    fn removing_published_bytes_leaves_the_sinks_their_share_of_an_overfull_quota() {
        const MIB: u64 = 1 << 20;
        let removals: [fn(&mut Segmented); 2] = [|it| it.segments.trim(3 * MIB..4 * MIB), Segmented::discard];
        for remove in removals {
            let state = tempfile::tempdir().unwrap();
            let folder = Arc::new(Folder::lock(state.path()).unwrap());
            folder.quota.add(40 * MIB);
            folder.quota.set_limit(16 * MIB);
            folder.quota.set_patience(std::time::Duration::ZERO);
            folder.quota.note_followed(1, 0);
            let path = segments_path(&folder.path, 2);
            let segments = Segments { folder: folder.clone(), sink: 2, path, open: None };
            let mut sink = Segmented { segments, known: Checkpoints::default(), writing: None };
            sink.write(0, &vec![0; SEGMENT_BYTES as usize]).unwrap();
            sink.close();
            sink.segments.trim(0..3 * MIB);
            remove(&mut sink);
            folder.quota.add(4 * MIB);
            assert!(folder.quota.wait_for_room(Writing::Output, String::new, || Ok(())).is_ok());
        }
    }
}
