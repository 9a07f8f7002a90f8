//! One module for each command.

mod answering;
mod cache;
mod cancel;
mod check;
mod completions;
mod drain;
mod engine;
mod fmt;
mod graph;
mod hand_off;
mod host;
mod logs;
mod lsp;
mod new;
mod orchestrator;
mod resume;
mod run;
mod serve;
mod service;
mod shell;
mod status;
mod submit;
mod view;

use crate::Treatments;
use crate::error::Result;

#[derive(clap::Subcommand)]
pub enum Command {
    Run(run::Args),
    Resume(resume::Args),
    Status(status::Args),
    Logs(logs::Args),
    Shell(shell::Args),
    Cancel(cancel::Args),
    HandOff(hand_off::Args),
    Drain(drain::Args),
    Cache(cache::Args),
    Check(check::Args),
    Graph(graph::Args),
    Fmt(fmt::Args),
    Lsp(lsp::Args),
    New(new::Args),
    View(view::Args),
    Serve(serve::Args),
    Submit(submit::Args),
    Orchestrator(orchestrator::Args),
    Host(host::Args),
    Completions(completions::Args),
    #[command(hide = true)]
    Engine(engine::Args),
    /// Watch over an engine's commands. Only an engine starts this
    #[command(hide = true)]
    Guard,
}

/// Building the other commands' parsers would take 4% of a small run.
#[derive(clap::Subcommand)]
pub enum OnlyRun {
    Run(run::Args),
}

impl From<OnlyRun> for Command {
    fn from(OnlyRun::Run(args): OnlyRun) -> Self {
        Self::Run(args)
    }
}

impl Command {
    pub fn run(self, treatments: Treatments<'_>) -> Result {
        match self {
            Self::Run(args) => run::run(args, treatments),
            Self::Resume(args) => resume::run(args, treatments),
            Self::Status(args) => status::run(args, treatments),
            Self::Logs(args) => logs::run(args),
            Self::Shell(args) => shell::run(args),
            Self::Cancel(args) => cancel::run(args, treatments),
            Self::HandOff(args) => hand_off::run(args),
            Self::Drain(args) => drain::run(args),
            Self::Cache(args) => cache::run(args),
            Self::Check(args) => check::run(args, treatments),
            Self::Graph(args) => graph::run(args, treatments),
            Self::Fmt(args) => fmt::run(args),
            Self::Lsp(_) => lsp::run(treatments),
            Self::New(args) => new::run(args),
            Self::View(args) => view::run(args, treatments),
            Self::Serve(args) => serve::run(args, treatments),
            Self::Submit(args) => submit::run(args, treatments),
            Self::Orchestrator(args) => orchestrator::run(args),
            Self::Host(args) => host::run(args),
            Self::Completions(args) => completions::run(args),
            Self::Engine(_) => engine::run(treatments),
            Self::Guard => offshoot_commands::guard_main(),
        }
    }
}
