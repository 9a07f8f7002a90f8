//! What an archive holds, without what differs from one checkout to the next: times, folders, `.git`, and modes but for
//! the owner's right to run a file.

use crate::archive;
use bytes::Bytes;
use offshoot_os::path_bytes;
use std::collections::BTreeMap;
use std::io;
use std::path::{Component, Path, PathBuf};

const OWNER_EXECUTES: u32 = 0o100;

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    File,
    Executable,
    Link,
}

pub struct Contents(BTreeMap<PathBuf, (Kind, blake3::Hash)>);

impl Contents {
    /// It blocks.
    pub fn read(parts: impl Iterator<Item = io::Result<Bytes>>) -> io::Result<Self> {
        let mut files = BTreeMap::new();
        archive::read(parts, |archive| {
            for entry in archive.entries()? {
                let mut entry = entry?;
                let content = match entry.header().entry_type() {
                    tar::EntryType::Directory => None,
                    tar::EntryType::Symlink => {
                        entry.link_name_bytes().map(|target| (Kind::Link, blake3::hash(&target)))
                    }
                    tar::EntryType::Link => entry.link_name()?.and_then(|first| files.get(&plain(&first)).copied()),
                    _ => {
                        let kind =
                            if entry.header().mode()? & OWNER_EXECUTES == 0 { Kind::File } else { Kind::Executable };
                        Some((kind, blake3::Hasher::new().update_reader(&mut entry)?.finalize()))
                    }
                };
                files.extend(Some(plain(&entry.path()?)).zip(content));
            }
            Ok(())
        })?;
        files.retain(|name, _| !name.iter().any(|part| part == ".git"));
        Ok(Self(files))
    }

    pub fn digest(&self) -> String {
        let mut hasher = blake3::Hasher::new();
        for (name, (kind, hash)) in &self.0 {
            hasher.update(path_bytes(name)).update(&[0, *kind as u8]).update(hash.as_bytes());
        }
        hasher.finalize().to_string()
    }

    /// Takes out the files that a download of `outputs` into any folder would have put here, and gives their names.
    pub fn remove_downloaded(&mut self, outputs: &Self) -> Vec<PathBuf> {
        let is_downloaded = |name: &Path, hash: &blake3::Hash| {
            let mut ends = name.ancestors().filter_map(|folder| outputs.0.get(name.strip_prefix(folder).ok()?));
            ends.any(|(_, output)| output == hash)
        };
        self.0.extract_if(.., |name, (_, hash)| is_downloaded(name, hash)).map(|(name, _)| name).collect()
    }

    pub fn without(mut self, names: &[PathBuf]) -> Self {
        names.iter().for_each(|name| _ = self.0.remove(name));
        self
    }
}

fn plain(name: &Path) -> PathBuf {
    name.components().filter(|part| matches!(part, Component::Normal(_))).collect()
}
