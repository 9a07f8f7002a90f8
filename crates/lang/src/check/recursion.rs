//! Finds recursion that no `if` or `each` can end. Everything in a body runs at once, so it would never stop growing.

use super::Checker;
use crate::diagnostics::{Diagnostic, Span};
use std::collections::BTreeMap;

/// The calls that always happen: by caller, each callee and the place of the call.
pub type Calls = BTreeMap<usize, Vec<(usize, Span)>>;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Visit {
    NotYet,
    Open,
    Done,
}

impl Checker<'_> {
    pub fn note_call(&mut self, callee: usize, span: Span) {
        if !self.context.conditional {
            self.calls.entry(self.context.treatment).or_default().push((callee, span));
        }
    }

    pub fn reject_endless_recursion(&mut self) {
        let mut visits = vec![Visit::NotYet; self.declarations.definitions.len()];
        for start in 0..visits.len() {
            let mut path = vec![start];
            while let Some(&caller) = path.last() {
                let Some((callee, span)) = self.calls.get_mut(&caller).and_then(Vec::pop) else {
                    visits[caller] = Visit::Done;
                    path.pop();
                    continue;
                };
                visits[caller] = Visit::Open;
                match visits[callee] {
                    Visit::NotYet => path.push(callee),
                    Visit::Open => {
                        let name = &self.declarations.definitions[callee].syntax.signature.name.text;
                        let error =
                            Diagnostic::at(span, format!("`{name}` always calls itself, so it would never end"));
                        self.report(error.help("put the call in a branch of an `if`"));
                    }
                    Visit::Done => {}
                }
            }
        }
    }
}
