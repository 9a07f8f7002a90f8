//! `write` and `write_files` on object storage: each file is staged as a multipart upload, which the root completes.
//!
//! No attempt ever adds to another's upload, so none can overwrite another's parts. The price is that there is no
//! state in the middle of a file. Nor is there one while a request is under way, since a state must be all that a new
//! attempt needs.

use super::batch::{STAMP, Upload};
use super::bucket::Location;
use super::part::{PARTS_MAX, Part};
use super::{REQUESTS_MAX, Task, runtime, wait};
use crate::encoding::{decode_state, encode, key_of};
use crate::error::{Result, fail};
use crate::sinks::{Kind, SinkState};
use crate::store::{Store, now_ns};
use bytes::Bytes;
use object_store::multipart::MultipartStore;
use object_store::{Attribute, Attributes};
use offshoot_graph::{FileForm, FileHeader, FileKind, ObjectUrl, Piece, Value};
use offshoot_treatment::{Fault, Input, Output, Start, Treatment, Want};
use std::collections::VecDeque;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

/// Whole parts that are sent at once, memory allowing.
const PARTS_AHEAD: u64 = 4;
/// At the end of a file, it waits for all requests and so has a state again, if either of these has been reached.
const UNSAVED_FILES_MAX: usize = 512;
const UNSAVED_TIME_MAX: Duration = Duration::from_millis(500);

pub fn start(store: &Arc<Store>, place: &ObjectUrl, kind: Kind, start: Start) -> Result<Box<dyn Treatment>> {
    let url = start.args[0].as_bytes();
    let (target, is_tree) = match kind {
        Kind::File => (Location::parse_object(place.to_string().as_bytes())?, false),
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
        form: FileForm::of_arguments(start.args),
        buffer_bytes_max: start.value_bytes_max as u64,
        scratch: start.scratch.into(),
        state,
        unsaved: Vec::new(),
        is_open: false,
        parts: 0,
        filling: None,
        requests: VecDeque::new(),
        saved_at: None,
        is_done: false,
    }))
}

struct Uploader {
    store: Arc<Store>,
    target: Location,
    is_tree: bool,
    form: FileForm,
    buffer_bytes_max: u64,
    scratch: PathBuf,
    state: SinkState,
    /// Uploads that aren't in the state yet.
    unsaved: Vec<Upload>,
    /// Whether the last of those has more to come, and how many of its parts have been sent.
    is_open: bool,
    parts: usize,
    filling: Option<Part>,
    requests: VecDeque<Request>,
    saved_at: Option<Instant>,
    is_done: bool,
}

struct Request {
    /// An index into `unsaved`.
    upload: usize,
    bytes: u64,
    memory_bytes: u64,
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

    /// The part that is being filled, or else the next.
    fn take_part(&mut self) -> Result<Part> {
        match self.filling.take() {
            Some(part) => Ok(part),
            None if self.parts < PARTS_MAX => Part::new(self.parts, self.buffer_bytes_max, &self.scratch),
            None => Err(Fault::OverLimit(format!("an object in `{}` is over 5 TiB", self.target))),
        }
    }

    fn add(&mut self, mut data: Bytes) -> Result<()> {
        let Some(upload) = self.unsaved.last_mut().filter(|_| self.is_open) else {
            return fail("a folder can't have a body");
        };
        upload.content = upload.content.then(&data);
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
        let location = self.target.with_key(&self.unsaved[index].key)?;
        if self.is_open && self.parts == 0 {
            self.unsaved[index].id = wait(create(&location, &self.unsaved[index].stamp))?;
        }
        let Upload { id, stamp, .. } = &self.unsaved[index];
        let (bytes, memory_bytes, capacity) = (part.len, part.memory_bytes(), part.capacity);
        let task = Task::spawn(put_part(location, id.clone(), stamp.clone(), part))?;
        self.requests.push_back(Request { upload: index, bytes, memory_bytes, task });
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
            self.unsaved[upload].etags.push(etag);
        }
        Ok(())
    }

    fn close(&mut self) -> Result<()> {
        let has_more = self.parts == 0 || self.filling.is_some();
        if std::mem::take(&mut self.is_open) && has_more {
            self.take_part().and_then(|part| self.send(part))
        } else {
            Ok(())
        }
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
        self.state.count(&piece, self.form);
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
async fn put_part(location: Location, id: String, stamp: String, part: Part) -> Result<(String, String)> {
    let id = if id.is_empty() { create(&location, &stamp).await? } else { id };
    let etag = part.send(&location, &id).await?;
    Ok((id, etag))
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
