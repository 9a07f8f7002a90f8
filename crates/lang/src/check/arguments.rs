//! Matches a call's arguments to the parameters of what it calls.

use super::Checker;
use super::operand::Operand;
use super::types::Ty;
use crate::diagnostics::{Diagnostic, Span, suggest_or_list};
use crate::syntax::ast::{self, ExprKind};
use offshoot_graph::{Expr, Function, Place};

/// What the syntax around a call adds to it.
pub struct Piped {
    pub input: Option<Given<'static>>,
    /// With the span of the `engine(...)` or `pool(...)`.
    pub place: Option<(Place, Span)>,
    /// Whether anything can read the result. If not, the branches of an `if` needn't agree.
    pub used: bool,
}

impl Piped {
    pub fn none(used: bool) -> Self {
        Self { input: None, place: None, used }
    }
}

/// One argument.
pub struct Given<'s> {
    pub name: Option<&'s ast::Name>,
    pub span: Span,
    pub piped: bool,
    pub source: Source<'s>,
}

pub enum Source<'s> {
    Written(&'s ast::Expr),
    Known(Option<Operand>),
}

impl<'s> Given<'s> {
    pub fn written(expr: &'s ast::Expr) -> Self {
        Self { name: None, span: expr.span, piped: false, source: Source::Written(expr) }
    }

    /// What comes down a pipe.
    pub fn known(operand: Option<Operand>, span: Span) -> Self {
        Self { name: None, span, piped: true, source: Source::Known(operand) }
    }

    pub fn operand(&self) -> Option<&Operand> {
        if let Source::Known(operand) = &self.source { operand.as_ref() } else { None }
    }

    pub fn lambda(&self) -> Option<(&[ast::Name], &ast::Expr)> {
        match self.source {
            Source::Written(ast::Expr { kind: ExprKind::Lambda(names, body), .. }) => Some((names, body)),
            _ => None,
        }
    }
}

/// The piped input, and then the written arguments.
pub fn given<'s>(call: &'s ast::Call, input: Option<Given<'s>>) -> Vec<Given<'s>> {
    let written = call.arguments.iter().map(|ast::Argument { name, value }| Given {
        name: name.as_ref(),
        span: value.span,
        piped: false,
        source: Source::Written(value),
    });
    input.into_iter().chain(written).collect()
}

/// Parameters, as far as matching needs to know them.
pub struct Slots<'n> {
    pub names: &'n [&'n str],
    /// Whether each must be given. Those past its end needn't be.
    pub required: &'n [bool],
    /// The one that takes piped input.
    pub piped: usize,
    pub last_repeats: bool,
}

