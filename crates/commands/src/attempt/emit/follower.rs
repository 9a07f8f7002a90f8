//! Decides which of the files that look complete are given, and in what order.
//!
//! A kill closes files too. So a file is given only once the guard has said, afterwards, that the command is undisturbed,
//! or once its step has ended in a way that leaves no doubt. One whose writer was seen to be killed is given only if its
//! step passes, or if it is unchecked and its series goes on.

use super::tracker::Tracker;
use crate::attempt::keep::Stamp;
use crate::attempt::{Attempt, Step, failure, trouble};
use crate::guard::{Lookout, Process, Standing};
use crate::resources::on_thread;
use offshoot_graph::CommandOutcome;
use offshoot_os::supervise::is_shortage;
use std::collections::VecDeque;
use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep_until};

/// For a writer's death to end its command.
const LATE_CLOSE_WAIT: Duration = Duration::from_millis(100);
/// Writers are looked for after a change, but no more often than this, and for at most a tenth of the time.
const LOOK_EVERY_MIN: Duration = Duration::from_millis(10);
/// A file may be closed with no change to show for it.
const HELD_UP_LOOK_EVERY: Duration = Duration::from_millis(250);

#[derive(PartialEq)]
pub enum StepEnd {
    Passed,
    /// By exiting. What it left running, to be killed, was writing the files with these inodes.
    Failed(Vec<u64>),
    /// A signal has ended its process.
    Killed,
    Stopped,
}

pub enum Cue {
    /// With its process id.
    Began(Arc<Process>, u32),
    Ended(StepEnd, oneshot::Sender<()>),
    Accepted,
}

/// Tells of the command's steps. Dropping it says that the command is over.
pub struct Cues(mpsc::UnboundedSender<Cue>);

impl Cues {
    pub(super) fn new() -> (Self, mpsc::UnboundedReceiver<Cue>) {
        let (sender, receiver) = mpsc::unbounded_channel();
        (Self(sender), receiver)
    }

    pub fn began(&self, process: &Arc<Process>, pid: u32) {
        _ = self.0.send(Cue::Began(process.clone(), pid));
    }

    /// Returns once nothing that a later step does can be taken for this one's.
    pub async fn ended(&self, end: StepEnd) {
        let (noted, answer) = oneshot::channel();
        _ = self.0.send(Cue::Ended(end, noted));
        _ = answer.await;
    }

    pub fn accepted(&self) {
        _ = self.0.send(Cue::Accepted);
    }
}

/// Gives one file of each series in turn.
struct Turns {
    ready: Vec<VecDeque<(u64, Stamp)>>,
    turn: usize,
    given: mpsc::UnboundedSender<(u64, Stamp)>,
}

impl Turns {
    /// Takes the first `count` of the tracker's complete files.
    async fn take(&mut self, tracker: Tracker, count: usize, has_step_ended: bool) -> Step<Tracker> {
        let (tracker, due) = with(tracker, move |tracker| tracker.accept(count, has_step_ended)).await?;
        due.into_iter().for_each(|(series, number, stamp)| self.ready[series].push_back((number, stamp)));
        self.give(false);
        Ok(tracker)
    }

    /// Only at the end is it known that a series has no more.
    fn give(&mut self, is_over: bool) {
        while self.ready.iter().any(|series| !series.is_empty()) {
            match self.ready[self.turn].pop_front() {
                Some(file) => _ = self.given.send(file),
                None if is_over => {}
                None => break,
            }
            self.turn = (self.turn + 1) % self.ready.len();
        }
    }
}

fn unfollowed(error: io::Error) -> CommandOutcome {
    match is_shortage(&error) {
        true => trouble("its `emit` files could not be followed (see `sysctl fs.inotify.max_queued_events`)", error),
        false => failure("its `emit` files could not be followed", error),
    }
}

/// It doesn't queue behind other disk jobs, since the command may soon remove a file.
async fn with<T: Send + 'static>(
    mut tracker: Tracker,
    work: impl FnOnce(&mut Tracker) -> io::Result<T> + Send + 'static,
) -> Step<(Tracker, T)> {
    on_thread(move || work(&mut tracker).map(|result| (tracker, result))).await.map_err(unfollowed)
}

/// Gives how many files the guard vouches for.
type Question = Pin<Box<dyn Future<Output = Option<usize>> + Send>>;

fn ask(process: Arc<Process>, tracker: &Tracker) -> Question {
    let (count, must_wait) = (tracker.complete.len(), tracker.complete.iter().any(|(_, file, _)| file.was_closed_late));
    Box::pin(async move {
        if must_wait {
            tokio::time::sleep(LATE_CLOSE_WAIT).await;
        }
        (process.standing().await == Standing::Undisturbed).then_some(count)
    })
}

