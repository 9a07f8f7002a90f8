//! Functions that take a regular expression. Matching is linear in the text, whatever the pattern.

use super::call::Arguments;
use super::{Maker, Outcome, View, failed, format};
use crate::Function;
use regex::bytes::{Captures, Regex};

pub(super) fn compile(pattern: &[u8]) -> Outcome<Regex> {
    let refuse = |reason: &dyn std::fmt::Display| {
        failed(format!("{} isn't a regular expression: {reason}", format::excerpt(View::String(pattern))))
    };
    Regex::new(str::from_utf8(pattern).map_err(|error| refuse(&error))?).map_err(|error| refuse(&error))
}

pub(super) fn call<'a>(
    function: Function,
    regex: &Regex,
    args: Arguments<'_, 'a>,
    maker: Maker<'a>,
) -> Outcome<View<'a>> {
    let text = args[0].as_bytes();
    match function {
        Function::Matches => Ok(View::Bool(regex.is_match(text))),
        Function::Captures => match regex.captures(text) {
            Some(found) => maker.list((0..found.len()).map(|index| View::String(group(&found, index)))),
            None => Ok(View::List(&[])),
        },
        _ => replace(regex, text, args[2].as_bytes(), maker),
    }
}

fn group<'a>(found: &Captures<'a>, index: usize) -> &'a [u8] {
    found.get(index).map_or(b"", |group| group.as_bytes())
}

/// Expands `to` here, since the library's own expansion can't be held to a size.
fn replace<'a>(regex: &Regex, text: &[u8], to: &[u8], maker: Maker<'a>) -> Outcome<View<'a>> {
    let mut buffer = maker.buffer(text.len().min(maker.value_bytes_max))?;
    let mut copied = 0;
    for found in regex.captures_iter(text) {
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
