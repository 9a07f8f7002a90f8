//! The `let`s outside any treatment. Each is worked out here, once, and stands for its value wherever it is named.

use super::names::Names;
use super::operand::Operand;
use super::types::Ty;
use super::visibility::{Reach, Table};
use super::{Checker, Context};
use crate::diagnostics::Diagnostic;
use crate::limits::CONSTANT_BYTES_MAX;
use crate::syntax::ast;
use offshoot_graph::{EvalError, Expr, Value, eval};

/// So much text counts as one part of a program.
const BYTES_PER_PART: usize = 64;

#[derive(Clone)]
enum State<'a> {
    Unresolved(&'a ast::Constant),
    Resolving,
    Resolved(Option<(Ty, Value)>),
}

#[derive(Default)]
pub struct Constants<'a> {
    /// Places in `states`.
    pub table: Table<'a, usize>,
    states: Vec<State<'a>>,
}

impl<'a> Checker<'a> {
    /// They may call treatments, so those are declared first.
    pub fn declare_constants(&mut self, files: &'a [ast::File]) {
        let constants = || files.iter().flat_map(|file| &file.constants);
        for constant in constants() {
            if &*constant.name.text == "none" {
                self.report(Diagnostic::at(constant.name.span, "`none` can't be the name of a constant"));
            } else if let Err(error) = self.constants.table.define(&constant.name, self.constants.states.len()) {
                self.report(*error);
            } else {
                self.constants.states.push(State::Unresolved(constant));
            }
        }
        for ast::Constant { name, .. } in constants() {
            let operand = self.constant(name).flatten();
            self.note_value(name, operand.as_ref(), Some(name.span));
        }
    }

    /// The outer `None` says that no constant has this name.
    pub fn constant(&mut self, name: &ast::Name) -> Option<Option<Operand>> {
        let found = self.constants.table.find(name, Reach::Indirect, &self.declarations.visibility)?;
        Some(found.map_err(|error| self.report(*error)).ok().and_then(|place| self.constant_at(place, name)))
    }

    fn constant_at(&mut self, place: usize, name: &ast::Name) -> Option<Operand> {
        let resolved = match std::mem::replace(&mut self.constants.states[place], State::Resolving) {
            State::Resolved(resolved) => resolved,
            State::Resolving => {
                self.fail(Diagnostic::at(name.span, format!("`{}` is defined in terms of itself", name.text)))
            }
            State::Unresolved(syntax) => {
                let outer: (Names, _) = (std::mem::take(&mut self.names), std::mem::take(&mut self.generics));
                let context = Context { depth: self.context.depth + 1, ..Context::default() };
                let resolved = self.within(context, |checker| checker.work_out(syntax));
                (self.names, self.generics) = outer;
                resolved
            }
        };
        self.constants.states[place] = State::Resolved(resolved.clone());
        let ((ty, value), mut parts) = (resolved?, 0);
        let literal = written_out(&value, &mut parts);
        self.spend(parts, name.span).map(|()| Operand::Value(ty, literal))
    }

    fn work_out(&mut self, ast::Constant { name, ty, value }: &ast::Constant) -> Option<(Ty, Value)> {
        let wanted = ty.as_ref().map(|ty| self.resolve(ty));
        let (found, expr) = self.pure_value("a constant", value)?;
        let ty = wanted.unwrap_or(Some(found.clone()))?;
        let expr = self.value_of(Operand::Value(found, expr), &ty, value.span)?;
        match eval(&expr, &[], CONSTANT_BYTES_MAX) {
            Ok(value) => Some((ty, value)),
            Err(EvalError::Failed(why) | EvalError::TooLarge(why)) => {
                self.fail(Diagnostic::at(value.span, format!("`{}` can't be worked out: {why}", name.text)))
            }
        }
    }
}

/// As a literal, so that its parts can be converted to the type that is wanted where it stands.
fn written_out(value: &Value, parts: &mut usize) -> Expr {
    *parts += 1 + if let Value::String(text) = value { text.len() / BYTES_PER_PART } else { 0 };
    match value {
        Value::List(items) => Expr::List(items.iter().map(|item| written_out(item, parts)).collect()),
        Value::Record(fields) => Expr::Record(fields.iter().map(|field| written_out(field, parts)).collect()),
        _ => Expr::Const(value.clone()),
    }
}
