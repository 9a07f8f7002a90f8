//! Sends files that explain an attempt to the root, once its processes are gone. They take turns with its log.

use super::folder::Folder;
use super::{Attempt, Step};
use offshoot_graph::{AttachedFile, Attachment, CommandEvent, CommandOutcome, Findings, Tests};
use std::io::{self, BufWriter, Write};
use tokio::sync::mpsc;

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

    /// Nothing is written to such a file, so [`Self::begin`] would send no word of it.
    pub fn send_empty(&self, file: AttachedFile) -> io::Result<()> {
        Pieces { courier: self, file, offset: 0 }.write(&[]).map(drop)
    }

    pub fn is_wanted(&self) -> bool {
        !self.0.is_closed()
    }
}

impl Write for Pieces<'_> {
    fn write(&mut self, data: &[u8]) -> io::Result<usize> {
        let data = &data[..data.len().min(PIECE_BYTES_MAX)];
        let piece = Attachment { file: self.file.clone(), offset: self.offset, data: data.to_vec().into() };
        self.courier.0.blocking_send(piece).map_err(|_| io::ErrorKind::BrokenPipe)?;
        self.offset += data.len() as u64;
        Ok(data.len())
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

    /// Gives `None` if the attempt is stopped meanwhile.
    pub(super) async fn attach<T: Send + 'static>(&self, job: impl FnOnce(Courier) -> T + Send + 'static) -> Option<T> {
        let send = async {
            let _turn = self.resources.attaching.acquire().await;
            let (sender, mut pieces) = mpsc::channel(1);
            let job = tokio::task::spawn_blocking(move || job(Courier(sender)));
            while let Some(piece) = pieces.recv().await {
                self.turn_to_log().await;
                self.emit(CommandEvent::Attached(piece.into()));
            }
            // The run may end as soon as it hears of the command's end, so the last piece must have been saved.
            self.turn_to_log().await;
            self.log(Default::default());
            job.await.ok()
        };
        tokio::select! {
            result = send => result,
            _ = self.is_unwanted.wait() => None,
        }
    }
}
