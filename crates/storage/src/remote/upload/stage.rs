//! `_stage`: saves bodies as hidden objects beside their destination, and gives their locators.
//!
//! Each attempt writes objects of its own. The root remembers the first that was finished with a given content, and all
//! attempts name that one. So the output is a function of the input, and no engine's loss can harm what it names.

use super::{UNSAVED_TIME_MAX, Uploader};
use crate::encoding::{decode_state, encode, key_of};
use crate::error::Result;
use crate::locators::{Locator, extra_argument, head_of_bytes};
use crate::prefix::Prefix;
use crate::remote::leftovers::hidden_name;
use crate::remote::registrar::{Question, ask};
use crate::remote::{Fact, reach, wait};
use crate::root::Root;
use crate::sinks::{Kind, SinkState};
use crate::store::Store;
use bytes::Bytes;
use offshoot_graph::{FileHeader, Piece};
use offshoot_s3::limits::REQUESTS_MAX;
use offshoot_s3::{Object, Task};
use offshoot_treatment::{Fault, Input, Memory, Output, Start, Treatment, Want};
use parking_lot::Mutex;
use std::collections::VecDeque;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Instant;

/// A longer body is staged as several objects, so that the sink can copy one while the next is made.
const OBJECT_BYTES_MAX: u64 = 256 << 20;
/// A shorter body is staged in one request, while the next ones come.
const WHOLE_BYTES_MAX: usize = 1 << 20;
/// A file is its start, its record and its end.
const UNGIVEN_MAX: usize = 3 * REQUESTS_MAX;
/// Smaller pieces are joined, so that none holds a larger allocation.
const SHARED_PIECE_BYTES_MIN: usize = 32 << 10;

pub fn start(store: &Arc<Store>, start: Start) -> Result<Box<dyn Treatment>> {
    let mut stager = Stager {
        store: store.clone(),
        folder: start.args[0].to_text(),
        least_bytes: start.args[1].as_int() as usize,
        may_stage: if extra_argument(start.args, 2) == Some(true) { None } else { Some(false) },
        step: key_of(&start.path),
        buffer_bytes_max: start.value_bytes_max,
        scratch: start.scratch.into(),
        has_holes: decode_state(start.state)?.unwrap_or(false),
        held: Held::default(),
        staging: None,
        run_id: None,
        ungiven: VecDeque::new(),
        given_at: None,
        is_done: false,
    };
    // Later, what it had taken would have to be made again for the root.
    if store.line.get().is_some() && stager.may_stage()? {
        reach::try_writing(store, &stager.reach_folder()?)?;
    }
    Ok(Box::new(stager))
}

struct Stager {
    store: Arc<Store>,
    folder: String,
    /// What is shorter is sent along.
    least_bytes: usize,
    /// `None` until the root has been asked.
    may_stage: Option<bool>,
    step: u64,
    buffer_bytes_max: usize,
    scratch: PathBuf,
    /// Of the open file. Only the sink can fill them in.
    has_holes: bool,
    held: Held,
    staging: Option<Staging>,
    run_id: Option<u64>,
    /// Output from the first body on whose request is under way.
    ungiven: VecDeque<Ungiven>,
    /// When it last waited for all of that.
    given_at: Option<Instant>,
    is_done: bool,
}

enum Ungiven {
    Ready(Piece),
    /// With the body's length.
    Staged(Task<Result<Locator>>, usize),
}

/// The start of a body that may yet prove short.
#[derive(Default)]
struct Held {
    len: usize,
    pieces: Vec<Bytes>,
    small: Vec<u8>,
}

impl Held {
    fn push(&mut self, data: Bytes) {
        self.len += data.len();
        if data.len() < SHARED_PIECE_BYTES_MIN {
            return self.small.extend_from_slice(&data);
        }
        self.pieces.extend([std::mem::take(&mut self.small).into(), data]);
    }

    fn take(&mut self) -> impl Iterator<Item = Bytes> + use<> {
        let Self { pieces, small, .. } = std::mem::take(self);
        pieces.into_iter().chain([small.into()])
    }
}

struct Staging {
    uploader: Uploader,
    /// Of its hidden name.
    number: u64,
    len: u64,
    hasher: Box<blake3::Hasher>,
}

impl Stager {
    fn add(&mut self, mut data: Bytes, out: &mut Output) -> Result<()> {
        while !data.is_empty() {
            if let Some(staging) = &mut self.staging {
                let taken = data.split_to((OBJECT_BYTES_MAX - staging.len).min(data.len() as u64) as usize);
                staging.add(taken)?;
                if staging.len == OBJECT_BYTES_MAX {
                    self.flush(out)?;
                }
                continue;
            }
            self.held.push(data.split_to((self.held_bytes_max() - self.held.len).min(data.len())));
            if self.held.len == self.held_bytes_max() {
                if self.is_worth_staging()? { self.begin(out)? } else { self.flush(out)? }
            }
        }
        Ok(())
    }

    fn held_bytes_max(&self) -> usize {
        self.least_bytes.max(WHOLE_BYTES_MAX)
    }

