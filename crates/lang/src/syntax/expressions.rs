//! Parses expressions, by precedence climbing.

use super::ast::{Argument, Call, Expr, ExprKind, Name, Operator};
use super::lexer::{Kind, Token};
use super::parser::Parser;
use crate::diagnostics::{Diagnostic, Span};
use crate::limits::TYPE_NESTING_MAX;
use crate::units::{looks_octal, parse_duration, parse_whole};
use offshoot_graph::{BinaryOp, Value};

/// Above comparison and below arithmetic, so that `n + 1 | range() | count() > 2` reads from left to right.
const PIPE_POWER: u8 = 5;
const OPERATORS: [(&str, Operator, u8); 14] = [
    ("||", Operator::Plain(BinaryOp::Or), 1),
    ("&&", Operator::Plain(BinaryOp::And), 2),
    ("==", Operator::Plain(BinaryOp::Equal), 3),
    ("!=", Operator::Plain(BinaryOp::NotEqual), 3),
    ("<", Operator::Plain(BinaryOp::Less), 3),
    ("<=", Operator::Plain(BinaryOp::LessOrEqual), 3),
    (">", Operator::Plain(BinaryOp::Greater), 3),
    (">=", Operator::Plain(BinaryOp::GreaterOrEqual), 3),
    ("??", Operator::OrElse, 6),
    ("+", Operator::Plain(BinaryOp::Add), 7),
    ("-", Operator::Plain(BinaryOp::Subtract), 7),
    ("*", Operator::Plain(BinaryOp::Multiply), 8),
    ("/", Operator::Plain(BinaryOp::Divide), 8),
    ("%", Operator::Plain(BinaryOp::Remainder), 8),
];

impl Operator {
    pub fn symbol(self) -> &'static str {
        OPERATORS.iter().find(|(_, operator, _)| *operator == self).map_or("", |(symbol, ..)| symbol)
    }
}

