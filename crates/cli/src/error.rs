//! Why a command didn't succeed, and the exit code that says so.

use offshoot_core::{FailureKind, Outcome, Status};
use std::fmt::Display;
use std::io::IsTerminal;
use std::process::ExitCode;

pub type Result<T = ()> = std::result::Result<T, Error>;

#[derive(Debug)]
pub struct Error {
    pub status: Status,
    /// Exactly as it is printed, without colour.
    pub text: String,
    /// The same for a terminal, if it differs.
    pub coloured: Option<String>,
    pub refusal: Option<offshoot_run::Refusal>,
    pub kind: FailureKind,
}

impl Error {
    pub fn new(status: Status, text: String) -> Self {
        Self { status, text, coloured: None, refusal: None, kind: FailureKind::Other }
    }

    /// The program or the command line is wrong, and nothing ran.
    pub fn invalid(message: impl Display) -> Self {
        Self::new(Status::Invalid, format!("error: {message}"))
    }

    pub fn failed(message: impl Display) -> Self {
        Self { status: Status::Failed, ..Self::invalid(message) }
    }

    pub fn failed_to(action: &str) -> impl Fn(std::io::Error) -> Self {
        move |error| Self { status: Status::Failed, ..offshoot_run::Error::cannot(action)(error).into() }
    }

    /// What the `run_finished` event says of a run that never began.
    pub fn outcome(&self) -> Outcome {
        let message = self.text.strip_prefix("error: ").unwrap_or(&self.text).trim_end();
        Outcome { kind: self.kind, ..Outcome::new(self.status, message) }
    }

    pub fn report(self) -> ExitCode {
        let colour = std::io::stderr().is_terminal() && std::env::var_os("NO_COLOR").is_none_or(|no| no.is_empty());
        crate::print_error(&self.coloured.filter(|_| colour).unwrap_or(self.text));
        exit_code(self.status).into()
    }
}

impl From<offshoot_engine::Refused> for Error {
    fn from(offshoot_engine::Refused { outcome, refusal }: offshoot_engine::Refused) -> Self {
        Self { status: outcome.status, refusal, kind: outcome.kind, ..Self::invalid(outcome.message) }
    }
}

impl From<clap::Error> for Error {
    fn from(error: clap::Error) -> Self {
        let text = error.render();
        Self { coloured: Some(text.ansi().to_string()), ..Self::new(Status::Invalid, text.to_string()) }
    }
}

impl From<offshoot_run::Error> for Error {
    fn from(error: offshoot_run::Error) -> Self {
        match error {
            offshoot_run::Error::Program(diagnostics) => diagnostics.into(),
            offshoot_run::Error::Options(error) => error.into(),
            offshoot_run::Error::Other(message, kind) => Self { kind, ..Self::invalid(message) },
        }
    }
}

impl From<offshoot_lang::Diagnostics> for Error {
    fn from(diagnostics: offshoot_lang::Diagnostics) -> Self {
        Self { coloured: Some(diagnostics.render(true)), ..Self::new(Status::Invalid, diagnostics.render(false)) }
    }
}

fn exit_code(status: Status) -> u8 {
    match status {
        Status::Succeeded => 0,
        Status::Failed => 1,
        Status::Invalid => 2,
        Status::NoEngine => 3,
        Status::Diverged => 4,
        Status::OverLimit => 5,
        Status::Cancelled => 130,
    }
}
