//! Reads tokens, which never go on a command line.

use crate::error::{Error, Result};
use offshoot_orchestrator::{HOST_TOKEN_VARIABLE, TOKEN_VARIABLE};
use offshoot_storage::confinement::destination;
use std::path::{Path, PathBuf};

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
/// The folders that it has `in_use` may not be there yet. It has `exposed` ones only if its commands have sandboxes.
pub fn hide(file: Option<&Path>, in_use: &[PathBuf], exposed: Option<&[PathBuf]>) -> Result {
    offshoot_os::keep_to_itself(&[TOKEN_VARIABLE, HOST_TOKEN_VARIABLE]);
    let Some(path) = file.filter(|path| *path != STANDARD_INPUT && path.is_file()) else { return Ok(()) };
    // A later cover wouldn't reach a sandbox that is running.
    if exposed.zip(path.canonicalize().ok()).is_some_and(|(it, place)| offshoot_commands::sandboxes_see(&place, it)) {
        return Err(Error::invalid(format!(
            "`{}` is in a folder that sandboxes see, so commands here could read the token that replaces it. Move it out of \
             that, such as to `/etc/offshoot/keys`",
            path.display()
        )));
    }
    match own_folder(path, in_use) {
        Some(folder) if offshoot_os::cover_folder(&folder).is_ok() => {}
        None if offshoot_os::is_root_on_linux() => {
            return Err(Error::invalid(format!(
                "`{0}` shares its folder, or is a link, so commands here could read the token that replaces it. Give it a \
                 folder that has no other use, or pass it as standard input: --token-file - < {0}",
                path.display()
            )));
        }
        _ => warn_of_readable(path),
    }
    Ok(())
}

/// The name of a file's folder, if it has no other use. Only a folder's cover outlasts the file's replacement.
fn own_folder(file: &Path, in_use: &[PathBuf]) -> Option<PathBuf> {
    let real = |path: &Path| std::path::absolute(path).map(|path| destination(&path)).ok();
    let name = std::path::absolute(file).ok()?.parent()?.to_owned();
    let folder = real(&name)?;
    let mut needed = in_use.iter().cloned().chain([".".into(), std::env::temp_dir()]).chain(std::env::home_dir());
    let is_needed = needed.any(|path| real(&path).is_none_or(|path| path.starts_with(&folder)));
    (!is_needed && !file.is_symlink() && folder.read_dir().ok()?.count() == 1).then_some(name)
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