    fn is_worth_staging(&mut self) -> Result<bool> {
        Ok(self.held.len >= self.least_bytes && !self.has_holes && self.may_stage()?)
    }

    fn may_stage(&mut self) -> Result<bool> {
        if self.may_stage.is_none() {
            let (folder, is_away) = (self.folder.clone(), self.store.line.get().is_some());
            self.may_stage = Some(wait(ask(self.store.clone(), Question::MayStage { folder, is_away }))? == 1);
        }
        Ok(self.may_stage == Some(true))
    }

    fn reach_folder(&self) -> Result<Object> {
        Ok(reach::object(&self.store, &format!("{}/{}", self.folder, hidden_name(0, 0)))?.parent())
    }

    /// Stages what it holds, which is the rest of a body.
    fn put_whole(&mut self) -> Result<()> {
        let (folder, store, step) = (self.reach_folder()?, self.store.clone(), self.step);
        let stages = || wait(ask(store.clone(), Question::Stages { folder: folder.to_string() }));
        let run_id = *self.run_id.insert(self.run_id.map_or_else(stages, Ok)?);
        let (len, pieces) = (self.held.len, Vec::from_iter(self.held.take().filter(|piece| !piece.is_empty())));
        let content = pieces.iter().fold(Prefix::default(), |content, piece| content.then(piece));
        let hash = pieces.iter().fold(&mut blake3::Hasher::new(), |hasher, piece| hasher.update(piece)).finalize();
        let number = fastrand::u64(..);
        let own = Attempt { store: store.clone(), folder: folder.clone(), run_id, number };
        let put = async move {
            own.object()?.write(pieces).await?;
            own.offer(step, content, hash).await
        };
        let task = Task::spawn(async move { put.await.map_err(|fault| reach::give_up(&store, &folder, fault)) })?;
        self.ungiven.push_back(Ungiven::Staged(task, len));
        Ok(())
    }

    fn ungiven_bytes(&self) -> usize {
        let bytes = |ungiven: &Ungiven| match ungiven {
            Ungiven::Ready(piece) => piece.size(),
            Ungiven::Staged(_, len) => *len,
        };
        self.ungiven.iter().map(bytes).sum()
    }

    /// Gives what is ready. It waits for requests if it must give `all`, or has too many.
    fn give(&mut self, all: bool, out: &mut Output) -> Result<()> {
        loop {
            let waits = all || self.ungiven.len() > UNGIVEN_MAX || self.ungiven_bytes() > self.buffer_bytes_max / 2;
            match self.ungiven.pop_front_if(|next| waits || matches!(next, Ungiven::Ready(_))) {
                Some(Ungiven::Ready(piece)) => out.piece(piece),
                Some(Ungiven::Staged(task, _)) => out.data(wait(task)?.to_record()),
                None => return Ok(()),
            }
        }
    }

    fn begin(&mut self, out: &mut Output) -> Result<()> {
        self.give(true, out)?;
        let (folder, number) = (self.reach_folder()?, fastrand::u64(..));
        let state = SinkState::new(self.step, Kind::Uploads, Bytes::new());
        let mut uploader = Uploader::new(&self.store, folder, true, state, self.buffer_bytes_max, &self.scratch)?;
        uploader.open(&uploader.folder.below(&hidden_name(uploader.run_id, number))?, None);
        let staging = self.staging.insert(Staging { uploader, number, len: 0, hasher: Box::default() });
        staging.uploader.begun().map_err(|fault| staging.give_up(fault))?;
        self.held.take().try_for_each(|piece| staging.add(piece))
    }

    /// Gives the record of all that it has taken, or begins the request that will.
    fn flush(&mut self, out: &mut Output) -> Result<()> {
        if let Some(mut staging) = self.staging.take() {
            let locator = staging.finish(self.step).map_err(|fault| staging.give_up(fault))?;
            out.data(locator.to_record());
        } else if self.is_worth_staging()? {
            self.put_whole()?;
        } else if self.held.len > 0 {
            let record = [head_of_bytes(self.held.len).into()].into_iter().chain(self.held.take());
            self.ungiven.extend(record.filter(|data| !data.is_empty()).map(|data| Ungiven::Ready(Piece::Data(data))));
        }
        self.give(false, out)
    }
}

impl Staging {
    fn add(&mut self, data: Bytes) -> Result<()> {
        self.len += data.len() as u64;
        self.hasher.update(&data);
        self.uploader.add(data).map_err(|fault| self.give_up(fault))
    }

    fn give_up(&self, fault: Fault) -> Fault {
        let Uploader { store, folder, .. } = &self.uploader;
        reach::give_up(store, folder, self.uploader.try_again(fault).expect_err("it passes a fault on"))
    }

    fn finish(&mut self, step: u64) -> Result<Locator> {
        let uploader = &mut self.uploader;
        uploader.close().and_then(|()| uploader.await_requests())?;
        let staged = uploader.unsaved.pop().expect("it is open");
        let upload = staged.upload(&uploader.folder)?.expect("it has a part");
        let Uploader { store, folder, run_id, .. } = uploader;
        let own = Attempt { store: store.clone(), folder: folder.clone(), run_id: *run_id, number: self.number };
        wait(async {
            // The answer to an earlier try may have been lost.
            if let Err(error) = upload.complete(&staged.parts).await {
                upload.object.head().await?.ok_or(error)?;
            }
            own.offer(step, staged.content, self.hasher.finalize()).await
        })
    }
}

