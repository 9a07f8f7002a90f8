//! Carries what a command's `cache_folders` and `checkpoint_files` ask of the root, and the answers back.
//!
//! This goes round the core. Neither is ever needed, so no rule of recovery bears on them.

use crate::driver::Driver;
use crate::folders::Shortcut;
use crate::network;
use bytes::Bytes;
use offshoot_commands::FolderLine;
use offshoot_core::Peer;
use offshoot_graph::StepId;
use offshoot_graph::objects::ReadError;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::collections::HashMap;
use std::io::{self, ErrorKind};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// Time enough for a few blobs on a slow link that many engines share.
const ANSWER_WAIT_MAX: Duration = Duration::from_secs(60);
/// How soon one who waits notices that the answer is no longer wanted.
const LOOK_EVERY: Duration = Duration::from_millis(100);
/// How many blobs may be on their way to or from the root.
const BLOBS_MOVING_MAX: usize = 8;
/// A turn that isn't used in this time goes to another.
const TURN_TIME_MAX: Duration = Duration::from_secs(20);

#[derive(Serialize, Deserialize)]
enum Question {
    Folders(offshoot_folders::Digest, offshoot_folders::Request),
    Checkpoint(StepId, u64, offshoot_checkpoints::Request),
    /// Asks for room for the blob in the next question with this number.
    Turn,
}

#[derive(Serialize, Deserialize)]
enum Answer {
    Folders(offshoot_folders::Reply),
    Checkpoint(offshoot_checkpoints::Reply),
    Turn,
}

#[derive(Serialize, Deserialize)]
enum Message {
    Question { number: u64, question: Question },
    Answer { number: u64, answer: Result<Answer, ReadError> },
}

pub struct Askers {
    /// Those who wait for an answer, by the number of their question.
    waiting: Mutex<HashMap<u64, mpsc::Sender<Result<Answer, ReadError>>>>,
    room: Arc<Semaphore>,
    /// What is held of that for the blobs that are yet to come.
    turns: Mutex<HashMap<u64, OwnedSemaphorePermit>>,
}

impl Default for Askers {
    fn default() -> Self {
        Self { waiting: Mutex::default(), room: Semaphore::new(BLOBS_MOVING_MAX).into(), turns: Mutex::default() }
    }
}

/// The root itself has neither a `root` nor a `shortcut`.
pub fn folder_line(driver: &Driver, root: Option<Peer>, shortcut: Option<Shortcut>) -> FolderLine {
    let driver = driver.clone();
    Arc::new(move |step, request, is_wanted| {
        if !is_wanted() {
            return Err(ErrorKind::Interrupted.into());
        }
        if let Some(reply) = shortcut.as_ref().and_then(|shortcut| shortcut.answer(&request)) {
            return Ok(reply);
        }
        match ask(&driver, root, Question::Folders(*step, request), is_wanted)? {
            Answer::Folders(reply) => Ok(reply),
            _ => Err(ErrorKind::InvalidData.into()),
        }
    })
}

pub fn checkpoint_line(driver: &Driver, root: Option<Peer>) -> Arc<offshoot_checkpoints::Line> {
    let driver = driver.clone();
    Arc::new(move |step, attempt, request, is_wanted| {
        match ask(&driver, root, Question::Checkpoint(step, attempt, request), is_wanted)? {
            Answer::Checkpoint(reply) => Ok(reply),
            _ => Err(ErrorKind::InvalidData.into()),
        }
    })
}

fn answer(driver: &Driver, question: Question) -> io::Result<Answer> {
    match question {
        Question::Turn => Ok(Answer::Turn),
        Question::Folders(step, request) => {
            let depot = driver.with_wiring(|wiring| Some(wiring.root.as_ref()?.cache.folders())).flatten();
            depot.ok_or(ErrorKind::NotConnected)?.answer(&step, request).map(Answer::Folders)
        }
        Question::Checkpoint(step, attempt, request) => {
            let all = driver.with_wiring(|wiring| Some(wiring.root.as_ref()?.checkpoints.clone())).flatten();
            all.ok_or(ErrorKind::NotConnected)?
                .answer(driver.incarnation(), step, attempt, request)
                .map(Answer::Checkpoint)
                .map_err(|error| match offshoot_s3::Error::behind(&error) {
                    Some(cause) if cause.is_outage => io::Error::other(ReadError::Outage(error.to_string())),
                    _ => error,
                })
        }
    }
}

fn ask(driver: &Driver, root: Option<Peer>, question: Question, is_wanted: &dyn Fn() -> bool) -> io::Result<Answer> {
    let Some(root) = root else { return answer(driver, question) };
    let number = offshoot_os::random_id();
    if let Question::Folders(_, offshoot_folders::Request::Put { .. }) = question {
        ask_once(driver, root, (number, Question::Turn), is_wanted)?;
    }
    ask_once(driver, root, (number, question), is_wanted)
}

fn ask_once(
    driver: &Driver,
    root: Peer,
    (number, question): (u64, Question),
    is_wanted: &dyn Fn() -> bool,
) -> io::Result<Answer> {
    let ((sender, answers), began) = (mpsc::channel(), Instant::now());
    driver.askers().waiting.lock().insert(number, sender);
    send(driver, root, Message::Question { number, question }, None);
    let looks = std::iter::from_fn(|| {
        let may_come = is_wanted() && began.elapsed() < ANSWER_WAIT_MAX && !driver.has_ended();
        may_come.then(|| answers.recv_timeout(LOOK_EVERY).ok())
    });
    let answer = looks.flatten().next();
    driver.askers().waiting.lock().remove(&number);
    answer
        .ok_or_else(|| io::Error::new(ErrorKind::TimedOut, "the root gave no answer in time"))?
        .map_err(io::Error::other)
}

fn send(driver: &Driver, to: Peer, message: Message, room: Option<OwnedSemaphorePermit>) {
    let encoded = postcard::to_stdvec(&message).expect("it is plain data");
    driver.with_wiring(|wiring| network::send_question(&wiring.network, to, crate::blobs::holding(encoded, room)));
}

/// Gives `None` if the message can't be read.
pub fn receive(driver: &Driver, from: Peer, message: &Bytes) -> Option<()> {
    match postcard::from_bytes(message).ok()? {
        Message::Answer { number, answer } => {
            _ = driver.askers().waiting.lock().get(&number).map(|it| it.send(answer).ok())
        }
        Message::Question { number, question } => {
            driver.blobs().runtime()?.spawn(answer_in_turn(driver.clone(), from, number, question));
        }
    }
    Some(())
}

async fn answer_in_turn(driver: Driver, from: Peer, number: u64, question: Question) {
    let (askers, is_turn) = (driver.askers(), matches!(question, Question::Turn));
    let mut room = match is_turn || matches!(question, Question::Folders(_, offshoot_folders::Request::Get { .. })) {
        true => askers.room.clone().acquire_owned().await.ok(),
        false => askers.turns.lock().remove(&number),
    };
    askers.turns.lock().extend(room.take_if(|_| is_turn).map(|room| (number, room)));
    driver.in_background(move |driver| {
        let answer = answer(driver, question).map_err(|error| {
            ReadError::behind(&error).cloned().unwrap_or_else(|| ReadError::Failed(error.to_string()))
        });
        send(driver, from, Message::Answer { number, answer }, room);
    });
    if is_turn {
        tokio::time::sleep(TURN_TIME_MAX).await;
        askers.turns.lock().remove(&number);
    }
}
