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
const SMALL_BYTES_MAX: u64 = 16 << 20;
/// A file that is being written has a name that starts like this. One that isn't locked, or that nothing has been added
/// to for long, is what a dead run left.
const UNFINISHED: &str = ".unfinished-";
const UNFINISHED_AGE_MAX: Duration = Duration::from_secs(24 * 3600);

pub enum BlobStore {
    Folder(PathBuf),
    Bucket(Object),
}

#[derive(PartialEq, Eq, Hash, PartialOrd, Ord)]
pub struct Listed {
    pub time: SystemTime,
    pub name: String,
    pub len: u64,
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

fn part_bytes(len: u64) -> u64 {
    PART_BYTES.max(len.div_ceil(PARTS_MAX))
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
                self.note_use(name);
                Ok(Some(Opened { len: file.metadata()?.len(), source: Source::File(file) }))
            }
            Self::Bucket(prefix) => {
                let object = below(prefix, name)?;
                let head = remote(object.head())?;
                Ok(head.map(|head| Opened { len: head.len, source: Source::Object { object, etag: head.etag } }))
            }
        }
    }

    /// Of whichever file has the name now. It gives less if that is short.
    pub fn read_range(&self, name: &str, range: std::ops::Range<u64>) -> io::Result<Bytes> {
        let source = match self {
            Self::Folder(folder) => Source::File(File::open(in_folder(folder, name))?),
            Self::Bucket(prefix) => Source::Object { object: below(prefix, name)?, etag: None },
        };
        Opened { source, len: range.end }.read(range.start, range.end - range.start)
    }

    /// A small file.
    pub fn read(&self, name: &str) -> io::Result<Option<Bytes>> {
        self.open(name)?.map(|opened| opened.read(0, opened.len.min(SMALL_BYTES_MAX))).transpose()
    }

    /// The same in one request, which doesn't count as a use.
    pub fn peek(&self, name: &str) -> io::Result<Option<Bytes>> {
        self.peek_at_start(name, SMALL_BYTES_MAX)
    }

    pub fn peek_at_start(&self, name: &str, bytes_max: u64) -> io::Result<Option<Bytes>> {
        let file = match self {
            Self::Bucket(prefix) => {
                let object = below(prefix, name)?;
                // A store refuses any range of an empty object.
                let is_empty = || remote(object.head()).is_ok_and(|head| head.is_some_and(|head| head.len == 0));
                return remote(object.read_start(bytes_max))
                    .or_else(|error| is_empty().then(|| Some(Bytes::new())).ok_or(error));
            }
            Self::Folder(folder) => match File::open(in_folder(folder, name)) {
                Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
                file => file?,
            },
        };
        Ok(Some(offshoot_os::read_at(&file, 0, file.metadata()?.len().min(bytes_max) as usize)?.into()))
    }

    pub fn note_use(&self, name: &str) {
        if let Self::Folder(folder) = self {
            _ = File::options()
                .write(true)
                .open(in_folder(folder, name))
                .and_then(|it| it.set_modified(SystemTime::now()));
        }
    }

    /// `None` on a disk.
    pub fn url(&self, name: &str) -> Option<String> {
        if let Self::Bucket(prefix) = self { Some(prefix.below(name).ok()?.to_string()) } else { None }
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
        NamedTempFile::with_prefix_in(UNFINISHED, folder).inspect(|file| _ = file.as_file().try_lock())
    }

    pub fn bytes_held_to_put(&self, len: u64) -> u64 {
        if let Self::Bucket(_) = self { part_bytes(len).min(len) } else { 0 }
    }

    /// Nothing is synced, since whatever is read is checked.
    pub fn put(&self, name: &str, file: NamedTempFile) -> io::Result<()> {
        let object = match self {
            Self::Folder(folder) => return Ok(file.persist(in_folder(folder, name)).map(drop)?),
            Self::Bucket(prefix) => new_below(prefix, name)?,
        };
        let len = file.as_file().metadata()?.len();
        let size = part_bytes(len);
        let part = |index| offshoot_os::read_at(file.as_file(), index * size, size.min(len - index * size) as usize);
        if len <= size {
            return remote(object.write([part(0)?.into()]));
        }
        let upload = remote(object.begin_upload(&Metadata::new()))?;
        let etags: io::Result<Vec<_>> = (0..len.div_ceil(size))
            .map(|index| remote(upload.put_part(index as usize, [part(index)?.into()])))
            .collect();
        let completed = etags.and_then(|etags| remote(upload.complete(&etags, || {})));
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

    /// Those whose names start with a part and `/`, or all if that is empty. It also removes what dead runs left.
    pub fn list_below(&self, part: &str) -> io::Result<Vec<Listed>> {
        let start = if part.is_empty() { String::new() } else { format!("{part}/") };
        let folder = match self {
            Self::Folder(folder) => folder,
            Self::Bucket(prefix) => {
                let prefix = if part.is_empty() { prefix.clone() } else { below(prefix, part)? };
                let described = |(time, name, len)| Listed { time, name: format!("{start}{name}"), len };
                return Ok(remote(prefix.list_dated())?.into_iter().map(described).collect());
            }
        };
        let described = |entry: fs::DirEntry| {
            let file = entry.file_name().into_string().ok()?;
            let name = Some(file.replace('.', "/")).filter(|name| name.starts_with(&start))?;
            let metadata = entry.metadata().ok()?;
            let time = metadata.modified().ok()?;
            // Its writer locks it before it adds anything.
            let is_unlocked =
                || metadata.len() > 0 && File::open(entry.path()).is_ok_and(|it| it.try_lock_shared().is_ok());
            if file.starts_with(UNFINISHED)
                && (time.elapsed().is_ok_and(|age| age > UNFINISHED_AGE_MAX) || is_unlocked())
            {
                _ = fs::remove_file(entry.path());
            }
            Some(Listed { time, name, len: metadata.len() })
        };
        match fs::read_dir(folder) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(Vec::new()),
            entries => Ok(entries?.flatten().filter_map(described).collect()),
        }
    }
}

impl Opened {
    pub fn is_remote(&self) -> bool {
        matches!(self.source, Source::Object { .. })
    }

    /// How much is worth reading at once.
    pub fn block_bytes(&self) -> u64 {
        if self.is_remote() { 4 << 20 } else { 256 << 10 }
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
