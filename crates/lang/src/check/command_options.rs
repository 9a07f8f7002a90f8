//! Checks a command's options, each as its row in [`CommandOption`] says.

use super::arguments::{Given, Source};
use super::expressions::part_named;
use super::merging::if_some;
use super::operand::Operand;
use super::steps::SETTINGS;
use super::types::Ty;
use super::{Checker, all};
use crate::diagnostics::{Diagnostic, Span};
use crate::emit::Symbol;
use crate::syntax::ast::{self, ExprKind};
use offshoot_graph::{BinaryOp, CommandOption, EmitWhen, Expr, OptionKind, OptionRow, PIPES_MAX, Value};
use std::collections::BTreeMap;

const HOW_TO_DECLARE: &str = "give it `emit_when: \"named\"`, and have it print each finished file's path to the pipe \
    `$OFFSHOOT_EMIT`, as `ffmpeg -segment_list \"$OFFSHOOT_EMIT\"` does. Or give it `emit_when: \"renamed\"`, and have it \
    write each file under another name and rename it into place";

#[derive(Default)]
pub struct Options {
    /// Without those that have their default.
    pub values: BTreeMap<CommandOption, Expr>,
    /// The variables whose value is a secret.
    pub secrets: Vec<String>,
    pub inputs: Vec<Symbol>,
    pub blocks: Vec<Symbol>,
    /// Its `check`, if that is a `Bool`.
    pub is_checked: Option<Expr>,
    pub output_pipes: Vec<String>,
}

