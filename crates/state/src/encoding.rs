//! The one encoding of saved states and journal entries, and the one hash of names.

use crate::error::Result;
use offshoot_treatment::Fault;
use serde::{Deserialize, Serialize};

pub fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("plain data can be encoded")
}

pub fn decode<'a, T: Deserialize<'a>>(encoded: &'a [u8]) -> Result<T> {
    postcard::from_bytes(encoded).map_err(|error| Fault::Failed(format!("a saved record can't be read: {error}")))
}

/// The state that a treatment is started from, if it isn't the first.
pub fn decode_state<'a, T: Deserialize<'a>>(state: Option<&'a [u8]>) -> Result<Option<T>> {
    state.map(|state| decode(state).map_err(|_| Fault::StaleState)).transpose()
}

/// The same, and the bytes that follow it.
pub fn decode_state_and_rest<'a, T: Deserialize<'a>>(state: Option<&'a [u8]>) -> Result<(Option<T>, &'a [u8])> {
    let Some(state) = state else { return Ok((None, &[])) };
    postcard::take_from_bytes(state).map(|(first, rest)| (Some(first), rest)).map_err(|_| Fault::StaleState)
}

/// The same on every machine. A million keys collide once in thirty million runs.
pub fn key_of(value: &impl Serialize) -> u64 {
    let short = postcard::to_slice(value, &mut [0; 256]).map(|encoded| blake3::hash(encoded));
    let hash = short.unwrap_or_else(|_| blake3::hash(&encode(value)));
    u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes"))
}
