//! The tar archives in which a run's inputs and outputs travel. They keep modes, times, links of both kinds and empty
//! folders.

use crate::splitting::{self, Part};
use bytes::Bytes;
use offshoot_filetree::{OneLineAttributes, map_holes, refuse_pax_sparse, take_attribute};
use offshoot_graph::{FileTime, Hole};
use offshoot_os::{file_identity, file_mode, may_have_holes, name_count, next_data, path_bytes};
use offshoot_storage::Remark;
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::io::{self, BufWriter, Read, Seek, Write};
use std::path::{Component, Path, PathBuf};
use std::sync::mpsc::SyncSender;
use std::time::Duration;
use std::{fs, thread};
use tokio::runtime::Handle;
use tokio::sync::mpsc;

/// Well within what one request may hold.
const PART_BYTES: usize = 2 << 20;
const SPLIT_PARTS_AHEAD: usize = 8;
/// Packing holds a thread, so it ends if its parts aren't taken. A client waits this long for a service to restart.
const STALL_TIME_MAX: Duration = Duration::from_secs(600);
/// Beyond this many paths, a whole disk is synced. That also waits for other programs' writes.
const SYNCS_MAX: usize = 256;
/// The comments of an entry that is an output by itself, and of one that `append` has made without `replace: true`.
pub(crate) const OUTPUT_COMMENT: &[u8] = b"offshoot: output";
pub(crate) const SPARING_COMMENT: &[u8] = b"offshoot: append";
/// Those that say what an upload's entry was for its submitter.
const REMARKS: [(Remark, &[u8]); 4] = [
    (Remark::Dangling, b"offshoot: dangling"),
    (Remark::LinkToFile, b"offshoot: link to a file"),
    (Remark::Graft, b"offshoot: graft"),
    (Remark::Shortcut, b"offshoot: shortcut"),
];
/// How the comment of a global header starts that has the [marks](crate::sameness) and the absolute path of something given.
const GIVEN_COMMENT: &str = "offshoot: given ";
/// The pax attributes that are applied, and then those that mean nothing in a run's folder.
const KNOWN_ATTRIBUTES: [&str; 17] = [
    "path",
    "linkpath",
    "size",
    "mtime",
    "comment",
    "atime",
    "ctime",
    "uid",
    "gid",
    "uname",
    "gname",
    "charset",
    "hdrcharset",
    "LIBARCHIVE.creationtime",
    "SCHILY.dev",
    "SCHILY.ino",
    "SCHILY.nlink",
];
pub(crate) const SECOND_NS: FileTime = 1_000_000_000;
const BLOCK_BYTES: u64 = 512;
const GLOBAL_HEADER_BYTES_MAX: u64 = 1 << 20;
/// That of a folder in a tree which holds nothing but the way to other outputs.
pub(crate) const WAY_COMMENT: &[u8] = b"offshoot: way";

/// The files of an upload, by their names in it.
#[derive(Default)]
pub struct Packing {
    pub(crate) files: BTreeMap<PathBuf, PathBuf>,
    /// The real working directory, if it is an upload.
    pub(crate) here: Option<PathBuf>,
    /// The links and folders on the way to what was given. A folder goes without its other content, for its mode and time.
    pub(crate) ways: BTreeMap<PathBuf, PathBuf>,
    /// The real paths of the [grafts](crate::given), by their names.
    pub(crate) grafts: BTreeMap<PathBuf, PathBuf>,
    /// The given links that reach the working directory from or through another folder, with the names that they lead to.
    pub(crate) shortcuts: BTreeMap<PathBuf, PathBuf>,
    /// The name and the real path of each thing that was given.
    pub(crate) given: Vec<(PathBuf, PathBuf)>,
    /// The absolute paths of those, both real and as they were spelt.
    pub(crate) absolute: BTreeSet<PathBuf>,
    pub bytes: u64,
    /// It is given the archive too.
    pub(crate) witness: Option<SyncSender<Bytes>>,
}

