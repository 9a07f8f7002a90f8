//! Answers a command's calls for a checkpoint. It waits in each, so its files and its place in its outputs are facts.

use super::{Saver, Taken};
use crate::attempt::folder::Folder;
use crate::resources::on_thread;
use crate::runner::lock;
use offshoot_checkpoints::Snapshot;
use offshoot_os::supervise::{Call, CallPipe};
use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use tokio::sync::{SetOnce, watch};

pub const PIPE_VARIABLE: &str = "OFFSHOOT_CHECKPOINT";

pub fn pipe_path(folder: &Folder) -> PathBuf {
    folder.root.join("checkpoint")
}

impl Saver {
    /// Returns once the command has ended, or when it can have no further pipe.
    pub(super) async fn answer_calls(
        &self,
        mut pipe: CallPipe,
        has_ended: &SetOnce<bool>,
        has_taken: watch::Sender<()>,
    ) -> io::Result<()> {
        let is_launched = &self.attempt.checkpointing.is_launched;
        for number in self.first_number.. {
            let call = tokio::select! {
                biased;
                _ = has_ended.wait() => break,
                call = async { is_launched.wait().await; pipe.call().await } => call?,
            };
            let answer = match self.take(number, &call).await {
                Ok(taken) => self.hand_over(taken, &has_taken, has_ended).await,
                Err(error) => {
                    self.report(number, &error, has_ended).await;
                    Err(error)
                }
            };
            let path = self.pipe_path.clone();
            pipe = on_thread(move || CallPipe::new(&path).inspect_err(|_| _ = std::fs::remove_file(path))).await?;
            call.answer(&answer.map_or_else(|error| format!("not taken: {error}"), |()| "taken".into()));
        }
        Ok(())
    }

    async fn take(&self, number: u64, call: &Call) -> io::Result<Arc<Taken>> {
        let printed = self.transcripts.each_ref().map(|transcript| transcript.printed());
        let (site, kept) = (self.site.clone(), self.kept.clone());
        let snapshot = on_thread(move || Snapshot::take(&site, &kept, number)).await?;
        // A shell whose `cat` was killed may have gone on.
        let verdict =
            if call.is_awaited() { self.vet().await } else { Err(io::Error::other("the caller didn't wait")) };
        match verdict {
            Ok(()) => Ok(Arc::new(Taken { snapshot, printed, is_saved: SetOnce::new() })),
            Err(error) => {
                on_thread(move || drop(snapshot)).await;
                Err(error)
            }
        }
    }

    /// It takes the place of any that is still waiting to be saved.
    async fn hand_over(
        &self,
        taken: Arc<Taken>,
        has_taken: &watch::Sender<()>,
        has_ended: &SetOnce<bool>,
    ) -> io::Result<()> {
        let unneeded = lock(&self.waiting).replace(taken.clone());
        has_taken.send_replace(());
        let is_sure = taken.snapshot.has_own_copies()
            || tokio::select! {
                is_saved = taken.is_saved.wait() => *is_saved,
                _ = has_ended.wait() => true,
            };
        on_thread(move || drop((unneeded, taken))).await;
        if is_sure { Ok(()) } else { Err(io::Error::other("it could be neither copied nor saved")) }
    }

    /// A shell may go on from what a child left when the kernel killed it, or when a shutdown's signal cut it short.
    async fn vet(&self) -> io::Result<()> {
        self.attempt.check_inputs(true).await.map_err(|_| io::Error::other("its shared files may have changed"))?;
        self.attempt.account.check().await.map_err(|_| io::Error::other("its attempt is void"))?;
        match self.attempt.account.stop_signals().await == Ok(self.stop_signals) {
            true => Ok(()),
            false => Err(io::Error::other("a shutdown may have cut it short")),
        }
    }
}
