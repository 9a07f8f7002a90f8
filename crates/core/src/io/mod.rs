//! Everything that passes between an engine's core and whatever drives it: real sockets and disks, or the simulator.

mod archive;
mod finished;
mod hashing;
mod job;
mod outcome;
mod page_part;
mod report;
mod settings;
mod tapes;

pub use archive::{Archive, Record};
pub use finished::{AttemptId, Finished, Memo, Subject};
pub(crate) use hashing::HashBacklog;
pub use hashing::Hashing;
pub use job::{Job, JobDone};
pub(crate) use job::{Reserved, Stepped, Unstarted, Work};
pub use outcome::{Comeback, FailedStep, FailureKind, MainEnding, Outcome, Parked};
pub use page_part::PagePart;
pub use report::{
    Awaited, CommandEnding, Delay, Dependency, EngineReport, Event, MoveReason, Origin, Part, Reply, Request, Status,
    Wait, Waited,
};
pub use settings::{Limits, Settings};
pub use tapes::{InputStamp, Kept, LogPlace, LogTail, LoggedPiece, TapeNews, TapeOrder, TokenId};

use crate::Message;
use bytes::Bytes;
use offshoot_fleet::{EngineId, Notice, Order};
use offshoot_graph::{CommandEvent, CommandOutput, CommandSpec, Piece};
use offshoot_treatment::Fault;
use serde::{Deserialize, Serialize};
use std::net::SocketAddr;

/// A reading of a clock that never goes back and counts suspend. Engines never compare their clocks.
pub type Time = std::time::Duration;

/// An engine, and where it listens.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Peer {
    pub id: EngineId,
    pub address: SocketAddr,
}

#[derive(Clone, Copy, Debug)]
pub struct ChunkId(pub(crate) crate::wire::ChunkName);

#[derive(Debug)]
pub enum Input {
    /// The time that `poll_timeout` gave has come. A spare tick does no harm.
    Tick,
    Message {
        from: Peer,
        message: Message,
    },
    /// May come just before a message or a command's output, to save time.
    Digests(crate::Digests),
    JobDone(JobDone),
    Command {
        id: u64,
        event: CommandEvent,
    },
    Tape(TapeNews),
    /// `saved` is false if the disk is full or failing.
    PageWritten {
        page: u64,
        saved: bool,
    },
    /// Those that were asked for, or `None` if the page is missing or damaged.
    PageRead {
        page: u64,
        pieces: Option<Vec<Piece>>,
    },
    /// `None` if this engine can't get it from its host's store or the cache.
    CachedRead(ChunkId, Option<Bytes>),
    UploadsChecked {
        id: u64,
        are_there: bool,
    },
    /// Its root has exited, so its lease ends now.
    RootGone,
    /// For a root. Each pulse of [that machine](crate::Engine::last_roots_machine) which the last root can use began by then.
    LastPulse(Time),
    /// The machine is going away: move everything off this engine. The root ignores it.
    Leave,
    /// The same, but its commands may first work for this long.
    LeaveWithin(Time),
    /// The same, unless the work has moved for this reason before.
    ShortOfDisk,
    /// What is free on the spool's disk, after a page was written.
    FreeDisk {
        bytes: u64,
    },
    /// The process's resident size, or 0 once that is far from the limit. It comes often while it isn't.
    Resident {
        bytes: u64,
    },
    /// Root only: whether events come faster than they can be written. The run is held back meanwhile.
    EventsLag(bool),
    /// Root only: from the orchestrator.
    Notice(Notice),
    /// Root only: answers a [`JournalOrder`] that has an id.
    Journalled {
        id: u64,
        result: Result<(), Fault>,
    },
    /// Root only: answers an [`Action::FindImage`].
    Image {
        name: String,
        answer: ImageAnswer,
    },
    /// Root only: answers an [`Action::Log`].
    Logged {
        id: u64,
        place: Option<LogPlace>,
    },
    /// Root only: from the user. It is answered by an [`Action::Reply`].
    Request {
        id: u64,
        request: Request,
    },
    /// Root only: something outside the core, such as the journal or the log, failed for good.
    Fault(Fault),
}

