//! Checks the steps of `steps`, each of which may have settings of its own.

use super::arguments::{Given, Source};
use super::operand::Operand;
use super::types::Ty;
use super::{Checker, all};
use crate::diagnostics::{Diagnostic, Span, suggest_or_list};
use crate::editor::CompletionKind;
use crate::syntax::ast::{self, ExprKind};
use offshoot_graph::{BinaryOp, Expr, Value, When};
use std::collections::BTreeMap;

pub const SETTINGS: [&str; 5] = ["run", "if", "when", "env", "timeout"];

pub struct Step {
    pub name: String,
    pub is_script: bool,
    pub argv: Expr,
    own: Option<Settings>,
}

#[derive(Clone, Default)]
struct Settings {
    condition: Option<Expr>,
    /// With its name.
    when: Option<(When, Value)>,
    env: Option<Expr>,
    secrets: Vec<String>,
    timeout: Option<Expr>,
}

impl Checker<'_> {
    pub fn steps(&mut self, steps: Given) -> Option<Vec<Step>> {
        let Source::Written(ast::Expr { kind: ExprKind::Bundle(parts), .. }) = steps.source else {
            let error = Diagnostic::at(steps.span, "the steps must be written out, each with a name");
            return self.fail(error.help("as in `steps((fetch: '''git pull''', build: [\"make\"]))`"));
        };
        all(parts.iter().map(|(name, step)| self.step(name, step)))
    }

    fn step(&mut self, name: &ast::Name, step: &ast::Expr) -> Option<Step> {
        const EXAMPLE: &str = "as in `publish: (run: '''make publish''', if: release)`";
        let name = name.text.to_string();
        let parts = match &step.kind {
            ExprKind::Bundle(parts) => parts,
            ExprKind::Record(_) => {
                return self.fail(Diagnostic::at(step.span, "a step's settings go in round brackets").help(EXAMPLE));
            }
            _ => return self.script_or_argv(step).map(|(is_script, argv)| Step { name, is_script, argv, own: None }),
        };
        all(parts.iter().filter(|(name, _)| !SETTINGS.contains(&&*name.text)).map(|(name, _)| {
            self.offer_words(name, CompletionKind::Label, &SETTINGS);
            let error = Diagnostic::at(name.span, format!("a step has no setting `{}`", name.text));
            self.fail::<()>(error.help(suggest_or_list(&name.text, &SETTINGS, "settings")))
        }))?;
        let [run, settings @ ..] =
            SETTINGS.map(|wanted| parts.iter().find(|(name, _)| &*name.text == wanted).map(|(_, value)| value));
        let run = run.or_else(|| self.fail(Diagnostic::at(step.span, "this step needs `run`").help(EXAMPLE)));
        let (program, own) = (run.and_then(|run| self.script_or_argv(run)), self.step_settings(settings));
        let ((is_script, argv), own) = (program?, own?);
        let argv = if is_script { argv } else { own.if_wanted(argv, vec![Expr::Const(Value::string("skipped"))]) };
        Some(Step { name, is_script, argv, own: Some(own) })
    }

    fn step_settings(&mut self, [condition, when, env, timeout]: [Option<&ast::Expr>; 4]) -> Option<Settings> {
        let mut secrets = Vec::new();
        let condition = self.setting(condition.map(Given::written), &Ty::Bool);
        let when = when.map_or(Some(None), |when| self.when(when).map(Some));
        let env = env.map_or(Some(None), |env| self.variables(Given::written(env), &mut secrets).map(Some));
        let timeout = self.setting(timeout.map(Given::written), &Ty::Duration);
        let condition = condition?.and_then(|it| self.define(Operand::Value(Ty::Bool, it), "value").split().0.pop());
        Some(Settings { condition, when: when?, env: env?, secrets, timeout: timeout? })
    }

    fn when(&mut self, when: &ast::Expr) -> Option<(When, Value)> {
        if let ExprKind::Literal(value @ Value::String(name)) = &when.kind
            && let Some(when) = When::from_name(name)
        {
            return Some((when, value.clone()));
        }
        let error = Diagnostic::at(when.span, r#"`when` must be written as `"succeeded"`, `"failed"` or `"always"`"#);
        self.fail(error.help("it speaks of the earlier steps: any other condition goes in `if`"))
    }

    /// Turns the list of statuses that steps give into a record, by their names. A step that was skipped has 0 in the
    /// list, and `none` in the record. `is_checked` is the command's `check`, if that is a `Bool`.
    pub fn name_statuses(
        &mut self,
        result: &mut Operand,
        steps: &[Step],
        is_checked: Option<Expr>,
        span: Span,
    ) -> Option<()> {
        let Operand::Bundle(parts) = result else { return Some(()) };
        let Some((_, Operand::Value(ty @ Ty::List(_), list))) =
            parts.get_mut(offshoot_graph::CommandOutput::Status as usize)
        else {
            return Some(());
        };
        let status = |place: usize| Expr::Index(list.clone().into(), Expr::Const(Value::Int(place as i64)).into());
        let mut fields = BTreeMap::new();
        for (place, step) in steps.iter().enumerate() {
            let mut conditions = Vec::from_iter(step.own.iter().flat_map(|own| own.condition.clone()));
            if let Some(Settings { when: Some((when @ (When::Succeeded | When::Failed), _)), .. }) = step.own {
                let mut is_sound = Expr::Const(Value::Bool(true));
                if let Some(is_checked) = is_checked.clone() {
                    self.spend(place, span)?;
                    let zeros = Expr::Const(Value::List(vec![Value::Int(0); place].into()));
                    let earlier = Expr::List((0..place).map(status).collect());
                    is_sound = binary(BinaryOp::Or, is_checked, binary(BinaryOp::Equal, earlier, zeros));
                }
                conditions.push(if when == When::Failed { Expr::Not(is_sound.into()) } else { is_sound });
            }
            let field = match conditions.into_iter().reduce(|a, b| binary(BinaryOp::And, a, b)) {
                None => (Ty::Int, status(place)),
                Some(ran) => {
                    let (some, none) = (Expr::List(vec![status(place)]), Expr::List(Vec::new()));
                    (Ty::Option(Ty::Int.into()), Expr::If(ran.into(), some.into(), none.into()))
                }
            };
            fields.insert(&*step.name, field);
        }
        let (types, values) = fields.into_iter().map(|(name, (ty, value))| ((name.into(), ty), value)).unzip();
        (*ty, *list) = (Ty::record(types), Expr::Record(values));
        Some(())
    }
}

