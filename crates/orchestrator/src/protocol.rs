//! The messages between a run and its orchestrator: one JSON object a line, named by its `type`.

use crate::backend::Key;
use offshoot_fleet::{EngineId, Priority, RunnerId};
use offshoot_graph::Needs;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::fmt;
use std::sync::Arc;

/// A run and its engines must have the same.
pub const VERSION: &str = env!("CARGO_PKG_VERSION");
/// Runs, hosts and orchestrators of different releases work together if they have the same. It stays as long as all that a
/// release adds are fields that an earlier one may ignore and leave out.
pub const PROTOCOL: u32 = 1;
/// Gives a root its [`Hello::team`].
pub const TEAM_VARIABLE: &str = "OFFSHOOT_TEAM";
/// The same for its [`Hello::run_priority`].
pub const PRIORITY_VARIABLE: &str = "OFFSHOOT_PRIORITY";
/// The same for its [`Hello::served_as`].
pub const SERVED_AS_VARIABLE: &str = "OFFSHOOT_SERVED_AS";
/// When its service accepted the run, in seconds since 1970, for [`Hello::run_age_ms`].
pub const SUBMITTED_AT_VARIABLE: &str = "OFFSHOOT_SUBMITTED_AT";

/// One root engine's dealings with an orchestrator, across reconnections. A resumed run has a new one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct Session(pub u64);

impl fmt::Display for Session {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

impl From<Session> for String {
    fn from(session: Session) -> Self {
        session.to_string()
    }
}

impl TryFrom<String> for Session {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        u64::from_str_radix(&text, 16).map(Self).map_err(|_| "a session is 16 hex digits")
    }
}

/// The first line on every connection. The rest of it depends on who speaks.
#[derive(Deserialize)]
pub(crate) struct Credentials {
    #[serde(rename = "type")]
    pub kind: String,
    pub version: String,
    /// Releases before 0.3.0 give none.
    #[serde(default)]
    pub protocol: u32,
    pub token: String,
}

/// A run's first line.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(tag = "type", rename = "hello")]
pub struct Hello {
    pub version: String,
    #[serde(default)]
    pub protocol: u32,
    pub token: String,
    pub session: Session,
    /// For people to read.
    pub run: String,
    /// The same for all of a run's roots. Without it, no engine lies dormant.
    #[serde(default, skip_serializing_if = "String::is_empty")]
    pub run_id: String,
    /// The run's id at its service, for an [overview](crate::overview).
    #[serde(default, skip_serializing_if = "String::is_empty")]
    pub served_as: String,
    /// Teams get equal shares of the engines.
    #[serde(default, skip_serializing_if = "String::is_empty")]
    pub team: String,
    /// Within a team, it counts before age.
    #[serde(default)]
    pub run_priority: i32,
    /// How long ago the session began. A team's older runs are served first.
    pub age_ms: u64,
    /// How long ago the run was accepted, or began under its first root.
    #[serde(default)]
    pub run_age_ms: u64,
    /// No orchestrator has welcomed this session yet, so it has had no engine.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub first: bool,
    /// The run has waited for this kind without a root, and has yet to get an engine. Its age includes that wait.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub called_for: Option<Needs>,
    /// How long a released engine has to end by itself.
    pub grace_ms: u64,
    /// In base64. It goes into each engine's ticket, and holds the run's keys.
    #[serde(with = "crate::ticket::base64_text")]
    pub bootstrap: Arc<[u8]>,
    /// Every engine asked for on earlier connections and not yet released. Any other is released by this.
    pub engines: Vec<HeldEngine>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct HeldEngine {
    pub engine: EngineId,
    pub needs: Needs,
    /// As [`Reply::Machine`] gave it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub machine: Option<Key>,
    /// As after [`Request::Offer`].
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub offered: bool,
    /// It has been released by [`Request::Spare`].
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub spared: bool,
}

/// From a run, after its [`Hello`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "type", rename_all = "snake_case")]
pub enum Request {
    /// Sent at most once for each engine, so that none is started twice.
    Start {
        engine: EngineId,
        needs: Needs,
        priority: Priority,
    },
    Prioritize {
        engine: EngineId,
        priority: Priority,
    },
    Release {
        engine: EngineId,
        unused: bool,
        /// It no longer answers, so it needs no time to exit. It may have run something.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        silent: bool,
    },
    /// The engine has reached the root. It is sent only if the welcome asks for it.
    Arrived {
        engine: EngineId,
    },
    /// How many engines of each kind it lacks. It is sent on the same condition.
    Unmet {
        engines: Vec<(Needs, u32)>,
    },
    /// As [`offshoot_fleet::Order::Shun`]. It is sent only if the welcome has `shuns`.
    Shun {
        engine: EngineId,
    },
    /// As [`offshoot_fleet::Order::Offer`]. It is sent only if the welcome has `offers`.
    Offer {
        engine: EngineId,
    },
    /// Releases the engine, but lets its process lie dormant. This and the next two are sent only if the welcome has
    /// `dormancy`.
    Spare {
        engine: EngineId,
        /// Whether it has a command that may not start again.
        #[serde(default)]
        is_irreplaceable: bool,
    },
    /// As a start that only this runner can serve. It is sent again on each connection, until it is answered.
    Wake {
        engine: EngineId,
        runner: RunnerId,
        /// It is also sent again with this, as [`offshoot_fleet::DormancyOrder::Relent`].
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        relents: bool,
    },
    Discard {
        runner: RunnerId,
    },
    /// As [`offshoot_fleet::DormancyOrder::Inherit`]. It is sent once, and only if the welcome has `inherits`.
    Inherit {
        runners: Vec<RunnerId>,
    },
    /// As [`offshoot_fleet::Order::Quiesce`]. It is sent on each connection whose welcome has `quiesces`, until answered.
    Quiesce {
        sessions: Vec<Session>,
    },
    /// Answers [`Reply::Machine`] or [`Reply::Woken`].
    Noted {
        engine: EngineId,
    },
    /// Releases everything, and ends the session.
    Close,
    Ping,
}

/// What an orchestrator does with the `image` that an engine is asked for with.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ImageUse {
    /// Nothing: the engine runs each command in it.
    Commands,
    /// It starts the engine in that OCI image.
    Engines,
    /// It alone knows what the name means.
    #[default]
    Opaque,
}

