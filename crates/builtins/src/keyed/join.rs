//! Pairs the items of one key. Those of the right come first, and wait for those of the left.

use super::by_key::Consumer;
use crate::support::Limit;
use offshoot_graph::{Arena, item};
use offshoot_treatment::{Fault, Memory};

pub struct Join {
    limit: Limit,
    /// Whether items with no partner are kept, so that both sides are options.
    is_outer: bool,
    /// The encoded right items of the current key.
    rights: Vec<u8>,
    /// How much of `rights` the current left item has been paired with.
    paired_bytes: usize,
    has_left: bool,
}

impl Join {
    pub fn new(limit: Limit, is_outer: bool) -> Self {
        Self { limit, is_outer, rights: Vec::new(), paired_bytes: 0, has_left: false }
    }

    fn put_pair(&self, sides: [Option<&[u8]>; 2], out: &mut Vec<u8>) {
        item::put_record_prefix(2, out);
        for side in sides {
            if self.is_outer {
                item::put_list_prefix(side.iter().count(), out);
            }
            out.extend_from_slice(side.unwrap_or_default());
        }
    }
}

impl Consumer for Join {
    const GATHERS: bool = true;

    fn item(&mut self, input: usize, item: &[u8], _: &Arena, out: &mut Vec<u8>) -> Result<bool, Fault> {
        if input == 1 {
            self.rights.extend_from_slice(item);
            return self.limit.check(self.rights.len(), "one key's share of `right`").map(|()| true);
        }
        // One pair a call, since a single item may have more partners than there is room for.
        let mut unpaired = &self.rights[self.paired_bytes..];
        let right = (!unpaired.is_empty()).then(|| item::take_encoded(&mut unpaired));
        if right.is_some() || self.is_outer {
            self.put_pair([Some(item), right], out);
        }
        self.has_left = true;
        self.paired_bytes = if unpaired.is_empty() { 0 } else { self.rights.len() - unpaired.len() };
        Ok(unpaired.is_empty())
    }

    /// A right item is known to have no partner only now.
    fn end_key(&mut self, out: &mut Vec<u8>) -> Result<bool, Fault> {
        let mut unpaired = &self.rights[self.paired_bytes..];
        if self.is_outer && !self.has_left && !unpaired.is_empty() {
            self.put_pair([None, Some(item::take_encoded(&mut unpaired))], out);
            self.paired_bytes = self.rights.len() - unpaired.len();
            return Ok(false);
        }
        self.rights.clear();
        (self.paired_bytes, self.has_left) = (0, false);
        Ok(true)
    }

    fn memory(&self, _: usize) -> Memory {
        Memory::held(self.rights.capacity())
    }
}
