//! `write` and `write_files` on object storage: each file is staged as a multipart upload, which the root completes.
//!
//! No attempt ever adds to another's upload, so none can overwrite another's parts. The price is that there is no
//! state in the middle of a file. Nor is there one while a request is under way, since a state must be all that a new
//! attempt needs.

use super::batch::{STAMP, Upload};
use super::bucket::Location;
use super::{REQUESTS_MAX, Task, runtime, wait};
use crate::encoding::{decode_state, encode, key_of};
use crate::error::{Result, fail};
use crate::sinks::{Kind, SinkState};
use crate::store::{Store, now_ns};
use bytes::Bytes;
use object_store::multipart::MultipartStore;
use object_store::{Attribute, Attributes, PutPayload, PutPayloadMut};
use offshoot_graph::{FileHeader, FileKind, Piece, Value};
use offshoot_treatment::{Fault, Input, Output, Start, Treatment, Want};
use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

/// S3's own limits.
const PART_BYTES_MIN: usize = 5 << 20;
const PARTS_MAX: usize = 10_000;
/// Parts start at this size, and double after each thousand as far as memory allows.
const FIRST_PART_BYTES: usize = 8 << 20;
/// Whole parts that are sent at once, memory allowing.
const PARTS_AHEAD: usize = 4;
/// Smaller pieces are copied, so that each needn't be a write of its own.
const SHARED_PIECE_BYTES_MIN: usize = 32 << 10;
/// At the end of a file, it waits for all requests and so has a state again, if either of these has been reached.
const UNSAVED_FILES_MAX: usize = 512;
const UNSAVED_TIME_MAX: Duration = Duration::from_millis(500);

pub fn start(store: &Arc<Store>, kind: Kind, start: Start) -> Result<Box<dyn Treatment>> {
    let url = start.args[0].as_bytes();
    let (target, is_tree) = match kind {
        Kind::File => (Location::parse_object(url)?, false),
        Kind::Tree => (Location::parse(url)?, true),
        _ => return fail(format!("`{}` can't grow as it is written. Use `write`", start.args[0].to_text())),
    };
    let first = SinkState::new(key_of(&start.path), Kind::Uploads, url.clone());
    let state = decode_state(start.state)?.unwrap_or_else(|| first.clone());
    if state.first() != first {
        return Err(Fault::StaleState);
    }
    Ok(Box::new(Uploader {
        store: store.clone(),
        target,
        is_tree,
        buffer_bytes_max: start.value_bytes_max,
        state,
        unsaved: Vec::new(),
        is_open: false,
        parts: 0,
        buffer: PutPayloadMut::new(),
        requests: VecDeque::new(),
        saved_at: None,
        is_done: false,
    }))
}

struct Uploader {
    store: Arc<Store>,
    target: Location,
    is_tree: bool,
    buffer_bytes_max: usize,
    state: SinkState,
    /// Uploads that aren't in the state yet.
    unsaved: Vec<Upload>,
    /// Whether the last of those has more to come, and how many of its parts have been sent.
    is_open: bool,
    parts: usize,
    buffer: PutPayloadMut,
    requests: VecDeque<Request>,
    saved_at: Option<Instant>,
    is_done: bool,
}

struct Request {
    /// An index into `unsaved`.
    upload: usize,
    bytes: usize,
    /// Gives the upload's id and the part's ETag.
    task: Task<(String, String)>,
}

impl Uploader {
    fn open(&mut self, location: &Location) {
        let (index, stamp) = (self.state.boundaries / 2, format!("{}-{:x}", now_ns(), fastrand::u64(..)));
        self.unsaved.push(Upload { index, key: location.key.to_string(), stamp, ..Upload::default() });
        (self.is_open, self.parts) = (true, 0);
    }

    fn open_in_tree(&mut self, header: FileHeader) -> Result<()> {
        offshoot_filetree::check_relative(&header.path).map_err(Fault::Failed)?;
        let (shown, target) = (String::from_utf8_lossy(&header.path), &self.target);
        match (header.kind, std::str::from_utf8(&header.path)) {
            (FileKind::File, Ok(path)) => self.open(&target.below(path)?),
            (FileKind::Folder, _) => {}
            (FileKind::File, Err(_)) => {
                return fail(format!("can't write `{shown}` in `{target}`: its name isn't UTF-8"));
            }
            (FileKind::Symlink, _) => return fail(format!("can't write the link `{shown}` in `{target}`. Use `tar`")),
        }
        Ok(())
    }

    fn part_bytes(&self) -> usize {
        (FIRST_PART_BYTES << (self.parts / 1000).min(8)).min(self.buffer_bytes_max / 3).max(PART_BYTES_MIN)
    }

    fn add(&mut self, mut data: Bytes) -> Result<()> {
        let Some(upload) = self.unsaved.last_mut().filter(|_| self.is_open) else {
            return fail("a folder can't have a body");
        };
        upload.content = upload.content.then(&data);
        while !data.is_empty() {
            let part = data.split_to(data.len().min(self.part_bytes() - self.buffer.content_length()));
            if part.len() < SHARED_PIECE_BYTES_MIN {
                self.buffer.extend_from_slice(&part)
            } else {
                self.buffer.push(part)
            }
            if self.buffer.content_length() == self.part_bytes() {
                self.send()?;
            }
        }
        Ok(())
    }

