//! Gives a worker one item, and sorts what it prints until it has answered.

use super::protocol::{Line, Request, unescape};
use super::stock::Worker;
use super::{PIECE_BYTES_MAX, TEXT_BYTES_MAX, pieces, too_long};
use crate::attempt::spill::Spill;
use crate::attempt::{Attempt, KILLED, Step, broken_pipe};
use crate::mask::Mask;
use crate::script::{self, Author};
use bytes::Bytes;
use offshoot_graph::{CommandOutcome, CommandOutput};
use offshoot_os::supervise::PipeReader;
use std::io::IoSlice;
use std::ops::Range;
use std::time::Duration;
use tokio::sync::SetOnce;

/// With a `timeout`, how long a new worker may take to read its first item, unless that is longer.
const START_PATIENCE: Duration = Duration::from_secs(600);
const START_POLL: Duration = Duration::from_millis(20);
const NO_ANSWER: &[u8] = b"\n[worker: no answer came in time. Each must end with a line end, and be flushed]\n";
/// The status of an item that is answered with an `error`.
const REFUSED: i64 = 1;

pub struct Hearing<'a> {
    attempt: &'a Attempt,
    request: &'a Request,
    /// Of `stdout`, since its last whole line.
    line: Spill,
    pub stderr: Spill,
    masks: [Mask; 2],
    /// What is masked, of which `logged` bytes have been passed on.
    log: Spill,
    logged: usize,
    answer: Option<Step<i64>>,
    pub result: Spill,
}

impl<'a> Hearing<'a> {
    pub fn new(attempt: &'a Attempt, request: &'a Request) -> Self {
        let masks = [(); 2].map(|()| Mask::new(attempt.secrets.clone()));
        let (line, stderr, log, logged, answer, result) = Default::default();
        Self { attempt, request, line, stderr, masks, log, logged, answer, result }
    }

    pub fn has_answer(&self) -> bool {
        self.answer.is_some()
    }

    /// Goes on until the worker has answered or exited, and gives whether it took the item. The error is why it must be
    /// stopped.
    pub async fn ask(&mut self, worker: &Worker, request: &Spill, is_new: bool) -> Step<bool> {
        let (attempt, sent, expired) = (self.attempt, SetOnce::new(), SetOnce::new());
        let _running = attempt.resources.activity.running.one();
        let has_taken = || sent.initialized() && worker.stdin.is_empty();
        let send = async {
            let mut at = 0;
            while at < request.len() {
                let piece = request.read(&attempt.resources, at, PIECE_BYTES_MAX).await?;
                // If it has closed its input, its exit or the timeout says the rest.
                let Ok(written) = worker.stdin.write(&[IoSlice::new(&piece)]).await else { return Ok(()) };
                at += written;
            }
            sent.set(()).ok();
            Ok(())
        };
        let expire = async {
            let limit = attempt.spec.timeout?;
            let started = async {
                while is_new && !has_taken() {
                    tokio::time::sleep(START_POLL).await;
                }
            };
            if tokio::time::timeout(limit.max(START_PATIENCE), started).await.is_ok() {
                worker.timer.expired(Some(limit), &attempt.account).await;
            }
            expired.set(()).ok()
        };
        tokio::select! {
            biased;
            _ = attempt.abandoned.wait() => Err(KILLED),
            Err(outcome) = send => Err(outcome),
            heard = self.listen(worker, &expired) => heard.map(|()| self.answer.is_some() || has_taken()),
            () = async { (expire.await, std::future::pending().await).1 } => unreachable!("it never ends"),
        }
    }

    /// An answer that is in the pipe when the time is up counts, since it may have waited there for the log.
    async fn listen(&mut self, worker: &Worker, expired: &SetOnce<()>) -> Step<()> {
        async fn has_bytes(pipe: &PipeReader) {
            if !pipe.readable().await.unwrap_or(false) {
                std::future::pending().await
            }
        }
        loop {
            let has_exited = tokio::select! {
                biased;
                _ = worker.exited() => true,
                _ = expired.wait() => false,
                () = has_bytes(&worker.stdout) => false,
                () = has_bytes(&worker.stderr) => false,
            };
            let has_expired = expired.initialized();
            self.take_printed(worker).await?;
            if has_exited || self.answer.is_some() {
                return Ok(());
            } else if has_expired {
                return Err(CommandOutcome::TimedOut(0));
            }
            self.save_log(expired).await?;
        }
    }

    /// Reads `stderr` last, so that all that was printed before an answer is in this item's log.
    async fn take_printed(&mut self, worker: &Worker) -> Step<()> {
        let read = |pipe: &PipeReader| pipe.read(TEXT_BYTES_MAX).map(Bytes::from).map_err(broken_pipe);
        let (stdout, stderr, resources) = (read(&worker.stdout)?, read(&worker.stderr)?, &self.attempt.resources);
        self.note(CommandOutput::Stderr, stderr).await?;
        for part in stdout.split_inclusive(|&byte| byte == b'\n') {
            self.line.append(resources, stdout.slice_ref(part)).await?;
            if part.ends_with(b"\n") {
                self.take_line().await?;
            }
        }
        let is_too_long = self.line.len().max(self.stderr.len()) > TEXT_BYTES_MAX;
        if is_too_long { Err(too_long("what the worker printed for this item")) } else { Ok(()) }
    }

