//! Lets every replica of a service answer for a run whose state is in object storage.
//!
//! Its root sends its events, log, `stderr`, reports and artifacts there through an [`Outbox`], before each commit and soon after they are
//! written. It also leaves a [`Notice`] of where it can be reached, and later of how it ended. No replica and no
//! database is in the way, so their outages don't hold a root up.

mod attached;
pub mod closing;
mod notice;
mod outbox;
mod summary;

pub use super::events::rotation::Rotation;
pub use super::events::{KindTime, Totals, critical_path};
pub use super::rolling::kept_from;
pub use attached::{Attached, Manifest};
pub use notice::Notice;
pub use outbox::{Outbox, Report};

use crate::intermittent::idle_time_max;
use parking_lot::{Condvar, Mutex};
use std::io;
use std::sync::LazyLock;
use std::time::Duration;
use tokio::sync::{Notify, watch};

/// The pause in which writes gather into one segment grows by the first of these up to the second, so that a short run
/// is followed closely and a long one has few segments.
const GATHER_STEP: Duration = Duration::from_millis(5);
const GATHER_MAX: Duration = Duration::from_secs(1);
/// Not every line of `stderr` is announced.
pub(super) const IDLE_PERIOD: Duration = Duration::from_secs(2);

// They belong to the process, as its standard error does.
static OUTBOX: Mutex<Option<Outbox>> = Mutex::new(None);
/// Whether there is something to send. `None` for a root that sends nothing.
static HAS_NEWS: Mutex<Option<bool>> = Mutex::new(None);
static NEWS: Condvar = Condvar::new();
/// The same for a sender that has given up its thread.
static BELL: Notify = Notify::const_new();
/// With its state and incarnation, until the store has it.
static NOTICE: Mutex<Option<(Notice, String, u32)>> = Mutex::new(None);
/// Raised when there is more for a follower to read.
static GROWTH: LazyLock<watch::Sender<()>> = LazyLock::new(Default::default);

/// Gives the work of the thread that sends.
pub(super) fn start(outbox: Outbox, notice: Notice) -> impl Future<Output = ()> {
    *NOTICE.lock() = Some((notice, outbox.state.clone(), outbox.incarnation()));
    (*OUTBOX.lock(), *HAS_NEWS.lock()) = (Some(outbox), Some(true));
    async {
        let mut gather = Duration::ZERO;
        post_notice();
        loop {
            if await_news() {
                gather = GATHER_MAX.min(gather + GATHER_STEP);
                std::thread::sleep(gather);
                // What fails stays on disk, and the next commit reports it.
                _ = send();
            } else {
                BELL.notified().await;
            }
        }
    }
}

fn await_news() -> bool {
    let mut has_news = HAS_NEWS.lock();
    NEWS.wait_while_for(&mut has_news, |has_news| *has_news != Some(true), idle_time_max());
    has_news.replace(false) == Some(true)
}

fn post_notice() {
    NOTICE.lock().take_if(|(notice, state, incarnation)| notice.post(state, *incarnation).is_ok());
}

/// Sends what wasn't announced, or has failed.
pub(super) fn catch_up() {
    post_notice();
    _ = send();
}

/// Follows a write to a file that the root reports.
pub(crate) fn note_write() {
    match &mut *HAS_NEWS.lock() {
        Some(has_news) => {
            *has_news = true;
            NEWS.notify_one();
            BELL.notify_one();
        }
        None => note_growth(),
    }
}

pub(super) fn note_growth() {
    GROWTH.send_replace(());
}

pub(super) fn growth() -> watch::Receiver<()> {
    GROWTH.subscribe()
}

/// Returns once the store has all that this root has written so far, if it reports there.
pub fn send() -> io::Result<()> {
    let has_sent = OUTBOX.lock().as_mut().map_or(Ok(false), |outbox| outbox.send(false))?;
    has_sent.then(note_growth);
    Ok(())
}

/// The same for a process that is about to exit. What a silent store doesn't take is left for the service to send.
pub fn send_last() {
    if HAS_NEWS.lock().is_some() {
        offshoot_s3::limits::stop_waiting();
        _ = send();
    }
}

/// For a root that has lost its run. If it `is_replaced`, its last words aren't the run's, and nobody sends them.
pub(super) fn fall_silent(is_replaced: bool) {
    offshoot_s3::limits::stop_waiting();
    _ = OUTBOX.lock().take().filter(|_| is_replaced).map(Outbox::close);
}
