//! What a worker reads and prints: a line of JSON each way, with the same `id`. Any other line is its log, so a stray
//! `print` is never taken for an answer.

use bytes::Bytes;
use serde::Deserialize;
use serde::de::IgnoredAny;
use serde_json::Value;
use serde_json::value::RawValue;

const LABEL_ENDS: &[u8] = b" \t:=>,;|-";

pub struct Request {
    id: u64,
    pub line: Vec<u8>,
}

#[derive(Debug, PartialEq)]
pub enum Line {
    Log,
    /// As a line of JSON.
    Result(Bytes),
    Error(String),
}

#[derive(Deserialize)]
struct Answer<'a> {
    id: u64,
    #[serde(borrow, default, deserialize_with = "even_null")]
    result: Option<&'a RawValue>,
    error: Option<Value>,
}

fn even_null<'a, D: serde::Deserializer<'a>>(value: D) -> Result<Option<&'a RawValue>, D::Error> {
    Deserialize::deserialize(value).map(Some)
}

impl Request {
    pub fn new(item: &[u8], folder: Option<String>) -> Result<Self, String> {
        let item: &RawValue =
            serde_json::from_slice(item).map_err(|error| format!("a worker's item must be one JSON value: {error}"))?;
        // Long enough to be in no other line, and exact in any language's numbers.
        let id = fastrand::u64(10_u64.pow(14)..10_u64.pow(15));
        let folder = folder.map_or(String::new(), |path| format!("\"folder\":\"{path}\","));
        // JSON has these only between its tokens.
        let (start, item) = (format!("{{\"id\":{id},{folder}\"item\":"), item.get().split(['\r', '\n']));
        let mut line = Vec::with_capacity(start.len() + item.clone().map(str::len).sum::<usize>() + 2);
        [&start[..]].into_iter().chain(item).chain(["}\n"]).for_each(|part| line.extend_from_slice(part.as_bytes()));
        Ok(Self { id, line })
    }

    fn is_named_in(&self, text: &[u8]) -> bool {
        String::from_utf8_lossy(text).contains(&self.id.to_string())
    }

    /// How much of a line is text that was printed with no line end before the answer, such as a progress bar. What
    /// ends as a label does is none, since the rest may be a draft that is being logged.
    pub fn stray_length(&self, line: &[u8]) -> usize {
        let mut from = 0;
        while let Some(start) = line[from..].iter().position(|&byte| byte == b'{').map(|at| from + at) {
            match serde_json::from_slice::<IgnoredAny>(&line[start..]) {
                Ok(_) if self.is_named_in(&line[..start]) => break,
                Ok(_) if line[..start].last().is_some_and(|byte| LABEL_ENDS.contains(byte)) => break,
                Ok(_) => return start,
                // The answer may start at the byte that didn't fit.
                Err(error) if error.line() == 1 => from = start + error.column().saturating_sub(1).max(1),
                Err(_) => break,
            }
        }
        0
    }

    /// A line that has the id and is no answer is refused, since waiting for another might never end.
    pub fn judge(&self, line: &[u8]) -> Result<Line, String> {
        if !self.is_named_in(line) {
            return Ok(Line::Log);
        }
        let refuse = |why: &dyn std::fmt::Display| {
            format!("the worker's answer must be a line of JSON with its `id`, and a `result` or an `error`: {why}")
        };
        if !line.trim_ascii_start().starts_with(b"{") {
            return Err(refuse(
                &"this line has the `id`, but doesn't start with `{`. Print the whole answer on a line of its own",
            ));
        }
        match serde_json::from_slice::<Answer>(line).map_err(|error| refuse(&error))? {
            Answer { id, .. } if id != self.id => Ok(Line::Log),
            Answer { error: Some(Value::String(text)), .. } => Ok(Line::Error(text)),
            Answer { error: Some(other), .. } => Ok(Line::Error(other.to_string())),
            Answer { result: Some(result), .. } => Ok(Line::Result([result.get(), "\n"].concat().into())),
            Answer { .. } => Err(refuse(&"it has neither")),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_line_with_the_id_is_an_answer() {
        let request = Request::new(b"{\r\n  \"a\": 1\r\n}\r\n", None).unwrap();
        assert_eq!(request.line, format!("{{\"id\":{},\"item\":{{  \"a\": 1}}}}\n", request.id).as_bytes());
        let judge = |line: &str| request.judge(line.replace("ID", &request.id.to_string()).as_bytes());
        assert_eq!(judge("{\"id\": 1, \"result\": 5}\n"), Ok(Line::Log));
        assert_eq!(judge("{\"result\": null, \"id\": ID}\r\n"), Ok(Line::Result("null\n".into())));
        assert_eq!(judge("{\"id\": ID, \"result\": [1], \"error\": null}\n"), Ok(Line::Result("[1]\n".into())));
        assert_eq!(judge("{\"id\": ID, \"error\": \"no\"}\n"), Ok(Line::Error("no".into())));
        assert!(judge("{\"id\": ID}\n").is_err() && judge("{\"id\": ID, \"result\": NaN}\n").is_err());
        for shared in ["50%\r{\"id\": ID, \"result\": 1}\n", "  \"id\": ID,\n"] {
            assert!(judge(shared).unwrap_err().contains("a line of its own"));
        }
        assert!(Request::new(b"1\n2\n", None).is_err() && Request::new(b"", None).is_err());
    }

    #[test]
    fn stray_text_is_parted_only_from_a_whole_answer_that_alone_has_the_id() {
        let request = Request::new(b"1", None).unwrap();
        let stray = |line: &str| request.stray_length(line.replace("ID", &request.id.to_string()).as_bytes());
        let answer = r#"{"result": {"a": {}}, "id": ID}"#;
        for text in ["", ".", "50%\r", "{", "{{é}", "{'a': 1}", r#"{"a": 1}"#, &"{".repeat(1 << 20)] {
            assert_eq!(stray(&format!("{text}{answer}\n")), text.len());
        }
        for line in [
            format!("ID.{answer}\n"),
            format!("draft={answer}\n"),
            format!(".{answer}.\n"),
            format!(r#"{{"in": {answer}"#),
            "{".into(),
        ] {
            assert_eq!(stray(&line), 0, "{line}");
        }
    }
}
