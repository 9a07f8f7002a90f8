//! Lays `mounted` files out, with a *stub* in the place of each that can be fetched as it is read.

use super::super::folder::Folder;
use super::super::{Attempt, Feed, Feeds, Step, failure, records};
use super::Reader;
use bytes::Bytes;
use offshoot_filetree::{Glob, TreeWriter};
use offshoot_graph::objects::{BodyPart, ObjectRange};
use offshoot_graph::{CommandEvent, CommandOutcome, CommandSpec, FileHeader, FileKind, Piece};
use offshoot_os::{file_identity, path_from_bytes};
use serde::{Deserialize, Serialize};
use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, Seek, Write};
use std::path::{Path, PathBuf};
use tempfile::NamedTempFile;

/// Linux allows a namespace 100,000. A stub takes one, and so may each folder in its path.
const MOUNTS_MAX: usize = 90_000;
/// How much waits to be written at most.
const BATCH_BYTES: usize = 256 << 10;

#[derive(Serialize, Deserialize)]
pub struct Stub {
    path: Vec<u8>,
    pub object: ObjectRange,
    pub mode: u32,
    is_dated: bool,
    /// No file of the program's holds it.
    nonce: u64,
    /// It is known by this once all files are laid out.
    inode: Option<u64>,
}

impl Stub {
    pub fn path(&self) -> PathBuf {
        path_from_bytes(&self.path)
    }

    fn content(&self) -> Vec<u8> {
        postcard::to_stdvec(&(self.nonce, &self.object)).expect("it is plain data")
    }

    /// A later file of the same name may have replaced it.
    fn stands_in(&self, work: &Path) -> io::Result<bool> {
        let (path, content) = (work.join(self.path()), self.content());
        let found = fs::symlink_metadata(&path)?;
        Ok(match self.inode {
            Some(inode) => file_identity(&found).inode == inode,
            None => found.is_file() && found.len() == content.len() as u64 && fs::read(path)? == content,
        })
    }

    /// As it was laid out, which for a cached command may be later than its object's.
    pub fn time_in(&self, work: &Path) -> io::Result<Option<i64>> {
        let found = fs::symlink_metadata(work.join(self.path()))?;
        Ok(self.is_dated.then(|| file_identity(&found).modified_ns))
    }

    /// To a process that doesn't see the mount, it then can't be opened. It has the file's size, if a file here may.
    pub fn close_in(&self, work: &Path) -> io::Result<()> {
        let path = work.join(self.path());
        offshoot_os::supervise::bar_others(&path)?;
        let file = File::options().write(true).open(path)?;
        let time = file.metadata()?.modified()?;
        match file.set_len(self.object.size()) {
            Err(error) if error.kind() != io::ErrorKind::FileTooLarge => Err(error),
            _ => file.set_modified(time),
        }
    }
}

/// The stubs that stand, each with its offset in the list. Nothing is opened until the first is asked for.
pub struct Stubs {
    list: PathBuf,
    work: PathBuf,
    opened: Option<BufReader<File>>,
}

impl Stubs {
    pub fn new(list: &Path, work: PathBuf) -> Self {
        Self { list: list.into(), work, opened: None }
    }

    fn find_next(&mut self) -> io::Result<Option<(u64, Stub)>> {
        let list = self.opened.take().map_or_else(|| File::open(&self.list).map(BufReader::new), Ok)?;
        let list = self.opened.insert(list);
        while !list.fill_buf()?.is_empty() {
            let (offset, stub) = (list.stream_position()?, records::read::<Stub>(list)?);
            if stub.stands_in(&self.work)? {
                return Ok(Some((offset, stub)));
            }
        }
        Ok(None)
    }
}

impl Iterator for Stubs {
    type Item = io::Result<(u64, Stub)>;

    fn next(&mut self) -> Option<Self::Item> {
        self.find_next().transpose()
    }
}

pub fn unlaid(error: io::Error) -> CommandOutcome {
    failure("its mounted files could not be laid out", error)
}

/// Writes on other threads, a batch at a time.
struct Writer<'a> {
    attempt: &'a Attempt,
    files: Option<(TreeWriter, NamedTempFile)>,
    pieces: Vec<Piece>,
    listed: Vec<u8>,
    bytes: usize,
}

impl Writer<'_> {
    async fn add(&mut self, piece: Piece) -> Step<()> {
        self.bytes += piece.size() + size_of::<Piece>();
        self.pieces.push(piece);
        if self.bytes >= BATCH_BYTES { self.flush().await } else { Ok(()) }
    }

    async fn add_object(&mut self, reader: &Reader, object: Option<ObjectRange>) -> Step<()> {
        let Some(mut download) = object.map(|object| reader.download(object)) else { return Ok(()) };
        while let Some(data) = download.next().await? {
            self.add(Piece::Data(data.into())).await?;
        }
        Ok(())
    }

    async fn flush(&mut self) -> Step<()> {
        let (mut layer, mut list) = self.files.take().expect("no write has failed");
        let (pieces, listed) = (std::mem::take(&mut self.pieces), std::mem::take(&mut self.listed));
        let write = move || {
            pieces.iter().try_for_each(|piece| layer.piece(piece))?;
            list.write_all(&listed).map(|()| (layer, list))
        };
        (self.files, self.bytes) = (Some(self.attempt.resources.on_disk(write).await.map_err(unlaid)?), 0);
        Ok(())
    }
}

