//! What a container needs for its GPUs, as their vendor's Container Device Interface specification says.

use serde::{Deserialize, Serialize};
use serde_json::json;
use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::process::Command;

/// A host lists an engine's GPUs in it.
pub const DEVICES_VARIABLE: &str = "CUDA_VISIBLE_DEVICES";
const FOLDER_VARIABLE: &str = "OFFSHOOT_CDI_DIR";
/// The first that has a device counts.
const FOLDERS: [&str; 2] = ["/var/run/cdi", "/etc/cdi"];

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Specification {
    kind: String,
    devices: Vec<Device>,
    #[serde(default)]
    container_edits: Edits,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Device {
    name: String,
    container_edits: Edits,
}

#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(rename_all = "camelCase", default)]
pub struct Edits {
    /// Each is `NAME=VALUE`.
    pub env: Vec<String>,
    pub device_nodes: Vec<Node>,
    pub mounts: Vec<Mount>,
    pub hooks: Vec<Hook>,
}

#[derive(Clone, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Node {
    pub path: PathBuf,
    pub host_path: Option<PathBuf>,
}

#[derive(Clone, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Mount {
    pub host_path: PathBuf,
    pub container_path: PathBuf,
}

#[derive(Clone, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Hook {
    hook_name: String,
    path: PathBuf,
    #[serde(default)]
    args: Vec<String>,
    #[serde(default)]
    env: Vec<String>,
}

impl Edits {
    /// For the GPUs that this engine's host gave it. With no host, a command that `asks` gets all that are visible. It blocks.
    pub fn for_own_gpus(asks: bool, is_on_host: bool) -> io::Result<Self> {
        let names = std::env::var(DEVICES_VARIABLE).ok().filter(|_| asks || is_on_host).or(asks.then(|| "all".into()));
        let mut edits = Self::default();
        let Some(names) = names.filter(|names| !names.is_empty()) else { return Ok(edits) };
        let mut specifications = read_all()?;
        for name in names.split(',').map(str::trim) {
            let found = specifications.iter_mut().filter(|it| it.kind.ends_with("/gpu")).find_map(|specification| {
                let own = specification.devices.iter().find(|device| device.name == name)?.container_edits.clone();
                Some([std::mem::take(&mut specification.container_edits), own])
            });
            let advice = "Make one, as with `nvidia-ctk cdi generate --output /etc/cdi/nvidia.yaml`";
            for more in
                found.ok_or_else(|| io::Error::other(format!("no CDI specification has the GPU `{name}`. {advice}")))?
            {
                edits.env.extend(more.env);
                edits.device_nodes.extend(more.device_nodes);
                edits.mounts.extend(more.mounts);
                edits.hooks.extend(more.hooks);
            }
        }
        Ok(edits)
    }
}

fn read_all() -> io::Result<Vec<Specification>> {
    let folders = std::env::var(FOLDER_VARIABLE).map_or_else(|_| FOLDERS.map(String::from).into(), |own| vec![own]);
    let files = folders.iter().flat_map(fs::read_dir).flatten().flatten().map(|entry| entry.path());
    let read = |path: &Path| match path.extension()?.to_str()? {
        "json" => Some(fs::read(path).and_then(|text| Ok(serde_json::from_slice(&text)?))),
        "yaml" => Some(fs::read(path).and_then(|text| serde_yaml_ng::from_slice(&text).map_err(io::Error::other))),
        _ => None,
    };
    let about = |path: &Path, error| io::Error::other(format!("`{}` can't be read: {error}", path.display()));
    files.filter_map(|path| Some(read(&path)?.map_err(|error| about(&path, error)))).collect()
}

impl Hook {
    /// For the keeper, once all is mounted at `root`. A hook learns of that from a file in the folder `bundle`.
    pub fn run(&self, bundle: &Path, root: &Path) -> io::Result<()> {
        let failed = |why: &str| io::Error::other(format!("the CDI hook `{}` {why}", self.path.display()));
        if !["prestart", "createRuntime", "createContainer"].contains(&&*self.hook_name) {
            return Err(failed(&format!("is for `{}`, which isn't supported", self.hook_name)));
        }
        let (version, pid, state_file) = ("1.0.2", std::process::id(), bundle.join("state.json"));
        fs::write(
            bundle.join("config.json"),
            json!({"ociVersion": version, "root": {"path": root.to_str()}}).to_string(),
        )?;
        let state = json!({"ociVersion": version, "id": "offshoot", "status": "creating", "pid": pid, "bundle": bundle.to_str()});
        fs::write(&state_file, state.to_string())?;
        let mut command = Command::new(&self.path);
        command.args(self.args.iter().skip(1)).envs(self.env.iter().filter_map(|it| it.split_once('=')));
        match command.current_dir(bundle).stdin(File::open(state_file)?).output() {
            Ok(output) if output.status.success() => Ok(()),
            Ok(output) => Err(failed(&format!("has failed: {}", String::from_utf8_lossy(output.stderr.trim_ascii())))),
            Err(error) => Err(failed(&format!("can't be started: {error}"))),
        }
    }
}
