//! `_stage`: puts each body in an unfinished upload at its final key, where nobody can see it, and gives its locator.
//!
//! Each attempt has uploads of its own, which it [offers](offshoot_state::remote::offers) to the root. A locator names only the
//! content, so the output is a function of the input.

use super::UNSAVED_TIME_MAX;
use super::destination::Destination;
use super::sender::Sender;
use bytes::Bytes;
use offshoot_graph::{FileHeader, Piece};
use offshoot_s3::limits::REQUESTS_MAX;
use offshoot_s3::{Metadata, Object};
use offshoot_state::access::Access;
use offshoot_state::encoding::{decode_state, encode, key_of};
use offshoot_state::error::Result;
use offshoot_state::locators::{Locator, extra_argument, record_of_bytes};
use offshoot_state::remote::metadata::describe;
use offshoot_state::remote::offers::{Offer, Token, token};
use offshoot_state::remote::questions::{Question, ask};
use offshoot_state::remote::{reach, wait};
use offshoot_treatment::{Fault, Input, Memory, Output, Start, Treatment, Want};
use std::path::Path;
use std::sync::Arc;
use std::time::Instant;

/// Staging takes a request more, which a shorter body isn't worth.
const STAGED_BYTES_MIN: usize = 16 << 10;
/// A body that is sent along is cut in records of this size.
pub(super) const RECORD_BYTES: usize = 256 << 10;
/// Earlier files don't wait for more of a body than this.
const AWAITED_BYTES_MAX: u64 = 1 << 20;

pub fn start(store: &Arc<dyn Access>, start: Start) -> Result<Box<dyn Treatment>> {
    let destination = Destination::new(start.args[1].as_slice());
    let (has_files, is_away) = (start.args[2].as_bool(), extra_argument(start.args, 3) == Some(true));
    let mut sender = None;
    if is_away {
        // Later, what it had taken would have to be made again for the root.
        let sink = crate::remote::trial::try_writing(store, &start.args[0].to_text(), destination.is_tree(has_files))?;
        sender = Some((sink, Sender::new(store, start.value_bytes_max, start.scratch)?));
    }
    let is_sent_along = decode_state(start.state)?.unwrap_or(false);
    Ok(Box::new(Stager {
        store: store.clone(),
        step: key_of(&start.path),
        destination,
        sender,
        ungiven_bytes_max: start.value_bytes_max / 2,
        header: None,
        body: if is_sent_along { Body::SentAlong } else { Body::Short },
        held: Vec::new(),
        ungiven: Vec::new(),
        given_at: None,
        is_done: false,
    }))
}

struct Stager {
    store: Arc<dyn Access>,
    step: u64,
    destination: Destination,
    /// With the sink's place. `None` if every body is sent along.
    sender: Option<(Object, Sender)>,
    ungiven_bytes_max: usize,
    /// It is given together with its locator, since another attempt's upload may have another time.
    header: Option<Bytes>,
    body: Body,
    /// Bytes that are in no record or upload yet.
    held: Vec<u8>,
    /// Output from the first file on whose upload is under way.
    ungiven: Vec<Ungiven>,
    /// When it last waited for all of that.
    given_at: Option<Instant>,
    is_done: bool,
}

enum Body {
    /// So far.
    Short,
    SentAlong,
    Staged(Metadata, Box<blake3::Hasher>),
}

enum Ungiven {
    Ready(Piece),
    Staged { header: Option<Bytes>, hash: [u8; 32], token: Token },
}

impl Stager {
    fn sender(&mut self) -> &mut Sender {
        &mut self.sender.as_mut().expect("a body is staged").1
    }

    fn add(&mut self, mut data: Bytes, out: &mut Output) -> Result<()> {
        while !data.is_empty() {
            let held_bytes_max = match &mut self.body {
                Body::Short => STAGED_BYTES_MIN,
                Body::SentAlong => RECORD_BYTES,
                Body::Staged(_, hasher) => {
                    hasher.update(&data);
                    self.sender().add(data)?;
                    let is_long = self.sender().offset() > AWAITED_BYTES_MAX;
                    return self.give(is_long, out);
                }
            };
            self.held.extend_from_slice(&data.split_to((held_bytes_max - self.held.len()).min(data.len())));
            match self.body {
                _ if self.held.len() < held_bytes_max => {}
                Body::Short => self.body = self.choose_way()?,
                _ => self.send_along(),
            }
        }
        self.give(false, out)
    }

    /// For a body that has proved long enough to be staged.
    fn choose_way(&mut self) -> Result<Body> {
        let Some((_, sender)) = &mut self.sender else { return Ok(Body::SentAlong) };
        let Some((object, header)) = self.destination.locate(self.header.as_ref().map(FileHeader::decode)) else {
            return Ok(Body::SentAlong);
        };
        let mut hasher = Box::new(blake3::Hasher::new());
        hasher.update(&self.held);
        sender.open(0, object, header.as_ref());
        sender.add(std::mem::take(&mut self.held).into())?;
        Ok(Body::Staged(describe("", header.as_ref()), hasher))
    }

    fn send_along(&mut self) {
        let record = Some(record_of_bytes(&std::mem::take(&mut self.held))).filter(|record| !record.is_empty());
        let pieces = self.header.take().map(Piece::FileStart).into_iter().chain(record.map(Piece::Data));
        self.ungiven.extend(pieces.map(Ungiven::Ready));
    }

