//! The task that runs one pipe: it dials when told to, and moves frames between the pipe and its connection.

use std::io;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::time::{Duration, Instant};

use tokio::time::Sleep;

use super::connection::Connection;
use super::contact::Contact;
use super::hot::{self, Courtesy, Meter, Place};
use super::hub::Hub;
use super::{dial, relay};
use crate::protocol::{Action, Arrivals, CONTROL, Ending, PIPES_MAX, Signal, Transmitted, URGENT, Violation};
use crate::wire::socket;

#[derive(Clone)]
pub struct PipeTask {
    pub hub: Arc<Hub>,
    pub contact: Arc<Contact>,
    pub pipe: usize,
}

/// Why [`PipeTask::serve`] returned.
pub enum Stop {
    Ended(Ending),
    /// The connection should go on in the other [`Place`].
    Move,
}

/// What one pass over the connection came to.
enum PassOutcome {
    Ended(Ending),
    Continues { moved_bytes: usize, wake_at: Option<Instant> },
}

impl PipeTask {
    pub async fn run(self) {
        while let Some(connection) = self.await_connection().await {
            socket::tune_if_near(&connection.stream, &self.contact.is_near);
            let ending = self.carry(connection).await.unwrap_or(Ending::Broken);
            let (now, mut released) = (Instant::now(), Vec::new());
            let mut state = self.contact.lock();
            state.active_at = now;
            state.session.pipe(now, self.pipe).detach(now, ending, &mut released);
        }
    }

    /// Returns `None` once the contact is discarded.
    async fn await_connection(&self) -> Option<Box<Connection>> {
        let mut timer = pin!(tokio::time::sleep(Duration::ZERO));
        loop {
            if let Some(connection) = self.take_offered() {
                return Some(Box::new(connection));
            }
            let (now, mut released) = (Instant::now(), Vec::new());
            let (action, wake_at) = {
                let mut state = self.contact.lock();
                if state.discarded {
                    return None;
                }
                let pipe = state.session.pipe(now, self.pipe);
                (pipe.poll_action(now, &mut released), pipe.poll_timeout(false))
            };
            drop(released);
            self.contact.progress.notify_waiters();
            if let Some(Action::Dial { patience }) = action {
                self.spawn(dial::dial(self.clone(), patience));
            }
            tokio::select! {
                () = self.contact.work[self.pipe].notified() => {}
                () = sleep_until(timer.as_mut(), wake_at) => {}
            }
        }
    }

    /// Attaches a new connection, if there is one that outranks the present one.
    fn take_offered(&self) -> Option<Connection> {
        let mut released = Vec::new();
        let mut state = self.contact.lock();
        let (terms, connection) = *state.offered[self.pipe].take()?;
        let now = Instant::now();
        let pipe = state.session.pipe(now, self.pipe);
        pipe.would_attach(terms).then(|| {
            pipe.attach(now, terms, &mut released);
            connection
        })
    }

    async fn carry(&self, mut connection: Box<Connection>) -> io::Result<Ending> {
        loop {
            if let Stop::Ended(ending) = self.serve(&mut connection, Place::Shared).await? {
                return Ok(ending);
            }
            let Ok(permit) = self.hub.hot_threads.clone().try_acquire_owned() else { continue };
            let stop;
            (*connection, stop) = Box::pin(hot::serve_on_own_thread(self.clone(), *connection, permit)).await?;
            if let Stop::Ended(ending) = stop {
                return Ok(ending);
            }
        }
    }

    pub async fn serve(&self, connection: &mut Connection, place: Place) -> io::Result<Stop> {
        let slice_bytes = place.slice_bytes(self.hub.options.memory_bytes);
        let mut courtesy = Courtesy::default();
        let mut meter = Meter::new(Instant::now(), place);
        let mut timer = pin!(tokio::time::sleep(Duration::ZERO));
        loop {
            if let Some(better) = self.take_offered() {
                std::mem::replace(connection, better).abandon();
            }
            let (moved_bytes, wake_at) = match self.pass(connection, slice_bytes)? {
                PassOutcome::Ended(ending) => return Ok(Stop::Ended(ending)),
                PassOutcome::Continues { moved_bytes, wake_at } => (moved_bytes, wake_at),
            };
            self.contact.progress.notify_waiters();
            if self.pipe != CONTROL && meter.should_move(Instant::now(), moved_bytes) {
                return Ok(Stop::Move);
            }
            if place == Place::OwnThread {
                courtesy.after_moving(moved_bytes);
            }
            if moved_bytes >= slice_bytes {
                // There is probably more, but other connections get their turn first.
                tokio::task::yield_now().await;
                continue;
            }
            tokio::select! {
                biased;
                () = self.contact.work[self.pipe].notified() => {}
                ready = std::future::poll_fn(|context| connection.stream.poll_read_ready(context)) => ready?,
                ready = std::future::poll_fn(|context| connection.stream.poll_write_ready(context)),
                    if connection.is_blocked() => ready?,
                () = sleep_until(timer.as_mut(), wake_at.into_iter().chain(meter.review_at()).min()) => {}
            }
            tokio::task::coop::consume_budget().await;
        }
    }

