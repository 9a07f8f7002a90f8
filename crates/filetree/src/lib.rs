//! Between a folder on disk and a `Stream<File>`.
//!
//! Links are never followed, in either direction. Every error names the path that it is about.

mod confine;
mod glob;
mod remove;
mod walk;
mod wildcard;
mod writer;

pub use confine::{check_link, check_relative};
pub use glob::Glob;
pub use remove::remove_tree;
pub use walk::{Walk, open_body};
pub use writer::TreeWriter;

use std::io;

fn shown(path: &[u8]) -> String {
    format!("`{}`", String::from_utf8_lossy(path).replace('\0', "\\0"))
}

/// Keeps the error's kind, by which a full disk is told from other failures.
fn about(path: &[u8], error: io::Error) -> io::Error {
    io::Error::new(error.kind(), format!("{}: {error}", shown(path)))
}

fn refusal(message: String) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidInput, message)
}
