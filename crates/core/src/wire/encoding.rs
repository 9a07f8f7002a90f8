//! A message's bytes: its body in postcard, then for a batch the kind and length of each piece, then the pieces.

mod sharing;

use super::{Argument, Batch, Body, Downstream, Lease, Message, ToDelegate, ToOwner};
use crate::Digests;
use bytes::{Buf, Bytes};
use offshoot_graph::{Piece, Value};
use sharing::SharingWriter;

/// Below this, stream data may ride with control messages, and so never waits behind a large transfer.
const BULK_BYTES_MIN: usize = 16 << 10;

/// Each piece's kind and length.
type Table = Vec<(u8, usize)>;

fn table_of(pieces: &[Piece]) -> Table {
    pieces.iter().map(Piece::parts).map(|(kind, payload)| (kind, payload.len())).collect()
}

/// `None` unless the bytes are just those of the table's pieces.
fn pieces_in(table: Table, mut bytes: Bytes) -> Option<Vec<Piece>> {
    let next = |(kind, length)| Piece::from_parts(kind, (length <= bytes.len()).then(|| bytes.split_to(length))?);
    table.into_iter().map(next).collect::<Option<_>>().filter(|_| bytes.is_empty())
}

/// A parcel's bytes: the kind and length of each piece, then the pieces.
pub(crate) fn pack_pieces(pieces: &[Piece]) -> Bytes {
    let table = postcard::to_extend(&table_of(pieces), Vec::new()).expect("a table always encodes");
    let payloads = pieces.iter().map(|piece| &piece.parts().1[..]);
    Vec::from_iter([&table[..]].into_iter().chain(payloads)).concat().into()
}

pub(crate) fn unpack_pieces(bytes: Bytes) -> Option<Vec<Piece>> {
    let (table, rest) = postcard::take_from_bytes(&bytes).ok()?;
    pieces_in(table, bytes.slice(bytes.len() - rest.len()..))
}

impl Message {
    fn pieces(&self) -> &[Piece] {
        match &self.0 {
            Body::Downstream { news: Downstream::Batch(Batch { pieces, .. }), .. }
            | Body::Chunks { pieces, .. }
            | Body::Padding { pieces, .. } => pieces,
            _ => &[],
        }
    }

    /// Its stream data, if it is of a kind that has any.
    pub fn pieces_mut(&mut self) -> Option<&mut Vec<Piece>> {
        match &mut self.0 {
            Body::Downstream { news: Downstream::Batch(Batch { pieces, .. }), .. }
            | Body::Chunks { pieces, .. }
            | Body::Padding { pieces, .. } => Some(pieces),
            _ => None,
        }
    }

    /// The attempt that a pool's engine gives back, if it does.
    pub fn gives_back(&self) -> Option<u64> {
        if let Body::ToOwner { attempt, news: ToOwner::GivenBack } = self.0 { Some(attempt) } else { None }
    }

    /// The attempt whose checkpoints it carries, if it does.
    pub fn saves(&self) -> Option<u64> {
        match self.0 {
            Body::ToOwner { attempt, news: ToOwner::Checkpoints { .. } | ToOwner::Commit(_) } => Some(attempt),
            _ => None,
        }
    }

    /// Whether it carries stream data, or references to some.
    pub fn moves_data(&self) -> bool {
        matches!(&self.0, Body::Downstream { news: Downstream::Batch(batch), .. } if batch.after.is_some())
    }

    /// Goes over its stream data, so that the core needn't.
    pub fn digests(&self) -> Digests {
        let mut digests = Digests::default();
        digests.learn(self.pieces());
        digests
    }

    /// Whether it is large stream data, which may overtake or fall behind other messages.
    pub fn is_bulk(&self) -> bool {
        self.pieces().iter().map(Piece::size).sum::<usize>() >= BULK_BYTES_MIN
    }

    /// Whether it asks for a lease or grants one. It may then overtake other messages, or fall behind them.
    pub fn renews_lease(&self) -> bool {
        matches!(self.0, Body::Lease(Lease::Ask { .. } | Lease::Vouch { .. } | Lease::Grant { .. }))
    }

    pub fn asks_for_lease(&self) -> bool {
        matches!(self.0, Body::Lease(Lease::Ask { .. } | Lease::Vouch { .. }))
    }

    fn arguments(&self) -> impl Iterator<Item = &Value> {
        let args =
            if let Body::ToDelegate { order: ToDelegate::Start(start), .. } = &self.0 { &start.args[..] } else { &[] };
        args.iter().filter_map(|arg| match arg {
            Argument::Given(sent) | Argument::ToKeep(sent) => Some(&sent.value),
            Argument::Kept => None,
        })
    }

    /// Its bytes, in parts that share the memory of stream data and of long texts among arguments.
    pub fn encode(&self) -> Vec<Bytes> {
        let parts = self.pieces().iter().map(Piece::parts);
        let table = table_of(self.pieces());
        let head = postcard::serialize_with_flavor(&(&self.0, table), SharingWriter::new(self.arguments()));
        let mut encoded = head.expect("a message always encodes");
        encoded.extend(parts.map(|(_, payload)| payload.clone()).filter(|payload| !payload.is_empty()));
        encoded
    }

    /// `None` if it is malformed.
    pub fn decode(mut bytes: Bytes) -> Option<Self> {
        let ((mut message, table), rest) = super::shallow::take::<(Self, Table)>(&bytes).ok()?;
        bytes.advance(bytes.len() - rest.len());
        let pieces = pieces_in(table, bytes)?;
        if !pieces.is_empty() {
            *message.pieces_mut()? = pieces;
        }
        Some(message)
    }
}