impl Packing {
    /// Adds a file, or a folder with all in it that `is_wanted`. Links are not followed.
    pub(crate) fn add(&mut self, source: &Path, name: PathBuf, is_wanted: &dyn Fn(&Path) -> bool) -> io::Result<()> {
        let file = source.symlink_metadata().map_err(about(source))?;
        if file.is_symlink()
            && self.grafts.get(&name).is_some_and(|real| source.canonicalize().is_ok_and(|it| it == *real))
        {
            // What it leads to goes in its place.
            return Ok(());
        }
        if !(file.is_file() || file.is_dir() || file.is_symlink()) {
            return Err(about(source)(io::Error::other("it is a socket, a pipe or a device")));
        }
        match self.files.insert(name.clone(), source.into()) {
            Some(other) => return check_one_source(&name, source, &other),
            None => self.bytes += if file.is_file() { file.len() } else { 0 },
        }
        for entry in file.is_dir().then(|| source.read_dir()).transpose().map_err(about(source))?.into_iter().flatten()
        {
            let entry = entry.map_err(about(source))?;
            if is_wanted(&entry.path()) {
                self.add(&entry.path(), name.join(entry.file_name()), is_wanted)?;
            }
        }
        Ok(())
    }

    /// As [`pack_in_parts`].
    pub(crate) fn into_parts(self, permit: impl Send + 'static) -> io::Result<mpsc::Receiver<io::Result<Bytes>>> {
        pack_in_parts(permit, move |out| self.write(out))
    }

    /// The same for an archive that is [split](splitting).
    pub(crate) fn into_split_parts(self) -> io::Result<mpsc::Receiver<io::Result<Part>>> {
        let (sender, parts) = mpsc::channel(SPLIT_PARTS_AHEAD);
        thread::Builder::new().name("packing".into()).spawn(move || {
            let take = |part| sender.blocking_send(Ok(part)).map_err(|_| io::Error::other("nobody takes the archive"));
            _ = splitting::split(|out| self.write(out), &take).map_err(|error| sender.blocking_send(Err(error)));
        })?;
        Ok(parts)
    }

    fn write(mut self, out: impl Write) -> io::Result<()> {
        let out = Witnessed { out, witness: self.witness.take() };
        pack(out, |archive| self.append_to(archive))
    }

    fn append_to(mut self, archive: &mut tar::Builder<impl Write>) -> io::Result<()> {
        for (name, source) in std::mem::take(&mut self.ways) {
            self.files.entry(name).or_insert(source);
        }
        self.absolute.iter().try_for_each(|path| append_given(archive, path).map_err(about(path)))?;
        let mut first_names = HashMap::new();
        for (name, source) in self.files.iter().filter(|(name, _)| !name.as_os_str().is_empty()) {
            let (name, file) = (name.as_path(), source.symlink_metadata().map_err(about(source))?);
            let remark = self.remark_on(name, source, &file);
            let remark = REMARKS.iter().find(|(it, _)| Some(*it) == remark).map(|(_, comment)| comment);
            append_attributes(archive, remark, file_identity(&file).modified_ns)?;
            let (identity, is_shared) = (version_of(&file), file.is_file() && name_count(&file) > 1);
            let first = if is_shared { *first_names.entry(identity).or_insert(name) } else { name };
            let appended = if file.is_symlink() {
                let target = self.target_of(name, source).map_err(about(source))?;
                append_link(archive, header_of(&file), tar::EntryType::Symlink, name, &target)
            } else if first != name {
                append_link(archive, header_of(&file), tar::EntryType::Link, name, first)
            } else {
                open_own(source, &file).and_then(|opened| append_own(archive, &file, name, opened))
            };
            appended.and_then(|()| check_unchanged(&file, &source.symlink_metadata()?)).map_err(about(source))?;
        }
        Ok(())
    }

