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

/// What the lines of a file start with.
#[derive(Clone, Copy)]
enum Listing {
    Tokens,
    /// Names that a [proxy](crate::sign_in) vouches for. In all else, a user is like a token of that name.
    Users,
}

/// One line of a file of tokens or of users.
struct Line<'a> {
    hash: blake3::Hash,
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
    /// The last answer of [`Self::writers`].
    writers: Mutex<(Vec<Known>, Known)>,
}

struct TokenFile {
    path: PathBuf,
    listing: Listing,
    right: Right,
    /// As it was before it was read.
    identity: Option<FileIdentity>,
    known: Known,
}

impl Tokens {
    pub fn grant(&mut self, right: Right, token: &str) {
        Arc::make_mut(&mut self.fixed)
            .push(Line { hash: blake3::hash(token.as_bytes()), name: None, team: None }.listed(right));
    }

    /// The file must be sound now. It is read again whenever it has changed.
    pub fn grant_file(&mut self, right: Right, path: &Path) -> Result {
        read_tokens(path)?;
        self.add_file(right, path, Listing::Tokens);
        Ok(())
    }

    /// The same for users. It may have none.
    pub fn grant_users(&mut self, right: Right, path: &Path) -> Result {
        let wrong = |why: String| Error::Invalid(format!("cannot use the users in `{}`: {why}", path.display()));
        let text = std::fs::read_to_string(path).map_err(|error| wrong(error.to_string()))?;
        lines(&text, Listing::Users).try_for_each(|line| line.map(drop)).map_err(wrong)?;
        self.add_file(right, path, Listing::Users);
        Ok(())
    }

    fn add_file(&mut self, right: Right, path: &Path, listing: Listing) {
        let (path, known) = (path.into(), Known::default());
        self.files.push(Mutex::new(TokenFile { path, listing, right, identity: None, known }));
    }

    pub fn find(&self, token: &str) -> Option<Listed> {
        self.find_hash(blake3::hash(token.as_bytes()))
    }

    pub fn find_user(&self, name: &str) -> Option<Listed> {
        self.find_hash(hash_of_user(name))
    }

    fn find_hash(&self, given: blake3::Hash) -> Option<Listed> {
        let find = |known: &Known| known.iter().find(|listed| listed.hash == given).cloned();
        let listed = self.files.iter().filter_map(|file| find(file.lock().current()));
        listed.chain(find(&self.fixed)).max_by_key(|listed| listed.right)
    }

    /// Those that may submit. It is the same allocation until a file changes.
    pub fn writers(&self) -> Known {
        let (parts, all) = &mut *self.writers.lock();
        let files = self.files.iter().map(Mutex::lock).filter(|file| file.right == Right::Write);
        let current = Vec::from_iter(files.map(|mut file| file.current().clone()));
        if !current.iter().map(Arc::as_ptr).eq(parts.iter().map(Arc::as_ptr)) {
            *all = Arc::new(current.iter().flat_map(|part| part.iter().cloned()).collect());
            *parts = current;
        }
        all.clone()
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
            let sound = lines(&text, self.listing).filter_map(|line| line.inspect_err(|why| complain(why)).ok());
            self.known = Arc::new(sound.map(|line| line.listed(self.right)).collect());
        }
        &self.known
    }
}

impl Line<'_> {
    fn listed(&self, right: Right) -> Listed {
        let hash = self.hash;
        let name = self.name.map_or_else(|| default_name(&hash.to_hex()), String::from);
        Listed { hash, right, name, team: self.team.map(String::from) }
    }
}

pub fn default_name(hash: &str) -> String {
    format!("token-{hash:.8}")
}

/// No token has such a hash, so a user's name is of no use as one.
fn hash_of_user(name: &str) -> blake3::Hash {
    blake3::derive_key("offshoot user 1", name.as_bytes()).into()
}

/// Of each line that has any, with its number. A word that starts with `#` begins a comment.
fn words(text: &str) -> impl Iterator<Item = (Vec<&str>, usize)> {
    let lines = text.trim_start_matches('\u{feff}').lines();
    let lines = lines.map(|line| Vec::from_iter(line.split_whitespace().take_while(|word| !word.starts_with('#'))));
    lines.zip(1..).filter(|(words, _)| !words.is_empty())
}

/// Each line is `TOKEN [NAME [TEAM]]`, or `USER [TEAM]`.
fn lines(text: &str, listing: Listing) -> impl Iterator<Item = Result<Line<'_>, String>> {
    words(text).map(move |(words, number)| {
        let (first, second, third) = (words[0], words.get(1).copied(), words.get(2).copied());
        match listing {
            Listing::Users if third.is_some() => Err(format!("line {number} has more than a user and a team")),
            Listing::Users => Ok(Line { hash: hash_of_user(first), name: Some(first), team: second }),
            Listing::Tokens if first.len() < TOKEN_BYTES_MIN || !first.bytes().all(|byte| byte.is_ascii_graphic()) => {
                Err(format!("line {number} must start with a token of at least {TOKEN_BYTES_MIN} ASCII characters"))
            }
            Listing::Tokens if words.len() > 3 => {
                Err(format!("line {number} has more than a token, a name and a team"))
            }
            Listing::Tokens => Ok(Line { hash: blake3::hash(first.as_bytes()), name: second, team: third }),
        }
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
    lines(&text, Listing::Tokens).try_for_each(|line| line.map(drop)).map_err(wrong)?;
    let tokens = Vec::from_iter(words(&text).map(|(words, _)| words[0].to_owned()));
    if tokens.is_empty() { Err(wrong("it has none".into())) } else { Ok(tokens) }
}
