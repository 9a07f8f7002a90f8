//! Carries `stdout`, `stderr` or one of the `output_pipes` to its reader and to the log. Bytes stay in the pipe until both can take them, unless
//! they come fast enough for [`Gathering`].
//!
//! The reader of `stderr` gets what the log does, with secrets masked.

use super::checkpoint::Transcript;
use super::gathering::{Gathering, Pace};
use super::tail::Tail;
use super::{Attempt, Reads, Step, broken_pipe};
use crate::mask::Mask;
use bytes::Bytes;
use offshoot_graph::{CommandEvent, CommandOutput, CommandSpec, Piece};
use offshoot_os::supervise::PipeReader;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;
use tokio::sync::Mutex;

pub const LOG_BYTES_MAX: usize = 64 << 10;
/// How long a line that ends like the start of a secret waits for the next.
const WRAP_PATIENCE: Duration = Duration::from_millis(500);

#[derive(Clone, Copy, PartialEq)]
pub enum Outlet {
    Standard(CommandOutput),
    Pipe(usize),
}

impl Outlet {
    fn is_read(self, spec: &CommandSpec) -> bool {
        match self {
            Self::Standard(output) => spec.read[output as usize],
            Self::Pipe(pipe) => spec.pipes_read[pipe],
        }
    }

    fn event(self, data: Bytes) -> CommandEvent {
        match self {
            Self::Standard(output) => CommandEvent::Output { output, pieces: vec![Piece::Data(data)] },
            Self::Pipe(pipe) => CommandEvent::Piped { pipe, data },
        }
    }
}

pub struct Output {
    pub name: Outlet,
    pub pipe: Arc<PipeReader>,
    pub logged: bool,
    pub step: usize,
    /// If it is read, and the command has `checkpoint_files`.
    pub transcript: Option<Arc<Transcript>>,
    /// Counts its bytes, until they come fast enough for [`Gathering`].
    pub printed: Arc<AtomicUsize>,
}

/// What is kept of the bytes for the log.
enum Record {
    All(Mask),
    Last(Tail),
}

struct Carried {
    bytes: usize,
    /// How many its reader had asked for.
    request: Option<usize>,
}

impl Output {
    pub async fn run(self, attempt: Arc<Attempt>, reads: Arc<Mutex<Reads>>) -> Step<()> {
        self.carry_all(&attempt, &mut *reads.lock().await).await.map_err(broken_pipe).inspect_err(|_| {
            attempt.abandoned.set(()).ok();
        })?;
        attempt.voided.get().cloned().map_or(Ok(()), Err)
    }

    async fn carry_all(&self, attempt: &Attempt, reads: &mut Reads) -> io::Result<()> {
        let mut record = if self.logged {
            Record::All(Mask::new(attempt.secrets.clone()))
        } else if let Outlet::Pipe(_) = self.name {
            Record::Last(Tail::of_nothing())
        } else {
            Record::Last(Tail::new(&attempt.spec.hidden))
        };
        if let Some(transcript) = &self.transcript {
            Box::pin(self.give_inherited(attempt, transcript, reads, &mut record)).await?;
        }
        let (mut has_paused, mut pace) = (false, Pace::default());
        loop {
            let may_pause = !std::mem::take(&mut has_paused) && matches!(&record, Record::All(mask) if mask.is_open());
            tokio::select! {
                biased;
                _ = attempt.end_of(self.step).wait() => break,
                readable = self.pipe.readable() => if !readable? { break },
                () = async { Box::pin(tokio::time::sleep(WRAP_PATIENCE)).await }, if may_pause => {
                    if let Record::All(mask) = &mut record {
                        self.show(attempt, reads, mask.pause()).await;
                    }
                    has_paused = true;
                    continue;
                }
            }
            let Carried { bytes, request } = self.carry_some(attempt, reads, &mut record, &mut pace).await?;
            if let (Some(request), Record::Last(tail), None) = (request, &mut record, &self.transcript)
                && pace.is_fast_after(bytes)
                && let Some(gathering) = Gathering::start(&attempt.resources, &self.pipe, request)
            {
                Box::pin(self.carry_gathered(attempt, reads, tail, gathering)).await?;
            }
            tokio::task::coop::consume_budget().await;
        }
        // Counted once, since a process that could not be killed might write for ever.
        let mut left = self.pipe.queued_bytes();
        while left > 0 && self.pipe.queued_bytes() > 0 {
            left = left.saturating_sub(self.carry_some(attempt, reads, &mut record, &mut pace).await?.bytes);
        }
        let rest = match record {
            Record::All(mut mask) if mask.is_open() && *attempt.end_of(self.step).wait().await => mask.finish(),
            Record::All(mut mask) => mask.flush(),
            Record::Last(_) if *attempt.end_of(self.step).wait().await => Bytes::new(),
            // It hasn't failed, and all that it printed is saved.
            Record::Last(_) if attempt.spec.live && attempt.interrupted.initialized() => Bytes::new(),
            Record::Last(tail) => {
                tail.log(attempt).await;
                Bytes::new()
            }
        };
        self.show(attempt, reads, rest).await;
        Ok(())
    }