    fn remark_on(&self, name: &Path, source: &Path, file: &fs::Metadata) -> Option<Remark> {
        self.here.as_ref()?;
        if !file.is_symlink() {
            return self.grafts.contains_key(name).then_some(Remark::Graft);
        }
        match source.metadata() {
            Ok(_) if self.shortcuts.contains_key(name) => Some(Remark::Shortcut),
            Ok(found) => (!found.is_dir()).then_some(Remark::LinkToFile),
            Err(error) => offshoot_filetree::leads_nowhere(&error).then_some(Remark::Dangling),
        }
    }
}

/// Packs on a thread of its own, which keeps `permit` until it ends. An archive that isn't whole ends in an error.
pub(crate) fn pack_in_parts(
    permit: impl Send + 'static,
    write: impl FnOnce(BufWriter<Parts>) -> io::Result<()> + Send + 'static,
) -> io::Result<mpsc::Receiver<io::Result<Bytes>>> {
    let ((sender, parts), runtime) = (mpsc::channel(1), Handle::current());
    let last = sender.clone();
    thread::Builder::new().name("packing".into()).spawn(move || {
        let packed = write(BufWriter::with_capacity(PART_BYTES, Parts { sender, runtime }));
        drop(permit);
        _ = packed.map_err(|error| last.blocking_send(Err(error)));
    })?;
    Ok(parts)
}

pub(crate) fn pack<W: Write>(
    out: W,
    append: impl FnOnce(&mut tar::Builder<Severable<W>>) -> io::Result<()>,
) -> io::Result<()> {
    let mut archive = tar::Builder::new(Severable(Some(out)));
    // The library ends an archive that is dropped, which would make this one look whole.
    append(&mut archive).inspect_err(|_| archive.get_mut().0 = None)?;
    archive.into_inner()?.flush()
}

pub(crate) fn check_one_source(name: &Path, source: &Path, other: &Path) -> io::Result<()> {
    let clash = || about(source)(io::Error::other(format!("`{}` would be `{}` too", other.display(), name.display())));
    if source == other { Ok(()) } else { Err(clash()) }
}

struct Witnessed<W> {
    out: W,
    witness: Option<SyncSender<Bytes>>,
}

impl<W: Write> Write for Witnessed<W> {
    fn write(&mut self, data: &[u8]) -> io::Result<usize> {
        let length = self.out.write(data)?;
        // One that has gone says why itself.
        self.witness.take_if(|witness| witness.send(Bytes::copy_from_slice(&data[..length])).is_err());
        Ok(length)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.out.flush()
    }
}

/// Takes nothing more once its writer is gone.
pub(crate) struct Severable<W>(Option<W>);

impl<W: Write> Write for Severable<W> {
    fn write(&mut self, data: &[u8]) -> io::Result<usize> {
        self.0.as_mut().ok_or(io::ErrorKind::BrokenPipe)?.write(data)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.0.as_mut().ok_or(io::ErrorKind::BrokenPipe)?.flush()
    }
}

/// A header has only whole seconds, which don't tell `make` whether a source is newer than its product.
pub(crate) fn append_attributes(
    archive: &mut tar::Builder<impl Write>,
    comment: Option<&&[u8]>,
    time: FileTime,
) -> io::Result<()> {
    let (sign, seconds, fraction) =
        (if time < 0 { "-" } else { "" }, (time / SECOND_NS).abs(), (time % SECOND_NS).abs());
    let time = (fraction > 0).then(|| format!("{sign}{seconds}.{fraction:09}"));
    let attributes = [("comment", comment.copied()), ("mtime", time.as_deref().map(str::as_bytes))];
    archive.append_pax_extensions(attributes.into_iter().filter_map(|(key, value)| Some((key, value?))))
}

