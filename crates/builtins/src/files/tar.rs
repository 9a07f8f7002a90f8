//! Writes tar archives, in the GNU form, which takes any size and any bytes in a name.

use super::paths::{PATH_BYTES_MAX, refuse};
use super::{BLOCK_BYTES, padding};
use crate::Entry;
use crate::support::{Stage, drive, emit, room, scratch_fault};
use bytes::Bytes;
use offshoot_graph::{FileHeader, FileKind};
use offshoot_treatment::{Cost, Fails, Fault, Output, Takes};
use std::io::{self, Cursor, Read, Seek, Write};
use std::path::PathBuf;
use tar::{EntryType, Header};
use tempfile::{SpooledTempFile, spooled_tempfile_in};

/// A header gives the body's size, so a body is held until it ends: in memory up to this size, and then on disk.
const BODY_BYTES_IN_MEMORY_MAX: usize = 1 << 20;
/// The start of 2000. Some tools warn of a time of zero.
const FIXED_TIME: u64 = 946_684_800;

pub const TAR: Entry = Entry {
    signature: "tar(files: Stream<File>) -> Stream<Byte>",
    doc: "A tar archive of the files, links and folders, in their order and with their modes. Owners and times are fixed,\n\
          so the bytes are the same on every run. A file over 1 MiB waits on the engine's disk until it is complete.",
    cost: Cost::Blocking,
    fails: Fails::Never,
    takes: Takes::Declared,
    start: |start| {
        let memory_bytes_max = BODY_BYTES_IN_MEMORY_MAX.min(start.value_bytes_max);
        drive(start, Tar { scratch: start.scratch.into(), memory_bytes_max, incoming: None, outgoing: None })
    },
};

struct Tar {
    scratch: PathBuf,
    memory_bytes_max: usize,
    incoming: Option<(FileHeader, SpooledTempFile)>,
    /// What has yet to be emitted of the last entry.
    outgoing: Option<io::Take<Box<dyn Read + Send>>>,
}

impl Tar {
    /// Queues `head`, `size` bytes of `body`, and the padding after them.
    fn send(&mut self, head: Vec<u8>, body: impl Read + Send + 'static, size: u64) {
        let length = (head.len() + padding(size)) as u64 + size;
        let entry: Box<dyn Read + Send> = Box::new(Cursor::new(head).chain(body.take(size)).chain(io::repeat(0)));
        self.outgoing = Some(entry.take(length));
    }
}

impl Stage for Tar {
    type State = ();

    const TAKES_BODIES: bool = true;

    fn start_file(&mut self, header: FileHeader, _: &mut Output) -> Result<(), Fault> {
        self.incoming = Some((header, spooled_tempfile_in(self.memory_bytes_max, &self.scratch)));
        Ok(())
    }

    fn feed(&mut self, data: &mut Bytes, _: &mut Output) -> Result<(), Fault> {
        let (_, body) = self.incoming.as_mut().expect("a body follows its header");
        body.write_all(&std::mem::take(data)).map_err(scratch_fault)
    }

    fn end_file(&mut self, _: &mut Output) -> Result<(), Fault> {
        let (file, mut body) = self.incoming.take().expect("a file's end follows its header");
        let mut size = body.stream_position().map_err(scratch_fault)?;
        body.rewind().map_err(scratch_fault)?;
        let mut target = Vec::new();
        if file.kind != FileKind::File {
            if std::mem::take(&mut size) > PATH_BYTES_MAX as u64 {
                return Err(refuse(&file.path, "is a link whose target is too long"));
            }
            body.read_to_end(&mut target).map_err(scratch_fault)?;
        }
        self.send(head(&file, size, &target), body, size);
        Ok(())
    }

    fn finish(&mut self, _: &mut Output) -> Result<(), Fault> {
        self.send(vec![0; 2 * BLOCK_BYTES], io::empty(), 0);
        Ok(())
    }

    fn has_backlog(&self) -> bool {
        self.outgoing.is_some()
    }

    fn flush(&mut self, out: &mut Output) -> Result<(), Fault> {
        if let Some(entry) = &mut self.outgoing {
            let mut data = vec![0; entry.limit().min(room(out) as u64) as usize];
            entry.read_exact(&mut data).map_err(scratch_fault)?;
            emit(data, out);
        }
        self.outgoing.take_if(|entry| entry.limit() == 0);
        Ok(())
    }

    fn save(&self) -> Option<()> {
        self.incoming.is_none().then_some(())
    }

    fn restore(&mut self, (): ()) {}
}

/// The blocks that go before a body.
fn head(file: &FileHeader, size: u64, target: &[u8]) -> Vec<u8> {
    let (kind, suffix) = match file.kind {
        FileKind::File => (EntryType::Regular, ""),
        FileKind::Symlink => (EntryType::Symlink, ""),
        FileKind::Folder => (EntryType::Directory, "/"),
    };
    let name = [&file.path[..], suffix.as_bytes()].concat();
    let mut blocks = Vec::new();
    for (text, long_kind) in [(target, EntryType::GNULongLink), (&name[..], EntryType::GNULongName)] {
        if text.len() > NAME_FIELD_BYTES {
            let size = text.len() as u64 + 1;
            blocks.extend_from_slice(header(long_kind, b"././@LongLink", b"", 0o644, size).as_bytes());
            blocks.extend_from_slice(text);
            blocks.resize(blocks.len() + 1 + padding(size), 0);
        }
    }
    blocks.extend_from_slice(header(kind, &name, target, file.mode, size).as_bytes());
    blocks
}

const NAME_FIELD_BYTES: usize = 100;

fn header(kind: EntryType, name: &[u8], target: &[u8], mode: u32, size: u64) -> Header {
    let mut header = Header::new_gnu();
    let fields = header.as_old_mut();
    for (field, text) in [(&mut fields.name, name), (&mut fields.linkname, target)] {
        let length = text.len().min(NAME_FIELD_BYTES);
        field[..length].copy_from_slice(&text[..length]);
    }
    header.set_entry_type(kind);
    header.set_mode(mode);
    header.set_size(size);
    header.set_uid(0);
    header.set_gid(0);
    header.set_mtime(FIXED_TIME);
    header.set_cksum();
    header
}
