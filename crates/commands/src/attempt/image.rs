//! Gets the image that an attempt runs in, and starts its container.

use super::folder::Folder;
use super::{Attempt, KILLED, Step, trouble};
use crate::container::{ATTEMPT_FOLDER, Container};
use crate::shortage::Shortage;
use offshoot_graph::CommandOutcome;
use offshoot_images::Unpacked;
use offshoot_os::supervise::is_shortage;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use tokio::sync::Notify;

impl Attempt {
    /// The reference of its image, if it runs in a container of its own.
    pub(super) fn own_image(&self) -> Option<&str> {
        self.spec.image.as_ref().filter(|image| !image.is_provided).map(|image| &*image.reference)
    }

    /// The path that its commands have for an entry of the attempt's folder, such as the working folder.
    pub(super) fn as_seen(&self, entry: PathBuf) -> PathBuf {
        self.own_image().and(entry.file_name()).map(|name| Path::new(ATTEMPT_FOLDER).join(name)).unwrap_or(entry)
    }

    /// Does nothing if it needs none, or has it. No failure here is the command's own.
    pub(super) async fn start_container(&self, folder: &Folder) -> Step<()> {
        let Some(reference) = self.own_image() else { return Ok(()) };
        let start = || Box::pin(self.new_container(reference, folder));
        folder.container.get_or_try_init(start).await.map(drop)
    }

    async fn new_container(&self, reference: &str, folder: &Folder) -> Step<Arc<Container>> {
        let cannot_run = |why: &dyn std::fmt::Display| {
            let advice = "With --ignore-images, commands use the machine's own programs";
            CommandOutcome::Trouble(format!("the image `{reference}` can't be run: {why}. {advice}"))
        };
        if !cfg!(target_os = "linux") {
            return Err(cannot_run(&"only Linux runs images"));
        }
        let (image, mut shortage) = (self.get_image(reference).await?, Shortage::new(&self.resources.activity));
        loop {
            match self.try_container(image.clone(), folder).await {
                Ok(container) => return Ok(Arc::new(container)),
                Err(error) if is_shortage(&error) => shortage.wait(&error).await?,
                // A guard that fails removes its engine's folders.
                Err(_) if !self.guard.is_alive() => return Err(CommandOutcome::Lost),
                Err(error) if error.kind() == io::ErrorKind::BrokenPipe => return Err(self.lose_container().await),
                Err(error) => return Err(cannot_run(&error)),
            }
        }
    }

    pub(super) async fn lose_container(&self) -> CommandOutcome {
        self.say("[image: the process that keeps its container was killed]").await;
        CommandOutcome::Lost
    }

    /// What was done in a container counts only if its image was there to the end.
    pub(super) async fn confirm_image(&self, container: Option<&Arc<Container>>) -> Step<()> {
        if container.is_none_or(|container| container.image.stands()) {
            return Ok(());
        }
        self.say("[image: one of its layers has left the store]").await;
        Err(CommandOutcome::Lost)
    }

    async fn try_container(&self, image: Arc<Unpacked>, folder: &Folder) -> io::Result<Container> {
        let (resources, guard) = (self.resources.clone(), self.guard.clone());
        let scratch = self.resources.on_disk(move || tempfile::tempdir_in(resources.workplace(&guard)?)).await?;
        self.meter().cover(scratch.path().to_owned());
        Container::start(self.resources.clone(), image, &folder.root, scratch.keep()).await
    }

    async fn get_image(&self, reference: &str) -> Step<Arc<Unpacked>> {
        let pulling = Notify::new();
        let on_pull = || pulling.notify_one();
        let announce = async {
            pulling.notified().await;
            self.say(&format!("[image: pulling {reference}]")).await;
            std::future::pending().await
        };
        tokio::select! {
            image = self.resources.images.get(reference, &on_pull) => {
                image.map_err(|error| trouble(&format!("the image `{reference}` can't be had"), error))
            }
            never = announce => never,
            _ = self.abandoned.wait() => Err(KILLED),
            _ = self.interrupted.wait() => Err(CommandOutcome::Lost),
        }
    }
}
