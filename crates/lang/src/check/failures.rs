//! Checks `try`, `fail` and `finally`.

use super::arguments::Piped;
use super::drafts::node;
use super::operand::Operand;
use super::treatments::Instance;
use super::types::Ty;
use super::{Checker, Context, all};
use crate::diagnostics::Diagnostic;
use crate::emit::{Owner, is_sink, walk};
use crate::syntax::ast;
use offshoot_graph::{BinaryOp, Expr, Failure, Function, Graph, GraphId, Node, Op, Parameter, Place, Value};
use offshoot_treatment::Hidden;

/// The parts that `try` adds to its block's result.
const OK: &str = "ok";
const FAILURES: &str = "failures";

fn int(number: usize) -> Box<Expr> {
    Expr::Const(Value::Int(number as i64)).into()
}

fn len(list: Expr) -> Box<Expr> {
    Expr::Call(Function::Len, vec![list]).into()
}

/// A bundle also has the parts of its first part.
fn has_part(result: &Operand, name: &str) -> bool {
    let Operand::Bundle(parts) = result else { return false };
    parts.iter().any(|(own, _)| &**own == name) || has_part(&parts[0].1, name)
}

impl Checker<'_> {
    pub fn attempt(&mut self, body: &ast::Expr, used: bool) -> Option<Operand> {
        if let Some(what) = self.context.pure {
            return self.fail(Diagnostic::at(body.span, format!("{what} can't use `try`")));
        }
        let context = self.catching();
        let (first_inside, named_before) = (self.builder.next_symbol(), self.named_blocks.len());
        let (draft, like) =
            self.drafting(|checker| match checker.within(context, |it| it.stage(body, Piped::none(used)))? {
                file @ (Operand::File(_) | Operand::Parcel(_)) => {
                    checker.coerce(file, &Ty::stream(Ty::File), body.span)
                }
                result => Some(result),
            });
        let (mut draft, like) = self.resume(draft, |checker| Some(checker.export(like?)));
        // A block from outside skips it by being named, whether or not anything is made of it.
        draft.named.extend(self.named_blocks[named_before..].iter().filter(|&&block| block < first_inside));
        let (like, mut scope) = (like?, self.scope("", draft, Owner::Try, Place::Here));
        if matches!(like.ty(), Ty::Bundle(parts) if parts.iter().any(|(_, ty)| ty.holds_files())) {
            return self.fail(Diagnostic::at(body.span, "a `try` can give a stream of files, but not one `File`"));
        }
        walk::bodies(&scope.op).into_iter().for_each(|graph| self.note_try(graph, body));
        let result = self.outputs(&mut scope.outputs, like);
        let stream = self.emit(scope, &Ty::stream(Ty::from(&Failure::ty())));
        let [result, stream] = [result, stream].map(|inside| inside.map_leaves(&mut |leaf| self.recover(leaf)));
        let failures = self.first_failures(stream);
        let none = Expr::Binary(BinaryOp::Equal, len(failures.clone().split().0.pop()?), int(0));
        if let Some(name) = [OK, FAILURES].into_iter().find(|name| has_part(&result, name)) {
            let title = format!("this gives a part called `{name}`, which the `try`'s own `{name}` would hide");
            self.lint(
                true,
                body.span,
                &title,
                "give it another name, as in `try { let it = ...; (log: it.log, passed: it.ok) }`",
            );
        }
        let mut parts = match result {
            Operand::Nothing => Vec::new(),
            Operand::Bundle(parts) if parts.iter().all(|(name, _)| ![OK, FAILURES].contains(&&**name)) => parts,
            result => vec![("value".into(), result)],
        };
        parts.extend([(OK.into(), Operand::Value(Ty::Bool, none)), (FAILURES.into(), failures)]);
        Some(Operand::Bundle(parts)).inspect(|result| self.gates.note_outcome(result, true))
    }

    /// The context for a body whose failures are caught.
    pub fn catching(&self) -> Context {
        Context { caught: true, ..self.context }
    }

    fn recover(&mut self, leaf: Operand) -> Operand {
        let ty = if let Operand::Value(ty, _) = &leaf { Ty::Option(ty.clone().into()) } else { leaf.ty() };
        let op = Hidden::Recover.op();
        self.emit(node("", op, Vec::new(), Vec::from_iter(leaf.symbol())), &ty)
    }

    /// Reads all of a stream of failures, and keeps the first few.
    fn first_failures(&mut self, stream: Operand) -> Operand {
        let (kept, next) = (Expr::Var(1), Expr::Var(2));
        let has_room = Expr::Binary(BinaryOp::Less, len(kept.clone()), int(Failure::LISTED_MAX));
        let longer = Expr::Binary(BinaryOp::Add, kept.clone().into(), Expr::List(vec![next]).into());
        let op =
            Op::Builtin { name: "fold".into(), lambdas: vec![Expr::If(has_room.into(), longer.into(), kept.into())] };
        self.emit(node("try", op, vec![Expr::List(Vec::new())], stream.split().1), &Ty::list(Ty::from(&Failure::ty())))
    }

    /// Its result never arrives, so it can stand for any.
    pub fn failure(&mut self, call: &ast::Call, piped: Piped) -> Option<Operand> {
        let [message, after] = self.assign_fixed(call, piped.input, ["message", "after"], 1, 0)?;
        let (message, after) =
            (self.setting(message, &Ty::String), after.map_or(Some(Vec::new()), |it| self.after(it, false)));
        let op = Hidden::Fail.op();
        let fail = Node { blocks: after?, ..node("fail", op, vec![message??], Vec::new()) };
        let like = self.new_parameter(&Ty::Never, &mut std::iter::empty());
        Some(self.emit_at(fail, like, piped.place))
    }

    /// Connections like `like` that fail when the result of a `fail` does.
    pub fn failed_like(&mut self, never: &Expr, like: Operand) -> Operand {
        like.map_leaves(&mut |leaf| match leaf {
            Operand::Stream(item, _) => self.helper("concat", vec![never.clone()], Vec::new(), item),
            leaf => Operand::Value(leaf.ty(), never.clone()),
        })
    }

    /// The graph that calls the program's `finally`, if it has one, given `main`'s parameters and then the ending.
    pub fn finally(&mut self, given: &[Parameter]) -> Option<Option<GraphId>> {
        let Some(treatment) = self.entry_point("finally") else { return Some(None) };
        let definition = &self.declarations.definitions[treatment];
        let (syntax, signature) = (&definition.syntax.signature, definition.signature.clone()?);
        if !syntax.generics.is_empty() || syntax.result.is_some() {
            return self.fail(Diagnostic::at(syntax.name.span, "`finally` can't be generic or have a result"));
        }
        let of_main = (0..).zip(given).map(|(place, it)| (&*it.name, Ty::from(&it.ty), Expr::Var(place)));
        let of_ending = |name, field| (name, Ty::String, Expr::Field(Expr::Var(given.len() as u32).into(), field));
        // The last of a name counts, so that a parameter of `main` hides only the first two.
        let known = [of_ending("failed_step", 0), of_ending("reason", 1)].into_iter().chain(of_main);
        let known: Vec<_> = known.chain([of_ending("status", 2)]).collect();
        let args = all(signature.parameters.iter().map(|parameter| {
            let found = known.iter().rfind(|(name, ty, _)| **name == *parameter.name.text && *ty == parameter.ty);
            let help = "it may take `status`, `reason` and `failed_step`, each a `String`, and any parameter of `main` with the same name and type";
            let error = Diagnostic::at(parameter.name.span, "`finally` can't be given this").help(help);
            found.map(|(.., value)| value.clone()).or_else(|| self.fail(error))
        }))?;
        let body = self.instantiate(Instance::plain(treatment), syntax.name.span)?;
        if self.builder.reaches(body, |op| is_sink(op, self.registry)) {
            let help =
                "it runs again on `resume`, and saved output is never replaced; a command can print or upload instead";
            return self.fail(Diagnostic::at(syntax.name.span, "`finally` can't write outputs").help(help));
        }
        self.lint_finally(body, syntax.name.span);
        let nodes = vec![node("finally", Op::Scope { body, place: Place::Here }, args, Vec::new())];
        let id = self.builder.reserve(Owner::Other);
        self.builder.graphs[id as usize].0 = Graph { nodes, ..Graph::default() };
        Some(Some(id))
    }
}
