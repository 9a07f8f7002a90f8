//! What the API takes and gives.

use offshoot_core::Status;
use offshoot_lang::render::{Cluster, Edge, Line, Part, Picture};
use offshoot_pipelines::Trigger;
use offshoot_run::GivenOptions;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use utoipa::openapi::{ObjectBuilder, RefOr, Schema, Type};
use utoipa::{PartialSchema, ToSchema};

pub type Labels = BTreeMap<String, String>;

/// A program to run.
#[derive(Clone, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Submission {
    /// The name of the file that holds `main`.
    pub program: String,
    /// The text of that file and of every file that it uses, by relative names without `..`.
    pub files: BTreeMap<String, String>,
    /// The parameters of `main`, as on a command line.
    #[serde(default)]
    pub parameters: BTreeMap<String, String>,
    /// Options of `offshoot run` without their dashes, such as `{"memory": "64MiB", "single": "true"}`.
    #[serde(default)]
    pub options: BTreeMap<String, String>,
    /// The folder on the service's machine where relative paths start. By default, an empty one that expires with
    /// the run.
    pub directory: Option<String>,
    /// What the run is called in lists. By default, `program`.
    pub name: Option<String>,
    /// The ids of uploaded parts, which in this order make a tar archive. It is unpacked in the run's own folder.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub upload: Vec<String>,
    /// With these parts, `upload` lacks the archive's headers. They make a zstd stream that has, for each header, how many
    /// blocks of `upload` come between the last and it, as a little-endian 64-bit number, and then its 512 bytes.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub upload_index: Vec<String>,
    /// Secrets by the places that the parameters name, such as `{"env:API_TOKEN": "..."}`. Any other is read on the
    /// service's machine. They are kept until the run succeeds or expires.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub secrets: BTreeMap<String, String>,
    /// The run's umask, of which the owner's bits are ignored. By default, the service's.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub umask: Option<u32>,
    /// Among its team's runs, a higher one leaves the queue first, and gets engines first.
    #[serde(default, skip_serializing_if = "is_default")]
    pub priority: i32,
    /// The team's runs with this group run one at a time, in the order of their submission.
    #[serde(default, skip_serializing_if = "is_default")]
    pub group: Option<String>,
    /// Cancel the group's older runs.
    #[serde(default, skip_serializing_if = "is_default")]
    pub supersede: bool,
    /// The id of an ended run of the team, whose finished commands are taken where nothing has changed.
    #[serde(default, skip_serializing_if = "is_default")]
    pub reuse: Option<String>,
    /// To find the run by. They give it no rights.
    #[serde(default, skip_serializing_if = "is_default")]
    pub labels: BTreeMap<String, String>,
    /// How `run_url()` starts. The service sets it.
    #[serde(default, skip_serializing_if = "is_default")]
    #[schema(read_only)]
    pub service_url: Option<String>,
    #[serde(default, skip_serializing_if = "is_default")]
    pub origin: Origin,
    /// A stored one has this in place of `parameters`, until they are asked for.
    #[serde(skip)]
    pub encrypted_parameters: String,
    /// No request can give it.
    #[serde(skip)]
    pub trigger: Option<Trigger>,
    /// Nor this.
    #[serde(skip)]
    pub rerun_of: Option<String>,
}

/// What a submitter's machine adds to a submission.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(default)]
pub struct Origin {
    /// The commands' `TZ`, `LANG`, `LANGUAGE` and `LC_*`. By default, the service's.
    pub locale: Option<BTreeMap<String, String>>,
    /// A hash of what the upload holds. It tells a repeat once the earlier upload has expired.
    pub upload_digest: Option<String>,
    /// For a repeat: the paths in the upload to which the run's outputs are downloaded, each with the outputs' own path.
    #[serde(skip_serializing_if = "is_default")]
    pub downloads: BTreeMap<String, BTreeSet<String>>,
    /// For a repeat: it asks which run has the key, whatever that one's upload was.
    #[serde(skip_serializing_if = "is_default")]
    pub takes_any_upload: bool,
}

/// An origin is stored as this option, since replicas of 0.3.0 can read no submission with a further field.
const ORIGIN_OPTION: &str = "(origin)";
/// So are encrypted parameters. An earlier release refuses to run a submission with it.
const PARAMETERS_OPTION: &str = "(parameters)";
/// The same holds for a trigger. An earlier release would give a fork's run the team's places.
const TRIGGER_OPTION: &str = "(trigger)";

