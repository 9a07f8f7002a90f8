//! `write` and `write_files` on object storage: each file is staged as a multipart upload, which the root completes.
//!
//! There is no state in the middle of a file. Nor is there one while a request is under way, since a state must be all
//! that a new attempt needs.

mod destination;
pub mod joining;
pub mod piece;
mod sender;
pub mod stage;

use crate::out_of_order;
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use offshoot_graph::{FileHeader, FileKind, FileLayout, ObjectUrl, Piece, Value};
use offshoot_s3::limits::REQUESTS_MAX;
use offshoot_s3::{Object, Server};
use offshoot_state::access::Access;
use offshoot_state::encoding::{decode_state, encode, key_of};
use offshoot_state::error::{Result, fail};
use offshoot_state::locators::{Locator, Parser, Run, extra_argument, misplaced};
use offshoot_state::prefix::Prefix;
use offshoot_state::remote::batch::{Batch, Staged};
use offshoot_state::remote::questions::{Question, ask, ask_for};
use offshoot_state::remote::{offers, wait};
use offshoot_state::sink_state::{Kind, SinkState};
use offshoot_treatment::{Fault, Input, Memory, Output, Start, Treatment, Want};
use parking_lot::Mutex;
use sender::Sender;
pub(super) use sender::begin;
use std::collections::BTreeMap;
use std::path::Path;
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};

/// At the end of a file, it waits for all requests and so has a state again, if either of these has been reached.
const UNSAVED_FILES_MAX: usize = 512;
const UNSAVED_TIME_MAX: Duration = Duration::from_millis(500);
/// How often one engine makes a step's uploads again, unless the step gets further.
const LOSSES_MAX: u32 = 3;

pub fn start(store: &Arc<dyn Access>, place: &ObjectUrl, kind: Kind, start: Start) -> Result<Box<dyn Treatment>> {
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
    check_staged(store, &target, &state)?;
    Ok(Box::new(Uploader {
        store: store.clone(),
        target,
        is_tree,
        state,
        sender: Sender::new(store, start.value_bytes_max, start.scratch)?,
        layout: FileLayout::default(),
        records: extra_argument(start.args, 1).map(|_| Parser::default()),
        saved_at: None,
        is_done: false,
    }))
}

/// A state is stale if the store has lost an upload that it names, so that an earlier one makes that again.
fn check_staged(store: &Arc<dyn Access>, target: &Object, state: &SinkState) -> Result<()> {
    if state.uploads == Batch::default() {
        return Ok(());
    }
    let acknowledged = wait(ask(store.clone(), Question::Acknowledged(state.first().into())))?;
    let check = async |staged: &Staged| match staged.upload(target)? {
        // The root may have completed it just now.
        Some(upload) if upload.is_lost(staged.etags().len()).await && !is_needless(store, state, staged).await? => {
            Err(Fault::StaleState)
        }
        _ => Ok(()),
    };
    let read = |place: Object| wait(ask_for(store.clone(), Question::KeptBatch { place: place.to_string() }));
    state.uploads.visit(read, target, acknowledged, |staged| {
        wait(stream::iter(staged).map(check).buffer_unordered(REQUESTS_MAX).try_collect())
    })
}

async fn is_needless(store: &Arc<dyn Access>, sink: &SinkState, staged: &Staged) -> Result<bool> {
    let staged = Staged { parts: Vec::new(), ..staged.clone() };
    Ok(ask(store.clone(), Question::IsNeedless(sink.first().into(), staged.into())).await? == 1)
}

/// A store that keeps losing them is left to fail the commit.
pub fn has_lost(store: &Arc<dyn Access>, state: &SinkState) -> Result<bool> {
    let target = Object::parse(&state.path)?;
    let checked = check_staged(store, &target, state);
    Ok(checked.is_err_and(|fault| try_again(!state.id, state.boundaries, &target, fault) == Fault::StaleState))
}

struct Uploader {
    store: Arc<dyn Access>,
    target: Object,
    is_tree: bool,
    state: SinkState,
    /// It has the uploads that aren't in the state yet.
    sender: Sender,
    /// An object has no holes, so those of the open file are sent as zeros.
    layout: FileLayout,
    /// If bodies come as records.
    records: Option<Parser>,
    saved_at: Option<Instant>,
    is_done: bool,
}

impl Uploader {
    fn open_in_tree(&mut self, header: FileHeader) -> Result<()> {
        offshoot_filetree::check_relative(&header.path).map_err(Fault::Failed)?;
        crate::rolling::check_is_no_version(&header)?;
        let (shown, target) = (String::from_utf8_lossy(&header.path), &self.target);
        match (header.kind, std::str::from_utf8(&header.path)) {
            (FileKind::File, _) if header.lacks_content() => {
                return fail(format!("can't write the hard link `{shown}` in `{target}`. Use `tar`"));
            }
            (FileKind::File | FileKind::Folder, Ok(path)) => {
                self.sender.open(self.state.boundaries / 2, target.below(path)?, Some(&header))
            }
            (FileKind::File | FileKind::Folder, Err(_)) => {
                return fail(format!("can't write `{shown}` in `{target}`: its name isn't UTF-8"));
            }
            (FileKind::Symlink, _) => return fail(format!("can't write the link `{shown}` in `{target}`. Use `tar`")),
        }
        self.layout = header.layout;
        Ok(())
    }

