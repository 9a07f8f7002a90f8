//! What an engine and its guard tell each other. Both are the same program, so there is no version.

use bytes::Bytes;
use offshoot_graph::{Limits, Usage};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use std::io;
use std::time::Duration;

/// How long the report of a brief command's start may wait for that of its end.
pub const BRIEF_TIME_MAX: Duration = Duration::from_millis(10);

/// Commands are known by a tag, which every process that they start carries.
#[derive(Serialize, Deserialize)]
pub enum Request {
    /// What to remove once the engine is gone.
    Folder(Vec<u8>),
    /// Where a command has taken a folder that outlasts the engine.
    Slots(Vec<u8>),
    /// Its engine's memory is so small that the guard's code matters.
    SpareMemory,
    Lease(Lease),
    /// Whether the end of the lease is to freeze the attempt, and not kill it.
    Protect {
        account: u64,
        is_protected: bool,
    },
    /// The engine is an orphan. Freezes the protected attempts until each is thawed, and kills the others. The answer is
    /// [`Report::Still`].
    Hold {
        tag: u64,
    },
    Thaw {
        account: u64,
    },
    /// Comes with the command's `stdin` if it has one, its `stdout` and `stderr`, and then the writing end of each input. The guard holds
    /// those open, so that the engine's death never looks like the end of an input.
    Start {
        tag: u64,
        launch: Box<Launch>,
    },
    EndInput {
        tag: u64,
        writer: usize,
    },
    Stop {
        tag: u64,
    },
    /// Asks for a command's [`Liveness`]. The answer is sent with `question` for its tag.
    Look {
        tag: u64,
        question: u64,
    },
    /// The answer, sent with `question` for its tag, is [`Report::Killed`] or [`Report::Unrefused`].
    Judge {
        account: u64,
        question: u64,
    },
    /// The attempt will start no more commands.
    CloseAccount {
        tag: u64,
    },
    /// The answer is [`Report::StopSignals`].
    CountStopSignals {
        account: u64,
        question: u64,
    },
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Lease {
    pub until: Duration,
    /// A freeze takes a moment, and must be confirmed by the end.
    pub freeze_at: Duration,
}

/// The attempt that a command belongs to.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Account {
    pub tag: u64,
    pub limits: Limits,
}

#[derive(Serialize, Deserialize)]
pub struct Launch {
    pub account: Account,
    pub program: Bytes,
    pub arguments: Vec<Bytes>,
    pub env: Vec<(Bytes, Bytes)>,
    pub folder: Vec<u8>,
    /// The process that keeps the container which it runs in, and in which `folder` has another path.
    pub container: Option<u32>,
    /// The path of the one that has its `mounted` files, unless its container has them.
    pub mount_namespace: Option<String>,
    /// Whether the last of its ends is the device of its mounted files.
    pub has_mount_device: bool,
    pub is_sandboxed: bool,
    /// If not, it gets the null device.
    pub has_stdin: bool,
    /// How long its processes have to end, once they are asked to or its own has.
    pub grace: Duration,
    /// The globs of `keep` and `keep_optional`, and those of `emit`, if its files are wanted.
    pub kept: [Vec<Bytes>; 2],
    pub emitted: Vec<Bytes>,
    pub awaited: Awaited,
    /// Whether those that have left its session must end by themselves too.
    pub awaits_daemons: bool,
    /// Whether its `stdout` is read, and its `stderr`.
    pub read: [bool; 2],
    /// It is expected to end within [`BRIEF_TIME_MAX`], and another like it to follow.
    pub is_brief: bool,
    /// The identities and names of its `output_pipes` that are read. The writing ends of all follow those of its inputs.
    pub output_pipes: Vec<(u64, String)>,
}

/// Which of the processes that a command leaves must end by themselves, besides those that hold an output which is read or
/// write a kept file.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub enum Awaited {
    #[default]
    NoOthers,
    /// All of its session, since its files are used afterwards.
    Session,
    /// It is a service, so any of them may be the server.
    All,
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
    Exited(Exit),
    Killed(Breach),
    KilledByAnother,
    /// With the files in which the kernel would count a refusal.
    Unrefused(Vec<Vec<u8>>),
    /// It wasn't started, through no fault of its own.
    Trouble(String),
    /// Sent with an account's tag, before the last report of each of its commands.
    Used(Usage),
    Lost,
    Looked(Liveness),
    StopSignals(u32),
    /// Every command is frozen or gone.
    Still,
}

/// Why the guard has killed a whole attempt.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum Breach {
    OverMemory(u64),
    OverProcesses(u64),
    HostOutOfMemory,
    HostOutOfProcesses,
}

impl std::fmt::Display for Breach {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match *self {
            Self::OverMemory(bytes) => {
                write!(
                    f,
                    "it passed its engine's `memory` of {}, and was killed. Ask for more",
                    crate::mebibytes(bytes)
                )
            }
            Self::OverProcesses(most) => {
                write!(f, "it passed the limit of {most} processes and threads, and was killed")
            }
            Self::HostOutOfMemory => write!(f, "its machine ran out of memory, and the system killed it"),
            Self::HostOutOfProcesses => write!(
                f,
                "a cgroup refused it a process or thread, so it was killed. Raise the limit of any container or unit \
                 around Offshoot"
            ),
        }
    }
}

#[derive(PartialEq, Serialize, Deserialize)]
pub enum Liveness {
    /// Its own process still runs, and nothing has begun to end it. So all that it has done was of its own accord.
    Undisturbed,
    /// Or it has ended.
    Ending,
    Lost,
}

/// A program that had not finished the command's work when its grace ended, and was killed.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub enum CutOff {
    /// Of what the command wrote to a pipe.
    Reader(String),
    Writer {
        program: String,
        file: String,
    },
    /// One that is [`Awaited`].
    Job(String),
    /// It has left the session of a command that keeps files.
    Daemon(String),
    /// Of `stdout` or `stderr`. It has no name if it isn't of the command's tree.
    Holder {
        program: Option<String>,
        output: String,
    },
}

#[derive(Default, Serialize, Deserialize)]
pub struct Exit {
    pub status: i64,
    pub cut_off: Option<CutOff>,
    /// The engine's request to stop it came before it was over.
    pub was_stopped: bool,
    /// And some of it was still there when its grace ended.
    pub outlasted_grace: bool,
    /// Or a later stage of a service's pipeline didn't end with its input.
    pub has_stopped_reader: bool,
}

pub fn encode(message: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(message).expect("these messages are plain data")
}

pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> io::Result<T> {
    postcard::from_bytes(bytes).map_err(io::Error::other)
}
