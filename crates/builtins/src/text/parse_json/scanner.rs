//! Finds where each JSON value ends, and keeps only the text that its type needs.
//!
//! It follows strings and brackets, and leaves the rest of the grammar to the parser. The value of a field that isn't
//! wanted becomes `0`, so the parser never sees what was there.

use super::grammar::Grammar;
use offshoot_graph::{Type, json};
use serde::{Deserialize, Serialize};

/// A longer name is taken to be no field's.
const NAME_BYTES_MAX: usize = 16 << 10;
/// After more gaps than this in one value, the place that a message gives may be too early.
const ANCHORS_MAX: usize = 1024;

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Place {
    pub line: u64,
    /// How many bytes of the line have been read.
    pub column: u64,
}

type Scanned<T> = Result<T, (Place, &'static str)>;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Scanner {
    place: Place,
    list: List,
    /// The places of the input at which the kept text starts, and goes on after a gap, by their offsets in it.
    anchors: Vec<(usize, Place)>,
    is_in_value: bool,
    token: Token,
    /// The lists and objects that are open, as far as the type describes them.
    open: Vec<Open>,
    /// How many more are open inside those.
    deeper: u64,
    /// Whether it is in a value that is left out.
    is_skipping: bool,
    /// The name being read, as it is written.
    name: Vec<u8>,
    /// Of the value that is left out. It is saved apart, since earlier releases had none.
    #[serde(skip)]
    pub skipped: Option<Grammar>,
}

/// Where it stands in a list around the values.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
enum List {
    #[default]
    Outside,
    Opened,
    AfterItem,
    AfterComma,
}

#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
enum Token {
    #[default]
    None,
    Text,
    Escape,
    /// A number, or any other run of letters.
    Word,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
enum Open {
    /// A list or a map, all of whose values have one type.
    Alike,
    BeforeName,
    /// After the name of this field of a record, or of none.
    Field(Option<usize>),
}

fn unwrapped(ty: &Type) -> &Type {
    if let Type::Option(inner) = ty { unwrapped(inner) } else { ty }
}

fn is_list(ty: &Type) -> bool {
    matches!(unwrapped(ty), Type::List(_)) || matches!(unwrapped(ty), Type::Map(key, _) if !json::is_object_key(key))
}

fn ends_word(byte: u8) -> bool {
    byte.is_ascii_whitespace() || matches!(byte, b',' | b':' | b'"' | b'[' | b']' | b'{' | b'}')
}

impl Place {
    fn pass(&mut self, byte: u8) {
        *self = if byte == b'\n' {
            Self { line: self.line + 1, column: 0 }
        } else {
            Self { column: self.column + 1, ..*self }
        };
    }
}

impl Scanner {
    pub fn at_line(line: u64) -> Self {
        Self { place: Place { line, column: 0 }, ..Self::default() }
    }

    #[inline]
    pub fn is_before_line(&self) -> bool {
        self.place.column == 0 && !self.is_in_value && self.list == List::Outside
    }

    #[inline]
    pub fn pass_line(&mut self) {
        self.place.line += 1;
    }

    pub fn held_bytes(&self) -> usize {
        size_of_val(&self.anchors[..]) + self.name.len() + self.skipped.as_ref().map_or(0, Grammar::held_bytes)
    }

    pub fn is_sound(&self) -> bool {
        let mut places = self.anchors.iter().map(|(_, place)| place).chain([&self.place]);
        places.all(|place| place.line.max(place.column).max(self.deeper) < 1 << 62)
    }

    pub fn value_start(&self) -> Place {
        self.anchors.first().map_or(self.place, |(_, place)| *place)
    }

    /// Where in the input the parser met a mistake in the kept text.
    pub fn place_of(&self, text: &[u8], error: &serde_json::Error) -> Place {
        let lines_before = text.split_inclusive(|&byte| byte == b'\n').take(error.line().saturating_sub(1));
        let offset = (lines_before.map(<[u8]>::len).sum::<usize>() + error.column()).min(text.len());
        let (from, mut place) = self.anchors.iter().rfind(|(from, _)| *from <= offset).copied().unwrap_or_default();
        text[from..offset].iter().for_each(|&byte| place.pass(byte));
        place
    }

