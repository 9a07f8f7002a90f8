//! Who may use the service.

use crate::folder::save_private;
use crate::{Error, Result};
use std::path::Path;

/// In the data folder.
pub const TOKEN_FILE: &str = "token";
/// Where `offshoot submit` looks for its token. Runs don't inherit it.
pub const TOKEN_VARIABLE: &str = "OFFSHOOT_SERVICE_TOKEN";
/// A shorter one could be guessed.
const TOKEN_BYTES_MIN: usize = 16;
const RANDOM_BYTES: usize = 24;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Right {
    Metrics,
    Read,
    Write,
}

/// Kept as hashes, which compare in constant time.
#[derive(Default)]
pub struct Tokens(Vec<(blake3::Hash, Right)>);

impl Tokens {
    pub fn grant(&mut self, right: Right, tokens: &[String]) {
        self.0.extend(tokens.iter().map(|token| (blake3::hash(token.as_bytes()), right)));
    }

    pub fn right_of(&self, token: &str) -> Option<Right> {
        let given = blake3::hash(token.as_bytes());
        self.0.iter().filter(|(known, _)| *known == given).map(|(_, right)| *right).max()
    }
}

pub fn new_token() -> Result<String> {
    crate::random_hex(RANDOM_BYTES)
}

/// Makes a file with a new token, unless there is one.
pub fn ensure_token_file(path: &Path) -> Result {
    if path.exists() { Ok(()) } else { save_private(path, &(new_token()? + "\n")) }
}

/// Gives at least one. Blank lines and those that start with `#` are skipped.
pub fn read_tokens(path: &Path) -> Result<Vec<String>> {
    let wrong = |why: String| Error::Invalid(format!("cannot use the tokens in `{}`: {why}", path.display()));
    let text = std::fs::read_to_string(path).map_err(|error| wrong(error.to_string()))?;
    let lines = text.trim_start_matches('\u{feff}').lines().map(str::trim);
    let tokens: Vec<String> = lines.filter(|line| !line.is_empty() && !line.starts_with('#')).map(From::from).collect();
    let is_sound = |token: &String| token.len() >= TOKEN_BYTES_MIN && token.bytes().all(|byte| byte.is_ascii_graphic());
    if tokens.is_empty() || !tokens.iter().all(is_sound) {
        return Err(wrong(format!("each line needs at least {TOKEN_BYTES_MIN} ASCII characters, and no spaces")));
    }
    Ok(tokens)
}
