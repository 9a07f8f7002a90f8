//! A worker's process, and the idle ones that an engine keeps.

use crate::attempt::Step;
use crate::attempt::timeout::Timer;
use crate::guard::{Liveness, Process};
use crate::resources::Resources;
use crate::runner::lock;
use offshoot_graph::{Piece, file};
use offshoot_os::supervise::{PipeReader, PipeWriter};
use std::collections::BTreeSet;
use std::path::PathBuf;
use std::sync::{Arc, Mutex};
use tokio::sync::OnceCell;

/// How many different commands an engine keeps idle workers for.
const KINDS_MAX: usize = 4;

/// A hash of all that decides how a worker answers: its program, its environment and its files.
pub type Kind = [u8; 32];

/// It doesn't depend on how the files were cut into pieces, or on their times.
#[derive(Default)]
pub struct FilesHash {
    all: blake3::Hasher,
    body: blake3::Hasher,
}

impl FilesHash {
    pub fn add(&mut self, pieces: &[Piece]) {
        for piece in pieces {
            match piece {
                Piece::FileStart(header) => self.all.update(blake3::hash(file::digested_part(header)).as_bytes()),
                Piece::Data(data) => self.body.update(data),
                Piece::FileEnd => self.all.update(std::mem::take(&mut self.body).finalize().as_bytes()),
            };
        }
    }

    pub fn finish(self) -> Kind {
        self.all.finalize().into()
    }
}

pub struct Worker {
    pub kind: Kind,
    /// The same without its files.
    pub program: Kind,
    /// That of the attempt which started it.
    pub account: u64,
    pub folder: PathBuf,
    /// Its working folder, if it is a script that may leave a note of a failed substitution.
    pub noted_beside: Option<PathBuf>,
    pub meter: Arc<crate::attempt::meter::Meter>,
    pub container: Option<Arc<crate::container::Container>>,
    pub process: Arc<Process>,
    pub stdin: Arc<PipeWriter>,
    pub stdout: Arc<PipeReader>,
    pub stderr: Arc<PipeReader>,
    pub timer: Timer,
    pub exit: OnceCell<Step<i64>>,
}

impl Worker {
    /// Waits until its whole tree is gone.
    pub async fn exited(&self) -> Step<i64> {
        self.exit.get_or_init(|| async { self.process.exited().await.map(|exit| exit.status) }).await.clone()
    }

    /// Whether its guard has been signalled or has gone, so that what it has just printed doesn't count.
    pub async fn is_lost(&self) -> bool {
        match self.process.liveness().await {
            Liveness::Undisturbed => false,
            Liveness::Ending => self.exited().await.is_err(),
            Liveness::Lost => true,
        }
    }

    pub async fn stop(&self) -> Step<i64> {
        self.process.stop();
        self.exited().await
    }

    pub async fn retire(self, resources: &Resources) {
        self.process.stop();
        self.await_end().await;
        resources.remove(self.folder).await;
    }

    async fn await_end(&self) {
        self.exited().await.ok();
        if let Some(container) = &self.container {
            _ = container.empty().await;
        }
    }
}

/// The longest idle is first. There are never more of a kind than have been at work at once.
#[derive(Default)]
pub struct IdleWorkers(Mutex<Vec<Worker>>);

impl IdleWorkers {
    /// Whether one differs from this only in its files.
    pub fn has_other_files_than(&self, new: &Worker) -> bool {
        lock(&self.0).iter().any(|worker| worker.program == new.program && worker.kind != new.kind)
    }

    pub fn take(&self, kind: Kind) -> Option<Worker> {
        let mut idle = lock(&self.0);
        idle.iter().rposition(|worker| worker.kind == kind).map(|at| idle.remove(at))
    }

    /// Gives those that must make room.
    pub fn keep(&self, worker: Worker) -> Vec<Worker> {
        let mut idle = lock(&self.0);
        idle.push(worker);
        let is_crowded = BTreeSet::from_iter(idle.iter().map(|worker| worker.kind)).len() > KINDS_MAX;
        let oldest = idle[0].kind;
        idle.extract_if(.., |worker| is_crowded && worker.kind == oldest).collect()
    }

    pub async fn retire_all(&self, resources: &Resources) {
        let idle = std::mem::take(&mut *lock(&self.0));
        for worker in idle {
            worker.retire(resources).await;
        }
    }

    pub async fn stop_all(&self) {
        let idle = std::mem::take(&mut *lock(&self.0));
        idle.iter().for_each(|worker| worker.process.stop());
        for worker in idle {
            worker.await_end().await;
        }
    }
}