    /// Sends the buffer as the next part, and waits until there is room to fill another.
    fn send(&mut self) -> Result<()> {
        let index = self.unsaved.len() - 1;
        let location = self.target.with_key(&self.unsaved[index].key)?;
        if self.parts == PARTS_MAX {
            return Err(Fault::OverLimit(format!("`{location}` doesn't fit in {PARTS_MAX} parts. Raise `--memory`")));
        }
        if self.is_open && self.parts == 0 {
            self.unsaved[index].id = wait(create(&location, &self.unsaved[index].stamp))?;
        }
        let (Upload { id, stamp, .. }, payload) = (&self.unsaved[index], std::mem::take(&mut self.buffer).freeze());
        let bytes = payload.content_length();
        let task = Task::spawn(put_part(location, id.clone(), stamp.clone(), self.parts, payload))?;
        self.requests.push_back(Request { upload: index, bytes, task });
        self.parts += 1;
        let room = self.buffer_bytes_max.saturating_sub(self.part_bytes()).min(PARTS_AHEAD * self.part_bytes());
        while self.requests.len() > REQUESTS_MAX || self.requests.iter().map(|sent| sent.bytes).sum::<usize>() > room {
            self.await_request()?;
        }
        Ok(())
    }

    fn await_request(&mut self) -> Result<()> {
        if let Some(Request { upload, task, .. }) = self.requests.pop_front() {
            let (id, etag) = wait(task)?;
            self.unsaved[upload].id = id;
            self.unsaved[upload].etags.push(etag);
        }
        Ok(())
    }

    fn close(&mut self) -> Result<()> {
        let has_more = self.parts == 0 || !self.buffer.is_empty();
        if std::mem::take(&mut self.is_open) && has_more { self.send() } else { Ok(()) }
    }

    /// Moves all uploads to the state.
    fn settle(&mut self) -> Result<()> {
        while !self.requests.is_empty() {
            self.await_request()?;
        }
        self.state.uploads.uploads.append(&mut self.unsaved);
        let key = self.target.key.as_ref();
        let folder = if self.is_tree { key } else { key.rsplit_once('/').map_or("", |(folder, _)| folder) };
        self.state.uploads.shrink(&self.target.with_key(folder)?)?;
        self.saved_at = Some(Instant::now());
        Ok(())
    }

    fn take(&mut self, piece: Piece) -> Result<()> {
        match &piece {
            Piece::FileStart(header) => self.open_in_tree(FileHeader::decode(header))?,
            Piece::Data(data) => self.add(data.clone())?,
            Piece::FileEnd => {
                self.close()?;
                let is_due = self.saved_at.is_none_or(|time| time.elapsed() >= UNSAVED_TIME_MAX);
                if is_due || self.unsaved.len() >= UNSAVED_FILES_MAX {
                    self.settle()?;
                }
            }
        }
        self.state.count(&piece);
        if let (Ok(root), Piece::Data(_)) = (self.store.root(), piece) {
            root.report_progress(&self.state);
        }
        Ok(())
    }
}

async fn create(location: &Location, stamp: &str) -> Result<String> {
    let attributes = Attributes::from_iter([(Attribute::Metadata(STAMP.into()), stamp.to_owned())]);
    let created = location.client().create_multipart_opts(&location.key, attributes.into()).await;
    created.map_err(|error| location.cant("write", &error))
}

/// With no `id`, this is the only part, and the upload is made here too.
async fn put_part(
    location: Location,
    id: String,
    stamp: String,
    part: usize,
    payload: PutPayload,
) -> Result<(String, String)> {
    let id = if id.is_empty() { create(&location, &stamp).await? } else { id };
    let sent = location.sender().put_part(&location.key, &id, part, payload).await;
    Ok((id, sent.map_err(|error| location.cant("write", &error))?.content_id))
}

impl Treatment for Uploader {
    fn wants(&self) -> Want {
        self.state.wants(self.is_done)
    }

    fn step(&mut self, input: Input, out: &mut Output) -> Result<()> {
        if !self.is_tree && !self.is_open && !self.state.complete {
            self.open(&self.target.clone());
        }
        match input {
            Input::Piece(piece) => return self.take(piece),
            Input::End => self.close().and_then(|()| self.settle())?,
            Input::Room => {}
        }
        out.value(&Value::Int(self.state.received.len as i64));
        (self.state.complete, self.is_done) = (true, true);
        Ok(())
    }

    fn save(&self) -> Option<Vec<u8>> {
        self.unsaved.is_empty().then(|| encode(&self.state))
    }
}

impl Drop for Uploader {
    /// No state names these uploads, so they can never be completed.
    fn drop(&mut self) {
        for Upload { key, id, .. } in self.unsaved.drain(..).filter(|upload| !upload.id.is_empty()) {
            if let (Ok(location), Ok(runtime)) = (self.target.with_key(&key), runtime()) {
                runtime.spawn(async move { location.client().abort_multipart(&location.key, &id).await });
            }
        }
    }
}