/// The library makes only an entry's own pax header, which differs in nothing but its type.
fn append_given(archive: &mut tar::Builder<impl Write>, path: &Path) -> io::Result<()> {
    let start = format!("{GIVEN_COMMENT}{} ", crate::sameness::marks(path)?);
    let mut own = tar::Builder::new(Vec::new());
    own.append_pax_extensions([("comment", &[start.as_bytes(), path_bytes(path)].concat()[..])])?;
    let (header, content) = own.get_ref().split_at(size_of::<tar::Header>());
    let mut header = tar::Header::from_byte_slice(header).clone();
    header.set_entry_type(tar::EntryType::XGlobalHeader);
    header.set_cksum();
    archive.append(&header, content.take(header.size()?))
}

/// The path that a global comment names, unless this machine has the very same thing there.
fn foreign_path_in(comment: &[u8]) -> Option<PathBuf> {
    let mut words = comment.strip_prefix(GIVEN_COMMENT.as_bytes())?.splitn(2, |&byte| byte == b' ');
    let (marks, path) = (String::from_utf8_lossy(words.next()?), offshoot_os::path_from_bytes(words.next()?));
    (path.is_absolute() && !path_bytes(&path).contains(&0) && !crate::sameness::has_marks(&path, &marks))
        .then_some(path)
}

/// Empty if it has none.
pub(crate) fn comment_of(entry: &mut tar::Entry<impl Read>) -> io::Result<Vec<u8>> {
    let mut extensions = entry.pax_extensions()?.into_iter().flatten().flatten();
    Ok(extensions.find(|it| it.key_bytes() == b"comment").map_or(Vec::new(), |it| it.value_bytes().into()))
}

pub(crate) fn header_of(file: &fs::Metadata) -> tar::Header {
    let mut header = tar::Header::new_gnu();
    header.set_metadata(file);
    header
}

/// Some mounts give one inode number to several files.
pub(crate) fn version_of(file: &fs::Metadata) -> (u64, u64, u64, i64) {
    let identity = file_identity(file);
    (identity.device, identity.inode, identity.size, identity.modified_ns)
}

pub(crate) fn check_unchanged(before: &fs::Metadata, after: &fs::Metadata) -> io::Result<()> {
    if before.is_file() && version_of(before) != version_of(after) { Err(changed()) } else { Ok(()) }
}

fn changed() -> io::Error {
    io::Error::other("it changed while it was read")
}

/// Gives a file or a folder's mode, and a file's content. An ACL doesn't travel, so the mode must shut out whoever that does.
pub(crate) fn open_own(source: &Path, file: &fs::Metadata) -> io::Result<(u32, Option<fs::File>)> {
    let content = (!file.is_dir()).then(|| offshoot_os::open_plain(source)).transpose()?;
    Ok((offshoot_os::mode_without_acl(source, file_mode(file))?, content))
}

pub(crate) fn append_own(
    archive: &mut tar::Builder<impl Write>,
    file: &fs::Metadata,
    name: &Path,
    (mode, content): (u32, Option<fs::File>),
) -> io::Result<()> {
    let mut header = header_of(file);
    if mode != file_mode(file) {
        header.set_mode(mode);
    }
    let Some(mut content) = content else { return archive.append_data(&mut header, name, io::empty()) };
    let (length, mut holes, mut offset) = (file.len(), Vec::new(), 0);
    if may_have_holes(file) {
        while offset < length {
            let data = next_data(&content, offset, length);
            let start = offset.next_multiple_of(BLOCK_BYTES);
            let end = if data.is_empty() { length } else { data.start - data.start % BLOCK_BYTES };
            holes.extend((start < end).then(|| Hole { offset: start, length: end - start }));
            offset = if data.is_empty() { length } else { data.end };
        }
        content.rewind()?;
    }
    let skip = |content: &mut fs::File, length: u64| content.seek_relative(length.cast_signed());
    append_file(archive, header, name, (length, &holes), &mut content, skip)
}

