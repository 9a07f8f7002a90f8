//! The plain text of a connection: frames of a one-byte tag and a little-endian `u64`. A message's frame gives its
//! length, and its bytes follow. A message may come as several fragments, each numbered and acknowledged like a message.
//! The upper half of the first one's value is the length of the others, so that the receiver can make room for all.

use bytes::{Bytes, BytesMut};

use crate::MESSAGE_BYTES_MAX;

const HEADER_BYTES: usize = 9;

/// Which part of a message a frame has, by its tag.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Portion {
    #[default]
    Whole = 0,
    First = 10,
    Middle = 11,
    Last = 12,
}

/// The peer broke the protocol, and its connection is dropped.
#[derive(Debug, PartialEq, Eq)]
pub struct Violation;

/// A frame that isn't numbered, and is lost with its connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Signal {
    /// The number of the next message. Later ones count up from it.
    Number(u64),
    /// Every message below this number has been delivered.
    Ack(u64),
    /// Acknowledge at once.
    Probe,
    /// The connection is being closed on purpose.
    Close,
    /// Open a connection to me for this pipe.
    Dial(u64),
    /// From a relay: open a connection to me, to meet the caller that has this ticket.
    Meet(u64),
    /// The record being read claims to end at this offset. Only its sender can tell a damaged length from a slow link.
    Awaiting(u64),
    /// Answer with `Pong` at once.
    Ping,
    Pong,
}

impl Signal {
    fn parse(tag: u8, value: u64) -> Result<Signal, Violation> {
        Ok(match tag {
            1 => Signal::Number(value),
            2 => Signal::Ack(value),
            3 => Signal::Probe,
            4 => Signal::Close,
            5 => Signal::Dial(value),
            6 => Signal::Meet(value),
            7 => Signal::Awaiting(value),
            8 => Signal::Ping,
            9 => Signal::Pong,
            _ => return Err(Violation),
        })
    }
}

#[derive(Debug, PartialEq, Eq)]
pub enum Frame {
    Message(Portion, BytesMut),
    Signal(Signal),
}

/// Bytes to write. Bodies are shared with the outbox, so that they are read only once, by the cipher.
pub enum Piece {
    Header([u8; HEADER_BYTES]),
    Body(Bytes),
}

impl Piece {
    pub fn message_header(portion: Portion, bytes: usize, later_bytes: usize) -> Piece {
        Piece::header(portion as u8, bytes as u64 | (later_bytes as u64) << u32::BITS)
    }

    fn header(tag: u8, value: u64) -> Piece {
        let mut header = [tag; HEADER_BYTES];
        header[1..].copy_from_slice(&value.to_le_bytes());
        Piece::Header(header)
    }

    pub fn as_slice(&self) -> &[u8] {
        match self {
            Piece::Header(header) => header,
            Piece::Body(body) => body,
        }
    }
}

impl From<Signal> for Piece {
    fn from(signal: Signal) -> Piece {
        match signal {
            Signal::Number(number) => Piece::header(1, number),
            Signal::Ack(number) => Piece::header(2, number),
            Signal::Probe => Piece::header(3, 0),
            Signal::Close => Piece::header(4, 0),
            Signal::Dial(pipe) => Piece::header(5, pipe),
            Signal::Meet(ticket) => Piece::header(6, ticket),
            Signal::Awaiting(offset) => Piece::header(7, offset),
            Signal::Ping => Piece::header(8, 0),
            Signal::Pong => Piece::header(9, 0),
        }
    }
}

/// The bytes that a message of this length takes on the connection.
pub fn framed_bytes(message_bytes: usize) -> usize {
    HEADER_BYTES + message_bytes
}

/// Reassembles frames from bytes that are cut anywhere.
#[derive(Default)]
pub struct Decoder {
    header: [u8; HEADER_BYTES],
    header_filled: usize,
    portion: Portion,
    /// With room for the later fragments of its message.
    body: BytesMut,
    body_missing: usize,
}

impl Decoder {
    pub fn feed(&mut self, mut input: &[u8], frames: &mut Vec<Frame>) -> Result<(), Violation> {
        while !input.is_empty() {
            if self.body_missing > 0 {
                let (taken, rest) = input.split_at(self.body_missing.min(input.len()));
                input = rest;
                self.body.extend_from_slice(taken);
                self.body_missing -= taken.len();
                if self.body_missing == 0 {
                    let body = match self.portion {
                        Portion::First | Portion::Middle => self.body.split(),
                        Portion::Whole | Portion::Last => std::mem::take(&mut self.body),
                    };
                    frames.push(Frame::Message(self.portion, body));
                }
            } else {
                let (taken, rest) = input.split_at((HEADER_BYTES - self.header_filled).min(input.len()));
                input = rest;
                self.header[self.header_filled..][..taken.len()].copy_from_slice(taken);
                self.header_filled += taken.len();
                if self.header_filled == HEADER_BYTES {
                    frames.extend(self.finish_header()?);
                }
            }
        }
        Ok(())
    }

    pub fn room(&mut self, bytes: usize) -> Option<&mut [u8]> {
        if bytes >= self.body_missing {
            return None;
        }
        let at = self.body.len();
        let room = self.body.spare_capacity_mut().as_mut_ptr().cast();
        unsafe { self.body.set_len(at + bytes) };
        self.body_missing -= bytes;
        Some(unsafe { std::slice::from_raw_parts_mut(room, bytes + 1) })
    }

    pub fn is_inside_frame(&self) -> bool {
        self.header_filled > 0 || self.body_missing > 0
    }

    fn finish_header(&mut self) -> Result<Option<Frame>, Violation> {
        self.header_filled = 0;
        let [tag, value @ ..] = self.header;
        let portions = [Portion::Whole, Portion::First, Portion::Middle, Portion::Last];
        let value = u64::from_le_bytes(value);
        let (bytes, later_bytes) = (u64::from(value as u32), value >> u32::BITS);
        match portions.into_iter().find(|&portion| portion as u8 == tag) {
            Some(portion) if bytes == 0 => Ok(Some(Frame::Message(portion, BytesMut::new()))),
            Some(portion) if bytes + later_bytes <= MESSAGE_BYTES_MAX as u64 => {
                (self.portion, self.body_missing) = (portion, bytes as usize);
                if matches!(portion, Portion::Whole | Portion::First) || self.body.capacity() < self.body_missing {
                    self.body = BytesMut::with_capacity((bytes + later_bytes) as usize);
                }
                Ok(None)
            }
            _ => Ok(Some(Frame::Signal(Signal::parse(tag, value)?))),
        }
    }
}
