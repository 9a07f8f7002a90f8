//! Where a source, a sink or a state folder is. The compiler, the planner and storage all ask here.

use std::fmt;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Location<'a> {
    /// On the root's machine.
    Path(&'a [u8]),
    Object(ObjectUrl),
    /// An `https://` or `http://` URL, whose password or query may be a secret.
    Web(&'a str),
}

/// An object, a prefix that stands for a folder, or a glob.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ObjectUrl {
    pub bucket: String,
    /// As in a path, several `/` in a row are one. It may end in `/`, and never starts with one.
    pub key: String,
}

#[derive(PartialEq)]
enum Scheme {
    S3,
    Web,
}

impl<'a> Location<'a> {
    pub fn parse(text: &'a [u8]) -> Result<Self, String> {
        let Some((scheme, rest)) = split_scheme(text)? else { return check_path(text).map(|()| Self::Path(text)) };
        match scheme {
            Scheme::S3 => ObjectUrl::parse(rest)
                .map(Self::Object)
                .ok_or_else(|| format!("`{}` must be `s3://BUCKET/KEY`, in UTF-8", String::from_utf8_lossy(text))),
            Scheme::Web => str::from_utf8(text).map(Self::Web).map_err(|_| "a URL must be in UTF-8".into()),
        }
    }

    /// Fails if no location starts like this.
    pub fn check_start(start: &[u8]) -> Result<(), String> {
        split_scheme(start).map(drop)
    }

    /// Whether the text is an `s3://` URL.
    pub fn is_object(text: &[u8]) -> bool {
        matches!(Location::parse(text), Ok(Location::Object(_)))
    }

    /// Whether a source or sink with this text works on any engine.
    pub fn is_remote(text: &[u8]) -> bool {
        matches!(Location::parse(text), Ok(Location::Object(_) | Location::Web(_)))
    }
}

/// Tools that tidy paths make `s3:/bucket` of `s3://bucket`, and a pasted URL may come with a blank.
fn check_path(text: &[u8]) -> Result<(), String> {
    let start = text.utf8_chunks().next().map_or("", |chunk| chunk.valid());
    if split_scheme(start.trim_start_matches(|it: char| it.is_whitespace() || it == '\u{feff}').as_bytes()) != Ok(None)
    {
        // The rest may hold a password.
        return Err("a URL has a blank before it. Remove that, or start with `./` for a path of that name".into());
    }
    let is_start = |start: &&str| text.get(..start.len()).is_some_and(|own| own.eq_ignore_ascii_case(start.as_bytes()));
    match ["s3:/", "https:/", "http:/"].into_iter().find(is_start) {
        Some(start) => {
            Err(format!("`{start}` lacks a `/`. Write `{start}/`, or `./{start}` for a folder of that name"))
        }
        None => Ok(()),
    }
}

/// One letter before `://` is a drive on Windows.
fn split_scheme(text: &[u8]) -> Result<Option<(Scheme, &[u8])>, String> {
    let len = text.iter().take_while(|byte| byte.is_ascii_alphanumeric() || b"+-.".contains(byte)).count();
    let Some(rest) = text[len..].strip_prefix(b"://").filter(|_| len > 1 && text[0].is_ascii_alphabetic()) else {
        return Ok(None);
    };
    match &*String::from_utf8_lossy(&text[..len]).to_ascii_lowercase() {
        "s3" => Ok(Some((Scheme::S3, rest))),
        "https" | "http" => Ok(Some((Scheme::Web, rest))),
        // The rest may hold a password.
        other => Err(format!("`{other}://` isn't supported. Use a path, `s3://BUCKET/KEY` or, to read, `https://`")),
    }
}

impl ObjectUrl {
    fn parse(rest: &[u8]) -> Option<Self> {
        let rest = str::from_utf8(rest).ok()?;
        let (bucket, path) = rest.split_once('/').unwrap_or((rest, ""));
        let is_bucket = bucket.starts_with(|first: char| first.is_ascii_alphanumeric())
            && bucket.bytes().all(|byte| byte.is_ascii_alphanumeric() || b".-_".contains(&byte));
        let key = path.split_inclusive('/').filter(|part| *part != "/").collect();
        is_bucket.then(|| Self { bucket: bucket.into(), key })
    }
}

impl fmt::Display for ObjectUrl {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(out, "s3://{}/{}", self.bucket, self.key)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_scheme_at_the_very_start_makes_a_url() {
        for path in ["", "out", "./gs://x", "a/b://c", "C://data", "notes:/x", "1s://x", "s3:bucket"] {
            assert_eq!(Location::parse(path.as_bytes()), Ok(Location::Path(path.as_bytes())));
        }
        for url in ["http://host/a", "HTTPS://host/a//b"] {
            assert_eq!(Location::parse(url.as_bytes()), Ok(Location::Web(url)));
        }
    }

    #[test]
    fn other_schemes_are_refused_without_quoting_a_password() {
        for url in ["gs://bucket/f", "file:///tmp/x", "git+ssh://me:hunter2@host/x", "s3a://bucket"] {
            let why = Location::parse(url.as_bytes()).unwrap_err();
            assert!(why.contains("isn't supported") && !why.contains("hunter2"), "{why}");
        }
        assert!(Location::parse(b"s3://a@b/key").is_err() && Location::parse(b"s3:///key").is_err());
        assert!(Location::parse(b"s3:/bucket/key").unwrap_err().contains("`s3://`"));
    }

    #[test]
    fn a_url_after_a_blank_is_no_path_and_is_not_quoted() {
        for text in
            [" https://me:hunter2@host/x", "\ts3://bucket/key", "\u{feff}http://host/?key=hunter2", "\u{a0} gs://b"]
        {
            let why = Location::parse(text.as_bytes()).unwrap_err();
            assert!(why.contains("blank") && !why.contains("hunter2"), "{why}");
        }
        assert_eq!(Location::parse(b" notes"), Ok(Location::Path(b" notes")));
    }

    #[test]
    fn slashes_in_a_row_are_one() {
        for (url, key) in [("s3://b", ""), ("s3://b//", ""), ("S3://b//dir//a", "dir/a"), ("s3://b/dir//", "dir/")] {
            let expected = ObjectUrl { bucket: "b".into(), key: key.into() };
            assert_eq!(Location::parse(url.as_bytes()), Ok(Location::Object(expected)));
        }
    }
}
