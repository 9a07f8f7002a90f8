//! What a worker reads and prints: a line of JSON each way, with the same `id`. Any other line is its log, so a stray
//! `print` is never taken for an answer.
//!
//! A line may be a large share of the engine's memory, so it is never loaded. What is in it is known by its range.

use crate::attempt::text::{Parsed, Text};
use serde::de::{DeserializeOwned, Error};
use std::io;
use std::ops::Range;

const LABEL_ENDS: &[u8] = b" \t:=>,;|-";
const FIELDS: [&str; 3] = ["id", "result", "error"];
/// More than any spelling of those names, or of an id.
const WORD_BYTES_MAX: usize = 64;
/// What one character of a JSON string takes at most, as two escapes.
const CHARACTER_BYTES_MAX: usize = 12;

#[derive(Clone, Copy)]
pub struct Request {
    id: u64,
}

#[derive(Debug, PartialEq)]
pub enum Line {
    Log,
    /// These are JSON values.
    Result(Range<usize>),
    Error(Range<usize>),
    /// With why.
    Refused(String),
}

/// The first byte from `at` on that isn't white space, in a text that has one.
fn token(text: &mut Text<'_>, at: usize) -> io::Result<(usize, u8)> {
    Ok(text.find(at, |byte| !byte.is_ascii_whitespace())?.unwrap_or((text.len(), 0)))
}

/// The next one, in what is known to be JSON.
fn value(text: &mut Text<'_>, at: usize) -> io::Result<Range<usize>> {
    let (start, _) = token(text, at)?;
    Ok(start..text.end_of_value(start)??)
}

fn word<T: DeserializeOwned>(text: &mut Text<'_>, value: Range<usize>) -> io::Result<Option<T>> {
    Ok(if value.len() > WORD_BYTES_MAX { None } else { serde_json::from_slice(&text.bytes(value)?).ok() })
}

fn check(text: &mut Text<'_>, at: usize) -> Parsed<()> {
    let (checked, is_utf8) = (text.check_json(at)?, text.is_utf8(at..text.len())?);
    Ok(checked.and_then(|()| if is_utf8 { Ok(()) } else { Err(Error::custom("it isn't UTF-8")) }))
}

/// The values of [`FIELDS`] in the object that starts at `at`.
fn fields(text: &mut Text<'_>, at: usize) -> Parsed<[Option<Range<usize>>; 3]> {
    if let Err(error) = check(text, at)? {
        return Ok(Err(error));
    }
    let (mut found, mut next) = ([None, None, None], token(text, at + 1)?);
    while next.1 != b'}' {
        let name = value(text, next.0 + usize::from(next.1 == b','))?;
        let (colon, _) = token(text, name.end)?;
        let (name, value) = (word::<String>(text, name)?, value(text, colon + 1)?);
        next = token(text, value.end)?;
        if let Some(field) = FIELDS.iter().position(|&field| Some(field) == name.as_deref())
            && found[field].replace(value).is_some()
        {
            return Ok(Err(Error::duplicate_field(FIELDS[field])));
        }
    }
    Ok(Ok(found))
}

/// Where an item's value is, or why it is refused.
pub fn find_item(item: &mut Text<'_>) -> io::Result<Result<Range<usize>, String>> {
    match check(item, 0)? {
        Ok(()) => value(item, 0).map(Ok),
        Err(error) => Ok(Err(format!("a worker's item must be one JSON value: {error}"))),
    }
}

/// Decodes as much as it can of a piece from inside a JSON string, and says how much that was.
pub fn unescape(piece: &[u8]) -> (Vec<u8>, usize) {
    let decode = |length| serde_json::from_slice::<String>(&[b"\"", &piece[..length], b"\""].concat()).ok();
    let mut lengths = (1..=piece.len()).rev().take(CHARACTER_BYTES_MAX);
    lengths.find_map(|length| Some((decode(length)?.into(), length))).unwrap_or((piece.into(), piece.len()))
}

impl Request {
    pub fn new() -> Self {
        // Long enough to be in no other line, and exact in any language's numbers.
        Self { id: fastrand::u64(10_u64.pow(14)..10_u64.pow(15)) }
    }

    /// What its line has before and after the item.
    pub fn envelope(self, folder: Option<String>) -> (String, &'static str) {
        let folder = folder.map_or(String::new(), |path| format!("\"folder\":\"{path}\","));
        (format!("{{\"id\":{},{folder}\"item\":", self.id), "}\n")
    }

    fn is_named_in(self, line: &mut Text<'_>, range: Range<usize>) -> io::Result<bool> {
        line.contains(range, self.id.to_string().as_bytes())
    }

    /// What a line is, after how much stray text.
    pub fn hear(self, line: &mut Text<'_>) -> io::Result<(usize, Line)> {
        let whole = self.judge(line, 0)?;
        let stray = if matches!(whole, Line::Refused(_)) { self.stray_length(line)? } else { 0 };
        Ok((stray, if stray == 0 { whole } else { self.judge(line, stray)? }))
    }

    /// How much of a line is text that was printed with no line end before the answer, such as a progress bar. What
    /// ends as a label does is none, since the rest may be a draft that is being logged.
    fn stray_length(self, line: &mut Text<'_>) -> io::Result<usize> {
        let mut from = 0;
        while let Some((start, _)) = line.find(from, |byte| byte == b'{')? {
            match line.check_json(start)? {
                Ok(()) if self.is_named_in(line, 0..start)? => break,
                Ok(()) if line.bytes(start.saturating_sub(1)..start)?.iter().any(|it| LABEL_ENDS.contains(it)) => break,
                Ok(()) => return Ok(start),
                // The answer may start at the byte that didn't fit.
                Err(error) if error.line() == 1 => from = start + error.column().saturating_sub(1).max(1),
                Err(_) => break,
            }
        }
        Ok(0)
    }