/// How a new run differs from the one whose submission it repeats.
#[derive(Default, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct Rerun {
    /// They replace all of the earlier run's.
    pub parameters: Option<BTreeMap<String, String>>,
    /// Those that were sent with the earlier run. Its own submitter may leave them out, unless it has succeeded.
    pub secrets: BTreeMap<String, String>,
    /// Take the commands that the earlier run finished, where nothing has changed.
    pub reuse: bool,
}

/// An answer to an approval.
#[derive(Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Decision {
    /// The approval's.
    pub name: String,
    /// False rejects it.
    pub approve: bool,
    #[serde(default)]
    pub comment: String,
}

/// A download that is safely stored.
#[derive(Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Fetched {
    /// Its header `Offshoot-Receipt`.
    pub receipt: String,
}

/// Entries of the cache.
#[derive(Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct CacheIds {
    pub ids: Vec<String>,
}

/// The room that has been made in the cache.
#[derive(Serialize, Deserialize, ToSchema)]
pub struct Freed {
    pub bytes: u64,
}

/// Such a field is left out, so that a request has the digest that earlier releases gave it.
fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}

/// A part of an upload.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct UploadedPart {
    pub id: String,
}

/// Each is the BLAKE3 hash of a part of an upload, in hex.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct PartIds {
    pub ids: BTreeSet<String>,
}

impl Submission {
    pub(crate) fn parts(&self) -> impl Iterator<Item = &String> {
        self.upload.iter().chain(&self.upload_index)
    }

    pub(crate) fn has_parameters(&self) -> bool {
        !self.parameters.is_empty() || !self.encrypted_parameters.is_empty()
    }

    pub(crate) fn arguments(&self) -> Vec<String> {
        self.parameters.iter().map(|(name, value)| format!("{name}={value}")).collect()
    }

    /// Tells a repeat from another use of its key. An upload differs with its files' times, and with what an earlier
    /// download has added, so it is compared by itself.
    pub(crate) fn digest(&self) -> String {
        let request = Self {
            secrets: BTreeMap::new(),
            upload: Vec::new(),
            upload_index: Vec::new(),
            umask: None,
            service_url: None,
            origin: Origin::default(),
            ..self.clone()
        };
        blake3::hash(&serde_json::to_vec(&request).expect("a submission is plain data")).to_string()
    }

    pub(crate) fn upload_alone(&self) -> Self {
        let origin = Origin { locale: None, ..self.origin.clone() };
        Self { upload: self.upload.clone(), upload_index: self.upload_index.clone(), origin, ..Self::default() }
    }

    /// In JSON, without the secrets' values, and without the labels, which its row has.
    pub(crate) fn to_stored(&self) -> String {
        let mut stored = Self { origin: Origin::default(), labels: Labels::new(), ..self.clone() };
        stored.secrets.values_mut().for_each(String::clear);
        if !is_default(&self.origin) {
            stored.options.insert(ORIGIN_OPTION.into(), serde_json::json!(self.origin).to_string());
        }
        if !self.encrypted_parameters.is_empty() {
            stored.options.insert(PARAMETERS_OPTION.into(), self.encrypted_parameters.clone());
        }
        stored
            .options
            .extend(self.trigger.as_ref().map(|it| (TRIGGER_OPTION.into(), serde_json::json!(it).to_string())));
        serde_json::to_string(&stored).expect("a submission is plain data")
    }

    pub(crate) fn from_stored(json: &str) -> crate::Result<Self> {
        let read = || -> serde_json::Result<_> {
            let mut stored: Self = serde_json::from_str(json)?;
            let origin = stored.options.remove(ORIGIN_OPTION).map(|json| serde_json::from_str(&json)).transpose()?;
            let encrypted_parameters = stored.options.remove(PARAMETERS_OPTION).unwrap_or_default();
            let trigger = stored.options.remove(TRIGGER_OPTION).map(|json| serde_json::from_str(&json)).transpose()?;
            Ok(Self { origin: origin.unwrap_or_default(), encrypted_parameters, trigger, ..stored })
        };
        read().map_err(crate::Error::cannot("read the queue's database"))
    }

    pub(crate) fn given_options(&self) -> crate::Result<GivenOptions> {
        Ok(GivenOptions::submitted(&self.options)?)
    }
}

