//! What engines say to one another. The order of fields and variants is the wire format.

mod encoding;
mod gauging;
pub(crate) mod journal;
mod lending;
mod packed;
mod shallow;

pub(crate) use encoding::{pack_pieces, unpack_pieces};
pub(crate) use gauging::{Flow, Gauge, SlowHost};
pub(crate) use lending::{Asking, ChunkName, Loan, Note, Portion};
pub(crate) use packed::PackedUpdates;

use crate::checkpoints::{Checkpoint, Cut, Ending, Keepsake, Path, Pos, Update, digest_of};
use crate::io::{CommandEnding, MoveReason, Outcome, Part, Peer, Time, TokenId};
use crate::plan::{Plan, PlanId};
use bytes::Bytes;
use offshoot_fleet::{EngineId, Milestone, Want};
use offshoot_graph::{Needs, Piece, Value};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// Opaque to drivers, which only carry it. Its serde form, for tests that alter it, leaves out [`Self::pieces_mut`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Message(pub(crate) Body);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Body {
    /// From a consumer to a producer.
    Upstream(Upstream),
    /// From a producer to a consumer, on the channel that the consumer's latest seek named.
    Downstream {
        channel: u64,
        news: Downstream,
    },
    /// From the engine that handed a scope off to the one that runs it.
    ToDelegate {
        attempt: u64,
        order: ToDelegate,
    },
    ToOwner {
        attempt: u64,
        news: ToOwner,
    },
    Lending(Vec<Note>),
    /// Answers fetches, with one piece of data for each portion.
    Chunks {
        portions: Vec<Portion>,
        #[serde(skip)]
        pieces: Vec<Piece>,
    },
    Lease(Lease),
    ToRoot(ToRoot),
    FromRoot(FromRoot),
    /// For the root, by way of every engine between. See [`ToRoot::climbs_tree`].
    Climbing {
        origin: Peer,
        message: ToRoot,
    },
    /// More of the checkpoints of a [`Start`], and the request for them.
    Instalment(PackedUpdates),
    NextInstalment,
    Gauge(Gauge),
    /// Part of a probe of a link.
    Padding {
        #[serde(skip)]
        pieces: Vec<Piece>,
    },
}