fn binary(op: BinaryOp, left: Expr, right: Expr) -> Expr {
    Expr::Binary(op, left.into(), right.into())
}

impl Settings {
    /// Keeps a list from being worked out for a step whose `if` is false.
    fn if_wanted(&self, list: Expr, otherwise: Vec<Expr>) -> Expr {
        match self.condition.clone() {
            Some(condition) => Expr::If(condition.into(), list.into(), Expr::List(otherwise).into()),
            None => list,
        }
    }

    /// As [`offshoot_graph::StepSettings`] reads it.
    fn to_record(&self) -> Expr {
        Expr::Record(vec![
            self.condition.clone().unwrap_or(Expr::Const(Value::Bool(true))),
            Expr::Const(self.when.clone().map_or(Value::string(""), |(_, name)| name)),
            self.env.clone().map_or(Expr::List(Vec::new()), |env| self.if_wanted(env, Vec::new())),
            Expr::Const(Value::List(self.secrets.iter().map(|name| Value::string(&**name)).collect())),
            self.timeout.clone().map_or(Expr::List(Vec::new()), |it| self.if_wanted(Expr::List(vec![it]), Vec::new())),
        ])
    }
}

/// For [`offshoot_graph::Command::step_settings`].
pub fn settings_of(steps: &[Step]) -> Option<Expr> {
    let records = steps.iter().map(|step| step.own.clone().unwrap_or_default().to_record());
    steps.iter().any(|step| step.own.is_some()).then(|| Expr::List(records.collect()))
}
