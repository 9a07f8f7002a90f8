//! An attempt that has no process of its own: it asks a *worker*, which answers the items of many attempts in turn.
//!
//! The attempt's `stdin` is the item, and its `stdout` is the result. A worker that gives no answer is stopped, and the
//! next attempt starts another.

mod protocol;
mod stock;

pub use stock::{FilesHash, IdleWorkers, Kind};

use super::folder::Folder;
use super::{Attempt, Feed, Feeds, KILLED, Reads, Step, failure, launch};
use crate::mask::Mask;
use bytes::Bytes;
use offshoot_graph::{CommandEvent, CommandOutcome, CommandOutput, Piece};
use offshoot_os::supervise::PipeReader;
use protocol::{Line, Request};
use std::io::IoSlice;
use std::time::Duration;
use stock::Worker;
use tokio::sync::SetOnce;

/// For an item, a line that a worker prints, and what is kept of its `stderr` for a reader.
const TEXT_BYTES_MAX: usize = 16 << 20;
/// A result up to this size is handed in before the next item starts, so that losing the engine redoes only that one.
const PROMPT_RESULT_BYTES_MAX: usize = 4 << 10;
const LOG_BYTES_MAX: usize = 64 << 10;
/// With a `timeout`, how long a new worker may take to read its first item, unless that is longer.
const START_PATIENCE: Duration = Duration::from_secs(600);
const START_POLL: Duration = Duration::from_millis(20);
const NO_ANSWER: &[u8] = b"\n[worker: no answer came in time. Each must end with a line end, and be flushed]\n";
/// The status of an item that is answered with an `error`.
const REFUSED: i64 = 1;

/// What a worker has printed for one item.
struct Hearing<'a> {
    attempt: &'a Attempt,
    request: &'a Request,
    /// Of `stdout`, since its last whole line.
    line: Vec<u8>,
    stderr: Vec<u8>,
    masks: [Mask; 2],
    /// What is masked, and yet to be logged.
    log: Vec<u8>,
    answer: Option<Step<Bytes>>,
}

fn too_long(what: &str) -> CommandOutcome {
    CommandOutcome::Failed(format!("{what} is over {} MiB", TEXT_BYTES_MAX >> 20))
}

impl Attempt {
    /// The attempt's folder becomes the worker's, if it starts one. `files` is the hash of what is laid out there.
    pub(super) async fn ask_worker(
        &self,
        folder: &Folder,
        argv: &[Bytes],
        files: Option<Kind>,
        feeds: Option<Feeds>,
        reads: [Reads; 2],
    ) -> Step<i64> {
        let request = Request::new(&self.read_item(feeds).await?).map_err(CommandOutcome::Failed)?;
        let kind = *blake3::hash(
            &postcard::to_stdvec(&(argv, &self.spec.env, files, self.spec.shared_tree.map(|tree| tree.id)))
                .expect("plain data"),
        )
        .as_bytes();
        let masks = [(); 2].map(|()| Mask::new(self.secrets.clone()));
        let (line, stderr, log, answer) = Default::default();
        let mut hearing = Hearing { attempt: self, request: &request, line, stderr, masks, log, answer };
        let result = loop {
            let idle = self.resources.workers.take(kind);
            let is_new = idle.is_none();
            let worker = if let Some(worker) = idle { worker } else { self.start_worker(folder, argv, kind).await? };
            let heard = hearing.ask(&worker, is_new).await;
            let is_untouched = !is_new && worker.exit.initialized() && heard == Ok(false);
            let result = hearing.conclude(&worker, heard).await;
            let unwanted = if hearing.answer.is_some() { self.resources.workers.keep(worker) } else { vec![worker] };
            for worker in unwanted {
                worker.retire(&self.resources).await;
            }
            // One that had exited before it took the item is no fault of this item.
            if !is_untouched {
                break result;
            }
        };
        if self.spec.reports_exit && result.as_ref().is_ok_and(|result| result.len() > PROMPT_RESULT_BYTES_MAX) {
            self.emit(CommandEvent::Exited);
        }
        let (stdout, status) = (result.clone().unwrap_or_default(), result.map(|_| 0));
        if self.spec.log || !self.spec.read[0] {
            hearing.note(CommandOutput::Stdout, &stdout);
        }
        let rests = hearing.masks.each_mut().map(Mask::flush);
        hearing.log.extend(rests.concat());
        hearing.save_log().await;
        if self.wants_outputs(&status) {
            let [stdout_reads, stderr_reads] = reads;
            let stderr = self.give(CommandOutput::Stderr, hearing.stderr.into(), stderr_reads);
            tokio::try_join!(self.give(CommandOutput::Stdout, stdout, stdout_reads), stderr)?;
        }
        status
    }

    async fn read_item(&self, feeds: Option<Feeds>) -> Step<Vec<u8>> {
        let (Some((input, mut feeds)), mut item) = (feeds, Vec::new()) else { return Ok(Vec::new()) };
        while let Feed::Pieces(pieces) = feeds.recv().await.ok_or(KILLED)? {
            pieces.iter().for_each(|piece| item.extend(piece.parts().1));
            if item.len() > TEXT_BYTES_MAX {
                return Err(too_long("a worker's item"));
            }
            self.emit(CommandEvent::Fed { input });
        }
        Ok(item)
    }

    async fn start_worker(&self, folder: &Folder, argv: &[Bytes], kind: Kind) -> Step<Worker> {
        let launch::Launched { process, mut inputs, mut outputs, .. } = launch::launch(self, folder, 0, argv).await?;
        let (stdin, stdout, stderr) = (inputs.remove(0).pipe, outputs.remove(0).pipe, outputs.remove(0).pipe);
        Ok(Worker { kind, folder: folder.give_away(), process, stdin, stdout, stderr, exit: Default::default() })
    }

