//! Errors that name their object, and tell the caller what it can do.

use offshoot_treatment::Fault;

pub type Result<T, E = Error> = std::result::Result<T, E>;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{message}")]
pub struct Error {
    pub kind: ErrorKind,
    pub message: String,
    /// The store's own word for its refusal. It is empty if that has none, as after a `HEAD`.
    pub code: Option<String>,
    /// The request was given up, and might succeed later.
    pub is_outage: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ErrorKind {
    /// There is no such object or bucket.
    Missing,
    /// The object isn't the one that was asked for.
    Changed,
    /// The store has dropped a multipart upload.
    UploadLost,
    /// The keys don't allow it.
    Denied,
    Other,
}

impl Error {
    pub fn other(message: impl Into<String>) -> Self {
        Self { kind: ErrorKind::Other, message: message.into(), code: None, is_outage: false }
    }

    pub(crate) fn has_code(&self, code: &str) -> bool {
        self.code.as_deref() == Some(code)
    }

    /// The one that `error` is, or has come from.
    pub fn behind<'a>(error: &'a (dyn std::error::Error + 'static)) -> Option<&'a Self> {
        let inner = error.downcast_ref::<std::io::Error>().and_then(|it| it.get_ref()).map(|it| it as _);
        error.downcast_ref().or_else(|| Self::behind(inner.or(error.source())?))
    }
}

impl From<Error> for Fault {
    fn from(error: Error) -> Self {
        (if error.is_outage { Self::Outage } else { Self::Failed })(error.message)
    }
}

/// Turns one kind of error into `None`.
pub(crate) fn unless<T>(kind: ErrorKind, result: Result<T>) -> Result<Option<T>> {
    match result {
        Err(error) if error.kind == kind => Ok(None),
        other => other.map(Some),
    }
}

/// An error with each of its causes that it doesn't already quote.
pub fn explain(error: &dyn std::error::Error) -> String {
    let causes = std::iter::successors(error.source(), |cause| cause.source()).map(ToString::to_string);
    causes.fold(error.to_string(), |text, cause| if text.contains(&cause) { text } else { format!("{text}: {cause}") })
}