/// Chooses the files that get stubs.
struct Choice {
    /// The engine reads these itself, from outside the command's namespace.
    collected: Vec<Glob>,
    mounts: usize,
    previous: PathBuf,
}

impl Choice {
    fn new(spec: &CommandSpec) -> Result<Self, String> {
        let given =
            [&spec.keep, &spec.keep_optional, &spec.emit, &spec.reports, &spec.artifacts, &spec.checkpoint_files]
                .into_iter()
                .filter(|it| !it.is_empty());
        // An exclusion may turn out to be a file's very name, and then excludes no other.
        let is_sure = |text: &&Bytes| !text.starts_with(b"!") || !text.iter().any(|byte| b"[?\\".contains(byte));
        let widest = |patterns: &Vec<Bytes>| Glob::kept(patterns.iter().filter(is_sure));
        Ok(Self { collected: given.map(widest).collect::<Result<_, _>>()?, mounts: 0, previous: PathBuf::new() })
    }

    fn takes(&mut self, header: &FileHeader) -> bool {
        let path = path_from_bytes(&header.path);
        let mounts = 1 + path.ancestors().skip(1).take_while(|folder| !self.previous.starts_with(folder)).count();
        let is_plain = header.kind == FileKind::File && header.layout.holes.is_empty() && !header.lacks_content();
        let is_taken = is_plain
            && self.mounts + mounts <= MOUNTS_MAX
            && !self.collected.iter().any(|glob| glob.matches(&header.path));
        if is_taken {
            (self.mounts, self.previous) = (self.mounts + mounts, path);
        }
        is_taken
    }
}

/// With a `reader`, bodies come as locators. Gives the list of stubs, if there are any.
pub async fn lay_out(
    attempt: &Attempt,
    folder: &Folder,
    mut feeds: Feeds,
    reader: Option<&Reader>,
) -> Step<Option<NamedTempFile>> {
    let (resources, guard) = (attempt.resources.clone(), attempt.guard.clone());
    let list = attempt.resources.on_disk(move || NamedTempFile::new_in(resources.workplace(&guard)?)).await;
    let files = Some((TreeWriter::new(folder.work()), list.map_err(unlaid)?));
    let mut writer = Writer { attempt, files, pieces: Vec::new(), listed: Vec::new(), bytes: 0 };
    let (mut choice, nonce) = (Choice::new(&attempt.spec).map_err(CommandOutcome::Failed)?, offshoot_os::random_id());
    let mut have_etags = true;
    let mut located = reader.map(|reader| (reader, reader.fetcher.objects.parser()));
    // A body's first part is held until it is known to be the only one.
    let (mut header, mut held, mut is_first) = (FileHeader::default(), None, true);
    while let Feed::Pieces(pieces) = feeds.next(attempt).await? {
        for piece in pieces {
            match (piece, &mut located) {
                (Piece::FileStart(encoded), _) => {
                    (header, is_first) = (FileHeader::decode(&encoded), true);
                    if header.kind == FileKind::File {
                        header.mode = header.mode & !0o222 | 0o400;
                    }
                    writer.add(header.to_piece()).await?;
                }
                (Piece::Data(mut records), Some((reader, parser))) => {
                    while let Some(part) = parser(&mut records).map_err(CommandOutcome::Trouble)? {
                        if matches!(&part, BodyPart::Object(it) if it.etag.is_none()) && std::mem::take(&mut have_etags)
                        {
                            attempt.emit(CommandEvent::Unaccountable);
                        }
                        writer.add_object(reader, held.take()).await?;
                        match (part, std::mem::take(&mut is_first)) {
                            (BodyPart::Object(object), true) => held = Some(object),
                            (BodyPart::Object(object), false) => writer.add_object(reader, Some(object)).await?,
                            (BodyPart::Bytes(data), _) => writer.add(Piece::Data(data)).await?,
                        }
                    }
                }
                (Piece::FileEnd, Some((reader, _))) => {
                    if let Some(object) = held.take_if(|_| choice.takes(&header)) {
                        let (path, mode, is_dated) = (header.path.to_vec(), header.mode, header.notes.time.is_some());
                        let stub = Stub { path, object, mode, is_dated, nonce, inode: None };
                        records::write(&mut writer.listed, &stub).map_err(unlaid)?;
                        writer.add(Piece::Data(stub.content().into())).await?;
                    }
                    writer.add_object(reader, held.take()).await?;
                    writer.add(Piece::FileEnd).await?;
                }
                (piece, _) => writer.add(piece).await?,
            }
        }
    }
    writer.flush().await?;
    let (layer, list) = writer.files.expect("no write has failed");
    let (work, list) = (folder.work(), (choice.mounts > 0).then_some(list));
    let finish = move || layer.finish().and_then(|()| list.map(|list| list_by_inode(list.path(), &work)).transpose());
    attempt.resources.on_disk(finish).await.map_err(unlaid)
}

fn list_by_inode(list: &Path, work: &Path) -> io::Result<NamedTempFile> {
    let mut standing = io::BufWriter::new(NamedTempFile::new_in(list.parent().expect("it is in a folder"))?);
    for found in Stubs::new(list, work.into()) {
        let (_, stub) = found?;
        let inode = Some(file_identity(&fs::symlink_metadata(work.join(stub.path()))?).inode);
        records::write(&mut standing, &Stub { inode, ..stub })?;
    }
    Ok(standing.into_inner()?)
}
