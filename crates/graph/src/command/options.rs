//! The options of `exec`, `sh` and `steps`, each declared once.
//!
//! A row gives the checker its rules, [`CommandSpec`] its field, the cache its key and the manual its line. So a new
//! option is one row, and then whatever acts on its field.

use super::kinds::{OptionKind, held};
use crate::Value;
use bytes::Bytes;
use serde::{Deserialize, Serialize};

pub struct OptionRow {
    pub name: &'static str,
    /// Its type, its default, and whether it must be a literal.
    pub kind: OptionKind,
    /// Whether it can change what the command gives or logs. If so, it is part of the cache's key.
    pub keyed: bool,
    /// The options that it can't be used with, and why. One row of the two says so.
    pub conflicts: &'static [(CommandOption, &'static str)],
    pub doc: &'static str,
}

/// One engine's copy of some `shared` files.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct SharedTree {
    pub id: u64,
    /// Whether this attempt is fed the files. If not, it is fed only their end.
    pub is_new: bool,
}

/// How much of a `live` command's output is saved. That of its next attempt follows.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct SavedOutput {
    pub stdout_bytes: u64,
    pub stderr_bytes: u64,
    pub files: u64,
}

impl SavedOutput {
    pub(super) fn variables(self) -> [(String, Bytes); 3] {
        [("STDOUT", self.stdout_bytes), ("STDERR", self.stderr_bytes), ("FILES", self.files)]
            .map(|(output, count)| (format!("OFFSHOOT_SAVED_{output}"), count.to_string().into()))
    }
}

