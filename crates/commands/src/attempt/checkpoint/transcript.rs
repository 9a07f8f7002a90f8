//! All that a command has printed to one output, over all the attempts that led to this one.

use crate::resources::Resources;
use crate::runner::lock;
use bytes::Bytes;
use offshoot_os::supervise::PipeReader;
use std::fs::File;
use std::io;
use std::sync::{Arc, Mutex, OnceLock};
use tokio::sync::{Notify, watch};

pub struct Transcript {
    pub(super) file: File,
    /// How much earlier attempts printed.
    pub inherited: u64,
    /// How much the file has, or why it gets no more.
    written: watch::Sender<Result<u64, io::ErrorKind>>,
    pub(super) pipe: OnceLock<Arc<PipeReader>>,
    /// Where the bytes that are in the pipe begin.
    taken: Mutex<u64>,
    pub(super) has_grown: Notify,
}

impl Transcript {
    pub(super) fn new(file: File, inherited: u64) -> Self {
        let (written, (pipe, has_grown)) = (watch::Sender::new(Ok(inherited)), Default::default());
        Self { file, inherited, written, pipe, taken: inherited.into(), has_grown }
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
        self.has_grown.notify_one();
        let (this, copy, written) = (self.clone(), data.clone(), *self.written.borrow());
        if let Ok(start) = written {
            let written = resources.on_disk(move || offshoot_os::write_at(&this.file, start, &copy)).await;
            _ = self.written.send_replace(written.map(|()| end).map_err(|error| error.kind()));
        }
        Ok(data)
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
