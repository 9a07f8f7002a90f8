//! Cuts bodies into parts, and sends several at once.
//!
//! No attempt ever adds to another's upload, so none can overwrite another's parts.

use super::joining::{self, JoinedPiece};
use crate::remote::leftovers::id_key;
use crate::remote::part::{PART_BYTES_MIN, PARTS_MAX, Part};
use bytes::Bytes;
use offshoot_graph::{FileHeader, FileKind};
use offshoot_s3::limits::REQUESTS_MAX;
use offshoot_s3::{ErrorKind, Metadata, Object, Task, Upload};
use offshoot_state::access::Access;
use offshoot_state::error::{Result, fail};
use offshoot_state::prefix::Prefix;
use offshoot_state::remote::batch::{NO_PARTS, Staged};
use offshoot_state::remote::metadata::{describe, new_stamp};
use offshoot_state::remote::questions::{Question, ask};
use offshoot_state::remote::wait;
use offshoot_treatment::{Fault, Memory};
use std::collections::VecDeque;
use std::path::{Path, PathBuf};
use std::sync::Arc;

/// Whole parts that are sent at once, from memory if that allows, and from scratch files.
const PARTS_AHEAD: u64 = 8;
const FILE_PARTS_AHEAD: u64 = 4;
/// A store takes each part slowly, so parts may fill this many buffers. They are shed when other work needs the memory.
const BUFFERS_MAX: u64 = 3;

pub struct Sender {
    store: Arc<dyn Access>,
    pub run_id: u64,
    buffer_bytes_max: u64,
    scratch: PathBuf,
    /// Until they are taken.
    files: Vec<File>,
    /// The metadata of the last of those if it has more to come, and how many of its parts have been sent.
    open: Option<Metadata>,
    parts: usize,
    filling: Option<Part>,
    requests: VecDeque<Request>,
    /// Those of the last file, whose parts are left out until it has ended.
    pieces: Vec<JoinedPiece>,
}

struct File {
    object: Object,
    staged: Staged,
    /// Whether another step has made its upload.
    is_adopted: bool,
}

struct Request {
    /// An index into `files`.
    file: usize,
    bytes: u64,
    memory_bytes: u64,
    task: Task<Result<Sent>>,
}

enum Sent {
    Part { upload_id: String, etag: String },
    Whole(Staged),
}

impl Sender {
    pub fn new(store: &Arc<dyn Access>, buffer_bytes_max: usize, scratch: &Path) -> Result<Self> {
        Ok(Self {
            store: store.clone(),
            run_id: wait(ask(store.clone(), Question::RunId))?,
            buffer_bytes_max: buffer_bytes_max as u64,
            scratch: scratch.into(),
            files: Vec::new(),
            open: None,
            parts: 0,
            filling: None,
            requests: VecDeque::new(),
            pieces: Vec::new(),
        })
    }

    /// How many have been opened and not taken.
    pub fn files(&self) -> usize {
        self.files.len()
    }

    /// How much the last file has been given.
    pub fn offset(&self) -> u64 {
        self.files.last().map_or(0, |file| file.staged.content.len)
    }

    /// `index` is its place in the sink's stream. `header` is that of a file or a folder in a tree.
    pub fn open(&mut self, index: u64, object: Object, header: Option<&FileHeader>) {
        let stamp = new_stamp(self.run_id);
        let metadata = describe(&stamp, header);
        let mut staged = Staged { index, key: object.key().into(), stamp, ..Staged::default() };
        if header.is_some_and(|header| header.kind == FileKind::Folder) {
            staged.set_metadata(&metadata);
        } else {
            (self.open, self.parts) = (Some(metadata), 0);
        }
        self.files.push(File { object, staged, is_adopted: false });
    }

    fn open_file(&mut self) -> Result<&mut File> {
        self.files.last_mut().filter(|_| self.open.is_some()).map_or_else(|| fail("a folder can't have a body"), Ok)
    }

    pub fn add(&mut self, mut data: Bytes) -> Result<()> {
        let staged = &mut self.open_file()?.staged;
        staged.content = staged.content.then(&data);
        while !data.is_empty() {
            let mut part = self.take_part()?;
            part.fill(&mut data, &self.scratch)?;
            if part.len == part.capacity {
                self.send(part)?;
            } else {
                self.filling = Some(part);
            }
        }
        Ok(())
    }

