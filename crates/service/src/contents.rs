//! What an archive holds, without what differs from one checkout to the next: times, folders, `.git`, and modes but for
//! the owner's right to run a file.

use crate::archive::{self, plain};
use bytes::Bytes;
use offshoot_os::path_bytes;
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::{Path, PathBuf};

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
                    tar::EntryType::Directory | tar::EntryType::XGlobalHeader => None,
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

    pub fn names(&self) -> impl Iterator<Item = &PathBuf> {
        self.0.keys()
    }

    /// Takes out the files that a download of `outputs` has put here, and gives their names. Each is where
    /// [`downloads`](crate::model::Origin::downloads) says, or at its output's own path, which the run can't have read.
    pub fn remove_downloaded(
        &mut self,
        outputs: &Self,
        downloads: &BTreeMap<String, BTreeSet<String>>,
    ) -> Vec<PathBuf> {
        let moves = downloads.iter().flat_map(|(here, own)| own.iter().map(move |own| (&**here, &**own)));
        let moves = Vec::from_iter(moves.chain([("", "")]));
        let is_downloaded = |name: &Path, hash: &blake3::Hash| {
            let output =
                |(here, own): &(&str, &str)| outputs.0.get(&Path::new(own).join(name.strip_prefix(here).ok()?));
            moves.iter().filter_map(output).any(|(_, output)| output == hash)
        };
        self.0.extract_if(.., |name, (_, hash)| is_downloaded(name, hash)).map(|(name, _)| name).collect()
    }

    pub fn without(mut self, names: &[PathBuf]) -> Self {
        names.iter().for_each(|name| _ = self.0.remove(name));
        self
    }
}
