//! Threads for requests. Starting one takes longer than a small hit, so each waits a moment for more work.

use parking_lot::Mutex;
use std::io;
use std::sync::mpsc::{self, Sender};
use std::thread::{self, ThreadId};
use std::time::Duration;

const IDLE_MAX: Duration = Duration::from_millis(200);

type Work = Box<dyn FnOnce() + Send>;

/// Whoever takes one from here sends it work.
static IDLE: Mutex<Vec<(ThreadId, Sender<Work>)>> = Mutex::new(Vec::new());

/// The work never waits for other work. An error means that the system has no thread for it.
pub fn start(work: impl FnOnce() + Send + 'static) -> io::Result<()> {
    let idle = IDLE.lock().pop();
    match idle {
        Some((_, thread)) => thread.send(Box::new(work)).map_err(|_| io::ErrorKind::BrokenPipe.into()),
        None => thread::Builder::new().name("cache".into()).spawn(|| serve(Box::new(work))).map(drop),
    }
}

fn serve(first: Work) {
    let (me, (sender, works), mut next) = (thread::current().id(), mpsc::channel(), Some(first));
    while let Some(work) = next {
        work();
        IDLE.lock().push((me, sender.clone()));
        next = works.recv_timeout(IDLE_MAX).ok().or_else(|| {
            let was_taken = IDLE.lock().extract_if(.., |(thread, _)| *thread == me).count() == 0;
            was_taken.then(|| works.recv().ok())?
        });
    }
}