    fn end_body(&mut self) -> Result<()> {
        if let Body::Staged(metadata, hasher) = std::mem::replace(&mut self.body, Body::Short) {
            self.sender().close()?;
            let hash = *hasher.finalize().as_bytes();
            self.ungiven.push(Ungiven::Staged { header: self.header.take(), hash, token: token(&hash, &metadata) });
        } else {
            self.send_along();
        }
        Ok(())
    }

    fn ungiven_bytes(&self) -> usize {
        let bytes = |ungiven: &Ungiven| match ungiven {
            Ungiven::Ready(piece) => piece.size(),
            Ungiven::Staged { header, .. } => header.as_ref().map_or(0, Bytes::len),
        };
        self.ungiven.iter().map(bytes).sum()
    }

    /// Gives all that has ended, unless that means waiting for uploads. It waits if it `must`, or holds too much.
    fn give(&mut self, must: bool, out: &mut Output) -> Result<()> {
        let token = |ungiven: &Ungiven| if let Ungiven::Staged { token, .. } = ungiven { Some(*token) } else { None };
        let tokens: Vec<_> = self.ungiven.iter().filter_map(token).collect();
        let mut contents = Vec::new().into_iter();
        if !tokens.is_empty() {
            if !must && self.ungiven.len() < 8 * REQUESTS_MAX && self.ungiven_bytes() <= self.ungiven_bytes_max {
                return Ok(());
            }
            let uploads = self.sender().take_closed()?;
            contents = Vec::from_iter(uploads.iter().map(|staged| staged.content)).into_iter();
            let offers = tokens.into_iter().zip(uploads).map(|(token, staged)| Offer { token, staged }).collect();
            let bucket = self.sender.as_ref().map(|(sink, _)| sink.bucket().into()).unwrap_or_default();
            wait(ask(self.store.clone(), Question::Offers { bucket, offers }))?;
        }
        for ungiven in self.ungiven.drain(..) {
            match ungiven {
                Ungiven::Ready(piece) => out.piece(piece),
                Ungiven::Staged { header, hash, .. } => {
                    header.into_iter().for_each(|header| out.piece(Piece::FileStart(header)));
                    out.data(Locator::Staged { hash, content: contents.next().expect("it is closed") }.to_record());
                }
            }
        }
        Ok(())
    }

    fn take(&mut self, input: Input, out: &mut Output) -> Result<()> {
        match input {
            Input::Piece(Piece::FileStart(header)) => self.header = Some(header),
            Input::Piece(Piece::Data(data)) => self.add(data, out)?,
            Input::Piece(Piece::FileEnd) => {
                self.end_body()?;
                self.ungiven.push(Ungiven::Ready(Piece::FileEnd));
                // As in a sink, only files that follow closely on one another wait for those after them.
                let is_due = self.given_at.is_none_or(|at| at.elapsed() >= UNSAVED_TIME_MAX);
                self.give(is_due, out)?;
                self.given_at = is_due.then(Instant::now).or(self.given_at);
            }
            Input::Room => self.give(true, out)?,
            Input::End => {
                self.end_body()?;
                self.give(true, out)?;
                self.is_done = true;
            }
        }
        Ok(())
    }

    fn give_up(&self, fault: Fault) -> Fault {
        let Some((sink, _)) = &self.sender else { return fault };
        give_up(&self.store, self.step, sink, fault)
    }
}

/// What a step that stages for `sink` reports for a fault.
pub(super) fn give_up(store: &Arc<dyn Access>, step: u64, sink: &Object, fault: Fault) -> Fault {
    match super::try_again(step, 0, sink, fault) {
        Fault::StaleState => Fault::StaleState,
        fault => reach::give_up(store, sink, fault),
    }
}

impl Treatment for Stager {
    fn wants(&self) -> Want {
        if self.is_done { Want::Nothing } else { Want::Input(0) }
    }

    fn step(&mut self, input: Input, out: &mut Output) -> Result<()> {
        self.take(input, out).map_err(|fault| self.give_up(fault))
    }

    fn memory(&self, input_bytes: usize) -> Memory {
        let sent = self.sender.as_ref().map(|(_, sender)| sender.memory(input_bytes)).unwrap_or_default();
        let is_idle = self.held.len() + input_bytes == 0;
        let held = if is_idle { Memory::default() } else { Memory::held_up_to(self.held.len(), RECORD_BYTES) };
        sent + held + Memory::held(self.ungiven_bytes())
    }

    fn shed(&mut self, scratch: &Path) -> Result<()> {
        let shed = self.sender.iter_mut().try_for_each(|(_, sender)| sender.shed(scratch));
        shed.map_err(|fault| self.give_up(fault))
    }

    fn has_deferred_files(&self) -> Option<bool> {
        let is_between_files = self.header.is_none() && matches!(self.body, Body::Short);
        Some(is_between_files && !self.ungiven.is_empty())
    }

    fn save(&self) -> Option<Vec<u8>> {
        let holds_nothing = self.header.is_none() && self.held.is_empty() && self.ungiven.is_empty();
        (holds_nothing && !matches!(self.body, Body::Staged(..))).then(|| encode(&matches!(self.body, Body::SentAlong)))
    }
}
