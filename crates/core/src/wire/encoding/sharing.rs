//! Writes postcard without copying long texts, since a message is kept until its peer has it, and hundreds may have one
//! and the same argument.

use bytes::Bytes;
use offshoot_graph::Value;
use postcard::ser_flavors::Flavor;
use std::collections::BTreeMap;

const SHARED_BYTES_MIN: usize = 16 << 10;

pub(super) struct SharingWriter<'a> {
    /// By their address and length.
    texts: BTreeMap<(*const u8, usize), &'a Bytes>,
    parts: Vec<Bytes>,
    /// What follows `parts`.
    copied: Vec<u8>,
}

impl<'a> SharingWriter<'a> {
    pub fn new(values: impl Iterator<Item = &'a Value>) -> Self {
        let mut writer = Self { texts: BTreeMap::new(), parts: Vec::new(), copied: Vec::with_capacity(96) };
        values.for_each(|value| writer.note_texts(value));
        writer
    }

    fn note_texts(&mut self, value: &'a Value) {
        match value {
            Value::String(text) if text.len() >= SHARED_BYTES_MIN => {
                _ = self.texts.insert((text.as_ptr(), text.len()), text)
            }
            Value::List(parts) | Value::Record(parts) => parts.iter().for_each(|part| self.note_texts(part)),
            _ => {}
        }
    }

    fn end_part(&mut self) {
        self.copied.shrink_to(self.copied.len().max(SHARED_BYTES_MIN));
        self.parts.push(std::mem::take(&mut self.copied).into());
    }
}

impl Flavor for SharingWriter<'_> {
    type Output = Vec<Bytes>;

    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.copied.push(byte);
        Ok(())
    }

    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        match self.texts.get(&(bytes.as_ptr(), bytes.len())) {
            Some(&text) => {
                self.end_part();
                self.parts.push(text.clone());
            }
            None => self.copied.extend_from_slice(bytes),
        }
        Ok(())
    }

    fn finalize(mut self) -> postcard::Result<Vec<Bytes>> {
        self.end_part();
        Ok(self.parts)
    }
}
