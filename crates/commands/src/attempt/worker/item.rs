//! An item's own folder, for its `item_files` and its `keep`. It is beside the worker's working folder only while the
//! worker has the item, so no item sees another's files.

use crate::attempt::folder::Folder;
use crate::attempt::{Attempt, Feeds, Step, failure, trouble};
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

pub struct ItemFolder {
    pub folder: Folder,
    /// What the worker knows it by. No two are alike, since it may remember files by their paths.
    name: String,
}

impl ItemFolder {
    /// `None` unless the attempt is a worker's item that takes or gives files.
    pub async fn create(attempt: &Arc<Attempt>) -> Step<Option<Self>> {
        let spec = &attempt.spec;
        if !spec.worker || !spec.item_files && spec.keep.is_empty() && spec.keep_optional.is_empty() {
            return Ok(None);
        }
        let folder = Folder::create(attempt, None).await?;
        Ok(Some(Self { name: format!("item-{}", folder.root.file_name().unwrap_or_default().display()), folder }))
    }

    pub async fn lay_out(&self, attempt: &Attempt, feeds: Feeds) -> Step<()> {
        self.folder.lay_out(attempt, feeds).await.map(drop)
    }

    /// From the worker's working folder.
    pub fn path(&self) -> String {
        format!("../{}", self.name)
    }

    pub async fn lend(&self, attempt: &Attempt, worker: &Path) -> Step<()> {
        let moved = rename(attempt, self.folder.work(), worker.join(&self.name)).await;
        moved.map_err(|error| trouble("its item's folder could not be given to the worker", error))
    }

    pub async fn take_back(&self, attempt: &Attempt, worker: &Path) -> Step<()> {
        let moved = rename(attempt, worker.join(&self.name), self.folder.work()).await;
        moved.map_err(|error| failure("the worker must leave its item's `folder` where it is", error))
    }
}

async fn rename(attempt: &Attempt, from: PathBuf, to: PathBuf) -> std::io::Result<()> {
    attempt.resources.on_disk(move || fs::rename(from, to)).await
}