/// Gives when the next look may be.
fn look_for_writers(tracker: &mut Tracker, top: u32) -> Instant {
    let start = Instant::now();
    tracker.follow_writers(top);
    start + LOOK_EVERY_MIN.max(start.elapsed() * 10)
}

/// Of the files that the guard hasn't vouched for, drops those that the step's end may have closed.
fn drop_doubtful(tracker: &mut Tracker, end: &StepEnd) {
    let mut is_doubtful = vec![*end == StepEnd::Stopped; tracker.series_count()];
    tracker.complete.retain(|(series, file, _)| {
        let was_left_open = matches!(end, StepEnd::Failed(inodes) if inodes.contains(&file.inode));
        is_doubtful[*series] |= (*end == StepEnd::Killed || was_left_open) && file.was_closed_late;
        !is_doubtful[*series]
    });
}

/// Sends the number and stamp of each file that is to be given.
pub async fn follow(
    attempt: &Attempt,
    mut tracker: Tracker,
    lookout: Option<Lookout>,
    mut cues: mpsc::UnboundedReceiver<Cue>,
    given: mpsc::UnboundedSender<(u64, Stamp)>,
) -> Step<()> {
    let mut turns = Turns { ready: vec![VecDeque::new(); tracker.series_count()], turn: 0, given };
    let (mut running, mut question, mut cue, mut have_all_passed) = (None, None::<Question>, None, true);
    let (mut top, mut next_look) = (None, Instant::now());
    loop {
        let has_more;
        let has_step_ended = matches!(cue, Some(Cue::Ended(..)));
        (tracker, has_more) = with(tracker, move |tracker| tracker.catch_up(has_step_ended)).await?;
        let is_look_put_off = top.is_some() && Instant::now() < next_look;
        if let Some(top) = top.filter(|_| !is_look_put_off) {
            (tracker, next_look) = with(tracker, move |tracker| Ok(look_for_writers(tracker, top))).await?;
        }
        if let Some(lookout) = lookout.as_ref().filter(|_| !tracker.new_folders.is_empty()) {
            let sighted = lookout.relieve(&tracker.new_folders).await?;
            (tracker, ()) = with(tracker, |tracker| tracker.account_for(sighted)).await?;
        }
        match cue.take_if(|cue| !has_more || matches!(cue, Cue::Began(..))) {
            None => {}
            Some(Cue::Began(process, pid)) => {
                (running, top) = (Some(process), Some(pid));
                continue;
            }
            Some(Cue::Ended(end, _noted)) => {
                (running, top, question) = (None, None, None);
                have_all_passed &= end == StepEnd::Passed;
                drop_doubtful(&mut tracker, &end);
                tracker.end_step(end == StepEnd::Passed);
                let count = tracker.complete.len();
                tracker = turns.take(tracker, count, true).await?;
            }
            Some(Cue::Accepted) => {
                let complete_all = move |tracker: &mut Tracker| {
                    have_all_passed.then(|| tracker.find_unwatched()).transpose()?;
                    tracker.complete_all().map(|()| tracker.complete.len())
                };
                let (tracker, count) = with(tracker, complete_all).await?;
                let tracker = turns.take(tracker, count, true).await?;
                _ = attempt.skipped.set(tracker.skipped());
                break;
            }
        }
        if question.is_none() && !tracker.complete.is_empty() {
            question = running.clone().map(|process| ask(process, &tracker));
        }
        tokio::select! {
            biased;
            vouched = async { question.as_mut().expect("it is enabled").await }, if question.is_some() => {
                question = None;
                match vouched {
                    // What a `live` command has made is saved as it comes.
                    Some(count) if attempt.spec.live => tracker = turns.take(tracker, count, false).await?,
                    Some(count) => {
                        let count = tracker.count_uncut(count);
                        tracker = turns.take(tracker, count, false).await?;
                    }
                    None => running = None,
                }
            }
            next = cues.recv(), if cue.is_none() => match next {
                None => break,
                next => cue = next,
            },
            () = async {}, if has_more => {}
            () = sleep_until(next_look), if is_look_put_off => {}
            () = sleep_until(next_look + HELD_UP_LOOK_EVERY), if top.is_some() && tracker.is_held_up() => {}
            changed = tracker.watch.changed() => changed.map_err(unfollowed)?,
        }
    }
    turns.give(true);
    Ok(())
}
