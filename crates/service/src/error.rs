//! Why a request wasn't carried out, by what the caller should do next.

use std::fmt::Display;

pub type Result<T = (), E = Error> = std::result::Result<T, E>;

#[derive(Clone, Debug, thiserror::Error, serde::Serialize, serde::Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Error {
    /// It will never be accepted as it is.
    #[error("{0}")]
    Invalid(String),
    #[error("there is no such run: its id is wrong, or it has expired")]
    NotFound,
    /// It doesn't suit the run's status, or reuses a key.
    #[error("{0}")]
    Conflict(String),
    /// Try again later.
    #[error("{0}")]
    Busy(String),
    /// The database gave no answer. Try again, although it may have been carried out.
    #[error("{0}")]
    Unavailable(String),
    /// That of the data folder. Try again when it has room.
    #[error("{0}")]
    FullDisk(String),
    #[error("{0}")]
    Failed(String),
}

impl Error {
    pub(crate) fn upload_over(bytes: u64, bytes_max: u64) -> Self {
        Self::Invalid(format!("the upload has {bytes} bytes, and the service's --upload-max is {bytes_max}"))
    }

    /// For a write in the data folder.
    pub(crate) fn cannot_write(action: impl Display) -> impl Fn(std::io::Error) -> Self {
        move |error| {
            let kind = if offshoot_os::is_disk_full(&error) { Self::FullDisk } else { Self::Failed };
            kind(format!("cannot {action}: {error}"))
        }
    }

    pub(crate) fn cannot<E: Display>(action: impl Display) -> impl Fn(E) -> Self {
        move |error| Self::Failed(format!("cannot {action}: {error}"))
    }
}

impl From<rusqlite::Error> for Error {
    fn from(error: rusqlite::Error) -> Self {
        Self::cannot("use the queue's database")(error)
    }
}

impl From<offshoot_run::Error> for Error {
    fn from(error: offshoot_run::Error) -> Self {
        Self::Invalid(error.to_string())
    }
}
