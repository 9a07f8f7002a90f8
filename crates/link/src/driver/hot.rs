//! Threads for the few busiest bulk connections.
//!
//! Encrypting and copying gigabytes a second takes whole cores, which the engine's few shared workers can't give
//! without delaying control messages. A busy connection moves to a thread of its own, and back when it calms down.

use std::io;
use std::time::{Duration, Instant};

use tokio::net::TcpStream;
use tokio::sync::{OwnedSemaphorePermit, oneshot};

use super::connection::Connection;
use super::pipe_task::{PipeTask, Stop};

const PERIOD: Duration = Duration::from_millis(100);
/// A connection that moves this much within a period gets a thread.
const HOT_BYTES: usize = 4 << 20;
/// So does one that moves this much in this time. Many short transfers on a fast link would take up the shared workers.
const BURST_BYTES: usize = 384 << 10;
const BURST_TIME: Duration = Duration::from_millis(4);
/// One that moves less than this in a period gives it up.
const CALM_BYTES: usize = 1 << 20;
/// A thread costs under 1 MiB, and gets this much of the engine's memory beyond what any engine needs.
const MEMORY_BYTES_PER_THREAD: u64 = 7 << 20;
const MEMORY_BYTES_MIN: u64 = 32 << 20;
/// An engine that gathers results hears from a few peers at a time, but each keeps its thread for a period afterwards.
const THREADS_MAX: u64 = 32;
/// Small enough that sealed data is still in the core's cache when the kernel copies it.
const OWN_SLICE_BYTES: usize = 256 << 10;
/// Any number of connections may each hold one shared slice that their socket wouldn't take.
const MEMORY_BYTES_PER_SHARED_BYTE: u64 = 4096;
const SHARED_SLICE_BYTES_MIN: u64 = 16 << 10;
const SHARED_SLICE_BYTES_MAX: u64 = 64 << 10;

pub fn threads_max(memory_bytes: u64) -> usize {
    (memory_bytes.saturating_sub(MEMORY_BYTES_MIN) / MEMORY_BYTES_PER_THREAD).min(THREADS_MAX) as usize
}

/// Where a connection is being served.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Place {
    Shared,
    OwnThread,
}

impl Place {
    /// How much is read or written at a time.
    pub fn slice_bytes(self, memory_bytes: u64) -> usize {
        let shared = memory_bytes / MEMORY_BYTES_PER_SHARED_BYTE;
        match self {
            Place::Shared => shared.clamp(SHARED_SLICE_BYTES_MIN, SHARED_SLICE_BYTES_MAX) as usize,
            Place::OwnThread => x!("X_SLICE", 256) << 10,
        }
    }
}

/// Counts a connection's traffic, to tell when it is in the wrong place.
pub struct Meter {
    place: Place,
    period_end: Instant,
    bytes: usize,
    burst_end: Instant,
    burst_bytes: usize,
}

impl Meter {
    pub fn new(now: Instant, place: Place) -> Meter {
        Meter { place, period_end: now + PERIOD, bytes: 0, burst_end: now, burst_bytes: 0 }
    }

    pub fn should_move(&mut self, now: Instant, bytes: usize) -> bool {
        if now >= self.period_end {
            if self.place == Place::OwnThread && self.bytes + bytes < CALM_BYTES {
                return true;
            }
            *self = Meter::new(now, self.place);
        }
        if now >= self.burst_end {
            (self.burst_end, self.burst_bytes) = (now + BURST_TIME, 0);
        }
        (self.bytes, self.burst_bytes) = (self.bytes + bytes, self.burst_bytes + bytes);
        self.place == Place::Shared && (self.bytes >= HOT_BYTES || self.burst_bytes >= BURST_BYTES)
    }

    /// When to ask again, even with no traffic.
    pub fn review_at(&self) -> Option<Instant> {
        (self.place == Place::OwnThread).then_some(self.period_end)
    }
}

/// Offers a busy thread's core to others between slices. On a full machine, a control message otherwise waits at each
/// hop for a bulk thread's whole turn.
#[derive(Default)]
pub struct Courtesy {
    bytes: usize,
    withheld_until: Option<Instant>,
}

impl Courtesy {
    const EVERY_BYTES: usize = 64 << 10;
    /// Being away this long means that the core went to work that doesn't give it back. Yielding to that after every
    /// slice would starve the connection, so the thread stops offering for a period.
    const ABSENCE_MAX: Duration = Duration::from_micros(1500);

    pub fn after_moving(&mut self, bytes: usize) {
        self.bytes += bytes;
        let now = Instant::now();
        if self.bytes >= x!("X_YIELD", 64) << 10 && self.withheld_until.is_none_or(|until| until <= now) {
            self.bytes = 0;
            std::thread::yield_now();
            self.withheld_until = (now.elapsed() > Self::ABSENCE_MAX).then_some(now + PERIOD);
        }
    }
}

/// Serves the connection on a new thread until it ends or calms down. Dropping the future ends the thread.
///
/// It comes back at once if the system has no thread or descriptors to spare.
pub async fn serve_on_own_thread(
    task: PipeTask,
    connection: Connection,
    permit: OwnedSemaphorePermit,
) -> io::Result<(Connection, Stop)> {
    let ((says_ready, ready), (gives, given)) =
        (oneshot::channel(), oneshot::channel::<Connection<std::net::TcpStream>>());
    let (mut sender, outcome) = oneshot::channel();
    let thread = std::thread::Builder::new().name("link-bulk".to_owned()).spawn(move || {
        let _permit = permit;
        let Ok(runtime) = tokio::runtime::Builder::new_current_thread().enable_all().build() else { return };
        let _ = says_ready.send(());
        let outcome = runtime.block_on(async {
            let mut connection = given.await.map_err(io::Error::other)?.map_stream(TcpStream::from_std)?;
            let stop = tokio::select! {
                stop = task.serve(&mut connection, Place::OwnThread) => stop?,
                () = sender.closed() => return Err(io::Error::from(io::ErrorKind::Interrupted)),
            };
            Ok((connection.map_stream(TcpStream::into_std)?, stop))
        });
        let _ = sender.send(outcome);
    });
    if thread.is_err() || ready.await.is_err() {
        return Ok((connection, Stop::Move));
    }
    let _ = gives.send(connection.map_stream(TcpStream::into_std)?);
    let (connection, stop) = outcome.await.map_err(io::Error::other)??;
    Ok((connection.map_stream(TcpStream::from_std)?, stop))
}
