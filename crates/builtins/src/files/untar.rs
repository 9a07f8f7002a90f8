//! Reads tar archives in the old, ustar, GNU and pax forms.
//!
//! The library's reader pulls from its input, so only its header parsing is used here.

use super::paths::{self, refuse};
use super::{BLOCK_BYTES, padding};
use crate::Entry;
use crate::support::{Limit, Stage, drive, state};
use bytes::Bytes;
use offshoot_graph::{FileHeader, FileKind, Piece};
use offshoot_treatment::{Cost, Fails, Fault, Output, Start, Takes};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use tar::{EntryType, Header};

/// The most that a long name, or the extended attributes of one entry, may take.
const EXTENSION_BYTES_MAX: u64 = 1 << 20;

pub const UNTAR: Entry = Entry {
    signature: "untar(data: Stream<Byte>) -> Stream<File>",
    doc: "The files, symbolic links and empty folders of a tar archive, in its order and with their modes. A hard link\n\
          becomes a symbolic one. The run fails if the archive is damaged or cut short, if a path or link could leave the\n\
          folder, or if an entry is a device, a pipe or a sparse file.",
    cost: Cost::Heavy,
    fails: Fails::OnInput,
    takes: Takes::Declared,
    start: |start| drive(start, Untar { limit: Limit::of(start), reader: Reader::default() }),
};

struct Untar {
    limit: Limit,
    reader: Reader,
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct Reader {
    part: Part,
    /// What has arrived of a header or an extension.
    held: Vec<u8>,
    /// Zeros to pass over before `part`.
    padding_left: usize,
    extended: Extended,
    /// A folder that is given only if the next entry isn't inside it, with its mode.
    folder: Option<(Vec<u8>, u32)>,
    /// Every link so far. Nothing may lie under one, or its depth would not be what its path says.
    links: BTreeSet<Vec<u8>>,
    links_bytes: usize,
    /// Whether the last block was all zeros, as at the end of an archive.
    at_end: bool,
}

#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
enum Part {
    #[default]
    Header,
    Extension {
        kind: u8,
        size: usize,
    },
    Body {
        left: u64,
        size: u64,
    },
}

/// What extensions have said about the next entry.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct Extended {
    path: Option<Bytes>,
    target: Option<Bytes>,
    size: Option<u64>,
}

impl Extended {
    fn read_attributes(&mut self, mut content: &[u8]) -> Result<(), Fault> {
        while content.first().is_some_and(|&byte| byte != 0) {
            let (key, value) = take_attribute(&mut content).ok_or_else(|| damaged("a pax attribute is malformed"))?;
            match key {
                b"path" => self.path = Some(Bytes::copy_from_slice(value)),
                b"linkpath" => self.target = Some(Bytes::copy_from_slice(value)),
                b"size" => self.size = Some(str::from_utf8(value).map_err(damaged)?.parse().map_err(damaged)?),
                _ if key.starts_with(b"GNU.sparse.") => {
                    return Err(Fault::Failed("the archive has a sparse file: make it without --sparse".into()));
                }
                _ => {}
            }
        }
        Ok(())
    }
}

/// Takes `LENGTH KEY=VALUE\n`, whose length counts all of it. The library cuts at every line end, even in a value.
fn take_attribute<'a>(content: &mut &'a [u8]) -> Option<(&'a [u8], &'a [u8])> {
    let space = memchr::memchr(b' ', content)?;
    let length = str::from_utf8(&content[..space]).ok()?.parse().ok()?;
    let pair = content.split_off(..length)?.get(space + 1..)?.strip_suffix(b"\n")?;
    let equals = memchr::memchr(b'=', pair)?;
    Some((&pair[..equals], &pair[equals + 1..]))
}

/// The fault for bytes that stand in place of a header, if they start as compressed data does.
fn compressed(start: &[u8]) -> Option<Fault> {
    let unpack = match start {
        [0x1F, 0x8B, ..] => "gunzip",
        [0x28, 0xB5, 0x2F, 0xFD, ..] => "unzstd",
        _ => return None,
    };
    Some(Fault::Failed(format!("the archive is compressed: put `{unpack}()` before `untar`")))
}

fn damaged(reason: impl std::fmt::Display) -> Fault {
    Fault::Failed(format!("the input is damaged, or isn't a tar archive: {reason}"))
}

impl Reader {
    fn advance(&mut self, data: &mut Bytes, limit: Limit, out: &mut Output) -> Result<(), Fault> {
        let mut take = |length_max: u64| data.split_to(length_max.min(data.len() as u64) as usize);
        self.padding_left -= take(self.padding_left as u64).len();
        let wanted = match self.part {
            Part::Header => BLOCK_BYTES,
            Part::Extension { size, .. } => size,
            Part::Body { left, size } => {
                let body = take(left);
                let left = left - body.len() as u64;
                out.data(body);
                self.continue_body(left, size, out);
                return Ok(());
            }
        };
        self.held.extend_from_slice(&take((wanted - self.held.len()) as u64));
        if self.held.len() < wanted {
            return Ok(());
        }
        let held = std::mem::take(&mut self.held);
        match std::mem::take(&mut self.part) {
            Part::Extension { kind, .. } => self.read_extension(EntryType::new(kind), &held),
            _ => self.read_header(Header::from_byte_slice(&held), limit, out),
        }
    }

    fn continue_body(&mut self, left: u64, size: u64, out: &mut Output) {
        self.part = Part::Body { left, size };
        if left == 0 {
            out.piece(Piece::FileEnd);
            (self.part, self.padding_left) = (Part::Header, padding(size));
        }
    }