    /// Takes from `data` until a value or a line between values ends, and says whether it was a value. `text` follows the
    /// `kept` bytes that it has given of this value already.
    pub fn scan(&mut self, data: &mut &[u8], ty: &Type, kept: usize, text: &mut Vec<u8>) -> Scanned<bool> {
        while let Some(&byte) = data.first() {
            if !self.is_in_value && self.between(byte, ty)? {
                *data = &data[1..];
                if self.is_before_line() {
                    break;
                }
                continue;
            }
            if self.token == Token::Word && ends_word(byte) {
                self.token = Token::None;
            } else {
                *data = &data[self.take(data, ty, text)?..];
            }
            if self.token == Token::None && self.deeper == 0 {
                if std::mem::take(&mut self.is_skipping) {
                    self.skipped = None;
                    self.anchors.truncate(ANCHORS_MAX - 1);
                    self.anchors.push((kept + text.len(), self.place));
                }
                if self.open.is_empty() {
                    self.is_in_value = false;
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }

    /// Says whether the byte is no part of a value. Otherwise one starts with it.
    fn between(&mut self, byte: u8, ty: &Type) -> Scanned<bool> {
        const RECORD_SEPARATOR: u8 = 0x1E;
        let here = Place { column: self.place.column + 1, ..self.place };
        let is_first = (here.line, here.column) == (1, 1);
        self.list = match (self.list, byte) {
            (_, 0xFE | 0xFF) if is_first => return Err((here, "it is UTF-16: save it as UTF-8")),
            (_, 0x1F) if is_first => return Err((here, "it is gzipped: put `gunzip()` before `parse_json`")),
            // A byte order mark, which each of several joined files may have.
            (List::Outside, 0xEF | 0xBB | 0xBF) => return Ok(true),
            (list, _) if byte.is_ascii_whitespace() || byte == RECORD_SEPARATOR => list,
            (List::Outside, b'[') if !is_list(ty) => List::Opened,
            (List::Opened | List::AfterItem, b']') => List::Outside,
            (List::AfterItem, b',') => List::AfterComma,
            (List::AfterItem, _) => return Err((here, "expected `,` or `]`")),
            (list, _) => {
                self.list = if list == List::Outside { list } else { List::AfterItem };
                (self.is_in_value, self.anchors) = (true, vec![(0, self.place)]);
                return Ok(false);
            }
        };
        self.place.pass(byte);
        Ok(true)
    }

    /// The type of what comes next inside `open`.
    fn expected<'t>(open: &[Open], ty: &'t Type) -> Option<&'t Type> {
        open.iter().try_fold(unwrapped(ty), |ty, open| match (ty, open) {
            (Type::List(item) | Type::Map(_, item), Open::Alike) => Some(unwrapped(item)),
            (Type::Record(fields), &Open::Field(place)) => Some(unwrapped(&fields.get(place?)?.1)),
            _ => None,
        })
    }

    /// Takes one byte of a value, or a run of plain text, and says how many.
    fn take(&mut self, data: &[u8], ty: &Type, text: &mut Vec<u8>) -> Scanned<usize> {
        let (byte, mut length) = (data[0], 1);
        let is_name = self.deeper == 0 && self.open.last() == Some(&Open::BeforeName);
        match (self.token, byte) {
            (Token::Text | Token::Escape, b'\n') => return Err((self.place, "the line ends inside a string")),
            (Token::Text, b'"') => self.token = Token::None,
            (Token::Text, b'\\') => self.token = Token::Escape,
            (Token::Text, _) => length = memchr::memchr3(b'"', b'\\', b'\n', data).unwrap_or(data.len()),
            (Token::Escape, _) => self.token = Token::Text,
            (Token::Word, _) => {}
            (Token::None, _) => {
                self.begin_token(byte, ty, text);
                if let Some(grammar) = self.skipped.as_mut().filter(|_| !byte.is_ascii_whitespace()) {
                    grammar
                        .take(byte)
                        .map_err(|reason| (Place { column: self.place.column + 1, ..self.place }, reason))?;
                }
            }
        }
        // A crash may leave zeros in place of whole values.
        if let Some(at) = memchr::memchr(0, &data[..length]) {
            return Err((Place { column: self.place.column + at as u64 + 1, ..self.place }, "it has a zero byte"));
        }
        if is_name && (!self.name.is_empty() || self.token == Token::Text) {
            self.name.extend(data[..length].iter().take(NAME_BYTES_MAX.saturating_sub(self.name.len())));
            if self.token == Token::None {
                self.end_name(ty);
            }
        }
        if !self.is_skipping {
            text.extend_from_slice(&data[..length]);
        }
        self.place.column += length as u64 - 1;
        self.place.pass(byte);
        Ok(length)
    }

    fn begin_token(&mut self, byte: u8, ty: &Type, text: &mut Vec<u8>) {
        match (byte, self.open.last_mut()) {
            (b']' | b'}', _) if self.deeper > 0 => return self.deeper -= 1,
            (b']' | b'}', _) => return self.open.truncate(self.open.len().saturating_sub(1)),
            (b',', Some(open @ Open::Field(_))) if self.deeper == 0 => return *open = Open::BeforeName,
            _ if byte.is_ascii_whitespace() || matches!(byte, b',' | b':') => return,
            (_, Some(Open::Field(None))) if !self.is_skipping => {
                (self.is_skipping, self.skipped) = (true, Some(Grammar::default()));
                text.push(b'0');
            }
            _ => {}
        }
        let expected = || Self::expected(&self.open, ty).filter(|_| self.deeper == 0);
        match byte {
            b'"' => self.token = Token::Text,
            b'[' | b'{' => match (byte, expected()) {
                (b'{', Some(Type::Record(_))) => self.open.push(Open::BeforeName),
                (b'{', Some(Type::Map(..))) | (b'[', Some(Type::List(_))) => self.open.push(Open::Alike),
                _ => self.deeper += 1,
            },
            _ => self.token = Token::Word,
        }
    }

    fn end_name(&mut self, ty: &Type) {
        let (written, outer) = (std::mem::take(&mut self.name), self.open.len() - 1);
        let Some(Type::Record(fields)) = Self::expected(&self.open[..outer], ty) else { return };
        let unescaped = written.contains(&b'\\').then(|| serde_json::from_slice::<String>(&written).ok());
        let name = match &unescaped {
            Some(name) => name.as_ref().map(String::as_bytes),
            None => written.get(1..).and_then(|name| name.strip_suffix(b"\"")),
        };
        self.open[outer] = Open::Field(fields.iter().position(|(field, _)| Some(field.as_bytes()) == name));
    }

    /// The input has ended. Says whether that ends a value.
    pub fn finish(&mut self) -> Scanned<bool> {
        let is_word = self.token == Token::Word && self.open.is_empty() && self.deeper == 0;
        if self.is_in_value && !is_word {
            let start = self.value_start();
            return Err((
                Place { column: start.column + 1, ..start },
                "the input ends inside the value that starts here",
            ));
        }
        Ok(self.is_in_value)
    }

    pub fn require_closed_list(&self) -> Scanned<()> {
        if self.list == List::Outside { Ok(()) } else { Err((self.place, "the input ends inside a list")) }
    }
}
