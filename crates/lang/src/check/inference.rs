//! Checks a call against a signature, and infers its type arguments.

use super::arguments::{Given, Slots, Source};
use super::calls::Callee;
use super::declarations::{Parameter, Signature, wrong_type_count};
use super::lambdas::Lambda;
use super::names::Names;
use super::operand::{Operand, file_held};
use super::types::Ty;
use super::{Checker, all};
use crate::diagnostics::Diagnostic;
use crate::syntax::ast::{self, ExprKind};
use offshoot_graph::Expr;
use offshoot_treatment::Takes;

/// A call's arguments, converted to the types of its parameters.
pub struct Checked {
    pub operands: Vec<Operand>,
    pub lambdas: Vec<Lambda>,
    pub types: Vec<Ty>,
    pub result: Ty,
}

impl Signature {
    fn piped_slot(&self) -> usize {
        self.parameters.iter().position(|parameter| matches!(parameter.ty, Ty::Stream(_))).unwrap_or(0)
    }

    /// What the arguments of each parameter say about the type parameters.
    fn infer(&self, filled: &[Vec<Given>]) -> Vec<Option<Ty>> {
        let mut types = vec![None; self.generics.len()];
        for (parameter, arguments) in self.parameters.iter().zip(filled) {
            arguments.iter().filter_map(Given::operand).for_each(|own| parameter.ty.infer(&own.ty(), &mut types));
        }
        // Bytes travel in their own form, so an `Int` among the other arguments can't widen them.
        if let Some(first) = filled.get(self.piped_slot()).and_then(|given| given.first()?.operand())
            && let Ty::Stream(item) = &self.parameters[self.piped_slot()].ty
            && let (Ty::Variable(index, _), Operand::Stream(Ty::Byte, _)) = (&**item, first.clone().first_part())
        {
            types[*index] = Some(Ty::Byte);
        }
        types
    }

    /// Whether a call's first argument suits it as it is.
    pub fn accepts(&self, argument: &Given) -> bool {
        let named = |name: &ast::Name| self.parameters.iter().position(|own| own.name.text == name.text);
        let slot = argument.name.and_then(named).unwrap_or(if argument.piped { self.piped_slot() } else { 0 });
        let (Some(parameter), Some(operand)) = (self.parameters.get(slot), argument.operand()) else { return false };
        let (found, mut types) = (operand.clone().first_part().ty(), vec![None; self.generics.len()]);
        parameter.ty.infer(&found, &mut types);
        found.fits(&parameter.ty.substitute(&types)) || found == Ty::Never
    }
}

