//! What an engine and its guard tell each other. Both are the same program, so there is no version.

use bytes::Bytes;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use std::io;
use std::time::Duration;

/// Commands are known by a tag, which every process that they start carries.
#[derive(Serialize, Deserialize)]
pub enum Request {
    /// What to remove once the engine is gone.
    Folder(Vec<u8>),
    Lease {
        until: Duration,
    },
    /// Comes with the command's `stdin`, `stdout` and `stderr`, and then the writing end of each input. The guard holds
    /// those open, so that the engine's death never looks like the end of an input.
    Start {
        tag: u64,
        launch: Launch,
    },
    EndInput {
        tag: u64,
        writer: usize,
    },
    Stop {
        tag: u64,
    },
}

#[derive(Serialize, Deserialize)]
pub struct Launch {
    pub program: Bytes,
    pub arguments: Vec<Bytes>,
    pub env: Vec<(Bytes, Bytes)>,
    pub folder: Vec<u8>,
    /// If not, it gets the null device in place of that pipe.
    pub has_stdin: bool,
    /// How long its processes have to end, once they are asked to or its own has.
    pub grace: Duration,
}

/// Sent with a command's tag. Each but `Started` is the last for that command, and means that its whole tree is gone.
#[derive(Serialize, Deserialize)]
pub enum Report {
    Started {
        pid: u32,
    },
    NotStarted {
        os_error: Option<i32>,
        message: String,
    },
    /// With the name of a program that was killed while it still worked on what the command wrote.
    Exited {
        status: i64,
        cut_off: Option<String>,
    },
    Lost,
}

pub fn encode(message: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(message).expect("these messages are plain data")
}

pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> io::Result<T> {
    postcard::from_bytes(bytes).map_err(io::Error::other)
}
