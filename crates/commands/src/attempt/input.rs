//! Feeds `stdin` or one named pipe.

use super::{Attempt, Feed, Feeds, KILLED, Step, broken_pipe};
use crate::guard::Process;
use crate::resources::PipeGrowth;
use crate::runner::lock;
use offshoot_graph::{CommandEvent, Piece};
use offshoot_os::supervise::{NamedPipe, PipeEnd, PipeWriter};
use std::io::{self, IoSlice};
use std::sync::Arc;
use std::time::Duration;

/// Nothing tells when a command starts to open a named pipe, so late openers are let in at doubling intervals.
const ADMIT_PAUSE_MIN: Duration = Duration::from_millis(1);
const ADMIT_PAUSE_MAX: Duration = Duration::from_millis(50);

pub struct Input {
    /// Which of the writing ends that the guard holds is this pipe's.
    pub writer: usize,
    pub pipe: Arc<PipeWriter>,
    pub name: Option<NamedPipe>,
    pub unread: Option<Unread>,
}

/// All that a step has been fed on `stdin`, until it is seen to have read some. If it never does, the next step gets it.
pub struct Unread {
    reading_end: PipeEnd,
    pieces: Vec<Piece>,
    written: usize,
}

impl Unread {
    pub fn new(reading_end: &PipeEnd) -> io::Result<Self> {
        Ok(Self { reading_end: reading_end.try_clone()?, pieces: Vec::new(), written: 0 })
    }

    fn is_touched(&self) -> bool {
        self.reading_end.queued_bytes() < self.written
    }
}

impl Attempt {
    pub(super) fn gives_stdin_to(&self, step: usize) -> bool {
        self.spec.stdin && (step == self.spec.fed_step() || lock(&self.unread_stdin).is_some())
    }
}

impl Input {
    pub async fn run(
        mut self,
        attempt: Arc<Attempt>,
        step: usize,
        process: Arc<Process>,
        mut feeds: Feeds,
    ) -> Step<()> {
        let exited = &attempt.exited[step];
        let ended = tokio::select! {
            biased;
            ended = self.feed_all(&attempt, &mut feeds) => ended,
            _ = exited.wait() => Ok(false),
        };
        match &ended {
            Ok(true) => process.end_input(self.writer),
            Err(outcome) if *outcome != KILLED => {
                attempt.abandoned.set(()).ok();
                return ended.map(drop);
            }
            Ok(false) if self.unread.as_ref().is_some_and(|it| !it.is_touched()) => {}
            Ok(false) | Err(_) => {
                attempt.emit(CommandEvent::Closed { input: feeds.input });
                return Ok(());
            }
        }
        drop(self.pipe);
        if let Some(unread) = self.unread {
            exited.wait().await;
            if !unread.is_touched() {
                feeds.put_back(Feed::Pieces(unread.pieces));
                feeds.is_all_aside |= ended == Ok(true);
                *lock(&attempt.unread_stdin) = Some(feeds.into());
            }
        }
        let Some(name) = self.name else { return Ok(()) };
        let mut pause = ADMIT_PAUSE_MIN;
        while tokio::time::timeout(pause, exited.wait()).await.is_err() {
            name.admit_readers();
            pause = (pause * 2).min(ADMIT_PAUSE_MAX);
        }
        Ok(())
    }

    /// Gives whether the input came to its end.
    async fn feed_all(&mut self, attempt: &Attempt, feeds: &mut Feeds) -> Step<bool> {
        let _open = attempt.resources.activity.waiting.one();
        let mut growth = attempt.resources.pipe_growth();
        while let Feed::Pieces(pieces) = feeds.next(attempt).await? {
            self.unread.iter_mut().for_each(|unread| unread.pieces.extend_from_slice(&pieces));
            match self.write_all(pieces, &mut growth).await {
                Err(error) if error.kind() == io::ErrorKind::BrokenPipe => return Ok(false),
                written => written.map_err(broken_pipe)?,
            }
        }
        Ok(true)
    }

    async fn write_all(&mut self, pieces: Vec<Piece>, growth: &mut PipeGrowth<'_>) -> io::Result<()> {
        let slices = pieces.iter().filter_map(|piece| match piece {
            Piece::Data(data) if !data.is_empty() => Some(IoSlice::new(data)),
            _ => None,
        });
        let mut unwritten = &mut slices.collect::<Vec<_>>()[..];
        while !unwritten.is_empty() {
            let written = self.pipe.write(unwritten).await?;
            IoSlice::advance_slices(&mut unwritten, written);
            self.unread.iter_mut().for_each(|unread| unread.written += written);
            self.unread.take_if(|unread| unread.is_touched());
            // A write to a grown pipe can be cut off halfway, which would spoil the count.
            if self.unread.is_none() {
                growth.carried(written, |bytes| self.pipe.grow(bytes));
            }
        }
        Ok(())
    }
}
