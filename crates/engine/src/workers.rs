//! Threads for work that may block: made on demand, and retired when idle. Unless threads are
//! [intermittent](crate::intermittent), one stays, since the system may refuse to start another.
//!
//! Up to an eager number are made as soon as work waits. Beyond that, one more is made only when no task has been
//! taken for a while, which means that the busy ones are blocked or slow. So blocked tasks never starve the others.

use parking_lot::{Condvar, Mutex, MutexGuard};
use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

/// Far more than the blocking treatments that fit in an engine's memory.
const THREADS_MAX: usize = 4096;
/// How long the queue may stand still before another thread is made.
const STALL_MAX: Duration = Duration::from_millis(4);
/// Long enough to span the gaps in a busy stream.
const IDLE_MAX: Duration = Duration::from_secs(1);

/// Work that may give the next work, which the same thread then takes on.
pub struct Task(Box<dyn FnOnce() -> Option<Task> + Send>);

impl Task {
    pub fn new(work: impl FnOnce() -> Option<Task> + Send + 'static) -> Self {
        Self(Box::new(work))
    }

    /// Work that gives no more.
    pub fn last(work: impl FnOnce() + Send + 'static) -> Self {
        Self::new(move || {
            work();
            None
        })
    }
}

#[derive(Clone)]
pub struct Workers(Arc<Shared>);

struct Shared {
    state: Mutex<State>,
    wake: Condvar,
    eager_threads_max: usize,
    finishing: AtomicUsize,
}

#[derive(Default)]
struct State {
    /// The core has at most one task under way for each treatment and page, which bounds this.
    queue: VecDeque<Task>,
    threads: usize,
    /// Threads that will look at the queue without finishing a task first.
    free: usize,
    taken: u64,
    watched: bool,
}

impl State {
    fn is_backed_up(&self) -> bool {
        self.queue.len() > self.free
    }

    fn take(&mut self) -> Option<Task> {
        let task = self.queue.pop_front()?;
        self.taken += 1;
        Some(task)
    }
}

impl Workers {
    pub fn new(eager_threads_max: usize) -> Self {
        let shared = Shared { state: Mutex::default(), wake: Condvar::new(), eager_threads_max, finishing: 0.into() };
        let workers = Self(Arc::new(shared));
        workers.add_worker(&mut workers.0.state.lock());
        workers
    }

    /// Runs the end of a task, which may wait but never for another task. More threads wouldn't help meanwhile.
    pub fn finishing<T>(&self, work: impl FnOnce() -> T) -> T {
        self.0.finishing.fetch_add(1, Ordering::Relaxed);
        let result = work();
        self.0.finishing.fetch_sub(1, Ordering::Relaxed);
        result
    }

    pub fn is_idle(&self) -> bool {
        let state = self.0.state.lock();
        state.queue.is_empty() && state.free == state.threads
    }

    pub fn submit(&self, task: Task) {
        let mut state = self.0.state.lock();
        state.queue.push_back(task);
        if !state.is_backed_up() {
            drop(state);
            self.0.wake.notify_one();
        } else if state.threads < self.0.eager_threads_max {
            self.add_worker(&mut state);
        } else if !state.watched {
            state.watched = self.spawn("watcher", Self::watch);
        }
    }

    fn add_worker(&self, state: &mut MutexGuard<'_, State>) {
        state.threads += 1;
        state.free += 1;
        while !MutexGuard::unlocked(state, || self.spawn("worker", Self::work)) {
            if state.threads > 1 {
                state.threads -= 1;
                state.free -= 1;
                return;
            }
            // Nothing can be done without the first.
            MutexGuard::unlocked(state, || std::thread::sleep(STALL_MAX));
        }
    }

    fn spawn(&self, name: &str, body: fn(&Self)) -> bool {
        let workers = self.clone();
        std::thread::Builder::new().name(name.into()).spawn(move || body(&workers)).is_ok()
    }

    fn work(&self) {
        let mut state = self.0.state.lock();
        loop {
            if let Some(task) = state.take() {
                state.free -= 1;
                self.run_chain(task, &mut state);
                state.free += 1;
                continue;
            }
            let is_last = state.threads == 1;
            let patience = if is_last { crate::intermittent::idle_time_max() } else { IDLE_MAX };
            if self.0.wake.wait_for(&mut state, patience).timed_out()
                && state.queue.is_empty()
                && (is_last || state.threads > 1)
            {
                state.threads -= 1;
                state.free -= 1;
                return;
            }
        }
    }

    /// Runs a task and its successors, until one of them would jump ahead of tasks that wait for a thread.
    fn run_chain(&self, mut task: Task, state: &mut MutexGuard<'_, State>) {
        while let Some(next) = MutexGuard::unlocked(state, task.0) {
            if state.is_backed_up() {
                state.queue.push_back(next);
                return;
            }
            task = next;
        }
    }

    fn watch(&self) {
        let mut state = self.0.state.lock();
        while state.is_backed_up() {
            let taken = state.taken;
            MutexGuard::unlocked(&mut state, || std::thread::sleep(STALL_MAX));
            let stalled = state.taken == taken && state.free == 0 && self.0.finishing.load(Ordering::Relaxed) == 0;
            if stalled && state.threads < THREADS_MAX {
                self.add_worker(&mut state);
            }
        }
        state.watched = false;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::sync::{Barrier, mpsc};

    const PATIENCE: Duration = Duration::from_secs(60);

    #[test]
    fn blocked_tasks_do_not_starve_the_one_that_frees_them() {
        let (workers, barrier, (done, finished)) = (Workers::new(2), Arc::new(Barrier::new(20)), mpsc::channel());
        for _ in 0..20 {
            let (barrier, done) = (barrier.clone(), done.clone());
            workers.submit(Task::new(move || {
                barrier.wait();
                done.send(()).unwrap();
                None
            }));
        }
        (0..20).for_each(|_| finished.recv_timeout(PATIENCE).unwrap());
    }

    #[test]
    fn a_successor_runs_on_the_same_thread_and_all_threads_but_one_retire() {
        let (workers, (ran, threads)) = (Workers::new(4), mpsc::channel());
        workers.submit(Task::new(move || {
            ran.send(std::thread::current().id()).unwrap();
            Some(Task::new(move || ran.send(std::thread::current().id()).err().and(None)))
        }));
        assert_eq!(threads.recv_timeout(PATIENCE).unwrap(), threads.recv_timeout(PATIENCE).unwrap());
        (0..3).for_each(|_| workers.add_worker(&mut workers.0.state.lock()));
        let started = std::time::Instant::now();
        while workers.0.state.lock().threads != 1 {
            assert!(started.elapsed() < PATIENCE);
            std::thread::sleep(Duration::from_millis(20));
        }
    }
}
