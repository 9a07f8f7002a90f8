//! Feeds `stdin` or one named pipe.

use super::{Attempt, Feed, Feeds, KILLED, Step, broken_pipe};
use crate::guard::Process;
use crate::resources::PipeGrowth;
use offshoot_graph::{CommandEvent, Piece};
use offshoot_os::supervise::{NamedPipe, PipeWriter};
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
}

impl Input {
    pub async fn run(self, attempt: Arc<Attempt>, process: Arc<Process>, mut feeds: Feeds) -> Step<()> {
        let ended = tokio::select! {
            biased;
            ended = self.feed_all(&attempt, &mut feeds) => ended,
            _ = attempt.exited[attempt.spec.fed_step()].wait() => Ok(false),
        };
        match ended {
            Ok(true) => process.end_input(self.writer),
            Err(outcome) if outcome != KILLED => {
                attempt.abandoned.set(()).ok();
                return Err(outcome);
            }
            Ok(false) | Err(_) => {
                attempt.emit(CommandEvent::Closed { input: feeds.input });
                return Ok(());
            }
        }
        drop(self.pipe);
        let Some(name) = self.name else { return Ok(()) };
        let mut pause = ADMIT_PAUSE_MIN;
        while tokio::time::timeout(pause, attempt.exited[attempt.spec.fed_step()].wait()).await.is_err() {
            name.admit_readers();
            pause = (pause * 2).min(ADMIT_PAUSE_MAX);
        }
        Ok(())
    }

    /// Gives whether the input came to its end.
    async fn feed_all(&self, attempt: &Attempt, feeds: &mut Feeds) -> Step<bool> {
        let _open = attempt.resources.activity.waiting.one();
        let mut growth = attempt.resources.pipe_growth();
        while let Feed::Pieces(pieces) = feeds.next(attempt).await? {
            match self.write_all(pieces, &mut growth).await {
                Err(error) if error.kind() == io::ErrorKind::BrokenPipe => return Ok(false),
                written => written.map_err(broken_pipe)?,
            }
        }
        Ok(true)
    }

    async fn write_all(&self, pieces: Vec<Piece>, growth: &mut PipeGrowth<'_>) -> io::Result<()> {
        let slices = pieces.iter().filter_map(|piece| match piece {
            Piece::Data(data) if !data.is_empty() => Some(IoSlice::new(data)),
            _ => None,
        });
        let mut unwritten = &mut slices.collect::<Vec<_>>()[..];
        while !unwritten.is_empty() {
            let written = self.pipe.write(unwritten).await?;
            IoSlice::advance_slices(&mut unwritten, written);
            growth.carried(written, |bytes| self.pipe.grow(bytes));
        }
        Ok(())
    }
}
