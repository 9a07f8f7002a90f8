//! The parser's cursor, and the forms that every rule shares.

use super::ast::Name;
use super::lexer::{Kind, Token, tokenize};
use crate::diagnostics::{Diagnostic, Diagnostics, Span};
use crate::limits::{FIELDS_MAX, NESTING_MAX};

pub const KEYWORDS: [&str; 8] = ["treatment", "let", "if", "else", "try", "on", "true", "false"];

/// Each rule gives `None` once it has reported an error. Statements and items then skip ahead.
pub struct Parser<'a> {
    tokens: Vec<Token<'a>>,
    pub position: usize,
    pub depth: usize,
    /// Whether a line's end ends an expression: true in a block, and false in brackets.
    pub lines_matter: bool,
    /// See [`super::ast::File::tight`].
    pub tight: Vec<usize>,
    pub diagnostics: &'a mut Diagnostics,
}

impl<'a> Parser<'a> {
    pub fn new(text: &'a str, file: usize, diagnostics: &'a mut Diagnostics) -> Self {
        let mut tokens = tokenize(text, file);
        tokens.retain(|token| token.kind != Kind::Comment);
        Self { tokens, position: 0, depth: 0, lines_matter: true, tight: Vec::new(), diagnostics }
    }

    pub fn ahead(&self, count: usize) -> Token<'a> {
        self.tokens[(self.position + count).min(self.tokens.len() - 1)]
    }

    pub fn peek(&self) -> Token<'a> {
        self.ahead(0)
    }

    pub fn advance(&mut self) -> Token<'a> {
        let token = self.peek();
        self.position += usize::from(token.kind != Kind::End);
        token
    }

    /// From `start` to the last token taken.
    pub fn since(&self, start: Span) -> Span {
        start.to(self.tokens[self.position.saturating_sub(1)].span)
    }

    pub fn eat(&mut self, text: &str) -> bool {
        let found = self.peek().is(text);
        self.position += usize::from(found);
        found
    }

    pub fn expect(&mut self, text: &str) -> Option<()> {
        if self.eat(text) { Some(()) } else { self.expected(&format!("`{text}`")) }
    }

    pub fn fail<T>(&mut self, error: Diagnostic) -> Option<T> {
        self.diagnostics.report(error);
        None
    }

    pub fn expected<T>(&mut self, what: &str) -> Option<T> {
        self.fail(self.unexpected(what))
    }

    pub fn unexpected(&self, wanted: &str) -> Diagnostic {
        let token = self.peek();
        let title = match token.kind {
            Kind::Invalid(problem) => problem.into(),
            Kind::End => format!("expected {wanted}, found the end of the file"),
            Kind::StringStart | Kind::RawString => format!("expected {wanted}, found a string"),
            _ => format!("expected {wanted}, found `{}`", token.text),
        };
        Diagnostic::at(token.span, title)
    }

    /// Whether the next token may extend the expression before it.
    pub fn continues(&self) -> bool {
        let token = self.peek();
        !self.lines_matter || token.newlines == 0 || ["|", "on", "else", "||", "&&"].iter().any(|text| token.is(text))
    }

    /// Whether the next token can only be the start of a treatment or the end of the file.
    pub fn at_item(&self) -> bool {
        self.peek().kind == Kind::End || (self.peek().is("treatment") && self.ahead(1).kind == Kind::Word)
    }

    pub fn at_name(&self) -> bool {
        self.peek().kind == Kind::Word && !KEYWORDS.contains(&self.peek().text)
    }

    pub fn name(&mut self) -> Option<Name> {
        if self.at_name() { self.word() } else { self.expected("a name") }
    }

    /// A name that may be a keyword.
    pub fn word(&mut self) -> Option<Name> {
        if self.peek().kind != Kind::Word {
            return self.expected("a name");
        }
        let token = self.advance();
        Some(Name { text: token.text.into(), span: token.span })
    }

    /// Whether `name:` starts `count` tokens ahead.
    pub fn at_label(&self, count: usize) -> bool {
        self.ahead(count).kind == Kind::Word && self.ahead(count + 1).is(":")
    }

    /// The same, for a name that may be in quotes.
    pub fn at_field(&self, count: usize) -> bool {
        let is_quoted = self.ahead(count).kind == Kind::StringStart && self.ahead(count + 2).kind == Kind::StringEnd;
        self.at_label(count) || (is_quoted && self.ahead(count + 3).is(":"))
    }

    /// The name of a record's field or a bundle's part.
    pub fn field_name(&mut self) -> Option<Name> {
        if self.peek().kind == Kind::StringStart { self.quoted_name() } else { self.word() }
    }

    /// Counts one more level of the tree, until the enclosing [`Self::nested`] ends.
    pub fn deepen(&mut self) -> Option<()> {
        self.depth += 1;
        if self.depth <= NESTING_MAX {
            return Some(());
        }
        let error = Diagnostic::at(self.peek().span, format!("this is nested more than {NESTING_MAX} levels deep"));
        self.fail(error.help("name some of its parts with `let`"))
    }

    /// Runs a rule, and then puts back the depth and the meaning of line ends.
    pub fn nested<T>(&mut self, rule: impl FnOnce(&mut Self) -> Option<T>) -> Option<T> {
        let outer = (self.depth, self.lines_matter);
        let result = rule(self);
        (self.depth, self.lines_matter) = outer;
        result
    }

    /// Items between brackets, with commas between them and perhaps after the last.
    pub fn list<T>(
        &mut self,
        [open, close]: [&str; 2],
        mut item: impl FnMut(&mut Self) -> Option<T>,
    ) -> Option<Vec<T>> {
        let opened = self.peek().span;
        self.expect(open)?;
        self.nested(|parser| {
            parser.lines_matter = false;
            let mut items = Vec::new();
            while !parser.eat_closer(close) {
                items.push(item(parser)?);
                if !parser.eat(",") && !parser.at_closer(close) {
                    let error = parser.unexpected(&format!("`,` or `{close}`"));
                    return parser.fail(error.related(opened, format!("this `{open}` is still open")));
                }
            }
            Some(items)
        })
    }

    /// A [`Self::list`] of things that are looked up by name.
    pub fn short_list<T>(&mut self, brackets: [&str; 2], item: impl FnMut(&mut Self) -> Option<T>) -> Option<Vec<T>> {
        let start = self.peek().span;
        let items = self.list(brackets, item)?;
        if items.len() > FIELDS_MAX {
            return self.fail(Diagnostic::at(start, format!("this has more than {FIELDS_MAX} parts")));
        }
        Some(items)
    }

    /// `name: thing, ...`, with no name twice.
    pub fn fields<T>(&mut self, brackets: [&str; 2], thing: fn(&mut Self) -> Option<T>) -> Option<Vec<(Name, T)>> {
        let fields = self.short_list(brackets, |parser| {
            let name = parser.field_name()?;
            parser.expect(":")?;
            Some((name, thing(parser)?))
        })?;
        self.distinct(fields.iter().map(|(name, _)| name))?;
        Some(fields)
    }

    pub fn distinct<'n>(&mut self, names: impl Iterator<Item = &'n Name>) -> Option<()> {
        let mut seen = std::collections::BTreeMap::new();
        for name in names {
            if let Some(first) = seen.insert(&name.text, name.span) {
                let error = Diagnostic::at(name.span, format!("`{}` appears twice", name.text));
                return self.fail(error.related(first, "first here"));
            }
        }
        Some(())
    }

    fn at_closer(&self, close: &str) -> bool {
        self.peek().is(close) || (close == ">" && self.peek().is(">="))
    }

    /// In `List<Int>= []`, it takes half of the `>=`.
    fn eat_closer(&mut self, close: &str) -> bool {
        if !self.at_closer(close) {
            return false;
        }
        if !self.eat(close) {
            let token = &mut self.tokens[self.position];
            (token.text, token.span.start) = ("=", token.span.start + 1);
        }
        true
    }

    /// Skips the statement that began at token `start`, in which the parser has just failed.
    pub fn skip_statement(&mut self, start: usize) {
        let failed_at = std::mem::replace(&mut self.position, start);
        let (mut braces, mut brackets) = (0usize, 0usize);
        while !self.at_item() {
            let token = self.peek();
            let past = self.position >= failed_at && self.position > start;
            let next_statement = !self.continues() && (brackets == 0 || token.is("let"));
            if braces == 0 && (token.is("}") || (past && next_statement)) {
                break;
            }
            match (token.kind, token.text) {
                (Kind::Symbol, "{") => braces += 1,
                (Kind::Symbol, "}") => braces -= 1,
                (Kind::Symbol, "(" | "[") => brackets += 1,
                (Kind::Symbol, ")" | "]") => brackets = brackets.saturating_sub(1),
                // It took the rest of its line, closing brackets included.
                (Kind::Invalid(_), _) if self.ahead(1).newlines > 0 && braces == 0 => brackets = 0,
                _ => {}
            }
            self.advance();
        }
    }
}
