//! All that the rules need of a service. Each call waits out an outage of the database or the store.

use crate::{Bucket, Claim, Facts, RootEnd, RootEnding};
use offshoot_core::Outcome;
use serde::{Deserialize, Serialize};
use std::convert::Infallible;
use std::time::Duration;

#[derive(Clone, Copy)]
pub struct Service {
    pub has_replicas: bool,
    pub resumes_max: u32,
}

/// What a new root is for.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum StartMode {
    /// No root of this run has ever been started.
    Begin,
    /// Resume the run if anything of it was saved, and otherwise begin it.
    CarryOn,
    /// Something of it is known to be saved.
    Resume,
    /// Run only `finally`, and end like this.
    WindUp(Outcome),
}

/// It is made only if the row is still in this term.
#[derive(Clone, Debug)]
pub enum Change {
    NoteCancelling,
    ForgetAgain,
    /// Ends the term, and leaves the run to whichever replica takes it.
    Abandon,
    /// The same for a row from a backup, which learns of this later term.
    CatchUp(String),
}

/// The run's folder on this machine.
#[derive(Clone, Default)]
pub struct Folder {
    pub exists: bool,
    /// One that isn't yet forgotten.
    pub has_had_root: bool,
    /// That of its last root. Only replicas note it.
    pub term: Option<String>,
}

/// What is known once an earlier term's root has ended or fallen silent.
pub struct Outlasted {
    pub ending: Option<Outcome>,
    pub holds_run: bool,
    /// How the run's last root has ended, if that was only in order to wait.
    pub parking: Option<Outcome>,
}

pub trait Driver {
    type Bucket: Bucket<Error = Infallible> + Clone;
    type Instant: Copy;

    fn now(&self) -> Self::Instant;
    fn unix_seconds(&self) -> f64;
    async fn pause(&self, time: Duration);
    /// Gives `work` up if the store has no prompt answer.
    async fn glance<T>(&self, work: impl Future<Output = T>) -> Option<T>;
    /// Keeps the claim fresh meanwhile.
    async fn unless_cancelled<T>(&mut self, work: impl Future<Output = T>) -> Option<T>;

    fn claim(&self) -> Claim;
    /// Reads the claim anew. It never returns once the term has ended.
    async fn refresh(&mut self);
    async fn change(&self, change: Change);
    async fn count_death(&self, how: &str, ending: Option<f64>);
    /// Frees the run's place while it waits, unless a cancel has come first.
    async fn park(&self, ending: Option<&RootEnding>);
    /// `ending` is the time of the root's that this rests on.
    async fn conclude(&self, outcome: Outcome, ending: Option<f64>);

    /// `None` if the run's state is on this machine.
    fn bucket(&self) -> Option<Self::Bucket>;
    /// Whether the store says that the run has been cancelled, and not resumed since.
    fn is_cancel_noted(&self) -> impl Future<Output = bool> + use<Self>;
    /// Whether the store has a root's record.
    async fn holds_run(&self) -> bool;
    /// Waits for as long as the keeper's root answers, and passes a cancel on. Its silence counts from `since` at the earliest.
    async fn outlast(&mut self, keeper: &str, since: Self::Instant) -> Outlasted;

    fn folder(&self) -> Folder;
    /// Kills any root that it has.
    async fn discard_folder(&self);
    /// So that no restart counts the last root's end again.
    fn forget_root(&self);
    /// For a local state.
    async fn is_last_root_by_hand(&self) -> bool;
    /// Sees out any root that lives in the folder, and says how it ended.
    async fn watch_root(&mut self) -> Option<String>;
    /// For a run that an earlier start left running. Its `stdout` may be read from then on.
    async fn end_adoption(&mut self, may_have_lost_power: bool) -> Result<(), RootEnd>;
    /// The next root gets a new folder if the last was on a host. Says whether one began there.
    fn leave_host(&mut self) -> bool;
    /// Gives why the run can have no root at all.
    fn bar(&self) -> Option<String>;
    /// Returns once the root has ended.
    async fn run_root(&mut self, mode: StartMode) -> RootEnd;
    /// Sends what the last root has left of its reports.
    async fn send_reports(&self);
    async fn facts(&self) -> Facts;
    /// Call it once for each root's ending, while the facts have that.
    async fn account_for_ending(&mut self);
    /// Whether a root should be started only for `finally`.
    async fn owes_finally(&self) -> bool;
    /// Removes what a dead root has left of its uploads, without waiting.
    fn remove_pieces(&self);

    /// Without `looks_now`, the answer may be a moment old.
    async fn is_disk_full(&self, looks_now: bool) -> bool;
    /// False if the run by itself fills the disk, or its deadline has passed. It is tried once more at the deadline.
    async fn wait_for_room(&mut self) -> bool;
    async fn wait_for_any_room(&self);

    /// Never returns if this replica can't start the run's release, and another can.
    async fn leave_to_its_release(&mut self);

    /// Returns once the group's earlier runs have no roots and no commands, or this one is being cancelled.
    async fn take_turn_in_group(&mut self);
    /// Cancels the run if its group has a later one.
    async fn yield_if_superseded(&mut self);
    /// For a run that ends without a root that has seen its commands stop.
    async fn outwait_commands_for_group(&self);
}
