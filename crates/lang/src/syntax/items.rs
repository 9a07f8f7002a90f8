//! Parses files, signatures, types and blocks.

use super::ast::{Block, Expr, ExprKind, File, Parameter, Signature, Statement, Treatment};
use super::ast::{Constant, Type, TypeDefinition, TypeKind};
use super::lexer::Kind;
use super::parser::Parser;
use crate::diagnostics::{Diagnostic, Diagnostics};

pub fn parse_file(path: &str, text: &str, diagnostics: &mut Diagnostics) -> File {
    let mut file = File { number: diagnostics.add_file(path, text), ..File::default() };
    let mut parser = Parser::new(text, file.number, diagnostics);
    while parser.peek().kind != Kind::End && !parser.diagnostics.is_full() {
        let start = parser.position;
        if parser.item(&mut file).is_none() {
            parser.position = start + 1;
            parser.skip_item(&mut file);
        }
    }
    File { tight: parser.tight, ..file }
}

/// Parses how a built-in or a function declares itself.
pub fn parse_signature(text: &str, diagnostics: &mut Diagnostics) -> Option<Signature> {
    Parser::new(text, diagnostics.add_file("<built-in>", text), diagnostics).signature()
}

impl Parser<'_> {
    fn item(&mut self, file: &mut File) -> Option<()> {
        if self.eat("treatment") {
            file.treatments.push(Treatment { signature: self.signature()?, body: self.block()? });
        } else if self.eat("type") {
            let name = self.name()?;
            self.expect("=")?;
            file.types.push(TypeDefinition { name, ty: self.ty()? });
        } else if self.eat("use") {
            file.uses.push(self.quoted_name()?);
        } else if self.eat("let") {
            let name = self.name()?;
            let ty = if self.eat(":") { Some(self.ty()?) } else { None };
            self.expect("=")?;
            file.constants.push(Constant { name, ty, value: self.expr()? });
            self.eat(";");
        } else {
            let help = self.peek().is("const").then(|| "a constant is written `let name = value`".into());
            return self.fail(self.unexpected("`treatment`, `type`, `let` or `use`").maybe_help(help));
        }
        Some(())
    }

    /// Skips from just after the first token of an item.
    fn skip_item(&mut self, file: &mut File) {
        if self.at_name() {
            file.broken.extend(self.word());
        }
        let at_definition = |parser: &Self| {
            let (first, second) = (parser.peek(), parser.ahead(1).kind);
            (first.is("type") && second == Kind::Word) || (first.is("use") && second == Kind::StringStart)
        };
        let mut braces = 0_isize;
        while !(self.at_item() || at_definition(self) || (braces == 0 && self.peek().is("let"))) {
            let token = self.advance();
            braces += isize::from(token.is("{")) - isize::from(token.is("}"));
        }
    }

    fn signature(&mut self) -> Option<Signature> {
        let name = self.name()?;
        let generics = self.angled(Self::name)?;
        self.distinct(generics.iter())?;
        let parameters = self.short_list(["(", ")"], Self::parameter)?;
        self.distinct(parameters.iter().map(|parameter| &parameter.name))?;
        let result = if self.eat("->") { Some(self.ty()?) } else { None };
        Some(Signature { name, generics, parameters, result })
    }

    fn parameter(&mut self) -> Option<Parameter> {
        let name = self.name()?;
        if !self.eat(":") {
            let error = self.unexpected("`:` and a type");
            return self.fail(error.help(format!("each parameter has a type, as in `{}: String`", name.text)));
        }
        let ty = self.ty()?;
        let repeats = self.eat("...");
        let default = if self.eat("=") { Some(self.expr()?.into()) } else { None };
        Some(Parameter { name, ty, default, repeats })
    }

    /// `<item, ...>`, or nothing.
    pub(super) fn angled<T>(&mut self, item: fn(&mut Self) -> Option<T>) -> Option<Vec<T>> {
        let open = self.peek();
        if !open.is("<") {
            return Some(Vec::new());
        }
        let items = self.short_list(["<", ">"], item)?;
        self.tight.extend([open.span.start, self.since(open.span).end - 1]);
        Some(items)
    }

    pub(super) fn ty(&mut self) -> Option<Type> {
        self.nested(|parser| {
            parser.deepen()?;
            let first = parser.peek();
            let kind = if first.is("{") {
                TypeKind::Record(parser.fields(["{", "}"], Self::ty)?)
            } else if first.is("(") && parser.at_field(1) {
                TypeKind::Bundle(parser.fields(["(", ")"], Self::ty)?)
            } else if first.is("(") {
                let parameters = parser.short_list(["(", ")"], Self::ty)?;
                parser.expect("=>")?;
                TypeKind::Lambda(parameters, parser.ty()?.into())
            } else if parser.at_name() {
                TypeKind::Named(parser.name()?, parser.angled(Self::ty)?)
            } else {
                return parser.expected("a type");
            };
            Some(Type { kind, span: parser.since(first.span) })
        })
    }

    pub(super) fn block(&mut self) -> Option<Block> {
        let start = self.peek().span;
        self.expect("{")?;
        self.nested(|parser| {
            parser.lines_matter = true;
            let mut statements = Vec::new();
            while !parser.eat("}") {
                if parser.at_item() || parser.diagnostics.is_full() {
                    return parser.unclosed(Block { statements, span: start });
                }
                statements.push(parser.statement());
            }
            Some(Block { statements, span: parser.since(start) })
        })
    }

    fn unclosed(&mut self, block: Block) -> Option<Block> {
        // An earlier error in the block may have swallowed the brace.
        let broken = |statement: &Statement| {
            let (Statement::Let { value, .. } | Statement::Expr(value)) = statement;
            matches!(value.kind, ExprKind::Broken)
        };
        if block.statements.last().is_some_and(broken) {
            return Some(block);
        }
        self.fail(Diagnostic::at(block.span, "this `{` is never closed"))
    }

    /// A line such as `- 3` would be a statement of its own, and the line above would silently go without it.
    fn refuse_dangling_minus(&mut self) -> Option<()> {
        let minus = self.peek();
        if !minus.is("-") || self.ahead(1).span.start == minus.span.end {
            return Some(());
        }
        let help = "to subtract, end the line above with the `-`; to negate, leave no space after it";
        self.fail(Diagnostic::at(minus.span, "a line that starts with `-` doesn't continue the one above").help(help))
    }

    fn statement(&mut self) -> Statement {
        let (start, span) = (self.position, self.peek().span);
        let (mut name, mut ty) = (None, None);
        let mut parse = || {
            if self.eat("let") {
                name = Some(self.name()?);
                if self.eat(":") {
                    ty = Some(self.ty()?);
                }
                self.expect("=")?;
            }
            let value = self.expr()?;
            self.refuse_dangling_minus()?;
            let ended = self.eat(";") || self.peek().newlines > 0 || self.peek().is("}") || self.at_item();
            if ended { Some(value) } else { self.expected("the end of the line") }
        };
        let value = parse().unwrap_or_else(|| {
            self.skip_statement(start);
            Expr { kind: ExprKind::Broken, span }
        });
        match name {
            Some(name) => Statement::Let { name, ty, value },
            None => Statement::Expr(value),
        }
    }
}
