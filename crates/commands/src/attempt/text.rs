//! Searches and checks a text that may be in a file, with only a window of it in memory.

use serde::de::IgnoredAny;
use serde_json::Deserializer;
use std::borrow::Cow;
use std::fs::File;
use std::io::{self, BufReader, Read};
use std::ops::Range;

const WINDOW_BYTES: usize = 64 << 10;
/// What is offered at a time, unless the text ends sooner. It is more than a character, or anything that is searched for.
const AHEAD_BYTES_MIN: usize = 256;

/// An inner error says that it isn't JSON.
pub type Parsed<T> = io::Result<serde_json::Result<T>>;

pub struct Text<'a> {
    file: Option<&'a File>,
    len: usize,
    window_start: usize,
    window: Cow<'a, [u8]>,
}

impl<'a> Text<'a> {
    pub fn held(bytes: &'a [u8]) -> Self {
        Self { file: None, len: bytes.len(), window_start: 0, window: bytes.into() }
    }

    pub fn stored(file: &'a File, len: usize) -> Self {
        Self { file: Some(file), len, window_start: 0, window: Cow::default() }
    }

    pub fn len(&self) -> usize {
        self.len
    }

    /// The first bytes of a range.
    fn ahead(&mut self, Range { start, end }: Range<usize>) -> io::Result<&[u8]> {
        let window_end = self.window_start + self.window.len();
        let is_outside = start < self.window_start || end.min(start + AHEAD_BYTES_MIN) > window_end;
        if let Some(file) = self.file.filter(|_| is_outside) {
            let length = WINDOW_BYTES.min(self.len - start);
            (self.window_start, self.window) = (start, offshoot_os::read_at(file, start as u64, length)?.into());
            if self.window.len() < length {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
        }
        Ok(&self.window[start - self.window_start..self.window.len().min(end - self.window_start)])
    }

    /// The range must be short.
    pub fn bytes(&mut self, range: Range<usize>) -> io::Result<Vec<u8>> {
        let mut bytes = Vec::new();
        Cursor { text: self, range }.read_to_end(&mut bytes).map(|_| bytes)
    }

    /// The first such byte from `at` on, with its offset.
    pub fn find(&mut self, mut at: usize, fits: impl Fn(u8) -> bool) -> io::Result<Option<(usize, u8)>> {
        while at < self.len {
            let bytes = self.ahead(at..self.len)?;
            match bytes.iter().position(|&byte| fits(byte)) {
                Some(found) => return Ok(Some((at + found, bytes[found]))),
                None => at += bytes.len(),
            }
        }
        Ok(None)
    }

    pub fn contains(&mut self, mut range: Range<usize>, word: &[u8]) -> io::Result<bool> {
        loop {
            let bytes = self.ahead(range.clone())?;
            let is_there = memchr::memmem::find(bytes, word).is_some();
            if is_there || bytes.len() == range.len() {
                return Ok(is_there);
            }
            range.start += bytes.len() - word.len();
        }
    }

    pub fn is_utf8(&mut self, mut range: Range<usize>) -> io::Result<bool> {
        while !range.is_empty() {
            let bytes = self.ahead(range.clone())?;
            range.start += match str::from_utf8(bytes) {
                Ok(_) => bytes.len(),
                Err(error) if error.valid_up_to() > 0 => error.valid_up_to(),
                Err(_) => return Ok(false),
            };
        }
        Ok(true)
    }

    /// Whether all that follows `at` is one JSON value.
    pub fn check_json(&mut self, at: usize) -> Parsed<()> {
        let checked = match self.file {
            None => serde_json::from_slice(&self.window[at..]),
            Some(_) => serde_json::from_reader(self.reader(at)),
        };
        part_errors(checked.map(|IgnoredAny| ()))
    }

    /// Where the JSON value that starts at `at` ends.
    pub fn end_of_value(&mut self, at: usize) -> Parsed<usize> {
        fn length<'de>(source: impl serde_json::de::Read<'de>) -> serde_json::Result<usize> {
            let mut values = Deserializer::new(source).into_iter::<IgnoredAny>();
            values.next().transpose().map(|_| values.byte_offset())
        }
        let length = match self.file {
            None => length(serde_json::de::SliceRead::new(&self.window[at..])),
            Some(_) => length(serde_json::de::IoRead::new(self.reader(at))),
        };
        part_errors(length.map(|length| at + length))
    }

    fn reader(&mut self, at: usize) -> impl Read {
        BufReader::with_capacity(AHEAD_BYTES_MIN, Cursor { range: at..self.len, text: self })
    }
}

fn part_errors<T>(result: serde_json::Result<T>) -> Parsed<T> {
    match result {
        Err(error) if error.is_io() => Err(error.into()),
        other => Ok(other),
    }
}

struct Cursor<'t, 'a> {
    text: &'t mut Text<'a>,
    range: Range<usize>,
}

impl Read for Cursor<'_, '_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.text.ahead(self.range.clone())?.read(buffer).inspect(|count| self.range.start += count)
    }
}