/// What an orchestrator does beyond the least.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Welcome {
    pub wants_news: bool,
    pub images: ImageUse,
    pub dormancy: bool,
    pub shuns: bool,
    pub offers: bool,
    pub quiesces: bool,
    pub inherits: bool,
    /// For a host.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub paces: bool,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub surveys: bool,
}

/// To a run. Those that name an engine, or engines, and `Reclaim`, mean what the same [`offshoot_fleet::Notice`] does.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "type", rename_all = "snake_case")]
pub enum Reply {
    Welcome(Welcome),
    Denied {
        reason: String,
    },
    Accepted {
        engine: EngineId,
    },
    Queued {
        engine: EngineId,
        reason: String,
        #[serde(default)]
        among: Needs,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        holders: Option<BTreeSet<EngineId>>,
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        far: bool,
    },
    Refused {
        engine: EngineId,
        reason: String,
        #[serde(default)]
        permanent: bool,
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        far: bool,
    },
    Exited {
        engine: EngineId,
        reason: String,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        survivor: Option<String>,
    },
    Reclaim {
        #[serde(default)]
        among: Needs,
        up_to: Priority,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        holders: Option<BTreeSet<EngineId>>,
    },
    /// Only to a run that has offered engines.
    GiveWay {
        engines: BTreeSet<EngineId>,
        keep: usize,
    },
    InTheWay {
        engines: Vec<EngineId>,
    },
    /// The engine has another name at the back end, which the run must give whenever it claims it.
    Machine {
        engine: EngineId,
        machine: Key,
    },
    /// The same for the runner that a [`Request::Wake`] named, once it is dormant.
    Woken {
        engine: EngineId,
        machine: Key,
        needs: Needs,
    },
    Quiet,
    Closed,
    Pong,
}

impl Reply {
    /// For all but a run.
    pub(crate) const PLAIN_WELCOME: Self = Self::Welcome(Welcome {
        wants_news: false,
        images: ImageUse::Opaque,
        dormancy: false,
        shuns: false,
        offers: false,
        quiesces: false,
        inherits: false,
        paces: false,
        surveys: false,
    });

    pub fn into_notice(self) -> Option<offshoot_fleet::Notice> {
        use offshoot_fleet::Notice;
        Some(match self {
            Self::Accepted { engine } => Notice::Accepted { engine },
            Self::Queued { engine, reason, among, holders, far } => {
                Notice::Queued { engine, reason, among, holders, is_far: far }
            }
            Self::Refused { engine, reason, far: true, .. } => Notice::TurnedAway { engine, reason },
            Self::Refused { engine, reason, permanent, .. } => Notice::Refused { engine, reason, permanent },
            Self::Exited { engine, reason, survivor } => Notice::Exited { engine, reason, survivor },
            Self::Reclaim { among, up_to, holders } => Notice::Reclaim { among, up_to, holders },
            Self::GiveWay { engines, keep } => Notice::GiveWay { engines, keep },
            Self::InTheWay { engines } => Notice::InTheWay { engines },
            Self::Quiet => Notice::Quiet,
            Self::Welcome(_)
            | Self::Machine { .. }
            | Self::Woken { .. }
            | Self::Denied { .. }
            | Self::Closed
            | Self::Pong => {
                return None;
            }
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_manuals_examples_are_understood() {
        let lines = |prefix| {
            include_str!("../../../docs/orchestrator-protocol.md")
                .lines()
                .filter_map(move |line| line.strip_prefix(prefix))
        };
        let mut sent = lines("> ");
        assert_eq!(serde_json::from_str::<Hello>(sent.next().unwrap()).unwrap().version, VERSION);
        let requests: Vec<Request> = sent.map(|line| serde_json::from_str(line).unwrap()).collect();
        let replies: Vec<Reply> = lines("< ").map(|line| serde_json::from_str(line).unwrap()).collect();
        assert_eq!((requests.last(), replies.last()), (Some(&Request::Close), Some(&Reply::Closed)));
        let ticket = format!("{{\"engine\"{}", lines("{\"engine\"").next().unwrap());
        assert_eq!(crate::Ticket::read(ticket.as_bytes()).unwrap().bootstrap, b"keys");
    }
}
