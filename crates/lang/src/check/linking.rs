//! Checks an `each` whose items wait for one another.
//!
//! Its items are first put in order by an ordinary step, which finds cycles and unknown names before any item starts.

use super::Checker;
use super::arguments::Given;
use super::drafts::node;
use super::lambdas::{Lambda, close_lambdas};
use super::operand::{Operand, file_held};
use super::types::Ty;
use crate::diagnostics::{Diagnostic, Span};
use crate::emit::Symbol;
use offshoot_graph::{Expr, Op};
use offshoot_treatment::Hidden;

/// The part of a bundle that later items get.
const FILES: &str = "files";

impl Checker<'_> {
    /// The type of what `_order` makes of the items, and its wire.
    pub fn ordered_items(
        &mut self,
        (item, wire): (Ty, Symbol),
        label: Option<&Given>,
        after: &Given,
    ) -> Option<(Ty, Symbol)> {
        if !item.is_value() {
            return self.fail(file_held(after.span, "items that wait for one another can't be files"));
        }
        let Some(label) = label else {
            let error = Diagnostic::at(after.span, "`after` gives the labels of other items, so it needs `label`");
            return self.fail(error.help("as in `label: p => p.name, after: p => p.dependencies`"));
        };
        let (own, names) = (self.builder.symbol(None), Ty::list(Ty::String));
        let label = self.applied(label, (&item, own), &Ty::String);
        let fields = vec![self.applied(after, (&item, own), &names)?, Expr::Var(own), label?];
        let entry =
            Ty::record(vec![("after".into(), names), ("item".into(), item.clone()), ("label".into(), Ty::String)]);
        let mut args = Vec::new();
        let lambdas = close_lambdas(vec![Lambda { parameters: vec![own], body: Expr::Record(fields) }], &mut args);
        let builtin = |name: &str, lambdas| Op::Builtin { name: name.into(), lambdas };
        let entries = self.emit(node("after", builtin("map", lambdas), args, vec![wire]), &Ty::stream(entry.clone()));
        let ordered = Ty::record(vec![("after".into(), Ty::list(Ty::Int)), ("item".into(), item)]);
        let wire = self.helper(Hidden::Order.name(), Vec::new(), entries.split().1, ordered.clone()).symbol()?;
        Some((ordered, wire))
    }

    /// What a lambda gives for the item in this variable.
    fn applied(&mut self, argument: &Given, (item, variable): (&Ty, Symbol), wanted: &Ty) -> Option<Expr> {
        let (ty, Lambda { parameters, mut body }) = self.lambda(argument, std::slice::from_ref(item))?;
        crate::emit::walk::rename(&mut body, &mut |symbol| if symbol == parameters[0] { variable } else { symbol });
        self.value_of(Operand::Value(ty, body), wanted, argument.lambda()?.1.span)
    }

    /// Moves the files that later items get to the front of an item's result. Also gives where they were.
    pub fn files_first(&mut self, result: Operand, span: Span) -> Option<(Operand, usize)> {
        let is_files = |part: &Operand| matches!(part, Operand::Stream(Ty::File, _));
        match result {
            files if is_files(&files) => Some((files, 0)),
            Operand::Bundle(mut parts)
                if let Some(at) = parts.iter().position(|it| &*it.0 == FILES && is_files(&it.1)) =>
            {
                parts[..=at].rotate_right(1);
                Some((Operand::Bundle(parts), at))
            }
            other => {
                let help =
                    "with `after`, an item gives the files that later items get, alone or as `files` in a bundle";
                self.fail(self.mismatch(span, "`Stream<File>`", &other).help(help))
            }
        }
    }
}

/// The program's own item, in one of [`Checker::ordered_items`].
pub fn own_item(ordered: Operand) -> Operand {
    let Operand::Value(ty, record) = ordered else { unreachable!("it is a record") };
    Operand::Value(ty.parts()[1].clone(), Expr::Field(record.into(), 1))
}

/// Undoes [`Checker::files_first`].
pub fn files_back(mut result: Operand, at: usize) -> Operand {
    if let Operand::Bundle(parts) = &mut result {
        parts[..=at].rotate_left(1);
    }
    result
}