impl Checker<'_> {
    /// `written` is in the options' order.
    pub fn command_options(&mut self, written: Vec<(CommandOption, Given)>, steps: &[String]) -> Option<Options> {
        let spans: BTreeMap<_, _> = written.iter().map(|(option, given)| (*option, given.span)).collect();
        let mut options = Options::default();
        let checked = all(written.into_iter().map(|(option, given)| {
            let (row, span, first_own) = (option.row(), given.span, self.builder.next_symbol());
            let value = self.command_option(&row, given, steps, &mut options)?;
            if option == CommandOption::Shared && self.context.in_each && options.inputs.last() >= Some(&first_own) {
                let error = Diagnostic::at(span, "these files are made anew for each item, so nothing shares them");
                return self.fail(error.help("name them with a `let` before the `each`, or give them as `files`"));
            }
            if !is_default(&value, row.kind) {
                options.values.insert(option, value);
            }
            Some(())
        }));
        let mut sound = checked.is_some();
        for OptionRow { name, conflicts, .. } in options.values.keys().map(|option| option.row()) {
            for (other, why) in conflicts.iter().filter(|(other, _)| options.values.contains_key(other)) {
                let message = format!("a `{name}` command {why}, so it can't have `{}`", other.row().name);
                self.report(Diagnostic::at(spans[other], message));
                sound = false;
            }
        }
        if !steps.is_empty() && options.values.contains_key(&CommandOption::Checkpoint) {
            let message = "`steps` start again from the first, so they can't have `checkpoint_files`";
            let error = Diagnostic::at(spans[&CommandOption::Checkpoint], message);
            return self.fail(error.help("make the long step a command of its own"));
        }
        if let Some(&span) =
            spans.get(&CommandOption::ItemFiles).filter(|_| !options.values.contains_key(&CommandOption::Worker))
        {
            return self.fail(
                Diagnostic::at(span, "`item_files` needs `worker: true`").help("any other command takes `files`"),
            );
        }
        if options.values.contains_key(&CommandOption::Restart) && !options.values.contains_key(&CommandOption::Live) {
            let error = Diagnostic::at(spans[&CommandOption::Restart], "`restart` needs `live: true`");
            return self.fail(error.help("a command that isn't `live` or `once` starts again anyway if it is lost"));
        }
        match (spans.get(&CommandOption::Emit), spans.get(&CommandOption::EmitWhen)) {
            (Some(&span), None) if options.values.contains_key(&CommandOption::Emit) => {
                let error =
                    Diagnostic::at(span, "`emit` needs `emit_when`: the command must say when a file is finished");
                self.fail(error.help(HOW_TO_DECLARE))
            }
            (None, Some(&span)) => {
                let error = Diagnostic::at(span, "`emit_when` needs `emit`");
                self.fail(error.help("list the files, as in `emit: [\"*.ts\"]`"))
            }
            _ => sound.then_some(options),
        }
    }

    /// Gives the option's value, and adds its wires and secrets to `options`.
    fn command_option(
        &mut self,
        row: &OptionRow,
        given: Given,
        steps: &[String],
        options: &mut Options,
    ) -> Option<Expr> {
        const GIVEN: Expr = Expr::Const(Value::Bool(true));
        let (name, span) = (row.name, given.span);
        let ty = match row.kind {
            OptionKind::Flag => return Some(Expr::Const(Value::Bool(self.flag(Some(given), name)?))),
            OptionKind::EmitWhen => return self.emit_when(given),
            OptionKind::Pipes => return self.pipes(given, &mut options.inputs),
            OptionKind::PipeNames => return self.output_pipes(given, options),
            OptionKind::Variables => return self.variables(given, &mut options.secrets),
            OptionKind::Services => return self.services(given),
            OptionKind::Blocks => {
                options.blocks.extend(self.after(given, true)?);
                return Some(GIVEN);
            }
            OptionKind::Statuses => {
                return match self.one_thing(given, name, steps)?.first_part() {
                    Operand::Value(Ty::Bool, expr) => Some(options.is_checked.insert(expr).clone()),
                    Operand::Value(ty, expr) if ty.fits(&Ty::list(Ty::Int)) => Some(expr),
                    other => self.fail(self.mismatch(span, "`Bool` or `List<Int>`", &other)),
                };
            }
            OptionKind::ByteStream => Ty::stream(Ty::Byte),
            OptionKind::FileStream => Ty::stream(Ty::File),
            OptionKind::Globs => Ty::list(Ty::String),
            OptionKind::Duration => Ty::Duration,
            OptionKind::Count => Ty::Int,
            OptionKind::Switch | OptionKind::OptOut => Ty::Bool,
        };
        let operand = self.one_thing(given, name, steps)?;
        match self.coerce(operand, &ty, span)? {
            Operand::Value(_, Expr::Const(Value::Int(..0))) => {
                self.fail(Diagnostic::at(span, format!("`{name}` can't be negative")))
            }
            Operand::Value(_, expr) => Some(expr),
            stream => {
                options.inputs.push(stream.symbol()?);
                Some(GIVEN)
            }
        }
    }

    /// Refuses a bundle whose later parts look meant for the option too, since only its first would be used.
    fn one_thing(&mut self, given: Given, option: &str, steps: &[String]) -> Option<Operand> {
        let (span, piped) = (given.span, given.piped);
        let spelt_out = matches!(given.source, Source::Written(ast::Expr { kind: ExprKind::Bundle(_), .. }));
        let operand = self.argument(given)?;
        let Operand::Bundle(parts) = &operand else { return Some(operand) };
        // `stderr` follows a command's `stdout`, and `ok` the value of a `try`.
        let is_alike = |name: &str, part: &Operand| !matches!(name, "stderr" | "ok") && part.ty() == parts[0].1.ty();
        let by_step = parts.iter().all(|(name, _)| steps.iter().any(|step| **step == **name));
        if piped || !(by_step || parts[1..].iter().any(|(name, part)| spelt_out || is_alike(name, part))) {
            return Some(operand);
        }
        let help = match by_step {
            true if SETTINGS.contains(&option) => {
                "a step can have its own, as in `test: (run: [\"make\"], timeout: 5m)`"
            }
            true => "it holds for every step: make a step that needs its own a separate command",
            false => "name the part that is meant, or join streams with `concat`",
        };
        self.fail(Diagnostic::at(span, format!("`{option}` takes one thing, and this is a bundle")).help(help))
    }

    fn pipes(&mut self, pipes: Given, inputs: &mut Vec<Symbol>) -> Option<Expr> {
        let span = pipes.span;
        let pipes = match self.argument(pipes)? {
            Operand::Bundle(pipes) => pipes,
            other => self.fail(self.mismatch(span, "a bundle of byte streams, `(a: x, b: y)`", &other))?,
        };
        let names = all(pipes.into_iter().map(|(name, stream)| {
            self.check_pipe_name(&name, span)?;
            inputs.push(self.coerce(stream, &Ty::stream(Ty::Byte), span)?.symbol()?);
            Some(Value::string(&*name))
        }));
        Some(Expr::Const(Value::List(names?.into())))
    }

    fn check_pipe_name(&mut self, name: &str, span: Span) -> Option<()> {
        match matches!(name, "" | "." | "..") || name.contains(['/', '\0']) {
            true => self.fail(Diagnostic::at(span, format!("{name:?} can't be the name of a pipe"))),
            false => Some(()),
        }
    }

    fn output_pipes(&mut self, given: Given, options: &mut Options) -> Option<Expr> {
        let refusal = |span| {
            Diagnostic::at(span, "`output_pipes` must be a list of names that are written out")
                .help("as in `output_pipes: [\"low\", \"high\"]`. Each is then a part of the result's `pipes`")
        };
        let Source::Written(ast::Expr { kind: ExprKind::List(written), .. }) = given.source else {
            return self.fail(refusal(given.span));
        };
        let inputs = options.values.get(&CommandOption::Pipes);
        let mut names = if let Some(Expr::Const(inputs)) = inputs { inputs.as_slice().to_vec() } else { Vec::new() };
        let input_count = names.len();
        if input_count + written.len() > PIPES_MAX {
            return self.fail(Diagnostic::at(given.span, format!("a command can have at most {PIPES_MAX} pipes")));
        }
        for item in written {
            let ExprKind::Literal(value @ Value::String(name)) = &item.kind else {
                return self.fail(refusal(item.span));
            };
            let Ok(name) = str::from_utf8(name) else { return self.fail(refusal(item.span)) };
            self.check_pipe_name(name, item.span)?;
            if names.contains(value) {
                return self.fail(Diagnostic::at(item.span, format!("the command has another pipe named {name:?}")));
            }
            names.push(value.clone());
            options.output_pipes.push(name.into());
        }
        Some(Expr::Const(Value::List(names.split_off(input_count).into())))
    }

    pub fn variables(&mut self, env: Given, secrets: &mut Vec<String>) -> Option<Expr> {
        let span = env.span;
        let record = match self.argument(env)? {
            written @ Operand::Value(_, Expr::Record(_)) => written,
            Operand::Value(ty, map) if ty.fits(&Ty::Map(Ty::String.into(), Ty::String.into())) => return Some(map),
            other => self.define(other, "env"),
        };
        let Ty::Record(fields) = record.ty() else {
            return self.fail(self.mismatch(span, "a record, `{ NAME: value }`, or a `Map<String, String>`", &record));
        };
        secrets.extend(fields.iter().filter(|(_, ty)| ty.is_secret()).map(|(name, _)| name.to_string()));
        let (mut sure, mut optional) = (Vec::new(), Vec::new());
        let values = all(fields.iter().map(|(name, ty)| self.variable(name, ty, &record, span)))?;
        for ((name, ty), value) in fields.iter().zip(values) {
            let is_text = matches!(ty.required(), Ty::String | Ty::Secret);
            let text = |value| if is_text { value } else { Expr::Interpolate(vec![value]) };
            let pair = |value| Expr::List(vec![Expr::Const(Value::string(&**name)), text(value)]);
            if let Ty::Option(_) = ty {
                optional.push(if_some(value, |value| Expr::List(vec![pair(value)])));
            } else {
                sure.push(pair(value));
            }
        }
        Some(
            optional.into_iter().fold(Expr::List(sure), |all, one| Expr::Binary(BinaryOp::Add, all.into(), one.into())),
        )
    }

    fn variable(&mut self, name: &str, ty: &Ty, record: &Operand, span: Span) -> Option<Expr> {
        if name.is_empty() || name.contains(['=', '\0']) {
            return self.fail(Diagnostic::at(span, format!("{name:?} can't be the name of an environment variable")));
        }
        let value = part_named(record.clone(), name)?.split().0.pop()?;
        if ty.is_secret() { Some(value) } else { self.require_printable(ty.required(), span).map(|()| value) }
    }

    fn emit_when(&mut self, given: Given) -> Option<Expr> {
        match given.source {
            Source::Written(ast::Expr { kind: ExprKind::Literal(value @ Value::String(name)), .. })
                if EmitWhen::from_name(name).is_some() =>
            {
                Some(Expr::Const(value.clone()))
            }
            _ => {
                let error = Diagnostic::at(given.span, "`emit_when` must be written as `\"named\"` or `\"renamed\"`");
                self.fail(error.help(HOW_TO_DECLARE))
            }
        }
    }

    pub fn flag(&mut self, flag: Option<Given>, name: &str) -> Option<bool> {
        let Some(flag) = flag else { return Some(false) };
        let Source::Written(ast::Expr { kind: ExprKind::Literal(Value::Bool(value)), .. }) = flag.source else {
            let error = Diagnostic::at(flag.span, format!("`{name}` must be written as `true` or `false`"));
            return self.fail(error.help("it decides how the run is recovered, which is settled before it starts"));
        };
        Some(*value)
    }
}

fn is_default(value: &Expr, kind: OptionKind) -> bool {
    match value {
        Expr::Const(value) => kind.default().as_ref() == Some(value),
        Expr::List(items) => items.is_empty() && kind.default() == Some(Value::List([].into())),
        _ => false,
    }
}
