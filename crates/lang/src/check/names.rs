//! The values in scope.

use super::operand::Operand;
use crate::diagnostics::Span;
use crate::syntax::ast;
use std::collections::HashMap;
use std::rc::Rc;

#[derive(Default)]
pub struct Names {
    /// Innermost last. `None` is a name whose definition had an error.
    bindings: HashMap<Rc<str>, Vec<(Span, Option<Operand>)>>,
    order: Vec<Rc<str>>,
}

impl Names {
    pub fn bind(&mut self, ast::Name { text: name, span }: &ast::Name, operand: Option<Operand>) {
        self.bindings.entry(name.clone()).or_default().push((*span, operand));
        self.order.push(name.clone());
    }

    pub fn get(&self, name: &str) -> Option<&Option<Operand>> {
        self.bindings.get(name)?.last().map(|(_, operand)| operand)
    }

    /// Where it is defined.
    pub fn place_of(&self, name: &str) -> Option<Span> {
        self.bindings.get(name)?.last().map(|(span, _)| *span)
    }

    pub fn all(&self) -> impl Iterator<Item = &str> {
        self.order.iter().map(|name| &**name)
    }

    /// A point that [`Self::forget`] can go back to.
    pub fn mark(&self) -> usize {
        self.order.len()
    }

    pub fn forget(&mut self, mark: usize) {
        for name in self.order.drain(mark..) {
            self.bindings.entry(name).or_default().pop();
        }
    }
}
