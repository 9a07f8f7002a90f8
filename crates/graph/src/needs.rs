//! What a hand-off asks of an engine.

use serde::{Deserialize, Serialize};

/// A kind of engine. Two hand-offs with equal needs can use the same engine.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(default)]
pub struct Needs {
    /// Sorted, without repeats.
    pub tags: Vec<String>,
    pub os: Option<String>,
    pub cpus: Option<u64>,
    /// In bytes.
    pub memory: Option<u64>,
    /// In bytes.
    pub disk: Option<u64>,
    pub gpus: Option<u64>,
    pub image: Option<String>,
}

impl Needs {
    /// Of its tags, `os` and `image` together. Every request for an engine carries them.
    pub const TEXT_BYTES_MAX: usize = 1024;

    pub fn is_too_long(&self) -> bool {
        self.tags.iter().chain(&self.os).chain(&self.image).map(String::len).sum::<usize>() > Self::TEXT_BYTES_MAX
    }
}

/// As a program would write it.
impl std::fmt::Display for Needs {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let tags = (!self.tags.is_empty()).then(|| format!("tags: {:?}", self.tags));
        let texts = [("os", &self.os), ("image", &self.image)];
        let texts = texts.into_iter().filter_map(|(name, text)| Some(format!("{name}: {:?}", text.as_ref()?)));
        let amounts = [("cpus", self.cpus), ("memory", self.memory), ("disk", self.disk), ("gpus", self.gpus)];
        let amounts = amounts.into_iter().filter_map(|(name, amount)| Some(format!("{name}: {}", amount?)));
        write!(f, "engine({})", tags.into_iter().chain(texts).chain(amounts).collect::<Vec<_>>().join(", "))
    }
}
