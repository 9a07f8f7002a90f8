//! All that a command has printed to one output, over all the attempts that led to this one.

use crate::attempt::disk::RESERVE_BYTES;
use crate::mask::Mask;
use crate::resources::Resources;
use crate::runner::lock;
use bytes::Bytes;
use offshoot_os::supervise::PipeReader;
use std::fs::File;
use std::io;
use std::path::Path;
use std::sync::{Arc, Mutex, OnceLock};
use tokio::sync::watch;

/// The scratch disk's room is looked at once for this much output.
const ROOM_LOOK_BYTES: u64 = 16 << 20;
const FREE_BYTES_MIN: u64 = RESERVE_BYTES + (256 << 20);
const MASKED_AT_ONCE_BYTES: u64 = 256 << 10;

pub struct Transcript {
    pub(super) file: File,
    /// How much earlier attempts printed.
    pub inherited: u64,
    /// How much the file has, or why it gets no more.
    written: watch::Sender<Result<u64, io::ErrorKind>>,
    pipe: OnceLock<Arc<PipeReader>>,
    /// Where the bytes that are in the pipe begin.
    taken: Mutex<u64>,
}

impl Transcript {
    pub(super) fn new(file: File, inherited: u64) -> Self {
        Self {
            file,
            inherited,
            written: watch::Sender::new(Ok(inherited)),
            pipe: OnceLock::new(),
            taken: inherited.into(),
        }
    }

    pub(super) fn following(self: &Arc<Self>, pipe: &Arc<PipeReader>) -> Arc<Self> {
        _ = self.pipe.set(pipe.clone());
        self.clone()
    }

    /// With what is still in the pipe.
    pub(super) fn printed(&self) -> u64 {
        let taken = lock(&self.taken);
        *taken + self.pipe.get().map_or(0, |pipe| pipe.queued_bytes() as u64)
    }

    /// As [`PipeReader::read`]. A disk that fails costs only the later checkpoints.
    pub async fn take(self: &Arc<Self>, resources: &Resources, bytes_max: usize) -> io::Result<Bytes> {
        let (data, end) = {
            let mut taken = lock(&self.taken);
            let data = Bytes::from(self.pipe.get().expect("it follows one").read(bytes_max)?);
            *taken += data.len() as u64;
            (data, *taken)
        };
        let (this, copy, written) = (self.clone(), data.clone(), *self.written.borrow());
        if let Ok(start) = written {
            let scratch = resources.scratch.clone();
            let written = resources.on_disk(move || this.write(&scratch, start, &copy)).await;
            _ = self.written.send_replace(written.map(|()| end).map_err(|error| error.kind()));
        }
        Ok(data)
    }

    /// It gives its room back rather than leave commands short.
    fn write(&self, scratch: &Path, start: u64, data: &[u8]) -> io::Result<()> {
        let is_look_due = start / ROOM_LOOK_BYTES != (start + data.len() as u64) / ROOM_LOOK_BYTES;
        let written = match is_look_due && offshoot_os::free_disk_bytes(scratch).is_ok_and(|it| it < FREE_BYTES_MIN) {
            true => Err(io::ErrorKind::StorageFull.into()),
            false => offshoot_os::write_at(&self.file, start, data),
        };
        written.inspect_err(|_| _ = self.file.set_len(0))
    }

    /// Waits until the file has this much.
    pub(super) async fn reach(&self, length: u64) -> io::Result<()> {
        let mut written = self.written.subscribe();
        let written = *written.wait_for(|it| !it.is_ok_and(|it| it < length)).await.expect("this has the sender");
        Ok(written.map(drop)?)
    }

    /// Some of what earlier attempts printed.
    pub async fn recall(self: &Arc<Self>, resources: &Resources, start: u64, bytes_max: usize) -> io::Result<Bytes> {
        let (this, length) = (self.clone(), (self.inherited - start).min(bytes_max as u64) as usize);
        let data = resources.on_disk(move || offshoot_os::read_at(&this.file, start, length)).await?;
        if data.len() == length { Ok(data.into()) } else { Err(io::ErrorKind::UnexpectedEof.into()) }
    }
}

/// The start of a transcript of `stderr`, as it is saved: with no secret in it.
pub struct Masked {
    file: File,
    length: u64,
    mask: Mask,
    /// How much of the transcript it stands for. `None` after a failure, since the mask can't go back.
    covered: Option<u64>,
}

impl Masked {
    pub fn new(file: File, mask: Mask) -> Self {
        Self { file, length: 0, mask, covered: Some(0) }
    }

    /// Gives what stands for the first `end` bytes, and its length. `end` never falls. It blocks.
    pub fn up_to(&mut self, transcript: &Transcript, end: u64) -> io::Result<(&File, u64)> {
        let mut at = self.covered.take().ok_or_else(|| io::Error::other("its `stderr` could not be masked"))?;
        while at < end {
            // What is inherited has been saved as it is.
            let is_own = at >= transcript.inherited;
            let wanted = (if is_own { end } else { transcript.inherited } - at).min(MASKED_AT_ONCE_BYTES);
            let data = Bytes::from(offshoot_os::read_at(&transcript.file, at, wanted as usize)?);
            if data.is_empty() {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
            at += data.len() as u64;
            let text = if is_own { self.mask.pass(data) } else { data };
            self.append(&text)?;
        }
        let rest = self.mask.flush();
        self.append(&rest)?;
        self.covered = Some(at);
        Ok((&self.file, self.length))
    }

    fn append(&mut self, text: &[u8]) -> io::Result<()> {
        offshoot_os::write_at(&self.file, self.length, text).map(|()| self.length += text.len() as u64)
    }
}
