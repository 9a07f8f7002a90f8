//! The saved form of a user's state. It is saved only if it is seen to come back as it was.
//!
//! postcard has no names, so it misreads a state with a skipped field, and can't read one that describes itself. JSON can
//! take those, but not every key or number.

use crate::support::state::HELD_BYTES_MAX;
use serde::de::{DeserializeOwned, SeqAccess, Visitor};
use serde::ser::SerializeTuple;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// The first byte says which form follows.
const POSTCARD: u8 = 0;
const JSON: u8 = 1;

/// The last bytes of a treatment's state, with no length before them.
pub struct Saved(Vec<u8>);

/// Serialising stops at the buffer's end, so a large state costs no more to turn down than a small one.
fn in_form(form: u8, state: &impl Serialize, bytes_max: usize) -> Option<Vec<u8>> {
    let mut buffer = vec![0; bytes_max];
    let length = if form == POSTCARD {
        postcard::to_slice(state, &mut buffer).ok()?.len()
    } else {
        let mut free = &mut buffer[..];
        serde_json::to_writer(&mut free, state).ok()?;
        bytes_max - free.len()
    };
    buffer.truncate(length);
    Some(buffer)
}

/// How often each byte occurs in either form. The bytes themselves would differ by the order of a hash map.
fn outline(state: &impl Serialize) -> [Option<[u32; 256]>; 2] {
    const JSON_BYTES_MAX: usize = 16 * HELD_BYTES_MAX;
    [(POSTCARD, HELD_BYTES_MAX), (JSON, JSON_BYTES_MAX)].map(|(form, bytes_max)| {
        let mut counts = [0; 256];
        in_form(form, state, bytes_max)?.into_iter().for_each(|byte| counts[usize::from(byte)] += 1);
        Some(counts)
    })
}

impl Saved {
    pub fn of<State: Serialize + DeserializeOwned>(state: &State) -> Option<Self> {
        [POSTCARD, JSON].into_iter().find_map(|form| {
            let saved = Self([form].into_iter().chain(in_form(form, state, HELD_BYTES_MAX)?).collect());
            (outline(&saved.read::<State>()?) == outline(state)).then_some(saved)
        })
    }

    pub fn read<State: DeserializeOwned>(&self) -> Option<State> {
        match self.0.split_first()? {
            (&POSTCARD, bytes) => {
                postcard::take_from_bytes(bytes).ok().filter(|(_, rest)| rest.is_empty()).map(|it| it.0)
            }
            (&JSON, bytes) => serde_json::from_slice(bytes).ok(),
            _ => None,
        }
    }
}

impl Serialize for Saved {
    fn serialize<S: Serializer>(&self, out: S) -> Result<S::Ok, S::Error> {
        let mut bytes = out.serialize_tuple(self.0.len())?;
        self.0.iter().try_for_each(|byte| bytes.serialize_element(byte))?;
        bytes.end()
    }
}

impl<'de> Deserialize<'de> for Saved {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        from.deserialize_tuple(usize::MAX, Self(Vec::new()))
    }
}

impl<'de> Visitor<'de> for Saved {
    type Value = Self;

    fn expecting(&self, out: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        out.write_str("bytes")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut bytes: A) -> Result<Self, A::Error> {
        Ok(Self(std::iter::from_fn(|| bytes.next_element().ok()?).collect()))
    }
}
