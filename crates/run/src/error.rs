//! Why a run can't begin.

use std::fmt::{self, Display};

pub type Result<T> = std::result::Result<T, Error>;

#[derive(Debug)]
pub enum Error {
    Program(offshoot_lang::Diagnostics),
    Options(clap::Error),
    Other(String),
}

impl Error {
    pub(crate) fn invalid(message: impl Display) -> Self {
        Self::Other(message.to_string())
    }
}

/// Without colour, and without advice on the use of a command line.
impl Display for Error {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let text = match self {
            Self::Program(diagnostics) => diagnostics.render(false),
            Self::Options(error) => error.render().to_string().lines().next().unwrap_or_default().into(),
            Self::Other(message) => message.clone(),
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
