//! Bytes that a treatment keeps for later, which move to the engine's disk when memory is short.

use super::{scratch_fault, state};
use bytes::Bytes;
use offshoot_treatment::{Fault, Memory};
use std::fs::File;
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::ops::Range;
use std::path::Path;
use tempfile::{NamedTempFile, TempPath};

/// First in, first out. The oldest bytes are those on disk.
#[derive(Default)]
pub struct Pile {
    /// The file isn't kept open, since an engine may have more piles than descriptors. The range is never empty.
    on_disk: Option<(TempPath, Range<u64>)>,
    in_memory: Vec<u8>,
    /// How much of `in_memory` has been taken.
    taken: usize,
}

impl From<Vec<u8>> for Pile {
    fn from(in_memory: Vec<u8>) -> Self {
        Self { on_disk: None, in_memory, taken: 0 }
    }
}

impl Pile {
    #[inline]
    pub fn len(&self) -> usize {
        self.disk_bytes() + self.in_memory.len() - self.taken
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    #[inline]
    fn disk_bytes(&self) -> usize {
        self.on_disk.as_ref().map_or(0, |(_, range)| (range.end - range.start) as usize)
    }

    /// The place to add to.
    #[inline]
    pub fn end(&mut self) -> &mut Vec<u8> {
        &mut self.in_memory
    }

    /// Adds to what may grow without bound, and so mostly waits on disk.
    pub fn add_to_body(&mut self, data: &[u8], scratch: &Path) -> Result<(), Fault> {
        const BODY_BYTES_IN_MEMORY_MAX: usize = 1 << 20;
        self.in_memory.extend_from_slice(data);
        if self.in_memory.len() > BODY_BYTES_IN_MEMORY_MAX { self.shed(scratch) } else { Ok(()) }
    }

    /// All that it holds, which comes back to memory for that.
    pub fn load(&mut self) -> Result<&mut Vec<u8>, Fault> {
        if self.on_disk.is_some() || self.taken > 0 {
            let mut all = Vec::with_capacity(self.len());
            self.read_from_disk(usize::MAX, &mut all).map_err(scratch_fault)?;
            all.extend_from_slice(&self.in_memory[self.taken..]);
            *self = all.into();
        }
        Ok(&mut self.in_memory)
    }

    pub fn take_all(&mut self) -> Result<Vec<u8>, Fault> {
        self.load().map(std::mem::take)
    }

    /// Takes some of the oldest bytes. They share no allocation with the rest.
    pub fn take(&mut self, bytes_max: usize) -> Result<Vec<u8>, Fault> {
        let mut part = Vec::new();
        if self.len() <= bytes_max {
            part = self.take_all()?;
            part.shrink_to_fit();
        } else if self.on_disk.is_some() {
            self.read_from_disk(bytes_max, &mut part).map_err(scratch_fault)?;
        } else {
            part.extend_from_slice(&self.in_memory[self.taken..][..bytes_max]);
            self.taken += bytes_max;
        }
        Ok(part)
    }

    /// A copy of up to `length` bytes from `offset`, for one from which nothing is taken. It stops where the disk's end.
    pub fn read_at(&self, offset: usize, length: usize) -> Result<Vec<u8>, Fault> {
        let Some((path, _)) = self.on_disk.as_ref().filter(|_| offset < self.disk_bytes()) else {
            let rest = &self.in_memory[offset - self.disk_bytes()..];
            return Ok(rest[..length.min(rest.len())].into());
        };
        let mut part = vec![0; length.min(self.disk_bytes() - offset)];
        let read = File::open(path).and_then(|mut file| {
            file.seek(SeekFrom::Start(offset as u64))?;
            file.read_exact(&mut part)
        });
        read.map(|()| part).map_err(scratch_fault)
    }

    fn read_from_disk(&mut self, bytes_max: usize, into: &mut Vec<u8>) -> io::Result<()> {
        let length = self.disk_bytes().min(bytes_max);
        let Some((path, range)) = &mut self.on_disk else { return Ok(()) };
        let mut file = File::open(path)?;
        file.seek(SeekFrom::Start(range.start))?;
        into.reserve_exact(length);
        into.resize(length, 0);
        file.read_exact(into)?;
        range.start += length as u64;
        self.on_disk.take_if(|(_, range)| range.is_empty());
        Ok(())
    }

    /// Its bytes for a saved state, if they are few and at hand.
    pub fn small(&self) -> Option<Bytes> {
        state::small(&self.in_memory[self.taken..]).filter(|_| self.on_disk.is_none())
    }

    /// For a step that adds `added` bytes, or takes some.
    pub fn memory(&self, added: usize) -> Memory {
        let (length, capacity) = (self.in_memory.len() + added, self.in_memory.capacity());
        let working = if length > capacity { length.max(2 * capacity) } else { 0 };
        Memory { sheddable: capacity, working, ..Memory::default() }
    }

    /// For a step that may also load it.
    pub fn memory_to_load(&self, added: usize) -> Memory {
        let working = if self.on_disk.is_some() { self.len() + added } else { 0 };
        self.memory(added) + Memory { working, ..Memory::default() }
    }

    pub fn shed(&mut self, scratch: &Path) -> Result<(), Fault> {
        self.write_to_disk(scratch).map_err(scratch_fault)?;
        (self.in_memory, self.taken) = (Vec::new(), 0);
        Ok(())
    }

    fn write_to_disk(&mut self, scratch: &Path) -> io::Result<()> {
        let rest = &self.in_memory[self.taken..];
        if rest.is_empty() {
            return Ok(());
        }
        let (path, range) = match &mut self.on_disk {
            Some(on_disk) => on_disk,
            none => none.insert((NamedTempFile::new_in(scratch)?.into_temp_path(), 0..0)),
        };
        File::options().append(true).open(path)?.write_all(rest)?;
        range.end += rest.len() as u64;
        Ok(())
    }
}