/// `skip` passes over a hole of the `content`.
pub(crate) fn append_file<R: Read>(
    archive: &mut tar::Builder<impl Write>,
    mut header: tar::Header,
    name: &Path,
    (length, holes): (u64, &[Hole]),
    content: &mut R,
    skip: impl Fn(&mut R, u64) -> io::Result<()>,
) -> io::Result<()> {
    let (body_bytes, mut map) = (length - holes.iter().map(|hole| hole.length).sum::<u64>(), Vec::new());
    header.set_size(body_bytes);
    if !holes.is_empty() {
        header.set_entry_type(tar::EntryType::GNUSparse);
        map = map_holes(&mut header, holes, body_bytes);
    }
    archive.append_data(&mut header, name, &map[..])?;
    let (out, mut at) = (archive.get_mut(), 0);
    for hole in holes.iter().chain([&Hole { offset: length, length: 0 }]) {
        if io::copy(&mut content.by_ref().take(hole.offset - at), out)? < hole.offset - at {
            return Err(changed());
        }
        if hole.length > 0 {
            skip(content, hole.length)?;
        }
        at = hole.offset + hole.length;
    }
    out.write_all(&[0; BLOCK_BYTES as usize][..(body_bytes.wrapping_neg() % BLOCK_BYTES) as usize])
}

/// The library would tidy the target.
pub(crate) fn append_link(
    archive: &mut tar::Builder<impl Write>,
    mut header: tar::Header,
    kind: tar::EntryType,
    name: &Path,
    target: &Path,
) -> io::Result<()> {
    let target = if cfg!(windows) {
        target.to_string_lossy().replace('\\', "/").into_bytes()
    } else {
        path_bytes(target).to_vec()
    };
    if header.set_link_name_literal(&target).is_err() {
        let mut long = header.clone();
        long.set_entry_type(tar::EntryType::GNULongLink);
        long.set_size(target.len() as u64 + 1);
        archive.append_data(&mut long, "@LongLink", (&target[..]).chain(&[0][..]))?;
    }
    header.set_entry_type(kind);
    header.set_size(0);
    archive.append_data(&mut header, name, io::empty())
}

pub(crate) struct Parts {
    sender: mpsc::Sender<io::Result<Bytes>>,
    runtime: Handle,
}