    /// Adds what a step has staged apart.
    pub fn add_piece(&mut self, step: u64, hash: &[u8; 32], content: Prefix) -> Result<()> {
        if let Some(mut part) = self.filling.take_if(|part| part.len >= PART_BYTES_MIN) {
            // One that isn't full would be taken for the last.
            part.capacity = part.len;
            self.send(part)?;
        }
        let (mut short, run_id) = (self.filling.take(), self.run_id);
        short.iter_mut().try_for_each(|part| part.shed(&self.scratch))?;
        let File { object, staged, .. } = self.open_file()?;
        staged.content = staged.content.joined(content);
        let (hidden, token) = (joining::hidden_object(object, run_id, step)?, joining::token_of(hash));
        let piece = JoinedPiece { hidden, token, len: content.len, first_part: self.parts, short };
        self.parts += piece.parts();
        self.pieces.push(piece);
        if self.parts <= PARTS_MAX { Ok(()) } else { self.too_large() }
    }

    fn too_large<T>(&mut self) -> Result<T> {
        Err(Fault::OverLimit(format!("`{}` is over 5 TiB", self.open_file()?.object)))
    }

    /// Follows `close`.
    pub fn join_pieces(&mut self) -> Result<()> {
        self.await_closed()?;
        let (pieces, store) = (std::mem::take(&mut self.pieces), &self.store);
        let Some(File { object, staged, .. }) = self.files.last_mut().filter(|_| !pieces.is_empty()) else {
            return Ok(());
        };
        if staged.id.is_empty() {
            staged.id = wait(begin(store.clone(), object.clone(), describe(&staged.stamp, None)))?.id;
        }
        let whole = Upload { object: object.clone(), id: staged.id.clone() };
        wait(joining::join(store, pieces, &whole, &mut staged.parts, &self.scratch))
    }

    /// Closes the open file, which has been given nothing. `find` gets its object and metadata, and gives its upload.
    pub fn adopt<F>(&mut self, find: impl FnOnce(Object, Metadata) -> F) -> Result<()>
    where
        F: Future<Output = Result<Staged>> + Send + 'static,
    {
        let file = self.open_file()?;
        file.is_adopted = true;
        let found = find(file.object.clone(), self.open.take().unwrap_or_default());
        let task = Task::spawn(async { found.await.map(Sent::Whole) })?;
        self.note_sent(Request { file: self.files.len() - 1, bytes: 0, memory_bytes: 0, task }, 0)
    }

    pub fn close(&mut self) -> Result<()> {
        if self.open.is_some() && (self.parts == 0 || self.filling.is_some()) {
            self.take_part().and_then(|part| self.send(part))?;
        }
        self.open = None;
        Ok(())
    }

    pub fn closed(&self) -> impl DoubleEndedIterator<Item = &Staged> + ExactSizeIterator {
        self.files[..self.files.len() - usize::from(self.open.is_some())].iter().map(|file| &file.staged)
    }

    pub fn await_closed(&mut self) -> Result<()> {
        while self.requests.front().is_some_and(|request| request.file < self.closed().len()) {
            self.await_request()?;
        }
        Ok(())
    }

    /// Waits for the files that are closed, and hands their uploads over.
    pub fn take_closed(&mut self) -> Result<Vec<Staged>> {
        self.await_closed()?;
        let closed = self.closed().len();
        self.requests.iter_mut().for_each(|request| request.file -= closed);
        Ok(self.files.drain(..closed).map(|file| file.staged).collect())
    }

    pub fn memory(&self, input_bytes: usize) -> Memory {
        let parts =
            self.requests.iter().map(|sent| sent.memory_bytes).chain(self.filling.iter().map(Part::memory_bytes));
        Memory { sheddable: parts.sum::<u64>() as usize, working: input_bytes, ..Memory::default() }
    }

    pub fn shed(&mut self, scratch: &Path) -> Result<()> {
        self.filling.iter_mut().try_for_each(|part| part.shed(scratch))?;
        (0..self.requests.len()).try_for_each(|_| self.await_request())
    }

