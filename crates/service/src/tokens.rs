//! Who may use the service.

use crate::folder::save_private;
use crate::{Error, Result};
use offshoot_os::FileIdentity;
use parking_lot::Mutex;
use std::fmt::Display;
use std::path::{Path, PathBuf};
use std::sync::Arc;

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

/// Whom a token was given to.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Holder {
    pub right: Right,
    pub name: String,
    pub team: String,
    /// Tells apart tokens that have one name.
    pub hash: blake3::Hash,
}

/// One line of a file of tokens.
struct Line<'a> {
    token: &'a str,
    name: Option<&'a str>,
    team: Option<&'a str>,
}

/// What a token's own line says of its holder.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Listed {
    /// Hashes compare in constant time.
    hash: blake3::Hash,
    pub right: Right,
    pub name: String,
    pub team: Option<String>,
}

pub type Known = Arc<Vec<Listed>>;

#[derive(Default)]
pub struct Tokens {
    fixed: Known,
    files: Vec<Mutex<TokenFile>>,
}

struct TokenFile {
    path: PathBuf,
    right: Right,
    /// As it was before it was read.
    identity: Option<FileIdentity>,
    known: Known,
}

impl Tokens {
    pub fn grant(&mut self, right: Right, token: &str) {
        Arc::make_mut(&mut self.fixed).push(Line { token, name: None, team: None }.listed(right));
    }

    /// The file must be sound now. It is read again whenever it has changed.
    pub fn grant_file(&mut self, right: Right, path: &Path) -> Result {
        read_tokens(path)?;
        self.files.push(Mutex::new(TokenFile { path: path.into(), right, identity: None, known: Known::default() }));
        Ok(())
    }

    pub fn find(&self, token: &str) -> Option<Listed> {
        let given = blake3::hash(token.as_bytes());
        let find = |known: &Known| known.iter().find(|listed| listed.hash == given).cloned();
        let listed = self.files.iter().filter_map(|file| find(file.lock().current()));
        listed.chain(find(&self.fixed)).max_by_key(|listed| listed.right)
    }

    /// Those that may submit.
    pub fn writers(&self) -> Known {
        let file = self.files.iter().map(Mutex::lock).find(|file| file.right == Right::Write);
        file.map(|mut file| file.current().clone()).unwrap_or_default()
    }
}

impl From<Listed> for Holder {
    /// A token with no team is one by itself.
    fn from(Listed { right, name, team, hash }: Listed) -> Self {
        Self { right, team: team.unwrap_or_else(|| name.clone()), name, hash }
    }
}

impl TokenFile {
    /// A mistake in one line neither locks the others out, nor keeps a token that was removed.
    fn current(&mut self) -> &Known {
        let identity = self.path.metadata().ok().map(|file| offshoot_os::file_identity(&file));
        if identity != self.identity {
            let complain = |why: &dyn Display| log!("cannot use all the tokens in `{}`: {why}", self.path.display());
            let text = std::fs::read_to_string(&self.path).inspect_err(|error| complain(error));
            self.identity = identity.filter(|_| text.is_ok());
            let text = text.unwrap_or_default();
            let sound = lines(&text).filter_map(|line| line.inspect_err(|why| complain(why)).ok());
            self.known = Arc::new(sound.map(|line| line.listed(self.right)).collect());
        }
        &self.known
    }
}

impl Line<'_> {
    fn listed(&self, right: Right) -> Listed {
        let hash = blake3::hash(self.token.as_bytes());
        let name = self.name.map_or_else(|| default_name(&hash.to_hex()), String::from);
        Listed { hash, right, name, team: self.team.map(String::from) }
    }
}

pub fn default_name(hash: &str) -> String {
    format!("token-{hash:.8}")
}

/// Each line is `TOKEN [NAME [TEAM]]`. A word that starts with `#` begins a comment.
fn lines(text: &str) -> impl Iterator<Item = Result<Line<'_>, String>> {
    text.trim_start_matches('\u{feff}').lines().zip(1..).filter_map(|(line, number)| {
        let mut words = line.split_whitespace().take_while(|word| !word.starts_with('#'));
        let (token, name, team) = (words.next()?, words.next(), words.next());
        Some(if token.len() < TOKEN_BYTES_MIN || !token.bytes().all(|byte| byte.is_ascii_graphic()) {
            Err(format!("line {number} must start with a token of at least {TOKEN_BYTES_MIN} ASCII characters"))
        } else if words.next().is_some() {
            Err(format!("line {number} has more than a token, a name and a team"))
        } else {
            Ok(Line { token, name, team })
        })
    })
}

pub fn new_token() -> Result<String> {
    crate::random_hex(RANDOM_BYTES)
}

/// Makes a file with a new token, unless there is one.
pub fn ensure_token_file(path: &Path) -> Result {
    if path.exists() { Ok(()) } else { save_private(path, &(new_token()? + "\n")) }
}

/// Gives at least one.
pub fn read_tokens(path: &Path) -> Result<Vec<String>> {
    let wrong = |why: String| Error::Invalid(format!("cannot use the tokens in `{}`: {why}", path.display()));
    let text = std::fs::read_to_string(path).map_err(|error| wrong(error.to_string()))?;
    let tokens: Vec<String> =
        lines(&text).map(|line| Ok(line?.token.into())).collect::<Result<_, _>>().map_err(wrong)?;
    if tokens.is_empty() { Err(wrong("it has none".into())) } else { Ok(tokens) }
}
