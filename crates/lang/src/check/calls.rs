//! Checks calls of treatments, built-ins and plain functions, and infers their type arguments.

use super::arguments::{Given, Piped, Slots, Source, given};
use super::declarations::{Parameter, Signature, wrong_type_count};
use super::drafts::node;
use super::lambdas::{Lambda, close_lambdas};
use super::names::Names;
use super::operand::{Operand, file_held};
use super::treatments::Instance;
use super::types::Ty;
use super::{Checker, all};
use crate::diagnostics::{Diagnostic, Span, suggest};
use crate::syntax::ast::{self, ExprKind};
use offshoot_graph::{Expr, Function, Op, Place, Value};
use std::rc::Rc;

/// The calls that the compiler itself defines.
const FORMS: [&str; 4] = ["each", "exec", "sh", "matrix"];
/// The generic built-ins that pass a file on, or drop it, without holding its body.
const TAKE_FILES: [&str; 7] = ["concat", "count", "filter", "fold", "map", "skip", "take"];
/// The built-ins that take one value as well as a stream.
const TAKE_ONE_VALUE: [&str; 2] = ["bytes", "to_json"];

#[derive(Clone, Copy, PartialEq, Eq)]
enum Callee {
    Treatment(usize),
    Builtin,
    Function(Function),
}

/// A call's arguments, converted to the types of its parameters.
struct Checked {
    operands: Vec<Operand>,
    lambdas: Vec<Lambda>,
    types: Vec<Ty>,
    result: Ty,
}

impl Signature {
    fn piped_slot(&self) -> usize {
        self.parameters.iter().position(|parameter| matches!(parameter.ty, Ty::Stream(_))).unwrap_or(0)
    }

    /// Whether a call's first argument suits it as it is.
    fn accepts(&self, argument: &Given) -> bool {
        let named = |name: &ast::Name| self.parameters.iter().position(|own| own.name.text == name.text);
        let slot = argument.name.and_then(named).unwrap_or(if argument.piped { self.piped_slot() } else { 0 });
        let (Some(parameter), Some(operand)) = (self.parameters.get(slot), argument.operand()) else { return false };
        let (found, mut types) = (operand.clone().first_part().ty(), vec![None; self.generics.len()]);
        parameter.ty.infer(&found, &mut types);
        found.fits(&parameter.ty.substitute(&types)) || found == Ty::Never
    }
}

