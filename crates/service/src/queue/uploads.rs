//! The parts of uploads, each in a file that is named by its hash. So a part can be sent twice, and runs share them.

use super::{Queue, rows};
use crate::{Error, Result, archive, blocking, random_hex};
use std::fs;
use std::io::ErrorKind::{
    AlreadyExists, InvalidData, InvalidFilename, InvalidInput, IsADirectory, NotADirectory, NotFound, Other,
    UnexpectedEof,
};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

/// How long a part is kept for a submission that is still to come.
const UNUSED_TIME_MAX: Duration = Duration::from_hours(6);
const SWEEP_PERIOD: Duration = Duration::from_mins(10);

pub struct Uploads(PathBuf);

impl Uploads {
    pub fn open(data: &Path) -> Result<Self> {
        let folder = data.join("uploads");
        let made = offshoot_os::create_private_dir(&folder).and_then(|()| offshoot_os::sync_dir(data));
        made.map(|()| Self(folder)).map_err(Error::cannot("make the folder for uploads"))
    }

    /// Gives the part's id, once it is on disk.
    pub fn save(&self, part: &[u8]) -> Result<String> {
        let (id, fresh) = (blake3::hash(part).to_string(), self.0.join(random_hex(8)?));
        let save = || {
            let mut file = fs::File::create(&fresh)?;
            file.write_all(part).and_then(|()| file.sync_data())?;
            fs::rename(&fresh, self.0.join(&id)).and_then(|()| offshoot_os::sync_dir(&self.0))
        };
        save().inspect_err(|_| _ = fs::remove_file(&fresh)).map_err(Error::cannot("save the upload"))?;
        Ok(id)
    }

    pub fn check(&self, ids: &[String], bytes_max: u64) -> Result {
        let size = |id: &String| {
            let file = blake3::Hash::from_hex(id).ok().and_then(|_| self.0.join(id).metadata().ok());
            file.map(|file| file.len()).ok_or(Error::Invalid("a part of the upload is unknown or has expired".into()))
        };
        match ids.iter().map(size).sum::<Result<u64>>()? {
            bytes if bytes > bytes_max => Err(Error::upload_over(bytes, bytes_max)),
            _ => Ok(()),
        }
    }

    /// The folder appears whole and durably, since a resumed run relies on it.
    pub fn unpack(&self, ids: &[String], folder: &Path) -> Result {
        let fresh = folder.with_extension("new");
        _ = offshoot_filetree::remove_tree(&fresh);
        let unpack = || -> io::Result<()> {
            archive::unpack(ids.iter().map(|id| self.read(id).map(Into::into)), &fresh)?;
            archive::sync_tree(&fresh).and_then(|()| fs::rename(&fresh, folder))
        };
        unpack().map_err(|error| {
            _ = offshoot_filetree::remove_tree(&fresh);
            match error.kind() {
                // The library's own complaints about an archive are of the last kind.
                InvalidData | InvalidInput | InvalidFilename | UnexpectedEof | NotADirectory | IsADirectory
                | AlreadyExists | NotFound | Other => Error::Invalid(format!("cannot unpack the upload: {error}")),
                _ => Error::cannot_write("unpack the upload")(error),
            }
        })
    }

    fn read(&self, id: &str) -> io::Result<Vec<u8>> {
        let part = fs::read(self.0.join(id))?;
        let is_sound = blake3::Hash::from_hex(id).is_ok_and(|hash| hash == blake3::hash(&part));
        if is_sound {
            Ok(part)
        } else {
            Err(io::Error::other("a part of it is damaged on the service's disk. Submit it again"))
        }
    }

    fn remove_old(&self, is_used: impl Fn(&str) -> bool) -> io::Result<()> {
        for entry in self.0.read_dir()?.flatten() {
            let age = entry.metadata().ok().and_then(|file| file.modified().ok()?.elapsed().ok());
            if age > Some(UNUSED_TIME_MAX) && !is_used(&entry.file_name().to_string_lossy()) {
                fs::remove_file(entry.path())?;
            }
        }
        Ok(())
    }
}

pub async fn keep_sweeping(queue: Arc<Queue>) {
    loop {
        let sweep = async {
            let (used, queue) = (queue.database.search(rows::used_parts).await?, queue.clone());
            blocking(move || queue.uploads.remove_old(|id| used.contains(id)).map_err(Error::cannot("remove uploads")))
                .await
        };
        _ = sweep.await.inspect_err(|error| log!("{error}"));
        tokio::time::sleep(SWEEP_PERIOD).await;
    }
}
