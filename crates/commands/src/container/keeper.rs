//! The process that makes a container and keeps it in being. An engine has threads, so it can't make namespaces itself.
//!
//! It reads a plan, and answers with one line: the id of the process to enter, or why it has failed. It exits when its input ends.

use super::cdi::{Edits, Mount, Node};
use super::{ATTEMPT_FOLDER, own_program};
use offshoot_os::path_from_bytes;
use offshoot_os::supervise::{ContainerPlan, become_container, become_sandbox};
use serde::{Deserialize, Serialize};
use std::io::{self, Read};
use std::path::{Path, PathBuf};

/// What a sandbox has in place of an image.
const PROGRAM_FOLDERS: [&str; 6] = ["/bin", "/lib", "/lib32", "/lib64", "/sbin", "/usr"];

/// Whether a sandbox may be shown this place on the machine, which has no links.
pub fn sandboxes_see(place: &Path, exposed: &[PathBuf]) -> bool {
    let is_in = |folder: &Path| folder.canonicalize().is_ok_and(|folder| place.starts_with(folder));
    let mut shown = PROGRAM_FOLDERS.iter().map(Path::new).chain(exposed.iter().map(PathBuf::as_path));
    shown.any(is_in) || is_in("/etc".as_ref()) && !is_in("/etc/offshoot".as_ref())
}

/// Its paths are absolute.
#[derive(Serialize, Deserialize)]
pub struct Plan {
    pub layers: Vec<Vec<u8>>,
    pub scratch: Vec<u8>,
    pub attempt_folder: Vec<u8>,
    /// If it is to be a sandbox, more of the machine's folders for that to see.
    pub exposed: Option<Vec<PathBuf>>,
    pub neighbour: Option<u32>,
    pub gpus: Edits,
}

impl Plan {
    pub fn encode(&self) -> Vec<u8> {
        let encoded = postcard::to_stdvec(self).expect("it is plain data");
        [&encoded.len().to_ne_bytes()[..], &encoded].concat()
    }

    fn read(mut input: impl Read) -> io::Result<Self> {
        let mut length = [0; size_of::<usize>()];
        input.read_exact(&mut length)?;
        let mut encoded = Vec::new();
        input.take(usize::from_ne_bytes(length) as u64).read_to_end(&mut encoded)?;
        postcard::from_bytes(&encoded).map_err(io::Error::other)
    }
}

/// A program that runs images must call this when its one argument is `container`.
pub fn keeper_main() -> ! {
    let entered = make().unwrap_or_else(|error| {
        println!("{error}");
        std::process::exit(1)
    });
    println!("{entered}");
    _ = io::copy(&mut io::stdin(), &mut io::sink());
    std::process::exit(0)
}

fn make() -> io::Result<u32> {
    let Plan { layers, scratch, attempt_folder, exposed, neighbour, gpus } = Plan::read(io::stdin())?;
    let scratch = path_from_bytes(&scratch);
    let mut binds = own_program::binds(&scratch)?;
    let programs = PROGRAM_FOLDERS.map(PathBuf::from).into_iter().filter(|it| layers.is_empty() && it.exists());
    binds.extend(programs.chain(exposed.clone().unwrap_or_default()).map(|folder| (folder.clone(), folder)));
    let fixed = (path_from_bytes(&attempt_folder), ATTEMPT_FOLDER.into());
    // Without an image, it has the machine's own driver.
    let (mounts, hooks) = if layers.is_empty() { Default::default() } else { (gpus.mounts, gpus.hooks) };
    let drivers = mounts.into_iter().map(|Mount { host_path, container_path }| (host_path, container_path)).collect();
    let devices =
        gpus.device_nodes.into_iter().map(|Node { path, host_path }| (host_path.unwrap_or(path.clone()), path));
    let bundle = scratch.clone();
    let finish = Box::new(move |root: &Path| hooks.iter().try_for_each(|hook| hook.run(&bundle, root)));
    let layers = layers.iter().map(|layer| path_from_bytes(layer)).collect();
    let plan = ContainerPlan { layers, scratch, binds, fixed, drivers, devices: devices.collect(), neighbour, finish };
    if exposed.is_some() { become_sandbox(&plan) } else { become_container(&plan).map(|()| std::process::id()) }
}

#[cfg(target_os = "linux")]
#[test]
fn sandboxes_see_the_machines_programs_and_settings() {
    let seen = ["/usr/local/keys", "/etc/app/keys", "/etcetera", "/srv/keys"].map(|it| sandboxes_see(it.as_ref(), &[]));
    assert_eq!(seen, [true, true, false, false]);
}
