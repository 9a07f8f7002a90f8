//! Carries what a command's `cache_folders` ask of the cache to the root, and the answers back.
//!
//! This goes round the core. The folders are never needed, so no rule of recovery bears on them.

use crate::driver::Driver;
use crate::network;
use bytes::Bytes;
use offshoot_commands::FolderLine;
use offshoot_core::Peer;
use offshoot_folders::{Digest, Reply, Request};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::collections::HashMap;
use std::io;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

/// Time enough for a few packs on a slow link that many engines share.
const ANSWER_WAIT_MAX: Duration = Duration::from_secs(60);
/// How soon one who waits notices that the answer is no longer wanted.
const LOOK_EVERY: Duration = Duration::from_millis(100);

#[derive(Serialize, Deserialize)]
enum Message {
    Question { number: u64, step: Digest, request: Request },
    Answer { number: u64, reply: Result<Reply, String> },
}

/// Those who wait for an answer, by the number of their question.
#[derive(Default)]
pub struct Askers(Mutex<HashMap<u64, mpsc::Sender<Result<Reply, String>>>>);

/// `root` is `None` on the root itself.
pub fn line(driver: &Driver, root: Option<Peer>) -> FolderLine {
    let driver = driver.clone();
    Arc::new(move |step, request, is_wanted| match root {
        _ if !is_wanted() => Err(io::ErrorKind::Interrupted.into()),
        Some(root) => ask(&driver, root, *step, request, is_wanted),
        None => answer(&driver, step, request),
    })
}

fn answer(driver: &Driver, step: &Digest, request: Request) -> io::Result<Reply> {
    let depot = driver.with_wiring(|wiring| Some(wiring.root.as_ref()?.cache.folders())).flatten();
    depot.ok_or(io::ErrorKind::NotConnected)?.answer(step, request)
}

fn ask(driver: &Driver, root: Peer, step: Digest, request: Request, is_wanted: &dyn Fn() -> bool) -> io::Result<Reply> {
    let (number, (sender, answers), began) = (offshoot_os::random_id(), mpsc::channel(), Instant::now());
    driver.folder_askers().0.lock().insert(number, sender);
    send(driver, root, &Message::Question { number, step, request });
    let looks = std::iter::repeat_with(|| answers.recv_timeout(LOOK_EVERY).ok());
    let answer =
        looks.take_while(|it| it.is_some() || (is_wanted() && began.elapsed() < ANSWER_WAIT_MAX)).flatten().next();
    driver.folder_askers().0.lock().remove(&number);
    answer.unwrap_or_else(|| Err(format!("the root gave no answer in {ANSWER_WAIT_MAX:?}"))).map_err(io::Error::other)
}

fn send(driver: &Driver, to: Peer, message: &Message) {
    let encoded = postcard::to_stdvec(message).expect("it is plain data");
    driver.with_wiring(|wiring| network::send_for_folders(&wiring.network, to, encoded));
}

/// Gives `None` if the message can't be read.
pub fn receive(driver: &Driver, from: Peer, message: &Bytes) -> Option<()> {
    match postcard::from_bytes(message).ok()? {
        Message::Answer { number, reply } => _ = driver.folder_askers().0.lock().get(&number).map(|it| it.send(reply)),
        Message::Question { number, step, request } => driver.in_background(move |driver| {
            let reply = answer(driver, &step, request).map_err(|error| error.to_string());
            send(driver, from, &Message::Answer { number, reply });
        }),
    }
    Some(())
}
