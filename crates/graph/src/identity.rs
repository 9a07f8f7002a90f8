//! How the value of `identity(audience)` gets to an attempt.

use bytes::Bytes;

/// How the place of such a secret starts. The audience follows. By itself, it is the place of the run's [`Ticket`].
pub const PLACE: &str = "identity:";

/// How the header of each token starts, by which a mask knows one that it wasn't told of.
pub const HEADER_START: &str = r#"{"alg":"RS256","kid":""#;

/// The length of the secret by which a run knows its tokens' claims.
pub const MARK_BYTES: usize = 64;

/// What an engine needs to get a token from the run's service.
pub struct Ticket {
    pub url: String,
    pub password: String,
}

impl Ticket {
    /// In hex, or else the masking of a secret's parts would hide the service's address in logs.
    pub fn to_text(&self) -> String {
        format!("{} {}", self.password, self.url).bytes().map(|byte| format!("{byte:02x}")).collect()
    }

    pub fn is_one(secret: &[u8]) -> bool {
        Self::of_request(&request(secret, b"")).is_some_and(|(ticket, _)| ticket.url.starts_with("http"))
    }

    /// Reads a [`request`], and also gives its audience.
    pub fn of_request(request: &[u8]) -> Option<(Self, &str)> {
        let (digits, audience) = str::from_utf8(request).ok()?.split_once(' ')?;
        let bytes = (0..digits.len()).step_by(2).map(|at| u8::from_str_radix(digits.get(at..at + 2)?, 16).ok());
        let text = String::from_utf8(bytes.collect::<Option<_>>()?).ok()?;
        text.split_once(' ').map(|(password, url)| (Self { url: url.into(), password: password.into() }, audience))
    }
}

/// If this is the place of an identity.
pub fn audience(place: &[u8]) -> Option<&[u8]> {
    place.strip_prefix(PLACE.as_bytes())
}

/// What stands for a token in a command's `env` until its attempt starts.
pub fn request(ticket: &[u8], audience: &[u8]) -> Bytes {
    [ticket, b" ", audience].concat().into()
}