    async fn give(&self, output: CommandOutput, mut bytes: Bytes, mut reads: Reads) -> Step<()> {
        while self.spec.read[output as usize] && !bytes.is_empty() {
            let piece = bytes.split_to(reads.recv().await.ok_or(KILLED)?.min(bytes.len()));
            self.emit(CommandEvent::Output { output, pieces: vec![Piece::Data(piece)] });
        }
        Ok(())
    }
}

impl Hearing<'_> {
    /// Goes on until the worker has answered or exited, and gives whether it took the item. The error is why it must be
    /// stopped.
    async fn ask(&mut self, worker: &Worker, is_new: bool) -> Step<bool> {
        let (attempt, sent) = (self.attempt, SetOnce::new());
        let _running = attempt.resources.activity.running.one();
        let has_taken = || sent.initialized() && worker.stdin.is_empty();
        let mut unwritten = &self.request.line[..];
        let send = async {
            // If it has closed its input, its exit or the timeout says the rest.
            while let Ok(written) = worker.stdin.write(&[IoSlice::new(unwritten)]).await {
                unwritten = &unwritten[written..];
                if unwritten.is_empty() {
                    sent.set(()).ok();
                    break;
                }
            }
            std::future::pending().await
        };
        let expire = async {
            let Some(limit) = attempt.spec.timeout else { return std::future::pending().await };
            let started = async {
                while is_new && !has_taken() {
                    tokio::time::sleep(START_POLL).await;
                }
            };
            if tokio::time::timeout(limit.max(START_PATIENCE), started).await.is_ok() {
                tokio::time::sleep(limit).await;
            }
        };
        tokio::select! {
            biased;
            _ = attempt.abandoned.wait() => Err(KILLED),
            () = send => unreachable!("it never ends"),
            heard = self.listen(worker) => heard.map(|()| self.answer.is_some() || has_taken()),
            () = expire => Err(CommandOutcome::TimedOut(0)),
        }
    }

    async fn listen(&mut self, worker: &Worker) -> Step<()> {
        async fn has_bytes(pipe: &PipeReader) {
            if !pipe.readable().await.unwrap_or(false) {
                std::future::pending().await
            }
        }
        loop {
            let has_exited = tokio::select! {
                biased;
                _ = worker.exited() => true,
                () = has_bytes(&worker.stdout) => false,
                () = has_bytes(&worker.stderr) => false,
            };
            self.take_printed(worker)?;
            if has_exited || self.answer.is_some() {
                return Ok(());
            }
            self.save_log().await;
        }
    }

    /// Reads `stderr` last, so that all that was printed before an answer is in this item's log.
    fn take_printed(&mut self, worker: &Worker) -> Step<()> {
        let read = |pipe: &PipeReader| pipe.read(TEXT_BYTES_MAX).map_err(|error| failure("a pipe to it broke", error));
        let (stdout, stderr) = (read(&worker.stdout)?, read(&worker.stderr)?);
        self.note(CommandOutput::Stderr, &stderr);
        if self.attempt.spec.read[1] {
            self.stderr.extend(stderr);
        }
        for part in stdout.split_inclusive(|&byte| byte == b'\n') {
            self.line.extend(part);
            if part.ends_with(b"\n") {
                self.take_line()?;
            }
        }
        let is_too_long = self.line.len().max(self.stderr.len()) > TEXT_BYTES_MAX;
        if is_too_long { Err(too_long("what the worker printed for this item")) } else { Ok(()) }
    }

    fn take_line(&mut self) -> Step<()> {
        let line = std::mem::take(&mut self.line);
        match if self.answer.is_some() { Ok(Line::Log) } else { self.request.judge(&line) } {
            Ok(Line::Log) => self.note(CommandOutput::Stdout, &line),
            Ok(Line::Result(result)) => self.answer = Some(Ok(result)),
            Ok(Line::Error(text)) => {
                self.note(CommandOutput::Stdout, format!("{}\n", text.trim_end()).as_bytes());
                self.answer = Some(Err(CommandOutcome::Rejected(REFUSED)));
            }
            Err(why) => {
                self.note(CommandOutput::Stdout, &line);
                return Err(CommandOutcome::Failed(why));
            }
        }
        Ok(())
    }

    /// Gives the item's result. Unless there is an answer, the worker is gone afterwards.
    async fn conclude(&mut self, worker: &Worker, heard: Step<bool>) -> Step<Bytes> {
        let result = match self.answer.clone() {
            Some(answer) => answer,
            None => {
                let status = worker.stop().await;
                self.take_printed(worker).ok();
                self.answer = None;
                status.and_then(|status| match heard {
                    Err(CommandOutcome::TimedOut(_)) => Err(CommandOutcome::TimedOut(status)),
                    Err(outcome) => Err(outcome),
                    Ok(_) if status != 0 => Err(CommandOutcome::Rejected(status)),
                    Ok(_) => Err(CommandOutcome::Failed("the worker exited without answering".into())),
                })
            }
        };
        let rest = std::mem::take(&mut self.line);
        self.note(CommandOutput::Stdout, &rest);
        if let Err(CommandOutcome::TimedOut(_)) = result {
            self.note(CommandOutput::Stdout, if rest.is_empty() { &NO_ANSWER[1..] } else { NO_ANSWER });
        }
        result
    }

    fn note(&mut self, output: CommandOutput, text: &[u8]) {
        self.log.extend(self.masks[output as usize].pass(Bytes::copy_from_slice(text)));
    }

    /// Cancelling this loses nothing.
    async fn save_log(&mut self) {
        while !self.log.is_empty() {
            self.attempt.turn_to_log().await;
            self.attempt.log(self.log.drain(..self.log.len().min(LOG_BYTES_MAX)).collect());
        }
    }
}
