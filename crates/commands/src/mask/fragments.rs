//! The runs of bytes by which a part of a secret is known, when other text has come between it and the rest.

use super::forms::in_base64;
use bytes::Bytes;

/// Shorter ones turn up in other text by chance.
pub const FRAGMENT_BYTES: usize = 8;
/// In a URL or a file, shorter words are those of its format, such as `https` or `BEGIN`.
pub const TOKEN_BYTES_MIN: usize = 16;

/// In order.
pub struct Fragments(Vec<[u8; FRAGMENT_BYTES]>);

impl Fragments {
    pub fn new(secrets: &[Bytes]) -> Self {
        let words = secrets.iter().flat_map(|secret| secret_words(secret));
        let encoded = Vec::from_iter(words.clone().filter(|word| word.len() >= FRAGMENT_BYTES).flat_map(in_base64));
        let words = words.chain(encoded.iter().map(Vec::as_slice));
        let mut all = Vec::from_iter(words.flat_map(|word| word.array_windows().copied()));
        all.sort_unstable();
        all.dedup();
        Self(all)
    }

    pub fn iter(&self) -> impl Iterator<Item = &[u8; FRAGMENT_BYTES]> {
        self.0.iter()
    }

    /// Whether `text` starts with one, or is the start of one.
    pub fn fit(&self, text: &[u8]) -> bool {
        let start = &text[..text.len().min(FRAGMENT_BYTES)];
        self.0.binary_search_by(|fragment| fragment[..start.len()].cmp(start)).is_ok()
    }
}

pub fn secret_words(secret: &[u8]) -> Vec<&[u8]> {
    let has_format = secret.contains(&b'\n') || secret.starts_with(b"{") || secret.windows(3).any(|it| it == b"://");
    let tokens = secret.split(|byte| !byte.is_ascii_alphanumeric() && !b"+/_-".contains(byte));
    if has_format { tokens.filter(|token| token.len() >= TOKEN_BYTES_MIN).collect() } else { vec![secret] }
}