/// One attempt's hidden object for a body.
struct Attempt {
    store: Arc<Store>,
    folder: Object,
    run_id: u64,
    number: u64,
}

impl Attempt {
    fn object(&self) -> Result<Object> {
        Ok(self.folder.below(&hidden_name(self.run_id, self.number))?)
    }

    /// Tells the root that the object is complete. Gives the locator of the first that was, with this content.
    async fn offer(&self, step: u64, content: Prefix, hash: blake3::Hash) -> Result<Locator> {
        let first_under = async |key| {
            let number = ask(self.store.clone(), Question::FirstSeen { key, value: self.number }).await?;
            Result::<_>::Ok((number, self.folder.below(&hidden_name(self.run_id, number))?))
        };
        let (number, first) = first_under(key_of(&("staged", step, hash.as_bytes()))).await?;
        let own = self.object()?;
        // Somebody may have cleaned up after a run that had failed.
        if number != self.number
            && first.head().await?.is_none()
            && let Some(head) = own.head().await?
        {
            own.copy_to(&first, &head).await?;
        }
        Ok(Locator::Staged { key: first.key().into(), content })
    }
}

impl Treatment for Stager {
    fn wants(&self) -> Want {
        if self.is_done { Want::Nothing } else { Want::Input(0) }
    }

    fn step(&mut self, input: Input, out: &mut Output) -> Result<()> {
        match input {
            Input::Piece(Piece::Data(data)) => return self.add(data, out),
            Input::Piece(edge) => {
                self.flush(out)?;
                self.has_holes =
                    matches!(&edge, Piece::FileStart(it) if !FileHeader::decode(it).layout.holes.is_empty());
                // As in a sink, only files that follow closely on one another wait for those after them.
                let is_due = edge == Piece::FileEnd && self.given_at.is_none_or(|at| at.elapsed() >= UNSAVED_TIME_MAX);
                self.ungiven.push_back(Ungiven::Ready(edge));
                self.give(is_due, out)?;
                self.given_at = is_due.then(Instant::now).or(self.given_at);
            }
            Input::Room => self.give(true, out)?,
            Input::End => {
                self.flush(out)?;
                self.give(true, out)?;
                self.is_done = true;
            }
        }
        Ok(())
    }

    fn memory(&self, input_bytes: usize) -> Memory {
        match &self.staging {
            Some(staging) => staging.uploader.memory(input_bytes),
            None if self.held.len + input_bytes == 0 => Memory::held(self.ungiven_bytes()),
            None => Memory::held_up_to(self.held.len, self.held_bytes_max()) + Memory::held(self.ungiven_bytes()),
        }
    }

    fn shed(&mut self, scratch: &Path) -> Result<()> {
        let Some(staging) = &mut self.staging else { return Ok(()) };
        staging.uploader.shed(scratch).map_err(|fault| reach::give_up(&self.store, &staging.uploader.folder, fault))
    }

    fn has_deferred_files(&self) -> Option<bool> {
        Some(self.held.len == 0 && matches!(self.ungiven.back(), Some(Ungiven::Ready(Piece::FileEnd))))
    }

    fn save(&self) -> Option<Vec<u8>> {
        (self.held.len == 0 && self.staging.is_none() && self.ungiven.is_empty()).then(|| encode(&self.has_holes))
    }
}

/// The root's answer, which holds for the whole run. Staging is no gain if the first to ask is the root itself.
pub fn is_allowed(root: &Root, folder: &str, is_away: bool) -> Result<u64> {
    static ONE_TRIAL_AT_A_TIME: Mutex<()> = Mutex::new(());
    let (_turn, key) = (ONE_TRIAL_AT_A_TIME.lock(), key_of(&("may stage", folder)));
    let is_known = root.identities.lock().is_known(key)?;
    let works = !is_known && is_away && wait(trial(root, folder)) == Ok(true);
    root.identities.lock().first_seen(&root.journal, key, works.into())
}

/// The keys may allow only writing, and a bucket that keeps versions would keep every staged byte for good.
async fn trial(root: &Root, folder: &str) -> Result<bool> {
    let object = Object::parse(folder)?.below(&hidden_name(root.run_id, 0))?;
    if object.is_in_versioned_bucket().await {
        return Ok(false);
    }
    // A write that was sent twice may arrive after its removal, so the end of the run looks for it.
    Fact::Folder(object.parent().to_string()).note_once(root)?;
    root.leftovers.note_copy();
    object.write([Bytes::from_static(b"?")]).await?;
    let copies = async {
        let upload = object.begin_upload(&Default::default()).await?;
        let copied = upload.copy_part(0, &object, 0..1, None).await;
        upload.abort().await;
        copied
    };
    let (head, copied) = futures::future::join(object.head(), copies).await;
    object.remove().await;
    Ok(head?.is_some_and(|head| !head.is_versioned) && copied.is_ok() && object.head().await?.is_none())
}
