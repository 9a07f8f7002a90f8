//! Gives the files of each [`Burst`] rising times, as the cache's key takes them to have.

use offshoot_graph::{Burst, FileHeader, FileTime, Piece, TIME_STEP_NS};
use offshoot_os::{file_identity, path_from_bytes, set_modified};
use std::collections::HashMap;
use std::fs::File;
use std::io::{self, BufRead, BufReader, BufWriter, Seek};
use std::path::PathBuf;

/// A file's origin, path and time, and the time that it gets if its origin turns out to be a burst.
type Tied = (u64, Vec<u8>, FileTime, FileTime);

pub struct Untying {
    work: PathBuf,
    temporary: PathBuf,
    /// With the time that the last file would get.
    origins: HashMap<u64, (Burst, Option<FileTime>)>,
    tied: Option<BufWriter<File>>,
}

impl Untying {
    pub fn new(work: PathBuf, temporary: PathBuf) -> Self {
        Self { work, temporary, origins: HashMap::new(), tied: None }
    }

    pub fn note(&mut self, piece: &Piece) -> io::Result<()> {
        let Piece::FileStart(header) = piece else { return Ok(()) };
        let header = FileHeader::decode(header);
        let (burst, last) = self.origins.entry(header.notes.origin).or_default();
        burst.add(&header);
        let Some(time) = header.notes.time.filter(|_| !burst.is_broken()) else { return Ok(()) };
        let untied = *last.insert(last.map_or(time, |last| time.max(last.saturating_add(TIME_STEP_NS))));
        if untied == time {
            return Ok(());
        }
        let list = match &mut self.tied {
            Some(list) => list,
            none => none.insert(BufWriter::new(tempfile::tempfile_in(&self.temporary)?)),
        };
        super::records::write::<Tied>(list, &(header.notes.origin, header.path.into(), time, untied))
    }

    /// Call it once the files are laid out.
    pub fn finish(self) -> io::Result<()> {
        let Some(list) = self.tied else { return Ok(()) };
        let mut list = BufReader::new(list.into_inner()?);
        list.rewind()?;
        while !list.fill_buf()?.is_empty() {
            let (origin, path, time, untied): Tied = super::records::read(&mut list)?;
            let path = self.work.join(path_from_bytes(&path));
            // Another origin's file may have taken its place.
            let is_there = || path.symlink_metadata().is_ok_and(|file| file_identity(&file).modified_ns == time);
            if self.origins[&origin].0.holds() && is_there() {
                set_modified(&path, untied)?;
            }
        }
        Ok(())
    }
}
