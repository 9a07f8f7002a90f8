//! What is sorted: a key and an item, both encoded.

use offshoot_graph::item;
use std::cmp::Ordering;

pub type Entry<'a> = (&'a [u8], &'a [u8]);

#[inline]
pub fn put((key, item): Entry<'_>, out: &mut Vec<u8>) {
    item::put_string(key, out);
    item::put_string(item, out);
}

#[inline]
pub fn take<'a>(entries: &mut &'a [u8]) -> Entry<'a> {
    (item::take_string(entries), item::take_string(entries))
}

/// The first 15 bytes of a key, and then its length up to 16. It settles most comparisons without a cache miss.
#[derive(Clone, Copy)]
pub struct Prefix([u64; 2]);

impl Prefix {
    const BYTES: usize = size_of::<Self>();

    #[inline]
    pub fn of(key: &[u8]) -> Self {
        let (mut bytes, length) = ([0; Self::BYTES], key.len().min(Self::BYTES));
        bytes[..length].copy_from_slice(&key[..length]);
        bytes[Self::BYTES - 1] = length as u8;
        let number = u128::from_be_bytes(bytes);
        Self([(number >> 64) as u64, number as u64])
    }

    /// It is kept as two words, whose alignment wastes no room beside an index.
    #[inline(always)]
    fn number(self) -> u128 {
        u128::from(self.0[0]) << 64 | u128::from(self.0[1])
    }

    fn is_whole_key(self) -> bool {
        usize::from(self.0[1] as u8) < Self::BYTES
    }
}

/// Orders two entries by key, and then by an index from which `key` finds the whole key.
#[inline(always)]
pub fn order<'a>(one: (Prefix, usize), other: (Prefix, usize), key: impl Fn(usize) -> &'a [u8]) -> Ordering {
    one.0.number().cmp(&other.0.number()).then_with(|| match one.0.is_whole_key() {
        true => one.1.cmp(&other.1),
        false => (key(one.1), one.1).cmp(&(key(other.1), other.1)),
    })
}
