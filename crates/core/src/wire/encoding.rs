//! A message's bytes: its body in postcard, then for a batch the kind and length of each piece, then the pieces.

use super::{Batch, Body, Downstream, Message};
use bytes::{Buf, Bytes};
use offshoot_graph::Piece;

/// Below this, stream data rides with control messages, and so never waits behind a large transfer.
const BULK_BYTES_MIN: usize = 16 << 10;

impl Message {
    fn pieces(&self) -> &[Piece] {
        match &self.0 {
            Body::Downstream { news: Downstream::Batch(Batch { pieces, .. }), .. } | Body::Chunks { pieces, .. } => {
                pieces
            }
            _ => &[],
        }
    }

    /// Its stream data, if it is of a kind that has any.
    pub fn pieces_mut(&mut self) -> Option<&mut Vec<Piece>> {
        match &mut self.0 {
            Body::Downstream { news: Downstream::Batch(Batch { pieces, .. }), .. } | Body::Chunks { pieces, .. } => {
                Some(pieces)
            }
            _ => None,
        }
    }

    /// Whether it is large stream data, which may overtake or fall behind other messages.
    pub fn is_bulk(&self) -> bool {
        self.pieces().iter().map(Piece::size).sum::<usize>() >= BULK_BYTES_MIN
    }

    /// Its bytes, in parts that share the stream data's memory.
    pub fn encode(&self) -> Vec<Bytes> {
        let parts = self.pieces().iter().map(Piece::parts);
        let table: Vec<(u8, usize)> = parts.clone().map(|(kind, payload)| (kind, payload.len())).collect();
        let mut head =
            postcard::to_extend(&(&self.0, table), Vec::with_capacity(96)).expect("a message always encodes");
        // It is kept until the other end has it.
        head.shrink_to(head.len().max(BULK_BYTES_MIN));
        std::iter::once(head.into())
            .chain(parts.map(|(_, payload)| payload.clone()).filter(|payload| !payload.is_empty()))
            .collect()
    }

    /// `None` if it is malformed.
    pub fn decode(mut bytes: Bytes) -> Option<Self> {
        let ((mut message, table), rest) = super::shallow::take::<(Self, Vec<(u8, usize)>)>(&bytes).ok()?;
        bytes.advance(bytes.len() - rest.len());
        for (kind, length) in table {
            let payload = (length <= bytes.len()).then(|| bytes.split_to(length))?;
            message.pieces_mut()?.push(Piece::from_parts(kind, payload)?);
        }
        bytes.is_empty().then_some(message)
    }
}
