//! A command: as it is compiled, as one attempt at it is specified, and what its runner reports.

mod cache_request;
mod events;
mod findings;
mod host_program;
mod kinds;
mod limits;
mod options;
mod provenance;
mod steps;

pub use cache_request::{CacheRequest, CacheTask, StepId, platform, waits_for_miss};
pub use events::{CachedChunk, CachedPart, CommandEvent, CommandOutcome, CommandOutput};
pub use findings::{AttachedFile, Attachment, FailedTest, Findings, Tests};
pub use host_program::HostProgram;
pub use kinds::{Bodies, EmitWhen, OptionKind, Service, ServiceProgram};
pub use limits::{Lack, Limits, Usage};
pub use options::{CommandOption, CommandSpec, OptionRow, SavedOutput, SharedTree};
pub use provenance::Provenance;
pub use steps::{Standing, StepSettings, When};

use crate::{EvalError, Expr, FileForm, Value};
use kinds::held::FromValue;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// Of a command's `pipes` and `output_pipes` together.
pub const PIPES_MAX: usize = 100;

/// An `exec`, `sh` or `steps`. The blocks of its `after` are among the node's `blocks`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Command {
    /// `List<String>`, or a list of those if it has `steps`.
    pub argv: Expr,
    /// For `steps`, the name of each. They run in order in one folder, and the status is a list of theirs.
    pub steps: Vec<String>,
    /// A list of each one's [`StepSettings`], if any has some.
    pub step_settings: Option<Expr>,
    /// As in [`CommandSpec::scripts`].
    pub scripts: Vec<usize>,
    /// Those that are given as anything but their default.
    pub options: BTreeMap<CommandOption, Expr>,
    /// The names in `env` whose value is a `Secret`.
    pub secrets: Vec<String>,
    pub on_failure: OnFailure,
    /// Whether it is caught only by an `each` with `stop_early`. Its failure is then no result, and `resume` runs it again.
    pub is_searched: bool,
    /// False if no reader could stop before its end, so that only one which never started would seem to.
    pub is_stoppable: bool,
    /// Whether the times of its files become part of an archive.
    pub has_times_packed: bool,
    /// Of the files that it keeps.
    pub kept_form: FileForm,
    /// Never written by the compiler: it only asks the cache about the command that the rest describes.
    pub cache_request: Option<CacheRequest>,
    /// Nor is this: see [`crate::Program::reuse`].
    pub is_reused: bool,
}

/// What a command with `checkpoint_files` rests on. An attempt carries on only from one that had the same.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Basis {
    pub step: StepId,
    /// Of its arguments, its inputs, and the attempts at other commands that it has waited for.
    pub digest: [u8; 32],
}

/// What becomes of a command that fails, after its retries.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum OnFailure {
    EndRun,
    /// What depends on it is skipped, and the run fails once the rest has finished.
    KeepGoing,
    /// Its outputs end as usual, and [`crate::CommandOutput::Failures`] says what happened.
    Catch,
}

impl Command {
    /// Whether a flag is set, a stream is given, or any other option may differ from its default.
    pub fn has(&self, option: CommandOption) -> bool {
        self.options.contains_key(&option)
    }

    /// Whether it may accept every status, and so be stopped with its readers. The cache reads to the end.
    pub fn may_be_unchecked(&self) -> bool {
        !self.is_cached()
            && self.options.get(&CommandOption::Check).is_some_and(|check| !matches!(check, Expr::List(_)))
    }

    /// Whether it surely has `check: false`.
    pub fn is_unchecked(&self) -> bool {
        self.options.get(&CommandOption::Check) == Some(&Expr::Const(Value::Bool(false)))
    }

    /// Whether it has `cache: true`, or is a cache request for one that has.
    pub fn is_cached(&self) -> bool {
        self.has(CommandOption::Cache) || self.cache_request.is_some()
    }

    /// Whether `--reuse` could take its result. One with no input may depend on the outside, and reused files get new
    /// times.
    pub fn may_be_reused(&self) -> bool {
        let has_input = self.options.keys().any(|option| option.row().kind.is_input());
        let is_effect = self.has(CommandOption::Once) || self.has(CommandOption::Live);
        has_input && !is_effect && !self.is_cached() && !self.has_times_packed && self.pipe_ports().is_empty()
    }

    /// The places of its `output_pipes` among its node's outputs. That of its failures comes next.
    pub fn pipe_ports(&self) -> std::ops::Range<usize> {
        let names = self.options.get(&CommandOption::OutputPipes);
        let count = if let Some(Expr::Const(names)) = names { names.as_slice().len() } else { 0 };
        CommandOutput::Failures as usize..CommandOutput::Failures as usize + count
    }

    pub fn expressions(&self) -> impl Iterator<Item = &Expr> {
        [&self.argv].into_iter().chain(self.options.values()).chain(&self.step_settings)
    }

    pub fn expressions_mut(&mut self) -> impl Iterator<Item = &mut Expr> {
        [&mut self.argv].into_iter().chain(self.options.values_mut()).chain(&mut self.step_settings)
    }

    /// The option that each of the node's inputs comes from.
    pub fn inputs(&self) -> Vec<CommandOption> {
        let mut spec = CommandSpec::default();
        for (&option, expr) in self.options.iter().filter(|(option, _)| option.row().kind.is_input()) {
            let Expr::Const(value) = expr else { unreachable!("inputs are written out") };
            spec.set(option, value);
        }
        spec.inputs()
    }

