//! Lets a lambda call a treatment that only computes a value, by writing its body out in place of the call.

use super::declarations::Signature;
use super::inference::Checked;
use super::names::Names;
use super::operand::Operand;
use super::types::Ty;
use super::{Checker, Context};
use crate::diagnostics::{Diagnostic, Span};

impl Signature {
    /// Whether it takes and gives only values, and files whose headers it may read.
    pub fn may_be_plain(&self) -> bool {
        let types = self.parameters.iter().map(|parameter| &parameter.ty);
        types.chain([&self.result]).all(|ty| !ty.contains(|part| matches!(part, Ty::Stream(_) | Ty::Nothing)))
    }
}

impl Checker<'_> {
    pub fn write_out(&mut self, treatment: usize, checked: Checked, span: Span) -> Option<Operand> {
        let definition = &self.declarations.definitions[treatment];
        let (syntax, signature) = (definition.syntax, definition.signature.clone()?);
        if self.written_out.contains(&treatment) {
            let (name, what) = (&syntax.signature.name.text, self.context.pure?);
            let error = Diagnostic::at(span, format!("`{name}` is recursive, so {what} can't call it"));
            return self.fail(error.help("`each` runs any treatment for every item"));
        }
        let mut names = Names::default();
        for (parameter, operand) in signature.parameters.iter().zip(checked.operands) {
            names.bind(&parameter.name, Some(self.define(operand, "value")));
        }
        let generics = signature.generics.iter().cloned().zip(checked.types).collect();
        let outer = (std::mem::replace(&mut self.names, names), std::mem::replace(&mut self.generics, generics));
        self.written_out.push(treatment);
        let context = Context { called_at: self.context.called_at.or(Some(span)), ..self.context };
        let result = self.within(context, |checker| {
            let result = checker.block(&syntax.body, true)?;
            checker.coerce(result, &checked.result, super::control::result_span(&syntax.body))
        });
        self.written_out.pop();
        (self.names, self.generics) = outer;
        result
    }
}
