//! The text of a value.

use super::{Buffer, Maker, Outcome, View};
use std::fmt::{self, Display, Formatter, Write};

/// What interpolation gives: a `String` as it is, and anything else much as a program would write it.
#[inline]
pub(super) fn text<'a>(value: View<'a>, maker: Maker<'a>) -> Outcome<&'a [u8]> {
    match value {
        View::String(text) => Ok(text),
        _ => written(value, maker),
    }
}

fn written<'a>(value: View<'_>, maker: Maker<'a>) -> Outcome<&'a [u8]> {
    const NUMBER_BYTES_USUAL: usize = 24;
    let mut out = Limited { buffer: Buffer::with_capacity_in(NUMBER_BYTES_USUAL, maker.arena), maker };
    write!(out, "{value}").map_err(|_| super::too_large(maker.value_bytes_max))?;
    Ok(out.buffer.into_bump_slice())
}

struct Limited<'a> {
    buffer: Buffer<'a>,
    maker: Maker<'a>,
}

impl Write for Limited<'_> {
    fn write_str(&mut self, text: &str) -> fmt::Result {
        self.maker.append(&mut self.buffer, text.as_bytes()).map_err(|_| fmt::Error)
    }
}

/// A number or the start of a `String`, for a message.
pub(super) fn excerpt(value: View<'_>) -> String {
    const EXCERPT_BYTES_MAX: usize = 60;
    match value {
        View::String(text) if text.len() > EXCERPT_BYTES_MAX => {
            format!("{}...", View::String(&text[..EXCERPT_BYTES_MAX]))
        }
        _ => value.to_string(),
    }
}

/// Strings are quoted. Values don't carry the names of their fields, so a record shows only what is in them.
impl Display for View<'_> {
    fn fmt(&self, out: &mut Formatter<'_>) -> fmt::Result {
        match *self {
            Self::Bool(value) => value.fmt(out),
            Self::Int(value) => value.fmt(out),
            Self::Float(value) => write!(out, "{value:?}"),
            Self::Duration(value) if value.is_zero() => out.write_str("0s"),
            Self::Duration(value) => write!(out, "{value:?}"),
            Self::String(text) => write!(out, "{:?}", String::from_utf8_lossy(text)),
            Self::List(_) | Self::Record(_) | Self::Held(_) => {
                let (open, close) = if self.is_record() { ("{ ", " }") } else { ("[", "]") };
                out.write_str(open)?;
                for (index, item) in self.items().enumerate() {
                    write!(out, "{}{item}", if index == 0 { "" } else { ", " })?;
                }
                out.write_str(close)
            }
        }
    }
}
