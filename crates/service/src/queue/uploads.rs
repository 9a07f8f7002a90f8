//! The parts of uploads, each in a file that is named by its hash. So a part can be sent twice, and runs share them.
//! Replicas keep them as objects instead. Every call blocks.

use super::{Queue, rows};
use crate::{Error, Result, ServeOptions, archive, blocking, now, random_hex};
use futures::{StreamExt, TryStreamExt, stream};
use offshoot_s3::{Object, wait};
use std::fs;
use std::io::ErrorKind::{
    AlreadyExists, InvalidData, InvalidFilename, InvalidInput, IsADirectory, NotADirectory, NotConnected, NotFound,
    Other, UnexpectedEof,
};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

/// How long a part is kept for a submission that is still to come.
const UNUSED_TIME_MAX: Duration = Duration::from_hours(6);
const SWEEP_PERIOD: Duration = Duration::from_mins(10);
const REQUESTS_AT_ONCE_MAX: usize = 16;

pub struct Uploads {
    folder: PathBuf,
    /// With this, the folder has only what came before the service had replicas.
    store: Option<Object>,
}

impl Uploads {
    pub fn open(options: &ServeOptions) -> Result<Self> {
        let url = options.shared_state().map(|prefix| format!("{prefix}/{}/uploads", offshoot_storage::NOTES_FOLDER));
        let (data, store) = (&options.data, url.map(Object::parse).transpose().map_err(Error::cannot("use --state"))?);
        let folder = data.join("uploads");
        let made = offshoot_os::create_private_dir(&folder).and_then(|()| offshoot_os::sync_dir(data));
        made.map(|()| Self { folder, store }).map_err(Error::cannot("make the folder for uploads"))
    }

    /// Gives the part's id, once it is on disk.
    pub fn save(&self, part: &[u8]) -> Result<String> {
        let (id, fresh) = (blake3::hash(part).to_string(), self.folder.join(random_hex(8)?));
        if let Some(store) = &self.store {
            let saved = wait(async { store.below(&id)?.write([part.to_vec().into()]).await });
            return saved.map(|()| id).map_err(Error::cannot("save the upload"));
        }
        let save = || {
            let mut file = fs::File::create(&fresh)?;
            file.write_all(part).and_then(|()| file.sync_data())?;
            fs::rename(&fresh, self.folder.join(&id)).and_then(|()| offshoot_os::sync_dir(&self.folder))
        };
        save().inspect_err(|_| _ = fs::remove_file(&fresh)).map_err(Error::cannot("save the upload"))?;
        Ok(id)
    }

    /// Copies parts from the folder to the store. One that is gone fails only the run that needs it.
    pub fn share(&self, ids: &[String]) -> Result {
        ids.iter().try_for_each(|id| match fs::read(self.folder.join(id)) {
            Err(error) if error.kind() == NotFound => Ok(()),
            part => self.save(&part.map_err(Error::cannot("read the upload"))?).map(drop),
        })
    }

    pub fn check(&self, ids: &[String], bytes_max: u64) -> Result {
        let unknown = || Error::Invalid("a part of the upload is unknown or has expired".into());
        ids.iter().try_for_each(|id| blake3::Hash::from_hex(id).map(drop)).map_err(|_| unknown())?;
        let sizes: Vec<_> = match &self.store {
            Some(store) => {
                let size = async |id: &String| {
                    Ok::<_, offshoot_s3::Error>(store.below(id)?.head().await?.map(|head| head.len))
                };
                wait(stream::iter(ids).map(size).buffered(REQUESTS_AT_ONCE_MAX).try_collect())
                    .map_err(Error::cannot("find the upload"))?
            }
            None => ids.iter().map(|id| self.folder.join(id).metadata().ok().map(|file| file.len())).collect(),
        };
        match sizes.into_iter().sum::<Option<u64>>().ok_or_else(unknown)? {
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
                NotConnected => Error::Unavailable(format!("cannot fetch the upload: {error}")),
                // The library's own complaints about an archive are of the last kind.
                InvalidData | InvalidInput | InvalidFilename | UnexpectedEof | NotADirectory | IsADirectory
                | AlreadyExists | NotFound | Other => Error::Invalid(format!("cannot unpack the upload: {error}")),
                _ => Error::cannot_write("unpack the upload")(error),
            }
        })
    }

    fn read(&self, id: &str) -> io::Result<Vec<u8>> {
        let part = match &self.store {
            Some(store) => {
                let part = wait(async { store.below(id)?.read().await });
                part.map_err(|error| io::Error::new(NotConnected, error))?.ok_or(NotFound)?.into()
            }
            None => fs::read(self.folder.join(id))?,
        };
        let is_sound = blake3::Hash::from_hex(id).is_ok_and(|hash| hash == blake3::hash(&part));
        if is_sound {
            Ok(part)
        } else {
            Err(io::Error::other("a part of it is damaged on the service's disk. Submit it again"))
        }
    }

    fn remove_old(&self, is_used: impl Fn(&str) -> bool) -> io::Result<()> {
        for entry in self.folder.read_dir()?.flatten() {
            let age = entry.metadata().ok().and_then(|file| file.modified().ok()?.elapsed().ok());
            if age > Some(UNUSED_TIME_MAX) && !is_used(&entry.file_name().to_string_lossy()) {
                fs::remove_file(entry.path())?;
            }
        }
        let Some(store) = &self.store else { return Ok(()) };
        let remove = async {
            for (time, id, _) in store.list_dated().await? {
                // It may have been sent again since it was listed.
                if time.elapsed().ok() > Some(UNUSED_TIME_MAX)
                    && !is_used(&id)
                    && let part = store.below(&id)?
                    && part
                        .head()
                        .await?
                        .is_some_and(|head| now() - head.modified_s as f64 > UNUSED_TIME_MAX.as_secs_f64())
                {
                    part.remove().await;
                }
            }
            Ok::<_, offshoot_s3::Error>(())
        };
        wait(remove).map_err(io::Error::other)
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