impl Body {
    /// Whether an engine that is shutting down still sends and takes it.
    pub fn concerns_log(&self) -> bool {
        matches!(
            self,
            Self::ToRoot(
                ToRoot::CommandStarted { .. }
                    | ToRoot::Log { .. }
                    | ToRoot::Attach { .. }
                    | ToRoot::MendLog { .. }
                    | ToRoot::CommandFinished { .. }
                    | ToRoot::CommandsStopped
                    | ToRoot::Stopping { .. }
            ) | Self::FromRoot(FromRoot::Logged { .. } | FromRoot::Reprieve { .. })
        )
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Upstream {
    /// Send from `pos` on a new channel, if what you have before it is what I have.
    Seek {
        sender: u64,
        token: Vec<u64>,
        channel: u64,
        pos: Pos,
        credit: Credit,
        /// Whether its reader has yet to say where it starts.
        is_guess: bool,
        /// Whether uploads that the stream names have expired, so that nothing kept of it may be sent.
        has_perished: bool,
    },
    Credit {
        sender: u64,
        channel: u64,
        credit: Credit,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Credit {
    pub received: Pos,
    /// Nothing that starts at or after this offset may be sent.
    pub limit: u64,
    pub window: u64,
    /// Where the last value ends that was announced by [`Downstream::Large`], and may come.
    pub admitted: u64,
    /// The consumer wants nothing more but the end.
    pub stopped: bool,
    /// The consumer is waiting for some other input.
    pub stuck: bool,
    /// A failure downstream waits for a firm barrier.
    pub awaits_firm: bool,
    /// Answers a [`Downstream::Ask`], for what would follow `received`.
    pub need: Need,
    pub accepts: Accepts,
    /// On the consumer's clock.
    pub sent: Time,
}

/// In what form a consumer would like its data.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Accepts {
    /// It only passes the data on.
    References,
    /// It reads the data, and fetches what it is lent.
    Either,
    OnlyBytes,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Downstream {
    Batch(Batch),
    /// What came from this offset on is no longer so. It closes the channel.
    RollBack(u64),
    /// A seek that was a guess fell in what is acknowledged, which ends here. It closes the channel.
    StartAt(Pos),
    /// The producer goes no further unless that is needed. It asks until it is told so, or is stopped.
    Ask {
        /// Nothing more will come without an answer.
        insists: bool,
    },
    /// The next value is larger than the window, and waits to be admitted.
    Large {
        end: u64,
        bytes: u64,
    },
}

/// How much more of a stream its readers are sure to need.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Need {
    #[default]
    Unsure,
    /// They have used all that there is, and can't do without what comes next.
    Next,
    All,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Batch {
    /// Counts from 0 on each channel. Batches may arrive in any order.
    pub number: u64,
    /// Everything from here on comes from a new attempt at a command.
    pub fresh: bool,
    #[serde(skip)]
    pub pieces: Vec<Piece>,
    /// Each stands in for a piece, and comes after this many of `pieces`.
    pub loans: Vec<(u32, Loan)>,
    /// Where the pieces end, if there are any. Damage is then found before they are used, and not only at the end.
    pub after: Option<Pos>,
    /// Of all the data so far, if that has several stamps and the consumer may not have been sent every part.
    pub marks: Option<crate::checkpoints::Marks>,
    /// An item of `each` ends after the pieces.
    pub barrier: bool,
    /// No retry can take back what is before that barrier.
    pub is_firm: bool,
    /// The data comes from a URL.
    pub is_download: bool,
    pub end: Option<Pos>,
    /// The rank up to which the connection is settled, counting this batch.
    pub settled: u64,
    /// The producer wants a credit in answer.
    pub confirm: bool,
    /// It used up the credit.
    pub limited: bool,
    /// When the latest credit was sent.
    pub echo: Time,
}

/// Where a connection comes from.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) enum Source {
    #[default]
    Unknown,
    /// A sender serves the highest token that it has seen. A token starts with its sender, and each engine that passes
    /// the address on adds a number that it has never used, so a replacement always outranks the engine that it
    /// replaces.
    At { engine: Peer, sender: u64, token: Vec<u64> },
    /// Its producer has finished and is gone.
    Ended { ending: Ending, settled: bool },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum ToDelegate {
    Start(Box<Start>),
    Input {
        port: u32,
        source: Source,
    },
    /// An output that was said to have ended is needed again.
    NeedOutput {
        port: u32,
    },
    Premises(Premises),
    Abort,
    /// Give it back, if it is still queued.
    Recall,
    /// For the path of an `each`, its first item that isn't acknowledged. Earlier ones need no copy.
    Acknowledged(Vec<(Path, u64)>),
    /// No later subgraph will have this input. It holds although the attempt has ended.
    Unshare(SharedName),
    /// To an understudy: its commands may start.
    Race,
    /// To an understudy: it is the first attempt now.
    Promote(Role),
    /// None of its commands may start, since those of an earlier attempt may still run.
    Hold,
    Proceed,
    /// The root's word on how far back the steps behind an endless source may still go.
    Floors(Box<crate::checkpoints::Floors>),
}

/// Whether an attempt at a scope has another beside it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Role {
    Sole,
    /// Its commands say `duplicate`, so a second may come to race it.
    Contender,
    Understudy {
        is_racing: bool,
    },
}

/// The engine that a `shared` stream comes from, and its number there.
pub(crate) type SharedName = (EngineId, u64);

/// All that an engine needs to run a scope.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Start {
    /// Those that the delegate hasn't been sent yet.
    pub plans: Vec<(PlanId, Arc<Plan>)>,
    /// With any of those, the run's secrets, for it to hide.
    pub secrets: Vec<Bytes>,
    pub plan: PlanId,
    pub place: Place,
    /// The plan's own, and then the encoded value of each of `blocks`.
    pub args: Vec<Argument>,
    /// The inputs that come as arguments: each one's port, its end, and whether that is settled.
    pub blocks: Vec<(u32, Pos, bool)>,
    /// For each input, its name if a command may share it.
    pub shared: Vec<Option<SharedName>>,
    /// Of the attempt, its lane, role and hold, and the five above. A plan doesn't know the types of its arguments, so they can be
    /// checked only by this.
    pub digest: u64,
    pub inputs: Vec<Source>,
    /// For each input, the command to name if a replay of it differs.
    pub suspects: Vec<Option<String>>,
    pub checkpoints: PackedUpdates,
    /// How many follow with more of those.
    pub instalments: u32,
    /// Whether the delegate may be given more items afterwards.
    pub pooled: bool,
    /// If its one command is to be retried by its owner: how often it has failed.
    pub failures: Option<i64>,
    /// The same for any other command in it that an earlier delegate was retrying, by path.
    pub earlier_failures: Vec<(Path, i64)>,
    /// If its commands must take turns with those of other items.
    pub lane: Option<Lane>,
    pub role: Role,
    /// As [`ToDelegate::Hold`].
    pub is_held: bool,
    pub premises: Premises,
    /// Of the earlier attempts at its steps.
    pub keepsakes: Vec<Keepsake>,
    /// How long the items in it took in earlier runs, if it comes with its plans.
    pub lengths: crate::execution::Earlier,
}

impl Start {
    pub fn compute_digest(&self, attempt: u64) -> u64 {
        let part = (self.lane, self.role, self.is_held, &self.earlier_failures, &self.keepsakes, self.instalments);
        digest_of(&(attempt, self.plan, &self.place, &self.args, &self.blocks, &self.shared, part))
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Argument {
    Given(Sent),
    /// Later items of this owner and plan may have it too.
    ToKeep(Sent),
    /// The last that the delegate was told to keep in this place.
    Kept,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Sent {
    pub value: Value,
    /// The places in `value` where a text holds the true part as an item. Orders can share the memory of a text.
    pub packed: Vec<Vec<usize>>,
}

/// One slot of a pool's engine.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Lane {
    pub number: u64,
    /// Whether the turn passes when the scope's commands have exited, or only when it has finished.
    pub is_left_early: bool,
}

/// Where a graph stands in the run.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Place {
    pub path: Path,
    pub name: String,
    /// The numbers of the enclosing items, outermost first.
    pub items: Vec<u64>,
    /// A digest of their values.
    pub item_values: u64,
    pub ordinals: Ordinals,
    /// What the nearest hand-off asks for, if the graph holds a command.
    pub needs: Option<Needs>,
    /// The sizes that its `memory` has left.
    pub larger_memories: Vec<u64>,
    /// Of the blocks that the graph and those around it have waited for.
    pub stamp: crate::checkpoints::Stamp,
    pub provenance: offshoot_graph::Provenance,
    /// Whether it is in an item that a retry upstream may yet take back.
    pub is_revocable: bool,
    /// For events: what it waited for to begin, and then what each of its inputs comes from.
    pub waits_for: Vec<Option<Vec<crate::Dependency>>>,
    /// For events too: its waits before it was handed off, counted back from when it was sent.
    pub waited: Vec<crate::Waited>,
}

/// What tells the items around a step from others with the same names.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Ordinals {
    /// Outermost first: how many earlier items had its label, or its number if its `each` gives none.
    pub numbers: Vec<u64>,
    /// Whether an `each` hasn't counted all earlier items, as when it has started from a checkpoint.
    pub may_be_low: bool,
}

/// An attempt at a command that has just started.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Begun {
    pub id: u64,
    pub path: Box<[u64]>,
    pub origin: Box<crate::Origin>,
    pub waited: Box<[crate::Waited]>,
    /// Or `live`.
    pub once: bool,
    pub restarts: bool,
    pub thawed: bool,
    pub name: String,
    pub subject: Option<crate::Subject>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum ToOwner {
    Output {
        port: u32,
        source: Source,
    },
    NeedInput {
        port: u32,
    },
    Checkpoints {
        updates: Vec<Update>,
        urgent: bool,
    },
    /// A cut of its open group. If it is done, the delegate has dropped it.
    Aligned {
        checkpoint: Arc<Checkpoint>,
        /// How long its commands ran, in all.
        worked: Time,
        /// Whether other engines may still fetch chunks from it, or from engines below it.
        may_hold: bool,
    },
    /// For the root, by way of every engine between.
    Commit(Commit),
    /// A later attempt at the same sink took its place.
    Displaced,
    /// Its one command has failed and has retries left. The delegate has dropped it.
    Retry,
    /// How long items have taken, here and below. For the root, by way of every engine between.
    Lengths(crate::execution::Seen),
    /// A command in it has passed its `memory`, which has a larger size.
    Outgrown,
    /// A command in it has failed this often, and the delegate tries it again. With 0, it no longer does.
    Failures {
        path: Path,
        count: i64,
    },
    /// A step in it has failed, which ends the run unless the item that it is in is taken back.
    Failed(Box<crate::Outcome>),
    /// Its commands have exited, and the next in its lane has the turn.
    TurnOver {
        length: Time,
        /// To where its input came from, if that has been measured.
        round_trip: Option<Time>,
    },
    /// It has no turn, and will get none here.
    GivenBack,
    /// It has won any race: its commands have succeeded, or its output can be kept back no longer.
    Succeeded,
    /// It is an understudy that can't go on without its readers.
    Stalled,
    /// It was an understudy, and failed. The delegate has dropped it.
    Withdrawn,
    /// Answers an abort, once no command of the attempt runs, here or below.
    Stopped,
    /// For the root, by way of every engine between.
    Keepsake(Keepsake),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Commit {
    /// The engine to answer, and its number for this.
    pub origin: Peer,
    pub id: u64,
    pub cut: Cut,
    /// The replay of each connection that it settles, and where that ends.
    pub settled: Vec<(Path, Pos)>,
}

impl Commit {
    pub fn updates(&self) -> impl Iterator<Item = Update> {
        let cut = self.cut.iter().cloned().map(|(path, checkpoint)| Update::Committed { path, checkpoint });
        cut.chain(self.settled.iter().cloned().map(|(path, end)| Update::Settled { path, end: Some(end) }))
    }
}

/// What a graph rests on, besides its inputs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Premises {
    /// Whether its arguments, and the decision to run it, are settled.
    pub settled: bool,
    /// Whether those or its inputs rest on a failed command, so that they won't be settled in this incarnation.
    pub doomed: bool,
}

impl Premises {
    pub const SETTLED: Self = Self { settled: true, doomed: false };
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Lease {
    /// You are my child now, and may work for `length` from your start.
    Adopt {
        depth: u32,
        length: Time,
    },
    /// `sent` is on the child's clock. `working` says whether it has made progress since the last.
    Ask {
        sent: Time,
        working: bool,
    },
    /// To the root, and an ask of it too. My contact with my parent lasts until `contact` at least, on your clock.
    Vouch {
        sent: Time,
        contact: Time,
    },
    /// You may work for `length` from `sent`. It was made `at` this time on my clock.
    Grant {
        sent: Time,
        length: Time,
        at: Time,
    },
    /// Move my work elsewhere.
    Leaving,
    /// Move it, if it hasn't run short elsewhere too.
    ShortOfDisk,
    /// There is no more work for you. Say when nobody needs your chunks.
    Dismiss {
        is_place_wanted: bool,
    },
    /// Have them taken off you now.
    Recall,
    Empty,
    /// Give me no more items.
    Retiring,
    /// Stop my commands, whether or not another engine has come.
    OutOfTime,
}

/// Where people find an engine's process.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Whereabouts {
    pub pid: u32,
    pub host_name: Option<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum ToRoot {
    Hello(Whereabouts),
    Want(Box<Want>),
    /// Replaces what the sender last said of the items that will want engines of this kind.
    Backlog {
        #[serde(with = "offshoot_graph::with_preference")]
        needs: offshoot_graph::Needs,
        backlog: offshoot_fleet::Backlog,
    },
    Unwant {
        want: u64,
    },
    Started {
        engine: EngineId,
        subgraph: String,
        /// How many engines its owner has seen it lose. Word of the last may still be on its way.
        losses: u32,
        /// Whether it races an attempt that is still running.
        is_duplicate: bool,
        items: Vec<u64>,
        path: Path,
        origin: Box<crate::Origin>,
    },
    /// A pool's engine has finished its earliest item, and this is the next that it runs.
    Advanced {
        engine: EngineId,
        items: Vec<u64>,
        path: Path,
    },
    /// A child has stopped answering, or has been heard again.
    Silence {
        engine: EngineId,
        is_silent: bool,
    },
    Release {
        engine: EngineId,
        /// Whether commands may still run there, so that [`FromRoot::Cleared`] must answer.
        is_awaited: bool,
        /// Whether an attempt there that has commands was ended before it had finished.
        is_cut_short: bool,
    },
    /// `subgraphs` were running there. The loss counts against them if `charged`. [`FromRoot::Cleared`] answers.
    Lost {
        engine: EngineId,
        reason: String,
        subgraphs: Vec<(String, Path)>,
        charged: bool,
    },
    /// It sent a message that makes no sense.
    Faulty {
        engine: EngineId,
        reason: String,
    },
    /// It is about to be started again elsewhere, through no fault.
    Moved {
        subgraph: String,
        from: EngineId,
        reason: MoveReason,
    },
    /// A `try` has caught a failure in this job.
    Caught {
        job: String,
    },
    /// It has passed so many of the sizes in its `memory`, and is about to get the next.
    Outgrown {
        subgraph: String,
        path: Path,
        sizes: u8,
    },
    /// A command has got this far, so that engines can be asked for in time for what follows it.
    Reached {
        name: String,
        milestone: Milestone,
    },
    /// These children have made progress, or the root itself has.
    Working(Vec<EngineId>),
    /// Asks leave to start a `once` command.
    Claim {
        id: u64,
        path: Path,
        name: String,
        /// Whether more of its input is to come, and could be waited for.
        may_wait: bool,
        /// With this it is to carry on a dormant attempt, and the answer is that to [`Self::Spend`].
        thaws: Option<TokenId>,
    },
    /// The attempt that made this claim is over, and was never let start.
    Unclaim {
        id: u64,
    },
    /// Asks to hear when no `once` command under this path is running, and to let none start until `Unfreeze`.
    Freeze {
        id: u64,
        path: Path,
    },
    Unfreeze {
        id: u64,
    },
    /// The subgraph at this path has left a child that stays for other work, and will never come back to it.
    Deserted {
        engine: EngineId,
        path: Path,
    },
    /// A step waits for a slot whose holder may be waiting for it.
    AwaitsSlot {
        waiter: String,
        holder: String,
        is_overdue: bool,
    },
    /// Asks for what a command that is about to start needs.
    Secrets {
        id: u64,
        places: Vec<Bytes>,
    },
    /// Asks what such a command runs in.
    Image {
        id: u64,
        name: String,
    },
    /// An attempt at a command, or at one of its steps, begins.
    CommandStarted {
        name: String,
        /// The command, if the name ends in that of one of its `steps`.
        step_of: Option<u64>,
        /// An earlier one of those, whose failure will fail the run.
        failed_step: Option<String>,
        /// Unless it is a later step.
        begun: Option<Box<Begun>>,
    },
    CommandFinished {
        id: u64,
        outcome: CommandEnding,
        reason: Option<String>,
        exit_code: Option<i64>,
        finished: Option<Box<crate::Finished>>,
        usage: Box<offshoot_graph::Usage>,
        findings: Box<offshoot_graph::Findings<String>>,
    },
    Log {
        id: u64,
        name: String,
        text: Bytes,
    },
    /// Its spool can take no more of what this subgraph makes, which would let that free its engine.
    SpoolFull(String),
    /// It is being drained, and waits for an engine.
    Leaving,
    /// Answers [`FromRoot::StopCommands`], after the last of its log. An orphan says it as it kills them.
    CommandsStopped,
    /// Until then, asks for a longer lease. `sent` is on its own clock.
    Stopping {
        sent: Time,
    },
    Redone(u64),
    /// Which of these engines are gone?
    WhoIsGone(Vec<EngineId>),
    Fail(Box<Outcome>),
    Report {
        query: u64,
        buffered_bytes: u64,
        spooled_bytes: u64,
        holds_failure: bool,
        parts: Vec<Part>,
    },
    /// Whether it holds the subgraph that is to be moved.
    Moving {
        query: u64,
        found: bool,
    },
    /// Answers [`FromRoot::SaveLastOutput`], once that is acknowledged.
    Saved {
        had_live_command: bool,
    },
    /// A `live` command with `restart` has no process. Once all that it gave `is_saved`, this answers [`FromRoot::StopLive`].
    LiveStopped {
        path: Path,
        is_saved: bool,
    },
    /// Asks leave to thaw the token's attempt, which keeps that. After [`Self::Withdraw`], it asks to start another in its place.
    Spend {
        id: u64,
        token: TokenId,
    },
    /// Its attempt can no longer be thawed.
    Withdraw(TokenId),
    /// The sinks inside a step, from its item `first` on, may never start again. It takes the same way as the orders that
    /// start sinks, so that none of the sender's later ones overtakes it.
    SinksAbandoned {
        path: Path,
        first: u64,
    },
    /// [`FromRoot::Logged`] answers.
    Attach {
        id: u64,
        piece: Box<offshoot_graph::Attachment>,
    },
    /// [`FromRoot::LogMended`] answers.
    MendLog {
        id: u64,
        names: Vec<String>,
        tail: Box<crate::LogTail>,
    },
    /// The sender is alive, but its lease has run out, and its commands are gone.
    Lapsed,
}

impl ToRoot {
    /// Whether it must reach the root before word that its sender has finished, after which the root would ignore it.
    /// That word comes from the sender's parent, so this goes the same way. An `Unfreeze` must not overtake the
    /// `Release` of the engines that moved, nor its own `Freeze`. Nor may word of a token overtake that token,
    /// or a job's end overtake word of its caught failure.
    pub fn climbs_tree(&self) -> bool {
        matches!(self, Self::Started { .. } | Self::Advanced { .. } | Self::Moved { .. } | Self::Release { .. })
            || matches!(self, Self::Freeze { .. } | Self::Unfreeze { .. } | Self::Spend { .. } | Self::Withdraw(_))
            || matches!(self, Self::Caught { .. } | Self::Deserted { .. })
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum FromRoot {
    Assigned {
        want: u64,
        engine: Peer,
        /// Whether it is the dormant runner that the want named.
        is_woken: bool,
    },
    /// Your child is gone.
    Revoked {
        engine: EngineId,
        reason: String,
        charged: bool,
    },
    /// Move everything off your child.
    Vacate {
        engine: EngineId,
    },
    /// The `once` command may start.
    Claimed {
        id: u64,
    },
    /// No `once` command under the path is running.
    Frozen {
        id: u64,
    },
    /// The command's last piece of log is saved.
    Logged {
        id: u64,
        place: Option<crate::LogPlace>,
    },
    /// In the order asked for, or `None` if the run wasn't given one of them.
    Secrets {
        id: u64,
        values: Option<Vec<Bytes>>,
    },
    /// `None` if the run ignores images.
    Image {
        id: u64,
        image: Result<Option<offshoot_graph::Image>, String>,
    },
    /// The claim came during a move: make it again if the command is still there.
    ClaimAgain {
        id: u64,
    },
    Committed {
        id: u64,
        accepted: bool,
    },
    Gone(Vec<EngineId>),
    Report {
        query: u64,
    },
    Move {
        query: u64,
        name: String,
    },
    Shutdown {
        orphaned: Option<String>,
    },
    /// Stop your commands, send what they still print, and exit.
    StopCommands,
    /// The same, but lie dormant with the results that you have.
    Rest,
    /// No command runs any more on your former child, or below it.
    Cleared {
        engine: EngineId,
    },
    /// Let go of idle engines: the run needs their places.
    Shed,
    /// These kinds of engine are wanted, and none is on its way.
    GpusShort(Vec<offshoot_graph::Needs>),
    /// Answers [`ToRoot::Stopping`] with a lease of this length from then.
    Reprieve {
        sent: Time,
        length: Time,
    },
    /// How many bytes of spare copies a second of work now pays for.
    CopyRate(u64),
    /// How long the run's engines have lasted of late, if any has been lost.
    EngineLife(Option<Time>),
    /// Whether to start no more items that would add to the run's events.
    EventsLag(bool),
    /// This child waits for an engine that is starting, so it doesn't stand still.
    Expectant {
        engine: EngineId,
    },
    /// This child holds a place that is needed, so take its output whether or not anything reads it yet.
    Unload {
        engine: EngineId,
    },
    /// This child is about to give way, so keep all that it reads for its next attempt.
    KeepInputs {
        engine: EngineId,
    },
    /// The run is ending. Stop all work, but save what `once` and `live` commands have given.
    SaveLastOutput,
    /// Signal this `live` command, which is about to move, and have all that it gives stored.
    StopLive(Path),
    /// The command's input may need its engine's place, so claim it again when all of that has come.
    ClaimLater {
        id: u64,
    },
    /// The place of this engine of a pool is needed. Take its items back, and let it hand over what earlier ones made.
    GiveBack {
        engine: EngineId,
    },
    /// Another run waits. As their items end, let these children go until `keep` are left.
    GiveWay {
        engines: std::collections::BTreeSet<EngineId>,
        keep: usize,
    },
    /// The command's token is spent for good. Only the first to spend it `may_thaw`.
    Spent {
        id: u64,
        may_thaw: bool,
    },
    /// So are these, which passed through you.
    ForgetTokens(Vec<(Path, TokenId)>),
    LogMended {
        id: u64,
        place: Option<crate::LogPlace>,
    },
}
