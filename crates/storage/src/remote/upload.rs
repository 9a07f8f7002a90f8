//! `write` and `write_files` on object storage: each file is staged as a multipart upload, which the root completes.
//!
//! No attempt ever adds to another's upload, so none can overwrite another's parts. The price is that there is no
//! state in the middle of a file. Nor is there one while a request is under way, since a state must be all that a new
//! attempt needs.

mod copying;
pub mod stage;

use super::batch::{Batch, Staged};
use super::metadata::{describe, new_stamp};
use super::part::{PARTS_MAX, Part};
use super::registrar::{Question, ask};
use super::wait;
use crate::encoding::{decode_state, encode, key_of};
use crate::error::{Result, fail};
use crate::locators::{Parser, extra_argument};
use crate::sinks::{Kind, SinkState, out_of_order};
use crate::store::Store;
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use offshoot_graph::{FileHeader, FileKind, FileLayout, ObjectUrl, Piece, Value};
use offshoot_s3::limits::REQUESTS_MAX;
use offshoot_s3::{ErrorKind, Metadata, Object, Task, Upload};
use offshoot_treatment::{Fault, Input, Memory, Output, Start, Treatment, Want};
use parking_lot::Mutex;
use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};

/// Whole parts that are sent at once, memory allowing.
const PARTS_AHEAD: u64 = 4;
/// At the end of a file, it waits for all requests and so has a state again, if either of these has been reached.
const UNSAVED_FILES_MAX: usize = 512;
const UNSAVED_TIME_MAX: Duration = Duration::from_millis(500);
/// How often one engine makes a sink's uploads again.
const LOSSES_MAX: u32 = 3;

pub fn start(store: &Arc<Store>, place: &ObjectUrl, kind: Kind, start: Start) -> Result<Box<dyn Treatment>> {
    let url = start.args[0].as_bytes();
    let (target, is_tree) = match kind {
        Kind::File => (Object::exactly_at(place)?, false),
        Kind::Tree => (Object::at(place)?, true),
        _ => return fail(format!("`{}` can't grow as it is written. Use `write`", start.args[0].to_text())),
    };
    let first = SinkState::new(key_of(&start.path), Kind::Uploads, url.clone());
    let state = decode_state(start.state)?.unwrap_or_else(|| first.clone());
    if state.first() != first {
        return Err(Fault::StaleState);
    }
    let mut uploader = Uploader::new(store, target, is_tree, state, start.value_bytes_max, start.scratch)?;
    check_staged(store, &uploader.target, &uploader.state)?;
    uploader.records = extra_argument(start.args, 1).map(|_| Parser::default());
    Ok(Box::new(uploader))
}

/// A state is stale if the store has lost an upload that it names, so that an earlier one makes that again.
pub(super) fn check_staged(store: &Arc<Store>, target: &Object, state: &SinkState) -> Result<()> {
    if state.uploads == Batch::default() {
        return Ok(());
    }
    let acknowledged = || ask(store.clone(), Question::Acknowledged(state.first().into()));
    let check = async |staged: &Staged| match staged.upload(target)? {
        // The root may have completed it just now.
        Some(upload) if upload.is_lost(staged.parts.len()).await && staged.index >= acknowledged().await? => {
            Err(Fault::StaleState)
        }
        _ => Ok(()),
    };
    let checked = state.uploads.visit(store.root().ok(), target, wait(acknowledged())?, |staged, _| {
        wait(stream::iter(staged).map(check).buffer_unordered(REQUESTS_MAX).try_collect())
    });
    match checked {
        Err(Fault::OnlyOnRoot) if wait(ask(store.clone(), Question::IsStale(state.clone().into())))? == 0 => Ok(()),
        Err(Fault::OnlyOnRoot) => Err(Fault::StaleState),
        checked => checked,
    }
}

struct Uploader {
    store: Arc<Store>,
    run_id: u64,
    target: Object,
    /// Where its hidden objects go.
    folder: Object,
    is_tree: bool,
    buffer_bytes_max: u64,
    scratch: PathBuf,
    state: SinkState,
    /// Uploads that aren't in the state yet.
    unsaved: Vec<Staged>,
    /// The metadata of the last of those if it has more to come, and how many of its parts have been sent.
    open: Option<Metadata>,
    parts: usize,
    /// An object has no holes, so those of the open file are sent as zeros.
    layout: FileLayout,
    filling: Option<Part>,
    /// If bodies come as locators.
    records: Option<Parser>,
    /// Staged bytes that can be a part only if nothing follows them.
    short_end: Option<(Object, Range<u64>)>,
    requests: VecDeque<Request>,
    saved_at: Option<Instant>,
    is_done: bool,
}

