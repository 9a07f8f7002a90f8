//! A temporary file that notices damage. Each page is followed by its checksum, apart from the last, whose is in memory.

use flate2::Crc;
use std::fs::File;
use std::io::{self, BufReader, BufWriter, Read, Seek, SeekFrom, Write};
use std::path::Path;
use tempfile::{NamedTempFile, TempPath};

const PAGE_BYTES: usize = 4096;
const SUM_BYTES: usize = size_of::<u32>();
const BUFFER_BYTES_MAX: usize = 16 * (PAGE_BYTES + SUM_BYTES);

pub struct CheckedFile {
    /// It isn't kept open, since an engine may have more of these than descriptors.
    path: TempPath,
    len: usize,
    last_page: Crc,
}

pub fn damaged() -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, "what was read back isn't what was written")
}

/// With its number, a part doesn't pass for another.
pub fn checksum(number: u64, bytes: &[u8]) -> Crc {
    let mut crc = Crc::new();
    crc.update(&number.to_le_bytes());
    crc.update(bytes);
    crc
}

impl CheckedFile {
    pub fn new(scratch: &Path) -> io::Result<Self> {
        Ok(Self { path: NamedTempFile::new_in(scratch)?.into_temp_path(), len: 0, last_page: checksum(0, &[]) })
    }

    pub fn len(&self) -> usize {
        self.len
    }

    pub fn append(&mut self, mut data: &[u8]) -> io::Result<()> {
        let file = File::options().append(true).open(&self.path)?;
        let mut file = BufWriter::with_capacity(BUFFER_BYTES_MAX.min(2 * data.len()), file);
        while !data.is_empty() {
            let (part, rest) = data.split_at(data.len().min(PAGE_BYTES - self.len % PAGE_BYTES));
            file.write_all(part)?;
            self.last_page.update(part);
            (self.len, data) = (self.len + part.len(), rest);
            if self.len.is_multiple_of(PAGE_BYTES) {
                file.write_all(&self.last_page.sum().to_le_bytes())?;
                self.last_page = checksum((self.len / PAGE_BYTES) as u64, &[]);
            }
        }
        file.flush()
    }

    pub fn read_exact_at(&self, mut offset: usize, mut into: &mut [u8]) -> io::Result<()> {
        let mut file = File::open(&self.path)?;
        file.seek(SeekFrom::Start((offset / PAGE_BYTES * (PAGE_BYTES + SUM_BYTES)) as u64))?;
        let mut file = BufReader::with_capacity(BUFFER_BYTES_MAX.min(into.len() + 2 * PAGE_BYTES), file);
        let mut page = [0; PAGE_BYTES];
        while !into.is_empty() {
            let number = offset / PAGE_BYTES;
            let page = &mut page[..PAGE_BYTES.min(self.len - number * PAGE_BYTES)];
            let mut expected = self.last_page.sum().to_le_bytes();
            file.read_exact(page)?;
            if page.len() == PAGE_BYTES {
                file.read_exact(&mut expected)?;
            }
            if checksum(number as u64, page).sum().to_le_bytes() != expected {
                return Err(damaged());
            }
            offset += into.write(&page[offset % PAGE_BYTES..])?;
        }
        Ok(())
    }
}
