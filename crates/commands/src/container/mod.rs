//! An attempt's container, which its steps, services and probes share, or that of a service with an image of its own. What
//! they write outside the attempt's folder ends with it.

mod additions;
pub mod cdi;
mod keeper;
mod own_program;

pub use additions::{Additions, HOPS_MAX, resolve};
pub use keeper::{keeper_main, sandboxes_see};

use crate::resources::{Resources, on_thread};
use crate::runner::lock;
use keeper::Plan;
use offshoot_images::{Store, Unpacked};
use offshoot_os::path_bytes;
use offshoot_os::supervise::{SandboxHandle, UPPER_FOLDER, is_shortage};
use std::collections::HashMap;
use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::sync::{Arc, Mutex};
use std::time::Duration;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::process::{ChildStdin, Command};
use tokio::sync::{OnceCell, oneshot};

/// Where an attempt's folder is seen, and the working folder in it.
pub const ATTEMPT_FOLDER: &str = "/offshoot";
pub const WORK_FOLDER: &str = "/offshoot/work";
const USUAL_PATH: &str = "/usr/local/sbin:/usr/local/bin:/usr/sbin:/usr/bin:/sbin:/bin";
/// Each holds a descriptor for each of its layers.
const IDLE_IMAGES_MAX: usize = 4;

/// Those that this engine uses, by their references.
#[derive(Default)]
pub struct Images(Mutex<HashMap<String, Arc<OnceCell<Arc<Unpacked>>>>>);

impl Images {
    pub async fn get(
        &self,
        reference: &str,
        exchange: Option<Arc<offshoot_blobs::Exchange>>,
        on_pull: &(dyn Fn() + Sync),
    ) -> io::Result<Arc<Unpacked>> {
        let place = {
            let mut all = lock(&self.0);
            if all.len() > IDLE_IMAGES_MAX {
                all.retain(|_, it| Arc::strong_count(it) > 1 || it.get().is_some_and(|it| Arc::strong_count(it) > 1));
            }
            let place = all.entry(reference.into()).or_default();
            if place.get().is_some_and(|image| !image.stands()) {
                *place = Arc::default();
            }
            place.clone()
        };
        let get = || async { Store::open()?.get(reference, exchange.as_ref(), on_pull).await.map(Arc::new) };
        place.get_or_try_init(get).await.cloned()
    }
}

pub struct Container {
    /// The process that its commands join.
    pub keeper: u32,
    /// Only a sandbox can do without.
    pub image: Option<Arc<Unpacked>>,
    pub gpus: cdi::Edits,
    /// If it is one, with the process that passes on its questions to name servers.
    sandbox: Option<(SandboxHandle, u32)>,
    /// A folder that its commands don't see. It stays for as long as this does, even if the keeper is killed.
    pub scratch: PathBuf,
    pub additions: Arc<Additions>,
    _scratch_use: oneshot::Sender<()>,
    _keeper_input: ChildStdin,
}