impl Write for Parts {
    fn write(&mut self, data: &[u8]) -> io::Result<usize> {
        let part = Bytes::copy_from_slice(&data[..data.len().min(PART_BYTES)]);
        let length = part.len();
        let sent = self.runtime.block_on(async { self.sender.send_timeout(Ok(part), STALL_TIME_MAX).await });
        sent.map(|()| length).map_err(|_| io::Error::other("nobody takes the archive"))
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Reads the parts of an archive as one.
pub(crate) struct Joined<I> {
    parts: I,
    current: Bytes,
    /// Until the archive's closing block has been read, an end means that it was cut off.
    may_end: bool,
}

impl<I> Joined<I> {
    pub fn to_their_end(parts: I) -> Self {
        Self { parts, current: Bytes::new(), may_end: true }
    }
}

impl<I: Iterator<Item = io::Result<Bytes>>> Joined<I> {
    pub fn skip(&mut self, mut length: u64) -> io::Result<()> {
        while let Some(rest @ 1..) = length.checked_sub(self.current.len() as u64) {
            (length, self.current) = (rest, self.parts.next().ok_or(io::ErrorKind::UnexpectedEof)??);
        }
        self.current = self.current.slice(length as usize..);
        Ok(())
    }
}

impl<I: Iterator<Item = io::Result<Bytes>>> Read for Joined<I> {
    fn read(&mut self, out: &mut [u8]) -> io::Result<usize> {
        while self.current.is_empty() {
            let Some(part) = self.parts.next() else {
                return if self.may_end {
                    Ok(0)
                } else {
                    Err(io::Error::new(io::ErrorKind::UnexpectedEof, "the archive is cut off"))
                };
            };
            self.current = part?;
        }
        (&self.current.split_to(out.len().min(self.current.len()))[..]).read(out)
    }
}

/// Returns once all is on disk. Nothing is written outside the folder, or through a link that leaves it. Gives what
/// the submitter has remarked on entries.
pub(crate) fn unpack(
    parts: impl Iterator<Item = io::Result<Bytes>>,
    folder: &Path,
) -> io::Result<Vec<(Remark, PathBuf)>> {
    fs::create_dir_all(folder)?;
    let (folder, disk) = (&folder.canonicalize()?, offshoot_os::DiskWatch::begin(folder));
    // Only the descriptor that has written a file is sure to hear that a write has failed.
    let (mut unsynced, mut count, mut remarks) = (Vec::<fs::File>::new(), 0, Vec::new());
    let sync = |files: &mut Vec<fs::File>| files.drain(..).try_for_each(|file| file.sync_all());
    let has_more = read(parts, |archive| {
        // Only the service's user can enter a run's folder, so a setuid file gives nobody a new right.
        archive.set_preserve_permissions(true);
        let mut folders = Vec::new();
        for entry in archive.entries()? {
            let mut entry = entry?;
            let name = entry.path()?.into_owned();
            if entry.header().entry_type().is_pax_global_extensions() {
                let foreign = global_comments(entry)?.into_iter().filter_map(|comment| foreign_path_in(&comment));
                remarks.extend(foreign.map(|path| (Remark::Foreign, path)));
                continue;
            }
            check_entry(&mut entry, &name).map_err(about(&name))?;
            let comment = comment_of(&mut entry)?;
            remarks.extend(REMARKS.iter().find(|(_, it)| *it == comment).map(|(remark, _)| (*remark, plain(&name))));
            match entry.header().entry_type().is_dir() {
                true => folders.push(entry),
                false => unsynced.extend(unpack_entry(entry, folder)?),
            }
            count += 1;
            if unsynced.len() > SYNCS_MAX {
                if disk.is_some() { unsynced.clear() } else { sync(&mut unsynced)? }
            }
        }
        // Innermost first, since a folder may be read-only, and its time changes with what is made in it.
        folders.sort_by(|a, b| b.path_bytes().cmp(&a.path_bytes()));
        folders.into_iter().try_for_each(|entry| unpack_entry(entry, folder).map(drop))
    })?;
    if has_more {
        return Err(io::Error::other("something follows the end of the archive"));
    }
    match disk.filter(|_| count > SYNCS_MAX) {
        Some(disk) => disk.sync()?,
        None => sync(&mut unsynced).and_then(|()| sync_folders(folder))?,
    }
    Ok(remarks)
}

/// Fails for what wouldn't arrive as it was packed.
fn check_entry(entry: &mut tar::Entry<impl Read>, name: &Path) -> io::Result<()> {
    use tar::EntryType::{Continuous, Directory, GNUSparse, Link, Regular, Symlink};
    if name.components().any(|part| part == Component::ParentDir) {
        return Err(io::Error::other("a name in an upload can't have `..`"));
    }
    match entry.header().entry_type() {
        Regular | Continuous | GNUSparse | Directory | Link | Symlink => refuse_pax_sparse(entry),
        kind => Err(io::Error::other(format!(
            "its type is `{}`, and an upload has only plain files, folders and links, with nothing incremental",
            kind.as_byte().escape_ascii()
        ))),
    }
}

/// Any other attribute of a global header would go for every entry after it.
fn global_comments(entry: tar::Entry<impl Read>) -> io::Result<Vec<Vec<u8>>> {
    let mut content = Vec::new();
    entry.take(GLOBAL_HEADER_BYTES_MAX).read_to_end(&mut content)?;
    let (mut rest, mut comments) = (&content[..], Vec::new());
    while !rest.is_empty() {
        match take_attribute(&mut rest) {
            Some((b"comment", comment)) => comments.push(comment.into()),
            _ => return Err(io::Error::other("a global pax header may hold only a comment")),
        }
    }
    Ok(comments)
}

pub(crate) fn plain(name: &Path) -> PathBuf {
    name.components().filter(|part| matches!(part, Component::Normal(_))).collect()
}

/// `folder` is canonical. Gives a plain file, still open.
fn unpack_entry(mut entry: tar::Entry<impl Read>, folder: &Path) -> io::Result<Option<fs::File>> {
    let (name, kind) = (entry.path()?.into_owned(), entry.header().entry_type());
    let path = folder.join(plain(&name));
    if path == folder {
        return Ok(None);
    }
    if kind.is_hard_link() {
        return entry.unpack_in(folder).map(|_| None);
    }
    make_within(folder, path.parent().unwrap_or(folder)).map_err(about(&name))?;
    let time = time_of(&mut entry).map_err(about(&name))?;
    let unpacked = entry.unpack(&path)?;
    // The library avoids the time 0. Some file systems have no times to set.
    _ = time.map(|time| offshoot_os::set_modified(&path, time));
    Ok(if let tar::Unpacked::File(file) = unpacked { Some(file) } else { None })
}

fn make_within(top: &Path, folder: &Path) -> io::Result<()> {
    let existing = folder.ancestors().find(|above| above.symlink_metadata().is_ok()).unwrap_or(top);
    if !existing.canonicalize()?.starts_with(top) {
        return Err(io::Error::new(io::ErrorKind::InvalidData, "a link leads it outside of the run's folder"));
    }
    if existing == folder { Ok(()) } else { fs::create_dir_all(folder) }
}

/// A pax time is in seconds, and may have a sign and a fraction.
pub(crate) fn time_of(entry: &mut tar::Entry<impl Read>) -> io::Result<Option<FileTime>> {
    let in_header = entry.header().mtime().ok().and_then(|seconds| seconds.cast_signed().checked_mul(SECOND_NS));
    let attributes = entry.pax_extensions()?.into_iter().flatten().flatten();
    let Some(time) = attributes.filter(|it| it.key_bytes() == b"mtime").last() else { return Ok(in_header) };
    let text = String::from_utf8_lossy(time.value_bytes());
    let (seconds, fraction) = text.split_once('.').unwrap_or((&text, ""));
    let nanoseconds = format!("{seconds}{fraction:0<9.9}").parse();
    nanoseconds.map(Some).map_err(|_| io::Error::other(format!("its time, `{text:.40}`, is out of range")))
}

/// Fails unless the archive is whole. Says whether anything but zeros follows it.
pub(crate) fn read<I: Iterator<Item = io::Result<Bytes>>>(
    parts: I,
    take: impl FnOnce(&mut tar::Archive<OneLineAttributes<Joined<I>>>) -> io::Result<()>,
) -> io::Result<bool> {
    let is_known =
        |key: &[u8]| key.starts_with(b"GNU.sparse.") || KNOWN_ATTRIBUTES.iter().any(|it| it.as_bytes() == key);
    let joined = Joined { parts, current: Bytes::new(), may_end: false };
    let mut archive = tar::Archive::new(OneLineAttributes::new(joined).refusing_all_but(is_known));
    take(&mut archive).map_err(|error| {
        // The library's own message leaves out the cause.
        let causes = std::iter::successors(Some(&error as &dyn std::error::Error), |error| error.source());
        io::Error::new(error.kind(), causes.map(ToString::to_string).collect::<Vec<_>>().join(": "))
    })?;
    // An error may follow what looks like the end.
    let Joined { parts, current, .. } = archive.into_inner().into_inner();
    let mut rest = std::iter::once(Ok(current)).chain(parts);
    rest.try_fold(false, |has_more, part| Ok(part?.iter().any(|&byte| byte != 0) || has_more))
}

fn sync_folders(folder: &Path) -> io::Result<()> {
    for entry in folder.read_dir()? {
        let entry = entry?;
        if entry.file_type()?.is_dir() {
            sync_folders(&entry.path())?;
        }
    }
    offshoot_os::sync_dir(folder)
}

pub(crate) fn about(path: &Path) -> impl Fn(io::Error) -> io::Error {
    move |error| io::Error::new(error.kind(), format!("`{}`: {error}", path.display()))
}
