//! `_stored` replays what `_store` has kept, and `_follow` does so while that still grows.

use crate::SourceAccess;
use offshoot_state::encoding::{decode_state, encode};
use offshoot_state::error::{Result, fail};
use offshoot_state::staging::Segments;
use offshoot_state::stored_stream::{id, read_piece};
use offshoot_treatment::{Input, Output, Start, Treatment, Want};
use std::sync::Arc;
use std::time::Duration;

/// How often a stream that may grow is looked at. Its commits are several times further apart.
const FOLLOW_PERIOD: Duration = Duration::from_millis(50);

pub fn start(store: &Arc<dyn SourceAccess>, start: Start) -> Result<Box<dyn Treatment>> {
    let (root, id) = (store.root()?, id(start.args[0].as_bytes()));
    let Some(len) = store.stored_len(id)? else {
        return fail(format!("the output of `{}` is wanted before it has been stored", start.args[0].to_text()));
    };
    let offset = decode_state(start.state)?.unwrap_or(0);
    Ok(Box::new(Replay { segments: Segments::new(root, id), offset, len, growing: None }))
}

pub fn follow(store: &Arc<dyn SourceAccess>, start: Start) -> Result<Box<dyn Treatment>> {
    let (id, offset) = (id(start.args[0].as_bytes()), decode_state(start.state)?.unwrap_or(0));
    let segments = Segments::new(store.root()?, id);
    if offset < segments.start()? {
        return Err(crate::tape::dropped("a `live` command"));
    }
    store.root()?.folder.quota.note_followed(id, offset);
    Ok(Box::new(Replay { segments, offset, len: 0, growing: Some((store.clone(), id)) }))
}

struct Replay {
    segments: Segments,
    offset: u64,
    len: u64,
    /// Where to ask for its length, until that is final.
    growing: Option<(Arc<dyn SourceAccess>, u64)>,
}

impl Treatment for Replay {
    fn wants(&self) -> Want {
        if self.offset < self.len || self.growing.is_some() { Want::Room } else { Want::Nothing }
    }

    fn step(&mut self, _input: Input, out: &mut Output) -> Result<()> {
        if let Some((store, id)) = &self.growing {
            let (len, is_whole) = store.stored_so_far(*id)?;
            self.len = len;
            if is_whole {
                self.growing = None;
            } else if self.offset >= len {
                std::thread::sleep(FOLLOW_PERIOD);
            }
        }
        let end = self.len.min(self.offset.saturating_add(out.room() as u64));
        while self.offset < end {
            let (piece, next) = read_piece(&mut self.segments, self.offset)?;
            out.piece(piece);
            self.offset = next;
            if let Some((store, id)) = self.growing.as_ref().filter(|_| next >= end) {
                store.root()?.folder.quota.note_followed(*id, next);
            }
        }
        Ok(())
    }

    fn save(&self) -> Option<Vec<u8>> {
        Some(encode(&self.offset))
    }
}
