//! Drains a fast output on a thread of its own, into whole chunks.
//!
//! An output's pipe must stay narrow, so the command stands still whenever it has filled that, until the reader has woken.
//! This reader doesn't sleep while the machine has a core to spare. It leaves as soon as the output slows down.

use crate::resources::Resources;
use bytes::Bytes;
use offshoot_os::supervise::PipeReader;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};
use tokio::runtime::Handle;
use tokio::sync::{SemaphorePermit, mpsc};

/// A slower output leaves the pipe empty most of the time, and gains nothing.
const BYTES_A_MICROSECOND_MIN: usize = 200;
/// The pace is measured over this much.
const TRIAL_BYTES: usize = 1 << 20;
/// Only an engine with memory to spare asks for this much at a time.
const CHUNK_BYTES_MIN: usize = 256 << 10;
/// They are outside the engine's budget, as is the one that is being given.
const CHUNKS_AHEAD: usize = 2;
/// How long the thread waits for a reader that has fallen behind.
const READER_PATIENCE: Duration = Duration::from_millis(20);

/// An output that gives this much within [`LINGER`] is bulk, whose bytes may wait as long for more.
const BULK_BYTES: usize = 64 << 10;
const LINGER: Duration = Duration::from_millis(4);

fn time_allowed(bytes: usize) -> Duration {
    Duration::from_micros((bytes / BYTES_A_MICROSECOND_MIN) as u64)
}

/// Tells when an output has become bulk, and when fast.
#[derive(Default)]
pub struct Pace {
    since: Option<Instant>,
    bytes: usize,
    /// When its latest period of [`LINGER`] began, and what has come since.
    recent: Option<(Instant, usize)>,
}

impl Pace {
    /// Takes what the pipe holds, and if that is bulk, what soon follows. Each piece costs several messages, some on the root.
    pub async fn read(&mut self, pipe: &PipeReader, bytes_max: usize, stop: impl Future) -> io::Result<Vec<u8>> {
        let (mut bytes, now) = (pipe.read(bytes_max)?, Instant::now());
        self.recent.take_if(|(since, _)| now >= *since + LINGER);
        let (_, recent_bytes) = self.recent.get_or_insert((now, 0));
        *recent_bytes += bytes.len();
        if *recent_bytes < BULK_BYTES || bytes.is_empty() || bytes.len() == bytes_max {
            return Ok(bytes);
        }
        let first_bytes = bytes.len();
        bytes.reserve_exact(bytes_max - first_bytes);
        let fill = async {
            while bytes.len() < bytes_max && pipe.readable().await? {
                bytes.extend(pipe.read(bytes_max - bytes.len())?);
                tokio::task::coop::consume_budget().await;
            }
            io::Result::Ok(())
        };
        tokio::select! {
            biased;
            filled = fill => filled?,
            _ = stop => {}
            () = tokio::time::sleep(LINGER) => {}
        }
        self.recent = Some((Instant::now(), bytes.len() - first_bytes));
        bytes.shrink_to_fit();
        Ok(bytes)
    }

    pub fn is_fast_after(&mut self, bytes: usize) -> bool {
        let since = *self.since.get_or_insert_with(Instant::now);
        self.bytes += bytes;
        self.bytes >= TRIAL_BYTES
            && self.since.take().is_some()
            && since.elapsed() < time_allowed(std::mem::take(&mut self.bytes))
    }
}

/// Nothing else may read the pipe until [`Self::next`] has given `None`.
pub struct Gathering<'a> {
    chunks: mpsc::Receiver<io::Result<Bytes>>,
    /// The thread leaves if this is too small.
    chunk_bytes: Arc<AtomicUsize>,
    _place: SemaphorePermit<'a>,
}

impl<'a> Gathering<'a> {
    pub fn start(resources: &'a Resources, pipe: &Arc<PipeReader>, chunk_bytes: usize) -> Option<Self> {
        let _place =
            resources.gatherings.try_acquire().ok().filter(|_| std::env::var("X_NOTHREAD").is_err() && chunk_bytes >= CHUNK_BYTES_MIN)?;
        let ((sender, chunks), chunk_bytes) = (mpsc::channel(CHUNKS_AHEAD), Arc::new(AtomicUsize::new(chunk_bytes)));
        let (pipe, wanted, runtime) = (pipe.clone(), chunk_bytes.clone(), Handle::current());
        let gather = move || {
            let room = || {
                let wait = async { tokio::time::timeout(READER_PATIENCE, sender.reserve()).await };
                sender.try_reserve().ok().or_else(|| runtime.block_on(wait).ok()?.ok())
            };
            while let Some(room) = room()
                && let bytes_max @ CHUNK_BYTES_MIN.. = wanted.load(Relaxed)
            {
                let chunk = pipe.gather(bytes_max, time_allowed(bytes_max));
                let is_fast = chunk.as_ref().is_ok_and(|chunk| chunk.len() > bytes_max / 2);
                room.send(chunk.map(Bytes::from));
                if !is_fast {
                    return;
                }
            }
        };
        // It must not wait for a thread of the pool, and the output can do without it.
        std::thread::Builder::new().name("gather".into()).spawn(gather).ok()?;
        Some(Self { chunks, chunk_bytes, _place })
    }

    /// With 0, it ends after those that are under way.
    pub fn set_chunk_bytes(&self, bytes: usize) {
        self.chunk_bytes.store(bytes, Relaxed);
    }

    pub async fn next(&mut self) -> io::Result<Option<Bytes>> {
        self.chunks.recv().await.transpose()
    }
}
