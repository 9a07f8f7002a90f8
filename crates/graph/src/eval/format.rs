//! The text of a value.

use super::{Buffer, Maker, Outcome, View};
use std::fmt::{self, Display, Formatter, Write};

/// Appends what interpolation gives: a `String` as it is, and anything else much as a program would write it.
#[inline(always)]
pub(super) fn append<'a>(value: &View<'_>, buffer: &mut Buffer<'a>, maker: Maker<'a>) -> Outcome<()> {
    match value {
        View::String(text) => maker.append(buffer, text),
        _ => write!(Limited { buffer, maker }, "{value}").map_err(|_| super::too_large(maker.value_bytes_max)),
    }
}

pub(super) fn text<'a>(value: View<'a>, maker: Maker<'a>) -> Outcome<&'a [u8]> {
    if let View::String(text) = value {
        return Ok(text);
    }
    let mut buffer = Buffer::new_in(maker.arena);
    append(&value, &mut buffer, maker)?;
    Ok(buffer.into_bump_slice())
}

struct Limited<'b, 'a> {
    buffer: &'b mut Buffer<'a>,
    maker: Maker<'a>,
}

impl Write for Limited<'_, '_> {
    fn write_str(&mut self, text: &str) -> fmt::Result {
        self.maker.append(self.buffer, text.as_bytes()).map_err(|_| fmt::Error)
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
            Self::List(_) | Self::Record(_) | Self::Held(_) | Self::Growing(_) => {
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
