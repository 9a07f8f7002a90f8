//! The blocks that describe an entry.

use crate::files::padding;
use offshoot_filetree::map_holes;
use offshoot_graph::{FileHeader, FileKind, FileTime};
use tar::{EntryType, Header};

const NAME_FIELD_BYTES: usize = 100;
/// The start of 2000. Some tools warn of a time of zero.
const FIXED_TIME: u64 = 946_684_800;
const NANOS_A_SECOND: i64 = 1_000_000_000;

/// What goes before a body of `size` bytes. With `same_as`, the entry is a hard link.
pub fn head(file: &FileHeader, same_as: Option<&[u8]>, size: u64, time: Option<FileTime>) -> Vec<u8> {
    let (kind, suffix, target) = match (file.kind, same_as) {
        (FileKind::File, Some(first)) => (EntryType::Link, "", first),
        (FileKind::File, None) if file.layout.holes.is_empty() => (EntryType::Regular, "", &[][..]),
        (FileKind::File, None) => (EntryType::GNUSparse, "", &[][..]),
        (FileKind::Symlink, _) => (EntryType::Symlink, "", &file.layout.target[..]),
        (FileKind::Folder, _) => (EntryType::Directory, "/", &[][..]),
    };
    let name = [&file.path[..], suffix.as_bytes()].concat();
    let mut blocks = Vec::new();
    for (text, long_kind) in [(target, EntryType::GNULongLink), (&name[..], EntryType::GNULongName)] {
        if text.len() > NAME_FIELD_BYTES {
            let size = text.len() as u64 + 1;
            blocks.extend_from_slice(sealed(header(long_kind, b"././@LongLink", b"", 0o644, size)).as_bytes());
            blocks.extend_from_slice(text);
            blocks.resize(blocks.len() + 1 + padding(size), 0);
        }
    }
    let mut header = header(kind, &name, target, file.mode, size);
    match time.map(|time| time.div_euclid(NANOS_A_SECOND)) {
        Some(seconds @ 0..) => header.set_mtime(seconds as u64),
        // As GNU tar writes a time before 1970: in base 256, as its two's complement.
        Some(seconds) => {
            header.as_old_mut().mtime = *i128::from(seconds).to_be_bytes().last_chunk().expect("it has 16 bytes")
        }
        None => {}
    }
    let more = if kind == EntryType::GNUSparse { map_holes(&mut header, &file.layout.holes, size) } else { Vec::new() };
    [&blocks[..], sealed(header).as_bytes(), &more].concat()
}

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
    header
}

fn sealed(mut header: Header) -> Header {
    header.set_cksum();
    header
}
