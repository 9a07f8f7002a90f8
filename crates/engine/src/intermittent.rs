//! Threads that exist only while they have work, in a process of which a machine has thousands.
//!
//! Their work is a future that may block as it likes. It awaits only once it has been idle for [`idle_time_max`], which
//! ends its thread, and it gets a new one when it is woken. In any other process that time never passes.

use futures::future::BoxFuture;
use parking_lot::Mutex;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::task::{Context, Wake, Waker};
use std::time::Duration;
use tokio::sync::Notify;

const CROWDED_IDLE_TIME_MAX: Duration = Duration::from_millis(2500);
const REFUSAL_PAUSE: Duration = Duration::from_millis(5);

static IS_CROWDED: AtomicBool = AtomicBool::new(false);

/// Call it before any thread starts.
pub fn keep_to_few_threads() {
    IS_CROWDED.store(true, Relaxed);
    offshoot_s3::keep_to_one_thread();
}

pub(crate) fn is_crowded() -> bool {
    IS_CROWDED.load(Relaxed)
}

pub(crate) fn idle_time_max() -> Duration {
    if is_crowded() { CROWDED_IDLE_TIME_MAX } else { Duration::from_hours(24 * 365) }
}

struct Job {
    name: &'static str,
    state: Mutex<State>,
}

enum State {
    Running { is_woken: bool },
    Resting(BoxFuture<'static, ()>),
    Starting(BoxFuture<'static, ()>),
}

/// The receiver gets the work's result.
pub(crate) fn spawn<T: Send + 'static>(
    name: &'static str,
    work: impl Future<Output = T> + Send + 'static,
) -> io::Result<mpsc::Receiver<T>> {
    let (sender, result) = mpsc::channel();
    let state = State::Starting(Box::pin(async move { _ = sender.send(work.await) })).into();
    Arc::new(Job { name, state }).start().map(|()| result)
}

impl Job {
    fn start(self: Arc<Self>) -> io::Result<()> {
        std::thread::Builder::new().name(self.name.into()).spawn(|| self.run()).map(drop)
    }

    fn run(self: Arc<Self>) {
        let (calm, waker) = (|| State::Running { is_woken: false }, Waker::from(self.clone()));
        let State::Starting(mut work) = std::mem::replace(&mut *self.state.lock(), calm()) else { return };
        while work.as_mut().poll(&mut Context::from_waker(&waker)).is_pending() {
            let mut state = self.state.lock();
            if let State::Running { is_woken: false } = std::mem::replace(&mut *state, calm()) {
                return *state = State::Resting(work);
            }
        }
    }
}

impl Wake for Job {
    fn wake(self: Arc<Self>) {
        let mut state = self.state.lock();
        match std::mem::replace(&mut *state, State::Running { is_woken: true }) {
            State::Running { .. } => {}
            starting @ State::Starting(_) => *state = starting,
            State::Resting(work) => {
                *state = State::Starting(work);
                drop(state);
                while self.clone().start().is_err() {
                    std::thread::sleep(REFUSAL_PAUSE);
                }
            }
        }
    }
}

pub(crate) fn channel<T>() -> (Sender<T>, Receiver<T>) {
    let ((sender, queue), bell) = (mpsc::channel(), Arc::new(Notify::new()));
    (Sender { queue: sender, bell: RungOnDrop(bell.clone()) }, Receiver { queue, bell })
}

pub struct Sender<T> {
    /// It is dropped before the bell.
    queue: mpsc::Sender<T>,
    bell: RungOnDrop,
}

struct RungOnDrop(Arc<Notify>);

impl Drop for RungOnDrop {
    fn drop(&mut self) {
        self.0.notify_one();
    }
}

impl<T> Sender<T> {
    pub fn send(&self, message: T) -> Result<(), mpsc::SendError<T>> {
        self.queue.send(message).map(|()| self.bell.0.notify_one())
    }
}

pub struct Receiver<T> {
    pub queue: mpsc::Receiver<T>,
    bell: Arc<Notify>,
}

impl<T> Receiver<T> {
    /// `None` once its sender is gone.
    pub async fn next(&mut self) -> Option<T> {
        loop {
            match self.queue.recv_timeout(idle_time_max()) {
                Err(RecvTimeoutError::Timeout) => {}
                received => return received.ok(),
            }
            self.bell.notified().await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn work_that_rests_between_all_its_messages_misses_none() {
        let ((sender, mut messages), (echo, echoes)) = (tokio::sync::mpsc::channel(1), mpsc::channel());
        let work = async move {
            while let Some(number) = messages.recv().await {
                echo.send(number).unwrap();
            }
        };
        let done = spawn("test", work).unwrap();
        for number in 0..500 {
            sender.blocking_send(number).unwrap();
            assert_eq!(echoes.recv_timeout(Duration::from_secs(60)), Ok(number));
        }
        drop(sender);
        done.recv_timeout(Duration::from_secs(60)).unwrap();
    }
}
