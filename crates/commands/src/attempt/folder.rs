//! An attempt's private folder: where it works, its `HOME` and its `TMPDIR`, side by side.

use super::lasting::Lasting;
use super::spare_folders::{Condition, new_name};
use super::worker::{FilesHash, Kind};
use super::{Attempt, Feed, Feeds, Step, failure, trouble};
use crate::container::Container;
use crate::resources::Resources;
use crate::shortage::Shortage;
use offshoot_filetree::TreeWriter;
use offshoot_os::supervise::is_shortage;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Instant;
use tokio::sync::OnceCell;

pub struct Folder {
    pub root: PathBuf,
    /// If it is one that outlasts the engine.
    pub lasting: Option<Lasting>,
    /// Once it has started, if the attempt runs in one.
    pub container: OnceCell<Arc<Container>>,
    /// Those of its services that have images of their own.
    pub service_containers: std::sync::Mutex<Vec<Arc<Container>>>,
    pub mounts: OnceCell<super::mounted::Mounts>,
    is_given_away: AtomicBool,
    when_new: Option<Condition>,
    /// The first tag of its attempt's guard.
    guard: u64,
}

impl Folder {
    fn at(root: PathBuf, attempt: &Attempt, lasting: Option<Lasting>, when_new: Option<Condition>) -> Self {
        let (is_given_away, guard) = (lasting.is_some().into(), attempt.guard.first_tag());
        let (container, service_containers, mounts) = Default::default();
        Self { root, lasting, container, service_containers, mounts, is_given_away, when_new, guard }
    }

    pub(super) async fn create(attempt: &Arc<Attempt>, lasting: Option<Lasting>) -> Step<Self> {
        if lasting.is_none()
            && let Some((root, when_new)) = attempt.resources.spare_folders.take_ready(attempt.guard.first_tag())
        {
            return Ok(Self::at(root, attempt, None, Some(when_new)));
        }
        let mut shortage = Shortage::new(&attempt.resources.activity);
        loop {
            let (own, lasting) = (attempt.clone(), lasting.clone());
            let create = move || {
                let workplace = own.resources.workplace(&own.guard)?;
                let (spare, when_new) = match &lasting {
                    Some(lasting) => (Some(lasting.root.clone()), None),
                    None => own.resources.spare_folders.take(&workplace).unzip(),
                };
                let mut folder = Self::at(spare.unwrap_or_else(|| workplace.join(new_name())), &own, lasting, when_new);
                if folder.when_new.is_none() {
                    let parts = [folder.work(), folder.home(), folder.temporary()];
                    parts.iter().try_for_each(|part| offshoot_os::create_private_dir(part))?;
                    folder.when_new = Condition::of(&folder.root);
                }
                io::Result::Ok(folder)
            };
            match attempt.resources.on_disk(create).await {
                Ok(folder) => return Ok(folder),
                Err(error) if is_shortage(&error) => shortage.wait(&error).await?,
                Err(error) => {
                    let scratch = attempt.resources.scratch.display();
                    return Err(trouble(&format!("its folder could not be made in {scratch}"), error));
                }
            }
        }
    }

    /// When its disk was last seen to have room, by a look at any folder beside it.
    pub fn had_room_at(&self, resources: &Resources) -> Option<Instant> {
        resources.spare_folders.had_room_at(self.guard).filter(|_| self.lasting.is_none())
    }

    /// To a worker, which outlives the attempt.
    pub fn give_away(&self) -> PathBuf {
        self.is_given_away.store(true, Ordering::Relaxed);
        self.root.clone()
    }

    pub async fn dispose(self, resources: &Arc<Resources>, has_ended_well: bool) {
        let Self { root, when_new, container, service_containers, mounts, is_given_away, guard, .. } = self;
        let was_mounted = container.initialized() || !crate::runner::lock(&service_containers).is_empty();
        let (own, when_new) = (resources.clone(), when_new.filter(|_| has_ended_well && !was_mounted));
        drop((container, service_containers, mounts));
        if !is_given_away.into_inner() {
            resources
                .remove_unless(root, move |root| when_new.is_some_and(|it| own.spare_folders.offer(root, it, guard)))
                .await;
        }
    }

    /// A folder on its disk that stays when a worker's is removed.
    pub fn base(&self) -> &Path {
        self.root.parent().unwrap_or(&self.root)
    }

    /// For snapshots. A container sees all of the attempt's folder, and could put a link in their way.
    pub fn aside(&self) -> &Path {
        match (self.container.get(), &self.lasting) {
            (None, _) => &self.root,
            (Some(_), Some(lasting)) => &lasting.aside,
            (Some(container), None) => &container.scratch,
        }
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

    /// For a worker, it gives a hash of the files.
    pub(super) async fn lay_out(&self, attempt: &Attempt, mut feeds: Feeds) -> Step<Option<Kind>> {
        let failed = |error| failure("its files could not be laid out", error);
        let mut writer = TreeWriter::new(self.work());
        let mut hash = attempt.spec.worker.then(FilesHash::default);
        while let Feed::Pieces(pieces) = feeds.next(attempt).await? {
            attempt.modes.note(&pieces);
            hash.iter_mut().for_each(|hash| hash.add(&pieces));
            let write = move || pieces.iter().try_for_each(|piece| writer.piece(piece)).map(|()| writer);
            let written = attempt.resources.on_disk(write).await;
            writer = written.map_err(failed)?;
        }
        attempt.resources.on_disk(move || writer.finish()).await.map_err(failed)?;
        Ok(hash.map(FilesHash::finish))
    }
}
