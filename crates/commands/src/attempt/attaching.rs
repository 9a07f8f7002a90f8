//! Sends files that explain an attempt to the root, once its processes are gone. They take turns with its log.

use super::folder::Folder;
use super::{Attempt, Step};
use crate::mask::Mask;
use bytes::Bytes;
use offshoot_graph::{AttachedFile, Attachment, CommandEvent, CommandOutcome, Findings, Tests};
use std::io::{self, BufRead, BufWriter, Read, Write};
use tokio::sync::{SemaphorePermit, mpsc};

const PIECE_BYTES_MAX: usize = 256 << 10;

/// For a thread that may block.
pub struct Courier(mpsc::Sender<Attachment>);

struct Pieces<'a> {
    courier: &'a Courier,
    file: AttachedFile,
    offset: u64,
}

impl Courier {
    /// Writes fail once the attempt is stopped.
    pub fn begin(&self, file: AttachedFile) -> impl Write {
        BufWriter::with_capacity(PIECE_BYTES_MAX, Pieces { courier: self, file, offset: 0 })
    }

    /// Sends a report or an artifact. After an error its closing piece is missing, so the root keeps none of it.
    pub fn send_whole(&self, file: AttachedFile, mut input: impl BufRead, mask: &mut Mask) -> io::Result<()> {
        let (mut pieces, mut is_read) = (Pieces { courier: self, file, offset: 0 }, false);
        while !is_read {
            let mut data = Vec::new();
            input.by_ref().take(PIECE_BYTES_MAX as u64).read_to_end(&mut data)?;
            is_read = input.fill_buf()?.is_empty();
            let shown = mask.pass(data.into());
            if is_read {
                let shown = Bytes::from([shown, mask.finish()].concat());
                let last = shown.len().saturating_sub(PIECE_BYTES_MAX);
                pieces.write_all(&shown[..last])?;
                pieces.send(shown.slice(last..), true)?;
            } else {
                pieces.write_all(&shown)?;
            }
        }
        Ok(())
    }

    pub fn is_wanted(&self) -> bool {
        !self.0.is_closed()
    }
}

impl Pieces<'_> {
    fn send(&mut self, data: Bytes, is_last: bool) -> io::Result<()> {
        let piece = Attachment { file: self.file.clone(), offset: self.offset, data, is_last, is_followed: false };
        self.offset += piece.data.len() as u64;
        self.courier.0.blocking_send(piece).map_err(|_| io::ErrorKind::BrokenPipe.into())
    }
}

impl Write for Pieces<'_> {
    fn write(&mut self, data: &[u8]) -> io::Result<usize> {
        let data = &data[..data.len().min(PIECE_BYTES_MAX)];
        self.send(Bytes::copy_from_slice(data), false).map(|()| data.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Attempt {
    pub(super) async fn explain(&self, folder: &Folder, result: &Step<i64>) {
        if self.is_unwanted.initialized() || *result == Err(CommandOutcome::Lost) {
            return;
        }
        if !self.spec.attached().is_empty() || self.failed_step.get().is_some() && !self.spec.later_steps.is_empty() {
            self.tell_findings(Box::pin(self.send_reports(folder.work(), true)).await);
        }
        let has_failed =
            matches!(result, Err(CommandOutcome::Failed(_))) && self.began.get().is_some() && !self.spec.worker;
        let last_step = || self.exited.iter().rposition(|step| step.initialized()).unwrap_or(0);
        if let Some(step) = self.failed_step.get().copied().or(has_failed.then(last_step)) {
            Box::pin(self.send_remains(folder.root.clone(), step)).await;
        }
    }

    pub(super) fn tell_findings(&self, tests: Option<Tests>) {
        let findings = Findings { failed_step: self.failed_step.get().copied(), tests, ..Findings::default() };
        self.emit(CommandEvent::Found(findings.into()));
    }

    async fn turn_to_attach(&self) -> SemaphorePermit<'_> {
        self.resources.attaching.acquire().await.expect("it is never closed")
    }

    /// No root confirms a dormant attempt's pieces, so it leaves its engine's `turn` to others until it thaws.
    async fn turn_to_send<'a>(&'a self, mut turn: SemaphorePermit<'a>) -> SemaphorePermit<'a> {
        let mut is_dormant = self.is_dormant.subscribe();
        loop {
            tokio::select! {
                biased;
                () = self.turn_to_log() => return turn,
                _ = is_dormant.wait_for(|it| *it) => drop(turn),
            }
            _ = is_dormant.wait_for(|it| !it).await;
            turn = self.turn_to_attach().await;
        }
    }

    /// Gives `None` if the attempt is stopped meanwhile.
    pub(super) async fn attach<T: Send + 'static>(&self, job: impl FnOnce(Courier) -> T + Send + 'static) -> Option<T> {
        let send = async {
            let mut turn = self.turn_to_attach().await;
            let (sender, mut pieces) = mpsc::channel(1);
            let job = tokio::task::spawn_blocking(move || job(Courier(sender)));
            let mut next = None;
            while let Some(mut piece) = if next.is_some() { next.take() } else { pieces.recv().await } {
                if piece.is_last {
                    next = pieces.recv().await;
                    piece.is_followed = next.is_some();
                }
                turn = self.turn_to_send(turn).await;
                self.emit(CommandEvent::Attached(piece.into()));
            }
            // The run may end as soon as it hears of the command's end, so the last piece must have been saved.
            let _turn = self.turn_to_send(turn).await;
            self.log(Default::default());
            job.await.ok()
        };
        tokio::select! {
            result = send => result,
            _ = self.is_unwanted.wait() => None,
        }
    }
}
