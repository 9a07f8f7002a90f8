//! What an archive holds, without what differs from one checkout to the next: times, folders, modes but for the owner's
//! right to run a file, and [how Git stores a repository](repositories).

mod repositories;

use crate::archive::{self, plain};
use bytes::Bytes;
use offshoot_os::path_bytes;
use repositories::Repositories;
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::{Path, PathBuf};

const OWNER_EXECUTES: u32 = 0o100;
/// How a digest starts. Earlier releases made theirs without this, and without anything of a `.git`.
pub const DIGEST_FORM: &str = "2-";

type Files = BTreeMap<PathBuf, (Kind, blake3::Hash)>;

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    File,
    Executable,
    Link,
}

pub struct Contents(Files);

impl Contents {
    /// It blocks.
    pub fn read(parts: impl Iterator<Item = io::Result<Bytes>>) -> io::Result<Self> {
        let (mut files, mut repositories) = (Files::new(), Repositories::default());
        archive::read(parts, |archive| {
            for entry in archive.entries()? {
                let mut entry = entry?;
                let name = plain(&entry.path()?);
                let content = match entry.header().entry_type() {
                    tar::EntryType::Directory | tar::EntryType::XGlobalHeader => None,
                    tar::EntryType::Symlink => {
                        entry.link_name_bytes().map(|target| (Kind::Link, blake3::hash(&target)))
                    }
                    tar::EntryType::Link => entry.link_name()?.and_then(|first| files.get(&plain(&first)).copied()),
                    _ => {
                        let kind =
                            if entry.header().mode()? & OWNER_EXECUTES == 0 { Kind::File } else { Kind::Executable };
                        let start = repositories.read_if_table(&name, entry.size(), &mut entry)?;
                        Some((kind, blake3::Hasher::new().update(&start).update_reader(&mut entry)?.finalize()))
                    }
                };
                files.extend(Some(name).zip(content));
            }
            Ok(())
        })?;
        Ok(Self(repositories.reduce(files)))
    }

    pub fn digest(&self) -> String {
        let mut hasher = blake3::Hasher::new();
        for (name, (kind, hash)) in &self.0 {
            hasher.update(path_bytes(name)).update(&[0, *kind as u8]).update(hash.as_bytes());
        }
        format!("{DIGEST_FORM}{}", hasher.finalize())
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