    /// For what the mask had held back.
    async fn show(&self, attempt: &Attempt, reads: &mut Reads, text: Bytes) {
        if !text.is_empty() {
            attempt.turn_to_log().await;
            attempt.log(text.clone());
            self.give_masked(attempt, reads, text).await;
        }
    }

    /// What earlier attempts printed before the checkpoint. It is in their logs.
    async fn give_inherited(
        &self,
        attempt: &Attempt,
        transcript: &Arc<Transcript>,
        reads: &mut Reads,
        record: &mut Record,
    ) -> io::Result<()> {
        let mut given = 0;
        while given < transcript.inherited && !attempt.abandoned.initialized() {
            let request = if self.is_masked(attempt) { None } else { self.next_request(attempt, reads).await };
            let data = transcript.recall(&attempt.resources, given, request.unwrap_or(LOG_BYTES_MAX)).await?;
            given += data.len() as u64;
            match (request, &mut *record) {
                (Some(_), _) => attempt.emit(self.name.event(data)),
                (None, Record::All(mask)) => self.give_masked(attempt, reads, mask.pass(data)).await,
                (None, Record::Last(_)) => {}
            }
        }
        Ok(())
    }

    /// Call it only when the pipe holds bytes. They are taken even if nobody wants them, so that a command that is
    /// being stopped can print while it cleans up.
    async fn carry_some(
        &self,
        attempt: &Attempt,
        reads: &mut Reads,
        record: &mut Record,
        pace: &mut Pace,
    ) -> io::Result<Carried> {
        let request = if self.is_masked(attempt) { None } else { self.next_request(attempt, reads).await };
        if self.logged {
            attempt.turn_to_log().await;
        }
        let bytes_max = request.unwrap_or(LOG_BYTES_MAX);
        let bytes_max = if self.logged { bytes_max.min(LOG_BYTES_MAX) } else { bytes_max };
        let data = match &self.transcript {
            Some(transcript) => Box::pin(transcript.take(&attempt.resources, bytes_max)).await?,
            None if request.is_some() && !self.logged => {
                pace.read(&self.pipe, bytes_max, attempt.end_of(self.step).wait()).await?.into()
            }
            None => self.pipe.read(bytes_max)?.into(),
        };
        let length = data.len();
        self.printed.fetch_add(length, Ordering::Relaxed);
        if length == 0 {
            return Err(io::Error::other("another process read its output"));
        }
        match record {
            Record::All(mask) => {
                let masked = mask.pass(data.clone());
                attempt.log(masked.clone());
                self.give_masked(attempt, reads, masked).await;
            }
            Record::Last(tail) => tail.add(&attempt.resources, &data).await,
        }
        if request.is_some() && self.may_give(attempt).await {
            attempt.emit(self.name.event(data));
        }
        Ok(Carried { bytes: length, request })
    }

    /// For an output that isn't logged.
    async fn carry_gathered(
        &self,
        attempt: &Attempt,
        reads: &mut Reads,
        tail: &mut Tail,
        mut gathering: Gathering<'_>,
    ) -> io::Result<()> {
        while let Some(mut chunk) = gathering.next().await? {
            while !chunk.is_empty() {
                let request = self.next_request(attempt, reads).await;
                gathering.set_chunk_bytes(request.filter(|_| !attempt.end_of(self.step).initialized()).unwrap_or(0));
                let data = chunk.split_to(chunk.len().min(request.unwrap_or(usize::MAX)));
                tail.add(&attempt.resources, &data).await;
                if request.is_some() && self.may_give(attempt).await {
                    attempt.emit(self.name.event(data));
                }
            }
        }
        Ok(())
    }

    async fn may_give(&self, attempt: &Attempt) -> bool {
        attempt.may_give_output().await.is_ok() && Box::pin(attempt.outlasts_disk_lack(self.step, &self.pipe)).await
    }

    fn is_masked(&self, attempt: &Attempt) -> bool {
        self.name == Outlet::Standard(CommandOutput::Stderr) && !attempt.spec.hidden.is_empty()
    }

    /// Masking holds some bytes back and frees others, so its text is known before a request is taken for it.
    async fn give_masked(&self, attempt: &Attempt, reads: &mut Reads, mut text: Bytes) {
        while self.is_masked(attempt)
            && !text.is_empty()
            && let Some(bytes_max) = self.next_request(attempt, reads).await
            && self.may_give(attempt).await
        {
            attempt.emit(self.name.event(text.split_to(text.len().min(bytes_max))));
        }
    }

    /// `None` if nobody wants any more.
    async fn next_request(&self, attempt: &Attempt, reads: &mut Reads) -> Option<usize> {
        if !self.name.is_read(&attempt.spec) {
            return None;
        }
        let _blocked = attempt.resources.activity.waiting.one();
        tokio::select! {
            biased;
            _ = attempt.abandoned.wait() => None,
            _ = attempt.muted.wait() => None,
            _ = attempt.voided.wait() => None,
            request = reads.recv() => request,
        }
    }
}
