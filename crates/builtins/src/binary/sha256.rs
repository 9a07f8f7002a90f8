//! SHA-256, with a state that can be saved at any byte.

use crate::Entry;
use crate::support::{Stage, drive};
use bytes::Bytes;
use offshoot_graph::item;
use offshoot_treatment::{Cost, Fails, Fault, Output, Reads, Start, Takes};
use serde::de::{Deserialize, Deserializer, Error};
use serde::ser::{Serialize, Serializer};
use sha2::Digest;
use sha2::digest::common::hazmat::SerializableState;

pub const SHA256: Entry = Entry {
    signature: "sha256(data: Stream<Byte>) -> Block<String>",
    doc: "The SHA-256 digest, in hex.",
    cost: Cost::Heavy,
    fails: Fails::Never,
    takes: Takes::Declared,
    reads: Reads::All,
    start: |start| drive(start, Sha256::default()),
};

#[derive(Clone, Default)]
struct Sha256(sha2::Sha256);

impl Stage for Sha256 {
    type State = Self;

    fn feed(&mut self, data: &mut Bytes, _: &mut Output) -> Result<(), Fault> {
        self.0.update(std::mem::take(data));
        Ok(())
    }

    fn finish(&mut self, out: &mut Output) -> Result<(), Fault> {
        emit_digest(self.0.finalize_reset().into(), out);
        Ok(())
    }

    fn save(&self) -> Option<Self> {
        Some(self.clone())
    }

    fn restore(&mut self, saved: Self) {
        *self = saved;
    }

    /// The library's state counts blocks in its bytes 32 to 40, and a count that no stream reaches would overflow.
    fn is_sound(&self, _: &Start<'_>) -> bool {
        self.0.serialize()[38..40] == [0, 0]
    }
}

pub fn emit_digest(digest: [u8; 32], out: &mut Output) {
    let hex = blake3::Hash::from_bytes(digest).to_hex();
    let mut block = Vec::with_capacity(1 + hex.len());
    item::put_string(hex.as_bytes(), &mut block);
    out.data(block);
}

impl Serialize for Sha256 {
    fn serialize<S: Serializer>(&self, out: S) -> Result<S::Ok, S::Error> {
        out.serialize_bytes(&self.0.serialize())
    }
}

impl<'de> Deserialize<'de> for Sha256 {
    fn deserialize<D: Deserializer<'de>>(saved: D) -> Result<Self, D::Error> {
        let saved = <&[u8]>::deserialize(saved)?.try_into().map_err(D::Error::custom)?;
        sha2::Sha256::deserialize(saved).map(Self).map_err(D::Error::custom)
    }
}