impl Parser<'_> {
    pub(super) fn expr(&mut self) -> Option<Expr> {
        self.nested(|parser| {
            parser.deepen()?;
            if parser.at_lambda() { parser.lambda() } else { parser.binary(0) }
        })
    }

    fn finish(&self, start: Span, kind: ExprKind) -> Expr {
        Expr { kind, span: self.since(start) }
    }

    fn at_lambda(&self) -> bool {
        if !self.peek().is("(") {
            return self.at_name() && self.ahead(1).is("=>");
        }
        let in_names = |at: &usize| self.ahead(*at).kind == Kind::Word || self.ahead(*at).is(",");
        let close = 1 + (1..).take_while(in_names).count();
        self.ahead(close).is(")") && self.ahead(close + 1).is("=>")
    }

    fn lambda(&mut self) -> Option<Expr> {
        let start = self.peek().span;
        let names = if self.peek().is("(") { self.short_list(["(", ")"], Self::name)? } else { vec![self.name()?] };
        self.distinct(names.iter().filter(|name| &*name.text != "_"))?;
        self.expect("=>")?;
        let body = self.expr()?;
        Some(self.finish(start, ExprKind::Lambda(names, body.into())))
    }

    /// Takes the operators that bind tighter than `power`.
    fn binary(&mut self, power: u8) -> Option<Expr> {
        let mut left = self.unary()?;
        while self.continues() {
            let (start, next) = (left.span, self.peek());
            let kind = if next.is("|") && PIPE_POWER > power {
                ExprKind::Pipe(left.into(), self.stages()?)
            } else if let Some(&(_, operator, own)) =
                OPERATORS.iter().find(|(text, _, own)| next.is(text) && *own > power)
            {
                self.advance();
                self.deepen()?;
                // `??` groups to the right, since its left side is written out twice.
                let own = own - u8::from(operator == Operator::OrElse);
                ExprKind::Binary(operator, left.into(), self.nested(|parser| parser.binary(own))?.into())
            } else {
                break;
            };
            left = self.finish(start, kind);
        }
        Some(left)
    }

    fn stages(&mut self) -> Option<Vec<Expr>> {
        let mut stages = Vec::new();
        while self.eat("|") {
            stages.push(self.nested(Self::postfix)?);
        }
        Some(stages)
    }

    fn unary(&mut self) -> Option<Expr> {
        let first = self.peek();
        if !self.eat("!") && !self.eat("-") {
            return self.postfix();
        }
        self.tight.push(first.span.start);
        self.deepen()?;
        let operand = self.unary()?.into();
        Some(self.finish(first.span, if first.is("!") { ExprKind::Not(operand) } else { ExprKind::Negate(operand) }))
    }

    fn postfix(&mut self) -> Option<Expr> {
        let mut expr = self.primary()?;
        while self.continues() {
            let start = expr.span;
            let kind = if self.eat(".") {
                ExprKind::Field(expr.into(), self.field_name()?)
            } else if self.peek().is("[") {
                ExprKind::Index(expr.into(), self.enclosed(["[", "]"])?.into())
            } else if self.eat("on") {
                ExprKind::On(expr.into(), self.place()?.into())
            } else {
                break;
            };
            self.deepen()?;
            expr = self.finish(start, kind);
        }
        Some(expr)
    }

    fn place(&mut self) -> Option<Expr> {
        let (first, is_call) = (self.peek(), self.ahead(1).is("("));
        let kind = match () {
            () if is_call && (first.is("engine") || first.is("pool")) => ExprKind::Call(self.call()?.into()),
            () if self.at_name() && !(is_call && self.ahead(1).span.start == first.span.end) => {
                ExprKind::Name(self.name()?)
            }
            () => return self.expected("`engine(...)`, `pool(...)` or the name of a pool"),
        };
        Some(self.finish(first.span, kind))
    }

    fn enclosed(&mut self, brackets: [&str; 2]) -> Option<Expr> {
        let start = self.peek().span;
        match <[Expr; 1]>::try_from(self.list(brackets, Self::expr)?) {
            Ok([expr]) => Some(expr),
            Err(_) => {
                let error = Diagnostic::at(self.since(start), "expected one expression in these brackets");
                self.fail(
                    error.maybe_help((brackets[0] == "(").then(|| "a bundle names its parts: `(a: x, b: y)`".into())),
                )
            }
        }
    }

    fn primary(&mut self) -> Option<Expr> {
        let first = self.peek();
        let kind = match (first.kind, first.text) {
            (Kind::Number, _) => ExprKind::Literal(self.number()?),
            (Kind::StringStart, _) => self.string()?,
            (Kind::RawString, _) => ExprKind::Literal(Value::string(&self.advance().text[3..first.text.len() - 3])),
            (Kind::Word, "true" | "false") => ExprKind::Literal(Value::Bool(self.advance().is("true"))),
            (Kind::Word, "if") => self.choice()?,
            (Kind::Word, "try") => ExprKind::Try(self.expect("try").and_then(|_| self.branch())?.into()),
            (Kind::Word, _) if self.at_name() && self.at_call() => ExprKind::Call(self.call()?.into()),
            (Kind::Word, _) if self.at_name() => ExprKind::Name(self.name()?),
            (Kind::Symbol, "[") => self.list_or_map()?,
            (Kind::Symbol, "(") if self.at_field(1) => ExprKind::Bundle(self.fields(["(", ")"], Self::expr)?),
            (Kind::Symbol, "(") => ExprKind::Parenthesized(self.enclosed(["(", ")"])?.into()),
            (Kind::Symbol, "{") if self.at_record() => ExprKind::Record(self.fields(["{", "}"], Self::expr)?),
            (Kind::Symbol, "{") => ExprKind::Block(self.block()?),
            _ => return self.expected("an expression"),
        };
        Some(self.finish(first.span, kind))
    }

    fn at_record(&self) -> bool {
        self.ahead(1).is("}") || self.at_field(1)
    }

    fn list_or_map(&mut self) -> Option<ExprKind> {
        if self.ahead(1).is(":") && self.ahead(2).is("]") {
            self.position += 3;
            return Some(ExprKind::Map(Vec::new()));
        }
        let (mut items, mut entries) = (Vec::new(), Vec::new());
        self.list(["[", "]"], |parser| {
            let first = parser.expr()?;
            if entries.is_empty() && !(items.is_empty() && parser.peek().is(":")) {
                items.push(first);
            } else {
                parser.expect(":")?;
                entries.push((first, parser.expr()?));
            }
            Some(())
        })?;
        Some(if entries.is_empty() { ExprKind::List(items) } else { ExprKind::Map(entries) })
    }

    fn choice(&mut self) -> Option<ExprKind> {
        self.expect("if")?;
        let (condition, then) = (self.expr()?, self.branch()?);
        let otherwise = match self.eat("else") {
            true if self.peek().is("if") => {
                Some(self.nested(|parser| parser.deepen().and_then(|()| parser.primary()))?)
            }
            true => Some(self.branch()?),
            false => None,
        };
        Some(ExprKind::If(condition.into(), then.into(), otherwise.map(Box::new)))
    }

    fn branch(&mut self) -> Option<Expr> {
        let block = self.block()?;
        Some(Expr { span: block.span, kind: ExprKind::Block(block) })
    }

    /// Tells `f(x)` and `f<T>(x)` from a name, and from `a < b`.
    fn at_call(&self) -> bool {
        let next = self.ahead(1);
        if !next.is("<") {
            return next.is("(") && (next.newlines == 0 || !self.lines_matter);
        }
        let in_type = |token: &Token| {
            matches!(token.kind, Kind::Word | Kind::StringStart | Kind::Text | Kind::StringEnd)
                || ["<", ">", "{", "}", ":", ","].iter().any(|text| token.is(text))
        };
        let mut open = 0;
        let close = (1..).map(|at| self.ahead(at)).take_while(in_type).position(|token| {
            open = open + usize::from(token.is("<")) - usize::from(token.is(">"));
            open == 0 || open > TYPE_NESTING_MAX
        });
        let adjacent = next.span.start == self.peek().span.end;
        adjacent && open == 0 && close.is_some_and(|at| self.ahead(at + 2).is("("))
    }

    fn call(&mut self) -> Option<Call> {
        let name = self.name()?;
        let types = self.angled(Self::ty)?;
        let arguments = self.short_list(["(", ")"], |parser| {
            let name = if parser.at_label(0) { parser.word().filter(|_| parser.eat(":")) } else { None };
            Some(Argument { name, value: parser.expr()? })
        })?;
        Some(Call { span: self.since(name.span), name, types, arguments })
    }

    fn number(&mut self) -> Option<Value> {
        let Token { text, span, .. } = self.advance();
        if looks_octal(text) && self.diagnostics.wants_lints() {
            let help = format!("write `0o{}` for octal, or leave the zero out", &text[1..]);
            return self.fail(Diagnostic::at(span, "a leading zero doesn't make a number octal").help(help));
        }
        let float = || text.replace('_', "").parse().ok().filter(|x: &f64| x.is_finite() && text.contains(['.', 'e']));
        let value = (parse_whole(text).ok().map(Value::Int))
            .or_else(|| parse_duration(text).ok().map(Value::Duration))
            .or_else(|| float().map(Value::Float));
        let help =
            "an `Int` has 64 bits; sizes end in B, KiB, MiB, GiB, TiB, KB, MB, GB or TB; times in ms, s, m, h or d";
        value.or_else(|| self.fail(Diagnostic::at(span, "this number is too large, or has an unknown unit").help(help)))
    }

    fn string(&mut self) -> Option<ExprKind> {
        self.advance();
        let (mut parts, mut interpolates) = (Vec::new(), false);
        loop {
            let token = self.advance();
            match token.kind {
                Kind::Text => parts.push(Expr { kind: ExprKind::Literal(self.unescape(token)?), span: token.span }),
                Kind::InterpolationStart => {
                    interpolates = true;
                    self.refuse_count(token.span, !parts.is_empty())?;
                    parts.push(self.interpolation(token.span)?);
                }
                _ if interpolates => return Some(ExprKind::Interpolate(parts)),
                _ => return Some(parts.pop().map_or(ExprKind::Literal(Value::string("")), |text| text.kind)),
            }
        }
    }

    /// In `"[0-9]{16}"` the braces are meant for a regular expression, and would vanish.
    fn refuse_count(&mut self, open: Span, follows_text: bool) -> Option<()> {
        let (count, close) = (self.peek().text, self.ahead(1));
        let is_count = count.bytes().all(|byte| byte.is_ascii_digit()) && close.kind == Kind::InterpolationEnd;
        if !(follows_text && is_count && self.diagnostics.wants_lints()) {
            return Some(());
        }
        let error = Diagnostic::at(open.to(close.span), format!("`{{{count}}}` in a string gives only `{count}`"));
        self.fail(
            error.help(format!("to keep the braces, as a pattern needs, write `\\{{{count}}}` or '''raw text'''")),
        )
    }

    fn interpolation(&mut self, open: Span) -> Option<Expr> {
        const HELP: &str = "`{` starts an expression; a plain one is written `\\{`, or in '''raw text'''";
        if self.peek().kind == Kind::InterpolationEnd {
            return self.fail(Diagnostic::at(open.to(self.peek().span), "these braces are empty").help(HELP));
        }
        let expr = self.expr()?;
        if self.peek().kind != Kind::InterpolationEnd {
            return self.fail(self.unexpected("`}`").help(HELP));
        }
        self.advance();
        Some(expr)
    }

    fn unescape(&mut self, token: Token) -> Option<Value> {
        let (mut bytes, mut rest) = (Vec::new(), token.text);
        while let Some((plain, escape)) = rest.split_once('\\') {
            let Some((byte, length)) = escaped_byte(escape) else {
                let start = token.span.end - escape.len() - 1;
                let end = start + 1 + escape.chars().next().map_or(0, char::len_utf8);
                let help = r#"the escapes are \n \r \t \" \\ \{ \} and \xFF; '''raw text''' needs none"#;
                return self.fail(Diagnostic::at(Span { start, end, ..token.span }, "unknown escape").help(help));
            };
            bytes.extend(plain.bytes().chain([byte]));
            rest = &escape[length..];
        }
        bytes.extend(rest.bytes());
        Some(Value::string(bytes))
    }

    /// A string with nothing interpolated.
    pub(super) fn quoted_name(&mut self) -> Option<Name> {
        let start = self.peek();
        if start.kind != Kind::StringStart {
            return self.expected("a string");
        }
        match self.string()? {
            ExprKind::Literal(text) => Some(Name { text: text.to_text().into(), span: self.since(start.span) }),
            _ => self.fail(Diagnostic::at(self.since(start.span), "this string can't interpolate")),
        }
    }
}

/// The byte that the text after a backslash stands for, and how much of the text says so.
fn escaped_byte(text: &str) -> Option<(u8, usize)> {
    let digit = |at: usize| char::from(*text.as_bytes().get(at)?).to_digit(16);
    Some(match *text.as_bytes().first()? {
        b'n' => (b'\n', 1),
        b'r' => (b'\r', 1),
        b't' => (b'\t', 1),
        b'x' => ((digit(1)? * 16 + digit(2)?) as u8, 3),
        byte @ (b'"' | b'\\' | b'{' | b'}') => (byte, 1),
        _ => return None,
    })
}
