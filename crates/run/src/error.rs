//! Why a run can't begin.

use offshoot_core::{FailureKind, Outcome};
use offshoot_treatment::Fault;
use std::fmt::{self, Display};

pub type Result<T> = std::result::Result<T, Error>;

#[derive(Debug)]
pub enum Error {
    Program(offshoot_lang::Diagnostics),
    Options(clap::Error),
    Other(String, FailureKind),
}

/// An error that knows why it has happened.
pub trait Reason: Display {
    fn kind_of_failure(&self) -> FailureKind;
}

impl Reason for offshoot_storage::Error {
    fn kind_of_failure(&self) -> FailureKind {
        Outcome::from(self.fault().clone()).kind
    }
}

impl Reason for offshoot_s3::Error {
    fn kind_of_failure(&self) -> FailureKind {
        Outcome::from(Fault::from(self.clone())).kind
    }
}

impl Reason for std::io::Error {
    fn kind_of_failure(&self) -> FailureKind {
        Outcome::from(offshoot_storage::fault_behind(self).unwrap_or(Fault::Failed)(String::new())).kind
    }
}

impl Reason for Error {
    fn kind_of_failure(&self) -> FailureKind {
        if let Self::Other(_, kind) = self { *kind } else { FailureKind::Other }
    }
}

impl Error {
    pub(crate) fn invalid(message: impl Display) -> Self {
        Self::Other(message.to_string(), FailureKind::Other)
    }

    pub fn of(reason: impl Reason) -> Self {
        Self::Other(reason.to_string(), reason.kind_of_failure())
    }

    pub fn of_fault(fault: Fault) -> Self {
        Self::of(offshoot_storage::Error::from(fault))
    }

    pub fn cannot<R: Reason>(action: &str) -> impl Fn(R) -> Self {
        move |reason| Self::Other(format!("cannot {action}: {reason}"), reason.kind_of_failure())
    }
}

/// Without colour, and without advice on the use of a command line.
impl Display for Error {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let text = match self {
            Self::Program(diagnostics) => diagnostics.render(false),
            Self::Options(error) => error.render().to_string().lines().next().unwrap_or_default().into(),
            Self::Other(message, _) => message.clone(),
        };
        out.write_str(text.strip_prefix("error: ").unwrap_or(&text))
    }
}

impl From<offshoot_lang::Diagnostics> for Error {
    fn from(diagnostics: offshoot_lang::Diagnostics) -> Self {
        Self::Program(diagnostics)
    }
}

impl From<clap::Error> for Error {
    fn from(error: clap::Error) -> Self {
        Self::Options(error)
    }
}
