//! An attempt that has no process of its own: it asks a *worker*, which answers the items of many attempts in turn.
//!
//! The attempt's `stdin` is the item, and its `stdout` is the result. A worker that gives no answer is stopped, and the
//! next attempt starts another.

mod hearing;
mod item;
mod protocol;
mod stock;

pub use item::ItemFolder;
pub use stock::{FilesHash, IdleWorkers, Kind};

use super::folder::Folder;
use super::keep::Keep;
use super::spill::Spill;
use super::{Attempt, Feed, Feeds, Inbox, KILLED, Reads, Step, launch};
use bytes::Bytes;
use hearing::Hearing;
use offshoot_graph::{CommandEvent, CommandOption, CommandOutcome, CommandOutput, Piece};
use protocol::Request;
use std::ops::Range;
use std::sync::Arc;
use stock::Worker;

/// For an item, a line that a worker prints, and what is kept of its `stderr` for a reader.
const TEXT_BYTES_MAX: usize = 16 << 20;
/// A result up to this size is handed in before the next item starts, so that losing the engine redoes only that one.
const PROMPT_RESULT_BYTES_MAX: usize = 4 << 10;
const PIECE_BYTES_MAX: usize = 64 << 10;
const FILES_DIFFER: &str =
    "[worker: another has started, since this item's `files` differ. Give an item its own as `item_files`]";

fn too_long(what: &str) -> CommandOutcome {
    CommandOutcome::Failed(format!("{what} is over {} MiB", TEXT_BYTES_MAX >> 20))
}

fn pieces(text: Range<usize>) -> impl Iterator<Item = Range<usize>> {
    text.clone().step_by(PIECE_BYTES_MAX).map(move |at| at..text.end.min(at + PIECE_BYTES_MAX))
}

impl Attempt {
    /// Lays the item's own files out, waits for leave, asks, and gives what the worker has left for the item.
    pub(super) async fn run_item(
        self: &Arc<Self>,
        folder: &Folder,
        argv: &[Bytes],
        files: Option<Kind>,
        keep: Keep,
        mut inbox: Inbox,
    ) -> Step<i64> {
        let item = ItemFolder::create(self, &keep.all).await?;
        let run = async {
            if let Some((item, feeds)) = item.as_ref().zip(inbox.take_feeds(&self.spec, CommandOption::ItemFiles)) {
                item.lay_out(self, feeds).await?;
                self.note_given(&item.folder).await?;
            }
            self.await_leave().await?;
            let Inbox { mut feeds, reads: [stdout, stderr, mut kept], .. } = inbox;
            let asked = self.ask_worker((folder, item.as_ref()), argv, files, feeds.pop(), [stdout, stderr]);
            let result = self.blame_disk(folder, self.watch_disk(folder, Box::pin(asked)).await).await;
            if let Some(item) = item.as_ref().filter(|item| self.wants_outputs(&result) && item.folder.work().exists())
            {
                keep.collect(self, item.site(self), &result, &mut kept).await?;
            }
            result
        };
        let result = run.await;
        if let Some(item) = item {
            self.resources.remove(item.folder.root).await;
        }
        result
    }