/// A run that was started elsewhere.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct TakeOver {
    /// The run's `s3://` state.
    pub state: String,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct Resumption {
    /// The `once` and `live` commands that may run another time, as for `resume --again`.
    pub again: Vec<String>,
}

/// A `waiting` run has no place until an approval is answered.
/// `interrupted` is a state folder whose root died. Only `offshoot view` gives it, since the service resumes such runs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RunStatus {
    #[default]
    Queued,
    Running,
    Waiting,
    Interrupted,
    #[serde(untagged)]
    Ended(Status),
}

impl RunStatus {
    fn all() -> impl Iterator<Item = Self> {
        [Self::Queued, Self::Running, Self::Waiting, Self::Interrupted].into_iter().chain(Status::ALL.map(Self::Ended))
    }

    pub fn is_over(self) -> bool {
        !matches!(self, Self::Queued | Self::Running | Self::Waiting)
    }

    pub fn is_success(self) -> bool {
        self == Self::Ended(Status::Succeeded)
    }

    pub fn name(self) -> String {
        serde_json::json!(self).as_str().unwrap_or_default().into()
    }
}

impl PartialSchema for RunStatus {
    fn schema() -> RefOr<Schema> {
        ObjectBuilder::new().schema_type(Type::String).enum_values(Some(Self::all().map(Self::name))).into()
    }
}

impl ToSchema for RunStatus {}

/// Times are Unix seconds.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct Run {
    pub id: String,
    pub name: String,
    /// The name of the token that submitted it, and that token's team. Both are empty if they weren't recorded.
    #[serde(default)]
    pub owner: String,
    #[serde(default)]
    pub team: String,
    #[serde(default)]
    pub priority: i32,
    pub group: Option<String>,
    #[serde(default)]
    pub labels: BTreeMap<String, String>,
    /// What has started a pipeline's run: `pipeline`, `kind`, `repository`, `ref`, `commit`, `base`, `number`, `is_fork` and `is_protected`.
    /// A pull request's may also have `target` and `source`, and a push's `tried`, the commits after `base` that have had runs.
    #[schema(value_type = Option<Object>)]
    pub trigger: Option<Trigger>,
    /// The run whose program it was asked to run again. That may have expired.
    pub rerun_of: Option<String>,
    /// The name of the token that first asked to cancel it, since it last began.
    pub cancelled_by: Option<String>,
    /// A later run of its group that has started, or has cancelled it. It can't be resumed then.
    pub superseded_by: Option<String>,
    pub status: RunStatus,
    /// What keeps it from running, in words. Only a `GET` gives it.
    pub waits_for: Option<String>,
    /// Why it ended.
    pub message: Option<String>,
    /// It has been asked to stop, and hasn't yet.
    pub cancelling: bool,
    pub submitted_at: f64,
    /// When it last joined the queue.
    pub queued_at: f64,
    /// When it last left the queue.
    pub started_at: Option<f64>,
    /// When the service learnt that it had ended. It is kept from then.
    pub finished_at: Option<f64>,
    /// When it ended, which is earlier if the service was away.
    pub ended_at: Option<f64>,
    /// How many of its roots have died since it last left the queue.
    pub deaths: u32,
    /// Its state folder on the service's machine, or its `s3://` URL.
    pub state: String,
}

/// Which runs to list.
#[derive(Default)]
pub(crate) struct RunFilter {
    pub status: Option<RunStatus>,
    /// Only those that ended otherwise than by success or a cancel.
    pub failed: bool,
    pub search: String,
    /// It must have all of these.
    pub labels: Labels,
    pub only_team: Option<String>,
}

