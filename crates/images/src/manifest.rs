//! The parts of an image's documents that running it takes. OCI's and Docker's have the same fields.

use crate::digest::Digest;
use serde::Deserialize;
use std::io::{self, BufReader, Read};

/// Docker's own limit is 127.
const LAYERS_MAX: usize = 256;

/// Either an index, which has `manifests`, or one image.
#[derive(Deserialize)]
pub struct Manifest {
    manifests: Option<Vec<Descriptor>>,
    config: Option<Descriptor>,
    layers: Option<Vec<Descriptor>>,
}

#[derive(Clone, Deserialize)]
pub struct Descriptor {
    #[serde(default, rename = "mediaType")]
    media_type: String,
    pub digest: Digest,
    pub size: u64,
    platform: Option<Platform>,
}

#[derive(Clone, Deserialize)]
struct Platform {
    os: String,
    architecture: String,
    variant: Option<String>,
}

#[derive(Deserialize)]
pub struct Config {
    #[serde(flatten)]
    platform: Platform,
    config: Option<Settings>,
}

#[derive(Deserialize)]
struct Settings {
    #[serde(rename = "Env")]
    env: Option<Vec<String>>,
}

impl Platform {
    fn own() -> Self {
        let architecture = match std::env::consts::ARCH {
            "x86_64" => "amd64",
            "aarch64" => "arm64",
            same => same,
        };
        Self { os: "linux".into(), architecture: architecture.into(), variant: None }
    }

    fn is_own_kind(&self) -> bool {
        let own = Self::own();
        self.os == own.os && self.architecture == own.architecture
    }

    /// `None` if this machine can't run it.
    fn level(&self) -> Option<usize> {
        crate::cpu::level_of(self.variant.as_deref().unwrap_or_default()).filter(|_| self.is_own_kind())
    }

    fn refusal<'a>(offered: impl IntoIterator<Item = &'a Self>) -> io::Error {
        let name = |platform: &Self| {
            let variant = platform.variant.as_ref().map(|variant| format!("/{variant}")).unwrap_or_default();
            format!("{}/{}{variant}", platform.os, platform.architecture)
        };
        let offered = Vec::from_iter(offered.into_iter().map(name)).join(", ");
        io::Error::other(format!("it is for {offered:.200}, and this machine is {}", name(&Self::own())))
    }
}

impl Manifest {
    /// If this is an index, the manifest in it for this machine. That is the plainest, so that a fleet agrees on it.
    pub fn choice(&self) -> io::Result<Option<Digest>> {
        let Some(all) = &self.manifests else { return Ok(None) };
        let fitting =
            all.iter().filter_map(|it| Some((it.platform.as_ref().map_or(Some(usize::MAX), Platform::level)?, it)));
        let (_, fitting) = fitting
            .min_by_key(|(level, _)| *level)
            .ok_or_else(|| Platform::refusal(all.iter().flat_map(|it| &it.platform)))?;
        Ok(Some(fitting.digest.clone()))
    }

    /// Its configuration, and its layers from the top down. One that comes twice counts only where it is highest.
    pub fn into_parts(self) -> io::Result<(Descriptor, Vec<Descriptor>)> {
        let config = self.config.filter(|it| it.media_type.contains(".image."));
        let config = config.ok_or_else(|| io::Error::other("its manifest isn't that of a container image"))?;
        let mut layers: Vec<Descriptor> = Vec::new();
        for layer in self.layers.into_iter().flatten().rev() {
            if layers.len() == LAYERS_MAX {
                return Err(io::Error::other(format!("it has more than {LAYERS_MAX} layers")));
            } else if layers.iter().all(|higher| higher.digest != layer.digest) {
                layers.push(layer);
            }
        }
        Ok((config, layers))
    }
}

impl Descriptor {
    /// The tar archive in a layer's blob.
    pub fn decompress(&self, blob: impl Read + 'static) -> io::Result<Box<dyn Read>> {
        Ok(match self.media_type.rsplit_once(".tar").map(|(_, compression)| compression) {
            Some("") => Box::new(blob),
            Some("+gzip" | ".gzip") => Box::new(flate2::bufread::MultiGzDecoder::new(BufReader::new(blob))),
            Some("+zstd" | ".zstd") => Box::new(zstd::Decoder::new(blob)?),
            _ => return Err(io::Error::other(format!("its type, `{:.100}`, isn't supported", self.media_type))),
        })
    }
}

impl Config {
    /// Fails if the image is for another kind of machine.
    pub fn into_env(self) -> io::Result<Vec<(String, String)>> {
        if !self.platform.is_own_kind() {
            return Err(Platform::refusal([&self.platform]));
        }
        let env = self.config.and_then(|settings| settings.env).unwrap_or_default();
        Ok(env.iter().filter_map(|it| it.split_once('=')).map(|(name, value)| (name.into(), value.into())).collect())
    }
}
