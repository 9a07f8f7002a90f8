//! Cuts text into tokens. Every byte but white space is in exactly one.

use crate::diagnostics::Span;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// A name or a keyword.
    Word,
    /// With its unit, if any.
    Number,
    Symbol,
    Comment,
    RawString,
    /// A string is this, then `Text`s and interpolations, then `StringEnd`.
    StringStart,
    Text,
    InterpolationStart,
    InterpolationEnd,
    StringEnd,
    /// What is wrong with it.
    Invalid(&'static str),
    End,
}

#[derive(Clone, Copy, Debug)]
pub struct Token<'a> {
    pub kind: Kind,
    pub text: &'a str,
    pub span: Span,
    /// Line ends between the token before it and this one.
    pub newlines: usize,
}

impl Token<'_> {
    pub fn is(&self, text: &str) -> bool {
        matches!(self.kind, Kind::Word | Kind::Symbol) && self.text == text
    }
}

/// Longer ones come before their prefixes.
const SYMBOLS: [&str; 30] = [
    "...", "->", "=>", "==", "!=", "<=", ">=", "&&", "||", "??", "(", ")", "[", "]", "{", "}", "<", ">", ",", ":", ";",
    ".", "=", "|", "+", "-", "*", "/", "%", "!",
];
const RAW_QUOTES: &str = "'''";

/// What the lexer is inside of. Outside all strings, the stack of these is empty.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Within {
    String,
    Interpolation,
    Braces,
}

struct Lexer<'a> {
    text: &'a str,
    file: usize,
    at: usize,
    newlines: usize,
    within: Vec<Within>,
    /// The token that opened the outermost string.
    string_start: usize,
    tokens: Vec<Token<'a>>,
}

/// The last token is always [`Kind::End`].
pub fn tokenize(text: &str, file: usize) -> Vec<Token<'_>> {
    let mut lexer = Lexer { text, file, at: 0, newlines: 0, within: Vec::new(), string_start: 0, tokens: Vec::new() };
    loop {
        let next = lexer.rest().chars().next();
        match next {
            None | Some('\n') if !lexer.within.is_empty() => lexer.abandon_string(),
            None => break,
            Some(next) if lexer.within.last() == Some(&Within::String) => lexer.string_part(next),
            Some(next) => lexer.code(next),
        }
    }
    // An error about the end of the file points at its last line.
    lexer.at = text.trim_end().len();
    lexer.push(Kind::End, 0);
    lexer.tokens
}

impl<'a> Lexer<'a> {
    fn rest(&self) -> &'a str {
        &self.text[self.at..]
    }

    fn push(&mut self, kind: Kind, length: usize) {
        let span = Span { file: self.file, start: self.at, end: self.at + length };
        let newlines = std::mem::take(&mut self.newlines);
        self.tokens.push(Token { kind, text: &self.rest()[..length], span, newlines });
        self.at += length;
    }

    fn length_while(&self, keep: impl Fn(char) -> bool) -> usize {
        self.rest().find(|c| !keep(c)).unwrap_or(self.rest().len())
    }

    fn code(&mut self, next: char) {
        match next {
            _ if next.is_whitespace() => {
                self.newlines += usize::from(next == '\n');
                self.at += next.len_utf8();
            }
            '#' => self.push(Kind::Comment, self.length_while(|c| c != '\n')),
            '"' => {
                if self.within.is_empty() {
                    self.string_start = self.tokens.len();
                }
                self.within.push(Within::String);
                self.push(Kind::StringStart, 1);
            }
            '\'' => self.raw_string(),
            '0'..='9' => self.push(Kind::Number, number_length(self.rest())),
            _ if next.is_alphabetic() || next == '_' => {
                self.push(Kind::Word, self.length_while(|c| c.is_alphanumeric() || c == '_'));
            }
            '“' | '”' | '‘' | '’' => {
                self.push(Kind::Invalid("a curly quote can't start a string"), next.len_utf8())
            }
            _ if self.rest().starts_with("//") => {
                self.push(Kind::Invalid("a comment starts with `#`"), self.length_while(|c| c != '\n'));
            }
            _ => self.symbol(next),
        }
    }

    fn symbol(&mut self, next: char) {
        let Some(symbol) = SYMBOLS.iter().find(|symbol| self.rest().starts_with(**symbol)) else {
            return self.push(Kind::Invalid("this character has no meaning here"), next.len_utf8());
        };
        if next == '{' && !self.within.is_empty() {
            self.within.push(Within::Braces);
        }
        let ends_interpolation = next == '}' && self.within.pop() == Some(Within::Interpolation);
        self.push(if ends_interpolation { Kind::InterpolationEnd } else { Kind::Symbol }, symbol.len());
    }

    fn raw_string(&mut self) {
        let Some(body) = self.rest().strip_prefix(RAW_QUOTES) else {
            return self.push(Kind::Invalid("a string is written \"text\" or '''raw text'''"), 1);
        };
        let Some(end) = body.find(RAW_QUOTES) else {
            self.push(Kind::Invalid("this raw string is never closed"), RAW_QUOTES.len());
            self.at = self.text.len();
            return;
        };
        // The last three of a run of quotes close it, so that a script can end with a quote of its own.
        let after = body[end..].trim_start_matches('\'');
        self.push(Kind::RawString, self.rest().len() - after.len());
    }

    fn string_part(&mut self, next: char) {
        if next == '"' {
            self.within.pop();
            return self.push(Kind::StringEnd, 1);
        }
        if next == '{' {
            self.within.push(Within::Interpolation);
            return self.push(Kind::InterpolationStart, 1);
        }
        let mut escaped = false;
        let end = self.rest().find(|c| {
            let ends = c == '\n' || (!escaped && matches!(c, '"' | '{'));
            escaped = !escaped && c == '\\';
            ends
        });
        self.push(Kind::Text, end.unwrap_or(self.rest().len()));
    }

    /// Turns a string that is still open at the end of its line into one invalid token.
    fn abandon_string(&mut self) {
        let (start, end) = (self.tokens[self.string_start], self.at);
        let problem = match self.within.contains(&Within::Interpolation) {
            true => "a `{` in this string is never closed (a plain one is written `\\{`)",
            false => "this string doesn't end on its line",
        };
        self.tokens.truncate(self.string_start);
        self.within.clear();
        (self.at, self.newlines) = (start.span.start, start.newlines);
        self.push(Kind::Invalid(problem), end - self.at);
    }
}

fn number_length(text: &str) -> usize {
    let bytes = text.as_bytes();
    let continues = |at: usize| {
        let digit_follows = bytes.get(at + 1).is_some_and(u8::is_ascii_digit);
        match bytes[at] {
            b'.' => digit_follows,
            b'+' | b'-' => digit_follows && bytes[at - 1] == b'e' && !text.starts_with("0x"),
            byte => byte.is_ascii_alphanumeric() || byte == b'_',
        }
    };
    (1..bytes.len()).find(|&at| !continues(at)).unwrap_or(bytes.len())
}
