//! The `offshoot` command. A program that calls [`main_with`] is the same command with treatments of its own.
//!
//! Most such treatments are a [`Transform`]. [`treatment`] has the lower level, for several inputs, files and lambdas.

/// Tells the user, on standard error. One that has gone away is no reason to stop.
macro_rules! say {
    ($($words:tt)*) => { $crate::print_error(&format!("offshoot: {}", format_args!($($words)*))) };
}

mod commands;
mod describe;
mod error;
mod isolation;
mod launch;
mod next_step;
mod own_run;
mod progress;
mod relative_names;
mod returning;
mod state;
mod token;
mod turn;

pub use offshoot_builtins::record;
pub use offshoot_builtins::typed::{Data, Emitter, Fault, Parameters, Transform, transform};
pub use offshoot_graph as graph;
pub use offshoot_os::Allocator;
pub use offshoot_treatment::{self as treatment, Registry};

use clap::Parser;
use error::{Error, Result};
use offshoot_storage::Store;
use std::io::{self, Write};
use std::path::Path;
use std::process::ExitCode;
use std::sync::Arc;

const EXAMPLES: &str = "Examples:
  offshoot new hello && offshoot run hello.flow
  offshoot run build.flow source=src out=dist --state state
  offshoot status state
  offshoot resume state

Exit codes: 0 succeeded, 1 failed, 2 invalid, 3 no_engine, 4 diverged, 5 over_limit, 130 cancelled";

/// Runs a dataflow program on a tree of engines that come and go
#[derive(Parser)]
#[command(name = "offshoot", version, after_help = EXAMPLES, args_override_self = true)]
struct Cli<C: clap::Subcommand = commands::Command> {
    #[command(subcommand)]
    command: C,
}

/// The treatments that this binary knows.
#[derive(Clone, Copy)]
struct Treatments<'a> {
    extra: &'a dyn Fn(&mut Registry),
}

impl Treatments<'_> {
    fn on(self, store: Arc<Store>) -> Registry {
        let mut registry = Registry::default();
        offshoot_builtins::register(&mut registry);
        offshoot_storage::register(&mut registry, store);
        (self.extra)(&mut registry);
        registry
    }

    /// The version of the binary's own, if the program calls any.
    fn version_for(self, program: &graph::Program) -> Result<Option<String>> {
        if !self.are_called_by(program) {
            return Ok(None);
        }
        offshoot_engine::own_version().map_err(Error::failed_to("read this program's file"))
    }

    fn are_called_by(self, program: &graph::Program) -> bool {
        let mut own = Registry::default();
        (self.extra)(&mut own);
        let is_own =
            |node: &graph::Node| matches!(&node.op, graph::Op::Builtin { name, .. } if own.get(name).is_some());
        program.graphs.iter().flat_map(|graph| &graph.nodes).any(is_own)
    }

    /// For checking programs.
    fn detached(self) -> Registry {
        self.on(Store::detached())
    }
}

/// Runs the command line, with whatever treatments `extra` adds. Call it before any thread starts, and return its
/// result from `main` at once: the program is also started again as each engine and guard.
pub fn main_with(extra: impl Fn(&mut Registry)) -> ExitCode {
    // The loader's tables, which are megabytes, aren't read again.
    offshoot_os::release_code_pages();
    offshoot_os::unblock_signals();
    offshoot_builtins::typed::abort_on_own_panics();
    offshoot_run::secrets::conceal_credentials();
    offshoot_os::supervise::leave_an_init_behind();
    let mut own = Registry::default();
    extra(&mut own);
    offshoot_engine::note_own_treatments(&own);
    let result = match parse_command() {
        Ok(command) => command.run(Treatments { extra: &extra }),
        Err(request) if !request.use_stderr() => {
            return request.print().map_or(ExitCode::FAILURE, |()| ExitCode::SUCCESS);
        }
        Err(error) => Err(launch::reject_command_line(error.into())),
    };
    let code = result.map_or_else(Error::report, |()| ExitCode::SUCCESS);
    offshoot_engine::reporting::send_last();
    code
}

/// An engine and its guard pass the parser by, which would stay resident in each of hundreds. So does the helper
/// that an `sh` calls for its `eval` and `source`.
fn parse_command() -> std::result::Result<commands::Command, clap::Error> {
    match &Vec::from_iter(std::env::args_os().skip(1))[..] {
        [role] if role == "engine" => Ok(commands::Command::Engine(Default::default())),
        [role] if role == "guard" => Ok(commands::Command::Guard),
        [role] if role == "container" => offshoot_commands::keeper_main(),
        [role] if role == "script" => offshoot_commands::script_main(),
        [name, ..] if name == "run" => Cli::<commands::OnlyRun>::try_parse().map(|cli| cli.command.into()),
        _ => Cli::try_parse().map(|cli| cli.command),
    }
}

/// Prints a command's result. A reader that stops early is no error.
fn print(text: impl AsRef<[u8]>) -> Result {
    let mut out = offshoot_os::Patient(io::stdout().lock());
    match out.write_all(text.as_ref()).and_then(|()| out.flush()) {
        Err(error) if error.kind() != io::ErrorKind::BrokenPipe => Err(Error::failed_to("print")(error)),
        _ => Ok(()),
    }
}

fn print_error(text: &str) {
    _ = offshoot_os::Stderr.write_all(format!("{}\n", text.trim_end()).as_bytes());
}

/// A path as one word of a command that the user can paste.
fn shell_word(path: &Path) -> String {
    let text = path.to_string_lossy();
    shell_quoted(if text.starts_with('-') { format!("./{text}") } else { text.into() })
}

fn shell_quoted(text: String) -> String {
    let is_plain = text.chars().all(|letter| letter.is_alphanumeric() || "/._-+:,@".contains(letter));
    if is_plain { text } else { format!("'{}'", text.replace('\'', r"'\''")) }
}
