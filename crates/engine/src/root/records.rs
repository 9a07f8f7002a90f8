//! The records of earlier incarnations, from when the journal is opened until the core replays them.

use std::io::{self, BufReader, BufWriter, Read, Seek, Write};
use std::path::Path;
use tempfile::SpooledTempFile;

/// More wait in a file with no name.
const BYTES_IN_MEMORY_MAX: usize = 4 << 20;

pub struct Records {
    /// Each record follows its length.
    file: io::Result<BufWriter<SpooledTempFile>>,
    count: usize,
}

impl Records {
    pub fn new(folder: &Path) -> Self {
        Self { file: Ok(BufWriter::new(tempfile::spooled_tempfile_in(BYTES_IN_MEMORY_MAX, folder))), count: 0 }
    }

    pub fn add(&mut self, record: &[u8]) {
        let Ok(file) = &mut self.file else { return };
        self.count += 1;
        if let Err(error) = file.write_all(&record.len().to_le_bytes()).and_then(|()| file.write_all(record)) {
            self.file = Err(error);
        }
    }

    pub fn read(self) -> io::Result<impl Iterator<Item = Result<Vec<u8>, String>>> {
        let mut file = BufReader::new(self.file?.into_inner()?);
        file.rewind()?;
        let mut next = move || -> io::Result<Vec<u8>> {
            let mut length = [0; size_of::<usize>()];
            file.read_exact(&mut length)?;
            let mut record = vec![0; usize::from_le_bytes(length)];
            file.read_exact(&mut record).map(|()| record)
        };
        Ok((0..self.count).map(move |_| next().map_err(|error| format!("cannot read the journal's copy: {error}"))))
    }
}
