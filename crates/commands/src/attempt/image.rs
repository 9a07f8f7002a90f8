//! Gets the image that an attempt or one of its services runs in, and starts its container.

use super::folder::Folder;
use super::{Attempt, KILLED, Step, trouble};
use crate::container::cdi::Edits;
use crate::container::{ATTEMPT_FOLDER, Container};
use crate::runner::lock;
use crate::shortage::Shortage;
use offshoot_graph::{CommandOutcome, Image, Service};
use offshoot_images::Unpacked;
use offshoot_os::supervise::is_shortage;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use tokio::sync::Notify;

/// Where one of an attempt's programs runs.
#[derive(Clone)]
pub struct Site<'a> {
    pub container: Option<Arc<Container>>,
    pub image: Option<&'a Image>,
    /// It is a service's own container.
    pub is_apart: bool,
}

impl<'a> Site<'a> {
    pub(super) fn of_command(attempt: &'a Attempt, folder: &Folder) -> Self {
        Self { container: folder.container.get().cloned(), image: attempt.spec.image.as_ref(), is_apart: false }
    }

    pub fn has_own_image(&self) -> bool {
        self.image.is_some_and(|image| !image.is_provided)
    }

    pub fn as_seen(&self, entry: PathBuf) -> PathBuf {
        as_seen(entry, self.container.is_some())
    }
}

fn as_seen(entry: PathBuf, is_in_container: bool) -> PathBuf {
    let name = entry.file_name().filter(|_| is_in_container);
    name.map(|name| Path::new(ATTEMPT_FOLDER).join(name)).unwrap_or(entry)
}

impl Attempt {
    /// The reference of its image, if it runs in a container of its own.
    pub(super) fn own_image(&self) -> Option<&str> {
        self.spec.image.as_ref().filter(|image| !image.is_provided).map(|image| &*image.reference)
    }

    pub(super) fn is_sandboxed(&self) -> bool {
        self.resources.exposed.get().is_some()
    }

    pub(super) fn has_container(&self) -> bool {
        self.is_sandboxed() || self.own_image().is_some()
    }

    /// The path that its commands have for an entry of the attempt's folder, such as the working folder.
    pub(super) fn as_seen(&self, entry: PathBuf) -> PathBuf {
        as_seen(entry, self.has_container())
    }

    /// Does nothing if it needs none, or has it. No failure here is the command's own.
    pub(super) async fn start_container(&self, folder: &Folder) -> Step<()> {
        if !self.has_container() {
            return Ok(());
        }
        let start = || Box::pin(self.new_container(folder, self.own_image()));
        folder.container.get_or_try_init(start).await.map(|it| self.note_additions(Some(it)))
    }

    /// Follows the start of the command's container, whose network it shares.
    pub(super) async fn site_for<'a>(&'a self, service: &'a Service, folder: &Folder) -> Step<Site<'a>> {
        let Some(image) = &service.image else { return Ok(Site::of_command(self, folder)) };
        if image.is_provided {
            return Err(CommandOutcome::Trouble(format!(
                "its service `{}` can't have an image, since this orchestrator gives images only to whole engines",
                service.name
            )));
        }
        let container = Box::pin(self.new_container(folder, Some(&image.reference))).await?;
        lock(&folder.service_containers).push(container.clone());
        lock(&self.services_additions).push(container.additions.clone());
        Ok(Site { container: Some(container), image: Some(image), is_apart: true })
    }

    async fn new_container(&self, folder: &Folder, reference: Option<&str>) -> Step<Arc<Container>> {
        let cannot_run = |why: &dyn std::fmt::Display| {
            let advice = "With --ignore-images, commands use the machine's own programs";
            CommandOutcome::Trouble(match reference.filter(|_| !self.is_sandboxed()) {
                Some(reference) => format!("the image `{reference}` can't be run: {why}. {advice}"),
                None => format!("it must be isolated, and its machine can't make a sandbox: {why}"),
            })
        };
        if !cfg!(target_os = "linux") {
            return Err(cannot_run(&"only Linux has containers"));
        }
        let image = if let Some(reference) = reference { Some(self.get_image(reference).await?) } else { None };
        let (asks, is_on_host) = (self.spec.has_gpus, self.resources.leave_host.get().is_some());
        let gpus = self.resources.on_disk(move || Edits::for_own_gpus(asks, is_on_host)).await;
        let gpus = gpus.map_err(|error| trouble("its container would have no GPU driver", error))?;
        let mut shortage = Shortage::new(&self.resources.activity);
        loop {
            match self.try_container(image.clone(), gpus.clone(), folder).await {
                Ok(container) => return Ok(Arc::new(container)),
                Err(error) if is_shortage(&error) => shortage.wait(&error).await?,
                // A guard that fails removes its engine's folders.
                Err(_) if !self.guard.is_alive() => return Err(CommandOutcome::Lost),
                Err(error)
                    if error.kind() == io::ErrorKind::BrokenPipe
                        || folder.container.get().is_some_and(|neighbour| !neighbour.stands()) =>
                {
                    return Err(self.lose_container().await);
                }
                Err(error) => return Err(cannot_run(&error)),
            }
        }
    }

    pub(super) async fn lose_container(&self) -> CommandOutcome {
        self.say("[image: the process that keeps its container was killed]").await;
        CommandOutcome::Lost
    }

    /// What was done in a container counts only if its image and its network were there to the end.
    pub(super) async fn confirm_image(&self, container: Option<&Arc<Container>>) -> Step<()> {
        if let Some(image) = container.and_then(|it| it.image.as_ref()) {
            let mut shortage = Shortage::new(&self.resources.activity);
            while let Err(error) = image.check_again().await {
                shortage.wait(&error).await?;
            }
        }
        let why = match container {
            Some(it) if it.image.as_ref().is_some_and(|it| !it.stands()) => {
                "[image: one of its layers has left the store]"
            }
            Some(it) if !it.has_network() => "[sandbox: the process that keeps its network was killed]",
            _ => return Ok(()),
        };
        self.say(why).await;
        Err(CommandOutcome::Lost)
    }

    /// Follows its last command.
    pub(super) async fn end_container(&self, folder: &Folder) -> Step<()> {
        let (of_services, mut confirmed) = (lock(&folder.service_containers).clone(), Ok(()));
        for container in of_services.iter().chain(folder.container.get()) {
            confirmed = confirmed.and(self.confirm_image(Some(container)).await);
            let mut shortage = Shortage::new(&self.resources.activity);
            while let Err(error) = container.empty().await {
                shortage.wait(&error).await?;
            }
        }
        confirmed
    }

    async fn try_container(&self, image: Option<Arc<Unpacked>>, gpus: Edits, folder: &Folder) -> io::Result<Container> {
        let (resources, guard) = (self.resources.clone(), self.guard.clone());
        let scratch = self.resources.on_disk(move || tempfile::tempdir_in(resources.workplace(&guard)?)).await?;
        self.meter().cover(scratch.path().to_owned());
        let neighbour = folder.container.get().map(|of_command| of_command.keeper);
        Container::start(self.resources.clone(), image, gpus, &folder.root, scratch.keep(), neighbour).await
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
            image = self.resources.images.get(reference, self.resources.snapshots.exchange(), &on_pull) => {
                image.map_err(|error| trouble(&format!("the image `{reference}` can't be had"), error))
            }
            never = announce => never,
            _ = self.abandoned.wait() => Err(KILLED),
            _ = self.interrupted.wait() => Err(CommandOutcome::Lost),
        }
    }
}