    /// The attempt's folder becomes the worker's, if it starts one. `files` is the hash of what is laid out there.
    async fn ask_worker(
        &self,
        (folder, item): (&Folder, Option<&ItemFolder>),
        argv: &[Bytes],
        files: Option<Kind>,
        feeds: Option<Feeds>,
        reads: [Reads; 2],
    ) -> Step<i64> {
        let (request, line) = self.read_request(feeds, item.map(ItemFolder::path)).await?;
        let given = (argv, &self.spec.env, self.spec.limits, &self.spec.image, self.spec.shared_tree.map(|it| it.id));
        let program: Kind = blake3::hash(&postcard::to_stdvec(&given).expect("plain data")).into();
        let kind = files.map_or(program, |files| blake3::keyed_hash(&program, &files).into());
        let mut hearing = Hearing::new(self, &request);
        let status = loop {
            let idle = self.resources.workers.take(kind);
            let is_new = idle.is_none();
            self.account.work_in(Some(idle.as_ref().map_or(self.account.id().tag, |worker| worker.account)));
            let worker =
                if let Some(worker) = idle { worker } else { self.start_worker(folder, argv, [program, kind]).await? };
            self.use_meter(worker.meter.clone());
            if is_new && self.resources.workers.has_other_files_than(&worker) {
                self.say(FILES_DIFFER).await;
            }
            let lent = if let Some(item) = item { item.lend(self, &worker.folder).await } else { Ok(()) };
            let heard = async {
                lent.clone()?;
                hearing.ask(&worker, &line, is_new).await
            }
            .await;
            let is_unread = matches!(heard, Err(CommandOutcome::TimedOut(_))) && !worker.stdin.is_empty();
            let is_untouched = !is_new && (worker.exit.initialized() && heard == Ok(false) || is_unread);
            let mut status = hearing.conclude(&worker, heard).await;
            if let Some(item) = item.filter(|_| lent.is_ok()) {
                let gives_files = status == Ok(0) && self.spec.read[CommandOutput::Files as usize];
                let taken = item.take_back(self, &worker.folder, gives_files).await;
                status = status.and_then(|status| taken.map(|()| status));
            }
            let status = self.check_disk_use().await.and(status);
            self.note_additions(worker.container.as_ref());
            let confirmed = self.confirm_image(worker.container.as_ref()).await;
            let is_wanted = confirmed.is_ok() && hearing.has_answer() && !self.abandoned.initialized();
            self.account.work_in(None);
            let unwanted = if is_wanted { self.resources.workers.keep(worker) } else { vec![worker] };
            if status != Ok(0) {
                // What it has filled the disk with goes when it is retired.
                self.look_at_disk(folder, None).await;
            }
            for worker in unwanted {
                worker.retire(&self.resources).await;
            }
            // One that had exited, or stopped reading, before it took the item is no fault of this item.
            if !is_untouched {
                break confirmed.and(status);
            }
        };
        let is_large = hearing.result.len() > PROMPT_RESULT_BYTES_MAX || item.is_some() && self.spec.read[2];
        if self.spec.reports_exit && status.is_ok() && is_large {
            self.emit(CommandEvent::Exited);
        }
        hearing.end_log(status.is_ok()).await?;
        if self.wants_outputs(&status) {
            self.check_inputs_early(true).await?;
            let [stdout_reads, stderr_reads] = reads;
            let stderr = self.give(CommandOutput::Stderr, &hearing.stderr, stderr_reads);
            tokio::try_join!(self.give(CommandOutput::Stdout, &hearing.result, stdout_reads), stderr)?;
        }
        status
    }

    /// The request's line comes apart from it, since it may be large.
    async fn read_request(&self, mut feeds: Option<Feeds>, folder: Option<String>) -> Step<(Request, Spill)> {
        let (mut item, mut line) = (Spill::default(), Spill::default());
        while let Some(feeds) = &mut feeds
            && let Feed::Pieces(pieces) = feeds.next(self).await?
        {
            for piece in pieces {
                item.append(&self.resources, piece.parts().1.clone()).await?;
            }
            if item.len() > TEXT_BYTES_MAX {
                return Err(too_long("a worker's item"));
            }
        }
        let value = item.examine(&self.resources, protocol::find_item).await?.map_err(CommandOutcome::Failed)?;
        let request = Request::new();
        let (start, end) = request.envelope(folder);
        line.append(&self.resources, start.into()).await?;
        for piece in pieces(value) {
            let mut piece = Vec::from(item.read(&self.resources, piece.start, piece.len()).await?);
            // JSON has these only between its tokens.
            piece.retain(|byte| !matches!(byte, b'\r' | b'\n'));
            line.append(&self.resources, piece.into()).await?;
        }
        line.append(&self.resources, end.into()).await?;
        Ok((request, line))
    }

    async fn start_worker(&self, folder: &Folder, argv: &[Bytes], [program, kind]: [Kind; 2]) -> Step<Worker> {
        self.start_container(folder).await?;
        let launch::Launched { process, mut inputs, mut outputs, timer, .. } =
            launch::launch(self, folder, &[], 0, argv).await?;
        let (stdin, stdout, stderr) = (inputs.remove(0).pipe, outputs.remove(0).pipe, outputs.remove(0).pipe);
        let noted_beside = crate::script::may_leave_note(argv).then(|| folder.work());
        Ok(Worker {
            kind,
            program,
            account: self.account.id().tag,
            folder: folder.give_away(),
            noted_beside,
            meter: self.meter(),
            container: folder.container.get().cloned(),
            process,
            stdin,
            stdout,
            stderr,
            timer,
            exit: Default::default(),
        })
    }

    async fn give(&self, output: CommandOutput, text: &Spill, mut reads: Reads) -> Step<()> {
        let mut given = 0;
        while self.spec.read[output as usize] && given < text.len() {
            let piece = text.read(&self.resources, given, reads.recv().await.ok_or(KILLED)?).await?;
            given += piece.len();
            self.emit(CommandEvent::Output { output, pieces: vec![Piece::Data(piece)] });
        }
        Ok(())
    }
}