impl Checker<'_> {
    pub fn check_call(
        &mut self,
        call: &ast::Call,
        callee: Callee,
        signature: &Signature,
        arguments: Vec<Given>,
    ) -> Option<Checked> {
        let parameters = &signature.parameters;
        let slots = Slots {
            names: &parameters.iter().map(|parameter| &*parameter.name.text).collect::<Vec<_>>(),
            required: &parameters.iter().map(|parameter| parameter.default.is_none()).collect::<Vec<_>>(),
            piped: signature.piped_slot(),
            last_repeats: parameters.last().is_some_and(|parameter| parameter.repeats),
        };
        let mut filled = self.assign(call, &slots, arguments)?;
        for (parameter, arguments) in parameters.iter().zip(&mut filled) {
            *arguments = std::mem::take(arguments)
                .into_iter()
                .flat_map(|own| self.spread(call, callee, parameter, own))
                .collect();
        }
        let mut types =
            if call.types.is_empty() { signature.infer(&filled) } else { self.type_arguments(call, signature)? };
        // Once one argument is wrong, the types that a lambda would be given are only guesses.
        let sound = self.check_given(call, callee, signature, &filled, &types);
        let lambdas = sound.and_then(|()| self.check_lambdas(call, signature, &filled, &mut types))?;
        let types = self.settle(call, callee, signature, types)?;
        let known: Vec<_> = types.iter().cloned().map(Some).collect();
        let operands = self.convert_arguments(callee, signature, filled, &known)?;
        Some(Checked { operands, lambdas, types, result: signature.result.substitute(&known) })
    }

    pub fn takes(&self, call: &ast::Call, callee: Callee) -> Takes {
        let builtin = self.registry.get(&call.name.text).filter(|_| callee == Callee::Builtin);
        builtin.map_or(Takes::Declared, |builtin| builtin.takes)
    }

    /// Lets a list of streams fill a parameter that repeats, and a value stand for a stream where that is allowed.
    fn spread<'s>(
        &mut self,
        call: &ast::Call,
        callee: Callee,
        parameter: &Parameter,
        argument: Given<'s>,
    ) -> Vec<Given<'s>> {
        let takes_one = self.takes(call, callee) == Takes::OneValue;
        let operands = match argument.operand().cloned().map(Operand::first_part) {
            Some(Operand::Streams(_, streams)) if parameter.repeats && !streams.is_empty() => streams,
            Some(Operand::Value(ty, value)) if takes_one && matches!(parameter.ty, Ty::Stream(_)) => {
                vec![self.helper("items", vec![Expr::List(vec![value])], Vec::new(), ty)]
            }
            _ => return vec![argument],
        };
        operands.into_iter().map(|operand| Given { source: Source::Known(Some(operand)), ..argument }).collect()
    }

    fn type_arguments(&mut self, call: &ast::Call, signature: &Signature) -> Option<Vec<Option<Ty>>> {
        if call.types.len() != signature.generics.len() {
            let title = wrong_type_count(&call.name.text, signature.generics.len(), call.types.len());
            return self.fail(Diagnostic::at(call.name.span, title));
        }
        all(call.types.iter().map(|syntax| match self.resolve(syntax)? {
            ty if ty.is_item() => Some(Some(ty)),
            ty => self.fail(Diagnostic::at(syntax.span, format!("a type argument is the type of a value, not `{ty}`"))),
        }))
    }

    /// Reports each argument that can't be converted, other than lambdas.
    fn check_given(
        &mut self,
        call: &ast::Call,
        callee: Callee,
        signature: &Signature,
        filled: &[Vec<Given>],
        types: &[Option<Ty>],
    ) -> Option<()> {
        let pairs =
            signature.parameters.iter().zip(filled).flat_map(|(own, given)| given.iter().map(move |g| (own, g)));
        let checks = pairs.map(|(parameter, argument)| {
            let operand = match argument.source {
                Source::Written(_) if matches!(parameter.ty, Ty::Lambda(..)) => return Some(()),
                Source::Written(lambda) => self.expr(lambda)?,
                Source::Known(ref operand) => operand.clone()?,
            };
            let wanted = parameter.ty.substitute(types);
            // This is only a trial, so whatever the conversion builds is dropped.
            let (_, result) = self.drafting(|checker| checker.try_coerce(operand, &wanted, argument.span));
            let Err(error) = result else { return Some(()) };
            self.fail(match callee {
                _ if argument.piped => error.related(call.name.span, format!("this takes `{wanted}`")),
                Callee::Treatment(_) => error.related(parameter.name.span, "the parameter is declared here"),
                _ => *error,
            })
        });
        all(checks).map(drop)
    }

    /// Requires every type argument to be known, and to suit the places where it stands.
    fn settle(
        &mut self,
        call: &ast::Call,
        callee: Callee,
        signature: &Signature,
        types: Vec<Option<Ty>>,
    ) -> Option<Vec<Ty>> {
        let name = &*call.name.text;
        // One that no parameter mentions says what the call makes. Any other is unknown only if no such value is given,
        // as in `[]`, so none can come out.
        let is_made = |place: usize| signature.parameters.iter().all(|parameter| !parameter.ty.mentions(place));
        let is_unknown = |(place, ty): (usize, &Option<Ty>)| match (ty, callee) {
            (None, Callee::Builtin) => true,
            (Some(ty), Callee::Builtin) => {
                self.diagnostics.wants_lints() && is_made(place) && ty.contains(|part| *part == Ty::Never)
            }
            (None, Callee::Treatment(_)) => is_made(place) && self.diagnostics.wants_lints(),
            _ => false,
        };
        if let Some(unknown) = types.iter().enumerate().position(is_unknown) {
            let title = format!("`{name}` needs to be told what `{}` is", signature.generics[unknown]);
            let help = match (&types[unknown], call.types.is_empty()) {
                (Some(_), false) => "write the type argument in the call that leads here".into(),
                _ => format!("write it as in `{name}<Int>(...)`"),
            };
            return self.fail(Diagnostic::at(call.span, title).help(help));
        }
        let types: Vec<_> = types.into_iter().map(|ty| ty.or(Some(Ty::Never))).collect();
        if types.iter().flatten().any(Ty::holds_files) {
            let declared = signature.parameters.iter().map(|parameter| &parameter.ty).chain([&signature.result]);
            let mut declared = declared.map(|ty| ty.substitute(&types));
            let takes_files = matches!(self.takes(call, callee), Takes::Files | Takes::FilesToKeep);
            let allowed = match callee {
                Callee::Treatment(_) => declared.all(|ty| ty.is_well_formed()),
                _ => takes_files && declared.all(|ty| !ty.holds_files()),
            };
            if !allowed {
                return self.fail(file_held(call.span, format!("`{name}` can't be used on files")));
            }
        }
        all(types.into_iter().map(|ty| ty.filter(|ty| self.bound(ty, call.span).is_some())))
    }

    /// Also fills in defaults, which may use the parameters before them. A built-in's don't.
    fn convert_arguments(
        &mut self,
        callee: Callee,
        signature: &Signature,
        filled: Vec<Vec<Given>>,
        types: &[Option<Ty>],
    ) -> Option<Vec<Operand>> {
        let computed = |(parameter, given): (&Parameter, &Vec<Given>)| {
            given.is_empty() && parameter.default.as_ref().is_some_and(|own| !is_constant(own))
        };
        let shared = callee != Callee::Builtin && signature.parameters.iter().zip(&filled).any(computed);
        let (mut operands, mut names) = (Vec::new(), Names::default());
        for (parameter, mut arguments) in signature.parameters.iter().zip(filled) {
            let wanted = parameter.ty.substitute(types);
            if let Some(default) = parameter.default.as_ref().filter(|_| arguments.is_empty()) {
                let generics = signature.generics.iter().cloned().zip(types.iter().flatten().cloned()).collect();
                let outer =
                    (std::mem::replace(&mut self.names, names), std::mem::replace(&mut self.generics, generics));
                let value = self.default_value(default, &wanted);
                (names, self.generics) = (std::mem::replace(&mut self.names, outer.0), outer.1);
                arguments.push(Given::known(Some(Operand::Value(wanted.clone(), value?)), default.span));
            }
            for argument in arguments.into_iter().filter(|argument| argument.lambda().is_none()) {
                let mut operand = self.argument_of(argument, &wanted)?;
                if shared {
                    operand = self.define(operand, "value");
                    names.bind(&parameter.name, Some(operand.clone()));
                }
                operands.push(operand);
            }
        }
        Some(operands)
    }
}

/// Whether a default surely uses no other parameter.
fn is_constant(default: &ast::Expr) -> bool {
    match &default.kind {
        ExprKind::List(items) => items.iter().all(is_constant),
        kind => matches!(kind, ExprKind::Literal(_)),
    }
}