    /// A line that has the id and is no answer is refused, since waiting for another might never end.
    fn judge(self, line: &mut Text<'_>, from: usize) -> io::Result<Line> {
        if !self.is_named_in(line, from..line.len())? {
            return Ok(Line::Log);
        }
        let refuse = |why: &dyn std::fmt::Display| {
            let rule = "the worker's answer must be a line of JSON with its `id`, and a `result` or an `error`";
            Ok(Line::Refused(format!("{rule}: {why}")))
        };
        let (start, b'{') = token(line, from)? else {
            return refuse(
                &"this line has the `id`, but doesn't start with `{`. Print the whole answer on a line of its own",
            );
        };
        let [id, result, error] = match fields(line, start)? {
            Ok(fields) => fields,
            Err(error) => return refuse(&error),
        };
        let is_null = word::<()>(line, error.clone().unwrap_or_default())?.is_some();
        match (word::<u64>(line, id.unwrap_or_default())?, result, error.filter(|_| !is_null)) {
            (None, ..) => refuse(&"its `id` is missing, or isn't the number that it was given"),
            (Some(id), ..) if id != self.id => Ok(Line::Log),
            (_, _, Some(error)) => Ok(Line::Error(error)),
            (_, Some(result), _) => Ok(Line::Result(result)),
            _ => refuse(&"it has neither"),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// It must be the same in memory as in a file.
    fn examine<T: PartialEq + std::fmt::Debug>(text: &[u8], look: impl Fn(&mut Text<'_>) -> io::Result<T>) -> T {
        let file = tempfile::tempfile().unwrap();
        offshoot_os::write_at(&file, 0, text).unwrap();
        let held = look(&mut Text::held(text)).unwrap();
        assert_eq!(look(&mut Text::stored(&file, text.len())).unwrap(), held);
        held
    }

    /// The length of the stray text, and what follows it in words.
    fn hear(line: &str) -> (usize, String) {
        let request = Request::new();
        let line = line.replace("ID", &request.id.to_string());
        let (stray, heard) = examine(line.as_bytes(), |line| request.hear(line));
        let words = match heard {
            Line::Log => "log".into(),
            Line::Result(value) => line[value].into(),
            Line::Error(value) => format!("error {}", &line[value]),
            Line::Refused(why) => format!("refused: {why}"),
        };
        (stray, words)
    }

    #[test]
    fn only_a_line_with_the_id_is_an_answer() {
        for (line, heard) in [
            ("{\"id\": 1, \"result\": 5}\n", "log"),
            ("{\"id\": 1, \"result\": ID}\n", "log"),
            ("{\"result\": null, \"id\": ID}\r\n", "null"),
            (" { \"\\u0069d\" :ID , \"other\": {\"result\": 1}, \"result\" : -1.5e3}\n", "-1.5e3"),
            ("{\"id\": ID, \"result\": [1], \"error\": null}\n", "[1]"),
            ("{\"id\": ID, \"error\": \"no\"}\n", "error \"no\""),
        ] {
            assert_eq!(hear(line), (0, heard.into()));
        }
        for rest in ["ID", "ID, \"result\": NaN", "\"ID\", \"result\": 1", "ID, \"result\": 1, \"result\": 2"] {
            assert!(hear(&format!("{{\"id\": {rest}}}\n")).1.starts_with("refused"), "{rest}");
        }
        for shared in ["50%: {\"id\": ID, \"result\": 1}\n", "  \"id\": ID,\n"] {
            assert!(hear(shared).1.contains("a line of its own"));
        }
    }

    #[test]
    fn an_item_is_one_value() {
        assert_eq!(examine(b" {\r\n  \"a\": 1\r\n}\r\n", find_item), Ok(1..15));
        assert_eq!(examine(b"12", find_item), Ok(0..2));
        assert!([&b"1\n2\n"[..], b"", b"\"\xff\""].iter().all(|item| examine(item, find_item).is_err()));
    }

    #[test]
    fn an_answer_is_found_wherever_the_windows_end() {
        for length in 65_490..65_540 {
            let result = format!("\"{}€€\"", "a".repeat(length));
            assert_eq!(hear(&format!("{{\"result\": {result}, \"id\": ID}}\n")), (0, result));
        }
    }

    #[test]
    fn a_string_is_decoded_however_it_is_cut() {
        let encoded = br#"a\\\"\ud83d\ude00\n\u00e9"#.repeat(4);
        for piece_bytes in CHARACTER_BYTES_MAX..30 {
            let (mut rest, mut decoded) = (&encoded[..], Vec::new());
            while !rest.is_empty() {
                let (text, length) = unescape(&rest[..rest.len().min(piece_bytes)]);
                decoded.extend(text);
                rest = &rest[length..];
            }
            assert_eq!(decoded, "a\\\"😀\né".repeat(4).as_bytes());
        }
    }

    #[test]
    fn stray_text_is_parted_only_from_a_whole_answer_that_alone_has_the_id() {
        let answer = r#"{"result": {"a": {}}, "id": ID}"#;
        for text in ["", ".", "50%\r", "{", "{{é}", "{'a': 1}", r#"{"a": 1}"#, &"{".repeat(1 << 20)] {
            assert_eq!(hear(&format!("{text}{answer}\n")), (text.len(), r#"{"a": {}}"#.into()));
        }
        for line in [
            format!("ID.{answer}\n"),
            format!("draft={answer}\n"),
            format!(".{answer}.\n"),
            format!(r#"{{"in": {answer}"#),
            "{".into(),
        ] {
            assert_eq!(hear(&line).0, 0, "{line}");
        }
    }
}
