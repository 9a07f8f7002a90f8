//! Joins a message's fragments, over however many connections they come.

use bytes::{Bytes, BytesMut};

use super::frame::{Portion, Violation};
use crate::MESSAGE_BYTES_MAX;

#[derive(Default)]
pub struct Assembly {
    /// Empty unless it has every fragment so far, from the first.
    joined: BytesMut,
}

impl Assembly {
    /// Gives the message that this completes. The rest of one whose start was dropped is dropped too.
    pub fn add(&mut self, portion: Portion, bytes: BytesMut) -> Result<Option<Bytes>, Violation> {
        match portion {
            Portion::Whole | Portion::First => *self = Self::default(),
            Portion::Middle | Portion::Last if self.joined.is_empty() => return Ok(None),
            Portion::Middle | Portion::Last => {}
        }
        if portion == Portion::Whole {
            return Ok(Some(bytes.freeze()));
        }
        if bytes.is_empty() || self.joined.len() + bytes.len() > MESSAGE_BYTES_MAX {
            return Err(Violation);
        }
        // Those of one connection lie side by side, so they aren't copied.
        self.joined.unsplit(bytes);
        Ok((portion == Portion::Last).then(|| std::mem::take(&mut self.joined).freeze()))
    }
}

#[cfg(test)]
mod tests {
    use super::super::frame::{Decoder, Frame};
    use super::super::outbox::{Message, Outbox};
    use super::*;

    #[test]
    fn the_fragments_of_one_connection_are_joined_where_they_were_decoded() {
        let sent = Bytes::from_iter((0..1000_u32).map(|at| (at % 251) as u8));
        let (mut outbox, mut pieces, mut budget) = (Outbox::default(), Vec::new(), usize::MAX);
        Message::new(vec![sent.clone()]).into_fragments(300).for_each(|fragment| outbox.push(fragment));
        outbox.start_messages(&mut budget, &mut pieces);
        let (mut decoder, mut frames) = (Decoder::default(), Vec::new());
        pieces.iter().for_each(|piece| decoder.feed(piece.as_slice(), &mut frames).unwrap());
        let (mut assembly, mut start, mut joined) = (Assembly::default(), None, None);
        for frame in frames {
            let Frame::Message(portion, bytes) = frame else { continue };
            start.get_or_insert(bytes.as_ptr());
            joined = assembly.add(portion, bytes).unwrap();
        }
        assert_eq!((joined.as_ref().map(|it| it.as_ptr()), joined), (start, Some(sent)));
    }
}
