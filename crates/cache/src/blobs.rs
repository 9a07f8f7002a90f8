//! Named files that appear whole, in one folder or below one prefix. Any number of processes may use it at once.

use bytes::Bytes;
use offshoot_graph::Location;
use offshoot_s3::{Metadata, Object, wait};
use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};
use tempfile::NamedTempFile;

/// A larger file is sent in parts of this size, or as much more as keeps them under a store's ten thousand.
const PART_BYTES: u64 = 8 << 20;
const PARTS_MAX: u64 = 9000;
/// The most that is read of a file that should be small.
const SMALL_BYTES_MAX: u64 = 4 << 20;
/// What even the smallest file takes on a disk.
const BLOCK_BYTES: u64 = 4096;
/// A file that is being written has a name that starts like this. One that nothing has been added to for long is
/// what a dead run left.
const UNFINISHED: &str = ".unfinished-";
const UNFINISHED_AGE_MAX: Duration = Duration::from_secs(24 * 3600);

pub enum BlobStore {
    Folder(PathBuf),
    Bucket(Object),
}

/// It never reads a later file of the same name.
pub struct Opened {
    source: Source,
    pub len: u64,
}

enum Source {
    File(File),
    Object { object: Object, etag: Option<String> },
}

fn remote<T>(work: impl Future<Output = offshoot_s3::Result<T>>) -> io::Result<T> {
    wait(work).map_err(io::Error::other)
}

fn below(prefix: &Object, name: &str) -> io::Result<Object> {
    prefix.below(name).map_err(io::Error::other)
}

/// The same for an object that is about to be written.
fn new_below(prefix: &Object, name: &str) -> io::Result<Object> {
    remote(prefix.mark_as_cache()).and_then(|()| below(prefix, name))
}

/// A name may be `PART/FILE`. A folder has no folders in it, which would have to be made and removed.
fn in_folder(folder: &Path, name: &str) -> PathBuf {
    folder.join(name.replace('/', "."))
}

fn note_use(path: &Path) {
    _ = File::options().write(true).open(path).and_then(|file| file.set_modified(SystemTime::now()));
}

impl BlobStore {
    pub fn at(place: &Path) -> io::Result<Self> {
        match offshoot_os::path_bytes(place) {
            url if Location::is_object(url) => Object::parse(url).map(Self::Bucket).map_err(io::Error::other),
            _ => Ok(Self::Folder(place.into())),
        }
    }

    /// On a disk, this counts as a use.
    pub fn open(&self, name: &str) -> io::Result<Option<Opened>> {
        match self {
            Self::Folder(folder) => {
                let file = match File::open(in_folder(folder, name)) {
                    Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
                    file => file?,
                };
                note_use(&in_folder(folder, name));
                Ok(Some(Opened { len: file.metadata()?.len(), source: Source::File(file) }))
            }
            Self::Bucket(prefix) => {
                let object = below(prefix, name)?;
                let head = remote(object.head())?;
                Ok(head.map(|head| Opened { len: head.len, source: Source::Object { object, etag: head.etag } }))
            }
        }
    }

    /// A small file.
    pub fn read(&self, name: &str) -> io::Result<Option<Bytes>> {
        self.open(name)?.map(|opened| opened.read(0, opened.len.min(SMALL_BYTES_MAX))).transpose()
    }

    /// A file to fill, and then to [`Self::put`]. `scratch` is a local folder.
    pub fn begin(&self, scratch: &Path) -> io::Result<NamedTempFile> {
        let Self::Folder(folder) = self else { return NamedTempFile::new_in(scratch) };
        // It keeps the results out of the project's commits.
        let ignore_file = folder.join(".gitignore");
        if !ignore_file.exists() {
            offshoot_filetree::mark_own(folder)?;
            fs::write(ignore_file, "*\n")?;
        }
        NamedTempFile::with_prefix_in(UNFINISHED, folder)
    }

    /// Nothing is synced, since whatever is read is checked.
    pub fn put(&self, name: &str, file: NamedTempFile) -> io::Result<()> {
        let object = match self {
            Self::Folder(folder) => return Ok(file.persist(in_folder(folder, name)).map(drop)?),
            Self::Bucket(prefix) => new_below(prefix, name)?,
        };
        let len = file.as_file().metadata()?.len();
        let size = PART_BYTES.max(len.div_ceil(PARTS_MAX));
        let part = |index| offshoot_os::read_at(file.as_file(), index * size, size.min(len - index * size) as usize);
        if len <= size {
            return remote(object.write([part(0)?.into()]));
        }
        let upload = remote(object.begin_upload(&Metadata::new()))?;
        let etags: io::Result<Vec<_>> = (0..len.div_ceil(size))
            .map(|index| remote(upload.put_part(index as usize, [part(index)?.into()])))
            .collect();
        let completed = etags.and_then(|etags| remote(upload.complete(&etags)));
        completed.map(drop).inspect_err(|_| {
            _ = remote(async {
                upload.abort().await;
                Ok(())
            })
        })
    }