macro_rules! options {
    ($($(#[$attribute:meta])? $option:ident $field:ident: $kind:ident $(<$given:ty>)?, keyed: $keyed:literal, $(not_with($other:ident, $why:literal),)* $doc:literal)*) => {
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
        pub enum CommandOption {
            $(#[doc = $doc] $option,)*
        }

        impl CommandOption {
            /// In the order of positional arguments, and of the command's inputs.
            pub const ALL: &[Self] = &[$(Self::$option),*];

            pub fn row(self) -> OptionRow {
                match self {
                    $(Self::$option => OptionRow {
                        name: stringify!($field),
                        kind: OptionKind::$kind,
                        keyed: $keyed,
                        conflicts: &[$((Self::$other, $why)),*],
                        doc: $doc,
                    },)*
                }
            }
        }

        /// One attempt at a command: its options' values, and what its place in the graph adds.
        #[derive(Clone, Debug, Default, PartialEq, Serialize)]
        pub struct CommandSpec {
            pub argv: Vec<Bytes>,
            /// Further programs to run in the same folder, each once the one before is accepted. Only the first is fed.
            pub later_steps: Vec<Vec<Bytes>>,
            /// Which of these, counted from 0, are no list of arguments but one text for the shell.
            pub scripts: Vec<usize>,
            /// One for each of them, if any has settings of its own.
            #[serde(skip_serializing_if = "Vec::is_empty")]
            pub step_settings: Vec<crate::StepSettings>,
            /// The secrets in its `env`.
            pub secrets: Vec<Bytes>,
            /// The values that must not reach the log or `stderr`: all of the run's secrets.
            #[serde(skip)]
            pub hidden: Vec<Bytes>,
            /// Those of `secrets` that are [requests for tokens](crate::identity::request).
            #[serde(skip)]
            pub identities: Vec<Bytes>,
            /// Whether the graph reads `stdout`, `stderr` and `files`. An output that isn't read is never asked for.
            pub read: [bool; 3],
            /// The same for each of its `output_pipes`.
            #[serde(skip)]
            pub pipes_read: Vec<bool>,
            /// Whether what it printed and kept is wanted even if it is rejected or times out.
            pub salvage: bool,
            /// What its failure would lead to, unless that is another attempt.
            #[serde(skip)]
            pub on_last_failure: Option<crate::OnFailure>,
            /// Whether it waits for leave to start, once its files are laid out.
            pub held: bool,
            /// Whether [`crate::CommandEvent::Exited`] is wanted.
            pub reports_exit: bool,
            /// Of the files that it keeps.
            pub kept_form: crate::FileForm,
            /// Where its `shared` files are.
            pub shared_tree: Option<SharedTree>,
            /// Its name and what it asks of its engine, if it has `cache_folders` or `same_path`.
            pub step: Option<Box<(String, Option<crate::Needs>)>>,
            /// Whether that may also be the name of another item's step.
            #[serde(skip)]
            pub may_be_mistaken: bool,
            /// What it asks of its engine, and is held to.
            #[serde(serialize_with = "crate::Limits::leave_out")]
            pub limits: crate::Limits,
            /// Its nearest `on` asks for some.
            #[serde(skip)]
            pub has_gpus: bool,
            /// The same in every attempt, and different for each step and item of each run.
            #[serde(skip)]
            pub step_id: u128,
            /// Its run's number in its group.
            #[serde(skip)]
            pub fence: Option<u64>,
            #[serde(skip_serializing_if = "Option::is_none")]
            pub image: Option<crate::Image>,
            /// If it is `live`: what its earlier attempts have given.
            #[serde(skip)]
            pub saved: Option<SavedOutput>,
            /// If so, nothing is run: it is for the root's cache.
            pub cache_request: Option<Box<crate::CacheRequest>>,
            $(#[doc = $doc] $(#[$attribute])? pub $field: held::$kind $(<$given>)?,)*
        }

        impl CommandSpec {
            pub(super) fn set(&mut self, option: CommandOption, value: &Value) {
                match option {
                    $(CommandOption::$option => self.$field = held::FromValue::from_value(value),)*
                }
            }

            /// The globs of the files that it sends to the run's state.
            pub fn attached(&self) -> Vec<Bytes> {
                [&self.reports[..], &self.artifacts].concat()
            }

            pub fn has_reader(&self) -> bool {
                self.read.contains(&true) || self.pipes_read.contains(&true)
            }

            /// The option that each input comes from, in the order of the inputs' numbers.
            pub fn inputs(&self) -> Vec<CommandOption> {
                let mut inputs = Vec::new();
                $(if OptionKind::$kind.is_input() {
                    inputs.resize(inputs.len() + held::FromValue::count(&self.$field), CommandOption::$option);
                })*
                inputs
            }

            /// All that decides its result apart from its inputs and its machine. `env` may hold secrets' values.
            pub fn keyed(&self) -> Self {
                let mut key = Self { argv: self.argv.clone(), later_steps: self.later_steps.clone(), ..Self::default() };
                (key.scripts, key.kept_form, key.image) = (self.scripts.clone(), self.kept_form, self.image.clone());
                key.step_settings.clone_from(&self.step_settings);
                $(if $keyed {
                    key.$field.clone_from(&self.$field);
                })*
                key
            }
        }
    };
}

// Arguments may be given by position, so a new row goes last.
options! {
    Stdin stdin: ByteStream, keyed: true,
        "Its standard input, which is what is piped into the call. Without it, the command reads the null device."
    Files files: FileStream, keyed: true,
        "Laid out in the folder first."
    Pipes pipes: Pipes, keyed: true,
        "More byte streams, as named pipes in the folder."
    Env env: Variables, keyed: true,
        "Added to the environment, as text. A value in the record may be a `Secret`, or an `Option<Secret>`."
    Keep keep: Globs, keyed: true,
        "The files that come out as `files`, sorted by path. Each glob must match something, unless the command fails."
    Check check: Statuses, keyed: true,
        "A non-zero status fails the run. `[0, 1]` lists the accepted ones, and `false` accepts all."
    Timeout timeout: Duration, keyed: false,
        "How long it may run. Time blocked on input or output doesn't count."
    Retries retries: Count, keyed: false,
        "Further attempts after a timeout, or a status that isn't accepted. The first comes after half a second, and \
         each later one after twice as long, up to a minute."
    Repeatable repeatable: Flag, keyed: false,
        "`true` says that it gives the same bytes every time, so sinks needn't wait for its end to acknowledge."
    Once once: Flag, keyed: false, not_with(Retries, "never runs twice"),
        "`true` for an outside effect, which must never happen twice."
    After after: Blocks, keyed: false,
        "It starts once these have arrived. Another command stands for its `status`."
    Log log: Switch, keyed: true,
        "`true` logs `stdout` even if it is read. `stderr` is always logged."
    KeepOptional keep_optional: Globs, keyed: true,
        "Like `keep`, but these may match nothing."
    Live live: Flag, keyed: false, not_with(Retries, "never runs twice"), not_with(Repeatable, "is never run again"),
        "`true` for a camera or a server. Its output is saved, and can be acknowledged, while it runs. Otherwise like `once`."
    Emit emit: Globs, keyed: true,
        "Files that come out as `files` while it still runs, before those of `keep`. It needs `emit_when`."
    Expect expect: Duration, keyed: false,
        "About how long it takes. It affects only when engines are asked for."
    Cache cache: Flag, keyed: false, not_with(Once, "may be skipped"), not_with(Live, "may be skipped"),
        "`true` takes its result from an earlier run that gave it the same things. It starts once its inputs have ended."
    Worker worker: Flag, keyed: true, not_with(Pipes, "has one item for its input"), not_with(Emit, "shares its folder"),
        not_with(Check, "has no status of its own"), not_with(Live, "gives one answer"),
        "`true` starts it once on each engine, to answer items in turn. `stdin` and `stdout` are one JSON value each."
    Duplicate duplicate: Flag, keyed: false, not_with(Once, "may run twice"), not_with(Live, "may run twice"),
        "`true` lets a second attempt race it if its engine is slow or silent. It must write only in its own folder."
    Shared shared: FileStream, keyed: true,
        "Like `files`, but read-only, and laid out once on each engine however many items use it."
    Services services: Services, keyed: true, not_with(Worker, "ends them with each item"),
        "Programs such as a database, which are ready before it starts and end with it."
    CacheFolders cache_folders: Globs, keyed: true, not_with(Worker, "has its folder to itself"),
        not_with(Shared, "gives its inputs their times"),
        "Folders such as `target`, which start as an earlier success of the step left them. They may speed it up, and are never needed."
    SamePath same_path: Flag, keyed: true, not_with(Worker, "has its folder to itself"),
        "`true` gives the step the same absolute working folder and `HOME` on every engine, in every run with this cache."
    EmitWhen emit_when: EmitWhen, keyed: true,
        "How it declares a file of `emit` finished: it prints the path to the pipe `$OFFSHOOT_EMIT`, or renames the file into place."
    Checkpoint checkpoint_files: Globs, keyed: false, not_with(Once, "may start again"), not_with(Live, "may start again"),
        not_with(Emit, "may start again part of the way through"), not_with(Worker, "has its folder to itself"),
        not_with(Duplicate, "has one attempt at a time"), not_with(Services, "saves only its own state"),
        "These and its kept files are [saved](spot-machines.md#checkpoints) each time it reads the pipe `$OFFSHOOT_CHECKPOINT`, and its next attempt finds them. It starts once its inputs have ended."
    Freeze freeze: OptOut, keyed: false,
        "`false` has it killed, and not frozen for up to two minutes, when its engine's parent is lost. Use it if it holds a lock elsewhere."
    Reports reports: Globs, keyed: true, not_with(Worker, "has its folder to itself"),
        "JUnit files, which the run [keeps](reports.md) whether it succeeds or fails. Its failure names the tests that failed."
    ItemFiles item_files: FileStream, keyed: true,
        "For a `worker`: laid out in a folder of the item's own, which is also where `keep` looks."
    Mounted mounted: FileStream<Option<crate::Bodies>>, keyed: true,
        not_with(Worker, "has them for one attempt"), not_with(CacheFolders, "has inputs whose content is unknown"),
        "Like `files`, but read-only, and those from `s3://` are [fetched as it reads them](mounted-files.md)."
    DependencyFolders dependency_folders: Globs, keyed: true, not_with(Worker, "has its folder to itself"),
        not_with(Shared, "gives its inputs their times"), not_with(Mounted, "compares its inputs' content"),
        "Like `cache_folders`, for those such as `node_modules` that hold nothing made from its sources. They stay when an input has gone."
    Restart restart: Flag, keyed: false, not_with(Once, "may run twice"),
        "`true` has a `live` command [start again](live.md) by itself if it is lost. Its output follows what was saved."
    Daemons daemons: Switch, keyed: true,
        "`true` lets the [daemons](commands.md#how-a-command-ends) that it leaves be killed, although it keeps files."
    OutputPipes output_pipes: PipeNames, keyed: true, not_with(Worker, "gives one answer for each item"),
        not_with(Cache, "keeps no copy of them"), not_with(Live, "saves no place in them"),
        not_with(Checkpoint, "can't carry on part of the way through them"),
        "More byte streams that it gives, by writing to [named pipes](commands.md#several-outputs) in the folder. They come out as `pipes`."
    // Without any, a command has the digests that are stored for it.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    Artifacts artifacts: Globs, keyed: true, not_with(Worker, "has its folder to itself"),
        "Files for people, such as screenshots, which the run [keeps](reports.md#artifacts) whether it succeeds or fails."
}