    fn read_header(&mut self, header: &Header, limit: Limit, out: &mut Output) -> Result<(), Fault> {
        // Reading goes on past the end, so that archives joined end to end lose nothing.
        self.at_end = header.as_bytes() == &[0; BLOCK_BYTES];
        if self.at_end {
            self.release_folder(b"", out);
            return Ok(());
        }
        let mut summed = header.clone();
        summed.set_cksum();
        if header.cksum().ok() != summed.cksum().ok() {
            return Err(compressed(header.as_bytes()).unwrap_or_else(|| damaged("a header's checksum is wrong")));
        }
        let (kind, size) = (header.entry_type(), header.entry_size().map_err(damaged)?);
        match kind {
            EntryType::GNULongName | EntryType::GNULongLink | EntryType::XHeader | EntryType::XGlobalHeader => {
                if size > EXTENSION_BYTES_MAX {
                    return Err(damaged(format_args!(
                        "an entry's name or attributes pass {EXTENSION_BYTES_MAX} bytes"
                    )));
                }
                self.part = Part::Extension { kind: kind.as_byte(), size: size as usize };
                Ok(())
            }
            _ => self.read_entry(header, size, limit, out),
        }
    }

    fn read_extension(&mut self, kind: EntryType, content: &[u8]) -> Result<(), Fault> {
        self.padding_left = padding(content.len() as u64);
        let name = || content.split(|&byte| byte == 0).next().map(Bytes::copy_from_slice);
        match kind {
            EntryType::GNULongName => self.extended.path = name(),
            EntryType::GNULongLink => self.extended.target = name(),
            EntryType::XHeader => self.extended.read_attributes(content)?,
            _ => {}
        }
        Ok(())
    }

    fn read_entry(&mut self, header: &Header, size: u64, limit: Limit, out: &mut Output) -> Result<(), Fault> {
        let extended = std::mem::take(&mut self.extended);
        let name = extended.path.unwrap_or_else(|| header.path_bytes().into_owned().into());
        let target =
            extended.target.unwrap_or_else(|| header.link_name_bytes().unwrap_or_default().into_owned().into());
        let (path, mode) = (paths::normalize(&name)?, header.mode().map_err(damaged)? & 0o777);
        if memchr::memchr_iter(b'/', &path).any(|slash| self.links.contains(&path[..slash])) {
            return Err(refuse(&path, "lies under a link, and could leave its folder"));
        }
        self.release_folder(&path, out);
        let size = extended.size.unwrap_or(size);
        match header.entry_type() {
            EntryType::Directory => self.folder = (!path.is_empty()).then_some((path, mode)),
            // How the oldest form marks a folder.
            EntryType::Regular if name.ends_with(b"/") && size == 0 => {
                self.folder = (!path.is_empty()).then_some((path, mode));
            }
            _ if path.is_empty() => return Err(damaged("an entry has no name")),
            EntryType::Regular | EntryType::Continuous => {
                out.piece(FileHeader::new(path, FileKind::File, mode).to_piece());
                self.continue_body(size, size, out);
            }
            EntryType::Symlink => self.link(path, target, mode, limit, out)?,
            EntryType::Link => {
                let to_top = "../".repeat(memchr::memchr_iter(b'/', &path).count());
                let target = [to_top.as_bytes(), &paths::normalize(&target)?].concat();
                self.link(path, target.into(), 0o777, limit, out)?;
            }
            other => {
                let flag = other.as_byte().escape_ascii();
                return Err(refuse(&path, format_args!("isn't a file, link or folder (its type flag is `{flag}`)")));
            }
        }
        Ok(())
    }

    fn link(&mut self, path: Vec<u8>, target: Bytes, mode: u32, limit: Limit, out: &mut Output) -> Result<(), Fault> {
        offshoot_filetree::check_link(&path, &target).map_err(Fault::Failed)?;
        self.links_bytes += size_of::<Vec<u8>>() + path.len();
        limit.check(self.links_bytes, "the list of the archive's links")?;
        self.links.insert(path.clone());
        let header = FileHeader::new(path, FileKind::Symlink, mode);
        out.pieces.extend([header.to_piece(), Piece::Data(target), Piece::FileEnd]);
        Ok(())
    }

    fn release_folder(&mut self, next_path: &[u8], out: &mut Output) {
        if let Some((path, mode)) = self.folder.take()
            && !next_path.strip_prefix(&path[..]).is_some_and(|rest| rest.starts_with(b"/"))
        {
            out.pieces.extend([FileHeader::new(path, FileKind::Folder, mode).to_piece(), Piece::FileEnd]);
        }
    }
}

impl Stage for Untar {
    type State = Reader;
    const MAY_HOLD_MUCH: bool = true;

    fn feed(&mut self, data: &mut Bytes, out: &mut Output) -> Result<(), Fault> {
        while !data.is_empty() {
            self.reader.advance(data, self.limit, out)?;
        }
        Ok(())
    }

    fn finish(&mut self, _: &mut Output) -> Result<(), Fault> {
        let Reader { at_end, held, extended, .. } = &self.reader;
        let is_whole = *at_end && held.iter().all(|&byte| byte == 0) && *extended == Extended::default();
        if is_whole {
            return Ok(());
        }
        Err(compressed(held).unwrap_or_else(|| Fault::Failed("the tar archive is cut short".into())))
    }

    fn save(&self) -> Option<Reader> {
        (self.reader.held.len() + self.reader.links_bytes <= state::HELD_BYTES_MAX).then(|| self.reader.clone())
    }

    fn restore(&mut self, reader: Reader) {
        self.reader = reader;
    }

    fn is_sound(&self, _: &Start<'_>) -> bool {
        let held = self.reader.held.len();
        match self.reader.part {
            Part::Header => held < BLOCK_BYTES,
            Part::Extension { size, .. } => held <= size && size as u64 <= EXTENSION_BYTES_MAX,
            Part::Body { .. } => held == 0,
        }
    }
}
