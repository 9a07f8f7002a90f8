//! Builds images, and serves them with `docker-registry`.

use crate::site::{Server, shell, wait_for};
use serde_json::{Value, json};
use sha2::{Digest, Sha256};
use std::path::{Path, PathBuf};
use std::process::Command;
use tar::EntryType;

pub const PASSWORD: &str = "open-sesame";
const LOGINS: &str = "user:$2y$04$abcdefghijklmnopqrstuuXcjcm5avyCiJoD2uS24xa2lb6fjMB3G";
const MANIFEST: &str = "application/vnd.oci.image.manifest.v1+json";
const INDEX: &str = "application/vnd.oci.image.index.v1+json";
pub const ARCHITECTURE: &str = if cfg!(target_arch = "aarch64") { "arm64" } else { "amd64" };

/// A tar archive, whose paths are written as they are given.
#[derive(Clone, Default)]
pub struct Layer(Vec<u8>);

impl Layer {
    /// A static busybox, and no C library.
    pub fn busybox() -> Self {
        let base = Self::default().file("bin/busybox", std::fs::read("/bin/busybox").unwrap()).folder("tmp");
        let names = shell(Path::new("/"), "/bin/busybox --list");
        names
            .lines()
            .filter(|&name| name != "busybox")
            .fold(base, |layer, name| layer.link(&format!("bin/{name}"), "busybox"))
    }

    /// With only the libraries that it needs, which are fewer than `offshoot` does.
    pub fn bash() -> Self {
        let paths = shell(Path::new("/"), "echo /bin/bash; ldd /bin/bash | grep -o '/[^ ]*'");
        paths.lines().fold(Self::default(), |layer, path| layer.file(&path[1..], std::fs::read(path).unwrap()))
    }

    pub fn of_archive(path: &Path) -> Self {
        Self(std::fs::read(path).unwrap())
    }

    pub fn file(self, path: &str, content: impl AsRef<[u8]>) -> Self {
        self.entry(EntryType::Regular, path, "", content.as_ref())
    }

    pub fn folder(self, path: &str) -> Self {
        self.entry(EntryType::Directory, path, "", b"")
    }

    pub fn link(self, path: &str, target: &str) -> Self {
        self.entry(EntryType::Symlink, path, target, b"")
    }

    pub fn device(self, path: &str) -> Self {
        self.entry(EntryType::Char, path, "", b"")
    }

    pub fn hard_link(self, path: &str, target: &str) -> Self {
        self.entry(EntryType::Link, path, target, b"")
    }

    fn entry(mut self, kind: EntryType, path: &str, target: &str, content: &[u8]) -> Self {
        let mut header = tar::Header::new_gnu();
        header.as_old_mut().name[..path.len()].copy_from_slice(path.as_bytes());
        header.as_old_mut().linkname[..target.len()].copy_from_slice(target.as_bytes());
        header.set_entry_type(kind);
        header.set_mode(0o555);
        header.set_size(content.len() as u64);
        header.set_cksum();
        self.0.extend([header.as_bytes(), content].concat());
        self.0.resize(self.0.len().next_multiple_of(512), 0);
        self
    }
}

pub struct Registry {
    pub address: String,
    folder: PathBuf,
    client: reqwest::blocking::Client,
    pub server: Server,
}

fn digest(bytes: &[u8]) -> String {
    format!("sha256:{}", String::from_iter(Sha256::digest(bytes).iter().map(|byte| format!("{byte:02x}"))))
}

impl Registry {
    pub fn start(folder: &Path, is_private: bool) -> Self {
        // A loopback address of its own is never another test's, even once it has stopped.
        let listen = format!("127.{}.{}.1:0", fastrand::u8(1..), fastrand::u8(..));
        let storage = json!({"filesystem": {"rootdirectory": folder.join("registry")}});
        let mut config = json!({"version": "0.1", "storage": storage, "http": {"addr": listen}});
        if is_private {
            std::fs::write(folder.join("logins"), LOGINS).unwrap();
            config["auth"] = json!({"htpasswd": {"realm": "tests", "path": "logins"}});
        }
        std::fs::write(folder.join("registry.yml"), config.to_string()).unwrap();
        let mut command = Command::new("docker-registry");
        let server = Server::start(command.args(["serve", "registry.yml"]).current_dir(folder));
        let address = wait_for(|| Some(server.log().split_once("listening on ")?.1.split_once('"')?.0.to_owned()));
        let client = reqwest::blocking::Client::builder().no_proxy().timeout(None).build().unwrap();
        Self { address, folder: folder.into(), client, server }
    }

