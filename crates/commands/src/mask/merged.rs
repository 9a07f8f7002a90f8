//! Hides secrets in a log, where a piece of one stream can come between two pieces of another.

use super::{Mask, SecretForms};
use bytes::Bytes;
use std::sync::Arc;

const INTERRUPTED_MAX: usize = 8;

pub struct MergedMask {
    current: Mask,
    /// Each stopped in the middle of a possible secret, and has given out all that it held.
    interrupted: Vec<Mask>,
}

impl MergedMask {
    pub fn new(forms: Arc<SecretForms>) -> Self {
        Self { current: Mask::new(forms), interrupted: Vec::new() }
    }

    /// As [`Mask::pass`]. All of `piece` is from one stream.
    pub fn pass(&mut self, piece: Bytes) -> Bytes {
        if !self.is_open() || self.current.goes_on_with(&piece) {
            return self.current.pass(piece);
        }
        let next = match self.interrupted.iter().position(|mask| mask.goes_on_with(&piece)) {
            Some(index) => self.interrupted.remove(index),
            None => Mask::new(self.current.forms.clone()),
        };
        let mut last = std::mem::replace(&mut self.current, next);
        let held = last.flush();
        last.hiding = false;
        self.interrupted.extend(last.is_open().then_some(last));
        // The longer a start is, the less likely it is chance.
        self.interrupted.sort_by_key(|mask| std::cmp::Reverse(mask.open.len()));
        self.interrupted.truncate(INTERRUPTED_MAX);
        [held, self.current.pass(piece)].concat().into()
    }

    /// As [`Mask::flush`].
    pub fn flush(&mut self) -> Bytes {
        self.current.flush()
    }

    /// As [`Mask::is_open`].
    pub fn is_open(&self) -> bool {
        self.current.is_open() || !self.interrupted.is_empty()
    }
}

#[test]
fn a_secret_is_hidden_on_both_sides_of_another_stream() {
    const SECRET: &str = "k9Xw2-Lp7Qz";
    for cut in 4..SECRET.len() {
        let mut mask = MergedMask::new(Arc::new(SecretForms::new(&[SECRET.into()])));
        let pieces = [format!("<{}", &SECRET[..cut]), "one\n".into(), "two\n".into(), format!("{}>", &SECRET[cut..])];
        assert_eq!(pieces.map(|piece| mask.pass(piece.into())).concat(), b"<***one\ntwo\n***>", "{cut}");
    }
}
