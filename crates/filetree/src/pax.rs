//! The pax attributes of tar archives. The `tar` library cuts them at every line end, even in a value, and then misses the
//! names, sizes and owners that follow.

use std::io::{self, Cursor, Read};
use tar::{EntryType, Header};

const BLOCK_BYTES: u64 = 512;
/// They are read into memory.
const ATTRIBUTES_BYTES_MAX: u64 = 1 << 20;
/// The byte in a block of a sparse file's map that says whether another follows.
const MAP_CONTINUES_AT: usize = 504;

/// Takes `LENGTH KEY=VALUE\n`, whose length counts all of it.
pub fn take_attribute<'a>(content: &mut &'a [u8]) -> Option<(&'a [u8], &'a [u8])> {
    let space = content.iter().position(|&byte| byte == b' ')?;
    let length = str::from_utf8(&content[..space]).ok()?.parse().ok()?;
    let pair = content.split_off(..length)?.get(space + 1..)?.strip_suffix(b"\n")?;
    let equals = pair.iter().position(|&byte| byte == b'=')?;
    Some((&pair[..equals], &pair[equals + 1..]))
}

/// An archive that the library can read. Of the attributes that hold a line end, names become GNU long names, and the others
/// are left out. All else passes unchanged, damage included.
pub struct OneLineAttributes<R> {
    reader: R,
    /// It is given before `unchanged_bytes` of the reader's, after which a new block begins.
    head: Cursor<Vec<u8>>,
    unchanged_bytes: u64,
    /// That of the next body, where an earlier block has given it.
    size: Option<u64>,
    is_in_map: bool,
    is_known: Option<fn(&[u8]) -> bool>,
}

impl<R: Read> OneLineAttributes<R> {
    pub fn new(reader: R) -> Self {
        Self { reader, head: Cursor::default(), unchanged_bytes: 0, size: None, is_in_map: false, is_known: None }
    }

    /// It then fails at an entry's attribute with any other key, and at one that is damaged.
    pub fn refusing_all_but(self, is_known: fn(&[u8]) -> bool) -> Self {
        Self { is_known: Some(is_known), ..self }
    }

    /// Nothing has been read ahead of an archive's closing block.
    pub fn into_inner(self) -> R {
        self.reader
    }

    fn read_up_to(&mut self, length: u64) -> io::Result<Vec<u8>> {
        let mut bytes = Vec::with_capacity(length as usize);
        self.reader.by_ref().take(length).read_to_end(&mut bytes).map(|_| bytes)
    }

    fn next_head(&mut self) -> io::Result<Vec<u8>> {
        let block = self.read_up_to(BLOCK_BYTES)?;
        if block.len() < BLOCK_BYTES as usize {
            return Ok(block);
        }
        if self.is_in_map {
            self.is_in_map = block[MAP_CONTINUES_AT] == 1;
        } else {
            let header = Header::from_byte_slice(&block);
            let Some(size) = header.entry_size().ok().filter(|_| block.iter().any(|&byte| byte != 0)) else {
                self.unchanged_bytes = u64::MAX;
                return Ok(block);
            };
            match header.entry_type() {
                EntryType::XHeader => return self.attributes(header, size),
                EntryType::GNULongName | EntryType::GNULongLink | EntryType::XGlobalHeader => {
                    self.unchanged_bytes = padded(size);
                    return Ok(block);
                }
                kind => self.is_in_map = kind.is_gnu_sparse() && header.as_gnu().is_some_and(|it| it.is_extended()),
            }
            self.size.get_or_insert(size);
        }
        if !self.is_in_map {
            self.unchanged_bytes = self.size.take().map_or(0, padded);
        }
        Ok(block)
    }

