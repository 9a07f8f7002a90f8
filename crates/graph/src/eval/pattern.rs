//! Functions that take a regular expression. Matching is linear in the text, whatever the pattern.
//!
//! A pattern matches characters, and a byte that isn't UTF-8 counts as one. The library would stop at such a byte, so
//! each is first replaced by a *stand-in*, from the end of the last plane for private use.

use super::call::Arguments;
use super::{Buffer, Maker, Outcome, View, failed, format};
use crate::Function;
use regex::bytes::{Captures, Regex, RegexBuilder};
use std::sync::OnceLock;

/// Added to a byte from 0x80 on, it gives the byte's stand-in.
const STAND_IN_BASE: u32 = 0x10_FF00;

/// The library doesn't say how large a compiled pattern is, but it stops as soon as one passes a limit.
const SIZES_BYTES: [usize; 5] = [64 << 10, 256 << 10, 1 << 20, 5 << 19, 5 << 20];
const BYTES_MAX: usize = 10 << 20;

pub(super) struct Pattern {
    regex: Regex,
    /// Whether it asks for single bytes itself, with `(?-u)`.
    wants_bytes: OnceLock<bool>,
}

impl Pattern {
    pub fn compile(pattern: &[u8]) -> Outcome<Self> {
        Self::compile_within(pattern, BYTES_MAX)
    }

    /// Also gives about how many bytes it takes.
    pub fn compile_and_measure(pattern: &[u8]) -> Outcome<(Self, usize)> {
        let mut tries = SIZES_BYTES.into_iter().map(|bytes| Ok((Self::compile_within(pattern, bytes)?, bytes)));
        tries.find(Result::is_ok).unwrap_or_else(|| Ok((Self::compile(pattern)?, BYTES_MAX)))
    }

    fn compile_within(pattern: &[u8], bytes_max: usize) -> Outcome<Self> {
        let refuse =
            |reason| failed(format!("{} isn't a regular expression: {reason}", format::excerpt(View::String(pattern))));
        let text = str::from_utf8(pattern).map_or_else(|_| with_stand_ins(pattern), String::from);
        let regex = RegexBuilder::new(&text).size_limit(bytes_max).build().map_err(refuse)?;
        Ok(Self { regex, wants_bytes: OnceLock::new() })
    }

    fn wants_bytes(&self) -> bool {
        *self.wants_bytes.get_or_init(|| regex::Regex::new(self.regex.as_str()).is_err())
    }

    pub fn call<'a>(&self, function: Function, args: Arguments<'_, 'a>, maker: Maker<'a>) -> Outcome<View<'a>> {
        let text = args[0].as_bytes();
        let to = if function == Function::ReplaceMatches { args[2].as_bytes() } else { b"" };
        if text.is_ascii() || str::from_utf8(text).is_ok() || self.wants_bytes() {
            return self.apply(function, text, to, maker);
        }
        let [text, to] = [text, to].map(|bytes| maker.arena.alloc_str(&with_stand_ins(bytes)).as_bytes());
        let roomy = Maker { value_bytes_max: maker.value_bytes_max.saturating_mul(char::MAX.len_utf8()), ..maker };
        match self.apply(function, text, to, roomy)? {
            View::String(replaced) => without_stand_ins(replaced, maker),
            View::List(groups) => {
                let groups = groups.iter().map(|group| without_stand_ins(group.as_bytes(), maker));
                maker.list(groups.collect::<Outcome<Vec<_>>>()?)
            }
            matched => Ok(matched),
        }
    }

    fn apply<'a>(&self, function: Function, text: &'a [u8], to: &[u8], maker: Maker<'a>) -> Outcome<View<'a>> {
        match function {
            Function::Matches => Ok(View::Bool(self.regex.is_match(text))),
            Function::Captures => match self.matches(text).next() {
                Some(found) => maker.list((0..found.len()).map(|index| View::String(group(&found, index)))),
                None => Ok(View::List(&[])),
            },
            _ => self.replace(text, to, maker),
        }
    }

    /// Leaves out the empty matches inside a character.
    fn matches<'a>(&self, text: &'a [u8]) -> impl Iterator<Item = Captures<'a>> {
        let is_inside = move |at: usize| text.get(at).is_some_and(|byte| byte & 0xC0 == 0x80);
        self.regex.captures_iter(text).filter(move |found| !is_inside(found.get_match().start()) || self.wants_bytes())
    }

    /// Expands `to` here, since the library's own expansion can't be held to a size.
    fn replace<'a>(&self, text: &[u8], to: &[u8], maker: Maker<'a>) -> Outcome<View<'a>> {
        let mut buffer = maker.buffer(text.len().min(maker.value_bytes_max))?;
        let mut copied = 0;
        for found in self.matches(text) {
            maker.append(&mut buffer, &text[copied..found.get_match().start()])?;
            copied = found.get_match().end();
            let mut template = to;
            while !template.is_empty() {
                let part;
                (part, template) = match template {
                    [b'$', digit @ b'0'..=b'9', rest @ ..] => (group(&found, usize::from(digit - b'0')), rest),
                    [b'$', b'$', rest @ ..] => (&template[..1], rest),
                    _ => template.split_at(1),
                };
                maker.append(&mut buffer, part)?;
            }
        }
        maker.append(&mut buffer, &text[copied..])?;
        Ok(View::String(buffer.into_bump_slice()))
    }
}

fn group<'a>(found: &Captures<'a>, index: usize) -> &'a [u8] {
    found.get(index).map_or(b"", |group| group.as_bytes())
}

fn byte_of(stand_in: char) -> Option<u8> {
    u32::from(stand_in).checked_sub(STAND_IN_BASE).map(|byte| byte as u8).filter(|byte| !byte.is_ascii())
}

/// A character that looks like a stand-in is replaced byte by byte too, so that the way back is exact.
fn with_stand_ins(bytes: &[u8]) -> String {
    let stand_in = |&byte: &u8| char::from_u32(STAND_IN_BASE + u32::from(byte));
    let mut text = String::with_capacity(bytes.len());
    for chunk in bytes.utf8_chunks() {
        for letter in chunk.valid().chars() {
            match byte_of(letter) {
                Some(_) => text.extend(letter.encode_utf8(&mut [0; 4]).as_bytes().iter().filter_map(stand_in)),
                None => text.push(letter),
            }
        }
        text.extend(chunk.invalid().iter().filter_map(stand_in));
    }
    text
}

fn without_stand_ins<'a>(text: &[u8], maker: Maker<'a>) -> Outcome<View<'a>> {
    let mut buffer = Buffer::new_in(maker.arena);
    for letter in text.utf8_chunks().flat_map(|chunk| chunk.valid().chars()) {
        match byte_of(letter) {
            Some(byte) => maker.append(&mut buffer, &[byte])?,
            None => maker.append(&mut buffer, letter.encode_utf8(&mut [0; 4]).as_bytes())?,
        }
    }
    Ok(View::String(buffer.into_bump_slice()))
}