    /// Adds the next of the body, with the holes before, within and right after it.
    fn add_body(&mut self, mut body: Bytes) -> Result<()> {
        static ZEROS: LazyLock<Bytes> = LazyLock::new(|| vec![0; 256 << 10].into());
        loop {
            match self.layout.run_at(self.sender.offset()) {
                (true, len) => self.sender.add(ZEROS.slice(..len.min(ZEROS.len() as u64) as usize))?,
                _ if body.is_empty() => return Ok(()),
                (false, len) => self.sender.add(body.split_to(len.min(body.len() as u64) as usize))?,
            }
        }
    }

    fn add_records(&mut self, mut records: Bytes) -> Result<()> {
        while let Some(run) = self.records.as_mut().map_or(Ok(None), |parser| parser.next(&mut records))? {
            match run {
                Run::Bytes(data) => self.take_data(data)?,
                Run::At(Locator::Staged { hash, content }) if self.sender.offset() == 0 => self.adopt(hash, content)?,
                Run::At(Locator::Piece { hash, step, len, crc }) if !self.is_tree => {
                    self.state.received = self.state.received.joined(Prefix { len, crc });
                    self.sender.add_piece(step, &hash, Prefix { len, crc })?
                }
                Run::At(_) => return misplaced(),
            }
        }
        Ok(())
    }

    /// Takes the upload that `_stage` has made of the open file.
    fn adopt(&mut self, hash: [u8; 32], content: Prefix) -> Result<()> {
        self.state.received = self.state.received.joined(content);
        let (store, first, index) = (self.store.clone(), self.state.first(), self.state.boundaries / 2);
        self.sender.adopt(async move |object, metadata| {
            let (bucket, key, token) = (object.bucket().into(), object.key().into(), offers::token(&hash, &metadata));
            let offered: Option<Staged> = ask_for(store.clone(), Question::Offered { bucket, key, token }).await?;
            if let Some(staged) = offered
                && let Some(upload) = staged.upload(&object)?
                && !upload.is_lost(staged.etags().len()).await
            {
                return Ok(staged);
            }
            // On another engine, a sink may start from a state before the root's, which passes over what it has completed.
            // And equal files share one offer, which goes with the first's completion.
            let staged =
                Staged { index, key: object.key().into(), id: "completed".into(), content, ..Staged::default() };
            if is_needless(&store, &first, &staged).await? { Ok(staged) } else { Err(Fault::StaleState) }
        })
    }

    /// Moves all uploads to the state.
    fn settle(&mut self) -> Result<()> {
        self.sender.await_closed()?;
        wait(self.check_not_revived())?;
        self.state.uploads.staged.append(&mut self.sender.take_closed()?);
        let first = self.state.first();
        self.state.uploads.shrink(&self.store, &self.target, first)?;
        self.saved_at = Some(Instant::now());
        Ok(())
    }

    /// On SeaweedFS, a part that arrives as its upload is aborted brings that back, unlisted and with no metadata.
    async fn check_not_revived(&self) -> Result<()> {
        let uploads = || self.sender.closed().filter(|staged| !staged.id.is_empty());
        if uploads().next().is_none() || self.target.server().await != Some(Server::SeaweedFS) {
            return Ok(());
        }
        let Some(listed) = self.target.upload_ids().await else { return Ok(()) };
        for staged in uploads().filter(|staged| !listed.contains(&staged.id)) {
            // The root may have completed it.
            if !is_needless(&self.store, &self.state, staged).await? {
                return Err(Fault::StaleState);
            }
        }
        Ok(())
    }

    fn end(&mut self) -> Result<()> {
        self.sender.close()?;
        self.sender.join_pieces()?;
        self.settle()?;
        // The root would find a loss too, but could then only fail the run.
        check_staged(&self.store, &self.target, &self.state)
    }

    fn try_again(&self, fault: Fault) -> Result<()> {
        Err(try_again(self.state.id, self.state.boundaries, &self.target, fault))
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
                self.sender.close()?;
                let is_due = self.saved_at.is_none_or(|time| time.elapsed() >= UNSAVED_TIME_MAX);
                if is_due || self.sender.files() >= UNSAVED_FILES_MAX {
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

/// Passes on a lost upload as a stale state, unless the store keeps losing this step's uploads. `progress` is how far
/// into its input the step has come.
fn try_again(step: u64, progress: u64, target: &Object, fault: Fault) -> Fault {
    static LOSSES: Mutex<BTreeMap<u64, (u64, u32)>> = Mutex::new(BTreeMap::new());
    let is_once_too_often = || {
        let mut losses = LOSSES.lock();
        let (furthest, count) = losses.entry(step).or_default();
        (*furthest, *count) = if progress > *furthest { (progress, 1) } else { (*furthest, *count + 1) };
        *count > LOSSES_MAX
    };
    if fault == Fault::StaleState && is_once_too_often() {
        return Fault::Failed(format!("can't write `{target}`: its uploads have expired or been aborted each time"));
    }
    fault
}

impl Treatment for Uploader {
    fn wants(&self) -> Want {
        self.state.wants(self.is_done)
    }

    fn step(&mut self, input: Input, out: &mut Output) -> Result<()> {
        if !self.is_tree && self.sender.files() == 0 && !self.state.complete {
            self.sender.open(0, self.target.clone(), None);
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
        self.sender.memory(input_bytes)
    }

    fn shed(&mut self, scratch: &Path) -> Result<()> {
        self.sender.shed(scratch).or_else(|fault| self.try_again(fault))
    }

    fn has_deferred_files(&self) -> Option<bool> {
        self.is_tree.then(|| self.sender.files() > 0 && self.state.boundaries.is_multiple_of(2))
    }

    fn save(&self) -> Option<Vec<u8>> {
        (self.sender.files() == 0).then(|| encode(&self.state))
    }
}
