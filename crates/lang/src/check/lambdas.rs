//! Checks the lambdas that built-ins take. They are plain expressions: only the body of an `each` is a graph.

use super::arguments::Given;
use super::declarations::Signature;
use super::operand::{Operand, file_held};
use super::parcels::Parcel;
use super::types::Ty;
use super::{Checker, Context, all};
use crate::diagnostics::{Diagnostic, Span};
use crate::emit::{Symbol, numbered, walk};
use crate::syntax::ast;
use offshoot_graph::Expr;
use std::collections::BTreeSet;

/// The state of a `fold` may widen, as from `[]` to `List<Int>`, and its lambda is then checked again.
const WIDENINGS_MAX: usize = 4;

pub struct Lambda {
    pub parameters: Vec<Symbol>,
    pub body: Expr,
}

impl Checker<'_> {
    /// Learns type parameters from what the lambdas give.
    pub fn check_lambdas(
        &mut self,
        call: &ast::Call,
        signature: &Signature,
        filled: &[Vec<Given>],
        types: &mut [Option<Ty>],
    ) -> Option<Vec<Lambda>> {
        let wanted = signature.parameters.iter().zip(filled).filter_map(|(parameter, given)| match &parameter.ty {
            Ty::Lambda(parameters, result) => Some((parameters, result, given.first()?)),
            _ => None,
        });
        let wanted: Vec<_> = wanted.collect();
        let taken = |types: &[Option<Ty>]| -> Vec<Vec<Ty>> {
            wanted.iter().map(|(parameters, ..)| parameters.iter().map(|ty| ty.substitute(types)).collect()).collect()
        };
        for _ in 0..=WIDENINGS_MAX {
            let before = taken(types);
            let found = all(wanted.iter().zip(&before).map(|((_, result, argument), parameters)| {
                let (ty, lambda) = self.lambda(argument, parameters)?;
                result.infer(&ty, types);
                Some((ty, lambda))
            }))?;
            if taken(types) == before {
                return all(wanted.iter().zip(found).map(
                    |((_, result, argument), (ty, Lambda { parameters, body }))| {
                        let body = self.value_of(
                            Operand::Value(ty, body),
                            &result.substitute(types),
                            argument.lambda()?.1.span,
                        )?;
                        Some(Lambda { parameters, body })
                    },
                ));
            }
        }
        self.fail(Diagnostic::at(call.span, "the type of this lambda's result grows each time that it is applied"))
    }

    pub fn lambda(&mut self, argument: &Given, types: &[Ty]) -> Option<(Ty, Lambda)> {
        let (names, body) = self.lambda_syntax(argument, types.len())?;
        let mark = self.names.mark();
        let mut parameters = Vec::new();
        for (name, ty) in names.iter().zip(types) {
            let variable = self.builder.symbol(None);
            parameters.push(variable);
            let operand = match ty {
                Ty::File => {
                    Operand::File([Operand::Value(Ty::file_header(), Expr::Var(variable)), Operand::Nothing].into())
                }
                _ if ty.holds_files() => Parcel::whole(ty, Expr::Var(variable), Operand::Nothing),
                // No argument said what it is, as happens when they are empty.
                _ if ty.contains(|part| matches!(part, Ty::Variable(..))) => {
                    Operand::Value(Ty::Never, Expr::Var(variable))
                }
                _ => Operand::Value(ty.clone(), Expr::Var(variable)),
            };
            self.bind(name, Some(operand));
        }
        let result = self.pure_value("a lambda", body);
        self.names.forget(mark);
        result.map(|(ty, body)| (ty, Lambda { parameters, body }))
    }

    /// Requires a lambda with `count` parameters.
    pub fn lambda_syntax<'g>(&mut self, argument: &'g Given, count: usize) -> Option<(&'g [ast::Name], &'g ast::Expr)> {
        let example = if count == 1 { "`x => ...`" } else { "`(a, b) => ...`" };
        argument.lambda().filter(|(names, _)| names.len() == count).or_else(|| {
            let title = format!("expected a lambda with {count} parameter{}", if count == 1 { "" } else { "s" });
            self.fail(Diagnostic::at(argument.span, title).help(format!("a lambda is written {example}")))
        })
    }

    /// An expression that may start nothing. `what` says why, in messages.
    pub fn pure_value(&mut self, what: &'static str, syntax: &ast::Expr) -> Option<(Ty, Expr)> {
        let context = Context { pure: Some(what), ..self.context };
        let (draft, operand) = self.drafting(|checker| checker.within(context, |checker| checker.expr(syntax)));
        let (ty, expr) = self.pure_result(what, operand?, syntax.span)?;
        if !draft.is_pure() {
            return self
                .fail(Diagnostic::at(syntax.span, format!("{what} can only compute a value, not run a subgraph")));
        }
        let expr = self.within(context, |checker| checker.with_checks(&draft, expr));
        Some((ty, self.inline(draft, expr, syntax.span)?))
    }

    fn pure_result(&mut self, what: &str, operand: Operand, span: Span) -> Option<(Ty, Expr)> {
        match operand {
            Operand::File(_) | Operand::Parcel(_) => self.fail(file_held(span, format!("{what} can't give a `File`"))),
            Operand::Bundle(_) => {
                let error = self.mismatch(span, "a value", &operand);
                self.fail(error.help("several values form a record, `{ a: x, b: y }`"))
            }
            _ => self.value(operand, span),
        }
    }
}

/// Adds what the lambdas capture to `args`, and numbers their variables as [`offshoot_graph::Op::Builtin`] says.
pub fn close_lambdas(lambdas: Vec<Lambda>, args: &mut Vec<Expr>) -> Vec<Expr> {
    let free = |lambda: &Lambda| {
        let mut used = walk::variables(&lambda.body);
        used.retain(|symbol| !lambda.parameters.contains(symbol));
        used
    };
    let captured: BTreeSet<_> = lambdas.iter().flat_map(free).collect();
    let first = args.len() as u32;
    args.extend(captured.iter().copied().map(Expr::Var));
    let close = |Lambda { parameters, mut body }| {
        let places = numbered(captured.iter().chain(&parameters));
        walk::rename(&mut body, &mut |symbol| first + places[&symbol]);
        body
    };
    lambdas.into_iter().map(close).collect()
}
