//! From text to a tree. The parser always gives a tree, and reports what it had to skip.

pub mod ast;
mod expressions;
mod items;
pub mod lexer;
mod parser;

pub use items::{parse_file, parse_signature};
pub use parser::KEYWORDS;
