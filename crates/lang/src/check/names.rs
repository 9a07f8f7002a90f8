//! The values in scope.

use super::operand::Operand;
use std::collections::HashMap;
use std::rc::Rc;

#[derive(Default)]
pub struct Names {
    /// Innermost last. `None` is a name whose definition had an error.
    bindings: HashMap<Rc<str>, Vec<Option<Operand>>>,
    order: Vec<Rc<str>>,
}

impl Names {
    pub fn bind(&mut self, name: &Rc<str>, operand: Option<Operand>) {
        self.bindings.entry(name.clone()).or_default().push(operand);
        self.order.push(name.clone());
    }

    pub fn get(&self, name: &str) -> Option<&Option<Operand>> {
        self.bindings.get(name)?.last()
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