struct Request {
    /// An index into `unsaved`.
    upload: usize,
    bytes: u64,
    memory_bytes: u64,
    task: Sending,
}

/// Gives the upload's id and the part's ETag.
type Sending = Task<Result<(String, String)>>;

impl Uploader {
    fn new(
        store: &Arc<Store>,
        target: Object,
        is_tree: bool,
        state: SinkState,
        buffer_bytes_max: usize,
        scratch: &Path,
    ) -> Result<Self> {
        let folder = if is_tree { target.clone() } else { target.parent() };
        Ok(Self {
            store: store.clone(),
            run_id: wait(ask(store.clone(), Question::Stages { folder: folder.to_string() }))?,
            target,
            folder,
            is_tree,
            buffer_bytes_max: buffer_bytes_max as u64,
            scratch: scratch.into(),
            state,
            unsaved: Vec::new(),
            open: None,
            layout: FileLayout::default(),
            parts: 0,
            filling: None,
            records: None,
            short_end: None,
            requests: VecDeque::new(),
            saved_at: None,
            is_done: false,
        })
    }

    fn open(&mut self, object: &Object, header: Option<&FileHeader>) {
        let (index, stamp) = (self.state.boundaries / 2, new_stamp(self.run_id));
        let metadata = describe(&stamp, header);
        let mut staged = Staged { index, key: object.key().into(), stamp, ..Staged::default() };
        if header.is_some_and(|header| header.kind == FileKind::Folder) {
            staged.set_folder_metadata(&metadata);
        } else {
            (self.open, self.parts) = (Some(metadata), 0);
        }
        self.unsaved.push(staged);
    }

    fn open_in_tree(&mut self, header: FileHeader) -> Result<()> {
        offshoot_filetree::check_relative(&header.path).map_err(Fault::Failed)?;
        let (shown, target) = (String::from_utf8_lossy(&header.path), &self.target);
        match (header.kind, std::str::from_utf8(&header.path)) {
            (FileKind::File, _) if header.lacks_content() => {
                return fail(format!("can't write the hard link `{shown}` in `{target}`. Use `tar`"));
            }
            (FileKind::File | FileKind::Folder, Ok(path)) => self.open(&target.below(path)?, Some(&header)),
            (FileKind::File | FileKind::Folder, Err(_)) => {
                return fail(format!("can't write `{shown}` in `{target}`: its name isn't UTF-8"));
            }
            (FileKind::Symlink, _) => return fail(format!("can't write the link `{shown}` in `{target}`. Use `tar`")),
        }
        self.layout = header.layout;
        Ok(())
    }

    /// The part that is being filled, or else the next.
    fn take_part(&mut self) -> Result<Part> {
        match self.filling.take() {
            Some(part) => Ok(part),
            None => Part::new(self.next_part()?, self.buffer_bytes_max, &self.scratch),
        }
    }

    fn next_part(&self) -> Result<usize> {
        let over = || Fault::OverLimit(format!("an object in `{}` is over 5 TiB", self.target));
        if self.parts < PARTS_MAX { Ok(self.parts) } else { Err(over()) }
    }

    fn open_upload(&mut self) -> Result<&mut Staged> {
        self.unsaved.last_mut().filter(|_| self.open.is_some()).map_or_else(|| fail("a folder can't have a body"), Ok)
    }

    /// The open upload, once the store has it.
    fn begun(&mut self) -> Result<Upload> {
        let index = self.unsaved.len() - 1;
        if let Some(upload) = self.unsaved[index].upload(&self.target)? {
            return Ok(upload);
        }
        let upload = wait(self.begin()?)?;
        self.unsaved[index].id.clone_from(&upload.id);
        Ok(upload)
    }

    fn begin(&self) -> Result<impl Future<Output = Result<Upload>> + use<>> {
        let object = self.target.with_key(&self.unsaved[self.unsaved.len() - 1].key)?;
        Ok(begin(self.store.clone(), object, self.open.clone().unwrap_or_default()))
    }

