//! Checks names, literals and the parts of values.

use super::arguments::{Given, Piped};
use super::operand::Operand;
use super::types::Ty;
use super::{Checker, Context, all};
use crate::diagnostics::{Diagnostic, Span, suggest, suggest_or_list};
use crate::limits::{FIELDS_MAX, NESTING_MAX};
use crate::syntax::ast::{self, ExprKind};
use offshoot_graph::file::NUMBER_FIELD;
use offshoot_graph::{Expr, Function, Value};

impl Checker<'_> {
    pub fn expr(&mut self, expr: &ast::Expr) -> Option<Operand> {
        self.stage(expr, Piped::none(true))
    }

    pub fn expr_value(&mut self, expr: &ast::Expr) -> Option<(Ty, Expr)> {
        let operand = self.expr(expr)?;
        self.value(operand, expr.span)
    }

    pub fn expr_of(&mut self, expr: &ast::Expr, wanted: &Ty) -> Option<Expr> {
        let operand = self.expr(expr)?;
        self.value_of(operand, wanted, expr.span)
    }

    /// Checks an expression, and hands what is piped into it and its `on` down to the call in it.
    pub fn stage(&mut self, expr: &ast::Expr, piped: Piped) -> Option<Operand> {
        self.spend(1, expr.span)?;
        if self.context.depth > 2 * NESTING_MAX {
            return self.fail(Diagnostic::at(expr.span, format!("this is nested more than {NESTING_MAX} levels deep")));
        }
        let context = Context { depth: self.context.depth + 1, ..self.context };
        let is_used = piped.used;
        let operand = self.within(context, |checker| match &expr.kind {
            ExprKind::Call(call) => checker.call(call, piped),
            ExprKind::On(moved, place) => checker.hand_off(moved, place, piped),
            ExprKind::Field(whole, name) => {
                let whole = checker.stage(whole, Piped { used: true, ..piped })?;
                checker.offer_fields(name, &whole);
                checker.field(whole, name).inspect(|part| checker.note_value(name, Some(part), None))
            }
            ExprKind::Index(list, index) => {
                let whole = checker.stage(list, Piped { used: true, ..piped });
                checker.index(whole?.first_part(), list.span, index)
            }
            _ if piped.input.is_some() => checker.not_a_call(expr),
            _ if piped.place.is_some() => checker.moved_block(expr, piped),
            _ => checker.plain(expr, piped.used),
        })?;
        self.bound(&operand.ty(), expr.span)?;
        if let (ExprKind::Name(_) | ExprKind::Field(..), Operand::Value(_, value)) = (&expr.kind, &operand)
            && self.context.caught
        {
            self.named_blocks.extend(self.builder.blocks_in(value));
        }
        self.note_verdict(expr, &operand, is_used);
        // The parts that a call gives have been computed by it. Any part of a bundle that is written out may go unread.
        let may_go_unread =
            matches!(expr.kind, ExprKind::Bundle(_)) || (matches!(operand, Operand::Value(..)) && !is_used);
        let first_new = self.builder.next_symbol();
        let operand = if may_go_unread { self.compute_unread(operand) } else { operand };
        if !is_used && self.context.pure.is_some() {
            self.statements.extend(first_new..self.builder.next_symbol());
        }
        Some(operand)
    }

    fn not_a_call(&mut self, expr: &ast::Expr) -> Option<Operand> {
        let help = if let ExprKind::Name(name) = &expr.kind {
            self.offer_callables(name);
            Some(format!("write `{}()`", name.text))
        } else {
            None
        };
        self.fail(Diagnostic::at(expr.span, "only a call can follow `|`").maybe_help(help))
    }

    /// Everything that can't be piped into.
    fn plain(&mut self, expr: &ast::Expr, used: bool) -> Option<Operand> {
        match &expr.kind {
            ExprKind::Literal(value) => Some(Operand::Value(literal_type(value), Expr::Const(value.clone()))),
            ExprKind::Interpolate(parts) => {
                let parts = all(parts.iter().map(|part| self.printable(part)))?;
                Some(Operand::Value(Ty::String, Expr::Interpolate(parts)))
            }
            ExprKind::Name(name) => {
                let operand = self.name(name);
                self.note_name(name, operand.as_ref());
                operand
            }
            ExprKind::List(items) => self.list(items),
            ExprKind::Map(entries) => self.map(entries),
            ExprKind::Record(fields) => self.record(fields),
            ExprKind::Bundle(parts) => self.bundle(parts),
            ExprKind::Parenthesized(inner) => self.stage(inner, Piped::none(used)),
            ExprKind::Block(block) => self.block(block, used),
            ExprKind::Not(operand) => {
                Some(Operand::Value(Ty::Bool, Expr::Not(self.expr_of(operand, &Ty::Bool)?.into())))
            }
            ExprKind::Negate(operand) => self.negate(operand),
            ExprKind::Binary(operator, left, right) => self.binary(*operator, left, right),
            ExprKind::If(condition, then, otherwise) => self.choice(condition, then, otherwise.as_deref(), used),
            ExprKind::Try(body) => self.attempt(body, used),
            ExprKind::Pipe(head, stages) => self.pipeline(head, stages, used),
            ExprKind::Lambda(..) => {
                let error = Diagnostic::at(expr.span, "a lambda isn't expected here");
                self.fail(
                    error.help("a lambda is an argument of a built-in, such as `each`, `map`, `filter` or `fold`"),
                )
            }
            ExprKind::Broken => None,
            ExprKind::Call(_) | ExprKind::On(..) | ExprKind::Field(..) | ExprKind::Index(..) => self.expr(expr),
        }
    }

    fn pipeline(&mut self, head: &ast::Expr, stages: &[ast::Expr], used: bool) -> Option<Operand> {
        /// Plain functions nest their argument, so a long run of them is cut into definitions.
        const FUNCTIONS_IN_A_ROW_MAX: usize = 8;
        let (mut operand, mut span) = (self.expr(head), head.span);
        for (stage, count) in stages.iter().zip(1..) {
            if count % FUNCTIONS_IN_A_ROW_MAX == 0 {
                operand = operand.map(|operand| self.define(operand, "value"));
            }
            let input = Some(Given::known(operand, span));
            operand = self.stage(stage, Piped { input, place: None, used: used || count < stages.len() });
            span = stage.span;
        }
        operand
    }

    fn name(&mut self, name: &ast::Name) -> Option<Operand> {
        let text = &*name.text;
        if let Some(operand) = self.names.get(text) {
            return operand.clone();
        }
        if text == "none" {
            return Some(Operand::Value(Ty::Option(Ty::Never.into()), Expr::List(Vec::new())));
        }
        if let Some(constant) = self.constant(name) {
            return constant;
        }
        if self.declarations.broken.contains(text) {
            return None;
        }
        let callable =
            || self.callable_names(name).any(|known| known == text).then(|| format!("to call it, write `{text}()`"));
        let constants = self.constants.table.names_in(name.span.file, &self.declarations.visibility);
        let help = suggest(text, self.names.all().chain(constants.map(|name| -> &str { name }))).or_else(callable);
        self.fail(Diagnostic::at(name.span, format!("unknown name `{text}`")).maybe_help(help))
    }

    fn printable(&mut self, part: &ast::Expr) -> Option<Expr> {
        let (ty, expr) = self.expr_value(part)?;
        self.require_printable(&ty, part.span).map(|()| expr)
    }

    /// Refuses the values that don't carry enough to be written as a program would write them.
    pub fn require_printable(&mut self, ty: &Ty, span: Span) -> Option<()> {
        let help = match ty {
            _ if ty.contains(|part| *part == Ty::Secret) => {
                "only a command can see a secret, through `env: { NAME: secret }`"
            }
            _ if ty.contains(|part| matches!(part, Ty::Option(_))) => "say what a missing value shows as, with `??`",
            _ if ty.contains(|part| matches!(part, Ty::Record(_) | Ty::Map(..))) => {
                "pick out its parts, or use `to_json()`"
            }
            _ => return Some(()),
        };
        self.fail(Diagnostic::at(span, format!("`{ty}` can't be turned into text")).help(help))
    }

    fn list(&mut self, syntax: &[ast::Expr]) -> Option<Operand> {
        let items = all(syntax.iter().map(|item| Some((self.expr(item)?.first_part(), item.span))))?;
        let Some((Operand::Stream(item, _), span)) = items.first().cloned() else {
            let (ty, items) = self.alike(items)?;
            return Some(Operand::Value(Ty::list(ty), Expr::List(items)));
        };
        if items.len() > FIELDS_MAX {
            return self.fail(Diagnostic::at(span, format!("a list may hold at most {FIELDS_MAX} streams")));
        }
        let wanted = Ty::stream(item.clone());
        Some(Operand::Streams(item, all(items.into_iter().map(|(stream, span)| self.coerce(stream, &wanted, span)))?))
    }

    /// Converts values to the one type that they have in common.
    fn alike(&mut self, items: Vec<(Operand, Span)>) -> Option<(Ty, Vec<Expr>)> {
        let items = all(items.into_iter().map(|(item, span)| Some((self.value(item, span)?, span))))?;
        let ty = items.iter().fold(Ty::Never, |ty, ((own, _), _)| ty.common_as_items(own).unwrap_or(ty));
        let items = items.into_iter().map(|((own, expr), span)| self.value_of(Operand::Value(own, expr), &ty, span));
        let items = all(items)?;
        Some((ty, items))
    }

    fn map(&mut self, entries: &[(ast::Expr, ast::Expr)]) -> Option<Operand> {
        let mut column = |exprs: Vec<&ast::Expr>| {
            let items = all(exprs.into_iter().map(|expr| Some((self.expr(expr)?, expr.span))))?;
            self.alike(items)
        };
        let (keys, values) = entries.iter().map(|(key, value)| (key, value)).unzip();
        let (keys, values) = (column(keys), column(values));
        let ((key, keys), (value, values)) = (keys?, values?);
        let entries = keys.into_iter().zip(values).map(|(key, value)| Expr::Record(vec![key, value])).collect();
        Some(Operand::Value(Ty::Map(key.into(), value.into()), Expr::Call(Function::ToMap, vec![Expr::List(entries)])))
    }

    fn record(&mut self, fields: &[(ast::Name, ast::Expr)]) -> Option<Operand> {
        let mut fields = all(fields.iter().map(|(name, value)| Some((name.text.clone(), self.expr_value(value)?))))?;
        fields.sort_by(|a, b| a.0.cmp(&b.0));
        let (types, values) = fields.into_iter().map(|(name, (ty, value))| ((name, ty), value)).unzip();
        Some(Operand::Value(Ty::record(types), Expr::Record(values)))
    }

    fn bundle(&mut self, parts: &[(ast::Name, ast::Expr)]) -> Option<Operand> {
        let parts = parts.iter().map(|(name, part)| match self.expr(part)? {
            Operand::Nothing => self.fail(self.mismatch(part.span, "a connection", &Operand::Nothing)),
            operand => Some((name.text.clone(), operand)),
        });
        all(parts).map(Operand::Bundle)
    }

    fn field(&mut self, whole: Operand, name: &ast::Name) -> Option<Operand> {
        let whole = match whole {
            Operand::Parcel(file) if file.ty == Ty::File && &*name.text == "data" => {
                Operand::File([file.value.clone(), self.files_of(&file).unwrap_or(Operand::Nothing)].into())
            }
            whole => whole,
        };
        if let Some(file) = file_with_data(&whole, &name.text) {
            return match *file {
                Operand::Stream(Ty::File, whole) if self.context.pure.is_none() => {
                    Some(self.helper(offshoot_treatment::Hidden::Content.name(), Vec::new(), vec![whole], Ty::Byte))
                }
                Operand::Stream(Ty::Byte, _) => Some(file.clone()),
                _ => {
                    let help = "only `each` can read a file's body, as in `each(f => f.data | sha256())`";
                    self.fail(Diagnostic::at(name.span, "a file's `data` isn't there inside a lambda").help(help))
                }
            };
        }
        if let Some(part) = part_named(whole.clone(), &name.text) {
            return Some(part);
        }
        let ty = whole.ty();
        let names = ty.field_names();
        let help = match ty {
            _ if !names.is_empty() => Some(suggest_or_list(&name.text, &names, "fields")),
            _ if self.callable_names(name).any(|known| known == &*name.text) => {
                Some(format!("to call it, write `| {}()`", name.text))
            }
            Ty::Stream(_) => Some(format!("`| map(x => x.{})` takes it from each item", name.text)),
            _ => None,
        };
        let title = format!("{} has no field `{}`", self.describe(&whole), name.text);
        self.fail(Diagnostic::at(name.span, title).maybe_help(help))
    }

    fn index(&mut self, whole: Operand, span: Span, index: &ast::Expr) -> Option<Operand> {
        match whole {
            Operand::Value(Ty::List(item), list) => {
                Some(Operand::Value((*item).clone(), Expr::Index(list.into(), self.expr_of(index, &Ty::Int)?.into())))
            }
            Operand::Value(Ty::Map(key, value), map) => {
                // The keys of an empty map have no type yet.
                let index = if *key == Ty::Never { self.expr_value(index)?.1 } else { self.expr_of(index, &key)? };
                Some(Operand::Value(Ty::Option(value), Expr::Call(Function::Get, vec![map, index])))
            }
            Operand::Value(Ty::Never, _) => Some(whole),
            Operand::Parcel(parcel) if matches!(parcel.ty, Ty::List(_)) => {
                Some(parcel.part(parcel.ty.parts()[0], self.index(parcel.value.clone(), span, index)?, false))
            }
            Operand::Streams(_, streams) => self.pick_stream(streams, index),
            _ => self.fail(self.mismatch(span, "a list or a map", &whole)),
        }
    }

    fn pick_stream(&mut self, streams: Vec<Operand>, index: &ast::Expr) -> Option<Operand> {
        let Expr::Const(Value::Int(place)) = self.expr_of(index, &Ty::Int)? else {
            let error = Diagnostic::at(index.span, "a list of streams takes only a literal index");
            return self.fail(error.help("choose between streams with `if`"));
        };
        // While a treatment is only being checked, one stream stands for however many a call would give.
        let found = usize::try_from(place).ok().and_then(|place| streams.get(place));
        let found = found.or(streams.first().filter(|_| self.context.probing)).cloned();
        found.or_else(|| {
            self.fail(Diagnostic::at(
                index.span,
                format!("index {place} is out of range for a list of {}", streams.len()),
            ))
        })
    }
}

