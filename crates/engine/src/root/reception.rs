//! Takes a root's requests and signals from its first moment to its last, whether or not its core runs.

use crate::driver::Driver;
use offshoot_core::{Reply, Request};
use offshoot_os::{Stderr, Stop};
use offshoot_storage::Store;
use parking_lot::Mutex;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Instant;
use tokio::sync::oneshot;

static WAS_CANCELLED_BEFORE_CORE: AtomicBool = AtomicBool::new(false);

/// A cancel then ends any wait for the object store.
pub fn was_cancelled_before_core() -> bool {
    WAS_CANCELLED_BEFORE_CORE.load(Relaxed)
}

#[derive(Clone, Default)]
pub struct Reception(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    core: Option<Core>,
    is_cancelled: bool,
    /// Only a service sends [`Request::CancelMain`].
    is_cancelled_by_service: bool,
}

#[derive(Clone)]
struct Core {
    driver: Driver,
    store: Arc<Store>,
    is_served: bool,
}

impl Reception {
    pub fn ask(&self, request: Request) -> oneshot::Receiver<Reply> {
        let is_cancel = matches!(request, Request::Cancel | Request::CancelMain);
        self.0.lock().is_cancelled_by_service |= request == Request::CancelMain;
        let core = if is_cancel { self.note_cancel() } else { self.0.lock().core.clone() };
        if let Some(core) = core {
            return core.ask(request);
        }
        let (sender, reply) = oneshot::channel();
        _ = sender.send(match request {
            Request::Status => Reply::Status(Vec::new()),
            _ if is_cancel => Reply::Done,
            _ => Reply::Refused("the run is still starting".into()),
        });
        reply
    }

    pub fn on_signal(&self, stop: Stop) {
        let Some(core) = self.note_cancel() else { return };
        core.store.note_signal();
        if core.driver.has_ended() {
            // All that can still take long is the object store or a reader of stdout.
            offshoot_s3::limits::stop_waiting();
            tokio::task::spawn_blocking(move || core.store.finish(false));
        } else {
            // A closed terminal doesn't mean to stop `finally`.
            drop(core.ask(if stop == Stop::Asked { Request::Cancel } else { Request::CancelMain }));
        }
    }

    /// Gives the core, if there is one to tell.
    fn note_cancel(&self) -> Option<Core> {
        let mut state = self.0.lock();
        state.is_cancelled = true;
        Stderr::end_patience_at(Instant::now());
        if state.core.is_none() {
            WAS_CANCELLED_BEFORE_CORE.store(true, Relaxed);
            offshoot_s3::limits::stop_waiting();
        }
        state.core.clone()
    }

    pub fn is_cancelled(&self) -> bool {
        self.0.lock().is_cancelled
    }

    pub fn is_cancelled_by_service(&self) -> bool {
        self.0.lock().is_cancelled_by_service
    }

    /// Passes on all that follows, and any cancel so far. The core must be about to run.
    pub fn connect(&self, driver: Driver, store: Arc<Store>, is_served: bool) {
        let mut state = self.0.lock();
        if state.is_cancelled {
            driver.in_background(|driver| drop(driver.ask(Request::CancelMain)));
        }
        state.core = Some(Core { driver, store, is_served });
    }

    /// For a root that lives on without its core.
    pub fn disconnect(&self) {
        self.0.lock().core = None;
    }
}

impl Core {
    /// Nobody stops the `finally` of a service's run.
    fn ask(&self, request: Request) -> oneshot::Receiver<Reply> {
        self.driver.ask(if self.is_served && request == Request::Cancel { Request::CancelMain } else { request })
    }
}
