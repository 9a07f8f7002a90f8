//! An attempt's private folder: where it works, its `HOME` and its `TMPDIR`, side by side.

use super::{Attempt, Feed, Feeds, KILLED, Step, failure};
use offshoot_filetree::TreeWriter;
use offshoot_graph::CommandEvent;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};

pub struct Folder {
    pub root: PathBuf,
}

impl Folder {
    /// Only names it. The name is short, since the paths of sockets in `TMPDIR` are limited to about 100 bytes.
    pub fn new(parent: &Path) -> Self {
        static NEXT: AtomicU64 = AtomicU64::new(1);
        Self { root: parent.join(NEXT.fetch_add(1, Ordering::Relaxed).to_string()) }
    }

    pub fn work(&self) -> PathBuf {
        self.root.join("work")
    }

    pub fn home(&self) -> PathBuf {
        self.root.join("home")
    }

    pub fn temporary(&self) -> PathBuf {
        self.root.join("tmp")
    }

    pub(super) async fn create(&self, attempt: &Attempt) -> Step<()> {
        let folders = [self.work(), self.home(), self.temporary()];
        let create = move || folders.iter().try_for_each(|folder| offshoot_os::create_private_dir(folder));
        let created = attempt.resources.on_disk(create).await;
        created.map_err(|error| failure(&format!("its folder {} could not be made", self.root.display()), error))
    }

    pub(super) async fn lay_out(&self, attempt: &Attempt, (input, mut feeds): Feeds) -> Step<()> {
        let failed = |error| failure("its files could not be laid out", error);
        let mut writer = TreeWriter::new(self.work());
        while let Feed::Pieces(pieces) = feeds.recv().await.ok_or(KILLED)? {
            let write = move || pieces.iter().try_for_each(|piece| writer.piece(piece)).map(|()| writer);
            let written = attempt.resources.on_disk(write).await;
            writer = written.map_err(failed)?;
            attempt.emit(CommandEvent::Fed { input });
        }
        attempt.resources.on_disk(move || writer.finish()).await.map_err(failed)
    }
}
