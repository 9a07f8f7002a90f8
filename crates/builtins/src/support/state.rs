//! Saved states.

use bytes::Bytes;
use offshoot_treatment::{Fault, Start};
use serde::Serialize;
use serde::de::DeserializeOwned;

/// The most data that goes into a state. States travel up the tree and into the journal, so a treatment that holds
/// more saves nothing until it holds less.
pub const HELD_BYTES_MAX: usize = 64 << 10;

pub fn small(held: &[u8]) -> Option<Bytes> {
    (held.len() <= HELD_BYTES_MAX).then(|| Bytes::copy_from_slice(held))
}

pub fn encode(state: &impl Serialize) -> Option<Vec<u8>> {
    postcard::to_stdvec(state).ok()
}

pub fn decode<State: DeserializeOwned>(start: &Start<'_>) -> Result<Option<State>, Fault> {
    start.state.map(|state| postcard::from_bytes(state).map_err(|_| Fault::StaleState)).transpose()
}