/// The connection of the file whose `data` this field is, if it is that.
fn file_with_data<'a>(whole: &'a Operand, name: &str) -> Option<&'a Operand> {
    match whole {
        Operand::Bundle(parts) if parts.iter().all(|(own, _)| &**own != name) => file_with_data(&parts[0].1, name),
        Operand::File(parts) if name == "data" => Some(&parts[1]),
        _ => None,
    }
}

/// A field of a record or a file, or a part of a bundle or of its first part.
pub fn part_named(whole: Operand, name: &str) -> Option<Operand> {
    match whole {
        Operand::Bundle(mut parts) => match parts.iter().position(|(own, _)| &**own == name) {
            Some(place) => Some(parts.swap_remove(place).1),
            None => part_named(parts.swap_remove(0).1, name),
        },
        Operand::File(parts) => part_named(parts[0].clone(), name).filter(|_| name != NUMBER_FIELD),
        Operand::Parcel(parcel) => parcel.field(name),
        Operand::Value(Ty::Record(fields), record) => {
            let place = fields.iter().position(|(own, _)| &**own == name)?;
            let value = match record {
                Expr::Record(mut values) => values.swap_remove(place),
                _ => Expr::Field(record.into(), place as u32),
            };
            Some(Operand::Value(fields[place].1.clone(), value))
        }
        Operand::Value(Ty::Never, _) => Some(whole),
        _ => None,
    }
}

fn literal_type(value: &Value) -> Ty {
    match value {
        Value::Bool(_) => Ty::Bool,
        Value::Int(_) => Ty::Int,
        Value::Float(_) => Ty::Float,
        Value::Duration(_) => Ty::Duration,
        Value::String(_) | Value::List(_) | Value::Record(_) => Ty::String,
    }
}
