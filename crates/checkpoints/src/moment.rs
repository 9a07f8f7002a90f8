//! How the files of a snapshot were when it was taken. They are links, so the command can still write to them.

use crate::packing::everything;
use offshoot_filetree::path_hash;
use offshoot_os::path_from_bytes;
use std::collections::HashMap;
use std::fs::{self, File, Metadata};
use std::io::{self, ErrorKind, Read};
use std::path::Path;
use std::time::{Duration, SystemTime};

/// A file that has rested for longer isn't hashed. If it grows after all, that checkpoint is passed over.
const REST_MIN: Duration = Duration::from_secs(600);

#[derive(Default)]
pub struct Moment(HashMap<u64, Noted>);

struct Noted {
    len: u64,
    modified: SystemTime,
    digest: Option<blake3::Hash>,
}

impl Moment {
    /// Only the files that `may_grow` are read.
    pub fn of(folder: &Path, may_grow: impl Fn(&Path) -> bool) -> io::Result<Self> {
        let (mut files, mut restless) = (HashMap::new(), Vec::new());
        for found in everything().walk(folder, None) {
            let found = found?;
            let (len, modified) = (found.metadata.len(), found.metadata.modified()?);
            if found.metadata.is_file() {
                files.insert(path_hash(&found.path), Noted { len, modified, digest: None });
                if !modified.elapsed().is_ok_and(|rest| rest > REST_MIN) && may_grow(&path_from_bytes(&found.path)) {
                    restless.push((modified, found.path));
                }
            }
        }
        restless.sort_unstable();
        for (_, path) in restless.into_iter().rev() {
            let noted = files.get_mut(&path_hash(&path)).expect("it was noted");
            noted.digest = digest_of_start(&folder.join(path_from_bytes(&path)), noted.len).ok();
        }
        Ok(Self(files))
    }

    /// Puts a copy of its start in the place of each file that has grown. Fails if one has changed in any other way.
    pub fn bring_back(&self, folder: &Path) -> io::Result<()> {
        self.for_each_changed(folder, |name, noted, now| {
            let (link, copy) = (folder.join(name), folder.with_extension("copy"));
            let mut file = File::create(&copy)?;
            io::copy(&mut File::open(&link)?.take(noted.len), &mut file)?;
            if now.len() < noted.len || noted.digest != Some(digest_of_start(&copy, noted.len)?) {
                let why = format!("the kept file `{}` has been changed in place since", name.display());
                return fs::remove_file(copy).and(Err(io::Error::new(ErrorKind::InvalidInput, why)));
            }
            file.set_modified(noted.modified)?;
            file.set_permissions(now.permissions())?;
            fs::rename(copy, link)
        })
    }

    /// Another try may go better.
    pub fn check(&self, folder: &Path) -> io::Result<()> {
        self.for_each_changed(folder, |name, _, _| {
            Err(io::Error::other(format!("the kept file `{}` changed while it was sent", name.display())))
        })
    }

    fn for_each_changed(
        &self,
        folder: &Path,
        act: impl Fn(&Path, &Noted, &Metadata) -> io::Result<()>,
    ) -> io::Result<()> {
        everything().walk(folder, None).try_for_each(|found| {
            let found = found?;
            match self.0.get(&path_hash(&found.path)) {
                Some(noted) if (noted.len, noted.modified) != (found.metadata.len(), found.metadata.modified()?) => {
                    act(&path_from_bytes(&found.path), noted, &found.metadata)
                }
                _ => Ok(()),
            }
        })
    }
}

fn digest_of_start(path: &Path, len: u64) -> io::Result<blake3::Hash> {
    Ok(blake3::Hasher::new().update_reader(File::open(path)?.take(len))?.finalize())
}