    async fn take_line(&mut self) -> Step<()> {
        let (resources, request, mut line) = (&self.attempt.resources, *self.request, std::mem::take(&mut self.line));
        let (stray, heard) = match self.answer {
            Some(_) => (0, Line::Log),
            None => line.examine(resources, move |line| request.hear(line)).await?,
        };
        let is_answer = matches!(heard, Line::Result(_) | Line::Error(_));
        self.note_part(&line, 0..if is_answer { stray } else { line.len() }).await?;
        match heard {
            Line::Log => {}
            Line::Result(value) => {
                for piece in pieces(value) {
                    self.result.append(resources, line.read(resources, piece.start, piece.len()).await?).await?;
                }
                self.result.append(resources, "\n".into()).await?;
                self.answer = Some(Ok(0));
            }
            Line::Error(value) => {
                self.note_error(&line, value).await?;
                self.answer = Some(Err(CommandOutcome::Rejected(REFUSED)));
            }
            Line::Refused(why) => return Err(CommandOutcome::Failed(why)),
        }
        Ok(())
    }

    /// Logs a string as its text, and any other value as JSON.
    async fn note_error(&mut self, line: &Spill, value: Range<usize>) -> Step<()> {
        let resources = &self.attempt.resources;
        let first = line.read(resources, value.start, value.len().min(PIECE_BYTES_MAX)).await?;
        if first.starts_with(b"\"") {
            let mut rest = value.start + 1..value.end - 1;
            while !rest.is_empty() {
                let (text, length) =
                    unescape(&line.read(resources, rest.start, rest.len().min(PIECE_BYTES_MAX)).await?);
                rest.start += length;
                let text = if rest.is_empty() { text.trim_ascii_end() } else { &text };
                self.note(CommandOutput::Stdout, Bytes::copy_from_slice(text)).await?;
            }
        } else if let Ok(small) = serde_json::from_slice::<serde_json::Value>(&first) {
            self.note(CommandOutput::Stdout, small.to_string().into()).await?;
        } else {
            self.note_part(line, value).await?;
        }
        self.note(CommandOutput::Stdout, "\n".into()).await
    }

    /// Gives the item's status. Unless there is an answer, the worker is gone afterwards.
    pub async fn conclude(&mut self, worker: &Worker, mut heard: Step<bool>) -> Step<i64> {
        // A worker that a shutdown has signalled may answer with an error, or with what it has so far.
        if self.answer.is_some() && worker.is_lost().await {
            self.answer = None;
        }
        // Its shell would act on a failed substitution only after its program, which doesn't end.
        if let Some(work) = worker.noted_beside.clone().filter(|_| self.answer.is_some())
            && let Some(status) =
                self.attempt.resources.on_disk(move || script::take_note(&work, Author::Command)).await
        {
            (self.answer, heard) = (None, Err(CommandOutcome::Rejected(status)));
        }
        let status = match self.answer.clone() {
            Some(answer) => answer,
            None => {
                let status = worker.stop().await;
                self.take_printed(worker).await.ok();
                (self.answer, self.result) = Default::default();
                status.and_then(|status| match heard {
                    Err(CommandOutcome::TimedOut(_)) => Err(CommandOutcome::TimedOut(status)),
                    Err(outcome) => Err(outcome),
                    Ok(_) if status != 0 => Err(CommandOutcome::Rejected(status)),
                    Ok(_) => Err(CommandOutcome::Failed("the worker exited without answering".into())),
                })
            }
        };
        let rest = std::mem::take(&mut self.line);
        self.note_part(&rest, 0..rest.len()).await?;
        if let Err(CommandOutcome::TimedOut(_)) = status {
            self.note(CommandOutput::Stdout, NO_ANSWER[usize::from(rest.len() == 0)..].into()).await?;
        }
        status
    }

    pub async fn end_log(&mut self, has_answered: bool) -> Step<()> {
        if self.attempt.spec.log || !self.attempt.spec.read[0] {
            let result = std::mem::take(&mut self.result);
            self.note_part(&result, 0..result.len()).await?;
            self.result = result;
        }
        for output in [CommandOutput::Stdout, CommandOutput::Stderr] {
            let mask = &mut self.masks[output as usize];
            let rest = if has_answered { mask.finish() } else { mask.flush() };
            self.keep_masked(output, rest).await?;
        }
        self.save_log(&SetOnce::new()).await
    }

    async fn note(&mut self, output: CommandOutput, mut text: Bytes) -> Step<()> {
        while !text.is_empty() {
            let masked = self.masks[output as usize].pass(text.split_to(text.len().min(PIECE_BYTES_MAX)));
            self.keep_masked(output, masked).await?;
        }
        Ok(())
    }

    async fn keep_masked(&mut self, output: CommandOutput, masked: Bytes) -> Step<()> {
        if output == CommandOutput::Stderr && self.attempt.spec.read[output as usize] {
            self.stderr.append(&self.attempt.resources, masked.clone()).await?;
        }
        self.log.append(&self.attempt.resources, masked).await
    }

    async fn note_part(&mut self, stdout: &Spill, part: Range<usize>) -> Step<()> {
        for piece in pieces(part) {
            let text = stdout.read(&self.attempt.resources, piece.start, piece.len()).await?;
            self.note(CommandOutput::Stdout, text).await?;
        }
        Ok(())
    }

    /// What it hasn't passed on by `until` is left for the next call.
    async fn save_log(&mut self, until: &SetOnce<()>) -> Step<()> {
        while self.logged < self.log.len() {
            let piece = self.log.read(&self.attempt.resources, self.logged, PIECE_BYTES_MAX).await?;
            tokio::select! {
                biased;
                () = self.attempt.turn_to_log() => self.logged += piece.len(),
                _ = until.wait() => return Ok(()),
            }
            self.attempt.log(piece);
        }
        (self.log, self.logged) = Default::default();
        Ok(())
    }
}
