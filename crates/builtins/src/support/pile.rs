//! Bytes that a treatment keeps for later, which move to the engine's disk when memory is short.

use super::checked_file::CheckedFile;
use super::{scratch_fault, state};
use bytes::Bytes;
use offshoot_treatment::{Fault, Memory};
use std::io;
use std::path::Path;

/// First in, first out. The oldest bytes are those on disk.
#[derive(Default)]
pub struct Pile {
    /// With how much of it has been taken, which is never all.
    on_disk: Option<(CheckedFile, usize)>,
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
        self.on_disk.as_ref().map_or(0, |(file, taken)| file.len() - taken)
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
        let Some((file, _)) = self.on_disk.as_ref().filter(|_| offset < self.disk_bytes()) else {
            let rest = &self.in_memory[offset - self.disk_bytes()..];
            return Ok(rest[..length.min(rest.len())].into());
        };
        let mut part = vec![0; length.min(self.disk_bytes() - offset)];
        file.read_exact_at(offset, &mut part).map(|()| part).map_err(scratch_fault)
    }

    fn read_from_disk(&mut self, bytes_max: usize, into: &mut Vec<u8>) -> io::Result<()> {
        let length = self.disk_bytes().min(bytes_max);
        let Some((file, taken)) = &mut self.on_disk else { return Ok(()) };
        into.reserve_exact(length);
        into.resize(length, 0);
        file.read_exact_at(*taken, into)?;
        *taken += length;
        self.on_disk.take_if(|(file, taken)| *taken == file.len());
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
        let (file, _) = match &mut self.on_disk {
            Some(on_disk) => on_disk,
            none => none.insert((CheckedFile::new(scratch)?, 0)),
        };
        file.append(rest)
    }
}

#[test]
fn a_pile_gives_back_what_it_was_given_or_fails() {
    let mut random = fastrand::Rng::with_seed(1);
    for _ in 0..50 {
        let (scratch, mut pile, mut all) = (tempfile::tempdir().unwrap(), Pile::default(), Vec::new());
        for length in [4096, random.usize(1..9000), random.usize(..9000)] {
            let part = Vec::from_iter((0..length).map(|_| random.u8(..)));
            pile.end().extend(&part);
            pile.shed(scratch.path()).unwrap();
            all.extend(part);
            let offset = random.usize(..all.len());
            assert_eq!(pile.read_at(offset, usize::MAX).unwrap(), all[offset..]);
        }
        let path = scratch.path().read_dir().unwrap().next().unwrap().unwrap().path();
        let mut stored = std::fs::read(&path).unwrap();
        *random.choice(&mut stored).unwrap() ^= 8;
        std::fs::write(path, stored).unwrap();
        assert!(pile.take_all().is_err());
    }
}
