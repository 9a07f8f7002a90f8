//! The decoded values of blocks. However many steps read a large one, it is decoded and held once.

use crate::budget::{Account, Charge};
use bytes::Bytes;
use offshoot_graph::{Value, View, item};
use std::collections::BTreeMap;
use std::sync::Arc;

/// A smaller value is decoded sooner than it is found.
const SHARED_BYTES_MIN: usize = 256;

#[derive(Debug)]
pub(super) struct Decoded {
    pub value: Value,
    /// The value's strings lie in it.
    encoded: Bytes,
    _charge: Charge,
}

impl Decoded {
    /// Its encoded size, if only one step and the table of shared values have it.
    pub fn bytes_unless_shared(self: &Arc<Self>) -> u64 {
        if Arc::strong_count(self) <= 2 { self.encoded.len() as u64 } else { 0 }
    }
}

#[derive(Debug)]
pub(super) struct Values {
    account: Account,
    /// By the digests of their blocks. One that nothing uses stays until another comes, since the next item may want it.
    shared: BTreeMap<u64, Arc<Decoded>>,
}

impl Values {
    pub fn new(account: Account) -> Self {
        Self { account, shared: BTreeMap::new() }
    }

    fn find(&self, digest: u64, encoded: &Bytes) -> Option<&Arc<Decoded>> {
        let is_same = |other: &Bytes| std::ptr::eq(&other[..], &encoded[..]) || other == encoded;
        self.shared.get(&digest).filter(|found| is_same(&found.encoded))
    }

    /// What [`Self::decode`] would add.
    pub fn cost(&self, digest: u64, encoded: &Bytes) -> u64 {
        self.find(digest, encoded).map_or_else(|| decoded_bytes(encoded), |_| 0)
    }

    pub fn decode(&mut self, digest: u64, encoded: Bytes) -> Arc<Decoded> {
        if let Some(found) = self.find(digest, &encoded) {
            return found.clone();
        }
        let _charge = self.account.charge(decoded_bytes(&encoded));
        let decoded = Arc::new(Decoded { value: item::take(&mut encoded.clone()), encoded, _charge });
        if decoded.encoded.len() >= SHARED_BYTES_MIN {
            self.drop_unused();
            self.shared.insert(digest, decoded.clone());
        }
        decoded
    }

    /// Says whether there were any.
    pub fn drop_unused(&mut self) -> bool {
        self.shared.extract_if(.., |_, decoded| Arc::strong_count(decoded) == 1).count() > 0
    }
}

pub(super) fn decoded_bytes(encoded: &[u8]) -> u64 {
    let (values, lists) = item::census(encoded);
    (encoded.len() + values * View::ITEM_BYTES + lists * LIST_BYTES) as u64
}

/// What a list's or a string's own allocation takes besides its contents.
const LIST_BYTES: usize = 32;

/// What values that have just been worked out take, leaving out the parts that they share with others.
pub(super) fn own_bytes(values: &[Value]) -> u64 {
    let own = |value: &Value| match value {
        Value::String(text) if text.is_unique() => (LIST_BYTES + text.len()) as u64,
        Value::List(parts) | Value::Record(parts) if Arc::strong_count(parts) == 1 => {
            (LIST_BYTES + parts.len() * View::ITEM_BYTES) as u64 + own_bytes(parts)
        }
        _ => 0,
    };
    values.iter().map(own).sum()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn list(first: i64) -> Value {
        Value::List((first..first + 100).map(Value::Int).collect())
    }

    #[test]
    fn equal_blocks_are_held_once_and_equal_digests_alone_are_not_trusted() {
        let account = Account::default();
        let mut values = Values::new(account.clone());
        let first = values.decode(7, item::to_bytes(&list(0)));
        let once = account.bytes();
        assert_eq!(values.cost(7, &item::to_bytes(&list(0))), 0);
        let again = values.decode(7, item::to_bytes(&list(0)));
        assert!(Arc::ptr_eq(&first, &again) && account.bytes() == once);
        assert_eq!(values.decode(7, item::to_bytes(&list(1))).value, list(1));
        drop((first, again));
        assert!(values.drop_unused());
        assert_eq!(account.bytes(), 0);
    }

    #[test]
    fn a_shared_part_is_not_counted_again() {
        let shared = list(0);
        assert!(own_bytes(&[list(0)]) > 4000);
        assert!(own_bytes(&[Value::Record([shared.clone()].into())]) < 100);
    }
}
