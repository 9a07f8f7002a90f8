//! A pipe's messages, from when they are queued until they are acknowledged.

use std::collections::VecDeque;

use bytes::Bytes;

use super::frame::{Piece, Portion, Signal, Violation, framed_bytes};

/// An emptied queue keeps room for this many messages, so that a past burst costs a resting pipe nothing.
const RESTING_CAPACITY: usize = 16;

pub struct Message {
    parts: Vec<Bytes>,
    bytes: usize,
    portion: Portion,
    /// Of a first fragment: the length of the others.
    later_bytes: usize,
}

impl Message {
    pub fn new(parts: Vec<Bytes>) -> Message {
        Message { bytes: parts.iter().map(Bytes::len).sum(), parts, portion: Portion::Whole, later_bytes: 0 }
    }

    /// Cuts it up, without copying.
    pub fn into_fragments(self, bytes_max: usize) -> impl Iterator<Item = Message> {
        let (count, mut parts) = (self.bytes.div_ceil(bytes_max).max(1), VecDeque::from(self.parts));
        (1..=count).map(move |number| {
            let (mut taken, mut bytes) = (Vec::new(), 0);
            while (bytes < bytes_max || number == count)
                && let Some(mut part) = parts.pop_front()
            {
                if part.len() > bytes_max - bytes {
                    parts.push_front(part.split_off(bytes_max - bytes));
                }
                bytes += part.len();
                taken.push(part);
            }
            let portion = match (number == 1, number == count) {
                (true, true) => Portion::Whole,
                (true, false) => Portion::First,
                (false, false) => Portion::Middle,
                (false, true) => Portion::Last,
            };
            Message { parts: taken, bytes, portion, later_bytes: if number == 1 { self.bytes - bytes } else { 0 } }
        })
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }
}

#[derive(Default)]
pub struct Outbox {
    queue: VecDeque<Message>,
    /// The number of the queue's first message. All below it are acknowledged or dropped.
    first: u64,
    /// The next message to start on the current connection; never below `first`.
    cursor: u64,
    /// The number that the peer will give to the next message on this connection, once it has been told one.
    announced: Option<u64>,
    /// What is left of the message being written. A started message is finished even if it is acknowledged meanwhile.
    started: VecDeque<Bytes>,
    /// Framed bytes from `cursor` on.
    waiting_bytes: usize,
    /// The length of all that it holds.
    bytes: usize,
}

impl Outbox {
    pub fn push(&mut self, message: Message) {
        self.waiting_bytes += framed_bytes(message.bytes);
        self.bytes += message.bytes;
        self.queue.push_back(message);
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn first(&self) -> u64 {
        self.first
    }

    /// The number that the next message queued will get.
    pub fn end(&self) -> u64 {
        self.first + self.queue.len() as u64
    }

    pub fn is_empty(&self) -> bool {
        self.queue.is_empty()
    }

    pub fn is_inside_message(&self) -> bool {
        !self.started.is_empty()
    }

    pub fn has_unacknowledged(&self) -> bool {
        self.cursor > self.first
    }

    pub fn unwritten_bytes(&self) -> usize {
        self.waiting_bytes + self.started.iter().map(Bytes::len).sum::<usize>()
    }

    /// Starts again from the oldest message, for a new connection.
    pub fn rewind(&mut self, released: &mut Vec<Message>) {
        released.push(Message::new(std::mem::take(&mut self.started).into()));
        self.cursor = self.first;
        self.announced = None;
        self.waiting_bytes = self.queue.iter().map(|message| framed_bytes(message.bytes)).sum();
    }

    /// Hands the messages below `number` to the caller, who drops them outside any lock.
    pub fn release_below(&mut self, number: u64, released: &mut Vec<Message>) -> Result<(), Violation> {
        if number > self.end() {
            return Err(Violation);
        }
        for message in self.queue.drain(..number.saturating_sub(self.first) as usize) {
            if self.cursor == self.first {
                self.cursor += 1;
                self.waiting_bytes -= framed_bytes(message.bytes);
            }
            self.first += 1;
            self.bytes -= message.bytes;
            released.push(message);
        }
        if self.queue.is_empty() {
            self.queue.shrink_to(RESTING_CAPACITY);
        }
        Ok(())
    }

    /// Writes more of a started message, taking from `budget`.
    pub fn continue_message(&mut self, budget: &mut usize, out: &mut Vec<Piece>) {
        while *budget > 0
            && let Some(mut part) = self.started.pop_front()
        {
            if part.len() > *budget {
                self.started.push_front(part.split_off(*budget));
            }
            *budget -= part.len();
            out.push(Piece::Body(part));
        }
    }

    /// Starts messages until `budget` is spent. Any started message must be finished first.
    pub fn start_messages(&mut self, budget: &mut usize, out: &mut Vec<Piece>) {
        while *budget > 0
            && let Some(message) = self.queue.get((self.cursor - self.first) as usize)
        {
            if self.announced != Some(self.cursor) {
                out.push(Signal::Number(self.cursor).into());
            }
            self.cursor += 1;
            self.announced = Some(self.cursor);
            self.waiting_bytes -= framed_bytes(message.bytes);
            out.push(Piece::message_header(message.portion, message.bytes, message.later_bytes));
            *budget = budget.saturating_sub(framed_bytes(0));
            self.started.extend(message.parts.iter().filter(|part| !part.is_empty()).cloned());
            self.continue_message(budget, out);
        }
    }
}
