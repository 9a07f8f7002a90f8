//! `_stage_piece`: what `_stage` is for one of the results that are joined in an object.
//!
//! Where it will start isn't known, so a large result that comes fast goes into an unfinished upload at a hidden key, for
//! the sink to [join](super::joining). Any other is sent along, and can then be settled. The root remembers which way the
//! first attempt took, so the output is a function of the input.

use super::joining::{hidden_object, token_of};
use super::sender::Sender;
use super::stage::RECORD_BYTES;
use crate::remote::part::PART_BYTES_MIN;
use bytes::Bytes;
use offshoot_graph::Piece;
use offshoot_os::{read_at, write_at};
use offshoot_s3::Object;
use offshoot_state::access::Access;
use offshoot_state::encoding::{decode_state, encode, key_of};
use offshoot_state::error::{Context, Result};
use offshoot_state::locators::{Locator, extra_argument, record_of_bytes};
use offshoot_state::prefix::checksum;
use offshoot_state::remote::offers::Offer;
use offshoot_state::remote::questions::{Question, ask};
use offshoot_state::remote::wait;
use offshoot_treatment::{Fault, Input, Memory, Output, Start, Treatment, Want};
use std::fs::File;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

/// A result whose first part takes longer than this is dear to make again, and no burden to the sink's link.
const FIRST_PART_TIME_MAX: Duration = Duration::from_secs(3);

pub fn start(store: &Arc<dyn Access>, start: Start) -> Result<Box<dyn Treatment>> {
    let is_sent_along = decode_state(start.state)?.unwrap_or(false) || extra_argument(start.args, 1) != Some(true);
    Ok(Box::new(PieceStager {
        store: store.clone(),
        step: key_of(&start.path),
        url: start.args[0].to_text(),
        scratch: start.scratch.into(),
        buffer_bytes_max: start.value_bytes_max,
        began: Instant::now(),
        way: if is_sent_along { Way::SentAlong } else { Way::Undecided },
        head: None,
        held: Vec::new(),
        has_ended: false,
        is_done: false,
    }))
}

struct PieceStager {
    store: Arc<dyn Access>,
    step: u64,
    /// The sink's.
    url: String,
    scratch: PathBuf,
    buffer_bytes_max: usize,
    began: Instant,
    way: Way,
    /// What came before `held` while the way was undecided, and hasn't taken it yet.
    head: Option<Head>,
    held: Vec<u8>,
    has_ended: bool,
    is_done: bool,
}

enum Way {
    Undecided,
    SentAlong,
    Staged(Box<(Object, Sender, blake3::Hasher)>),
}

/// A scratch file of whole records' worth.
struct Head {
    file: File,
    /// Of each that has been written.
    checksums: Vec<u64>,
    /// How many have been read back.
    read: usize,
}

impl PieceStager {
    fn add(&mut self, mut data: Bytes, out: &mut Output) -> Result<()> {
        if matches!(self.way, Way::Staged(_)) {
            return self.pass_on_held(out).and_then(|()| self.pass_on(data, out));
        }
        while !data.is_empty() {
            self.held.extend_from_slice(&data.split_to((RECORD_BYTES - self.held.len()).min(data.len())));
            if self.held.len() == RECORD_BYTES {
                self.pass_on_held(out)?;
            }
        }
        if self.head.as_ref().is_some_and(|head| (head.checksums.len() * RECORD_BYTES) as u64 >= PART_BYTES_MIN) {
            self.way = self.choose_way()?;
        }
        Ok(())
    }

    fn pass_on_held(&mut self, out: &mut Output) -> Result<()> {
        let held = std::mem::take(&mut self.held);
        self.pass_on(held.into(), out)
    }

    fn pass_on(&mut self, data: Bytes, out: &mut Output) -> Result<()> {
        match &mut self.way {
            Way::SentAlong => out.data(record_of_bytes(&data)),
            Way::Staged(staging) => {
                let (_, sender, hasher) = &mut **staging;
                hasher.update(&data);
                sender.add(data)?;
            }
            Way::Undecided => {
                let head = match &mut self.head {
                    Some(head) => head,
                    none => {
                        let file = tempfile::tempfile_in(&self.scratch).cant("write in", &self.scratch)?;
                        none.insert(Head { file, checksums: Vec::new(), read: 0 })
                    }
                };
                write_at(&head.file, (head.checksums.len() * RECORD_BYTES) as u64, &data)
                    .cant("write in", &self.scratch)?;
                head.checksums.push(checksum(&data));
            }
        }
        Ok(())
    }

