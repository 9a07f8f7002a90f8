//! The names of manifests and blobs.

use serde::Deserialize;
use sha2::{Digest as _, Sha256};
use std::io;

/// It is safe in a path or a URL.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(try_from = "String")]
pub struct Digest {
    hex: String,
}

impl Digest {
    pub fn of(bytes: &[u8]) -> Self {
        Sha256::new_with_prefix(bytes).into()
    }

    pub fn hex(&self) -> &str {
        &self.hex
    }

    pub fn require(&self, found: &Self) -> io::Result<()> {
        if self == found { Ok(()) } else { Err(io::Error::other(format!("what was sent has the digest {found}"))) }
    }
}

impl From<Sha256> for Digest {
    fn from(hasher: Sha256) -> Self {
        Self { hex: hasher.finalize().iter().map(|byte| format!("{byte:02x}")).collect() }
    }
}

impl TryFrom<String> for Digest {
    type Error = io::Error;

    fn try_from(text: String) -> io::Result<Self> {
        let is_hex = |hex: &&str| hex.len() == 64 && hex.bytes().all(|byte| matches!(byte, b'0'..=b'9' | b'a'..=b'f'));
        let digest = text.strip_prefix("sha256:").filter(is_hex).map(|hex| Self { hex: hex.into() });
        digest.ok_or_else(|| io::Error::other(format!("`{text:.80}` isn't a SHA-256 digest")))
    }
}

impl std::fmt::Display for Digest {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "sha256:{}", self.hex)
    }
}