    /// Reads, then writes, a slice at most of each.
    fn pass(&self, connection: &mut Connection, slice_bytes: usize) -> io::Result<PassOutcome> {
        let started = Instant::now();
        // After this process was paused or starved, the answer may be waiting where the runtime hasn't looked yet.
        let overdue = self.contact.lock().session.pipe(started, self.pipe).silent_at().is_some_and(|at| at <= started);
        let (read_bytes, signals) = self.read(connection, slice_bytes, overdue)?;
        for signal in signals {
            match signal {
                Signal::Close => return Ok(PassOutcome::Ended(Ending::Closed)),
                other => self.obey(other, connection)?,
            }
        }

        connection.unblock()?;
        let is_unread = overdue && offshoot_os::path_report(&connection.stream).is_some_and(|path| path.is_confirmed);
        let (now, mut pieces, mut released) = (Instant::now(), Vec::new(), Vec::new());
        let mut state = self.contact.lock();
        if is_unread
            && state.session.pipes().get(URGENT).is_some_and(|urgent| urgent.was_heard_lately(now))
            && self.pipe != URGENT
        {
            state.session.pipe(now, self.pipe).excuse_silence(now);
        }
        let pipe = state.session.pipe(now, self.pipe);
        // Silence is judged as of the read, however long delivering has taken since.
        let action = pipe.poll_action(started, &mut released);
        if let Some(Action::HangUp(ending)) = action {
            let last_words = pipe.last_words();
            drop(state);
            if ending == Ending::Closed && !connection.is_blocked() {
                let _ = connection.write(&last_words);
            } else {
                connection.abandon();
            }
            return Ok(PassOutcome::Ended(ending));
        }
        let budget = if connection.is_blocked() { 0 } else { slice_bytes };
        let Transmitted { wake_at, wake } =
            state.session.poll_transmit(now, self.pipe, budget, connection.awaiting(), &mut pieces);
        drop(state);
        if wake.contains(&CONTROL) {
            // Not under the lock, which every sender needs: the kernel makes this call wait while the socket is busy.
            let path = connection.take_path();
            self.contact.lock().session.handle_path(path);
        }
        wake.for_each(|pipe| self.contact.wake(&self.hub, pipe));
        match action {
            Some(Action::Dial { patience }) => self.spawn(dial::dial(self.clone(), patience)),
            Some(Action::TryDirect { patience }) => self.spawn(dial::try_direct(self.clone(), patience)),
            Some(Action::HangUp(_)) | None => {}
        }
        let moved_bytes = read_bytes + connection.write(&pieces)?;
        Ok(PassOutcome::Continues { moved_bytes, wake_at })
    }

    /// Reads and delivers. Returns the bytes read, and the signals that the pipe left to its driver.
    fn read(&self, connection: &mut Connection, bytes_max: usize, insist: bool) -> io::Result<(usize, Vec<Signal>)> {
        let (mut frames, mut arrivals) = (Vec::new(), Arrivals::default());
        let read = connection.read(bytes_max, insist, &mut frames);
        if frames.is_empty() && !matches!(read, Ok(1..)) {
            return read.map(|bytes| (bytes, Vec::new()));
        }
        // Frames that came before a damaged record are sound, and keeping them makes progress on a very bad link.
        let now = Instant::now();
        let mut state = self.contact.lock();
        let unfinished = connection.is_inside_frame();
        let handled = state.session.pipe(now, self.pipe).handle_read(now, frames, unfinished, &mut arrivals);
        let peer = state.peer;
        drop(state);
        if self.hub.runtime_apart(self.pipe).is_some() {
            arrivals.messages.into_iter().for_each(|message| self.hub.receiver.receive_urgent(peer, message));
        } else if !arrivals.messages.is_empty() {
            self.hub.receiver.receive(peer, arrivals.messages);
        }
        handled?;
        Ok((read?, arrivals.signals))
    }

    fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.hub.spawn_on(self.hub.runtime_of(self.pipe), task);
    }

    fn obey(&self, signal: Signal, connection: &Connection) -> Result<(), Violation> {
        match signal {
            Signal::Awaiting(offset) if offset <= connection.sealed_bytes() => {}
            Signal::Dial(pipe) if pipe < PIPES_MAX as u64 => {
                let now = Instant::now();
                self.contact.lock().session.pipe(now, pipe as usize).reconnect(now);
                self.contact.wake(&self.hub, pipe as usize);
            }
            Signal::Meet(ticket) => {
                self.hub.spawn(relay::meet(self.hub.clone(), ticket));
            }
            _ => return Err(Violation),
        }
        Ok(())
    }
}

/// May end early: a timer that is already set for sooner is left alone, so most passes don't pay for setting it.
async fn sleep_until(mut timer: Pin<&mut Sleep>, time: Option<Instant>) {
    let Some(time) = time else { return std::future::pending().await };
    if timer.is_elapsed() || time < timer.deadline().into_std() {
        timer.as_mut().reset(time.into());
    }
    timer.await;
}
