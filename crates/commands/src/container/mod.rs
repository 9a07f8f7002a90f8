//! An attempt's container, which its steps, services and probes share. What they write outside the attempt's folder ends
//! with it.

mod keeper;
mod own_program;

pub use keeper::keeper_main;

use crate::resources::Resources;
use crate::runner::lock;
use keeper::Plan;
use offshoot_images::{Store, Unpacked};
use offshoot_os::path_bytes;
use std::collections::HashMap;
use std::io;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::sync::{Arc, Mutex};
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
    pub async fn get(&self, reference: &str, on_pull: &(dyn Fn() + Sync)) -> io::Result<Arc<Unpacked>> {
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
        let get = || async { Store::open()?.get(reference, on_pull).await.map(Arc::new) };
        place.get_or_try_init(get).await.cloned()
    }
}

pub struct Container {
    /// The keeper's process id.
    pub keeper: u32,
    pub image: Arc<Unpacked>,
    /// A folder that its commands don't see. It stays for as long as this does, even if the keeper is killed.
    pub scratch: PathBuf,
    _scratch_use: oneshot::Sender<()>,
    _keeper_input: ChildStdin,
}

impl Container {
    /// `scratch` is an empty folder, which is removed after the container. `BrokenPipe` means that the keeper has died.
    pub async fn start(
        resources: Arc<Resources>,
        image: Arc<Unpacked>,
        attempt_folder: &Path,
        scratch: PathBuf,
    ) -> io::Result<Self> {
        let layers = image.layers().map(|layer| path_bytes(layer).into()).collect();
        let plan =
            Plan { layers, scratch: path_bytes(&scratch).into(), attempt_folder: path_bytes(attempt_folder).into() };
        let mut command = Command::new(own_program::RUNNING);
        let mut child = command.arg("container").env_clear().stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?;
        let (Some(keeper), Some(mut input), Some(output)) = (child.id(), child.stdin.take(), child.stdout.take())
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
        match BufReader::new(output).lines().next_line().await? {
            Some(failure) if failure.is_empty() => {
                Ok(Self { keeper, image, scratch, _scratch_use, _keeper_input: input })
            }
            Some(failure) => Err(io::Error::other(failure)),
            None => Err(io::ErrorKind::BrokenPipe.into()),
        }
    }

    pub fn stands(&self) -> bool {
        Path::new(&format!("/proc/{}/ns/mnt", self.keeper)).exists()
    }

    /// What its commands' environment starts from. Of two with one name, the later counts.
    pub fn variables(&self) -> impl Iterator<Item = (&str, &str)> {
        let own = own_program::variables().chain([("PATH", USUAL_PATH)]);
        Vec::from_iter(own).into_iter().chain(self.image.env.iter().map(|(name, value)| (&**name, &**value)))
    }
}
