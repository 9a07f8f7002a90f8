//! Runs tasks on a clock that jumps. A task waits only by sleeping.

use futures::future::{Either, LocalBoxFuture, select};
use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::pin::pin;
use std::rc::Rc;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

const LOOK_PERIOD: Duration = Duration::from_millis(100);

/// Its tasks are paused and killed together.
#[derive(Default)]
pub struct Process {
    pub is_dead: Cell<bool>,
    pub paused_until: Cell<Duration>,
}

type Task = (Rc<Process>, LocalBoxFuture<'static, ()>);

#[derive(Default)]
pub struct Tasks {
    now: Cell<Duration>,
    current: Cell<usize>,
    all: RefCell<Vec<Option<Task>>>,
    alarms: RefCell<BTreeSet<(Duration, usize)>>,
}

impl Tasks {
    pub fn now(&self) -> Duration {
        self.now.get()
    }

    pub fn spawn(&self, process: &Rc<Process>, work: impl Future<Output = ()> + 'static) {
        let mut all = self.all.borrow_mut();
        self.alarms.borrow_mut().insert((self.now(), all.len()));
        all.push(Some((process.clone(), Box::pin(work))));
    }

    pub async fn sleep(&self, time: Duration) {
        let end = self.now() + time;
        self.alarms.borrow_mut().insert((end, self.current.get()));
        std::future::poll_fn(|_| if self.now() < end { Poll::Pending } else { Poll::Ready(()) }).await;
    }

    pub async fn until(&self, is_met: impl Fn() -> bool) {
        while !is_met() {
            self.sleep(LOOK_PERIOD).await;
        }
    }

    /// Until `is_over`, after which no task is left.
    pub fn run(&self, is_over: impl Fn() -> bool) {
        while !is_over() {
            let (time, number) = self.alarms.borrow_mut().pop_first().expect("some task never ends");
            self.now.set(time);
            self.current.set(number);
            let task = self.all.borrow_mut()[number].take();
            let Some((process, mut work)) = task.filter(|(process, _)| !process.is_dead.get()) else { continue };
            if time < process.paused_until.get() {
                self.alarms.borrow_mut().insert((process.paused_until.get(), number));
            } else if work.as_mut().poll(&mut Context::from_waker(Waker::noop())).is_ready() {
                continue;
            }
            self.all.borrow_mut()[number] = Some((process, work));
        }
        self.all.take();
    }
}

pub async fn unless<T>(work: impl Future<Output = T>, interruption: impl Future<Output = ()>) -> Option<T> {
    match select(pin!(work), pin!(interruption)).await {
        Either::Left((done, _)) => Some(done),
        Either::Right(_) => None,
    }
}