impl Checker<'_> {
    pub fn callable_names(&self) -> impl Iterator<Item = &str> {
        let builtins = self.registry.iter().map(|builtin| builtin.name()).filter(|name| !name.starts_with('_'));
        let known = builtins.chain(FORMS).chain(Function::ALL.iter().map(|function| function.name()));
        self.declarations.treatments.keys().copied().chain(known.map(|name| -> &str { name }))
    }

    pub fn call(&mut self, call: &ast::Call, piped: Piped) -> Option<Operand> {
        let name = &*call.name.text;
        if FORMS.contains(&name) && !self.declarations.treatments.contains_key(name) {
            self.require_graph(call)?;
            return match name {
                "each" => self.each(call, piped),
                "matrix" => self.matrix(call, piped),
                _ => self.command(call, piped),
            };
        }
        let mut arguments = given(call, piped.input);
        self.check_arguments(&mut arguments);
        if let ("len", [only], None) = (name, arguments.as_slice(), self.declarations.treatments.get(name))
            && let Some(Operand::Streams(_, streams)) = only.operand()
        {
            return Some(Operand::Value(Ty::Int, Expr::Const(Value::Int(streams.len() as i64))));
        }
        let (callee, signature) = self.callee(&call.name, &arguments)?;
        if !matches!(callee, Callee::Function(_)) {
            self.require_graph(call)?;
        }
        if let Callee::Treatment(treatment) = callee {
            self.note_call(treatment, call.span);
        }
        let checked = self.check_call(call, callee, &signature, arguments)?;
        self.emit_call(call, callee, checked, piped.place)
    }

    fn require_graph(&mut self, call: &ast::Call) -> Option<()> {
        let Some(what) = self.context.pure else { return Some(()) };
        let error =
            Diagnostic::at(call.name.span, format!("`{}` is a treatment, which {what} can't call", call.name.text));
        self.fail(error.help("only operators and plain functions work here; `each` runs treatments for every item"))
    }

    /// A program's own treatments come first, so that a new built-in never changes its meaning.
    fn callee(&mut self, name: &ast::Name, arguments: &[Given]) -> Option<(Callee, Rc<Signature>)> {
        if let Some(&treatment) = self.declarations.treatments.get(&*name.text) {
            return Some((Callee::Treatment(treatment), self.declarations.definitions[treatment].signature.clone()?));
        }
        if self.declarations.broken.contains(&*name.text) {
            return None;
        }
        let builtin = self.registry.get(&name.text).filter(|_| !name.text.starts_with('_'));
        let function = Function::ALL.iter().find(|function| function.name() == &*name.text);
        let overloads =
            function.into_iter().flat_map(|f| f.signatures().iter().map(|text| (Callee::Function(*f), *text)));
        let texts: Vec<_> =
            builtin.map(|builtin| (Callee::Builtin, builtin.signature)).into_iter().chain(overloads).collect();
        let mut candidates = all(texts.iter().map(|&(callee, text)| Some((callee, self.built_in_signature(text)?))))?;
        let Some(first) = arguments.first().filter(|_| candidates.len() > 1) else {
            return candidates.into_iter().next().or_else(|| self.unknown_callee(name));
        };
        if let Some(place) = candidates.iter().position(|(_, signature)| signature.accepts(first)) {
            return Some(candidates.swap_remove(place));
        }
        let found = match &first.source {
            Source::Known(operand) => self.describe(operand.as_ref()?),
            Source::Written(_) => "a lambda".into(),
        };
        let forms: Vec<_> = texts.iter().map(|(_, text)| *text).collect();
        let error = Diagnostic::at(first.span, format!("`{}` can't be used on {found}", name.text));
        self.fail(error.help(format!("its forms are\n{}", forms.join("\n"))))
    }

    fn unknown_callee<T>(&mut self, name: &ast::Name) -> Option<T> {
        let help = match &*name.text {
            "engine" | "pool" => Some(format!("`{}(...)` follows `on`", name.text)),
            text => suggest(text, self.callable_names()),
        };
        self.fail(Diagnostic::at(name.span, format!("unknown treatment or function `{}`", name.text)).maybe_help(help))
    }

    fn check_call(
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
        let mut types = vec![None; signature.generics.len()];
        for (parameter, arguments) in parameters.iter().zip(&mut filled) {
            *arguments = std::mem::take(arguments)
                .into_iter()
                .flat_map(|own| self.spread(call, callee, parameter, own))
                .collect();
            arguments
                .iter()
                .filter_map(Given::operand)
                .for_each(|operand| parameter.ty.infer(&operand.ty(), &mut types));
        }
        if !call.types.is_empty() {
            types = self.type_arguments(call, signature)?;
        }
        // Once one argument is wrong, the types that a lambda would be given are only guesses.
        let sound = self.check_given(call, callee, signature, &filled, &types);
        let lambdas = sound.and_then(|()| self.check_lambdas(call, signature, &filled, &mut types))?;
        let types = self.settle(call, callee, signature, types)?;
        let known: Vec<_> = types.iter().cloned().map(Some).collect();
        let operands = self.convert_arguments(signature, filled, &known)?;
        Some(Checked { operands, lambdas, types, result: signature.result.substitute(&known) })
    }

    /// Lets a list of streams fill a parameter that repeats, and a value stand for a stream where that is allowed.
    fn spread<'s>(
        &mut self,
        call: &ast::Call,
        callee: Callee,
        parameter: &Parameter,
        argument: Given<'s>,
    ) -> Vec<Given<'s>> {
        let takes_one = callee == Callee::Builtin && TAKE_ONE_VALUE.contains(&&*call.name.text);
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
            // What is learnt here is kept, and what is built is not.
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
        if let Some(unknown) = types.iter().position(Option::is_none)
            && callee == Callee::Builtin
        {
            let title = format!("`{name}` needs to be told what `{}` is", signature.generics[unknown]);
            return self.fail(Diagnostic::at(call.span, title).help(format!("write it as in `{name}<Int>(...)`")));
        }
        let types: Vec<_> = types.into_iter().map(|ty| ty.or(Some(Ty::Never))).collect();
        if types.contains(&Some(Ty::File)) {
            let declared = signature.parameters.iter().map(|parameter| &parameter.ty).chain([&signature.result]);
            let allowed = match callee {
                Callee::Treatment(_) => declared.into_iter().all(|ty| ty.substitute(&types).is_well_formed()),
                _ => TAKE_FILES.contains(&name) && signature.result.substitute(&types) != Ty::File,
            };
            if !allowed {
                return self.fail(file_held(call.span, format!("`{name}` can't be used on files")));
            }
        }
        all(types.into_iter().map(|ty| ty.filter(|ty| self.bound(ty, call.span).is_some())))
    }

    /// Also fills in defaults, which may use the parameters before them.
    fn convert_arguments(
        &mut self,
        signature: &Signature,
        filled: Vec<Vec<Given>>,
        types: &[Option<Ty>],
    ) -> Option<Vec<Operand>> {
        let computed = |(parameter, given): (&Parameter, &Vec<Given>)| {
            given.is_empty() && parameter.default.as_ref().is_some_and(|own| !matches!(own.kind, ExprKind::Literal(_)))
        };
        let shared = signature.parameters.iter().zip(&filled).any(computed);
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
                    names.bind(&parameter.name.text, Some(operand.clone()));
                }
                operands.push(operand);
            }
        }
        Some(operands)
    }

    fn emit_call(
        &mut self,
        call: &ast::Call,
        callee: Callee,
        checked: Checked,
        place: Option<(Place, Span)>,
    ) -> Option<Operand> {
        let Checked { operands, lambdas, types, result } = checked;
        let (name, lengths) = (&*call.name.text, operands.iter().flat_map(Operand::lengths).collect());
        self.bound(&result, call.span)?;
        let (args, inputs): (Vec<_>, Vec<_>) = operands.into_iter().map(Operand::split).unzip();
        let (mut args, inputs) = (args.into_iter().flatten().collect::<Vec<_>>(), inputs.concat());
        match callee {
            Callee::Function(function) => {
                if let Some((_, span)) = place {
                    return self.fail(Diagnostic::at(
                        span,
                        format!("`{name}` is a plain function, which can't be handed off"),
                    ));
                }
                if function == Function::ToString {
                    self.require_printable(&types[0], call.span)?;
                }
                Some(Operand::Value(result, Expr::Call(function, args)))
            }
            Callee::Builtin => {
                let op = Op::Builtin { name: name.into(), lambdas: close_lambdas(lambdas, &mut args) };
                let like = self.new_parameter(&result, &mut std::iter::empty());
                Some(self.emit_at(node(name, op, args, inputs), like, place))
            }
            Callee::Treatment(treatment) => {
                let body = self.instantiate(Instance { treatment, types, lengths }, call.span)?;
                let place = place.map_or(Place::Here, |(place, _)| place);
                Some(self.emit(node(name, Op::Scope { body, place }, args, inputs), &result))
            }
        }
    }
}
