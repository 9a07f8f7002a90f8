//! Saved states.

use super::{Encoding, item_type};
use bytes::Bytes;
use offshoot_graph::{Shape, item};
use offshoot_treatment::{Fault, Start};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Deserializer, Serialize};

/// The most data that goes into a state. States travel up the tree and into the journal, so a treatment that holds
/// more saves nothing until it holds less.
pub const HELD_BYTES_MAX: usize = 64 << 10;

/// The last part of a state, which an earlier release didn't save. A state without it has its default.
#[derive(Serialize)]
pub struct Added<T>(pub T);

impl<'de, T: Deserialize<'de> + Default> Deserialize<'de> for Added<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Ok(Self(T::deserialize(deserializer).unwrap_or_default()))
    }
}

pub fn small(held: &[u8]) -> Option<Bytes> {
    (held.len() <= HELD_BYTES_MAX).then(|| Bytes::copy_from_slice(held))
}

pub fn encode(state: &impl Serialize) -> Option<Vec<u8>> {
    postcard::to_stdvec(state).ok()
}

pub fn decode<State: DeserializeOwned>(start: &Start<'_>) -> Result<Option<State>, Fault> {
    start.state.map(|state| postcard::from_bytes(state).map_err(|_| Fault::StaleState)).transpose()
}

/// Refuses a state that decodes, but that the treatment could never have saved. The engine then tries an earlier one.
pub fn require(is_sound: bool) -> Result<(), Fault> {
    if is_sound { Ok(()) } else { Err(Fault::StaleState) }
}

/// Whether input that was saved unread can be read as items of this connection.
pub fn is_readable(unread: &[u8], shape: &Shape) -> bool {
    Encoding::of(shape) == Encoding::Raw || item::count(unread, item_type(shape)).is_some()
}