    fn choose_way(&self) -> Result<Way> {
        let reach = || crate::remote::trial::try_writing(&self.store, &self.url, false);
        let is_wanted = self.began.elapsed() <= FIRST_PART_TIME_MAX && reach().is_ok();
        let question = Question::StagesPiece { object: self.url.clone(), step: self.step, is_wanted };
        if wait(ask(self.store.clone(), question))? == 0 {
            return Ok(Way::SentAlong);
        }
        let (sink, mut sender) = (reach()?, Sender::new(&self.store, self.buffer_bytes_max, &self.scratch)?);
        sender.open(0, hidden_object(&sink, sender.run_id, self.step)?, None);
        Ok(Way::Staged(Box::new((sink, sender, blake3::Hasher::new()))))
    }

    fn has_backlog(&self) -> bool {
        self.head.is_some() && !matches!(self.way, Way::Undecided)
    }

    fn pass_on_some_of_head(&mut self, out: &mut Output) -> Result<()> {
        let Some(head) = &mut self.head else { return Ok(()) };
        let block =
            read_at(&head.file, (head.read * RECORD_BYTES) as u64, RECORD_BYTES).cant("read in", &self.scratch)?;
        if checksum(&block) != head.checksums[head.read] {
            return Err(Fault::Trouble("a scratch file is damaged".into()));
        }
        head.read += 1;
        self.head.take_if(|head| head.read == head.checksums.len());
        self.pass_on(block.into(), out)
    }

    fn finish(&mut self, out: &mut Output) -> Result<()> {
        self.pass_on_held(out)?;
        if let Way::Staged(staging) = &mut self.way {
            let (sink, sender, hasher) = &mut **staging;
            let staged = sender.close().and_then(|()| sender.take_closed())?.remove(0);
            let (hash, content) = (*hasher.finalize().as_bytes(), staged.content);
            let offers = vec![Offer { token: token_of(&hash), staged }];
            wait(ask(self.store.clone(), Question::Offers { bucket: sink.bucket().into(), offers }))?;
            out.data(Locator::Piece { hash, step: self.step, len: content.len, crc: content.crc }.to_record());
        }
        self.is_done = true;
        Ok(())
    }

    fn take(&mut self, input: Input, out: &mut Output) -> Result<()> {
        match input {
            Input::Piece(Piece::Data(data)) => self.add(data, out)?,
            Input::Piece(_) => return offshoot_state::locators::misplaced(),
            Input::Room => self.pass_on_some_of_head(out)?,
            Input::End if matches!(self.way, Way::Undecided) => (self.way, self.has_ended) = (Way::SentAlong, true),
            Input::End => self.has_ended = true,
        }
        if self.has_ended && self.head.is_none() { self.finish(out) } else { Ok(()) }
    }

    fn give_up(&self, fault: Fault) -> Fault {
        let Way::Staged(staging) = &self.way else { return fault };
        super::stage::give_up(&self.store, self.step, &staging.0, fault)
    }
}

impl Treatment for PieceStager {
    fn wants(&self) -> Want {
        match self.is_done {
            true => Want::Nothing,
            false if self.has_backlog() => Want::Room,
            false => Want::Input(0),
        }
    }

    fn step(&mut self, input: Input, out: &mut Output) -> Result<()> {
        self.take(input, out).map_err(|fault| self.give_up(fault))
    }

    fn memory(&self, input_bytes: usize) -> Memory {
        let is_idle = self.held.len() + input_bytes == 0 && !self.has_backlog();
        let held = if is_idle { Memory::default() } else { Memory::held_up_to(self.held.len(), RECORD_BYTES) };
        if let Way::Staged(staging) = &self.way { held + staging.1.memory(input_bytes) } else { held }
    }

    fn shed(&mut self, scratch: &Path) -> Result<()> {
        let Way::Staged(staging) = &mut self.way else { return Ok(()) };
        staging.1.shed(scratch).map_err(|fault| self.give_up(fault))
    }

    fn save(&self) -> Option<Vec<u8>> {
        let holds_nothing = self.head.is_none() && self.held.is_empty() && !matches!(self.way, Way::Staged(_));
        holds_nothing.then(|| encode(&matches!(self.way, Way::SentAlong)))
    }
}
