//! Functions on strings and paths.

use super::{Maker, Outcome, View, failed};
use memchr::{memchr_iter, memmem, memrchr};
use std::iter::{once, repeat_n};

fn between(text: &[u8], places: impl Iterator<Item = usize>, gap: usize) -> impl Iterator<Item = &[u8]> {
    let mut start = 0;
    places.chain(once(text.len())).map(move |end| &text[std::mem::replace(&mut start, end + gap)..end])
}

pub(super) fn split<'a>(text: &'a [u8], separator: &[u8], maker: Maker<'a>) -> Outcome<View<'a>> {
    match separator {
        [] => Err(failed("`split` needs a separator that isn't empty")),
        [byte] => maker.list(between(text, memchr_iter(*byte, text), 1).map(View::String)),
        _ => maker.list(between(text, memmem::find_iter(text, separator), separator.len()).map(View::String)),
    }
}

pub(super) fn words<'a>(text: &'a [u8], maker: Maker<'a>) -> Outcome<View<'a>> {
    maker.list(text.split(u8::is_ascii_whitespace).filter(|word| !word.is_empty()).map(View::String))
}

pub(super) fn join<'a>(parts: View<'a>, separator: &'a [u8], maker: Maker<'a>) -> Outcome<View<'a>> {
    maker.concat(parts.items().flat_map(|part| [separator, part.as_bytes()]).skip(1))
}

pub(super) fn replace<'a>(text: &[u8], from: &[u8], to: &[u8], maker: Maker<'a>) -> Outcome<View<'a>> {
    if from.is_empty() {
        return Err(failed("`replace` needs a `from` that isn't empty"));
    }
    let mut buffer = maker.buffer(text.len().min(maker.value_bytes_max))?;
    for part in between(text, memmem::find_iter(text, from), from.len()).flat_map(|kept| [to, kept]).skip(1) {
        maker.append(&mut buffer, part)?;
    }
    Ok(View::String(buffer.into_bump_slice()))
}

pub(super) fn repeat<'a>(text: &[u8], count: i64, maker: Maker<'a>) -> Outcome<View<'a>> {
    let count = usize::try_from(count).map_err(|_| failed(format!("can't repeat text {count} times")))?;
    maker.check(text.len().saturating_mul(count))?;
    maker.concat(repeat_n(text, if text.is_empty() { 0 } else { count }))
}

pub(super) fn change_case<'a, Changed: Iterator<Item = char>>(
    text: &[u8],
    ascii: impl Fn(&mut [u8]),
    unicode: impl Fn(char) -> Changed,
    maker: Maker<'a>,
) -> Outcome<View<'a>> {
    let mut buffer = maker.buffer(text.len())?;
    if text.is_ascii() {
        buffer.extend_from_slice_copy(text);
        ascii(&mut buffer);
    } else {
        for chunk in text.utf8_chunks() {
            for letter in chunk.valid().chars().flat_map(&unicode) {
                maker.append(&mut buffer, letter.encode_utf8(&mut [0; 4]).as_bytes())?;
            }
            maker.append(&mut buffer, chunk.invalid())?;
        }
    }
    Ok(View::String(buffer.into_bump_slice()))
}

pub(super) fn pad<'a>(value: View<'a>, width: i64, maker: Maker<'a>) -> Outcome<View<'a>> {
    let text = super::format::text(value, maker)?;
    let characters: usize = text.utf8_chunks().map(|chunk| chunk.valid().chars().count() + chunk.invalid().len()).sum();
    let missing = usize::try_from(width).unwrap_or(0).saturating_sub(characters);
    let (place, filler) = match value {
        View::Int(number) => (usize::from(number < 0), b'0'),
        _ => (text.len(), b' '),
    };
    let mut buffer = maker.buffer(text.len().saturating_add(missing))?;
    buffer.extend_from_slice_copy(&text[..place]);
    buffer.resize(place + missing, filler);
    buffer.extend_from_slice_copy(&text[place..]);
    Ok(View::String(buffer.into_bump_slice()))
}

fn without_last_slashes(path: &[u8]) -> &[u8] {
    &path[..path.iter().rposition(|&byte| byte != b'/').map_or(0, |last| last + 1)]
}

pub(super) fn parent_and_name(path: &[u8]) -> (&[u8], &[u8]) {
    let trimmed = without_last_slashes(path);
    let (folder, name) = trimmed.split_at(memrchr(b'/', trimmed).map_or(0, |slash| slash + 1));
    match without_last_slashes(folder) {
        [] if path.starts_with(b"/") => (b"/", name),
        [] => (b".", name),
        folder => (folder, name),
    }
}

pub(super) fn stem_and_extension(path: &[u8]) -> (&[u8], &[u8]) {
    let name = parent_and_name(path).1;
    match memrchr(b'.', name) {
        Some(dot) if dot > 0 && name != b".." => (&name[..dot], &name[dot + 1..]),
        _ => (name, b""),
    }
}
