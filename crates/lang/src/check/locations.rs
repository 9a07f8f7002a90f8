//! Refuses a source's or a sink's location as soon as enough of it is written out.

use super::Checker;
use crate::diagnostics::Diagnostic;
use crate::logins;
use crate::syntax::ast;
use offshoot_graph::{Expr, Location, Value};
use offshoot_treatment::Role;

impl Checker<'_> {
    /// `args` are the values of a call of a built-in.
    pub fn check_location(&mut self, call: &ast::Call, args: &[Expr]) -> Option<()> {
        let role = self.registry.get(&call.name.text).map_or(Role::Pure, |builtin| builtin.role);
        let is_repository = &*call.name.text == "read_git";
        if is_repository && args.first().is_some_and(|address| logins::is_in_address(&written_out(address))) {
            return self.fail(Diagnostic::at(call.span, logins::REFUSAL));
        }
        let has_location = role != Role::Pure && !is_repository;
        let checked = match args.first().filter(|_| has_location && self.diagnostics.wants_lints()) {
            Some(Expr::Const(Value::String(whole))) => Location::parse(whole).map(drop),
            Some(Expr::Interpolate(parts)) => match parts.first() {
                Some(Expr::Const(Value::String(start))) => Location::check_start(start),
                _ => Ok(()),
            },
            _ => Ok(()),
        };
        checked.map_or_else(|why| self.fail(Diagnostic::at(call.span, why)), Some)
    }
}

/// The fixed parts of a text.
fn written_out(text: &Expr) -> String {
    match text {
        Expr::Const(Value::String(text)) => String::from_utf8_lossy(text).into(),
        Expr::Interpolate(parts) => parts.iter().map(written_out).collect(),
        _ => String::new(),
    }
}