    /// Gives its manifest's descriptor. The layers are plain, gzip and zstd in turn. If one begins with `opt/start`, that is
    /// the image's `BASH_ENV`.
    pub fn push(&self, tag: &str, architecture: &str, layers: &[Layer]) -> Value {
        let has_start = layers.iter().any(|Layer(tar)| tar.starts_with(b"opt/start"));
        let layers = layers.iter().enumerate().map(|(number, Layer(tar))| {
            let (ending, blob) = match number % 3 {
                0 => ("", tar.clone()),
                1 => {
                    let mut encoder = flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::fast());
                    std::io::Write::write_all(&mut encoder, tar).unwrap();
                    ("+gzip", encoder.finish().unwrap())
                }
                _ => ("+zstd", zstd::encode_all(&tar[..], 1).unwrap()),
            };
            self.push_blob(&format!("application/vnd.oci.image.layer.v1.tar{ending}"), blob)
        });
        let env = ["PATH=/bin", "FROM=image", "BASH_ENV=/opt/start"];
        let config =
            json!({"os": "linux", "architecture": architecture, "config": {"Env": env[..2 + usize::from(has_start)]}});
        let config = self.push_blob("application/vnd.oci.image.config.v1+json", config.to_string().into());
        let manifest =
            json!({"schemaVersion": 2, "mediaType": MANIFEST, "config": config, "layers": Vec::from_iter(layers)});
        let mut descriptor = self.push_manifest(tag, MANIFEST, &manifest);
        descriptor["platform"] = json!({"os": "linux", "architecture": architecture});
        descriptor
    }

    pub fn push_index(&self, tag: &str, manifests: &[Value]) {
        self.push_manifest(tag, INDEX, &json!({"schemaVersion": 2, "mediaType": INDEX, "manifests": manifests}));
    }

    fn push_manifest(&self, tag: &str, kind: &str, manifest: &Value) -> Value {
        let (text, url) = (manifest.to_string(), format!("http://{}/v2/tools/manifests/{tag}", self.address));
        send(self.client.put(url).header("content-type", kind).body(text.clone()));
        json!({"mediaType": kind, "digest": digest(text.as_bytes()), "size": text.len()})
    }

    fn push_blob(&self, kind: &str, blob: Vec<u8>) -> Value {
        let (digest, size) = (digest(&blob), blob.len());
        let begun = send(self.client.post(format!("http://{}/v2/tools/blobs/uploads/", self.address)));
        send(self.client.put(format!("{}&digest={digest}", begun.headers()["location"].to_str().unwrap())).body(blob));
        json!({"mediaType": kind, "digest": digest, "size": size})
    }

    /// Of a layer that was first in its image.
    pub fn flip_a_bit(&self, Layer(tar): &Layer) {
        let hex = &digest(tar)["sha256:".len()..];
        let path = self.folder.join(format!("registry/docker/registry/v2/blobs/sha256/{}/{hex}/data", &hex[..2]));
        let mut bytes = std::fs::read(&path).unwrap();
        bytes[100_000] ^= 1;
        std::fs::write(path, bytes).unwrap();
    }

    /// Of a layer that was first in its image.
    pub fn downloads(&self, Layer(tar): &Layer) -> usize {
        self.server.log().matches(&format!("\"GET /v2/tools/blobs/{}", digest(tar))).count()
    }
}

fn send(request: reqwest::blocking::RequestBuilder) -> reqwest::blocking::Response {
    request.basic_auth("user", Some(PASSWORD)).send().unwrap().error_for_status().unwrap()
}
