//! Reads tokens, which never go on a command line.

use crate::error::{Error, Result};
use offshoot_orchestrator::TOKEN_VARIABLE;
use std::path::Path;

/// From the file if there is one, and otherwise from the environment.
pub fn find(file: Option<&Path>, variable: &str) -> Result<Option<String>> {
    let text = match file {
        Some(path) => std::fs::read_to_string(path)
            .map_err(|error| Error::invalid(format!("cannot read the token in `{}`: {error}", path.display())))?,
        None => std::env::var(variable).unwrap_or_default(),
    };
    match (text.trim_start_matches('\u{feff}').trim(), file) {
        ("", Some(path)) => Err(Error::invalid(format!("`{}` should hold a token, but is empty", path.display()))),
        ("", None) => Ok(None),
        (token, _) => Ok(Some(token.to_owned())),
    }
}

/// `who` is what needs it.
pub fn require(file: Option<&Path>, who: &str) -> Result<String> {
    find(file, TOKEN_VARIABLE)?
        .ok_or_else(|| Error::invalid(format!("{who} needs a token: set {TOKEN_VARIABLE} or give --token-file")))
}
