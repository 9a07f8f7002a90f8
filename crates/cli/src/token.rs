//! Reads tokens, which never go on a command line.

use crate::error::{Error, Result};
use offshoot_orchestrator::{HOST_TOKEN_VARIABLE, TOKEN_VARIABLE};
use std::path::Path;

/// How long a token's file can be read after it has been replaced.
const COVER_CHECK_PERIOD: std::time::Duration = std::time::Duration::from_millis(50);
const STANDARD_INPUT: &str = "-";

/// From the file if there is one, and otherwise from the environment.
pub fn find(file: Option<&Path>, variable: &str) -> Result<Option<String>> {
    let text = match file {
        Some(path) => read(path)
            .map_err(|error| Error::invalid(format!("cannot read the token in `{}`: {error}", path.display())))?,
        None => std::env::var(variable).unwrap_or_default(),
    };
    let text = text.trim_start_matches('\u{feff}').trim();
    let lines = Vec::from_iter(text.lines().map(str::trim).filter(|line| !line.is_empty() && !line.starts_with('#')));
    // A token that stands alone may start like a comment.
    match (if let [token] = lines[..] { token } else { text }, file) {
        ("", Some(path)) => Err(Error::invalid(format!("`{}` should hold a token, but is empty", path.display()))),
        ("", None) => Ok(None),
        (token, _) => Ok(Some(token.to_owned())),
    }
}

/// `-` is standard input, which a supervisor can open for a user who can't.
fn read(path: &Path) -> std::io::Result<String> {
    if path == STANDARD_INPUT { std::io::read_to_string(std::io::stdin()) } else { std::fs::read_to_string(path) }
}

/// Keeps a token that has been read from the commands that this process leads to, as far as the system allows.
pub fn hide(file: Option<&Path>) {
    offshoot_os::keep_to_itself(&[TOKEN_VARIABLE, HOST_TOKEN_VARIABLE]);
    let Some(path) = file.filter(|path| *path != STANDARD_INPUT && path.is_file()).map(Path::to_owned) else { return };
    if offshoot_os::cover_file(&path).is_err() {
        return warn_of_readable(&path);
    }
    std::thread::spawn(move || {
        // A covered file is a device.
        while !path.is_file() || offshoot_os::cover_again(&path).is_ok() || !path.is_file() {
            std::thread::sleep(COVER_CHECK_PERIOD);
        }
        warn_of_readable(&path);
    });
}

fn warn_of_readable(path: &Path) {
    say!(
        "commands here can read `{}`. To stop that, give the file to another user, and have that user pass it to \
         `--token-file -` as standard input",
        path.display()
    );
}

/// `who` is what needs it.
pub fn require(file: Option<&Path>, who: &str) -> Result<String> {
    find(file, TOKEN_VARIABLE)?
        .ok_or_else(|| Error::invalid(format!("{who} needs a token: set {TOKEN_VARIABLE} or give --token-file")))
}
