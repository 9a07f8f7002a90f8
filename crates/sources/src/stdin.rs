//! `stdin`: reads the copy that the intake has made durable.

use crate::SourceAccess;
use crate::intake::{Arrival, Intake};
use crate::tape::Tape;
use offshoot_state::encoding::{decode_state, encode};
use offshoot_state::error::Result;
use offshoot_treatment::{Fault, Input, Output, Start, Treatment, Want};
use std::sync::Arc;

pub fn start(store: &Arc<dyn SourceAccess>, start: Start) -> Result<Box<dyn Treatment>> {
    let root = store.root()?;
    let log = store.stdin().log(root)?;
    let offset = decode_state(start.state)?.unwrap_or(Intake::FIRST_OFFSET);
    if offset > log.len().max(Intake::FIRST_OFFSET) {
        return Err(Fault::StaleState);
    }
    Ok(Box::new(Stdin { intake: store.stdin().clone(), log, offset, is_done: false }))
}

struct Stdin {
    intake: Arc<Intake>,
    log: Arc<Tape>,
    /// Of the next frame in the log.
    offset: u64,
    is_done: bool,
}

impl Treatment for Stdin {
    fn wants(&self) -> Want {
        if self.is_done { Want::Nothing } else { Want::Room }
    }

    fn step(&mut self, _input: Input, out: &mut Output) -> Result<()> {
        let start = self.offset;
        while !self.is_done && self.offset - start < out.room() as u64 {
            match self.intake.next(&self.log, self.offset, self.offset == start)? {
                Arrival::Data(data, next) => {
                    out.data(data);
                    self.offset = next;
                }
                Arrival::NothingYet => break,
                Arrival::End => self.is_done = true,
            }
        }
        Ok(())
    }

    fn save(&self) -> Option<Vec<u8>> {
        Some(encode(&self.offset))
    }
}