    /// A small file. Unless it `replaces`, one that is there stays.
    pub fn write(&self, name: &str, content: Vec<u8>, replaces: bool) -> io::Result<()> {
        match self {
            Self::Bucket(prefix) if replaces => remote(new_below(prefix, name)?.write([content.into()])),
            Self::Bucket(prefix) => remote(new_below(prefix, name)?.write_if_new([content.into()])).map(drop),
            Self::Folder(folder) => {
                let mut file = self.begin(folder)?;
                file.write_all(&content)?;
                let path = in_folder(folder, name);
                match if replaces { file.persist(path) } else { file.persist_noclobber(path) } {
                    Err(failed) if failed.error.kind() != ErrorKind::AlreadyExists => Err(failed.error),
                    _ => Ok(()),
                }
            }
        }
    }

    /// The files in one part. On a disk, this counts as a use of them all.
    pub fn use_part(&self, part: &str) -> io::Result<Vec<String>> {
        let folder = match self {
            Self::Folder(folder) => folder,
            Self::Bucket(prefix) => {
                return Ok(remote(below(prefix, part)?.list_dated())?.into_iter().map(|(_, name, _)| name).collect());
            }
        };
        let used = |entry: fs::DirEntry| {
            let file = entry.file_name().to_str()?.strip_prefix(part)?.strip_prefix('.')?.to_owned();
            note_use(&entry.path());
            Some(file)
        };
        Ok(fs::read_dir(folder)?.flatten().filter_map(used).collect())
    }

    /// Removes the oldest of the files that `may_go` picks, until those take at most `bytes_max`.
    pub fn trim(&self, bytes_max: u64, may_go: impl Fn(&str) -> bool) -> io::Result<()> {
        let mut files = self.list()?;
        files.retain(|(_, name, _)| may_go(name));
        files.sort_unstable_by(|a, b| b.cmp(a));
        let mut total = 0_u64;
        let surplus = files.into_iter().filter_map(|(_, name, len)| {
            total += len.max(BLOCK_BYTES);
            (total > bytes_max).then_some(name)
        });
        self.remove(surplus)
    }

    pub fn remove(&self, names: impl IntoIterator<Item = String>) -> io::Result<()> {
        match self {
            Self::Folder(folder) => names.into_iter().for_each(|name| _ = fs::remove_file(in_folder(folder, &name))),
            Self::Bucket(prefix) => remote(async {
                prefix.remove_all(names.into_iter().filter_map(|name| prefix.below(&name).ok())).await;
                Ok(())
            })?,
        }
        Ok(())
    }

    /// Each file's time, name and length. It also removes what dead runs left.
    fn list(&self) -> io::Result<Vec<(SystemTime, String, u64)>> {
        let folder = match self {
            Self::Bucket(prefix) => return remote(prefix.list_dated()),
            Self::Folder(folder) => folder,
        };
        let described = |entry: fs::DirEntry| {
            let (metadata, name) = (entry.metadata().ok()?, entry.file_name().into_string().ok()?);
            let time = metadata.modified().ok()?;
            if name.starts_with(UNFINISHED) && time.elapsed().is_ok_and(|age| age > UNFINISHED_AGE_MAX) {
                _ = fs::remove_file(entry.path());
            }
            Some((time, name, metadata.len()))
        };
        Ok(fs::read_dir(folder)?.flatten().filter_map(described).collect())
    }
}

impl Opened {
    /// How much is worth reading at once.
    pub fn block_bytes(&self) -> u64 {
        if let Source::File(_) = self.source { 256 << 10 } else { 4 << 20 }
    }

    /// It gives less if the file has been cut short.
    pub fn read(&self, offset: u64, len: u64) -> io::Result<Bytes> {
        match &self.source {
            _ if len == 0 => Ok(Bytes::new()),
            Source::File(file) => Ok(offshoot_os::read_at(file, offset, len as usize)?.into()),
            Source::Object { object, etag } => Ok(remote(object.read_range(offset..offset + len, etag.clone()))?.1),
        }
    }
}