#[derive(Debug)]
pub enum Action {
    /// Deliver it exactly once, unless either end dies or forgets the other. Messages that aren't
    /// [`Message::is_bulk`] keep their order.
    Send {
        to: Peer,
        message: Message,
    },
    /// Nothing that is still queued for this engine matters any more.
    Forget(EngineId),
    /// Call [`Job::run`] on a thread that may block, and hand in the result.
    Run(Job),
    /// Call [`Hashing::run`] on another thread. Without that, the core does the work itself later.
    Hash(Hashing),
    Command {
        id: u64,
        order: CommandOrder,
    },
    /// Find out whether the store still has the uploads that these states of sinks name. In doubt, it has.
    CheckUploads {
        id: u64,
        states: Vec<Bytes>,
    },
    /// Commands may run until then.
    LeaseUntil(Time),
    /// A page is written once, read any number of times after it is saved, and dropped when nothing is under way.
    WritePage {
        page: u64,
        pieces: Vec<Piece>,
    },
    ReadPage {
        page: u64,
        part: PagePart,
    },
    DropPages {
        pages: Vec<u64>,
    },
    /// Read the chunks of cache hits that have these addresses. Each is answered by an [`Input::CachedRead`].
    ReadCached(Vec<(ChunkId, Bytes)>),
    /// The host's store may keep this one, which has come from another engine.
    KeepCached {
        address: Bytes,
        bytes: Bytes,
    },
    /// Root only: for the orchestrator.
    Order(Order),
    /// Root only: find what this name stands for. `pinned` is what an earlier root found.
    FindImage {
        name: String,
        pinned: Option<String>,
    },
    /// Root only: carry these out in order.
    Journal(JournalOrder),
    /// Root only.
    Event(Event),
    /// Root only: for the cache and `--reuse`. It needn't be synced.
    Remember(AttemptId, Memo),
    /// Root only: tell the user.
    Advise(String),
    /// Root only: add to the log of this attempt at a command. Attempts count from 1 in each incarnation.
    Log {
        id: u64,
        of: AttemptId,
        name: String,
        attempt: u32,
        text: Bytes,
    },
    /// Root only: add what the log lacks of a thawed attempt's. `names` has each step's log. It is answered as a log is.
    MendLog {
        id: u64,
        names: Vec<String>,
        attempt: u32,
        tail: Box<LogTail>,
    },
    /// Root only: save a piece of a command's file. It is answered as a log is.
    Attach {
        id: u64,
        of: AttemptId,
        name: String,
        attempt: u32,
        piece: Box<offshoot_graph::Attachment>,
    },
    /// Root only.
    Reply {
        id: u64,
        reply: Reply,
    },
    /// The root's last action. Let the journal and queued messages finish, and end every command.
    Finish(Outcome),
    /// The last action of any other engine. With an `orphaned` reason, kill commands without any grace.
    Exit {
        orphaned: Option<String>,
        /// Whether to lie dormant, as an orphan does, although it is none.
        rests: bool,
        /// To be sent once they are gone.
        last_word: Option<(Peer, Message)>,
    },
}

#[derive(Debug)]
#[allow(clippy::large_enum_variant, reason = "an order is made and carried out at once")]
pub enum CommandOrder {
    Spawn(Box<CommandSpec>),
    /// Answers [`CommandEvent::Ready`].
    Go,
    Feed {
        input: usize,
        pieces: Vec<Piece>,
    },
    EndInput {
        input: usize,
    },
    /// Tells a cache request all that its command has waited for, just before the end of its last input.
    RestsOn(offshoot_graph::Provenance),
    /// For a command with `checkpoint_files`, once its inputs have ended. It doesn't start without.
    Basis(offshoot_graph::Basis),
    Read {
        output: CommandOutput,
        bytes_max: usize,
    },
    /// The same for one of its `output_pipes`.
    ReadPipe {
        pipe: usize,
        bytes_max: usize,
    },
    /// As `Read` for a cache request, which may answer with [`CommandEvent::CachedOutput`].
    ReadOrRefer {
        output: CommandOutput,
        bytes_max: usize,
    },
    LogSaved,
    /// Signals its process, if that still runs. It then ends as lost, once it has given all that it printed.
    Interrupt,
    /// Ends it. Only `Log` and `Finished` still follow.
    Stop,
    /// Comes with the id of a [`offshoot_graph::SharedTree`], which no later command will use.
    Unshare,
    /// Comes with a new id, for which `Finished` follows once the idle workers are gone.
    StopWorkers,
    /// Only for a [`crate::Recorder`], which passes none on.
    Tape(TapeOrder),
}

/// As in [`offshoot_graph::Image`].
#[derive(Debug)]
pub struct ImageAnswer {
    /// `None` if the run ignores images.
    pub reference: Result<Option<String>, String>,
    pub is_provided: bool,
}

/// A source that will never start from an earlier state than this.
#[derive(Debug)]
pub struct Trim {
    /// The argument of a `_follow`, or `None` for `stdin`.
    pub key: Option<Bytes>,
    pub state: Bytes,
}

/// A sink's request to be acknowledged.
#[derive(Debug)]
pub struct Ack {
    pub state: Bytes,
    /// The path that it was started with.
    pub sink: Vec<u64>,
}

#[derive(Debug)]
pub enum JournalOrder {
    /// It needn't be synced.
    Append { record: Vec<u8> },
    /// Sync the sinks that `acks` describe, append and sync the record, and then publish them. Commits that follow
    /// one another may be merged by joining their records end to end, and their `acks`.
    Commit { id: u64, record: Vec<u8>, acks: Vec<Ack> },
    /// Append and sync the record, and then drop what the sources no longer need.
    Trim { record: Vec<u8>, sources: Vec<Trim>, retired_sinks: Vec<Bytes> },
    /// From now on, a state folder that is full may stand still for this long before the run fails.
    Patience(Time),
    /// Earlier roots have settled this much output, which doesn't count against the state folder's quota.
    Allowance(u64),
    /// Whether a `once` or `live` command is being stopped, so that what it still gives is stored whatever the quota.
    SaveLastOutput(bool),
    /// Copies of the state that were made before now must be known for such, since they have tokens.
    Seal,
    /// Replaces every earlier record.
    Compact { records: Vec<Record> },
    /// Sync this in place of any earlier one, for the next root's [`crate::Run::last_ending`]. It rests on no record, so do it
    /// even if one has failed.
    NoteEnding(Option<Box<MainEnding>>),
    /// `finally` is about to start. Note the ending, and answer only if the run is still this root's. For a success, first do all
    /// that could still fail it, such as writing out `stdout`. Later orders mustn't wait for that.
    Conclude { id: u64, ending: Box<MainEnding> },
}
