//! Reads the text of an `sh`, for the compiler that refuses a few forms and for the runner that makes the rest strict.
//!
//! It goes by grammar alone, and never guesses what a program does. See `journal/rule-scripts.md`.

mod calls;
mod outline;
mod refusals;
mod scan;

pub use calls::{DIRECT_SIGNS, signals_jobs};
pub use outline::{Inclusion, Outline, Output, Pipeline, Writer};
pub use refusals::{Refusal, refusal};
pub use scan::{Stop, is_lone_input, outline, outline_with, starts_with_inclusion};

/// How often the word is in the text.
pub fn has(text: &[u8], word: &str) -> usize {
    text.windows(word.len()).filter(|it| *it == word.as_bytes()).count()
}

/// Counted from 1, as in bash's own messages.
pub fn line_of(text: &[u8], at: usize) -> usize {
    has(&text[..at], "\n") + 1
}
