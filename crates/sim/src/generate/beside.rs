//! Lets real `once` commands overlap checks: each check names in `beside` the steps before it.

use super::scope::Scope;
use super::{Feature, Generator, UNNEEDED};

/// A built-in takes no `beside`, and a call does. Each that is a check, with its arguments and the type of its input and result.
const WRAPPED: [(&str, &str, &str, &str); 4] = [
    ("gunzip", "", "Stream<Byte>", "Stream<Byte>"),
    ("unzstd", "", "Stream<Byte>", "Stream<Byte>"),
    ("first", "", "Stream<Int>", "Block<Int>"),
    ("inside", "\"a\"", "Stream<File>", "Stream<File>"),
];
const FAILURES: [(&str, &str, &str); 2] = [("odd", "odd", "Stream<Byte>"), ("unneeded", UNNEEDED, "Block<String>")];

impl Generator {
    pub(super) fn beside(&self, scope: &Scope) -> Option<String> {
        (self.real_commands && self.has(Feature::Once)).then(|| format!("beside: [{}]", scope.steps.join(", ")))
    }

    /// What follows the other arguments of a call.
    pub(super) fn and_beside(&self, scope: &Scope) -> String {
        self.beside(scope).map_or(String::new(), |beside| format!(", {beside}"))
    }

    /// Turns the built-ins that are checks into calls.
    pub(super) fn with_checks_beside(&mut self, scope: &Scope, expression: &str) -> String {
        let Some(beside) = self.beside(scope) else { return expression.into() };
        let piped = WRAPPED.map(|(name, arguments, takes, gives)| {
            let call = format!("{name}({arguments})");
            (name, format!("(a: {takes}) -> {gives} {{ a | {call} }}"), call)
        });
        let failures = FAILURES.map(|(name, message, gives)| {
            let call = format!("fail({message:?})");
            (name, format!("() -> {gives} {{ {call} }}"), call)
        });
        piped.into_iter().chain(failures).fold(expression.into(), |text, (name, rest, call)| {
            let treatment = format!("treatment {name}_beside{rest}\n\n");
            if text.contains(&call) && !self.generated.text.contains(&treatment) {
                self.generated.text += &treatment;
            }
            text.replace(&call, &format!("{name}_beside({beside})"))
        })
    }
}