impl Checker<'_> {
    /// The arguments of each parameter: at most one, unless it repeats.
    pub fn assign<'s>(
        &mut self,
        call: &ast::Call,
        slots: &Slots,
        arguments: Vec<Given<'s>>,
    ) -> Option<Vec<Vec<Given<'s>>>> {
        self.note_arguments(call, slots.names);
        let mut filled: Vec<Vec<Given>> = slots.names.iter().map(|_| Vec::new()).collect();
        let (callee, mut sound) = (&call.name.text, true);
        let repeats = |slot: usize| slots.last_repeats && slot + 1 == slots.names.len();
        for argument in arguments {
            let slot = match argument.name {
                Some(name) => slots.names.iter().position(|own| *own == &*name.text),
                None if argument.piped => Some(slots.piped).filter(|slot| *slot < filled.len()),
                None => (0..filled.len()).find(|&slot| filled[slot].is_empty() || repeats(slot)),
            };
            let error = match (slot, argument.name) {
                (Some(slot), _) if filled[slot].is_empty() || repeats(slot) => {
                    filled[slot].push(argument);
                    continue;
                }
                (Some(slot), _) => Diagnostic::at(argument.span, format!("`{}` is given twice", slots.names[slot]))
                    .related(filled[slot][0].span, "first here"),
                (None, Some(name)) if &*name.text == "checkpoint" && slots.names.contains(&"checkpoint_files") => {
                    Diagnostic::at(name.span, format!("`{callee}` has no parameter `checkpoint`")).help(
                        "write `checkpoint_files`, and have the command run `cat \"$OFFSHOOT_CHECKPOINT\" >/dev/null` \
                         after the last write of each checkpoint",
                    )
                }
                (None, Some(name)) => Diagnostic::at(name.span, format!("`{callee}` has no parameter `{}`", name.text))
                    .help(suggest_or_list(&name.text, slots.names, "parameters")),
                (None, None) => Diagnostic::at(argument.span, format!("`{callee}` is given too many arguments"))
                    .help(suggest_or_list("", slots.names, "parameters")),
            };
            self.report(error);
            sound = false;
        }
        let missing =
            slots.required.iter().enumerate().filter(|&(slot, required)| *required && filled[slot].is_empty());
        let missing: Vec<_> = missing.map(|(slot, _)| slots.names[slot]).collect();
        if sound && !missing.is_empty() {
            return self.fail(Diagnostic::at(call.span, format!("`{callee}` needs `{}`", missing.join("` and `"))));
        }
        sound.then_some(filled)
    }

    /// [`Self::assign`] for the calls that the compiler itself defines, whose first `required` parameters are.
    pub fn assign_fixed<'s, const N: usize>(
        &mut self,
        call: &'s ast::Call,
        input: Option<Given<'s>>,
        names: [&str; N],
        required: usize,
        piped: usize,
    ) -> Option<[Option<Given<'s>>; N]> {
        self.no_type_arguments(call)?;
        let slots = Slots { names: &names, required: &vec![true; required], piped, last_repeats: false };
        let mut filled = self.assign(call, &slots, given(call, input))?;
        Some(std::array::from_fn(|slot| filled[slot].pop()))
    }

    pub fn no_type_arguments(&mut self, call: &ast::Call) -> Option<()> {
        let Some(first) = call.types.first() else { return Some(()) };
        self.fail(Diagnostic::at(first.span, format!("`{}` takes no type arguments", call.name.text)))
    }

    /// Checks the arguments that aren't lambdas, which need the types of the others.
    pub fn check_arguments(&mut self, arguments: &mut [Given]) {
        for argument in arguments.iter_mut().filter(|argument| argument.lambda().is_none()) {
            if let Source::Written(expr) = argument.source {
                argument.source = Source::Known(self.expr(expr));
            }
        }
    }

    pub fn argument(&mut self, argument: Given) -> Option<Operand> {
        match argument.source {
            Source::Written(expr) => self.expr(expr),
            Source::Known(operand) => operand,
        }
    }

    pub fn argument_of(&mut self, argument: Given, wanted: &Ty) -> Option<Operand> {
        let span = argument.span;
        let operand = self.argument(argument)?;
        self.coerce(operand, wanted, span)
    }

    /// An optional argument that is a value. The outer `None` is an error.
    pub fn setting(&mut self, argument: Option<Given>, wanted: &Ty) -> Option<Option<Expr>> {
        let Some(argument) = argument else { return Some(None) };
        let span = argument.span;
        let operand = self.argument(argument)?;
        let is_values = |parts: &[(_, Operand)]| parts.iter().all(|(_, part)| part.ty().fits(wanted));
        if matches!(&operand, Operand::Bundle(parts) if parts.len() > 1 && is_values(parts))
            && self.diagnostics.wants_lints()
        {
            let help = "this takes one value, and all but the first would be ignored";
            return self.fail(self.mismatch(span, &format!("`{wanted}`"), &operand).help(help));
        }
        Some(self.coerce(operand, wanted, span)?.split().0.pop())
    }

    /// A setting that counts something, with 1 as its least value and its default.
    pub fn count_setting(&mut self, argument: Option<Given>, name: &str) -> Option<Expr> {
        use offshoot_graph::Value::Int;
        let span = argument.as_ref().map(|argument| argument.span).unwrap_or_default();
        match self.setting(argument, &Ty::Int)? {
            Some(Expr::Const(Int(..=0))) => self.fail(Diagnostic::at(span, format!("`{name}` must be at least 1"))),
            None => Some(Expr::Const(Int(1))),
            Some(literal @ Expr::Const(_)) => Some(literal),
            // `len(xs)` may be 0, and it can only affect the speed.
            Some(computed) => Some(Expr::Call(Function::Max, vec![computed, Expr::Const(Int(1))])),
        }
    }
}