    /// Reads those that follow `header`, and gives the entries that stand for both.
    fn attributes(&mut self, header: &Header, size: u64) -> io::Result<Vec<u8>> {
        if size > ATTRIBUTES_BYTES_MAX {
            return Err(io::Error::other("an entry's header is over 1 MiB"));
        }
        let content = self.read_up_to(padded(size))?;
        let (mut entries, mut kept, mut has_line_end) = (Vec::new(), Vec::new(), false);
        let mut rest = content.get(..size as usize).unwrap_or_default();
        while let before @ [_, ..] = rest {
            let (key, value) = match (take_attribute(&mut rest), self.is_known) {
                (None, None) => break,
                (None, Some(_)) => return Err(io::Error::other("an entry's pax attributes are damaged")),
                (Some((key, _)), Some(is_known)) if !is_known(key) => {
                    return Err(io::Error::other(format!(
                        "the pax attribute `{:.100}` can't be kept. Pack without ACLs and extended attributes",
                        key.escape_ascii().to_string()
                    )));
                }
                (Some(attribute), _) => attribute,
            };
            let is_one_line = !key.contains(&b'\n') && !value.contains(&b'\n');
            has_line_end |= !is_one_line;
            if key == b"size" {
                self.size = self.size.or_else(|| str::from_utf8(value).ok()?.parse().ok());
            }
            match key {
                _ if is_one_line => kept.extend_from_slice(&before[..before.len() - rest.len()]),
                b"path" => append(&mut entries, EntryType::GNULongName, value),
                b"linkpath" => append(&mut entries, EntryType::GNULongLink, value),
                _ => {}
            }
        }
        if !has_line_end {
            return Ok([&header.as_bytes()[..], &content].concat());
        }
        append(&mut entries, EntryType::XHeader, &kept);
        Ok(entries)
    }
}

impl<R: Read> Read for OneLineAttributes<R> {
    fn read(&mut self, out: &mut [u8]) -> io::Result<usize> {
        if self.head.position() == self.head.get_ref().len() as u64 {
            if self.unchanged_bytes > 0 {
                let length = self.reader.by_ref().take(self.unchanged_bytes).read(out)?;
                self.unchanged_bytes -= length as u64;
                return Ok(length);
            }
            self.head = Cursor::new(self.next_head()?);
        }
        self.head.read(out)
    }
}

fn padded(size: u64) -> u64 {
    size.checked_next_multiple_of(BLOCK_BYTES).unwrap_or(u64::MAX)
}

fn append(entries: &mut Vec<u8>, kind: EntryType, content: &[u8]) {
    let mut header = Header::new_gnu();
    header.set_entry_type(kind);
    header.set_size(content.len() as u64);
    header.set_cksum();
    entries.extend(header.as_bytes().iter().chain(content));
    entries.resize(padded(entries.len() as u64) as usize, 0);
}

/// The library would unpack such an entry under a stand-in for its name, and with its map among its bytes.
pub fn refuse_pax_sparse(entry: &mut tar::Entry<impl Read>) -> io::Result<()> {
    match entry.pax_extensions()?.into_iter().flatten().flatten().any(|it| it.key_bytes().starts_with(b"GNU.sparse.")) {
        true => Err(io::Error::other("sparse files in the pax format aren't supported")),
        false => Ok(()),
    }
}

#[test]
fn line_ends_hide_no_name_size_or_owner() {
    let mut archive = tar::Builder::new(Vec::new());
    let names = ["plain", "two\nlines", "last\n"];
    for name in names {
        let attributes = [("comment", "ends\n"), ("linkpath", name), ("path", name), ("size", "600"), ("uid", "7")];
        archive.append_pax_extensions(attributes.map(|(key, value)| (key, value.as_bytes()))).unwrap();
        let mut header = Header::new_ustar();
        header.set_size(0);
        archive.append_data(&mut header, "stand-in", &[b'x'; 600][..]).unwrap();
    }
    let mut archive = tar::Archive::new(OneLineAttributes::new(Cursor::new(archive.into_inner().unwrap())));
    let found = archive.entries().unwrap().map(Result::unwrap).map(|entry| {
        assert_eq!((entry.size(), entry.header().uid().unwrap()), (600, 7));
        assert_eq!(entry.link_name_bytes(), Some(entry.path_bytes()));
        String::from_utf8(entry.path_bytes().into()).unwrap()
    });
    assert_eq!(Vec::from_iter(found), names);
}
