//! Values, expressions and checkpoints nest, and `postcard` recurses as deep as its input says.

use postcard::de_flavors::{Flavor, Slice};
use postcard::{Deserializer, Error, Result};
use serde::Deserialize;

/// Half of a thread's stack, and many times what the language's limits on nesting need.
const STACK_BYTES_MAX: usize = 1 << 20;

/// Like [`postcard::take_from_bytes`], but refuses what would overflow the stack.
pub(super) fn take<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<(T, &'a [u8])> {
    let mut reader = Deserializer::from_flavor(Shallow { input: Slice::new(bytes), start: stack_position() });
    Ok((T::deserialize(&mut reader)?, reader.finalize()?))
}

struct Shallow<'a> {
    input: Slice<'a>,
    start: usize,
}

#[inline(always)]
fn stack_position() -> usize {
    let local = 0u8;
    std::ptr::from_ref(&local).addr()
}

impl<'a> Flavor<'a> for Shallow<'a> {
    type Remainder = &'a [u8];
    type Source = &'a [u8];

    /// Every level of nesting reads a tag or a length.
    fn pop(&mut self) -> Result<u8> {
        if stack_position().abs_diff(self.start) > STACK_BYTES_MAX {
            Err(Error::DeserializeBadEncoding)
        } else {
            self.input.pop()
        }
    }

    fn size_hint(&self) -> Option<usize> {
        self.input.size_hint()
    }

    fn try_take_n(&mut self, count: usize) -> Result<&'a [u8]> {
        self.input.try_take_n(count)
    }

    fn finalize(self) -> Result<&'a [u8]> {
        self.input.finalize()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use offshoot_graph::Value;

    fn nested_lists(depth: usize) -> Vec<u8> {
        let empty = postcard::to_stdvec(&Value::List([].into())).unwrap();
        [[empty[0], 1].repeat(depth), empty].concat()
    }

    #[test]
    fn only_nesting_far_beyond_the_languages_is_refused() {
        assert!(take::<Value>(&nested_lists(500)).is_ok());
        assert!(take::<Value>(&nested_lists(1_000_000)).is_err());
    }
}