    /// Adds the next of the body, with the holes before, within and right after it.
    fn add_body(&mut self, mut body: Bytes) -> Result<()> {
        static ZEROS: LazyLock<Bytes> = LazyLock::new(|| vec![0; 256 << 10].into());
        loop {
            let offset = self.unsaved.last().map_or(0, |upload| upload.content.len);
            match self.layout.run_at(offset) {
                (true, len) => self.add(ZEROS.slice(..len.min(ZEROS.len() as u64) as usize))?,
                _ if body.is_empty() => return Ok(()),
                (false, len) => self.add(body.split_to(len.min(body.len() as u64) as usize))?,
            }
        }
    }

    fn add(&mut self, data: Bytes) -> Result<()> {
        self.download_short_end()?;
        let upload = self.open_upload()?;
        upload.content = upload.content.then(&data);
        self.fill(data)
    }

    fn fill(&mut self, mut data: Bytes) -> Result<()> {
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

    /// Sends a part, and waits until there is room to fill another.
    fn send(&mut self, part: Part) -> Result<()> {
        let index = self.unsaved.len() - 1;
        let (bytes, memory_bytes, capacity) = (part.len, part.memory_bytes(), part.capacity);
        let send = async move |upload: Upload| match part.send(&upload).await {
            Err(error) if error.kind == ErrorKind::UploadLost => Err(Fault::StaleState),
            etag => Ok((upload.id, etag?)),
        };
        let task = self.spawn_part(bytes < capacity, send)?;
        self.note_sent(Request { upload: index, bytes, memory_bytes, task }, capacity)
    }

    /// Only later parts need the upload's id, so a file of one part doesn't wait for it.
    fn spawn_part<F>(&mut self, is_last: bool, send: impl FnOnce(Upload) -> F + Send + 'static) -> Result<Sending>
    where
        F: Future<Output = Result<(String, String)>> + Send + 'static,
    {
        if is_last && self.unsaved[self.unsaved.len() - 1].id.is_empty() {
            let begin = self.begin()?;
            return Ok(Task::spawn(async { send(begin.await?).await })?);
        }
        Ok(Task::spawn(send(self.begun()?))?)
    }

    /// `capacity` is that of the part to be filled next.
    fn note_sent(&mut self, request: Request, capacity: u64) -> Result<()> {
        self.requests.push_back(request);
        self.parts += 1;
        let room = self.buffer_bytes_max.saturating_sub(capacity);
        while self.requests.len() > REQUESTS_MAX
            || self.requests.iter().map(|sent| sent.bytes).sum::<u64>() > PARTS_AHEAD * capacity
            || self.requests.iter().map(|sent| sent.memory_bytes).sum::<u64>() > room
        {
            self.await_request()?;
        }
        Ok(())
    }

    fn await_request(&mut self) -> Result<()> {
        if let Some(Request { upload, task, .. }) = self.requests.pop_front() {
            let (id, etag) = wait(task)?;
            self.unsaved[upload].id = id;
            self.unsaved[upload].parts.push(etag);
        }
        Ok(())
    }

    fn await_requests(&mut self) -> Result<()> {
        while !self.requests.is_empty() {
            self.await_request()?;
        }
        Ok(())
    }

    fn close(&mut self) -> Result<()> {
        if let Some((object, range)) = self.short_end.take() {
            self.copy(object, range, true)?;
        }
        if self.open.is_some() && (self.parts == 0 || self.filling.is_some()) {
            self.take_part().and_then(|part| self.send(part))?;
        }
        self.open = None;
        Ok(())
    }

    /// Moves all uploads to the state.
    fn settle(&mut self) -> Result<()> {
        self.await_requests()?;
        self.state.uploads.staged.append(&mut self.unsaved);
        self.state.uploads.shrink(&self.store, &self.folder, self.run_id)?;
        self.saved_at = Some(Instant::now());
        Ok(())
    }

    fn end(&mut self) -> Result<()> {
        self.close().and_then(|()| self.settle())?;
        // The root would find a loss too, but could then only fail the run.
        check_staged(&self.store, &self.target, &self.state)
    }

    /// Passes on a lost upload as a stale state, unless the store keeps losing this sink's uploads.
    fn try_again(&self, fault: Fault) -> Result<()> {
        static LOSSES: Mutex<BTreeMap<u64, u32>> = Mutex::new(BTreeMap::new());
        let is_once_too_often =
            || *LOSSES.lock().entry(self.state.id).and_modify(|n| *n += 1).or_insert(1) > LOSSES_MAX;
        if fault == Fault::StaleState && is_once_too_often() {
            return fail(format!("can't write `{}`: its uploads have expired or been aborted each time", self.target));
        }
        Err(fault)
    }

    fn take(&mut self, piece: Piece) -> Result<()> {
        match &piece {
            Piece::FileStart(header) => self.open_in_tree(FileHeader::decode(header))?,
            Piece::Data(data) => {
                let data = data.clone();
                if self.records.is_some() {
                    self.add_records(data)?
                } else {
                    self.take_data(data)?
                }
                self.store.root().iter().for_each(|root| root.report_progress(&self.state));
                return Ok(());
            }
            Piece::FileEnd => {
                self.add_body(Bytes::new())?;
                self.close()?;
                let is_due = self.saved_at.is_none_or(|time| time.elapsed() >= UNSAVED_TIME_MAX);
                if is_due || self.unsaved.len() >= UNSAVED_FILES_MAX {
                    self.settle()?;
                }
            }
        }
        self.state.count(&piece);
        Ok(())
    }

    fn take_data(&mut self, data: Bytes) -> Result<()> {
        self.state.received = self.state.received.then(&data);
        self.add_body(data)
    }
}

async fn begin(store: Arc<Store>, object: Object, metadata: Metadata) -> Result<Upload> {
    ask(store.clone(), Question::Uploads { object: object.to_string() }).await?;
    let repeats = offshoot_s3::repeated_begins();
    let upload = object.begin_upload(&metadata).await?;
    if offshoot_s3::repeated_begins() != repeats {
        // There may be a second, which the root looks for if it has counted one that never ends.
        ask(store.clone(), Question::Uploads { object: object.to_string() }).await?;
    }
    ask(store, Question::FirstSeen { key: super::leftovers::id_key(&upload), value: 0 }).await.map(|_| upload)
}

impl Treatment for Uploader {
    fn wants(&self) -> Want {
        self.state.wants(self.is_done)
    }

    fn step(&mut self, input: Input, out: &mut Output) -> Result<()> {
        if !self.is_tree && self.open.is_none() && !self.state.complete {
            self.open(&self.target.clone(), None);
        }
        // Closing an upload whose file hasn't ended would publish half of it.
        let is_in_file = !self.state.boundaries.is_multiple_of(2);
        match input {
            Input::Piece(Piece::FileStart(_)) | Input::End if is_in_file => return out_of_order(),
            Input::Piece(Piece::FileEnd) if !is_in_file => return out_of_order(),
            Input::Piece(piece) => return self.take(piece).or_else(|fault| self.try_again(fault)),
            Input::End => self.end().or_else(|fault| self.try_again(fault))?,
            Input::Room if !self.state.complete => return self.settle().or_else(|fault| self.try_again(fault)),
            Input::Room => {}
        }
        out.value(&Value::Int(self.state.received.len as i64));
        (self.state.complete, self.is_done) = (true, true);
        Ok(())
    }

    fn memory(&self, input_bytes: usize) -> Memory {
        let parts =
            self.requests.iter().map(|sent| sent.memory_bytes).chain(self.filling.iter().map(Part::memory_bytes));
        Memory { sheddable: parts.sum::<u64>() as usize, working: input_bytes, ..Memory::default() }
    }

    fn shed(&mut self, scratch: &Path) -> Result<()> {
        self.filling.iter_mut().try_for_each(|part| part.shed(scratch))?;
        self.await_requests().or_else(|fault| self.try_again(fault))
    }

    fn has_deferred_files(&self) -> Option<bool> {
        self.is_tree.then(|| !self.unsaved.is_empty() && self.state.boundaries.is_multiple_of(2))
    }

    fn save(&self) -> Option<Vec<u8>> {
        self.unsaved.is_empty().then(|| encode(&self.state))
    }
}

impl Drop for Uploader {
    /// No state names these uploads, so they can never be completed.
    fn drop(&mut self) {
        let uploads = self.unsaved.iter().filter_map(|staged| staged.upload(&self.target).ok()?);
        uploads.for_each(|upload| Task::detach(upload.abort()));
    }
}
