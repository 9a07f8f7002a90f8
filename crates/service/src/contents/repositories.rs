//! What counts of a `.git`: where `HEAD` and the refs point, where its history is cut, and what is staged.
//!
//! Those name the objects, however they are packed. Logs, hooks and settings differ in every checkout.

use super::{Files, Kind};
use offshoot_os::path_from_bytes;
use std::collections::HashMap;
use std::io::{self, Read};
use std::path::{Path, PathBuf};

const PACKED_REFS: &str = "packed-refs";
const INDEX: &str = "index";
/// A larger table counts by its bytes, like one that isn't understood.
const TABLE_BYTES_MAX: u64 = 64 << 20;
/// Of SHA-1 and SHA-256.
const ID_BYTES: [usize; 2] = [20, 32];

/// What each table comes to, as files beside it.
#[derive(Default)]
pub struct Repositories(HashMap<PathBuf, Vec<(PathBuf, blake3::Hash)>>);

impl Repositories {
    /// Gives what it has read of the file.
    pub fn read_if_table(&mut self, name: &Path, size: u64, file: &mut impl Read) -> io::Result<Vec<u8>> {
        let mut content = Vec::new();
        if (name.ends_with(PACKED_REFS) || name.ends_with(INDEX)) && size <= TABLE_BYTES_MAX && top_of(name).is_some() {
            file.take(TABLE_BYTES_MAX).read_to_end(&mut content)?;
            let meaning = match name.ends_with(INDEX) {
                true if content.is_empty() => Some(Vec::new()),
                true => ID_BYTES.iter().find_map(|&it| staged(&content, it)).map(|hash| vec![(INDEX.into(), hash)]),
                false => loose_refs(&content),
            };
            self.0.extend(meaning.map(|meaning| (name.into(), meaning)));
        }
        Ok(content)
    }

    pub fn reduce(mut self, mut files: Files) -> Files {
        let stored = Files::from_iter(files.extract_if(.., |name, _| top_of(name).is_some()));
        for (name, &content) in &stored {
            let Some((folder, part)) = top_of(name).and_then(|top| split(name, top, &stored)) else { continue };
            match (part, self.0.remove(name)) {
                (PACKED_REFS | INDEX, Some(meaning)) => {
                    // A loose ref comes before a packed one.
                    for (name, hash) in meaning {
                        files.entry(folder.join(name)).or_insert((Kind::File, hash));
                    }
                }
                ("HEAD" | "refs" | "reftable" | "shallow" | PACKED_REFS | INDEX, _) => {
                    files.insert(name.clone(), content);
                }
                _ => {}
            }
        }
        files
    }
}

fn top_of(name: &Path) -> Option<&Path> {
    name.ancestors().filter(|above| above.ends_with(".git")).last()
}

/// The folder of the repository, submodule or work tree that has this file, and the next part of its name.
fn split<'a>(name: &'a Path, mut folder: &'a Path, stored: &Files) -> Option<(&'a Path, &'a str)> {
    loop {
        let part = name.strip_prefix(folder).ok()?.iter().next()?.to_str()?;
        if !matches!(part, "modules" | "worktrees") {
            return Some((folder, part));
        }
        let below = name.ancestors().take_while(|above| *above != folder);
        folder = below.filter(|above| stored.contains_key(&above.join("HEAD"))).last()?;
    }
}

/// Each has the hash that it would have as a file.
fn loose_refs(packed: &[u8]) -> Option<Vec<(PathBuf, blake3::Hash)>> {
    let lines = packed.split(|&byte| byte == b'\n').filter(|line| !matches!(line.first(), None | Some(b'#' | b'^')));
    let loose = |line: &[u8]| {
        let (id, name) = line.split_at(ID_BYTES.iter().map(|it| it * 2).find(|&at| line.get(at) == Some(&b' '))?);
        let name = name.strip_prefix(b" ").filter(|name| name.starts_with(b"refs/"))?;
        Some((path_from_bytes(name), blake3::Hasher::new().update(id).update(b"\n").finalize()))
    };
    lines.map(loose).collect()
}

/// The hash of the modes, ids, flags and names in an index, without what it knows of the disk.
fn staged(index: &[u8], id_bytes: usize) -> Option<blake3::Hash> {
    const MODE: std::ops::Range<usize> = 24..28;
    const ID_AT: usize = 40;
    const HAS_MORE_FLAGS: u16 = 0x4000;
    const NAME_LENGTH: u16 = 0xfff;
    let (version @ 2..=4, rest) = index.strip_prefix(b"DIRC\0\0\0")?.split_first()? else { return None };
    let ((count, mut rest), shares_starts) = (rest.split_first_chunk()?, *version == 4);
    let (mut name, mut hasher) = (Vec::new(), blake3::Hasher::new());
    for _ in 0..u32::from_be_bytes(*count) {
        let flags = u16::from_be_bytes(*rest.get(ID_AT + id_bytes..)?.first_chunk()?);
        let (fixed, after) =
            rest.split_at_checked(ID_AT + id_bytes + if flags & HAS_MORE_FLAGS == 0 { 2 } else { 4 })?;
        let (dropped, ending) = if shares_starts { take_number(after)? } else { (name.len(), after) };
        let length = ending.iter().position(|&byte| byte == 0)?;
        name.truncate(name.len().checked_sub(dropped)?);
        name.extend(&ending[..length]);
        if name.is_empty() || name.len() != usize::from(flags & NAME_LENGTH) {
            return None;
        }
        hasher.update(&fixed[MODE]).update(&fixed[ID_AT..]).update(&name).update(&[0]);
        let used = rest.len() - ending.len() + length + 1;
        rest = rest.get(if shares_starts { used } else { used.next_multiple_of(8) }..)?;
    }
    // With this extension, further entries are in another file.
    (!rest.starts_with(b"link")).then(|| hasher.finalize())
}

/// How much of the previous name an entry drops, in Git's seven bits to a byte. Two of those hold any name's length.
fn take_number(bytes: &[u8]) -> Option<(usize, &[u8])> {
    match *bytes {
        [only @ ..0x80, ref rest @ ..] => Some((only.into(), rest)),
        [high, low @ ..0x80, ref rest @ ..] => Some(((usize::from(high & 0x7f) + 1) * 0x80 + usize::from(low), rest)),
        _ => None,
    }
}