    /// The values in `spec` that are secrets: the command's, and then each step's.
    pub fn secret_values<'a>(&'a self, spec: &'a mut CommandSpec) -> impl Iterator<Item = &'a mut bytes::Bytes> {
        let of_steps = spec.step_settings.iter_mut().map(|step| (&mut step.env, &step.secrets));
        [(&mut spec.env, &self.secrets)].into_iter().chain(of_steps).flat_map(|(env, secrets)| {
            env.iter_mut().filter(|(name, _)| secrets.contains(name)).map(|(_, value)| value)
        })
    }

    /// Evaluates the program and its options. A secret's value is still the place where the root finds it.
    pub fn specify(&self, eval: impl Fn(&Expr) -> Result<Value, EvalError>) -> Result<CommandSpec, EvalError> {
        let argv = eval(&self.argv)?;
        let argvs = if self.steps.is_empty() { std::slice::from_ref(&argv) } else { argv.as_slice() };
        let later_steps = argvs[1..].iter().map(Vec::from_value).collect();
        let mut spec = CommandSpec {
            argv: Vec::from_value(&argvs[0]),
            later_steps,
            step_settings: self
                .step_settings
                .as_ref()
                .map(&eval)
                .transpose()?
                .map_or(Vec::new(), |it| Vec::from_value(&it)),
            scripts: self.scripts.clone(),
            kept_form: self.kept_form,
            cache_request: self.cache_request.clone().map(Box::new),
            ..CommandSpec::default()
        };
        for &option in CommandOption::ALL {
            let OptionRow { name, kind, .. } = option.row();
            let Some(value) = self.options.get(&option).map(&eval).transpose()?.or(kind.default()) else { continue };
            if kind == OptionKind::Count {
                value.at_least(0, name)?;
            }
            spec.set(option, &value);
        }
        // A tape would have no copy of them.
        spec.freeze &= spec.output_pipes.is_empty();
        // One that is named in both may hold products.
        spec.dependency_folders.retain(|folder| !spec.cache_folders.contains(folder));
        spec.cache_folders.extend_from_slice(&spec.dependency_folders);
        Ok(spec)
    }
}

impl CommandOption {
    /// The options that it can't be used with, whichever row says so.
    fn excluded(self) -> impl Iterator<Item = Self> {
        let names = |one: Self, other| one.row().conflicts.iter().any(|&(named, _)| named == other);
        Self::ALL.iter().copied().filter(move |&other| names(self, other) || names(other, self))
    }

    /// The manual's page.
    pub fn reference_page() -> String {
        let mut page = String::from(
            "# The options of a command\n\n\
             `exec`, `sh` and `steps` take these. [Commands](commands.md) says more. This page is generated.\n\n\
             | Option | Takes | Meaning |\n|---|---|---|\n",
        );
        for option in Self::ALL {
            let OptionRow { name, kind, doc, .. } = option.row();
            let excluded: Vec<_> = option.excluded().map(|other| format!("`{}`", other.row().name)).collect();
            let refused =
                if excluded.is_empty() { String::new() } else { format!(" Not with {}.", excluded.join(" or ")) };
            page += &format!("| `{name}` | {} | {doc}{refused} |\n", kind.described());
        }
        page
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use CommandOption::*;

    fn specified(options: &[(CommandOption, Value)]) -> Result<CommandSpec, EvalError> {
        let command = Command {
            argv: Expr::List(vec![Expr::Const(Value::string("make"))]),
            steps: Vec::new(),
            step_settings: None,
            scripts: Vec::new(),
            options: options.iter().map(|(option, value)| (*option, Expr::Const(value.clone()))).collect(),
            secrets: Vec::new(),
            on_failure: OnFailure::EndRun,
            is_searched: false,
            is_stoppable: true,
            has_times_packed: false,
            kept_form: FileForm::default(),
            cache_request: None,
            is_reused: false,
        };
        command.specify(|expr| crate::eval(expr, &[], 1000))
    }

    fn texts(texts: &[&str]) -> Value {
        Value::List(texts.iter().map(|&text| Value::string(text)).collect())
    }

    #[test]
    fn an_option_that_is_left_out_has_its_default() {
        let expected =
            CommandSpec { argv: vec!["make".into()], check: Some(vec![0]), freeze: true, ..CommandSpec::default() };
        assert_eq!(specified(&[]).unwrap(), expected);
        assert!(specified(&[(Retries, Value::Int(-1))]).is_err());
    }

    #[test]
    fn inputs_are_numbered_in_the_order_of_the_options() {
        let spec = specified(&[(Pipes, texts(&["a", "b"])), (Keep, texts(&["c"])), (Stdin, Value::Bool(true))]);
        assert_eq!(spec.unwrap().inputs(), [Stdin, Pipes, Pipes]);
    }

    #[test]
    fn the_key_has_only_what_can_change_the_result() {
        let key = |options: &[_]| specified(options).unwrap().keyed();
        assert_eq!(key(&[(Retries, Value::Int(2)), (Repeatable, Value::Bool(true))]), key(&[]));
        assert_ne!(key(&[(Keep, texts(&["out"]))]), key(&[]));
    }
}
