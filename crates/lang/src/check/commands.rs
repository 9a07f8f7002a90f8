//! Checks `exec`, `sh` and `steps`.

use super::arguments::{Given, Piped, Source};
use super::drafts::node;
use super::expressions::part_named;
use super::operand::Operand;
use super::types::Ty;
use super::{Checker, all};
use crate::diagnostics::Diagnostic;
use crate::emit::Symbol;
use crate::syntax::ast::{self, ExprKind};
use offshoot_graph::{Command, Expr, Node, OnFailure, Op, Value};
use std::collections::BTreeMap;

type Variable = (String, Expr);

impl Checker<'_> {
    pub fn command(&mut self, call: &ast::Call, piped: Piped) -> Option<Operand> {
        let first = match &*call.name.text {
            "sh" => "script",
            "exec" => "argv",
            _ => "steps",
        };
        #[rustfmt::skip]
        let names =
            [first, "stdin", "files", "pipes", "env", "keep", "check", "timeout", "retries", "repeatable", "once", "after", "log"];
        let [program, stdin, files, pipes, env, keep, check, timeout, retries, repeatable, once, after, log] =
            self.assign_fixed(call, piped.input, names, 1, 1)?;

        let mut steps = Vec::new();
        let argv = match first {
            "script" => self.script(program?),
            "argv" => self.argv(program?),
            _ => self.steps(program?, &mut steps),
        };
        let streams = [(stdin, Ty::Byte), (files, Ty::File)];
        let [stdin, files] =
            streams.map(|(stream, item)| stream.map(|stream| self.argument_of(stream, &Ty::stream(item))?.symbol()));
        let pipes = pipes.map_or(Some(Vec::new()), |pipes| self.pipes(pipes));
        let env = env.map_or(Some(Vec::new()), |env| self.env(env));
        let check = check.map_or(Some(Expr::Const(Value::Bool(true))), |check| self.accepted(check));
        let after = after.map_or(Some(Vec::new()), |after| self.after(after));
        let (keep, timeout) = (self.setting(keep, &Ty::list(Ty::String)), self.setting(timeout, &Ty::Duration));
        let (log, repeatable, once) =
            (self.setting(log, &Ty::Bool), self.flag(repeatable, "repeatable"), self.flag(once, "once"));
        let retries = self.retries(retries, once == Some(true));

        let (pipes, pipe_wires): (_, Vec<_>) = pipes?.into_iter().unzip();
        let (env, secrets): (_, Vec<_>) = env?.into_iter().unzip();
        let command = Command {
            argv: argv?,
            steps: steps.clone(),
            env,
            secrets: secrets.into_iter().flatten().collect(),
            stdin: stdin.is_some(),
            files: files.is_some(),
            pipes,
            keep: keep?.unwrap_or(Expr::List(Vec::new())),
            check: check?,
            timeout: timeout?,
            retries: retries?,
            log: log?.unwrap_or(Expr::Const(Value::Bool(false))),
            repeatable: repeatable?,
            once: once?,
            on_failure: OnFailure::EndRun,
        };
        let inputs = [all(stdin.into_iter().chain(files))?, pipe_wires].concat();
        let node = Node { blocks: after?, ..node(&call.name.text, Op::Command(command.into()), Vec::new(), inputs) };
        let like = self.new_parameter(&results(!steps.is_empty()), &mut std::iter::empty());
        Some(name_statuses(self.emit_at(node, like, piped.place), &steps))
    }

    /// Gives a list of each step's `argv`, and adds their names to `names`.
    fn steps(&mut self, steps: Given, names: &mut Vec<String>) -> Option<Expr> {
        let Source::Written(ast::Expr { kind: ExprKind::Bundle(parts), .. }) = steps.source else {
            let error = Diagnostic::at(steps.span, "the steps must be written out, each with a name");
            return self.fail(error.help("as in `steps((fetch: '''git pull''', build: [\"make\"]))`"));
        };
        let argvs = all(parts.iter().map(|(name, part)| {
            names.push(name.text.to_string());
            let step = Given { name: None, span: part.span, piped: false, source: Source::Written(part) };
            match part.kind {
                ExprKind::Literal(Value::String(_)) | ExprKind::Interpolate(_) => self.script(step),
                _ => self.argv(step),
            }
        }));
        argvs.map(Expr::List)
    }

    fn script(&mut self, script: Given) -> Option<Expr> {
        let Source::Written(ast::Expr { kind: ExprKind::Literal(text @ Value::String(_)), .. }) = script.source else {
            let help = "values go through `env`, so that they can never be run: `sh('''echo \"$NAME\"''', env: { NAME: name })`";
            return self.fail(Diagnostic::at(script.span, "`sh` takes only literal text").help(help));
        };
        Some(Expr::List(
            ["sh", "-e", "-c"].map(Value::string).into_iter().chain([text.clone()]).map(Expr::Const).collect(),
        ))
    }

    fn argv(&mut self, argv: Given) -> Option<Expr> {
        let span = argv.span;
        let error = match self.argument(argv)? {
            Operand::Value(_, Expr::List(words)) if words.is_empty() => {
                Diagnostic::at(span, "`exec` needs a program to run")
            }
            text @ Operand::Value(Ty::String, _) => self
                .mismatch(span, "`List<String>`", &text)
                .help("list the program and its arguments, as in `exec([\"ls\", \"-l\"])`, or use `sh`"),
            words => return self.value_of(words, &Ty::list(Ty::String), span),
        };
        self.fail(error)
    }

    fn pipes(&mut self, pipes: Given) -> Option<Vec<(String, Symbol)>> {
        let span = pipes.span;
        let pipes = match self.argument(pipes)? {
            Operand::Bundle(pipes) => pipes,
            other => self.fail(self.mismatch(span, "a bundle of byte streams, `(a: x, b: y)`", &other))?,
        };
        all(pipes.into_iter().map(|(name, stream)| {
            if matches!(&*name, "" | "." | "..") || name.contains(['/', '\0']) {
                return self.fail(Diagnostic::at(span, format!("{name:?} can't be the name of a pipe")));
            }
            Some((name.to_string(), self.coerce(stream, &Ty::stream(Ty::Byte), span)?.symbol()?))
        }))
    }

    /// Each variable, with its name again if it is a secret.
    fn env(&mut self, env: Given) -> Option<Vec<(Variable, Option<String>)>> {
        let span = env.span;
        let record = match self.argument(env)? {
            written @ Operand::Value(_, Expr::Record(_)) => written,
            other => self.define(other, "env"),
        };
        let Ty::Record(fields) = record.ty() else {
            return self.fail(self.mismatch(span, "a record, `{ NAME: value }`", &record));
        };
        all(fields.iter().map(|(name, ty)| {
            if name.is_empty() || name.contains(['=', '\0']) {
                return self
                    .fail(Diagnostic::at(span, format!("{name:?} can't be the name of an environment variable")));
            }
            let value = part_named(record.clone(), name)?.split().0.pop()?;
            let value = match ty {
                Ty::String | Ty::Secret => value,
                _ => self.require_printable(ty, span).map(|()| Expr::Interpolate(vec![value]))?,
            };
            Some(((name.to_string(), value), (*ty == Ty::Secret).then(|| name.to_string())))
        }))
    }

    fn accepted(&mut self, check: Given) -> Option<Expr> {
        let span = check.span;
        match self.argument(check)?.first_part() {
            Operand::Value(ty, expr) if ty == Ty::Bool || ty.fits(&Ty::list(Ty::Int)) => Some(expr),
            other => self.fail(self.mismatch(span, "`Bool` or `List<Int>`", &other)),
        }
    }

    /// The blocks to wait for. They needn't have one type, and a bundle stands for the blocks in it.
    pub fn after(&mut self, after: Given) -> Option<Vec<Symbol>> {
        let items = match after.source {
            Source::Written(ast::Expr { kind: ExprKind::List(items), .. }) => items,
            Source::Written(one) => std::slice::from_ref(one),
            Source::Known(_) => &[],
        };
        let blocks = items.iter().map(|item| {
            let operand = self.expr(item)?;
            let (values, _) = operand.clone().split();
            if values.is_empty() {
                let help = "wait for a command's `.status`, a sink's result, or a stream's `| count()`";
                return self.fail(self.mismatch(item.span, "a block", &operand).help(help));
            }
            Some(values.iter().flat_map(|value| self.builder.blocks_in(value)).collect::<Vec<_>>())
        });
        Some(all(blocks)?.concat())
    }

    pub fn flag(&mut self, flag: Option<Given>, name: &str) -> Option<bool> {
        let Some(flag) = flag else { return Some(false) };
        let Source::Written(ast::Expr { kind: ExprKind::Literal(Value::Bool(value)), .. }) = flag.source else {
            let error = Diagnostic::at(flag.span, format!("`{name}` must be written as `true` or `false`"));
            return self.fail(error.help("it decides how the run is recovered, which is settled before it starts"));
        };
        Some(*value)
    }

    fn retries(&mut self, retries: Option<Given>, once: bool) -> Option<Expr> {
        const NONE: Expr = Expr::Const(Value::Int(0));
        let span = retries.as_ref().map(|retries| retries.span).unwrap_or_default();
        match self.setting(retries, &Ty::Int)?.unwrap_or(NONE) {
            Expr::Const(Value::Int(..0)) => self.fail(Diagnostic::at(span, "`retries` can't be negative")),
            retries if once && retries != NONE => {
                self.fail(Diagnostic::at(span, "a `once` command never runs twice, so it can't have `retries`"))
            }
            retries => Some(retries),
        }
    }
}

/// In the order of [`offshoot_graph::CommandOutput`].
fn results(has_steps: bool) -> Ty {
    let status = if has_steps { Ty::list(Ty::Int) } else { Ty::Int };
    let bytes = Ty::stream(Ty::Byte);
    let parts = [("stdout", bytes.clone()), ("stderr", bytes), ("files", Ty::stream(Ty::File)), ("status", status)];
    Ty::Bundle(parts.map(|(name, ty)| (name.into(), ty)).into())
}

/// Turns the list of statuses that steps give into a record, by their names.
fn name_statuses(mut result: Operand, steps: &[String]) -> Operand {
    if let Operand::Bundle(parts) = &mut result
        && let Some((_, Operand::Value(ty @ Ty::List(_), list))) = parts.last_mut()
    {
        let places: BTreeMap<&str, i64> = steps.iter().map(String::as_str).zip(0..).collect();
        let status = |&place| Expr::Index(list.clone().into(), Expr::Const(Value::Int(place)).into());
        *list = Expr::Record(places.values().map(status).collect());
        *ty = Ty::record(places.into_keys().map(|name| (name.into(), Ty::Int)).collect());
    }
    result
}