impl Container {
    /// `scratch` is an empty folder, which is removed after the container. `BrokenPipe` means that the keeper has died.
    /// A sandbox has the network of the keeper `neighbour`, if that is given.
    pub async fn start(
        resources: Arc<Resources>,
        image: Option<Arc<Unpacked>>,
        gpus: cdi::Edits,
        attempt_folder: &Path,
        scratch: PathBuf,
        neighbour: Option<u32>,
    ) -> io::Result<Self> {
        let plan = Plan {
            layers: image.iter().flat_map(|image| image.layers()).map(|layer| path_bytes(layer).into()).collect(),
            scratch: path_bytes(&scratch).into(),
            attempt_folder: path_bytes(attempt_folder).into(),
            gpus,
            neighbour,
            exposed: resources.exposed.get().cloned(),
        };
        let mut command = Command::new(own_program::RUNNING);
        command.arg("container").env_clear().envs(std::env::var_os("PATH").map(|path| ("PATH", path)));
        let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?;
        let (Some(started), Some(mut input), Some(output)) = (child.id(), child.stdin.take(), child.stdout.take())
        else {
            unreachable!("it has just started, with pipes")
        };
        let ((_scratch_use, unused), to_remove) = (oneshot::channel(), scratch.clone());
        tokio::spawn(async move {
            _ = child.wait().await;
            _ = unused.await;
            resources.remove(to_remove).await;
        });
        input.write_all(&plan.encode()).await?;
        let answer = BufReader::new(output).lines().next_line().await?.ok_or(io::ErrorKind::BrokenPipe)?;
        let keeper = answer.parse().map_err(|_| io::Error::other(answer))?;
        let open = |_| match SandboxHandle::open(keeper) {
            Err(error) if !is_shortage(&error) => Err(io::ErrorKind::BrokenPipe.into()),
            opened => opened.map(|handle| (handle, started)),
        };
        let sandbox = plan.exposed.map(open).transpose()?;
        let layers = image.iter().flat_map(|image| image.layers()).map(PathBuf::from);
        let stack = Vec::from_iter([scratch.join(UPPER_FOLDER)].into_iter().chain(layers));
        let mut additions = on_thread(move || Additions::from_now(stack)).await;
        additions.shared_memory = match sandbox.is_some().then(|| File::open(format!("/proc/{keeper}/root/dev/shm"))) {
            Some(Err(error)) if !is_shortage(&error) => return Err(io::ErrorKind::BrokenPipe.into()),
            opened => opened.transpose()?,
        };
        let additions = Arc::new(additions);
        Ok(Self { keeper, image, gpus: plan.gpus, sandbox, scratch, additions, _scratch_use, _keeper_input: input })
    }

    pub fn stands(&self) -> bool {
        Path::new(&format!("/proc/{}/ns/mnt", self.keeper)).exists()
    }

    /// A dying process loses its descriptors before a look-up can fail.
    pub fn has_network(&self) -> bool {
        self.sandbox.as_ref().is_none_or(|(_, relay)| Path::new(&format!("/proc/{relay}/fd/0")).is_symlink())
    }

    /// Returns once no process is left in a sandbox, however it has hidden. Only then can the engine trust what it finds
    /// in the attempt's folder to stay as it is.
    pub async fn empty(&self) -> io::Result<()> {
        if let Some((handle, _)) = &self.sandbox { handle.empty().await } else { Ok(()) }
    }

    /// What its commands' environment starts from. Of two with one name, the later counts.
    pub fn variables(&self) -> impl Iterator<Item = (&str, &str)> {
        let own = own_program::variables().chain([("PATH", USUAL_PATH)]);
        let of_image = self.image.iter().flat_map(|image| &image.env);
        let of_gpus = self.gpus.env.iter().filter_map(|variable| variable.split_once('='));
        Vec::from_iter(own).into_iter().chain(of_image.map(|(name, value)| (&**name, &**value))).chain(of_gpus)
    }
}

/// Makes one below `scratch`, to find out whether this machine can. It blocks.
pub fn try_sandbox(scratch: &Path, exposed: Vec<PathBuf>) -> io::Result<()> {
    if !cfg!(target_os = "linux") {
        return Err(io::Error::other("only Linux has sandboxes"));
    }
    offshoot_os::create_private_dir(scratch)?;
    let (folder, own) = (tempfile::tempdir_in(scratch)?, tempfile::tempdir_in(scratch)?);
    let resources = Resources::new(scratch.into(), Duration::ZERO);
    _ = resources.exposed.set(exposed);
    let trial = async {
        Container::start(resources.into(), None, Default::default(), folder.path(), own.path().into(), None)
            .await?
            .empty()
            .await
    };
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(trial)?;
    #[cfg(target_os = "linux")]
    offshoot_os::supervise::check_firewall()?;
    Ok(())
}
