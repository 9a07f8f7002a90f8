//! Lays a program out in the standard way.
//!
//! It works on tokens and changes only the white space between them. Line breaks carry meaning and are the author's
//! choice, so they stay where they are, and so do comments and the insides of strings.

use crate::diagnostics::{Diagnostic, Diagnostics};
use crate::load::{check_line_ends, check_size, normalize};
use crate::syntax::lexer::{Kind, Token, tokenize};
use crate::syntax::{KEYWORDS, parse_file};
use std::collections::HashSet;

const INDENT: &str = "    ";
/// A line that starts with one of these continues the line above.
const CONTINUING: [&str; 4] = ["|", "on", "&&", "||"];
/// And so does a line after one that ends with one of these.
const UNFINISHED: [&str; 16] =
    ["=", "=>", "|", "&&", "||", "??", "+", "-", "*", "/", "%", "==", "!=", "<=", ">=", "->"];

/// Formats one file, which needs only to parse. The result has `\n` line ends and no byte order mark.
/// `path` is only for errors.
pub fn format_named(path: &str, source: &str) -> Result<String, Diagnostics> {
    let mut diagnostics = Diagnostics::default();
    if let Err(problem) = check_size(source.len()).and_then(|()| check_line_ends(source.as_bytes())) {
        diagnostics.report(Diagnostic::unplaced(format!("can't format `{path}`: {problem}")));
        return Err(diagnostics);
    }
    let text = normalize(source);
    let tight = parse_file(path, &text, &mut diagnostics).tight.into_iter().collect();
    if !diagnostics.is_empty() {
        return Err(diagnostics);
    }
    let mut layout = Layout { tight, ..Layout::default() };
    let tokens = tokenize(&text, 0);
    for index in 0..tokens.len() - 1 {
        layout.write(index.checked_sub(1).map(|before| &tokens[before]), &tokens[index..]);
    }
    Ok(if layout.out.is_empty() { layout.out } else { layout.out + "\n" })
}

#[derive(Default)]
struct Layout {
    out: String,
    /// See [`crate::syntax::ast::File::tight`].
    tight: HashSet<usize>,
    /// The current line's indentation, in levels.
    level: usize,
    /// That of the line on which each open bracket stands.
    open: Vec<usize>,
    /// Whether the last token, comments aside, needs more after it.
    unfinished: bool,
}

fn opens(token: &Token) -> bool {
    token.is("(") || token.is("[") || token.is("{")
}

fn closes(token: &Token) -> bool {
    token.is(")") || token.is("]") || token.is("}")
}

impl Layout {
    /// Writes the first of `rest`, which ends with [`Kind::End`].
    fn write(&mut self, before: Option<&Token>, rest: &[Token]) {
        let token = &rest[0];
        match before {
            None => {}
            Some(before) if token.newlines > 0 => self.new_line(before, rest),
            Some(before) if self.spaced(before, token) => self.out.push(' '),
            Some(_) => {}
        }
        if token.kind == Kind::Comment {
            return self.out.push_str(token.text.trim_end());
        }
        self.out.push_str(token.text);
        self.unfinished = UNFINISHED.iter().any(|text| token.is(text));
        if opens(token) {
            self.open.push(self.level);
        } else if closes(token) {
            // What follows on this line belongs with the line that opened the bracket.
            self.level = self.open.pop().unwrap_or_default();
        }
    }

    fn new_line(&mut self, before: &Token, rest: &[Token]) {
        /// How far a comment looks for the line that it is about, so that a file of comments takes linear time.
        const COMMENT_LINES_MAX: usize = 100;
        let token = &rest[0];
        let code = rest.iter().take(COMMENT_LINES_MAX).find(|token| token.kind != Kind::Comment).unwrap_or(token);
        let continues = self.unfinished || CONTINUING.iter().any(|text| code.is(text));
        self.level = match self.open.last() {
            Some(&level) if closes(token) => level,
            level => level.map_or(0, |level| level + 1) + usize::from(continues),
        };
        let ends_item = self.open.is_empty() && before.is("}") && (code.is("treatment") || token.kind == Kind::Comment);
        let blank = (token.newlines > 1 && !opens(before) && !closes(token)) || ends_item;
        self.out.push_str(if blank { "\n\n" } else { "\n" });
        self.out.push_str(&INDENT.repeat(self.level));
    }

    fn spaced(&self, before: &Token, token: &Token) -> bool {
        use Kind::{InterpolationEnd, InterpolationStart, StringEnd, StringStart, Text};
        let tight = |token: &Token| self.tight.contains(&token.span.start);
        let ends_operand = match before.kind {
            Kind::Word => !KEYWORDS.contains(&before.text),
            Kind::Symbol => closes(before) || (before.is(">") && tight(before)),
            _ => true,
        };
        match (before.kind, token.kind) {
            (_, Kind::Comment) => true,
            (StringStart | Text | InterpolationStart | InterpolationEnd, _) | (_, InterpolationEnd | StringEnd) => {
                false
            }
            _ if before.is(".") || before.is("!") => false,
            _ if [")", "]", ",", ":", ";", ".", "..."].iter().any(|text| token.is(text)) => false,
            _ if before.is("(") || before.is("[") || (before.is("{") && token.is("}")) => false,
            _ if tight(before) && !before.is(">") && !before.is(">=") => false,
            _ if tight(token) && token.text.starts_with(['<', '>']) => false,
            _ => !((token.is("(") || token.is("[")) && ends_operand),
        }
    }
}