impl RunFilter {
    /// The statuses that it lets through.
    pub fn statuses(&self) -> Vec<RunStatus> {
        let is_failure = |status: &RunStatus| {
            status.is_over() && !matches!(status, RunStatus::Ended(Status::Succeeded | Status::Cancelled))
        };
        let asked = RunStatus::all().filter(|status| self.status.is_none_or(|asked| asked == *status));
        asked.filter(|status| !self.failed || is_failure(status)).collect()
    }
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct RunPage {
    /// Newest first.
    pub runs: Vec<Run>,
    /// Give it as `before` for the next page. The last page has none.
    pub next: Option<i64>,
}

/// What was run.
#[derive(Debug, Serialize, ToSchema)]
pub struct RunProgram {
    /// The name of the file that holds `main`.
    pub program: String,
    pub files: BTreeMap<String, String>,
    /// Each is `NAME=VALUE`. Only a token that may submit gets them, since a URL among them may hold a password. They may have gone with their key.
    pub parameters: Option<Vec<String>>,
    /// The same for those that were left to their defaults, if the program still compiles. `none` is `NAME` alone.
    pub defaults: Option<Vec<String>>,
    /// The places of the secrets that were sent with it, such as `env:API_TOKEN`.
    pub secrets: Vec<String>,
}

#[derive(Debug, Serialize, ToSchema)]
pub struct FileList {
    pub files: Vec<ListedFile>,
    /// How many finished outputs aren't in the run's own folder.
    pub elsewhere: usize,
    /// How many things in its outputs come only with `/outputs`: links, and files whose names aren't UTF-8.
    pub only_in_archive: usize,
}

#[derive(Debug, Serialize, ToSchema)]
pub struct ListedFile {
    /// An output's is that in the run's own folder. A report's is `commands.reports/COMMAND/ATTEMPT/NAME`, and an
    /// artifact's is the same in `commands.artifacts`.
    pub path: String,
    /// `output`, `report` or `artifact`.
    pub kind: &'static str,
    pub bytes: u64,
}

/// Something that one attempt at a command printed.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct LogLine {
    pub name: String,
    pub attempt: u32,
    /// The Unix time at which the root got it, if that is known.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub time: Option<u32>,
    /// Bytes that aren't UTF-8 are replaced.
    pub text: String,
    /// The exact bytes, in hex, if any were replaced.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub hex: Option<String>,
    /// With `end=true`, its place in the run's log. It is the same in every answer, and grows within an attempt.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub offset: Option<u64>,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct About {
    pub version: String,
    /// False for `offshoot view`, which has one run.
    pub has_queue: bool,
    /// Whether it has replicas, so that a run can't rely on one machine's folders.
    #[serde(default)]
    pub is_shared: bool,
    /// Whether it keeps teams apart, so that a run can use few of its folders.
    #[serde(default)]
    pub isolates: bool,
    /// Whether this token may submit, cancel and resume.
    pub may_write: bool,
    /// This token's name and team.
    pub name: String,
    pub team: String,
    /// The most that may be uploaded with a run.
    pub upload_bytes_max: u64,
    /// Whether it has `/v1/uploads/missing`, and takes an `upload_index`.
    #[serde(default)]
    pub reuses_parts: bool,
    /// Whether a request for logs may have `end=true`.
    #[serde(default)]
    pub ends_logs: bool,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Problem {
    pub error: String,
}

/// A program's steps, in the boxes that its `let`s, calls and hand-offs make.
#[derive(Debug, Serialize, ToSchema)]
pub struct Graph {
    /// A box comes before what it holds.
    pub parts: Vec<GraphPart>,
    pub edges: Vec<GraphEdge>,
}

#[derive(Debug, Serialize, ToSchema)]
pub struct GraphPart {
    pub id: usize,
    /// The box that holds it.
    pub parent: Option<usize>,
    /// `step`, `box`, or `cut` for a box that runs on another engine.
    pub kind: &'static str,
    pub label: String,
    /// As in events and logs, without the numbers of items.
    pub name: String,
}

#[derive(Debug, Serialize, ToSchema)]
pub struct GraphEdge {
    pub from: usize,
    pub to: usize,
    /// `stream`, `block` or `recursion`.
    pub kind: &'static str,
    pub label: String,
}

impl Graph {
    pub(crate) fn of(program: &offshoot_graph::Program) -> Self {
        let Picture { parts, edges } = Picture::of(program);
        let edge = |Edge { from, to, line, label }| {
            let kind = match line {
                Line::Stream => "stream",
                Line::Block => "block",
                Line::Recursion => "recursion",
            };
            GraphEdge { from, to, kind, label }
        };
        let mut graph = Self { parts: Vec::new(), edges: edges.into_iter().map(edge).collect() };
        graph.add(parts, None);
        graph
    }

    fn add(&mut self, parts: Vec<Part>, parent: Option<usize>) {
        for part in parts {
            match part {
                Part::Step { id, label, name } => self.parts.push(GraphPart { id, parent, kind: "step", label, name }),
                Part::Cluster(Cluster { id, label, name, cut, parts }) => {
                    self.parts.push(GraphPart { id, parent, kind: if cut { "cut" } else { "box" }, label, name });
                    self.add(parts, Some(id));
                }
            }
        }
    }
}
