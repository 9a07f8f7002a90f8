//! Folders of files that appear whole, in the state folder or below a state in object storage. All of this blocks.

use bytes::Bytes;
use offshoot_graph::Location;
use offshoot_s3::Object;
use offshoot_storage::{CHECKPOINTS_FOLDER, NOTES_FOLDER};
use std::fs;
use std::io::{self, ErrorKind, Write};
use std::path::{Path, PathBuf};

/// A run can do without a checkpoint, but not without its journal.
const FREE_BYTES_MIN: u64 = 256 << 20;

pub enum Place {
    Disk(PathBuf),
    Bucket(String),
}

fn remote<T>(url: &str, path: &str, work: impl AsyncFnOnce(Object) -> offshoot_s3::Result<T>) -> io::Result<T> {
    let work = async { work(Object::parse(format!("{url}/{path}").trim_end_matches('/'))?).await };
    offshoot_s3::wait(work).map_err(io::Error::other)
}

fn found<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    result.map(Some).or_else(|error| if error.kind() == ErrorKind::NotFound { Ok(None) } else { Err(error) })
}

impl Place {
    /// A prefix may outlive its run's record, so there each `run` has a folder of its own.
    pub fn new(state: &Path, run: Option<&str>) -> Self {
        let own = run.map(|id| format!("/{id}")).unwrap_or_default();
        match state.to_str().filter(|url| Location::is_object(url.as_bytes())) {
            Some(url) => {
                Self::Bucket(format!("{}/{NOTES_FOLDER}/{CHECKPOINTS_FOLDER}{own}", url.trim_end_matches('/')))
            }
            None => Self::Disk(state.join(CHECKPOINTS_FOLDER)),
        }
    }

    pub fn read(&self, folder: &str, name: &str) -> io::Result<Option<Bytes>> {
        match self {
            Self::Disk(top) => found(fs::read(top.join(folder).join(name)).map(Bytes::from)),
            Self::Bucket(url) => remote(url, folder, async |folder| folder.below(name)?.read().await),
        }
    }

    /// The file's name is durable only after [`Self::sync`].
    pub fn write(&self, folder: &str, name: &str, content: Bytes) -> io::Result<()> {
        let folder = match self {
            Self::Disk(top) => top.join(folder),
            Self::Bucket(url) => return remote(url, folder, async |it| it.below(name)?.write([content]).await),
        };
        offshoot_os::create_private_dir(&folder)?;
        if offshoot_os::free_disk_bytes(&folder)? < FREE_BYTES_MIN {
            return Err(io::Error::new(ErrorKind::StorageFull, "the disk of the run's state is nearly full"));
        }
        let mut file = tempfile::NamedTempFile::new_in(&folder)?;
        file.write_all(&content)?;
        file.as_file().sync_data()?;
        Ok(file.persist(folder.join(name)).map(drop)?)
    }

    pub fn sync(&self, folder: &str) -> io::Result<()> {
        let Self::Disk(top) = self else { return Ok(()) };
        top.join(folder).ancestors().take(3).try_for_each(offshoot_os::sync_dir)
    }

    /// Gives each file's name and length.
    pub fn list(&self, folder: &str, mut take: impl FnMut(&str, u64)) -> io::Result<()> {
        match self {
            Self::Disk(top) => {
                for entry in found(fs::read_dir(top.join(folder)))?.into_iter().flatten() {
                    let entry = entry?;
                    take(&entry.file_name().to_string_lossy(), found(entry.metadata())?.map_or(0, |it| it.len()));
                }
            }
            Self::Bucket(url) => {
                let listed = remote(url, folder, async |folder| folder.list_dated().await)?;
                listed.into_iter().for_each(|(_, name, length)| take(&name, length));
            }
        }
        Ok(())
    }

    pub fn remove(&self, folder: &str, mut names: impl Iterator<Item = String>) -> io::Result<()> {
        match self {
            Self::Disk(top) => names.try_for_each(|name| found(fs::remove_file(top.join(folder).join(name))).map(drop)),
            Self::Bucket(url) => remote(url, folder, async |folder| {
                folder.remove_all(names.filter_map(|name| folder.below(&name).ok())).await;
                Ok(())
            }),
        }
    }

    pub fn remove_folder(&self, folder: &str) -> io::Result<()> {
        if let Self::Disk(top) = self {
            return offshoot_filetree::remove_tree(&top.join(folder).components().collect::<PathBuf>());
        }
        let mut names = Vec::new();
        self.list(folder, |name, _| names.push(name.to_owned()))?;
        self.remove(folder, names.into_iter())
    }
}