    /// The part that is being filled, or else the next.
    fn take_part(&mut self) -> Result<Part> {
        match self.filling.take() {
            Some(part) => Ok(part),
            None if self.parts < PARTS_MAX => Part::new(self.parts, self.buffer_bytes_max, &self.scratch),
            None => self.too_large(),
        }
    }

    /// Sends a part, and waits until there is room to fill another.
    fn send(&mut self, part: Part) -> Result<()> {
        let (bytes, memory_bytes, capacity) = (part.len, part.memory_bytes(), part.capacity);
        let (store, metadata) = (self.store.clone(), self.open.clone().unwrap_or_default());
        let File { object, staged, .. } = self.open_file()?;
        // Only later parts need the upload's id, so a file of one part doesn't wait for it.
        if staged.id.is_empty() && bytes == capacity {
            staged.id = wait(begin(store.clone(), object.clone(), metadata.clone()))?.id;
        }
        let (begun, object) = (staged.upload(object)?, object.clone());
        let empty = (bytes == 0).then(|| staged.clone());
        let task = Task::spawn(async move {
            let upload = if let Some(upload) = begun { upload } else { begin(store, object, metadata.clone()).await? };
            match part.send(&upload).await {
                Err(error) if error.kind == ErrorKind::UploadLost => Err(Fault::StaleState),
                Err(error) if let (ErrorKind::Other, Some(mut staged)) = (error.kind, empty.clone()) => {
                    staged.set_metadata(&metadata);
                    staged.parts.insert(0, NO_PARTS.into());
                    Ok(Sent::Whole(Staged { id: upload.id, ..staged }))
                }
                etag => Ok(Sent::Part { upload_id: upload.id, etag: etag? }),
            }
        })?;
        self.parts += 1;
        self.note_sent(Request { file: self.files.len() - 1, bytes, memory_bytes, task }, capacity)?;
        let ahead = if memory_bytes > 0 { PARTS_AHEAD } else { FILE_PARTS_AHEAD };
        while self.requests.iter().map(|sent| sent.bytes).sum::<u64>() > ahead * capacity {
            self.await_request()?;
        }
        Ok(())
    }

    /// `capacity` is that of the part to be filled next.
    fn note_sent(&mut self, request: Request, capacity: u64) -> Result<()> {
        self.requests.push_back(request);
        let room = (BUFFERS_MAX * self.buffer_bytes_max).saturating_sub(capacity);
        while self.requests.len() > REQUESTS_MAX
            || self.requests.iter().map(|sent| sent.memory_bytes).sum::<u64>() > room
        {
            self.await_request()?;
        }
        Ok(())
    }

    fn await_request(&mut self) -> Result<()> {
        let Some(Request { file, task, .. }) = self.requests.pop_front() else { return Ok(()) };
        let staged = &mut self.files[file].staged;
        match wait(task)? {
            Sent::Part { upload_id, etag } => {
                staged.id = upload_id;
                staged.parts.push(etag);
            }
            Sent::Whole(whole) => *staged = Staged { index: staged.index, ..whole },
        }
        Ok(())
    }
}

impl Drop for Sender {
    /// Nothing names these uploads, so they can never be completed.
    fn drop(&mut self) {
        let own = self.files.iter().filter(|file| !file.is_adopted);
        own.filter_map(|file| file.staged.upload(&file.object).ok()?).for_each(|upload| Task::detach(upload.abort()));
    }
}

/// The root hears of it first, so that it can find an upload whose engine is lost.
pub async fn begin(store: Arc<dyn Access>, object: Object, metadata: Metadata) -> Result<Upload> {
    ask(store.clone(), Question::Uploads { object: object.to_string() }).await?;
    let repeats = offshoot_s3::repeated_begins();
    let upload = object.begin_upload(&metadata).await?;
    if offshoot_s3::repeated_begins() != repeats {
        // There may be a second, which the root looks for if it has counted one that never ends.
        ask(store.clone(), Question::Uploads { object: object.to_string() }).await?;
    }
    ask(store, Question::FirstSeen { key: id_key(&upload), value: 0 }).await.map(|_| upload)
}
